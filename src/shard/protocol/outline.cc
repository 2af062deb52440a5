#include "shard/protocol/outline.h"

namespace varde {

size_t text_in(std::span<const Premise> premises) {
  size_t bytes = 0;
  for (const auto& [query, at] : premises)
    bytes += query.filter.size() + (query.fields ? sizeof(std::string) * query.fields->size() : 0);
  return bytes;
}

std::vector<Premise> outlines_of(std::span<const Premise> premises) {
  std::vector<Premise> outlines;
  for (const auto& [query, at] : premises) {
    Query outline{query.collection, query.id};
    const GridBox area = Predicate::area_of(query);
    if (!query.id && kWholeMap.contains(area)) outline.bbox = from_grid(area);
    if (!outlines.empty() && outlines.back().query == outline) {
      outlines.back().at = std::min(outlines.back().at, at);
    } else {
      outlines.push_back({std::move(outline), at});
    }
  }
  return outlines;
}

}  // namespace varde
