#include "bulk/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

namespace varde {

constexpr std::string_view kClearLine = "\r\033[K";

Progress::Progress(std::string verb)
    : verb_(std::move(verb)),
      terminal_(isatty(STDERR_FILENO) != 0),
      started_(std::chrono::steady_clock::now()),
      printed_(started_) {}

void Progress::add(uint64_t features, double share_done) {
  const std::scoped_lock lock(mutex_);
  features_ += features;
  if (std::chrono::steady_clock::now() - printed_ < (terminal_ ? 200ms : 5000ms)) return;
  print(share_done);
  if (!terminal_) fmt::print(stderr, "\n");
}

void Progress::note(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  print_note(line);
}

void print_note(std::string_view line) {
  fmt::print(stderr, "{}{}\n", isatty(STDERR_FILENO) != 0 ? kClearLine : "", line);
}

void Progress::finish() {
  const std::scoped_lock lock(mutex_);
  print(0);
  fmt::print(stderr, "\n");
}

void Progress::print(double share_done) {
  printed_ = std::chrono::steady_clock::now();
  const double seconds = std::chrono::duration<double>(printed_ - started_).count();
  clear_line();
  fmt::print(stderr, "{} {} features in {:.1f} s, {:.0f} a second", verb_, features_, seconds,
             static_cast<double>(features_) / seconds);
  if (share_done > 0) fmt::print(stderr, " ({:.0f}%)", 100 * share_done);
}

void Progress::clear_line() const {
  if (terminal_) fmt::print(stderr, "{}", kClearLine);
}

void print_when_interrupted(const std::string& advice) {
  static std::string line;
  line = "\n" + advice + "\n";
  const auto print_and_end = [](int number) {
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
    std::ignore = std::signal(number, SIG_DFL);
    std::ignore = std::raise(number);
  };
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) {
    if (std::signal(number, print_and_end) == SIG_IGN) std::ignore = std::signal(number, SIG_IGN);
  }
}

}  // namespace varde
