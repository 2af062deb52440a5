#include "map/feature/property.h"

#include "map/feature/json.h"

namespace varde {

// The bytes are as in coded_properties.h.
BytesView find_property(Feature feature, const Dictionary* dictionary, BytesView key, Bytes& buffer) {
  const BytesView properties = feature.properties();
  if (dictionary == nullptr) return json::find(properties, key);
  if (properties.empty()) return {};
  Decoder decoder(properties);
  for (const Dictionary::Code code : decoder.take(decoder.varint())) {
    const BytesView entry = (*dictionary)[code];
    const bool has_key = entry.size() > key.size() && entry[key.size()] == ':' && entry.starts_with(key);
    if (!entry.empty() && entry.back() != ':') {
      if (has_key) return entry.substr(key.size() + 1);
      continue;
    }
    const uint64_t head = decoder.varint();
    BytesView literal = decoder.take(head >> 1);
    if (!has_key && !entry.empty()) continue;
    if ((head & 1) != 0) {
      buffer.resize(literal.size() + 2);
      buffer.front() = buffer.back() = '"';
      literal.copy(&buffer[1], literal.size());
      literal = buffer;
    }
    if (has_key) return literal;
    if (literal.starts_with(key)) return literal.substr(key.size() + 1);
  }
  return {};
}

}  // namespace varde
