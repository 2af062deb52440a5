// A condition on one feature, in CQL2 text (OGC 21-065). docs/reference/filters.md lists what is understood.
#pragma once

#include <memory>
#include <set>

#include "map/feature/filter_value.h"
#include "map/feature/like_pattern.h"
#include "map/feature/predicate.h"

namespace varde {

class Dictionary;
struct KnownProbes;

inline constexpr size_t kMaxFilterBytes = 256 << 10;

// The boxes of a bbox: two if its west edge is east of its east edge, as across the antimeridian.
std::vector<Box> boxes_of(const Box& bbox);

namespace cql {

struct Condition;

struct Operand {
  enum class Kind : uint8_t { literal, property, arithmetic, condition, geometry_type };

  Kind kind{};
  Value literal;                                  // Already folded, if it is to be.
  Bytes key;                                      // Of a property, as stored JSON spells it.
  std::vector<Operand> numbers;                   // Of arithmetic, which goes from left to right,
  std::string operators;                          // with one of these between each two.
  std::vector<Condition> condition;               // One, whose truth is the value.
  bool fold_case = false, strip_accents = false;  // In that order.
  size_t slot = 0;  // For its value. Operands that read the same property in the same way share one.
};

struct Condition {
  enum class Kind : uint8_t { all, any, negation, compare, like, in, is_null, is, is_true, intersects };
  // For `compare`: the orders of its operands that satisfy it.
  static constexpr uint8_t kLess = 1, kEqual = 2, kGreater = 4;

  Kind kind{};
  uint8_t orders = 0;
  std::vector<Condition> terms;   // all, any, negation
  std::vector<Operand> operands;  // compare, like, in, is_null, is, is_true
  std::shared_ptr<const LikePattern> pattern;
  std::shared_ptr<const Literals> literals;  // in: the rest of the list
  std::vector<Box> boxes;                    // intersects: one of these,
  std::optional<Geometry> geometry;          // and this too, if it is present,
  std::shared_ptr<const Area> area;          // and this.
};

Value stored_value(BytesView stored);  // Of a property. Null if it is empty.

// Turns long lists, and long series of `property = literal OR ...`, into sets.
void index_lists(Condition& condition);

// How QGIS must spell a property for it not to be read as a keyword. It quotes no name of letters.
std::string_view name_for_qgis(std::string_view property);

}  // namespace cql

class Filter {
 public:
  static constexpr Format kGeometryTypeFormat = 6;  // Older nodes could not parse that function.

  static Result<Filter> parse(std::string_view text, const std::optional<FilterFrame>& frame);

  // As in SQL, a comparison with null is unknown, and so is its negation. With a dictionary, the feature is
  // coded.
  [[nodiscard]] bool accepts(Feature feature, const Dictionary* dictionary = nullptr) const;
  [[nodiscard]] bool has_places() const { return has_places_; }
  [[nodiscard]] bool has_geometry_type() const { return has_geometry_type_; }
  // A box that every accepted feature's geometry intersects, if the filter implies one.
  [[nodiscard]] std::optional<Box> required_box() const;
  [[nodiscard]] Duration cost() const { return cost_; }  // Of accepts(), for a feature of ordinary size.
  [[nodiscard]] Duration cost_of_size(Feature feature) const;  // What a larger one adds.
  [[nodiscard]] size_t bytes() const { return bytes_; }        // Of memory, roughly.
  [[nodiscard]] const cql::Condition& root() const { return root_; }
  [[nodiscard]] cql::Dialect dialect() const { return dialect_; }
  [[nodiscard]] const std::set<std::string>& properties() const { return properties_; }
  [[nodiscard]] const std::vector<Box>& covers() const { return covers_; }

  mutable std::shared_ptr<const KnownProbes> probes;  // For sought_by(), on its host's thread alone.

 private:
  void weigh(const cql::Condition& condition);
  void weigh(const cql::Operand& operand);

  cql::Condition root_;
  Duration cost_{};
  Duration per_property_kilobyte_{}, per_geometry_kilobyte_{};
  size_t bytes_ = 0;
  cql::Dialect dialect_{};
  size_t slots_ = 0;
  bool has_places_ = false, has_geometry_type_ = false;
  std::vector<Box> covers_;
  std::set<std::string> properties_;
};

}  // namespace varde
