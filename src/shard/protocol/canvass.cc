#include "shard/protocol/canvass.h"

#include "base/hash.h"

namespace varde {

void Coverage::add(KeyRange keys) {
  const auto begin = hash128(encode(keys.begin)), end = hash128(encode(keys.end));
  merge({{end[0] - begin[0], end[1] - begin[1]}});
}

void Coverage::merge(const Coverage& other) { sum = {sum[0] + other.sum[0], sum[1] + other.sum[1]}; }

bool Coverage::is_whole() const {
  Coverage whole;
  whole.add({});
  return sum == whole.sum;
}

void Totals::merge(const Totals& other) {
  features += other.features;
  if (other.bounds) bounds = bounds.value_or(*other.bounds).merged(*other.bounds);
}

void Canvassed::merge(Canvassed other) {
  rest.insert(rest.end(), other.rest.begin(), other.rest.end());
  looked_to = std::min(looked_to, other.looked_to);
  for (const auto& [collection, more] : other.totals) totals[collection].merge(more);
  has_too_many_traits |= other.has_too_many_traits;
  is_surveying |= other.is_surveying;
  add(std::move(other.traits));
  coverage.merge(other.coverage);
  led.insert(led.end(), other.led.begin(), other.led.end());
}

void Canvassed::add(Traits more) {
  traits.add(std::move(more));
  has_too_many_traits |= !traits.check_size();
  if (has_too_many_traits) traits = {};
}

SurveyRequest Question::survey_of(Key key) const {
  return {key, collections.front(), overlay, confirm ? kNever : at.value_or(kNever)};
}

}  // namespace varde
