// One shard's multiversion R-trees. A version is a feature with a lifetime [begin, end). Live versions
// and ended ones are kept apart, so a search of the present never opens history.
//
// Any call may throw Damaged. Views that a call hands out stay valid until this store is next changed or
// control returns to the event loop, whichever is first.
//
// A call that needs a block which is not cached blocks its thread, and the simulator fails a loop that lets
// that happen. So reads are made within has_at_hand() or the attempt of a PatientRead, and what a change will
// read is rehearsed there first, in the same turn.
#pragma once

#include <map>

#include "base/env/async.h"
#include "base/env/file_pool.h"
#include "map/feature/version.h"

namespace varde {

// The effort of find() or of starting a scan(), and of each version that a scan visits.
inline constexpr Duration kLookUp = 500ns, kVisit = 40ns;

// Each layer is its own R-tree, with its own ids.
struct Layer {
  enum class Kind : uint8_t {
    features,      // Of the live map, or a workspace's own images.
    edits,         // Which features a workspace has written.
    dependencies,  // What a workspace has read.
    workspaces,    // Home records.
    retries,       // Results remembered for idempotency keys.
    lookups,       // What a workspace has read by id.
    revivals,      // Deleted features that a workspace brings back.
    stamps,        // Which commit changed a feature, and who made it.
    landings,      // Workspaces and huge commits that have landed.
    ties,          // The splits and joins that a feature has been part of.
  };
  WorkspaceId space = kLiveMap;
  Kind kind = Kind::features;
  CollectionId collection = 0;
  auto operator<=>(const Layer&) const = default;

  // The others use `collection` to tell their own kinds apart.
  [[nodiscard]] bool is_of_a_collection() const {
    return kind != Kind::workspaces && kind != Kind::retries && kind != Kind::landings;
  }
};

struct Probe;
using Sought = std::vector<Probe>;  // See map/feature/index_keys.h.

// Whether a scan's visitor can take coded features, which is how they are stored.
enum class Form : uint8_t { plain, coded };

// Takes the curve's place in a scan. It gives each box of the trees a key, and the scan enters the lowest
// first and leaves out those at or above keys.end.
using Ranking = FunctionRef<Key(const GridBox&)>;

// A version on its way from one store to another.
struct LayerVersion {
  Layer layer;
  Timestamp begin{}, end{};
  BytesView feature;
};

// Selects versions with begin in (begun_after, begun_by] and end in (ended_after, ended_by]. Tree nodes
// carry the bounds of both, so finding changes costs in proportion to the changes.
struct Lifetimes {
  Timestamp begun_after = kNever, begun_by = kForever, ended_after = kNever, ended_by = kForever;

  static Lifetimes visible_at(Timestamp at) { return {.begun_by = at, .ended_after = at}; }
  [[nodiscard]] bool admits(Timestamp begin, Timestamp end) const {
    return begun_after < begin && begin <= begun_by && ended_after < end && end <= ended_by;
  }
};

// Which versions of the live map stay beyond the horizon without a pin, with their stamps.
struct LongRetention {
  std::map<CollectionId, Timestamp> horizons;  // Those of these collections that ended later,
  std::vector<Timestamp> landings;  // and any that began or ended at one of these times, which are sorted.
  Timestamp oldest = kForever;      // Nothing that ended by then stays. Later rows of Kind::landings do.

  [[nodiscard]] bool keeps(const Layer& layer, Timestamp begin, Timestamp end) const;
  [[nodiscard]] Timestamp horizon_of(const Layer& layer) const;  // kForever if it has none of its own.
};

// What clean-up must keep. An ended version stays if it ended after the horizon, or if a pin's time is in
// its lifetime and the pin's area touches its box or its home.
struct Retention {
  struct Pin {
    Timestamp at{};
    GridBox area;
    Timestamp until{};  // If this is later, every moment up to it counts.
  };
  uint64_t edition = 0;  // Of the catalogue that said so.
  Timestamp horizon{};
  Timestamp retries_horizon{};  // Rows of Kind::retries that began before this are dropped, live or not.
  std::vector<Pin> pins;
  LongRetention longer;
};

struct StoreStats {
  uint64_t features = 0;      // Live rows of the live map's Kind::features, copies included.
  uint64_t drafted = 0;       // Likewise of workspaces.
  uint64_t rows = 0;          // Live rows of every layer.
  uint64_t old_versions = 0;  // Ended ones of the live map's Kind::features.
  uint64_t live_bytes = 0, history_bytes = 0;
  uint64_t unflushed_bytes = 0;  // Memory that a checkpoint would free.
  uint64_t dead_bytes = 0;       // That a checkpoint to send would carry.
};

// Shared by a host's stores. Holds verified blocks within a byte budget.
class BlockCache;
std::shared_ptr<BlockCache> make_block_cache(Env& env, uint64_t budget_bytes);

// Checks every byte of one of a checkpoint's files. Blocks, and any thread may call it.
Status verify_file(const File& file);

struct StoreContext {
  Env& env;
  FilePool& files;
  std::shared_ptr<BlockCache> cache;
};

class CodedRowsReader;
class HotCells;

class Store {
 public:
  explicit Store(StoreContext context);
  // Reads little or nothing until the store is first used.
  static Result<std::unique_ptr<Store>> restore(StoreContext context, const Checkpoint& checkpoint);
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store();

  // Runs `read`, in which reads leave out whatever only the disk has. False if they did: its findings are
  // then void, and the blocks are on their way. Within another attempt, it is part of that one. It holds
  // nothing, so whoever must get to an end needs a PatientRead.
  [[nodiscard]] bool has_at_hand(FunctionRef<void()> read) const;
  // These read what changes will. Without the first, any change of a restored store may block.
  void open_files() const;
  void rehearse(Layer layer, FeatureId id,
                Timestamp since = kLatest) const;  // Its versions beyond that time.
  void rehearse_split(KeyRange left, KeyRange right) const;
  void rehearse_absorb(BytesView dump) const;
  void rehearse_adopt(std::span<const LayerVersion> versions) const;

  // Both end the id's live version, if there is one, at `at`. Timestamps rise for each id, but not overall.
  void put(Layer layer, Feature feature, Timestamp at);
  void erase(Layer layer, FeatureId id, Timestamp at);
  // erase() for a caller that has a copy of the live version. It needs only the index of ids.
  void end(Layer layer, const Version& live, Timestamp at);
  void rehearse_end(Layer layer, const Version& live) const;  // Reads what end() will.
  // put() for an id that the caller knows has no live version here. Skips the lookup.
  void insert(Layer layer, Feature feature, Timestamp at);
  void insert_next(Layer layer, CodedRowsReader& rows, Timestamp at);  // Likewise, for Kind::features.
  void insert_until(Layer layer, Feature feature, Timestamp at, Timestamp end);
  // Removes every layer of a workspace, and leaves no history.
  void forget(WorkspaceId space);
  void forget(Layer layer);

  [[nodiscard]] std::optional<Version> find(Layer layer, FeatureId id, Timestamp at = kLatest) const;
  // Visits the selected versions of one id, in no set order, until `visit` returns false.
  void versions_of(Layer layer, FeatureId id, const Lifetimes& lifetimes,
                   FunctionRef<bool(const Version&)> visit, Form form = Form::plain) const;
  // Visits, in no set order, the selected versions whose box touches `area`, until `visit` returns false.
  // It may skip one whose box, clipped to `area`, lies wholly below or above `keys` on the curve; `visit`
  // may lower keys.end as it goes, and the walk favours low keys so that this prunes well. It may narrow
  // `lifetimes` too. Either takes effect a few visits later. `visit` may read this store but not change it.
  // In the live map's features, it may also skip those that are not `sought`.
  void scan(Layer layer, const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys,
            FunctionRef<bool(const Version&)> visit, Form form = Form::plain,
            const Ranking* ranking = nullptr, const Sought* sought = nullptr) const;
  // Likewise, about `batch` versions at a time. More are quicker, but put off what a visit narrows.
  void scan_in_batches(Layer layer, const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys,
                       size_t batch, FunctionRef<bool(const VersionBatch&)> visit, Form form,
                       const Ranking* ranking = nullptr, const Sought* sought = nullptr) const;

  // Copies of the live map's much searched areas. See store/cells/hot_cells.h.
  [[nodiscard]] HotCells& cells() const { return *cells_; }

  struct LayerInfo {
    uint64_t rows = 0;   // Live, copies included.
    GridBox bounds;      // Around every version; may be too large.
    Timestamp newest{};  // No version began or ended after this.
    uint64_t old_versions = 0;
  };
  // The layers that hold any version.
  [[nodiscard]] const std::map<Layer, LayerInfo>& layers() const;
  [[nodiscard]] StoreStats stats() const;

  // About how many live rows lie in the area and are no larger than it. Only the branches of files are read,
  // so it leaves out those that are in memory, and those that share a leaf with a larger one.
  [[nodiscard]] uint64_t estimate(Layer layer, const GridBox& area) const;
  // Up to `count` live rows, spread evenly over the store, for choosing where to split.
  void sample(size_t count, FunctionRef<void(Feature)> visit) const;
  // The same in slices, for the boxes of one in `every` of the live map's features. Returns where to go on.
  [[nodiscard]] std::optional<uint64_t> sample_the_map(uint64_t position, uint64_t every,
                                                       FunctionRef<void(const GridBox&)> visit) const;
  // Keeps the versions that reside in `left`, and returns a store of those that reside in `right`. The two
  // share files, so this copies no data and takes milliseconds.
  std::unique_ptr<Store> split(KeyRange left, KeyRange right);
  // For merging a small neighbour: all its versions, and their union with ours (each version once).
  [[nodiscard]] Bytes dump() const;
  void absorb(BytesView dump);
  // Adds versions with their lifetimes, in any order. One that is here already is not added again.
  // With `replaces_retries`, a row of Kind::retries takes the place of a later one with its id.
  void adopt(std::span<const LayerVersion> versions, bool replaces_retries = false);

  // Captures the store as it is at the call, then writes what is only in memory, in the background.
  // Reads and changes go on meanwhile. One at a time; on failure nothing is lost.
  // One to send also rewrites the files that are mostly dead to this store, as they are after a split.
  Future<Result<Checkpoint>> checkpoint(CheckpointPurpose purpose = CheckpointPurpose::routine,
                                        IsAwaited is_awaited = {});

  // Starts a background merge or clean-up if one is worth its cost. Cheap otherwise: called every second
  // or so. `retention` is only called when needed. Damage found in the background throws from a later call.
  void maintain(FunctionRef<Retention()> retention);
  [[nodiscard]] bool awaits_upkeep() const;  // The last call waits for the disk, and the next will go on.
  // True if a new checkpoint would free enough replaced files, or pack a memtable that has stopped
  // growing and is large or much searched.
  [[nodiscard]] bool wants_checkpoint() const;
  // The newest retention that has removed anything. Carried through checkpoints, splits and absorb.
  [[nodiscard]] Timestamp cleaned_horizon() const;
  [[nodiscard]] uint64_t cleaned_edition() const;
  // Likewise, or a newer one by which nothing was worth removing. It is for people to look at.
  [[nodiscard]] Timestamp swept_horizon() const;

 private:
  friend class Indexes;
  friend class PatientRead;
  friend class Surveyor;
  friend class Sweep;
  struct Impl;
  std::shared_ptr<Impl> impl_;  // Background work holds it weakly.
  std::unique_ptr<HotCells> cells_;
};

}  // namespace varde
