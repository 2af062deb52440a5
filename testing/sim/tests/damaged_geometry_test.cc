// No request can store a geometry that does not decode, so one is damaged on its way to the shard's leader.
#include <gmock/gmock.h>

#include "check/timeline.h"
#include "map/feature/geojson.h"
#include "map/feature/layout.h"
#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

void damage_the_image_in(BytesView frame) {
  Decoder decoder(frame);
  if (decoder.read<FrameHead>().verb != VoteRequest::kVerb) return;
  const Bytes drawn = *make_feature(Geometry::line({{9.76, 59.76}, {9.77, 59.77}}), "{}");
  const BytesView geometry = layout::split(Feature(drawn)).shape.geometry;
  if (const size_t at = frame.find(geometry); at != BytesView::npos)
    std::ranges::fill(std::span(const_cast<char*>(frame.data()) + at, geometry.size()).subspan(1), '\xff');
}

TEST(DamagedGeometry, FailsEveryRouteThatWouldShowIt) {
  Stage stage({.nodes = 3});
  const std::string roads = "/collections/" + check::collection_name("roads"), root = stage.open_workspace();
  const Timestamp before = *stage.search(1, town(0)).document.snapshot;
  ASSERT_EQ(stage.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).status, 200);
  const Bytes body = check::transaction_body({}, {house_in(town(1))});
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", body)).status, 200);

  const NodeId coordinator = stage.shard_of(0).leader % 3 + 1;
  stage.world.watch = [](HostId /*from*/, HostId /*to*/, BytesView frame) { damage_the_image_in(frame); };
  const Answered stored = stage.ask(
      coordinator,
      check::post(
          roads + "/items",
          R"({"type":"Feature","properties":{},"geometry":{"type":"LineString","coordinates":[[9.76,59.76],[9.77,59.77]]}})"));
  stage.world.watch = nullptr;
  ASSERT_EQ(stored.status, 201);

  const std::string& id = stored.document.id;
  const std::string item = fmt::format("{}/items/{}", roads, id);
  for (const std::string& target :
       {roads + "/items", roads + "/items?crs=EPSG:3857", roads + "/items?near=9.76,59.76",
        check::items_target({.area = town(0)}, 10), item, item + "/history",
        check::changes_target({}, before, 10), root + "/conflicts"}) {
    for (NodeId node = 1; node <= stage.cluster.nodes(); ++node) {
      const Result<HttpResponse> reply = stage.cluster.call(node, check::get(target));
      ASSERT_TRUE(reply) << target;
      EXPECT_GE(reply->status, 500) << target;
      EXPECT_THAT(reply->body, testing::HasSubstr(id)) << target;
    }
  }
}

}  // namespace
}  // namespace varde::sim
