#pragma once

#include "store/run.h"

namespace varde::storage {

// A Retention, arranged to judge many versions. It never changes, so any thread may use it.
class Sieve {
 public:
  explicit Sieve(Retention retention);

  [[nodiscard]] const Retention& retention() const { return retention_; }
  [[nodiscard]] bool keeps(const Layer& layer, const Outline& version) const;
  // True only if it keeps nothing of the run. Reads no row.
  [[nodiscard]] bool drops_all(const Part& part) const;
  // True only if every row is within the history of its collection. Likewise.
  [[nodiscard]] bool keeps_all(const Part& part) const;

 private:
  using Pins = std::span<const Retention::Pin>;
  [[nodiscard]] Pins pins_within(Timestamp begin, Timestamp end) const;
  [[nodiscard]] bool any_span(Timestamp begin, Timestamp end,
                              FunctionRef<bool(const Retention::Pin&)> test) const;

  Retention retention_;                // Its pins are in time order.
  std::vector<Retention::Pin> spans_;  // Those of more than a moment.
};

}  // namespace varde::storage
