// Reading the properties of a coded feature. Private to this folder; docs/reference/encoding.md has the
// bytes.
#pragma once

#include "map/feature/dictionary.h"

namespace varde::layout {

// Their JSON, in `buffer`, unless they are malformed. Dictionary::kPadding bytes can be read after each
// entry.
template <class Entries>
std::optional<BytesView> spell_properties(BytesView coded, const Entries& entries, Bytes& buffer) {
  if (coded.empty()) return "null";
  Decoder decoder(coded);
  const BytesView codes = decoder.take(decoder.varint());
  size_t spelt = codes.size();
  for (const Dictionary::Code code : codes) spelt += entries[code].size();
  if (spelt > kMaxFeatureBytes) return std::nullopt;
  const size_t most = spelt + 2 * coded.size() + Dictionary::kPadding;
  if (buffer.size() < most) buffer.resize(most);

  char* const start = buffer.data();
  char* out = start;
  for (const Dictionary::Code code : codes) {
    const BytesView entry = entries[code];
    *out++ = ',';
    for (size_t at = 0; at < entry.size(); at += Dictionary::kPadding)
      std::memcpy(out + at, entry.data() + at, Dictionary::kPadding);
    out += entry.size();
    if (entry.empty() ? code != Dictionary::kNoCode : entry.back() != ':') {
      if (entry.empty()) return std::nullopt;
      continue;
    }
    const uint64_t head = decoder.varint(), quoted = head & 1;
    const BytesView literal = decoder.take(head >> 1);
    *out = '"';
    out = write_bytes(out + quoted, literal);
    *out = '"';
    out += quoted;
  }
  if (!decoder.ok() || !decoder.rest().empty()) return std::nullopt;
  *start = '{';
  out += codes.empty() ? 1 : 0;
  *out++ = '}';
  return BytesView(start, out);
}

}  // namespace varde::layout
