// Stored JSON: minified, with one spelling for each string and number, and no repeated keys. It is
// checked once on the way in, so that reading it needs no parser.
#pragma once

#include <optional>
#include <vector>

#include "base/function_ref.h"
#include "base/result.h"
#include "base/types.h"

namespace varde::json {

inline constexpr int kMaxDepth = 64;

void append_string(Bytes& out, std::string_view text);  // Quoted and escaped.
Bytes quote(std::string_view text);
std::string unquote(BytesView string);
Bytes excerpt(std::string_view text);  // The start of some UTF-8, quoted, for an error message.

// The shortest text that parses back to this finite double, and not to an integer. Returns its end.
inline constexpr size_t kMaxDoubleChars = 28;
char* write_double(char* out, double value);

struct Member {
  BytesView key;  // With its quotes.
  BytesView value;
};

// Walks a stored object. Any other value has no members.
class Members {
 public:
  explicit Members(BytesView value) : rest_(value.starts_with('{') ? value.substr(1) : "}") {}
  std::optional<Member> next();
  bool skip(BytesView member);                     // Passes the next one if this is its text.
  BytesView value_after(BytesView key_and_colon);  // Likewise if it begins so. Otherwise that is empty.

 private:
  BytesView rest_;
};

BytesView find(BytesView object, BytesView key);  // Empty if the key, with its quotes, is absent.
std::vector<Member> members(BytesView object);
void for_each_element(BytesView array, FunctionRef<void(BytesView)> visit);

class ObjectWriter {
 public:
  void add(const Member& member);
  Bytes finish() { return std::move(text_) + '}'; }

 private:
  Bytes text_ = "{";
};

}  // namespace varde::json
