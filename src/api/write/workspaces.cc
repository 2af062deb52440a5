// The routes that open, describe, share, approve and discard workspaces.
#include "api/auth/callers.h"
#include "api/collection/dataset.h"
#include "api/http/json_object.h"
#include "api/names.h"
#include "api/routes.h"
#include "api/write/conflicts.h"
#include "api/write/overlaps.h"
#include "map/feature/nearness.h"

namespace varde::api {
namespace {

constexpr size_t kMostReviewers = 100, kMostEditors = 100;
Status parse_tracking(const Call& call, JsonElement element, Workspace& workspace) {
  const JsonObject track = TRY(JsonObject::of(element, "\"track\"", {"collections", "fields", "area"}));
  const std::optional<Box> area = TRY(track.find<Box>("area"));
  Tracking& tracking = workspace.tracking;
  tracking = {.fields = TRY(track.find<std::vector<std::string>>("fields")),
              .area = TRY(in_degrees(call, area, "area"))};
  if (tracking.has_too_many_fields()) {
    return fail(Errc::too_large,
                R"("track" may name {} fields, of {} KB together; leave "fields" out for all)",
                Tracking::kMostFields, Tracking::kMostFieldBytes >> 10);
  }
  if (const auto names = TRY(track.find<std::vector<std::string>>("collections"))) {
    tracking.collections.emplace();
    for (const std::string& name : *names) {
      if (tracking.names.insert(name).second)
        tracking.collections->push_back(TRY(find_dataset(call, name)).id);
    }
  }
  if (!area) return Done{};
  const Crs crs = TRY(crs_of_boxes(call));
  if (!crs.geographic && crs.epsg != kWebMercator && tracking.area != kWorld)
    workspace.projected_area = {east_first(crs, *area), crs.epsg};
  for (const auto& [name, collection] : call.catalog.view().collections) {
    const Dataset dataset = Dataset::of(collection);
    tracking.areas[collection.id] =
        crs.epsg == dataset.storage.epsg ? east_first(crs, *area) : TRY(dataset.cover(*tracking.area));
  }
  return Done{};
}

// Only the issuer knows who they are, and their rights are checked when they come.
bool is_signed_on(const Call& call, std::string_view name) {
  return call.catalog.view().access.issuer && name.starts_with(kSignOnPrefix) &&
         is_users_name(name.substr(kSignOnPrefix.size()));
}

Result<std::set<std::string>> parse_reviewers(const Call& call, const std::vector<std::string>& names) {
  if (names.size() > kMostReviewers)
    return fail(Errc::invalid, R"(a workspace has {} reviewers at most; "*" stands for every account)",
                kMostReviewers);
  for (const std::string& name : names) {
    if (name != kEveryAccount && name != kRootAccount && !is_signed_on(call, name) &&
        !call.catalog.view().accounts.contains(name))
      return fail(Errc::not_found, "there is no account '{}'", name);
  }
  return std::set(names.begin(), names.end());
}

Status check_can_write(const Call& call, const std::string& name) {
  if (call.session.user.empty())
    return Error{Errc::unprocessable,
                 "editors and owners need accounts. Without --tls, everyone may use every workspace"};
  if (name == kRootAccount || is_signed_on(call, name)) return Done{};
  const auto account = call.catalog.view().accounts.find(name);
  if (account == call.catalog.view().accounts.end())
    return fail(Errc::not_found, "there is no account '{}'", name);
  if (call.callers->of(name, account->second).role == Account::Role::reader)
    return fail(Errc::unprocessable, "'{}' is a reader, and so can only be a reviewer", name);
  return Done{};
}

Result<Sharing> parse_sharing(const Call& call, const JsonObject& body) {
  Sharing sharing;
  if (const auto names = TRY(body.find<std::vector<std::string>>("reviewers")))
    sharing.reviewers = TRY(parse_reviewers(call, *names));
  if (const auto names = TRY(body.find<std::vector<std::string>>("editors"))) {
    if (names->size() > kMostEditors)
      return fail(Errc::invalid, "a workspace has {} editors at most", kMostEditors);
    for (const std::string& name : *names) TRY(check_can_write(call, name));
    sharing.editors.emplace(names->begin(), names->end());
  }
  if (const auto name = TRY(body.find<std::string_view>("owner")))
    TRY(check_can_write(call, sharing.owner.emplace(*name)));
  return sharing;
}

Result<Workspace> parse_workspace(const Call& call) {
  JsonParser parser;
  const JsonObject body =
      TRY(JsonObject::parse(parser, call.request.body, {"name", "bbox", "track", "reviewers", "editors"}));
  Workspace workspace{.name = std::string(TRY(body.require<std::string_view>("name"))),
                      .bbox = TRY(in_degrees(call, TRY(body.find<Box>("bbox")), "bbox"))};
  TRY(check_workspace_name(workspace.name));
  if (const auto track = TRY(body.find<JsonElement>("track"))) TRY(parse_tracking(call, *track, workspace));
  Sharing sharing = TRY(parse_sharing(call, body));
  if (sharing.reviewers) workspace.reviewers = *std::move(sharing.reviewers);
  if (sharing.editors) workspace.editors = *std::move(sharing.editors);
  return workspace;
}

Result<JsonText> describe(const Call& call, const Workspace& workspace, const JsonText& links) {
  const Tracking& tracking = workspace.tracking;
  std::optional<std::vector<std::string>> collections;
  if (tracking.collections) {
    collections.emplace();
    for (const CollectionId id : *tracking.collections) {
      if (!call.catalog.view().definitions.is_deleted(id) && !is_hidden(call, id))
        collections->push_back(TRY(find_collection(call, id)).name);
    }
    for (const std::string& name : tracking.names) {
      if (call.catalog.view().collections.contains(name) && call.session.may_read(name) &&
          std::ranges::count(*collections, name) == 0)
        collections->push_back(name);
    }
  }
  const JsonText track =
      JsonText::object({{"collections", collections}, {"fields", tracking.fields}, {"area", tracking.area}});
  return JsonText::object({{"id", format_hex(workspace.id)},
                           {"name", workspace.name},
                           {"title", workspace.name},
                           {"owner", unless_empty(workspace.owner)},
                           {"state", workspace.commit ? "committed" : "open"},
                           {"base", workspace.base},
                           {"commit", workspace.commit},
                           {"bbox", workspace.bbox},
                           {"track", track},
                           {"reviewers", JsonText::array_of(workspace.reviewers, std::identity())},
                           {"editors", JsonText::array_of(workspace.editors, std::identity())},
                           {"authors", JsonText::array_of(workspace.authors, std::identity())},
                           {"approvedBy", unless_empty(workspace.approver)},
                           {"links", links}});
}

Result<JsonText> describe(const Call& call, const Dependency& dependency) {
  const Query& query = dependency.query;
  const Collection collection = TRY(find_collection(call, query.collection));
  const std::optional<FramedBox>& foreign = query.foreign_bbox;
  const std::optional<Nearness>& near = query.near;
  const auto name_of = [](const Frame& frame) {
    return JsonText(name_in_reply({.epsg = frame.epsg, .north_first = frame.north_first}));
  };
  // A tracked area, which is the second box, is shown first.
  const bool swaps = query.second_bbox && !foreign;
  // A client-chosen id is recorded only as a hash.
  const JsonText feature = query.id && !collection.client_ids ? format_id(*query.id) : JsonText();
  return JsonText::object(
      {{"id", format_id(dependency.id)},
       {"kind", query.id         ? "feature"
                : query.ids_only ? "count"
                                 : "search"},
       {"collection", collection.name},
       {"feature", feature},
       {"bbox", foreign ? foreign->box
                : swaps ? query.second_bbox
                        : query.bbox},
       {"bboxCrs", foreign ? name_of(foreign->frame) : JsonText()},
       {"alsoTouching", swaps ? query.bbox : query.second_bbox},
       {"near", near ? JsonText::array({near->longitude, near->latitude}) : JsonText()},
       {"withinMetres", near && near->before ? JsonText(metres_up_to(near->before->key)) : JsonText()},
       {"filter", unless_empty(query.filter)},
       {"filterCrs", query.filter_frame ? name_of(query.filter_frame->coordinates) : JsonText()},
       {"properties", query.fields},
       {"partial", query.before.has_value()}});
}

template <class T, class... More>
Task<Result<std::vector<JsonText>>> describe_all(Call& call, const std::vector<T>& items, More... more) {
  return look_up(call, [&call, &items, more...]() -> Result<std::vector<JsonText>> {
    std::vector<JsonText> described;
    described.reserve(items.size());
    for (const T& item : items) described.push_back(TRY(describe(call, item, more...)));
    return described;
  });
}

Task<Result<std::vector<Dependency>>> readable_dependencies(Call& call) {
  auto all = CO_TRY(co_await call.database.dependencies(call.session, call.workspace));
  std::erase_if(all, [&](const Dependency& one) { return is_hidden(call, one.query.collection); });
  co_return all;
}

Reply respond_with(Call& call, Workspace workspace) {
  co_return respond(
      200, CO_TRY(co_await look_up(call, [&] { return describe(call, workspace, service_links(call)); })));
}

Error no_such_dependency(const Call& call) {
  return fail(Errc::not_found, "the workspace has no dependency '{}'", call.id);
}

}  // namespace

Reply list_workspaces(Call& call) {
  if (call.parameter("bbox")) co_return co_await list_workspaces_in_box(call);
  const std::vector<Workspace> open = CO_TRY(co_await call.database.workspaces(call.session));
  const std::vector<JsonText> list = CO_TRY(co_await describe_all(call, open, JsonText()));
  co_return respond(200, JsonText::object({{"workspaces", list}}));
}

Reply open_workspace(Call& call) {
  Result<Workspace> parsed = parse_workspace(call);
  // The collections of this moment decide for good what it tracks, and where its history is kept.
  if (!parsed || parsed->bbox || parsed->tracking.collections || parsed->tracking.area ||
      !parsed->reviewers.empty() || !parsed->editors.empty()) {
    const Instant began = call.env.now();
    const auto needs_it = [&] {
      return parsed ? parsed->bbox || parsed->tracking.collections : parsed.is(Errc::not_found);
    };
    // A refusal would only bring the request back to a catalogue that is slow already.
    const Status fresh =
        co_await call.catalog.refresh(began + (needs_it() ? kRequestTime / 2 : kRefreshPatience));
    call.session.spent += call.env.now() - began;
    parsed = parse_workspace(call);
    if (!fresh && needs_it()) co_return Error{Errc::unavailable, fresh.error().detail};
  }
  Workspace wanted = CO_TRY(std::move(parsed));
  const std::string key = CO_TRY(call.retry_key_with_body());
  const PinScope scope = CO_TRY(co_await pin_scope(call, wanted.bbox));
  const Workspace workspace =
      CO_TRY(co_await call.database.open_workspace(call.session, std::move(wanted), scope, key));
  const Bytes overlaps = (co_await overlaps_of(call, workspace)).text();
  HttpResponse response = CO_TRY(respond_with_new(call, workspace));
  if (!overlaps.empty()) response.body.insert(response.body.size() - 1, R"(,"overlaps":)" + overlaps);
  co_return std::move(response);
}

Result<HttpResponse> respond_with_new(Call& call, const Workspace& workspace) {
  call.workspace = workspace.id;
  return created(call.service_url(), TRY(describe(call, workspace, service_links(call))));
}

Reply get_workspace(Call& call) {
  co_return co_await respond_with(call,
                                  CO_TRY(co_await call.database.workspace(call.session, call.workspace)));
}

Reply share_workspace(Call& call) {
  JsonParser parser;
  const JsonObject body =
      CO_TRY(JsonObject::parse(parser, call.request.body, {"reviewers", "editors", "owner"}));
  Sharing sharing = CO_TRY(co_await look_up(call, [&] { return parse_sharing(call, body); }));
  if (!sharing.reviewers && !sharing.editors && !sharing.owner)
    co_return Error{Errc::invalid, R"(the body needs "reviewers", "editors" or "owner")"};
  co_return co_await respond_with(
      call, CO_TRY(co_await call.database.share(call.session, call.workspace, std::move(sharing))));
}

Reply approve_workspace(Call& call) {
  JsonParser parser;
  const JsonObject body = CO_TRY(JsonObject::parse(parser, call.request.body, {"shown"}));
  const std::string shown(CO_TRY(body.require<std::string_view>("shown")));
  co_return co_await respond_with(
      call, CO_TRY(co_await call.database.approve(call.session, call.workspace, shown)));
}

Reply withdraw_approval(Call& call) {
  CO_TRY(co_await call.database.withdraw_approval(call.session, call.workspace));
  co_return no_content();
}

Reply discard_workspace(Call& call) {
  CO_TRY(co_await call.database.discard(call.session, call.workspace));
  co_return no_content();
}

Reply list_dependencies(Call& call) {
  const auto dependencies = CO_TRY(co_await readable_dependencies(call));
  const std::vector<JsonText> list = CO_TRY(co_await describe_all(call, dependencies));
  co_return respond(200, JsonText::object({{"dependencies", list}}));
}

Reply get_dependency(Call& call) {
  const auto dependencies = CO_TRY(co_await readable_dependencies(call));
  const auto found =
      std::ranges::find_if(dependencies, [&](const Dependency& one) { return one.id == parse_id(call.id); });
  if (found == dependencies.end()) co_return no_such_dependency(call);
  co_return respond(200, CO_TRY(co_await look_up(call, [&] { return describe(call, *found); })));
}

Reply drop_dependencies(Call& call) {
  const std::optional<FeatureId> only = parse_id(call.id);
  if (!only && !call.id.empty()) co_return no_such_dependency(call);
  CO_TRY(co_await call.database.drop_dependencies(call.session, call.workspace, only));
  co_return no_content();
}

}  // namespace varde::api
