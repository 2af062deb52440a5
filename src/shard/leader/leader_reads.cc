// Reads. Each one picks its time, leaves a lock, waits for the writes that may land beneath it, and checks
// that the history is there. Whatever commits after that is above its time.
#include "base/finally.h"
#include "base/rules.h"
#include "shard/leader/leader.h"
#include "shard/overview/holdings.h"
#include "shard/overview/remnants.h"
#include "shard/read/scans.h"
#include "shard/read/staleness.h"
#include "shard/state/history.h"
#include "shard/state/known_conversions.h"

namespace varde {
namespace {

constexpr Duration kReadPatience = 1s;   // Then the router looks for another leader, or asks again.
constexpr size_t kFetchBytes = 1 << 20;  // The row that passes this is a reply's last.
constexpr size_t kFetchAhead = 32;
// A review ends early after both. One that was only held up has few slices, and so earns no time.
constexpr Duration kPartOfAReview = 1s;
constexpr int kSlicesInAPart = 2;

Error history_gone() {
  return {Errc::history_gone, "the versions of that time are no longer kept for this area"};
}

Task<Status> give_up(std::string why) { co_return Error{Errc::outcome_unknown, std::move(why)}; }

constexpr auto kNothingToFold = [](PatientRead& /*reads*/) { return true; };

// The newest time up to `at` at which no pending part can write in the region, if none of those can have been
// acknowledged, and otherwise `at`. A part that is alone is applied here before anybody hears its outcome.
Timestamp beneath_unacknowledged(const Concurrency& concurrency, const Region& region, Timestamp at) {
  Timestamp clear = at;
  const auto step_down = [&](const Pending& part) {
    clear = std::min(clear, part.window.earliest - 1ns);
    return !part.alone();
  };
  return concurrency.pending().first(Blocks(region, step_down)) == nullptr ? clear : at;
}

}  // namespace

Soon<Result<Timestamp>> Leader::choose_time(Key key, ReadTime time, const Blocks& blocks,
                                            const std::optional<Witness>& witness) {
  if (time.mode == ReadTime::Mode::exact || time.mode == ReadTime::Mode::current) return take_time(time);
  return confirm_time(key, time, blocks, witness);
}

Timestamp Leader::take_time(ReadTime time) {
  clock_.observe(time.at);
  return time.mode == ReadTime::Mode::exact ? time.at : clock_.now();
}

Task<Result<Timestamp>> Leader::confirm_time(Key key, ReadTime time, Blocks blocks,
                                             std::optional<Witness> witness) {
  if (time.mode == ReadTime::Mode::fresh || time.mode == ReadTime::Mode::peek) {
    // A prepared part may have been acknowledged at any time in its window, so its outcome is needed.
    const uint64_t known = concurrency_.last_serial();
    const bool fresh = time.mode == ReadTime::Mode::fresh;
    const bool confirmed = witness && group_.confirmed_by(*witness);
    if (fresh && !confirmed && enforced("confirm-leadership")) CO_TRY(co_await tenure_.confirm());
    const auto earlier = [&](const Pending& pending) {
      return pending.serial <= known && !(fresh && pending.alone()) && enforced("fresh-reads-wait") &&
             (!blocks.test || (*blocks.test)(pending));
    };
    CO_TRY(co_await admit(key, kForever, Blocks(blocks.place, earlier), kNothingToFold));
    if (!fresh) co_return kLatest;
  }
  if (time.mode == ReadTime::Mode::current) CO_TRY(co_await tenure_.confirm());
  co_return take_time(time);
}

Task<Status> Leader::check_guess(Key key, Timestamp at, Blocks blocks, std::optional<Witness> witness) {
  CO_TRY(co_await choose_time(key, {ReadTime::Mode::fresh}, blocks, witness));
  if (ledger().newest > at && enforced("fresh-guess")) co_return Error{Errc::stale};
  co_return Done{};
}

// A read that asks to go ahead.
struct Leader::Entrant {
  Key key;
  Timestamp at;
  Blocks blocks;
  Fold fold;
  std::optional<Instant> deadline;     // From when it was first hindered.
  std::unique_ptr<PatientRead> reads;  // From when it first met something unfolded.
};

// Waits until a read at `at` can go ahead. kForever waits for the blocking parts whatever their windows.
Soon<Status> Leader::admit(Key key, Timestamp at, const Blocks& blocks, Fold fold) {
  TRY(tenure_.owns(key));
  Entrant read{key, at, blocks, fold};
  if (std::optional<Task<Status>> wait = hindrance(read))
    return admit_after(*std::move(wait), std::move(read));
  return Done{};
}

Task<Status> Leader::admit_after(Task<Status> wait, Entrant read) {
  for (std::optional next = std::move(wait); next; next = hindrance(read)) CO_TRY(co_await *next);
  co_return Done{};
}

// What the read must wait for before it asks again, if anything.
std::optional<Task<Status>> Leader::hindrance(Entrant& read) {
  const Pending* blocker = concurrency_.blocker(read.at, read.blocks);
  const bool covered = read.at >= kLatest || tenure_.under_ceiling(read.at);
  const bool clear = blocker == nullptr && covered;
  if (clear && !state_.folding()) return std::nullopt;
  if (clear && !read.reads) read.reads = std::make_unique<PatientRead>(env_);
  if (clear && read.fold(*read.reads)) return std::nullopt;
  if (!read.deadline) read.deadline = env_.now() + kReadPatience;
  if (clear && env_.now() >= *read.deadline + kFoldPatience - kReadPatience) return give_up(kStillFolding);
  if (clear) return tenure_.pause(read.key, *read.reads);
  if (env_.now() < read.deadline)
    return tenure_.wait(read.key, covered ? outcome_of(*blocker) : kProgress, *read.deadline);
  return give_up(covered ? describe(*blocker) : "a majority of its replicas does not answer");
}

Task<Status> Leader::next_slice(Key key, Evaluator& evaluator) {
  CO_TRY(co_await evaluator.wait());
  co_return tenure_.owns(key);
}

// Without an area, any pin over that time will do, so the caller must learn otherwise what it has not kept.
Status Leader::check_history(Timestamp at, std::optional<GridBox> area, std::optional<Layer> only) {
  const CatalogView& view = catalog_.view();
  if (behind_clean_up(view, state_, at)) {
    tenure_.spawn([](Catalog& catalog, Instant deadline) -> Task<> {
      std::ignore = co_await catalog.refresh(deadline);
    }(catalog_, env_.now() + kReadPatience));
    return Error{Errc::moved, "its leader has yet to hear from the catalogue"};
  }
  const GridBox wanted = area.value_or(box_of(off_map_key(0)));  // Every pin covers that.
  if (!history_kept(view, ledger(), at, wanted, only)) return history_gone();
  return Done{};
}

Status Leader::check_history_of(WorkspaceId space, Timestamp at) {
  return check_history(at,
                       is_pinned_for(catalog_.view(), space, at) ? std::nullopt : std::optional(kEverywhere));
}

Status Leader::check_open(WorkspaceId space) const {
  if (space != kLiveMap && state_.has_landed(space))
    return Error{Errc::not_found, "the workspace has been committed"};
  return Done{};
}

Task<Result<SearchReply>> Leader::serve(const SearchRequest& request) {
  if (!knows_conversions(catalog_.view(), request)) co_return co_await hear_of_collections(env_, catalog_);
  std::optional<Predicate> compiled;
  const Predicate& read = *CO_TRY(co_await compiler_.predicate_of(request, compiled));
  if (request.bulky) co_await give_way(env_);
  CO_TRY(tenure_.owns(request.key));
  const CollectionId collection = request.query.collection;
  const Region map = Region::of({kLiveMap, request.kind, collection}, read);
  const Blocks writes_map(map);

  Timestamp at{};
  if (request.overlay) {
    const WorkspaceId space = request.overlay->space;
    const Timestamp base = request.overlay->base;
    const Blocks writes_overlay(space);
    concurrency_.lock(map, base);
    CO_TRY(co_await admit(request.key, base, writes_map, kNothingToFold));
    at = CO_TRY(co_await choose_time(request.key, request.time, writes_overlay, request.witness));
    CO_TRY(co_await admit(request.key, at, writes_overlay,
                          [&](PatientRead& reads) { return state_.deliver_some(space, reads); }));
  } else {
    if (request.time.is_a_guess)
      CO_TRY(co_await check_guess(request.key, request.time.at, writes_map, request.witness));
    at = CO_TRY(co_await choose_time(request.key, request.time, writes_map, request.witness));
    // Waiting would take a round of the log. A search by distance takes its time on to other shards.
    if (request.replica != 0 && request.time.mode == ReadTime::Mode::current && !request.nearest) {
      const Timestamp clear = beneath_unacknowledged(concurrency_, map, at);
      if (clear >= std::max({request.time.at, ledger().newest, at - stalest_answer(catalog_.view())}))
        at = clear;
    }
    concurrency_.lock(map, at);
    CO_TRY(co_await admit(request.key, at, writes_map, kNothingToFold));
  }

  SearchReply reply{.at = at, .end = std::min(ledger().keys.end, request.end)};
  const auto check_in = [&](std::optional<GridBox> area) -> Status {
    if (request.overlay) {
      TRY(check_open(request.overlay->space));
      TRY(check_history(request.overlay->base, area));
    }
    return check_history(at, area,
                         Layer{request.overlay.value_or(OverlayView{}).space, request.kind, collection});
  };
  const auto check = [&]() -> Status {
    TRY(tenure_.owns(reply.end - 1));
    Status kept = check_in(read.area());
    if (!request.nearest || !kept.is(Errc::history_gone)) return kept;
    reply.gaps = true;  // Only the coordinator learns how far the search reaches.
    return check_in(std::nullopt);
  };
  CO_TRY(co_await searcher_.search(request, read, reply, check));
  demand_.note_read(request.key, reply.rows.size());
  reply.popular = count_search();
  co_return reply;
}

Task<Result<FetchRequest::Reply>> Leader::serve(const FetchRequest& request) {
  using Wanted = FetchRequest::Wanted;
  const auto owned = [&] {
    const auto here = [&](const Wanted& wanted) { return ledger().keys.contains(wanted.row.id.home); };
    return std::span(request.wanted.begin(), std::ranges::find_if_not(request.wanted, here));
  };
  const uint64_t epoch = ledger().epoch;
  const std::span<const Wanted> wanted = owned();
  const auto in_time = [&](const Pending& pending) {
    return std::ranges::any_of(wanted, [&](const Wanted& one) {
      return pending.window.earliest <= one.at.value_or(kForever) && pending.writes_in(Region::of(one.row));
    });
  };
  const Blocks writes_any(wanted, in_time);

  FetchRequest::Reply reply{
      .at = CO_TRY(co_await choose_time(request.key, request.time, writes_any, request.witness))};
  Timestamp newest = reply.at == kLatest ? kNever : reply.at;
  for (const Wanted& one : wanted) {
    const Timestamp at = one.at.value_or(reply.at);
    if (at == kLatest) continue;
    concurrency_.lock(Region::of(one.row), at);
    newest = std::max(newest, at);
  }
  clock_.observe(newest);
  CO_TRY(co_await admit(request.key, newest, writes_any, kNothingToFold));

  if (searcher_.turn_is_full()) CO_TRY(co_await tenure_.pause(request.key));
  size_t bytes = 0;
  reply.found.reserve(wanted.size());
  Evaluator evaluator(env_, SIZE_MAX);
  for (PatientRead fold_reads(env_); reply.found.size() < wanted.size();) {
    const auto rest = wanted.subspan(reply.found.size());
    const Wanted& one = rest.front();
    if (evaluator.meter().spent()) CO_TRY(co_await next_slice(request.key, evaluator));
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
    const Timestamp at = one.at.value_or(reply.at);
    CO_TRY(check_open(one.row.layer.space));
    if (at != kLatest) CO_TRY(check_history(at, std::nullopt, one.row.layer));
    if (!state_.try_to_fold(one.row, fold_reads)) {
      CO_TRY(co_await tenure_.pause(request.key, fold_reads));
      continue;
    }
    std::optional<Version> version;
    const auto find = [&] {
      version = state_.store().find(one.row.layer, one.row.id, at);
      // The next few are likely on the disk too, which can fetch them side by side.
      for (const Wanted& next :
           rest.subspan(1, evaluator.missed() ? std::min(kFetchAhead, rest.size() - 1) : 0))
        std::ignore = state_.store().find(next.row.layer, next.row.id, next.at.value_or(reply.at));
    };
    if (!evaluator.attempt(state_.store(), find)) {
      CO_TRY(co_await next_slice(request.key, evaluator));
      continue;
    }
    if (version && request.max_row_bytes != 0 && version->feature.bytes().size() > request.max_row_bytes) {
      reply.withheld = version->feature.bytes().size();
      break;
    }
    evaluator.advance();
    fold_reads.advance();
    FetchRequest::Found& found = reply.found.emplace_back();
    if (version && version->feature.is_stub()) {
      found.unknown = true;  // A merge has brought it home after the whole version was cleaned away.
    } else if (version) {
      found.row = Row{Bytes(version->feature.bytes()), version->begin};
      bytes += found.row->bytes.size();
    } else {
      found.unknown = may_lack(catalog_.view(), state_, at, one.row);
    }
    if (bytes > kFetchBytes) break;
  }
  if (reply.at != kLatest) demand_.note_read(request.key, bytes);
  searcher_.count(bytes);
  co_return reply;
}

Task<Result<StampRequest::Reply>> Leader::serve(const StampRequest& request) {
  if (request.settle) {
    clock_.observe(*request.settle);
    concurrency_.lock_all(*request.settle);
    // Only beneath the ceiling does the lock bind the next leader.
    CO_TRY(co_await admit(request.key, *request.settle, Blocks::nothing(), kNothingToFold));
    co_return StampRequest::Reply{*request.settle, ledger().keys.end};
  }
  const Blocks near(request.area);
  const Timestamp at =
      CO_TRY(co_await choose_time(request.key, {ReadTime::Mode::fresh}, near, request.witness));
  co_return StampRequest::Reply{at, ledger().keys.end};
}

Task<Result<ReviewRequest::Reply>> Leader::serve(const ReviewRequest& request) {
  const uint64_t epoch = ledger().epoch;
  const Timestamp newest = std::max(request.up_to, request.overlay_at);
  clock_.observe(newest);
  concurrency_.lock_all(request.up_to);
  const auto any = [](const Pending& /*pending*/) { return true; };
  const auto fold = [&](PatientRead& reads) {
    if (!request.search) return state_.fold_some_around(request.space, reads);
    return state_.deliver_some(request.space, reads) &&
           state_.fold_some(request.search->collection, Predicate::area_of(*request.search), reads);
  };
  CO_TRY(co_await admit(request.key, newest, any, fold));

  if (!knows_conversions(catalog_.view(), state_.store(), request.space) ||
      (request.search && !knows_conversions(catalog_.view(), *request.search)))
    co_return co_await hear_of_collections(env_, catalog_);
  Evaluator evaluator(env_, SIZE_MAX);
  Review review(concurrency_.tools(evaluator), ledger().keys, request);
  if (request.from && request.from->keys == ledger().keys && request.from->epoch == epoch)
    review.go_on_from(*request.from);
  const Instant ends = env_.now() + kPartOfAReview;
  for (int slices = 0;;) {
    CO_TRY(co_await next_slice(request.key, evaluator));
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
    CO_TRY(check_open(request.space));
    for (const Timestamp at : {request.since, request.up_to, request.overlay_at}) {
      CO_TRY(check_history_of(request.space, at));
    }
    const uint64_t examined = review.examined();
    if (review.step()) co_return std::move(review).reply();
    slices += review.examined() > examined ? 1 : 0;
    if (!request.in_parts || slices < kSlicesInAPart || env_.now() < ends) continue;
    ReviewPlace next = review.place();
    next.epoch = epoch;
    ReviewRequest::Reply part = std::move(review).reply();
    part.next = next;
    co_return part;
  }
}

Task<Result<DependenciesRequest::Reply>> Leader::serve(const DependenciesRequest& request) {
  const uint64_t epoch = ledger().epoch;
  clock_.observe(request.at);
  const Blocks writes_overlay(request.space);
  CO_TRY(co_await admit(request.key, request.at, writes_overlay,
                        [&](PatientRead& reads) { return state_.deliver_some(request.space, reads); }));
  for (Evaluator evaluator(env_, SIZE_MAX, SIZE_MAX);;) {
    CO_TRY(check_history_of(request.space, request.at));
    DependenciesRequest::Reply reply{.end = ledger().keys.end};
    const auto list = [&] {
      for (const auto& [layer, info] : Overlay(state_.store(), request.space).layers()) {
        if (layer.kind != Layer::Kind::dependencies && layer.kind != Layer::Kind::lookups) continue;
        state_.store().scan(layer, kEverywhere, Lifetimes::visible_at(request.at), {},
                            [&](const Version& note) {
                              if (ledger().keys.contains(note.feature.id().home))
                                reply.notes.emplace_back(layer, note.feature.bytes());
                              return true;
                            });
      }
    };
    if (evaluator.attempt(state_.store(), list)) co_return reply;
    CO_TRY(co_await next_slice(request.key, evaluator));
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
  }
}

Task<Result<ChangesRequest::Reply>> Leader::serve(const ChangesRequest& request) {
  if (request.guessed_for) {
    CO_TRY(co_await check_guess(request.key, request.until, Blocks(*request.guessed_for), request.witness));
    clock_.observe(request.until);
  }
  const uint64_t epoch = ledger().epoch;
  const Key end = ledger().keys.end;
  FirstMarks marks(request.limit);
  Evaluator evaluator(env_, SIZE_MAX);
  for (const Query& query : request.queries) {
    if (!knows_conversions(catalog_.view(), query)) co_return co_await hear_of_collections(env_, catalog_);
    const Predicate read = CO_TRY(co_await compiler_.compile(query));
    for (const CollectionId collection : collections_of(query, request.alike)) {
      if (evaluator.meter().spent()) CO_TRY(co_await evaluator.wait());
      CO_TRY(tenure_.owns(request.key));
      const Region map = Region::of(live_layer(collection), read);
      const Blocks writes_map(map);
      const auto fold = [&](PatientRead& reads) { return state_.fold_some(collection, read.area(), reads); };
      concurrency_.lock(map, request.until);
      CO_TRY(co_await admit(request.key, request.until, writes_map, fold));
      for (Walk walk(read.area());;) {
        if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
        for (const Timestamp at : {request.since, request.until})
          CO_TRY(check_history(at, read.area(), live_layer(collection)));
        if (!request.net && !history_kept(catalog_.view(), ledger(), request.since, read.area(),
                                          live_layer(collection), request.until))
          co_return history_gone();
        if (changes_slice(state_.store(), request, collection, read, walk, evaluator, marks)) break;
        CO_TRY(co_await next_slice(request.key, evaluator));
      }
    }
  }
  co_return ChangesRequest::Reply{std::move(marks).sorted(), end};
}

Task<Result<AuthorsRequest::Reply>> Leader::serve(const AuthorsRequest& request) {
  const Lifetimes span{.begun_after = std::max(*request.commits.begin(), kNever + 1ns) - 1ns,
                       .begun_by = *request.commits.rbegin()};
  const Blocks may_be_one(Region{kAuthorsLayer, kEverywhere});
  clock_.observe(span.begun_by);
  CO_TRY(co_await admit(request.key, span.begun_by, may_be_one, kNothingToFold));
  AuthorsRequest::Reply reply{.end = ledger().keys.end};
  const auto list = [&] {
    for (const GridBox& area : request.areas) {
      state_.store().scan(kAuthorsLayer, area, span, {}, [&](const Version& note) {
        if (request.commits.contains(note.begin)) reply.authors.emplace(note.begin, note.feature.payload());
        return true;
      });
    }
  };
  const uint64_t epoch = ledger().epoch;
  for (Evaluator evaluator(env_); !evaluator.attempt(state_.store(), list);) {
    CO_TRY(co_await next_slice(request.key, evaluator));
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
  }
  co_return reply;
}

Task<Result<SummaryRequest::Reply>> Leader::serve(const SummaryRequest& request) {
  const auto& layers = state_.store().layers();
  const auto layer = layers.find(live_layer(request.collection));
  const Totals totals = layer != layers.end() ? totals_of(ledger().keys, layer->second) : Totals{};
  co_return SummaryRequest::Reply{totals.features, totals.bounds, ledger().keys.end};
}

// No transaction rests on the answer, so it leaves no lock.
Task<Result<SurveyRequest::Reply>> Leader::serve(const SurveyRequest& request) {
  const CollectionId collection = request.collection;
  const Blocks writes_map(Region{live_layer(collection), kEverywhere});
  const WorkspaceId space = request.overlay ? request.overlay->space : kLiveMap;
  const Surveyor::View view = view_to_survey(collection, request.overlay, request.at);
  if (request.overlay) {
    const Blocks writes_overlay(space);
    clock_.observe(std::max(view.base.at, request.at));
    CO_TRY(co_await admit(request.key, view.base.at, writes_map, kNothingToFold));
    CO_TRY(co_await admit(request.key, request.at, writes_overlay,
                          [&](PatientRead& reads) { return state_.deliver_some(space, reads); }));
  } else if (request.at != kNever) {
    CO_TRY(co_await admit(request.key, request.at, writes_map, kNothingToFold));
  } else {
    CO_TRY(co_await choose_time(request.key, {ReadTime::Mode::fresh}, writes_map));
  }

  const Instant deadline = env_.now() + kReadPatience;
  while (surveying_) {
    if (!co_await surveyed_.wait_until(deadline))
      co_return Error{Errc::moved, "it is still reading its files for a schema"};
  }
  surveying_ = true;
  const Finally leave([&] {
    surveying_ = false;
    surveyed_.notify();
  });
  const auto fold = [&](PatientRead& reads) { return state_.fold_some(collection, kEverywhere, reads); };
  CO_TRY(co_await admit(request.key, kLatest, Blocks::nothing(), fold));
  if (request.overlay) {
    CO_TRY(check_open(space));
    // Where the base is not pinned, the workspace cannot read what has changed either.
    for (const Timestamp at : {view.base.at, request.at}) CO_TRY(check_history_of(space, at));
  }
  const Key end = ledger().keys.end;
  co_return SurveyRequest::Reply{CO_TRY(co_await surveyor_.survey(state_.store(), view)), end};
}

}  // namespace varde
