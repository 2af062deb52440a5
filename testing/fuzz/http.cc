// Any bytes are refused or give requests, and the same ones however the network cuts them up.
#include "base/codec.h"
#include "map/feature/geojson.h"
#include "runtime/http/http_parser.h"

using namespace varde;

namespace {

// The whole requests on a connection that delivers `piece` bytes at a time.
std::vector<Bytes> requests_in(BytesView input, size_t piece) {
  std::vector<Bytes> requests;
  auto parser = std::make_unique<HttpParser>();
  for (size_t used = 0, arrived = std::min(piece, input.size());;) {
    // A buffer of its own, so that the sanitizer sees a read beyond what has arrived.
    const std::vector<char> unread(input.begin() + used, input.begin() + arrived);
    BytesView rest(unread.data(), unread.size());
    if (const std::optional<HttpRefusal> refusal = parser->feed(rest)) {
      simdjson::dom::parser json;
      VARDE_CHECK(parse_json(json, refusal->response().body));
      return requests;
    }
    used = arrived - rest.size();
    if (parser->done()) {
      const HttpRequest& request = parser->request();
      VARDE_CHECK(request.headers.size() <= kMaxHeaderFields);
      VARDE_CHECK(parser->declared_length() == 0 || parser->declared_length() == request.body.size());
      requests.push_back(
          encode(std::vector{request.method, request.target, encode(request.headers), request.body}));
      parser = std::make_unique<HttpParser>();
    } else if (rest.size() == unread.size()) {
      if (arrived == input.size()) return requests;
      arrived = std::min(arrived + piece, input.size());
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const BytesView input(data, size);
  VARDE_CHECK(requests_in(input, size) == requests_in(input, 1 + size % 7));

  const Bytes head = format_head({.headers = {{"Location", Bytes(input)}}}, true);
  VARDE_CHECK(std::ranges::count(head, '\n') == std::ranges::count(format_head({}, true), '\n') + 1);
  return 0;
}
