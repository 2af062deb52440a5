#include "shard/validation.h"

#include "shard/scans.h"

namespace varde {
namespace {

constexpr Duration kBoxTest = 4ns;

}  // namespace

bool Validation::step(const Store& store, Meter& meter) {
  while (reads_.size() < premises_.size()) {
    if (meter.spent()) return false;
    const Query& query = premises_[reads_.size()].query;
    reads_.push_back(*Predicate::compile(query));
    regions_.push_back(Region::of(live_layer(query.collection), reads_.back()));
  }
  return scan(store, meter) && catch_up(store, meter);
}

bool Validation::scan(const Store& store, Meter& meter) {
  while (scanned_ < premises_.size()) {
    if (meter.spent()) return false;
    scan_from_ =
        first_change_slice(store, reads_[scanned_], premises_[scanned_].at, scan_from_, meter, first_);
    if (!scan_from_) ++scanned_;
  }
  return true;
}

bool Validation::catch_up(const Store& store, Meter& meter) {
  for (; !noted_.empty(); noted_.pop_front(), compared_ = 0) {
    const auto& [touch, at] = noted_.front();
    for (; compared_ < premises_.size() && at < first_; ++compared_) {
      if (meter.spent()) return false;
      charge(kBoxTest);
      if (at > premises_[compared_].at && touch.hits(regions_[compared_]) &&
          changed_at(store, reads_[compared_], touch.row.id, at))
        first_ = at;
    }
  }
  return true;
}

void Validation::scan_again() {
  scanned_ = 0;
  scan_from_.reset();
}

void Validation::note(const Pending& committed, Timestamp at) {
  if (committed.part->landing) scan_again();
  for (const Touch& touch : committed.touches) {
    if (touch.row.layer == live_layer(touch.row.layer.collection)) noted_.emplace_back(touch, at);
  }
}

}  // namespace varde
