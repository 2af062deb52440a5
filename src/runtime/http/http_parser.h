#pragma once

#include <memory>
#include <optional>

#include "api/http/http.h"

namespace varde {

inline constexpr size_t kMaxHeadBytes = 1 << 20;
inline constexpr size_t kMaxHeaderFields = 200;
inline constexpr size_t kMaxBodyBytes = 64 << 20;

// Why the server itself turns a request away.
struct HttpRefusal {
  int status;
  std::string_view code;
  std::string detail;

  [[nodiscard]] HttpResponse response() const;
};

// Reads one HTTP/1.x request at a time. It refuses any whose end a proxy might place elsewhere.
class HttpParser {
 public:
  HttpParser();
  HttpParser(HttpParser&& other) noexcept;
  HttpParser& operator=(HttpParser&& other) noexcept;
  ~HttpParser();

  // Removes what it can use from the front of `input`. Offer the rest again, with more behind it. Pauses
  // once after the head, so that the caller can refuse the body.
  std::optional<HttpRefusal> feed(BytesView& input);

  // For another request, which will use the same memory if this one's was small.
  void reset();

  [[nodiscard]] bool has_head() const;
  [[nodiscard]] bool done() const;
  [[nodiscard]] size_t head_bytes() const;  // So far.
  HttpRequest& request();
  // The rest need the head.
  [[nodiscard]] uint64_t declared_length() const;  // Zero if it is chunked.
  [[nodiscard]] bool keep_alive() const;
  [[nodiscard]] bool expects_continue() const;
  [[nodiscard]] bool reads_chunks() const;  // HTTP/1.0 has none.

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// The status line and headers, with those that every reply has: no cache may keep one. A reply in parts ends
// with its connection, unless it is `chunked`.
Bytes format_head(const HttpResponse& response, bool keep_alive, bool chunked = false);

}  // namespace varde
