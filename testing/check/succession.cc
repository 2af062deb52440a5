// Each write inserts one mark, with a number of its own, into a collection that is deleted and made again.
#include <algorithm>

#include "check/draw.h"
#include "check/side_show.h"

namespace varde::check {
namespace {

class Succession final : public SideShow {
 public:
  using SideShow::SideShow;

  // Whether a deletion of one of its collections has been under way at that time or later.
  [[nodiscard]] bool has_deleted_since(Duration time) const {
    return std::ranges::any_of(generations_, [&](const Generation& each) {
      return each.deleted.sent != Duration::max() && each.deleted.answered >= time;
    });
  }

 private:
  struct Generation {
    Call made;
    Call deleted{.sent = Duration::max(), .answered = Duration::max()};
  };
  struct Mark {
    Duration begun{};  // When its first request was sent.
    // By then it was bound to a collection: by a receipt, a workspace, or the answer to its retry key.
    Duration bound = Duration::max();
    std::optional<Duration> acknowledged;
    bool in_workspace = false;
  };
  struct Sight {
    Call call;
    bool exists = false;
    std::multiset<uint64_t> marks;
  };

  static std::string path() { return "/collections/" + collection_name(kMarks); }

  Task<> open() override {
    keep_busy(add_user(), 1, [this](User& user) { return renew(user); });
    keep_busy(add_user(), 1, [this](User& user) { return look(user); });
    for (const bool uses_token : {false, false, true})
      keep_busy(add_user(uses_token), 2, [this](User& user) { return write(user); });
    co_return;
  }

  Task<> renew(User& user) {
    Random& random = user.random();
    const std::string body = fmt::format(R"({{"id":"{}"}})", collection_name(kMarks));
    generations_.push_back({{.sent = recorder_.gateway.now(), .answered = Duration::max()}});
    generations_.back().made = (co_await settle(user, aside(post("/collections", body)), {201})).call;
    co_await user.think(15);
    // It waits for the end of an upgrade, which may never come.
    const HttpRequest remove = with_retry_key(aside({"DELETE", path()}), random.next());
    generations_.back().deleted.sent = recorder_.gateway.now();
    while (!recorder_.stopping) {
      if ((co_await user.ask(remove, {204})).status == 0) {
        co_await user.think();
        continue;
      }
      generations_.back().deleted.answered = recorder_.gateway.now();
      co_return;
    }
  }

  Task<Reply> search(User& user) { return user.ask(aside(get(path() + "/items?limit=10000")), {200, 404}); }

  Task<> look(User& user) override {
    Reply page = co_await search(user);
    if (page.status == 0 || !page.document.next.empty()) co_return;
    page.call.sent = page.last_sent;
    Sight& sight = sights_.emplace_back(page.call, page.status == 200);
    for (const auto& [id, item] : page.document.features) sight.marks.insert(item.fields[0]);
  }

  [[nodiscard]] bool has_stood_since(Duration time) const {
    const auto& [made, deleted] = generations_.back();
    return made.answered < time && deleted.sent == Duration::max();
  }

  // It is refused exactly if the collection that it wrote to has been deleted.
  Task<bool> land(User& user, const std::string& root, Duration opened, const Call& write) {
    const Reply reply = co_await settle(user, post(root + "/commit"), {200, 410});
    const bool is_gone = std::ranges::any_of(generations_, [&](const Generation& each) {
      return write.answered < each.deleted.sent && each.deleted.answered < reply.call.sent;
    });
    if (reply.status == 410 && (reply.document.code != "collection-deleted" || !has_deleted_since(opened)))
      user.complain("deleted", fmt::format("{} got {}", root, reply.response.body));
    if (reply.status == 200 && is_gone)
      user.complain("deleted", root + " landed without a word about its deleted collection");
    co_return reply.status == 200;
  }

  Task<> write(User& user) {
    Random& random = user.random();
    Gateway& gateway = recorder_.gateway;
    const uint64_t number = marks_.size() + 1;
    Mark& mark = marks_[number] = {.begun = gateway.now(), .in_workspace = random.chance(0.3)};
    std::vector<std::string> receipts;
    const std::string root = mark.in_workspace ? co_await open_workspace(user) : "";
    if (!mark.in_workspace && random.chance(0.4)) {
      const Reply nothing = co_await user.ask(aside(get(marks_target(0, std::nullopt))), {200, 404});
      if (nothing.status != 200) co_return;
      receipts.push_back(nothing.document.receipt);
    }
    if (mark.in_workspace || !receipts.empty()) mark.bound = gateway.now();
    co_await user.think(random.chance(0.3) ? 10 : 0.1);

    const Item item{Shape{.bounds = draw_area(random, whole_map(recorder_.options), 1)}, {number}};
    const HttpRequest request = with_retry_key(
        aside(post(root + "/transactions", transaction_body(receipts, {}, {item}))), random.next());
    const std::vector<int> outcomes{200, 404, 410};
    const Reply written = co_await settle(user, request, outcomes);
    if (written.status != 200) {
      if (has_stood_since(mark.begun)) user.complain("deleted", "a write got " + written.response.body);
      if (mark.in_workspace) co_await user.ask({"DELETE", root}, {204, 404});
      co_return;
    }
    if (mark.in_workspace) {
      co_await user.think(random.chance(0.3) ? 10 : 0.1);
      if (!co_await land(user, root, mark.begun, written.call)) {
        co_await user.ask({"DELETE", root}, {204, 404});
        co_return;
      }
    }
    mark.acknowledged = gateway.now();
    mark.bound = std::min(mark.bound, gateway.now());
    if (!random.chance(0.3)) co_return;
    co_await user.think(10);
    co_await user.ask(request, outcomes);
  }

  [[nodiscard]] std::optional<std::string> fault_in(const Sight& sight, size_t index) const {
    const auto& [made, deleted] = generations_[index];
    const bool gone = deleted.answered < sight.call.sent;
    const Duration next =
        index + 1 < generations_.size() ? generations_[index + 1].made.sent : Duration::max();
    if (gone && sight.call.answered < next && sight.exists) return "found a collection that had been deleted";
    const bool stood = made.answered < sight.call.sent && sight.call.answered < deleted.sent;
    if (stood && !sight.exists) return "missed the collection";
    for (const auto& [number, mark] : marks_) {
      const size_t seen = sight.marks.count(number);
      if (seen > 1) return fmt::format("found mark {} twice", number);
      if (seen > 0 && gone && mark.bound < deleted.sent)
        return fmt::format("found mark {} in a successor", number);
      if (seen == 0 && stood && made.answered < mark.begun &&
          mark.acknowledged.value_or(Duration::max()) < sight.call.sent)
        return fmt::format("missed mark {}", number);
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    for (size_t index = 0; index < generations_.size(); ++index) {
      for (const Sight& sight : sights_) {
        if (const auto fault = fault_in(sight, index))
          return {{"deleted", fmt::format("a search at {:.6f} s {}", sight.call.sent / 1.0s, *fault)}};
      }
      const Duration next =
          index + 1 < generations_.size() ? generations_[index + 1].made.sent : Duration::max();
      for (const auto& [number, mark] : marks_) {
        if (generations_[index].deleted.answered < mark.begun && mark.acknowledged.value_or(next) < next)
          return {
              {"deleted", fmt::format("mark {} was written to a collection that had been deleted", number)}};
      }
    }
    return {};
  }

  std::vector<Generation> generations_;
  std::map<uint64_t, Mark> marks_;
  std::vector<Sight> sights_;
};

}  // namespace

std::unique_ptr<SideShow> make_succession(Gateway& gateway, WorkloadOptions options) {
  options.deletes = true;
  return std::make_unique<Succession>(gateway, options);
}

}  // namespace varde::check
