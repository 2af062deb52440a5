// A disk in memory, with a page cache that a power loss empties, and every way in which disks go wrong.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/env/env.h"

namespace varde::sim {

struct DiskFaults {
  uint64_t capacity = 1ULL << 40;  // Growing past it is Errc::disk_full.
  double sync_failure = 0;         // The chance that a sync fails, and forgets what it should have saved.
  std::optional<uint64_t> reads_before_failure;  // After so many, one open, read or listing fails.
  bool data_unreadable = false;                  // Reads of data files fail.
  bool data_unsyncable = false;                  // Syncs of data files fail.
  double cache_miss = 0.25;                      // The chance that a read has to wait for the disk.
};

class SimDisk final : public Disk {
  static constexpr size_t kPageSize = 1024;
  using Page = std::array<char, kPageSize>;

  // Pages are shared and copied on write. A null page is zeros, and so is everything past `size`.
  struct Contents {
    std::vector<std::shared_ptr<Page>> pages;
    uint64_t size = 0;

    void resize(uint64_t bytes);
    Page& writable(size_t index);
  };

 public:
  using Image = std::map<std::string, Contents>;

  explicit SimDisk(uint64_t seed) : random_(seed) {}

  Result<std::shared_ptr<File>> create(const std::string& name) override;
  Result<std::shared_ptr<File>> open(const std::string& name) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& name) override;
  Result<std::vector<std::string>> list() override;
  Status sync() override;
  uint64_t free_bytes() override;

  DiskFaults faults;
  // While the host's event loop runs. A read of a data file that could block it then stops the simulation.
  bool on_the_loop = false;
  // Called within the next sync or read of a data file, so that a test can let time pass meanwhile.
  std::function<void()> within_data_sync, within_data_read;
  [[nodiscard]] uint64_t used_bytes() const;
  // Read or written, ever. Those of features count `thinning` times.
  [[nodiscard]] uint64_t bytes_moved(uint64_t thinning) const {
    return moved_.features * thinning + moved_.other;
  }
  // Each unsynced page is kept, lost or torn, and each unsynced change of the folder is kept or lost.
  void lose_power();
  // Only so many more changes take effect, as when the process dies in the middle of its work.
  void die_after(std::optional<uint64_t> changes) { changes_left_ = changes; }
  // Flips one bit of a file, which is chosen at random if no name is given, and seldom in a byte that is
  // zero. False if there is nothing to flip.
  bool corrupt(std::string name = {});
  // A copy of every file, and the way back to it. Restoring `{}` gives an empty disk.
  [[nodiscard]] Image image() const;
  void restore(const Image& image);

 private:
  class Inode;
  using Folder = std::map<std::string, std::shared_ptr<Inode>>;
  struct FolderChange {
    std::string unlink, link;
    std::shared_ptr<Inode> inode;
    void apply(Folder& folder) const;
  };

  Status spend_read();
  Status spend_change();
  Status change_folder(FolderChange change);

  Random random_;
  Folder cached_, durable_;
  std::vector<FolderChange> unsynced_;
  std::optional<uint64_t> changes_left_;
  struct {
    uint64_t features = 0, other = 0;
  } moved_;
};

}  // namespace varde::sim
