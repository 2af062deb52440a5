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
  bytes_missed_ += last_byte - first_byte;
  misses_.push_back({std::move(file), last_byte});
  rows_missed_ += rows;
}

bool PatientRead::has_enough() const {
  return rows_missed_ > rows_wanted_ || bytes_missed_ > kMostBytes || misses_.size() >= kMostMisses;
}

// The attempt has set the disk going on all of them, so one thread can wait for the end of each in turn. A
// read that fails here fails again, and is reported, when an attempt waits for it.
Task<Status> PatientRead::fetch() {
  const auto wait_for_all = [misses = std::move(misses_)]() -> Status {
    char byte = 0;
    for (const Miss& miss : misses) std::ignore = miss.file->file->read(miss.last_byte, &byte, 1);
    return Done{};
  };
  return within(env_, kDiskPatience, offload(env_, Work::read, wait_for_all),
                Error{Errc::outcome_unknown, "its leader's disk does not answer"});
}

}  // namespace varde
