// The keys under which an attribute index files a feature, and those that a filter needs. journal/indexes.md
// has the reasons.
//
// Invariant: a feature that a filter accepts has a key that begins with one of the prefixes of each of its
// probes. Keys ignore case, accents and types, so an index finds too much, and the filter decides.
#pragma once

#include <bitset>

#include "map/feature/version.h"

namespace varde {

class Filter;

using IndexFields = std::vector<std::string>;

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

// For a scan without an index. It turns most features away by how their keys would begin, which is several
// times quicker than to evaluate the filter.
class KeyScreen {
 public:
  explicit KeyScreen(const Filter& filter);
  bool rules_out(Feature feature, const Dictionary* dictionary);  // Requires that it is no stub.

 private:
  struct Field {
    Bytes name;
    uint32_t sizes = 0;        // A bit for each size that a start has.
    std::bitset<4096> starts;  // By their hashes.
  };
  std::vector<Field> fields_;
  Bytes buffer_;
};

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
