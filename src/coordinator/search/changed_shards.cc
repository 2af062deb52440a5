#include "coordinator/search/changed_shards.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/sought.h"

namespace varde {

size_t most_shards_of_a_narrow_read(const Context& context) {
  constexpr size_t kFewShards = 4;
  return std::clamp(context.router.map().cells().size() / 2, kFewShards, kOrdinaryShards);
}

bool is_wide(const Context& context, const GridBox& area, Key end) {
  const size_t most = most_shards_of_a_narrow_read(context);
  size_t cells = 0;
  for_each_cell(context.router, area, {0, end}, [&](Key /*key*/, KeyRange /*cell*/) {
    charge(100ns);
    return ++cells <= most;
  });
  return cells > most && is_worth_a_canvass(context, area);
}

Task<std::vector<KeyRange>> keys_changed_under(const Context& context, const Query& read, Timestamp since,
                                               Timestamp at) {
  const GridBox area = Predicate::area_of(read);
  const Key end = end_of(read);
  if (!is_wide(context, area, end)) co_return std::vector{KeyRange{0, end}};
  Question question{.at = at, .collections = {read.collection}, .area = area, .since = since, .net = true};
  question.until = end;
  if (const Collection* collection = context.catalog.view().collection_with(read.collection);
      !read.filter.empty() && collection != nullptr && !indexed_fields(*collection).empty()) {
    if (const Result<Predicate> compiled = co_await context.compiler.compile(read))
      question.sought = sought_by(context, *compiled);
  }
  std::vector<KeyRange> changed = (co_await canvass(context, std::move(question))).rest;
  std::erase_if(changed, [&](KeyRange keys) { return keys.begin >= end; });
  if (!changed.empty()) changed.back().end = std::min(changed.back().end, end);
  co_return changed;
}

}  // namespace varde
