#include "check/side_show.h"

#include <fmt/ranges.h>
#include <simdjson.h>

#include <boost/algorithm/string/replace.hpp>

#include "check/timeline.h"
#include "client/http_client.h"

namespace varde::check {
namespace {

bool is_a_wait(const Violation& one) { return one.promise == "progress"; }

}  // namespace

SideShow::SideShow(Gateway& gateway, WorkloadOptions options) : recorder_{gateway, options} {
  recorder_.options.seed = Random(options.seed).next();
}

User& SideShow::add_user(bool uses_token) {
  return users_.emplace_back(recorder_, users_.size() + 1, uses_token);
}

void SideShow::keep_busy(User& user, double think_scale, std::function<Task<>(User&)> step) {
  busy_.spawn([](User& user, double think_scale, std::function<Task<>(User&)> step) -> Task<> {
    while (!user.recorder().stopping) {
      co_await step(user);
      co_await user.think(think_scale);
    }
  }(user, think_scale, std::move(step)));
}

Task<Reply> settle(User& user, HttpRequest request, std::vector<int> expected) {
  if (find_header(request.headers, "idempotency-key").empty())
    request = with_retry_key(std::move(request), user.random().next());
  Reply reply = co_await user.ask(request, expected);
  const Duration sent = reply.call.sent;
  // After a mere wait it must go on, or an unknown outcome would pass for a wrong answer.
  while (reply.status == 0 && std::ranges::all_of(user.recorder().history.complaints, is_a_wait))
    reply = co_await user.ask(request, expected);
  reply.call.sent = sent;
  co_return reply;
}

HttpRequest SideShow::aside(HttpRequest request) {
  for (std::string* text : {&request.target, &request.body})
    boost::replace_all(*text, collection_name(""), kSidePrefix);
  return request;
}

Task<std::string> open_workspace(User& user) {
  co_return "/workspaces/" +
      (co_await settle(user, post("/workspaces", R"({"name":"side"})"), {201})).document.id;
}

Task<std::optional<Reply>> open_revert(User& user, Timestamp commit, std::string collection, std::string id) {
  const Reply past =
      co_await user.ask(get(fmt::format("/collections/{}/items/{}/history", collection, id)), {200, 404});
  if (past.status != 200) co_return std::nullopt;
  std::string pick;
  simdjson::dom::parser parser;
  for (const simdjson::dom::element version : parser.parse(past.response.body)["versions"]) {
    if (std::string_view(version["commit"]) == describe(commit)) pick = std::string_view(version["pick"]);
  }
  if (pick.empty()) co_return std::nullopt;
  Reply opened = co_await settle(
      user, post(fmt::format("/commits/{}/revert?pick={}", describe(commit), pick), R"({"name":"side"})"),
      {201, 410});
  if (opened.status != 201) co_return std::nullopt;
  co_return opened;
}

HttpRequest transaction_of(std::span<const std::string> writes, const std::string& root) {
  return post(root + "/transactions", fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ",")));
}

HttpRequest sync_of(const std::vector<std::string>& edits) {
  return post("/sync", fmt::format(R"({{"edits":[{}]}})", fmt::join(edits, ",")));
}

Task<std::optional<Reply>> read_whole(User& user, std::string root, std::string collection,
                                      std::optional<Timestamp> at) {
  const std::string when = !root.empty() ? "&track=false" : at ? "&snapshot=" + describe(*at) : "";
  Reply page = co_await user.ask(
      get(fmt::format("{}/collections/{}/items?limit=10000&etags=true{}", root, collection, when)),
      {200, 410});
  if (page.status != 200 || !page.document.next.empty()) co_return std::nullopt;
  co_return page;
}

Task<std::vector<Violation>> SideShow::finish() {
  stop();
  Gateway& gateway = recorder_.gateway;
  for (const Duration until = gateway.now() + 1min; busy_.size() > 0; co_await gateway.sleep(100ms)) {
    if (gateway.now() > until)
      co_return std::vector<Violation>{{"progress", "a request beside the main workload hangs"}};
  }
  co_await look(add_user());
  std::vector<Violation> all = recorder_.history.complaints;
  if (std::ranges::all_of(all, is_a_wait)) std::ranges::move(find_violations(), std::back_inserter(all));
  co_return all;
}

}  // namespace varde::check
