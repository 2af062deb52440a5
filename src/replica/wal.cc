#include "replica/wal.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/rules.h"

namespace varde::replica {
namespace {

constexpr uint64_t kZeroBytes = 256 << 10;
constexpr uint64_t kLargeBatchBytes = 256 << 10;
constexpr size_t kSmallBatchBytes = 256 << 10;
constexpr Duration kRetryDelay = 200ms;
constexpr int kReadAttempts = 3;

Result<Bytes> read_file(Disk& disk, const std::string& name) {
  const std::shared_ptr<File> file = TRY(disk.open(name));
  Bytes bytes(file->size(), '\0');
  TRY(file->read(0, bytes.data(), bytes.size()));
  return bytes;
}

}  // namespace

Wal::Wal(Env& env, uint64_t segment_bytes, Env::Callback on_progress, Env::Callback on_durable)
    : env_(env),
      segment_bytes_(segment_bytes),
      on_progress_(std::move(on_progress)),
      on_durable_(std::move(on_durable)),
      retry_(env) {}

Result<Wal::Found> Wal::recover(FunctionRef<void(Record)> visit) {
  Found found;
  BatchNumber last_missing = 0;
  Pending last;
  for (const std::string& file_name : TRY(env_.disk().list())) {
    const std::optional<SegmentName> name = SegmentName::parse(file_name);
    if (!name) continue;
    Result<Bytes> bytes = read_file(env_.disk(), file_name);
    for (int attempt = 1; !bytes && attempt < kReadAttempts; ++attempt)
      bytes = read_file(env_.disk(), file_name);
    if (!bytes) {
      spdlog::error("cannot read {}: {}", file_name, bytes.error().detail);
      last_missing = found.last + 1;
      bytes = Bytes();
    }
    for (const Batch& batch : TRY(intact_batches(*bytes, name->salt))) {
      if (batch.number == found.last && batch.records == BytesView(last.framed).substr(kBatchHeaderBytes))
        continue;
      if (batch.number > found.last + 1) last_missing = batch.number - 1;
      found = {batch.oldest, batch.number};
      last.framed.replace(kBatchHeaderBytes, Bytes::npos, batch.records);
      for (Decoder decoder(batch.records); !decoder.rest().empty();) {
        auto record = decoder.read<Record>();
        if (!decoder.ok()) return fail(Errc::invalid, "{} holds a record of an unknown format", file_name);
        visit(std::move(record));
      }
    }
    segments_.push_back({*name, found.last, bytes->size()});
    disk_bytes_ += bytes->size();
  }
  found.lossy = last_missing >= found.oldest;
  open_.number = found.last + 1;
  open_.oldest = last.oldest = found.oldest;
  if (found.last > 0) {
    // Only the last batch can have been read from a cache that never reached the disk.
    last.number = found.last;
    durable_ = found.last - 1;
    writing_ = std::make_shared<Pending>(std::move(last));
    write();
  }
  return found;
}

void Wal::append(const Record& record) { encode_to(open_.framed, record); }

void Wal::release(BatchNumber oldest) {
  open_.oldest = std::max(open_.oldest, oldest);
  forced_ |= segments_.size() > 1 && segments_.front().last < open_.oldest;
}

void Wal::seal() {
  forced_ |= !sealed_;
  submit();
}

void Wal::submit() {
  if (writing_ || !(forced_ || hurried_ || open_.framed.size() >= kLargeBatchBytes)) return;
  sealed_ = open_.framed.size() == kBatchHeaderBytes;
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
  on_durable_();
  segments_.back().bytes += batch->framed.size();
  disk_bytes_ += batch->framed.size();
  if (tail_->end >= segment_bytes_) tail_.reset();
  if (batch->framed.capacity() <= segment_bytes_ / 2) spare_ = std::move(batch->framed);
  remove_released(batch->oldest);
  for (const Env::Callback& callback : std::exchange(batch->callbacks, {})) callback();
  on_progress_();
}

void Wal::remove_released(BatchNumber oldest) {
  std::vector<std::string> names;
  for (; segments_.size() > 1 && segments_.front().last < oldest; segments_.pop_front()) {
    disk_bytes_ -= segments_.front().bytes;
    names.push_back(segments_.front().name.file_name());
  }
  if (names.empty()) return;
  // One that stays is harmless, and goes after the next restart.
  env_.offload(
      Work::background,
      [&disk = env_.disk(), names = std::move(names)] {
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
