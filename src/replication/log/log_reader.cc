#include "replication/log/log_reader.h"

#include "base/codec.h"

namespace varde::replica {

Result<uint64_t> LogReader::read(Disk& disk, SegmentName name, FunctionRef<void(Record)> visit) {
  const std::shared_ptr<File> file = TRY(disk.open(name.file_name()));
  Bytes bytes(file->size(), '\0');
  if (bytes.empty()) return 0;
  TRY(file->read(0, bytes.data(), bytes.size()));
  const bool after_a_gap = name.number > std::exchange(last_segment_, name.number) + 1;
  size_t end = 0;
  for (const Batch& batch : TRY(intact_batches(bytes, name.salt))) {
    end = batch.records.end() - bytes.data();
    if (batch.number == last_ && batch.records == records_) continue;
    if (batch.number > last_ + 1) {
      last_missing_ = batch.number - 1;
      if (after_a_gap && batch.records.data() == &bytes[kBatchHeaderBytes])
        last_without_file_ = last_missing_;
    }
    last_ = batch.number;
    oldest_ = batch.oldest;
    records_ = batch.records;
    for (Decoder decoder(batch.records); !decoder.rest().empty();) {
      auto record = decoder.read<Record>();
      if (!decoder.ok())
        return fail(Errc::invalid, "{} holds a record of an unknown format", name.file_name());
      visit(std::move(record));
    }
  }
  ends_badly_ = (ends_badly_ && end == 0) || bytes.find_first_not_of('\0', end) != Bytes::npos;
  return bytes.size();
}

}  // namespace varde::replica
