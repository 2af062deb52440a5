// Plots are found by their number a and their kind b, through indexes that come and go. From some time on the
// number is a unique key. Both have few values, so writers race for them all over the map.
#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "api/http/url.h"
#include "check/draw.h"
#include "check/side_show.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

using Plots = std::map<std::string, Item>;

constexpr std::string_view kPlots = "/collections/check-roads";
constexpr uint64_t kNumbers = 30, kKinds = 12;

struct LookUp {
  size_t field = 0;
  uint64_t value = 0;
  bool is_prefix = false;

  [[nodiscard]] std::string filter() const {
    if (is_prefix) return fmt::format("{} LIKE '{}%'", kFieldNames[field], value);
    return fmt::format("{} IN ('0{}', 0.5)", kFieldNames[field], value);
  }
  [[nodiscard]] Plots answer_in(Plots plots) const {
    std::erase_if(plots, [&](const auto& plot) {
      const uint64_t own = plot.second.fields[field];
      return own != value && !(is_prefix && own / 10 == value);
    });
    return plots;
  }
};

void carry_out(std::span<const Write> writes, Plots& plots) {
  for (const Write& write : writes) {
    const auto was = plots.extract(write.ref.id);
    if (const Image image = write.applied_to(was ? Image(was.mapped()) : Image()))
      plots[write.ref.id] = *image;
  }
}

std::vector<std::string> repeats_in(const Plots& plots) {
  std::vector<std::string> repeats;
  std::set<uint64_t> numbers;
  for (const auto& [id, plot] : plots) {
    if (plot.fields[0] != 0 && !numbers.insert(plot.fields[0]).second) repeats.push_back(id);
  }
  return repeats;
}

class Register final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  struct Found {
    std::optional<LookUp> look_up;  // Absent for all plots.
    Timestamp at{};
    Plots plots;
    std::string receipt;
    std::vector<Write> own;  // Of its workspace.
    std::optional<Duration> fresh_at;
  };
  struct Commit {
    std::vector<Write> writes;
    Duration acknowledged{};
    std::optional<Found> grounds;
  };

  // Other workloads have the roads.
  static HttpRequest ours(HttpRequest request) {
    for (std::string* text : {&request.target, &request.body})
      boost::replace_all(*text, collection_name(Layer::roads), collection_name("plots"));
    return aside(std::move(request));
  }

  Task<> open() override {
    User& admin = add_user();
    co_await settle(admin, ours(post("/collections", R"({"id":"check-roads","indexes":[{"fields":["b"]}]})")),
                    {201});
    opened_ = true;
    keep_busy(admin, 10, [this](User& user) { return redefine(user); });
    keep_busy(add_user(), 3, [this](User& user) { return look(user); });
    keep_busy(add_user(), 1, [this](User& user) { return browse(user); });
    for (const bool long_edits : {false, false, false, true, true}) {
      keep_busy(add_user(admin.random().chance(0.5)), 1,
                [this, long_edits](User& user) { return long_edits ? edit(user) : fix(user); });
    }
  }

  Task<std::optional<Found>> find(User& user, std::optional<LookUp> look_up, std::string root = {},
                                  std::string more = {}) {
    std::string target = fmt::format("{}{}/items?limit=10000{}", root, kPlots, more);
    if (look_up) target += "&filter=" + api::percent_encode(look_up->filter());
    const Reply page = co_await user.ask(ours(get(target)), {200, 410});
    if (page.status != 200 || !page.document.next.empty()) co_return std::nullopt;
    const Document& found = page.document;
    co_return Found{
        look_up, found.snapshot.value(), {found.features.begin(), found.features.end()}, found.receipt};
  }

  static LookUp draw_look_up(Random& random) {
    const size_t field = random.below(2);
    if (random.chance(0.2)) return {field, 1 + random.below(2), true};
    return {field, 1 + random.below(field == 0 ? kNumbers : kKinds)};
  }

  Task<> look(User& user) override {
    if (!opened_) co_return;
    if (const std::optional<Found> all = co_await find(user, {})) known_ = found_.emplace_back(*all).plots;
  }

  // Its user has no session.
  Task<> browse(User& user) {
    Random& random = user.random();
    const bool is_old = !found_.empty() && random.chance(0.3);
    const Duration sent = recorder_.gateway.now();
    const std::string snapshot =
        is_old ? "&snapshot=" + describe(found_[random.below(found_.size())].at) : "";
    std::optional<Found> found = co_await find(user, draw_look_up(random), "", snapshot);
    if (!found) co_return;
    if (!is_old) found->fresh_at = sent;
    found_.push_back(*std::move(found));
  }

  Task<> redefine(User& user) {
    if (!unique_from_) {
      co_await look(user);
      std::vector<Write> writes;
      for (const std::string& id : repeats_in(known_))
        writes.push_back({Write::Op::erase, {Layer::roads, id}});
      if (!writes.empty()) co_await commit(user, std::move(writes), std::nullopt);
    }
    const std::array<std::string_view, 3> others{"", R"(,{"fields":["b"]})", R"(,{"fields":["b","a"]})"};
    const std::string body =
        fmt::format(R"({{"indexes":[{{"fields":["a"],"unique":true}}{}]}})", others[user.random().below(3)]);
    Reply reply;
    while (!recorder_.stopping && (reply.status == 0 || reply.status == 202)) {
      reply = co_await user.ask(ours({"PATCH", std::string(kPlots), {}, body}), {200, 202, 422},
                                User::Repeat::only_if_refused);
      co_await user.think();
    }
    if (reply.status != 200 || unique_from_) co_return;
    if (const std::optional<Found> now = co_await find(user, {})) unique_from_ = now->at;
  }

  // Writers who draw at about the same time want the same value.
  std::vector<Write> draw_writes(User& user) const {
    using enum Write::Op;
    Random& random = user.random();
    Random shared(recorder_.options.seed + recorder_.gateway.now() / (3 * recorder_.options.think_time));
    Plots plots = known_;
    std::vector<Write> writes;
    for (uint64_t left = 1 + random.below(2); left > 0; --left) {
      Write& write = writes.emplace_back(draw_road(random, whole_map(recorder_.options)));
      write.ref = {Layer::roads};
      write.item.fields[0] = 1 + (random.chance(0.6) ? shared : random).below(kNumbers);
      write.item.fields[1] = 1 + (random.chance(0.6) ? shared : random).below(kKinds);
      if (random.below(kNumbers / 2) >= plots.size()) continue;
      write.ref.id =
          plots.extract(std::next(plots.begin(), static_cast<ptrdiff_t>(random.below(plots.size())))).key();
      write.op = std::array{erase, erase, update, update}[random.below(4)];
      if (write.op == update) write.parts = 1 << random.below(4);
    }
    return writes;
  }

  Task<Reply> send(User& user, const std::string& root, const std::vector<std::string>& receipts,
                   std::vector<Write>& writes) {
    Reply reply =
        co_await settle(user, ours(post(root + "/transactions", transaction_body(receipts, writes))),
                        {200, 404, 409, 410, 422});
    if (reply.status == 200) user.take_ids(reply, writes);
    co_return reply;
  }

  Task<> commit(User& user, std::vector<Write> writes, std::optional<Found> grounds) {
    const Reply reply =
        co_await send(user, "", grounds ? std::vector{grounds->receipt} : std::vector<std::string>(), writes);
    if (reply.status == 409) refused_.push_back(grounds.value());
    if (reply.status == 200)
      commits_.emplace(reply.document.commit.value(), Commit{writes, reply.call.answered, grounds});
  }

  Task<> fix(User& user) {
    const std::vector<Write> writes = draw_writes(user);
    std::optional<Found> grounds;
    if (user.random().chance(0.5)) grounds = co_await find(user, LookUp{1, writes.front().item.fields[1]});
    if (grounds) found_.push_back(*grounds);
    co_await commit(user, writes, grounds);
  }

  Task<> edit(User& user) {
    const std::string root = co_await open_workspace(user);
    const std::optional<Found> grounds = co_await find(user, draw_look_up(user.random()), root);
    if (grounds) found_.push_back(*grounds);
    std::vector<Write> writes = draw_writes(user);
    // A workspace merges a patch only as far as it differs from the base, and these values often do not.
    std::erase_if(writes, [](const Write& write) { return write.op == Write::Op::update; });
    if (!writes.empty() && (co_await send(user, root, {}, writes)).status == 200) {
      if (std::optional<Found> own = co_await find(user, LookUp{1, writes.front().item.fields[1]}, root)) {
        own->own = writes;
        found_.push_back(*std::move(own));
      }
      co_await user.think(user.random().chance(0.1) ? 20 : 0.2);
      const Reply reply = co_await settle(user, post(root + "/commit"), {200, 409, 410, 422});
      user.check_if_gone(reply);
      if (reply.status == 200) {
        commits_.emplace(reply.document.commit.value(), Commit{writes, reply.call.answered, grounds});
        co_return;
      }
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    std::map<Timestamp, Plots> past{{kNever, {}}};
    const auto plots_at = [&](Timestamp at) -> const Plots& {
      return std::prev(past.upper_bound(at))->second;
    };
    for (const auto& [at, commit] : commits_) {
      Plots plots = past.rbegin()->second;
      if (const auto& grounds = commit.grounds;
          grounds && grounds->look_up->answer_in(plots_at(at - 1ns)) != grounds->plots)
        return {{"serializable", fmt::format("{} changed before the commit at {} that rests on it",
                                             grounds->look_up->filter(), describe(at))}};
      carry_out(commit.writes, plots);
      past[at] = std::move(plots);
    }
    for (const Found& found : found_) {
      Plots plots = plots_at(found.at);
      carry_out(found.own, plots);
      const std::string what = found.look_up ? found.look_up->filter() : "the register";
      if (found.plots != (found.look_up ? found.look_up->answer_in(plots) : plots))
        return {
            {"snapshot", fmt::format("{} at {} is not what its commits made it", what, describe(found.at))}};
      const auto was_acknowledged = [&](const auto& commit) {
        return commit.second.acknowledged < found.fresh_at;
      };
      if (std::any_of(commits_.upper_bound(found.at), commits_.end(), was_acknowledged))
        return {
            {"freshness", fmt::format("{} at {} lacks an acknowledged commit", what, describe(found.at))}};
    }
    for (const Found& grounds : refused_) {
      const auto differs = [&](const auto& state) {
        return grounds.look_up->answer_in(state.second) != grounds.plots;
      };
      if (std::none_of(past.upper_bound(grounds.at), past.end(), differs))
        return {{"refusal", fmt::format("the receipt of {} at {} clashed, but its answer never changed",
                                        grounds.look_up->filter(), describe(grounds.at))}};
    }
    if (!unique_from_) return {};
    for (auto state = std::prev(past.upper_bound(*unique_from_)); state != past.end(); ++state) {
      if (const std::vector<std::string> repeats = repeats_in(state->second); !repeats.empty())
        return {{"rules", fmt::format("at {}, plot {} repeats a unique key", describe(state->first),
                                      repeats.front())}};
    }
    return {};
  }

  bool opened_ = false;
  Plots known_;
  std::optional<Timestamp> unique_from_;
  std::multimap<Timestamp, Commit> commits_;
  std::vector<Found> found_, refused_;
};

}  // namespace

std::unique_ptr<SideShow> make_register(Gateway& gateway, WorkloadOptions options) {
  options.seed = ~options.seed;  // Or its users would have the retry keys of another side show's.
  return std::make_unique<Register>(gateway, options);
}

}  // namespace varde::check
