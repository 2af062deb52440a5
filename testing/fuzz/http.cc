// Any bytes are refused or give requests, and the same ones however the network cuts them up and whatever the
// parser has read before. Each ends where the plainest reading of its head says.
#include <simdjson.h>

#include "base/codec.h"
#include "base/numbers.h"
#include "runtime/http/http_parser.h"

using namespace varde;

namespace {

void check_framing(const HttpRequest& request, BytesView sent) {
  sent.remove_prefix(sent.find_first_not_of("\r\n"));
  const BytesView head = sent.substr(0, sent.find("\r\n\r\n") + 4), body = sent.substr(head.size());
  for (const char end : {'\r', '\n'})
    VARDE_CHECK(std::ranges::count(head, end) == std::ssize(request.headers) + 2);
  const auto times = [&](BytesView name) {
    return std::ranges::count(request.headers, name, &Headers::value_type::first);
  };
  VARDE_CHECK(times("host") <= 1 && times("content-length") + times("transfer-encoding") <= 1);
  if (times("transfer-encoding") == 0) {
    VARDE_CHECK(body == request.body);
    VARDE_CHECK(body.size() ==
                parse_number<size_t>(find_header(request.headers, "content-length")).value_or(0));
  } else {
    VARDE_CHECK(find_header(request.headers, "transfer-encoding").size() == BytesView("chunked").size());
    VARDE_CHECK(body.ends_with("\r\n\r\n"));
  }
}

// The whole requests on a connection that delivers `piece` bytes at a time.
std::vector<Bytes> requests_in(BytesView input, size_t piece, bool one_parser) {
  std::vector<Bytes> requests;
  auto parser = std::make_unique<HttpParser>();
  for (size_t begun = 0, used = 0, arrived = std::min(piece, input.size());;) {
    // A buffer of its own, so that the sanitizer sees a read beyond what has arrived.
    const std::vector<char> unread(input.begin() + used, input.begin() + arrived);
    BytesView rest(unread.data(), unread.size());
    if (const std::optional<HttpRefusal> refusal = parser->feed(rest)) {
      simdjson::dom::parser json;
      VARDE_CHECK(json.parse(refusal->response().body).error() == simdjson::SUCCESS);
      return requests;
    }
    used = arrived - rest.size();
    if (parser->done()) {
      const HttpRequest& request = parser->request();
      VARDE_CHECK(request.headers.size() <= kMaxHeaderFields);
      VARDE_CHECK(parser->declared_length() == 0 || parser->declared_length() == request.body.size());
      requests.push_back(
          encode(std::vector{request.method, request.target, encode(request.headers), request.body}));
      check_framing(request, input.substr(begun, used - begun));
      begun = used;
      one_parser ? parser->reset() : void(*parser = {});
    } else if (rest.size() == unread.size()) {
      if (arrived == input.size()) return requests;
      arrived = std::min(arrived + piece, input.size());
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const BytesView input(data, size);
  VARDE_CHECK(requests_in(input, size, false) == requests_in(input, 1 + size % 7, true));

  const Bytes head = format_head({.headers = {{"Location", Bytes(input)}}}, true);
  VARDE_CHECK(std::ranges::count(head, '\n') == std::ranges::count(format_head({}, true), '\n') + 1);
  return 0;
}
