#include "shard/state/state.h"

#include "shard/protocol/archive.h"
#include "shard/protocol/outcome.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pedigree.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

// What add_to_pedigree() reads, if the row is one.
void rehearse_pedigree(const Store& store, const RowKey& row) {
  if (row.layer != pedigree_layer(row.layer.collection)) return;
  store.rehearse(row.layer, row.id);
  store.rehearse(live_layer(row.layer.collection), row.id);
}

// As lower_bound, but from the end, so that it touches few of the old votes.
Votes::iterator place_of_recent(Votes& votes, const VoteKey& key) {
  auto low = votes.end(), high = low;
  for (ptrdiff_t step = 1; low != votes.begin() && !(std::prev(low)->first < key); step *= 4) {
    high = low;
    low -= std::min(step, low - votes.begin());
  }
  return std::partition_point(low, high, [&](const auto& vote) { return vote.first < key; });
}

Checkpoint join(Bytes ledger, Checkpoint rows) {
  rows.state = std::move(ledger) + rows.state;
  return rows;
}

// What holds between any two commands. It is checked when a ledger is written, read, split or merged.
void audit(const Ledger& ledger) {
  VARDE_CHECK(ledger.keys.begin < ledger.keys.end);
  VARDE_CHECK(!ledger.frozen || ledger.prepared.empty());
  for (const auto& [txn, part] : ledger.prepared) {
    const auto vote = ledger.votes.find({txn, part->keys.begin});
    VARDE_CHECK(part->keys == ledger.keys && !part->others.empty());
    VARDE_CHECK(vote != ledger.votes.end() && vote->second.kind == Vote::Kind::accepted);
  }
}

// A vote follows its key, and none is open while the keys change hands.
void audit_handover(const Ledger& ledger) {
  audit(ledger);
  VARDE_CHECK(ledger.prepared.empty());
  for (const auto& [key, vote] : ledger.votes)
    VARDE_CHECK(ledger.keys.contains(key.key) && vote.kind != Vote::Kind::accepted);
}

Bytes encode_ledger(const Ledger& ledger) {
  audit(ledger);
  Bytes bytes = encode(kShardFormat);
  encode_to(bytes, ledger);
  return bytes;
}

// Large features that straddle a cut stay whole only on the side of their homes.
std::vector<std::pair<Layer, Row>> stubs_to_leave(const Store& store, KeyRange keys,
                                                  const command::Split& split) {
  std::vector<std::pair<Layer, Row>> stubs;
  for (const auto& [layer, info] : store.layers()) {
    if (layer.kind != Layer::Kind::features) continue;
    store.scan(layer, kWholeMap, Lifetimes::visible_at(kLatest), {split.at, split.at + 1},
               [&](const Version& row) {
                 if (keys.contains(row.feature.id().home)) return true;
                 if (auto stub = stub_for(row.feature, split.copy_bytes))
                   stubs.emplace_back(layer, Row{*std::move(stub), row.begin});
                 return true;
               });
  }
  return stubs;
}

void leave_stubs(Store& store, KeyRange keys, const command::Split& split) {
  for (const auto& [layer, stub] : stubs_to_leave(store, keys, split))
    store.put(layer, stub.feature(), stub.version);
}

// Moves the entries for which `key_of` is at or above `at` into a new map.
template <class Map, class KeyOf>
Map take_upper(Map& map, Key at, KeyOf key_of) {
  Map lower, upper;
  if (std::ranges::none_of(map, [&](const auto& entry) { return key_of(entry) >= at; })) return upper;
  for (auto& entry : map) {
    Map& side = key_of(entry) >= at ? upper : lower;
    side.insert(side.end(), std::move(entry));
  }
  map = std::move(lower);
  return upper;
}

}  // namespace

ShardState::ShardState(Ledger ledger, std::unique_ptr<Store> store)
    : ledger_(std::move(ledger)), store_(std::move(store)) {
  audit(ledger_);
  find_unfolded();
}

Checkpoint ShardState::first_checkpoint(KeyRange keys) { return {encode_ledger({.keys = keys})}; }

Result<ShardState> ShardState::restore(StoreContext context, const Checkpoint& checkpoint) {
  Decoder decoder(checkpoint.state);
  if (const auto format = decoder.read<uint32_t>(); format != kShardFormat) {
    return fail(Errc::invalid, "a shard has format {}, and this version reads format {}", format,
                kShardFormat);
  }
  auto ledger = decoder.read<Ledger>();
  VARDE_CHECK(decoder.ok());
  if (decoder.rest().empty()) return ShardState(std::move(ledger), std::make_unique<Store>(context));
  return ShardState(std::move(ledger),
                    TRY(Store::restore(context, {Bytes(decoder.rest()), checkpoint.files})));
}

Task<Result<Checkpoint>> ShardState::checkpoint(CheckpointPurpose purpose, IsAwaited is_awaited) {
  Bytes ledger = encode_ledger(ledger_);
  Checkpoint rows = CO_TRY(co_await store_->checkpoint(purpose, std::move(is_awaited)));
  co_return join(std::move(ledger), std::move(rows));
}

void ShardState::apply(const command::Accept& accept) {
  const Part& part = *accept.part;
  VARDE_CHECK(part.keys == ledger_.keys && !ledger_.frozen);
  VARDE_CHECK(part.after < accept.window.earliest && accept.window.earliest <= accept.window.latest);
  while (part.landing && is_delivering_to(part.landing->space)) fold_next(nullptr);
  const bool alone = part.others.empty();
  const size_t votes = ledger_.votes.size();
  const VoteKey key{accept.txn, part.keys.begin};
  ledger_.votes.emplace_hint(place_of_recent(ledger_.votes, key), key,
                             VoteRecord{alone ? Vote::Kind::committed : Vote::Kind::accepted, accept.window});
  VARDE_CHECK(ledger_.votes.size() == votes + 1);  // A part votes once.
  if (alone) {
    commit(part, accept.window.earliest, accept.replaced, accept.retries_horizon);
  } else {
    ledger_.prepared.emplace(accept.txn, accept.part);
  }
}

void ShardState::apply(const command::Refuse& refuse) {
  const Vote::Kind recorded = ledger_.votes.emplace(refuse.vote, VoteRecord{refuse.why}).first->second.kind;
  VARDE_CHECK(is_refusal({recorded}));
}

void ShardState::apply(const command::Finish& finish) {
  const auto prepared = ledger_.prepared.extract(finish.txn);
  const VoteKey key{finish.txn, ledger_.keys.begin};
  const auto found = place_of_recent(ledger_.votes, key);
  const bool has_voted = found != ledger_.votes.end() && found->first == key;
  if (!prepared && !has_voted) return;
  VARDE_CHECK(has_voted);
  VoteRecord& vote = found->second;
  if (!prepared) {  // All who finish a transaction reach the same outcome.
    if (finish.commit !=
        (vote.kind == Vote::Kind::committed ? std::optional(vote.window.earliest) : std::nullopt))
      report_torn_commit();
    return;
  }
  const Part& part = *prepared.mapped();
  VARDE_CHECK(vote.kind == Vote::Kind::accepted && (!finish.commit || vote.window.contains(*finish.commit)));
  if (finish.commit) {
    vote = {Vote::Kind::committed, {*finish.commit}, part.others};
    commit(part, *finish.commit);
  } else {
    vote = {Vote::Kind::aborted};
  }
}

void ShardState::rehearse(const Command& command) const {
  store_->open_files();
  if (const auto* accept = std::get_if<command::Accept>(&command)) {
    if (accept->part->others.empty())
      rehearse_commit(*accept->part, accept->window.earliest, accept->replaced, accept->retries_horizon);
  } else if (const auto* finish = std::get_if<command::Finish>(&command)) {
    if (const auto prepared = ledger_.prepared.find(finish->txn);
        finish->commit && prepared != ledger_.prepared.end())
      rehearse_commit(*prepared->second, *finish->commit);
  } else if (const auto* split = std::get_if<command::Split>(&command); split != nullptr && !split->lost) {
    store_->rehearse_split({ledger_.keys.begin, split->at}, {split->at, ledger_.keys.end});
    for (const auto& [layer, stub] : stubs_to_leave(*store_, {0, 0}, *split))
      store_->rehearse(layer, stub.feature().id());
  } else if (const auto* absorb = std::get_if<command::Absorb>(&command)) {
    store_->rehearse_absorb(absorb->rows);
  } else if (const auto* restore = std::get_if<command::Restore>(&command)) {
    store_->rehearse_adopt(decode_trusted<std::vector<LayerVersion>>(restore->versions));
  }
}

void ShardState::rehearse_commit(const Part& part, Timestamp at, const command::AllReplaced& replaced,
                                 Timestamp retries_horizon) const {
  for (size_t i = 0; i < part.writes.size(); ++i) {
    const RowWrite& write = part.writes[i];
    rehearse_fold(write.row);
    rehearse_pedigree(*store_, write.row);
    if (i < replaced.size() && replaced[i]) {
      store_->rehearse_end(write.row.layer, replaced[i]->version());
    } else if (may_have(write, retries_horizon)) {
      std::ignore = store_->find(write.row.layer, write.row.id);
    }
  }
  rehearse_stamps(*store_, part, at);
}

void ShardState::rehearse_prepared() const {
  store_->open_files();
  for (const auto& [txn, part] : ledger_.prepared) {
    for (const RowWrite& write : part->writes) {
      rehearse_fold(write.row);
      rehearse_pedigree(*store_, write.row);
      if (write.expect != RowWrite::Expect::new_id) store_->rehearse(write.row.layer, write.row.id);
    }
  }
}

// Whether this replica may have a live version of the row.
bool ShardState::may_have(const RowWrite& write, Timestamp retries_horizon) const {
  using enum RowWrite::Expect;
  if (write.expect == new_id) return !write.image;
  const bool leader_had_none = write.expect == absent && ledger_.keys.contains(write.row.id.home);
  if (!leader_had_none || write.row.layer.kind != Layer::Kind::retries || retries_horizon == kForever)
    return true;
  return store_->find(write.row.layer, write.row.id, retries_horizon).has_value();
}

void ShardState::commit(const Part& part, Timestamp at, const command::AllReplaced& replaced,
                        Timestamp retries_horizon) {
  ledger_.newest = std::max(ledger_.newest, at);
  std::optional<CodedRowsReader> coded;
  if (part.coded) coded.emplace(*part.coded);
  for (size_t i = 0; i < part.writes.size(); ++i) {
    const RowWrite& write = part.writes[i];
    VARDE_CHECK(write.version < at);
    fold(write.row);
    if (write.row.layer == pedigree_layer(write.row.layer.collection)) {
      add_to_pedigree(*store_, write.row.layer.collection, Feature(write.image.value()), part.signature.get(),
                      at);
      continue;
    }
    if (i < replaced.size() && replaced[i]) {
      VARDE_CHECK(replaced[i]->begin < at);
      store_->end(write.row.layer, replaced[i]->version(), at);
    } else if (may_have(write, retries_horizon)) {
      store_->erase(write.row.layer, write.row.id, at);
    }
    if (write.is_coded()) {
      store_->insert_next(write.row.layer, coded.value(), at);
    } else if (write.image) {
      store_->insert(write.row.layer, Feature(*write.image), at);
    }
  }
  stamp_part(*store_, part, at);
  if (part.delivers()) ledger_.deliveries.emplace_back(at, *part.staged);
  if (!part.landing) return;
  VARDE_CHECK(part.landing->reviewed < at && !has_landed(part.landing->space));
  std::erase_if(ledger_.holds, [&](const auto& hold) { return hold.first.first == part.landing->space; });
  for (const WorkspaceId space : part.overlays()) {
    if (Overlay(*store_, space).layers().empty()) continue;
    ledger_.landed.emplace_back(at, space);
    folding_.push_back(ledger_.landed.back());
    if (part.signature) ledger_.signatures.emplace(space, *part.signature);
  }
}

void ShardState::apply(const command::Forget& forget) {
  ledger_.forgotten_below = std::max(ledger_.forgotten_below, forget.below);
  auto& votes = ledger_.votes;
  const auto recent = votes.lower_bound(VoteKey{{forget.below}});
  const auto needless = [&](const auto& vote) {
    return vote.second.kind != Vote::Kind::accepted && !forget.keep.contains(vote.first.txn);
  };
  // Boost's deque erases an empty range by moving records onto themselves, which empties their vectors.
  if (const auto kept = std::remove_if(votes.begin(), recent, needless); kept != recent)
    votes.erase(kept, recent);
}

void ShardState::apply(const command::SetHold& hold) {
  const command::SetHold::Terms& terms = hold.terms;
  ledger_.newest = std::max(ledger_.newest, hold.now);  // No later leader's clock may make it last longer.
  ledger_.holds[{terms.space, terms.merges}] = {terms.taken, hold.now + terms.lease};
  std::erase_if(ledger_.holds, [&](const auto& held) { return held.second.until <= hold.now; });
}

void ShardState::apply(const command::DropWorkspaces& drop) {
  ledger_.dropped_edition = std::max(ledger_.dropped_edition, drop.edition);
  ledger_.dropped_horizon = std::max(ledger_.dropped_horizon, drop.horizon);
  while (!ledger_.deliveries.empty()) fold_next(nullptr);
  for (const WorkspaceId space : drop.spaces) {
    while (std::ranges::count(folding_, space, &std::pair<Timestamp, WorkspaceId>::second) > 0)
      fold_next(nullptr);
    std::erase_if(ledger_.landed, [&](const auto& landed) { return landed.second == space; });
    store_->forget(space);
  }
}

void ShardState::apply(const command::Freeze& /*freeze*/) {
  fold_all();
  ledger_.frozen = true;
  audit_handover(ledger_);
}

void ShardState::apply(const command::Decline& decline) {
  if (ledger_.frozen || decline.key + 1 != ledger_.keys.end) return;
  ledger_.declined_epoch = std::max(ledger_.declined_epoch, decline.epoch);
}

void ShardState::apply(const command::Thaw& thaw) {
  if (thaw.epoch != ledger_.epoch) return;
  VARDE_CHECK(ledger_.frozen);
  ledger_.frozen = false;
  ++ledger_.epoch;
}

void ShardState::apply(const command::Absorb& absorb) {
  if (absorb.epoch <= ledger_.declined_epoch) return;
  if (!ledger_.absorbed.emplace(absorb.frozen, absorb.key).second) return;
  auto other = decode_trusted<Ledger>(absorb.ledger);
  VARDE_CHECK(ledger_.prepared.empty() && !ledger_.frozen && other.keys.begin == ledger_.keys.end);
  VARDE_CHECK(other.frozen && other.epoch == absorb.epoch);
  audit_handover(other);
  fold_all();
  store_->absorb(absorb.rows);
  ledger_.keys.end = other.keys.end;
  ledger_.epoch = std::max(ledger_.epoch, other.epoch) + 1;
  ledger_.ceiling = std::max(ledger_.ceiling, other.ceiling);
  ledger_.newest = std::max(ledger_.newest, other.newest);
  ledger_.votes.insert(boost::container::ordered_unique_range, other.votes.begin(), other.votes.end());
  ledger_.holds.merge(other.holds);
  for (const auto& [key, hold] : other.holds) {
    if (absorb.later_holds && hold.until > ledger_.holds.at(key).until) ledger_.holds.at(key) = hold;
  }
  ledger_.forgotten_below = std::max(ledger_.forgotten_below, other.forgotten_below);
  for (const auto& landed : other.landed) {
    if (!has_landed(landed.second)) ledger_.landed.push_back(landed);
  }
  ledger_.dropped_edition = std::max(ledger_.dropped_edition, other.dropped_edition);
  ledger_.dropped_horizon = std::max(ledger_.dropped_horizon, other.dropped_horizon);
  ledger_.restored_edition = std::max(ledger_.restored_edition, other.restored_edition);
  ledger_.restoring = std::max(ledger_.restoring, other.restoring);
  ledger_.absorbed.merge(other.absorbed);
  std::ranges::copy(other.lost, std::back_inserter(ledger_.lost));
  ledger_.declined_epoch = other.declined_epoch;
  apply(command::Fence{std::move(other.fence)});
  audit_handover(ledger_);
}

void ShardState::apply(const command::Restore& restore) {
  if (ledger_.frozen) return;
  ledger_.newest = std::max(ledger_.newest, restore.at);
  ledger_.restored_edition = std::max(ledger_.restored_edition, restore.edition);
  ledger_.restoring = std::max(ledger_.restoring, restore.progress);
  restore_page(*store_, ledger_.keys, restore.versions, restore.copy_bytes, restore.replaces_retries);
}

void ShardState::apply(const command::Fence& fence) {
  if (!ledger_.frozen && ledger_.fence.revision < fence.definitions.revision)
    ledger_.fence = fence.definitions;
}

// What has landed needs no folding first, since its rows go from either place.
void ShardState::apply(const command::DropCollections& drop) {
  if (drop.revision != ledger_.fence.revision) return;
  for (const Layer layer : deleted_layers()) {
    if (!drop.spared.contains(layer.collection)) store_->forget(layer);
  }
}

void ShardState::apply(const command::Reclaim& reclaim) {
  VARDE_CHECK(!ledger_.frozen && ledger_.epoch < reclaim.epoch && ledger_.keys.end <= reclaim.end);
  ledger_.epoch = reclaim.epoch;
  if (const Key end = std::exchange(ledger_.keys.end, reclaim.end); end != reclaim.end) {
    ledger_.declined_epoch = 0;
    ledger_.lost.push_back({end, reclaim.end});
  }
  audit(ledger_);
}

std::vector<Layer> ShardState::deleted_layers() const {
  std::vector<Layer> deleted;
  for (const auto& [layer, info] : store_->layers()) {
    if (layer.is_of_a_collection() && ledger_.fence.is_deleted(layer.collection)) deleted.push_back(layer);
  }
  return deleted;
}

ShardState ShardState::split(const command::Split& split) {
  const Key at = split.at;
  VARDE_CHECK(ledger_.prepared.empty() && !ledger_.frozen && ledger_.keys.begin < at &&
              at < ledger_.keys.end);
  auto votes = std::exchange(ledger_.votes, {});
  if (!split.keeps_epoch) ++ledger_.epoch;
  Ledger upper = ledger_;
  upper.keys.begin = ledger_.keys.end = at;
  upper.lost.clear();
  ledger_.declined_epoch = 0;
  upper.votes = take_upper(votes, at, [](const auto& vote) { return vote.first.key; });
  upper.absorbed = take_upper(ledger_.absorbed, at, [](const auto& absorbed) { return absorbed.second; });
  ledger_.votes = std::move(votes);
  audit_handover(ledger_);
  audit_handover(upper);
  std::unique_ptr<Store> rows = store_->split(ledger_.keys, upper.keys);
  leave_stubs(*store_, ledger_.keys, split);
  leave_stubs(*rows, upper.keys, split);
  return {std::move(upper), std::move(rows)};
}

}  // namespace varde
