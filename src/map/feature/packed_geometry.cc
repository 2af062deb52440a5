#include "map/feature/packed_geometry.h"

#include <cmath>
#include <span>

#include "map/feature/layout.h"
#include "map/feature/lone_path.h"
#include "map/geo/exact.h"

namespace varde::packed {
namespace {

// The integer that to_double() turns back into exactly this coordinate.
std::optional<int64_t> to_integer(double coordinate, Scale decimals) {
  const double scaled = coordinate * static_cast<double>(kPowersOfTen[decimals]);
  if (!(std::abs(scaled) < 0x1p51)) return std::nullopt;
  const auto number = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
  if (std::bit_cast<uint64_t>(to_double(number, decimals)) != std::bit_cast<uint64_t>(coordinate)) {
    return std::nullopt;
  }
  return number;
}

// The fewest decimals that hold these coordinates of every vertex.
template <class... Axes>
Scale choose_scale(const Geometry& geometry, Axes... axes) {
  Scale decimals = 0;
  // More decimals can overflow a coordinate that fitted before, so go on until a pass adds none.
  for (Scale checked = kRaw; checked != decimals && decimals <= kMaxDecimals;) {
    checked = decimals;
    for_each_vertex(geometry, [&](const Vertex& vertex) {
      while (decimals <= kMaxDecimals && !(to_integer(vertex.*axes, decimals) && ...)) ++decimals;
    });
  }
  return decimals <= kMaxDecimals ? decimals : kRaw;
}

class Packer {
 public:
  explicit Packer(const Geometry& geometry) {
    bool has_z = false;
    for_each_vertex(geometry, [&](const Vertex& vertex) { has_z |= vertex.has_z(); });
    scales_ = {choose_scale(geometry, &Vertex::x, &Vertex::y),
               has_z ? choose_scale(geometry, &Vertex::z) : kAbsent};
    put_fixed(out_, scales_);
    put_node(geometry);
  }
  Bytes take() { return std::move(out_); }

 private:
  void put_node(const Geometry& geometry) {
    put_fixed(out_, geometry.type);
    put_varint(out_, geometry.paths.size() + geometry.parts.size());
    for (const Path& path : geometry.paths) put_path(path);
    for (const Geometry& part : geometry.parts) put_node(part);
  }

  void put_path(std::span<const Vertex> path) {
    put_varint(out_, path.size());
    if (path.size() <= kSubpathVertices) return put_numbers(path);
    for (size_t start = 0; start + 1 < path.size(); start += kSubpathVertices - 1) {
      const std::span<const Vertex> subpath =
          path.subspan(start, std::min(kSubpathVertices, path.size() - start));
      Box box = envelope(subpath[0], subpath[0]);
      for (const Vertex& vertex : subpath) box = box.merged(envelope(vertex, vertex));
      put_fixed(out_, to_grid(box));
      put_numbers(subpath);
    }
  }

  void put_numbers(std::span<const Vertex> subpath) {
    numbers_.clear();
    int64_t x = 0, y = 0, z = 0;
    for (const Vertex& vertex : subpath) {
      put_number(vertex.x, scales_.xy, x);
      put_number(vertex.y, scales_.xy, y);
      put_number(vertex.has_z() ? vertex.z : kNoZ, scales_.z, z);
    }
    encode_to(out_, numbers_);
  }

  void put_number(double coordinate, Scale scale, int64_t& previous) {
    if (scale == kRaw) put_fixed(numbers_, coordinate);
    if (scale > kMaxDecimals) return;
    const std::optional<int64_t> number = to_integer(coordinate, scale);
    VARDE_CHECK(number);
    const int64_t delta = *number - std::exchange(previous, *number);
    put_varint(numbers_, to_zigzag(delta));
  }

  Scales scales_;
  Bytes out_;
  Bytes numbers_;
};

template <class Visit>
void for_each_vertex(const Subpath& subpath, Scales scales, const Visit& visit) {
  for_each_number(subpath, scales, [&](int64_t x, int64_t y, int64_t z) {
    visit(Vertex{to_double(x, scales.xy), to_double(y, scales.xy), to_double(z, scales.z)});
  });
}

size_t count_varints(BytesView bytes) {
  constexpr uint64_t kOnes = 0x0101'0101'0101'0101;
  if (bytes.size() < sizeof kOnes)
    return std::ranges::count_if(bytes, [](uint8_t byte) { return byte < 0x80; });
  const auto ends_at = [&](size_t at) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], sizeof word);
    return ~word >> 7 & kOnes;
  };
  const size_t last = bytes.size() - sizeof kOnes;
  size_t count = 0, at = 0;
#pragma clang loop vectorize(disable) unroll(disable)  // Most subpaths are a few words long.
  for (; at < last; at += sizeof kOnes) count += ends_at(at) * kOnes >> 56;
  return count + ((ends_at(last) >> 8 * (at - last)) * kOnes >> 56);
}

bool holds_its_numbers(const Subpath& subpath, Scales scales) {
  if (scales.xy <= kMaxDecimals && scales.z != kRaw) {
    return count_varints(subpath.numbers) >= subpath.vertices * (scales.z <= kMaxDecimals ? 3 : 2);
  }
  Decoder decoder(subpath.numbers);
  for (size_t i = 0; i < subpath.vertices; ++i) {
    for (const Scale scale : {scales.xy, scales.xy, scales.z}) {
      if (scale <= kMaxDecimals) decoder.varint();
      if (scale == kRaw) decoder.take(sizeof(double));
    }
  }
  return decoder.ok();
}

bool is_sound(Reader& reader, const Node& node, int depth) {
  using enum GeometryType;
  const uint64_t most = node.type == null ? 0 : node.type < polygon ? 1 : UINT64_MAX;
  if (node.type > collection || node.children > most || depth > kMaxGeometryDepth) return false;
  const auto is_broken = [&](const Subpath& subpath) {
    return subpath.vertices == 0 || !holds_its_numbers(subpath, reader.scales());
  };
  for (uint64_t i = 0; i < node.children && reader.ok(); ++i) {
    if (has_parts(node.type)) {
      const Node part = reader.node();
      if (node.type != collection && part.type != part_type(node.type)) return false;
      if (!is_sound(reader, part, depth + 1)) return false;
    } else if (reader.path(is_broken)) {
      return false;
    }
  }
  return reader.ok();
}

// `room` bounds the memory that a few bytes can ask for.
bool unpack_path(Reader& reader, Path& path, int64_t& room) {
  size_t size = 0;
  const bool broken = reader.path([&](const Subpath& subpath) {
    room -= static_cast<int64_t>(subpath.vertices);
    if (room < 0 || !holds_its_numbers(subpath, reader.scales())) return true;
    size += subpath.vertices - (subpath.continues ? 1 : 0);
    if (path.size() < size) path.resize(size);
    Vertex* next = path.data() + size - subpath.vertices;
    for_each_vertex(subpath, reader.scales(), [&](const Vertex& vertex) { *next++ = vertex; });
    return false;
  });
  path.resize(size);
  return !broken;
}

bool unpack_node(Reader& reader, Geometry& geometry, int depth, int64_t& room) {
  const Node node = reader.node();
  if (node.type > GeometryType::collection || depth > kMaxGeometryDepth) return false;
  geometry.type = node.type;
  for (uint64_t i = 0; i < node.children; ++i) {
    if (!reader.ok() || --room < 0) return false;
    if (has_parts(node.type)) {
      if (!unpack_node(reader, geometry.parts.emplace_back(), depth + 1, room)) return false;
      continue;
    }
    if (!unpack_path(reader, geometry.paths.emplace_back(), room)) return false;
  }
  return reader.ok();
}

GridBox box_around(const Subpath& subpath, Scales scales) {
  if (subpath.box != nullptr) return load_fixed<GridBox>(subpath.box);
  if (scales.xy == kRaw) {
    std::optional<Box> box;
    for_each_vertex(subpath, scales, [&](const Vertex& vertex) {
      box = box.value_or(envelope(vertex, vertex)).merged(envelope(vertex, vertex));
    });
    return to_grid(*box);
  }
  BoxOf<int64_t> box{INT64_MAX, INT64_MAX, INT64_MIN, INT64_MIN};
  for_each_number(subpath, scales,
                  [&](int64_t x, int64_t y, int64_t /*z*/) { box = box.merged({x, y, x, y}); });
  const auto real = [&](int64_t number) { return to_double(number, scales.xy); };
  return to_grid(Box{real(box.min_x), real(box.min_y), real(box.max_x), real(box.max_y)});
}

// If no path touches the box, the box is wholly inside or outside each ring, as its corner is.
class BoxTest {
 public:
  BoxTest(BytesView bytes, const Box& box) : reader_(bytes), box_(box) {}

  bool node_intersects() {
    const Node node = reader_.node();
    bool inside = false;
    for (uint64_t i = 0; i < node.children; ++i) {
      bool surrounds = false;
      const auto test = [&](const Subpath& subpath) {
        return subpath_touches(subpath, node.type, surrounds);
      };
      if (has_parts(node.type) ? node_intersects() : reader_.path(test)) return true;
      inside = i == 0 ? surrounds : inside && !surrounds;
    }
    return inside;
  }

 private:
  bool subpath_touches(const Subpath& subpath, GeometryType type, bool& surrounds) {
    const bool ring = type == GeometryType::polygon;
    if (subpath.box != nullptr) {
      if (!grid_) grid_ = to_grid(box_);
      const auto around = load_fixed<GridBox>(subpath.box);
      const GridBox ray{grid_->min_x, grid_->min_y, kGridMax, grid_->min_y};
      if (!around.touches(*grid_) && !(ring && around.touches(ray))) return false;
    }
    union Uninitialised {
      Uninitialised() {}
      Vertex vertices[kSubpathVertices];
    } buffer;
    Vertex* end = buffer.vertices;
    for_each_vertex(subpath, reader_.scales(),
                    [&](const Vertex& vertex) { std::construct_at(end++, vertex); });
    const std::span<const Vertex> path(buffer.vertices, end);
    if (path_touches(path, box_)) return true;
    if (ring) surrounds ^= crosses_oddly(path, {box_.min_x, box_.min_y});
    return false;
  }

  Reader reader_;
  Box box_;
  std::optional<GridBox> grid_;
};

}  // namespace

Bytes pack(const Geometry& geometry) { return Packer(geometry).take(); }

Result<Geometry> unpack(BytesView bytes) {
  Reader reader(bytes);
  Geometry geometry;
  int64_t room = (kMaxGeometryDepth + 2) * kMaxVertices;  // What check_shape() can accept.
  if (!unpack_node(reader, geometry, 1, room))
    return fail(Errc::invalid, "the encoded geometry is malformed");
  return geometry;
}

std::optional<Key> birthplace(BytesView bytes) {
  Reader reader(bytes);
  Node node = reader.node();
  while (reader.ok() && (has_parts(node.type) || node.children == 0)) node = reader.node();
  std::optional<Key> key;
  reader.path([&, scale = reader.scales().xy](const Subpath& subpath) {
    Decoder decoder(subpath.numbers);
    const auto next = [&] {
      const BytesView raw = scale == kRaw ? decoder.take(sizeof(double)) : BytesView();
      const uint64_t number = raw.empty() ? from_zigzag(decoder.varint()) : load_fixed<uint64_t>(raw.data());
      return to_grid(to_double(static_cast<int64_t>(number), scale));
    };
    const GridPoint first{next(), next()};
    if (decoder.ok()) key = key_of(first);
    return true;
  });
  return key;
}

std::optional<GridBox> box_around(BytesView bytes) {
  Reader reader(or_null(bytes));
  std::optional<GridBox> box;
  const auto add = [&](const Subpath& subpath) {
    const GridBox around = box_around(subpath, reader.scales());
    box = box.value_or(around).merged(around);
    return false;
  };
  for (uint64_t nodes = 1; nodes > 0; --nodes) {
    const Node node = reader.node();
    nodes += has_parts(node.type) ? node.children : 0;
    for (uint64_t i = 0; !has_parts(node.type) && i < node.children; ++i) reader.path(add);
  }
  return box;
}

bool is_sound(BytesView bytes) {
  Reader reader(bytes);
  const auto [xy, z] = reader.scales();
  const bool known_scales = (xy <= kMaxDecimals || xy == kRaw) && (z <= kMaxDecimals || z >= kAbsent);
  return known_scales && is_sound(reader, reader.node(), 1);
}

BytesView or_null(BytesView bytes) {
  static const Bytes null = pack({});
  return is_sound(bytes) ? bytes : BytesView(null);
}

bool is_one_path(BytesView bytes) {
  Reader reader(bytes);
  Node node = reader.node();
  while (has_parts(node.type) && node.children == 1) node = reader.node();
  return node.children == 1;
}

bool intersects(BytesView bytes, const Box& box) { return BoxTest(bytes, box).node_intersects(); }

}  // namespace varde::packed

bool varde::unpack_lone_path(Feature feature, Geometry& into) {
  if (!feature.has_geometry() || feature.is_stub()) return false;
  packed::Reader reader(layout::split(feature).shape.geometry);
  const auto [type, paths] = reader.node();
  if (type == GeometryType::null || type > GeometryType::polygon || paths != 1) return false;
  into.type = type;
  into.paths.resize(1);
  into.parts.clear();
  int64_t room = 2 * kMaxVertices;
  return packed::unpack_path(reader, into.paths.front(), room) && reader.ok() && check_shape(into);
}
