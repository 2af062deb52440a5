#include "map/feature/filter_value.h"

#include <fmt/format.h>
#include <unicode/bytestream.h>
#include <unicode/casemap.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <chrono>
#include <cmath>
#include <locale>

#include "base/numbers.h"

namespace varde::cql {
namespace {

// These keep a filter's work on one feature small, however long its texts are.
constexpr size_t kMaxNumeralBytes = 64, kMaxJoinedBytes = 4096;

// Unicode's simple case mapping. Up and then down, so that both Greek sigmas meet.
std::string fold_letters(std::string_view text) {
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

// The canonical decomposition, without the characters that are to go. ICU gets one character at a time, and
// later a text that is in order, since it sorts a run of marks by insertion: in the square of its length.
template <class Goes>
icu::UnicodeString decomposed_without(std::string_view text, Goes goes) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2& canonical = *icu::Normalizer2::getNFDInstance(status);
  const icu::UnicodeString all = icu::UnicodeString::fromUTF8(text);
  std::vector<UChar32> kept;
  kept.reserve(all.length());
  icu::UnicodeString parts;
  for (int32_t at = 0; at < all.length(); at = all.moveIndex32(at, 1)) {
    if (const UChar32 whole = all.char32At(at); canonical.getDecomposition(whole, parts) == 0) {
      if (!goes(whole)) kept.push_back(whole);
      continue;
    }
    for (int32_t part = 0; part < parts.length(); part = parts.moveIndex32(part, 1)) {
      if (const UChar32 letter = parts.char32At(part); !goes(letter)) kept.push_back(letter);
    }
  }
  const auto rank = [&](UChar32 letter) { return canonical.getCombiningClass(letter); };
  for (auto run = kept.begin(); run != kept.end();) {
    const auto end = std::ranges::find(run + 1, kept.end(), 0, rank);
    if (!std::ranges::is_sorted(run, end, {}, rank)) std::ranges::stable_sort(run, end, {}, rank);
    run = end;
  }
  if (kept.empty()) return {};
  return icu::UnicodeString::fromUTF32(kept.data(), static_cast<int32_t>(kept.size()));
}

// From 2^63 on, a Number has no bits left for a fraction.
bool is_whole(Number number) {
  const Number size = std::abs(number);
  return size < 0x1p63L ? static_cast<int64_t>(number) == number : size <= 0x1p64L;
}

// As numbers if both can be read so, and otherwise as text.
std::partial_ordering order_across_types(const Value& left, const Value& right) {
  const std::optional<Number> a = number_of(left), b = number_of(right);
  if (a && b) return *a <=> *b;
  const auto *left_text = std::get_if<std::string>(&left), *right_text = std::get_if<std::string>(&right);
  if (const auto spelt = spelling_of(right); spelt && left_text != nullptr) return *left_text <=> *spelt;
  if (const auto spelt = spelling_of(left); spelt && right_text != nullptr) return *spelt <=> *right_text;
  return std::partial_ordering::unordered;
}

template <class Real>
Real apply(Real a, char operation, Real b) {
  switch (operation) {
    case '+':
      return a + b;
    case '-':
      return a - b;
    case '*':
      return a * b;
    case '/':
      return a / b;
    case '%':
      return std::fmod(a, b);
    default:
      return std::pow(a, b);
  }
}

}  // namespace

std::string fold_case(std::string_view text, Dialect dialect) {
  if (dialect != Dialect::current) return fold_letters(text);
  std::string folded;
  icu::StringByteSink<std::string> sink(&folded);
  UErrorCode status = U_ZERO_ERROR;
  icu::CaseMap::utf8Fold(0, text, sink, nullptr, status);
  return folded;
}

// The two Japanese sound marks make other syllables, and are no accents.
std::string strip_accents(std::string_view text) {
  if (std::ranges::all_of(text, [](uint8_t byte) { return byte < 0x80; })) return std::string(text);
  const auto is_accent = [](UChar32 letter) {
    return u_charType(letter) == U_NON_SPACING_MARK && letter != 0x3099 && letter != 0x309a;
  };
  UErrorCode status = U_ZERO_ERROR;
  std::string stripped;
  icu::Normalizer2::getNFCInstance(status)
      ->normalize(decomposed_without(text, is_accent), status)
      .toUTF8String(stripped);
  return stripped;
}

std::string without_any_marks(std::string_view text) {
  const auto is_mark = [](UChar32 letter) {
    return u_charType(letter) == U_NON_SPACING_MARK || u_getCombiningClass(letter) != 0;
  };
  std::string bare;
  decomposed_without(text, is_mark).toUTF8String(bare);
  return bare;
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

// JSON has no time type, so text that is compared with a time is read as one.
std::partial_ordering order_of(const Value& left, const Value& right, Dialect dialect) {
  const auto order = [&]<class A, class B>(const A& a, const B& b) -> std::partial_ordering {
    if constexpr (std::is_same_v<A, B> && !std::is_empty_v<A>) {
      return a <=> b;
    } else if constexpr (std::is_same_v<A, std::string> && std::is_same_v<B, Moment>) {
      if (const std::optional<Moment> moment = parse_moment(a)) return *moment <=> b;
    } else if constexpr (std::is_same_v<A, Moment> && std::is_same_v<B, std::string>) {
      if (const std::optional<Moment> moment = parse_moment(b)) return a <=> *moment;
    } else if constexpr (!std::is_empty_v<A> && !std::is_empty_v<B>) {
      if (dialect != Dialect::first) return order_across_types(left, right);
    }
    return std::partial_ordering::unordered;
  };
  return std::visit(order, left, right);
}

std::optional<Number> number_of(const Value& value) {
  if (const auto* number = std::get_if<Number>(&value)) return *number;
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? 1 : 0;
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr || text->size() > kMaxNumeralBytes) return std::nullopt;
  return parse_number(boost::trim_copy(*text, std::locale::classic()));
}

std::optional<std::string> spelling_of(const Value& value) {
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? "true" : "false";
  const auto* number = std::get_if<Number>(&value);
  if (number == nullptr) return std::nullopt;
  if (!is_whole(*number)) return fmt::format("{}", static_cast<double>(*number));
  const bool fits = *number != 0 && std::abs(*number) < 0x1p63L;  // A zero may have a sign.
  return fits ? fmt::to_string(static_cast<int64_t>(*number)) : fmt::format("{:.0f}", *number);
}

std::optional<bool> truth_of(const Value& value) {
  const std::optional<Number> number = number_of(value);
  return number ? std::optional(*number != 0) : std::nullopt;
}

// Integers stay exact to 64 bits. Anything else is rounded as a double, since stored numbers are.
Value calculate(const Value& left, char operation, const Value& right) {
  const auto *left_text = std::get_if<std::string>(&left), *right_text = std::get_if<std::string>(&right);
  if (operation == '+' && left_text != nullptr && right_text != nullptr) {
    return left_text->size() + right_text->size() <= kMaxJoinedBytes ? Value(*left_text + *right_text)
                                                                     : Null{};
  }
  const std::optional<Number> a = number_of(left), b = number_of(right);
  if (!a || !b) return Null{};
  if (const Number exact = apply(*a, operation, *b); is_whole(*a) && is_whole(*b) && is_whole(exact))
    return exact;
  const double rounded = apply(static_cast<double>(*a), operation, static_cast<double>(*b));
  return std::isfinite(rounded) ? Value(Number{rounded}) : Null{};
}

bool Literals::takes(const Value& literal) {
  return std::holds_alternative<Number>(literal) || std::holds_alternative<std::string>(literal);
}

Literals::Literals(std::vector<Value> literals) : literals_(std::move(literals)) {
  for (const Value& literal : literals_) {
    const auto* text = std::get_if<std::string>(&literal);
    if (text != nullptr) texts_.emplace_back(*text, &literal);
    if (const auto number = number_of(literal))
      (text != nullptr ? numerals_ : numbers_).emplace_back(*number, &literal);
  }
  std::ranges::sort(numbers_);
  std::ranges::sort(numerals_);
  std::ranges::sort(texts_);
}

boost::container::small_vector<const Value*, 3> Literals::nearest(const Value& sought) const {
  boost::container::small_vector<const Value*, 3> found;
  const auto add = [&](const auto& sorted, const auto& key) {
    const auto next = std::ranges::partition_point(sorted, [&](const auto& one) { return one.first < key; });
    if (!sorted.empty()) found.push_back((next == sorted.end() ? sorted.back() : *next).second);
  };
  const Number number = number_of(sought).value_or(0);
  add(numbers_, number);
  add(numerals_, number);
  if (texts_.empty()) return found;
  const auto* text = std::get_if<std::string>(&sought);
  text != nullptr ? add(texts_, *text) : add(texts_, spelling_of(sought).value_or(""));
  return found;
}

}  // namespace varde::cql
