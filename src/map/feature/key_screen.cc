#include "map/feature/key_screen.h"

#include <bit>
#include <cmath>

#include "base/effort.h"
#include "map/feature/filter.h"
#include "map/feature/index_keys.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"

namespace varde {
namespace {

using cql::Condition;
using cql::Operand;

constexpr size_t kStartBytes = sizeof(uint64_t), kMostDigits = std::numeric_limits<int64_t>::digits10;
constexpr uint64_t kEachByte = 0x0101'0101'0101'0101, kHighBits = 0x80 * kEachByte;

uint64_t first_bytes(uint64_t word, size_t count) { return word & UINT64_MAX >> 8 * (kStartBytes - count); }

// The first bytes of a text that is not empty. Those beyond its end are zero, as is the end of a key's value.
uint64_t load_start(BytesView text) {
  const size_t size = std::min(text.size(), kStartBytes);
  const auto byte = [&](size_t at) { return uint64_t{static_cast<uint8_t>(text[at])} << 8 * at; };
  const auto half = [&](size_t at) { return uint64_t{load_fixed<uint32_t>(&text[at])} << 8 * at; };
  return size < 4 ? byte(0) | byte(size / 2) | byte(size - 1) : half(0) | half(size - 4);
}

// The high bit of each byte that is in this range of ASCII.
uint64_t bytes_within(uint64_t word, uint8_t low, uint8_t high) {
  const uint64_t ascii = word & ~kHighBits;
  return (ascii + (0x80 - low) * kEachByte) & ~(ascii + (0x7f - high) * kEachByte) & ~word & kHighBits;
}

size_t slot_of(uint64_t start) { return start * 0x9e3779b97f4a7c15 >> 52; }

}  // namespace

KeyScreen::KeyScreen(const Filter& filter) {
  if (filter.bytes() > kLargeFilter) return;
  std::vector<IndexFields> fields;
  for (const std::string& name : filter.properties()) fields.push_back({name});
  for (const Probe& probe : sought_by(filter, fields)) {
    Field& field = field_named(json::quote(probe.fields.front()));
    for (const BytesView prefix : probe.prefixes) {
      const size_t size = std::min(prefix.size(), kStartBytes);
      const uint64_t start = load_start(prefix);
      field.sizes |= 1U << size;
      field.starts.set(slot_of(start));
      for (size_t stem = 1; stem < size; ++stem) field.stems.set(slot_of(first_bytes(start, stem)));
    }
  }
  add_ranges(filter.root());
}

KeyScreen::Field& KeyScreen::field_named(const Bytes& name) {
  const auto found = std::ranges::find(fields_, name, &Field::name);
  return found != fields_.end() ? *found : fields_.emplace_back(name);
}

void KeyScreen::add_ranges(const Condition& condition) {
  if (condition.kind == Condition::Kind::all) {
    for (const Condition& term : condition.terms) add_ranges(term);
  }
  if (condition.kind != Condition::Kind::compare || condition.orders == Condition::kEqual) return;
  for (const size_t side : {0, 1}) {
    const Operand &property = condition.operands[side], &literal = condition.operands[1 - side];
    const auto* number = std::get_if<cql::Number>(&literal.literal);
    if (property.kind != Operand::Kind::property || literal.kind != Operand::Kind::literal ||
        number == nullptr || !(std::abs(*number) < 0x1p52L))
      continue;
    Field& field = field_named(property.key);
    const auto whole = static_cast<int64_t>(*number);
    if ((condition.orders & (side == 0 ? Condition::kLess : Condition::kGreater)) == 0)
      field.least = std::max(field.least, whole);
    if ((condition.orders & (side == 0 ? Condition::kGreater : Condition::kLess)) == 0)
      field.most = std::min(field.most, whole);
  }
}

// Only the first `known` bytes of the key are as in `start`.
bool KeyScreen::Field::refuses_start(uint64_t start, size_t known) const {
  for (uint32_t left = sizes & ((2U << known) - 1); left != 0; left &= left - 1) {
    if (starts[slot_of(first_bytes(start, std::countr_zero(left)))]) return false;
  }
  return sizes != 0 && (known == kStartBytes || !stems[slot_of(first_bytes(start, known))]);
}

// A text that begins with letters of ASCII has one key, which starts with those.
bool KeyScreen::Field::refuses_text(BytesView unquoted) const {
  if (unquoted.empty() || static_cast<uint8_t>(unquoted.front()) < 'A') return false;
  const uint64_t start = load_start(unquoted);
  const size_t known = std::countr_zero((start & kHighBits) | bytes_within(start, '\\', '\\')) / 8;
  return known > 0 && refuses_start(start | bytes_within(start, 'A', 'Z') >> 2, known);
}

// An integer without a sign has one key, which is its digits.
bool KeyScreen::Field::refuses_number(BytesView stored) const {
  const uint64_t start = load_start(stored);
  const bool has_range = least != INT64_MIN || most != INT64_MAX;
  if (!has_range && stored.size() <= kStartBytes) {
    return bytes_within(start, '0', '9') == first_bytes(kHighBits, stored.size()) &&
           refuses_start(start, kStartBytes);
  }
  const size_t sign = stored.front() == '-' ? 1 : 0;
  size_t end = sign;
  int64_t whole = 0;
  for (; end < std::min(stored.size(), kMostDigits) && stored[end] >= '0' && stored[end] <= '9'; ++end)
    whole = 10 * whole + (stored[end] - '0');
  const BytesView rest = stored.substr(end);
  if (!rest.empty() && (rest.front() != '.' || rest.find('e') != BytesView::npos)) return false;
  if (sign == 1) whole = -whole;
  return whole < least || whole > most || (rest.empty() && sign == 0 && refuses_start(start, kStartBytes));
}

bool KeyScreen::Field::refuses(BytesView stored) const {
  if (stored.empty() || stored == "null") return true;
  return stored.front() == '"' ? refuses_text(stored.substr(1, stored.size() - 2)) : refuses_number(stored);
}

KeyScreen::Meaning KeyScreen::Field::meaning_of(BytesView entry) const {
  if (entry.empty()) return Meaning::no_code;
  if (!entry.starts_with(name)) return entry.back() == ':' ? Meaning::other_key : Meaning::other_member;
  if (entry.back() == ':') return Meaning::own_key;
  return refuses(entry.substr(name.size() + 1)) ? Meaning::refused : Meaning::admitted;
}

// The bytes are as in coded_properties.h.
bool KeyScreen::Field::refuses_coded(BytesView properties, const Dictionary& dictionary) {
  if (properties.empty()) return true;
  Decoder decoder(properties);
  const BytesView codes = decoder.take(decoder.varint());
  charge(2ns * codes.size());
  for (const Dictionary::Code code : codes) {
    Meaning& meaning = meanings[code];
    if (meaning == Meaning::unknown) [[unlikely]]
      meaning = meaning_of(dictionary[code]);
    if (meaning == Meaning::other_member) continue;
    if (meaning >= Meaning::refused) return meaning == Meaning::refused;
    const uint64_t head = decoder.varint();
    const BytesView literal = decoder.take(head >> 1);
    if (meaning == Meaning::own_key) return (head & 1) != 0 ? refuses_text(literal) : refuses(literal);
    if (meaning == Meaning::no_code && literal.starts_with(BytesView(name).substr(head & 1))) return false;
  }
  return true;
}

[[gnu::flatten]] bool KeyScreen::rules_out(Feature feature, const Dictionary* dictionary) {
  const BytesView properties = layout::split(feature).properties;
  if (dictionary == nullptr) {
    return std::ranges::any_of(fields_, [&](const Field& field) {
      charge(50ns + per_kilobyte(1us, properties.size()));
      return field.refuses(json::find(properties, field.name));
    });
  }
  if (dictionary != dictionary_) {
    dictionary_ = dictionary;
    charge(100ns * fields_.size());
    for (Field& field : fields_) field.meanings = {};
  }
  return std::ranges::any_of(fields_,
                             [&](Field& field) { return field.refuses_coded(properties, *dictionary); });
}

}  // namespace varde
