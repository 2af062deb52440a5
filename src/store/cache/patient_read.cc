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
  cache.patient = failures_ < kMostFailures && attempts_to_wait_ == 0 ? this : nullptr;
  attempts_to_wait_ = std::max(attempts_to_wait_ - 1, 0);
  const Finally leave([&] { cache.patient = nullptr; });
  read();
  failures_ = missed() ? failures_ + 1 : 0;
  return !missed();
}

void PatientRead::note_miss(FileHandle file, uint64_t first_byte, uint64_t last_byte, size_t rows) {
  bytes_missed_ += last_byte - first_byte;
  misses_.push_back({std::move(file), first_byte, last_byte});
  rows_missed_ += rows;
}

bool PatientRead::has_enough() const {
  return rows_missed_ > rows_wanted_ || bytes_missed_ > kMostBytes || misses_.size() >= kMostMisses;
}

Task<Status> PatientRead::fetch() { return fetch(std::move(misses_)); }

// The attempt has set the disk going on all of them, so one thread can wait for each in turn. A read that
// fails here fails again, and is reported, when an attempt waits for it.
Task<Status> PatientRead::fetch(std::vector<Miss> misses) {
  auto wait_for_all = [misses = std::move(misses)]() -> Result<bool> {
    Bytes buffer;
    return std::ranges::all_of(misses, [&](const Miss& miss) {
      buffer.resize(miss.last_byte - miss.first_byte + 1);
      return bool(miss.file->file->read(miss.first_byte, buffer.data(), buffer.size()));
    });
  };
  const bool are_readable =
      CO_TRY(co_await within(env_, kDiskPatience, offload(env_, Work::read, std::move(wait_for_all)),
                             Error{Errc::outcome_unknown, "its leader's disk does not answer"}));
  if (!are_readable) attempts_to_wait_ = kMostFailures;
  co_return Done{};
}

}  // namespace varde
