// The encoding of every message and stored record: an aggregate is its fields in order, integers are
// varints, and strings and containers carry their length. It has no field tags, so changing an encoded
// struct changes the format, and the version of the file or connection that carries it must rise.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace varde {

namespace codec {
template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
struct Element {
  using Type = typename T::value_type;
};
template <class T>
  requires requires { typename T::mapped_type; }
struct Element<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};
}  // namespace codec

inline size_t varint_size(uint64_t value) { return (std::bit_width(value | 1) * 9 + 64) / 64; }

inline void put_varint(Bytes& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

template <class T>
void put_fixed(Bytes& out, T value) {
  static_assert(std::endian::native == std::endian::little);
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <class T>
T load_fixed(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

namespace codec {
// A value is walked twice, to count its bytes and then to write them, so its buffer grows only once.
struct Counter {
  size_t size = 0;
  void varint(uint64_t value) { size += varint_size(value); }
  void bytes(const void* /*start*/, size_t count) { size += count; }
};
struct Writer {
  char* next;
  void varint(uint64_t value) {
    char* at = next;
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<char>(value | 0x80);
    *at = static_cast<char>(value);
    next = at + 1;
  }
  void bytes(const void* start, size_t count) {
    next = std::copy_n(static_cast<const char*>(start), count, next);
  }
};

template <class Out, class T>
void walk(Out& out, const T& value) {
  if constexpr (std::is_floating_point_v<T> || std::is_same_v<T, Timestamp>) {
    out.bytes(&value, sizeof value);
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    out.varint(static_cast<uint64_t>(value));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    walk(out, value.count());
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, BytesView>) {
    out.varint(value.size());
    out.bytes(value.data(), value.size());
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    out.varint(value ? 1 : 0);
    if (value) walk(out, *value);
  } else if constexpr (kIs<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& held) { walk(out, held); }, value);
  } else if constexpr (kIs<T, std::pair>) {
    walk(out, value.first);
    walk(out, value.second);
  } else if constexpr (requires { value.begin() == value.end(); }) {
    out.varint(value.size());
    for (const auto& element : value) walk(out, element);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { walk(out, field); });
  }
}
}  // namespace codec

template <class T>
size_t encoded_size(const T& value) {
  codec::Counter counter;
  codec::walk(counter, value);
  return counter.size;
}

// The value must not point into `out`.
template <class T>
void encode_to(Bytes& out, const T& value) {
  const size_t start = out.size();
  out.resize(start + encoded_size(value));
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
    uint64_t value = 0;
    const size_t most = std::min(rest_.size(), kLongestVarint);
    for (size_t at = 0; at < most; ++at) {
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
    T value{};
    read(value);
    return value;
  }

  template <class T>
  void read(T& value) {
    if constexpr (std::is_floating_point_v<T> || std::is_same_v<T, Timestamp>) {
      if (const BytesView bytes = take(sizeof(T)); ok_) value = load_fixed<T>(bytes.data());
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(varint());
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      value = T{read<typename T::rep>()};
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, BytesView>) {
      value = take(varint());
    } else if constexpr (codec::kIs<T, std::optional>) {
      value.reset();
      if (varint() != 0) read(value.emplace(typename T::value_type{}));
    } else if constexpr (codec::kIs<T, std::shared_ptr>) {
      value.reset();
      if (varint() != 0)
        value =
            std::make_shared<typename T::element_type>(read<std::remove_const_t<typename T::element_type>>());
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
      value.reserve(std::min({left, rest_.size(), kMostReserved}));
      for (; left > 0 && ok_; --left) read(value.emplace_back());
    } else if constexpr (requires { value.begin() == value.end(); }) {
      value.clear();
      for (uint64_t left = varint(); left > 0 && ok_; --left) {
        value.insert(value.end(), read<typename codec::Element<T>::Type>());
      }
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field) { read(field); });
    }
  }

 private:
  static constexpr size_t kLongestVarint = 10;
  static constexpr size_t kMostReserved = 8192;  // Elements, on the word of a length that may be false.

  template <size_t Index, class Variant>
  void read_alternative(Variant& value, uint64_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      ok_ = false;
    } else if (index == Index) {
      value.template emplace<Index>(read<std::variant_alternative_t<Index, Variant>>());
    } else {
      read_alternative<Index + 1>(value, index);
    }
  }

  BytesView rest_;
  bool ok_ = true;
};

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

}  // namespace varde
