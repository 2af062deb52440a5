#include "map/rules/schema.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/effort.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/traits.h"
#include "map/rules/shape.h"
#include "map/rules/values.h"

namespace varde::rules {
namespace {

// A schema lists the geometry among the properties, as OGC API - Features Part 5 has it.
constexpr BytesView kGeometry = R"("geometry")";

std::vector<GeometryType> types_in(uint32_t bits) {
  std::vector<GeometryType> types;
  for (uint8_t number = 1; number < Traits::kHeights; ++number) {
    if ((bits & bits_of(number)) != 0) types.push_back(GeometryType{number});
  }
  return types;
}

// Empty for any type.
Result<std::vector<GeometryType>> geometry_types(BytesView definition) {
  for (const json::Member& member : json::members(definition)) {
    if (const std::string keyword = json::unquote(member.key); keyword != "format" && !is_annotation(keyword))
      return fail(Errc::unprocessable, "schema.properties.geometry.{} cannot be enforced: give a \"format\"",
                  keyword);
  }
  const BytesView format = json::find(definition, R"("format")");
  if (format.empty() || format == R"("geometry-any")") return std::vector<GeometryType>();
  if (const std::optional<uint32_t> bits = geometry_types_in(format)) return types_in(*bits);
  return Error{
      Errc::unprocessable,
      "schema.properties.geometry.format must be like geometry-point or geometry-polygon-or-multipolygon"};
}

Result<Bytes> as_stored(BytesView object) {
  return Bytes(Feature(TRY(make_feature({}, object.empty() ? "{}" : object))).properties());
}

Bytes object_without(BytesView object, BytesView key) {
  json::ObjectWriter rest;
  for (const json::Member& member : json::members(object)) {
    if (member.key != key) rest.add(member);
  }
  return rest.finish();
}

}  // namespace

struct Schema::Compiled {
  Constraint properties;
  std::vector<GeometryType> types;
  bool needs_geometry = false;
  size_t program_size = 0;
};

Result<Schema> Schema::compile(BytesView properties, BytesView keywords) {
  charge(per_kilobyte(20us, properties.size() + keywords.size()));
  const Bytes fields = TRY(as_stored(properties)), others = TRY(as_stored(keywords));
  Compiled compiled{.types = TRY(geometry_types(json::find(fields, kGeometry)))};
  json::ObjectWriter of_properties;
  of_properties.add({R"("properties")", object_without(fields, kGeometry)});
  for (const auto& [key, value] : json::members(others)) {
    Bytes kept(value);
    if (key == R"("required")" && value.front() == '[') {
      std::vector<BytesView> names;
      json::for_each_element(value, [&](BytesView name) { names.push_back(name); });
      compiled.needs_geometry = std::erase(names, kGeometry) > 0;
      kept = fmt::format("[{}]", fmt::join(names, ","));
    }
    of_properties.add({key, kept});
  }
  compiled.properties = TRY(Constraint::compile(of_properties.finish(), "schema", compiled.program_size));
  return Schema(std::make_shared<const Compiled>(std::move(compiled)));
}

std::optional<Fault> Schema::check(Feature feature, BytesView former) const {
  const BytesView properties = feature.properties();
  if (const auto breach = compiled_->properties.check(properties == "null" ? "{}" : properties, former)) {
    const std::string field = breach->path.empty() ? "properties" : breach->path.substr(1);
    return Fault{Fault::Kind::schema, field, fmt::format("{} {}", json::quote(field), breach->complaint)};
  }
  if (compiled_->needs_geometry && !feature.has_geometry())
    return Fault{Fault::Kind::schema, "geometry", "the geometry is required"};
  const Geometry geometry = feature.geometry();
  const std::vector<GeometryType>& types = compiled_->types;
  if (!types.empty() && geometry.type != GeometryType::null &&
      std::ranges::count(types, geometry.type) == 0) {
    std::vector<std::string_view> names;
    std::ranges::transform(types, std::back_inserter(names), [](GeometryType type) { return name_of(type); });
    return Fault{
        Fault::Kind::geometry_type, "geometry",
        fmt::format("the geometry must be a {}, not a {}", fmt::join(names, " or "), name_of(geometry.type))};
  }
  const Result<std::optional<std::string>> flaw = flaw_of(geometry);
  if (!flaw) {
    return Fault{Fault::Kind::validity, "geometry",
                 "the geometry is too intricate to validate: " + flaw.error().detail};
  }
  if (*flaw) return Fault{Fault::Kind::validity, "geometry", "the geometry is not valid: " + **flaw};
  return std::nullopt;
}

// A pattern may look at each byte once for each of its instructions.
Duration Schema::cost(Feature feature) const {
  return 2us + per_kilobyte(30us, feature.bytes().size()) +
         per_kilobyte(200ns, compiled_->program_size * feature.properties().size());
}

}  // namespace varde::rules
