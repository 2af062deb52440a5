#include "shard/protocol/canvass.h"

#include "base/hash.h"
#include "replication/raft/types.h"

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

void TeamsRequest::Reply::merge(Reply other) {
  for (auto& [voters, keys] : other.teams) teams[voters].merge(keys);
}

bool TeamsRequest::Reply::has_every_majority() const {
  Coverage vouched;
  for (const auto& [voters, keys] : teams) {
    charge(200ns);
    const Membership members{.voters = voters};
    const auto agreed = std::ranges::find_if(keys, [&](const auto& one) {
      return members.is_majority([&](HostId voter) {
        const auto told = keys.find(voter);
        return told != keys.end() && told->second.sum == one.second.sum;
      });
    });
    if (agreed != keys.end()) vouched.merge(agreed->second);
  }
  return vouched.is_whole();
}

SurveyRequest Question::survey_of(Key key) const {
  return {key, collections.front(), overlay, confirm ? kNever : at.value_or(kNever)};
}

}  // namespace varde
