#include "shard/searcher.h"

#include "shard/scans.h"

namespace varde {

bool Searcher::turn_is_full() {
  constexpr size_t kMostBytesInATurn = 8 << 20;
  if (const Instant turn = env_.turn_began(); std::exchange(counted_turn_, turn) != turn) turn_bytes_ = 0;
  return turn_bytes_ > kMostBytesInATurn;
}

Task<Status> Searcher::search(const SearchRequest& request, const Predicate& read, SearchReply& reply,
                              FunctionRef<Status()> check) {
  if (turn_is_full()) co_await give_way(env_);
  Judge judge(env_, 2 * request.limit);
  for (Walk walk(read.area(), {request.key, request.first_id}, reply.end);;) {
    CO_TRY(check());
    if (search_slice(state_, request, read, walk, judge, reply)) break;
    CO_TRY(co_await judge.wait());
  }
  count(reply.rows.size());
  co_return Done{};
}

}  // namespace varde
