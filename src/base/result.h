#pragma once

#include <fmt/core.h>

#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <variant>

#include "base/check.h"

namespace varde {

// Travels between nodes: add at the end only.
enum class Errc : uint8_t {
  invalid,          // Malformed input.
  unprocessable,    // Well-formed input that cannot be applied.
  not_found,        //
  exists,           // The name or id is taken.
  stale,            // If-Match failed.
  too_large,        // Past a stated limit.
  conflict,         //
  history_gone,     //
  overloaded,       // Nothing was done, and nothing will be.
  unavailable,      // Likewise.
  outcome_unknown,  // It may have been done, or may still be.
  moved,            // Internal: this host does not lead that group or key. Nothing was done.
  disk_full,        //
  io,               //
  unauthenticated,  //
  forbidden,        //
  deleted,          // It rests on a collection that has been deleted. This try wrote nothing.
};

struct Error {
  Errc code{};
  std::string detail;  // Names the cause, for a person.
};

template <class... Args>
Error fail(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

struct Done {};

template <class T = Done>
class [[nodiscard]] Result {
 public:
  template <class U = T>
    requires std::is_constructible_v<T, U&&> && (!std::is_same_v<std::remove_cvref_t<U>, Error>) &&
             (!std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  [[nodiscard]] bool is(Errc code) const { return !*this && error().code == code; }
  [[nodiscard]] const Error& error() const { return std::get<1>(state_); }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  std::variant<T, Error> state_;
};
using Status = Result<Done>;

// Thrown where stored bytes fail their checksum or cannot be read. It unwinds to the replica that owns
// them, which then repairs itself from a peer.
struct Damaged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace varde

// Yields the value of a Result, or returns its error from the enclosing function or coroutine.
#define VARDE_TRY_WITH(leave, ...)   \
  ({                                 \
    auto tried = (__VA_ARGS__);      \
    if (!tried) leave tried.error(); \
    *std::move(tried);               \
  })
#define TRY(...) VARDE_TRY_WITH(return, __VA_ARGS__)
#define CO_TRY(...) VARDE_TRY_WITH(co_return, __VA_ARGS__)
