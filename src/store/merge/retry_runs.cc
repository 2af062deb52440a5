#include "store/merge/retry_runs.h"

namespace varde::storage {
namespace {

// Lengths are powers of two, so that periods keep their borders as time passes. This one is 19.5 hours.
constexpr uint64_t kLongestPeriod = uint64_t{1} << 46;
constexpr uint64_t kFewestPeriods = 7;

std::vector<Part> hide(std::vector<Part> parts, bool retries) {
  for (Part& part : parts) {
    for (const Run::LayerPart& rows : part.run->layers(part.dead)) {
      if ((rows.layer.kind == Layer::Kind::retries) == retries) part.run->add_rows_of(rows.layer, part.dead);
    }
  }
  return parts;
}

}  // namespace

bool are_worth_parting(std::span<const Part> inputs, uint32_t fewest) {
  uint64_t retries = 0, others = 0;
  for (const Part& part : inputs) {
    for (const Run::LayerPart& rows : part.run->layers(part.dead))
      (rows.layer.kind == Layer::Kind::retries ? retries : others) += rows.rows;
  }
  return retries >= fewest && others > 0;
}

std::vector<Part> only_retries(std::vector<Part> parts) { return hide(std::move(parts), /*retries=*/false); }
std::vector<Part> without_retries(std::vector<Part> parts) {
  return hide(std::move(parts), /*retries=*/true);
}

RetryPeriods::RetryPeriods(const std::vector<Part>& parts, const Retention& retention)
    : latest_(raw(std::max(retention.horizon, retention.retries_horizon))) {
  for (const Part& part : parts) latest_ = std::max(latest_, raw(part.run->summary().bounds.last_begin));
  const uint64_t life = latest_ - raw(retention.retries_horizon);
  length_ = std::bit_floor(std::clamp<uint64_t>(life / kFewestPeriods, 1, kLongestPeriod));
}

}  // namespace varde::storage
