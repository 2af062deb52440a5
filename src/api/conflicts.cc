#include "api/conflicts.h"

#include "api/dataset.h"
#include "feature/geojson.h"

namespace varde::api {
namespace {

constexpr size_t kConflictsPerSlice = 64;

Result<JsonText> describe(const Conflict& conflict, const Collection& collection, bool with_features) {
  constexpr std::array<std::string_view, 3> kChanges{"inserted", "updated", "deleted"};
  std::vector<JsonText::Member> members{{"collection", collection.name},
                                        {"id", id_json(conflict.id, conflict.client_id)},
                                        {"change", kChanges.at(static_cast<size_t>(conflict.change))}};
  if (with_features) {
    const Conversion conversion =
        TRY(Conversion::between(Dataset::of(collection).storage.as_stored(), Crs{}));
    for (const auto& [name, feature] :
         {std::pair{"base", &conflict.base}, {"mine", &conflict.mine}, {"theirs", &conflict.theirs}}) {
      Bytes text = *feature ? to_geojson(Feature(TRY(conversion.apply(Feature(**feature))))) : "null";
      members.emplace_back(name, JsonText::raw(std::move(text)));
    }
  }
  return JsonText::object(members);
}

}  // namespace

Task<Result<std::vector<JsonText::Member>>> describe_conflicts(Call& call, const Conflicts& conflicts) {
  std::map<CollectionId, Collection> collections;
  for (const Conflict& conflict : conflicts.list) {
    if (collections.contains(conflict.collection)) continue;
    const auto find = [&] { return find_collection(call, conflict.collection); };
    collections[conflict.collection] = CO_TRY(co_await look_up(call, find));
  }
  std::vector<JsonText> list;
  const auto add = [&](size_t i) -> Status {
    const Conflict& conflict = conflicts.list[i];
    list.push_back(TRY(describe(conflict, collections.at(conflict.collection), !conflicts.up_to.empty())));
    return Done{};
  };
  CO_TRY(co_await in_slices(call.env, conflicts.list.size(), kConflictsPerSlice, add));
  std::vector<JsonText> links;
  if (!conflicts.next.empty()) {
    std::string url = call.service_url() + "/conflicts?cursor=" + conflicts.next;
    if (const auto limit = call.parameter("limit")) url += "&limit=" + percent_encode(*limit);
    links.push_back(link("next", kJson, url));
  }
  co_return std::vector<JsonText::Member>{
      {"upTo", unless_empty(conflicts.up_to)}, {"conflicts", list}, {"links", links}};
}

Reply refuse(Call& call, const Conflicts& conflicts) {
  const size_t count = conflicts.list.size();
  const std::string detail =
      fmt::format("nothing was written: {}{} feature{} that it depends on changed meanwhile",
                  conflicts.next.empty() ? "" : "more than ", count, count == 1 ? "" : "s");
  co_return problem(409, "conflict", detail, CO_TRY(co_await describe_conflicts(call, conflicts)));
}

}  // namespace varde::api
