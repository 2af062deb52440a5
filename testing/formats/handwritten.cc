#include "formats/handwritten.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "catalog/state/piece_file.h"
#include "coordinator/commit/retries.h"
#include "coordinator/tokens.h"
#include "map/feature/compact_rows.h"
#include "map/feature/geojson.h"
#include "simenv/disk.h"
#include "store/files/id_filter.h"
#include "store/files/segment_writer.h"

namespace varde {
namespace {

constexpr FeatureId kId{0x1a2b'3c4d'5e6f'7081, 0x92a3'b4c5'd6e7'f809};
constexpr Timestamp kTime{0x1898'7654'3210'fedc};

Bytes feature_with(std::string_view geometry) {
  const Bytes feature = *parse_feature(
      fmt::format(R"({{"type":"Feature","properties":{{"name":"Å","n":1.5}},"geometry":{}}})", geometry));
  return with_id(Feature(feature), kId, "7");
}

void list_features(codec::Listing& listing) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 9> kGeometries{{
      {"no geometry", "null"},
      {"a point", R"({"type":"Point","coordinates":[9.5,47.125]})"},
      {"a height", R"({"type":"Point","coordinates":[-9.123456789012345,47.1,450.5]})"},
      {"points", R"({"type":"MultiPoint","coordinates":[[1,2],[3.25,4]]})"},
      {"a line", R"({"type":"LineString","coordinates":[[9.5000001,47.1],[9.5000020,47.1000003]]})"},
      {"lines", R"({"type":"MultiLineString","coordinates":[[[0,0],[30,20]],[[30,20],[60,-40]]]})"},
      {"a polygon",
       R"({"type":"Polygon","coordinates":[[[0,0],[9,0],[0,9],[0,0]],[[1,1],[1,2],[2,1],[1,1]]]})"},
      {"polygons", R"({"type":"MultiPolygon","coordinates":[[[[0,0],[1,0],[0,1],[0,0]]]]})"},
      {"a collection",
       R"({"type":"GeometryCollection","geometries":[{"type":"Point","coordinates":[1,2]}]})"},
  }};
  for (const auto& [name, geometry] : kGeometries)
    listing.add_bytes(fmt::format("a feature with {}", name), feature_with(geometry));

  std::vector<std::string> vertices;
  for (int i = 0; i < 200; ++i) vertices.push_back(fmt::format("[{}.5,{}]", i / 2, i % 7 + i / 3));
  const Bytes river =
      feature_with(fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(vertices, ",")));
  listing.add_bytes("a feature with a long line", river);
  listing.add_bytes("a stub", stub_for(Feature(river), 0).value_or(""));
  Bytes rows;
  append_row(rows, Feature(feature_with("null")), kTime);
  listing.add_bytes("a row of a page", rows);
  if (listing.as_of() < 2) return;
  const Bytes point = feature_with(kGeometries[1].second);
  const Bytes at_home = with_id(Feature(point), {Feature(point).birthplace(), kId.tag}, "");
  for (int i = 0; i < 4; ++i) append_row(rows, Feature(at_home), kTime);
  listing.add_bytes("compact rows of a page", compact_rows(rows));
}

Bytes contents(const File& file) {
  Bytes bytes(file.size(), 0);
  VARDE_CHECK(file.read(0, bytes.data(), bytes.size()));
  return bytes;
}

// Its one row does not compress, so the bytes do not depend on the version of LZ4.
Bytes segment_file(bool history) {
  sim::SimDisk disk(0);
  const std::shared_ptr<File> file = *disk.create("segment");
  storage::SegmentWriter writer(*file, history, 1);
  const Bytes note = make_note(kId, {0x0123'4567, 0x1357'9bdf, 0x2468'ace0, 0x7531'8642}, "payload");
  writer.add({3, Layer::Kind::edits, 5},
             {Feature(note), kTime, history ? Timestamp{0x19aa'bbcc'ddee'ff00} : kForever});
  VARDE_CHECK(writer.finish());
  return contents(*file);
}

Bytes id_filter() {
  const storage::IdKey key = storage::IdKey::of(kId);
  return storage::make_id_filter(std::array{storage::IdEntry{key.home, key.tag_hash, 0}}).front();
}

Bytes piece_file() {
  sim::SimDisk disk(0);
  const std::shared_ptr<File> file = *disk.create("pieces");
  VARDE_CHECK(
      catalog::write_pieces(*file, catalog::Pieces{BytesView("outline"), {}, BytesView("description")}));
  return contents(*file);
}

}  // namespace

void list_handwritten(codec::Listing& listing) {
  list_features(listing);
  listing.add_bytes("a file of live versions", segment_file(false));
  listing.add_bytes("a file of history", segment_file(true));
  if (listing.as_of() >= 2) listing.add_bytes("a file of the catalogue", piece_file());
  if (listing.as_of() >= storage::kFiltersFormat) listing.add_bytes("a filter of ids", id_filter());
  listing.add_bytes("a retry record",
                    make_retry_record("request", std::nullopt, "result").after.value_or(""));
  listing.add_bytes("a signed token", sign_bytes("secret", 'r', "payload"));
  listing.add_bytes("a session token", sign_session("secret", kTime));
  listing.add_bytes("a session token of a cluster that has grown",
                    sign_session("secret", kTime, Signer::grown));
  listing.add_bytes("an id as text", format_id(kId));
  listing.add_bytes("the id of a name", codec::bytes_of(id_for_name("name")));
  listing.add_bytes("the key of a point", codec::bytes_of(key_of({to_grid(9.5), to_grid(-4.7e6)})));
  listing.add_bytes("crc32c", codec::bytes_of(crc32c("text")));
  listing.add_bytes("hash64", codec::bytes_of(hash64("a text of more than sixteen bytes", 1)));
  listing.add_bytes("hash128", codec::bytes_of(hash128("text")));
}

}  // namespace varde
