#include "shard/read/lowest.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace varde {
namespace {

size_t bytes_of(const Version& row) { return kRowHeaderBytes + row.feature.bytes().size(); }

}  // namespace

Lowest::Lowest(const Predicate& read, Position from, Key end, size_t limit, size_t bytes)
    : read_(read),
      from_(from),
      keys_{from.key, end},
      keep_(limit + 1),
      bytes_(bytes),
      placed_(from > Position{first_key(read.area())} || last_key(read.area()) >= end) {
  rows_.reserve(std::min<size_t>(2 * batch(), 256));
}

auto Lowest::by_position() const {
  return [rows = rows_.data()](const Place& a, const Place& b) {
    if (a.key == b.key) [[unlikely]]
      return rows[a.row].feature.id() < rows[b.row].feature.id();
    return a.key < b.key;
  };
}

void Lowest::offer(const VersionBatch& found) {
  const size_t earlier = rows_.size();
  read_.add_matches(found, rows_);
  if (placed_) place_new_rows();
  size_t bytes = 0;
  for (const Version& row : rows().subspan(earlier)) bytes += bytes_of(row);
  offered_bytes_ += bytes;
  if (rows_.size() >= 2 * keep_) trim();
  if (offered_bytes_ > bytes_ + trimmed_at_ && rows_.size() > 2 * trimmed_to_) trim_to_bytes();
}

void Lowest::sort() {
  if (rows_.size() > keep_) trim();
  sort_places();
  keep_first(places_.size());
}

Position Lowest::highest() const {
  if (places_.empty()) return {};
  const Place last = std::ranges::max(places_, by_position());
  return {last.key, rows_[last.row].feature.id()};
}

void Lowest::place_new_rows() {
  placed_ = true;
  places_.reserve(rows_.capacity());
  for (const Version& row : rows().subspan(places_.size())) {
    const Position position = read_.position(row.feature);
    if (position.key >= keys_.end || position < from_) continue;
    rows_[places_.size()] = row;
    places_.push_back({position.key, places_.size()});
  }
  rows_.erase(rows_.begin() + std::ssize(places_), rows_.end());
}

void Lowest::sort_places() {
  place_new_rows();
  boost::sort::pdqsort_branchless(places_.begin(), places_.end(), by_position());
}

void Lowest::keep_first(size_t count) {
  places_.resize(count);
  spare_.clear();
  spare_.reserve(rows_.capacity());
  for (Place& place : places_) spare_.push_back(rows_[std::exchange(place.row, spare_.size())]);
  std::swap(rows_, spare_);
}

void Lowest::trim() {
  place_new_rows();
  if (places_.size() < keep_) return;
  const auto last = places_.begin() + static_cast<ptrdiff_t>(keep_) - 1;
  std::ranges::nth_element(places_, last, by_position());
  keys_.end = last->key + 1;
  keep_first(keep_);
}

void Lowest::trim_to_bytes() {
  sort_places();
  size_t count = 0;
  for (size_t bytes = 0; count < places_.size() && bytes < bytes_; ++count)
    bytes += bytes_of(rows_[places_[count].row]);
  if (count < places_.size()) keys_.end = places_[count++].key + 1;
  keep_first(count);
  trimmed_at_ = offered_bytes_;
  trimmed_to_ = count;
}

}  // namespace varde
