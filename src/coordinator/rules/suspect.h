// A feature that rules are applied to, and how a refusal names it.
#pragma once

#include "coordinator/rules/rule_book.h"
#include "coordinator/search/reader.h"

namespace varde {

struct Suspect {
  FeatureKey key;
  Bytes image;
  std::shared_ptr<const Ruling> ruling;  // Null for a neighbour that nobody is writing.
  std::optional<uint32_t> write;
  bool new_id = false;      // The server made it up for this try, so it tells the client nothing.
  Bytes former_properties;  // If they may have a text that is past the limit of a pattern.

  [[nodiscard]] Feature feature() const { return Feature(image); }
};
using SharedSuspect = std::shared_ptr<const Suspect>;

Violation::Culprit culprit_of(const CatalogView& view, const Suspect& suspect);
Violation::Culprit culprit_of(const CatalogView& view, const FeatureKey& key, BytesView client_id,
                              bool new_id = false, std::optional<uint32_t> write = {});
std::string describe(const Violation::Culprit& culprit);
// Errc::unprocessable. Requires that there are some.
Error refusal_of(const Violations& violations);

// Holds each against its schemas, and adds to the list until that is full. If they `are_unfilled`, their
// generated fields may be from before the rules, and are checked too.
Task<Status> check_each(const Context& context, std::vector<SharedSuspect> suspects, Instant deadline,
                        Violations& violations, bool are_unfilled = false);

}  // namespace varde
