#include "sim/stage.h"

namespace varde::sim {
namespace {

check::Write road(check::Shape::Kind kind, const check::Area& bounds) {
  return {check::Write::Op::insert, {check::Layer::roads}, {check::Shape{kind, bounds}, {1, 1, 1}}};
}

}  // namespace

check::Write house_in(const check::Area& area) {
  return road(check::Shape::Kind::point, {area.west, area.south, area.west, area.south});
}

check::Write river() { return road(check::Shape::Kind::rectangle, {2, 4, town(kTowns - 1).east, 5}); }

Stage::Stage(ClusterOptions options, uint64_t seed) : world(seed), cluster(world, options) {
  world.run_for(2s);
  const std::string roads = fmt::format(R"({{"id":"{}"}})", check::collection_name("roads"));
  VARDE_CHECK(ask(1, check::post("/collections", roads)).status == 201);
  for (int32_t index = 1; index < kTowns; ++index) split_at(town(index).west, town(index).south);
  world.run_for(10s);
}

Answered Stage::ask(NodeId node, HttpRequest request, const Meanwhile& meanwhile) {
  const Result<HttpResponse> response = cluster.call(node, std::move(request), meanwhile);
  if (!response) return {};
  return {response->status, *check::parse_document(response->body), response->body};
}

Answered Stage::search(NodeId node, const check::Area& area, const std::string& more_query) {
  return ask(node, check::get(check::items_target({.area = area}, 10'000) + more_query));
}

Answered Stage::commit(NodeId node, const std::vector<check::Write>& writes,
                       const std::vector<std::string>& receipts, const Meanwhile& meanwhile) {
  return ask(node, check::post("/transactions", check::transaction_body(receipts, writes)), meanwhile);
}

std::string Stage::open_workspace() {
  return "/workspaces/" + ask(1, check::post("/workspaces", R"({"name":"w"})")).document.id;
}

Duration Stage::time_until_writable(NodeId node, const check::Area& area) {
  const Duration began = world.now();
  while (world.now() - began < 1min) {
    const Answered read = search(node, area);
    if (read.status == 200 && commit(node, {house_in(area)}, {read.document.receipt}).status == 200) break;
    world.run_for(20ms);
  }
  return world.now() - began;
}

void Stage::split_at(int32_t x, int32_t y) {
  VARDE_CHECK(ask(1, split_request({key_at({x, y})})).status == 204);
}

ShardState Stage::shard_of(int32_t town_index, NodeId asking) {
  return cluster.shards(asking).at(town_index);
}

void Stage::for_each_env(FunctionRef<void(SimEnv&)> visit) {
  for (NodeId id = 1; id <= cluster.nodes(); ++id) cluster.node(id).for_each_env(visit);
}

}  // namespace varde::sim
