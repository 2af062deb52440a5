#pragma once

#include <memory>

#include "base/types.h"

namespace varde {

// Bytes that never change, and that any thread may copy for nothing. Equal ones are held once in the
// process, however they came to it, so a node's threads do not each pay for theirs. They encode as Bytes do.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(BytesView bytes);
  SharedBytes(const Bytes& bytes) : SharedBytes(BytesView(bytes)) {}

  [[nodiscard]] BytesView view() const { return held_ ? BytesView(*held_) : BytesView(); }
  [[nodiscard]] size_t size() const { return view().size(); }
  // Tells equal bytes from others, without keeping them in memory.
  using Identity = std::weak_ptr<const Bytes>;
  [[nodiscard]] Identity identity() const { return held_; }
  bool operator==(const SharedBytes& other) const { return held_ == other.held_; }

 private:
  std::shared_ptr<const Bytes> held_;  // Null if empty.
};

}  // namespace varde
