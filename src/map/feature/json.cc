#include "map/feature/json.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

namespace varde::json {
namespace {

constexpr std::string_view kEscaped = "\"\\\b\f\n\r\t";
constexpr std::string_view kEscapes = "\"\\bfnrt";

// Of the first quote or backslash from `at` on. There must be one.
size_t find_quote_or_escape(BytesView text, size_t at) {
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  for (uint64_t word = 0; at + sizeof word <= text.size(); at += sizeof word) {
    std::memcpy(&word, &text[at], sizeof word);
    // Only the lowest bit that this sets is sure to be at an equal byte.
    const auto equal_to = [word](uint8_t byte) { return ((word ^ byte * kEachByte) - kEachByte) & ~word; };
    if (const uint64_t found = (equal_to('"') | equal_to('\\')) & 0x80 * kEachByte)
      return at + std::countr_zero(found) / 8;
  }
  while (text[at] != '"' && text[at] != '\\') ++at;
  return at;
}

size_t end_of_string(BytesView text, size_t quote_at) {
  size_t at = find_quote_or_escape(text, quote_at + 1);
  while (text[at] != '"') at = find_quote_or_escape(text, at + 2);
  return at + 1;
}

// Of a member's value or an element: the place of the comma, brace or bracket after it.
size_t end_of_value(BytesView text, size_t at) {
  for (int depth = 0; depth > 0 || (text[at] != ',' && text[at] != '}' && text[at] != ']');) {
    const char c = text[at];
    if (c == '{' || c == '[') ++depth;
    if (c == '}' || c == ']') --depth;
    at = c == '"' ? end_of_string(text, at) : at + 1;
  }
  return at;
}

}  // namespace

void append_string(Bytes& out, std::string_view text) {
  out += '"';
  size_t copied = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto c = static_cast<unsigned char>(text[i]);
    if (c >= 0x20 && c != '"' && c != '\\') continue;
    out.append(text, copied, i - copied);
    copied = i + 1;
    const size_t known = kEscaped.find(text[i]);
    out += known == std::string_view::npos ? fmt::format("\\u{:04x}", c) : Bytes{'\\', kEscapes[known]};
  }
  out.append(text, copied);
  out += '"';
}

Bytes quote(std::string_view text) {
  Bytes out;
  append_string(out, text);
  return out;
}

std::string unquote(BytesView string) {
  if (string.size() >= 2 && string.find('\\') == BytesView::npos)
    return std::string(string.substr(1, string.size() - 2));
  std::string text;
  for (size_t i = 1; i + 1 < string.size(); ++i) {
    if (string[i] != '\\') {
      text += string[i];
    } else if (const size_t known = kEscapes.find(string[++i]); known != std::string_view::npos) {
      text += kEscaped[known];
    } else {
      const BytesView digits = string.substr(i + 1, 4);
      int control = 0;
      std::from_chars(digits.begin(), digits.end(), control, 16);
      text += static_cast<char>(control);
      i += digits.size();
    }
  }
  return text;
}

Bytes excerpt(std::string_view text) {
  size_t end = 40;
  if (text.size() <= end) return quote(text);
  while (end > 0 && (text[end] & 0xc0) == 0x80) --end;
  return quote(text.substr(0, end)) + "...";
}

char* write_double(char* out, double value) {
  char* end = std::to_chars(out, out + kMaxDoubleChars, value).ptr;
  const bool like_integer = std::none_of(out, end, [](char c) { return c == '.' || c == 'e'; });
  return like_integer ? std::copy_n(".0", 2, end) : end;
}

std::optional<Member> Members::next() {
  if (!rest_.starts_with('"')) return std::nullopt;
  const size_t colon = end_of_string(rest_, 0);
  const size_t end = end_of_value(rest_, colon + 1);
  const Member member{rest_.substr(0, colon), rest_.substr(colon + 1, end - colon - 1)};
  rest_.remove_prefix(end + 1);
  return member;
}

BytesView Members::value_after(BytesView key_and_colon) {
  if (!rest_.starts_with(key_and_colon)) return {};
  const size_t end = end_of_value(rest_, key_and_colon.size());
  const BytesView value(rest_.begin() + key_and_colon.size(), rest_.begin() + end);
  rest_.remove_prefix(end + 1);
  return value;
}

bool Members::skip(BytesView member) {
  if (rest_.size() <= member.size() || !rest_.starts_with(member)) return false;
  if (rest_[member.size()] != ',' && rest_[member.size()] != '}') return false;
  rest_.remove_prefix(member.size() + 1);
  return true;
}

BytesView find(BytesView object, BytesView key) {
  for (Members walk(object); const std::optional<Member> member = walk.next();) {
    if (member->key == key) return member->value;
  }
  return {};
}

std::vector<Member> members(BytesView object) {
  std::vector<Member> all;
  for (Members walk(object); const std::optional<Member> member = walk.next();) all.push_back(*member);
  return all;
}

void for_each_element(BytesView array, FunctionRef<void(BytesView)> visit) {
  for (size_t at = 1; at + 1 < array.size();) {
    const size_t end = end_of_value(array, at);
    visit(array.substr(at, end - at));
    at = end + 1;
  }
}

void ObjectWriter::add(const Member& member) {
  if (text_.size() > 1) text_ += ',';
  text_.append(member.key).append(1, ':').append(member.value);
}

}  // namespace varde::json
