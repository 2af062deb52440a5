#include "runtime/http/http_parser.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

namespace varde {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Text = boost::beast::string_view;

namespace {

// A target may be a whole URL, whose host then counts in place of the header's (RFC 9112, section 3.2.2).
void split_absolute_target(HttpRequest& request) {
  std::string& target = request.target;
  const size_t colon = target.find("://");
  if (colon == std::string::npos) return;
  const Text scheme(target.data(), colon);
  if (!boost::beast::iequals(scheme, "http") && !boost::beast::iequals(scheme, "https")) return;
  const size_t host = colon + 3, path = std::min(target.find_first_of("/?", host), target.size());
  std::erase_if(request.headers, [](const auto& header) { return header.first == "host"; });
  request.headers.emplace_back("host", target.substr(host, path - host));
  target.replace(0, path, target[path] == '/' ? "" : "/");
}

}  // namespace

// Fills an HttpRequest directly, without Beast's own message in between.
struct HttpParser::Beast final : http::basic_parser<true> {
  HttpRequest request;
  bool expects_continue = false, encoded = false, reads_chunks = false;

  void on_request_impl(http::verb, Text method, Text target, int version, error_code&) override {
    reads_chunks = version >= 11;
    request.method.assign(method.data(), method.size());
    request.target.assign(target.data(), target.size());
    request.headers.reserve(8);
  }
  void on_field_impl(http::field field, Text name, Text value, error_code& error) override {
    if (is_header_done()) return;  // Trailers may not pose as headers.
    if (request.headers.size() == kMaxHeaderFields) error = http::error::header_limit;
    expects_continue |= field == http::field::expect && boost::beast::iequals(value, "100-continue");
    encoded |= field == http::field::transfer_encoding;
    for (char& c : request.headers.emplace_back(name, value).first) {
      if (c >= 'A' && c <= 'Z') c += 'a' - 'A';
    }
  }
  void on_header_impl(error_code& error) override {
    if (encoded && !chunked()) error = http::error::bad_transfer_encoding;
    if (!request.target.starts_with('/')) split_absolute_target(request);
  }
  void on_body_init_impl(const boost::optional<uint64_t>& length, error_code&) override {
    request.body.reserve(length.value_or(0));
  }
  size_t on_body_impl(Text bytes, error_code&) override {
    request.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }
  void on_chunk_header_impl(uint64_t, Text, error_code&) override {}
  void on_response_impl(int, Text, int, error_code&) override {}
  void on_finish_impl(error_code&) override {}
};

HttpParser::HttpParser() : beast_(std::make_unique<Beast>()) {
  beast_->header_limit(kMaxHeadBytes);
  beast_->body_limit(kMaxBodyBytes);
}

HttpParser::HttpParser(HttpParser&& other) noexcept = default;
HttpParser& HttpParser::operator=(HttpParser&& other) noexcept = default;
HttpParser::~HttpParser() = default;

std::optional<HttpRefusal> HttpParser::feed(BytesView& input) {
  const bool had_head = has_head();
  // Some clients end a body with a line break that its length leaves out (RFC 9112, section 2.2).
  if (!beast_->got_some()) input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
  error_code error;
  while (!input.empty() && !done() && !error && has_head() == had_head) {
    input.remove_prefix(beast_->put(boost::asio::const_buffer(input.data(), input.size()), error));
  }
  if (error == http::error::need_more && input.size() > kMaxHeadBytes) error = http::error::header_limit;
  if (!error || error == http::error::need_more) return std::nullopt;
  if (error == http::error::body_limit) {
    return HttpRefusal{413, "too-large",
                       fmt::format("the body is over the limit of {} bytes", kMaxBodyBytes)};
  }
  if (error == http::error::header_limit) {
    return HttpRefusal{431, "too-large",
                       fmt::format("the URL and headers are over the limit of {} bytes or {} fields",
                                   kMaxHeadBytes, kMaxHeaderFields)};
  }
  return HttpRefusal{400, "invalid", fmt::format("this is not an HTTP/1.1 request: {}", error.message())};
}

bool HttpParser::has_head() const { return beast_->is_header_done(); }
bool HttpParser::done() const { return beast_->is_done(); }
HttpRequest& HttpParser::request() { return beast_->request; }
uint64_t HttpParser::declared_length() const { return beast_->content_length().value_or(0); }
bool HttpParser::keep_alive() const { return beast_->keep_alive(); }
bool HttpParser::expects_continue() const { return beast_->expects_continue; }
bool HttpParser::reads_chunks() const { return beast_->reads_chunks; }

namespace {

std::string_view reason_for(int status) {
  const Text reason = http::obsolete_reason(http::int_to_status(status));
  return {reason.data(), reason.size()};
}

std::string_view present_date() {
  thread_local std::time_t second = -1;
  thread_local std::string text;
  if (const std::time_t now = std::time(nullptr); now != std::exchange(second, now))
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  return text;
}

}  // namespace

HttpResponse HttpRefusal::response() const {
  HttpResponse response{.status = status, .headers = {{"Content-Type", "application/problem+json"}}};
  if (status == 429 || status == 503) response.headers.emplace_back("Retry-After", "1");
  response.body = fmt::format(R"({{"title":"{}","status":{},"code":"{}","detail":"{}"}})", reason_for(status),
                              status, code, detail);
  return with_blank_session(std::move(response));
}

Bytes format_head(const HttpResponse& response, bool keep_alive, bool chunked) {
  Bytes head;
  head.reserve(512);
  head.append("HTTP/1.1 ").append(fmt::format_int(response.status).c_str());
  head.append(" ").append(reason_for(response.status));
  head.append("\r\nDate: ").append(present_date());
  // A cache would show a client a map without its own commits, or show it to someone without a token.
  head.append("\r\nCache-Control: no-store");
  // A proxy that compresses a reply makes its ETag weak, and so useless for If-Match.
  if (!find_header(response.headers, "ETag").empty()) head.append(", no-transform");
  for (const auto& [name, value] : response.headers) {
    head.append("\r\n").append(name).append(": ").append(value);
    // A value may repeat a client's text, which must not be able to start a header of its own.
    std::replace_if(
        head.end() - std::ssize(value), head.end(), [](char c) { return c == '\r' || c == '\n'; }, ' ');
  }
  if (response.more) {
    if (chunked) head.append("\r\nTransfer-Encoding: chunked");
  } else if (response.status != 204 && response.status != 304) {
    head.append("\r\nContent-Length: ");
    head.append(fmt::format_int(response.body.size() + response.tail.size()).c_str());
  }
  head.append(keep_alive ? "\r\nConnection: keep-alive\r\n\r\n" : "\r\nConnection: close\r\n\r\n");
  return head;
}

}  // namespace varde
