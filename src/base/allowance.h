// For a step whose cost shows only as it goes, such as comparing two geometries. It calls spend(), which
// unwinds it once its allowance is used up or nobody wants its result. As in effort.h, no clock is read.
#pragma once

#include <memory>
#include <optional>

#include "base/finally.h"
#include "base/types.h"

namespace varde {

// The most that one feature's geometry, or one pair of them, may take to judge.
inline constexpr Duration kGeometryStep = 50ns;
inline constexpr int64_t kMostGeometrySteps = 100'000'000;
inline constexpr Duration kMostForGeometry = kGeometryStep * kMostGeometrySteps;

namespace detail {
struct Allowance {
  Duration spent{};
  Duration limit = Duration::max();
  const std::weak_ptr<const void>* wanted = nullptr;
};
constinit inline thread_local Allowance allowance;
struct Overrun {};
}  // namespace detail

// Outside the two functions below it always returns. The caller must not be a coroutine.
inline void spend(Duration cost) {
  detail::Allowance& own = detail::allowance;
  own.spent += cost;
  if (own.spent > own.limit || (own.wanted != nullptr && own.wanted->expired())) throw detail::Overrun();
}

inline Duration spent_so_far() { return detail::allowance.spent; }

// Nothing if the step would spend more. An allowance around this one goes on counting.
template <class Step>
auto spending_at_most(Duration most, Step&& step) -> std::optional<decltype(step())> {
  detail::Allowance& own = detail::allowance;
  try {
    const Finally restore([&own, outer = own.limit] { own.limit = outer; });
    own.limit = std::min(own.limit, own.spent + most);
    return step();
  } catch (const detail::Overrun&) {
    spend({});
    return std::nullopt;
  }
}

// For a job on another thread. Nothing if `wanted` expires first.
template <class Job>
auto while_held(const std::weak_ptr<const void>& wanted, Job& job) -> std::optional<decltype(job())> {
  const Finally restore([outer = detail::allowance] { detail::allowance = outer; });
  detail::allowance = {.wanted = &wanted};
  try {
    spend({});
    return job();
  } catch (const detail::Overrun&) {
    return std::nullopt;
  }
}

}  // namespace varde
