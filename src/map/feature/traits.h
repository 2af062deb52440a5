// What a schema has to know of a feature: the kind of each of its values, and of its geometry.
#pragma once

#include <map>

#include "map/feature/dictionary.h"

namespace varde {

// As fine as the distinctions by which a GIS client would lose something.
enum class ValueKind : uint8_t {
  null,
  boolean,
  int32,
  int53,  // Beyond 32 bits, and exact as a double.
  int64,
  uint64,
  real,
  date,
  date_time,
  text,
  object,
  empty_list,
  boolean_list,
  int32_list,
  number_list,
  text_list,
  other_list,
};

ValueKind kind_of(BytesView stored_json);

struct Traits {
  struct Field {
    uint32_t kinds = 0;  // A bit for each ValueKind.
    uint32_t place = 0;  // The latest that it comes among a feature's properties.
  };
  // The key under which the geometry goes. Its kinds are a bit for each GeometryType, and kHeights.
  static constexpr BytesView kGeometry = "";
  static constexpr uint8_t kHeights = 8;
  // What the keys may take in all, counting kFieldOverhead for each. Keys that are data must not fill memory.
  static constexpr size_t kMostBytes = 4 << 20, kFieldOverhead = 64;

  std::map<Bytes, Field> fields;  // By key, with its quotes.

  void add(const Bytes& key, Field field);
  void add(Traits more);
  [[nodiscard]] Status check_size() const;
};

Error too_many_fields();

template <class... Kinds>
constexpr uint32_t bits_of(Kinds... kinds) {
  return ((uint32_t{1} << static_cast<uint8_t>(kinds)) | ...);
}

// Calls visit(key, kind, place). A stub has no traits: its home has the whole feature.
void for_each_trait(Feature feature, FunctionRef<void(BytesView, uint8_t, uint32_t)> visit);

// The same for coded features. It parses each entry of a dictionary once, and only the rest for each feature.
class CodedTraits {
 public:
  // The visitor also gets a memo of its own: zero, or what it has left there for the same key.
  using Visit = FunctionRef<void(BytesView, uint8_t, uint32_t, uint32_t& memo)>;
  void for_each(Feature coded, const Dictionary& dictionary,
                Visit visit);  // The dictionary must outlive this.

 private:
  struct Entry {
    uint8_t key_size = 0;  // Zero until it has been parsed.
    ValueKind kind{};
    uint32_t memo = 0;
  };

  const Dictionary* dictionary_ = nullptr;
  std::array<Entry, Dictionary::kCodes> entries_{};
  uint32_t geometry_memo_ = 0;
  Expander expander_;
};

}  // namespace varde
