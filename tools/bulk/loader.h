// Sends encoded features to a cluster as large transactions.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <span>

#include "api/read/binary.h"
#include "base/function_ref.h"
#include "bulk/file_edits.h"
#include "client/client.h"
#include "map/rules/filler.h"

namespace varde {

struct LoadRecord {
  uint64_t number = 0;  // Names it if it is refused.
  Bytes feature;
  std::shared_ptr<const EditOrigin> origin;  // If it is an edit to an export.
  FeatureId new_id;  // From its content, if it is new and the server is not to make one.
};

// The upserts that were stored only in a later run, and so perhaps over later records of the same feature.
struct LateUpserts {
  std::mutex mutex;
  std::map<FeatureId, uint64_t> sums;  // Of their records' numbers, so each further one gives new retry keys.
};

struct LoadMode {
  std::string workspace;  // Empty for the live map.
  // A feature replaces the one that has its client id, if any. One with a FeatureId replaces that.
  bool upsert = false;
  size_t earlier_runs = 0;      // That sent the same chunks. What they were refused is tried afresh.
  LateUpserts* late = nullptr;  // Shared by all the loaders of a resumed upsert.
  OnClash on_clash = OnClash::refuse;
  std::atomic<uint64_t>* passed_over =
      nullptr;                 // Counts the records with a `new_id` that others have stored.
  std::string batch;           // Unless empty, the transactions' Varde-Batch,
  std::string session;         // and a token from its beginning.
  FileEdits* edits = nullptr;  // Is told what becomes of each record.
  bool adds_missing = false;   // An upsert with a FeatureId that no feature has is added with that.
  Headers headers;             // For each write.
  rules::Filler filler;        // As in CollectionShape.
};

std::string name_of(Feature feature);  // Its id, as a URL has it.
// After every commit so far, or else at that snapshot. Empty if there is no such feature.
Async<Result<EditOrigin>> read_stored(Client& client, std::string workspace, std::string collection,
                                      std::string name, std::string snapshot = {});

// One per thread. Its calls block.
class Loader {
 public:
  // Told of each record that the cluster will not store. An error from it ends the load.
  using OnRefusal = std::function<Status(uint64_t number, const Error& reason)>;

  // Told of each batch as it is stored, so also of those before a failure.
  using OnStored = std::function<void(uint64_t count)>;

  Loader(ClientOptions cluster, std::string collection, OnRefusal on_refusal, OnStored on_stored,
         LoadMode mode = {});

  // Sending the same records under the same name again, while the cluster
  // remembers retry keys, stores nothing twice.
  Status store(std::string_view chunk_name, std::vector<LoadRecord> records);
  // Likewise, but first asks `await_turn` about each batch's keys, and returns false if that does. The keys
  // rise, and upserts of one feature have the same.
  using AwaitTurn = FunctionRef<bool(Key first, Key last)>;
  Result<bool> store_in_turn(std::string_view chunk_name, std::vector<LoadRecord> records,
                             AwaitTurn await_turn);
  // Each split is a feature and its new pieces, which are stored together or not at all.
  Status store_splits(std::span<const std::vector<LoadRecord>> splits);
  [[nodiscard]] const std::string& session() const { return session_; }  // Has seen all that it stored.

 private:
  [[nodiscard]] HttpRequest request_for(std::string retry_key, const binary::Transaction& transaction);
  void note_outcome(std::span<const LoadRecord> records, Landed landed) const;
  Async<Status> send(std::string retry_key, std::span<const LoadRecord> batch, int merges = 0);
  Async<Status> send_or_merge(std::string retry_key, std::span<const LoadRecord> batch);
  Async<Status> merge_with_present(std::span<const LoadRecord> edits, int merges);
  Async<Result<Bytes>> merge_alone(const LoadRecord& record, const EditOrigin& theirs);
  Async<Result<HttpResponse>> sync(const SyncedEdits& edits, std::span<const LoadRecord> records,
                                   std::string query = {});
  Async<Status> refuse_doubted(std::span<const LoadRecord> records, Error clash);
  Async<Result<bool>> merge_with_pieces(std::span<const LoadRecord> records);
  Async<Status> send_splits(std::span<const std::vector<LoadRecord>> splits);
  Status refuse_all(std::span<const LoadRecord> records, const Error& reason);
  Async<Result<std::vector<LoadRecord>>> without_stored(std::span<const LoadRecord> batch);
  Async<Status> pass_over(const LoadRecord& record);
  Async<Result<EditOrigin>> read_present(std::string name) {
    return read_stored(client_, mode_.workspace, collection_, std::move(name));
  }
  Async<Status> keep_last_on_top(const std::string& retry_key, std::span<const LoadRecord> stored, bool late);

  boost::asio::io_context io_{1};
  Client client_;
  std::string session_;
  std::string collection_;
  OnRefusal on_refusal_;
  OnStored on_stored_;
  LoadMode mode_;
};

HttpRequest transaction_request(const std::string& workspace, std::string retry_key,
                                const binary::Transaction& transaction);

ClientOptions telling_of_waits(ClientOptions options);  // On standard error.
ClientOptions for_bulk_work(ClientOptions options);     // That, more patience and a low priority.
// Those for bulk work, knowing every node. Fails at once if none of the given ones answers.
Result<ClientOptions> reach_cluster(const ClientOptions& given);

// Runs `work` on that many threads, each given its index, and returns the first error.
Status run_in_threads(unsigned count, const std::function<Status(unsigned)>& work);

}  // namespace varde
