#include "shard/vote/pending.h"

#include "base/rules.h"
#include "map/feature/filter.h"
#include "shard/protocol/pedigree.h"
#include "store/index/indexes.h"

namespace varde {
namespace {

// A larger row has a leaf to itself, and is cheaper to read than to send.
constexpr size_t kLargestReplaced = 4 << 10;

// So that searches of a whole collection for different values are not in each other's way.
std::vector<Sought> sought_by(const Store& store, std::span<const Premise> premises) {
  constexpr size_t kFewPremises = 8, kShortFilter = 512;
  std::vector<Sought> sought;
  for (size_t i = 0; i < premises.size() && premises.size() <= kFewPremises; ++i) {
    const Query& query = premises[i].query;
    if (query.filter.empty() || query.filter.size() > kShortFilter ||
        !Indexes(store).are_kept_of(query.collection) ||
        (query.filter_frame && !query.filter_frame->covers.empty()))
      continue;
    charge(kCompilingAByte * query.filter.size());
    sought.resize(premises.size());
    if (const Result<Filter> filter = Filter::parse(query.filter, query.filter_frame))
      sought[i] = Indexes(store).sought_by(query.collection, &*filter);
  }
  return sought;
}

// Readers cannot wait for the disk here, so they wait for the outcome instead.
bool may_hold(const Store& store, FunctionRef<bool()> test) {
  bool holds = false;
  return !store.has_at_hand([&] { holds = test(); }) || holds;
}

bool share_a_row(const Overlay& mine, const Overlay& theirs) {
  bool shared = false;
  for (const CollectionId collection : mine.collections()) {
    if (!theirs.writes(collection, kEverywhere)) continue;
    mine.for_each_write(collection, kEverywhere,
                        [&](Feature row) { return !(shared |= theirs.has_row_of(collection, row.id())); });
  }
  return shared;
}

}  // namespace

Pending::Pending(const Store& store, TxnId txn, std::shared_ptr<const Part> shared, std::vector<Region> reads)
    : store(store),
      txn(txn),
      part(std::move(shared)),
      reads(std::move(reads)),
      sought(sought_by(store, part->premises)) {
  if (part->landing || part->staged) row_bits = UINT64_MAX;
  touches.reserve(part->writes.size());
  for (const RowWrite& write : part->writes) {
    Touch& touch = touches.emplace_back(write.row);
    row_bits |= uint64_t{1} << write.row.id.tag % 64;
    if (write.image) touch.after = Feature(*write.image).box();
    if (const auto old = write.expect == RowWrite::Expect::new_id
                             ? std::nullopt
                             : store.find(write.row.layer, write.row.id)) {
      touch.version = old->begin;
      if (enforced("old-image")) touch.before = old->feature.box();
      // Only the live map's rows are the same on all replicas: each cleans up the others at its own pace.
      if (alone() && write.row.layer == live_layer(write.row.layer.collection) &&
          old->feature.bytes().size() <= kLargestReplaced) {
        replaced.reserve(part->writes.size());
        replaced.resize(touches.size());
        replaced.back() = {old->begin, old->feature.bytes()};
      }
    }
    for (const std::optional<GridBox>& box : {touch.before, touch.after}) {
      if (box) bounds = bounds.value_or(*box).merged(*box);
    }
  }
}

bool Pending::writes_in(const Region& region) const {
  if (region.id) return writes_row({region.layer, *region.id});
  for (const WorkspaceId space : part->overlays()) {
    if (region.layer == live_layer(region.layer.collection) &&
        may_hold(store, [&] { return Overlay(store, space).writes(region.layer.collection, region.area); }))
      return true;
  }
  return bounds && bounds->touches(region.area) &&
         std::ranges::any_of(touches, [&](const Touch& touch) { return touch.hits(region); });
}

bool Pending::may_write(CollectionId collection, const Sought& wanted) const {
  constexpr size_t kFewWrites = 32, kFewBytes = 8 << 10;
  if (wanted.empty() || part->landing || part->staged || touches.size() > kFewWrites) return true;
  const auto is_sought = [&](Feature image) {
    return image.bytes().size() > kFewBytes || may_be_sought(wanted, image);
  };
  for (size_t i = 0; i < touches.size() && enforced("pending-keys"); ++i) {
    const RowWrite& write = part->writes[i];
    if (write.row.layer != live_layer(collection)) continue;
    if (write.image && is_sought(Feature(*write.image))) return true;
    if (touches[i].version == kNever) continue;
    const auto ends_one_sought = [&] {
      const std::optional<Version> old = store.find(write.row.layer, write.row.id);
      return !old || old->begin != touches[i].version || is_sought(old->feature);
    };
    if (may_hold(store, ends_one_sought)) return true;
  }
  return false;
}

bool Pending::writes_near(const GridBox& area) const {
  return part->landing || (bounds && bounds->touches(area));
}

bool Pending::writes_row(const RowKey& row) const {
  if (delivers_to(row.layer.space)) return true;
  for (const WorkspaceId space : part->overlays()) {
    if ((row.layer == live_layer(row.layer.collection) ||
         row.layer == pedigree_layer(row.layer.collection)) &&
        may_hold(store, [&] { return Overlay(store, space).has_row_of(row.layer.collection, row.id); }))
      return true;
  }
  return std::ranges::binary_search(touches, row, {}, &Touch::row);
}

bool Pending::writes_to(WorkspaceId space) const {
  if (delivers_to(space)) return true;
  const auto first = std::ranges::lower_bound(touches, RowKey{{space}}, {}, &Touch::row);
  return first != touches.end() && first->row.layer.space == space;
}

bool Pending::writes_what_is_read_by(const Pending& reader) const {
  for (size_t i = 0; i < reader.reads.size(); ++i) {
    const Region& read = reader.reads[i];
    if (writes_in(read) && (reader.sought.empty() || may_write(read.layer.collection, reader.sought[i])))
      return true;
  }
  return false;
}

bool Pending::shares_a_row_with(const Pending& other) const {
  if ((row_bits & other.row_bits) == 0) return false;
  if ((part->delivers() && other.writes_to(part->staged->into)) ||
      (other.part->delivers() && writes_to(other.part->staged->into)))
    return true;
  const auto size = [](const Pending& one) {
    return std::pair(one.part->landing.has_value(), one.touches.size());
  };
  if (size(*this) > size(other)) return other.shares_a_row_with(*this);
  bool shared = std::ranges::any_of(touches, [&](const Touch& touch) { return other.writes_row(touch.row); });
  if (!part->landing) return shared;
  shared |= std::ranges::any_of(other.touches, [&](const Touch& touch) { return writes_row(touch.row); });
  for (const WorkspaceId mine : part->overlays()) {
    for (const WorkspaceId theirs : other.part->overlays())
      shared = shared || share_a_row({store, mine}, {store, theirs});
  }
  return shared;
}

}  // namespace varde
