#include "coordinator/rules/junctions.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/env/sort.h"
#include "base/hash.h"
#include "base/rules.h"
#include "coordinator/commit/staged_writes.h"
#include "coordinator/pieces/descent.h"
#include "coordinator/pieces/fetch_each.h"

namespace varde {
namespace {

constexpr size_t kMostNamed = 32, kMostDescribed = 6;
// A writer that does not say what it has seen may have this old a picture of the map.
constexpr Duration kOldestScreen = 1h;

uint64_t hash_of(rules::End end) {
  return hash64(encode(std::pair(std::bit_cast<uint64_t>(end.x), std::bit_cast<uint64_t>(end.y))));
}

FeatureKey note_of_ends(const FeatureKey& line) {
  return {line.collection, {line.id.home, hash64("ends", line.id.tag)}};
}

Task<rules::Ends> ends_elsewhere(Env& env, Bytes feature) {
  auto job = [feature = std::move(feature)] { return rules::ends_of(Feature(feature)); };
  co_return co_await offload(env, Work::costly, std::move(job));
}

// Those that last left a place, over all the collections of a network.
struct Departure {
  Timestamp at{};
  std::set<FeatureKey> lines;
  bool has_moved = false;  // Not all of them were deleted.

  void add(CollectionId collection, const Pedigree::Event& event) {
    if (event.at < at) return;
    if (event.at > at) *this = {event.at};
    has_moved |= !event.ties.heirs.empty();
    for (const Relations* some : {&event.ties.heirs, &event.ties.sources}) {
      for (const FeatureId id : std::views::keys(*some)) lines.insert({collection, id});
    }
  }
};

}  // namespace

Soon<rules::Ends> Junctions::ends_of(Env& env, std::optional<Feature> feature) {
  if (!feature) return rules::Ends();
  const Duration cost = 300ns + per_kilobyte(5us, feature->bytes().size());
  if (is_too_long(env, cost)) return ends_elsewhere(env, Bytes(feature->bytes()));
  charge(cost);
  return rules::ends_of(*feature);
}

Task<Result<std::map<FeatureKey, rules::Ends>>> Junctions::former_ends(
    Reader& reader, const std::map<FeatureKey, Timestamp>& features, uint64_t batch) {
  std::map<FeatureKey, rules::Ends> all;
  if (features.empty() || !enforced("revived-ends")) co_return all;
  std::vector<FeatureKey> keys;
  keys.reserve(features.size());
  for (const FeatureKey& key : std::views::keys(features)) keys.push_back(note_of_ends(key));
  const auto notes = CO_TRY(co_await read_pedigrees(reader, keys, reader.context().clock.now()));
  for (const auto& [key, seen] : features) {
    charge(200ns);
    const auto note = notes.find(note_of_ends(key));
    if (note == notes.end()) continue;
    const auto event = std::ranges::find_if(note->second.events, [&](const Pedigree::Event& one) {
      return one.at > seen && (batch == 0 || one.batch != batch);
    });
    if (event == note->second.events.end()) continue;
    for (const auto& [x, y] : event->ties.ends)
      all[key].push_back({std::bit_cast<double>(x), std::bit_cast<double>(y)});
  }
  co_return all;
}

void Junctions::replace(const FeatureKey& key, Line line) {
  const auto known = lines_.find(key);
  const bool counts = !line.ends.lost.empty() || !line.ends.gained.empty();
  if (known == lines_.end() && !counts) return;
  // A landing's merges come again in each attempt, and must not have everything read again.
  const auto essence = [](const Line& one) {
    return std::tie(one.ruling, one.ends, one.is_added, one.seen, one.revival);
  };
  if (known != lines_.end() && essence(known->second) == essence(line)) return;
  is_prepared_ = false;
  lines_.erase(key);
  if (counts) lines_.emplace(key, std::move(line));
}

Junctions::Place Junctions::place_of(Written line, rules::End end) {
  return {*line->second.ruling->network.begin(), end};
}

FeatureKey Junctions::note_of(CollectionId collection, rules::End end) {
  return {collection, {first_key(end.box()), hash_of(end)}};
}

// It changes when another feature comes to end there, so an answer is to the junction as it was shown.
uint64_t Junctions::token_of(const Entry& entry) {
  const auto& [place, junction] = entry;
  uint64_t token = hash_of(place.second) + place.first;
  for (const FeatureKey& key : std::views::keys(junction.standing))
    token = hash64(encode(std::pair(key.collection, key.id)), token);
  charge(Duration(100ns) * (1 + junction.standing.size()));
  return token;
}

Junctions::Place Junctions::head_of(Place place) {
  for (auto link = links_.find(place); link != links_.end(); link = links_.find(place)) {
    charge(100ns);
    if (const auto next = links_.find(link->second); next != links_.end()) link->second = next->second;
    place = link->second;
  }
  return place;
}

Task<> Junctions::prepare() {
  if (is_prepared_) co_return;
  co_await forget_all();
  junctions_.clear();
  links_.clear();
  Meter meter(context_.env);
  for (const auto& line : lines_) {
    const rules::EndChange& ends = line.second.ends;
    for (size_t i = 0; i < ends.lost.size() + ends.gained.size(); ++i) {
      if (meter.spent()) co_await meter.refill();
      charge(500ns);
      if (i < ends.lost.size()) {
        junctions_[place_of(&line, ends.lost[i])].leavers.push_back({&line, i});
        continue;
      }
      const size_t gained = i - ends.lost.size();
      junctions_[place_of(&line, ends.gained[gained])].arrivals.push_back(&line);
      if (!line.second.is_added || gained % 2 == 0) continue;
      const Place from = head_of(place_of(&line, ends.gained[gained - 1]));
      const Place to = head_of(place_of(&line, ends.gained[gained]));
      if (from != to) links_[from] = to;
    }
  }
  for (const auto& line : lines_) {
    const rules::Ends& lost = line.second.revival.lost;
    for (size_t i = 0; i < lost.size(); ++i) {
      if (meter.spent()) co_await meter.refill();
      charge(500ns);
      junctions_[place_of(&line, lost[i])].strays.push_back({&line, i, true});
    }
  }
  for (const auto& line : lines_) {
    for (const rules::End end : line.second.ends.kept) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      if (const auto found = junctions_.find(place_of(&line, end)); found != junctions_.end())
        found->second.keepers.push_back(&line);
    }
  }
  std::vector<Spot> spots;
  std::vector<std::pair<Key, size_t>> order;
  for (const auto& [place, junction] : junctions_) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    const Line& line = junction.first()->second;
    order.emplace_back(first_key(place.second.box()), spots.size());
    spots.push_back({place.second.box(), line.size, &line.ruling->network});
  }
  co_await sort_in_slices(meter, order);
  spots_.clear();
  for (const auto& [key, index] : order) spots_.push_back(spots[index]);
  is_prepared_ = true;
}

Task<> Junctions::forget_all() {
  judged_at_.reset();
  for (Meter meter(context_.env); !stands_at_.empty(); forget(FeatureKey(stands_at_.begin()->first))) {
    if (meter.spent()) co_await meter.refill();
  }
}

void Junctions::forget(const FeatureKey& key) {
  charge(200ns);
  judged_at_.reset();
  const auto known = stands_at_.extract(key);
  if (!known) return;
  for (Junction* junction : known.mapped()) {
    junction->standing.erase(key);
    junction->is_sound = false;
  }
}

Task<> Junctions::see(CollectionId collection, Feature feature, Timestamp version) {
  const FeatureKey key{collection, feature.id()};
  forget(key);
  const std::shared_ptr<const Ruling> ruling = context_.rule_book.of(context_.catalog.view(), collection);
  if (!ruling || ruling->network.empty() || lines_.contains(key)) co_return;
  Meter meter(context_.env);
  for (const rules::End end : co_await ends_of(context_.env, feature)) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    const auto found = junctions_.find({*ruling->network.begin(), end});
    if (found == junctions_.end()) continue;
    found->second.standing[key] = {version, Bytes(feature.client_id())};
    found->second.is_sound = false;
    stands_at_[key].push_back(&found->second);
  }
}

// Whether the live map has that end of the line already, or in a junction that lives on and answers for it.
bool Junctions::is_excused(const Leaver& stray) const {
  const rules::EndChange& ends = stray.line->second.ends;
  if (stray.line->second.is_added || stray.destinations().size() != 1) return false;
  charge(Duration(200ns) + Duration(5ns) * ends.gained.size());
  const auto gained = std::ranges::find(ends.gained, stray.destinations().front());
  if (gained == ends.gained.end()) return true;
  if (ends.lost.size() != ends.gained.size()) return false;
  const Junction& left = junctions_.at(place_of(stray.line, ends.lost[gained - ends.gained.begin()]));
  const auto stays = [&](const Leaver& one) { return one.line != stray.line && !one.is_removed(); };
  return !left.standing.empty() || !left.keepers.empty() || std::ranges::any_of(left.leavers, stays);
}

// Whether another line takes the place of one of its ends, or is removed there, as in a split or a join.
bool Junctions::is_recut(Written line) const {
  return std::ranges::any_of(line->second.ends.lost, [&](rules::End end) {
    const Junction& left = junctions_.at(place_of(line, end));
    charge(Duration(200ns) + Duration(5ns) * left.leavers.size());
    return !left.arrivals.empty() || std::ranges::any_of(left.leavers, &Leaver::is_removed);
  });
}

// Whether the ends that it had, and that are not removed, fail to come to one place.
bool Junctions::is_torn(const Entry& entry) {
  const auto& [place, junction] = entry;
  if (junction.leavers.empty() && junction.strays.empty()) return false;
  const auto comes_back = [&](Written line) {
    return !junction.strays.empty() && std::ranges::count(line->second.revival.kept, place.second) > 0;
  };
  std::optional<std::set<Place>> common;
  // An end that arrives where another is removed takes its part, as in a join.
  if (!junction.standing.empty() || !junction.keepers.empty() ||
      std::ranges::any_of(junction.arrivals, comes_back) ||
      (!junction.arrivals.empty() && std::ranges::any_of(junction.leavers, &Leaver::is_removed)))
    common = std::set{head_of(place)};
  for (const Leaver& leaver :
       std::array{std::span(junction.leavers), std::span(junction.strays)} | std::views::join) {
    if (leaver.is_removed() || (leaver.is_revived && is_excused(leaver))) continue;
    std::set<Place> reached;
    for (const rules::End end : leaver.destinations()) {
      charge(200ns);
      if (const Place head = head_of({place.first, end}); !common || common->contains(head))
        reached.insert(head);
    }
    if (reached.empty()) return true;
    common = std::move(reached);
  }
  return false;
}

// Whether ends stay here, while deleted lines that led through it have a successor that does not end here.
bool Junctions::is_bridged(const Entry& entry) {
  constexpr size_t kMostFollowed = 256;
  const auto& [place, junction] = entry;
  if (junction.leavers.size() < 2 || !junction.arrivals.empty() ||
      (junction.standing.empty() && junction.keepers.empty()))
    return false;
  struct Way {
    Place to;
    const Leaver* first = nullptr;  // By which it has left this junction.
  };
  std::vector<Way> ways;
  std::set<Place> reached{place};
  const auto follow = [&](const Junction& from, const Leaver* first) {
    for (const Leaver& one : from.leavers | std::views::take(kMostFollowed)) {
      charge(200ns);
      if (!one.line->second.is_deleted || ways.size() == kMostFollowed) continue;
      const Place to = place_of(one.line, one.line->second.ends.lost[one.end ^ 1U]);
      if (reached.insert(to).second) ways.push_back({to, first != nullptr ? first : &one});
    }
  };
  follow(junction, nullptr);
  std::map<Place, const Leaver*> successors;  // By the head of their new lines.
  for (size_t next = 0; next < ways.size(); ++next) {
    const Way way = ways[next];
    const Junction& there = junctions_.at(way.to);
    std::vector<Place> heads;
    if (!there.arrivals.empty()) heads.push_back(head_of(way.to));
    for (const Leaver& one : there.leavers | std::views::take(kMostFollowed)) {
      charge(200ns);
      if (one.destinations().size() == 1) heads.push_back(head_of({place.first, one.destinations()[0]}));
    }
    if (heads.empty()) follow(there, way.first);
    for (const Place& head : heads) {
      if (successors.try_emplace(head, way.first).first->second != way.first) return true;
    }
  }
  return false;
}

// At these, all that stay have been written since the leavers were drawn. They may have ended there before.
Task<Status> Junctions::find_unseen(Reader& reader, std::span<const Entry* const> left) {
  std::map<Timestamp, std::vector<std::pair<FeatureKey, const Entry*>>> by_time;
  Meter meter(context_.env);
  for (const Entry* entry : left) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(100ns) * (entry->second.leavers.size() + entry->second.standing.size()));
    Timestamp seen = kForever;
    for (const Leaver& leaver : entry->second.leavers) {
      if (leaver.line->second.seen != kNever) seen = std::min(seen, leaver.line->second.seen);
    }
    if (std::ranges::any_of(entry->second.standing,
                            [&](const auto& one) { return one.second.version <= seen; }))
      continue;
    for (const FeatureKey& key : std::views::keys(entry->second.standing))
      by_time[seen].emplace_back(key, entry);
  }
  std::set<Place> known;
  for (const auto& [seen, doubts] : by_time) {
    const auto look = [&](size_t first, size_t count) -> Task<Result<bool>> {
      std::vector<FeatureKey> keys;
      for (const auto& [key, entry] : std::span(doubts).subspan(first, count)) keys.push_back(key);
      const Result<Reader::Lookups> then = co_await reader.look_up(keys, {ReadTime::exactly(seen)});
      if (then.is(Errc::history_gone)) co_return true;
      if (!then) co_return then.error();
      for (const Lookup& found : then->found) {
        const Place& place = doubts[first++].second->first;
        if (found.base &&
            std::ranges::count(co_await ends_of(context_.env, found.base->feature()), place.second) > 0)
          known.insert(place);
      }
      co_return true;
    };
    CO_TRY(co_await reader.in_batches(doubts.size(), look));
    for (const auto& [key, entry] : doubts) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      if (known.insert(entry->first).second) report(*entry, Fault::unseen);
    }
  }
  co_return Done{};
}

// At these, ends arrive or have strayed, and the map has none.
Task<Status> Junctions::find_gone(Reader& reader, std::span<const Entry* const> empty, Timestamp at) {
  std::vector<FeatureKey> keys;
  Meter meter(context_.env);
  for (const Entry* entry : empty) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    for (const CollectionId collection : entry->second.first()->second.ruling->network)
      keys.push_back(note_of(collection, entry->first.second));
  }
  const auto notes = CO_TRY(co_await read_pedigrees(reader, keys, at));
  std::map<FeatureKey, Timestamp> given_up;
  if (landing_.has_ties) {
    const auto take = [&](size_t place, const Row& note) { given_up[keys[place]] = note.version; };
    CO_TRY(co_await fetch_each(reader, keys, ties_layer(landing_.space, 0), ReadTime::exactly(landing_.at),
                               take));
  }
  if (notes.empty() && given_up.empty()) co_return Done{};
  for (const Entry* entry : empty) {
    if (meter.spent()) co_await meter.refill();
    charge(500ns);
    const std::vector<Written>& arrivals = entry->second.arrivals;
    Departure last;
    Timestamp dropped{};
    for (const CollectionId collection : entry->second.first()->second.ruling->network) {
      const FeatureKey key = note_of(collection, entry->first.second);
      if (const auto note = given_up.find(key); note != given_up.end())
        dropped = std::max(dropped, note->second);
      const auto note = notes.find(key);
      if (note == notes.end()) continue;
      const Pedigree::Event& event = note->second.events.back();
      if (event.batch == 0 || event.batch != landing_.undone_batch) last.add(collection, event);
    }
    const auto is_left_behind = [&](const Leaver& stray) {
      return last.at > stray.line->second.seen && last.has_moved && !stray.is_removed() &&
             !is_excused(stray) &&
             std::ranges::any_of(last.lines, [&](const FeatureKey& key) { return !lines_.contains(key); });
    };
    if (!session_.parts.all_seen && std::ranges::any_of(entry->second.strays, is_left_behind)) {
      report(*entry, Fault::torn);
      continue;
    }
    if (arrivals.empty()) continue;
    const bool returns =
        std::ranges::any_of(arrivals, [&](Written line) { return last.lines.contains(line->first); });
    const auto undoes_it = [&](Written line) {
      return last.lines.contains(line->first) && line->second.replaced == last.at;
    };
    if (std::ranges::any_of(arrivals, undoes_it)) last = {};
    const auto has_missed_it = [&](Written line) {
      if (line->second.seen != kNever) return last.at > line->second.seen && (last.has_moved || !returns);
      const LongHistory& history = context_.catalog.view().history;
      // Timestamps leap over a restore, and dates with a clock.
      const bool is_recent =
          last.at + kOldestScreen > at || history.date_of(last.at) + kOldestScreen > history.date_of(at);
      return last.lines.size() > 1 && last.has_moved && is_recent && !returns && !session_.parts.all_seen;
    };
    const auto is_older = [&](Written line) { return line->second.written <= dropped; };
    if (std::ranges::any_of(arrivals, has_missed_it) ||
        (dropped != kNever && (arrivals.size() == 1 || std::ranges::all_of(arrivals, is_older))))
      report(*entry, Fault::gone);
  }
  co_return Done{};
}

Timestamp Junctions::noted_since(const Ruling& ruling) const {
  Timestamp since = context_.catalog.view().history.intact_since();
  for (const CollectionId id : ruling.network) {
    charge(100ns);
    if (const Collection* collection = context_.catalog.view().collection_with(id))
      since = std::max(since, collection->proposes_joints() ? kForever : collection->joints_since);
  }
  return since;
}

bool Junctions::is_lost(Timestamp seen) const {
  const std::optional<Restore>& restore = context_.catalog.view().restore;
  return restore && restore->lost(seen);
}

// `box` is around these places.
Task<Status> Junctions::find_gone_in_history(Reader& reader, std::span<const Entry* const> some, GridBox box,
                                             Timestamp seen) {
  std::map<rules::End, const Entry*> unexplained;
  for (const Entry* entry : some) unexplained[entry->first.second] = entry;
  for (const CollectionId collection : some.front()->second.first()->second.ruling->network) {
    const Predicate read = CO_TRY(Predicate::compile({.collection = collection, .bbox = from_grid(box)}));
    std::vector<Bytes> lines;
    const auto take = [&](Feature feature, Timestamp /*version*/) {
      if (!lines_.contains({collection, feature.id()})) lines.emplace_back(feature.bytes());
    };
    Result<Timestamp> done = Error{Errc::history_gone};
    if (!is_lost(seen)) done = co_await reader.for_each(read, {ReadTime::exactly(seen)}, take);
    if (done.is(Errc::history_gone)) {
      // Ends that meet each other, as after a split or a move, are hardly meant to meet a third.
      for (const Entry* entry : std::views::values(unexplained)) {
        if (entry->second.arrivals.size() == 1 && !session_.parts.all_seen) report(*entry, Fault::unknown);
      }
      co_return Done{};
    }
    CO_TRY(done);
    Meter meter(context_.env);
    for (const Bytes& line : lines) {
      if (meter.spent()) co_await meter.refill();
      for (const rules::End end : co_await ends_of(context_.env, Feature(line))) {
        if (const auto found = unexplained.extract(end)) report(*found.mapped(), Fault::gone);
      }
    }
  }
  reader.note_progress();
  co_return co_await reader.pause();
}

// No note tells what left a place before the rule was set, or in a restore, and an override may lose notes.
// An edit from such a time needs the map that it was drawn on.
Task<Status> Junctions::find_gone_unnoted(Reader& reader, std::span<const Entry* const> empty) {
  constexpr double kSlack = 32;
  constexpr size_t kPlacesInASearch = 512;
  std::map<std::pair<Timestamp, CollectionId>, std::multimap<Key, const Entry*>> doubts;
  Meter meter(context_.env);
  for (const Entry* entry : empty) {
    if (meter.spent()) co_await meter.refill();
    Timestamp seen = kForever;
    for (const Written line : entry->second.arrivals) {
      if (line->second.seen != kNever) seen = std::min(seen, line->second.seen);
    }
    if (seen < noted_since(*entry->second.first()->second.ruling) || is_lost(seen))
      doubts[{seen, entry->first.first}].emplace(first_key(entry->first.second.box()), entry);
  }
  for (const auto& [when, places] : doubts) {
    for (auto next = places.begin(); next != places.end();) {
      std::vector<const Entry*> some;
      GridBox box = next->second->first.second.box();
      for (double needed = 0; next != places.end() && some.size() < kPlacesInASearch; ++next) {
        const GridBox grown = box.merged(next->second->first.second.box());
        needed += next->second->second.first()->second.size;
        if (!some.empty() && size_of(grown) > kSlack * needed) break;
        box = grown;
        some.push_back(next->second);
      }
      CO_TRY(co_await find_gone_in_history(reader, some, box, when.first));
    }
  }
  co_return Done{};
}

Task<Result<Violations>> Junctions::judge(Timestamp at, Leeway leeway) {
  violations_.clear();
  std::vector<const Entry*> left, empty;
  Meter meter(context_.env);
  std::vector<Junction*> judged;
  for (Entry& entry : junctions_) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    Junction& junction = entry.second;
    if (junction.is_sound) continue;
    judged.push_back(&junction);
    if (!session_.parts.junctions.empty() && session_.parts.junctions.contains(token_of(entry))) continue;
    if (!session_.parts.all_seen && ((is_torn(entry) && enforced("whole-junctions")) ||
                                     (is_bridged(entry) && enforced("bridged-junctions")))) {
      report(entry, Fault::torn);
    } else if (junction.leavers.empty()) {
      if (!junction.standing.empty() || !junction.keepers.empty() || !enforced("snapped-ends")) continue;
      const auto [x, y] = entry.first.second;
      if (!junction.arrivals.empty() && session_.dropped_ends.contains({x, y})) {
        report(entry, Fault::gone);
      } else {
        empty.push_back(&entry);
      }
    } else if (!junction.standing.empty() && !junction.keeps_a_written_one() && enforced("unseen-ends")) {
      left.push_back(&entry);
    }
  }
  Reader reader(context_, leeway);
  CO_TRY(co_await find_unseen(reader, left));
  CO_TRY(co_await find_gone(reader, empty, at));
  if (violations_.empty()) CO_TRY(co_await find_gone_unnoted(reader, empty));
  // A stray's excuse rests on another junction.
  for (Junction* junction : judged) junction->is_sound = violations_.empty() && junction->strays.empty();
  judged_at_ = at;
  co_return std::exchange(violations_, {});
}

void Junctions::report(const Entry& entry, Fault fault) {
  if (violations_.size() == kMostViolations) return;
  const auto& [place, junction] = entry;
  std::vector<Violation::Culprit> features;
  const auto name = [&](Violation::Culprit one) {
    if (features.size() < kMostNamed && std::ranges::count(features, one) == 0)
      features.push_back(std::move(one));
  };
  const auto mover =
      std::ranges::find_if(junction.leavers, [](const Leaver& one) { return !one.destinations().empty(); });
  name((mover != junction.leavers.end() ? mover->line : junction.first())->second.name);
  for (const auto& [key, standing] : junction.standing | std::views::take(kMostNamed))
    name(culprit_of(context_.catalog.view(), key, standing.client_id));
  for (const Leaver& leaver : junction.leavers | std::views::take(kMostNamed)) name(leaver.line->second.name);
  for (const auto* lines : {&junction.keepers, &junction.arrivals}) {
    for (const Written line : *lines | std::views::take(kMostNamed)) name(line->second.name);
  }
  std::vector<std::string> others;
  for (const Violation::Culprit& one : features | std::views::drop(1) | std::views::take(kMostDescribed))
    others.push_back(describe(one));
  if (features.size() > kMostDescribed + 1) others.emplace_back("more");
  if (others.empty())
    others.emplace_back(junction.strays.empty() ? "its other end" : "lines that have since moved");
  const std::string where = fmt::format("({}, {})", place.second.x, place.second.y);
  const std::string what =
      fault == Fault::gone ? fmt::format(
                                 "it ends at {}, where it would meet nothing: the junction there has since "
                                 "been moved or removed",
                                 where)
      : fault == Fault::unknown
          ? fmt::format(
                "it ends at {}, where it would meet nothing. It was drawn before the rule was set, or before "
                "a restore or an override, and no history shows whether a junction was there",
                where)
      : fault == Fault::torn
          ? fmt::format("its end leaves the junction at {}, where it meets {}", where,
                        fmt::join(others, ", "))
          : fmt::format(
                "its end leaves the junction at {}, and so detaches {}, which may have been attached since",
                where, fmt::join(others, ", "));
  Violation violation{Violation::Rule::joints,
                      features[0],
                      "geometry",
                      {},
                      fmt::format("{}: {}. If that is meant, part the ends there with the token {:016x}",
                                  describe(features[0]), what, token_of(entry))};
  if (features.size() > 1) violation.other = features[1];
  violation.junction = {std::bit_cast<uint64_t>(place.second.x), std::bit_cast<uint64_t>(place.second.y),
                        token_of(entry), std::move(features)};
  violations_.push_back(std::move(violation));
}

Task<std::vector<Change>> Junctions::notes() const {
  std::vector<Change> notes;
  Meter meter(context_.env);
  for (const auto& [place, junction] : junctions_) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(100ns) * (1 + junction.leavers.size()));
    if (!junction.standing.empty() || junction.keeps_a_written_one()) continue;
    std::map<CollectionId, Ties> left;
    for (const Leaver& leaver : junction.leavers | std::views::take(kMostNamed)) {
      Ties& ties = left[leaver.line->first.collection];
      ties.is_of_a_place = true;
      (leaver.destinations().empty() ? ties.sources : ties.heirs)[leaver.line->first.id];
    }
    for (const auto& [collection, ties] : left)
      notes.push_back(change_of(note_of(collection, place.second), ties));
  }
  for (const auto& written : lines_) {
    if (meter.spent()) co_await meter.refill();
    const auto& [key, line] = written;
    charge(Duration(50ns) * (1 + line.had.size()));
    if (!line.is_deleted && !is_recut(&written)) continue;
    Ties ties{.sources = {{key.id, ""}}, .is_of_a_place = true};
    for (const auto& [x, y] : line.had)
      ties.ends.emplace_back(std::bit_cast<uint64_t>(x), std::bit_cast<uint64_t>(y));
    notes.push_back(change_of(note_of_ends(key), ties));
  }
  co_return notes;
}

}  // namespace varde
