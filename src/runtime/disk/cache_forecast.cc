#include "runtime/disk/cache_forecast.h"

#include "base/hash.h"

namespace varde {
namespace {

constexpr uint64_t kPageBytes = 4096, kSampledPages = 16384;
constexpr uint32_t kPagesForAVerdict = 2048;
constexpr double kShareToLeave = 0.6, kShareToReturn = 0.45;  // Of pages that displace another.

}  // namespace

CacheForecast::CacheForecast(uint64_t cache_bytes)
    : one_in_(cache_bytes / kPageBytes / kSampledPages + 1), pages_(cache_bytes / kPageBytes / one_in_ + 1) {}

void CacheForecast::note(uint64_t file, ByteRange range) {
  for (uint64_t page = range.offset / kPageBytes; page * kPageBytes < range.offset + range.size; ++page) {
    const uint64_t hash = hash64({reinterpret_cast<const char*>(&page), sizeof page}, file);
    if (hash % one_in_ == 0) note_sampled(hash / one_in_);
  }
}

void CacheForecast::note_sampled(uint64_t page) {
  const std::unique_lock lock(mutex_, std::try_to_lock);  // Event loops come here too.
  if (!lock) return;
  const uint64_t before = std::exchange(pages_[page % pages_.size()], page);
  displaced_ += before != 0 && before != page ? 1 : 0;
  if (++noted_ < kPagesForAVerdict) return;
  is_worth_using_ = displaced_ < noted_ * (is_worth_using_ ? kShareToLeave : kShareToReturn);
  noted_ = displaced_ = 0;
}

}  // namespace varde
