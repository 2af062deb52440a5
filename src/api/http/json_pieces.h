// Parsing a long text without holding up the loop.
#pragma once

#include "base/env/meter.h"

namespace varde::api {

inline constexpr Duration kJsonKilobyte = 6us;  // To parse it, and make features of it.

// A JSON object whose members are long arrays, cut so that each piece can be parsed by itself. Only that
// shows whether the text is JSON: it is if the skeleton is, and each run is once it has brackets round it.
struct JsonPieces {
  using Runs = std::vector<std::string_view>;  // Each is some elements, with the commas between them.

  Bytes skeleton;  // The text, with `[N]` in the place of arrays[N].
  std::vector<Runs> arrays;

  // A run ends with the element that takes it past `run_bytes`. Arrays beyond `most_arrays` stay in the
  // skeleton.
  static Task<Result<JsonPieces>> cut(Meter& meter, std::string_view text, size_t run_bytes,
                                      size_t most_arrays);
};

// Calls parse(text), which costs `kilobyte` for each. If that is too long, another thread does it on a copy,
// so `parse` must own all else that it touches.
template <class Parse, class T = std::invoke_result_t<Parse&, std::string_view>>
Task<T> parse_text(Env& env, Meter& meter, std::string_view text, Duration kilobyte, Parse parse) {
  constexpr size_t kCopied = 256 << 10;
  if (meter.spent()) co_await meter.refill();
  const Duration cost = per_kilobyte(kilobyte, text.size());
  if (!is_too_long(env, cost)) {
    charge(cost);
    co_return parse(text);
  }
  Bytes copy;
  copy.reserve(text.size());
  while (copy.size() < text.size()) {
    co_await meter.pace();
    charge(per_kilobyte(500ns, std::min(kCopied, text.size())));
    copy += text.substr(copy.size(), kCopied);
  }
  auto job = [copy = std::move(copy), parse = std::move(parse)]() mutable {
    return parse(std::exchange(copy, {}));
  };
  co_return co_await offload(env, Work::costly, std::move(job));
}

}  // namespace varde::api
