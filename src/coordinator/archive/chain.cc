#include "coordinator/archive/chain.h"

namespace varde::archive {

std::vector<TimeSpan> restorable_in(const std::set<TimeSpan>& links) {
  std::set<Timestamp> reached{kNever};
  std::set<TimeSpan> useful;
  for (const TimeSpan link : links) {
    if (!reached.contains(link.since)) continue;
    reached.insert(link.until);
    useful.insert({is_base(link) ? link.until : link.since, link.until});
  }
  std::vector<TimeSpan> spans;
  for (const TimeSpan span : useful) {
    if (spans.empty() || spans.back().until < span.since) spans.push_back(span);
    spans.back().until = std::max(spans.back().until, span.until);
  }
  return spans;
}

std::vector<TimeSpan> path_to(const std::set<TimeSpan>& links, Timestamp until) {
  std::map<Timestamp, Timestamp> longest;
  for (const TimeSpan link : links) {
    if (!is_base(link)) longest.try_emplace(link.until, link.since);
  }
  std::vector<TimeSpan> path;
  for (; longest.contains(until); until = path.back().since) path.push_back({longest[until], until});
  std::ranges::reverse(path);
  return path;
}

std::vector<std::vector<TimeSpan>> chains_to(const std::set<TimeSpan>& links, Timestamp at) {
  std::vector<std::vector<TimeSpan>> chains;
  if (links.contains({kNever, at})) chains.push_back({{kNever, at}});
  for (const TimeSpan last : links) {
    if (is_base(last) || at <= last.since || last.until < at) continue;
    std::vector<TimeSpan> path = path_to(links, last.since);
    path.push_back(last);
    for (auto first = path.begin(); first != path.end(); ++first) {
      const TimeSpan base{kNever, first->since};
      if (!links.contains(base)) continue;
      std::vector<TimeSpan>& chain = chains.emplace_back(first, path.end());
      chain.insert(chain.begin(), base);
    }
  }
  // Of links that are as good, the longer one has been merged from the other, and will outlive it.
  std::ranges::stable_sort(chains, {}, [](const std::vector<TimeSpan>& chain) {
    return std::tuple(~raw(chain.front().until), chain.back().since, ~raw(chain.back().until));
  });
  return chains;
}

}  // namespace varde::archive
