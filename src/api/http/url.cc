#include "api/http/url.h"

#include <simdjson.h>

namespace varde::api {

std::string percent_encode(std::string_view text) {
  std::string out;
  out.reserve(text.size());
  for (const char c : text) {
    const bool letter = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
    if (letter || (c >= '0' && c <= '9') || c == '-' || c == '_' || c == '.' || c == '~') {
      out += c;
    } else {
      constexpr std::string_view kHex = "0123456789ABCDEF";
      out += {'%', kHex[static_cast<uint8_t>(c) >> 4], kHex[c & 15]};
    }
  }
  return out;
}

Result<std::string> percent_decode(std::string_view text, bool in_query) {
  std::string out(text);
  bool as_it_stands = true;
  for (const char c : text) as_it_stands &= c != '%' && c != '+' && (c & 0x80) == 0;
  if (as_it_stands) return out;
  const bool plus_is_space = in_query && text.find("%20") == std::string_view::npos;
  size_t size = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    char c = text[i];
    if (c == '%') {
      const auto byte = i + 2 < text.size() ? parse_number<uint8_t>(text.substr(i + 1, 2), 16) : std::nullopt;
      if (!byte) return Error{Errc::invalid, "the URL has a '%' without two hex digits; write it as %25"};
      c = static_cast<char>(*byte);
      i += 2;
    } else if (c == '+' && plus_is_space) {
      c = ' ';
    }
    out[size++] = c;
  }
  out.resize(size);
  if (!simdjson::validate_utf8(out)) return Error{Errc::invalid, "the URL is not UTF-8"};
  return out;
}

}  // namespace varde::api
