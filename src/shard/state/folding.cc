// Moving the rows of landed workspaces and staged commits to their places, a slice at a time.
#include <ranges>

#include "base/rules.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pedigree.h"
#include "shard/protocol/stamps.h"
#include "shard/state/state.h"

namespace varde {
namespace {

constexpr Duration kFoldSlice = 400us;
constexpr size_t kNearbyFoldsAtOnce = 100, kFoldsListedAtOnce = 4000, kFetchedAtOnce = 256;
constexpr size_t kBytesListedAtOnce = 1 << 20;

// Removes a row of something that took effect at `at`. Unless it is to end at some time, no history remains.
std::optional<Bytes> take(Store& store, Layer layer, FeatureId id, Timestamp at,
                          std::optional<Timestamp> ended = std::nullopt) {
  const std::optional<Version> version = store.find(layer, id);
  if (!version) return std::nullopt;
  VARDE_CHECK(version->begin < at);
  Bytes bytes(version->feature.bytes());
  charge(per_kilobyte(1us, bytes.size()));  // This and the row that it replaces may both have to be unpacked.
  store.erase(layer, id, ended.value_or(version->begin));
  return bytes;
}

constexpr std::array kFoldedKinds{Layer::Kind::features, Layer::Kind::edits, Layer::Kind::ties};

bool is_folded(const Layer& layer) { return std::ranges::count(kFoldedKinds, layer.kind) > 0; }

bool has_rows_to_fold(const Store& store, WorkspaceId space, CollectionId collection) {
  return std::ranges::any_of(kFoldedKinds, [&](Layer::Kind kind) {
    const auto layer = store.layers().find({space, kind, collection});
    return layer != store.layers().end() && layer->second.rows > 0;
  });
}

}  // namespace

bool ShardState::has_landed(WorkspaceId space) const {
  return std::ranges::count(ledger_.landed, space, &std::pair<Timestamp, WorkspaceId>::second) > 0;
}

void ShardState::find_unfolded() {
  std::ranges::copy_if(ledger_.landed, std::back_inserter(folding_), [&](const auto& landed) {
    return is_staging(landed.second) ||
           std::ranges::any_of(Overlay(*store_, landed.second).layers(), [](const auto& layer) {
             return is_folded(layer.first) && layer.second.rows > 0;
           });
  });
  std::erase_if(ledger_.signatures, [&](const auto& signature) {
    return std::ranges::count(folding_, signature.first, &std::pair<Timestamp, WorkspaceId>::second) == 0;
  });
}

std::optional<Feature> ShardState::find_live(CollectionId collection, FeatureId id, Timestamp at) const {
  for (const auto& [landed, space] : std::views::reverse(unfolded())) {
    if (landed > at || !enforced("review-through")) continue;
    const std::optional<Version> image = store_->find(image_layer(space, collection), id);
    if (image || Overlay(*store_, space).writes(collection, id)) return feature_of(image);
  }
  return feature_of(store_->find(live_layer(collection), id, at));
}

void ShardState::fold(const RowKey& row) {
  check_whole();
  try {
    if (row.layer == live_layer(row.layer.collection)) return fold_landed(row);
    if (row.layer == pedigree_layer(row.layer.collection))
      return fold_landed({live_layer(row.layer.collection), row.id});
    if (ledger_.deliveries.empty()) return;
    // Whoever finds an edit expects its image.
    deliver({image_layer(row.layer.space, row.layer.collection), row.id});
    deliver({edit_layer(row.layer.space, row.layer.collection), row.id});
    deliver({ties_layer(row.layer.space, row.layer.collection), row.id});
  } catch (const Damaged& damage) {
    torn_ = damage;
    throw;
  }
}

void ShardState::rehearse_fold(const RowKey& row) const {
  const CollectionId collection = row.layer.collection;
  const auto rehearse_in = [&](WorkspaceId space, Timestamp since) {
    for (const Layer::Kind kind : kFoldedKinds) store_->rehearse({space, kind, collection}, row.id, since);
  };
  for (const auto& [at, staged] : ledger_.deliveries) {
    if (staged.into != row.layer.space) continue;
    for (const WorkspaceId space : {staged.into, staged.space, removals_of(staged.space)})
      rehearse_in(space, kLatest);
  }
  if (row.layer.space != kLiveMap || !row.layer.is_of_a_collection()) return;
  for (const auto& [at, space] : folding_) {
    if (!has_rows_to_fold(*store_, space, collection)) continue;
    if (!Overlay(*store_, space).has_row_of(collection, row.id) &&
        !store_->find(ties_layer(space, collection), row.id)) {
      rehearse_in(space, kLatest);
      continue;
    }
    const auto signature = ledger_.signatures.find(space);
    const bool is_signed = signature != ledger_.signatures.end();
    const Timestamp since = stamp_looks_back_to(is_signed ? &signature->second : nullptr, at);
    for (const WorkspaceId each : {space, kLiveMap}) rehearse_in(each, since);
    if (since != kLatest) rehearse_in(signature->second.commit, since);
    store_->rehearse(stamp_layer(collection), row.id);
  }
}

bool ShardState::try_to_fold(const RowKey& row, PatientRead& reads) {
  check_whole();
  if (!folding()) return true;
  if (!reads.has_at_hand(*store_, [&] { rehearse_fold(row); })) return false;
  fold(row);
  return true;
}

void ShardState::fold_landed(const RowKey& row) {
  for (auto next = folding_.begin(); next != folding_.end();) {
    const auto [at, space] = *next++;
    if (!has_rows_to_fold(*store_, space, row.layer.collection)) continue;
    const Layer edits = edit_layer(space, row.layer.collection);
    // An overlay keeps its history, for a backup that began before it landed. None has staged rows.
    const std::optional<Timestamp> ended = is_staging(space) ? std::nullopt : std::optional(at);
    const auto edited = take(*store_, edits, row.id, at, ended);
    const auto image = take(*store_, image_layer(space, row.layer.collection), row.id, at, ended);
    const auto ties = take(*store_, ties_layer(space, row.layer.collection), row.id, at, ended);
    // Only a landing's merged features give a row two changes at one time.
    const auto merges_it = [&](const auto& later) {
      return later.first == at && Overlay(*store_, later.second).has_row_of(row.layer.collection, row.id);
    };
    if (std::any_of(next, folding_.end(), merges_it)) continue;
    if (edited || (image && (!is_staging(space) || may_be_stray(row, ledger_.keys))))
      store_->erase(row.layer, row.id, at);
    if (image) store_->insert(row.layer, Feature(*image), at);
    const bool is_written = edited || image;
    if (!ledger_.keys.contains(row.id.home) ||
        (!is_written && !(ties && decode_trusted<Ties>(Feature(*ties).payload()).is_of_a_place)))
      continue;
    const auto known = ledger_.signatures.find(space);
    const Signature* signature = known == ledger_.signatures.end() ? nullptr : &known->second;
    if (is_written) stamp_feature(*store_, signature, row, image.has_value(), at);
    if (ties) add_to_pedigree(*store_, row.layer.collection, Feature(*ties), signature, at);
  }
}

void ShardState::deliver(const RowKey& row) {
  const auto [space, kind, collection] = row.layer;
  for (const auto& [at, staged] : ledger_.deliveries) {
    if (staged.into != space) continue;
    if (take(*store_, {removals_of(staged.space), kind, collection}, row.id, at))
      store_->erase(row.layer, row.id, at);
    if (const auto image = take(*store_, {staged.space, kind, collection}, row.id, at)) {
      if (may_be_stray(row, ledger_.keys)) store_->erase(row.layer, row.id, at);
      store_->insert(row.layer, Feature(*image), at);
    }
  }
}

bool ShardState::fold_some(CollectionId collection, const GridBox& area, PatientRead& reads) {
  std::vector<RowKey> rows;
  size_t bytes = 0;
  const auto has_room = [&] { return rows.size() < kNearbyFoldsAtOnce && bytes < kBytesListedAtOnce; };
  const auto list = [&] {
    for (const auto& [at, space] : unfolded()) {
      Overlay(*store_, space).for_each_write(collection, area, [&](Feature row) {
        rows.push_back({live_layer(collection), row.id()});
        bytes += row.bytes().size();
        return has_room();
      });
    }
  };
  if (!reads.has_at_hand(*store_, list)) return false;
  const bool listed_all = has_room();
  fold_slice(rows, &reads);
  return listed_all && rows.empty();
}

void ShardState::fold_slice(std::vector<RowKey>& rows, PatientRead* reads) {
  const auto rehearse_the_next = [&] {
    for (const RowKey& row : std::span(rows).last(std::min(rows.size(), kFetchedAtOnce))) rehearse_fold(row);
  };
  for (const Duration end = effort.total + kFoldSlice; !rows.empty() && effort.total < end; rows.pop_back()) {
    if (reads == nullptr) {
      fold(rows.back());
    } else if (try_to_fold(rows.back(), *reads)) {
      reads->advance();
    } else {
      std::ignore = reads->has_at_hand(*store_, rehearse_the_next);
      return;
    }
  }
}

// Deliveries come first, since their workspace may land.
void ShardState::list_rows_to_fold(PatientRead* reads) {
  const bool delivering = !ledger_.deliveries.empty();
  const Staged next = delivering ? ledger_.deliveries.front().second : Staged{folding_.front().second};
  std::vector<std::pair<Layer, Store::LayerInfo>> layers = Overlay(*store_, next.space).layers();
  if (delivering)
    std::ranges::copy(Overlay(*store_, removals_of(next.space)).layers(), std::back_inserter(layers));
  for (const auto& [layer, info] : layers) {
    if (!is_folded(layer)) continue;
    size_t bytes = 0;
    const auto list = [&] {
      store_->scan(layer, kEverywhere, Lifetimes::visible_at(kLatest), {}, [&](const Version& row) {
        bytes += row.feature.bytes().size();
        to_fold_.push_back({image_layer(next.into, layer.collection), row.feature.id()});
        return to_fold_.size() < kFoldsListedAtOnce && bytes < kBytesListedAtOnce;
      });
    };
    if (reads == nullptr) {
      list();
    } else if (!reads->has_at_hand(*store_, list)) {
      return to_fold_.clear();
    }
    if (!to_fold_.empty()) return;
  }
  to_fold_.shrink_to_fit();
  if (delivering) {
    ledger_.deliveries.erase(ledger_.deliveries.begin());
    return;
  }
  // Nothing of it is left to drop.
  if (is_staging(next.space)) std::erase(ledger_.landed, folding_.front());
  ledger_.signatures.erase(next.space);
  folding_.erase(folding_.begin());
}

bool ShardState::is_delivering_to(WorkspaceId space) const {
  return std::ranges::any_of(ledger_.deliveries, [&](const auto& one) { return one.second.into == space; });
}

bool ShardState::deliver_some(WorkspaceId into, PatientRead& reads) {
  if (is_delivering_to(into)) fold_some(reads);
  return !is_delivering_to(into);
}

bool ShardState::fold_some_around(WorkspaceId space, PatientRead& reads) {
  if (!deliver_some(space, reads)) return false;
  const Overlay overlay(*store_, space);
  return std::ranges::all_of(overlay.collections(), [&](CollectionId collection) {
    const std::optional<GridBox> reach = overlay.reach(collection);
    return !reach || fold_some(collection, *reach, reads);
  });
}

bool ShardState::fold_some_for(const Command& command, PatientRead& reads) {
  if (const auto* accept = std::get_if<command::Accept>(&command))
    return !accept->part->landing || deliver_some(accept->part->landing->space, reads);
  const bool folds_all = std::holds_alternative<command::Freeze>(command) ||
                         std::holds_alternative<command::Absorb>(command) ||
                         std::holds_alternative<command::DropWorkspaces>(command);
  return !folds_all || fold_some(reads);
}

bool ShardState::prepare_for(const Command& command, PatientRead& reads) {
  if (!fold_some_for(command, reads) || !reads.has_at_hand(*store_, [&] { rehearse(command); })) return false;
  reads.release();
  return true;
}

void ShardState::fold_all() {
  while (!fold_next(nullptr)) {
  }
}

bool ShardState::fold_next(PatientRead* reads) {
  if (!folding()) return true;
  check_whole();
  if (to_fold_.empty()) list_rows_to_fold(reads);
  fold_slice(to_fold_, reads);
  return !folding();
}

Task<Status> next_slice(Env& env, PatientRead& reads, Duty kind) {
  if (reads.is_fetching()) return reads.fetched();
  return [](Env& env, Duty kind) -> Task<Status> {
    co_await take_turn(env, kind);
    co_return Done{};
  }(env, kind);
}

}  // namespace varde
