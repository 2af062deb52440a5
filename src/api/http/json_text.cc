#include "api/http/json_text.h"

#include "coordinator/database.h"

namespace varde::api {

JsonText::JsonText(Timestamp at) : JsonText(format_timestamp(at)) {}

JsonText JsonText::raw(Bytes text) {
  JsonText value;
  value.text_ = std::move(text);
  return value;
}

JsonText JsonText::object(const std::vector<Member>& members) {
  constexpr size_t kPunctuation = 4;
  size_t size = 2;
  for (const auto& [name, value] : members) size += name.size() + kPunctuation + value.text_.size();
  Bytes text = "{";
  text.reserve(size);  // Doubling would take three times the room of a huge one.
  for (const auto& [name, value] : members) {
    if (value.text_.empty()) continue;
    if (text.size() > 1) text += ',';
    json::append_string(text, name);
    text += ':';
    text += value.text_;
  }
  return raw(std::move(text) + '}');
}

void JsonText::append_element(Bytes& array) const {
  if (text_.empty()) return;
  if (array.size() > 1) array += ',';
  array += text_;
}

JsonText id_json(FeatureId id, BytesView client_id) {
  return client_id.empty() ? format_id(id) : JsonText::raw(Bytes(client_id));
}

JsonText link(std::string_view relation, std::string_view type, std::string_view href) {
  return JsonText::object({{"rel", relation}, {"type", type}, {"href", href}});
}

}  // namespace varde::api
