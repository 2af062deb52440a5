// Tries of one keyed request that overlap, each at another node.
#include <gmock/gmock.h>

#include "check/binary_wire.h"
#include "coordinator/database.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::post;
using check::Write;
using testing::SizeIs;

class OverlappingTries : public testing::TestWithParam<int> {
 protected:
  // Sends it to every node, the parameter's microseconds apart, and once more afterwards. All must agree.
  check::Document agreed(const HttpRequest& unkeyed, int status) {
    const HttpRequest request = check::with_retry_key(unkeyed, ++key_);
    SCOPED_TRACE(request.method + " " + request.target);
    Scope scope;
    std::vector<Future<Result<HttpResponse>>> tries;
    for (size_t node = 0; node < stage_.cluster.nodes(); ++node) {
      tries.push_back(start(stage_.cluster.clients(), scope, stage_.cluster.send(node, request, 11s)));
      stage_.world.run_for(GetParam() * 1us);
    }
    std::vector<HttpResponse> responses;
    for (const auto& pending : tries) responses.push_back(**stage_.world.run(pending));
    responses.push_back(*stage_.cluster.call(1, request));

    const check::Document first = *check::parse_reply(request, responses.front());
    for (const HttpResponse& response : responses) {
      EXPECT_EQ(response.status, status) << response.body;
      EXPECT_TRUE(check::same_result(*check::parse_reply(request, response), first)) << response.body;
    }
    return first;
  }

  std::vector<check::Listed> list(const std::string& path) {
    return stage_.ask(2, check::get(path)).document.listed;
  }
  size_t count_in(const std::string& root, const check::Area& area) {
    return stage_.ask(2, check::get(root + check::items_target({.area = area}, 100)))
        .document.features.size();
  }

  void write_in(const std::string& root) {
    const auto transaction = [&](const std::vector<std::string>& receipts, const std::vector<Write>& writes) {
      return post(root + "/transactions", check::transaction_body(receipts, writes));
    };
    const std::string empty =
        stage_.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).document.receipt;
    agreed(transaction({empty}, {river()}), 200);
    EXPECT_THAT(agreed(transaction({empty}, {river()}), 409).conflicts, SizeIs(1));
    agreed(transaction({}, {}), 200);

    Write write = house_in(town(3));
    write.ref.id = agreed(check::single_write(root, write), 201).ids.at(0);
    EXPECT_EQ(count_in(root, kValley), 2);
    for (const Write::Op op : {Write::Op::replace, Write::Op::update, Write::Op::erase}) {
      write.op = op;
      const check::Query by_id{.id = write.ref.id};
      const HttpResponse read = *stage_.cluster.call(1, check::get(root + check::items_target(by_id, 1)));
      write.if_match = find_header(read.headers, "etag");
      ASSERT_FALSE(write.if_match.empty());
      agreed(check::single_write(root, write), 204);
      agreed(check::single_write(root, write), 412);
    }
    EXPECT_EQ(count_in(root, kValley), 1);
  }

  Stage stage_{{.nodes = 4, .settings = {.recent_window = 5s}}, static_cast<uint64_t>(GetParam()) + 1};
  uint64_t key_ = 0;
};

TEST_P(OverlappingTries, PinOneSnapshot) {
  const check::Document pin = agreed(post("/snapshots", "{}"), 201);
  stage_.world.run_for(20s);
  ASSERT_THAT(list("/snapshots"), SizeIs(1));
  EXPECT_EQ(list("/snapshots")[0].at, pin.snapshot);
  EXPECT_EQ(stage_.search(3, kValley, "&snapshot=" + format_timestamp(*pin.snapshot)).status, 200);
}

TEST_P(OverlappingTries, MakeOneCollection) { agreed(post("/collections", R"({"id":"wells"})"), 201); }

TEST_P(OverlappingTries, WriteOnce) { write_in(""); }

TEST_P(OverlappingTries, OpenEditAndLandOneWorkspace) {
  const std::string body = fmt::format(R"({{"name":"{}"}})", check::kWorkspaceName);
  const std::string root = "/workspaces/" + agreed(post("/workspaces", body), 201).id;
  stage_.world.run_for(20s);
  EXPECT_THAT(list("/workspaces"), SizeIs(1));
  write_in(root);

  ASSERT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
  const std::string up_to = agreed(post(root + "/commit"), 409).up_to;
  stage_.world.run_for(20s);
  ASSERT_EQ(stage_.ask(1, post(root + "/rebase", check::rebase_body(up_to, {}, "mine"))).status, 200);
  agreed(post(root + "/commit"), 200);
  EXPECT_EQ(count_in("", kValley), 2);
}

INSTANTIATE_TEST_SUITE_P(Apart, OverlappingTries, testing::Values(0, 50, 150, 400, 1000, 2500));

// The node is cut off while it looks for an earlier try, hears a few messages, and is then cut off again.
TEST(SlowFirstTry, IsAnsweredWithinTenSeconds) {
  for (int messages = 1; messages < 40; messages += 2) {
    Stage stage({.nodes = 5});
    const HttpRequest discard = check::with_retry_key({"DELETE", stage.open_workspace()}, 1);
    stage.world.isolate(5);
    const Duration began = stage.world.now();
    Scope scope;
    const auto reply = start(stage.cluster.clients(), scope, stage.cluster.send(4, discard, 1min));
    stage.world.run_for(5s);
    stage.world.heal();
    stage.world.watch = [&, left = messages](HostId /*from*/, HostId to, BytesView /*message*/) mutable {
      if (node_of(to) == 5 && --left == 0) stage.world.isolate(5);
    };
    ASSERT_TRUE(*stage.world.run(reply));
    EXPECT_LT(stage.world.now() - began, 10s) << messages;
  }
}

}  // namespace
}  // namespace varde::sim
