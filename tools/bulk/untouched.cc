#include "bulk/untouched.h"

#include <cmath>
#include <map>

#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

// Shares of a number. GDAL also drops the last digits of a coordinate where they follow a run of 0 or 9.
constexpr double kRoundingOfValues = 1e-14, kRoundingOfCoordinates = 1e-13;

bool is_untouched(BytesView saved, BytesView given) {
  if (saved == given) return true;
  if (const auto was = parse_number<double>(given), is = parse_number<double>(saved);
      was && is && given.find_first_of(".eE") != BytesView::npos)
    return std::abs(*is - *was) <= kRoundingOfValues * std::abs(*was);
  const auto holding = [](BytesView value) {
    static const Bytes blank = *make_feature({}, "null");
    return with_properties(Feature(blank), fmt::format(R"({{"":{}}})", value));
  };
  return same_feature(Feature(holding(saved)), Feature(holding(given)));
}

Bytes properties_as_given(BytesView saved, BytesView given, const PropertyKeys& columns) {
  std::map<BytesView, BytesView> rest;
  for (const auto& [key, value] : json::members(saved)) rest.emplace(key, value);
  json::ObjectWriter properties;
  for (const auto& [key, value] : json::members(given)) {
    const auto found = rest.extract(key);
    if (found ? is_untouched(found.mapped(), value) : value == "null" || !columns.contains(key)) {
      properties.add({key, value});
    } else if (found) {
      properties.add({key, found.mapped()});
    }
  }
  for (const json::Member& member : json::members(saved)) {
    if (member.value != "null" && rest.contains(member.key)) properties.add(member);
  }
  const Bytes result = properties.finish();
  return result == "{}" && given == "null" ? Bytes(given) : result;
}

double slack_of(double coordinate) { return kRoundingOfCoordinates * std::max(1.0, std::abs(coordinate)); }

bool is_untouched(const Vertex& saved, const Vertex& given) {
  const auto is_near = [](double is, double was) { return std::abs(is - was) <= slack_of(is); };
  return is_near(saved.x, given.x) && is_near(saved.y, given.y) &&
         (saved.has_z() ? is_near(saved.z, given.z) : !given.has_z());
}

Geometry vertices_as_given(Geometry saved, const Geometry& given) {
  Path in_order;
  for_each_vertex(given, [&](const Vertex& vertex) { in_order.push_back(vertex); });
  Path by_x = in_order;
  std::ranges::sort(by_x, {}, &Vertex::x);
  size_t place = 0;
  for_each_vertex(saved, [&](Vertex& vertex) {
    if (const size_t own = place++; own < in_order.size() && is_untouched(vertex, in_order[own])) {
      vertex = in_order[own];
      return;
    }
    const std::span near(std::ranges::lower_bound(by_x, vertex.x - slack_of(vertex.x), {}, &Vertex::x),
                         std::ranges::upper_bound(by_x, vertex.x + slack_of(vertex.x), {}, &Vertex::x));
    if (std::ranges::count(near, vertex) > 0) return;
    const auto found =
        std::ranges::find_if(near, [&](const Vertex& was) { return is_untouched(vertex, was); });
    if (found != near.end()) vertex = *found;
  });
  for_each_primitive(saved, [](Geometry& part) {
    for (Path& ring : part.paths) {
      if (part.type == GeometryType::polygon && !ring.empty()) ring.back() = ring.front();
    }
  });
  return saved;
}

}  // namespace

BytesView first_retyped(Feature saved, Feature given) {
  std::map<BytesView, bool> was_text;
  for (const auto& [key, value] : json::members(given.properties())) {
    if (value != "null") was_text[key] = value.starts_with('"');
  }
  for (const auto& [key, value] : json::members(saved.properties())) {
    if (value != "null" && was_text.contains(key) && was_text[key] != value.starts_with('"')) return key;
  }
  return {};
}

Bytes with_untouched_as_given(Feature saved, Feature given, const PropertyKeys& columns) {
  if (saved.bytes() == given.bytes()) return Bytes(saved.bytes());
  Bytes result = with_properties(saved, properties_as_given(saved.properties(), given.properties(), columns));
  const Geometry shape = saved.geometry(), was = given.geometry();
  if (shape == was) return result;
  // If the digits take it past the limit on size, the cluster says so.
  return *shown_with_geometry(Feature(result), vertices_as_given(shape, was));
}

}  // namespace varde
