#include "store/cache/block_cache.h"

#include "base/thread_stats.h"
#include "store/store.h"

namespace varde {

using storage::Block;

namespace {

constexpr uint64_t kQuartersHeld = 3;

bool is_held(const Block& block) { return block.holders.load(std::memory_order_relaxed) > 1; }

bool is_any_held(Block& block) {
  return is_held(block) ||
         std::ranges::any_of(block.children(), [](Block* child) { return child && is_any_held(*child); });
}

}  // namespace

std::shared_ptr<BlockCache> make_block_cache(Env& env, uint64_t budget_bytes) {
  return std::make_shared<BlockCache>(env, budget_bytes);
}

Block& BlockCache::adopt(Block*& slot, storage::BlockRef block, bool upper) {
  VARDE_CHECK(slot == nullptr && block->slot == nullptr);
  age_fresh_blocks();
  slot = block.detach();
  slot->slot = &slot;
  enqueue(*slot, upper ? kUpper : kFresh);
  thread_stats.cache_bytes = bytes_ += slot->cost();
  trim_if_over_budget();
  return *slot;
}

void BlockCache::remove(Block* block) {
  if (block == nullptr) return;
  for (Block* child : block->children()) remove(child);
  *std::exchange(block->slot, nullptr) = nullptr;
  dequeue(*block);
  thread_stats.cache_bytes = bytes_ -= block->cost();
  intrusive_ptr_release(block);
}

void BlockCache::enqueue(Block& block, Place place) {
  block.queue = place;
  queues_[place].blocks.push_back(block);
  queues_[place].bytes += block.cost();
}

void BlockCache::dequeue(Block& block) {
  Queue& queue = std::exchange(block.is_aside, false) ? aside_ : queues_[block.queue];
  queue.blocks.erase(queue.blocks.iterator_to(block));
  queue.bytes -= block.cost();
}

void BlockCache::put_aside(Block& block) {
  dequeue(block);
  block.is_aside = true;
  aside_.blocks.push_back(block);
  aside_.bytes += block.cost();
}

void BlockCache::put_back() {
  let_go_since_put_back_ = 0;
  while (!aside_.blocks.empty()) {
    Block& block = aside_.blocks.front();
    dequeue(block);
    enqueue(block, static_cast<Place>(block.queue));
  }
}

void BlockCache::note_held(uint64_t bytes) {
  held_bytes_ += bytes;
  if (holds_.bytes() > room() / 4 * kQuartersHeld) trim_soon();
}

void BlockCache::note_let_go(uint64_t bytes) {
  held_bytes_ -= bytes;
  let_go_since_put_back_ += bytes;
  trim_if_over_budget();
}

// The request that brought a block uses it several times, and so may the next page of a scan.
void BlockCache::age_fresh_blocks() {
  constexpr int kMostAtOnce = 8;
  Queue& fresh = queues_[kFresh];
  for (int steps = 0; steps < kMostAtOnce && fresh.bytes > room() / 16; ++steps) {
    Block& block = fresh.blocks.front();
    dequeue(block);
    block.used = false;
    enqueue(block, is_held(block) ? kFresh : kOnTrial);
  }
}

void BlockCache::lend(int64_t bytes) {
  lent_bytes_ += bytes;
  if (bytes > 0) trim_if_over_budget();
}

Version BlockCache::expanded(Version coded) {
  constexpr size_t kWorthFreeing = 64 << 10;
  const BytesView bytes = expander_.expand(coded.feature, *coded.dictionary).bytes();
  char* copy = kept_.allocate(bytes.size());
  if (kept_.bytes() > kWorthFreeing) trim_soon();
  return {Feature({copy, write_bytes(copy, bytes)}), coded.begin, coded.end, coded.hash};
}

void BlockCache::trim_if_over_budget() {
  if (bytes_ > room()) trim_soon();
}

void BlockCache::trim_soon() {
  if (std::exchange(trim_posted_, true)) return;
  env_.post([weak = weak_from_this()] {
    if (const auto cache = weak.lock()) cache->trim();
  });
}

std::array<BlockCache::Place, BlockCache::kPlaces> BlockCache::order_of_eviction() const {
  if (queues_[kUpper].bytes > room() / 4) return {kUpper, kOnTrial, kProven, kFresh};
  if (queues_[kFresh].bytes + queues_[kOnTrial].bytes > room() / 4)
    return {kOnTrial, kFresh, kProven, kUpper};
  return {kProven, kOnTrial, kFresh, kUpper};
}

// Whoever uses a block has just used its parent, so an unused branch takes only unused children with it.
void BlockCache::trim() {
  kept_ = {};
  holds_.take_back_over(room() / 4 * kQuartersHeld);
  trim_posted_ = false;
  // A block does not know its ancestors, so all are looked at again once enough may have become free.
  if (let_go_since_put_back_ > aside_.bytes / 4 || held_bytes_ == 0) put_back();
  while (bytes_ > room()) {
    const std::array order = order_of_eviction();
    const auto* place =
        std::ranges::find_if(order, [&](Place each) { return !queues_[each].blocks.empty(); });
    if (place == order.end()) return;
    Block& block = queues_[*place].blocks.front();
    if (std::exchange(block.used, false)) {
      dequeue(block);
      enqueue(block, *place == kOnTrial ? kProven : *place);
    } else if (is_any_held(block)) {
      put_aside(block);
    } else {
      remove(&block);
    }
  }
}

}  // namespace varde
