// Keeps cells for the areas of a store's live map that are much searched. A search of cells is as quick after
// any number of edits, and any thread can make it. See docs/internals/storage.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/cells/atlas.h"

namespace varde {

// The cells of a store at one moment. Any thread may search them, for as long as it likes.
using SharedCells = std::map<CollectionId, std::shared_ptr<const storage::QuadTree>>;

class HotCells {
 public:
  explicit HotCells(const StoreContext& context) : env_(context.env), cache_(*context.cache) {}

  // It first fills the gaps that searches keep meeting, if their rows are in memory. Not within an attempt.
  // The result is valid for as long as a view of the store.
  storage::CellSearch search(const Store& store, CollectionId collection, const GridBox& area, Timestamp at,
                             Key end);
  SharedCells share();
  // Whether it makes cells while none are being shared. That gains nothing: the mix cost 3 to 7% more, in 40%
  // more memory (journal/any-thread-searches.md). Tests turn it on to reach cells without a second thread.
  bool builds_for_the_owner_alone = false;

  // The store tells it of every change, except that clean-up need not reach it.
  void add(const Layer& layer, const Version& version);
  void end(const Layer& layer, const Version& live, Timestamp at);
  void forget(const Layer& layer);
  void forget_all();

 private:
  using Square = storage::Square;
  struct Area {
    explicit Area(storage::CellBytes total) : atlas(std::move(total)) {}
    storage::Atlas atlas;
    boost::unordered_flat_map<Key, int> heat;  // How often searches have lately met each gap.
  };
  enum class Outcome : uint8_t { filled, divided, put_off, hopeless };

  Area* area_of(const Layer& layer);
  [[nodiscard]] int heat_to_build() const;
  Outcome build(const Store& store, const Layer& layer, storage::Atlas& atlas, Square gap, Timestamp since,
                const GridBox& wanted);
  std::unique_ptr<storage::Cell> make_cell(Square square, Timestamp since, std::span<const Version> found);
  std::shared_ptr<storage::Codebook> codebook_for(std::span<const Version> rows);
  std::shared_ptr<storage::Codebook> codebook_of(const Dictionary& dictionary);
  std::shared_ptr<const storage::Slab> slab_of(const Version& version,
                                               const std::shared_ptr<storage::Codebook>& codebook);
  [[nodiscard]] bool holds(const Version& version) const;  // In a slab of its own.

  void tidy();  // Drops those that are no longer worth their memory.

  Env& env_;
  BlockCache& cache_;
  std::map<CollectionId, Area> areas_;
  // What cells share. Nothing is decided by the order of these.
  boost::unordered_flat_map<uint64_t, std::weak_ptr<storage::Codebook>> codebooks_;  // By hash.
  boost::unordered_flat_map<std::tuple<Key, uint64_t, uint64_t, uint64_t>, std::weak_ptr<const storage::Slab>>
      large_;
  Instant cooled_at_ = env_.now(), swept_at_ = env_.now(), pruned_at_ = env_.now();
  Instant shared_until_;
  Timer timer_{env_};
};

}  // namespace varde
