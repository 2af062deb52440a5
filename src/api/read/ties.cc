#include "api/read/ties.h"

namespace varde::api {

void describe_ties(const Ties& all, std::vector<JsonText::Member>& members) {
  Ties ties{all.sources, all.heirs, all.is_new};
  for (const FeatureId id : all.doubts.value_or(std::set<FeatureId>())) {
    ties.sources.erase(id);
    ties.heirs.erase(id);
  }
  const auto id_of = [](const auto& relation) { return id_json(relation.first, relation.second); };
  charge(Duration(200ns) * (ties.sources.size() + ties.heirs.size()));
  if (ties.is_new && ties.sources.size() == 1) {
    members.emplace_back("splitFrom", id_of(*ties.sources.begin()));
  } else if (!ties.sources.empty()) {
    members.emplace_back("joinedFrom", JsonText::array_of(ties.sources, id_of));
  }
  if (!ties.heirs.empty()) members.emplace_back("passedTo", JsonText::array_of(ties.heirs, id_of));
}

}  // namespace varde::api
