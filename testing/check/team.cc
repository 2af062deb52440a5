#include "check/team.h"

#include <simdjson.h>

#include "check/approval.h"
#include "check/credits.h"
#include "check/draw.h"
#include "check/local_editor.h"

namespace varde::check {
namespace {

const std::string kCollection = collection_name(kSketches);

class Team {
 public:
  explicit Team(User& owner) : owner_(owner), editor_(owner.stranger()) {
    editor_.account_token = owner.recorder().reviewer_token;
  }

  Task<> run() {
    const std::string body =
        fmt::format(R"({{"name":"team","bbox":[{}],"editors":["{}"]}})", format_bbox(kPlace), kReviewer);
    const Reply opened = co_await owner_.ask(keyed(post("/workspaces", body)), {201});
    if (!opened.succeeded()) co_return;
    root_ = "/workspaces/" + opened.document.id;
    const std::string items = fmt::format("{}/collections/{}/items", root_, kCollection);
    const Reply drawn =
        co_await owner_.ask(keyed(post(items, format_feature({Shape{.bounds = kPlace}}, kShape))), {201});
    if (drawn.succeeded()) {
      id_ = drawn.document.id;
      item_ = items + "/" + id_;
      Scope colleague;
      colleague.spawn(write_a_few(editor_));
      co_await write_a_few(owner_);
      while (colleague.size() > 0) co_await owner_.recorder().gateway.sleep(10ms);
      if (!in_doubt_) check_writes();
      if (!in_doubt_) co_await land();
    }
    co_await owner_.ask({"DELETE", root_}, {204, 404});
  }

 private:
  static constexpr Area kPlace{1, 1, 2, 2};

  struct Stroke {
    const User* by = nullptr;
    size_t field = 0;
    uint64_t value = 0;
    std::optional<Timestamp> seen;  // The ETag that it sent.
  };

  HttpRequest keyed(HttpRequest request) {
    return with_retry_key(std::move(request), owner_.random().next());
  }
  void complain(std::string_view what) { owner_.complain("editors", fmt::format("{}: {}", root_, what)); }

  Task<> write_a_few(User& user) {
    Random& random = user.random();
    for (uint64_t left = random.below(5); left > 0; --left) {
      Stroke stroke{&user, random.below(kFieldNames.size()), 1 + random.below(kValueLimit - 1)};
      std::string condition;
      if (random.chance(0.5)) {
        const Reply read = co_await user.ask(get(item_), {200});
        if (!read.succeeded()) continue;
        const std::string_view etag = find_header(read.response.headers, "etag");
        stroke.seen = parse_stamp(etag.substr(1, etag.size() - 2));
        condition = fmt::format(R"("ifMatch":{},)", etag);
      }
      const std::string body = fmt::format(
          R"({{"writes":[{{"op":"update","collection":"{}","id":"{}",{}"patch":{{"properties":{{"{}":{}}}}}}}]}})",
          kCollection, id_, condition, kFieldNames[stroke.field], stroke.value);
      const Reply reply = co_await user.ask(keyed(post(root_ + "/transactions", body)), {200, 412});
      in_doubt_ |= reply.status == 0;
      if (reply.status == 200) written_[*reply.document.commit] = stroke;
      if (reply.status == 412) refused_.push_back(stroke);
    }
  }

  void check_writes() {
    std::array<const User*, kFieldNames.size()> last{};
    last.fill(&owner_);
    std::optional<Timestamp> version;
    for (const auto& [at, stroke] : written_) {
      if (stroke.seen ? version && stroke.seen != version : last[stroke.field] != stroke.by)
        complain("a write replaced a colleague's that it had not seen");
      last[stroke.field] = stroke.by;
      version = at;
    }
    for (const Stroke& stroke : refused_) {
      const auto is_its_cause = [&](const auto& other) {
        return other.second.by != stroke.by && (stroke.seen || other.second.field == stroke.field);
      };
      if ((stroke.seen || stroke.by == &owner_) && std::ranges::none_of(written_, is_its_cause))
        complain("a write was refused, although no colleague's was in its way");
    }
  }

  Task<> land() {
    const bool both_wrote =
        std::ranges::any_of(written_, [&](const auto& each) { return each.second.by == &editor_; });
    const Reply listed = co_await editor_.ask(get(root_ + "/changes"), {200});
    if (listed.succeeded()) {
      const std::string shown = fmt::format(R"({{"shown":"{}"}})", listed.document.shown);
      const Reply approval =
          co_await editor_.ask(post(root_ + "/approval", shown), {200, both_wrote ? 403 : 200});
      if (both_wrote && approval.succeeded()) complain("someone who wrote in it has approved it");
    }
    const std::string message = fmt::format(R"("message":"{:x}")", owner_.random().next());
    const Reply landed = co_await owner_.ask(keyed(post(root_ + "/commit", "{" + message + "}")), {200});
    if (!landed.succeeded()) co_return;

    Item wanted;
    for (const auto& [at, stroke] : written_) wanted.fields[stroke.field] = stroke.value;
    const Reply live = co_await owner_.ask(get(item_.substr(root_.size())), {200});
    if (live.succeeded() && live.document.features.at(0).second.fields != wanted.fields)
      complain("it landed without a write that had been acknowledged");
    const Reply past = co_await owner_.ask(get(item_.substr(root_.size()) + "/history"), {200});
    const auto shows = [&](std::string_view text) { return past.response.body.find(text) != Bytes::npos; };
    if (!past.succeeded() || !owner_.recorder().is_recent(landed.call.sent, past.call)) co_return;
    const bool credits_editor = shows(fmt::format(R"("author":"{}")", kReviewer)) ||
                                shows(fmt::format(R"("coAuthors":["{}"])", kReviewer));
    if (!shows(message) || credits_editor != both_wrote) complain("its history is " + past.response.body);
  }

  User& owner_;
  User editor_;
  std::string root_, id_, item_;
  std::map<Timestamp, Stroke> written_;
  std::vector<Stroke> refused_;
  bool in_doubt_ = false;
};

}  // namespace

Task<> work_in_teams(User& owner) {
  const HttpRequest create = post("/collections", fmt::format(R"({{"id":"{}"}})", kCollection));
  LocalEditor local(owner);
  for (bool ready = false; !owner.recorder().stopping; co_await owner.think(ready ? 10 : 100)) {
    ready = ready || (co_await owner.ask(create, {201, 409})).status != 0;
    if (ready) co_await Team(owner).run();
    if (ready && !owner.recorder().stopping) co_await local.step();
    if (ready && !owner.recorder().stopping && owner.random().chance(0.3)) co_await share_the_credit(owner);
  }
}

}  // namespace varde::check
