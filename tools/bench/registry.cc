#include "bench/registry.h"

#include <simdjson.h>

#include "bulk/prepare.h"

namespace varde::bench {
namespace {

constexpr std::string_view kRegistry = "nordkart_runs";

Async<Status> add_entry(Client& client, std::string properties) {
  const Result<CollectionShape> exists = co_await ensure_collection(client, {std::string(kRegistry)});
  if (!exists) co_return exists.error();
  HttpRequest request = json_request(
      "POST", fmt::format("/collections/{}/items", kRegistry),
      fmt::format(R"({{"type":"Feature","geometry":{{"type":"Point","coordinates":[0,0]}},"properties":{}}})",
                  properties));
  request.headers.emplace_back("idempotency-key", client.new_retry_key());
  const Result<Bytes> added = co_await client.fetch(std::move(request));
  if (!added) co_return added.error();
  co_return Done{};
}

Result<Registry> parse_registry(const Bytes& body) try {
  simdjson::dom::parser parser;
  Registry registry;
  for (const simdjson::dom::element feature : parser.parse(body)["features"]) {
    const simdjson::dom::object entry = feature["properties"];
    if (entry["run"].is_uint64()) {
      registry.runs.push_back(entry["run"]);
    } else {
      registry.map = MapSpec{entry["features"], entry["seed"], entry["heavy"], entry["padded"].is_bool()};
    }
  }
  return registry;
} catch (const simdjson::simdjson_error& error) {
  return fail(Errc::invalid, "the collection {} was not written by this program: {}", kRegistry,
              error.what());
}

}  // namespace

Async<Result<Registry>> read_registry(Client& client) {
  const Result<Bytes> body = co_await client.fetch(
      json_request("GET", fmt::format("/collections/{}/items?bbox=0,0,0,0&limit=10000", kRegistry)));
  if (body.is(Errc::not_found)) co_return Registry{};
  if (!body) co_return body.error();
  co_return parse_registry(*body);
}

Async<Status> register_map(Client& client, MapSpec map) {
  const Result<Registry> registry = co_await read_registry(client);
  if (!registry) co_return registry.error();
  if (registry->map == map) co_return Done{};
  if (const std::optional<MapSpec>& other = registry->map) {
    co_return fail(Errc::exists, "the cluster already holds a {} map of {} features with seed {}",
                   other->weight(), other->features, other->seed);
  }
  co_return co_await add_entry(
      client, fmt::format(R"({{"features":{},"seed":{},"heavy":{}{}}})", map.features, map.seed, map.heavy,
                          map.padded ? R"(,"padded":true)" : ""));
}

Async<Status> register_run(Client& client, uint64_t run) {
  return add_entry(client, fmt::format(R"({{"run":{}}})", run));
}

}  // namespace varde::bench
