#include "coordinator/rules/neighbourhood.h"

#include <ranges>

#include "base/env/sort.h"
#include "base/hash.h"
#include "coordinator/commit/plan.h"
#include "coordinator/history/feed.h"
#include "map/feature/geometry_traits.h"

namespace varde {
namespace {

// A search costs as much as dozens of rows, so a zone may be this much larger than the patches in it.
constexpr double kSlack = 32;
constexpr size_t kPatchesInAZone = 512, kZonesAtOnce = 16, kMostPremises = 1024;
constexpr uint32_t kRowsInAPage = 1000;
// Many junctions are read together, as if each were as large as a line that ends there, up to this.
constexpr double kLargestJunction = 1 << 24;

uint64_t digest_of(const FeatureKey& key, const SharedSuspect& written) {
  const BytesView geometry = written ? packed_geometry_of(written->feature()) : BytesView();
  charge(100ns + per_kilobyte(100ns, geometry.size()));
  return hash64(geometry, hash64(encode(std::pair(key.collection, key.id))));
}

// The others break no rule about neighbours, however many of them lie at one place.
bool can_clash(const Suspect& written) {
  const Ruling& ruling = *written.ruling;
  return ((ruling.no_overlap || !ruling.crossers.empty()) &&
          may_contain(written.feature(), GeometryType::polygon)) ||
         (!ruling.obstacles.empty() && may_contain(written.feature(), GeometryType::line_string));
}

Query search_of(CollectionId collection, const GridBox& box) {
  return {.collection = collection, .bbox = from_grid(box)};
}

Task<Result<Answer>> read_page(const Context& context, Query query, Timestamp at, Position from,
                               Instant deadline) {
  const Predicate read = CO_TRY(Predicate::compile(std::move(query)));
  PageRoom room;
  co_return co_await Reader(context, deadline).page(read, {ReadTime::exactly(at)}, from, kRowsInAPage, room);
}

}  // namespace

void Neighbourhood::replace(const FeatureKey& key, SharedSuspect written) {
  restore(key);
  digest_ += digest_of(key, written);
  written_.emplace(key, std::move(written));
  prepared_ = false;
}

void Neighbourhood::restore(const FeatureKey& key) {
  const auto found = written_.find(key);
  if (found == written_.end()) return;
  digest_ -= digest_of(key, found->second);
  written_.erase(found);
  prepared_ = false;
}

Task<> Neighbourhood::prepare() {
  if (prepared_ && (!junctions_ || junctions_->is_prepared())) co_return;
  if (junctions_) co_await junctions_->prepare();
  Meter meter(context_.env);
  // In an order that does not depend on the table's, and that keeps neighbours in one batch.
  std::vector<std::pair<Key, FeatureKey>> order;
  for (const auto& [key, written] : written_) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    if (written && can_clash(*written)) order.emplace_back(first_key(written->feature().box()), key);
  }
  co_await sort_in_slices(meter, order);
  subjects_.clear();
  patches_.clear();
  for (const auto& [place, key] : order) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    const auto subject = static_cast<uint32_t>(subjects_.size());
    subjects_.emplace_back(written_.at(key))->feature().cover([&](const GridBox& box) {
      patches_.push_back({first_key(box), box, subject});
    });
  }
  co_await sort_in_slices(meter, patches_);
  index_ = {};
  for (const Patch& patch : patches_) {
    if (meter.spent()) co_await meter.refill();
    charge(30ns);
    index_.add(patch.box);
  }
  locked_ = zones_ = co_await draw_zones(kSlack, kPatchesInAZone);
  // A premise may cover more than was read. That costs only another look, if something changes there.
  for (double slack = kSlack; locked_.size() > kMostPremises && slack < size_of(kWholeMap); slack *= 8)
    locked_ = co_await draw_zones(slack, SIZE_MAX);
  prepared_ = true;
}

Task<std::vector<Neighbourhood::Zone>> Neighbourhood::draw_zones(double slack, size_t most_patches) {
  std::vector<Zone> zones;
  std::map<CollectionId, size_t> growing;
  Meter meter(context_.env);
  const auto cover = [&](CollectionId collection, const GridBox& box, double needed) {
    charge(50ns);
    if (const auto last = growing.find(collection); last != growing.end()) {
      Zone& zone = zones[last->second];
      const Zone grown{collection, zone.box.merged(box), zone.needed + needed, zone.patches + 1};
      if (grown.patches <= most_patches && size_of(grown.box) <= slack * grown.needed) {
        zone = grown;
        return;
      }
    }
    growing[collection] = zones.size();
    zones.push_back({collection, box, needed, 1});
  };
  const std::span spots = junctions_ ? std::span(junctions_->spots()) : std::span<const Junctions::Spot>();
  for (const Junctions::Spot& spot : spots) {
    if (meter.spent()) co_await meter.refill();
    const double needed = spots.size() > kZonesAtOnce ? std::min(spot.size, kLargestJunction) : 1;
    for (const CollectionId collection : *spot.network) cover(collection, spot.box, needed);
  }
  for (const Patch& patch : patches_) {
    if (meter.spent()) co_await meter.refill();
    const auto add = [&](CollectionId collection) { cover(collection, patch.box, size_of(patch.box)); };
    const Suspect& subject = *subjects_[patch.subject];
    if (subject.ruling->no_overlap) add(subject.key.collection);
    std::ranges::for_each(subject.ruling->crossers, add);
    std::ranges::for_each(subject.ruling->obstacles, add);
  }
  co_return zones;
}

std::vector<GridBox> Neighbourhood::extent() const {
  std::optional<GridBox> bounds;
  for (const Zone& zone : locked_) bounds = bounds.value_or(zone.box).merged(zone.box);
  return bounds ? std::vector{*bounds} : std::vector<GridBox>();
}

std::map<CollectionId, std::vector<GridBox>> Neighbourhood::outline() const {
  std::map<CollectionId, std::vector<GridBox>> outline;
  for (const Zone& zone : locked_) extend(outline[zone.collection], zone.box);
  return outline;
}

std::vector<uint32_t> Neighbourhood::near(Feature feature, size_t end) const {
  std::vector<uint32_t> subjects;
  feature.cover([&](const GridBox& box) {
    index_.search(box, [&](size_t patch) {
      if (patches_[patch].subject < end) subjects.push_back(patches_[patch].subject);
    });
  });
  std::ranges::sort(subjects);
  subjects.erase(std::unique(subjects.begin(), subjects.end()), subjects.end());
  return subjects;
}

void Neighbourhood::meet(CollectionId collection, Feature neighbour, Encounters& encounters) {
  const FeatureKey key{collection, neighbour.id()};
  charge(100ns);
  if (subjects_.empty()) return;
  if (!may_contain(neighbour, GeometryType::polygon) && !may_contain(neighbour, GeometryType::line_string))
    return;
  if (written_.contains(key) || !encounters.is_first_sight_of(key)) return;
  SharedSuspect other;
  for (const uint32_t subject : near(neighbour, subjects_.size())) {
    if (!other) other = std::make_shared<const Suspect>(Suspect{key, Bytes(neighbour.bytes())});
    encounters.add(subjects_[subject], other);
  }
}

Task<Result<Violations>> Neighbourhood::conclude(Encounters& encounters, Timestamp at, Leeway leeway) {
  Violations violations = CO_TRY(co_await encounters.finish());
  if (!junctions_ || !violations.empty()) co_return violations;  // It may then not have seen everything.
  co_return co_await junctions_->judge(at, leeway);
}

Task<std::vector<Change>> Neighbourhood::notes() {
  if (!junctions_) co_return std::vector<Change>();
  co_return co_await junctions_->notes();
}

Task<Result<Violations>> Neighbourhood::check(Timestamp at, Leeway leeway) {
  if (junctions_) co_await junctions_->forget_all();
  Encounters encounters(context_, leeway);
  // The live map first, while that time is recent.
  std::deque<std::pair<const Zone*, Position>> unread;
  for (const Zone& zone : zones_) unread.emplace_back(&zone, Position());
  while (!unread.empty() && !encounters.has_enough()) {
    std::vector<Task<Result<Answer>>> reads;
    for (const auto& [zone, from] : unread | std::views::take(kZonesAtOnce))
      reads.push_back(
          read_page(context_, search_of(zone->collection, zone->box), at, from, leeway.deadline()));
    for (Result<Answer>& read : co_await all(context_.env, std::move(reads))) {
      const Answer page = CO_TRY(std::move(read));
      const Zone* zone = unread.front().first;
      unread.pop_front();
      if (page.next) unread.emplace_back(zone, *page.next);
      for (BytesView rows = page.rows; !rows.empty() && !encounters.has_enough();) {
        const auto [feature, version] = take_row(rows);
        meet(zone->collection, feature, encounters);
        if (junctions_) co_await junctions_->see(zone->collection, feature, version);
        if (encounters.needs_a_pause()) CO_TRY(co_await encounters.pause());
      }
    }
    if (unread.empty()) break;
    leeway.note_progress();
    CO_TRY(co_await Reader(context_, leeway).pause());
  }
  for (size_t later = 1; later < subjects_.size() && !encounters.has_enough(); ++later) {
    for (const uint32_t earlier : near(subjects_[later]->feature(), later))
      encounters.add(subjects_[later], subjects_[earlier]);
    if (encounters.needs_a_pause()) CO_TRY(co_await encounters.pause());
  }
  co_return co_await conclude(encounters, at, leeway);
}

Task<Result<Violations>> Neighbourhood::check_changes(Timestamp since, Timestamp at, Leeway leeway) {
  if (junctions_ && junctions_->judged_at() != since) co_return Error{Errc::history_gone};
  std::map<CollectionId, GridBox> bounds;
  for (const Zone& zone : locked_) {
    GridBox& box = bounds.try_emplace(zone.collection, zone.box).first->second;
    box = box.merged(zone.box);
  }
  Feed feed{.since = since, .until = at, .net = true, .limit = kRowsInAPage};
  for (const auto& [collection, box] : bounds) feed.queries.push_back(search_of(collection, box));
  Encounters encounters(context_, leeway);
  do {
    Session session;
    FeedPage page =
        CO_TRY(co_await Reader(context_, leeway).while_wanted(read_feed(context_, session, feed)));
    for (const FeedEntry& change : page.changes) {
      if (change.kind == FeedEntry::Kind::put) meet(change.collection, Feature(change.feature), encounters);
      if (junctions_ && change.kind == FeedEntry::Kind::put) {
        co_await junctions_->see(change.collection, Feature(change.feature), change.version);
      } else if (junctions_) {
        junctions_->forget({change.collection, change.id});
      }
      if (encounters.needs_a_pause()) CO_TRY(co_await encounters.pause());
    }
    feed.cursor = std::move(page.next);
    if (!feed.cursor.empty()) leeway.note_progress();
  } while (!feed.cursor.empty() && !encounters.has_enough());
  co_return co_await conclude(encounters, at, leeway);
}

void Neighbourhood::add_premises(Timestamp at, std::vector<Premise>& premises) const {
  for (const Zone& zone : locked_) {
    premises.push_back({search_of(zone.collection, zone.box), at});
    premises.back().query.fields.emplace();  // Only geometry matters.
  }
}

}  // namespace varde
