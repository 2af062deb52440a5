#include "api/field_types.h"

#include "feature/geometry_traits.h"
#include "feature/json.h"

namespace varde::api {
namespace {

using enum ValueKind;

constexpr uint32_t kLong = bits_of(int53, int64), kIntegers = bits_of(int32) | kLong;
constexpr uint32_t kDoubles = bits_of(int32, int53, real), kTexts = bits_of(date, date_time, text);
constexpr uint32_t kLists = bits_of(empty_list, boolean_list, int32_list, number_list, text_list, other_list);

struct Type {
  BytesView name, format, items;  // As JSON, or empty.
  uint32_t holds = 0;
};

constexpr BytesView kString = R"("string")", kInteger = R"("integer")", kNumber = R"("number")",
                    kArray = R"("array")";
constexpr Type kAnything{.name = kString, .holds = UINT32_MAX};

// Narrowest first.
constexpr std::array<Type, 10> kTypes{{
    {.name = R"("boolean")", .holds = bits_of(boolean)},
    {.name = kInteger, .holds = kIntegers},
    {.name = kNumber, .holds = kDoubles},
    {.name = kString, .format = R"("date")", .holds = bits_of(date)},
    {.name = kString, .format = R"("date-time")", .holds = bits_of(date_time)},
    {.name = R"("object")", .holds = bits_of(object)},
    {.name = kArray, .items = kString, .holds = bits_of(empty_list, text_list)},
    {.name = kArray, .items = kInteger, .holds = bits_of(empty_list, int32_list)},
    {.name = kArray, .items = kNumber, .holds = bits_of(empty_list, int32_list, number_list)},
    {.name = kArray, .holds = kLists},
}};

bool within(uint32_t kinds, uint32_t allowed) { return (kinds & ~allowed & ~bits_of(null)) == 0; }

// Nothing if clients would not know it.
const Type* declared_type(BytesView declared) {
  const BytesView name = json::find(declared, R"("type")"), format = json::find(declared, R"("format")");
  const BytesView items = json::find(json::find(declared, R"("items")"), R"("type")");
  const auto* const found = std::ranges::find_if(kTypes, [&](const Type& type) {
    return type.name == name && (type.format.empty() || type.format == format) &&
           (type.items.empty() || type.items == items);
  });
  if (found != kTypes.end()) return found;
  return name.empty() ? nullptr : &kAnything;
}

// Text that only looks like a date stays text, since a client would respell a date.
const Type& type_for(uint32_t kinds) {
  if (within(kinds, kTexts)) return kAnything;
  const auto* const found =
      std::ranges::find_if(kTypes, [&](const Type& type) { return within(kinds, type.holds); });
  return found != kTypes.end() ? *found : kAnything;
}

const Type& type_for_qgis(uint32_t kinds) {
  const Type& type = type_for(kinds);
  return within(type.holds, kIntegers | kDoubles) ? type : kAnything;
}

// Without a type, it is the declared one. What else was declared stays, such as a title.
Bytes write(const Type* type, BytesView declared, size_t place) {
  constexpr BytesView kPlace = R"("x-ogc-propertySeq")";
  json::ObjectWriter definition;
  if (type != nullptr) {
    definition.add({R"("type")", type->name});
    if (!type->items.empty()) definition.add({R"("items")", fmt::format(R"({{"type":{}}})", type->items)});
  }
  for (const json::Member& member : json::members(declared)) {
    const bool of_type =
        member.key == R"("type")" || member.key == R"("format")" || member.key == R"("items")";
    if (type == nullptr || !of_type) definition.add(member);
  }
  if (json::find(declared, kPlace).empty()) definition.add({kPlace, std::to_string(place)});
  return definition.finish();
}

}  // namespace

Bytes field_definition(uint32_t kinds, BytesView declared, size_t place) {
  const Type* type = declared_type(declared);
  return write(type != nullptr && within(kinds, type->holds) ? nullptr : &type_for(kinds), declared, place);
}

std::optional<Bytes> definition_for_gdal(uint32_t kinds, BytesView declared, size_t place, BytesView first) {
  // It makes text of a field with a list of types, such as ["integer", "null"].
  const bool has_several = json::find(declared, R"("type")").starts_with('[');
  Bytes usual = has_several ? write(&type_for(kinds | declared_kinds(declared)), declared, place)
                            : field_definition(kinds, declared, place);
  const Type* type = declared_type(usual);
  if (type->name == kInteger && (kinds & kLong) != 0) {
    if (!first.empty() && (bits_of(kind_of(first)) & kLong) != 0) return std::nullopt;
    return write(&type_for(kinds | bits_of(real)), usual, place);
  }
  // It reads each page's dates as dates, and would put them into a field of text as 2024/02/29.
  for (const Type& time : kTypes) {
    if (time.format.empty() || (kinds & time.holds) == 0 || !within(kinds, time.holds)) continue;
    return write(nullptr, fmt::format(R"({{"type":{},"format":{}}})", time.name, time.format), place);
  }
  // It keeps a list of objects, or of a mix, as JSON text.
  if (type->name != kArray || (type->items.empty() && within(kinds, bits_of(other_list)))) return usual;
  const bool integers = within(kinds, bits_of(empty_list, boolean_list, int32_list)) &&
                        (type->items == kInteger || type->items.empty());
  const Type list{.name = kArray, .items = integers ? kInteger : kString};
  return write(&list, usual, place);
}

uint32_t declared_kinds(BytesView declared) {
  static const std::map<BytesView, ValueKind> kinds_by_name{
      {R"("boolean")", boolean}, {kInteger, int32},    {kNumber, real},
      {R"("object")", object},   {kArray, empty_list}, {kString, text}};
  uint32_t kinds = 0;
  const auto add = [&](BytesView name) {
    if (const auto found = kinds_by_name.find(name); found != kinds_by_name.end())
      kinds |= bits_of(found->second);
  };
  const BytesView names = json::find(declared, R"("type")");
  names.starts_with('[') ? json::for_each_element(names, add) : add(names);
  return kinds;
}

// A date survives it, but a date-time would lose its zone.
Bytes definition_for_qgis(uint32_t kinds, BytesView declared, size_t place) {
  const Type* stated = declared_type(declared);
  const bool of_dates = stated != nullptr && stated->holds == bits_of(date) && within(kinds, bits_of(date));
  return write(of_dates ? nullptr : &type_for_qgis(kinds | declared_kinds(declared)), declared, place);
}

BytesView example_for_qgis(uint32_t kinds) {
  const BytesView name = type_for_qgis(kinds).name;
  if (name == kString) return R"("text")";
  return name == kInteger ? "1099511627776" : "0.5";
}

bool is_meant_as_json(ValueKind spelt, uint32_t kinds) {
  constexpr uint32_t kNumbers = kIntegers | bits_of(uint64, real);
  const auto both_have = [&](uint32_t some) { return (bits_of(spelt) & some) != 0 && (kinds & some) != 0; };
  if (both_have(kLists) || both_have(bits_of(object))) return true;
  return (kinds & kTexts) == 0 && (both_have(kNumbers) || both_have(bits_of(boolean)));
}

// A named type makes QGIS treat the layer as two-dimensional, so features with heights name none.
std::string geometry_format(uint32_t kinds, BytesView declared) {
  return geometry_format_of(kinds | geometry_types_in(json::find(declared, R"("format")")).value_or(0));
}

}  // namespace varde::api
