#pragma once

#include <deque>

#include "base/env/async.h"
#include "base/function_ref.h"
#include "replication/log/records.h"
#include "replication/log/segment.h"

namespace varde::replica {

// A host's write-ahead log, shared by its groups. Records become durable in order, a batch at a time; the
// next batch gathers while one is being synced. A batch that fails is written again, to a new file, until it
// succeeds, so a failed sync is never reported and never retried on the same pages.
class Wal {
 public:
  // `on_durable` runs before anyone else hears of a batch that has records, and `on_progress` after each
  // batch, successful or not.
  Wal(Env& env, uint64_t segment_bytes, Env::Callback on_progress, Env::Callback on_durable = [] {});

  struct Found {
    BatchNumber oldest = 1, last = 0;
    bool lossy = false;  // Batches are missing that had been synced, since later ones exist.
  };
  // Visits every intact record, in order, and changes nothing on the disk. Call it once, first. Fails if a
  // file cannot be read, or if one that is needed is gone or empty.
  Result<Found> recover(FunctionRef<void(Record)> visit);
  void resume();  // Call it before anything is appended.
  [[nodiscard]] std::vector<SegmentName> segments_from(BatchNumber oldest) const;

  void append(const Record& record);
  // Runs `callback` once everything appended so far, and everything recovered, is durable.
  void when_durable(Env::Callback callback) { open_.callbacks.push_back(std::move(callback)); }
  // Likewise, but only once a batch in a later block is durable too. Damage to what has been appended can
  // then never pass for a torn write. It takes a second sync.
  void when_capped(Env::Callback callback) { open_.once_capped.push_back(std::move(callback)); }
  // Given what has been appended so far, no batch before `oldest` is needed.
  void release(BatchNumber oldest);
  // What has been appended so far is waited for.
  void hurry() { hurried_ = !open_.empty(); }
  // Starts writing what has gathered, if it is waited for or large, unless a batch is still on its way.
  void submit();
  // Follows the newest batch with an empty one, so that damage to it cannot pass for a torn write.
  void cap();
  // Writes the open batch as the last one, so that nothing later becomes durable, or is promised.
  void close();

  [[nodiscard]] BatchNumber open_batch() const { return open_.number; }  // The one that append() adds to.
  [[nodiscard]] BatchNumber durable() const { return durable_; }
  [[nodiscard]] bool hurried() const { return hurried_; }
  [[nodiscard]] bool writing() const { return writing_ != nullptr; }
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }
  [[nodiscard]] uint64_t backlog_bytes() const;
  [[nodiscard]] uint64_t disk_bytes() const { return disk_bytes_; }
  [[nodiscard]] uint64_t syncs() const { return syncs_; }
  // How long the last batch took, unless it failed or was so large that its size would explain that.
  [[nodiscard]] std::optional<Duration> last_small_write() const { return last_small_write_; }
  // The batch from which on the log takes about `bytes` at most.
  [[nodiscard]] BatchNumber start_of_newest(uint64_t bytes) const;

 private:
  struct Segment {
    SegmentName name;
    BatchNumber last = 0;
    uint64_t bytes = 0;
  };
  struct Pending {
    BatchNumber number = 1, oldest = 1;
    Bytes framed = Bytes(kBatchHeaderBytes, '\0');
    std::vector<Env::Callback> callbacks, once_capped;
    bool awaited_as_cap = false;  // Though it may have records.

    [[nodiscard]] bool is_cap() const { return framed.size() == kBatchHeaderBytes; }
    [[nodiscard]] bool empty() const { return is_cap() && callbacks.empty() && once_capped.empty(); }
  };
  // The log thread owns this while a batch is on its way.
  struct Tail {
    Status write(Disk& disk, BytesView batch, uint64_t zeros);

    SegmentName name;
    std::shared_ptr<File> file;
    uint64_t end = 0, allocated = 0;
    Status status = Done{};
  };

  void write();
  void finish();
  void tidy_up(BatchNumber oldest);

  Env& env_;
  uint64_t segment_bytes_;
  Env::Callback on_progress_, on_durable_;
  std::deque<Segment> segments_;
  std::vector<std::string> litter_;  // To be removed after the next batch.
  std::shared_ptr<Tail> tail_;       // Of the last segment. Null when the next batch needs a new one.
  Pending open_;
  std::shared_ptr<Pending> writing_;
  Bytes spare_;  // The buffer of the last batch, so that the next need not grow one.
  BatchNumber durable_ = 0, final_ = UINT64_MAX;
  bool capped_ = true, forced_ = false, hurried_ = false;
  std::optional<Error> failure_;
  uint64_t disk_bytes_ = 0, syncs_ = 0;
  Instant write_began_;
  std::optional<Duration> last_small_write_;
  Timer retry_;
};

}  // namespace varde::replica
