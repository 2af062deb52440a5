#include "runtime/http/http_parser.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

#include "base/codec.h"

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

// Beast joins the lines of a value that goes on after a line break. Some proxies take them for two fields.
bool is_folded(Text name, Text value) {
  const char* first = name.end() + 1;
  while (*first == ' ' || *first == '\t') ++first;
  return first != value.data();
}

// Fills an HttpRequest directly, without Beast's own message in between. It writes over the headers that the
// request has, so that their memory serves again.
struct Beast final : http::basic_parser<true> {
  HttpRequest& request;
  size_t fields = 0, hosts = 0, lengths = 0;
  bool expects_continue = false, reads_chunks = false, lacks_host = false;

  explicit Beast(HttpRequest& request) : request(request) {
    header_limit(kMaxHeadBytes);
    body_limit(kMaxBodyBytes);
  }

  void on_request_impl(http::verb, Text method, Text target, int version, error_code&) override {
    reads_chunks = version >= 11;
    request.method.assign(method.data(), method.size());
    request.target.assign(target.data(), target.size());
  }
  void on_field_impl(http::field field, Text name, Text value, error_code& error) override {
    if (is_folded(name, value)) error = http::error::bad_obs_fold;
    if (is_header_done()) return;  // Trailers may not pose as headers.
    if (fields == kMaxHeaderFields) error = http::error::header_limit;
    if (field == http::field::host && ++hosts > 1) error = http::error::bad_field;
    if (field == http::field::content_length && (++lengths > 1 || value.contains(',')))
      error = http::error::multiple_content_length;
    if (field == http::field::transfer_encoding && !(reads_chunks && boost::beast::iequals(value, "chunked")))
      error = http::error::bad_transfer_encoding;
    expects_continue |=
        reads_chunks && field == http::field::expect && boost::beast::iequals(value, "100-continue");
    if (fields == request.headers.size()) request.headers.emplace_back();
    auto& [kept_name, kept_value] = request.headers[fields++];
    for (char& c : kept_name.assign(name.data(), name.size())) {
      if (c >= 'A' && c <= 'Z') c += 'a' - 'A';
    }
    kept_value.assign(value.data(), value.size());
  }
  void on_header_impl(error_code&) override {
    lacks_host = reads_chunks && hosts == 0;
    request.headers.resize(fields);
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

}  // namespace

struct HttpParser::Parts {
  HttpRequest request;
  std::optional<Beast> beast{std::in_place, request};
  size_t bytes = 0, head_bytes = 0;  // That it has taken in.
};

HttpParser::HttpParser() : parts_(std::make_unique<Parts>()) {}
HttpParser::HttpParser(HttpParser&& other) noexcept = default;
HttpParser& HttpParser::operator=(HttpParser&& other) noexcept = default;
HttpParser::~HttpParser() = default;

void HttpParser::reset() {
  constexpr size_t kSmallRequestBytes = 4 << 10;
  if (std::exchange(parts_->bytes, 0) > kSmallRequestBytes) {
    parts_ = std::make_unique<Parts>();
    return;
  }
  parts_->head_bytes = 0;
  parts_->request.method.clear();
  parts_->request.body.clear();
  parts_->beast.emplace(parts_->request);
}

std::optional<HttpRefusal> HttpParser::feed(BytesView& input) {
  const bool had_head = has_head();
  // Some clients end a body with a line break that its length leaves out (RFC 9112, section 2.2).
  if (!parts_->beast->got_some())
    input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
  error_code error;
  while (!input.empty() && !done() && !error && has_head() == had_head) {
    const size_t used = parts_->beast->put(boost::asio::const_buffer(input.data(), input.size()), error);
    input.remove_prefix(used);
    parts_->bytes += used;
  }
  if (!had_head) parts_->head_bytes = parts_->bytes;
  if (head_bytes() + (has_head() ? 0 : input.size()) > kMaxHeadBytes) error = http::error::header_limit;
  if (error == http::error::need_more && input.size() > kMaxHeadBytes) error = http::error::header_limit;
  const bool is_sound = !error || error == http::error::need_more;
  if (is_sound && parts_->beast->lacks_host)
    return HttpRefusal{400, "invalid", "an HTTP/1.1 request needs a Host header"};
  if (is_sound) return std::nullopt;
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

bool HttpParser::has_head() const { return parts_->beast->is_header_done(); }
bool HttpParser::done() const { return parts_->beast->is_done(); }
size_t HttpParser::head_bytes() const { return parts_->head_bytes; }
HttpRequest& HttpParser::request() { return parts_->request; }
uint64_t HttpParser::declared_length() const { return parts_->beast->content_length().value_or(0); }
bool HttpParser::keep_alive() const { return parts_->beast->keep_alive(); }
bool HttpParser::expects_continue() const { return parts_->beast->expects_continue; }
bool HttpParser::reads_chunks() const { return parts_->beast->reads_chunks; }

namespace {

std::string_view reason_for(int status) {
  const Text reason = http::obsolete_reason(http::int_to_status(status));
  return {reason.data(), reason.size()};
}

// The status line, and the header that every reply begins with.
BytesView start_of_head(int status) {
  thread_local std::pair<int, std::time_t> made_for;
  thread_local Bytes text;
  if (const std::pair wanted(status, std::time(nullptr)); wanted != std::exchange(made_for, wanted)) {
    text = fmt::format("HTTP/1.1 {} {}\r\nDate: {:%a, %d %b %Y %H:%M:%S} GMT", status, reason_for(status),
                       fmt::gmtime(wanted.second));
  }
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
  constexpr size_t kMostForTheRest = 128;
  const BytesView start = start_of_head(response.status);
  size_t room = start.size() + kMostForTheRest;
  for (const auto& [name, value] : response.headers) room += name.size() + value.size() + 4;
  Bytes head(room, '\0');
  char* end = head.data();
  const auto add = [&end](auto... texts) { ((end = write_bytes(end, texts)), ...); };
  add(start);
  if (find_header(response.headers, "Cache-Control").empty()) {
    // A cache would show a client a map without its own commits, or show it to someone without a token.
    add("\r\nCache-Control: no-store");
    // A proxy that compresses a reply makes its ETag weak, and so useless for If-Match.
    if (!find_header(response.headers, "ETag").empty()) add(", no-transform");
  }
  for (const auto& [name, value] : response.headers) {
    add("\r\n", BytesView(name), ": ");
    // A value may repeat a client's text, which must not be able to start a header of its own.
    end = std::ranges::transform(value, end, [](char c) { return c == '\r' || c == '\n' ? ' ' : c; }).out;
  }
  if (response.more) {
    if (chunked) add("\r\nTransfer-Encoding: chunked");
  } else if (response.status != 204 && response.status != 304) {
    const fmt::format_int length(response.body.size() + response.tail.size());
    add("\r\nContent-Length: ", BytesView(length.data(), length.size()));
  }
  keep_alive ? add("\r\nConnection: keep-alive\r\n\r\n") : add("\r\nConnection: close\r\n\r\n");
  head.resize(end - head.data());
  return head;
}

}  // namespace varde
