#include "shard/vote/pending_parts.h"

#include <boost/geometry.hpp>
#include <boost/geometry/index/rtree.hpp>
#include <boost/iterator/function_output_iterator.hpp>

namespace varde {
namespace {

namespace bg = boost::geometry;

constexpr size_t kMostLoose = 48;
// Of rows and reads. The room in the log keeps larger parts few.
constexpr size_t kLargestIndexed = 256;
constexpr Duration kTest = 20ns;

bool is_sprawling(const Pending& part) {
  return part.part->landing || part.part->staged || part.touches.size() + part.reads.size() > kLargestIndexed;
}

void for_each_written(const Pending& part, FunctionRef<void(const Region&)> visit) {
  for (const Touch& touch : part.touches) {
    visit({.layer = touch.row.layer, .id = touch.row.id});
    if (touch.before) visit({touch.row.layer, *touch.before});
    if (touch.after && touch.after != touch.before) visit({touch.row.layer, *touch.after});
  }
}

struct Writes {
  bool operator()(std::monostate /*anything*/) const { return true; }
  bool operator()(const Region& region) const { return part.writes_in(region); }
  bool operator()(WorkspaceId space) const { return part.writes_to(space); }
  bool operator()(const GridBox& area) const { return part.writes_near(area); }
  bool operator()(Blocks::Rows rows) const {
    return std::ranges::any_of(rows, [&](const auto& one) { return part.writes_row(one.row); });
  }
  const Pending& part;
};

// Parts by regions. A row meets only the same row, and an area only areas, of whichever layer.
class Regions {
 public:
  using Found = std::vector<const Pending*>;

  void set(const Region& region, const Pending& part, bool present) {
    if (region.id && present) rows_.emplace(std::pair(RowKey{region.layer, *region.id}, part.serial), &part);
    if (region.id && !present) rows_.erase({{region.layer, *region.id}, part.serial});
    if (!region.id && present) areas_.insert({box_for(region.area), &part});
    if (!region.id && !present) VARDE_CHECK(areas_.remove(Entry{box_for(region.area), &part}) == 1);
  }

  void find(const Region& region, Found& found) const {
    if (!region.id) return find(region.area, found);
    const RowKey row{region.layer, *region.id};
    for (auto each = rows_.lower_bound({row, 0}); each != rows_.end() && each->first.first == row; ++each)
      found.push_back(each->second);
  }
  void find(const GridBox& area, Found& found) const {
    areas_.query(
        bg::index::intersects(box_for(area)),
        boost::make_function_output_iterator([&](const Entry& each) { found.push_back(each.second); }));
  }
  void find(Blocks::Rows rows, Found& found) const {
    for (const auto& one : rows) find({.layer = one.row.layer, .id = one.row.id}, found);
  }
  void find(WorkspaceId space, Found& found) const {
    for (auto each = rows_.lower_bound({RowKey{{space}}, 0});
         each != rows_.end() && each->first.first.layer.space == space; ++each)
      found.push_back(each->second);
  }
  static void find(std::monostate /*anything*/, Found& /*found*/) { VARDE_CHECK(false); }

 private:
  using Area = bg::model::box<bg::model::point<double, 2, bg::cs::cartesian>>;
  using Entry = std::pair<Area, const Pending*>;
  static Area box_for(const GridBox& box) {
    const auto [west, east] = std::minmax(box.min_x, box.max_x);  // The tree takes no empty box.
    const auto [south, north] = std::minmax(box.min_y, box.max_y);
    return {{1.0 * west, 1.0 * south}, {1.0 * east, 1.0 * north}};
  }

  std::map<std::pair<RowKey, uint64_t>, const Pending*> rows_;
  bg::index::rtree<Entry, bg::index::linear<16>> areas_;
};

}  // namespace

class PendingParts::Index {
 public:
  void set(const Pending& part, bool present) {
    if (!is_sprawling(part)) {
      for_each_written(part, [&](const Region& region) { written.set(region, part, present); });
      for (const Region& region : part.reads) read.set(region, part, present);
    } else if (present) {
      sprawling.push_back(&part);
    } else {
      std::erase(sprawling, &part);
    }
  }

  Regions written, read;
  Found sprawling;  // These may concern anybody.
};

PendingParts::PendingParts() = default;
PendingParts::~PendingParts() = default;

void PendingParts::add(Pending part) {
  const auto added = parts_.insert(parts_.end(), std::move(part));
  VARDE_CHECK(by_txn_.emplace(added->txn, added).second);
  if (!added->alone()) ++accompanied_;
  if (loose_++ == 0) first_loose_ = added;
  if (loose_ <= kMostLoose) return;
  if (!index_) index_ = std::make_unique<Index>();
  index_->set(*first_loose_++, true);
  --loose_;
}

void PendingParts::remove(TxnId txn) {
  const auto part = by_txn_.extract(txn).mapped();
  if (loose_ > 0 && part->serial >= first_loose_->serial) {
    if (part == first_loose_) ++first_loose_;
    --loose_;
  } else {
    index_->set(*part, false);
  }
  if (!part->alone()) --accompanied_;
  set_trouble(*part, {});
  parts_.erase(part);
  if (loose_ == parts_.size()) index_.reset();
}

Pending* PendingParts::find(TxnId txn) const {
  const auto found = by_txn_.find(txn);
  return found == by_txn_.end() ? nullptr : &*found->second;
}

void PendingParts::set_trouble(Pending& part, std::string trouble) {
  if (!part.trouble.empty()) --troubled_;
  part.trouble = std::move(trouble);
  if (!part.trouble.empty()) ++troubled_;
}

const Pending* PendingParts::first(const Blocks& blocks) const {
  const auto test = [&](const Pending& part) {
    return std::visit(Writes{part}, blocks.place) && (!blocks.test || (*blocks.test)(part));
  };
  if (!index_ || blocks.place.index() == 0) return first_from(parts_.begin(), test);
  Found found = index_->sprawling;
  std::visit([&](const auto& place) { index_->written.find(place, found); }, blocks.place);
  return first_of(std::move(found), test);
}

const Pending* PendingParts::first_rival(const Pending& mine, Blocks::Test test) const {
  if (!index_ || is_sprawling(mine)) return first_from(parts_.begin(), test);
  Found found = index_->sprawling;
  for (const Region& region : mine.reads) index_->written.find(region, found);
  for_each_written(mine, [&](const Region& region) {
    if (region.id) index_->written.find(region, found);
    index_->read.find(region, found);
  });
  return first_of(std::move(found), test);
}

const Pending* PendingParts::first_of(Found found, Blocks::Test test) const {
  charge(kTest * found.size());
  std::ranges::sort(found, {}, &Pending::serial);
  found.erase(std::ranges::unique(found).begin(), found.end());
  const auto first = std::ranges::find_if(found, [&](const Pending* part) { return test(*part); });
  return first == found.end() ? first_from(first_loose_, test) : *first;
}

const Pending* PendingParts::first_from(List::const_iterator part, Blocks::Test test) const {
  for (; part != parts_.end(); ++part) {
    charge(kTest);
    if (test(*part)) return &*part;
  }
  return nullptr;
}

}  // namespace varde
