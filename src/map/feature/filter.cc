#include "map/feature/filter.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/effort.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"
#include "map/feature/property.h"
#include "map/geo/exact.h"

namespace varde {
namespace {

constexpr Duration kStep = 25ns;

}  // namespace

namespace cql {
namespace {

using Kind = Condition::Kind;

// Ordered so that AND is the least of its terms and OR the greatest.
enum class Truth : uint8_t { no, unknown, yes };
Truth truth(bool holds) { return holds ? Truth::yes : Truth::no; }

class Subject;
Truth evaluate(const Condition& condition, Subject& subject);

// Unpacks each part of a feature once, however many conditions name it.
class Subject {
 public:
  Subject(Feature feature, const Dictionary* dictionary, Dialect dialect, size_t slots)
      : feature(feature), dialect(dialect), dictionary_(dictionary), values_(slots) {}

  const Value& value_of(const Operand& operand) {
    if (operand.kind == Operand::Kind::literal) return operand.literal;
    std::optional<Value>& value = values_[operand.slot];
    if (value) return *value;
    value = compute(operand);
    if (auto* text = std::get_if<std::string>(&*value)) {
      if (operand.fold_case) *text = fold_case(*text, dialect);
      if (operand.strip_accents) *text = strip_accents(*text);
    }
    return *value;
  }

  const Geometry& geometry() { return geometry_ ? *geometry_ : geometry_.emplace(feature.geometry()); }

  const Feature feature;
  const Dialect dialect;

 private:
  Value compute(const Operand& operand) {
    if (operand.kind == Operand::Kind::condition) {
      const Truth result = evaluate(operand.condition.front(), *this);
      return result == Truth::unknown ? Value() : Value(result == Truth::yes);
    }
    if (operand.kind == Operand::Kind::arithmetic) {
      Value result = value_of(operand.numbers.front());
      for (size_t i = 0; i < operand.operators.size(); ++i)
        result = calculate(result, operand.operators[i], value_of(operand.numbers[i + 1]));
      return result;
    }
    if (operand.kind == Operand::Kind::geometry_type) {
      const GeometryType type = geometry_type_of(feature);
      return type == GeometryType::null ? Value() : Value(std::string(name_of(type)));
    }
    const BytesView stored = find_property(feature, dictionary_, operand.key, buffer_);
    const bool is_geometry = stored.empty() && operand.key == "\"geometry\"" && feature.has_geometry();
    return is_geometry ? Opaque{} : stored_value(stored);
  }

  const Dictionary* dictionary_;
  Bytes buffer_;
  boost::container::small_vector<std::optional<Value>, 4> values_;
  std::optional<Geometry> geometry_;
};

Truth compare(const Value& left, uint8_t orders, const Value& right, Dialect dialect) {
  const std::partial_ordering order = order_of(left, right, dialect);
  if (order == std::partial_ordering::unordered) return Truth::unknown;
  return truth((orders & (order < 0   ? Condition::kLess
                          : order > 0 ? Condition::kGreater
                                      : Condition::kEqual)) != 0);
}

Truth like(const Value& value, const LikePattern& pattern, Dialect dialect) {
  if (const auto* text = std::get_if<std::string>(&value)) return truth(pattern.matches(*text));
  const std::optional<std::string> spelt = dialect == Dialect::first ? std::nullopt : spelling_of(value);
  return spelt ? truth(pattern.matches(*spelt)) : Truth::unknown;
}

Truth intersects(const Condition& place, Subject& subject) {
  if (!subject.feature.has_geometry()) return Truth::unknown;
  return truth(
      std::ranges::any_of(place.boxes, [&](const Box& box) { return subject.feature.intersects(box); }) &&
      (!place.geometry || intersects(subject.geometry(), *place.geometry)) &&
      (!place.area ||
       (place.area->may_touch(subject.feature.box()) && place.area->touches(subject.geometry()))));
}

Truth evaluate(const Condition& condition, Subject& subject) {
  const auto operand = [&](size_t index) -> const Value& {
    return subject.value_of(condition.operands[index]);
  };
  const auto is_null = [&](size_t index) { return std::holds_alternative<Null>(operand(index)); };
  Truth result = truth(condition.kind == Kind::all);
  switch (condition.kind) {
    case Kind::all:
      for (size_t i = 0; i < condition.terms.size() && result != Truth::no; ++i) {
        result = std::min(result, evaluate(condition.terms[i], subject));
      }
      return result;
    case Kind::any:
      for (size_t i = 0; i < condition.terms.size() && result != Truth::yes; ++i) {
        result = std::max(result, evaluate(condition.terms[i], subject));
      }
      return result;
    case Kind::negation:
      result = evaluate(condition.terms[0], subject);
      return result == Truth::unknown ? result : truth(result == Truth::no);
    case Kind::compare:
      return compare(operand(0), condition.orders, operand(1), subject.dialect);
    case Kind::like:
      return like(operand(0), *condition.pattern, subject.dialect);
    case Kind::in: {
      const Value& sought = operand(0);
      for (size_t i = 1; i < condition.operands.size() && result != Truth::yes; ++i) {
        result = std::max(result, compare(sought, Condition::kEqual, operand(i), subject.dialect));
      }
      if (!condition.literals) return result;
      for (const Value* literal : condition.literals->nearest(sought))
        result = std::max(result, compare(sought, Condition::kEqual, *literal, subject.dialect));
      return result;
    }
    case Kind::is_null:
      return truth(is_null(0));
    case Kind::is:
      return truth((is_null(0) && is_null(1)) || order_of(operand(0), operand(1), subject.dialect) == 0);
    case Kind::is_true: {
      const std::optional<bool> holds = truth_of(operand(0));
      return holds ? truth(*holds) : Truth::unknown;
    }
    case Kind::intersects:
      return intersects(condition, subject);
  }
  return Truth::unknown;
}

// Under AND it takes the smallest box and not the overlap, since a line can touch two boxes apart.
std::optional<Box> required_box(const Condition& condition) {
  const auto size = [](const Box& box) { return (box.max_x - box.min_x) + (box.max_y - box.min_y); };
  std::optional<Box> required;
  for (const Box& box : condition.boxes) required = required.value_or(box).merged(box);
  for (const Condition& term : condition.terms) {
    const std::optional<Box> box = required_box(term);
    if (condition.kind == Kind::all) {
      if (box && (!required || size(*box) < size(*required))) required = box;
    } else if (condition.kind == Kind::any && box) {
      required = required.value_or(*box).merged(*box);
    } else {
      return std::nullopt;
    }
  }
  return required;
}

}  // namespace

Value stored_value(BytesView stored) {
  switch (stored.empty() ? 'n' : stored[0]) {
    case 'n':
      return Null{};
    case 't':
    case 'f':
      return stored[0] == 't';
    case '"':
      return json::unquote(stored);
    default:
      if (const std::optional<Number> number = parse_number(stored)) return *number;
      return Opaque{};
  }
}

}  // namespace cql

std::vector<Box> boxes_of(const Box& bbox) {
  if (bbox.min_x <= bbox.max_x) return {bbox};
  return {{bbox.min_x, bbox.min_y, kFar, bbox.max_y}, {-kFar, bbox.min_y, bbox.max_x, bbox.max_y}};
}

namespace {

size_t text_bytes(const cql::Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr ? text->size() : 0;
}

}  // namespace

void Filter::weigh(const cql::Operand& operand) {
  cost_ += kStep + 2 * kStep * operand.numbers.size();
  bytes_ += sizeof operand + text_bytes(operand.literal);
  has_geometry_type_ |= operand.kind == cql::Operand::Kind::geometry_type;
  if (operand.kind == cql::Operand::Kind::property) {
    cost_ += operand.strip_accents ? 500ns : 0ns;
    per_property_kilobyte_ += (operand.fold_case ? 5us : 200ns) + (operand.strip_accents ? 30us : 0ns);
  }
  for (const cql::Operand& number : operand.numbers) weigh(number);
  for (const cql::Condition& inner : operand.condition) weigh(inner);
}

void Filter::weigh(const cql::Condition& condition) {
  constexpr Duration kSearch = 300ns, kPlace = 1us, kVertex = 30ns;
  cost_ += kStep;
  bytes_ += sizeof condition;
  has_places_ |= condition.kind == cql::Condition::Kind::intersects;
  if (condition.pattern) {
    cost_ += kSearch;
    per_property_kilobyte_ += 5us;
    bytes_ += sizeof(LikePattern);
  }
  if (condition.literals) {
    cost_ += kSearch;
    for (const cql::Value& literal : condition.literals->all())
      bytes_ += 2 * sizeof literal + text_bytes(literal);
  }
  if (condition.geometry || condition.area) {
    cost_ += kPlace;
    per_geometry_kilobyte_ += condition.area ? 100us : 5us;
  }
  if (condition.geometry) {
    for_each_vertex(*condition.geometry, [&](const Vertex& /*vertex*/) {
      cost_ += kVertex;
      per_geometry_kilobyte_ += kVertex;
      bytes_ += (condition.area ? 8 : 1) * sizeof(Vertex);
    });
  }
  for (const cql::Condition& term : condition.terms) weigh(term);
  for (const cql::Operand& operand : condition.operands) weigh(operand);
}

Duration Filter::cost_of_size(Feature feature) const {
  const size_t properties = feature.properties().size();
  return per_kilobyte(per_property_kilobyte_, properties) +
         per_kilobyte(per_geometry_kilobyte_, feature.bytes().size() - properties);
}

bool Filter::accepts(Feature feature, const Dictionary* dictionary) const {
  cql::Subject subject(feature, dictionary, dialect_, slots_);
  return cql::evaluate(root_, subject) == cql::Truth::yes;
}

std::optional<Box> Filter::required_box() const { return cql::required_box(root_); }

}  // namespace varde
