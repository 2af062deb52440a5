// Each shard gives its nearest rows, copies included, and says below which rank it has no others. A feature
// is in the shard that holds its nearest point, so the answer is complete once every shard under the circle
// has been heard up to the circle's edge. So it is once those under the search's own box have, if it has one.
#include "coordinator/search/nearest.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/counts.h"
#include "coordinator/search/sought.h"
#include "map/feature/filter.h"
#include "map/feature/nearness.h"

namespace varde {
namespace {

constexpr uint32_t kRowsFromAShard = 512, kBytesFromAShard = 256 << 10;  // At a time.
constexpr size_t kWidestWave = 16, kUnsureAtOnce = 16;
// Of many unheard shards, this share is asked before all are listed again, and in wider waves.
constexpr size_t kShareOfARound = 8, kWidestWaveOfMany = 64;
constexpr double kFirstRadius = 2000, kLeastReach = 16'000, kGrowth = 4;
constexpr Position kBeyondAll{kEndKey};

// For each key, the rank below which its shard has told of all rows.
class Heard {
 public:
  explicit Heard(Position from) : steps_{{0, from}} {}

  // The keys around `key` that have been heard equally far, and how far.
  [[nodiscard]] std::pair<KeyRange, Position> at(Key key) const {
    const auto next = steps_.upper_bound(key), step = std::prev(next);
    return {{step->first, next == steps_.end() ? kEndKey : next->first}, step->second};
  }

  // For keys that have been heard equally far.
  void raise(KeyRange keys, Position to) {
    if (keys.end != kEndKey) steps_.try_emplace(keys.end, at(keys.end).second);
    steps_[keys.begin] = to;
  }

 private:
  std::map<Key, Position> steps_;
};

// The nearest rows so far, in order.
class Podium {
 public:
  Podium(uint32_t limit, PageRoom& room) : limit_(limit), room_(&room) {}

  // Nothing at or above this can be on the page.
  [[nodiscard]] Position horizon() const { return answer_.next.value_or(kBeyondAll); }
  [[nodiscard]] Answer& answer() { return answer_; }

  // Ends the page below this rank, although it has room for more.
  void end_at(Position rank) {
    if (rank >= horizon()) return;
    answer_.next = rank;
    cut();
  }

  // The rows are in order too.
  void merge(Bytes rows, std::vector<Key> distances) {
    if (distances.empty()) return;
    if (answer_.count > 0) return merge_both(rows, distances);
    answer_.rows = std::move(rows);
    answer_.distances = std::move(distances);
    cut();
  }

 private:
  void merge_both(BytesView theirs, std::span<const Key> their_distances) {
    // Ours that are plainly nearer stay where they are.
    size_t kept = 0;
    BytesView rest = answer_.rows;
    for (; kept < answer_.count && answer_.distances[kept] + 1 < their_distances.front(); ++kept)
      take_row(rest);
    const Bytes rows(rest);
    const std::vector distances(answer_.distances.begin() + static_cast<ptrdiff_t>(kept),
                                answer_.distances.end());
    answer_.rows.resize(answer_.rows.size() - rows.size());
    answer_.distances.resize(kept);
    BytesView ours = rows;
    std::span<const Key> our_distances = distances;
    const auto first_of = [](BytesView rest, std::span<const Key> steps) {
      return steps.empty() ? kBeyondAll : Position{steps.front(), take_row(rest).first.id()};
    };
    boost::unordered_flat_set<FeatureId, FeatureIdHash> taken;
    while (true) {
      const Position our = first_of(ours, our_distances), their = first_of(theirs, their_distances);
      const Position rank = std::min(our, their);
      if (rank >= horizon()) break;
      const auto [feature, version] = take_row(our < their ? ours : theirs);
      std::span<const Key>& steps = our < their ? our_distances : their_distances;
      steps = steps.subspan(1);
      if (!taken.insert(rank.id).second) continue;
      append_row(answer_.rows, feature, version);
      answer_.distances.push_back(rank.key);
    }
    charge(Duration(50ns) * taken.size() + per_kilobyte(100ns, rows.size()));
    cut();
  }

  // Ends the page before the first row that does not fit, which shows that there is more.
  void cut() {
    Position last;
    BytesView rest = answer_.rows;
    for (answer_.count = 0; !rest.empty(); ++answer_.count) {
      const size_t bytes = answer_.rows.size() - rest.size();
      if (answer_.count == limit_ || (answer_.count > 0 && room_->is_full(bytes))) {
        answer_.rows.resize(bytes);
        answer_.distances.resize(answer_.count);
        answer_.next = after(last);
        return;
      }
      last = {answer_.distances[answer_.count], take_row(rest).first.id()};
      if (last >= horizon()) {
        answer_.rows.resize(bytes);
        answer_.distances.resize(answer_.count);
        return;
      }
    }
  }

  uint32_t limit_;
  PageRoom* room_;
  Answer answer_;
};

class Seeker {
 public:
  Seeker(Reader& reader, const Predicate& read, View view, Position from, uint32_t limit, PageRoom& room)
      : context_(reader.context()),
        reader_(reader),
        read_(read),
        view_(view),
        from_(from),
        limit_(limit),
        room_(room),
        fresh_(view.time.mode == ReadTime::Mode::fresh),
        radius_(from.key == 0 ? 0 : metres_up_to(from.key)) {}

  Task<Result<Answer>> run() {
    const size_t widest = widest_wave(read_.query(), kWidestWave);
    if (Sought sought = sought_by(context_, read_); !sought.empty())
      CO_TRY(co_await use_indexes(std::move(sought)));
    Meter meter(context_.env);
    bool in_haste = false;  // Every wave is then as wide as can be.
    for (size_t wave = 1;;) {
      if (meter.spent()) {
        CO_TRY(co_await reader_.pause());
        meter.restart();
      }
      const double edge = metres_up_to(podium_.horizon().key), radius = std::min(radius_, edge);
      const Areas areas = areas_within(radius);
      std::vector<Unheard> unheard = co_await unheard_in(areas, radius, meter);
      if (reader_.is_short_of_time(std::exchange(wave_began_, context_.env.now()))) {
        if (ends_early(unheard, areas, radius)) break;
        reader_.go_on();
        in_haste = true;
      }
      if (unheard.empty() && radius < edge && areas.front() != read_.area()) {
        radius_ = std::max(kGrowth * radius_, kFirstRadius);
        if (!podium_.answer().next) wave = 1;  // The first rows spare the other shards most of their work.
      } else if (!is_fresh_for(unheard, radius)) {
        CO_TRY(co_await start_again_fresh(std::min(kGrowth * radius, 1.25 * edge)));
        if (radius > kLeastReach) wave = 1;
      } else if (unheard.empty()) {
        break;
      } else {
        const size_t share = in_haste ? unheard.size() : unheard.size() / kShareOfARound;
        const size_t count = wave < widest ? wave : std::max(wave, share);
        const auto last = unheard.begin() + static_cast<ptrdiff_t>(std::min(count, unheard.size()));
        std::ranges::partial_sort(unheard, last, {},
                                  [](const Unheard& one) { return std::pair(one.steps, one.key); });
        CO_TRY(co_await ask_in_waves({unheard.begin(), last}, areas, radius));
        wave = std::min(3 * wave, widest);
        radius_ = std::max(radius_, kFirstRadius);
      }
    }
    Answer& answer = podium_.answer();
    answer.at = view_.time.at;
    for_each_row(answer.rows, [&](Feature feature, Timestamp /*version*/) {
      answer.digest += read_.fingerprint(feature);
    });
    if (gaps_) CO_TRY(co_await check_history());
    co_return std::move(answer);
  }

 private:
  using Areas = boost::container::small_vector<GridBox, 2>;
  struct Unheard {
    Key key;
    KeyRange keys;
    Position from;
    Key steps;  // To the nearest of its keys, at least.
  };

  // The shards that have nothing for it count as heard to the end.
  Task<Status> use_indexes(Sought sought) {
    view_.from = ReadFrom::leader;
    if (fresh_ || !is_worth_a_canvass(context_, read_.area())) co_return Done{};
    view_.time = ReadTime::exactly(CO_TRY(co_await reader_.common_time(read_.area(), view_)));
    const Question question{.at = view_.time.at,
                            .collections = {read_.query().collection},
                            .area = read_.area(),
                            .overlay = view_.overlay,
                            .sought = std::move(sought)};
    const Canvassed answer = co_await canvass(context_, question);
    heard_ = Heard(kBeyondAll);
    for (const KeyRange keys : answer.rest) heard_.raise(keys, from_);
    co_return Done{};
  }

  [[nodiscard]] Areas areas_within(double radius) const {
    if (radius >= kHalfRoundTheEarth) return {read_.area() == kEverywhere ? kWholeMap : read_.area()};
    Areas areas;
    double size = 0;
    for (const Box& box : boxes_of(read_.ruler()->cover(radius)))
      size += size_of(areas.emplace_back(to_grid(box)));
    return size < size_of(read_.area()) ? areas : Areas{read_.area()};
  }

  [[nodiscard]] Position horizon_within(const Areas& areas, double radius) const {
    if (areas.front() == read_.area() || radius >= kHalfRoundTheEarth) return podium_.horizon();
    return std::min(podium_.horizon(), Position{steps_in(radius) + 1});
  }

  // Cuts the page where it is complete, unless the next page would then begin where this one did.
  bool ends_early(std::span<const Unheard> unheard, const Areas& areas, double radius) {
    if (view_.time.mode != ReadTime::Mode::exact) return false;
    const bool by_circle = areas.front() != read_.area();
    // The time may be fresh only for a smaller circle, or for the one shard that chose it.
    if (by_circle && fresh_radius_) radius = std::min(radius, *fresh_radius_);
    if (!is_fresh_for(unheard, radius)) return false;
    Position complete = by_circle && radius < kHalfRoundTheEarth ? Position{steps_in(radius)} : kBeyondAll;
    // A feature that touches the search's own box in a far shard may be near all the same.
    for (const Unheard& one : unheard)
      complete = std::min(complete, by_circle ? std::max(one.from, {one.steps}) : one.from);
    if (complete <= from_) return false;
    podium_.end_at(complete);
    return true;
  }

  Task<Status> ask_in_waves(std::span<const Unheard> shards, const Areas& areas, double radius) {
    const size_t width = widest_wave(read_.query(), kWidestWaveOfMany);
    while (true) {
      const auto wave = shards.first(std::min(width, shards.size()));
      shards = shards.subspan(wave.size());
      wave_began_ = context_.env.now();
      // A shard that has nothing near should not look far for rows that another's will displace.
      CO_TRY(co_await ask(wave, horizon_within(areas, std::max(kGrowth * radius, kLeastReach))));
      if (!unsure_.empty()) CO_TRY(co_await fetch_unsure());
      if (shards.empty() || reader_.is_short_of_time(wave_began_)) co_return Done{};
      CO_TRY(co_await reader_.pause());
    }
  }

  Task<std::vector<Unheard>> unheard_in(const Areas& areas, double radius, Meter& meter) {
    std::vector<Unheard> unheard;
    const bool by_circle = areas.front() != read_.area();
    const Position wanted = horizon_within(areas, radius);
    for (const GridBox& area : areas) {
      const size_t earlier = unheard.size();
      for (std::optional<Key> key = first_key(area); key;) {
        if (meter.spent()) co_await meter.refill();
        auto [keys, heard] = heard_.at(*key);
        if (heard < wanted) {
          const KeyRange cell = context_.router.cell_of(*key);
          keys = {std::max(keys.begin, cell.begin), std::min(keys.end, cell.end)};
          const bool alone = unheard.empty() && areas.size() == 1 && last_key(area) < keys.end;
          const Key steps = alone ? 0 : steps_to_keys(keys, area);
          const auto listed = std::span(unheard).first(earlier);
          const auto twin = std::ranges::upper_bound(listed, keys.begin, {},
                                                     [](const Unheard& other) { return other.keys.end; });
          if (twin != listed.end() && twin->keys.begin < keys.end) {
            twin->steps = std::min(twin->steps, std::max(steps, heard.key));
          } else if (!by_circle || (steps <= steps_in(radius) && !is_passed(keys, area))) {
            unheard.push_back({*key, keys, heard, std::max(steps, heard.key)});
          }
        }
        key = next_key_in(area, keys.end);
      }
    }
    co_return unheard;
  }

  [[nodiscard]] Key steps_to_keys(KeyRange keys, const GridBox& area) const {
    charge(3us);
    const GridBox part = bounds_of(keys).clipped(area);
    return kWholeMap.contains(part) ? steps_in(read_.ruler()->at_least(part)) : 0;
  }

  // Then earlier pages have had every feature whose nearest point is there.
  [[nodiscard]] bool is_passed(KeyRange keys, const GridBox& area) const {
    if (from_.key == 0) return false;
    charge(3us);
    const GridBox part = bounds_of(keys).clipped(area);
    return kWholeMap.contains(part) && steps_in(read_.ruler()->at_most(part)) + 1 < from_.key;
  }

  // The first shard that is asked chooses the time, which is fresh only for its own keys.
  [[nodiscard]] bool is_fresh_for(std::span<const Unheard> unheard, double radius) const {
    if (!fresh_) return true;
    if (view_.time.mode != ReadTime::Mode::exact) return unheard.size() == 1;
    if (fresh_radius_) return radius <= *fresh_radius_;
    return std::ranges::all_of(unheard, [&](const Unheard& one) {
      return fresh_keys_.begin <= one.keys.begin && one.keys.end <= fresh_keys_.end;
    });
  }

  Task<Status> start_again_fresh(double radius) {
    const Areas areas = areas_within(radius);
    view_.time = ReadTime::exactly(CO_TRY(co_await reader_.fresh_time({areas.begin(), areas.end()})));
    fresh_radius_ = areas.front() == read_.area() ? kHalfRoundTheEarth : radius;
    podium_ = Podium(limit_, room_);
    heard_ = Heard(from_);
    unsure_.clear();
    fetched_.clear();
    gaps_ = false;
    co_return Done{};
  }

  Task<Status> ask(std::span<const Unheard> shards, Position before) {
    Query query = podium_.answer().next ? nearer_than(read_, podium_.horizon()) : read_.query();
    Nearness near = *std::exchange(query.near, std::nullopt);
    if (before != kBeyondAll) near.before = before;
    std::vector<Task<Result<SearchReply>>> calls;
    for (const Unheard& shard : shards) {
      SearchRequest request{.key = shard.key,
                            .query = query,
                            .time = view_.time,
                            .overlay = view_.overlay,
                            .limit = std::min(limit_ + 1, kRowsFromAShard),
                            .max_bytes = kBytesFromAShard,
                            .compact = true,
                            .nearest = SearchRequest::Nearest{near, shard.from}};
      calls.push_back(
          context_.replica_reads.search(std::move(request), view_.from, /*quick=*/false, reader_.deadline()));
    }
    std::vector<Result<SearchReply>> replies = co_await all(context_.env, std::move(calls));
    for (size_t i = 0; i < shards.size(); ++i) {
      if (i > 0 && limit_ > kRowsFromAShard) CO_TRY(co_await reader_.pause());
      SearchReply reply = CO_TRY(harmless(std::move(replies[i])));
      const KeyRange keys{std::max(shards[i].keys.begin, reply.begin),
                          std::min(shards[i].keys.end, reply.end)};
      if (view_.time.mode != ReadTime::Mode::exact) fresh_keys_ = keys;
      view_.time = ReadTime::exactly(reply.at);
      heard_.raise(keys, reply.more ? reply.last : before);
      gaps_ |= reply.gaps;
      unsure_.insert(reply.unsure.begin(), reply.unsure.end());
      podium_.merge(std::move(reply.rows), std::move(reply.distances));
    }
    co_return Done{};
  }

  // Stubs and other large features are measured here, and only while their boxes are near enough.
  Task<Status> fetch_unsure() {
    while (!unsure_.empty() && *unsure_.begin() < podium_.horizon()) {
      std::vector<FeatureKey> keys;
      while (!unsure_.empty() && *unsure_.begin() < podium_.horizon() &&
             keys.size() < std::min<size_t>(limit_ + 1, kUnsureAtOnce)) {
        const FeatureId id = unsure_.extract(unsure_.begin()).value().id;
        if (fetched_.insert(id).second) keys.push_back({read_.query().collection, id});
      }
      CO_TRY(co_await reader_.in_batches(keys.size(), [&](size_t first, size_t count) {
        return add_whole(std::span(keys).subspan(first, count));
      }));
      CO_TRY(co_await reader_.pause());
    }
    unsure_.clear();
    co_return Done{};
  }

  Task<Result<bool>> add_whole(std::span<const FeatureKey> keys) {
    Reader::Lookups lookups = CO_TRY(co_await reader_.look_up(keys, view_));
    Meter meter(context_.env);
    for (const Lookup& lookup : lookups.found) {
      gaps_ |= !lookup.visible();
      if (!lookup.visible()) continue;
      co_await meter.pace();
      const auto row = std::make_shared<const Row>(*lookup.visible());
      const Position horizon = podium_.horizon();
      const Duration cost = read_.cost(row->feature());
      const std::optional<Key> steps =
          co_await run_whole(context_.env, cost, [read = read_, row, horizon]() -> std::optional<Key> {
            if (!read.matches(row->feature())) return std::nullopt;
            return steps_to(*read.ruler(), row->feature(), horizon.key);
          });
      if (!steps) continue;
      if (const Position rank{*steps, row->feature().id()}; rank < from_ || rank >= horizon) continue;
      Bytes rows;
      append_row(rows, row->feature(), row->version);
      podium_.merge(std::move(rows), {*steps});
    }
    co_return true;
  }

  // A pin may keep history in only a part of a shard, and only now is it known which part matters. An
  // ordinary read of that fails unless it is kept. Then it was kept before, too.
  Task<Status> check_history() {
    // Whether a full page is the last is not known either. The next one will tell.
    Answer& answer = podium_.answer();
    answer.next = edge_of(answer, limit_);
    Query query = nearer_than(read_, answer.next);
    query.ids_only = true;
    const Predicate circle = CO_TRY(read_.with(std::move(query)));
    Reader counter = reader_;  // A count puts off its deadline, and a search must not.
    CO_TRY(co_await reader_.while_wanted(count_matches(counter, circle, view_)));
    co_return Done{};
  }

  const Context& context_;
  Reader& reader_;
  const Predicate& read_;
  View view_;
  Position from_;
  uint32_t limit_;
  PageRoom& room_;
  const bool fresh_;
  double radius_;  // Shards beyond this are not asked yet.
  Instant wave_began_ = context_.env.now();
  KeyRange fresh_keys_;
  std::optional<double> fresh_radius_;  // Instead, once several shards have agreed on the time.

  Podium podium_{limit_, room_};
  Heard heard_{from_};
  std::set<Position> unsure_;
  std::set<FeatureId> fetched_;
  bool gaps_ = false;
};

}  // namespace

Task<Result<Answer>> nearest_page(Reader& reader, const Predicate& read, View view, Position from,
                                  uint32_t limit, PageRoom& room) {
  Seeker seeker(reader, read, view, from, limit, room);
  co_return co_await reader.while_wanted(seeker.run());
}

std::optional<Position> edge_of(const Answer& page, uint32_t limit) {
  return page.next ? page.next : edge_as_shown(page, limit, {});
}

std::optional<Position> edge_as_shown(const Answer& page, uint32_t limit, Position earlier) {
  if (!page.next && page.count < limit) return std::nullopt;
  if (page.count == 0) return earlier;
  FeatureId last;
  for_each_row(page.rows, [&](Feature feature, Timestamp /*version*/) { last = feature.id(); });
  return after({page.distances.back(), last});
}

// A feature can touch two boxes and miss their overlap, so one is the area and the other only a test. The
// area stays within the search's own, which may be all that a pin keeps.
Query nearer_than(const Predicate& read, std::optional<Position> before) {
  Query query = read.query();
  query.near->before = before;
  const Box cover = before ? read.ruler()->cover(metres_up_to(before->key)) : kWholePlane;
  if (read.area().contains(Predicate::area_of({.bbox = cover})))
    query.second_bbox = std::exchange(query.bbox, cover);
  return query;
}

}  // namespace varde
