// The encoding of every message and stored record: an aggregate is its fields in order, integers are
// varints, and strings and containers carry their length. There are no field tags, so a released field is
// never moved, retyped or removed. A struct, however deeply nested, gains fields at its end:
//
//   struct Lease {
//     Timestamp taken{};
//     NodeId holder = 0;
//     std::string reason;
//     static constexpr std::tuple kAdded{Added{2, &Lease::holder}};  // Format 2 added `holder` and `reason`.
//   };
//
// While the added fields have their defaults they are left out, and the bytes are those of the older format.
// Otherwise the struct starts with a stamp that names the oldest format that holds it. So any bytes say their
// own format wherever they are copied, old bytes decode with the defaults, and a struct without kAdded pays
// nothing. A variant or an enum gains alternatives at its end. docs/operating/upgrades.md says when a node
// may use them.
#pragma once

#include <cstring>

#include "base/codec_listing.h"
#include "base/codec_walk.h"
#include "base/prefetch.h"
#include "base/result.h"

namespace varde {

inline void put_varint(Bytes& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

inline uint64_t to_zigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}
inline uint64_t from_zigzag(uint64_t zigzag) { return (zigzag >> 1) ^ -(zigzag & 1); }

// Of bytes that are known to be valid. Moves `at` past it.
inline uint64_t read_trusted_varint(const char*& at) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*at++);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
}

template <class T>
void put_fixed(Bytes& out, T value) {
  static_assert(std::endian::native == std::endian::little);
  codec::enrol_fixed<T>();
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// These two return the end of what they wrote.
inline char* write_bytes(char* out, BytesView bytes) {
  if (!bytes.empty()) std::memcpy(out, bytes.data(), bytes.size());
  return out + bytes.size();
}

template <class T>
char* write_fixed(char* out, T value) {
  codec::enrol_fixed<T>();
  std::memcpy(out, &value, sizeof value);
  return out + sizeof value;
}

template <class T>
T load_fixed(const char* from) {
  codec::enrol_fixed<T>();
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
size_t encoded_size(const T& value) {
  codec::Counter counter;
  codec::walk(counter, value);
  return counter.size;
}

// The value must not point into `out`.
template <class T>
void encode_to(Bytes& out, const T& value) {
  codec::enrol<T>();
  constexpr size_t kLarge = 1 << 20;
  const size_t start = out.size(), end = start + encoded_size(value);
  // Or the next small value would have it all copied.
  if (end > kLarge && end > out.capacity()) out.reserve(end + end / 8);
  out.resize(end);
  codec::Writer writer{out.data() + start};
  codec::walk(writer, value);
}

// Reads values from the front of some bytes. After a malformed one, ok() is false and the rest are junk.
// A decoded BytesView points into the input.
class Decoder {
 public:
  explicit Decoder(BytesView bytes) : rest_(bytes) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] BytesView rest() const { return rest_; }

  uint64_t varint() {
    if (rest_.empty() || static_cast<uint8_t>(rest_.front()) >= 0x80) return long_varint();
    const auto value = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return value;
  }

  BytesView take(uint64_t size) {
    if (size > rest_.size()) {
      ok_ = false;
      return {};
    }
    const BytesView taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  template <class T>
  T read() {
    codec::enrol<T>();
    return part<T>();
  }

 private:
  static constexpr size_t kLongestVarint = 10, kReadAhead = 2048;
  static constexpr size_t kMostReserved = 8 << 20;  // Bytes, on the word of a length that may be false.

  uint64_t long_varint() {
    uint64_t value = 0;
    size_t at = 0;
    if (rest_.size() >= sizeof value) {  // Eight bytes at once, since no branch could guess the length.
      std::memcpy(&value, rest_.data(), sizeof value);
      const uint64_t ends = ~value & 0x8080'8080'8080'8080;
      value &= (ends ^ (ends - 1)) & 0x7f7f'7f7f'7f7f'7f7f;
      value = (value & 0x007f'007f'007f'007f) | (value & 0x7f00'7f00'7f00'7f00) >> 1;
      value = (value & 0x0000'3fff'0000'3fff) | (value & 0x3fff'0000'3fff'0000) >> 2;
      value = (value & 0x0000'0000'0fff'ffff) | (value & 0x0fff'ffff'0000'0000) >> 4;
      if (ends != 0) {
        rest_.remove_prefix(std::countr_zero(ends) / 8 + 1);
        return value;
      }
      at = sizeof value;
    }
    const size_t most = std::min(rest_.size(), kLongestVarint);
    for (; at < most; ++at) {
      const auto byte = static_cast<uint8_t>(rest_[at]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * at);
      if (byte >= 0x80) continue;
      rest_.remove_prefix(at + 1);
      return value;
    }
    rest_.remove_prefix(most);
    ok_ = false;
    return 0;
  }

  template <class T>
  T part() {
    T value{};
    read(value);
    return value;
  }

  // Fields that the bytes' format lacks are left as they are.
  template <class T>
  void read(T& value);

  struct FieldReader {  // Like codec::FieldWalker.
    Decoder& decoder;
    template <class Field>
    [[gnu::always_inline]] void operator()(Field& field) const {
      decoder.read(field);
    }
  };

  template <class T>
  Format read_stamp() {
    if (rest_.size() < sizeof codec::kStamp) return kFirstFormat;
    const auto head = load_fixed<uint64_t>(rest_.data());
    const auto format = static_cast<Format>(head >> codec::kStampFormatShift);
    if (head != codec::stamp<T>(format)) return kFirstFormat;
    rest_.remove_prefix(sizeof head);
    const auto known = [&](const auto&... added) { return ((added.format == format) || ...); };
    if (!std::apply(known, T::kAdded)) ok_ = false;
    return format;
  }

  template <size_t Index, class Variant>
  void read_alternative(Variant& value, uint64_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      ok_ = false;
    } else if (index == Index) {
      value.template emplace<Index>(part<std::variant_alternative_t<Index, Variant>>());
    } else {
      read_alternative<Index + 1>(value, index);
    }
  }

  BytesView rest_;
  bool ok_ = true;
};

template <class T>
void Decoder::read(T& value) {
  if constexpr (std::is_floating_point_v<T> || std::is_same_v<T, Timestamp>) {
    if (const BytesView bytes = take(sizeof(T)); ok_) value = load_fixed<T>(bytes.data());
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(varint());
  } else if constexpr (codec::kIs<T, std::chrono::duration>) {
    value = T{part<typename T::rep>()};
  } else if constexpr (codec::Text<T>) {
    const BytesView text = take(varint());
    // Where each value starts depends on the one before, so a long list would wait for memory at each.
    if (rest_.size() > 2 * kReadAhead) prefetch(text.end() + kReadAhead, std::min(text.size(), kReadAhead));
    value = text;
  } else if constexpr (codec::kIs<T, std::optional>) {
    value.reset();
    if (varint() != 0) read(value.emplace(typename T::value_type{}));
  } else if constexpr (codec::kIs<T, std::shared_ptr>) {
    value.reset();
    if (varint() != 0)
      value =
          std::make_shared<typename T::element_type>(part<std::remove_const_t<typename T::element_type>>());
  } else if constexpr (codec::kIs<T, std::variant>) {
    read_alternative<0>(value, varint());
  } else if constexpr (codec::kIs<T, std::pair>) {
    read(value.first);
    read(value.second);
  } else if constexpr (requires { value.fill({}); }) {
    if (varint() != value.size()) ok_ = false;
    for (auto& element : value) read(element);
  } else if constexpr (codec::kIs<T, std::vector>) {
    value.clear();
    uint64_t left = varint();
    value.reserve(std::min({left, rest_.size(), kMostReserved / sizeof(typename T::value_type)}));
    for (; left > 0 && ok_; --left) read(value.emplace_back());
  } else if constexpr (codec::Container<T>) {
    value.clear();
    for (uint64_t left = varint(); left > 0 && ok_; --left) {
      value.insert(value.end(), part<typename codec::Element<T>::Type>());
    }
  } else if constexpr (codec::Grown<T>) {
    const Format format = read_stamp<T>();
    boost::pfr::for_each_field(value, [&](auto& field, auto position) {
      if (codec::kSince<T>[position] <= format) read(field);
    });
  } else if constexpr (!std::is_empty_v<T> && !codec::LeftOut<T>) {
    boost::pfr::for_each_field(value, FieldReader{*this});
  }
}

template <class T>
Bytes encode(const T& value) {
  Bytes out;
  encode_to(out, value);
  return out;
}

template <class T>
Result<T> decode(BytesView bytes) {
  Decoder decoder(bytes);
  T value = decoder.read<T>();
  if (!decoder.ok() || !decoder.rest().empty()) return Error{Errc::invalid, "malformed encoding"};
  return value;
}

// For bytes that we encoded ourselves and that a checksum has already passed.
template <class T>
T decode_trusted(BytesView bytes) {
  Result<T> value = decode<T>(bytes);
  VARDE_CHECK(value);
  return *std::move(value);
}

// The codec of a large type takes seconds to compile. `VARDE_CODEC(extern, T)` spares a file that work, which
// one other file then does with `VARDE_CODEC(, T)`. Both stand in namespace varde.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define VARDE_CODEC(linkage, T)                                 \
  linkage template void codec::walk(codec::Counter&, const T&); \
  linkage template void codec::walk(codec::Writer&, const T&);  \
  linkage template void Decoder::read(T&);                      \
  linkage template std::string codec::sample(codec::Listing&, T&, size_t)
// NOLINTEND(bugprone-macro-parentheses)

VARDE_CODEC(extern, Error);

}  // namespace varde
