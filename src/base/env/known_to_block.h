#pragma once

namespace varde {

// While one lives, the simulator lets this thread's event loop wait for a read of a data file. Each is a
// limit that docs/internals/storage.md states.
class KnownToBlock {
 public:
  KnownToBlock() { ++count; }
  KnownToBlock(const KnownToBlock&) = delete;
  KnownToBlock& operator=(const KnownToBlock&) = delete;
  ~KnownToBlock() { --count; }

  static bool now() { return count > 0; }

 private:
  static inline thread_local int count = 0;
};

}  // namespace varde
