#include "feature/filter.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <locale>

#include "base/numbers.h"
#include "feature/json.h"
#include "geo/exact.h"

namespace varde {
namespace cql {
namespace {

using Kind = Condition::Kind;

// Ordered so that AND is the least of its terms and OR the greatest.
enum class Truth : uint8_t { no, unknown, yes };
Truth truth(bool holds) { return holds ? Truth::yes : Truth::no; }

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

// Unpacks each part of a feature once, however many conditions name it.
class Subject {
 public:
  Subject(Feature feature, size_t slots) : feature(feature), values_(slots) {}

  const Value& value_of(const Operand& operand) {
    if (operand.key.empty()) return operand.literal;
    std::optional<Value>& value = values_[operand.slot];
    if (value) return *value;
    const BytesView stored = json::find(feature.properties(), operand.key);
    const bool is_geometry = stored.empty() && operand.key == "\"geometry\"" && feature.has_geometry();
    value = is_geometry ? Opaque{} : stored_value(stored);
    if (auto* text = std::get_if<std::string>(&*value); text != nullptr && operand.fold_case)
      *text = fold_case(*text);
    return *value;
  }

  const Geometry& geometry() { return geometry_ ? *geometry_ : geometry_.emplace(feature.geometry()); }

  const Feature feature;

 private:
  boost::container::small_vector<std::optional<Value>, 4> values_;
  std::optional<Geometry> geometry_;
};

// JSON has no time type, so text that is compared with a time is read as one.
std::partial_ordering order_of(const Value& left, const Value& right) {
  const auto order = []<class A, class B>(const A& a, const B& b) -> std::partial_ordering {
    if constexpr (std::is_same_v<A, B> && !std::is_empty_v<A>) {
      return a <=> b;
    } else if constexpr (std::is_same_v<A, std::string> && std::is_same_v<B, Moment>) {
      if (const std::optional<Moment> moment = parse_moment(a)) return *moment <=> b;
    } else if constexpr (std::is_same_v<A, Moment> && std::is_same_v<B, std::string>) {
      if (const std::optional<Moment> moment = parse_moment(b)) return a <=> *moment;
    }
    return std::partial_ordering::unordered;
  };
  return std::visit(order, left, right);
}

Truth compare(const Value& left, uint8_t orders, const Value& right) {
  const std::partial_ordering order = order_of(left, right);
  if (order == std::partial_ordering::unordered) return Truth::unknown;
  return truth((orders & (order < 0   ? Condition::kLess
                          : order > 0 ? Condition::kGreater
                                      : Condition::kEqual)) != 0);
}

Truth evaluate(const Condition& condition, Subject& subject) {
  const Feature feature = subject.feature;
  const auto operand = [&](size_t index) -> const Value& {
    return subject.value_of(condition.operands[index]);
  };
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
      return compare(operand(0), condition.orders, operand(1));
    case Kind::like: {
      const auto* text = std::get_if<std::string>(&operand(0));
      return text ? truth(condition.pattern->matches(*text)) : Truth::unknown;
    }
    case Kind::in: {
      const Value& sought = operand(0);
      for (size_t i = 1; i < condition.operands.size() && result != Truth::yes; ++i) {
        result = std::max(result, compare(sought, Condition::kEqual, operand(i)));
      }
      return result;
    }
    case Kind::is_null:
      return truth(std::holds_alternative<Null>(operand(0)));
    case Kind::intersects:
      if (!feature.has_geometry()) return Truth::unknown;
      return truth(
          std::ranges::any_of(condition.boxes, [&](const Box& box) { return feature.intersects(box); }) &&
          (!condition.geometry || intersects(subject.geometry(), *condition.geometry)));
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

// Unicode's simple case mapping. Up and then down, so that both Greek sigmas meet.
std::string fold_case(std::string_view text) {
  static const std::locale kUnicode("C.UTF-8");
  const auto& utf8 = std::use_facet<std::codecvt<wchar_t, char, std::mbstate_t>>(kUnicode);
  const auto& cases = std::use_facet<std::ctype<wchar_t>>(kUnicode);
  std::mbstate_t state{};
  std::wstring wide(text.size(), 0);
  const char* read_to = nullptr;
  wchar_t* wide_end = nullptr;
  utf8.in(state, text.begin(), text.end(), read_to, wide.data(), wide.data() + wide.size(), wide_end);
  cases.toupper(wide.data(), wide_end);
  cases.tolower(wide.data(), wide_end);
  std::string folded(4 * wide.size(), 0);
  const wchar_t* written_from = nullptr;
  char* folded_end = nullptr;
  utf8.out(state, wide.data(), wide_end, written_from, folded.data(), folded.data() + folded.size(),
           folded_end);
  folded.resize(folded_end - folded.data());
  return folded;
}

std::optional<Number> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  if (const auto number = varde::parse_number<int64_t>(text)) return *number;
  if (const auto number = varde::parse_number<uint64_t>(text)) return *number;
  if (const auto number = varde::parse_number<double>(text); number && std::isfinite(*number)) return *number;
  return std::nullopt;
}

// A time without an offset is in UTC, and a date is its first instant.
std::optional<Moment> parse_moment(std::string_view text) {
  bool ok = true;
  const auto skip = [&](std::string_view choices) {
    const bool found = !text.empty() && choices.find(text[0]) != std::string_view::npos;
    text.remove_prefix(found ? 1 : 0);
    return found;
  };
  const auto field = [&](size_t digits, unsigned limit, std::string_view separator = {}) {
    const std::optional<unsigned> value = varde::parse_number<unsigned>(text.substr(0, digits));
    ok = ok && text.size() >= digits && value && *value <= limit;
    text.remove_prefix(std::min(digits, text.size()));
    ok = ok && (separator.empty() || skip(separator));
    return ok ? static_cast<int>(*value) : 0;
  };
  const auto hours_and_minutes = [&] {
    const int hours = field(2, 23, ":");
    return hours * 3600 + field(2, 59) * 60;
  };
  const std::chrono::year_month_day date{std::chrono::year(field(4, 9999, "-")),
                                         std::chrono::month(field(2, 12, "-")),
                                         std::chrono::day(field(2, 31))};
  if (!ok || !date.ok()) return std::nullopt;
  Moment moment{std::chrono::sys_seconds(std::chrono::sys_days(date)).time_since_epoch().count()};
  if (skip("Tt ")) {
    moment.seconds += hours_and_minutes();
    if (skip(":")) moment.seconds += field(2, 60);
    if (skip(".")) {
      for (int32_t weight = 100'000'000; ok && !text.empty() && text[0] >= '0' && text[0] <= '9';
           weight /= 10) {
        moment.nanoseconds += field(1, 9) * weight;
      }
    }
    if (skip("+")) {
      moment.seconds -= hours_and_minutes();
    } else if (skip("-")) {
      moment.seconds += hours_and_minutes();
    } else {
      skip("Zz");
    }
  }
  return ok && text.empty() ? std::optional(moment) : std::nullopt;
}

}  // namespace cql

std::vector<Box> boxes_of(const Box& bbox) {
  if (bbox.min_x <= bbox.max_x) return {bbox};
  constexpr double kFar = std::numeric_limits<double>::max();
  return {{bbox.min_x, bbox.min_y, kFar, bbox.max_y}, {-kFar, bbox.min_y, bbox.max_x, bbox.max_y}};
}

bool Filter::accepts(Feature feature) const {
  cql::Subject subject(feature, slots_);
  return cql::evaluate(root_, subject) == cql::Truth::yes;
}

std::optional<Box> Filter::required_box() const { return cql::required_box(root_); }

}  // namespace varde
