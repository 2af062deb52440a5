// The keys under which an attribute index files a feature, and those that a filter needs. journal/indexes.md
// has the reasons.
//
// Invariant: a feature that a filter accepts has a key that begins with one of the prefixes of each of its
// probes. Keys ignore case, accents and types, so an index finds too much, and the filter decides.
#pragma once

#include "map/feature/version.h"

namespace varde {

class Filter;

using IndexFields = std::vector<std::string>;

inline constexpr size_t kLargeFilter = 16 << 10;         // In bytes of memory.
inline constexpr size_t kMostPrefixes = 4096;            // Of one probe.
inline constexpr std::string_view kKeyOfStubs = "\xff";  // It is in every probe. No UTF-8 begins so.

struct Probe {
  IndexFields fields;
  std::vector<Bytes> prefixes;  // Sorted, and none begins with another.

  [[nodiscard]] bool admits(BytesView key) const;
};

// One probe for each index that serves a filter. It is empty if none does.
using Sought = std::vector<Probe>;

Sought sought_by(const Filter& filter, std::span<const IndexFields> indexes);
bool may_be_sought(const Sought& sought, Feature feature);

// The same for two texts that are equal with CASEI or ACCENTI. That of a prefix is a prefix.
std::string coarse_text(std::string_view text);

class KeyMaker {
 public:
  static constexpr size_t kMostFields = 4;  // So a key takes under 256 bytes.
  static constexpr Duration kCost = 400ns;  // Of a feature.

  explicit KeyMaker(const IndexFields& fields);
  // None if the first field has no value to compare. They are valid until the next call.
  std::span<const Bytes> keys_of(Feature feature, const Dictionary* dictionary = nullptr);

 private:
  std::vector<Bytes> names_;  // As stored JSON spells them.
  std::vector<Bytes> keys_;
  Bytes buffer_;
};

}  // namespace varde
