// Lets a reader wait for the disk without holding up the event loop.
#pragma once

#include <set>

#include "store/store.h"

namespace varde {

namespace storage {
class Fetch;
struct Miss;
}  // namespace storage

// Repeat attempt() and fetch() until an attempt succeeds. Each round gets one level further down the trees.
// What it has lately fetched stays in the cache, so it gets there however small that is.
class PatientRead {
 public:
  static constexpr size_t kUsualBytes = 2 << 20;

  // An attempt stops looking for more to fetch once that would bring about so many rows, or bytes.
  PatientRead(Env& env, size_t rows, size_t bytes = kUsualBytes);
  PatientRead(const PatientRead&) = delete;
  PatientRead& operator=(const PatientRead&) = delete;
  ~PatientRead();

  // Runs `read`, in which the store's reads leave out whatever only the disk has. False if they did: its
  // findings are then void. One attempt may be made within another, and is then part of it.
  bool attempt(const Store& store, FunctionRef<void()> read);
  [[nodiscard]] bool missed() const { return missed_; }
  // Brings what the last attempt missed into the cache. If a block turns out to be damaged, the next attempt
  // that misses in that file throws.
  Task<Status> fetch() {
    begin_fetch();
    return fetched();
  }
  void begin_fetch();
  Task<Status> fetched();  // Waits for all that have been begun.
  [[nodiscard]] bool is_fetching() const;
  // Lets the cache evict what has been fetched.
  void release();

  // For the store. `rows` is how many the block will probably lead to.
  void note_miss(storage::Miss miss, size_t rows);
  [[nodiscard]] bool has_enough() const;

 private:
  void forget_misses();
  void hold(std::vector<std::shared_ptr<storage::Fetch>> fetches);

  Env& env_;
  size_t rows_wanted_, bytes_wanted_;
  bool missed_ = false;
  std::shared_ptr<BlockCache> cache_;  // From the first miss on.
  std::vector<storage::Miss> misses_;
  size_t rows_missed_ = 0, bytes_missed_ = 0;
  std::vector<std::shared_ptr<storage::Fetch>> held_;  // The oldest first.
  uint64_t most_held_bytes_;                           // Besides the last round's.
  std::set<std::pair<uint64_t, uint64_t>> let_go_;     // The first place of each fetch that was held.
};

}  // namespace varde
