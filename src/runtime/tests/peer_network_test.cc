#include <gmock/gmock.h>

#include <cstring>
#include <thread>

#include "runtime/lane.h"
#include "runtime/net/socket.h"

namespace varde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A node whose loops all run on the test's thread, a turn at a time.
struct TestNode {
  struct Inbox : Network::Receiver {
    void receive(HostId from, BytesView message) override {
      senders.push_back(from);
      messages.emplace_back(message);
      std::this_thread::sleep_for(time_for_each);
    }
    void closed(HostId peer) override { closed_peers.push_back(peer); }
    std::vector<HostId> senders, closed_peers;
    std::vector<Bytes> messages;
    Duration time_for_each{};
  };

  explicit TestNode(NodeId id, const char* cluster = "test", Duration idle = 1h)
      : context{.cluster = cluster, .node = id, .idle = idle} {
    Fd socket = *bind_socket("127.0.0.1:0");
    context.address = fmt::format("127.0.0.1:{}", bound_port(socket));
    for (uint8_t lane = 0; lane < 2; ++lane) {
      lanes[lane].emplace(nullptr, background, context, lane);
      context.lanes.push_back(&network(lane));
      network(lane).listen(&inboxes[lane]);
    }
    tasks.spawn(accept_all(lanes[0]->loop(), std::move(socket), [this](Fd fd) {
      tasks.spawn(PeerNetwork::admit(lanes[0]->loop(), context, std::move(fd)));
    }));
  }

  PeerNetwork& network(uint8_t lane = 0) { return lanes[lane]->network(); }
  void know(const TestNode& other) { network().set_address(other.context.node, other.context.address); }
  int64_t links() { return lanes[0]->metrics().links.get(); }
  void turn() {
    for (auto& lane : lanes) {
      lane->post([&] { lane->loop().stop(); });
      lane->loop().run();
    }
  }

  PeerContext context;
  Workers background{"test", 0, Priority::usual};
  std::array<Inbox, 2> inboxes;
  std::array<std::optional<Lane>, 2> lanes;
  Scope tasks;
};

void run_until(std::initializer_list<TestNode*> nodes, const std::function<bool()>& condition) {
  for (const Instant deadline = Loop::now() + 30s; !condition();) {
    ASSERT_LT(Loop::now(), deadline);
    for (TestNode* node : nodes) node->turn();
  }
}

constexpr HostId kOne = host_id(1, 0), kTwo = host_id(2, 0);

TEST(PeerNetwork, DeliversToTheNamedLaneWhichAnswersOnTheSameLink) {
  TestNode one(1), two(2);
  one.know(two);
  const std::vector<Bytes> sent{"", "small", Bytes(9000, 'm'), "between", Bytes(3 << 20, 'l'), "last"};
  for (const Bytes& message : sent) one.network().send(host_id(2, 1), message);
  run_until({&one, &two}, [&] { return two.inboxes[1].messages.size() == sent.size(); });
  EXPECT_TRUE(two.inboxes[1].messages == sent);
  EXPECT_THAT(two.inboxes[1].senders, testing::Each(kOne));
  EXPECT_THAT(two.inboxes[0].messages, IsEmpty());

  two.network(1).send(kOne, "answer");
  run_until({&one, &two}, [&] { return !one.inboxes[0].messages.empty(); });
  EXPECT_THAT(one.inboxes[0].senders, ElementsAre(host_id(2, 1)));
  EXPECT_EQ(one.links(), 1);
}

TEST(PeerNetwork, ASlowHostEndsItsTurnAmidAPeersMessagesAndLosesNone) {
  TestNode one(1), two(2), three(3);
  TestNode::Inbox& inbox = two.inboxes[0];
  inbox.time_for_each = 40ms;
  std::map<HostId, std::vector<Bytes>> sent, received;
  for (TestNode* sender : {&one, &three}) {
    sender->know(two);
    std::vector<Bytes>& own = sent[host_id(sender->context.node, 0)];
    for (int n = 0; n < 20; ++n)
      sender->network().send(kTwo, own.emplace_back(fmt::format("{} of {}", n, sender->context.node)));
  }
  size_t before = 0, most_in_a_turn = 0;
  run_until({&one, &three, &two}, [&] {
    most_in_a_turn = std::max(most_in_a_turn, inbox.messages.size() - before);
    return (before = inbox.messages.size()) == 40;
  });
  EXPECT_LT(most_in_a_turn, 10);
  for (size_t n = 0; n < before; ++n) received[inbox.senders[n]].push_back(inbox.messages[n]);
  EXPECT_EQ(received, sent);
}

TEST(PeerNetwork, APatientMessageLeavesWithTheNextOrAtItsTime) {
  TestNode one(1), two(2);
  one.know(two);
  const std::vector<Bytes>& received = two.inboxes[0].messages;
  one.network().send(kTwo, "first");
  run_until({&one, &two}, [&] { return received.size() == 1; });
  one.network().send_within(1h, kTwo, "patient");
  run_until({&one, &two}, [end = Loop::now() + 20ms] { return Loop::now() > end; });
  EXPECT_THAT(received, ElementsAre("first"));
  one.network().send(kTwo, "next");
  run_until({&one, &two}, [&] { return received.size() == 3; });
  one.network().send_within(1h, kTwo, "patient");
  one.network().send_within(1ms, kTwo, "less so");
  run_until({&one, &two}, [&] { return received.size() == 5; });
  EXPECT_THAT(received, ElementsAre("first", "patient", "next", "patient", "less so"));
}

TEST(PeerNetwork, CutsOffABarredNodeAndTellsItSo) {
  TestNode one(1), two(2);
  bool expelled = false;
  one.context.expelled = [&] { expelled = true; };
  two.context.grace = 0s;
  one.know(two);
  one.network().send(kTwo, "before");
  run_until({&one, &two}, [&] { return !two.inboxes[0].messages.empty(); });

  two.network().bar({.nodes = {1}});
  run_until({&one, &two}, [&] { return one.links() == 0; });
  one.network().send(kTwo, "after");
  two.network().send(kOne, "after");
  run_until({&one, &two}, [&] { return expelled && one.links() + two.links() == 0; });
  EXPECT_THAT(two.inboxes[0].messages, ElementsAre("before"));
  EXPECT_THAT(one.inboxes[0].messages, IsEmpty());
}

// Returns once the hub has the message, or has had the caller stop for the rival that it returns.
std::string call(TestNode& caller, TestNode& hub, TestNode& other, bool other_speaks) {
  std::string rival;
  caller.context.displaced = [&](const std::string& address) { rival = address; };
  caller.know(hub);
  caller.network().send(kOne, caller.context.address);
  run_until({&caller, &hub, &other}, [&] {
    if (other_speaks) other.network().send(kOne, "");
    return !rival.empty() || std::ranges::count(hub.inboxes[0].messages, caller.context.address) > 0;
  });
  caller.context.displaced = [](auto) {};
  return rival;
}

TEST(PeerNetwork, ASuccessorDisplacesItsPredecessorAndNotTheReverse) {
  TestNode hub(1), first(2), successor(2), returned(2);
  successor.context.precedence = 7;
  hub.know(first);
  EXPECT_EQ(call(first, hub, successor, false), "");
  EXPECT_EQ(call(successor, hub, first, false), "");
  EXPECT_EQ(call(returned, hub, successor, false), successor.context.address);
}

TEST(PeerNetwork, APredecessorThatKeepsStartingLeavesNoLinks) {
  TestNode hub(1), successor(2), idle(3);
  successor.context.precedence = 7;
  ASSERT_EQ(call(successor, hub, idle, false), "");
  for (int start = 0; start < 3; ++start) {
    TestNode returned(2);
    ASSERT_EQ(call(returned, hub, successor, false), successor.context.address);
  }
  run_until({&hub, &successor}, [&] { return hub.links() == 1 && successor.links() == 1; });
  EXPECT_THAT(hub.inboxes[0].closed_peers, IsEmpty());
  EXPECT_THAT(successor.inboxes[0].closed_peers, IsEmpty());
}

TEST(PeerNetwork, ATwinTakesOverOnlyFromOneThatDoesNotAnswer) {
  TestNode hub(1), listed(2), twin(2), idle(2), moved(2);
  hub.know(listed);
  EXPECT_EQ(call(listed, hub, twin, false), "");
  EXPECT_EQ(call(twin, hub, listed, true), listed.context.address);
  EXPECT_EQ(call(idle, hub, listed, false), listed.context.address);
  EXPECT_EQ(call(moved, hub, hub, false), "");  // The listed one hangs.
}

TEST(PeerNetwork, ATwinIsTurnedAwayByALaneThatHasNoLinkToItsRival) {
  TestNode hub(1), listed(2), twin(2);
  hub.know(listed);
  hub.network(1).set_address(2, listed.context.address);
  ASSERT_EQ(call(listed, hub, twin, false), "");
  std::string rival;
  twin.context.displaced = [&](const std::string& address) { rival = address; };
  twin.know(hub);
  twin.network().send(host_id(1, 1), "twin");
  run_until({&hub, &listed, &twin}, [&] { return !rival.empty() || !hub.inboxes[1].messages.empty(); });
  EXPECT_EQ(rival, listed.context.address);
}

TEST(PeerNetwork, ASuccessorUnderTheNameOfItsHungPredecessorIsAnswered) {
  TestNode hub(1), first(2), successor(2);
  hub.know(first);
  ASSERT_EQ(call(first, hub, successor, false), "");
  const std::string name = first.context.address;
  successor.context.precedence = 7;
  successor.context.address = name;
  successor.know(hub);
  successor.network().send(kOne, "successor");
  run_until({&hub, &successor}, [&] { return hub.inboxes[0].messages.back() == "successor"; });
  hub.network().send(kTwo, "answer");
  run_until({&hub, &successor}, [&] { return !successor.inboxes[0].messages.empty(); });
}

TEST(PeerNetwork, DeliversWithinANodeWithoutSockets) {
  TestNode one(1);
  one.network().send(kOne, "self");
  one.network().send(host_id(1, 1), "neighbour");
  one.network().send(host_id(1, 7), "nobody");
  EXPECT_THAT(one.inboxes[0].messages, IsEmpty());
  run_until({&one}, [&] { return !one.inboxes[0].messages.empty() && !one.inboxes[1].messages.empty(); });
  EXPECT_THAT(one.inboxes[0].messages, ElementsAre("self"));
  EXPECT_THAT(one.inboxes[1].messages, ElementsAre("neighbour"));
  EXPECT_EQ(one.links(), 0);
}

TEST(PeerNetwork, ReportsADeadPeerAndThenEveryRefusal) {
  TestNode one(1);
  std::optional<TestNode> two(2);
  one.know(*two);
  one.network().send(kTwo, "hello");
  run_until({&one, &*two}, [&] { return !two->inboxes[0].messages.empty(); });
  two.reset();
  for (size_t reports = 1; reports <= 3; ++reports) {
    run_until({&one}, [&] { return one.inboxes[0].closed_peers.size() == reports; });
    one.network().send(kTwo, "ping");
  }
  EXPECT_THAT(one.inboxes[0].closed_peers, testing::Each(kTwo));
}

TEST(PeerNetwork, ClosesAnIdleLinkWithoutReportingIt) {
  TestNode one(1, "test", 100ms), two(2);
  one.know(two);
  for (size_t round = 1; round <= 2; ++round) {
    one.network().send(kTwo, "hello");
    run_until({&one, &two}, [&] { return two.inboxes[0].messages.size() == round; });
    run_until({&one, &two}, [&] { return one.links() == 0 && two.links() == 0; });
  }
  EXPECT_THAT(one.inboxes[0].closed_peers, IsEmpty());
  EXPECT_THAT(two.inboxes[0].closed_peers, IsEmpty());
}

TEST(PeerNetwork, RefusesAnotherClusterAndAnotherNodesMail) {
  TestNode one(1), stranger(2, "other"), three(3);
  one.know(stranger);
  one.network().set_address(4, three.context.address);
  one.network().send(kTwo, "hello");
  one.network().send(host_id(4, 0), "hello");
  run_until({&one, &stranger, &three}, [&] { return one.inboxes[0].closed_peers.size() == 2; });
  EXPECT_THAT(stranger.inboxes[0].messages, IsEmpty());
  EXPECT_THAT(three.inboxes[0].messages, IsEmpty());
}

TEST(PeerNetwork, RefusesAnUnknownVersion) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd sender(ends[1]);
  Bytes hello = encode_hello({"test", kOne, kTwo});
  ++hello[std::strlen("varde-peer")];
  ASSERT_EQ(write(sender.get(), hello.data(), hello.size()), hello.size());
  Loop loop;
  Stream stream(loop, {Fd(ends[0])});
  const auto greet = [&]() -> Task<> {
    const Result<Hello> read = co_await read_hello(stream, "test", Instant::max());
    EXPECT_THAT(read.error().detail, testing::HasSubstr("speaks protocol"));
    loop.stop();
  };
  Scope scope;
  scope.spawn(greet());
  loop.run();
}

TEST(PeerNetwork, BoundsABacklogAndLetsSmallMessagesPassIt) {
  TestNode one(1), two(2);
  one.know(two);
  for (int i = 0; i < 12; ++i) one.network().send(kTwo, Bytes(16 << 20, 'x'));
  const int64_t dropped = one.lanes[0]->metrics().dropped_messages.get();
  EXPECT_EQ(dropped, 6);
  one.turn();
  std::this_thread::sleep_for(100ms);
  one.network().send(kTwo, "ping");
  run_until({&one, &two}, [&] { return two.inboxes[0].messages.size() == 7; });
  EXPECT_TRUE(two.inboxes[0].messages.front() == "ping");
}

TEST(PeerNetwork, LearnsFromAThirdNodeWhereAPeerHasMoved) {
  TestNode one(1), two(2), observer(3);
  const Fd vacated = *bind_socket("127.0.0.1:0");
  for (TestNode* node : {&two, &observer})
    node->network().set_address(1, fmt::format("127.0.0.1:{}", bound_port(vacated)));
  size_t greetings = 0;
  for (TestNode* node : {&one, &two}) {
    node->know(observer);
    node->network().send(host_id(3, 0), "hello");
    ++greetings;
    run_until({node, &observer}, [&] { return observer.inboxes[0].messages.size() == greetings; });
  }
  run_until({&one, &two, &observer}, [&] {
    two.network().send(kOne, "ping");
    return !one.inboxes[0].messages.empty();
  });
  EXPECT_EQ(one.inboxes[0].senders.front(), kTwo);
}

TEST(PeerNetwork, EveryLaneLearnsWhereAPeerHasMoved) {
  TestNode one(1), two(2);
  for (const uint8_t lane : {0, 1}) one.network(lane).set_address(2, "127.0.0.1:1");
  two.know(one);
  two.network().send(kOne, "here");
  run_until({&one, &two}, [&] {
    one.network(1).send(kTwo, "found");
    return !two.inboxes[0].messages.empty();
  });
}

// Stands in for the name server.
struct NameServer {
  explicit NameServer(TestNode& node) {
    node.context.names = std::make_shared<Names>([this](const std::string&) -> Result<std::vector<Endpoint>> {
      ++asked;
      if (fails) return Error{Errc::unavailable, "cannot resolve it"};
      return endpoints;
    });
    for (uint8_t lane = 0; lane < 2; ++lane) node.network(lane).set_address(2, "two.invalid:1");
  }
  std::vector<Endpoint> endpoints;
  std::atomic<bool> fails = false;
  std::atomic<int> asked = 0;
};

TEST(PeerNetwork, DialsTheLastAddressesOfANameInTurnWhileLookUpsFail) {
  TestNode one(1), two(2);
  const Fd refusing = *bind_socket("127.0.0.1:0");
  NameServer server(one);
  server.endpoints = {bound_endpoint(refusing), *Endpoint::resolve(two.context.address)};
  two.context.address = "two.invalid:1";
  one.network().send(kTwo, "first");
  run_until({&one, &two}, [&] { return !two.inboxes[0].messages.empty(); });
  server.fails = true;
  one.context.names->look_up("two.invalid:1");
  one.network(1).send(kTwo, "second");
  run_until({&one, &two}, [&] { return two.inboxes[0].messages.size() == 2; });
  EXPECT_EQ(one.context.names->known("two.invalid:1").endpoints.front(), server.endpoints.back());
}

TEST(PeerNetwork, AnswersAPeerThatItKeepsFailingToDial) {
  TestNode one(1), two(2);
  NameServer server(one);
  server.fails = true;
  two.context.address = "two.invalid:1";
  two.know(one);
  run_until({&one, &two}, [&] {
    one.network().send(kTwo, "answer");
    if (server.asked > 0) two.network().send(kOne, "call");
    return !two.inboxes[0].messages.empty();
  });
}

TEST(PeerNetwork, AsksRarelyForTheNameOfADeadNode) {
  TestNode one(1);
  NameServer server(one);
  server.fails = true;
  const Instant began = Loop::now();
  run_until({&one}, [&] {
    for (uint8_t lane = 0; lane < 2; ++lane) one.network(lane).send(kTwo, "anybody there?");
    return Loop::now() > began + 1s && server.asked > 0;
  });
  EXPECT_LE(server.asked, 5 + (Loop::now() - began) / 2s);
}

TEST(PeerNetwork, ResolvesNames) {
  TestNode one(1), two(2);
  one.network().set_address(2, fmt::format("localhost:{}", HostPort::parse(two.context.address)->port));
  one.network().send(kTwo, "hello");
  run_until({&one, &two}, [&] { return !two.inboxes[0].messages.empty(); });
  EXPECT_THAT(two.inboxes[0].messages, ElementsAre("hello"));
}

}  // namespace
}  // namespace varde
