#include "shard/state/ledger.h"

#include <boost/mp11/algorithm.hpp>

namespace varde {

// It knows of time and of the catalogue what the parent would, had that taken on the keys itself.
Ledger ledger_for(const command::Split::Lost& lost, const Ledger& parent) {
  return {.keys = lost.keys,
          .epoch = lost.epoch,
          .ceiling = parent.ceiling,
          .newest = parent.newest,
          .forgotten_below = parent.forgotten_below,
          .dropped_edition = parent.dropped_edition,
          .dropped_horizon = parent.dropped_horizon,
          .restored_edition = parent.restored_edition,
          .fence = parent.fence,
          .restoring = parent.restoring,
          .lost = {lost.keys}};
}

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

bool is_a_split(BytesView command) {
  Decoder decoder(command);
  decoder.read<uint32_t>();
  return decoder.varint() == boost::mp11::mp_find<Command, command::Split>::value;
}

}  // namespace varde
