#include "api/write/conflicts.h"

#include "api/collection/dataset.h"
#include "api/collection/rules.h"
#include "api/http/json_stream.h"
#include "api/read/ties.h"
#include "coordinator/rules/completion.h"
#include "map/feature/geojson.h"
#include "map/feature/merge.h"

namespace varde::api {
namespace {

enum class Features : uint8_t { none, base_and_mine, all };

using Versions = std::initializer_list<std::pair<std::string_view, const std::optional<Bytes>*>>;

Status add_versions(std::vector<JsonText::Member>& members, Versions versions, const Conversion& conversion) {
  for (const auto& [name, feature] : versions) {
    if (*feature) TRY(check_geometry(Feature(**feature)));
    Bytes text = *feature ? to_geojson(Feature(TRY(conversion.apply(Feature(**feature))))) : "null";
    members.emplace_back(name, JsonText::raw(std::move(text)));
  }
  return Done{};
}

Result<JsonText> describe(const Conflict::Piece& piece, const Conversion& conversion) {
  std::vector<JsonText::Member> members{{"id", id_json(piece.id, piece.client_id)},
                                        {"contested", piece.contested}};
  if (!piece.authors.empty()) members.emplace_back("authors", piece.authors);
  TRY(add_versions(
      members,
      {{"base", &piece.base}, {"mine", &piece.mine}, {"theirs", &piece.theirs}, {"merged", &piece.merged}},
      conversion));
  return JsonText::object(members);
}

using Collections = std::map<CollectionId, Collection>;  // Those that the caller may read.

Result<Conversion> conversion_for(const Collection& collection, Crs crs) {
  return Conversion::between(Dataset::of(collection).storage.as_stored(), crs);
}

Status add_related(std::vector<JsonText::Member>& members, const Related& related,
                   const Collections& collections, Crs crs) {
  std::vector<JsonText> list;
  for (const auto& [in, id, row, merged] : related.listed) {
    const auto collection = collections.find(in);
    if (collection == collections.end()) continue;
    const std::optional<Bytes> theirs = row ? std::optional(row->bytes) : std::nullopt;
    std::vector<JsonText::Member> own{{"collection", collection->second.name},
                                      {"id", id_json(id, Feature(theirs ? *theirs : *merged).client_id())}};
    TRY(add_versions(own, {{"theirs", &theirs}, {"merged", &merged}},
                     TRY(conversion_for(collection->second, crs))));
    list.push_back(JsonText::object(own));
  }
  if (related.count > list.size()) members.emplace_back("moreRelated", related.count - list.size());
  if (!list.empty()) members.emplace_back("related", list);
  return Done{};
}

std::vector<JsonText> list_causes(const Outlook::Dependence& dependence, const Collections& collections) {
  std::vector<JsonText> list;
  for (const auto& [in, id, client_id] : dependence.causes) {
    if (const auto collection = collections.find(in); collection != collections.end())
      list.push_back(
          JsonText::object({{"collection", collection->second.name}, {"id", id_json(id, client_id)}}));
  }
  return list;
}

Merged result_of(const Conflict& conflict, const Collection& collection) {
  if (!conflict.pieces.empty()) return {conflict.pieces[0].merged, conflict.pieces[0].contested};
  if (const auto& dependence = conflict.outlook.dependence)
    return {dependence->merged, {dependence->contested.begin(), dependence->contested.end()}};
  return filler_of(collection)->merge(conflict.base, conflict.mine, conflict.theirs);
}

std::vector<CollectionId> collections_in(const Conflict& conflict) {
  std::vector<CollectionId> collections{conflict.collection};
  for (const Related::One& one : conflict.outlook.related.listed) collections.push_back(one.collection);
  if (const auto& dependence = conflict.outlook.dependence) {
    for (const Outlook::Dependence::Cause& cause : dependence->causes)
      collections.push_back(cause.collection);
  }
  return collections;
}

Result<JsonText> describe(const Conflict& conflict, const Collections& collections, Crs crs, Features shown) {
  const Collection& collection = collections.at(conflict.collection);
  constexpr std::array<std::string_view, 3> kChanges{"inserted", "updated", "deleted"};
  charge(1us);
  std::vector<JsonText::Member> members{{"collection", collection.name},
                                        {"id", id_json(conflict.id, conflict.client_id)},
                                        {"change", kChanges.at(static_cast<size_t>(conflict.change))}};
  if (!conflict.authors.empty()) members.emplace_back("authors", conflict.authors);
  if (conflict.ties) describe_ties(*conflict.ties, members);
  if (shown == Features::none) return JsonText::object(members);
  const Conversion conversion = TRY(conversion_for(collection, crs));
  Merged merged;
  if (shown == Features::all) {
    merged = result_of(conflict, collection);
    members.emplace_back("contested", merged.contested);
  }
  TRY(add_versions(members, {{"base", &conflict.base}, {"mine", &conflict.mine}}, conversion));
  if (shown == Features::all)
    TRY(add_versions(members, {{"theirs", &conflict.theirs}, {"merged", &merged.feature}}, conversion));
  std::vector<JsonText> pieces;
  for (size_t i = 1; i < conflict.pieces.size(); ++i)
    pieces.push_back(TRY(describe(conflict.pieces[i], conversion)));
  if (!pieces.empty()) members.emplace_back("pieces", pieces);
  if (const auto& dependence = conflict.outlook.dependence;
      dependence && dependence->merged != dependence->otherwise) {
    members.emplace_back("dependsOn", list_causes(*dependence, collections));
    TRY(add_versions(members, {{"mergedOtherwise", &dependence->otherwise}}, conversion));
  }
  TRY(add_related(members, conflict.outlook.related, collections, crs));
  return JsonText::object(members);
}

Task<Result<std::vector<JsonText>>> describe(Call& call, std::span<const Conflict> conflicts,
                                             Features shown) {
  Collections collections;
  std::set<CollectionId> seen;
  for (const Conflict& conflict : conflicts) {
    for (const CollectionId id : collections_in(conflict)) {
      if (!seen.insert(id).second || is_hidden(call, id)) continue;
      const auto find = [&] { return find_collection(call, id); };
      Result<Collection> found = co_await look_up(call, find);
      if (!is_hidden(call, id)) collections[id] = CO_TRY(std::move(found));
    }
  }
  const Crs crs = CO_TRY(crs_of_conflicts(call));
  std::vector<JsonText> list;
  std::vector<std::pair<size_t, Conflict>> large;  // With their places in the list.
  Meter meter(call.env);
  for (const Conflict& conflict : conflicts) {
    co_await meter.pace();
    if (!collections.contains(conflict.collection)) continue;
    size_t bytes = encoded_size(conflict.pieces) + conflict.outlook.bytes();
    for (const auto* image : {&conflict.base, &conflict.mine, &conflict.theirs})
      bytes += *image ? (*image)->size() : 0;
    if (is_too_long(call.env, per_kilobyte(50us, bytes))) {  // To merge, convert and write them.
      large.emplace_back(list.size(), conflict);
      list.emplace_back();
    } else {
      list.push_back(CO_TRY(describe(conflict, collections, crs, shown)));
    }
  }
  if (large.empty()) co_return list;
  // In one job, since each job waits its turn behind those of other requests.
  auto job = [list = std::move(list), large = std::move(large), collections = std::move(collections), crs,
              shown]() mutable -> Result<std::vector<JsonText>> {
    for (; !large.empty(); large.pop_back()) {
      const auto& [place, conflict] = large.back();
      list[place] = TRY(describe(conflict, collections, crs, shown));
    }
    return std::move(list);
  };
  co_return co_await offload(call.env, Work::costly, std::move(job));
}

std::vector<JsonText::Member> surroundings(const Call& call, const Conflicts& conflicts) {
  std::vector<JsonText> links;
  if (!conflicts.next.empty()) {
    std::string url = call.service_url() + "/conflicts?cursor=" + conflicts.next;
    for (const std::string_view name : {"limit", "crs"}) {
      if (const auto value = call.parameter(name)) url += fmt::format("&{}={}", name, percent_encode(*value));
    }
    links.push_back(link("next", kJson, url));
  }
  return {{"upTo", unless_empty(conflicts.up_to)}, {"links", links}};
}

// A huge one is sent in pieces, and not copied into the reply.
HttpResponse respond_with_texts(std::string_view type, JsonText rest, std::string_view name,
                                std::vector<JsonText> list) {
  constexpr size_t kLongText = 1 << 20;
  LongTexts long_texts;
  std::vector<Bytes> texts;
  for (JsonText& each : list) {
    Bytes& text = texts.emplace_back(std::move(each).text());
    if (text.size() > kLongText) long_texts[texts.size() - 1] = std::exchange(text, {});
  }
  auto step = [texts = std::move(texts)](size_t index, Bytes& text) mutable {
    if (index > 0) text += ',';
    text += std::exchange(texts[index], {});
  };
  return respond_with_list(type, std::move(rest), name, list.size(), std::move(step), std::move(long_texts));
}

}  // namespace

Result<Crs> crs_of_conflicts(const Call& call) {
  return requested_crs(call.parameter("crs").value_or("CRS84"));
}

Reply respond_with_conflicts(Call& call, const Conflicts& conflicts) {
  co_return respond_with_texts(kJson, JsonText::object(surroundings(call, conflicts)), "conflicts",
                               CO_TRY(co_await describe(call, conflicts.list, Features::all)));
}

Reply respond_with_changes(Call& call, const OwnChanges& changes) {
  std::vector<JsonText> links;
  if (!changes.next.empty()) links.push_back(link("next", kJson, call.page_url(changes.next)));
  co_return respond_with_texts(
      kJson, JsonText::object({{"shown", unless_empty(changes.shown)}, {"links", links}}), "changes",
      CO_TRY(co_await describe(call, changes.list, Features::base_and_mine)));
}

Reply refuse(Call& call, const Conflicts& conflicts, std::string detail) {
  if (!conflicts.violations.empty()) co_return refuse_violations(call, conflicts.violations);
  std::vector<JsonText::Member> members = surroundings(call, conflicts);
  std::vector<JsonText> list = CO_TRY(
      co_await describe(call, conflicts.list, conflicts.up_to.empty() ? Features::none : Features::all));
  const size_t count = list.size();  // Without those of hidden collections.
  if (conflicts.list.empty() && !conflicts.up_to.empty() && detail.empty()) {
    detail =
        "nothing was written: someone has changed other fields of features that it changed. Nothing clashes, "
        "but the result needs approval: rebase to upTo, and have the changes approved";
  } else if (count == 0 && detail.empty()) {
    detail = "nothing was written: something that it depends on changed meanwhile";
  } else if (detail.empty()) {
    detail = fmt::format("nothing was written: {}{} feature{} that it depends on changed meanwhile",
                         conflicts.next.empty() ? "" : "more than ", count, count == 1 ? "" : "s");
  }
  if (conflicts.incomplete) {
    detail =
        "nothing was written: a search has another answer now, and its receipt is too old to tell which "
        "features differ. Repeat the search, and compare";
    members.emplace_back("incomplete", true);
    members.emplace_back("suspects", CO_TRY(co_await describe(call, conflicts.suspects, Features::none)));
  }
  HttpResponse refusal = problem(409, "conflict", detail, std::move(members));
  HttpResponse response =
      respond_with_texts(find_header(refusal.headers, "Content-Type"), JsonText::raw(std::move(refusal.body)),
                         "conflicts", std::move(list));
  response.status = refusal.status;
  co_return std::move(response);
}

}  // namespace varde::api
