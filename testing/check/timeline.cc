#include "check/timeline.h"

#include <fmt/core.h>

#include <algorithm>

namespace varde::check {

std::span<const Version> Life::since(Timestamp at) const {
  return {std::prev(std::ranges::upper_bound(versions_, at, {}, &Version::at)), versions_.end()};
}

std::span<const Version> Life::during(const Call& call, Timestamp not_before) const {
  std::span<const Version> versions = since(not_before);
  for (size_t index = versions.size(); index-- > 1;) {
    if (call.precedes(versions[index].call)) {
      versions = versions.first(index);
    } else if (versions[index].call.precedes(call)) {
      return versions.subspan(index);
    }
  }
  return versions;
}

void Timeline::write(const Ref& ref, Version version) {
  const auto [feature, is_new] = features_.try_emplace(ref, Entry{.reach = reaches_.size()});
  if (is_new) reaches_.push_back({.feature = &*feature});
  if (version.image && version.image->shape) {
    const Area& bounds = version.image->shape->bounds;
    Area& reach = reaches_[feature->second.reach].area;
    reach = {std::min(reach.west, bounds.west), std::min(reach.south, bounds.south),
             std::max(reach.east, bounds.east), std::max(reach.north, bounds.north)};
  }
  feature->second.life.versions_.push_back(version);
}

const Life& Timeline::life(const Ref& ref) const {
  const auto found = features_.find(ref);
  return found == features_.end() ? unborn_ : found->second.life;
}

void Timeline::visit(const Query& query, FunctionRef<void(const Ref&, const Life&)> visitor) const {
  if (query.id) {
    const Ref ref{query.layer, *query.id};
    return visitor(ref, life(ref));
  }
  for (const auto& [area, feature] : reaches_) {
    if ((!query.area || area.touches(*query.area)) && query.concerns(feature->first)) {
      visitor(feature->first, feature->second.life);
    }
  }
}

Answer Timeline::answer(const Query& query, Timestamp at) const {
  Answer answer;
  visit(query, [&](const Ref& ref, const Life& life) {
    if (const Image shown = query.shows(life.at(at))) answer.emplace(ref.id, *shown);
  });
  return answer;
}

std::string discrepancy(const Read& read, const Answer& truth) {
  if (read.count) {
    if (*read.count == truth.size()) return {};
    return fmt::format("{} read {} as {}, but it is {}", describe(read.call), describe(read.query),
                       *read.count, truth.size());
  }
  const auto find = [](const Answer& answer, const std::string& id) {
    return answer.contains(id) ? Image(answer.at(id)) : std::nullopt;
  };
  const Answer* const required = read.complete ? &truth : &read.answer;
  for (const Answer* side : {read.query.drawn ? required : &read.answer, required}) {
    for (const auto& [id, item] : *side) {
      if (find(read.answer, id) == find(truth, id)) continue;
      return fmt::format("{} read {} and saw {} as {}, but it is {}", describe(read.call),
                         describe(read.query), id, describe(find(read.answer, id)),
                         describe(find(truth, id)));
    }
  }
  return {};
}

std::string describe(const Call& call) {
  return fmt::format("client {} ({:.6f} to {:.6f} s{})", call.client, call.sent / 1.0s, call.answered / 1.0s,
                     call.token ? ", with a token" : "");
}

std::string describe(Timestamp at) { return fmt::format("{:016x}", raw(at)); }

}  // namespace varde::check
