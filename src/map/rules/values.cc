#include "map/rules/values.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <cmath>

#include "base/numbers.h"
#include "map/feature/traits.h"
#include "map/rules/schema.h"

namespace varde::rules {
namespace {

constexpr size_t kMostProgramSize = 20'000;  // Of all a schema's patterns, in RE2's instructions.
// RE2 cannot be interrupted, and may look at each byte once for each instruction.
constexpr size_t kMostMatchingSteps = kTextForAnyPattern * kMostProgramSize;
constexpr size_t kLongestQuote = 200;

bool is_number(BytesView value) {
  return value.front() == '-' || (value.front() >= '0' && value.front() <= '9');
}

long double number_in(BytesView value) {
  if (const auto whole = parse_number<int64_t>(value)) return *whole;
  if (const auto large = parse_number<uint64_t>(value)) return *large;
  return parse_number<double>(value).value_or(0);
}

// As RFC 3339 has it, but the zone may be left out.
bool is_date_time(BytesView value) {
  static const RE2 kTime(
      R"([Tt]([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)?)");
  constexpr size_t kDateChars = 10;
  const std::string text = json::unquote(value);
  return text.size() > kDateChars && kind_of(json::quote(text.substr(0, kDateChars))) == ValueKind::date &&
         RE2::FullMatch(text.substr(kDateChars), kTime);
}

std::string_view type_of(BytesView value) {
  if (is_number(value)) return "number";
  if (value.front() == '"') return "string";
  if (value.front() == '[') return "array";
  if (value.front() == '{') return "object";
  return value == "null" ? "null" : "boolean";
}

bool has_type(BytesView value, std::string_view type) {
  if (type == "integer" && is_number(value)) return std::trunc(number_in(value)) == number_in(value);
  return type == type_of(value);
}

std::string shown(BytesView value) {
  if (value.front() == '[' || value.front() == '{') return fmt::format("an {}", type_of(value));
  return value.front() == '"' ? json::excerpt(json::unquote(value)) : std::string(value);
}

std::vector<BytesView> elements_of(BytesView array) {
  std::vector<BytesView> elements;
  json::for_each_element(array, [&](BytesView element) { elements.push_back(element); });
  return elements;
}

Error must_be(std::string_view what) { return fail(Errc::invalid, "must be {}", what); }

Result<std::vector<BytesView>> strings_in(BytesView list) {
  if (list.front() != '[') return must_be("a list of strings");
  std::vector<BytesView> strings = elements_of(list);
  if (std::ranges::any_of(strings, [](BytesView one) { return one.front() != '"'; }))
    return must_be("a list of strings");
  return strings;
}

// A code list with labels, as a plain list.
Result<Bytes> codes_in(BytesView options) {
  const Error refusal = must_be(R"(a list of codes, like [{"const": 1, "title": "Paved"}], to be enforced)");
  if (options.front() != '[' || options == "[]") return refusal;
  std::vector<BytesView> codes;
  for (const BytesView option : elements_of(options)) {
    const auto constrains = [](const json::Member& one) {
      return one.key != R"("const")" && !is_annotation(json::unquote(one.key));
    };
    if (codes.emplace_back(json::find(option, R"("const")")).empty() ||
        std::ranges::any_of(json::members(option), constrains))
      return refusal;
  }
  if (std::set(codes.begin(), codes.end()).size() < codes.size())
    return must_be("a list without a repeated code");
  return fmt::format("[{}]", fmt::join(codes, ","));
}

Status read_count(BytesView value, uint64_t& count) {
  const std::optional<uint64_t> read = parse_number<uint64_t>(value);
  if (!read) return must_be("a whole number from 0");
  count = *read;
  return Done{};
}

std::string complain_of_count(uint64_t count, uint64_t least, uint64_t most, std::string_view things) {
  if (least <= count && count <= most) return {};
  return fmt::format("must have at {} {} {}, not {}", count < least ? "least" : "most",
                     count < least ? least : most, things, count);
}

}  // namespace

bool is_annotation(std::string_view keyword) {
  static const std::set<std::string_view> annotations{
      "$schema",  "$id",        "$comment", "title",     "description",     "default",
      "examples", "deprecated", "readOnly", "writeOnly", "contentEncoding", "contentMediaType"};
  return keyword.starts_with("x-") || annotations.contains(keyword);
}

Result<Constraint> Constraint::compile(BytesView schema, const std::string& path, size_t& program_size) {
  Constraint constraint;
  constraint.forbidden_ = schema == "false";
  if (schema.front() != '{' && type_of(schema) != "boolean")
    return fail(Errc::unprocessable, "{} must be an object, true or false", path);
  for (const auto& [key, value] : json::members(schema)) {
    const std::string keyword = json::unquote(key), inner = fmt::format("{}.{}", path, keyword);
    const Status added = constraint.add(keyword, value, inner, program_size);
    if (added.is(Errc::invalid)) return fail(Errc::unprocessable, "{} {}", inner, added.error().detail);
    TRY(added);
  }
  return constraint;
}

// Errc::invalid is about the keyword itself, and does not name it yet.
Status Constraint::add(std::string_view keyword, BytesView value, const std::string& path,
                       size_t& program_size) {
  const auto nested = [&](BytesView schema,
                          const std::string& at) -> Result<std::shared_ptr<const Constraint>> {
    return std::make_shared<const Constraint>(TRY(compile(schema, at, program_size)));
  };
  if (keyword == "type") return add_types(value);
  if (keyword == "enum") return add_choices(value);
  if (keyword == "const") return add_choices(fmt::format("[{}]", value));
  if (keyword == "oneOf") return add_choices(TRY(codes_in(value)));
  if (keyword == "pattern") return add_pattern(value, program_size);
  if (keyword == "minLength") return read_count(value, length_.least);
  if (keyword == "maxLength") return read_count(value, length_.most);
  if (keyword == "minItems") return read_count(value, size_.least);
  if (keyword == "maxItems") return read_count(value, size_.most);
  if (keyword == "minimum" || keyword == "maximum" || keyword == "exclusiveMinimum" ||
      keyword == "exclusiveMaximum") {
    if (!is_number(value)) return must_be("a number");
    bounds_.push_back(
        {number_in(value), keyword.ends_with("aximum"), keyword.starts_with('e'), Bytes(value)});
  } else if (keyword == "format") {
    if (value.front() != '"') return must_be("a string");
    format_ = json::unquote(value);
  } else if (keyword == "items") {
    items_ = TRY(nested(value, path));
  } else if (keyword == "additionalProperties") {
    other_members_ = TRY(nested(value, path));
  } else if (keyword == "properties") {
    if (value.front() != '{') return must_be("an object");
    for (const auto& [key, schema] : json::members(value))
      members_[Bytes(key)] = TRY(nested(schema, fmt::format("{}.{}", path, json::unquote(key))));
  } else if (keyword == "required") {
    for (const BytesView key : TRY(strings_in(value))) required_.emplace(key);
  } else if (!is_annotation(keyword)) {
    return Error{Errc::invalid, "is not a keyword that can be enforced"};
  }
  return Done{};
}

Status Constraint::add_types(BytesView value) {
  static const std::set<std::string_view> known{"null",   "boolean", "integer", "number",
                                                "string", "array",   "object"};
  const Bytes list = value.front() == '"' ? fmt::format("[{}]", value) : Bytes(value);
  for (const BytesView name : TRY(strings_in(list))) {
    const std::string type = json::unquote(name);
    if (!known.contains(type)) return must_be(fmt::format("one of {}", fmt::join(known, ", ")));
    if (std::ranges::count(types_, type) == 0) types_.push_back(type);
  }
  return types_.empty() ? Status(must_be("a type, or a list of some")) : Done{};
}

Status Constraint::add_choices(BytesView list) {
  if (list.front() != '[') return must_be("a list");
  Choices& choices = choices_.emplace_back();
  choices.text = list.size() <= kLongestQuote ? Bytes(list) : "the values that the schema lists";
  for (const BytesView choice : elements_of(list)) {
    if (choice.front() == '[' || choice.front() == '{')
      return must_be("made of strings, numbers, booleans and null");
    if (is_number(choice)) {
      choices.numbers.insert(number_in(choice));
    } else {
      choices.others.emplace(choice);
    }
  }
  return Done{};
}

Status Constraint::add_pattern(BytesView value, size_t& program_size) {
  if (value.front() != '"') return must_be("a string");
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(256 << 10);
  pattern_ = std::make_shared<const RE2>(json::unquote(value), options);
  // RE2's own message may cut a character in two.
  if (!pattern_->ok())
    return must_be("a regular expression of moderate size, without look-around or back-references");
  if ((program_size += pattern_->ProgramSize()) > kMostProgramSize)
    return must_be("simpler, or the patterns fewer");
  return Done{};
}

std::optional<Constraint::Breach> Constraint::check(BytesView value, BytesView former) const {
  if (std::string complaint = complain_of_scalar(value, value == former); !complaint.empty())
    return Breach{{}, std::move(complaint)};
  if (value.front() == '[') return check_array(value, value == former);
  return value.front() == '{' ? check_object(value, former) : std::nullopt;
}

std::string Constraint::complain_of_scalar(BytesView value, bool is_stored) const {
  if (forbidden_) return "is not allowed by the schema";
  if (!types_.empty() &&
      std::ranges::none_of(types_, [&](const auto& type) { return has_type(value, type); }))
    return fmt::format("must be of type {}, not {}", fmt::join(types_, " or "), shown(value));
  for (const Choices& choices : choices_) {
    if (is_number(value) ? !choices.numbers.contains(number_in(value)) : !choices.others.contains(value))
      return fmt::format("must be one of {}, not {}", choices.text, shown(value));
  }
  if (value.front() == '"') return complain_of_text(value, is_stored);
  for (const auto& [limit, upper, exclusive, text] : bounds_) {
    if (!is_number(value)) break;
    const Number number = number_in(value);
    if (number == limit ? !exclusive : (number < limit) == upper) continue;
    constexpr std::array<std::string_view, 4> kWords{"at least", "at most", "above", "below"};
    return fmt::format("must be {} {}, not {}", kWords.at((exclusive ? 2 : 0) + (upper ? 1 : 0)), text,
                       value);
  }
  return {};
}

std::string Constraint::complain_of_text(BytesView value, bool is_stored) const {
  if (format_ == "date" && kind_of(value) != ValueKind::date)
    return fmt::format("must be a date such as 2024-02-29, not {}", shown(value));
  if (format_ == "date-time" && !is_date_time(value))
    return fmt::format("must be a time such as 2024-02-29T12:00:00Z, not {}", shown(value));
  if (!pattern_ && length_.least == 0 && length_.most >= value.size()) return {};
  const std::string text = json::unquote(value);
  if (const size_t longest = pattern_ ? kMostMatchingSteps / pattern_->ProgramSize() : SIZE_MAX;
      text.size() > longest && !is_stored)
    return fmt::format("must have at most {} bytes, the limit for the pattern {}", longest,
                       json::excerpt(pattern_->pattern()));
  if (pattern_ && !RE2::PartialMatch(text, *pattern_))
    return fmt::format("must match {}, which {} does not", json::excerpt(pattern_->pattern()), shown(value));
  const auto starts_a_character = [](char byte) { return (byte & 0xc0) != 0x80; };
  return complain_of_count(std::ranges::count_if(text, starts_a_character), length_.least, length_.most,
                           "characters");
}

std::optional<Constraint::Breach> Constraint::check_array(BytesView value, bool is_stored) const {
  std::optional<Breach> breach;
  uint64_t count = 0;
  json::for_each_element(value, [&](BytesView element) {
    if (!breach && items_ && (breach = items_->check(element, is_stored ? element : BytesView())))
      breach->path.insert(0, fmt::format("[{}]", count));
    ++count;
  });
  std::string complaint = complain_of_count(count, size_.least, size_.most, "items");
  return complaint.empty() ? breach : Breach{{}, std::move(complaint)};
}

std::optional<Constraint::Breach> Constraint::check_object(BytesView value, BytesView former) const {
  const auto path_to = [](BytesView key) {
    return "." + (key.size() > kLongestQuote ? json::excerpt(json::unquote(key)) : json::unquote(key));
  };
  const auto former_of = [&](const json::Member& member) {
    return member.value.size() > kTextForAnyPattern && !former.empty() ? json::find(former, member.key)
                                                                       : BytesView();
  };
  size_t required_present = 0;
  json::Members members(value);
  while (const std::optional<json::Member> member = members.next()) {
    const auto declared = members_.find(member->key);
    const Constraint* constraint = (declared == members_.end() ? other_members_ : declared->second).get();
    const bool required = required_.contains(member->key);
    required_present += required ? 1 : 0;
    if (member->value == "null") {
      if (required && (constraint == nullptr || std::ranges::count(constraint->types_, "null") == 0))
        return Breach{path_to(member->key), "is required, and may not be null"};
    } else if (std::optional<Breach> breach = constraint == nullptr
                                                  ? std::nullopt
                                                  : constraint->check(member->value, former_of(*member))) {
      breach->path.insert(0, path_to(member->key));
      return breach;
    }
  }
  if (required_present == required_.size()) return std::nullopt;
  std::set<Bytes, std::less<>> missing = required_;
  for (const json::Member& member : json::members(value)) missing.erase(Bytes(member.key));
  return Breach{path_to(*missing.begin()), "is required"};
}

}  // namespace varde::rules
