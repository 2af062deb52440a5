// A condition on one feature, in CQL2 text (OGC 21-065). docs/filters.md lists what is understood.
#pragma once

#include <compare>
#include <memory>
#include <set>
#include <variant>

#include "feature/feature.h"
#include "feature/like_pattern.h"

namespace varde {

inline constexpr size_t kMaxFilterBytes = 256 << 10;

// The boxes of a bbox: two if its west edge is east of its east edge, as across the antimeridian.
std::vector<Box> boxes_of(const Box& bbox);

namespace cql {

struct Null {};
struct Opaque {};  // An object, an array or the geometry: not null, and comparable with nothing.
struct Moment {
  int64_t seconds = 0;
  int32_t nanoseconds = 0;
  auto operator<=>(const Moment&) const = default;
};
using Number = long double;  // Holds every double and every 64-bit integer.
using Value = std::variant<Null, Opaque, bool, Number, std::string, Moment>;

std::string fold_case(std::string_view text);
std::optional<Number> parse_number(std::string_view text);
std::optional<Moment> parse_moment(std::string_view text);  // An RFC 3339 date, or date and time.

struct Operand {
  Bytes key;      // Of a property, as stored JSON spells it. Empty for a literal.
  Value literal;  // Already folded, if it is to be.
  bool fold_case = false;
  size_t slot = 0;  // Operands that read the same property in the same way share one, and its value.
};

struct Condition {
  enum class Kind : uint8_t { all, any, negation, compare, like, in, is_null, intersects };
  // For `compare`: the orders of its operands that satisfy it.
  static constexpr uint8_t kLess = 1, kEqual = 2, kGreater = 4;

  Kind kind{};
  uint8_t orders = 0;
  std::vector<Condition> terms;   // all, any, negation
  std::vector<Operand> operands;  // compare, like, in, is_null
  std::shared_ptr<const LikePattern> pattern;
  std::vector<Box> boxes;            // intersects: one of these,
  std::optional<Geometry> geometry;  // and this too, if it is present.
};

}  // namespace cql

class Filter {
 public:
  static Result<Filter> parse(std::string_view text);

  // As in SQL, a comparison with null or across types is unknown, and so is its negation.
  [[nodiscard]] bool accepts(Feature feature) const;
  // A box that every accepted feature's geometry intersects, if the filter implies one.
  [[nodiscard]] std::optional<Box> required_box() const;
  [[nodiscard]] const std::set<std::string>& properties() const { return properties_; }

 private:
  cql::Condition root_;
  size_t slots_ = 0;
  std::set<std::string> properties_;
};

}  // namespace varde
