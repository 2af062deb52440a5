#pragma once

#include <filesystem>

#include "catalog/admin.h"
#include "runtime/posix.h"

namespace varde {

// Whose data a folder holds. Written before any of that data, with the newest format that it may have.
struct Identity {
  std::string cluster;
  NodeId node = 0;
  uint8_t lanes = 1;
  std::vector<NodeAddress> seeds;
  // Orders the folders that have held this node: the cluster's clock at `--replace`, or zero.
  uint64_t precedence = 0;
  static constexpr std::tuple kAdded{Added{3, &Identity::precedence}};
};

// A node's data folder: the file `identity`, and a subfolder for each lane. One process at a time holds it.
class DataFolder {
 public:
  static Result<DataFolder> lock(const std::filesystem::path& path);

  // Errc::not_found if there is none, Errc::invalid if it is damaged, Errc::unprocessable for a newer format,
  // and Errc::io if it cannot be read.
  [[nodiscard]] Result<Identity> identity() const;
  Status set_identity(const Identity& identity) const;
  // Call it before writing any data. From then on, programs that know only older formats refuse the folder.
  // Returns the format that it had.
  Result<Format> raise_format() const;

  // The permission to found a cluster lies on the disk itself, so that a node on a new disk does not have it.
  Status mark_for_founding() const;
  [[nodiscard]] bool marked_for_founding() const { return std::filesystem::exists(founding_mark()); }
  // The mark holds the cluster's secret until the founding is durable, so that a later start can finish it.
  Status begin_founding(const std::string& secret) const;
  [[nodiscard]] Result<std::string> founding_secret() const;  // Empty if there is none.
  Status forget_founding() const;
  [[nodiscard]] bool has_synced_a_log() const;
  [[nodiscard]] std::filesystem::path lane(uint8_t lane) const;

 private:
  DataFolder(std::filesystem::path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path founding_mark() const { return path_ / "found"; }

  [[nodiscard]] Result<std::pair<uint32_t, Identity>> format_and_identity() const;

  std::filesystem::path path_;
  Fd lock_;
};

// Creates the folder if it is missing. The lock lasts as long as the descriptor.
Result<Fd> lock_folder(const std::filesystem::path& path, Duration patience);

}  // namespace varde
