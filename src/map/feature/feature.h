// The encoding of a feature in logs, commits and version 1 of binary replies. It does not depend on what
// surrounds it. Leaves hold it with coded properties: see dictionary.h.
// Equal features have equal bytes. docs/reference/encoding.md has the layout.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "base/function_ref.h"
#include "map/geo/geometry.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr size_t kMaxFeatureBytes = 16 << 20;
inline constexpr size_t kMaxClientIdBytes = 512;

// The shard that owns `home` always holds the feature, so an id finds it in one step. A server-made
// id's home is where the feature was born; a client-chosen id hashes to a home off the map.
struct FeatureId {
  Key home = 0;
  uint64_t tag = 0;
  auto operator<=>(const FeatureId&) const = default;
};

struct FeatureIdHash {
  size_t operator()(const FeatureId& id) const { return id.home * 0x9e3779b97f4a7c15 + id.tag; }
};

// A view of valid encoded bytes. They start with the FeatureId (16 bytes) and the GridBox (16 bytes).
// Whatever follows the header, nothing is read out of bounds: a geometry that does not decode counts as null,
// so a reply calls check_geometry() first.
class Feature {
 public:
  explicit Feature(BytesView bytes) : bytes_(bytes) {}
  // Checks bytes from outside completely, down to the box, the cover and the properties' JSON.
  static Result<Feature> validate(BytesView bytes);

  [[nodiscard]] BytesView bytes() const { return bytes_; }
  [[nodiscard]] FeatureId id() const { return load_fixed<FeatureId>(bytes_.data()); }
  // Around the geometry. Without one (or with an empty one), the point of the id's home.
  [[nodiscard]] GridBox box() const { return load_fixed<GridBox>(bytes_.data() + sizeof(FeatureId)); }

  [[nodiscard]] bool has_geometry() const;     // False for a null or empty one.
  [[nodiscard]] BytesView client_id() const;   // As JSON: a string or an integer. Empty if there is none.
  [[nodiscard]] BytesView properties() const;  // Minified JSON: an object, or null.
  [[nodiscard]] Key birthplace() const;        // The key of the first vertex. Requires has_geometry().
  [[nodiscard]] Geometry geometry() const;     // Decoded, bit for bit as it was given.
  [[nodiscard]] bool intersects(const Box& box) const;                         // Exact, as GEOS decides it.
  [[nodiscard]] bool intersects(const Box& exact, const GridBox& grid) const;  // Given to_grid(exact).

  // Visits boxes that together contain the geometry: just box() for a small feature, and a tighter set
  // for a large one, so that a long river is not stored in every cell of its bounding box.
  void cover(FunctionRef<void(const GridBox&)> visit) const;
  // Whether the shard with these keys holds a copy: they include its home or touch its cover.
  [[nodiscard]] bool resides_in(KeyRange keys) const;
  // The smallest key in both the cover and `area`. A search of `area` takes the feature from the shard
  // that owns this key and from no other, and pages in this order.
  [[nodiscard]] std::optional<Key> first_key_in(const GridBox& area) const;

  [[nodiscard]] bool is_stub() const;
  [[nodiscard]] BytesView payload() const;  // Of a note.

 private:
  BytesView bytes_;
};

// A feature with a zero FeatureId. `properties` is a JSON object or null, and `client_id` a JSON string,
// a JSON integer or empty.
Result<Bytes> make_feature(const Geometry& geometry, std::string_view properties,
                           std::string_view client_id = {});

// The same feature in another shape.
Result<Bytes> with_geometry(Feature feature, const Geometry& geometry);
// Likewise for a reply, where coordinates with more digits may take it past the limit on size.
Result<Bytes> shown_with_geometry(Feature feature, const Geometry& geometry);

// A row of Varde's own bookkeeping, stored and sharded like a feature that fills `box`.
Bytes make_note(FeatureId id, const GridBox& box, BytesView payload);
bool is_note(BytesView bytes);  // For bytes from outside. It cannot judge the payload.

// What a shard other than its home keeps of a feature larger than `copy_bytes`: its ids, box and cover, and
// a hash that tells its versions apart. Nothing if the feature is to be copied whole.
std::optional<Bytes> stub_for(Feature feature, size_t copy_bytes);

// The same feature under another identity.
Bytes with_id(Feature feature, FeatureId id, BytesView client_id);

// The id of a client-chosen name. 7 and "7" are the same name, since a URL cannot tell them apart.
FeatureId id_for_name(std::string_view name);
std::string name_of_client_id(BytesView client_id);  // The JSON string unescaped, or the integer's digits.
std::string format_id(FeatureId id);                 // A server-made id: opaque and URL-safe.
std::optional<FeatureId> parse_id(std::string_view text);
inline constexpr size_t kIdChars = 22;
void write_id(char* out, FeatureId id);  // The characters of format_id().

// Features with their versions, back to back: a 4-byte size, an 8-byte Timestamp, the feature.
inline constexpr size_t kRowHeaderBytes = sizeof(uint32_t) + sizeof(Timestamp);

// Returns the row's end.
inline char* write_row(char* out, Feature feature, Timestamp version) {
  const auto size = static_cast<uint32_t>(feature.bytes().size());
  std::memcpy(out, &size, sizeof size);
  std::memcpy(out + sizeof size, &version, sizeof version);
  std::memcpy(out + kRowHeaderBytes, feature.bytes().data(), size);
  return out + kRowHeaderBytes + size;
}

inline void append_row(Bytes& rows, Feature feature, Timestamp version) {
  const size_t start = rows.size();
  rows.resize(start + kRowHeaderBytes + feature.bytes().size());
  write_row(&rows[start], feature, version);
}

// Removes the first of some valid rows.
inline std::pair<Feature, Timestamp> take_row(BytesView& rows) {
  const auto size = load_fixed<uint32_t>(rows.data());
  const BytesView row = rows.substr(0, kRowHeaderBytes + size);
  rows.remove_prefix(row.size());
  return {Feature(row.substr(kRowHeaderBytes)), load_fixed<Timestamp>(row.data() + sizeof size)};
}

template <class Visit>
void for_each_row(BytesView rows, Visit visit) {
  while (!rows.empty()) std::apply(visit, take_row(rows));
}

}  // namespace varde
