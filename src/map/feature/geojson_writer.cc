#include <charconv>
#include <cmath>

#include "map/feature/compact_rows.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

using packed::kPowersOfTen;

// The characters of three digits, and in the top byte how many come before any trailing zeros. It stays in
// the processor's cache, as a table of four digits does not.
constexpr auto kThreeDigits = [] {
  std::array<uint32_t, 1000> table{};
  for (uint32_t number = 0; number < table.size(); ++number) {
    const uint32_t kept = number % 10 != 0 ? 3 : number % 100 != 0 ? 2 : number != 0 ? 1 : 0;
    table[number] = 0x303030 | number / 100 | number / 10 % 10 << 8 | number % 10 << 16 | kept << 24;
  }
  return table;
}();

// Of a number below a million. Writes seven bytes, and returns the end of the digits before any trailing
// zeros.
[[gnu::always_inline]] inline char* write_six_digits(char* out, uint32_t number) {
  const uint32_t high = kThreeDigits[number / 1000], low = kThreeDigits[number % 1000];
  std::memcpy(out, &high, sizeof high);
  std::memcpy(out + 3, &low, sizeof low);
  return out + (low >> 24 != 0 ? 3 + (low >> 24) : high >> 24);
}

// Writes one axis of a geometry, each number after the same punctuation. Neighbouring vertices mostly differ
// only in a tail of their decimals, so all that comes before it is kept as text.
class AxisWriter {
 public:
  static constexpr size_t kMaxChars = 48;  // Including what is written past the returned end.

  constexpr explicit AxisWriter(char lead) : prefix_{lead} {}

  void set_scale(packed::Scale scale) {
    if (std::exchange(scale_, scale) == scale) return;
    tails_ = short_tails_ = 0;
    if (scale > packed::kMaxDecimals) return;
    // Six digits of eight decimals span a kilometre, and those of nine would seldom span a feature.
    tail_digits_ = scale > 8 ? scale : std::min<int>(scale, 6);
    widen_ = kPowersOfTen[(6 - tail_digits_ % 6) % 6];
  }

  [[gnu::always_inline]] char* write(char* out, int64_t number) {
    const uint64_t tail = tail_of(number);
    if (tail - 1 >= short_tails_) [[unlikely]]
      return write_slowly(out, number);
    return write_six_digits(write_prefix(out), tail * widen_);
  }

 private:
  [[nodiscard]] uint64_t tail_of(int64_t number) const {
    return (static_cast<uint64_t>(number) ^ sign_) - head_;
  }

  char* write_prefix(char* out) const {
    std::memcpy(out, prefix_.data(), prefix_.size());
    return out + prefix_chars_;
  }

  [[gnu::noinline]] char* write_slowly(char* out, int64_t number) {
    if (const uint64_t tail = tail_of(number); tail - 1 < tails_) return write_tail(write_prefix(out), tail);
    char* const start = out;
    *out++ = prefix_[0];
    if (scale_ == packed::kRaw) return json::write_double(out, std::bit_cast<double>(number));
    *out = '-';
    out += number < 0 ? 1 : 0;
    const uint64_t magnitude = std::abs(number), unit = kPowersOfTen[scale_], fraction = magnitude % unit;
    out = std::to_chars(out, out + 16, magnitude / unit).ptr;
    if (fraction == 0) return out;
    *out++ = '.';
    uint64_t tail = fraction;
    if (const int shared = scale_ - tail_digits_; shared > 0) {
      tail = fraction % 1'000'000;
      char* const end = write_six_digits(out, fraction / 1'000'000 * kPowersOfTen[6 - shared]);
      if (tail == 0) return end;
      out += shared;
    }
    if (std::cmp_less_equal(out - start, prefix_.size())) {
      prefix_chars_ = out - start;
      std::memcpy(prefix_.data(), start, prefix_.size());
      sign_ = number < 0 ? UINT64_MAX : 0;
      head_ = magnitude - tail + sign_;
      tails_ = kPowersOfTen[tail_digits_] - 1;
      short_tails_ = tail_digits_ <= 6 ? tails_ : 0;
    }
    return write_tail(out, tail);
  }

  // It is above zero.
  char* write_tail(char* out, uint64_t tail) const {
    constexpr uint64_t kMillion = 1'000'000;
    tail *= widen_;
    const std::array groups{tail / kMillion / kMillion, tail / kMillion % kMillion, tail % kMillion};
    char* end = out;
    for (const uint64_t group : std::span(groups).last((tail_digits_ + 5) / 6)) {
      char* const own_end = write_six_digits(std::exchange(out, out + 6), group);
      end = group != 0 ? own_end : end;
    }
    return end;
  }

  packed::Scale scale_ = packed::kAbsent;
  int tail_digits_ = 0;
  uint64_t widen_ = 0;  // To a multiple of six digits.
  // Of the numbers that the prefix fits, whose tails are from 1 to tails_.
  uint64_t sign_ = 0, head_ = 0, tails_ = 0;
  uint64_t short_tails_ = 0;  // The same, or zero if they have over six digits.
  std::array<char, 16> prefix_;
  size_t prefix_chars_ = 0;
};

// They outlast a feature, since the next one is mostly its neighbour.
constinit thread_local AxisWriter x_writer('['), y_writer(','), z_writer(',');

// Each position is followed by a comma.
[[gnu::always_inline]] inline char* write_subpath(char* out, const packed::Subpath& subpath,
                                                  packed::Scales scales) {
  bool repeated = subpath.continues;
  const auto write = [&](int64_t x, int64_t y, int64_t z) __attribute__((always_inline)) {
    if (std::exchange(repeated, false)) return;
    out = y_writer.write(x_writer.write(out, x), y);
    if (scales.z != packed::kAbsent && !std::isnan(packed::to_double(z, scales.z)))
      out = z_writer.write(out, z);
    out = write_bytes(out, "],");
  };
  [[clang::always_inline]] packed::for_each_number(subpath, scales, write);
  return out;
}

// Gathers text on the stack, so that a small feature is one append and no write checks for room.
class FeatureWriter {
 public:
  FeatureWriter(Bytes& out, const layout::Sections& sections, BytesView sound_geometry)
      : out_(out), sections_(sections), reader_(sound_geometry) {}

  void write() {
    put(R"({"type":"Feature","id":)");
    if (sections_.client_id.empty()) {
      put("\"");
      write_id(std::exchange(at_, at_ + kIdChars), sections_.id);
      put("\"");
    } else {
      put_any(sections_.client_id);
    }
    put(R"(,"geometry":)");
    put_geometry();
    put(R"(,"properties":)");
    put_any(sections_.properties);
    put("}");
    flush();
  }

 private:
  // Punctuation between two calls of make_room() fits in this.
  static constexpr size_t kSlack = 256;
  static constexpr size_t kMaxVertexChars = 3 * AxisWriter::kMaxChars;

  void put(std::string_view text) { at_ = std::copy(text.begin(), text.end(), at_); }
  void flush() { out_.append(buffer_.data(), std::exchange(at_, buffer_.data()) - buffer_.data()); }
  void make_room(size_t chars) {
    if (chars + kSlack > static_cast<size_t>(buffer_.end() - at_)) flush();
  }
  void put_any(std::string_view text) {
    make_room(text.size());
    if (text.size() + kSlack <= buffer_.size()) return put(text);
    out_.append(text);
  }

  template <class PutItem>
  void put_list(uint64_t items, const PutItem& put_item) {
    put("[");
    for (uint64_t i = 0; i < items; ++i) {
      make_room(0);
      if (i > 0) put(",");
      put_item();
    }
    make_room(0);
    put("]");
  }

  void put_geometry() {
    const packed::Node node = reader_.node();
    if (node.type == GeometryType::null) return put("null");
    put(R"({"type":")");
    put(name_of(node.type));
    if (node.type == GeometryType::collection) {
      put(R"(","geometries":)");
      put_list(node.children, [&] { put_geometry(); });
    } else {
      put(R"(","coordinates":)");
      put_coordinates(node);
    }
    put("}");
  }

  void put_coordinates(const packed::Node& node) {
    if (has_parts(node.type)) return put_list(node.children, [&] { put_coordinates(reader_.node()); });
    if (node.type == GeometryType::polygon || node.children == 0)
      return put_list(node.children, [&] { put_path(); });
    if (node.type == GeometryType::line_string) return put_path();
    put_positions();
  }

  void put_path() {
    put("[");
    put_positions();
    put("]");
  }

  void put_positions() {
    const packed::Scales scales = reader_.scales();
    x_writer.set_scale(scales.xy);
    y_writer.set_scale(scales.xy);
    z_writer.set_scale(scales.z);
    reader_.path([&](const packed::Subpath& subpath) {
      make_room(subpath.vertices * kMaxVertexChars);
      // Given constants, the compiler makes a loop for the usual kind alone.
      const bool usual = scales.xy != packed::kRaw && scales.z == packed::kAbsent;
      at_ = usual ? write_subpath(at_, subpath, {}) : write_subpath(at_, subpath, scales);
      return false;
    });
    --at_;  // The last comma.
  }

  Bytes& out_;
  const layout::Sections& sections_;
  packed::Reader reader_;
  std::array<char, packed::kSubpathVertices * kMaxVertexChars + 2 * kSlack> buffer_;
  char* at_ = buffer_.data();
};

Status append_sections(Bytes& out, const layout::Sections& sections) {
  const BytesView geometry = packed::or_null(sections.shape.geometry);
  FeatureWriter(out, sections, geometry).write();
  if (geometry.data() == sections.shape.geometry.data()) return Done{};
  return damaged_geometry(sections.id, sections.client_id);
}

}  // namespace

Error damaged_geometry(FeatureId id, BytesView client_id) {
  return fail(Errc::io, "the stored geometry of the feature '{}' is damaged: replace or delete that feature",
              client_id.empty() ? format_id(id) : name_of_client_id(client_id));
}

Status check_geometry(const CompactRow& row) {
  charge(20ns + per_kilobyte(200ns, row.geometry.size()));
  if (packed::is_sound(row.geometry)) return Done{};
  return damaged_geometry(row.id, row.client_id);
}

Status check_geometry(Feature feature) {
  const auto [id, client_id, properties, shape] = layout::split(feature);
  return check_geometry(CompactRow{id, {}, client_id, properties, shape.geometry});
}

Status append_and_check(Bytes& out, Feature feature) {
  charge(cost_to_write(feature));
  return append_sections(out, layout::split(feature));
}

Status append_and_check(Bytes& out, const CompactRow& row) {
  charge(cost_to_write(row.properties.size() + row.geometry.size()));
  return append_sections(out, {row.id, row.client_id, row.properties, {.geometry = row.geometry}});
}

void append_geojson(Bytes& out, Feature feature) { std::ignore = append_and_check(out, feature); }
void append_geojson(Bytes& out, const CompactRow& row) { std::ignore = append_and_check(out, row); }

Bytes to_geojson(Feature feature) {
  Bytes out;
  append_geojson(out, feature);
  return out;
}

}  // namespace varde
