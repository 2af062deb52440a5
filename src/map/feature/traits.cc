#include "map/feature/traits.h"

#include <chrono>

#include "base/effort.h"
#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

using enum ValueKind;

bool is_digit(char c) { return c >= '0' && c <= '9'; }

// In the pattern, 0 stands for any digit.
bool has_form(BytesView value, BytesView pattern) {
  return std::ranges::equal(value, pattern,
                            [](char c, char wanted) { return wanted == '0' ? is_digit(c) : c == wanted; });
}

bool is_date(BytesView value) {
  if (!has_form(value, "0000-00-00")) return false;
  const auto part = [&](size_t at, size_t size) {
    return parse_number<uint16_t>(value.substr(at, size)).value_or(0);
  };
  return (std::chrono::year(part(0, 4)) / part(5, 2) / part(8, 2)).ok();
}

// As RFC 3339 has it after the date, but the zone may be left out.
bool is_time(BytesView value) {
  if (!has_form(value.substr(0, 9), "T00:00:00") || value.substr(1, 2) > "23" || value[4] > '5' ||
      value[7] > '5')
    return false;
  BytesView zone = value.substr(9);
  if (zone.starts_with('.'))
    zone.remove_prefix(std::find_if_not(zone.begin() + 1, zone.end(), is_digit) - zone.begin());
  return zone.empty() || zone == "Z" || has_form(zone, "+00:00") || has_form(zone, "-00:00");
}

ValueKind kind_of_string(BytesView value) {
  constexpr size_t kDateChars = 10;
  if (!is_date(value.substr(0, kDateChars))) return text;
  if (value.size() == kDateChars) return date;
  return is_time(value.substr(kDateChars)) ? date_time : text;
}

ValueKind kind_of_number(BytesView value) {
  constexpr int64_t kExact = int64_t{1} << 53;
  const std::optional<int64_t> whole = parse_number<int64_t>(value);
  if (!whole) return std::ranges::all_of(value, is_digit) ? uint64 : real;
  if (std::in_range<int32_t>(*whole)) return int32;
  return -kExact <= *whole && *whole <= kExact ? int53 : int64;
}

ValueKind kind_of_list(BytesView list) {
  uint32_t kinds = 0;
  json::for_each_element(list, [&](BytesView element) { kinds |= bits_of(kind_of(element)); });
  if (kinds == 0) return empty_list;
  if (kinds == bits_of(boolean)) return boolean_list;
  if (kinds == bits_of(int32)) return int32_list;
  if ((kinds & ~bits_of(int32, int53, int64, uint64, real)) == 0) return number_list;
  return (kinds & ~bits_of(date, date_time, text)) == 0 ? text_list : other_list;
}

void visit_geometry(Feature feature, BytesView packed,
                    FunctionRef<void(BytesView, uint8_t, uint32_t)> visit) {
  if (!feature.has_geometry()) return;
  packed::Reader geometry(packed);
  visit(Traits::kGeometry, static_cast<uint8_t>(geometry.node().type), 0);
  if (geometry.scales().z != packed::kAbsent) visit(Traits::kGeometry, Traits::kHeights, 0);
}

void widen(Traits::Field& known, Traits::Field field) {
  known = {known.kinds | field.kinds, std::max(known.place, field.place)};
}

}  // namespace

ValueKind kind_of(BytesView stored_json) {
  switch (stored_json.front()) {
    case 'n':
      return null;
    case 't':
    case 'f':
      return boolean;
    case '"':
      return kind_of_string(stored_json.substr(1, stored_json.size() - 2));
    case '{':
      return object;
    case '[':
      return kind_of_list(stored_json);
    default:
      return kind_of_number(stored_json);
  }
}

void Traits::add(const Bytes& key, Field field) {
  charge(200ns);
  widen(fields.try_emplace(fields.end(), key)->second, field);  // They often come in order.
}

void Traits::add(Traits more) {
  if (more.fields.size() > fields.size()) std::swap(fields, more.fields);
  charge(Duration(100ns) * more.fields.size());
  for (auto next = fields.begin(); !more.fields.empty(); ++next) {
    auto node = more.fields.extract(more.fields.begin());
    const Field field = node.mapped();
    for (int steps = 0; steps < 8 && next != fields.end() && next->first < node.key(); ++steps) ++next;
    next = fields.insert(next, std::move(node));
    widen(next->second, field);
  }
}

Status Traits::check_size() const {
  size_t bytes = 0;
  for (const auto& [key, field] : fields) bytes += key.size() + kFieldOverhead;
  if (bytes > kMostBytes) return too_many_fields();
  return Done{};
}

Error too_many_fields() {
  return {Errc::too_large, "its features have too many different property names to list; declare a schema"};
}

void for_each_trait(Feature feature, FunctionRef<void(BytesView, uint8_t, uint32_t)> visit) {
  if (feature.is_stub()) return;
  const layout::Sections sections = layout::split(feature);
  visit_geometry(feature, sections.shape.geometry, visit);
  uint32_t place = 0;
  for (json::Members walk(sections.properties); const std::optional<json::Member> member = walk.next();)
    visit(member->key, static_cast<uint8_t>(kind_of(member->value)), place++);
}

void CodedTraits::for_each(Feature coded, const Dictionary& dictionary, Visit visit) {
  if (coded.is_stub() || (layout::flags(coded) & layout::kNote) != 0) return;
  if (std::exchange(dictionary_, &dictionary) != &dictionary) entries_ = {};
  const layout::Sections sections = layout::split(coded);
  Decoder decoder(sections.properties);
  const BytesView codes = sections.properties.empty() ? BytesView() : decoder.take(decoder.varint());
  if (codes.find(Dictionary::kNoCode) != BytesView::npos) {
    return for_each_trait(expander_.expand(coded, dictionary), [&](auto... trait) {
      uint32_t memo = 0;
      visit(trait..., memo);
    });
  }
  visit_geometry(coded, sections.shape.geometry, [&](auto... trait) { visit(trait..., geometry_memo_); });
  for (uint32_t place = 0; const Dictionary::Code code : codes) {
    const BytesView text = dictionary[code];
    Entry& entry = entries_[code];
    if (text.back() == ':') {
      const uint64_t head = decoder.varint();
      const BytesView literal = decoder.take(head >> 1);
      entry.key_size = text.size() - 1;
      entry.kind = (head & 1) != 0 ? kind_of_string(literal) : kind_of(literal);
    } else if (entry.key_size == 0) {
      const Bytes object = '{' + Bytes(text) + '}';
      const json::Member member = json::members(object).front();
      entry = {static_cast<uint8_t>(member.key.size()), kind_of(member.value)};
    }
    visit(text.substr(0, entry.key_size), static_cast<uint8_t>(entry.kind), place++, entry.memo);
  }
}

}  // namespace varde
