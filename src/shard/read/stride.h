// Goes through a store's rows in stretches of keys, whose length it adapts to fill a slice. It tests the
// filter first, on the rows as they are stored, so a row that fails costs neither a position nor a copy.
#pragma once

#include "map/feature/index_keys.h"
#include "map/feature/key_screen.h"
#include "shard/protocol/evaluator.h"

namespace varde {

class Stride {
 public:
  using Offer = FunctionRef<void(const Version&, size_t tag)>;
  using Scan = FunctionRef<void(const KeyRange&, Offer)>;

  // Whether the read has a filter that is cheap enough for that.
  static bool sifts(const Predicate& read);

  // The next stretch, which begins at `from` and ends by `end`.
  [[nodiscard]] KeyRange next(Key from, Key end) const;
  // Offers the rows that may match and have their positions in the stretch. It and `take` may lower keys.end.
  // False if that took too long: its findings are then void, and the next stretch is shorter.
  bool pass(const Env& env, const Predicate& read, KeyRange& keys, Scan scan, Offer take);
  void succeed(const Env& env);  // After a pass that has missed nothing.
  // No stretch is short enough, as with thousands of rows on one key.
  [[nodiscard]] bool is_stuck() const { return failures_ >= 4; }

  // Rows that it has met, and about how many of those belong to other stretches.
  uint64_t met = 0, passed_over = 0;

 private:
  bool may_match(const Filter& filter, const Version& row);

  std::optional<KeyScreen> screen_;
  Key length_ = kEndKey;
  Key last_length_ = 0;
  size_t last_rows_ = 0;
  Duration took_{};
  int failures_ = 0;  // In a row.
};

}  // namespace varde
