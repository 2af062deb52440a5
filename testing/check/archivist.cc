#include "check/archivist.h"

#include "check/draw.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

Task<> read_at(User& user, SearchPlan plan, Timestamp at, Duration recent_at) {
  plan.snapshot = at;
  plan.recent_at = recent_at;
  if (const auto evidence = co_await user.search(plan))
    user.recorder().history.reads.push_back(evidence->read);
}

Task<> start_a_feed(User& user, Query query) {
  std::string target = changes_target(query, kNever, 1);
  target.replace(target.rfind('=') + 1, std::string::npos, "now");
  const Reply reply = co_await user.ask(get(target), {200});
  if (reply.status == 200)
    user.recorder().history.feed_starts.push_back(
        {reply.call, query, parse_stamp(reply.document.up_to).value_or(kNever)});
}

// Mostly one of the last few.
size_t draw_index(Random& random, size_t size) {
  return size - 1 - random.below(random.chance(0.6) ? std::min<size_t>(size, 10) : size);
}

}  // namespace

Task<> read_a_pin(User& user, Duration span) {
  Random& random = user.random();
  Recorder& recorder = user.recorder();
  const Area map = whole_map(recorder.options);
  const std::optional<Area> area =
      random.chance(0.5) ? draw_area(random, map, 32) : everywhere(recorder.options);
  const HttpRequest request =
      post("/snapshots", area ? fmt::format(R"({{"bbox":[{}]}})", format_bbox(*area)) : "{}");
  const Reply pin =
      co_await user.ask(random.chance(0.5) ? with_retry_key(request, random.next()) : request, {201});
  if (pin.status == 0) co_return;
  const Timestamp at = pin.document.snapshot.value_or(kNever);
  recorder.history.pins.push_back({pin.call, area, at, pin.document.id});

  constexpr int kReads = 8;
  for (int reads = 0; reads < kReads && !recorder.stopping; ++reads) {
    co_await recorder.gateway.sleep(random.between(span / kReads, 3 * span / kReads / 2));
    const bool inside = random.chance(0.8);
    const SearchPlan plan = vary(user, draw_search(user, inside ? area.value_or(map) : map, {}));
    co_await read_at(user, plan, at, !area || plan.query.stays_in(*area) ? kPinned : kLongAgo);
  }
  co_await user.ask({"DELETE", "/snapshots/" + pin.document.id}, {200, 204, 404});
  co_await read_at(user, draw_search(user, map, {}), at, kLongAgo);
}

Task<> follow_changes(User& user, std::optional<Timestamp> kept_from) {
  Random& random = user.random();
  Recorder& recorder = user.recorder();
  SearchPlan plan = draw_search(user, draw_area(random, whole_map(recorder.options), 32), {});
  plan.query.fields = kAllFields;
  if (recorder.options.starts_feeds && !kept_from && !plan.query.id && random.chance(0.2))
    co_return co_await start_a_feed(user, plan.query);
  if (kept_from) {
    if (plan.query.layer == Layer::buildings) plan.query.layer = Layer::roads;
    plan.snapshot = kept_from;
    plan.recent_at = kPinned;
  }
  const std::optional<Evidence> first = co_await user.search(plan);
  if (!first || plan.query.id || !first->read.complete) co_return;

  Read copy = first->read;
  copy.of_the_past = true;
  copy.versions.clear();
  const auto claim = [&](Timestamp at) {
    if (at < copy.snapshot) user.complain("session", "the change feed went back to " + describe(at));
    copy.snapshot = at;
    recorder.history.reads.push_back(copy);
  };
  std::string next;
  for (int pages = 0; pages < 10 && !recorder.stopping; ++pages) {
    if (next.empty()) {
      co_await user.think(3);
      next = changes_target(copy.query, *copy.snapshot, plan.limit) + (random.chance(0.2) ? "&net=true" : "");
    }
    const Reply page = co_await user.ask(get(next), {200, 410});
    if (page.status == 410 && (kept_from || recorder.is_recent(first->read.call.sent, page.call)))
      user.complain("history", next + " got " + page.response.body);
    if (page.status != 200) co_return;
    bool whole = true;
    for (const FeedCommit& commit : page.document.commits) {
      for (const auto& [id, image] : commit.changes)
        image ? void(copy.answer[id] = *image) : void(copy.answer.erase(id));
      whole = commit.complete;
      if (whole) claim(commit.at);
    }
    if (whole) claim(parse_stamp(page.document.up_to).value_or(kNever));
    next = page.document.next;
  }
}

Task<> revisit(User& user) {
  Random& random = user.random();
  const History& history = user.recorder().history;
  if (history.reads.empty() || history.transactions.empty()) co_return;
  if (random.chance(0.5)) {
    const Read read = history.reads[draw_index(random, history.reads.size())];
    const bool was_recent = !read.of_the_past && !read.call.token;
    if (read.snapshot && !read.query.drawn)
      co_await read_at(user, {read.query}, *read.snapshot, was_recent ? read.call.sent : kLongAgo);
  } else if (const Timestamp at = history.transactions[draw_index(random, history.transactions.size())].at;
             at != kNever) {
    co_await read_at(user, draw_search(user, whole_map(user.recorder().options), {}),
                     at - Duration(random.below(2)), kLongAgo);
  }
}

}  // namespace varde::check
