#include "map/tile/mvt_writer.h"

#include <array>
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

void MvtWriter::expect(size_t features) {
  constexpr size_t kUsualBytes = 64;
  features_.reserve(features_.size() + kUsualBytes * features);
  values_.reserve(values_.size() + kUsualBytes * features);
  value_numbers_.reserve(2 * features);
}

uint32_t MvtWriter::key_of(BytesView quoted) {
  if (const uint32_t number = key_numbers_.number(quoted, key_count_); number != key_count_) return number;
  pbf_builder<InLayer>(keys_).add_string(InLayer::keys, json::unquote(quoted));
  return key_count_++;
}

uint32_t MvtWriter::value_of(BytesView json) {
  if (const uint32_t number = value_numbers_.number(json, value_count_); number != value_count_)
    return number;
  pbf_builder<InValue> value(scratch_);
  write_value(value, json);
  return add_value();
}

uint32_t MvtWriter::add_value() {
  pbf_builder<InLayer>(values_).add_message(InLayer::values, scratch_);
  scratch_.clear();
  return value_count_++;
}

void MvtWriter::Packed::make_room(size_t numbers) {
  constexpr size_t kLongest = 5;
  if (const size_t needed = size_ + kLongest * numbers; needed > bytes_.size()) bytes_.resize(2 * needed);
}

void MvtWriter::Packed::add(uint32_t number) {
  size_ += protozero::add_varint_to_buffer(&bytes_[size_], number);
}

void MvtWriter::move_by(const Vertex& to) {
  commands_.add(protozero::encode_zigzag32(static_cast<int32_t>(to.x - pen_.x)));
  commands_.add(protozero::encode_zigzag32(static_cast<int32_t>(to.y - pen_.y)));
  pen_ = to;
}

void MvtWriter::draw(Kind kind, std::span<const Vertex> path) {
  commands_.make_room(2 * path.size() + 3);
  if (kind == Kind::point) {
    ++points_;
    return move_by(path.front());
  }
  commands_.add(command(kMoveTo, 1));
  move_by(path.front());
  path = path.subspan(1, path.size() - (kind == Kind::area ? 2 : 1));
  commands_.add(command(kLineTo, path.size()));
  for (const Vertex& vertex : path) move_by(vertex);
  if (kind == Kind::area) commands_.add(command(kClosePath, 1));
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
  tags_.make_room(2 + properties.size() / 2);
  if (!id.empty()) {
    if (!id_key_) id_key_ = key_of(kQuotedIdKey);
    pbf_builder<InValue>(scratch_).add_string(InValue::text, id.data(), id.size());
    tags_.add(*id_key_);
    tags_.add(add_value());
  }
  size_t position = 0;
  for (json::Members members(properties); const std::optional<json::Member> member = members.next();
       ++position) {
    if (position == recent_.size()) recent_.emplace_back();
    if (member->value == "null" || (member->key == kQuotedIdKey && !id.empty())) continue;
    Recent& recent = recent_[position];
    if (recent.key != member->key) recent.number = key_of(recent.key = member->key);
    tags_.add(recent.number);
    tags_.add(value_of(member->value));
  }
  const auto view = [](BytesView bytes) { return protozero::data_view(bytes.data(), bytes.size()); };
  pbf_builder<InFeature> feature(scratch_);
  if (const BytesView tags = tags_.take(); !tags.empty()) feature.add_bytes(InFeature::tags, view(tags));
  feature.add_enum(InFeature::type, static_cast<int32_t>(kind));
  std::array<char, protozero::max_varint_length> start{};
  const size_t size = points_ == 0 ? 0
                                   : protozero::add_varint_to_buffer(
                                         start.data(), command(kMoveTo, std::exchange(points_, 0)));
  feature.add_bytes_vectored(InFeature::geometry, view({start.data(), size}), view(commands_.take()));
  pbf_builder<InLayer>(features_).add_message(InLayer::features, scratch_);
  scratch_.clear();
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
