// Lists every type that passes through base/codec.h, with golden bytes, for scripts/formats to compare.
// Encoding or decoding a type is what enrols it, so none can be forgotten. That costs no instruction, and the
// linker drops all of this from a program that never asks for the listing.
#pragma once

#include <initializer_list>
#include <set>

#include "base/codec_walk.h"

namespace varde::codec {

// Facts about types, one to a line, as a program of format `as_of` would state them. All that does not depend
// on a type is in here, since the templates below are compiled in hundreds of files.
class Listing {
 public:
  // A value whose type is known only to its functions.
  struct Erased {
    void* value;
    std::string (*sample)(Listing&, void* value, size_t seed);
    Bytes (*bytes)(const void* value);  // Null for a field of a struct that has never grown.
  };
  using Namer = std::string (*)(Listing&);  // A list_type().

  explicit Listing(Format as_of) : as_of_(as_of) {}

  [[nodiscard]] Format as_of() const { return as_of_; }
  [[nodiscard]] const std::set<std::string>& facts() const { return facts_; }

  void add_bytes(std::string_view name, BytesView bytes);
  void add_whole(Namer type);
  void add_verb(int verb, Namer message, Namer reply);  // `reply` may be null.
  // `type`, `values` and `pointers` are what spelled() returns. A result is how other facts name the type.
  void add_fixed(const char* type, const char* pointers, std::initializer_list<Namer> fields, size_t size);
  std::string add_enum(const char* type, const char* values, size_t size);
  std::string add_empty(const char* type);
  // It samples the fields. `since` is as kSince, or null if the struct has never grown.
  std::string add_struct(const char* type, const char* pointers, Erased whole, const Erased* fields,
                         size_t count, const Format* since);
  std::string add_variant(const std::string& first, std::initializer_list<Namer> others);

 private:
  struct Field {
    std::string type;
    Format since = kFirstFormat;
    Bytes blank;  // Of an added field: what older bytes decode to.
  };

  void add(std::string fact);
  std::string add_fields(const char* type, const char* pointers, const std::vector<Field>& fields);

  Format as_of_;
  std::set<std::string> facts_;
  std::set<std::string> open_;  // The structs being sampled. One may contain itself.
};

std::string plain_name(const char* name);
std::string number_name(char kind, size_t bits);
std::string duration_name(intmax_t per_second);
std::string wrapper_name(const char* wrapper, const std::string& held);
std::string pair_name(const std::string& first, const std::string& second);
std::string array_name(const std::string& element, size_t size);

// The compiler's spelling of template arguments.
template <class T>
constexpr const char* spelled() {
  return __PRETTY_FUNCTION__;
}
template <auto... Values>
constexpr const char* spelled() {
  return __PRETTY_FUNCTION__;
}

// The spelling of a field's address has its name.
template <class T, size_t... Position>
const char* spelled_fields(std::index_sequence<Position...> /*positions*/) {
  return spelled<&boost::pfr::get<Position>(kSpecimen<T>.value)...>();
}
template <class T, size_t... Value>
const char* spelled_values(std::index_sequence<Value...> /*values*/) {
  return spelled<static_cast<T>(Value)...>();
}

template <class T>
[[clang::optnone]] Bytes bytes_of(const T& value) {
  Counter counter;
  walk(counter, value);
  Bytes bytes(counter.size, 0);
  Writer writer{bytes.data()};
  walk(writer, value);
  return bytes;
}

// Gives `value` contents that follow from its type and `seed` alone, lists its parts, and names its type.
template <class T>
std::string sample(Listing& listing, T& value, size_t seed);

template <class T>
[[clang::optnone]] std::string list_type(Listing& listing) {
  std::remove_const_t<T> value{};
  return sample(listing, value, 0);
}

template <class T>
[[clang::optnone]] std::string sample_erased(Listing& listing, void* value, size_t seed) {
  return sample(listing, *static_cast<T*>(value), seed);
}
template <class T>
[[clang::optnone]] Bytes bytes_of_erased(const void* value) {
  return bytes_of(*static_cast<const T*>(value));
}

template <bool WithBytes>
struct FieldEraser {
  Listing::Erased* next;
  template <class Field>
  [[clang::optnone]] void operator()(Field& field) {
    *next = {&field, &sample_erased<Field>, nullptr};
    if constexpr (WithBytes) next->bytes = &bytes_of_erased<Field>;
    ++next;
  }
};

template <class T>
[[clang::optnone]] std::string sample_struct(Listing& listing, T& value) {
  constexpr size_t kCount = boost::pfr::tuple_size_v<T>;
  Listing::Erased fields[kCount];
  boost::pfr::for_each_field(value, FieldEraser<Grown<T>>{fields});
  const Format* since = nullptr;
  if constexpr (Grown<T>) since = kSince<T>.data();
  return listing.add_struct(spelled<T>(), spelled_fields<T>(std::make_index_sequence<kCount>()),
                            {&value, nullptr, &bytes_of_erased<T>}, fields, kCount, since);
}

template <class First, class... Rest>
[[clang::optnone]] std::string sample_variant(Listing& listing, std::variant<First, Rest...>& value,
                                              size_t seed) {
  return listing.add_variant(sample(listing, value.template emplace<0>(First{}), seed),
                             {&list_type<Rest>...});
}

template <class T>
[[clang::optnone]] std::string sample_container(Listing& listing, T& value, size_t seed) {
  std::remove_const_t<typename Element<T>::Type> element{};
  const std::string type = sample(listing, element, seed);
  if constexpr (requires { value.fill(element); }) {
    value.fill(element);
    return array_name(type, value.size());
  } else {
    value.clear();
    value.insert(value.end(), std::move(element));
    return wrapper_name("list", type);
  }
}

template <class T>
[[clang::optnone]] std::string sample(Listing& listing, T& value, size_t seed) {
  if constexpr (std::is_same_v<T, Timestamp>) {
    value = Timestamp{0x0102'0304'0506'0700 + seed};
    return plain_name("time");
  } else if constexpr (std::is_arithmetic_v<T>) {
    value = static_cast<T>(std::is_signed_v<T> ? -100.5 - seed : 200.5 + seed % 50);
    const char kind = std::is_floating_point_v<T> ? 'f' : std::is_signed_v<T> ? 'i' : 'u';
    return std::is_same_v<T, bool> ? plain_name("bool") : number_name(kind, 8 * sizeof(T));
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(1);
    return listing.add_enum(spelled<T>(), spelled_values<T>(std::make_index_sequence<256>()), sizeof(T));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    value = T(300 + seed);
    return duration_name(T::period::den / T::period::num);
  } else if constexpr (Text<T>) {
    value = BytesView("abcdefghi").substr(seed % 8, 2);
    return plain_name("bytes");
  } else if constexpr (kIs<T, std::optional>) {
    return wrapper_name("optional", sample(listing, value.emplace(typename T::value_type{}), seed));
  } else if constexpr (kIs<T, std::shared_ptr>) {
    const auto held = std::make_shared<std::remove_const_t<typename T::element_type>>();
    value = held;
    return wrapper_name("optional", sample(listing, *held, seed));
  } else if constexpr (kIs<T, std::variant>) {
    return sample_variant(listing, value, seed);
  } else if constexpr (kIs<T, std::pair>) {
    const std::string first = sample(listing, value.first, seed);
    return pair_name(first, sample(listing, value.second, seed + 1));
  } else if constexpr (Container<T>) {
    return sample_container(listing, value, seed);
  } else if constexpr (LeftOut<T>) {
    return plain_name("nothing");
  } else if constexpr (std::is_empty_v<T>) {
    return listing.add_empty(spelled<T>());
  } else {
    return sample_struct(listing, value);
  }
}

// A type that is encoded or decoded by itself, rather than as a part of another.
template <class T>
[[clang::optnone]] void list_whole(Listing& listing) {
  if constexpr (requires {
                  typename T::Reply;
                  T::kVerb;
                }) {
    listing.add_verb(T::kVerb, &list_type<T>, &list_type<typename T::Reply>);
  } else if constexpr (requires { T::kVerb; }) {
    listing.add_verb(T::kVerb, &list_type<T>, nullptr);
  } else if constexpr (kIs<T, std::pair> || kIs<T, std::vector>) {
    listing.add_whole(&list_type<T>);
  } else {
    list_type<T>(listing);
  }
}

// A struct that is copied as it lies in memory. It may be packed, so its fields are not touched.
template <class T, size_t... Position>
[[clang::optnone]] void list_fixed_fields(Listing& listing, std::index_sequence<Position...> positions) {
  listing.add_fixed(spelled<T>(), spelled_fields<T>(positions),
                    {&list_type<boost::pfr::tuple_element_t<Position, T>>...}, sizeof(T));
}
template <class T>
void list_fixed(Listing& listing) {
  list_fixed_fields<T>(listing, std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
}

// The linker gathers these in one array, from __start_varde_formats to __stop_varde_formats.
using Lister = void (*)(Listing&);
template <Lister Function>
[[gnu::used, gnu::section("varde_formats")]] inline constexpr Lister kEnrolled = Function;

template <class T>
void enrol() {
  static_cast<void>(&kEnrolled<&list_whole<T>>);
}
template <class T>
void enrol_fixed() {
  if constexpr (std::is_enum_v<T>) enrol<T>();
  if constexpr (Struct<T>) static_cast<void>(&kEnrolled<&list_fixed<T>>);
}

}  // namespace varde::codec
