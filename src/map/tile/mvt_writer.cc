#include "map/tile/mvt_writer.h"

#include <protozero/pbf_builder.hpp>

#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/tile/tile_id.h"

namespace varde::tile {
namespace {

using protozero::pbf_builder;

// The fields of vector_tile.proto.
enum class InTile : protozero::pbf_tag_type { layers = 3 };  // NOLINT(performance-enum-size)
enum class InLayer : protozero::pbf_tag_type {
  name = 1,
  features,
  keys,
  values,
  extent,
  version = 15
};  // NOLINT(performance-enum-size)
enum class InFeature : protozero::pbf_tag_type { tags = 2, type, geometry };  // NOLINT(performance-enum-size)
enum class InValue : protozero::pbf_tag_type {
  text = 1,
  real = 3,
  natural = 5,
  integer,
  boolean
};  // NOLINT(performance-enum-size)

constexpr uint32_t kMoveTo = 1, kLineTo = 2, kClosePath = 7;
constexpr uint32_t command(uint32_t id, size_t count) { return id | count << 3; }
constexpr BytesView kQuotedIdKey = R"("@id")";

void write_value(pbf_builder<InValue>& value, BytesView json) {
  if (json.front() == '"') {
    if (json.find('\\') == BytesView::npos)
      return value.add_string(InValue::text, json.data() + 1, json.size() - 2);
    return value.add_string(InValue::text, json::unquote(json));
  }
  if (json == "true" || json == "false") return value.add_bool(InValue::boolean, json == "true");
  if (const auto integer = parse_number<int64_t>(json)) return value.add_sint64(InValue::integer, *integer);
  if (const auto natural = parse_number<uint64_t>(json)) return value.add_uint64(InValue::natural, *natural);
  if (const auto real = parse_number<double>(json)) return value.add_double(InValue::real, *real);
  value.add_string(InValue::text, json.data(), json.size());
}

}  // namespace

uint32_t MvtWriter::key_of(BytesView quoted) {
  const auto [number, is_new] = key_numbers_.number(quoted);
  if (is_new) pbf_builder<InLayer>(keys_).add_string(InLayer::keys, json::unquote(quoted));
  return number;
}

uint32_t MvtWriter::value_of(BytesView json) {
  const auto [number, is_new] = value_numbers_.number(json);
  if (!is_new) return value_places_[number];
  pbf_builder<InLayer> layer(values_);
  pbf_builder<InValue> value(layer, InLayer::values);
  write_value(value, json);
  return value_places_.emplace_back(value_count_++);
}

void MvtWriter::move_by(const Vertex& to) {
  commands_.push_back(protozero::encode_zigzag32(static_cast<int32_t>(to.x - pen_.x)));
  commands_.push_back(protozero::encode_zigzag32(static_cast<int32_t>(to.y - pen_.y)));
  pen_ = to;
}

void MvtWriter::draw(Kind kind, std::span<const Vertex> path) {
  // All the points of a feature share one command.
  if (kind != Kind::point || commands_.empty()) {
    commands_.push_back(command(kMoveTo, 1));
  } else {
    commands_.front() += command(0, 1);
  }
  move_by(path.front());
  if (kind == Kind::point) return;
  path = path.subspan(1, path.size() - (kind == Kind::area ? 2 : 1));
  commands_.push_back(command(kLineTo, path.size()));
  for (const Vertex& vertex : path) move_by(vertex);
  if (kind == Kind::area) commands_.push_back(command(kClosePath, 1));
}

void MvtWriter::add(const Figure& figure, BytesView properties, std::string_view id) {
  const Kind kind = figure.kind();
  for (const Geometry& part : figure.parts) {
    for (const Path& path : part.paths) {
      const bool is_shell = &path == part.paths.data();
      if (kind == Kind::area && (twice_the_area(path) > 0) != is_shell) {
        draw(kind, Path(path.rbegin(), path.rend()));
      } else {
        draw(kind, path);
      }
    }
  }
  add_drawn(kind, properties, id);
}

void MvtWriter::add_drawn(Kind kind, BytesView properties, std::string_view id) {
  tags_.clear();
  if (!id.empty()) {
    tags_ = {key_of(kQuotedIdKey), value_count_++};
    pbf_builder<InLayer> layer(values_);
    pbf_builder<InValue>(layer, InLayer::values).add_string(InValue::text, id.data(), id.size());
  }
  for (json::Members members(properties); const std::optional<json::Member> member = members.next();) {
    if (member->value == "null" || (member->key == kQuotedIdKey && !id.empty())) continue;
    tags_.push_back(key_of(member->key));
    tags_.push_back(value_of(member->value));
  }
  pbf_builder<InLayer> layer(features_);
  pbf_builder<InFeature> feature(layer, InLayer::features);
  feature.add_packed_uint32(InFeature::tags, tags_.begin(), tags_.end());
  feature.add_enum(InFeature::type, static_cast<int32_t>(kind));
  feature.add_packed_uint32(InFeature::geometry, commands_.begin(), commands_.end());
  commands_.clear();
  pen_ = {};
}

Bytes MvtWriter::finish(std::string_view layer) const {
  if (features_.empty()) return {};
  Bytes head, tile;
  pbf_builder<InLayer> fields(head);
  fields.add_uint32(InLayer::version, 2);
  fields.add_string(InLayer::name, layer.data(), layer.size());
  fields.add_uint32(InLayer::extent, kExtent);
  pbf_builder<InTile>(tile).add_bytes_vectored(InTile::layers, head, keys_, values_, features_);
  return tile;
}

}  // namespace varde::tile
