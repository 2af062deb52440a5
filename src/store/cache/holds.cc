#include "store/cache/holds.h"

#include "store/cache/fetch.h"
#include "store/cache/patient_read.h"

namespace varde::storage {

Holds::Entry Holds::add(Fetch& fetch) {
  bytes_ += fetch.cost();
  return fetches_.insert(fetches_.end(), &fetch);
}

void Holds::remove(Entry entry) {
  bytes_ -= (*entry)->cost();
  fetches_.erase(entry);
}

// The newest stays, since its readers may have yet to wake.
void Holds::take_back_over(uint64_t limit) {
  while (bytes_ > limit && fetches_.size() > 1) {
    Fetch& oldest = *fetches_.front();
    !line_.empty() && line_.front()->holds(oldest) ? oldest.spare() : oldest.let_go();
  }
}

void Holds::join(PatientRead& reader) {
  line_.push_back(&reader);
  if (line_.size() <= 2) line_.front()->watch_turn();
}

void Holds::leave(PatientRead& reader) {
  const bool was_first = is_first(reader);
  line_.remove(&reader);
  if (was_first && !line_.empty()) line_.front()->begin_turn();
}

}  // namespace varde::storage
