#include "bench/office.h"

#include "bench/long_edit.h"
#include "bench/registry.h"
#include "map/feature/json.h"

namespace varde::bench {
namespace {

constexpr uint32_t kFirstPage = 10;

Instant now() { return std::chrono::steady_clock::now(); }

ClientOptions plain(ClientOptions cluster) {
  cluster.route = cluster.session = false;
  return cluster;
}

Box extent_in(BytesView description) {
  std::vector<double> sides;
  const BytesView spatial = json::find(json::find(description, R"("extent")"), R"("spatial")");
  json::for_each_element(json::find(spatial, R"("bbox")"), [&](BytesView box) {
    json::for_each_element(box, [&](BytesView side) { sides.push_back(std::stod(std::string(side))); });
  });
  sides.resize(4);
  return {sides[0], sides[1], sides[2], sides[3]};
}

bool lists_none(BytesView conflicts) { return json::find(conflicts, R"("conflicts")") == "[]"; }

}  // namespace

Office::Office(boost::asio::io_context& io, const Map& map, ClientOptions cluster, Record& record)
    : desk_(io, map, plain(std::move(cluster)), /*geojson=*/true), record_(record) {}

void Office::expect(bool holds, std::string_view otherwise) {
  if (!holds) record_.wrong.emplace_back(otherwise);
}

Async<Result<Bytes>> Office::timed(Operation operation, HttpRequest request, Stopwatch& watch) {
  if (request.method == "POST")
    request.headers.emplace_back("idempotency-key", desk_.client().new_retry_key());
  const Instant start = now();
  Result<Bytes> body = co_await desk_.client().fetch(std::move(request));
  if (body || body.is(Errc::conflict)) watch.timed(operation, start);
  co_return body;
}

void Office::check_description(BytesView json) {
  const Map& map = desk_.map();
  const Box extent = extent_in(json);
  expect(
      std::ranges::all_of(
          map.towns(), [&](const Town& town) { return extent.touches(map.block(town.first_block).box()); }),
      "the collection's extent leaves out a town");
  // Fixes erase about as many as they insert, and copies count.
  const std::string count(json::find(json, R"("approximateCount")"));
  expect(count.empty() || std::stod(count) >= 0.9 * static_cast<double>(map.spec().features),
         "the collection's count is too low");
}

Async<Status> Office::open_layer(Timestamp acknowledged, Stopwatch& watch) {
  const std::string layer = fmt::format("/collections/{}", kCollection);
  const auto get = [&](Operation operation, std::string target) {
    return timed(operation, {"GET", std::move(target)}, watch);
  };

  const Bytes list = CO_TRY(co_await get(Operation::listing, "/collections"));
  int listed = 0;
  json::for_each_element(json::find(list, R"("collections")"), [&](BytesView one) {
    if (json::find(one, R"("id")") != json::quote(kCollection)) return;
    ++listed;
    check_description(one);
  });
  expect(listed == 1, "the list of collections does not have the map once");
  check_description(CO_TRY(co_await get(Operation::description, layer)));

  const Bytes schema = CO_TRY(co_await get(Operation::schema, layer + "/schema"));
  const Bytes properties = desk_.map().properties(0, {});
  for (const json::Member& field : json::members(properties))
    expect(!json::find(json::find(schema, R"("properties")"), field.key).empty(),
           fmt::format("the schema lacks {}", field.key));

  const Bytes page =
      CO_TRY(co_await get(Operation::first_page, fmt::format("{}/items?limit={}", layer, kFirstPage)));
  const Answer answer = CO_TRY(parse_geojson_page(page));
  expect(answer.count == kFirstPage, "a first page was not full");
  expect(answer.snapshot >= acknowledged, "a first page was older than an acknowledged commit");
  record_.first_pages.push_back(sample_of({}, answer));
  co_return Done{};
}

Async<Status> Office::edit_street(Timestamp acknowledged, Traffic& traffic, Stopwatch& watch) {
  const Bytes opened = CO_TRY(
      co_await timed(Operation::opening, json_request("POST", "/workspaces", R"({"name":"office"})"), watch));
  const std::string service = fmt::format("/workspaces/{}", plain_member(opened, "id"));
  const Timestamp base = timestamp_member(opened, "base");
  expect(base >= acknowledged, "a workspace's base was older than an acknowledged commit");
  const Result<bool> committed = co_await work_in(service, base, traffic, watch);
  if (!committed || !*committed)
    (void)co_await desk_.client().fetch(json_request("DELETE", service), {.repeatable = true});
  CO_TRY(committed);
  co_return Done{};
}

Async<Result<bool>> Office::work_in(std::string service, Timestamp base, Traffic& traffic, Stopwatch& watch) {
  const Box box = traffic.street();
  Instant start = now();
  const Answer street = CO_TRY(co_await desk_.search({box, Search::Detail::digests, service}));
  watch.timed(Operation::street_read, std::exchange(start, now()));
  Sample read = sample_of(box, street);
  expect(read.snapshot == base, "a workspace did not answer at its base");
  const size_t sample = record_.samples.size();
  record_.samples.push_back(read);
  if (street.rows.empty()) co_return false;

  std::vector<Write> writes;
  for (const auto& [id, found] : street.rows) {
    if (writes.empty() || desk_.map().kind(found.number) == Kind::road)
      writes.push_back({{.number = found.number,
                         .what = Change::What::resurvey,
                         .stamp = traffic.stamp(),
                         .seen = found.revision},
                        id});
  }
  CO_TRY(co_await desk_.commit(service, {}, writes));
  watch.timed(Operation::street_edit, start);

  const HttpRequest listing{"GET", service + "/conflicts"};
  Bytes conflicts = CO_TRY(co_await timed(Operation::conflicts, listing, watch));
  if (lists_none(conflicts)) {
    const Result<Bytes> reply =
        co_await timed(Operation::commit, json_request("POST", service + "/commit"), watch);
    const Result<Timestamp> commit =
        reply ? Result<Timestamp>(timestamp_member(*reply, "commit")) : reply.error();
    record_commit(record_, writes, commit);
    if (!commit.is(Errc::conflict)) {
      record_.samples[sample].commit = CO_TRY(commit);
      co_return true;
    }
    conflicts = CO_TRY(co_await timed(Operation::conflicts, listing, watch));
  }
  CO_TRY(co_await check_clash(service, std::move(read), conflicts));
  co_return false;
}

Async<Status> Office::check_clash(std::string service, Sample read, BytesView conflicts) {
  if (lists_none(conflicts)) co_return Done{};  // What refused the commit has been undone since.
  // Only a rebase tells the time of a listing.
  const Bytes rebased = CO_TRY(co_await desk_.client().fetch(
      json_request("POST", service + "/rebase",
                   fmt::format(R"({{"upTo":"{}","others":"theirs"}})", plain_member(conflicts, "upTo"))),
      {.repeatable = true}));
  const std::string then = fmt::format("&snapshot={}", plain_member(rebased, "base"));
  Sample live =
      sample_of(read.box, CO_TRY(co_await desk_.search({read.box, Search::Detail::digests, {}, then})));
  expect(!std::ranges::is_permutation(read.features, live.features, {}, &Found::digest, &Found::digest),
         "a workspace had conflicts, though its street had not changed");
  record_.samples.push_back(std::move(live));
  co_return Done{};
}

}  // namespace varde::bench
