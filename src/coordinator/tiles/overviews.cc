#include "coordinator/tiles/overviews.h"

#include <ranges>
#include <thread>

#include "base/hash.h"
#include "coordinator/search/canvass.h"
#include "coordinator/search/changed_shards.h"
#include "map/tile/canvas.h"

namespace varde {
namespace {

using tile::Canvas;
using tile::TileId;
using Purpose = SheetRequest::Purpose;
using State = SheetRequest::Reply::State;

// From the start of one round to that of the next. It is this many times what the last one took, within
// bounds.
constexpr int kRestPerWork = 50;
constexpr Duration kShortestPeriod = 4s, kLongestPeriod = 38s, kPoll = 2s;
// A round sweeps the map at this pace for each host, since all at once it would overload busy ones. A picture
// lags by a period, a poll and a sweep.
constexpr double kWeightPerSecond = 15e6;
constexpr Duration kLongestSweep = 15s;
// A sheet that no round has reached renews itself, and a client waits for that once it is old.
constexpr Duration kOverdue = 50s, kOld = 58s;
// One that is still old after a renewal has a shard that does not answer. It is shown as it is for a while.
constexpr Duration kRest = 5s, kExcused = 20s;
constexpr Duration kPatience = 1s;     // Then the asker comes again.
constexpr Duration kSilence = 2500ms;  // Then it asks another host.
constexpr Duration kKeptUp = 24h, kUnused = 10min, kTidying = 1s;
constexpr Duration kRedrawnAfter = 6h;  // In case one was drawn before an override took effect.
constexpr Duration kJoining = 10ms;
constexpr size_t kMostSheets = 100'000;
constexpr size_t kMostAtOnce = 4;  // So that some are searched for while others are painted.
constexpr uint64_t kMostChanges = 8192;

// Nothing if they are more than `most`, or the history is gone.
Task<Result<std::optional<std::vector<FeatureId>>>> changed_features(const Context& context,
                                                                     const Query& query, Timestamp since,
                                                                     const SheetRequest::News& news,
                                                                     uint32_t most) {
  std::vector<FeatureId> changed;
  if (since >= news.until || (since >= news.since && news.changed.empty())) co_return changed;
  const ChangesRequest request{
      .queries = {query}, .since = since, .until = news.until, .net = true, .limit = most + 1};
  const auto replies =
      co_await sweep_changes(context, {Predicate::area_of(query)}, request, context.deadline());
  if (replies.is(Errc::history_gone)) co_return std::nullopt;
  if (!replies) co_return replies.error();
  for (const ChangesRequest::Reply& reply : *replies) {
    for (const auto& [mark, client_id] : reply.marks) changed.push_back(mark.id);
  }
  if (changed.size() > most) co_return std::nullopt;
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  co_return changed;
}

// Fails unless every shard under the query answers.
Task<Status> await_shards(const Context& context, const Query& query, Timestamp at) {
  const SheetRequest::News news{at, at, {KeyRange{}}};
  CO_TRY(co_await changed_features(context, query, at - 1ns, news, 0));
  co_return Done{};
}

}  // namespace

struct Overviews::Quarter {
  std::optional<Query> query;
  bool is_divided = false;  // It has a sheet of its own,
  uint64_t source = 0;      // which had this digest.
  Timestamp as_of{};
  Instant drawn;
  size_t overrides = 0;  // By then. Features that one has lost leave no trace in the feed.
  Weight weight = 0;
  uint64_t digest = 0;
  // These are dropped when memory is short.
  std::optional<Bytes> sketch;
  std::shared_ptr<Canvas> canvas;
  // How many more changes may be drawn into it, in a round and in all. Then it is quicker to draw it anew, or
  // time to weigh it again.
  uint32_t most_at_once = 0, most_in_all = 0;

  void take(Bytes bytes) {
    digest = hash64(bytes);
    sketch = std::move(bytes);
    sketch->shrink_to_fit();
  }
};

struct Overviews::Sheet {
  Look look;
  TileId id;
  Signal renewed;
  std::array<Quarter, 4> quarters;
  std::optional<std::pair<uint64_t, Bytes>> tile;  // With the digest that it was made at.
  Instant used, shown;

  bool is_renewing = false, is_making_tile = false;
  // Of the last renewal:
  Timestamp until{};
  Instant began, ended;
  Duration took{};
  Status outcome = Done{};

  [[nodiscard]] Timestamp as_of() const {
    return std::ranges::min(quarters | std::views::transform(&Quarter::as_of));
  }
  [[nodiscard]] uint64_t digest() const {
    return hash64(
        encode(std::array{quarters[0].digest, quarters[1].digest, quarters[2].digest, quarters[3].digest}));
  }
  [[nodiscard]] Weight weight() const {
    return quarters[0].weight + quarters[1].weight + quarters[2].weight + quarters[3].weight;
  }
  [[nodiscard]] bool is_whole() const {
    return std::ranges::all_of(quarters, [](const Quarter& quarter) { return quarter.sketch.has_value(); });
  }
  [[nodiscard]] bool has_tile() const { return tile && tile->first == digest(); }
  [[nodiscard]] size_t bytes() const {
    size_t bytes = tile ? tile->second.size() : 0;
    for (const Quarter& quarter : quarters)
      bytes += (quarter.sketch ? quarter.sketch->size() : 0) + (quarter.canvas ? quarter.canvas->bytes() : 0);
    return bytes;
  }
  size_t shed(bool pictures_too) {  // Returns the bytes that it frees.
    const size_t before = bytes();
    if (pictures_too) tile.reset();
    for (Quarter& quarter : quarters) {
      quarter.canvas = nullptr;
      if (pictures_too) quarter.sketch.reset();
    }
    return before - bytes();
  }
};

// A few at a time, which bounds the memory that they take, and their share of the loop.
template <class T>
Task<T> Overviews::in_turn(Task<T> work) {
  if (drawing_ < kMostAtOnce) {
    ++drawing_;
  } else {
    const Future<Done> turn = turns_.emplace_back(context_.env);
    co_await turn;
  }
  T result = co_await work;
  if (turns_.empty()) {
    --drawing_;
  } else {
    turns_.front().set(Done{});
    turns_.pop_front();
  }
  co_return std::move(result);
}

Overviews::Overviews(const Context& context, Draughtsman& draughtsman, size_t memory_bytes)
    : context_(context), draughtsman_(draughtsman), memory_bytes_(memory_bytes) {
  context.router.serve<SheetRequest>([this](const SheetRequest& request) { return serve(request); });
}

Task<Result<std::optional<Drawing>>> Overviews::tile(const Look& look, TileId id, bool makes,
                                                     Instant deadline) {
  const SheetRequest request{.purpose = makes ? Purpose::tile : Purpose::peek, .look = look, .id = id};
  SheetRequest::Reply reply = CO_TRY(co_await ask(request, deadline));
  if (reply.state == State::absent) co_return std::nullopt;
  co_return Drawing{std::move(reply.bytes), reply.as_of, reply.weight};
}

void Overviews::keep_up(const Look& look) {
  const Collection* collection = context_.catalog.view().collection_with(look.collection);
  if (collection != nullptr &&
      wanted_.insert_or_assign(look, Wanted{context_.env.now(), collection->description}).second)
    chores_.spawn(drive(look));
}

Task<> Overviews::drive(Look look) {
  const auto is_wanted = [&] {
    const Collection* collection = context_.catalog.view().collection_with(look.collection);
    const auto& [when, description] = wanted_.at(look);
    // With another description, the look may be one that nobody can ask for any more.
    return collection != nullptr &&
           context_.env.now() < when + (collection->description == description ? kKeptUp : kUnused);
  };
  while (is_wanted()) {
    std::ignore = co_await ask({.purpose = Purpose::upkeep, .look = look}, context_.deadline());
    co_await sleep(context_.env, kPoll);
  }
  wanted_.erase(look);
}

// Each host draws a lot for the tile, and the highest wins. So few sheets move when a host comes or goes.
HostId Overviews::keeper_of(const Look& look, TileId id) const {
  const uint64_t tile = hash64(encode(id), look.collection);
  const std::vector<HostId> hosts = context_.catalog.hosts();
  if (hosts.empty()) return kNoHost;
  return std::ranges::max(hosts, {}, [&](HostId host) {
    return std::pair(!silent_.contains(host),
                     hash64({reinterpret_cast<const char*>(&host), sizeof host}, tile));
  });
}

Task<> Overviews::await_return(HostId host) {
  do {
    co_await sleep(context_.env, kPoll);
  } while (std::ranges::count(context_.catalog.hosts(), host) > 0 &&
           !co_await context_.router.call_at(host, SheetRequest{}, context_.env.now() + kSilence));
  silent_.erase(host);
}

Task<Result<SheetRequest::Reply>> Overviews::ask(SheetRequest request, Instant deadline) {
  while (context_.env.now() + kPatience < deadline) {
    const HostId keeper = keeper_of(request.look, request.id);
    Result<SheetRequest::Reply> reply =
        co_await context_.router.call_at(keeper, request, context_.env.now() + kSilence);
    if (reply.is(Errc::outcome_unknown)) {
      if (!silent_.insert(keeper).second) {
        co_await sleep(context_.env, kPatience / 10);
      } else {
        chores_.spawn(await_return(keeper));
      }
    } else if (!reply || reply->state != State::being_drawn) {
      co_return std::move(reply);
    }
  }
  co_return Error{Errc::unavailable, "the overview of this tile is still being drawn; ask again"};
}

Task<Result<SheetRequest::Reply>> Overviews::serve(const SheetRequest& request) {
  Env& env = context_.env;
  const Purpose purpose = request.purpose;
  auto found = sheets_.find({request.look, request.id});
  if (found == sheets_.end()) {
    if (purpose == Purpose::peek) co_return SheetRequest::Reply{State::absent};
    if (sheets_.size() >= kMostSheets)
      co_return Error{Errc::overloaded, "this node keeps too many overviews"};
    found = sheets_
                .emplace(std::pair(request.look, request.id),
                         std::make_shared<Sheet>(request.look, request.id, Signal(env)))
                .first;
  }
  const std::shared_ptr<Sheet> sheet = found->second;
  sheet->used = env.now();
  if (!std::exchange(is_tidying_, true)) chores_.spawn(tidy());
  const auto begin = [&](bool fills) {
    if (sheet->is_renewing) return;
    chores_.spawn(
        renew(sheet, purpose == Purpose::sketch ? std::optional(request.news) : std::nullopt, fills));
  };
  const auto is_older_than = [&](Duration age) {
    return sheet->until == kNever || env.now() > sheet->began + age;
  };
  if (purpose == Purpose::upkeep) {
    if (is_older_than(std::clamp(kRestPerWork * sheet->took, kShortestPeriod, kLongestPeriod))) begin(false);
    co_return SheetRequest::Reply{State::ready};
  }

  const bool for_a_client = purpose != Purpose::sketch;
  const auto lags_by = [&](Duration lag) { return context_.clock.now() > sheet->as_of() + lag; };
  const auto was_renewed_within = [&](Duration time) {
    return sheet->until != kNever && env.now() < sheet->ended + time;
  };
  if (for_a_client && lags_by(kOverdue) && !was_renewed_within(kRest)) begin(true);
  const Instant deadline = env.now() + kPatience;
  for (bool has_waited = false;; has_waited = true) {
    const bool is_drawn = sheet->as_of() != kNever;
    if (purpose == Purpose::peek && is_drawn && sheet->weight() <= kLightTile)
      co_return SheetRequest::Reply{State::absent};
    const bool is_excused = was_renewed_within(kExcused) && (!sheet->is_renewing || env.now() >= deadline);
    const bool is_current = for_a_client ? !lags_by(kOld) || is_excused : sheet->until >= request.news.until;
    const bool has_enough =
        sheet->is_whole() || (for_a_client ? sheet->has_tile() : request.known == sheet->digest());
    if (is_drawn && is_current && has_enough) {
      if (!for_a_client || !sheet->is_making_tile) co_return co_await reply_to(request, sheet);
      if (co_await sheet->renewed.wait_until(deadline)) continue;
      co_return SheetRequest::Reply{State::being_drawn};
    }
    if (has_waited && !sheet->is_renewing) CO_TRY(harmless(sheet->outcome));
    if (env.now() >= deadline) co_return SheetRequest::Reply{State::being_drawn};
    begin(for_a_client || is_current || !request.known);
    if (sheet->is_renewing) co_await sheet->renewed.wait_until(deadline);
  }
}

Task<SheetRequest::Reply> Overviews::reply_to(const SheetRequest& request, std::shared_ptr<Sheet> sheet) {
  SheetRequest::Reply reply{State::ready, sheet->as_of(), sheet->weight(), sheet->digest()};
  const bool wants_tile = request.purpose != Purpose::sketch;
  if (wants_tile) sheet->shown = context_.env.now();
  if (wants_tile && sheet->has_tile()) reply.bytes = sheet->tile->second;
  if (wants_tile ? sheet->has_tile() : request.known == reply.digest) co_return reply;

  std::array<Bytes, 4> sketches;
  for (size_t i = 0; i < sketches.size(); ++i) sketches[i] = *sheet->quarters[i].sketch;
  auto join = [sketches = std::move(sketches), wants_tile, layer = sheet->look.layer] {
    Canvas canvas(wants_tile ? tile::kExtent : Canvas::kSketchExtent);
    for (size_t i = 0; i < sketches.size(); ++i) {
      canvas.add_sketch(i, sketches[i]);
      std::this_thread::yield();  // A loop that shares the processor would wait for the kernel's next tick.
    }
    return wants_tile ? std::move(canvas).tile(layer) : std::move(canvas).sketch();
  };
  sheet->is_making_tile |= wants_tile;
  const Finally made([&] {
    if (!wants_tile) return;
    sheet->is_making_tile = false;
    sheet->renewed.notify();
  });
  reply.bytes = co_await run_whole(context_.env, kJoining, std::move(join));
  if (wants_tile) sheet->tile.emplace(reply.digest, reply.bytes);
  co_return reply;
}

// A quarter that cannot be renewed stays as it is, and does not hold the others back.
Task<> Overviews::renew(std::shared_ptr<Sheet> sheet, std::optional<News> news, bool fills) {
  sheet->is_renewing = true;
  const Instant began = context_.env.now();
  if (!news) {
    news = News{sheet->until, context_.clock.now(), {KeyRange{}}};
    if (const Result<Query> query = query_of(sheet->look, sheet->id); query && sheet->until != kNever)
      news->changed = co_await keys_changed_under(context_, *query, news->since, news->until);
    const double seconds =
        double(sheet->weight()) / kWeightPerSecond / std::max<double>(context_.catalog.hosts().size(), 1);
    if (!fills) news->sweep = std::min(kLongestSweep, std::chrono::duration_cast<Duration>(1s * seconds));
  }
  std::vector<Task<Status>> renewals;
  Duration delay{};
  for (uint32_t i = 0; i < sheet->quarters.size(); ++i) {
    Quarter& quarter = sheet->quarters[i];
    News own = *news;
    own.sweep = std::chrono::duration_cast<Duration>(news->sweep *
                                                     (double(quarter.weight) / double(sheet->weight() + 1)));
    renewals.push_back(renew_quarter(sheet->look, sheet->id.quarter(i), quarter, own,
                                     std::exchange(delay, delay + own.sweep), fills));
  }
  const std::vector<Status> outcomes = co_await all(context_.env, std::move(renewals));
  const auto failed = std::ranges::find_if(outcomes, std::logical_not());
  sheet->outcome = failed == outcomes.end() ? Done{} : *failed;
  if (sheet->until != kNever)
    sheet->took = context_.env.now() - began;  // The first says nothing of later ones.
  sheet->until = std::max(sheet->until, news->until);
  sheet->began = began;
  sheet->ended = context_.env.now();
  sheet->is_renewing = false;
  sheet->renewed.notify();
}

Task<Status> Overviews::renew_quarter(const Look& look, TileId id, Quarter& quarter, News news,
                                      Duration delay, bool fills) {
  if (!quarter.query) quarter.query = CO_TRY(query_of(look, id));
  charge(100ns * news.changed.size());
  const GridBox area = Predicate::area_of(*quarter.query);
  std::erase_if(news.changed, [&](KeyRange keys) { return !touches(area, keys); });
  if (delay > 0s) co_await sleep(context_.env, delay);
  const bool is_lacking = quarter.as_of == kNever || (fills && !quarter.sketch);
  if (!quarter.is_divided) {
    const size_t overrides = context_.catalog.view().history.overrides.size();
    if (!is_lacking && quarter.overrides == overrides && context_.env.now() < quarter.drawn + kRedrawnAfter &&
        CO_TRY(co_await amend(look, id, quarter, news)))
      co_return Done{};
    // Or it would hold its turn until its deadline, while quarters wait that could be drawn.
    CO_TRY(co_await await_shards(context_, *quarter.query, news.until));
    if (std::optional<Drawing> drawing =
            CO_TRY(co_await in_turn(draughtsman_.sketch(look, id, news.until)))) {
      quarter.take(std::move(drawing->bytes));
      quarter.as_of = drawing->at;
      quarter.weight = drawing->weight;
      quarter.canvas = std::move(drawing->canvas);
      quarter.most_at_once = std::min(drawing->features / 2, kMostChanges);
      quarter.most_in_all = 2 * std::min(drawing->features, 4 * kMostChanges);
      quarter.overrides = overrides;
      quarter.drawn = context_.env.now() - context_.env.random().between(0s, kRedrawnAfter / 2);
      co_return Done{};
    }
  }
  SheetRequest request{.purpose = Purpose::sketch, .look = look, .id = id, .news = news};
  if (quarter.is_divided && !is_lacking) request.known = quarter.source;
  SheetRequest::Reply reply = CO_TRY(co_await ask(request, Instant::max()));
  if (request.known != reply.digest) quarter.take(std::move(reply.bytes));
  quarter.canvas = nullptr;
  quarter.is_divided = reply.weight > kLightTile / 2;
  quarter.source = reply.digest;
  quarter.as_of = reply.as_of;
  quarter.weight = reply.weight;
  co_return Done{};
}

// False if it has to be drawn anew.
Task<Result<bool>> Overviews::amend(const Look& look, TileId id, Quarter& quarter, const News& news) {
  const bool can_amend = quarter.canvas && quarter.canvas->can_erase();
  const uint32_t most = can_amend ? std::min(quarter.most_at_once, quarter.most_in_all) : 0;
  const auto changed = CO_TRY(co_await changed_features(context_, *quarter.query, quarter.as_of, news, most));
  if (!changed) co_return false;
  if (!changed->empty()) {
    std::shared_ptr<Canvas> canvas = std::exchange(quarter.canvas, nullptr);
    Result<Bytes> sketch =
        co_await in_turn(draughtsman_.amend(look, id, *quarter.query, canvas, *changed, news.until));
    if (!sketch) co_return false;
    quarter.take(*std::move(sketch));
    quarter.canvas = std::move(canvas);
    quarter.most_in_all -= changed->size();
  }
  quarter.as_of = std::max(quarter.as_of, news.until);
  co_return true;
}

// Where memory is short, sheets lose their canvases and then their pictures: the deepest first, which are
// quickest to draw again, but last those that clients are looking at. They still know whether they have
// changed.
Task<> Overviews::tidy() {
  for (Env& env = context_.env; !sheets_.empty();) {
    co_await sleep(env, kTidying);
    const Instant now = env.now();
    std::erase_if(sheets_, [&](const auto& kept) {
      return kept.second.use_count() == 1 && now > kept.second->used + kUnused;
    });
    size_t bytes = 0;
    std::vector<Sheet*> idle;
    for (const std::shared_ptr<Sheet>& sheet : std::views::values(sheets_)) {
      bytes += sheet->bytes();
      if (sheet.use_count() == 1) idle.push_back(sheet.get());
    }
    if (bytes <= memory_bytes_) continue;
    std::ranges::sort(idle, std::greater(), [&](const Sheet* sheet) {
      return std::pair(now > sheet->shown + kOld, sheet->id.zoom);
    });
    for (const bool pictures_too : {false, true}) {
      for (auto sheet = idle.begin(); sheet != idle.end() && bytes > memory_bytes_; ++sheet)
        bytes -= (*sheet)->shed(pictures_too);
    }
  }
  is_tidying_ = false;
}

}  // namespace varde
