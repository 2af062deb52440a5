// Whatever comes to the peer port, the node delivers the frames that are whole and then lets go of the link.
// The first byte says how much of the rest is put into a sound form: nothing, the hello, or the frames too.
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "api/http/url.h"
#include "base/codec.h"
#include "base/hash.h"
#include "runtime/lane.h"

using namespace varde;

namespace {

struct Inbox : Network::Receiver {
  void receive(HostId /*from*/, BytesView message) override { messages.emplace_back(message); }
  void closed(HostId /*peer*/) override {}
  std::vector<Bytes> messages;
};

std::vector<Bytes> delivered_from(BytesView bytes) {
  static Workers background("fuzz", 0, Priority::usual);
  PeerContext context{.cluster = "c", .node = 1};
  Inbox inbox;
  Lane lane(nullptr, background, context, 0);
  context.lanes = {&lane.network()};
  lane.network().listen(&inbox);
  const auto turn = [&] {
    lane.post([&] { lane.loop().stop(); });
    lane.loop().run();
  };

  std::array<int, 2> ends{};
  VARDE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const Fd ours(ends[0]);
  Scope tasks;
  tasks.spawn(PeerNetwork::admit(lane.loop(), context, Fd(ends[1])));
  for (const size_t piece = 1 + bytes.size() / 5; !bytes.empty(); turn()) {
    const size_t size = std::min(piece, bytes.size());
    if (send(ours.get(), bytes.data(), size, MSG_NOSIGNAL) != static_cast<ssize_t>(size)) break;
    bytes.remove_prefix(size);
  }
  shutdown(ours.get(), SHUT_WR);
  while (tasks.size() > 0) turn();
  turn();
  for (turn(); lane.metrics().links.get() > 0;) turn();
  return inbox.messages;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  if (size == 0) return 0;
  BytesView rest(data + 1, size - 1);
  const int form = static_cast<uint8_t>(data[0]) % 3;
  Bytes bytes = form == 0 ? "" : encode_hello({"c", host_id(2, 0), host_id(1, 0)});
  std::vector<Bytes> sent;
  while (form == 2 && !rest.empty()) {
    const Bytes& message = sent.emplace_back(api::take_until(rest, ' '));
    put_fixed(bytes, static_cast<uint32_t>(message.size()));
    put_fixed(bytes, crc32c(message));
    bytes += message;
  }
  const std::vector<Bytes> delivered = delivered_from(bytes.append(rest));
  VARDE_CHECK(form != 2 || delivered == sent);
  return 0;
}
