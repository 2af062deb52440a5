// Keeps the chunks of a load in the file's order where that matters. Each chunk stores its records by rising
// key, and never overtakes an earlier one, so all can be under way at once.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "map/geo/grid.h"

namespace varde {

// Any thread may call it.
class Procession {
 public:
  void join(uint64_t chunk);  // In rising order.
  // The chunk has stored all its keys below `first`. Waits until the earlier ones have passed `last`.
  // False once the load has been called off.
  bool advance(uint64_t chunk, Key first, Key last);
  void leave(uint64_t chunk);
  void call_off();

 private:
  std::mutex mutex_;
  std::condition_variable moved_;
  std::map<uint64_t, Key> reached_;
  bool called_off_ = false;
};

}  // namespace varde
