// The values in a filter, and what happens when different types meet. QGIS hands its expressions to the
// server and shows what comes back, so the rules for that are those of QGIS.
#pragma once

#include <boost/container/small_vector.hpp>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace varde::cql {

enum class Dialect : uint8_t { first, current, qgis };  // See FilterFrame.

struct Null {};
struct Opaque {};  // An object, an array or the geometry: not null, and comparable with nothing.
struct Moment {
  int64_t seconds = 0;
  int32_t nanoseconds = 0;
  auto operator<=>(const Moment&) const = default;
};
using Number = long double;  // Holds every double and every 64-bit integer.
using Value = std::variant<Null, Opaque, bool, Number, std::string, Moment>;

std::string fold_case(std::string_view text, Dialect dialect);
std::string strip_accents(std::string_view text);      // As ACCENTI does.
std::string without_any_marks(std::string_view text);  // It also takes letters apart, and leaves them so.
std::optional<Number> parse_number(std::string_view text);
std::optional<Moment> parse_moment(std::string_view text);  // An RFC 3339 date, or date and time.

std::partial_ordering order_of(const Value& left, const Value& right, Dialect dialect);
std::optional<Number> number_of(const Value& value);         // Also of a boolean, or a text that spells one.
std::optional<std::string> spelling_of(const Value& value);  // Of a number or a boolean.
std::optional<bool> truth_of(const Value& value);
Value calculate(const Value& left, char operation, const Value& right);  // Null if there is no result.

// The numbers and texts of a long list, sorted so that a value need not be compared with them all.
class Literals {
 public:
  static bool takes(const Value& literal);
  explicit Literals(std::vector<Value> literals);
  Literals(const Literals&) = delete;

  // A few of them. One equals `sought` if any does, and one cannot be compared with it if any cannot.
  [[nodiscard]] boost::container::small_vector<const Value*, 3> nearest(const Value& sought) const;
  [[nodiscard]] const std::vector<Value>& all() const { return literals_; }

 private:
  std::vector<Value> literals_;
  std::vector<std::pair<Number, const Value*>> numbers_, numerals_;  // The latter are texts that spell one.
  std::vector<std::pair<std::string_view, const Value*>> texts_;
};

}  // namespace varde::cql
