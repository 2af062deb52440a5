#include "base/env/flood_gate.h"

#include <algorithm>

#include "base/env/env.h"
#include "base/numbers.h"

namespace varde {
double knob(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }
namespace {

constexpr int kBitsWithinAnArea = 46;  // Of a key. That leaves some tens of kilometres.
// Tablets write once for each nine or ten reads.
constexpr uint64_t kReadsPerWrite = 8, kBurst = 32;
constexpr Duration kPeriod = 100ms;
const Duration kTolerableWait = 1us * int(knob("TW", 2000));  // On average.
const size_t kNarrowest = knob("NW", 2);

}  // namespace

bool FloodGate::is_of_a_flood(std::string_view near) {
  uint64_t& earned_at = earned_at_[(parse_hex(near).value_or(0) >> kBitsWithinAnArea) % earned_at_.size()];
  if (earned_at >= reads_ + kBurst * kReadsPerWrite) return true;
  earned_at = std::max(earned_at, reads_) + kReadsPerWrite;
  return false;
}

void FloodGate::note_read(Duration waited) {
  ++reads_;
  ++period_.reads;
  period_.waited += waited;
}

bool FloodGate::is_due(Instant now) const { return now >= period_.began + kPeriod; }

void FloodGate::adjust(Instant now, Duration busy_time) {
  const Period past = std::exchange(period_, {now, busy_time});
  const Duration length = now - past.began;
  // Reads that wait on a loop with time to spare have met a stall, which fewer writes would not mend.
  if (busy_time - past.busy_time > length * kSaturatedHost && past.waited > kTolerableWait * past.reads) {
    window_ = std::max(window_ / 2, kNarrowest);
  } else {
    window_ = std::min(window_ + (1 + window_ / 8) * (length / kPeriod), widest_);
  }
}

}  // namespace varde
