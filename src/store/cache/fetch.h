// Brings blocks from the disk into the cache. Another thread reads them side by side, verifies and unpacks
// them, so all that is left to the loop is to set a pointer for each.
#pragma once

#include "base/env/async.h"
#include "base/env/direct_reads.h"
#include "store/cache/holds.h"
#include "store/cache/recipe.h"

namespace varde::storage {

class Segment;

// A block that is not in the cache, or with no `slot`, a segment's directory.
struct Miss {
  std::shared_ptr<const Segment> segment;
  BlockRef parent;  // Which has the slot, unless the segment has.
  Block** slot = nullptr;
  Recipe recipe;

  [[nodiscard]] const void* name() const;  // In BlockCache::on_their_way.
};

// Its blocks stay in the cache until it is destroyed or lets them go. What it cannot read is noted in the
// segment, even if nobody waits any longer. Destroy it on the host's thread.
class Fetch : public std::enable_shared_from_this<Fetch> {
 public:
  // Those that bring the misses: new ones, and any that were bringing some of them already. `in_a_hurry`
  // shares them out among threads.
  static std::vector<std::shared_ptr<Fetch>> bring(Env& env, const std::shared_ptr<BlockCache>& cache,
                                                   std::vector<Miss> misses, bool in_a_hurry);

  explicit Fetch(std::shared_ptr<BlockCache> cache) : cache_(std::move(cache)) {}
  Fetch(const Fetch&) = delete;
  Fetch& operator=(const Fetch&) = delete;
  ~Fetch();

  [[nodiscard]] bool has_ended() const { return misses_.empty(); }
  void at_end(Env::Callback callback) { waiting_.push_back(std::move(callback)); }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }  // In the files.
  using Place = std::pair<uint64_t, uint64_t>;             // A file's id, and an offset.
  [[nodiscard]] Place first_place() const { return first_place_; }
  static Place place_of(const Miss& miss);

  // Once it has ended.
  [[nodiscard]] uint64_t cost() const { return cost_; }  // In memory.
  void spare();  // It no longer counts among the cache's Holds, so whoever it is spared for must let it go.
  void let_go();
  [[nodiscard]] bool is_spared() const { return has_ended() && !entry_ && !blocks_.empty(); }
  [[nodiscard]] bool was_let_go() const { return has_ended() && blocks_.empty(); }

 private:
  // One read, for the misses from `first` to `last`.
  struct Read {
    size_t first, last;
    bool was_cached = false;  // By the operating system.
    std::optional<Directory> directory;
    std::optional<Damaged> damage;
    std::shared_ptr<ReadsUnderWay> direct;  // Of its file, until it has been read.
    size_t place = 0;                       // Among those.
  };

  void add(Miss miss);
  [[nodiscard]] bool joins_last_read(const Miss& miss) const;
  [[nodiscard]] ByteRange range_of(const Read& read) const;
  void run();
  void begin_direct(std::span<Read> of_a_file);
  bool perform(Read& read, bool waits);
  void finish(Env& env);

  std::shared_ptr<BlockCache> cache_;
  std::vector<Miss> misses_;      // By place.
  std::vector<BlockRef> blocks_;  // One for each.
  std::vector<Read> reads_;
  uint64_t bytes_ = 0, cost_ = 0;
  std::optional<Holds::Entry> entry_;
  Place first_place_;
  std::vector<Env::Callback> waiting_;
};

}  // namespace varde::storage
