// Values in which no member has its default, however deep it lies and whenever it was added.
#pragma once

#include "base/codec.h"
#include "base/random.h"

namespace varde {

template <class T>
void fill(T& value, Random& random) {
  if constexpr (std::is_same_v<T, bool>) {
    value = !value;
  } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T> || codec::kIs<T, std::chrono::duration>) {
    value = static_cast<T>(10 + random.below(100));
  } else if constexpr (codec::Text<T>) {
    value = std::to_string(random.next());
  } else if constexpr (codec::kIs<T, std::optional>) {
    fill(value.emplace(typename T::value_type{}), random);
  } else if constexpr (codec::kIs<T, std::variant>) {
    fill(value.template emplace<std::variant_size_v<T> - 1>(), random);
  } else if constexpr (codec::kIs<T, std::pair>) {
    fill(value.first, random);
    fill(value.second, random);
  } else if constexpr (requires { value.fill({}); }) {
    for (auto& element : value) fill(element, random);
  } else if constexpr (codec::Container<T>) {
    for (uint64_t left = 1 + random.below(3); left > 0; --left) {
      typename codec::Element<T>::Type element{};
      fill(element, random);
      value.insert(value.end(), std::move(element));
    }
  } else if constexpr (codec::LeftOut<T>) {
    fill_by_hand(value, random);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { fill(field, random); });
  }
}

}  // namespace varde
