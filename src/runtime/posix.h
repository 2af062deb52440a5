#pragma once

#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace varde {

// An open file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {
    if (fd_ >= 0) ++count_;
  }
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ < 0) return;
    ::close(fd_);
    --count_;
  }

  explicit operator bool() const { return fd_ >= 0; }
  [[nodiscard]] int get() const { return fd_; }
  // In the whole process. Listing /proc/self/fd would take too long with many clients.
  static int64_t count() { return count_; }

 private:
  inline static std::atomic<int64_t> count_ = 0;
  int fd_ = -1;
};

// The system call that just failed, as "cannot <action> <subject>: <reason>".
inline Error system_failure(std::string_view action, std::string_view subject) {
  const int number = errno;
  const Errc code = number == ENOSPC || number == EDQUOT ? Errc::disk_full
                    : number == ENOENT                   ? Errc::not_found
                                                         : Errc::io;
  return fail(code, "cannot {} {}: {}", action, subject, std::generic_category().message(number));
}

}  // namespace varde
