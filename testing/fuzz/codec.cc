// Any bytes decode or are refused, and what decodes survives being encoded again.
#include "base/codec.h"

#include <map>

#include "catalog/protocol.h"
#include "map/feature/patch.h"
#include "shard/protocol/messages.h"
#include "shard/state/ledger.h"

using namespace varde;

// Between them they use every rule of the encoding, in the shapes that peers send.
using Message = std::vector<std::variant<Query, Patch, FieldSet, Done, Command, Ledger, catalog::Submit,
                                         catalog::Heartbeat, catalog::Heartbeat::Reply, FetchRequest::Reply,
                                         SearchRequest, std::map<Timestamp, Duration>>>;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (const Result<Message> message = decode<Message>({data, size})) {
    const Bytes bytes = encode(*message);
    VARDE_CHECK(encode(decode_trusted<Message>(bytes)) == bytes);
  }
  return 0;
}
