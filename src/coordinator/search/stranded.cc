#include "coordinator/search/stranded.h"

#include "coordinator/search/cells.h"
#include "coordinator/search/present.h"

namespace varde {
namespace {

constexpr std::string_view kAfterASample = "outage";

}  // namespace

Task<std::vector<KeyRange>> take_stranded(const Context& context, Canvassed& answer) {
  constexpr Duration kTimeToAnswer = 500ms;
  std::vector<KeyRange> stranded, others;
  if (answer.silent.empty()) co_return stranded;
  const auto is_heard = [&](HostId host) { return !answer.silent.contains(host); };
  for (const KeyRange& keys : answer.rest) {
    for_each_cell(context.router, kEverywhere, keys, [&](Key key, KeyRange cell) {
      charge(100ns);
      const Membership members{.voters = context.router.map().at(key).shard.replicas};
      const bool has_majority = members.voters.empty() || members.is_majority(is_heard);
      (has_majority ? others : stranded).push_back({key, std::min(cell.end, keys.end)});
      return true;
    });
  }
  // The hosts may only have been slow.
  if (stranded.empty() || co_await sweep(context, {kEverywhere}, StampRequest{.area = kEverywhere},
                                         context.env.now() + kTimeToAnswer, stranded))
    co_return std::vector<KeyRange>();
  answer.rest = std::move(others);
  co_return stranded;
}

Task<bool> has_stranded_shards(const Context& context) {
  Canvassed answer = co_await canvass_anyway(context, {});
  co_return !(co_await take_stranded(context, answer)).empty();
}

Task<Result<std::optional<Page>>> sample_beside_stranded(Reader& reader, Query query, const Search& search) {
  const Context& context = reader.context();
  Canvassed answer = co_await canvass_anyway(context, {.confirm = true});
  std::vector<KeyRange> stranded = joined(co_await take_stranded(context, answer));
  if (stranded.empty()) co_return std::nullopt;
  const Timestamp at =
      CO_TRY(co_await ask_leaders_the_time(context, {kEverywhere}, answer.rest, reader.deadline()));
  stranded.push_back({kEndKey, kEndKey});
  const View view{.time = ReadTime::exactly(at), .ordered = search.ordered};
  for (Key next = 0; const KeyRange& gap : stranded) {
    const Key from = std::exchange(next, gap.end);
    if (from == gap.begin) continue;
    query.before = Position{gap.begin - 1};
    const Predicate read = CO_TRY(co_await reader.compile(query));
    PageRoom room;
    Answer found = CO_TRY(co_await reader.page(read, view, {from}, search.limit, room));
    if (found.count > 0)
      co_return Page{.rows = std::move(found.rows),
                     .count = found.count,
                     .snapshot = found.at,
                     .next = std::string(kAfterASample)};
  }
  co_return std::nullopt;
}

Status check_follows_no_sample(std::string_view cursor) {
  if (cursor != kAfterASample) return Done{};
  return Error{Errc::unavailable,
               "this read began while a shard had no majority: give a box, or begin again"};
}

Task<> add_remnants(const Context& context, const Question& question, std::vector<KeyRange> stranded,
                    Canvassed& answer, Instant deadline) {
  std::map<HostId, std::set<GroupId>> held;
  for (const KeyRange& keys : stranded) {
    const ShardInfo& shard = context.router.map().at(keys.begin).shard;
    for (const HostId host : shard.replicas) {
      if (!answer.silent.contains(host)) held[host].insert(shard.id);
    }
  }
  std::vector<Task<Result<Canvassed>>> calls;
  calls.reserve(held.size());
  for (auto& [host, shards] : held) {
    calls.push_back(context.router.call_at(
        host, RemnantsRequest{0, std::move(shards), question.collections.front(), question.overlay},
        deadline));
  }
  Canvassed remnants;
  for (Result<Canvassed>& reply : co_await all(context.env, std::move(calls))) {
    remnants.has_too_many_traits |= reply.is(Errc::too_large);
    if (reply) remnants.merge(*std::move(reply));
  }
  const std::vector<KeyRange> heard = joined(std::exchange(remnants.led, {}));
  for (const KeyRange& keys : stranded) {
    const auto around = std::ranges::lower_bound(heard, keys.end, {}, &KeyRange::end);
    if (around == heard.end() || around->begin > keys.begin) remnants.rest.push_back(keys);
  }
  answer.merge(std::move(remnants));
}

}  // namespace varde
