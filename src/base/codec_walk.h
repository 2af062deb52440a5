// How base/codec.h sees a type, and the walk that turns a value into bytes.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <memory>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/format.h"
#include "base/shared_bytes.h"
#include "base/types.h"

namespace varde {

inline size_t varint_size(uint64_t value) { return (std::bit_width(value | 1) * 9 + 64) / 64; }

// Returns its end.
inline char* write_varint(char* out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out = static_cast<char>(value);
  return out + 1;
}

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

template <class T>
concept Text = std::is_same_v<T, Bytes> || std::is_same_v<T, BytesView> || std::is_same_v<T, SharedBytes>;
template <class T>
concept Container = requires(const T& value) { value.begin() == value.end(); };
template <class T>
concept Struct = std::is_aggregate_v<T> && !Container<T> && !std::is_empty_v<T>;
template <class T>
concept Grown = requires { T::kAdded; };
// A field that its owner encodes separately.
template <class T>
concept LeftOut = requires { requires T::kLeftOutOfEncoding; };

// How many structs begin at the first byte of a T. It tells a struct's stamp from that of its first field.
template <class T>
constexpr uint64_t height() {
  if constexpr (kIs<T, std::pair>) {
    return height<typename T::first_type>();
  } else if constexpr (Struct<T>) {
    return 1 + height<boost::pfr::tuple_element_t<0, T>>();
  } else {
    return 0;
  }
}

// No value starts like a stamp: as a varint it is an overlong zero, and as a time it is in the 26th century.
inline constexpr uint64_t kStamp = 0xfefffffe'0000'0080;
inline constexpr int kStampFormatShift = 16, kStampHeightShift = 24;
template <class T>
constexpr uint64_t stamp(Format format) {
  return kStamp | height<T>() << kStampHeightShift | uint64_t{format} << kStampFormatShift;
}

// Only lends its fields' addresses to the compiler.
template <class T>
union Specimen {
  constexpr Specimen() : nothing() {}
  constexpr ~Specimen() {}  // NOLINT(modernize-use-equals-default)
  char nothing;
  T value;
};
template <class T>
inline constexpr Specimen<T> kSpecimen;

template <class T, size_t... Position, size_t... Addition>
consteval auto dates_of_fields(std::index_sequence<Position...> /*positions*/,
                               std::index_sequence<Addition...> /*additions*/) {
  const void* const fields[] = {&boost::pfr::get<Position>(kSpecimen<T>.value)...};
  std::array<Format, sizeof...(Position)> dates{};
  Format since = kFirstFormat;
  for (size_t at = 0; at < dates.size(); ++at) {
    ((since = fields[at] == &(kSpecimen<T>.value.*std::get<Addition>(T::kAdded).field)
                  ? std::get<Addition>(T::kAdded).format
                  : since),
     ...);
    dates[at] = since;
  }
  return dates;
}

// The format that added each field.
template <Grown T>
inline constexpr auto kSince =
    dates_of_fields<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>(),
                       std::make_index_sequence<std::tuple_size_v<decltype(T::kAdded)>>());

// An optional or a container must be empty by default.
template <class T>
bool is_default(const T& value, const T& blank) {
  if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    return !value;
  } else if constexpr (kIs<T, std::variant>) {
    return value.index() == 0 && is_default(std::get<0>(value), std::get<0>(blank));
  } else if constexpr (kIs<T, std::pair>) {
    return is_default(value.first, blank.first) && is_default(value.second, blank.second);
  } else if constexpr (Container<T> && !std::is_aggregate_v<T>) {
    return value.empty();
  } else if constexpr (Struct<T>) {
    bool same = true;
    boost::pfr::for_each_field(value, [&](const auto& field, auto position) {
      same = same && is_default(field, boost::pfr::get<position>(blank));
    });
    return same;
  } else if constexpr (std::is_empty_v<T> || LeftOut<T>) {
    return true;
  } else {
    return value == blank;
  }
}

template <Grown T>
Format oldest_format_for(const T& value) {
  static const T blank{};
  Format format = kFirstFormat;
  boost::pfr::for_each_field(value, [&](const auto& field, auto position) {
    if constexpr (constexpr Format kAddedIn = kSince<T>[position]; kAddedIn > kFirstFormat) {
      if (kAddedIn > format && !is_default(field, boost::pfr::get<position>(blank))) format = kAddedIn;
    }
  });
  return format;
}

// A value is walked twice, to count its bytes and then to write them, so its buffer grows only once.
struct Counter {
  size_t size = 0;
  void varint(uint64_t value) { size += varint_size(value); }
  void bytes(const void* /*start*/, size_t count) { size += count; }
};
struct Writer {
  char* next;
  void varint(uint64_t value) { next = write_varint(next, value); }
  void bytes(const void* start, size_t count) {
    next = std::copy_n(static_cast<const char*>(start), count, next);
  }
};

template <class Out, class T>
void walk(Out& out, const T& value);

// Unlike a lambda, it is compiled once for each type of field, and not again for each struct.
template <class Out>
struct FieldWalker {
  Out& out;
  template <class Field>
  [[gnu::always_inline]] void operator()(const Field& field) const {
    walk(out, field);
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
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    if constexpr (requires { out.shared(value); }) {
      out.shared(value);
    } else {
      walk(out, value.view());
    }
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    out.varint(value ? 1 : 0);
    if (value) walk(out, *value);
  } else if constexpr (kIs<T, std::variant>) {
    out.varint(value.index());
    std::visit(FieldWalker<Out>{out}, value);
  } else if constexpr (kIs<T, std::pair>) {
    walk(out, value.first);
    walk(out, value.second);
  } else if constexpr (Container<T>) {
    out.varint(value.size());
    for (const auto& element : value) walk(out, element);
  } else if constexpr (Grown<T>) {
    const Format format = oldest_format_for(value);
    if (const uint64_t mark = stamp<T>(format); format > kFirstFormat) out.bytes(&mark, sizeof mark);
    boost::pfr::for_each_field(value, [&](const auto& field, auto position) {
      if (kSince<T>[position] <= format) walk(out, field);
    });
  } else if constexpr (!std::is_empty_v<T> && !LeftOut<T>) {
    boost::pfr::for_each_field(value, FieldWalker<Out>{out});
  }
}
}  // namespace codec

}  // namespace varde
