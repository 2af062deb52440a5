// Reading the properties of a coded feature. Private to this folder; docs/encoding.md describes the bytes.
#pragma once

#include "feature/dictionary.h"

namespace varde::layout {

// Calls put(text) with each piece of their JSON. False if they are malformed.
template <class Entries, class Put>
bool spell_properties(BytesView coded, const Entries& entries, Put put) {
  using namespace std::string_view_literals;
  if (coded.empty()) return put("null"sv), true;
  Decoder decoder(coded);
  const BytesView codes = decoder.take(decoder.varint());
  put("{"sv);
  for (bool first = true; const char byte : codes) {
    const auto code = static_cast<Dictionary::Code>(byte);
    const BytesView entry = entries[code];
    if (entry.empty() != (code == Dictionary::kNoCode)) return false;
    if (!std::exchange(first, false)) put(","sv);
    if (!entry.empty()) put(entry);
    if (!entry.empty() && entry.back() != ':') continue;
    const uint64_t head = decoder.varint();
    const BytesView literal = decoder.take(head >> 1);
    if ((head & 1) != 0) put("\""sv);
    if (!literal.empty()) put(literal);
    if ((head & 1) != 0) put("\""sv);
  }
  put("}"sv);
  return decoder.ok() && decoder.rest().empty();
}

// Nothing if they are malformed.
template <class Entries>
std::optional<size_t> spelt_size(BytesView coded, const Entries& entries) {
  size_t size = 0;
  if (!spell_properties(coded, entries, [&](BytesView piece) { size += piece.size(); })) return std::nullopt;
  return size;
}

inline char* put_piece(char* out, BytesView piece) {
  std::memcpy(out, piece.data(), piece.size());
  return out + piece.size();
}

// Requires spelt_size() bytes of room, and returns their end.
template <class Entries>
char* spell_into(char* out, BytesView coded, const Entries& entries) {
  spell_properties(coded, entries, [&](BytesView piece) { out = put_piece(out, piece); });
  return out;
}

}  // namespace varde::layout
