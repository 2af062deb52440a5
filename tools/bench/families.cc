#include "bench/families.h"

#include "map/feature/json.h"

namespace varde::bench {
namespace {

struct Member {
  FeatureId id;
  uint64_t number = 0;
  uint32_t base = 0, theirs = 0, merged = 0;  // Its surveys.
  bool has_contested_shape = false;
};

Member member_in(BytesView clash) {
  const auto found_in = [&](BytesView side) {
    return found_in_properties(json::find(json::find(clash, side), R"("properties")")).value_or(Found{});
  };
  const Found merged = found_in(R"("merged")");
  return {parse_id(name_of_client_id(json::find(clash, R"("id")"))).value_or(FeatureId{}),
          merged.number,
          found_in(R"("base")").revision.survey,
          found_in(R"("theirs")").revision.survey,
          merged.revision.survey,
          json::find(clash, R"("contested")").find(R"("/geometry")") != BytesView::npos};
}

}  // namespace

void Families::read(BytesView conflicts) {
  if (inherited_.empty() && conflicts.find(R"("pieces":)") == BytesView::npos) return;
  json::for_each_element(json::find(conflicts, R"("conflicts")"), [&](BytesView clash) {
    std::vector<Member> family{member_in(clash)};
    if (const BytesView pieces = json::find(clash, R"("pieces")"); !pieces.empty())
      json::for_each_element(pieces, [&](BytesView piece) { family.push_back(member_in(piece)); });
    for (const Member& one : family) {
      if (one.merged == one.theirs) {
        inherited_.erase(one.number);
      } else if (one.base == one.theirs && std::ranges::count(family, one.merged, &Member::theirs) > 0) {
        inherited_[one.number] = one.merged;
      }
      if (family.size() == 1) continue;
      has_met_a_fix_ |= one.base != one.theirs;
      if (one.has_contested_shape) contested_[one.number] = one.id;
    }
  });
}

}  // namespace varde::bench
