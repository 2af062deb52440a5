#include "map/feature/plain.h"

#include <simdjson.h>

#include <boost/container/static_vector.hpp>
#include <charconv>
#include <cmath>

#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

// Each take function removes what it accepts from the front of the text.
class PlainJson {
 public:
  explicit PlainJson(BytesView text) : rest_(text) {}

  bool is_properties() { return rest_ == "null" || rest_ == "{}" || (take_object() && rest_.empty()); }
  bool is_client_id() {
    return rest_.size() <= kMaxClientIdBytes && rest_ != R"("")" && (take_string() || take_integer()) &&
           rest_.empty();
  }

 private:
  bool take(BytesView text) {
    if (!rest_.starts_with(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }

  bool take_object() {
    boost::container::static_vector<BytesView, 64> keys;
    if (!take("{")) return false;
    do {
      const char* start = rest_.data();
      if (!take_string() || keys.size() == keys.capacity()) return false;
      const BytesView key(start, rest_.data());
      if (std::ranges::find(keys, key) != keys.end() || !take(":")) return false;
      keys.push_back(key);
      if (!take_string() && !take_integer() && !take("true") && !take("false") && !take("null") &&
          !take_double()) {
        return false;
      }
    } while (take(","));
    return take("}");
  }

  bool take_string() {
    if (!rest_.starts_with('"')) return false;
    uint8_t all_bits = 0;
    for (size_t at = 1; at < rest_.size(); ++at) {
      const auto byte = static_cast<uint8_t>(rest_[at]);
      if (byte < 0x20 || byte == '\\') return false;
      all_bits |= byte;
      if (byte != '"') continue;
      if (all_bits >= 0x80 && !simdjson::validate_utf8(rest_.data(), at)) return false;
      rest_.remove_prefix(at + 1);
      return true;
    }
    return false;
  }

  bool take_integer() {
    int64_t value = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), value);
    if (error != std::errc() || (end != rest_.end() && *end != ',' && *end != '}')) return false;
    if (rest_[rest_.front() == '-' ? 1 : 0] == '0' && end != rest_.begin() + 1) return false;
    rest_ = {end, rest_.end()};
    return true;
  }

  bool take_double() {
    double value = 0;
    if (std::from_chars(rest_.begin(), rest_.end(), value).ec != std::errc() || !std::isfinite(value))
      return false;
    std::array<char, json::kMaxDoubleChars> text{};
    return take({text.data(), json::write_double(text.data(), value)});
  }

  BytesView rest_;
};

// The numbers of one axis.
struct Axis {
  // Below this, numbers and the doubles that they stand for match one to one.
  static constexpr int64_t kLargest = int64_t{1} << 49;

  int64_t least = INT64_MAX, most = INT64_MIN;
  bool needs_its_decimals = false;

  void add(int64_t number) {
    least = std::min(least, number);
    most = std::max(most, number);
    needs_its_decimals = needs_its_decimals || number % 10 != 0;
  }
  [[nodiscard]] bool exact() const { return -kLargest < least && most < kLargest; }
};

// A varint that is longer than it need be, and bytes that are left over, both show in the total size.
class PlainGeometry {
 public:
  explicit PlainGeometry(BytesView bytes) : reader_(bytes), given_size_(bytes.size()) {}

  // Absent unless the geometry is plain.
  std::optional<Box> envelope() {
    const auto [xy, z] = reader_.scales();
    if (xy > packed::kMaxDecimals || (z > packed::kMaxDecimals && z != packed::kAbsent)) return std::nullopt;
    if (!take_node(reader_.node()) || size_ != given_size_ || size_ > kMaxVertices) return std::nullopt;
    if (!x_.exact() || !y_.exact() || (xy > 0 && !x_.needs_its_decimals && !y_.needs_its_decimals))
      return std::nullopt;
    if (z != packed::kAbsent && (!z_.exact() || (z > 0 && !z_.needs_its_decimals))) return std::nullopt;
    return Box{packed::to_double(x_.least, xy), packed::to_double(y_.least, xy),
               packed::to_double(x_.most, xy), packed::to_double(y_.most, xy)};
  }

 private:
  bool take_node(packed::Node node) {
    using enum GeometryType;
    size_ += 1 + varint_size(node.children);
    if (node.type == null || node.type >= collection || node.children == 0) return false;
    if (node.type < polygon && node.children > 1) return false;
    for (uint64_t child = 0; child < node.children; ++child) {
      if (has_parts(node.type)) {
        const packed::Node part = reader_.node();
        if (part.type != part_type(node.type) || !take_node(part)) return false;
      } else if (reader_.path(
                     [&](const packed::Subpath& subpath) { return !take_path(subpath, node.type); })) {
        return false;
      }
      if (!reader_.ok()) return false;
    }
    return true;
  }

  bool take_path(const packed::Subpath& subpath, GeometryType type) {
    if (subpath.box != nullptr) return false;
    size_ += varint_size(subpath.vertices) + varint_size(subpath.numbers.size());
    Decoder decoder(subpath.numbers);
    const auto take_number = [&](uint64_t& number, Axis& axis) {
      const uint64_t zigzag = decoder.varint();
      size_ += varint_size(zigzag);
      number += from_zigzag(zigzag);
      axis.add(static_cast<int64_t>(number));
    };
    uint64_t x = 0, y = 0, z = 0;
    std::pair first(x, y);
    for (size_t vertex = 0; vertex < subpath.vertices; ++vertex) {
      take_number(x, x_);
      take_number(y, y_);
      if (reader_.scales().z != packed::kAbsent) take_number(z, z_);
      if (vertex == 0) first = {x, y};
    }
    if (!decoder.ok()) return false;
    if (type == GeometryType::polygon) return subpath.vertices >= 4 && first == std::pair(x, y);
    return type == GeometryType::point ? subpath.vertices == 1 : subpath.vertices >= 2;
  }

  packed::Reader reader_;
  size_t given_size_, size_ = sizeof(packed::Scales);
  Axis x_, y_, z_;
};

}  // namespace

bool are_plain_properties(BytesView text) { return PlainJson(text).is_properties(); }

bool is_plainly_valid(Feature feature) {
  if (layout::flags(feature) != (layout::kVersion | layout::kHasGeometry)) return false;
  const auto [id, client_id, properties, shape] = layout::split(feature);
  const std::optional<Box> envelope = PlainGeometry(shape.geometry).envelope();
  return envelope && to_grid(*envelope) == feature.box() && !Cover::pays_off(feature.box()) &&
         feature.bytes().size() == layout::kHeaderBytes + encoded_size(client_id) + encoded_size(properties) +
                                       shape.geometry.size() &&
         are_plain_properties(properties) && (client_id.empty() || PlainJson(client_id).is_client_id());
}

}  // namespace varde
