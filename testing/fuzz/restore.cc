// A node refuses a forged backup, or else goes on answering whatever is then asked of what it restored.
#include "fuzz/sample_backup.h"
#include "map/feature/geojson.h"

using namespace varde;

namespace {

void use(fuzz::LoneNode& node, const std::string& workspace) {
  const auto ask = [&](const char* method, const std::string& target, const Bytes& body = {}) {
    const HttpResponse reply = node.ask(method, target, body);
    simdjson::dom::parser parser;
    VARDE_CHECK(reply.body.empty() || parse_json(parser, reply.body));
    return reply.body;
  };
  const std::string items = "/collections/r/items";
  for (const char* path : {"/cluster", "/collections", "/collections/r/schema", "/snapshots", "/workspaces"})
    ask("GET", path);
  ask("POST", "/workspaces", fuzz::kOpening);
  ask("POST", items, fuzz::insertion('a'));
  for (const std::string& path :
       {items, items + "/a", std::string("/dependencies"), std::string("/conflicts")})
    ask("GET", workspace + path);
  ask("POST", "/cluster/splits",
      fmt::format(R"({{"keys":["{:016x}"]}})", key_of({to_grid(1.5), to_grid(1.5)})));
  ask("POST", workspace + "/hold");
  for (const char* id : {"/a", "/b", "/d"}) ask("PATCH", workspace + items + id, R"({"c":1})");
  ask("DELETE", workspace + "/hold");
  const auto listing = check::parse_document(ask("POST", workspace + "/commit"));
  if (listing)
    ask("POST", workspace + "/rebase", fmt::format(R"({{"upTo":"{}","others":"mine"}})", listing->up_to));
  ask("POST", workspace + "/commit");
  ask("GET", items + "?bbox=0,0,9,9");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size > 24) return -1;  // More damage than that is only ever refused.
  const fuzz::SampleBackup backup = fuzz::SampleBackup::damaged({data, size});
  const std::string path = fmt::format("/cluster/restores/{:016x}", Decoder(backup.manifest).varint());
  const Bytes manifest = binary::kVersion + backup.manifest;
  fuzz::LoneNode node;
  const bool restored = node.ask("PUT", path, manifest).status == 204 &&
                        node.ask("POST", path + "/pages", binary::write(backup.page())).status == 204 &&
                        node.ask("POST", path + "/finish", manifest).status == 204;
  VARDE_CHECK(restored || size >= 4);
  if (restored) use(node, backup.workspace);
  return 0;
}
