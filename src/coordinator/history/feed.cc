#include "coordinator/history/feed.h"

#include "base/hash.h"
#include "base/rules.h"
#include "coordinator/commit/authors.h"
#include "coordinator/history/feature_history.h"
#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/present.h"
#include "coordinator/search/searches.h"
#include "coordinator/tokens.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

constexpr size_t kBytesPerChange = 256;  // Its marks here and at the leaders, before any feature is read.
constexpr size_t kMarksAhead = 64 << 10, kMarksAheadInAShard = 16 << 10;
constexpr Duration kTimeToLookAhead = 300ms;

using Reads = std::map<CollectionId, std::shared_ptr<const Predicate>>;
using Marks = std::span<const ChangeMarks::value_type>;

struct FeedCursor {
  static constexpr char kTag = 'f';
  static constexpr std::string_view kName = "cursor";
  uint64_t feed_hash = 0;
  Timestamp until{};
  ChangeMark from;
  std::optional<Timestamp> pinned;    // When its times were last pinned.
  std::optional<GridBox> with_homes;  // The feed's area and the homes of all later changes, once known.
  Duration lifetime{};                // Of the last pins.
  bool between_commits = false;       // The last page cut none.
  static constexpr std::tuple kAdded{Added{3, &FeedCursor::pinned}, Added{5, &FeedCursor::between_commits}};
};

// Its end is yet to be found if the feed has neither a cursor nor an end.
Task<Result<FeedCursor>> starting_point(const Context& context, const Feed& feed) {
  uint64_t feed_hash = hash64(encode(std::pair(feed.queries, feed.net)), raw(feed.since));
  if (!feed.alike.empty()) feed_hash = hash64(encode(feed.alike), feed_hash);
  if (!feed.cursor.empty()) {
    const FeedCursor cursor = CO_TRY(verify<FeedCursor>(context, feed.cursor));
    if (cursor.feed_hash != feed_hash) co_return Error{Errc::invalid, "the cursor belongs to another feed"};
    co_return cursor;
  }
  if (feed.until && *feed.until < feed.since) co_return Error{Errc::invalid, "until is before since"};
  CO_TRY(co_await await_snapshot(context, feed.since));
  if (feed.until) CO_TRY(co_await await_snapshot(context, *feed.until));
  co_return FeedCursor{feed_hash, feed.until.value_or(kNever)};
}

Marks rest_of(const ChangeRun& run, const ChangeMark& from) {
  return {std::ranges::lower_bound(run.marks, from, {}, &Marks::value_type::first), run.marks.end()};
}

// Reads the feed's areas over that span for the sake of what a read ensures: their history is kept, and no
// commit can come at or below its end any more.
Task<Status> vouch_for(const Context& context, const Feed& feed, std::vector<GridBox> areas, Timestamp since,
                       Timestamp until, Instant deadline) {
  ChangesRequest request{0, feed.queries, since, until, feed.net, {}, 1, feed.alike};
  CO_TRY(co_await sweep_changes(context, std::move(areas), std::move(request), deadline));
  co_return Done{};
}

// A run that has the cursor's page and a mark after it, or else the feed's end. Trees are not in order of
// time, so a shard passes over all later changes to find the first. A backlog is therefore read far ahead.
Task<Result<Recent<ChangeRun>::Kept>> find_marks(const Context& context, const Feed& feed,
                                                 const FeedCursor& cursor, std::vector<GridBox> areas,
                                                 Instant deadline, bool end_is_a_guess = false) {
  ChangesRequest request{0,        feed.queries, feed.since,     cursor.until,
                         feed.net, cursor.from,  feed.limit + 1, feed.alike};
  if (end_is_a_guess) request.guessed_for = around(areas);
  if (!feed.cursor.empty() && !feed.net) request.since = cursor.from.at - 1ns;
  CO_TRY(check_untorn(context.catalog.view().history.tears, request));  // The run may be from before a loss.
  const Recent<ChangeRun>::Kept known = context.feeds.find(cursor.feed_hash, cursor.until);
  if (known && !end_is_a_guess && known->from <= cursor.from &&
      (known->ends || rest_of(*known, cursor.from).size() > feed.limit))
    co_return known;

  if (!feed.cursor.empty()) {
    std::set<Key> shards;
    for (const GridBox& area : areas) {
      for_each_cell(context.router, area, {}, [&](Key /*key*/, KeyRange cell) {
        shards.insert(cell.begin);
        return true;
      });
    }
    request.limit += std::min(kMarksAheadInAShard, kMarksAhead / std::max<size_t>(shards.size(), 1));
  }
  const auto replies = CO_TRY(co_await sweep_changes(context, areas, request, deadline));
  std::optional<ChangeMark> last;  // Beyond it, some shard may have more than it sent.
  for (const ChangesRequest::Reply& reply : replies) {
    if (reply.marks.size() == request.limit && (!last || reply.marks.back().first < last))
      last = reply.marks.back().first;
  }
  const size_t most = feed.limit + 1 + kMarksAhead;
  FirstMarks first(most);
  Meter meter(context.env);
  for (const ChangesRequest::Reply& reply : replies) {
    co_await meter.pace();
    charge(Duration(100ns) * reply.marks.size());
    for (const auto& [mark, client_id] : reply.marks) {
      if (!last || mark <= last) first.add(mark, client_id);
    }
  }
  ChangeMarks marks = std::move(first).sorted();
  const bool ends = !last && marks.size() < most;
  auto run = std::make_shared<const ChangeRun>(ChangeRun{cursor.from, std::move(marks), ends});
  if (!feed.cursor.empty() && run->marks.size() > feed.limit)
    context.feeds.keep(cursor.feed_hash, cursor.until, run);
  co_return run;
}

// Only its home knows whether a feature was deleted or has left. So this widens the feed's area to the homes
// of the changes to come, as the next page will find them. The cursor keeps the result: another node may not
// see as far, and once a pin has been narrowed, the rest of the map cannot be pinned again.
Task<GridBox> with_homes(const Context& context, Feed feed, FeedCursor& cursor,
                         const std::vector<GridBox>& areas, GridBox area) {
  if (pin_covers(area, kEverywhere)) co_return area;
  if (cursor.with_homes) co_return *cursor.with_homes;
  feed.cursor = sign(context, cursor);
  Reader reader(context, context.env.now() + kTimeToLookAhead);
  const auto run = co_await reader.while_wanted(find_marks(context, feed, cursor, areas, reader.deadline()));
  if (!run || !(*run)->ends) co_return kEverywhere;
  for (const auto& [mark, client_id] : rest_of(**run, cursor.from)) {
    if (!pin_covers(area, box_of(mark.id.home))) area = area.merged(box_of(mark.id.home));
  }
  cursor.with_homes = area;
  co_return area;
}

// The time may be kept only in the pin's own area.
Task<Status> add_widened_pin(const Context& context, const Session& session, Pin pin, GridBox wider) {
  Pin widened = pin;
  widened.area = wider;
  const Status added = co_await add_cursor_pin(context, session, std::move(widened));
  if (!added.is(Errc::history_gone) || pin.area == wider) co_return added;
  co_return co_await add_cursor_pin(context, session, std::move(pin));
}

// A net feed compares two moments. Any other needs all the commits from its cursor on.
Task<> renew_pins(const Context& context, const Session& session, const Feed& feed, const Reads& reads,
                  const std::vector<GridBox>& areas, FeedCursor& cursor) {
  const Timestamp since = feed.net ? feed.since : cursor.from.at - 1ns;
  if (!needs_pinning(context, std::max(since, cursor.pinned.value_or(kNever)), cursor.lifetime)) co_return;
  const Timestamp now = context.clock.now();
  GridBox area = reads.begin()->second->area();
  std::set<CollectionId> collections;
  for (const auto& [collection, read] : reads) {
    area = area.merged(read->area());
    collections.insert(collection);
  }
  const GridBox wider = co_await with_homes(context, feed, cursor, areas, area);
  Pin first = cursor_pin(context, cursor.feed_hash, since, area, collections);
  const Duration lifetime = first.lifetime;
  if (!feed.net) first.until = cursor.until;
  std::vector<Task<Status>> pins;
  pins.push_back(add_widened_pin(context, session, std::move(first), feed.net ? area : wider));
  if (feed.net)
    pins.push_back(add_widened_pin(
        context, session, cursor_pin(context, cursor.feed_hash, cursor.until, area, collections), wider));
  for (const Status& pinned : co_await all(context.env, std::move(pins))) {
    if (!pinned && !pinned.is(Errc::history_gone)) co_return;
  }
  cursor.pinned = now;
  cursor.lifetime = lifetime;
}

// Looks up what became of the marked features, from the front, until a page's bytes are used.
Task<Result<std::vector<FeedEntry>>> fetch_changes(Reader& reader, const Reads& reads, Marks marks,
                                                   Timestamp until, PageRoom& room, size_t& bytes) {
  std::vector<FeedEntry> changes;
  const auto fetch = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FetchRequest::Wanted> wanted;
    wanted.reserve(count);
    for (const auto& [mark, client_id] : marks.subspan(first, count))
      wanted.push_back({{live_layer(mark.collection), mark.id}, mark.at});
    FetchRequest::Reply reply = CO_TRY(co_await reader.fetch(std::move(wanted), ReadTime::exactly(until)));
    Evaluator evaluator(reader.env());
    for (FetchRequest::Found& found : reply.found) {
      const auto& [mark, client_id] = marks[changes.size()];
      const Predicate& read = *reads.at(mark.collection);
      bool matches = false;
      CO_TRY(co_await reader.settle(
          evaluator, [&] { matches = found.row && evaluator.matches(read, found.row->feature()); }));
      FeedEntry change{mark.at, mark.collection, mark.id, client_id, FeedEntry::Kind::left};
      if (!found.row) {
        change.kind = found.unknown ? FeedEntry::Kind::removed : FeedEntry::Kind::deleted;
      } else if (matches) {
        change.kind = FeedEntry::Kind::put;
        change.client_id = found.row->feature().client_id();  // The mark may have 7 for what is now "7".
        change.feature = std::move(found.row->bytes);
        change.version = found.row->version;
      }
      bytes += sizeof change + change.client_id.size() + change.feature.size();
      changes.push_back(std::move(change));
      if (room.is_full(bytes)) co_return false;
    }
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(marks.size(), fetch));
  co_return std::move(changes);
}

// A shard that has only a stub marks a feature that may never have matched. Its home knows: whatever keeps
// the history of the areas keeps each version that touches them, there too. Gives the places of such changes.
Task<Result<std::set<size_t>>> find_passers_by(Reader& reader, const Reads& reads, const Feed& feed,
                                               const std::vector<GridBox>& areas,
                                               std::span<const FeedEntry> changes) {
  std::vector<size_t> gone;
  for (size_t i = 0; i < changes.size(); ++i) {
    const Predicate& read = *reads.at(changes[i].collection);
    if (changes[i].kind != FeedEntry::Kind::put &&
        (read.area() != kEverywhere || !read.query().filter.empty()))
      gone.push_back(i);
  }
  const auto before = [&](size_t i) { return feed.net ? feed.since : changes[i].commit - 1ns; };
  std::set<size_t> passers;
  std::optional<size_t> first_unknown;
  const auto check = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(gone).subspan(first, count);
    std::vector<FetchRequest::Wanted> wanted;
    for (const size_t i : batch)
      wanted.push_back({{live_layer(changes[i].collection), changes[i].id}, before(i)});
    const FetchRequest::Reply reply =
        CO_TRY(co_await reader.fetch(std::move(wanted), ReadTime::exactly(changes.back().commit)));
    Evaluator evaluator(reader.env());
    for (size_t i = 0; i < count; ++i) {
      const FetchRequest::Found& was = reply.found[i];
      if (was.unknown && !first_unknown) first_unknown = batch[i];
      bool matched = false;
      if (was.row) {
        CO_TRY(co_await reader.settle(evaluator, [&] {
          matched = evaluator.matches(*reads.at(changes[batch[i]].collection), was.row->feature());
        }));
      }
      if (!matched) passers.insert(batch[i]);
    }
    co_return true;
  };
  const Status checked = co_await reader.in_batches(gone.size(), check);
  if (!checked.is(Errc::history_gone) || enforced("feed-removal-history")) CO_TRY(checked);
  // After the look-ups, since the marks may be much older.
  if (first_unknown && enforced("feed-removal-history")) {
    CO_TRY(co_await reader.while_wanted(vouch_for(reader.context(), feed, areas, before(*first_unknown),
                                                  before(gone.back()), reader.deadline())));
  }
  co_return passers;
}

}  // namespace

Task<Result<FeedPage>> read_feed(const Context& context, Session& session, Feed feed) {
  const StageTimer timer(context.env, session.trace.reading);
  Reader reader(context, context.deadline() - session.spent, &session);
  Reads reads;
  std::vector<GridBox> areas;
  Meter meter(context.env);
  for (Query& query : feed.queries) {
    co_await meter.pace();
    const auto read = std::make_shared<const Predicate>(CO_TRY(co_await reader.compile(query)));
    for (const CollectionId collection : collections_of(query, feed.alike)) reads[collection] = read;
    if (std::ranges::count(areas, read->area()) == 0) areas.push_back(read->area());
    query = read->query();
  }
  reader.allow_time_for(areas);
  const Instant deadline = reader.deadline();
  context.clock.observe(session.token.value_or(kNever));
  if (feed.from_now) {
    const Timestamp now = CO_TRY(co_await reader.fresh_time(areas));
    if (enforced("feed-start-lock"))
      CO_TRY(co_await reader.while_wanted(vouch_for(context, feed, areas, now, now, deadline)));
    advance(session, now);
    co_return FeedPage{.up_to = now};
  }
  FeedCursor cursor = CO_TRY(co_await starting_point(context, feed));

  PageRoom room(context, session);
  if (room.is_full(feed.limit * kBytesPerChange))
    feed.limit = std::min<size_t>(feed.limit, room.left(0) / kBytesPerChange);
  Recent<ChangeRun>::Kept run;
  const auto mark_until = [&](ReadTime end) -> Task<Status> {
    cursor.until = end.at;
    run = CO_TRY(
        co_await reader.while_wanted(find_marks(context, feed, cursor, areas, deadline, end.is_a_guess)));
    co_return Done{};
  };
  CO_TRY(co_await (feed.cursor.empty() && !feed.until ? reader.at_a_fresh_time(areas, mark_until)
                                                      : mark_until(ReadTime::exactly(cursor.until))));
  const Marks marks = rest_of(*run, cursor.from);
  const Marks first = marks.first(std::min<size_t>(marks.size(), feed.limit));
  const auto fill = [&](size_t& bytes) {
    return fetch_changes(reader, reads, first, cursor.until, room, bytes);
  };
  FeedPage page{.changes = CO_TRY(co_await room.fill(deadline, fill)), .up_to = cursor.until};
  // A version that its home lacks was outside the feed only if the areas still have their history. The marks
  // are older than the look-ups, and may be much older.
  if (const auto lacking = std::ranges::find(page.changes, FeedEntry::Kind::removed, &FeedEntry::kind);
      lacking != page.changes.end() && enforced("feed-removal-history")) {
    const Timestamp since = feed.net ? cursor.until : lacking->commit,
                    until = feed.net ? cursor.until : page.changes.back().commit;
    CO_TRY(co_await reader.while_wanted(vouch_for(context, feed, areas, since, until, deadline)));
  }
  if (!feed.net) CO_TRY(co_await add_authors(context, page, areas, !session.user.empty(), deadline));
  if (!feed.net) CO_TRY(co_await add_ties(reader, page, cursor.until));
  advance(session, cursor.until);
  const std::set<size_t> passers = CO_TRY(co_await find_passers_by(reader, reads, feed, areas, page.changes));
  const bool was_cut = !feed.cursor.empty() && !cursor.between_commits;
  const Timestamp first_commit = cursor.from.at;
  const auto without_passers = [&] {
    std::vector<FeedEntry> all = std::exchange(page.changes, {});
    for (size_t i = 0; i < all.size(); ++i) {
      if (!passers.contains(i)) page.changes.push_back(std::move(all[i]));
    }
    // What was left of a cut commit may be passers-by, whose marks depend on how the shards lie by now.
    if (was_cut && (page.changes.empty() || page.changes[0].commit != first_commit))
      page.continued = first_commit;
    return std::move(page);
  };
  if (page.changes.size() == marks.size()) co_return without_passers();

  // Only a commit that fills a page by itself is cut.
  const Timestamp unfinished = marks[page.changes.size()].first.at;
  cursor.between_commits = page.changes.front().commit != unfinished;
  if (cursor.between_commits) {
    std::erase_if(page.changes, [&](const FeedEntry& change) { return change.commit == unfinished; });
  }
  cursor.from = marks[page.changes.size()].first;
  page.up_to = feed.net ? feed.since : unfinished - 1ns;
  co_await renew_pins(context, session, feed, reads, areas, cursor);
  page.next = sign(context, cursor);
  co_return without_passers();
}

}  // namespace varde
