#include "map/feature/index_keys.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/effort.h"
#include "map/feature/filter.h"
#include "map/feature/json.h"
#include "map/feature/property.h"

namespace varde {
namespace {

using cql::Condition;
using cql::Operand;
using cql::Value;

constexpr char kEndOfValue = '\0';
constexpr std::string_view kKeyOfStubs = "\xff";  // No UTF-8 begins so.
constexpr Duration kPrefix = 200ns;

// A value is filed under its text, and under its number if that is spelt otherwise.
using Spellings = boost::container::small_vector<Bytes, 2>;

Spellings spellings_of(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  const std::optional<std::string> spelt = text != nullptr ? coarse_text(*text) : cql::spelling_of(value);
  if (!spelt) return {};
  Spellings spellings{*spelt};
  // Without its accents, a text may come to spell a number.
  if (const auto number = cql::number_of(text != nullptr ? Value(*spelt) : value)) {
    Bytes digits = *cql::spelling_of(*number + 0);  // Zero loses its sign.
    if (digits != *spelt) spellings.push_back(std::move(digits));
  }
  return spellings;
}

// The values of one field, of which a match has one.
struct Choice {
  std::vector<Bytes> starts;
  bool is_exact = true;  // Each is a whole value, with its end.

  [[nodiscard]] auto breadth() const { return std::pair(!is_exact, starts.size()); }
};

bool reads(const Operand& operand, BytesView name) {
  return operand.kind == Operand::Kind::property && operand.key == name;
}

bool add_literal(Choice& choice, const Value& literal) {
  charge(kPrefix);
  for (const Bytes& spelling : spellings_of(literal)) choice.starts.push_back(spelling + kEndOfValue);
  return !std::holds_alternative<cql::Moment>(literal) && choice.starts.size() <= kMostPrefixes;
}

bool add_operand(Choice& choice, const Operand& operand) {
  return operand.kind == Operand::Kind::literal && add_literal(choice, operand.literal);
}

std::optional<Choice> choice_in(const Condition& condition, BytesView name);

std::optional<Choice> narrowest_choice(std::span<const Condition> terms, BytesView name) {
  std::optional<Choice> best;
  for (const Condition& term : terms) {
    std::optional<Choice> choice = choice_in(term, name);
    if (choice && (!best || choice->breadth() < best->breadth())) best = std::move(choice);
  }
  return best;
}

std::optional<Choice> choice_in(const Condition& condition, BytesView name) {
  const std::vector<Operand>& operands = condition.operands;
  Choice choice;
  bool is_known = false;
  switch (condition.kind) {
    case Condition::Kind::all:
      return narrowest_choice(condition.terms, name);
    case Condition::Kind::any:
      is_known = std::ranges::all_of(condition.terms, [&](const Condition& term) {
        std::optional<Choice> more = choice_in(term, name);
        if (!more) return false;
        choice.is_exact &= more->is_exact;
        std::ranges::move(more->starts, std::back_inserter(choice.starts));
        return choice.starts.size() <= kMostPrefixes;
      });
      break;
    case Condition::Kind::compare:
      is_known = condition.orders == Condition::kEqual &&
                 (reads(operands[0], name) ? add_operand(choice, operands[1])
                                           : reads(operands[1], name) && add_operand(choice, operands[0]));
      break;
    case Condition::Kind::in:
      is_known =
          reads(operands[0], name) &&
          std::all_of(operands.begin() + 1, operands.end(),
                      [&](const Operand& member) { return add_operand(choice, member); }) &&
          (!condition.literals || std::ranges::all_of(condition.literals->all(), [&](const Value& member) {
            return add_literal(choice, member);
          }));
      break;
    case Condition::Kind::like:
      if (!reads(operands[0], name)) break;
      choice = {{coarse_text(condition.pattern->prefix())}, !condition.pattern->has_wildcards()};
      if (choice.is_exact) choice.starts.front() += kEndOfValue;
      is_known = !choice.starts.front().empty();
      break;
    default:
      break;
  }
  return is_known ? std::optional(std::move(choice)) : std::nullopt;
}

// False if the condition does not narrow the first field, or not to few enough values.
bool add_prefixes(const Condition& condition, std::span<const Bytes> names, std::vector<Bytes>& all) {
  const size_t earlier = all.size();
  if (condition.kind == Condition::Kind::any && names.size() > 1) {
    if (std::ranges::all_of(condition.terms,
                            [&](const Condition& term) { return add_prefixes(term, names, all); }))
      return true;
    all.resize(earlier);
  }
  std::vector<Bytes> prefixes{Bytes()};
  for (const Bytes& name : names) {
    const std::optional<Choice> choice = choice_in(condition, name);
    if (!choice || earlier + prefixes.size() * choice->starts.size() > kMostPrefixes) {
      if (name.data() == names.front().data()) return false;
      break;
    }
    for (const Bytes& prefix : std::exchange(prefixes, {})) {
      for (const Bytes& start : choice->starts) prefixes.push_back(prefix + start);
    }
    if (!choice->is_exact) break;
  }
  charge(kPrefix * prefixes.size());
  std::ranges::move(prefixes, std::back_inserter(all));
  return true;
}

std::vector<Bytes> quoted(const IndexFields& fields) {
  std::vector<Bytes> names;
  std::ranges::transform(fields, std::back_inserter(names), json::quote);
  return names;
}

void cut(Bytes& key) { key.resize(std::min(key.size(), KeyMaker::kLongestKey)); }

}  // namespace

std::string coarse_text(std::string_view text) {
  if (std::ranges::all_of(text, [](uint8_t byte) { return byte < 0x80; })) {
    std::string lower(text);
    for (char& letter : lower)
      letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter | 0x20) : letter;
    return lower;
  }
  std::string coarse = cql::without_any_marks(cql::fold_case(
      cql::fold_case(cql::without_any_marks(text), cql::Dialect::current), cql::Dialect::qgis));
  // CASEI makes this letter of a mark that ACCENTI drops.
  boost::replace_all(coarse, "\u03b9", "");
  return coarse;
}

bool Probe::admits(BytesView key) const {
  const auto next = std::upper_bound(prefixes.begin(), prefixes.end(), key);
  return next != prefixes.begin() && key.starts_with(*std::prev(next));
}

Sought sought_by(const Filter& filter, std::span<const IndexFields> indexes) {
  Sought sought;
  for (const IndexFields& fields : indexes) {
    std::vector<Bytes> prefixes;
    if (!filter.properties().contains(fields.front()) ||
        !add_prefixes(filter.root(), quoted(fields), prefixes))
      continue;
    prefixes.emplace_back(kKeyOfStubs);
    std::ranges::for_each(prefixes, cut);
    std::ranges::sort(prefixes);
    Probe& probe = sought.emplace_back(fields);
    for (Bytes& prefix : prefixes) {
      if (probe.prefixes.empty() || !prefix.starts_with(probe.prefixes.back()))
        probe.prefixes.push_back(std::move(prefix));
    }
  }
  return sought;
}

bool may_be_sought(const Sought& sought, Feature feature) {
  return std::ranges::all_of(sought, [&](const Probe& probe) {
    KeyMaker maker(probe.fields);
    return std::ranges::any_of(maker.keys_of(feature), [&](const Bytes& key) { return probe.admits(key); });
  });
}

KeyMaker::KeyMaker(const IndexFields& fields) : names_(quoted(fields)) {}

std::span<const Bytes> KeyMaker::keys_of(Feature feature, const Dictionary* dictionary) {
  charge(kCost + per_kilobyte(200ns * names_.size(), feature.properties().size()));
  keys_.resize(1);
  keys_.front().clear();
  if (feature.is_stub()) {
    keys_.front() = kKeyOfStubs;
    return keys_;
  }
  for (const Bytes& name : names_) {
    const BytesView stored = find_property(feature, dictionary, name, buffer_);
    charge(per_kilobyte(5us, stored.size()));
    Spellings spellings = spellings_of(cql::stored_value(stored));
    if (spellings.empty() && name.data() == names_.front().data()) return {};
    spellings.resize(std::max<size_t>(spellings.size(), 1));
    for (size_t index = keys_.size(); index-- > 0;) {
      if (spellings.size() > 1) cut(keys_.emplace_back(keys_[index] + spellings.back() + kEndOfValue));
      cut(keys_[index].append(spellings.front()) += kEndOfValue);
    }
  }
  return keys_;
}

}  // namespace varde
