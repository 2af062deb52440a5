#include "bulk/loader.h"

#include <thread>

#include "api/binary.h"
#include "bulk/progress.h"

namespace varde {
namespace {

constexpr size_t kBatchBytes = 2 << 20;
constexpr size_t kBatchFeatures = 8192;

Key key_of_record(const LoadRecord& record, const LoadMode& mode) {
  const Feature feature(record.feature);
  if (mode.upsert && !feature.client_id().empty())
    return id_for_name(name_of_client_id(feature.client_id())).home;
  if (mode.upsert && feature.id() != FeatureId{}) return feature.id().home;
  return feature.has_geometry() ? feature.birthplace() : kOffMap;
}

void sort_by_key(std::vector<LoadRecord>& records, const LoadMode& mode) {
  std::vector<std::pair<Key, size_t>> order;
  order.reserve(records.size());
  for (const LoadRecord& record : records) order.emplace_back(key_of_record(record, mode), order.size());
  std::ranges::sort(order);
  std::vector<LoadRecord> sorted;
  sorted.reserve(records.size());
  for (const auto& [key, index] : order) sorted.push_back(std::move(records[index]));
  records = std::move(sorted);
}

size_t batch_length(std::span<const LoadRecord> records) {
  size_t count = 0;
  for (size_t bytes = 0; count < std::min(records.size(), kBatchFeatures) && bytes < kBatchBytes; ++count) {
    bytes += records[count].feature.size();
  }
  return count;
}

binary::Write write_of(const LoadRecord& record, std::string_view collection, const LoadMode& mode) {
  using enum binary::Write::Op;
  const Feature feature(record.feature);
  if (mode.upsert && feature.id() != FeatureId{}) return {replace, collection, feature.id(), record.feature};
  return {.op = mode.upsert && !feature.client_id().empty() ? upsert : insert,
          .collection = collection,
          .feature = record.feature};
}

bool blames_the_records(const Error& error) {
  if (error.code == Errc::not_found) return error.detail.starts_with("write ");
  return error.code == Errc::invalid || error.code == Errc::unprocessable || error.code == Errc::conflict ||
         error.code == Errc::too_large;
}

}  // namespace

ClientOptions telling_of_waits(ClientOptions options) {
  options.on_long_wait = [](const std::string& line) { print_note(line); };
  return options;
}

ClientOptions for_bulk_work(ClientOptions options) {
  options.patience = 5min;
  options.http.timeout = 60s;
  return telling_of_waits(std::move(options));
}

Loader::Loader(ClientOptions cluster, std::string collection, OnRefusal on_refusal, OnStored on_stored,
               LoadMode mode)
    : client_(io_, for_bulk_work(std::move(cluster))),
      collection_(std::move(collection)),
      on_refusal_(std::move(on_refusal)),
      on_stored_(std::move(on_stored)),
      mode_(std::move(mode)) {}

Status Loader::store(std::string_view chunk_name, std::vector<LoadRecord> records) {
  TRY(store_in_turn(chunk_name, std::move(records), [](Key /*first*/, Key /*last*/) { return true; }));
  return Done{};
}

Result<bool> Loader::store_in_turn(std::string_view chunk_name, std::vector<LoadRecord> records,
                                   AwaitTurn await_turn) {
  if (client_.map().nodes.empty()) TRY(block_on(io_, client_.refresh()));
  sort_by_key(records, mode_);
  // Batches ignore the shard map, so that a repeated chunk makes the same requests.
  for (std::span<const LoadRecord> rest = records; !rest.empty();) {
    const size_t length = batch_length(rest);
    if (!await_turn(key_of_record(rest.front(), mode_), key_of_record(rest[length - 1], mode_))) return false;
    TRY(block_on(io_, send(fmt::format("{}-{}", chunk_name, rest.size()), rest.first(length))));
    rest = rest.subspan(length);
  }
  return true;
}

// A refused batch is halved until the records at fault stand alone.
Async<Status> Loader::send(std::string retry_key, std::span<const LoadRecord> batch) {
  binary::Transaction transaction;
  for (const LoadRecord& record : batch) transaction.writes.push_back(write_of(record, collection_, mode_));
  const std::string media_type(binary::kMediaType);
  HttpRequest request{"POST",
                      (mode_.workspace.empty() ? "" : "/workspaces/" + mode_.workspace) + "/transactions",
                      {{"content-type", media_type}, {"accept", media_type}, {"idempotency-key", retry_key}},
                      binary::write(transaction)};
  const size_t half = batch.size() / 2;
  const Result<Bytes> reply =
      co_await client_.fetch(std::move(request), {.near = key_of_record(batch[half], mode_)});
  if (reply) {
    on_stored_(batch.size());
    co_return Done{};
  }
  if (!blames_the_records(reply.error())) co_return reply.error();
  if (batch.size() == 1) {
    // The cluster's reason starts with the write's place in the request, which means nothing in the file.
    Error reason = reply.error();
    if (reason.detail.starts_with("write")) reason.detail.erase(0, reason.detail.find(": ") + 2);
    co_return on_refusal_(batch.front().number, reason);
  }
  const Status first = co_await send(retry_key + "a", batch.first(half));
  if (!first) co_return first;
  co_return co_await send(retry_key + "b", batch.subspan(half));
}

Status run_in_threads(unsigned count, const std::function<Status(unsigned)>& work) {
  std::vector<Status> results(count, Done{});
  {
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (unsigned index = 0; index < count; ++index)
      threads.emplace_back([&, index] { results[index] = work(index); });
  }
  for (const Status& result : results) TRY(result);
  return Done{};
}

}  // namespace varde
