#include "coordinator/search/canvass.h"

#include "base/rules.h"
#include "coordinator/search/cells.h"

namespace varde {

std::vector<KeyRange> joined(std::vector<KeyRange> ranges) {
  charge(50ns * ranges.size());
  std::ranges::sort(ranges);
  std::vector<KeyRange> all;
  for (const KeyRange& range : ranges) {
    if (!all.empty() && range.begin <= all.back().end) {
      all.back().end = std::max(all.back().end, range.end);
    } else if (range.begin < range.end) {
      all.push_back(range);
    }
  }
  return all;
}

bool is_worth_a_canvass(const Context& context, const GridBox& area, Key from) {
  if (context.router.cell_of(first_key(area)).contains(last_key(area))) return false;
  size_t cells = 0;
  const size_t hosts = context.catalog.hosts().size();
  for_each_cell(context.router, area, {from, kEndKey},
                [&](Key /*key*/, KeyRange /*cell*/) { return ++cells <= hosts; });
  return cells > hosts;
}

Task<Canvassed> canvass(const Context& context, Question question) {
  if (!is_worth_a_canvass(context, question.area, question.from)) co_return nobody_canvassed();
  co_return co_await canvass_anyway(context, std::move(question));
}

Task<Canvassed> canvass_anyway(const Context& context, Question question) {
  HostTree& tree = context.router.hosts();
  Gathered<Canvassed> heard = co_await tree.ask(question, context.catalog.hosts());
  Canvassed answer = std::move(heard.merged);
  if (!answer.coverage.is_whole() && enforced("canvass-coverage")) {
    if (!std::exchange(question.lists, true)) {
      heard = co_await tree.ask(question, context.catalog.hosts());
      answer = std::move(heard.merged);
    }
    answer.silent = std::move(heard.silent);
    Key next = 0;
    for (const KeyRange& led : joined(std::move(answer.led)))
      answer.rest.push_back({std::exchange(next, led.end), led.begin});
    answer.rest.push_back({next, kEndKey});
  }
  answer.rest.push_back({answer.looked_to, kEndKey});
  answer.rest = joined(std::move(answer.rest));
  co_return answer;
}

Task<Result<std::vector<ChangesRequest::Reply>>> sweep_changes(const Context& context,
                                                               std::vector<GridBox> areas,
                                                               ChangesRequest request, Instant deadline) {
  if (areas.empty()) co_return std::vector<ChangesRequest::Reply>();
  Question question{.at = request.until, .area = areas.front(), .since = request.since, .net = request.net};
  for (const GridBox& area : areas) question.area = question.area.merged(area);
  for (const Query& query : request.queries)
    std::ranges::copy(collections_of(query, request.alike), std::back_inserter(question.collections));
  const bool is_wide = !request.guessed_for && std::ranges::any_of(areas, [&](const GridBox& area) {
    return is_worth_a_canvass(context, area);
  });
  const Canvassed changed = is_wide ? co_await canvass(context, std::move(question)) : nobody_canvassed();
  co_return co_await sweep(context, std::move(areas), std::move(request), deadline, changed.rest);
}

Task<std::vector<KeyRange>> keys_with_commits(const Context& context, Timestamp first, Timestamp last,
                                              bool settles) {
  const Question question{.topic = Question::Topic::commits,
                          .at = last,
                          .settles = settles,
                          .since = std::max(first, kNever + 1ns) - 1ns};
  co_return (co_await canvass(context, question)).rest;
}

std::optional<Key> next_key_in(const GridBox& area, std::span<const KeyRange> ranges, Key from) {
  for (std::optional<Key> key = next_key_in(area, from); key;) {
    const auto range = std::ranges::upper_bound(ranges, *key, {}, &KeyRange::end);
    if (range == ranges.end()) break;
    if (range->contains(*key)) return key;
    key = next_key_in(area, range->begin);
  }
  return std::nullopt;
}

}  // namespace varde
