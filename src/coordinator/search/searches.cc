#include "coordinator/search/searches.h"

#include <ranges>

#include "base/hash.h"
#include "base/rules.h"
#include "coordinator/history/feed.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/counts.h"
#include "coordinator/search/nearest.h"
#include "coordinator/search/receipts.h"
#include "coordinator/search/stranded.h"
#include "coordinator/workspace/tracking.h"

namespace varde {
namespace {

constexpr Duration kPatienceForFarShards = 2s, kPatienceAfterThePage = 250ms;

// An old overlay is no collection's history.
Pin pin_of(const Context& context, const Predicate& read, const Cursor& cursor, uint64_t owner) {
  std::set<CollectionId> collections;
  if (!cursor.overlay) collections = {read.query().collection};
  return cursor_pin(context, owner, cursor.at, read.area(), std::move(collections));
}

// Any reader can cause these pins. They must leave room for snapshots and workspaces, and for other readers.
bool has_room_for_cursor(const CatalogView& view, const Pin& wanted) {
  constexpr size_t kForAnyone = 10'000, kForReadsUnderWay = 15'000, kForModestReaders = 25'000, kModest = 100;
  if (view.pins.size() < kForAnyone) return true;
  charge(10ns * view.pins.size());
  size_t all = 0, own = 0;
  bool is_under_way = false;
  for (const Pin& pin : std::views::values(view.pins)) {
    if (pin.kind != Pin::Kind::cursor) continue;
    if (pin.owner == wanted.owner && pin.at == wanted.at && pin.area == wanted.area &&
        pin.until == wanted.until)
      return true;
    ++all;
    own += pin.holder == wanted.holder ? 1 : 0;
    is_under_way |= pin.owner == wanted.owner;
  }
  return all < (own < kModest ? kForModestReaders : is_under_way ? kForReadsUnderWay : kForAnyone);
}

void note_pin(Cursor& cursor, Timestamp when, Duration lifetime) {
  cursor.pinned = when;
  cursor.lifetime = lifetime;
}

// Most first pages are never followed, so they must not cost a pin each. They rely on a user's pin if there
// is one. Otherwise those of one snapshot share a pin for a third of the window, whose owner tells which.
Task<> share_pin(const Context& context, const Session& session, const Predicate& read, Cursor& cursor) {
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
  if (!is_shared) is_shared = static_cast<bool>(co_await add_cursor_pin(context, session, wanted));
  if (is_shared) note_pin(cursor, period, wanted.lifetime);
}

Task<> renew_pin(const Context& context, const Session& session, const Predicate& read, Cursor& cursor) {
  if (!needs_pinning(context, cursor.pinned, cursor.lifetime)) co_return;
  const Timestamp now = context.clock.now();
  const Pin pin = pin_of(context, read, cursor, cursor.query_hash);
  if (co_await add_cursor_pin(context, session, pin)) note_pin(cursor, now, pin.lifetime);
}

// Whether a host that has just started may have chosen a snapshot that will soon expire. The shards' replies
// have set its clock right. But after a restart of every node the catalogue alone may know, and a cursor must
// last.
Task<bool> was_behind(const Context& context, const Answer& answer, Instant deadline) {
  if (answer.next && co_await context.catalog.refresh(std::min(deadline, context.env.now() + 1s)))
    co_return true;
  co_return answer.at + context.catalog.view().settings.recent_window / 4 < context.clock.now();
}

// The first page by distance is otherwise fresh only within its circle. A shard beyond it may be ahead in
// time, and have acknowledged commits above the snapshot. No page needs this, so it may fail.
Task<Result<Timestamp>> time_for_all_pages(Reader& reader, GridBox area) {
  size_t shards = 0;
  for_each_cell(reader.context().router, area, {},
                [&](Key /*key*/, KeyRange /*cell*/) { return ++shards <= kOrdinaryShards; });
  if (const Context& context = reader.context();
      shards > std::min(kOrdinaryShards, context.catalog.hosts().size())) {
    if (Result<Timestamp> at = co_await context.host_clocks.fresh_time(reader.deadline()))
      co_return std::move(at);
  }
  if (shards > kOrdinaryShards) co_return Error{Errc::too_large};
  co_return co_await within(reader.env(), kPatienceForFarShards, reader.fresh_time({area}),
                            Error{Errc::unavailable});
}

// Without that, a later page must be the same in the present. Only a clock could tell whether a change that
// it lacks was acknowledged before the search began.
Task<Status> check_lacks_no_commit(Reader& reader, Receipt shown) {
  const Timestamp now = CO_TRY(co_await reader.fresh_time({Predicate::area_of(shown.query)}));
  // Most often nothing has changed around it, which is much cheaper to learn.
  Feed around{.queries = {shown.query}, .since = shown.at, .until = now, .net = true, .limit = 1};
  around.queries.front().near.reset();
  Session session;
  const Result<FeedPage> changes =
      co_await reader.while_wanted(read_feed(reader.context(), session, std::move(around)));
  if (changes && changes->changes.empty() && changes->next.empty()) co_return Done{};
  if (!CO_TRY(co_await renew(reader, {&shown, 1}, {ReadTime::exactly(now)}))) co_return Done{};
  co_return Error{Errc::history_gone,
                  "this search may have begun before a commit was heard of: search again, with this reply's "
                  "Varde-Session or with a smaller bbox"};
}

Task<Result<Answer>> read_page(Reader& reader, const Predicate& read, View view, Position from,
                               uint32_t limit, PageRoom& room) {
  if (read.query().near) return nearest_page(reader, read, view, from, limit, room);
  return read.query().ids_only ? count_matches(reader, read, view)
                               : reader.page(read, view, from, limit, room);
}

// Which replica is to answer, and in what form.
void choose_source(const Context& context, const Search& search, const GridBox& area, View& view) {
  const auto& [keys, shard] = context.router.map().at(first_key(area));
  const HostId self = context.host_clocks.self();
  const bool follows = shard.leader != self && shard.has_a_copy_at(self);
  // A grant may be older than a collection's deletion, so it will not do for a time that the client names.
  if (search.workspace == kLiveMap && search.cursor.empty() && !search.snapshot) view.from = search.from;
  // Either way it waits for the leader and is as fresh. But searches share a grant, and no rows travel.
  if (follows && view.from == ReadFrom::any && view.time.mode == ReadTime::Mode::fresh &&
      keys.contains(last_key(area)) && context.router.popularity().has(shard.id, context.env.turn_began()))
    view.from = ReadFrom::here;
  // A guest has only compact rows.
  const bool nearby = view.from == ReadFrom::here ? follows || shard.leader == self
                                                  : context.router.is_on_this_node(shard.leader);
  view.compact = search.compact || (search.compact_from_afar && !nearby);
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
  if (at <= view.horizon || std::ranges::all_of(collections, has_history))
    pin.collections = std::move(collections);
  return pin;
}

Task<Status> add_cursor_pin(const Context& context, const Session& session, Pin pin) {
  pin.holder = session.user;
  if (!has_room_for_cursor(context.catalog.view(), pin))
    co_return Error{Errc::overloaded, "too many searches are keeping old snapshots"};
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

namespace {

// For a first page that outlasts a short recent window. A shard may choose its time, so the pin has a span.
Task<> keep_present_pinned(const Context& context, const Session& session) {
  const Duration window = context.catalog.view().settings.recent_window;
  const Timestamp began = context.clock.now();
  Pin pin = cursor_pin(context, context.env.random().next(), began - window / 4, kEverywhere, {});
  pin.until = began + kAnswerWithin;
  while (true) {
    co_await sleep(context.env, window / 3);
    std::ignore = co_await add_cursor_pin(context, session, pin);
  }
}

// A search's last try in a workspace.
struct LastTry {
  Instant began;
  std::optional<Timestamp> state_at;  // The time of the workspace's state, once that is read.
};

// It may start over, and notes that in `last_try`, if there is one.
Task<Result<Page>> find_page(const Context& context, Workspaces& workspaces, Session& session,
                             const Search& search, LastTry* last_try) {
  const StageTimer timer(context.env, session.trace.reading);
  Scope pinning;
  if (search.cursor.empty() && !search.snapshot &&
      context.catalog.view().settings.recent_window < kAnswerWithin + kMostTimeForShards)
    pinning.spawn(keep_present_pinned(context, session));
  Reader reader(context, context.deadline() - session.spent, &session);
  const Result<Predicate> compiled = co_await reader.compile(search.query);
  if (!compiled) co_return compiled.error();
  const Predicate& read = *compiled;
  const Instant last_for_room = reader.deadline();
  reader.allow_time_for(read);
  const Instant deadline = reader.deadline();
  const auto query_hash = [&] { return hash64(encode(read.query()), search.workspace); };

  Cursor cursor;
  View view{present_for(session)};
  if (!search.cursor.empty()) {
    CO_TRY(check_follows_no_sample(search.cursor));
    cursor = CO_TRY(verify<Cursor>(context, search.cursor));
    if (cursor.query_hash != query_hash())
      co_return Error{Errc::invalid, "the cursor belongs to another search"};
    view = {ReadTime::exactly(cursor.at), cursor.overlay};
    co_await renew_pin(context, session, read, cursor);
  } else if (search.snapshot) {
    CO_TRY(co_await await_snapshot(context, *search.snapshot));
    view.time = ReadTime::exactly(*search.snapshot);
  }

  std::optional<Cursor::Beginning> began = cursor.began;
  const bool is_fresh = view.time.mode == ReadTime::Mode::fresh && search.workspace == kLiveMap;
  if (search.despite_stranded_shards && is_fresh && !read.query().near && read.area() == kEverywhere) {
    if (std::optional<Page> sample = CO_TRY(co_await sample_beside_stranded(reader, read.query(), search)))
      co_return *std::move(sample);
  }

  const auto beginning = [&] {
    return Cursor::Beginning{context.host_clocks.self(), context.env.wall_clock()};
  };

  bool may_start_over = view.time.mode != ReadTime::Mode::exact;
  bool unsure_of_time = may_start_over && !context.catalog.has_answered();
  std::optional<Timestamp> late_time;  // For all pages, found only after a first try at this one.
  bool unsure_of_clock = view.time.mode == ReadTime::Mode::current;
  Answer answer;
  Receipt receipt{read.query()};
  Query& covered = receipt.query;
  for (bool again = true, first = true; std::exchange(again, false); first = false) {
    if (last_try != nullptr && !first) *last_try = {context.env.now()};
    std::optional<Draft> draft;
    if (search.workspace != kLiveMap) {
      const ReadTime time = search.snapshot && search.cursor.empty() ? view.time : present_for(session);
      draft = CO_TRY(co_await Draft::read_open(reader, session, search.workspace, time));
      if (search.cursor.empty() || cursor.overlay->edition == draft->record.edition) view = draft->view();
      if (last_try != nullptr) last_try->state_at = view.time.at;
    }
    if (late_time) {
      view.time = ReadTime::exactly(*late_time);
      began.reset();
    } else if (is_fresh && read.query().near && enforced("fresh-later-pages")) {
      const Result<Timestamp> at = co_await time_for_all_pages(reader, read.area());
      view.time = at ? ReadTime::exactly(*at) : ReadTime{ReadTime::Mode::fresh};
      began = at ? std::nullopt : std::optional(beginning());
    }
    view.ordered = search.ordered;
    choose_source(context, search, read.area(), view);
    PageRoom room(context, session);
    room.begin();
    const Instant asked = context.env.now();
    Result<Answer> found = co_await read_page(reader, read, view, cursor.from, search.limit, room);
    while (found && !room.keep(found->rows.size())) {
      found = Answer{};
      CO_TRY(co_await room.widen(last_for_room));
      found = co_await read_page(reader, read, view, cursor.from, search.limit, room);
    }
    // This host took the present from a clock that was behind the horizon, and the refusal has set it right.
    // Or the workspace has just left its base.
    again = found.is(Errc::history_gone) && std::exchange(may_start_over, false);
    if (again) continue;
    if (!found) co_return found.error();
    answer = *std::move(found);
    if (std::exchange(unsure_of_time, false)) again = co_await was_behind(context, answer, deadline);
    // If it was behind, the time that it chose for several shards may lie beneath commits that are long
    // acknowledged.
    if (std::exchange(unsure_of_clock, false) && context.clock.last_leap().to > answer.at) again = true;
    // The page may have waited out the very fault that kept it from a time for all pages.
    if (!again && is_fresh && search.cursor.empty() && began && answer.next &&
        !reader.is_short_of_time(asked)) {
      const Result<Timestamp> at =
          co_await within(context.env, kPatienceAfterThePage, time_for_all_pages(reader, read.area()),
                          Error{Errc::unavailable});
      if (at) late_time = *at;
      again = late_time.has_value();
    }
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
  receipt.at = answer.at;
  receipt.overlay = view.overlay;
  receipt.digest = cursor.digest;
  if (cursor.began) {
    // The last page also says that nothing lies beyond it.
    const Receipt shown{answer.next ? receipt.query : read.query(), answer.at, {}, cursor.digest};
    CO_TRY(co_await check_lacks_no_commit(reader, shown));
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
    if (edge != answer.next) cursor.edge = edge;
    if (search.cursor.empty()) co_await share_pin(context, session, read, cursor);
    page.next = sign(context, cursor);
  }
  co_return page;
}

// Whether no shard can have dropped anything of that time. No pin is granted for a time that has gone.
Task<bool> is_still_kept(const Context& context, Timestamp at) {
  if (!co_await context.catalog.refresh(context.env.now() + 1s)) co_return false;
  const CatalogView& view = context.catalog.view();
  co_return at > view.horizon || view.any_pin_over(at, at, [](const Pin& pin) {
    return pin.vouches_for(std::nullopt) && (!pin.area || pin.area->contains(kEverywhere));
  });
}

// What has gone may be only the workspace's state of the time when the search began.
Task<Result<Page>> first_page_in_workspace(const Context& context, Workspaces& workspaces, Session& session,
                                           const Search& search) {
  LastTry last_try{context.env.now()};
  Result<Page> page = co_await find_page(context, workspaces, session, search, &last_try);
  if (!page.is(Errc::history_gone)) co_return std::move(page);
  const Query& query = search.query;
  const std::optional<Pin> pin = context.catalog.pin_of(Pin::Kind::workspace, search.workspace);
  const bool may_have_a_pinned_base =
      !pin || !pin->area || query.near || query.id || pin->area->contains(Predicate::area_of(query));
  const bool was_slow =
      last_try.began + context.catalog.view().settings.recent_window / 2 < context.env.now();
  if (!may_have_a_pinned_base || !was_slow) co_return std::move(page);
  if (last_try.state_at && co_await is_still_kept(context, *last_try.state_at)) co_return std::move(page);
  co_return Error{Errc::unavailable, "the search took too long"};
}

// A turn at a whole town would hold up every fix there.
bool is_within_few_shards(const Context& context, const Query& query) {
  constexpr size_t kFewShards = 4;
  size_t shards = 0;
  for_each_cell(context.router, Predicate::area_of(query), {},
                [&](Key /*key*/, KeyRange /*cell*/) { return ++shards <= kFewShards; });
  return shards <= kFewShards;
}

Task<Result<Page>> page_for_a_fix(const Context& context, Workspaces& workspaces, Session& session,
                                  const Search& search) {
  const auto turn = co_await context.area_turns.take(Predicate::area_of(search.query));
  Result<Page> page = co_await find_page(context, workspaces, session, search, nullptr);
  if (page) turn->seen = page->snapshot;
  co_return std::move(page);
}

}  // namespace

Task<Result<Page>> search_page(const Context& context, Workspaces& workspaces, Session& session,
                               const Search& search) {
  if (search.workspace != kLiveMap && search.cursor.empty())
    return first_page_in_workspace(context, workspaces, session, search);
  if (search.from == ReadFrom::leader && context.area_turns.are_wanted() && search.query.bbox &&
      search.cursor.empty() && !search.snapshot && is_within_few_shards(context, search.query))
    return page_for_a_fix(context, workspaces, session, search);
  return find_page(context, workspaces, session, search, nullptr);
}

}  // namespace varde
