// The sums of synced areas. They take the steps of leader_reads.cc.
#include "shard/leader/leader.h"
#include "shard/read/tally.h"
#include "shard/state/known_conversions.h"

namespace varde {

Task<Result<SumsRequest::Reply>> Leader::serve(const SumsRequest& request) {
  if (!knows_conversions(catalog_.view(), request.query))
    co_return co_await hear_of_collections(env_, catalog_);
  const Predicate read = CO_TRY(co_await compiler_.compile(request.query));
  const uint64_t edition = kept_sums_.edition();
  AreaSum sum = CO_TRY(co_await sum_up(request, read, env_.now()));
  SumsRequest::Reply reply{.sketch = std::move(sum.sketch), .end = sum.keys.end};
  for (const auto& [id, version] : sum.unsure) reply.unsure.push_back(id);

  Evaluator evaluator(env_, SIZE_MAX);
  for (Walk walk(read.area(), {request.key}, reply.end); request.since < sum.at;) {
    CO_TRY(check_sum(read, sum.at, edition));
    if (news_slice(state_.store(), request, read, walk, evaluator, reply)) break;
    CO_TRY(co_await next_slice(request.key, evaluator));
  }
  if (reply.too_much) co_return SumsRequest::Reply{.too_much = true, .end = request.end};
  demand_.note_read(request.key, reply.news.size());
  co_return reply;
}

Status Leader::check_sum(const Predicate& read, Timestamp at, uint64_t edition) {
  if (kept_sums_.edition() != edition) return Error{Errc::moved, "it split or merged"};
  return check_history(at, read.area(), live_layer(read.query().collection));
}

Task<Result<AreaSum>> Leader::sum_up(const SumsRequest& request, const Predicate& read,
                                     std::optional<Instant> asked) {
  CO_TRY(tenure_.owns(request.key));
  const CollectionId collection = request.query.collection;
  const Region map = Region::of(live_layer(collection), read);
  const Blocks writes_map(map);
  if (request.time.is_a_guess)
    CO_TRY(co_await check_guess(request.key, request.time.at, writes_map, request.witness));
  const Timestamp at = take_time(request.time);
  concurrency_.lock(map, at);
  CO_TRY(co_await admit(request.key, at, writes_map, [&](PatientRead& reads) {
    return state_.fold_some(collection, read.area(), reads);
  }));

  const uint64_t edition = kept_sums_.edition();
  const auto find_usable = [&] {
    std::optional<AreaSum> kept = kept_sums_.find(request);
    if (kept && !check_sum(read, kept->at, edition)) kept.reset();
    return kept;
  };
  std::optional<AreaSum> sum;
  while (!(sum = find_usable())) {
    const std::optional<Future<Done>> end = kept_sums_.end_of_pass_before(request, env_);
    if (!end) break;
    co_await *end;
    CO_TRY(tenure_.owns(request.key));
    CO_TRY(check_sum(read, at, edition));
  }
  std::shared_ptr<KeptSums::Pass> own_pass;
  if (sum) {
    const Timestamp from = std::exchange(sum->at, at);
    Evaluator evaluator(env_, SIZE_MAX);
    for (Walk walk(read.area(), {sum->keys.begin}, sum->keys.end);;) {
      CO_TRY(check_sum(read, at, edition));
      if (resum_slice(state_.store(), read, from, walk, evaluator, *sum)) break;
      CO_TRY(co_await next_slice(request.key, evaluator));
      if (!check_sum(read, from, edition)) co_return Error{Errc::moved, "its history has just expired"};
    }
  } else {
    own_pass = kept_sums_.begin_pass(request);
    sum = CO_TRY(co_await sum_afresh(request, read, at));
  }
  if (kept_sums_.edition() == edition) kept_sums_.keep(request, *sum, asked);
  co_return *std::move(sum);
}

Task<Result<AreaSum>> Leader::sum_afresh(const SumsRequest& request, const Predicate& read, Timestamp at) {
  constexpr size_t kRowsToFetchAhead = 8192;
  const uint64_t edition = kept_sums_.edition();
  const SearchRequest count{.key = request.key, .query = request.query, .compact = true, .tally = true};
  SearchReply counted{.at = at, .end = std::min(ledger().keys.end, request.end)};
  AreaSum sum{.at = at, .sketch = Sketch::of_width(request.width)};
  const Sought anything;
  Tally::Marks marks;
  Tally tally(count, read, counted, anything, &marks);
  Evaluator evaluator(env_, kRowsToFetchAhead);
  while (true) {
    CO_TRY(check_sum(read, at, edition));
    const bool ended = tally.step(state_, evaluator, counted);
    for (const FeatureMark& mark : marks.sure) sum.sketch.add(mark);
    marks.sure.clear();
    if (ended) break;
    if (evaluator.missed() || !kept_sums_.holds_up_a_crowd(request)) {
      CO_TRY(co_await next_slice(request.key, evaluator));
      continue;
    }
    // A slice in every turn. A busy host has little idle time, and that crowd fills other hosts' windows.
    co_await sleep(env_, 0ns);
    evaluator.meter().restart();
    CO_TRY(tenure_.owns(request.key));
  }
  sum.keys = {request.key, counted.end};
  sum.unsure = {marks.unsure.begin(), marks.unsure.end()};
  co_return sum;
}

// Before the history that they need for it expires.
void Leader::renew_sums() {
  if (env_.now() < next_renewal_of_sums_ || renewing_sums_ || !tenure_.serving()) return;
  const Duration period = catalog_.view().settings.recent_window / 4;
  next_renewal_of_sums_ = env_.now() + period;
  std::vector<SumsRequest> due = kept_sums_.due(clock_.now() - period, env_.now());
  if (!due.empty()) tenure_.spawn(renew_sums(std::move(due)));
}

Task<> Leader::renew_sums(std::vector<SumsRequest> requests) {
  renewing_sums_ = true;
  try {
    for (SumsRequest& request : requests) {
      co_await give_way(env_);
      request.time = {ReadTime::Mode::current};
      const Result<Predicate> read = co_await compiler_.compile(request.query);
      if (read && kept_sums_.find(request)) std::ignore = co_await sum_up(request, *read, std::nullopt);
    }
  } catch (const Damaged& damage) {
    report_damage(damage);
  }
  renewing_sums_ = false;
}

}  // namespace varde
