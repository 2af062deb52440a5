#include "check/local_editor.h"

namespace varde::check {
namespace {

constexpr Area kOwn{0, 0, 4, 4}, kBoth{0, 0, 9, 9};

std::string geometry_at(int32_t place) {
  return fmt::format(R"("geometry":{{"type":"Point","coordinates":[{},{}]}})", longitude(place),
                     latitude(place));
}

std::string insert_at(int32_t place) {
  return fmt::format(R"("op":"insert","feature":{{"type":"Feature",{},"properties":{{}}}})",
                     geometry_at(place));
}

std::string update(const std::string& id, const std::string& patch) {
  return fmt::format(R"("op":"update","id":"{}","patch":{{{}}})", id, patch);
}

}  // namespace

// Under new names each time, since a try that comes late would replace the token.
Task<bool> LocalEditor::hire() {
  const std::string name = fmt::format("local-{:x}", admin_.random().next());
  const std::string grant = fmt::format(R"({{"role":"editor","collections":["{}"],"area":[{}]}})",
                                        collection_name(kSketches), format_bbox(kOwn));
  if (!(co_await admin_.ask({"PUT", "/groups/" + name, {}, grant}, {204})).succeeded()) co_return false;
  HttpRequest request{"PUT", "/accounts/" + name, {}, fmt::format(R"({{"groups":["{}"]}})", name)};
  const Reply account = co_await admin_.ask(std::move(request), {200}, User::Repeat::only_if_refused);
  local_.account_token = account.document.token;
  co_return account.succeeded();
}

Task<Reply> LocalEditor::write(User& user, const std::string& root, std::string write,
                               std::vector<int> expected) {
  const std::string body =
      fmt::format(R"({{"writes":[{{"collection":"{}",{}}}]}})", collection_name(kSketches), write);
  return user.ask(with_retry_key(post(root + "/transactions", body), user.random().next()),
                  std::move(expected));
}

Task<Reply> LocalEditor::change(const std::string& root, const std::string& id) {
  const std::string patch = fmt::format(R"("properties":{{"{}":1}})", kFieldNames[0]);
  return write(local_, root, update(id, patch), {200, root.empty() ? 403 : 200});
}

Task<> LocalEditor::move_away(std::string id, Reply& moved) {
  co_await admin_.think(admin_.random().chance(0.5) ? 0.01 : 0.3);
  moved = co_await write(admin_, "", update(id, geometry_at(8)), {200});
}

Task<> LocalEditor::step() {
  if (local_.account_token.empty() && !co_await hire()) co_return;
  Random& random = local_.random();
  const std::string hidden = "/collections/" + collection_name(Layer::roads);
  if ((co_await local_.ask(get(hidden), {200, 404})).succeeded())
    local_.complain("rights", "a hidden collection was described");
  if ((co_await write(local_, "", insert_at(8), {200, 403})).succeeded())
    local_.complain("rights", "a feature was added outside its author's area");
  const Reply made = co_await write(local_, "", insert_at(2), {200});
  if (!made.succeeded()) co_return;
  const std::string id = made.document.ids.at(0);

  std::string root;
  if (random.chance(0.5)) {
    const std::string body = fmt::format(R"({{"name":"local","bbox":[{}]}})", format_bbox(kBoth));
    const Reply opened = co_await local_.ask(with_retry_key(post("/workspaces", body), random.next()), {201});
    if (!opened.succeeded()) co_return;
    root = "/workspaces/" + opened.document.id;
  }
  if (root.empty() || (co_await change(root, id)).succeeded()) {
    Reply moved, changed;
    Scope mover;
    mover.spawn(move_away(id, moved));
    co_await local_.think(0.1);
    if (root.empty()) {
      changed = co_await change(root, id);
    } else {
      changed = co_await local_.ask(with_retry_key(post(root + "/commit"), random.next()), {200, 403});
    }
    while (mover.size() > 0) co_await admin_.recorder().gateway.sleep(10ms);
    if (changed.succeeded() && moved.succeeded() && changed.document.commit > moved.document.commit)
      local_.complain("rights", fmt::format("{} was changed after it had left its editor's area", id));
    if (changed.status == 403 && changed.call.answered < moved.call.sent)
      local_.complain("rights", fmt::format("{} was refused inside its editor's area", id));
  }
  if (!root.empty()) co_await admin_.ask({"DELETE", root}, {204, 404});
}

}  // namespace varde::check
