#include "api/http/json_object.h"

#include <fmt/format.h>

#include "map/feature/geojson.h"
#include "map/feature/json.h"

namespace varde::api {

using simdjson::SUCCESS;

bool is_minified_object(std::string_view text) {
  JsonParser parser;
  JsonElement object;
  return text.empty() || (parser.parse(text.data(), text.size()).get(object) == simdjson::SUCCESS &&
                          object.is_object() && simdjson::minify(object) == text);
}

Result<JsonObject> JsonObject::of(JsonElement element, std::string_view what, Names allowed) {
  simdjson::dom::object object;
  if (element.get(object) != SUCCESS) return fail(Errc::invalid, "{} must be a JSON object", what);
  uint64_t seen = 0;
  for (const auto& member : object) {
    const auto* const known = std::ranges::find(allowed, member.key);
    if (known == allowed.end()) {
      return fail(Errc::invalid, "{} has the unknown member \"{}\"; it may have: {}", what, member.key,
                  fmt::join(allowed, ", "));
    }
    const uint64_t bit = uint64_t{1} << (known - allowed.begin());
    if ((seen & bit) != 0) return fail(Errc::invalid, "{} has \"{}\" twice", what, member.key);
    seen |= bit;
  }
  return JsonObject(object);
}

Result<JsonObject> JsonObject::parse(JsonParser& parser, std::string_view body, Names allowed) {
  return of(TRY(parse_json(parser, body.empty() ? "{}" : body)), "the body", allowed);
}

std::string_view JsonObject::read(JsonElement element, JsonElement& value) {
  value = element;
  return {};
}

std::string_view JsonObject::read(JsonElement element, JsonArray& value) {
  return element.get(value) == SUCCESS ? "" : "an array";
}

std::string_view JsonObject::read(JsonElement element, std::string_view& value) {
  return element.get(value) == SUCCESS ? "" : "a string";
}

std::string_view JsonObject::read(JsonElement element, std::vector<std::string>& value) {
  constexpr std::string_view kExpected = "an array of strings";
  JsonArray array;
  if (element.get(array) != SUCCESS) return kExpected;
  for (const JsonElement item : array) {
    std::string_view text;
    if (item.get(text) != SUCCESS) return kExpected;
    value.emplace_back(text);
  }
  return {};
}

std::string_view JsonObject::read(JsonElement element, bool& value) {
  return element.get(value) == simdjson::SUCCESS ? "" : "true or false";
}

std::string_view JsonObject::read(JsonElement element, uint64_t& value) {
  return element.get(value) == SUCCESS ? "" : "a whole number, not below 0";
}

std::string_view JsonObject::read(JsonElement element, Duration& value) {
  constexpr double kLongest = 1e9;
  double seconds = 0;
  if (element.get(seconds) != SUCCESS || seconds < 1e-3 || seconds > kLongest) {
    return "a number of seconds from 0.001 to 1000000000";
  }
  value = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  return {};
}

std::string_view JsonObject::read(JsonElement element, Box& value) {
  constexpr std::string_view kExpected = "[west, south, east, north], with west <= east and south <= north";
  JsonArray array;
  if (element.get(array) != SUCCESS || array.size() != 4) return kExpected;
  size_t index = 0;
  for (double* const edge : {&value.min_x, &value.min_y, &value.max_x, &value.max_y}) {
    if (array.at(index++).get(*edge) != SUCCESS) return kExpected;
  }
  return value.min_x <= value.max_x && value.min_y <= value.max_y ? "" : kExpected;
}

std::string_view JsonObject::read(JsonElement element, JsonId& value) {
  if (std::string_view text; element.get(text) == SUCCESS) {
    value.json = json::quote(text);
  } else if (element.is_int64() || element.is_uint64()) {
    value.json = simdjson::minify(element);
  } else {
    return "a string or an integer";
  }
  return {};
}

}  // namespace varde::api
