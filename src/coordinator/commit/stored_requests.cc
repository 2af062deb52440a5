#include "coordinator/commit/stored_requests.h"

#include <ranges>

#include "base/env/meter.h"
#include "coordinator/commit/retries.h"

namespace varde {
namespace {

constexpr size_t kBatch = 500;

Change row_for(const KeyedRequest& request) {
  Change row = make_retry_record(encode(request.digest), std::nullopt, encode(request));
  row.row.layer = kStoredRequestsLayer;
  return row;
}

// The verdict on these is yet to be added to their records.
std::set<uint64_t> pending_proposals(const CatalogView& view) {
  std::set<uint64_t> pending;
  for (const auto& [name, collection] : view.collections) {
    if (collection.proposal && collection.proposal->pending()) pending.insert(collection.proposal->id);
  }
  for (const auto& [id, shelved] : view.shelved) {
    if (shelved.is_arriving()) pending.insert(shelved.collection.request);
  }
  return pending;
}

}  // namespace

StoredRequests::StoredRequests(const Context& context, Committer& committer)
    : context_(context), committer_(committer) {
  chores_.spawn(keep_storing());
}

Task<Result<std::optional<KeyedRequest>>> StoredRequests::find(KeyedRequest request, Instant deadline) {
  const CatalogView& view = context_.catalog.view();
  if (const KeyedRequest* kept = view.request_with(request.digest)) co_return std::optional(*kept);
  if (view.request_with(request.mark()) == nullptr) co_return std::nullopt;
  const std::optional<Row> row = CO_TRY(co_await find_retry_record(context_, row_for(request).row, deadline));
  if (!row) co_return std::nullopt;
  co_return std::optional(CO_TRY(decode<KeyedRequest>(row->feature().payload())));
}

Task<> StoredRequests::keep_storing() {
  while (true) {
    co_await sleep(context_.env, context_.catalog.leading() ? 1s : 5s);
    while (context_.catalog.leading() && !context_.catalog.view().restoring()) {
      std::vector<KeyedRequest> batch = next_batch();
      if (batch.empty() || !co_await store(std::move(batch))) break;
    }
  }
}

// The oldest of a kind that has too many.
std::vector<KeyedRequest> StoredRequests::next_batch() const {
  const CatalogView& view = context_.catalog.view();
  if (view.requests.size() <= kKeptKeyedRequests) return {};
  charge(Duration(30ns) * view.requests.size());
  const std::set<uint64_t> pending = pending_proposals(view);
  std::map<std::pair<bool, bool>, std::vector<const KeyedRequest*>> kinds;
  for (const auto& [digest, request] : view.requests) {
    if (!request.is_mark() && !pending.contains(request.proposal))
      kinds[{request.frequent, request.topic != 0}].push_back(&request);
  }
  for (auto& [kind, requests] : kinds) {
    if (requests.size() <= kKeptKeyedRequests) continue;
    std::ranges::nth_element(requests, requests.begin() + kBatch, {},
                             [](const KeyedRequest* one) { return std::pair(one->edition, one->digest); });
    std::vector<KeyedRequest> batch;
    for (const KeyedRequest* request : requests | std::views::take(kBatch)) batch.push_back(*request);
    return batch;
  }
  return {};
}

Task<Status> StoredRequests::store(std::vector<KeyedRequest> batch) {
  const Instant deadline = context_.deadline();
  // An earlier round may have stored some.
  const auto plan = [&](auto /*refusal*/) -> Task<Result<Plan>> {
    std::vector<Change> rows;
    std::vector<FetchRequest::Wanted> wanted;
    for (const KeyedRequest& request : batch) wanted.push_back({rows.emplace_back(row_for(request)).row});
    const FetchRequest::Reply stored =
        CO_TRY(co_await Reader(context_, deadline).fetch(std::move(wanted), {ReadTime::Mode::fresh}));
    Plan missing{.after = stored.at};
    for (size_t i = 0; i < rows.size(); ++i) {
      if (!stored.found[i].row) missing.changes.push_back(std::move(rows[i]));
    }
    co_return missing;
  };
  const Timestamp at = CO_TRY(co_await committer_.commit(plan, deadline));
  std::map<RequestDigest, uint64_t> attempts;
  for (const KeyedRequest& request : batch) attempts[request.digest] = request.attempt;
  co_return co_await context_.catalog.drop_stored_requests(std::move(attempts), at, deadline);
}

}  // namespace varde
