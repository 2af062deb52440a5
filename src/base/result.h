#pragma once

#include <fmt/core.h>

#include <memory>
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
[[gnu::cold]] Error fail(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

struct Done {};

namespace detail {
[[noreturn]] void throw_wrong_side();
}

// A value or an error. Taking the one that it does not hold throws. It is a bare union since the moves and
// destructors of a std::variant are not inlined, and every request passes dozens of these along.
template <class T = Done>
class [[nodiscard]] Result {
 public:
  template <class U = T>
    requires std::is_constructible_v<T, U&&> && (!std::is_same_v<std::remove_cvref_t<U>, Error>) &&
                 (!std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : value_(std::forward<U>(value)), ok_(true) {}
  Result(Error error) : error_(std::move(error)), ok_(false) {}
  Result(const Result& other)
    requires std::is_copy_constructible_v<T>
      : ok_(other.ok_) {
    construct_from(other);
  }
  Result(Result&& other) noexcept : ok_(other.ok_) { construct_from(std::move(other)); }
  Result& operator=(const Result& other)
    requires std::is_copy_constructible_v<T>
  {
    *this = Result(other);
    return *this;
  }
  Result& operator=(Result&& other) noexcept {
    if (this == &other) return *this;
    destroy();
    ok_ = other.ok_;
    construct_from(std::move(other));
    return *this;
  }
  ~Result() { destroy(); }

  explicit operator bool() const { return __builtin_expect(ok_, true); }
  [[nodiscard]] bool is(Errc code) const { return !*this && error_.code == code; }
  [[nodiscard]] const Error& error() const { return expect(false), error_; }
  T& operator*() & { return expect(true), value_; }
  const T& operator*() const& { return expect(true), value_; }
  T&& operator*() && { return std::move(**this); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  void expect(bool ok) const {
    if (ok != ok_) detail::throw_wrong_side();
  }
  template <class Other>
  void construct_from(Other&& other) {
    if (*this) {
      std::construct_at(&value_, std::forward<Other>(other).value_);
    } else {
      std::construct_at(&error_, std::forward<Other>(other).error_);
    }
  }
  void destroy() { *this ? std::destroy_at(&value_) : std::destroy_at(&error_); }

  union {
    T value_;      // NOLINT(readability-identifier-naming): it is private.
    Error error_;  // NOLINT(readability-identifier-naming)
  };
  bool ok_;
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
