#include "coordinator/search/receipts.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "coordinator/commit/plan.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/counts.h"
#include "map/feature/field_order.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

constexpr size_t kRosterIdBytes = 2048;
constexpr size_t kLeastCrowd = 16;  // Of receipts that are worth reading together.
constexpr size_t kMostImageBytes = 256 << 10;
constexpr size_t kNarrowAtOnce = 64, kWideAtOnce = 4;

using Features = std::map<FeatureId, Seen>;

struct Reading {
  Features features;
  std::vector<FeatureId> rewritten;   // Those with a version after `since`.
  std::map<FeatureId, Bytes> images;  // What was read of the first few of those.
  uint64_t digest = 0;
  Timestamp at{};
};

Task<Result<Reading>> read_all(Reader& reader, const Predicate& read, View view, Timestamp since) {
  Reading reading;
  size_t room = read.query().ids_only ? 0 : kMostImageBytes;
  const auto note = [&](Feature feature, Timestamp version) {
    reading.digest += (reading.features[feature.id()] = read.seen(feature)).fingerprint;
    if (version <= since) return;
    reading.rewritten.push_back(feature.id());
    if (reading.rewritten.size() > kRosterFeatures || feature.bytes().size() > room) return;
    room -= feature.bytes().size();
    reading.images[feature.id()] = read.what_is_read(feature);
  };
  reading.at = CO_TRY(co_await reader.for_each(read, view, note));
  co_return reading;
}

View view_of(const Receipt& receipt) { return {ReadTime::exactly(receipt.at), receipt.overlay}; }

// Those rewritten features whose fingerprints add up to `gain`. The others changed in ways that were not
// read. It tries every choice among a few, and of more either all or one.
std::optional<std::vector<FeatureId>> arrivals_in(const Reading& now, uint64_t gain) {
  constexpr size_t kFew = 24;
  const std::vector<FeatureId>& ids = now.rewritten;
  const auto fingerprint = [&](const FeatureId& id) { return now.features.at(id).fingerprint; };
  uint64_t sum = 0;
  for (const FeatureId& id : ids) {
    if (fingerprint(id) == gain) return std::vector{id};
    sum += fingerprint(id);
  }
  if (sum == gain) return ids;
  if (ids.size() > kFew) return std::nullopt;

  // A choice's bits are its place among the sums.
  const auto sums_of = [&](std::span<const FeatureId> half) {
    std::vector<uint64_t> sums{0};
    for (const FeatureId& id : half) {
      const uint64_t own = fingerprint(id);
      for (size_t i = 0, size = sums.size(); i < size; ++i) sums.push_back(sums[i] + own);
    }
    return sums;
  };
  const size_t half = ids.size() / 2;
  boost::unordered_flat_map<uint64_t, size_t> first;
  for (size_t choice = 0; const uint64_t part : sums_of(std::span(ids).first(half))) first[part] = choice++;
  const std::vector<uint64_t> second = sums_of(std::span(ids).subspan(half));
  charge(30ns * second.size());
  for (size_t choice = 0; choice < second.size(); ++choice) {
    const auto rest = first.find(gain - second[choice]);
    if (rest == first.end()) continue;
    std::vector<FeatureId> chosen;
    for (size_t i = 0; i < ids.size(); ++i) {
      if (((choice << half | rest->second) >> i & 1) != 0) chosen.push_back(ids[i]);
    }
    return chosen;
  }
  return std::nullopt;
}

// The answer that the receipt was given for, unless nothing but its digest is left.
Task<Result<std::optional<Features>>> recall(Reader& reader, const Predicate& read, const Receipt& receipt,
                                             const Reading& now) {
  Features features;
  if (receipt.roster) {
    for (const Seen& seen : *receipt.roster) features[seen.id] = seen;
    co_return features;
  }
  Result<Reading> then = co_await read_all(reader, read, view_of(receipt), kForever);
  if (!then.is(Errc::history_gone)) co_return CO_TRY(std::move(then)).features;

  // If features have only arrived, the others still add up to the digest.
  const std::optional<std::vector<FeatureId>> arrivals = arrivals_in(now, now.digest - receipt.digest);
  if (!arrivals) co_return std::nullopt;
  features = now.features;
  for (const FeatureId& id : *arrivals) features.erase(id);
  co_return features;
}

struct Differences {
  std::map<FeatureKey, Conflict> certain, possible;
  bool any = false, incomplete = false;
};

// The features that have their `earlier` fingerprint with their fields in another order. Each order that is
// tried might match by chance, once in 2^64, so they are few.
Task<std::set<FeatureId>> guess_reordered(Env& env, const Predicate& read, const Reading& now,
                                          FunctionRef<uint64_t(const FeatureId&)> earlier) {
  std::set<FeatureId> reordered;
  Meter meter(env);
  for (const auto& [id, image] : now.images) {
    co_await meter.pace();
    const uint64_t wanted = earlier(id);
    const auto is_it = [&](Feature order) { return read.seen(order).fingerprint == wanted; };
    if (wanted != now.features.at(id).fingerprint && any_earlier_order(Feature(image), is_it))
      reordered.insert(id);
  }
  co_return reordered;
}

// A digest depends on the order of fields, so versions that are still kept have the last word.
// False if they are gone.
Task<Result<bool>> drop_reordered(Reader& reader, const Predicate& read, const Receipt& receipt, View now,
                                  std::vector<FeatureKey>& altered) {
  std::set<FeatureKey> reordered;
  bool is_kept = true;
  const auto compare = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(altered).subspan(first, count);
    Result<Reader::Lookups> earlier = co_await reader.look_up(batch, view_of(receipt));
    is_kept = !earlier.is(Errc::history_gone);
    if (!is_kept) co_return false;
    const Reader::Lookups before = CO_TRY(std::move(earlier));
    const Reader::Lookups after = CO_TRY(co_await reader.look_up(batch, now));
    for (size_t i = 0; i < count; ++i) {
      const std::optional<Row>&was = before.found[i].visible(), &is = after.found[i].visible();
      if (was && is &&
          is_unchanged(Feature(read.what_is_read(was->feature())), Feature(read.what_is_read(is->feature()))))
        reordered.insert(batch[i]);
    }
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(altered.size(), compare));
  std::erase_if(altered, [&](const FeatureKey& key) { return reordered.contains(key); });
  co_return is_kept;
}

// False if there are none after all.
Task<Result<bool>> list_differences(Reader& reader, const Predicate& read, const Receipt& receipt,
                                    const Reading& now, View now_view, Differences& differences) {
  const CollectionId collection = receipt.query.collection;
  const auto list = [&](std::map<FeatureKey, Conflict>& conflicts, const Seen& seen) {
    conflicts.try_emplace({collection, seen.id},
                          Conflict{collection, seen.id, seen.client_id, Conflict::Change::updated});
  };
  const std::optional<Features> then = CO_TRY(co_await recall(reader, read, receipt, now));
  if (!then) {
    const auto if_alone = [&](const FeatureId& id) {
      return now.features.at(id).fingerprint + receipt.digest - now.digest;
    };
    if (!(co_await guess_reordered(reader.env(), read, now, if_alone)).empty()) co_return false;
    differences.incomplete = true;
    for (const FeatureId& id : now.rewritten) list(differences.possible, now.features.at(id));
    co_return true;
  }

  std::vector<FeatureKey> came_or_went, altered;
  for (const auto& [one, other] : {std::pair(&*then, &now.features), std::pair(&now.features, &*then)}) {
    for (const auto& [id, seen] : *one) {
      const auto twin = other->find(id);
      if (twin == other->end()) {
        came_or_went.push_back({collection, id});
        list(differences.certain, seen);
      } else if (one == &*then && twin->second.fingerprint != seen.fingerprint) {
        altered.push_back({collection, id});
      }
    }
  }
  const bool explained = !altered.empty();
  if (!CO_TRY(co_await drop_reordered(reader, read, receipt, now_view, altered))) {
    const auto as_then = [&](const FeatureId& id) {
      return (then->contains(id) ? *then : now.features).at(id).fingerprint;
    };
    const std::set<FeatureId> reordered = co_await guess_reordered(reader.env(), read, now, as_then);
    std::erase_if(altered, [&](const FeatureKey& key) { return reordered.contains(key.id); });
  }
  for (const FeatureKey& key : altered) list(differences.certain, then->at(key.id));
  const auto classify = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(came_or_went).subspan(first, count);
    Result<Reader::Lookups> earlier = co_await reader.look_up(batch, view_of(receipt));
    if (earlier.is(Errc::history_gone))
      earlier = Reader::Lookups{std::vector(count, Lookup{.unknown = true})};
    const Reader::Lookups before = CO_TRY(std::move(earlier));
    const Reader::Lookups after = CO_TRY(co_await reader.look_up(batch, now_view));
    for (size_t i = 0; i < count; ++i) {
      const Conflict::Change change = change_between(before.found[i], after.found[i]);
      const bool left = change == Conflict::Change::inserted && then->contains(batch[i].id);
      differences.certain.at(batch[i]).change = left ? Conflict::Change::updated : change;
    }
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(came_or_went.size(), classify));
  co_return !explained || !came_or_went.empty() || !altered.empty();
}

// A count may stand for more features than could be read. False if they have to be.
Task<Result<bool>> renew_count(Reader& reader, const Predicate& read, Receipt& receipt, View now,
                               Differences& differences) {
  constexpr uint32_t kMostToRead = 200'000;
  const Answer tally = CO_TRY(co_await count_matches(reader, read, now));
  if (tally.digest == receipt.digest) {
    receipt.at = tally.at;
    receipt.overlay = now.overlay;
    co_return true;
  }
  if (!now.overlay) {
    if (auto changes = CO_TRY(co_await changes_to_count(reader, read, receipt.at, tally.at))) {
      for (Conflict& change : *changes)
        differences.certain.try_emplace({change.collection, change.id}, change);
      differences.any = true;
      co_return true;
    }
  }
  if (tally.count <= kMostToRead) co_return false;
  differences.any = differences.incomplete = true;
  co_return true;
}

Task<Status> renew_one(Reader& reader, Receipt& receipt, View now, Differences& differences) {
  const Predicate read = CO_TRY(co_await reader.compile(receipt.query));
  if (receipt.query.ids_only && CO_TRY(co_await renew_count(reader, read, receipt, now, differences)))
    co_return Done{};
  const Reading reading = CO_TRY(co_await read_all(reader, read, now, receipt.at));
  if (reading.digest != receipt.digest) {
    const View exact{ReadTime::exactly(reading.at), now.overlay};
    if (CO_TRY(co_await list_differences(reader, read, receipt, reading, exact, differences))) {
      differences.any = true;
      co_return Done{};
    }
    receipt.digest = reading.digest;
    receipt.roster.reset();
  }
  receipt.at = reading.at;
  receipt.overlay = now.overlay;
  co_return Done{};
}

bool is_narrow(const Context& context, const Receipt& receipt) {
  constexpr size_t kFewCells = 8;
  size_t cells = 0;
  for_each_cell(context.router, Predicate::area_of(receipt.query), {}, [&](Key /*key*/, KeyRange /*cell*/) {
    charge(300ns);
    return ++cells <= kFewCells;
  });
  return cells <= kFewCells && widest_wave(receipt.query, kNarrowAtOnce) == kNarrowAtOnce;
}

// Receipts of searches in much the same area.
struct Crowd {
  CollectionId collection;
  GridBox area;
  double smallest;
  std::vector<Receipt*> receipts;
};

std::vector<Crowd> crowds_in(std::span<Receipt> receipts) {
  if (receipts.size() < kLeastCrowd) return {};
  constexpr size_t kLookBack = 32;
  std::vector<Crowd> crowds;
  for (Receipt& receipt : receipts) {
    // Their own reads are short, or return no rows.
    if (receipt.query.id || receipt.query.before || receipt.query.ids_only) continue;
    const GridBox area = Predicate::area_of(receipt.query);
    const auto last_few = std::span(crowds).last(std::min(crowds.size(), kLookBack));
    const auto crowd = std::ranges::find_if(last_few, [&](const Crowd& other) {
      return other.collection == receipt.query.collection &&
             size_of(other.area.merged(area)) <= 4 * std::min(other.smallest, size_of(area));
    });
    Crowd& joined =
        crowd != last_few.end() ? *crowd : crowds.emplace_back(receipt.query.collection, area, size_of(area));
    joined.area = joined.area.merged(area);
    joined.smallest = std::min(joined.smallest, size_of(area));
    joined.receipts.push_back(&receipt);
  }
  std::erase_if(crowds, [](const Crowd& crowd) { return crowd.receipts.size() < kLeastCrowd; });
  return crowds;
}

// Reads the area once, and adds each feature to the digests of the searches that find it.
Task<Status> renew_together(Reader& reader, const Crowd& crowd, View now, std::set<const Receipt*>& renewed) {
  Evaluator evaluator(reader.env());
  std::vector<Query> queries;
  for (const Receipt* receipt : crowd.receipts) {
    co_await evaluator.meter().pace();
    charge(200ns + per_kilobyte(500ns, queries.emplace_back(receipt->query).filter.size()));
  }
  const std::shared_ptr<const QuerySet> searches = CO_TRY(co_await reader.index(std::move(queries)));
  Query everything{crowd.collection};
  if (kWholeMap.contains(crowd.area)) everything.bbox = from_grid(crowd.area);
  const Predicate read = CO_TRY(Predicate::compile(everything));

  std::vector<uint64_t> digests(crowd.receipts.size());
  for (std::optional<Position> from = Position(); from;) {
    CO_TRY(co_await reader.pause());
    PageRoom room;
    const Answer page = CO_TRY(co_await reader.page(read, now, *from, 1000, room));
    std::vector<Feature> rows;
    for_each_row(page.rows, [&](Feature row, Timestamp /*version*/) { rows.push_back(row); });
    for (const Feature row : rows) {
      const QuerySet::Members candidates = searches->candidates(crowd.collection, std::nullopt, row);
      QuerySet::Members finders;
      CO_TRY(co_await reader.settle(evaluator, [&] {
        finders = evaluator.affected(searches, candidates, std::nullopt, row, SIZE_MAX);
      }));
      for (const uint32_t finder : finders) digests[finder] += searches->fingerprint(finder, row);
    }
    from = page.next;
    now.time = ReadTime::exactly(page.at);
  }
  for (size_t i = 0; i < digests.size(); ++i) {
    Receipt& receipt = *crowd.receipts[i];
    if (digests[i] != receipt.digest) continue;
    receipt.at = now.time.at;
    receipt.overlay = now.overlay;
    renewed.insert(&receipt);
  }
  co_return Done{};
}

Task<Result<Timestamp>> common_time(Reader& reader, std::span<const Receipt> receipts) {
  std::vector<GridBox> areas;
  Meter meter(reader.env());
  for (const Receipt& receipt : receipts) {
    co_await meter.pace();
    extend(areas, Predicate::area_of(receipt.query));
  }
  co_return co_await reader.fresh_time(std::move(areas));
}

}  // namespace

std::optional<std::vector<Seen>> take_roster(const Predicate& read, Answer& answer) {
  if (answer.count > kRosterFeatures) return std::nullopt;
  std::vector<Seen> roster = std::move(answer.roster);
  if (!answer.compact && !read.query().ids_only) {
    roster.reserve(answer.count);
    for_each_row(answer.rows,
                 [&](Feature feature, Timestamp /*version*/) { roster.push_back(read.seen(feature)); });
  }
  size_t id_bytes = 0;
  for (const Seen& seen : roster) id_bytes += seen.client_id.size();
  if (id_bytes > kRosterIdBytes && answer.count > 1) return std::nullopt;
  return roster;
}

Conflict::Change change_between(const Lookup& before, const Lookup& after) {
  if (!after.visible() && !after.unknown) return Conflict::Change::deleted;
  // What has come from beyond a pin's area is new to that area, whatever it was before.
  return before.visible() ? Conflict::Change::updated : Conflict::Change::inserted;
}

Task<Result<std::optional<Conflicts>>> renew(Reader& reader, std::span<Receipt> receipts, View now) {
  Differences differences;
  // Each may be renewed at a time of its own, but a refusal lists the clashes of one snapshot.
  const bool at_several_times = receipts.size() > 1 && now.time.mode != ReadTime::Mode::exact;
  std::set<const Receipt*> renewed;
  for (const Crowd& crowd : crowds_in(receipts)) CO_TRY(co_await renew_together(reader, crowd, now, renewed));
  // Each takes round trips, so many go side by side. A wide one asks many shards at once by itself.
  std::vector<Receipt*> narrow, wide;
  Meter meter(reader.env());
  for (Receipt& receipt : receipts | std::views::reverse) {
    co_await meter.pace();
    if (!renewed.contains(&receipt))
      (is_narrow(reader.context(), receipt) ? narrow : wide).push_back(&receipt);
  }
  bool failed = false;
  const auto work = [&](std::vector<Receipt*>& left) -> Task<Status> {
    for (Reader own = reader; !failed && !(differences.any && at_several_times) && !left.empty();) {
      Receipt& receipt = *left.back();
      left.pop_back();
      Status done = &receipt == receipts.data() ? Done{} : co_await own.pause();
      if (done) done = co_await renew_one(own, receipt, now, differences);
      if (own.deadline() > reader.deadline()) reader.allow_more_time();  // A count has earned it.
      failed |= !done;
      CO_TRY(done);
    }
    co_return Done{};
  };
  std::vector<Task<Status>> workers;
  for (size_t i = 0; i < std::min(narrow.size(), kNarrowAtOnce); ++i) workers.push_back(work(narrow));
  for (size_t i = 0; i < std::min(wide.size(), kWideAtOnce); ++i) workers.push_back(work(wide));
  for (const Status& ended : co_await all(reader.env(), std::move(workers))) CO_TRY(ended);
  if (!differences.any) co_return std::nullopt;
  if (at_several_times) {
    now.time = ReadTime::exactly(std::max(now.time.at, CO_TRY(co_await common_time(reader, receipts))));
    co_return co_await renew(reader, receipts, now);
  }
  Conflicts refusal{.incomplete = differences.incomplete};
  for (auto& [key, conflict] : differences.possible) {
    if (!differences.certain.contains(key)) refusal.suspects.push_back(std::move(conflict));
  }
  for (auto& [key, conflict] : differences.certain) refusal.list.push_back(std::move(conflict));
  co_return refusal;
}

}  // namespace varde
