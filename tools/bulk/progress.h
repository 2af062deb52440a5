#pragma once

#include <mutex>

#include "base/types.h"

namespace varde {

// Reports a long job on standard error: on one line at a terminal, otherwise a line now and then.
// Any thread may call it.
class Progress {
 public:
  explicit Progress(std::string verb);  // Such as "imported".

  // `share_done` is of the whole job, or zero if that is unknown.
  void add(uint64_t features, double share_done = 0);
  void note(std::string_view line);
  void finish();

 private:
  void print(double share_done);
  void clear_line() const;

  std::mutex mutex_;
  std::string verb_;
  bool terminal_;
  uint64_t features_ = 0;
  Instant started_, printed_;
};

void print_note(std::string_view line);  // At a terminal it replaces the line of progress.

// A signal that ends the program first prints this, in place of any earlier advice.
void print_when_interrupted(const std::string& advice);

}  // namespace varde
