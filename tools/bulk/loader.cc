#include "bulk/loader.h"

#include <fmt/ranges.h>

#include <thread>

#include "api/http/url.h"
#include "bulk/earlier_rounds.h"
#include "bulk/progress.h"
#include "bulk/repeats.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"

namespace varde {
namespace {

constexpr size_t kBatchBytes = 2 << 20;
constexpr size_t kBatchFeatures = 8192;
constexpr int kMostMerges = 20;  // Of one edit, with a feature that goes on changing.

bool has_new_id(const LoadRecord& record) { return record.new_id != FeatureId{}; }

bool is_in_doubt(const EditOrigin& origin) { return origin.takes_back || !origin.perhaps.empty(); }

Key key_of_record(const LoadRecord& record, const LoadMode& mode) {
  const Feature feature(record.feature);
  if (const FeatureId id = mode.upsert ? id_named_by(feature) : FeatureId{}; id != FeatureId{})
    return id.home;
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
  if (has_new_id(record)) return {insert_as, collection, record.new_id, record.feature};
  if (record.origin && record.origin->version)
    return {replace, collection, id_named_by(feature), record.feature, {}, record.origin->version};
  if (record.origin && feature.client_id().empty() && feature.id() != FeatureId{})
    return {insert_as, collection, feature.id(), record.feature};
  if (record.origin) return {insert, collection, {}, record.feature};
  if (mode.upsert && feature.id() != FeatureId{}) return {replace, collection, feature.id(), record.feature};
  return {.op = mode.upsert && !feature.client_id().empty() ? upsert : insert,
          .collection = collection,
          .feature = record.feature};
}

// Only the cluster's own refusal rules out every other try with that key, earlier or later.
bool blames_the_records(const HttpResponse& reply) {
  if (!was_let_in(reply)) return false;
  if (reply.status == 404) return error_of(reply).detail.starts_with("write ");
  return reply.status == 400 || reply.status == 409 || reply.status == 412 || reply.status == 413 ||
         reply.status == 422;
}

}  // namespace

std::string name_of(Feature feature) {
  return feature.client_id().empty() ? format_id(feature.id()) : name_of_client_id(feature.client_id());
}

HttpRequest transaction_request(const std::string& workspace, std::string retry_key,
                                const binary::Transaction& transaction) {
  const std::string media_type(binary::kMediaType);
  return {"POST",
          (workspace.empty() ? "" : "/workspaces/" + workspace) + "/transactions",
          {{"content-type", media_type}, {"accept", media_type}, {"idempotency-key", std::move(retry_key)}},
          binary::write(transaction)};
}

HttpRequest Loader::request_for(std::string retry_key, const binary::Transaction& transaction) {
  HttpRequest request = transaction_request(mode_.workspace, std::move(retry_key), transaction);
  if (!mode_.batch.empty()) request.headers.emplace_back("varde-batch", mode_.batch);
  std::ranges::copy(mode_.headers, std::back_inserter(request.headers));
  if (session_.empty()) session_ = mode_.session;
  return request;
}

ClientOptions telling_of_waits(ClientOptions options) {
  options.on_long_wait = [](const std::string& line) { print_note(line); };
  return options;
}

ClientOptions for_bulk_work(ClientOptions options) {
  options.patience = 5min;
  options.low_priority = true;
  options.http = options.http.for_slow_links();
  options.http.timeout = 60s;
  return telling_of_waits(std::move(options));
}

Result<ClientOptions> reach_cluster(const ClientOptions& given) {
  boost::asio::io_context io(1);
  Client client(io, telling_of_waits(given));
  const Status known = block_on(io, client.refresh());
  // An anonymous reader is not told of the other nodes.
  if (known.is(Errc::unauthenticated) && given.http.token.empty()) return for_bulk_work(given);
  TRY(known);
  return for_bulk_work(with_every_node(given, client.map()));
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
  // The map only saves hops, and the requests wait for a cluster that does not answer.
  if (client_.map().nodes.empty()) std::ignore = block_on(io_, client_.refresh());
  sort_by_key(records, mode_);
  // Batches ignore the shard map, so that a repeated chunk makes the same requests.
  for (std::span<const LoadRecord> rest = records; !rest.empty();) {
    const size_t length = batch_length(rest);
    if (!await_turn(key_of_record(rest.front(), mode_), key_of_record(rest[length - 1], mode_))) return false;
    TRY(block_on(io_, send_or_merge(fmt::format("{}-{}", chunk_name, rest.size()), rest.first(length))));
    rest = rest.subspan(length);
  }
  return true;
}

void Loader::note_outcome(std::span<const LoadRecord> records, Landed landed) const {
  if (mode_.edits == nullptr) return;
  for (const LoadRecord& record : records) mode_.edits->note_outcome(record.number, landed);
}

// A refused batch is halved until the records at fault stand alone. A key is used only once the one before it
// has been refused for good, so however many runs there are, at most one request stores a record.
Async<Status> Loader::send(std::string retry_key, std::span<const LoadRecord> batch, int merges) {
  binary::Transaction transaction;
  for (const LoadRecord& record : batch) transaction.writes.push_back(write_of(record, collection_, mode_));
  const size_t half = batch.size() / 2;
  HttpResponse reply;
  size_t run = 0;
  note_outcome(batch, Landed::perhaps);
  for (;; ++run) {
    const std::string key = run == 0 ? retry_key : fmt::format("{}r{}", retry_key, run);
    reply = CO_TRY(co_await client_.send(request_for(key, transaction),
                                         {.near = key_of_record(batch[half], mode_), .token = &session_}));
    const bool may_have_ended =
        reply.status == 403 ? was_let_in(reply) : half == 0 && blames_the_records(reply);
    if (!may_have_ended || run == mode_.earlier_runs) break;
  }
  if (reply.status == 200) {
    note_outcome(batch, Landed::yes);
    on_stored_(batch.size());
    co_return co_await keep_last_on_top(retry_key, batch, /*late=*/run > 0 && half == 0);
  }
  Error reason = error_of(reply);
  if (!blames_the_records(reply)) {
    if (reply.status == 413) reason.detail += "; a proxy must let requests of 20 MB through";
    co_return reason;
  }
  note_outcome(batch, Landed::no);
  // It has overlooked what a reference ties to it. A sync tells more, and takes an answer.
  const bool is_clash = reply.status == 409 && !json::find(reply.body, R"("conflicts")").empty();
  if (is_clash && batch.size() == 1) {
    const Result<bool> is_done = co_await merge_with_pieces(batch);
    if (CO_TRY(is_done)) co_return Done{};
  }
  if (reply.status == 409 && !is_clash && std::ranges::any_of(batch, has_new_id)) {
    if (batch.size() == 1) co_return co_await pass_over(batch.front());
    const Result<std::vector<LoadRecord>> rest = co_await without_stored(batch);
    if (!rest) co_return rest.error();
    *mode_.passed_over += batch.size() - rest->size();
    if (rest->empty()) co_return Done{};
    // Their ids keep them from being added twice.
    if (rest->size() < batch.size()) co_return co_await send(client_.new_retry_key(), *rest);
  }
  if (batch.size() == 1) {
    if (batch.front().origin && (reply.status == 409 || reply.status == 412) && merges < kMostMerges)
      co_return co_await merge_with_present(batch, merges);
    if (reply.status == 404 && mode_.adds_missing && !batch.front().origin) {
      const LoadRecord missing{batch.front().number, batch.front().feature, std::make_shared<EditOrigin>()};
      co_return co_await send(retry_key + "n", {&missing, 1});
    }
    // The cluster's reason starts with the write's place in the request, which means nothing in the file.
    if (reason.detail.starts_with("write")) reason.detail.erase(0, reason.detail.find(": ") + 2);
    co_return on_refusal_(batch.front().number, reason);
  }
  const Status first = co_await send(retry_key + "a", batch.first(half));
  if (!first) co_return first;
  co_return co_await send(retry_key + "b", batch.subspan(half));
}

// Records whose origin is known to be gone would only get their batch halved to the end.
Async<Status> Loader::send_or_merge(std::string retry_key, std::span<const LoadRecord> batch) {
  const auto is_outdated = [](const LoadRecord& record) {
    return record.origin && record.origin->is_outdated;
  };
  if (std::ranges::none_of(batch, is_outdated)) co_return co_await send(std::move(retry_key), batch);
  std::vector<LoadRecord> outdated, others;
  std::ranges::partition_copy(batch, std::back_inserter(outdated), std::back_inserter(others), is_outdated);
  const Status merged = co_await merge_with_present(outdated, 0);
  if (!merged || others.empty()) co_return merged;
  co_return co_await send(std::move(retry_key), others);
}

// What to store over `theirs` if no other feature is concerned. A clash is Errc::stale.
Async<Result<Bytes>> Loader::merge_alone(const LoadRecord& record, const EditOrigin& theirs) {
  EditOrigin origin = *record.origin;
  if (!origin.perhaps.empty() && mode_.workspace.empty()) {
    const Result<bool> is_settled = co_await never_landed(origin, theirs, client_, collection_);
    if (CO_TRY(is_settled)) origin.perhaps.clear();
  }
  if (theirs.feature &&
      mode_.filler.differ_only_in_generated(Feature(*theirs.feature), Feature(record.feature)))
    co_return record.feature;
  Result<Bytes> merged = merge_edit(record.feature, origin, theirs.feature, mode_.on_clash, mode_.filler);
  if (merged) co_return merged;
  co_return fail(Errc::stale, "{} (id {})", merged.error().detail, name_of(Feature(record.feature)));
}

// It needs no lasting retry key, since the export's base tells a later run that the edits may have landed.
Async<Status> Loader::merge_with_present(std::span<const LoadRecord> edits, int merges) {
  std::vector<LoadRecord> again;
  for (const LoadRecord& record : edits) {
    Result<EditOrigin> theirs = co_await read_present(name_of(Feature(record.feature)));
    if (!theirs) co_return theirs.error();
    Result<Bytes> merged = co_await merge_alone(record, *theirs);
    if (!merged && !merged.is(Errc::stale)) co_return merged.error();
    const EditOrigin& origin = *record.origin;
    const bool may_have_pieces =
        origin.feature && moves_ground(Feature(*origin.feature), std::optional<Feature>(theirs->feature));
    if (may_have_pieces && (merged || !is_in_doubt(origin))) {
      const Result<bool> is_done = co_await merge_with_pieces({&record, 1});
      if (CO_TRY(is_done)) continue;
    }
    if (!merged && may_have_pieces && is_in_doubt(origin)) {
      if (Status goes_on = co_await refuse_doubted({&record, 1}, merged.error()); !goes_on) co_return goes_on;
    } else if (!merged) {
      if (Status goes_on = on_refusal_(record.number, merged.error()); !goes_on) co_return goes_on;
    } else if (theirs->feature &&
               mode_.filler.differ_only_in_generated(Feature(*theirs->feature), Feature(*merged))) {
      note_outcome({&record, 1}, Landed::yes);
      on_stored_(1);
    } else {
      again.push_back({record.number, *std::move(merged), std::make_shared<EditOrigin>(*std::move(theirs))});
    }
  }
  if (again.empty()) co_return Done{};
  co_return co_await send(client_.new_retry_key(), again, merges + 1);
}

// Gives a 200, or a refusal that blames the records.
Async<Result<HttpResponse>> Loader::sync(const SyncedEdits& edits, std::span<const LoadRecord> records,
                                         std::string query) {
  HttpRequest request{"POST",
                      (mode_.workspace.empty() ? "" : "/workspaces/" + mode_.workspace) + "/sync" + query,
                      {{"content-type", "application/json"}, {"idempotency-key", client_.new_retry_key()}},
                      edits.body()};
  if (!mode_.batch.empty()) request.headers.emplace_back("varde-batch", mode_.batch);
  std::ranges::copy(mode_.headers, std::back_inserter(request.headers));
  if (session_.empty()) session_ = mode_.session;
  note_outcome(records, Landed::perhaps);
  Result<HttpResponse> reply = co_await client_.send(std::move(request), {.token = &session_});
  if (!reply) co_return reply;
  if (reply->status != 200 && !blames_the_records(*reply)) co_return error_of(*reply);
  note_outcome(records, reply->status == 200 ? Landed::yes : Landed::no);
  if (reply->status == 200) on_stored_(records.size());
  co_return reply;
}

Status Loader::refuse_all(std::span<const LoadRecord> records, const Error& reason) {
  for (const LoadRecord& record : records) TRY(on_refusal_(record.number, reason));
  return Done{};
}

// Whoever is advised to overwrite must learn what that would take from the map.
Async<Status> Loader::refuse_doubted(std::span<const LoadRecord> records, Error clash) {
  SyncedEdits edits(collection_, records);
  const Result<HttpResponse> reply = co_await sync(edits, records, "?withdraw=true");
  if (!reply) co_return reply.error();
  if (reply->status == 409) {
    const SyncedEdits::Clashes clashes =
        CO_TRY(edits.overrule(reply->body, mode_.edits != nullptr ? mode_.edits->base() : nullptr));
    if (!clashes.deleted.empty())
      clash.detail += fmt::format(". --overwrite would delete {}", fmt::join(clashes.deleted, ", "));
  }
  co_return refuse_all(records, clash);
}

// False if it is one record, and clashes by itself.
Async<Result<bool>> Loader::merge_with_pieces(std::span<const LoadRecord> records) {
  SyncedEdits edits(collection_, records);
  std::set<std::string> deleted;
  for (int merges = 0;; ++merges) {
    const Result<HttpResponse> reply = co_await sync(edits, records);
    if (!reply) co_return reply.error();
    if (reply->status == 200) {
      for (const std::string& id : deleted)
        print_note(fmt::format("--overwrite deletes {}, which is not in the file", id));
      co_return true;
    }
    Error reason = error_of(*reply);
    if (reply->status == 409) {
      const SyncedEdits::Clashes clashes =
          CO_TRY(edits.overrule(reply->body, mode_.edits != nullptr ? mode_.edits->base() : nullptr));
      deleted.insert(clashes.deleted.begin(), clashes.deleted.end());
      if (!clashes.has_pieces && records.size() == 1 && merges == 0) co_return false;
      if (mode_.on_clash == OnClash::overwrite && clashes.is_answered && merges < kMostMerges) continue;
      const auto named = std::ranges::find_if(
          records, [](const LoadRecord& one) { return one.origin && one.origin->version; });
      reason = fail(Errc::stale, "a clash: {} (id {})", clashes.description,
                    name_of(Feature((named == records.end() ? records.front() : *named).feature)));
    }
    CO_TRY(refuse_all(records, reason));
    co_return true;
  }
}

// As in send(), a refused request is halved.
Async<Status> Loader::send_splits(std::span<const std::vector<LoadRecord>> splits) {
  if (splits.size() == 1) {
    const Result<bool> is_done = co_await merge_with_pieces(splits.front());
    if (CO_TRY(is_done)) co_return Done{};
    co_return co_await send_or_merge(client_.new_retry_key(), splits.front());
  }
  std::vector<LoadRecord> all;
  for (const std::vector<LoadRecord>& split : splits) std::ranges::copy(split, std::back_inserter(all));
  if (batch_length(all) == all.size()) {
    const Result<HttpResponse> reply = co_await sync(SyncedEdits(collection_, all), all);
    if (!reply) co_return reply.error();
    if (reply->status == 200) co_return Done{};
  }
  std::vector<LoadRecord>().swap(all);
  const Status first = co_await send_splits(splits.first(splits.size() / 2));
  if (!first) co_return first;
  co_return co_await send_splits(splits.subspan(splits.size() / 2));
}

Status Loader::store_splits(std::span<const std::vector<LoadRecord>> splits) {
  std::vector<std::vector<LoadRecord>> meant;
  for (const std::vector<LoadRecord>& split : splits) {
    Status is_meant = Done{};
    for (const LoadRecord& record : split) {
      if (!is_meant || !record.origin || !is_in_doubt(*record.origin)) continue;
      const EditOrigin theirs = TRY(block_on(io_, read_present(name_of(Feature(record.feature)))));
      if (!record.origin->version && !theirs.feature) continue;  // The export's base has answered for that.
      if (const Result<Bytes> merged = block_on(io_, merge_alone(record, theirs)); !merged)
        is_meant = merged.error();
    }
    if (!is_meant && !is_meant.is(Errc::stale)) return is_meant;
    if (is_meant) meant.push_back(split);
    if (!is_meant) TRY(block_on(io_, refuse_doubted(split, is_meant.error())));
  }
  return meant.empty() ? Done{} : block_on(io_, send_splits(meant));
}

Async<Result<std::vector<LoadRecord>>> Loader::without_stored(std::span<const LoadRecord> batch) {
  RepeatFinder finder(client_, mode_.workspace, collection_, mode_.filler);
  for (const LoadRecord& record : batch) {
    if (has_new_id(record)) finder.add(record.number, Feature(record.feature));
  }
  const Result<std::set<FeatureId>> stored = co_await finder.find_all();
  if (!stored) co_return stored.error();
  std::vector<LoadRecord> rest;
  for (const LoadRecord& record : batch) {
    if (stored->contains(record.new_id)) {
      note_outcome({&record, 1}, Landed::yes);
    } else {
      rest.push_back(record);
    }
  }
  co_return rest;
}

// Its id is taken.
Async<Status> Loader::pass_over(const LoadRecord& record) {
  const std::string id = format_id(record.new_id);
  const Result<EditOrigin> present = co_await read_present(id);
  if (!present) co_return present.error();
  if (!present->feature || !same_feature(Feature(mode_.filler.without_filled(Feature(*present->feature))),
                                         Feature(mode_.filler.without_filled(Feature(record.feature))))) {
    co_return on_refusal_(
        record.number,
        fail(Errc::exists,
             "an import has added it as {}, which has been edited since; --allow-duplicates adds it again",
             id));
  }
  note_outcome({&record, 1}, Landed::yes);
  ++*mode_.passed_over;
  co_return Done{};
}

Async<Result<EditOrigin>> read_stored(Client& client, std::string workspace, std::string collection,
                                      std::string name, std::string snapshot) {
  HttpRequest request{"GET",
                      fmt::format("{}/collections/{}/items/{}?track=false",
                                  workspace.empty() ? "" : "/workspaces/" + workspace,
                                  api::percent_encode(collection), api::percent_encode(name)),
                      {{"accept", std::string(binary::kMediaType)}}};
  if (!snapshot.empty()) request.target += "&snapshot=" + api::percent_encode(snapshot);
  std::string no_session;  // So it sees every commit.
  const Result<Bytes> body = co_await client.fetch(std::move(request), {.token = &no_session});
  if (body.is(Errc::not_found)) co_return EditOrigin{};
  if (!body) co_return body.error();
  EditOrigin present;
  for_each_row(CO_TRY(binary::read_page(*body)).rows,
               [&](Feature found, Timestamp version) { present = {version, Bytes(found.bytes())}; });
  co_return present;
}

// Writes again each record that a late upsert of its feature may have replaced.
Async<Status> Loader::keep_last_on_top(const std::string& retry_key, std::span<const LoadRecord> stored,
                                       bool late) {
  if (mode_.late == nullptr) co_return Done{};
  for (const LoadRecord& record : stored) {
    const FeatureId id = id_named_by(Feature(record.feature));
    if (id == FeatureId{} || record.origin) continue;
    std::unique_lock lock(mode_.late->mutex);
    const auto found = mode_.late->sums.find(id);
    const uint64_t earlier = found == mode_.late->sums.end() ? 0 : found->second;
    if (late) mode_.late->sums[id] += record.number;
    lock.unlock();
    if (earlier == 0) continue;
    const std::string key = fmt::format("{}-{}-over-{}", retry_key, record.number, earlier);
    const binary::Transaction again{.writes = {write_of(record, collection_, mode_)}};
    CO_TRY(co_await client_.fetch(request_for(key, again), {.token = &session_}));
  }
  co_return Done{};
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
