#pragma once

#include <filesystem>

#include "catalog/admin.h"
#include "runtime/posix.h"

namespace varde {

// Of everything in a data folder. A node refuses a folder of any other format.
inline constexpr uint32_t kDataFormat = 1;

// Whose data a folder holds. Written once, before any of that data.
struct Identity {
  std::string cluster;
  NodeId node = 0;
  uint8_t lanes = 1;
  std::vector<NodeAddress> seeds;
};

// A node's data folder: the file `identity`, and a subfolder for each lane. One process at a time holds it.
class DataFolder {
 public:
  static Result<DataFolder> lock(const std::filesystem::path& path);

  // Errc::not_found if there is none, Errc::io if it is damaged, Errc::unprocessable for another format.
  [[nodiscard]] Result<Identity> identity() const;
  Status set_identity(const Identity& identity) const;

  // The permission to found a cluster lies on the disk itself, so that a node on a new disk does not have it.
  Status mark_for_founding() const;
  [[nodiscard]] bool marked_for_founding() const { return std::filesystem::exists(founding_mark()); }
  [[nodiscard]] std::filesystem::path lane(uint8_t lane) const;

 private:
  DataFolder(std::filesystem::path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path founding_mark() const { return path_ / "found"; }

  std::filesystem::path path_;
  Fd lock_;
};

// Creates the folder if it is missing. The lock lasts as long as the descriptor.
Result<Fd> lock_folder(const std::filesystem::path& path, Duration patience);

}  // namespace varde
