#include "store/cache/block_cache.h"

#include "base/thread_stats.h"
#include "store/store.h"

namespace varde {

using storage::Block;

namespace {

constexpr size_t kMostPrefetched = 8 << 10;

size_t allocation(uint32_t size, uint32_t child_count) {
  return sizeof(Block) + child_count * sizeof(Block*) + size;
}

// Allocators round up, by a tenth on average.
size_t cost(const Block& block) { return allocation(block.size, block.child_count) * 11 / 10; }

}  // namespace

std::shared_ptr<BlockCache> make_block_cache(Env& env, uint64_t budget_bytes) {
  return std::make_shared<BlockCache>(env, budget_bytes);
}

Block& BlockCache::add(Block*& slot, uint32_t size, uint32_t child_count) {
  slot = new (operator new(allocation(size, child_count)))
      Block{&slot, static_cast<uint32_t>(clock_.size()), size, child_count, true};
  prefetch(slot,
           std::min(allocation(size, child_count), kMostPrefetched));  // Or each store would wait in turn.
  std::ranges::fill(slot->children(), nullptr);
  clock_.push_back(slot);
  bytes_ += cost(*slot);
  thread_stats.cache_bytes = bytes_;
  if (is_over_budget()) trim_soon();
  return *slot;
}

void BlockCache::lend(int64_t bytes) {
  lent_bytes_ += bytes;
  if (bytes > 0 && is_over_budget()) trim_soon();
}

Version BlockCache::expanded(Version coded) {
  constexpr size_t kWorthFreeing = 64 << 10;
  const BytesView bytes = expander_.expand(coded.feature, *coded.dictionary).bytes();
  char* copy = kept_.allocate(bytes.size());
  if (kept_.bytes() > kWorthFreeing) trim_soon();
  return {Feature({copy, write_bytes(copy, bytes)}), coded.begin, coded.end, coded.hash};
}

void BlockCache::trim_soon() {
  if (std::exchange(trim_posted_, true)) return;
  env_.post([weak = weak_from_this()] {
    if (const auto cache = weak.lock()) cache->trim();
  });
}

void BlockCache::remove(Block* block) {
  if (block == nullptr) return;
  for (Block* child : block->children()) remove(child);
  *block->slot = nullptr;
  clock_.back()->place = block->place;
  clock_[block->place] = clock_.back();
  clock_.pop_back();
  bytes_ -= cost(*block);
  thread_stats.cache_bytes = bytes_;
  operator delete(block);
}

// Whoever uses a block has just used its parent, so an unused branch takes only unused children with it.
void BlockCache::trim() {
  trim_posted_ = false;
  kept_ = {};
  while (is_over_budget()) {
    if (++hand_ >= clock_.size()) hand_ = 0;
    if (!std::exchange(clock_[hand_]->used, false)) remove(clock_[hand_]);
  }
}

void storage::MergeQueue::push(std::function<bool()> start) {
  waiting_.push_back(std::move(start));
  advance();
}

void storage::MergeQueue::finished() {
  busy_ = false;
  ++thread_stats.merges;
  advance();
}

void storage::MergeQueue::advance() {
  while (!busy_ && !waiting_.empty()) {
    const std::function<bool()> start = std::move(waiting_.front());
    waiting_.pop_front();
    busy_ = start();
  }
  thread_stats.merge_backlog = waiting_.size() + (busy_ ? 1 : 0);
}

}  // namespace varde
