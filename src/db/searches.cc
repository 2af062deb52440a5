#include "db/searches.h"

#include <ranges>

#include "base/hash.h"
#include "db/cells.h"
#include "db/counts.h"
#include "db/feed.h"
#include "db/nearest.h"
#include "db/receipts.h"

namespace varde {
namespace {

constexpr Duration kHarmlessLeap = 100ms;

// An old overlay is no collection's history.
Pin pin_of(const Context& context, const Predicate& read, const Cursor& cursor, uint64_t owner) {
  std::set<CollectionId> collections;
  if (!cursor.overlay) collections = {read.query().collection};
  return cursor_pin(context, owner, cursor.at, read.area(), std::move(collections));
}

void note_pin(const Context& context, Cursor& cursor, Timestamp when, Duration lifetime) {
  cursor.pinned = when;
  if (context.catalog.format() >= 3) cursor.lifetime = lifetime;
}

// Most first pages are never followed, so they must not cost a pin each. They rely on a user's pin if there
// is one. Otherwise those of one snapshot share a pin for a third of the window, whose owner tells which.
Task<> share_pin(const Context& context, const Predicate& read, Cursor& cursor) {
  if (!needs_pinning(context, cursor.pinned, cursor.lifetime)) co_return;
  const CatalogView& view = context.catalog.view();
  const uint64_t now = raw(context.clock.now());
  const Timestamp period{now - now % static_cast<uint64_t>((view.settings.recent_window / 3).count())};
  const uint64_t owner = hash64(encode(cursor.at), raw(period));
  Pin wanted = pin_of(context, read, cursor, owner);
  if (cursor.at > view.horizon ||
      (!wanted.collections.empty() && cursor.at >= view.horizon_of(read.query().collection)))
    wanted.area = kEverywhere;
  bool is_shared = false;
  for (auto [held, last] = view.pins.equal_range(cursor.at); held != last; ++held) {
    const Pin& pin = held->second;
    const GridBox kept = pin.area.value_or(kEverywhere);
    if (!kept.contains(read.area()) || (!pin.collections.empty() && pin.collections != wanted.collections))
      continue;
    if (pin.kind == Pin::Kind::snapshot) co_return;
    is_shared |= pin.kind == Pin::Kind::cursor && pin.owner == owner && pin.lifetime >= wanted.lifetime;
    if (kept.contains(*wanted.area)) wanted.area = kept;
  }
  if (!is_shared) is_shared = static_cast<bool>(co_await add_cursor_pin(context, wanted));
  if (is_shared) note_pin(context, cursor, period, wanted.lifetime);
}

Task<> renew_pin(const Context& context, const Predicate& read, Cursor& cursor) {
  if (!needs_pinning(context, cursor.pinned, cursor.lifetime)) co_return;
  const Timestamp now = context.clock.now();
  const Pin pin = pin_of(context, read, cursor, cursor.query_hash);
  if (co_await add_cursor_pin(context, pin)) note_pin(context, cursor, now, pin.lifetime);
}

// Tells whether cluster time has leapt here, as when a reply shows that this host's clock was behind.
class LeapWatch {
 public:
  explicit LeapWatch(const Context& context) : context_(context) {}

  [[nodiscard]] bool has_leapt() const {
    return context_.clock.now() > then_ + (context_.env.now() - began_) + kHarmlessLeap;
  }

 private:
  const Context& context_;
  Timestamp then_ = context_.clock.now();
  Instant began_ = context_.env.now();
};

// Whether a host that has just started may have chosen a snapshot that will soon expire. The shards' replies
// have set its clock right. But after a restart of every node the catalogue alone may know, and a cursor must
// last.
Task<bool> was_behind(const Context& context, const Answer& answer, Instant deadline) {
  if (answer.next && co_await context.catalog.refresh(std::min(deadline, context.env.now() + 1s)))
    co_return true;
  co_return answer.at + context.catalog.view().settings.recent_window / 4 < context.clock.now();
}

// The first page by distance is fresh only within its circle. A shard beyond it may have been ahead in time,
// as behind a cut, and have acknowledged commits above the snapshot. Cluster time runs no slower than the
// wall clock, so its present bounds what it was when the search began.
struct LatestBeginning {
  Timestamp then{};
  Duration doubt{};  // Clocks that are in order may make it so much too late.
};

Task<Result<LatestBeginning>> latest_beginning(Reader& reader, GridBox area, Cursor::Beginning began) {
  const std::optional<Duration> offset = co_await reader.context().wall_clocks.offset_of(began.host);
  const Timestamp now = CO_TRY(co_await reader.fresh_time({area}));
  const Timestamp wall = std::max(reader.env().wall_clock() + offset.value_or(0s), began.on_its_wall);
  const Duration passed(raw(wall) - raw(began.on_its_wall));
  // NTP changes a clock's rate by one part in 2,000 at most.
  co_return LatestBeginning{now - passed,
                            offset ? std::min(1ms + passed / 2000, kHarmlessLeap) : kHarmlessLeap};
}

Task<Status> check_was_fresh(Reader& reader, Receipt receipt, Cursor::Beginning began) {
  const auto [then, doubt] =
      CO_TRY(co_await latest_beginning(reader, Predicate::area_of(receipt.query), began));
  if (then <= receipt.at + doubt) co_return Done{};
  if (!CO_TRY(co_await renew(reader, {&receipt, 1}, {ReadTime::exactly(then)}))) co_return Done{};
  co_return Error{Errc::history_gone,
                  "this search may have begun before a commit was heard of: search again"};
}

// No pin keeps the time that each page is checked at. So a long search tries to settle it for all its pages.
Task<bool> was_fresh_everywhere(const Context& context, Reader& reader, const Predicate& read, Timestamp at,
                                Cursor::Beginning began) {
  const auto ask = [&]() -> Task<Result<bool>> {
    const Timestamp then = CO_TRY(co_await latest_beginning(reader, read.area(), began)).then;
    if (then <= at + kHarmlessLeap) co_return true;
    Feed leap{.queries = {read.query()}, .since = at, .until = then, .net = true, .limit = 1};
    leap.queries.front().near.reset();
    Session session;
    const FeedPage missed = CO_TRY(co_await read_feed(context, session, std::move(leap)));
    co_return missed.changes.empty() && missed.next.empty();
  };
  // The page does not need the far shards, so it does not wait long for one that is down.
  const Duration patience =
      std::min<Duration>(1s + time_for_shards(context, read.area()), reader.deadline() - context.env.now());
  const Result<bool> was_fresh = co_await within(context.env, patience, ask(), Error{Errc::unavailable});
  co_return was_fresh && *was_fresh;
}

Task<Result<Answer>> read_page(Reader& reader, const Predicate& read, View view, Position from,
                               uint32_t limit, PageRoom& room) {
  if (read.query().near) return nearest_page(reader, read, view, from, limit, room);
  return read.query().ids_only ? count_matches(reader, read, view)
                               : reader.page(read, view, from, limit, room);
}

}  // namespace

bool needs_pinning(const Context& context, Timestamp pinned, Duration lifetime) {
  const Duration window = context.catalog.view().settings.recent_window;
  return context.clock.now() >= pinned + window / 3 || (lifetime > 0s && lifetime < window);
}

Pin cursor_pin(const Context& context, uint64_t owner, Timestamp at, GridBox area,
               std::set<CollectionId> collections) {
  const CatalogView& view = context.catalog.view();
  Pin pin{Pin::Kind::cursor, owner, at, area, view.settings.recent_window};
  const auto has_history = [&](CollectionId id) { return view.history.horizons.contains(id); };
  // Its history may also have been turned off since an earlier pin.
  if (context.catalog.format() >= 3 && (at <= view.horizon || std::ranges::all_of(collections, has_history)))
    pin.collections = std::move(collections);
  return pin;
}

Task<Status> add_cursor_pin(const Context& context, Pin pin) {
  // Any reader can cause these, and they must leave room for snapshots and workspaces.
  constexpr ptrdiff_t kMostOfCursors = 10'000;
  const auto& pins = context.catalog.view().pins;
  if (std::ssize(pins) >= kMostOfCursors && !context.catalog.pin_of(Pin::Kind::cursor, pin.owner)) {
    charge(10ns * pins.size());
    if (std::ranges::count(std::views::values(pins), Pin::Kind::cursor, &Pin::kind) >= kMostOfCursors)
      co_return Error{Errc::overloaded, "too many searches are keeping old snapshots"};
  }
  co_return co_await context.catalog.add_pin(std::move(pin), context.env.now() + 1s);
}

Task<Status> await_snapshot(const Context& context, Timestamp snapshot) {
  constexpr Duration kPatience = 3s, kLongestSkew = 1min, kLargestClockError = 365 * 24h;
  const auto ahead = [&](Duration lead) { return snapshot > context.clock.now() + lead; };
  if (ahead(kPatience)) CO_TRY(co_await context.catalog.refresh(context.env.now() + 1s));
  if (ahead(kLargestClockError)) co_return Error{Errc::invalid, "the snapshot is in the future"};
  // Waiting for a time from another restore would end in answering for a map that it was never a time of.
  if (const auto& restore = context.catalog.view().restore;
      restore && (restore->lost(snapshot) || ahead(kLongestSkew))) {
    co_return fail(Errc::history_gone, "this cluster was restored to {}, and has nothing of {}: search again",
                   format_timestamp(restore->at), format_timestamp(snapshot));
  }
  // It may come from a node whose clock has leapt, and whose news has not arrived.
  if (ahead(kPatience)) co_return Error{Errc::unavailable, "the snapshot is still in this node's future"};
  while (snapshot > context.clock.now()) co_await sleep(context.env, 2ms);
  co_return Done{};
}

Task<Result<Page>> search_page(const Context& context, Workspaces& workspaces, Session& session,
                               Search search, Instant& tried_at) {
  Reader reader(context, context.deadline(), &session);
  const Predicate read = CO_TRY(co_await reader.compile(std::move(search.query)));
  const Instant last_for_room = reader.deadline();
  reader.allow_time_for(read);
  const Instant deadline = reader.deadline();
  const auto query_hash = [&] { return hash64(encode(read.query()), search.workspace); };

  Cursor cursor;
  View view{present_for(session)};
  bool is_ageing = false;
  if (!search.cursor.empty()) {
    cursor = CO_TRY(verify<Cursor>(context, search.cursor));
    if (cursor.query_hash != query_hash())
      co_return Error{Errc::invalid, "the cursor belongs to another search"};
    view = {ReadTime::exactly(cursor.at), cursor.overlay};
    is_ageing = needs_pinning(context, cursor.pinned, cursor.lifetime);
    co_await renew_pin(context, read, cursor);
  } else if (search.snapshot) {
    CO_TRY(co_await await_snapshot(context, *search.snapshot));
    view.time = ReadTime::exactly(*search.snapshot);
  }

  std::optional<Cursor::Beginning> began = cursor.began;
  if (read.query().near && view.time.mode == ReadTime::Mode::fresh && search.workspace == kLiveMap &&
      context.catalog.format() >= 3)
    began = {context.wall_clocks.self(), context.env.wall_clock()};

  bool may_start_over = view.time.mode != ReadTime::Mode::exact;
  bool unsure_of_time = may_start_over && !context.catalog.has_answered();
  bool unsure_of_clock = view.time.mode == ReadTime::Mode::current;
  Answer answer;
  Query covered = read.query();
  for (bool again = true; std::exchange(again, false); tried_at = context.env.now()) {
    std::optional<Draft> draft;
    if (search.workspace != kLiveMap) {
      const ReadTime time = search.snapshot && search.cursor.empty() ? view.time : present_for(session);
      draft = CO_TRY(co_await Draft::read_open(reader, session, search.workspace, time));
      if (search.cursor.empty() || cursor.overlay->edition == draft->record.edition) view = draft->view();
    }
    view.ordered = search.ordered;
    if (search.workspace == kLiveMap) view.from = search.from;
    const bool afar = search.compact_from_afar && !context.router.is_led_on_this_node(first_key(read.area()));
    view.compact = (search.compact || afar) && context.catalog.format() >= 2;
    PageRoom room(context, session);
    const LeapWatch clock(context);
    Result<Answer> found = co_await room.fill(last_for_room, [&](size_t& bytes) -> Task<Result<Answer>> {
      Result<Answer> page = co_await read_page(reader, read, view, cursor.from, search.limit, room);
      if (page) bytes = page->rows.size();
      co_return std::move(page);
    });
    // This host took the present from a clock that was behind the horizon, and the refusal has set it right.
    // Or the workspace has just left its base.
    again = found.is(Errc::history_gone) && std::exchange(may_start_over, false);
    if (again) continue;
    answer = CO_TRY(std::move(found));
    if (std::exchange(unsure_of_time, false)) again = co_await was_behind(context, answer, deadline);
    // Then the time that it chose for several shards may lie beneath commits that are long acknowledged.
    if (std::exchange(unsure_of_clock, false) && clock.has_leapt()) again = true;
    if (again) continue;
    if (covered.near) {
      covered = nearer_than(read, edge_as_shown(answer, search.limit, cursor.edge.value_or(cursor.from)));
    } else {
      covered.before = answer.next;
    }
    if (!draft || !search.track || is_reviewer(draft->record.about, session)) break;

    const std::optional<Query> dependency =
        tracked_part(context.catalog, draft->record.about, covered, search.storage, answer);
    if (!dependency) break;
    const auto record = [&](Draft& current) -> Task<Status> {
      again = current.record.about.base != view.overlay->base;
      co_return again ? Done{} : co_await current.depend_on(reader, {*dependency});
    };
    CO_TRY(harmless(co_await workspaces.amend(session, search.workspace, deadline, record)));
    if (again && !search.cursor.empty()) {
      co_return Error{Errc::history_gone, "the workspace was rebased after this search began"};
    }
  }

  advance(session, answer.at);
  cursor.digest += answer.digest;
  const std::optional<Position> edge = covered.near ? covered.near->before : answer.next;
  Receipt receipt{std::move(covered), answer.at, view.overlay, cursor.digest};
  if (cursor.began) {
    // The last page also says that nothing lies beyond it.
    const Receipt shown{answer.next ? receipt.query : read.query(), answer.at, {}, cursor.digest};
    CO_TRY(co_await check_was_fresh(reader, shown, *cursor.began));
    if (is_ageing && answer.next && co_await was_fresh_everywhere(context, reader, read, answer.at, *began))
      began.reset();
  }
  if (search.cursor.empty()) receipt.roster = take_roster(read, answer);
  Page page{std::move(answer.rows), answer.count, view.overlay ? view.overlay->base : answer.at,
            sign(context, receipt)};
  page.compact = answer.compact;
  page.distances = std::move(answer.distances);
  if (answer.next) {
    const Duration lifetime = cursor.lifetime;
    cursor = {query_hash(), answer.at,     view.overlay,
              *answer.next, cursor.digest, std::max(cursor.pinned, answer.at)};
    cursor.began = began;
    cursor.lifetime = lifetime;
    if (edge != answer.next && context.catalog.format() >= 3) cursor.edge = edge;
    if (search.cursor.empty()) co_await share_pin(context, read, cursor);
    page.next = sign(context, cursor);
  }
  co_return page;
}

}  // namespace varde
