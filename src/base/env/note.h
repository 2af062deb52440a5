// Who keeps what in Env::note(). A note outlives an upgrade, so nothing here may move.
#pragma once

#include <cstring>
#include <span>

#include "base/codec.h"
#include "base/hash.h"

namespace varde::note {

inline constexpr size_t kLife = 0, kCeiling = 40;  // replication/restart/lives.cc
inline constexpr size_t kBoot = 56;                // catalog/cache/clock_guesses.cc
inline constexpr size_t kSightings = 64;           // replication/restart/sightings.cc, up to the end.
inline constexpr size_t kBytes = 16 << 10;

// A process may be killed while it writes.
template <class Value>
struct Checked {
  static_assert(std::has_unique_object_representations_v<Value>);
  Value note;
  uint64_t crc = 0;

  [[nodiscard]] uint64_t own_crc() const {
    return crc32c({reinterpret_cast<const char*>(&note), sizeof note});
  }
};

// Value{} unless one was stored there whole.
template <class Value>
Value load(std::span<char> memory, size_t offset) {
  if (memory.empty()) return {};
  const auto found = load_fixed<Checked<Value>>(memory.data() + offset);
  return found.crc == found.own_crc() ? found.note : Value{};
}

template <class Value>
void store(std::span<char> memory, size_t offset, Value value) {
  Checked<Value> checked{value};
  checked.crc = checked.own_crc();
  if (!memory.empty()) std::memcpy(memory.data() + offset, &checked, sizeof checked);
}

}  // namespace varde::note
