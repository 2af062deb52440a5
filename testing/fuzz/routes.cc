// Any request gets an answer, and one that claims to be JSON is. The input is "METHOD TARGET", then after a
// tab a header "name:value", and after another the body.
#include "api/http/url.h"
#include "map/feature/geojson.h"
#include "sim/stage.h"

using namespace varde;

namespace {

sim::Stage& stage() {
  static sim::Stage& made = []() -> sim::Stage& {
    static auto* const fresh = new sim::Stage;  // Never destroyed: the log that it writes to goes first.
    VARDE_CHECK(
        fresh->ask(1, {"POST", "/collections", {}, R"({"id":"m","ids":"client","storageCrs":"EPSG:3006"})"})
            .status == 201);
    return *fresh;
  }();
  return made;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  std::string_view rest(data, size);
  HttpRequest request{std::string(api::take_until(rest, ' ')), std::string(api::take_until(rest, '\t'))};
  std::string_view header = api::take_until(rest, '\t');
  const std::string_view name = api::take_until(header, ':');
  request.headers.emplace_back(name, header);
  request.body = rest;

  const Result<HttpResponse> reply = stage().cluster.call(1, request);
  VARDE_CHECK(reply);
  for (const auto& [field, value] : reply->headers) {
    VARDE_CHECK(value.find_first_of("\r\n") == std::string::npos);
    if (field != "Content-Type" || value.find("json") == std::string::npos) continue;
    simdjson::dom::parser parser;
    VARDE_CHECK(parse_json(parser, reply->body));
  }
  return 0;
}
