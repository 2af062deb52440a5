#include "runtime/net/peer_protocol.h"

#include "base/codec.h"

namespace varde {
namespace {

constexpr std::string_view kMagic = "varde-peer";
constexpr uint32_t kMaxHelloBytes = 4096;

Task<Status> read_part(Stream& stream, Bytes& into, size_t size, Instant deadline) {
  const Io status = co_await stream.read_exactly(into, size, deadline);
  if (status == Io::ok) co_return Done{};
  co_return Error{status == Io::closed ? Errc::unavailable : Errc::io, "no hello came"};
}

}  // namespace

Bytes encode_hello(const Hello& hello) {
  const Bytes body = encode(hello);
  Bytes out(kMagic);
  put_fixed(out, kPeerProtocol);
  put_fixed(out, static_cast<uint32_t>(body.size()));
  return out + body;
}

Task<Result<Hello>> read_hello(Stream& stream, std::string cluster, Instant deadline) {
  Bytes bytes;
  CO_TRY(co_await read_part(stream, bytes, kMagic.size() + 8, deadline));
  if (!bytes.starts_with(kMagic)) {
    co_return Error{Errc::forbidden, "it is not a Varde node, or only one side uses TLS"};
  }
  const auto version = load_fixed<uint32_t>(&bytes[kMagic.size()]);
  const auto size = load_fixed<uint32_t>(&bytes[kMagic.size() + 4]);
  if (version != kPeerProtocol) {
    co_return fail(Errc::forbidden, "it speaks protocol {}, and this node speaks {}", version, kPeerProtocol);
  }
  if (size > kMaxHelloBytes) co_return Error{Errc::forbidden, "its hello is too long"};
  CO_TRY(co_await read_part(stream, bytes, size, deadline));
  Result<Hello> hello = decode<Hello>(bytes);
  if (!hello) co_return Error{Errc::forbidden, "its hello is malformed"};
  if (!cluster.empty() && hello->cluster != cluster) {
    // A cluster may look for a node that it has removed from this address.
    co_return fail(hello->refuses() ? Errc::unavailable : Errc::forbidden,
                   "node {} belongs to another cluster", node_of(hello->from));
  }
  co_return hello;
}

}  // namespace varde
