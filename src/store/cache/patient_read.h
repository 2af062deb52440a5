// Lets a reader wait for the disk without holding up the event loop.
#pragma once

#include <set>

#include "store/store.h"

namespace varde {

namespace storage {
class Fetch;
class Holds;
struct Miss;
}  // namespace storage

// Repeat attempt() and fetch() until an attempt succeeds. Each round gets one level further down the trees.
// What it has lately fetched stays in the cache, so it gets there however small that is.
//
// It serves one piece of work, such as a request or a command, and is destroyed or released when that ends.
// See holds.h for the bound on all of them together.
class PatientRead {
 public:
  static constexpr size_t kUsualBytes = 2 << 20;

  // An attempt stops looking for more to fetch once that would bring about so many rows, or bytes.
  explicit PatientRead(Env& env, size_t rows = SIZE_MAX, size_t bytes = kUsualBytes);
  PatientRead(const PatientRead&) = delete;
  PatientRead& operator=(const PatientRead&) = delete;
  ~PatientRead();

  // Runs `read`, in which the store's reads leave out whatever only the disk has. False if they did: its
  // findings are then void. One attempt may be made within another, and is then part of it.
  bool attempt(const Store& store, FunctionRef<void()> read);
  // Likewise, and what it has missed is then on its way. Within another's attempt, it is part of that one.
  [[nodiscard]] bool has_at_hand(const Store& store, FunctionRef<void()> read);
  [[nodiscard]] bool missed() const { return missed_; }
  // Brings what the last attempt missed into the cache. If a block turns out to be damaged, the next attempt
  // that misses in that file throws.
  Task<Status> fetch() {
    begin_fetch();
    return fetched();
  }
  void begin_fetch();
  Task<Status> fetched();  // Waits for all that have been begun. This need not outlive the task.
  [[nodiscard]] bool is_fetching() const;
  // Its work has taken a step that it will not take again, so it need not hold more for the next.
  void advance() {
    if (held_) forget_needs();
  }
  // Lets the cache evict what has been fetched.
  void release();

  // For the store. `rows` is how many the block will probably lead to.
  void note_miss(storage::Miss miss, size_t rows);
  [[nodiscard]] bool has_enough() const;

 private:
  friend storage::Holds;
  struct Held;

  void forget_misses();
  void forget_needs();
  void hold(std::vector<std::shared_ptr<storage::Fetch>> fetches);
  [[nodiscard]] bool holds(const storage::Fetch& fetch) const;
  [[nodiscard]] bool awaits_turn() const;
  void begin_turn();
  void watch_turn();  // Ends it once it is idle.
  void leave_line();

  Env& env_;
  size_t rows_wanted_, bytes_wanted_;
  bool missed_ = false;
  std::shared_ptr<BlockCache> cache_;  // From the first miss on.
  std::vector<storage::Miss> misses_;
  size_t rows_missed_ = 0, bytes_missed_ = 0;
  std::unique_ptr<Held> held_;  // From the first fetch on.
};

}  // namespace varde
