#include "store/cache/patient_read.h"

#include "base/finally.h"
#include "store/store_impl.h"

namespace varde {
namespace {

constexpr int kMostFailures = 32;
constexpr size_t kMostMisses = 128, kMostBytes = 2 << 20;
constexpr Duration kDiskPatience = 3s;

}  // namespace

bool PatientRead::attempt(const Store& store, FunctionRef<void()> read) {
  misses_.clear();
  rows_missed_ = bytes_missed_ = 0;
  BlockCache& cache = *store.impl_->context.cache;
  cache.patient = failures_ < kMostFailures ? this : nullptr;
  const Finally leave([&] { cache.patient = nullptr; });
  read();
  failures_ = missed() ? failures_ + 1 : 0;
  return !missed();
}

void PatientRead::note_miss(FileHandle file, uint64_t first_byte, uint64_t last_byte, size_t rows) {
  if (file->read_has_failed.exchange(false)) throw Damaged("a read of a data file has failed");
  bytes_missed_ += last_byte - first_byte;
  misses_.push_back({std::move(file), first_byte, last_byte});
  rows_missed_ += rows;
}

bool PatientRead::has_enough() const {
  return rows_missed_ > rows_wanted_ || bytes_missed_ > kMostBytes || misses_.size() >= kMostMisses;
}

// The attempt has set the disk going on all of them, so one thread can wait for each in turn. A read may
// fail long after its caller has given up, so the file keeps the news.
Task<Status> PatientRead::fetch() {
  const auto wait_for_all = [misses = std::move(misses_)]() -> Status {
    Bytes buffer;
    for (const auto& [data, first_byte, last_byte] : misses) {
      buffer.resize(last_byte - first_byte + 1);
      if (data->read_awaited(first_byte, buffer.data(), buffer.size())) continue;
      data->read_has_failed = true;
      break;
    }
    return Done{};
  };
  return within(env_, kDiskPatience, offload(env_, Work::read, wait_for_all),
                Error{Errc::outcome_unknown, "its leader's disk does not answer"});
}

}  // namespace varde
