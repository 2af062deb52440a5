#include "shard/read/searcher.h"

#include "shard/read/nearest.h"
#include "shard/read/scans.h"
#include "shard/read/tally.h"
#include "store/index/indexes.h"

namespace varde {
namespace {

class ByPosition {
 public:
  ByPosition(const SearchRequest& request, const Predicate& read, const SearchReply& reply,
             const Sought& sought)
      : request_(request),
        read_(read),
        sought_(sought),
        walk_(read.area(), {request.key, request.first_id}, reply.end) {}

  bool step(const ShardState& state, Evaluator& evaluator, SearchReply& reply) {
    return search_slice(state, request_, read_, sought_, walk_, evaluator, reply);
  }

 private:
  const SearchRequest& request_;
  const Predicate& read_;
  const Sought& sought_;
  Walk walk_;
};

Task<Status> refusal(Error error) { co_return error; }

}  // namespace

bool Searcher::turn_is_full() {
  constexpr size_t kMostBytesInATurn = 8 << 20;
  if (const Instant turn = env_.turn_began(); std::exchange(counted_turn_, turn) != turn) turn_bytes_ = 0;
  return turn_bytes_ > kMostBytesInATurn;
}

template <class Work, class... More>
Task<Status> Searcher::in_steps(const SearchRequest& request, const Predicate& read, SearchReply& reply,
                                FunctionRef<Status()> check, More... more) {
  if (turn_is_full()) {
    co_await give_way(env_);
    CO_TRY(check());
  }
  Evaluator evaluator(env_, 2 * request.limit, std::max(request.widest(), PatientRead::kUsualBytes));
  const Sought sought = Indexes(state_.store()).sought_by(request.query.collection, read.filter());
  for (Work work(request, read, reply, sought, more...);;) {
    CO_TRY(check());
    if (work.step(state_, evaluator, reply)) break;
    CO_TRY(co_await evaluator.wait());
    if constexpr (requires { work.prepare(env_); }) co_await work.prepare(env_);
  }
  count(reply.rows.size());
  co_return Done{};
}

Task<Status> Searcher::search(const SearchRequest& request, const Predicate& read, SearchReply& reply,
                              FunctionRef<Status()> check) {
  if (request.nearest) {
    const Result<Chart> chart = Chart::of(request.nearest->near.storage);
    return chart ? in_steps<Nearest>(request, read, reply, check, *chart) : refusal(chart.error());
  }
  return request.tally ? in_steps<Tally>(request, read, reply, check, &paused_sweeps_)
                       : in_steps<ByPosition>(request, read, reply, check);
}

}  // namespace varde
