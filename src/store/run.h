// A run is a numbered set of versions that are all live or all ended: a memtable or a segment file. Its
// rows never change. A store removes one by adding it to its own bitmap of the run's dead rows, so stores
// and background jobs can share a run without locks.
#pragma once

#include "store/bitmap.h"
#include "store/bounds.h"

namespace varde::storage {

class RunIndex;
class Search;

// Enough to plan merges and to skip searches without reading the run. Counts dead rows too.
struct RunSummary {
  bool history = false;
  uint32_t rows = 0;
  uint64_t bytes = 0;  // Of memory, or of the file.
  Bounds bounds;
  Timestamp oldest_retry = kForever;  // The first begin in a layer of Kind::retries.

  void add(const Layer& layer, const Bounds& added) {
    bounds.add(added);
    if (layer.kind == Layer::Kind::retries) oldest_retry = std::min(oldest_retry, added.first_begin);
  }
};

struct Row {
  RowNumber number;
  Version version;
  uint32_t plain_bytes = 0;  // Of a coded version, which only a memtable's cursor gives.
};

// As much of a row as decides whether clean-up keeps it.
struct Outline {
  RowNumber row = 0;
  Layer::Kind kind{};
  Key home = 0;
  GridBox box;
  Timestamp begin{}, end{};

  static Outline of(const Layer& layer, const Row& row) {
    const Version& version = row.version;
    return {row.number,    layer.kind, version.feature.id().home, version.feature.box(),
            version.begin, version.end};
  }
};
inline constexpr uint32_t kOutlinesPerRun = 64;

// One side of a split, and the rows found so far to reside there.
struct Side {
  KeyRange keys;
  Bitmap residents;
  bool is_a_rehearsal = false;  // Then it need only read the blocks.

  enum class Overlap : uint8_t { none, partial, whole };
  [[nodiscard]] Overlap overlap(const GridBox& box) const {
    const Key first = first_key(box);
    const Key last = last_key(box);
    if (last < keys.begin || first >= keys.end) return Overlap::none;
    if (keys.begin <= first && last < keys.end) return Overlap::whole;
    return touches(box, keys) ? Overlap::partial : Overlap::none;
  }
};

// Reads one layer's rows by rising packing_key(), on any thread. A row is valid until the next call.
class Cursor {
 public:
  virtual ~Cursor() = default;
  virtual std::optional<Row> next() = 0;
};

// The order of rows in a segment: their centres along the Hilbert curve.
uint64_t packing_key(const GridBox& box);

// Only summary(), layers() and cursor() may be called off the host's thread, and only after a call of
// layers() or has() on it. Every call that is given `dead` leaves those rows out.
class Run {
 public:
  virtual ~Run() = default;

  [[nodiscard]] const RunSummary& summary() const { return summary_; }
  [[nodiscard]] virtual bool on_disk() const = 0;
  // See merge/retry_runs.h. False for history, for a memtable, and until a file has been opened.
  [[nodiscard]] bool has_only_retries() const { return has_only_retries_; }

  struct LayerPart {
    Layer layer;
    Bounds bounds;
    uint32_t rows = 0;
  };
  [[nodiscard]] virtual std::vector<LayerPart> layers(const Bitmap& dead) const = 0;
  [[nodiscard]] virtual bool has(const Layer& layer) const = 0;  // Dead rows count.
  [[nodiscard]] virtual std::unique_ptr<Cursor> cursor(const Layer& layer, const Bitmap& dead) const = 0;

  // False if the visitor stopped it.
  virtual bool scan(const Layer& layer, Search& search, const Bitmap& dead) const = 0;
  [[nodiscard]] virtual std::optional<Row> find(const Layer& layer, FeatureId id, Timestamp at,
                                                const Bitmap& dead) const = 0;
  // False if the visitor stopped it.
  virtual bool versions_of(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, Form form,
                           const Bitmap& dead, FunctionRef<bool(const Version&)> visit) const = 0;
  // Visits the rows that may have this id, by the index alone.
  virtual void suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
                       FunctionRef<void(RowNumber)> visit) const = 0;
  [[nodiscard]] virtual std::optional<Version> try_read(RowNumber row) const = 0;  // None only after a miss.
  // About kOutlinesPerRun rows, spread evenly, unless the run has no row that can expire.
  [[nodiscard]] virtual std::vector<std::pair<Layer, Outline>> outlines() const = 0;

  virtual void add_rows_of(const Layer& layer, Bitmap& rows) const = 0;
  virtual void find_residents(std::span<Side> sides, const Bitmap& dead) const = 0;

  mutable uint64_t visits = 0;   // Of its nodes, by searches of the live map.
  mutable uint64_t uncoded = 0;  // Rows of format 1 that a search has wanted coded, each as dear as a visit.

 protected:
  mutable bool has_only_retries_ = false;
  mutable RunSummary summary_;  // Searches add to a memtable's bytes.
};

// A run as one store sees it.
struct Part {
  std::shared_ptr<const Run> run;
  Bitmap dead;
  std::vector<std::shared_ptr<RunIndex>> indexes;  // See store/index/indexes.h.

  [[nodiscard]] uint32_t rows() const { return run->summary().rows - dead.count(); }
  [[nodiscard]] bool mostly_dead() const { return dead.count() > rows(); }
  // Its share of the run's bytes, as if all rows were of one size.
  [[nodiscard]] uint64_t bytes() const { return run->summary().bytes * rows() / run->summary().rows; }
};

}  // namespace varde::storage
