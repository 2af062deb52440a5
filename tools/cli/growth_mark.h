#pragma once

#include "runtime/disk/data_folder.h"

namespace varde {

// Says that a founder, which was told of no other node, has met one. It lies outside the data folder and
// outlasts a reboot, so that a folder restored from the founder's days alone does not serve by itself.
class GrowthMark {
 public:
  explicit GrowthMark(const Identity& identity);
  // The same of whatever founder ran in this folder, so that --found does not take a lost disk for a new one.
  explicit GrowthMark(const std::filesystem::path& data);

  [[nodiscard]] std::string name() const { return path_.filename(); }
  [[nodiscard]] Result<bool> is_set() const;
  void set() const;  // Blocks. Warns if it cannot.
  void clear() const;

 private:
  std::filesystem::path path_;  // Empty if this user has no place for it.
};

}  // namespace varde
