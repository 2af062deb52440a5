// The routes that bring a workspace to the live map: its changes and clashes, rebase, hold and commit.
#include "api/http/first_steps.h"
#include "api/http/json_object.h"
#include "api/names.h"
#include "api/old/damage.h"
#include "api/routes.h"
#include "api/write/conflicts.h"
#include "coordinator/context.h"

namespace varde::api {
namespace {

constexpr size_t kLongestMessage = 500;  // Each feature of the commit keeps a copy.
constexpr uint32_t kDefaultConflictLimit = 1000;

Result<LandingRequest> parse_landing(const Call& call) {
  LandingRequest request{.retry_key = TRY(call.retry_key())};
  if (call.request.body.empty() || call.request.body == "null") return request;
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(parser, call.request.body, {"message", "shown"}));
  request.message = TRY(body.find<std::string_view>("message")).value_or("");
  if (request.message.size() > kLongestMessage)
    return fail(Errc::too_large, "a message may take {} bytes at most", kLongestMessage);
  const std::optional<std::string_view> shown = TRY(body.find<std::string_view>("shown"));
  if (shown == "")
    return Error{Errc::invalid, R"("shown" is empty: take it from the last page of the changes)"};
  request.shown = shown.value_or("");
  return request;
}

Result<Rebase::Keep> parse_keep(std::string_view text) {
  if (text == "mine") return Rebase::Keep::mine;
  if (text == "theirs") return Rebase::Keep::theirs;
  if (text == "merge") return Rebase::Keep::merge;
  return fail(Errc::invalid, R"("keep" and "others" are "merge", "mine" or "theirs", not '{}')", text);
}

Result<Rebase> parse_rebase(const Call& call) {
  JsonParser parser;
  const JsonObject body =
      TRY(JsonObject::parse(parser, call.request.body, {"upTo", "resolve", "others", "exact"}));
  // "exact" refuses an answer for a feature that was written since the listing. It is off by default, since a
  // script writes its own merge and then answers "mine". Turn it on where a person answers what was shown.
  // See journal/map-page.md.
  Rebase rebase{.up_to = std::string(TRY(body.require<std::string_view>("upTo"))),
                .exact = TRY(body.find<bool>("exact")).value_or(false)};
  if (const auto others = TRY(body.find<std::string_view>("others")))
    rebase.others = TRY(parse_keep(*others));
  const auto answers = TRY(body.find<JsonArray>("resolve"));
  if (!answers) return rebase;
  std::map<std::pair<CollectionId, FeatureId>, Rebase::Keep> given;
  for (const JsonElement element : *answers) {
    const JsonObject answer = TRY(JsonObject::of(element, "an answer", {"collection", "id", "keep"}));
    const Dataset dataset = TRY(find_dataset(call, TRY(answer.require<std::string_view>("collection"))));
    const std::string name = name_of_client_id(TRY(answer.require<JsonId>("id")).json);
    rebase.answers.push_back({dataset.id, dataset.feature_id(name),
                              TRY(parse_keep(TRY(answer.require<std::string_view>("keep"))))});
    const auto& [collection, id, keep] = rebase.answers.back();
    if (given.try_emplace({collection, id}, keep).first->second != keep)
      return fail(Errc::invalid, "the feature '{}' has two different answers", name);
  }
  return rebase;
}

// That answers for a workspace that has ended, or is another's.
bool is_left_to_the_commit(const Result<Workspace>& workspace) {
  return workspace.is(Errc::not_found) || workspace.is(Errc::forbidden) || (workspace && workspace->commit);
}

// A commit names no collection, so it passes no find_dataset(). No edit of a closed one can follow this.
Task<Status> check_changes_none_closed(Call& call) {
  std::map<CollectionId, Error> closed;
  for (const auto& [name, collection] : call.catalog.view().collections) {
    const Status open = check_undamaged(collection, Description::of(collection).storage);
    if (!open) closed.emplace(collection.id, open.error());
  }
  if (closed.empty()) co_return Done{};
  const Result<Workspace> workspace =
      co_await as_a_first_step(call, call.database.workspace(call.session, call.workspace));
  if (is_left_to_the_commit(workspace)) co_return Done{};
  if (!workspace) co_return workspace.error();
  for (std::string cursor;;) {
    const Result<OwnChanges> page =
        co_await call.database.own_changes(call.session, call.workspace, kDefaultConflictLimit, cursor);
    if (!page) co_return Error{Errc::unavailable, page.error().detail};  // Another try may have committed it.
    for (const Conflict& change : page->list) {
      if (closed.contains(change.collection)) co_return closed.at(change.collection);
    }
    cursor = page->next;
    if (cursor.empty()) co_return Done{};
  }
}

// A restore may have lost the session's last writes, and the rest must not land as if it were all.
Task<Result<std::optional<HttpResponse>>> tell_of_lost_writes(Call& call) {
  if (call.foreign_session.empty()) co_return std::nullopt;
  const Status whole = call.database.check_not_lost(call.foreign_session);
  if (whole) co_return std::nullopt;
  const Result<Workspace> workspace =
      co_await as_a_first_step(call, call.database.workspace(call.session, call.workspace));
  if (is_left_to_the_commit(workspace)) co_return std::nullopt;
  if (!workspace) co_return workspace.error();
  call.foreign_session = {};
  co_return problem(410, "history-gone",
                    "nothing was committed, so look at what the workspace has: " + whole.error().detail,
                    {{"final", true}});
}

}  // namespace

Reply list_own_changes(Call& call) {
  CO_TRY(crs_of_conflicts(call));
  const uint32_t limit = CO_TRY(call.limit(kDefaultConflictLimit));
  const std::string cursor(call.parameter("cursor").value_or(""));
  const OwnChanges changes =
      CO_TRY(co_await call.database.own_changes(call.session, call.workspace, limit, cursor));
  co_return co_await respond_with_changes(call, changes);
}

Reply list_conflicts(Call& call) {
  CO_TRY(crs_of_conflicts(call));
  const uint32_t limit = CO_TRY(call.limit(kDefaultConflictLimit));
  const std::string cursor(call.parameter("cursor").value_or(""));
  const Conflicts conflicts =
      CO_TRY(co_await call.database.conflicts(call.session, call.workspace, limit, cursor));
  co_return co_await respond_with_conflicts(call, conflicts);
}

Reply rebase_workspace(Call& call) {
  CO_TRY(crs_of_conflicts(call));
  const Instant began = call.env.now();
  const uint64_t revision = call.catalog.view().definitions.revision;
  Rebase rebase = CO_TRY(co_await look_up(call, [&call] { return parse_rebase(call); }));
  // Answers name their collections, and meet no fence that would tell of a successor.
  if (!rebase.answers.empty()) {
    CO_TRY(harmless(co_await call.catalog.refresh(call.deadline())));
    if (call.catalog.view().definitions.revision != revision) rebase = CO_TRY(parse_rebase(call));
    call.session.spent += call.env.now() - began;
  }
  const Outcome outcome =
      CO_TRY(co_await call.database.rebase(call.session, call.workspace, std::move(rebase)));
  if (!outcome.refused) co_return respond(200, JsonText::object({{"base", outcome.at}}));
  if (outcome.refused->list.empty()) {
    co_return co_await refuse(call, *outcome.refused,
                              "nothing was written: those clashes have been answered already, or were not "
                              "listed. Look at what the workspace has now");
  }
  co_return co_await refuse(
      call, *outcome.refused,
      R"(nothing was written: these clashes need an answer. "merge" does not answer one )"
      R"(in which something is contested, "theirs" does not answer for a feature written )"
      R"(after the listing, nor does any answer with "exact", nor "mine" for one in which more is )"
      "contested since, and nothing "
      "answers a clash that was not listed");
}

Reply take_hold(Call& call) {
  const Duration lease = CO_TRY(co_await call.database.hold(call.session, call.workspace));
  co_return respond(200, JsonText::object({{"seconds", seconds(lease)}}));
}

Reply release_hold(Call& call) {
  CO_TRY(co_await call.database.release_hold(call.session, call.workspace));
  co_return no_content();
}

Reply commit_workspace(Call& call) {
  CO_TRY(crs_of_conflicts(call));
  LandingRequest request = CO_TRY(parse_landing(call));
  if (auto refusal = CO_TRY(co_await tell_of_lost_writes(call))) co_return *std::move(refusal);
  CO_TRY(co_await check_changes_none_closed(call));
  Result<Outcome> landed = co_await call.database.land(call.session, call.workspace, std::move(request));
  call.is_barred = call.session.is_barred;
  const Outcome outcome = CO_TRY(std::move(landed));
  if (outcome.refused) co_return co_await refuse(call, *outcome.refused);
  co_return respond(200, JsonText::object({{"commit", outcome.at}}));
}

}  // namespace varde::api
