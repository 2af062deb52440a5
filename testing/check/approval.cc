#include "check/approval.h"

#include "check/draw.h"

namespace varde::check {
namespace {

HttpRequest create(Random& random, std::string_view collection, bool needs_approval) {
  const std::string body = fmt::format(R"({{"id":"{}","requireApproval":{}}})", collection, needs_approval);
  return with_retry_key(post("/collections", body), random.next());
}

HttpRequest as(std::string method, HttpRequest request) {
  request.method = std::move(method);
  return request;
}

}  // namespace

Task<bool> set_up_approval(User& user) {
  // A try that came late would replace the token.
  const Reply account =
      co_await user.ask(as("PUT", post(fmt::format("/accounts/{}", kReviewer), R"({"role":"editor"})")),
                        {200}, User::Repeat::only_if_refused);
  user.recorder().reviewer_token = account.document.token;
  co_return account.succeeded() &&
      (co_await user.ask(create(user.random(), collection_name(kDeeds), true), {201})).succeeded();
}

HttpRequest insert_deed(Random& random, const std::string& root, const std::string& collection) {
  const Item deed{Shape{.bounds = draw_area(random, {0, 0, 16, 16}, 1)}};
  return with_retry_key(
      post(fmt::format("{}/collections/{}/items", root, collection), format_feature(deed, kShape)),
      random.next());
}

Task<> try_to_bypass_approval(User& user) {
  Random& random = user.random();
  const std::string collection = collection_name(fmt::format("{}-{:x}", kDeeds, random.next()));
  const Reply opened =
      co_await user.ask(with_retry_key(post("/workspaces", R"({"name":"bypass"})"), random.next()), {201});
  if (!opened.succeeded()) co_return;
  const std::string root = "/workspaces/" + opened.document.id;
  const auto attempt = [&](HttpRequest request, int success) -> Task<> {
    const std::string target = request.target;
    const Reply reply = co_await user.ask(std::move(request), {success, 403, 410});
    user.check_if_gone(reply);
    if (reply.succeeded())
      user.complain("approval", fmt::format("{} wrote to {} without approval", target, collection));
  };

  const bool from_the_start = random.chance(0.5);
  const HttpRequest require = as("PATCH", post("/collections/" + collection, R"({"requireApproval":true})"));
  if ((co_await user.ask(create(random, collection, from_the_start), {201})).succeeded() &&
      (co_await user.ask(insert_deed(random, root, collection), {201})).succeeded()) {
    if (!from_the_start) co_await user.think(5);  // Until most nodes know it without the requirement.
    if (from_the_start || (co_await user.ask(require, {200})).succeeded()) {
      for (int tries = 0; tries < 4; ++tries) {
        co_await (random.chance(0.5) ? attempt(insert_deed(random, "", collection), 201)
                                     : attempt(with_retry_key(post(root + "/commit"), random.next()), 200));
      }
    }
  }
  co_await user.ask({"DELETE", root}, {204, 404});
  co_await user.think(10);
}

}  // namespace varde::check
