// What a read asked for. The same predicate answers the search, stands as its region lock and decides
// whether a later change clashes with it.
#pragma once

#include <memory>

#include "map/feature/feature.h"
#include "map/geo/area.h"

namespace varde {

// A place in a search's order, which does not depend on the shard map.
struct Position {
  Key key = 0;
  FeatureId id;
  auto operator<=>(const Position&) const = default;
};

inline Position after(Position last) {
  if (++last.id.tag == 0) ++last.id.home;
  return last;
}

// How a filter's text is to be read. Receipts and workspaces of release 0.1.0 hold filters without one. Those
// keep their meaning: stored coordinates, no escapes, letter-by-letter case, no comparison across types.
struct FilterFrame {
  Frame coordinates;
  std::vector<Box> covers;  // Of its places, in order, so that all nodes agree. Missing ones are computed.
  // As QGIS compiles an expression: a word is a keyword only in capitals, and CASEI goes letter by letter.
  bool from_qgis = false;
  std::optional<GridBox>
      area;  // Compiling sets it and the covers, so that nobody need parse the text for them.
  bool operator==(const FilterFrame&) const = default;
};

// A box as a request gave it.
struct FramedBox {
  Box box;
  Frame frame;
  bool operator==(const FramedBox&) const = default;
};

// Of a search by distance. A feature without a geometry has none, and does not match.
struct Nearness {
  double longitude = 0, latitude = 0;
  uint32_t storage = kWgs84;       // The collection's CRS.
  std::optional<Position> before;  // Only the features below this rank: see nearness.h.
  bool operator==(const Nearness&) const = default;
};

struct Query {
  CollectionId collection = 0;
  std::optional<FeatureId> id;                     // One feature. Excludes bbox, filter and before.
  std::optional<Box> bbox;                         // With min_x > max_x it wraps, as at the antimeridian.
  std::string filter;                              // CQL2 text.
  std::optional<std::vector<std::string>> fields;  // The properties read; all of them if absent.
  std::optional<Position> before;                  // Only the part of the answer below this position.
  std::optional<FilterFrame> filter_frame;
  // One that is no box in stored coordinates. `bbox` is then its cover.
  std::optional<FramedBox> foreign_bbox;
  std::optional<Box> second_bbox;  // A match touches this too, perhaps elsewhere.
  std::optional<Nearness> near;    // It does not narrow the area, so `before` comes with a bbox around it.
  bool ids_only = false;           // Only which features match was read, as by a count.
  // A match touches this too, which is a workspace's tracked area. It may be in any projection, if the
  // collection is in WGS 84 or Web Mercator.
  std::optional<FramedBox> tracked_area;
  // Of one in a projection: Chart::around() it, by the PROJ of the node that opened the workspace.
  std::optional<Box> around_tracked_area;
  static constexpr std::tuple kAdded{Added{2, &Query::filter_frame}, Added{3, &Query::tracked_area},
                                     Added{4, &Query::around_tracked_area}};
  bool operator==(const Query&) const = default;
};

// One feature of an answer.
struct Seen {
  FeatureId id;
  uint64_t fingerprint = 0;
  Bytes client_id;
};

inline constexpr size_t kRosterFeatures = 32;  // A receipt lists an answer of up to this many.

struct FieldSet;
class Filter;
class Ruler;
struct Version;
struct VersionBatch;

inline constexpr Duration kCompilingAByte = 100ns;

// Cheap to copy, and cheap to make when there is no filter. Any thread may use it.
class Predicate {
 public:
  static Result<Predicate> compile(Query query);
  static Duration cost_to_compile(const Query& query);
  // The part of a query that is costly to compile, and a predicate of such a part completed with the rest.
  static Query text_of(const Query& query);
  [[nodiscard]] Result<Predicate> with(Query query) const;
  // area() of a query that compiles. It parses the filter only if nothing else gives the area.
  static GridBox area_of(const Query& query);

  [[nodiscard]] const Query& query() const { return query_; }
  // The cover of every match touches this: the bbox, or else the envelope of a spatial condition that
  // the filter requires, or else kEverywhere. For a read by id it is only the point of the id's home.
  [[nodiscard]] const GridBox& area() const { return area_; }
  // Of a stub, this and affected_by() say whether it may be so.
  [[nodiscard]] bool matches(Feature feature) const;
  // Appends those that match, of versions that were found in area(). Requires is_plain().
  void add_matches(const VersionBatch& found, std::vector<Version>& matching) const;
  [[nodiscard]] Duration cost() const;  // Of finding a feature of ordinary size, and of matches().
  [[nodiscard]] Duration cost(Feature feature) const;
  [[nodiscard]] size_t bytes() const;  // Of memory, roughly.
  [[nodiscard]] const Filter* filter() const { return filter_.get(); }
  [[nodiscard]] const Ruler* ruler() const { return ruler_.get(); }  // If the query has `near`.
  // Whether a feature matches for certain by its box alone, which a stub has too.
  [[nodiscard]] bool box_decides(Feature feature) const;
  // Every row that its area finds is cheap to test, and nearly all match, so a page's limit bounds its work.
  [[nodiscard]] bool is_plain() const {
    return !filter_ && !query_.fields && !foreign_bbox_ && !ruler_ && !query_.tracked_area;
  }
  // Of a match: first_key_in(area()) and its id.
  [[nodiscard]] Position position(Feature feature) const;
  // Of rows that match (see for_each_row): the same rows, by position.
  [[nodiscard]] Bytes in_order(BytesView rows) const;
  // Of a match: a hash of what was read, which is the id, the geometry, the fields and the filtered fields.
  // Summed over an answer, it is the answer's digest. `hash` is hash64() of the feature, or 0 if unknown.
  [[nodiscard]] uint64_t fingerprint(Feature feature, uint64_t hash = 0) const;
  [[nodiscard]] uint64_t digest(std::span<const Version> matching) const;
  [[nodiscard]] Seen seen(Feature feature, uint64_t hash = 0) const {
    return {feature.id(), fingerprint(feature, hash), Bytes(feature.client_id())};
  }
  [[nodiscard]] Bytes what_is_read(Feature feature) const;  // It, without the fields that were not.
  // Whether a change to these may show in an answer that has the feature, or may decide whether it does.
  [[nodiscard]] bool reads_any(const FieldSet& changed) const;
  // Whether replacing `before` with `after` changes the answer. An absent image is a missing feature.
  [[nodiscard]] bool affected_by(std::optional<Feature> before, std::optional<Feature> after) const;

 private:
  friend class QuerySet;
  Predicate() = default;
  void drop_filter() { filter_.reset(); }  // Of its tests, only fingerprint() still works.
  Status complete(Query query);
  [[nodiscard]] bool asks_only_for_its_box() const;
  [[nodiscard]] bool is_in_tracked_area(Feature feature) const;
  [[nodiscard]] bool is_near_enough(Feature feature) const;

  Query query_;
  GridBox area_;
  std::shared_ptr<const Filter> filter_;
  std::shared_ptr<const Area> foreign_bbox_, tracked_area_;
  bool knows_tracked_edges_ = true;  // This node converts them as the one that opened the workspace did.
  std::shared_ptr<const Ruler> ruler_;
  std::shared_ptr<const std::vector<std::string>> fields_read_;  // The query's and the filter's, sorted.
};

}  // namespace varde
