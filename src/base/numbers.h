// Numbers in text.
#pragma once

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <optional>

namespace varde {

// All of the text, as one number.
template <class T, class... Base>
std::optional<T> parse_number(std::string_view text, Base... base) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// Keys, timestamps, and the ids of workspaces and snapshots are sixteen hex digits.
inline constexpr size_t kHexDigits = 16;

inline void append_hex(std::string& text, uint64_t value) {
  std::array<char, kHexDigits> digits{};
  for (size_t i = kHexDigits; i-- > 0; value >>= 4) digits[i] = "0123456789abcdef"[value & 15];
  text.append(digits.data(), digits.size());
}

inline std::string format_hex(uint64_t value) {
  std::string text;
  append_hex(text, value);
  return text;
}

inline std::optional<uint64_t> parse_hex(std::string_view text) {
  return text.size() == kHexDigits ? parse_number<uint64_t>(text, 16) : std::nullopt;
}

}  // namespace varde
