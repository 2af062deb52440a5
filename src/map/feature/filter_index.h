// Finds which of many filters may accept a feature, without evaluating any. Each is filed under something
// that it cannot do without: a property's value, a range of values, or a piece of text.
#pragma once

#include <map>

#include "map/feature/filter.h"
#include "map/feature/intervals.h"

namespace varde {

class FilterIndex {
 public:
  // False if the filter requires nothing of that kind. It is then not in the index.
  bool add(const Filter& filter, uint32_t owner);
  void seal();  // After the last add().

  // Visits the owner of each filter that accepts a feature with these properties, some twice, and few others.
  void find(BytesView properties, FunctionRef<void(uint32_t)> visit) const;

 private:
  // A property, read in one way.
  struct Subject {
    uint32_t number = 0;
    uint32_t piece_sizes = 0;  // A bit for each.
    Intervals<cql::Number> numbers, seconds;
    Intervals<std::string> texts;
  };
  using Reading = std::optional<cql::Dialect>;  // In which its case is folded, if it is.
  struct Need;
  class Analysis;

  void find(const Subject& subject, const cql::Value& value, FunctionRef<void(uint32_t)> visit) const;

  std::map<Bytes, std::map<Reading, Subject>, std::less<>> subjects_;
  uint32_t subject_count_ = 0;
  std::vector<std::pair<uint32_t, uint32_t>> filed_;  // Hashes of values and pieces, with their owners.
  std::vector<uint32_t> uses_;                        // Of hashes, roughly, until seal().
};

}  // namespace varde
