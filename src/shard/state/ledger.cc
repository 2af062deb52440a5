#include "shard/state/ledger.h"

namespace varde {

Bytes encode_command(const Command& command, Format format) {
  Bytes bytes = encode(uint32_t{format});
  encode_to(bytes, command);
  return bytes;
}

Command decode_command(BytesView bytes, Format known) {
  auto [format, command] = decode_trusted<std::pair<uint32_t, Command>>(bytes);
  VARDE_CHECK(kFirstFormat <= format && format <= known);
  return std::move(command);
}

}  // namespace varde
