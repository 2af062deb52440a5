// What other routes need of the schema of the collection that the path names.
#pragma once

#include "api/http/call.h"

namespace varde::api {

struct Schema {
  struct Field {
    Bytes key;  // With its quotes.
    uint32_t kinds = 0;
    BytesView declared;
  };
  std::vector<Field> fields;
  JsonText geometry;
};

// GIS clients keep a layer in SQLite, whose tables have few more columns.
inline constexpr size_t kMostFields = 1990;
inline constexpr BytesView kGeometryKey = R"("geometry")";

// The schema points into the collection.
Task<Result<Schema>> schema_of(Call& call, Collection& collection);

using DefineField = Bytes (*)(uint32_t kinds, BytesView declared, size_t place);  // See field_types.h.
// `geometry` is the key of that, or empty to leave it out.
Task<JsonText> flat_properties(Env& env, const Schema& schema, BytesView geometry, DefineField define);
HttpResponse schema_document(const Call& call, std::string_view path, const JsonText& properties,
                             BytesView enforced = {});

Reply describe_fields(Call& call, DefineField define);  // Answers /schema.
Reply feature_schema(Call& call);  // Its other form, that of a whole GeoJSON feature. It is in compat/.

}  // namespace varde::api
