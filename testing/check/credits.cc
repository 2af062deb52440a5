#include "check/credits.h"

#include <simdjson.h>

#include "check/approval.h"

namespace varde::check {
namespace {

constexpr Area kPlace{1, 1, 14, 14};

Task<Reply> send(User& user, std::string target, Bytes body, int status = 200) {
  return user.ask(with_retry_key(post(std::move(target), std::move(body)), user.random().next()), {status});
}

Task<Reply> set_field(User& user, const std::string& root, const std::string& id, char field, int value) {
  return send(
      user, root + "/transactions",
      fmt::format(
          R"({{"writes":[{{"op":"update","collection":"{}","id":"{}","patch":{{"properties":{{"{}":{}}}}}}}]}})",
          collection_name(kSketches), id, field, value));
}

bool credits_only(const Reply& history, Timestamp commit, bool editor) {
  simdjson::dom::parser parser;
  auto newest = parser.parse(history.response.body)["versions"].at(0);
  std::string_view author;
  return !history.document.past.empty() && history.document.past[0].first == commit &&
         newest["author"].get(author) == simdjson::SUCCESS && (author == kReviewer) == editor &&
         newest["coAuthors"].at(0).error() != simdjson::SUCCESS;
}

Task<> edit_and_land(User& owner, const std::string& root, const std::array<std::string, 2>& ids) {
  Random& random = owner.random();
  User editor = owner.stranger();
  editor.account_token = owner.recorder().reviewer_token;
  const std::array writers{&owner, &editor};
  for (size_t who = 0; who < ids.size(); ++who) {
    if (!(co_await set_field(*writers[who], root, ids[who], 'a', 2)).succeeded()) co_return;
    // The landing then has to merge it.
    if (random.chance(0.5) && !(co_await set_field(owner, "", ids[who], 'b', 2)).succeeded()) co_return;
  }
  const Reply landed = co_await send(*writers[random.below(2)], root + "/commit", {});
  User reader = owner.stranger();  // It has no token, which could be older than the landing.
  for (size_t who = 0; landed.succeeded() && who < ids.size(); ++who) {
    const Reply past = co_await reader.ask(
        get(fmt::format("/collections/{}/items/{}/history", collection_name(kSketches), ids[who])), {200});
    if (past.succeeded() && owner.recorder().is_recent(landed.call.sent, past.call) &&
        !credits_only(past, landed.document.commit.value_or(kNever), writers[who] == &editor))
      owner.complain("editors", fmt::format("{} is credited wrongly: {}", root, past.response.body));
  }
}

}  // namespace

Task<> share_the_credit(User& owner) {
  std::array<std::string, 2> ids;
  for (std::string& id : ids) {
    const auto at =
        kPlace.west + 1 + static_cast<int32_t>(owner.random().below(kPlace.east - kPlace.west - 1));
    const Reply drawn =
        co_await send(owner, fmt::format("/collections/{}/items", collection_name(kSketches)),
                      format_feature({Shape{.bounds = {at, at, at, at}}, {1, 1, 1}}, kAllParts), 201);
    if (!drawn.succeeded()) co_return;
    id = drawn.document.id;
  }
  const Reply opened = co_await send(
      owner, "/workspaces",
      fmt::format(R"({{"name":"credits","bbox":[{}],"editors":["{}"]}})", format_bbox(kPlace), kReviewer),
      201);
  if (!opened.succeeded()) co_return;
  const std::string root = "/workspaces/" + opened.document.id;
  co_await edit_and_land(owner, root, ids);
  co_await owner.ask({"DELETE", root}, {204, 404});
}

}  // namespace varde::check
