// Reads one layer in the order in which it is stored. A reader that goes by keys meets a wide feature at
// every step, and this meets each once. But it passes over the whole layer, whatever the area.
#pragma once

#include "store/store.h"

namespace varde {

class Sweep {
 public:
  // Of the features visible at `at` whose boxes touch `area`. It does not touch the store again.
  Sweep(const Store& store, Layer layer, Timestamp at, const GridBox& area);

  // Those at hand. The caller removes what it has dealt with.
  std::vector<Bytes>& features() { return features_; }
  [[nodiscard]] bool ended() const;
  // Reads on, if none is at hand. Files are read on another thread and past the block cache. May throw
  // Damaged.
  Task<> refill(Env& env);

 private:
  struct Reader;
  std::shared_ptr<Reader> reader_;
  std::vector<Bytes> features_;
};

}  // namespace varde
