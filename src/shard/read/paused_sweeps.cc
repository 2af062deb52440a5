#include "shard/read/paused_sweeps.h"

namespace varde {
namespace {

constexpr Duration kKept = 10s;  // Longer than a request has. A sweep keeps its files and memtables alive.

Bytes name_of(const SearchRequest& request, const SearchReply& reply) {
  return encode(SearchRequest{.key = request.key,
                              .first_id = request.first_id,
                              .end = reply.end,
                              .kind = request.kind,
                              .query = request.query,
                              .time = ReadTime::exactly(reply.at),
                              .overlay = request.overlay});
}

}  // namespace

void PausedSweeps::pause(const SearchRequest& request, SearchReply& reply, Sweep sweep) {
  SearchReply counted = std::exchange(reply, {.at = reply.at, .end = reply.end});
  reply.more = true;
  reply.last = {request.key, request.first_id};
  paused_.emplace(name_of(request, reply), Paused{std::move(sweep), std::move(counted), env_.now() + kKept});
  if (tasks_.size() == 0) tasks_.spawn(drop_forsaken());
}

std::optional<Sweep> PausedSweeps::resume(const SearchRequest& request, SearchReply& reply) {
  if (paused_.empty()) return std::nullopt;
  auto found = paused_.extract(name_of(request, reply));
  if (!found) return std::nullopt;
  reply = std::move(found.mapped().counted);
  return std::move(found.mapped().sweep);
}

Task<> PausedSweeps::drop_forsaken() {
  while (!paused_.empty()) {
    co_await sleep(env_, kKept / 4);
    std::erase_if(paused_, [&](const auto& entry) { return entry.second.until < env_.now(); });
  }
}

}  // namespace varde
