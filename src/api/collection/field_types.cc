#include "api/collection/field_types.h"

#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"

namespace varde::api {
namespace field_types {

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
  if (json::find(declared, R"("x-varde-generated")").starts_with('"') &&
      json::find(declared, R"("readOnly")").empty())
    definition.add({R"("readOnly")", "true"});
  if (json::find(declared, kPlace).empty()) definition.add({kPlace, std::to_string(place)});
  return definition.finish();
}

}  // namespace field_types

using namespace field_types;

Bytes field_definition(uint32_t kinds, BytesView declared, size_t place) {
  const Type* type = declared_type(declared);
  return write(type != nullptr && within(kinds, type->holds) ? nullptr : &type_for(kinds), declared, place);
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

// A named type makes clients treat the layer as two-dimensional, so features with heights name none.
std::string geometry_format(uint32_t kinds, BytesView declared) {
  return geometry_format_of(kinds | geometry_types_in(json::find(declared, R"("format")")).value_or(0));
}

}  // namespace varde::api
