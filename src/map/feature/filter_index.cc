#include "map/feature/filter_index.h"

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "base/effort.h"
#include "base/hash.h"
#include "map/feature/json.h"

namespace varde {
namespace {

using cql::Condition;
using cql::Moment;
using cql::Number;
using cql::Operand;
using cql::Value;

constexpr size_t kLongestPiece = 8, kCounters = 4096;
constexpr Duration kProbe = 60ns;
constexpr std::string_view kAboveAllText = "\xff";

uint32_t hash_of_text(uint32_t subject, std::string_view text) { return hash64(text, 2 * uint64_t{subject}); }

// Values that compare equal share a hash: anything that reads as a number goes by that.
template <class Visit>
void for_each_hash(uint32_t subject, const Value& value, const Visit& visit) {
  const auto* text = std::get_if<std::string>(&value);
  if (const std::optional<Number> number = cql::number_of(value)) {
    visit(
        static_cast<uint32_t>(hash64(encode(static_cast<double>(*number) + 0.0), 2 * uint64_t{subject} + 1)));
  } else if (text != nullptr) {
    visit(hash_of_text(subject, *text));
  }
  if (std::holds_alternative<bool>(value)) visit(hash_of_text(subject, *cql::spelling_of(value)));
}

// One that it can read as the filter does.
bool is_property(const Operand& operand) {
  return operand.kind == Operand::Kind::property && !operand.strip_accents;
}
bool is_literal(const Operand& operand) { return operand.kind == Operand::Kind::literal; }

}  // namespace

// A feature that is accepted has one of the hashes, or a value in one of the ranges.
struct FilterIndex::Need {
  template <class End>
  struct Range {
    Intervals<End>* axis;
    End low, high;
  };
  std::vector<uint32_t> hashes;
  std::vector<Range<Number>> numbers;
  std::vector<Range<std::string>> texts;
  size_t weight = 0;  // Grows with how many features may meet it, and how many filters have it already.

  void allow(Need other) {
    hashes.insert(hashes.end(), other.hashes.begin(), other.hashes.end());
    numbers.insert(numbers.end(), other.numbers.begin(), other.numbers.end());
    texts.insert(texts.end(), other.texts.begin(), other.texts.end());
    weight += other.weight;
  }

  // If both are one range of one axis, this becomes their overlap.
  bool narrow(const Need& other) {
    const auto overlap = [](auto& mine, const auto& theirs) {
      if (mine.empty() || theirs.empty() || mine[0].axis != theirs[0].axis) return false;
      mine[0].low = std::max(mine[0].low, theirs[0].low);
      mine[0].high = std::min(mine[0].high, theirs[0].high);
      return true;
    };
    const auto is_range = [](const Need& need) {
      return need.hashes.empty() && need.numbers.size() + need.texts.size() == 1;
    };
    if (!is_range(*this) || !is_range(other)) return false;
    if (!overlap(numbers, other.numbers) && !overlap(texts, other.texts)) return false;
    weight = kRange;
    return true;
  }

  static constexpr size_t kValue = 1, kRange = 8, kOpenRange = 64;
};

class FilterIndex::Analysis {
 public:
  Analysis(FilterIndex& index, cql::Dialect dialect) : index_(index), dialect_(dialect) {}

  std::optional<Need> of(const Condition& condition) {
    switch (condition.kind) {
      case Condition::Kind::all:
        return of_all(condition.terms);
      case Condition::Kind::any:
        return of_any(condition.terms);
      case Condition::Kind::compare:
        return of_comparison(condition);
      case Condition::Kind::in:
        return of_list(condition);
      case Condition::Kind::like:
        return of_pattern(condition);
      default:
        return std::nullopt;
    }
  }

 private:
  std::optional<Need> of_all(const std::vector<Condition>& terms) {
    std::vector<Need> needs;
    for (const Condition& term : terms) {
      std::optional<Need> need = of(term);
      if (need && (needs.empty() || !needs.back().narrow(*need))) needs.push_back(*std::move(need));
    }
    if (needs.empty()) return std::nullopt;
    return std::move(*std::ranges::min_element(needs, {}, &Need::weight));
  }

  std::optional<Need> of_any(const std::vector<Condition>& terms) {
    Need all;
    for (const Condition& term : terms) {
      std::optional<Need> need = of(term);
      if (!need) return std::nullopt;
      all.allow(*std::move(need));
    }
    return all;
  }

  std::optional<Need> of_comparison(const Condition& comparison) {
    const bool mirrored = is_literal(comparison.operands[0]);
    const Operand &property = comparison.operands[mirrored ? 1 : 0],
                  &other = comparison.operands[mirrored ? 0 : 1];
    const bool below = (comparison.orders & (mirrored ? Condition::kGreater : Condition::kLess)) != 0;
    const bool above = (comparison.orders & (mirrored ? Condition::kLess : Condition::kGreater)) != 0;
    if (!is_property(property) || !is_literal(other) || (below && above)) return std::nullopt;
    Subject& subject = subject_of(property);
    Need need;
    if (!below && !above && add_value(need, subject, other.literal)) return need;

    need.weight = Need::kOpenRange;
    const auto add = [&](Intervals<Number>& axis, Number end) {
      need.numbers.push_back({&axis, below ? -INFINITY : end, above ? INFINITY : end});
    };
    if (const auto* text = std::get_if<std::string>(&other.literal)) {
      need.texts.push_back({&subject.texts, below ? "" : *text, above ? std::string(kAboveAllText) : *text});
    } else if (const auto* moment = std::get_if<Moment>(&other.literal)) {
      add(subject.seconds, moment->seconds);
    } else if (const std::optional<Number> number = cql::number_of(other.literal)) {
      add(subject.numbers, *number);
    }
    return need;
  }

  std::optional<Need> of_list(const Condition& list) {
    if (!is_property(list.operands[0])) return std::nullopt;
    const Subject& subject = subject_of(list.operands[0]);
    Need need;
    for (const Operand& member : std::span(list.operands).subspan(1)) {
      if (!is_literal(member) || !add_value(need, subject, member.literal)) return std::nullopt;
    }
    if (list.literals) {
      for (const Value& literal : list.literals->all()) add_value(need, subject, literal);
    }
    return need;
  }

  // The longest piece that it can take of the pattern's text, and of those the least used.
  std::optional<Need> of_pattern(const Condition& like) {
    size_t size = 0;
    for (const std::string& run : like.pattern->runs())
      size = std::max(size, std::min(run.size(), kLongestPiece));
    if (size == 0 || !is_property(like.operands[0])) return std::nullopt;
    Subject& subject = subject_of(like.operands[0]);
    subject.piece_sizes |= 1U << size;
    std::optional<Need> best;
    for (const std::string_view run : like.pattern->runs()) {
      for (size_t at = 0; at + size <= run.size(); ++at) {
        Need need{.weight = kLongestPiece - size};
        add_hash(need, hash_of_text(subject.number, run.substr(at, size)));
        if (!best || need.weight < best->weight) best = std::move(need);
      }
    }
    return best;
  }

  bool add_value(Need& need, const Subject& subject, const Value& literal) {
    for_each_hash(subject.number, literal, [&](uint32_t hash) { add_hash(need, hash); });
    return !std::holds_alternative<Moment>(literal);
  }

  void add_hash(Need& need, uint32_t hash) {
    need.hashes.push_back(hash);
    need.weight += Need::kValue + index_.uses_[hash % kCounters];
  }

  Subject& subject_of(const Operand& property) {
    const Reading reading = property.fold_case ? Reading(dialect_) : std::nullopt;
    const auto [subject, is_new] = index_.subjects_[property.key].try_emplace(reading);
    if (is_new) subject->second.number = index_.subject_count_++;
    return subject->second;
  }

  FilterIndex& index_;
  cql::Dialect dialect_;
};

bool FilterIndex::add(const Filter& filter, uint32_t owner) {
  uses_.resize(kCounters);
  std::optional<Need> need = Analysis(*this, filter.dialect()).of(filter.root());
  if (!need) return false;
  for (const uint32_t hash : need->hashes) {
    filed_.emplace_back(hash, owner);
    ++uses_[hash % kCounters];
  }
  for (const auto& [axis, low, high] : need->numbers) axis->add(low, high, owner);
  for (auto& [axis, low, high] : need->texts) axis->add(std::move(low), std::move(high), owner);
  return true;
}

void FilterIndex::seal() {
  uses_ = std::vector<uint32_t>();
  boost::sort::pdqsort(filed_.begin(), filed_.end());
  for (auto& [key, readings] : subjects_) {
    for (auto& [reading, subject] : readings) {
      subject.numbers.seal();
      subject.seconds.seal();
      subject.texts.seal();
    }
  }
}

void FilterIndex::find(BytesView properties, FunctionRef<void(uint32_t)> visit) const {
  if (subjects_.empty()) return;
  for (json::Members members(properties); const auto member = members.next();) {
    charge(kProbe);
    const auto named = subjects_.find(member->key);
    if (named == subjects_.end()) continue;
    for (const auto& [reading, subject] : named->second) {
      Value value = cql::stored_value(member->value);
      if (auto* text = std::get_if<std::string>(&value); text != nullptr && reading)
        *text = cql::fold_case(*text, *reading);
      find(subject, value, visit);
    }
  }
}

// A value of another type than a range's ends is compared in another order, so it may be in any.
void FilterIndex::find(const Subject& subject, const Value& value, FunctionRef<void(uint32_t)> visit) const {
  const auto look_up = [&](uint32_t hash) {
    charge(kProbe);
    for (auto entry = std::ranges::lower_bound(filed_, std::pair(hash, 0U));
         entry != filed_.end() && entry->first == hash; ++entry)
      visit(entry->second);
  };
  const auto* text = std::get_if<std::string>(&value);
  const std::optional<Number> number = cql::number_of(value);
  if (text == nullptr && !number) return;
  for_each_hash(subject.number, value, look_up);
  number ? subject.numbers.meeting(*number, *number, visit) : subject.numbers.for_each(visit);
  text != nullptr ? subject.texts.meeting(*text, *text, visit) : subject.texts.for_each(visit);
  if (const std::optional<Moment> moment = text != nullptr ? cql::parse_moment(*text) : std::nullopt)
    subject.seconds.meeting(moment->seconds, moment->seconds, visit);

  if (subject.piece_sizes == 0) return;
  const std::string spelt = text != nullptr ? *text : *cql::spelling_of(value);
  for (uint32_t sizes = subject.piece_sizes; sizes != 0; sizes &= sizes - 1) {
    const size_t size = std::countr_zero(sizes);
    for (size_t at = 0; at + size <= spelt.size(); ++at)
      look_up(hash_of_text(subject.number, std::string_view(spelt).substr(at, size)));
  }
}

}  // namespace varde
