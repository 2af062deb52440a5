// Writing JSON.
#pragma once

#include <fmt/format.h>

#include "map/feature/feature.h"
#include "map/feature/json.h"

namespace varde::api {

// One JSON value, as text. A default one is absent: objects and arrays leave it out.
class JsonText {
 public:
  using Member = std::pair<std::string_view, JsonText>;

  JsonText() = default;
  JsonText(std::nullptr_t) : text_("null") {}
  JsonText(std::string_view string) : text_(json::quote(string)) {}
  JsonText(const std::string& string) : text_(json::quote(string)) {}
  JsonText(const char* string) : text_(json::quote(string)) {}
  template <class Number>
    requires std::is_arithmetic_v<Number>
  JsonText(Number number) : text_(fmt::format("{}", number)) {}
  JsonText(Timestamp at);
  JsonText(const Box& box) : JsonText(array({box.min_x, box.min_y, box.max_x, box.max_y})) {}
  template <class T>
  JsonText(const std::optional<T>& value) : JsonText(value ? JsonText(*value) : JsonText()) {}
  template <class T>
  JsonText(const std::vector<T>& values) : JsonText(array_of(values, std::identity())) {}

  static JsonText raw(Bytes text);
  static JsonText object(const std::vector<Member>& members);
  static JsonText array(std::initializer_list<JsonText> values) { return array_of(values, std::identity()); }
  template <class Range, class Convert>
  static JsonText array_of(const Range& values, const Convert& convert) {
    Bytes text = "[";
    for (const auto& value : values) JsonText(convert(value)).append_element(text);
    return raw(std::move(text) + ']');
  }

  [[nodiscard]] Bytes text() && { return std::move(text_); }

 private:
  void append_element(Bytes& array) const;

  Bytes text_;
};

inline JsonText unless_empty(std::string_view string) { return string.empty() ? JsonText() : string; }
inline JsonText seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
JsonText id_json(FeatureId id, BytesView client_id);
JsonText link(std::string_view relation, std::string_view type, std::string_view href);

}  // namespace varde::api
