// Reading the JSON objects of request bodies, strictly: a misspelt member is an error, never a default.
#pragma once

#include <simdjson.h>

#include "base/result.h"
#include "base/types.h"
#include "map/geo/grid.h"

namespace varde::api {

using JsonElement = simdjson::dom::element;
using JsonArray = simdjson::dom::array;
using JsonParser = simdjson::dom::parser;

// A feature's id as a request gives it: a string or an integer.
struct JsonId {
  std::string json;
};

bool is_minified_object(std::string_view text);  // Or empty.

// A view into a parser. A null member counts as absent.
class JsonObject {
 public:
  using Names = std::initializer_list<std::string_view>;

  // `what` names the object in errors.
  static Result<JsonObject> of(JsonElement element, std::string_view what, Names allowed);
  // An empty body is an empty object.
  static Result<JsonObject> parse(JsonParser& parser, std::string_view body, Names allowed);

  template <class T>
  [[nodiscard]] Result<std::optional<T>> find(std::string_view name) const {
    JsonElement element;
    if (object_[name].get(element) != simdjson::SUCCESS || element.is_null()) return std::nullopt;
    T value{};
    const std::string_view expected = read(element, value);
    if (!expected.empty()) return fail(Errc::invalid, "\"{}\" must be {}", name, expected);
    return value;
  }

  template <class T>
  [[nodiscard]] Result<T> require(std::string_view name) const {
    std::optional<T> value = TRY(find<T>(name));
    if (!value) return fail(Errc::invalid, "\"{}\" is missing", name);
    return *std::move(value);
  }

 private:
  explicit JsonObject(simdjson::dom::object object) : object_(object) {}

  // Each returns what it expected, or nothing if it succeeded.
  static std::string_view read(JsonElement element, JsonElement& value);
  static std::string_view read(JsonElement element, JsonArray& value);
  static std::string_view read(JsonElement element, std::string_view& value);
  static std::string_view read(JsonElement element, std::vector<std::string>& value);
  static std::string_view read(JsonElement element, bool& value);
  static std::string_view read(JsonElement element, uint64_t& value);
  static std::string_view read(JsonElement element, Duration& value);  // From seconds.
  static std::string_view read(JsonElement element, Box& value);
  static std::string_view read(JsonElement element, JsonId& value);

  simdjson::dom::object object_;
};

}  // namespace varde::api
