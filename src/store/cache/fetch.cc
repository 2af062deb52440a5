#include "store/cache/fetch.h"

#include "base/env/disk_watch.h"
#include "base/finally.h"
#include "base/thread_stats.h"
#include "store/files/segment.h"

namespace varde::storage {
namespace {

constexpr uint64_t kLongestGap = 16 << 10;  // Which is cheaper to read than to skip.
constexpr uint64_t kLargestRead = 256 << 10;
constexpr uint64_t kBytesForAThread = 512 << 10;

}  // namespace

const void* Miss::name() const { return slot != nullptr ? static_cast<const void*>(slot) : segment.get(); }

Fetch::Place Fetch::place_of(const Miss& miss) {
  return {miss.segment->file()->id, miss.slot != nullptr ? miss.recipe.extent.offset : UINT64_MAX};
}

std::vector<std::shared_ptr<Fetch>> Fetch::bring(Env& env, const std::shared_ptr<BlockCache>& cache,
                                                 std::vector<Miss> misses, bool in_a_hurry) {
  std::vector<std::shared_ptr<Fetch>> fetches, others;
  std::ranges::stable_sort(misses, {}, place_of);
  for (Miss& miss : misses) {
    if (miss.slot != nullptr ? *miss.slot != nullptr : miss.segment->is_open()) continue;
    if (const auto known = cache->on_their_way.find(miss.name()); known != cache->on_their_way.end()) {
      const std::shared_ptr<Fetch> other = known->second->shared_from_this();
      if (std::ranges::count(fetches, other) + std::ranges::count(others, other) == 0)
        others.push_back(other);
      continue;
    }
    if (fetches.empty() ||
        (in_a_hurry && fetches.back()->bytes_ > kBytesForAThread && !fetches.back()->joins_last_read(miss)))
      fetches.push_back(std::make_shared<Fetch>(cache));
    fetches.back()->add(std::move(miss));
  }
  for (const std::shared_ptr<Fetch>& fetch : fetches) {
    thread_stats.disk_reads += fetch->reads_.size();
    env.offload(Work::read, [fetch] { fetch->run(); }, [fetch, &env] { fetch->finish(env); });
  }
  std::ranges::move(others, std::back_inserter(fetches));
  return fetches;
}

Fetch::~Fetch() {
  for (const Miss& miss : misses_) cache_->on_their_way.erase(miss.name());
  if (has_ended()) let_go();
}

void Fetch::spare() {
  if (entry_) cache_->holds().remove(*std::exchange(entry_, std::nullopt));
}

void Fetch::let_go() {
  spare();
  if (blocks_.empty()) return;
  blocks_ = std::vector<BlockRef>();
  cache_->note_let_go(cost_);
}

bool Fetch::joins_last_read(const Miss& miss) const {
  if (reads_.empty() || miss.slot == nullptr) return false;
  const Miss &first = misses_[reads_.back().first], &last = misses_.back();
  return last.segment == miss.segment &&
         miss.recipe.extent.offset <= last.recipe.extent.end() + kLongestGap &&
         miss.recipe.extent.end() <= first.recipe.extent.offset + kLargestRead;
}

void Fetch::add(Miss miss) {
  if (misses_.empty()) first_place_ = place_of(miss);
  if (!joins_last_read(miss)) reads_.push_back({.first = misses_.size()});
  reads_.back().last = misses_.size();
  bytes_ += miss.recipe.extent.size;
  cache_->on_their_way.emplace(miss.name(), this);
  misses_.push_back(std::move(miss));
}

ByteRange Fetch::range_of(const Read& read) const {
  const uint64_t offset = misses_[read.first].recipe.extent.offset;
  return {offset, misses_[read.last].recipe.extent.end() - offset};
}

void Fetch::begin_direct(std::span<Read> of_a_file) {
  std::vector<ByteRange> ranges;
  for (const Read& read : of_a_file) ranges.push_back(range_of(read));
  const DataFile& data = *misses_[of_a_file.front().first].segment->file();
  const std::shared_ptr<ReadsUnderWay> direct =
      data.reads->during(bytes_, [&] { return begin_direct_reads(*data.file, ranges); });
  for (size_t place = 0; Read & read : of_a_file) {
    read.direct = direct;
    read.place = place++;
  }
}

// The first pass sets the disk going on all the reads, so that the second can wait for each in turn.
void Fetch::run() {
  blocks_.resize(misses_.size());
  for (auto first = reads_.begin(), end = first; first != reads_.end(); first = std::max(end, first + 1)) {
    end = std::find_if(first, reads_.end(), [&](const Read& read) {
      return misses_[read.first].slot == nullptr ||
             misses_[read.first].segment != misses_[first->first].segment;
    });
    if (first != end) begin_direct({first, end});
  }
  const Finally await_the_rest([&] {
    for (Read& read : reads_) read.direct.reset();
  });
  for (const bool waits : {false, true}) {
    for (Read& read : reads_) {
      if (read.direct && !waits) continue;
      try {
        if (!read.was_cached) read.was_cached = perform(read, waits) && !waits;
      } catch (const Damaged& damage) {
        read.damage = damage;
        return;
      }
    }
  }
}

bool Fetch::perform(Read& read, bool waits) {
  const DataFile& data = *misses_[read.first].segment->file();
  if (misses_[read.first].slot == nullptr) {
    if (waits) read.directory = data.reads->during(0, [&] { return read_directory(*data.file); });
    return waits;
  }
  const Extent first = misses_[read.first].recipe.extent, last = misses_[read.last].recipe.extent;
  thread_local Bytes usual;
  Bytes larger;
  Bytes& buffer = last.end() - first.offset <= kLargestRead ? usual : larger;
  const std::optional<Stretch> stretch = data.reads->during(last.end() - first.offset, [&] {
    if (const std::optional<BytesView> bytes = read.direct ? read.direct->take(read.place) : std::nullopt)
      return std::optional<Stretch>(std::in_place, *data.file, first.offset, bytes->data());
    return waits ? Stretch(*data.file, first, last, buffer)
                 : Stretch::if_cached(*data.file, first, last, buffer);
  });
  for (size_t i = read.first; stretch && i <= read.last; ++i)
    blocks_[i] = misses_[i].recipe.follow(stretch->block(misses_[i].recipe.extent));
  return stretch.has_value();
}

void Fetch::finish(Env& env) {
  const std::vector<Miss> misses = std::exchange(misses_, {});
  for (Read& read : std::exchange(reads_, {})) {
    const Segment& segment = *misses[read.first].segment;
    if (read.damage) segment.note_damage(*read.damage);
    if (read.directory) segment.open(*read.directory);
    if (blocks_[read.first]) segment.note_read(read.was_cached);
  }
  for (const BlockRef& block : blocks_) __builtin_prefetch(block.get(), /*for writing*/ 1);
  for (size_t i = 0; i < misses.size(); ++i) {
    const auto& [segment, parent, slot, recipe] = misses[i];
    cache_->on_their_way.erase(misses[i].name());
    if (!blocks_[i]) continue;
    cost_ += blocks_[i]->cost();
    if (*slot != nullptr) {
      blocks_[i] = *slot;
      continue;
    }
    cache_->adopt(*slot, blocks_[i], recipe.upper);
    ++thread_stats.cache_misses;
  }
  entry_ = cache_->holds().add(*this);
  cache_->note_held(cost_);
  // Many may have waited for the same block, and each has a slice of work to do.
  for (bool first = true; Env::Callback & callback : std::exchange(waiting_, {})) {
    if (std::exchange(first, false)) {
      callback();
    } else {
      env.start_timer({}, std::move(callback));
    }
  }
}

}  // namespace varde::storage
