#include "shard/state/replay.h"

namespace varde {

Result<std::vector<ShardState>> replay(const StoreContext& context, const replica::AsideFile& copy) {
  Checkpoint checkpoint{copy.checkpoint.state};
  for (const uint64_t file : copy.checkpoint.files) checkpoint.files.push_back(TRY(context.files.open(file)));
  ShardState state = TRY(ShardState::restore(context, checkpoint));
  std::vector<ShardState> states;
  for (const replica::AsideFile::Entry& entry : copy.entries) {
    if (entry.kind != raft::Kind::command) continue;
    std::visit(
        [&]<class Kind>(const Kind& held) {
          if constexpr (std::is_same_v<Kind, command::Split>) {
            if (!held.lost) states.push_back(state.split(held));
          } else {
            state.apply(held);
          }
        },
        decode_command(entry.data, kFormat));
  }
  for (const Ledger& ledger = state.ledger(); !ledger.prepared.empty();) {
    const TxnId txn = ledger.prepared.begin()->first;
    state.apply(command::Finish{txn, ledger.votes.at({txn, ledger.keys.begin}).window.earliest});
  }
  states.push_back(std::move(state));
  for (ShardState& each : states) {
    each.fold_all();
  }
  return states;
}

}  // namespace varde
