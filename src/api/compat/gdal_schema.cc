// The schema of a whole GeoJSON feature, which is the form that GDAL reads.
#include "api/collection/field_types.h"
#include "api/collection/schema.h"
#include "api/compat/choice.h"
#include "api/compat/gdal_pages.h"
#include "api/compat/given_types.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

using namespace field_types;

// GDAL maps every listed integer to 32 bits, and knows only lists of those and of strings. It types a field
// that is not listed by the first page, so this gives nothing where `first`, the first feature's value, is
// sure to lead it to a better type.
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

// The kinds of value that GDAL reads rightly into such a field. Without a definition, its sample types it.
uint32_t held_by_gdal(uint32_t kinds, const std::optional<Bytes>& definition) {
  const Type& type = definition ? *declared_type(*definition) : type_for(kinds);
  if (type.name == kInteger) return (kinds & kLong) != 0 ? kIntegers : bits_of(int32);
  return kinds | (type.items == kString ? kLists : type.holds);
}

}  // namespace

Reply feature_schema(Call& call) {
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  const Page page = CO_TRY(co_await first_rows(
      call, call.session,
      {.workspace = call.workspace, .query = {.collection = collection.id}, .limit = 1, .track = false}));
  std::map<BytesView, BytesView> first;
  for_each_row(page.rows, [&](Feature feature, Timestamp /*version*/) {
    for (const auto& [key, value] : json::members(feature.properties())) first[key] = value;
  });
  const bool is_gdal = call.profile == &gdal_profile();
  json::ObjectWriter properties;
  GivenTypes given;
  for (size_t place = 1; const auto& [key, kinds, declared] : schema.fields) {
    const bool is_sampled = is_gdal ? gdal_must_sample(key) : key.find('/') != Bytes::npos;
    const auto definition =
        is_sampled ? std::nullopt : definition_for_gdal(kinds, declared, place++, first[key]);
    if (definition) properties.add({key, *definition});
    given[key] = held_by_gdal(kinds, definition);
  }
  if (is_gdal) co_await record_given_types(call, collection.id, std::move(given));
  const JsonText nested =
      JsonText::object({{"type", "object"}, {"properties", JsonText::raw(properties.finish())}});
  co_return schema_document(call, "/schema?profile=geojson", JsonText::object({{"properties", nested}}));
}

}  // namespace varde::api
