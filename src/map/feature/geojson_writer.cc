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

// Small enough to stay in the processor's cache, as a table of four digits does not.
constexpr auto kThreeDigits = [] {
  std::array<uint32_t, 1000> table{};
  for (uint32_t number = 0; number < table.size(); ++number)
    table[number] = number / 100 | number / 10 % 10 << 8 | number % 10 << 16;
  return table;
}();

// The digits of a number below 10^8, one a byte, the first in the lowest.
uint64_t eight_digits(uint32_t number) {
  const uint32_t millions = number / 1'000'000, thousands = number / 1000;
  return kThreeDigits[millions] >> 8 | uint64_t{kThreeDigits[thousands - 1000 * millions]} << 16 |
         uint64_t{kThreeDigits[number - 1000 * thousands]} << 40;
}

// Writes eight bytes, and returns the end of those before any trailing zeros. Requires a digit above zero.
char* write_trimmed(char* out, uint64_t digits) {
  const uint64_t text = digits | 0x3030303030303030;
  std::memcpy(out, &text, sizeof text);
  return out + sizeof text - std::countl_zero(digits) / 8;
}

// Writes one axis of a geometry, each number after the same punctuation. Neighbouring vertices mostly share
// all that comes before the decimals, so that is kept as text.
class AxisWriter {
 public:
  static constexpr size_t kMaxChars = 40;  // Including what is written past the returned end.

  constexpr explicit AxisWriter(char lead) : prefix_{lead} {}

  void set_scale(packed::Scale scale) {
    if (std::exchange(scale_, scale) == scale) return;
    widen_ = scale > packed::kMaxDecimals ? 0 : kPowersOfTen[(scale > 8 ? 16 : 8) - scale];
    fractions_ = 0;
  }

  [[gnu::noinline]] char* write(char* out, int64_t number) {
    return fits(number) ? write_fraction(write_prefix(out), fraction_of(number)) : write_afresh(out, number);
  }

  // Then `next`, which has the same scale, writes its own number.
  [[gnu::always_inline]] char* write_with(AxisWriter& next, char* out, int64_t own, int64_t other) {
    if (!fits(own) || !next.fits(other) || scale_ > 8) [[unlikely]]
      return next.write(write(out, own), other);
    const uint64_t first = eight_digits(fraction_of(own) * widen_),
                   second = eight_digits(next.fraction_of(other) * widen_);
    return write_trimmed(next.write_prefix(write_trimmed(write_prefix(out), first)), second);
  }

 private:
  [[nodiscard]] uint64_t fraction_of(int64_t number) const {
    return (static_cast<uint64_t>(number) ^ sign_) - whole_;
  }
  [[nodiscard]] bool fits(int64_t number) const { return fraction_of(number) - 1 < fractions_; }

  char* write_prefix(char* out) const {
    std::memcpy(out, prefix_.data(), prefix_.size());
    return out + prefix_chars_;
  }

  char* write_afresh(char* out, int64_t number) {
    char* const start = out;
    *out++ = prefix_[0];
    if (scale_ == packed::kRaw) return json::write_double(out, std::bit_cast<double>(number));
    *out = '-';
    out += number < 0 ? 1 : 0;
    const uint64_t magnitude = std::abs(number), unit = kPowersOfTen[scale_], fraction = magnitude % unit;
    out = std::to_chars(out, out + 16, magnitude / unit).ptr;
    if (fraction == 0) return out;
    *out++ = '.';
    if (std::cmp_less_equal(out - start, prefix_.size())) {
      prefix_chars_ = out - start;
      std::memcpy(prefix_.data(), start, prefix_.size());
      sign_ = number < 0 ? UINT64_MAX : 0;
      whole_ = magnitude - fraction + sign_;
      fractions_ = unit - 1;
    }
    return write_fraction(out, fraction);
  }

  char* write_fraction(char* out, uint64_t fraction) const {
    fraction *= widen_;
    const std::array digits{eight_digits(fraction / kPowersOfTen[8]),
                            eight_digits(fraction % kPowersOfTen[8])};
    if (scale_ <= 8) return write_trimmed(out, digits[1]);
    if (digits[1] == 0) return write_trimmed(out, digits[0]);
    const uint64_t text = digits[0] | 0x3030303030303030;
    std::memcpy(out, &text, sizeof text);
    return write_trimmed(out + sizeof text, digits[1]);
  }

  packed::Scale scale_ = packed::kAbsent;
  uint64_t widen_ = 0;  // To eight decimals, or sixteen.
  // Of the numbers that the prefix fits, whose fractions are from 1 to fractions_.
  uint64_t sign_ = 0, whole_ = 0, fractions_ = 0;
  std::array<char, 16> prefix_;
  size_t prefix_chars_ = 0;
};

// They outlast a feature, since the next one is mostly its neighbour.
constinit thread_local AxisWriter x_writer('['), y_writer(','), z_writer(',');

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
    reader_.path([&](const packed::Run& run) {
      make_room(run.vertices * kMaxVertexChars);
      // A local, since a store through a char pointer might alias any member.
      char* at = at_;
      bool repeated = run.continues;
      packed::for_each_number(run, scales, [&](int64_t x, int64_t y, int64_t z) {
        if (std::exchange(repeated, false)) return;
        at = x_writer.write_with(y_writer, at, x, y);
        if (scales.z != packed::kAbsent && !std::isnan(packed::to_double(z, scales.z))) {
          at = z_writer.write(at, z);
        }
        *at++ = ']';
        *at++ = ',';
      });
      at_ = at;
      return false;
    });
    --at_;  // The last comma.
  }

  Bytes& out_;
  const layout::Sections& sections_;
  packed::Reader reader_;
  std::array<char, packed::kRunVertices * kMaxVertexChars + 2 * kSlack> buffer_;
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
