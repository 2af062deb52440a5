// What a File may offer besides: reads that go side by side, and past the operating system's cache.
#pragma once

#include "base/env/env.h"

namespace varde {

struct ByteRange {
  uint64_t offset = 0;
  size_t size = 0;
};

// Destroying it waits for the disk.
class ReadsUnderWay {
 public:
  virtual ~ReadsUnderWay() = default;
  // Waits for one of the ranges. Its bytes last as long as this. If there are none, File::read() decides.
  virtual std::optional<BytesView> take(size_t index) = 0;
};

class ReadsDirectly {
 public:
  // Null if File::read() is the better way for now. It may block.
  [[nodiscard]] virtual std::unique_ptr<ReadsUnderWay> begin_reads(std::span<const ByteRange>) const = 0;

 protected:
  ~ReadsDirectly() = default;
};

inline std::unique_ptr<ReadsUnderWay> begin_direct_reads(const File& file,
                                                         std::span<const ByteRange> ranges) {
  const auto* direct = dynamic_cast<const ReadsDirectly*>(&file);
  return direct != nullptr ? direct->begin_reads(ranges) : nullptr;
}

}  // namespace varde
