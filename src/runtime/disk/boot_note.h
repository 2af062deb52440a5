#pragma once

#include <span>

#include "base/types.h"
#include "runtime/posix.h"

namespace varde {

// The memory behind Env::note(): a shared page that outlives the process, but not the boot.
class BootNote {
 public:
  // Empty, with a warning in the log, if the machine offers no such memory to this user, or if a twin of this
  // host has it.
  BootNote(std::string_view cluster, HostId host);
  BootNote(const BootNote&) = delete;
  BootNote& operator=(const BootNote&) = delete;
  ~BootNote();

  [[nodiscard]] std::span<char> bytes() const { return bytes_; }

 private:
  Fd lock_;
  std::span<char> bytes_;
};

}  // namespace varde
