#include "map/feature/query_set.h"

#include "base/effort.h"

namespace varde {
namespace {

constexpr size_t kKeptBytes = 24 << 20;
constexpr size_t kLongestIndexed = 16 << 10;  // Of a feature's properties.
constexpr Duration kCandidate = 10ns;

Predicate all_in_the_area_of(const Query& query) {
  Query plain{.collection = query.collection};
  if (const GridBox area = Predicate::area_of(query); area != kEverywhere) plain.bbox = from_grid(area);
  return *Predicate::compile(std::move(plain));
}

}  // namespace

QuerySet::QuerySet(std::vector<Query> queries) {
  reads_.reserve(queries.size());
  size_t kept_bytes = 0;
  for (Query& query : queries) {
    const auto member = static_cast<uint32_t>(reads_.size());
    Result<Predicate> compiled = Predicate::compile(query);
    if (!compiled) failures_.emplace(member, compiled.error());
    Predicate read = compiled ? *std::move(compiled) : all_in_the_area_of(query);
    query = {};
    places_.push_back({read.query().collection, read.area()});
    const bool filed = read.filter() != nullptr && by_filter_.add(*read.filter(), member);
    if (read.query().id) {
      by_id_.emplace(*read.query().id, member);
    } else {
      (filed ? filed_areas_ : other_areas_).add(first_key(read.area()), last_key(read.area()), member);
    }
    if (read.filter() == nullptr || kept_bytes < kKeptBytes) {
      kept_bytes += read.bytes();
    } else {
      places_.back().cost_if_dropped = Predicate::cost_to_compile(read.query()) + read.cost();
      read.drop_filter();
    }
    reads_.push_back(std::move(read));
  }
  by_filter_.seal();
  filed_areas_.seal();
  other_areas_.seal();
}

const Error* QuerySet::failure_of(uint32_t member) const {
  const auto found = failures_.find(member);
  return found == failures_.end() ? nullptr : &found->second;
}

QuerySet::Members QuerySet::candidates(CollectionId collection, std::optional<Feature> before,
                                       std::optional<Feature> after) const {
  Members members;
  for (const std::optional<Feature>& image : {before, after}) {
    if (image) add_candidates(collection, *image, members);
  }
  charge(100ns + 4 * kCandidate * members.size());
  std::ranges::sort(members);
  members.erase(std::ranges::unique(members).begin(), members.end());
  return members;
}

void QuerySet::add_candidates(CollectionId collection, Feature feature, Members& members) const {
  for (auto [same, end] = by_id_.equal_range(feature.id()); same != end; ++same) {
    if (places_[same->second].collection == collection) members.push_back(same->second);
  }
  const GridBox box = feature.box();
  const size_t most = members.size() + 2 * places_.size();
  const auto add = [&](uint32_t member) {
    charge(kCandidate);
    if (places_[member].collection == collection && places_[member].area.touches(box))
      members.push_back(member);
  };
  other_areas_.meeting(first_key(box), last_key(box), add);
  // A stub has no properties, and may match any filter.
  bool by_area = feature.is_stub() || feature.properties().size() > kLongestIndexed;
  if (!by_area) {
    by_filter_.find(feature.properties(), [&](uint32_t member) {
      by_area = by_area || members.size() > most;  // A text may repeat a piece thousands of times.
      if (!by_area) add(member);
    });
  }
  if (by_area) filed_areas_.meeting(first_key(box), last_key(box), add);
}

bool QuerySet::affected_by(uint32_t member, std::optional<Feature> before,
                           std::optional<Feature> after) const {
  if (!places_[member].cost_if_dropped) return reads_[member].affected_by(before, after);
  return Predicate::compile(query(member))->affected_by(before, after);
}

bool QuerySet::reads_any_in(CollectionId collection, const GridBox& area, const FieldSet& changed) const {
  charge(10ns * reads_.size());
  return std::ranges::any_of(reads_, [&](const Predicate& read) {
    return read.query().collection == collection && read.area().touches(area) && read.reads_any(changed);
  });
}

uint64_t QuerySet::fingerprint(uint32_t member, Feature feature) const {
  return reads_[member].fingerprint(feature);
}

Duration QuerySet::cost(uint32_t member, Feature feature) const {
  const std::optional<Duration> dropped = places_[member].cost_if_dropped;
  if (!dropped) return reads_[member].cost(feature);
  return *dropped + per_kilobyte(300us, feature.bytes().size());  // As if it made the most passes.
}

}  // namespace varde
