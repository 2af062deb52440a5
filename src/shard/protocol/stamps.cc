#include "shard/protocol/stamps.h"

#include "base/hash.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kFeaturesPerStamp = 256;

bool is_lasting(const Signature& signature, CollectionId collection) {
  return std::ranges::binary_search(signature.lasting, collection);
}

Bytes note_of(const Signature& signature, FeatureId id, const GridBox& box, BytesView others = {}) {
  return make_note(id, box,
                   encode(Stamp{signature.commit, signature.author, signature.approver, signature.collections,
                                others, signature.credits}));
}

bool has_lasting_stamps(const Store& store, CollectionId collection) {
  const auto info = store.layers().find(stamp_layer(collection));
  return info != store.layers().end() && info->second.rows > 0;
}

// The writes to one collection, which are in the order of their homes.
void stamp_writes(Store& store, const Part& part, std::span<const RowWrite> writes, Timestamp at) {
  const auto home = [](const RowWrite& write) { return write.row.id.home; };
  writes = {std::ranges::lower_bound(writes, part.keys.begin, {}, home),
            std::ranges::lower_bound(writes, part.keys.end, {}, home)};
  if (writes.empty()) return;
  const CollectionId collection = writes.front().row.layer.collection;
  const Signature* signature = part.signature.get();
  if (has_lasting_stamps(store, collection) ||
      (signature != nullptr &&
       (is_lasting(*signature, collection) || !signature->approver.empty() || signature->unnamed_writer))) {
    for (const RowWrite& write : writes)
      stamp_feature(store, signature, write.row, write.image.has_value(), at);
    return;
  }
  while (signature != nullptr && !writes.empty()) {
    const auto some = writes.first(std::min(kFeaturesPerStamp, writes.size()));
    GridBox homes = box_of(home(some.front()));
    Bytes others;
    for (const RowWrite& write : some.subspan(1)) {
      homes = homes.merged(box_of(home(write)));
      put_fixed(others, write.row.id.tag);
    }
    store.insert_until(stamp_layer(collection),
                       Feature(note_of(*signature, some.front().row.id, homes, others)), at, at + 1ns);
    writes = writes.subspan(some.size());
  }
}

FeatureId id_of_landing(const Part& part) {
  return {*next_key_in(kEverywhere, part.keys.begin), part.signature->commit};
}

bool is_noted_as_a_landing(const Part& part) {
  return part.signature && (part.landing || part.signature->credits.batch != 0);
}

void note_landing(Store& store, const Part& part, Timestamp at) {
  Signature signature = *part.signature;
  std::set<CollectionId> written(signature.collections.begin(), signature.collections.end());
  for (const WorkspaceId space : part.overlays()) {
    for (const auto& [layer, info] : Overlay(store, space).layers()) {
      if (info.rows > 0 && (layer.kind == Layer::Kind::features || layer.kind == Layer::Kind::edits))
        written.insert(layer.collection);
    }
  }
  if (written.empty()) return;
  signature.collections.assign(written.begin(), written.end());
  const FeatureId id = id_of_landing(part);
  // Two commits of a batch may share a timestamp.
  if (const std::optional<Version> twin = store.find(kLandingsLayer, id, at); twin && twin->begin == at)
    return;
  store.insert_until(kLandingsLayer, Feature(note_of(signature, id, bounds_of(part.keys))), at, at + 1ns);
}

bool changed_nothing(const Store& store, const RowKey& row, Timestamp at) {
  const std::optional<Version> before = store.find(row.layer, row.id, at - 1ns);
  if (!before) return false;
  const Bytes was(before->feature.bytes());
  const std::optional<Version> after = store.find(row.layer, row.id, at);
  return after && after->feature.bytes() == was;
}

// The edit has ended with the landing.
void credit_writers(const Store& store, const RowKey& row, Timestamp at, Signature& signature) {
  const auto edit = store.find(edit_layer(signature.commit, row.layer.collection), row.id, at - 1ns);
  if (!edit) return;
  std::vector<Edit::Writer> writers = decode_trusted<Edit>(edit->feature.payload()).writers;
  if (writers.empty() && signature.unnamed_writer) writers.push_back({*signature.unnamed_writer});
  if (writers.empty()) return;
  signature.author = writers.back().account;
  signature.credits.co_authors.clear();
  for (size_t i = 0; i + 1 < writers.size(); ++i) signature.credits.co_authors.insert(writers[i].account);
}

bool names(BytesView others, FeatureId id) {
  charge(per_kilobyte(100ns, others.size()));
  for (; others.size() >= sizeof id.tag; others.remove_prefix(sizeof id.tag)) {
    if (load_fixed<uint64_t>(others.data()) == id.tag) return true;
  }
  return false;
}

}  // namespace

void stamp_part(Store& store, const Part& part, Timestamp at) {
  const auto layer_of = [](const RowWrite& write) { return write.row.layer; };
  // The live map's features come first.
  for (std::span<const RowWrite> rest = part.writes; !rest.empty();) {
    const Layer layer = layer_of(rest.front());
    if (layer != live_layer(layer.collection)) break;
    const std::span<const RowWrite> writes(rest.begin(), std::ranges::upper_bound(rest, layer, {}, layer_of));
    stamp_writes(store, part, writes, at);
    rest = rest.subspan(writes.size());
  }
  if (is_noted_as_a_landing(part)) note_landing(store, part, at);
}

void rehearse_stamps(const Store& store, const Part& part, Timestamp at) {
  const Signature* signature = part.signature.get();
  const Timestamp since = stamp_looks_back_to(signature, at);
  for (const RowWrite& write : part.writes) {
    const auto [layer, id] = write.row;
    if (layer != live_layer(layer.collection)) break;
    if (!part.keys.contains(id.home)) continue;
    if (has_lasting_stamps(store, layer.collection) ||
        (signature != nullptr && is_lasting(*signature, layer.collection)))
      store.rehearse(stamp_layer(layer.collection), id);
    if (since == kLatest) continue;
    store.rehearse(layer, id, since);
    store.rehearse(edit_layer(signature->commit, layer.collection), id, since);
  }
  if (is_noted_as_a_landing(part)) store.rehearse(kLandingsLayer, id_of_landing(part), at);
}

Timestamp stamp_looks_back_to(const Signature* signature, Timestamp at) {
  const bool looks =
      signature != nullptr && (!signature->approver.empty() || !signature->credits.co_authors.empty());
  return looks ? at - 1ns : kLatest;
}

void stamp_feature(Store& store, const Signature* signature, const RowKey& row, bool exists, Timestamp at) {
  const CollectionId collection = row.layer.collection;
  if (has_lasting_stamps(store, collection)) store.erase(stamp_layer(collection), row.id, at);
  if (signature == nullptr) return;
  Signature own;
  if (!signature->approver.empty() || !signature->credits.co_authors.empty()) {
    own = *std::exchange(signature, &own);
    // An approver was not shown such a write.
    if (!own.approver.empty() && changed_nothing(store, row, at)) own.approver.clear();
    if (!own.credits.co_authors.empty()) credit_writers(store, row, at, own);
  }
  store.insert_until(stamp_layer(collection), Feature(note_of(*signature, row.id, box_of(row.id.home))), at,
                     exists && is_lasting(*signature, collection) ? kForever : at + 1ns);
}

std::optional<Stamp> stamp_of(const Store& store, CollectionId collection, FeatureId id, Timestamp at) {
  const Layer layer = stamp_layer(collection);
  if (const std::optional<Version> own = store.find(layer, id, at); own && own->begin == at)
    return decode_trusted<Stamp>(own->feature.payload());
  std::optional<Stamp> found;
  store.scan(layer, box_of(id.home), {.begun_after = at - 1ns, .begun_by = at}, {}, [&](const Version& note) {
    if (auto stamp = decode_trusted<Stamp>(note.feature.payload()); names(stamp.others, id))
      found = std::move(stamp);
    return !found;
  });
  return found;
}

uint64_t commit_of(const std::optional<Stamp>& stamp, CollectionId collection, FeatureId id) {
  return stamp ? stamp->commit : hash64(encode(id), collection);
}

std::vector<Timestamp> landings_after(const Store& store, Timestamp horizon) {
  std::vector<Timestamp> times;
  store.scan(kLandingsLayer, kEverywhere, {.begun_after = horizon}, {}, [&](const Version& note) {
    if (!is_staging(note.feature.id().tag)) times.push_back(note.begin);
    return true;
  });
  std::ranges::sort(times);
  return times;
}

}  // namespace varde
