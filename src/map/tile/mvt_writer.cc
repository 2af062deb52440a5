#include "map/tile/mvt_writer.h"

#include <array>
#include <protozero/pbf_builder.hpp>

#include "base/codec.h"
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
constexpr uint32_t kNewValuesOfAKey = 128;  // After so many in a row, none is expected to come again.
constexpr BytesView kQuotedIdKey = R"("@id")";

template <class Field>
constexpr uint32_t head_of(Field field, protozero::pbf_wire_type type) {
  return static_cast<uint32_t>(field) << 3 | static_cast<uint32_t>(type);
}

size_t size_of_field(size_t bytes) { return 1 + varint_size(bytes) + bytes; }

}  // namespace

// Loads that overlap take in every byte of a short text.
uint32_t Numbering::number(BytesView text, uint32_t next) {
  const uint64_t size = text.size();
  if (size > 0 && size < sizeof(Short)) {
    const char *first = text.data(), *end = first + size;
    const auto byte = [&](size_t at) { return uint64_t{static_cast<uint8_t>(text[at])}; };
    const Short whole =
        size >= 8   ? Short{load_fixed<uint64_t>(first), (load_fixed<uint64_t>(end - 8) & ~0xffULL) | size}
        : size >= 4 ? Short{uint64_t{load_fixed<uint32_t>(first)} << 32 | load_fixed<uint32_t>(end - 4), size}
                    : Short{byte(0) << 16 | byte(size / 2) << 8 | byte(size - 1), size};
    return short_.try_emplace(whole, next).first->second;
  }
  const auto [place, is_new] =
      long_.try_emplace(hash64(text), Known{uint32_t(texts_.size()), uint32_t(size), next});
  if (is_new) texts_ += text;
  const Known& known = place->second;
  return is_new || BytesView(texts_).substr(known.begin, known.size) == text ? known.number : next;
}

void MvtWriter::Buffer::make_room(size_t numbers, size_t bytes) {
  const size_t needed = size_ + protozero::max_varint_length * numbers + bytes;
  if (needed <= room_) [[likely]]
    return;
  room_ = std::max({needed, 2 * room_, size_t{1024}});
  const auto old = std::exchange(bytes_, std::make_unique_for_overwrite<char[]>(room_));
  std::copy_n(old.get(), size_, bytes_.get());
}

void MvtWriter::Buffer::add(uint64_t number) {
  size_ += protozero::add_varint_to_buffer(&bytes_[size_], number);
}

void MvtWriter::Buffer::add(BytesView bytes) { size_ = write_bytes(&bytes_[size_], bytes) - bytes_.get(); }

template <class Field>
void MvtWriter::Buffer::begin(Field field, size_t bytes) {
  make_room(2, bytes);
  add(head_of(field, protozero::pbf_wire_type::length_delimited));
  add(bytes);
}

void MvtWriter::expect(size_t features) {
  constexpr size_t kUsualBytes = 64, kCommonValues = 64;
  features_.make_room(0, kUsualBytes * features);
  values_.make_room(0, kUsualBytes * features);
  value_numbers_.reserve(kCommonValues + std::min<size_t>(3 * features, 512));
}

uint32_t MvtWriter::key_of(BytesView quoted) {
  if (const uint32_t number = key_numbers_.number(quoted, key_count_); number != key_count_) return number;
  const std::string key = json::unquote(quoted);
  keys_.begin(InLayer::keys, key.size());
  keys_.add(key);
  return key_count_++;
}

uint32_t MvtWriter::value_of(BytesView json) {
  const uint32_t number = value_numbers_.number(json, value_count_);
  return number != value_count_ ? number : add_value(json);
}

uint32_t MvtWriter::add_text(BytesView text) {
  values_.begin(InLayer::values, size_of_field(text.size()));
  values_.begin(InValue::text, text.size());
  values_.add(text);
  return value_count_++;
}

uint32_t MvtWriter::add_value(BytesView json) {
  if (json.front() == '"') {
    const bool is_plain = json.find('\\') == BytesView::npos;
    return is_plain ? add_text(json.substr(1, json.size() - 2)) : add_text(json::unquote(json));
  }
  const auto add_varint = [&](InValue field, uint64_t number) {
    values_.begin(InLayer::values, 1 + varint_size(number));
    values_.add(head_of(field, protozero::pbf_wire_type::varint));
    values_.add(number);
    return value_count_++;
  };
  if (const auto integer = parse_number<int64_t>(json))
    return add_varint(InValue::integer, protozero::encode_zigzag64(*integer));
  if (json == "true" || json == "false") return add_varint(InValue::boolean, json == "true" ? 1 : 0);
  if (const auto natural = parse_number<uint64_t>(json)) return add_varint(InValue::natural, *natural);
  const auto real = parse_number<double>(json);
  if (!real) return add_text(json);
  values_.begin(InLayer::values, 1 + sizeof(double));
  values_.add(head_of(InValue::real, protozero::pbf_wire_type::fixed64));
  values_.add({reinterpret_cast<const char*>(&*real), sizeof(double)});
  return value_count_++;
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
        reversed_.assign(path.rbegin(), path.rend());
        draw(kind, reversed_);
      } else {
        draw(kind, path);
      }
    }
  }
  add_drawn(kind, properties, id);
}

void MvtWriter::add_tags(BytesView properties, std::string_view id) {
  tags_.make_room(2, properties.size() * 5 / 2);
  if (!id.empty()) {
    if (!id_key_) id_key_ = key_of(kQuotedIdKey);
    tags_.add(*id_key_);
    tags_.add(add_text(id));
  }
  json::Members members(properties);
  for (size_t position = 0;; ++position) {
    BytesView value = position < recent_.size() ? members.value_after(recent_[position].key) : BytesView();
    if (value.empty()) {
      const std::optional<json::Member> member = members.next();
      if (!member) return;
      value = member->value;
      if (position == recent_.size()) recent_.emplace_back();
      recent_[position] = {Bytes(member->key.begin(), value.begin())};
    }
    Recent& recent = recent_[position];
    const BytesView key(recent.key.data(), recent.key.size() - 1);
    if (value == "null" || (key == kQuotedIdKey && !id.empty())) continue;
    if (!recent.number) recent.number = key_of(key);
    tags_.add(*recent.number);
    const uint32_t next = value_count_;
    const uint32_t number = recent.new_values < kNewValuesOfAKey ? value_of(value) : add_value(value);
    recent.new_values = number == next ? recent.new_values + 1 : 0;
    tags_.add(number);
  }
}

void MvtWriter::add_drawn(Kind kind, BytesView properties, std::string_view id) {
  add_tags(properties, id);
  const BytesView tags = tags_.take(), commands = commands_.take();
  const uint32_t start = command(kMoveTo, points_);
  const size_t geometry = (points_ > 0 ? varint_size(start) : 0) + commands.size();
  features_.begin(InLayer::features,
                  (tags.empty() ? 0 : size_of_field(tags.size())) + 2 + size_of_field(geometry));
  if (!tags.empty()) {
    features_.begin(InFeature::tags, tags.size());
    features_.add(tags);
  }
  features_.add(head_of(InFeature::type, protozero::pbf_wire_type::varint));
  features_.add(static_cast<uint8_t>(kind));
  features_.begin(InFeature::geometry, geometry);
  if (std::exchange(points_, 0) > 0) features_.add(start);
  features_.add(commands);
  pen_ = {};
}

Bytes MvtWriter::finish(std::string_view layer) const {
  if (features_.size() == 0) return {};
  const auto view = [](const Buffer& fields) {
    return protozero::data_view(fields.all().data(), fields.size());
  };
  Bytes head, tile;
  pbf_builder<InLayer> fields(head);
  fields.add_uint32(InLayer::version, 2);
  fields.add_string(InLayer::name, layer.data(), layer.size());
  fields.add_uint32(InLayer::extent, kExtent);
  pbf_builder<InTile>(tile).add_bytes_vectored(InTile::layers, head, view(keys_), view(values_),
                                               view(features_));
  return tile;
}

}  // namespace varde::tile
