// Bounds what all readers together keep from eviction.
#pragma once

#include <cstdint>
#include <list>

namespace varde {
class PatientRead;
}

namespace varde::storage {

class Fetch;

// Readers hold the fetches that they have made. Past a limit the oldest are taken back, whoever holds them. A
// reader that cannot do without those joins a line, and nothing is taken from the first in it. So every
// reader comes to an end, and what is held is at most the limit and what one of them needs at once.
class Holds {
 public:
  using Entry = std::list<Fetch*>::iterator;
  Entry add(Fetch& fetch);
  void remove(Entry entry);
  void take_back_over(uint64_t limit);
  [[nodiscard]] uint64_t bytes() const { return bytes_; }  // Without what the first in line has been spared.

  void join(PatientRead& reader);
  void leave(PatientRead& reader);
  [[nodiscard]] bool is_first(const PatientRead& reader) const {
    return !line_.empty() && line_.front() == &reader;
  }
  [[nodiscard]] bool keeps_any_waiting() const { return line_.size() > 1; }

 private:
  std::list<Fetch*> fetches_;  // In the order of their ends.
  uint64_t bytes_ = 0;
  std::list<PatientRead*> line_;
};

}  // namespace varde::storage
