#include "map/feature/index_keys.h"

#include <unicode/uchar.h>
#include <unicode/unistr.h>
#include <unicode/utf8.h>

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <mutex>

#include "base/effort.h"
#include "base/hash.h"
#include "map/feature/filter.h"
#include "map/feature/json.h"
#include "map/feature/property.h"

namespace varde {
namespace {

using cql::Condition;
using cql::Operand;
using cql::Value;

constexpr char kEndOfValue = '\0';
constexpr Duration kPrefix = 200ns;

constexpr size_t kLongestStart = 48;
constexpr size_t kLongestKeyedValue = 64 << 10;  // Keys are made on the loop.

// A hash stands for the rest of a long one.
Bytes shortened(Bytes spelling) {
  if (spelling.size() <= kLongestStart) return spelling;
  const uint64_t hash = hash64(spelling);
  spelling.resize(kLongestStart);
  put_fixed(spelling, hash);
  return spelling;
}

// A value is filed under its text, and under its number if that is spelt otherwise.
using Spellings = boost::container::small_vector<Bytes, 2>;

Spellings spellings_of(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  const std::optional<std::string> spelt = text != nullptr ? coarse_text(*text) : cql::spelling_of(value);
  if (!spelt) return {};
  Spellings spellings{shortened(*spelt)};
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
      if (Bytes& start = choice.starts.front(); choice.is_exact) {
        start = shortened(start) + kEndOfValue;
      } else {
        start.resize(std::min(start.size(), kLongestStart));
      }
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
  // A list of whole keys is narrower than all combinations of their values.
  if (condition.kind == Condition::Kind::all && names.size() > 1) {
    for (const Condition& term : condition.terms) {
      const auto is_exact = [&](const Bytes& name) {
        const std::optional<Choice> choice = choice_in(term, name);
        return choice && choice->is_exact;
      };
      if (term.kind == Condition::Kind::any && std::ranges::all_of(names, is_exact) &&
          add_prefixes(term, names, all))
        return true;
    }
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

char lower(char letter) { return letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter | 0x20) : letter; }

std::string coarsened(std::string_view text) {
  std::string coarse = cql::without_any_marks(cql::fold_case(
      cql::fold_case(cql::without_any_marks(text), cql::Dialect::current), cql::Dialect::qgis));
  // CASEI makes this letter of a mark that ACCENTI drops.
  boost::replace_all(coarse, "\u03b9", "");
  return coarse;
}

// What coarsened() makes of each character. A page is worked out when first needed, by any thread.
class CoarseLetters {
 public:
  std::string_view of(UChar32 code) {
    Page& page = pages_[code / kPageSize];
    if (!page.is_filled.load(std::memory_order_acquire)) fill(page, code / kPageSize * kPageSize);
    const uint16_t* ends = &page.ends[code % kPageSize];
    return {page.letters.data() + ends[0], page.letters.data() + ends[1]};
  }

 private:
  static constexpr UChar32 kPageSize = 256;
  struct Page {
    std::atomic<bool> is_filled;
    std::string letters;
    std::vector<uint16_t> ends;  // After a zero.
  };

  void fill(Page& page, UChar32 first) {
    const std::scoped_lock lock(filling_);
    if (page.is_filled) return;
    page.ends.push_back(0);
    for (UChar32 code = first; code < first + kPageSize; ++code) {
      std::string letter;
      icu::UnicodeString(code).toUTF8String(letter);
      const bool has_no_meaning = (U_GET_GC_MASK(code) & (U_GC_CN_MASK | U_GC_CO_MASK)) != 0;
      page.letters += has_no_meaning ? letter : coarsened(letter);
      page.ends.push_back(page.letters.size());
    }
    page.is_filled = true;
  }

  std::mutex filling_;
  std::array<Page, (UCHAR_MAX_VALUE + 1) / kPageSize> pages_;
};

}  // namespace

// It runs on the loop, so it takes no more than one look into a table for each character.
std::string coarse_text(std::string_view text) {
  constexpr size_t kLongest = 1 << 20;  // More than any filter's text comes to.
  static CoarseLetters letters;
  std::string coarse;
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  for (size_t at = 0; at < text.size() && coarse.size() < kLongest;) {
    UChar32 code = 0;
    U8_NEXT_OR_FFFD(bytes, at, text.size(), code);
    if (code < 0x80) {
      coarse += lower(static_cast<char>(code));
    } else if (const std::string_view letter = letters.of(code); !letter.empty()) {
      coarse += letter;
    }
  }
  coarse.resize(std::min(coarse.size(), kLongest));
  return coarse;
}

bool Probe::admits(BytesView key) const {
  const auto next = std::upper_bound(prefixes.begin(), prefixes.end(), key);
  return next != prefixes.begin() && key.starts_with(*std::prev(next));
}

struct KnownProbes {
  std::vector<IndexFields> indexes;
  Sought sought;
};

// A long list goes to many shards of one host.
Sought sought_by(const Filter& filter, std::span<const IndexFields> indexes) {
  if (filter.probes && std::ranges::equal(filter.probes->indexes, indexes)) {
    for (const Probe& probe : filter.probes->sought) charge(10ns * probe.prefixes.size());
    return filter.probes->sought;
  }
  Sought sought;
  for (const IndexFields& fields : indexes) {
    std::vector<Bytes> prefixes;
    if (!filter.properties().contains(fields.front()) ||
        !add_prefixes(filter.root(), quoted(fields), prefixes))
      continue;
    prefixes.emplace_back(kKeyOfStubs);
    std::ranges::sort(prefixes);
    Probe& probe = sought.emplace_back(fields);
    for (Bytes& prefix : prefixes) {
      if (probe.prefixes.empty() || !prefix.starts_with(probe.prefixes.back()))
        probe.prefixes.push_back(std::move(prefix));
    }
  }
  if (filter.bytes() > kLargeFilter)
    filter.probes = std::make_shared<const KnownProbes>(std::vector(indexes.begin(), indexes.end()), sought);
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
  const auto found_by_every_probe = [this] {
    keys_.assign(1, Bytes(kKeyOfStubs));
    return std::span<const Bytes>(keys_);
  };
  if (feature.is_stub()) return found_by_every_probe();
  for (const Bytes& name : names_) {
    const BytesView stored = find_property(feature, dictionary, name, buffer_);
    if (stored.size() > kLongestKeyedValue) return found_by_every_probe();
    charge(per_kilobyte(5us, stored.size()));
    Spellings spellings = spellings_of(cql::stored_value(stored));
    if (spellings.empty() && name.data() == names_.front().data()) return {};
    spellings.resize(std::max<size_t>(spellings.size(), 1));
    for (size_t index = keys_.size(); index-- > 0;) {
      if (spellings.size() > 1) keys_.push_back(keys_[index] + spellings.back() + kEndOfValue);
      keys_[index].append(spellings.front()) += kEndOfValue;
    }
  }
  return keys_;
}

}  // namespace varde
