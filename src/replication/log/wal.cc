#include "replication/log/wal.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/codec.h"
#include "base/env/file_pool.h"
#include "base/rules.h"
#include "replication/log/log_reader.h"

namespace varde::replica {
namespace {

constexpr uint64_t kZeroBytes = 256 << 10;
constexpr uint64_t kLargeBatchBytes = 256 << 10;
constexpr size_t kSmallBatchBytes = 256 << 10;
constexpr Duration kRetryDelay = 200ms;
constexpr uint64_t kBlockBytes = 4096;  // Disks spoil this much at once.

std::string mark_for(uint64_t segment) { return fmt::format("{}{}", kNewestMark, segment); }

uint64_t marked_segment(const std::string& name) {
  uint64_t number = 0;
  if (name.starts_with(kNewestMark))
    std::from_chars(name.data() + kNewestMark.size(), name.data() + name.size(), number);
  return number;
}

}  // namespace

Wal::Wal(Env& env, uint64_t segment_bytes, Env::Callback on_progress, Env::Callback on_durable)
    : env_(env),
      segment_bytes_(segment_bytes),
      on_progress_(std::move(on_progress)),
      on_durable_(std::move(on_durable)),
      retry_(env) {}

Result<Wal::Found> Wal::recover(FunctionRef<void(Record)> visit) {
  LogReader reader;
  uint64_t marked = 0;
  const std::vector<std::string> names = TRY(env_.disk().list());
  for (const std::string& file_name : names) {
    if (const uint64_t number = marked_segment(file_name); number != 0) {
      marked = std::max(marked, number);
      litter_.push_back(file_name);
    }
    const std::optional<SegmentName> name = SegmentName::parse(file_name);
    if (!name) continue;
    if (const uint64_t bytes = TRY(reader.read(env_.disk(), *name, visit)); bytes > 0) {
      // A file whose corrupt end held needed batches must stay too, or the next start would miss it.
      if (!segments_.empty()) segments_.back().last = std::max(segments_.back().last, reader.last_missing());
      segments_.push_back({*name, reader.last().number, bytes});
      disk_bytes_ += bytes;
    } else {
      litter_.push_back(file_name);
    }
  }
  const bool has_data = std::ranges::any_of(names, FilePool::is_data_file);
  if (reader.lacks_a_file() ||
      (segments_.empty() ? has_data || marked > 0 : segments_.back().name.number < marked)) {
    return Error{Errc::io,
                 "it has lost its .log files, or some of them or their contents. They hold commits: put them "
                 "back or, if "
                 "other nodes hold its shards, empty the node's folder and join again"};
  }
  const Batch last = reader.last();
  open_.number = last.number + 1;
  open_.oldest = last.oldest;
  if (last.number > 0) {
    // Only the last batch can have been read from a cache that never reached the disk.
    durable_ = last.number - 1;
    writing_ = std::make_shared<Pending>(Pending{last.number, last.oldest});
    writing_->framed += last.records;
  }
  return Found{last.oldest, last.number, reader.lossy() || (last.number == 0 && (has_data || marked > 0))};
}

void Wal::resume() {
  if (writing_) write();
}

std::vector<SegmentName> Wal::segments_from(BatchNumber oldest) const {
  std::vector<SegmentName> names;
  for (const Segment& segment : segments_) {
    if (segment.last >= oldest) names.push_back(segment.name);
  }
  return names;
}

void Wal::append(const Record& record) { encode_to(open_.framed, record); }

void Wal::release(BatchNumber oldest) {
  open_.oldest = std::max(open_.oldest, oldest);
  forced_ |= segments_.size() > 1 && segments_.front().last < open_.oldest;
}

void Wal::cap() {
  forced_ |= !capped_;
  submit();
}

void Wal::close() {
  final_ = open_.number;
  forced_ = true;
  submit();
}

void Wal::submit() {
  if (open_.number > final_) return;
  if (writing_ || !(forced_ || hurried_ || open_.framed.size() >= kLargeBatchBytes)) return;
  capped_ = open_.is_cap();
  forced_ = hurried_ = false;
  spare_.assign(kBatchHeaderBytes, '\0');
  writing_ =
      std::make_shared<Pending>(std::exchange(open_, {open_.number + 1, open_.oldest, std::move(spare_)}));
  write();
}

void Wal::write() {
  write_began_ = env_.now();
  last_small_write_.reset();
  if (!tail_) {
    const SegmentName name{segments_.empty() ? 1 : segments_.back().name.number + 1, env_.random().next()};
    segments_.push_back({name, writing_->number});
    tail_ = std::make_shared<Tail>(Tail{name});
  }
  // A cap proves nothing if one bad block takes it together with the batches before it.
  if (const uint64_t block = std::min(kBlockBytes, segment_bytes_ / 64);
      (writing_->is_cap() || writing_->awaited_as_cap) && block > 0) {
    const uint64_t gap = (block - tail_->end % block) % block;
    tail_->end += gap;
    segments_.back().bytes += gap;
    disk_bytes_ += gap;
  }
  env_.offload(
      Work::log,
      [&disk = env_.disk(), tail = tail_, batch = writing_,
       zeros = std::min(kZeroBytes, segment_bytes_ / 4)] {
        frame_batch(batch->framed, tail->name.salt, batch->number, batch->oldest);
        tail->status = tail->write(disk, batch->framed, zeros);
      },
      [this] { finish(); });
}

Status Wal::Tail::write(Disk& disk, BytesView batch, uint64_t zeros) {
  if (!file) {
    file = TRY(disk.create_log(name.file_name()));
    TRY(disk.sync());
  }
  TRY(file->write(end, batch));
  const uint64_t new_end = end + batch.size();
  // Small batches overwrite zeros, because a sync that does not grow the file skips the file system's
  // journal.
  if (new_end > allocated && batch.size() < zeros / 8 && file->write(new_end, Bytes(zeros, '\0'))) {
    allocated = new_end + zeros;
  }
  if (enforced("fsync-before-ack")) TRY(file->sync());
  // A mark that lags is harmless.
  if (end == 0 && !disk.rename(mark_for(name.number - 1), mark_for(name.number)))
    std::ignore = disk.create(mark_for(name.number));
  end = new_end;
  return Done{};
}

void Wal::finish() {
  if (!tail_->status) {
    if (!failure_) spdlog::error("cannot write the log: {}", tail_->status.error().detail);
    failure_ = tail_->status.error();
    // A segment that holds nothing yet is made afresh under the same name.
    tail_ = tail_->end == 0 ? std::make_shared<Tail>(Tail{tail_->name}) : nullptr;
    retry_.start(kRetryDelay, [this] { write(); });
    return on_progress_();
  }
  failure_.reset();
  ++syncs_;
  const std::shared_ptr<Pending> batch = std::exchange(writing_, nullptr);
  VARDE_CHECK(batch->number == durable_ + 1);
  if (batch->framed.size() < kSmallBatchBytes) last_small_write_ = env_.now() - write_began_;
  durable_ = segments_.back().last = batch->number;
  if (!batch->is_cap()) on_durable_();
  segments_.back().bytes += batch->framed.size();
  disk_bytes_ += batch->framed.size();
  if (tail_->end >= segment_bytes_) tail_.reset();
  if (batch->framed.capacity() <= segment_bytes_ / 2) spare_ = std::move(batch->framed);
  tidy_up(batch->oldest);
  if (!batch->once_capped.empty()) {
    open_.callbacks.insert(open_.callbacks.begin(), std::move_iterator(batch->once_capped.begin()),
                           std::move_iterator(batch->once_capped.end()));
    open_.awaited_as_cap = forced_ = true;
  }
  for (const Env::Callback& callback : std::exchange(batch->callbacks, {})) callback();
  on_progress_();
}

void Wal::tidy_up(BatchNumber oldest) {
  for (; segments_.size() > 1 && segments_.front().last < oldest; segments_.pop_front()) {
    disk_bytes_ -= segments_.front().bytes;
    litter_.push_back(segments_.front().name.file_name());
  }
  if (litter_.empty()) return;
  // One that stays is harmless, and goes after the next restart.
  env_.offload(
      Work::background,
      [&disk = env_.disk(), names = std::exchange(litter_, {})] {
        for (const std::string& name : names) std::ignore = disk.remove(name);
      },
      [] {});
}

uint64_t Wal::backlog_bytes() const { return open_.framed.size() + (writing_ ? writing_->framed.size() : 0); }

BatchNumber Wal::start_of_newest(uint64_t bytes) const {
  BatchNumber start = 1;
  uint64_t left = disk_bytes_;
  for (size_t i = 0; left > bytes && i + 1 < segments_.size(); ++i) {
    left -= segments_[i].bytes;
    start = segments_[i].last + 1;
  }
  return start;
}

}  // namespace varde::replica
