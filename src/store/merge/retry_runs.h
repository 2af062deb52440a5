// Retry records outnumber features, never change, and expire in the order of their making. So merges move
// them to files of their own, one for each period of about a seventh of their life, which are dropped whole.
#pragma once

#include "store/run.h"

namespace varde::storage {

// Whether a merge of these should write their retry records apart: they have at least so many, and other
// rows.
bool are_worth_parting(std::span<const Part> inputs, uint32_t fewest);
// The same parts, in which either the retry records or all other rows are dead. One with none left stays.
std::vector<Part> only_retries(std::vector<Part> parts);
std::vector<Part> without_retries(std::vector<Part> parts);

class RetryPeriods {
 public:
  RetryPeriods(const std::vector<Part>& parts, const Retention& retention);

  // That of its newest row.
  [[nodiscard]] uint64_t of(const RunSummary& run) const { return raw(run.bounds.last_begin) / length_; }
  [[nodiscard]] uint64_t latest() const { return latest_ / length_; }
  // Whether its last row expires so soon after its first that a clean-up had better wait.
  [[nodiscard]] bool is_brief(const RunSummary& run) const {
    return raw(run.bounds.last_begin) - raw(run.bounds.first_begin) <= 2 * length_;
  }

 private:
  uint64_t latest_ = 0, length_;
};

}  // namespace varde::storage
