// For a scan without an index. It turns most features away by how their keys would begin, or by the range of
// a number, which is ten times quicker than to evaluate the filter.
#pragma once

#include <bitset>

#include "map/feature/version.h"

namespace varde {

class Filter;
namespace cql {
struct Condition;
}

class KeyScreen {
 public:
  explicit KeyScreen(const Filter& filter);

  // Requires that it is no stub. It charges for its work.
  bool rules_out(Feature feature, const Dictionary* dictionary);
  void forget_dictionary() { dictionary_ = nullptr; }  // Before the last one may have been freed.

 private:
  // Of a dictionary's code, for one field. A key's value follows among the literals.
  enum class Meaning : uint8_t { unknown, other_member, other_key, own_key, no_code, refused, admitted };

  struct Field {
    Bytes name;
    uint32_t sizes = 0;                           // A bit for each size that a start has.
    std::bitset<4096> starts, stems;              // By their hashes. A stem is the beginning of a start.
    int64_t least = INT64_MIN, most = INT64_MAX;  // Of a number's whole part.
    std::array<Meaning, Dictionary::kCodes> meanings{};

    [[nodiscard]] bool refuses_start(uint64_t start, size_t known) const;
    [[nodiscard]] bool refuses_text(BytesView unquoted) const;
    [[nodiscard]] bool refuses_number(BytesView stored) const;
    [[nodiscard]] bool refuses(BytesView stored) const;
    [[nodiscard]] Meaning meaning_of(BytesView entry) const;
    bool refuses_coded(BytesView properties, const Dictionary& dictionary);
  };

  Field& field_named(const Bytes& name);
  void add_ranges(const cql::Condition& condition);

  std::vector<Field> fields_;
  const Dictionary* dictionary_ = nullptr;  // The meanings are of this one.
};

}  // namespace varde
