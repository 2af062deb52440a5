#include "api/write/stale_writes.h"

#include "api/http/preconditions.h"

namespace varde::api {
namespace {

Task<Result<std::vector<JsonText>>> list_stale_writes(Call& call, Edit::Read read) {
  constexpr Duration kTimeToList = 1500ms;  // Beyond the request's own.
  const Instant deadline = call.env.now() + kTimeToList;
  Edit edit(call);
  CO_TRY(co_await edit.fill(read));
  const Transaction& transaction = edit.transaction;
  Meter meter(call.env);
  Write scratch;
  std::vector<size_t> conditional;
  std::vector<FeatureName> names;
  CO_TRY(co_await meter.repeat(transaction.size(), [&](size_t index) -> Status {
    charge(200ns);
    if (const Write& write = transaction.at(index, scratch); write.if_match && write.id) {
      conditional.push_back(index);
      names.emplace_back(write.collection, *write.id);
    }
    return Done{};
  }));
  std::vector<std::optional<Timestamp>> versions(names.size());
  const auto note = [&](size_t place, Feature /*feature*/, Timestamp version) { versions[place] = version; };
  CO_TRY(co_await call.database.look_up(call.session, call.workspace, names, note, deadline));

  std::vector<JsonText> stale;
  CO_TRY(co_await meter.repeat(names.size(), [&](size_t place) -> Status {
    charge(1us);
    const size_t index = conditional[place];
    const std::vector<Timestamp>& wanted = *transaction.at(index, scratch).if_match;
    const std::optional<Timestamp> version = versions[place];
    if (version && (wanted.empty() || std::ranges::count(wanted, *version) > 0)) return Done{};
    const auto [collection, id] = names[place];
    stale.push_back(JsonText::object(
        {{"write", index},
         {"collection", TRY(find_collection(call, collection)).name},
         {"id", id_json(id, index < edit.client_ids.size() ? BytesView(edit.client_ids[index]) : "")},
         {"etag", version ? JsonText(format_etag(*version)) : JsonText(nullptr)}}));
    return Done{};
  }));
  co_return stale;
}

}  // namespace

Reply refuse_stale_writes(Call& call, Edit&& refused, Edit::Read read, Error refusal) {
  std::ignore = Edit(std::move(refused));  // The second reading needs its memory.
  const Result<std::vector<JsonText>> stale = co_await list_stale_writes(call, read);
  if (!stale) co_return problem(412, "stale", refusal.detail, {{"incomplete", true}});
  co_return problem(412, "stale", refusal.detail, {{"stale", *stale}});
}

}  // namespace varde::api
