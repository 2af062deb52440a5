// Buildings must have the field a, must not overlap, and must not be crossed by roads. Nobody sends a
// receipt, so only the rules stand between two writers.
#include <algorithm>

#include "check/side_show.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

using Town = std::map<Ref, Item>;

constexpr std::string_view kRules =
    R"({"enforce":true,"noOverlap":true,"notCrossedBy":["check-roads"],"schema":{"required":["a"],"properties":{}}})";

// Roads run along an axis, so boxes tell.
bool clash(const Town::value_type& one, const Town::value_type& other) {
  const Area &a = one.second.shape->bounds, &b = other.second.shape->bounds;
  return (one.first.layer == Layer::buildings || other.first.layer == Layer::buildings) &&
         one.first != other.first && a.west < b.east && b.west < a.east && a.south < b.north &&
         b.south < a.north;
}

// Without these, it obeys the rules.
std::vector<Ref> offenders_in(const Town& town) {
  std::vector<Ref> offenders;
  for (auto one = town.begin(); one != town.end(); ++one) {
    const auto clashes = [&](const auto& other) { return clash(*one, other); };
    if ((one->first.layer == Layer::buildings && one->second.fields[0] == 0) ||
        std::any_of(town.begin(), one, clashes))
      offenders.push_back(one->first);
  }
  return offenders;
}

class Zoning final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  struct Snapshot {
    Timestamp at{};
    Town town;
  };
  struct Span {
    Timestamp from{}, to = kForever;
  };

  Task<> open() override {
    User& admin = add_user();
    for (const Layer layer : {Layer::roads, Layer::buildings})
      co_await settle(
          admin, aside(post("/collections", fmt::format(R"({{"id":"{}"}})", collection_name(layer)))), {201});
    opened_ = true;
    keep_busy(admin, 20, [this](User& user) { return enforcing_ ? suspend(user) : enforce(user); });
    keep_busy(add_user(), 2, [this](User& user) { return look(user); });
    for (const bool long_edits : {false, false, false, true, true}) {
      keep_busy(add_user(admin.random().chance(0.5)), 1, [this, long_edits](User& user) {
        return long_edits ? edit(user) : fix(user, draw_writes(user));
      });
    }
  }

  Task<> look(User& user) override {
    if (!opened_) co_return;
    Snapshot snapshot;
    for (const Layer layer : {Layer::roads, Layer::buildings}) {
      std::string target = items_target({layer}, 10'000);
      if (snapshot.at != kNever) target += "&snapshot=" + describe(snapshot.at);
      const Reply page = co_await user.ask(aside(get(target)), {200, 410});
      if (page.status != 200 || !page.document.next.empty()) co_return;
      snapshot.at = page.document.snapshot.value();
      for (const auto& [id, item] : page.document.features) snapshot.town[{layer, id}] = item;
    }
    snapshots_.push_back(std::move(snapshot));
  }

  // A time at or after every commit that has been acknowledged.
  static Task<std::optional<Timestamp>> present(User& user) {
    co_return (co_await user.ask(aside(get(items_target({Layer::buildings}, 1))), {200})).document.snapshot;
  }

  Task<> enforce(User& user) {
    if (user.random().chance(0.8)) {
      co_await look(user);
      std::vector<Write> writes;
      for (const Ref& ref : offenders_in(known())) writes.push_back({Write::Op::erase, ref});
      if (!writes.empty()) co_await fix(user, writes);
    }
    if (!unruled_.empty()) unruled_.back().second = std::min(unruled_.back().second, recorder_.gateway.now());
    Reply reply;
    while (!recorder_.stopping && (reply.status == 0 || reply.status == 202)) {
      // The title waits in the catalogue until the rules stand.
      const Bytes body =
          fmt::format(R"({{"title":"{}",{})", recorder_.gateway.now().count(), kRules.substr(1));
      reply = co_await user.ask(aside({"PATCH", "/collections/check-buildings", {}, body}), {200, 202, 422},
                                User::Repeat::only_if_refused);
      may_begin_late_ |= reply.in_doubt;
      co_await user.think();
    }
    enforcing_ = reply.status == 200;
    if (!enforcing_ || may_end_late_) co_return;
    if (const std::optional<Timestamp> now = co_await present(user)) ruled_.push_back({*now});
  }

  Task<> suspend(User& user) {
    const std::optional<Timestamp> now = co_await present(user);
    if (!now || user.random().chance(0.5)) co_return;
    if (!ruled_.empty()) ruled_.back().to = std::min(ruled_.back().to, *now);
    const Reply reply =
        co_await user.ask(aside({"PATCH", "/collections/check-buildings", {}, R"({"enforce":false})"}), {200},
                          User::Repeat::only_if_refused);
    enforcing_ = false;
    may_end_late_ |= reply.in_doubt;
    if (reply.status == 200 && !may_begin_late_) unruled_.emplace_back(reply.call.answered, Duration::max());
  }

  [[nodiscard]] Town known() const { return snapshots_.empty() ? Town() : snapshots_.back().town; }

  // Writers who draw at about the same time aim at the same place.
  Shape draw_shape(Random& random, Layer layer) const {
    const WorkloadOptions& options = recorder_.options;
    Random place(options.seed + recorder_.gateway.now() / (3 * options.think_time));
    const auto near = [&] { return static_cast<int32_t>(place.below(options.map_size) + random.below(3)); };
    const int32_t x = near(), y = near(),
                  length = 1 + static_cast<int32_t>(random.below(random.chance(0.1) ? 24 : 3));
    if (layer == Layer::buildings) return {Shape::Kind::rectangle, {x, y, x + length, y + 2}, 1};
    return random.chance(0.5) ? Shape{Shape::Kind::rising_line, {x, y, x, y + length}, 1}
                              : Shape{Shape::Kind::falling_line, {x, y, x + length, y}, 1};
  }

  std::vector<Write> draw_writes(User& user) const {
    using enum Write::Op;
    Random& random = user.random();
    Town town = known();
    std::vector<Write> writes;
    for (uint64_t left = 1 + random.below(3); left > 0; --left) {
      Write& write = writes.emplace_back(insert, Ref{random.chance(0.3) ? Layer::roads : Layer::buildings});
      if (random.below(12) < town.size() && random.chance(0.7)) {
        write.ref =
            town.extract(std::next(town.begin(), static_cast<ptrdiff_t>(random.below(town.size())))).key();
        write.op = std::array{erase, erase, erase, replace, update, update}[random.below(6)];
        if (write.op == update) write.parts = random.chance(0.5) ? kShape : 1;
      }
      write.item = {draw_shape(random, write.ref.layer),
                    {random.chance(0.05) ? 0 : 1 + random.below(kValueLimit - 1)}};
    }
    return writes;
  }

  Task<Reply> send(User& user, const std::string& root, std::vector<Write>& writes) {
    Reply reply = co_await settle(user, aside(post(root + "/transactions", transaction_body({}, writes))),
                                  {200, 404, 410, 422});
    if (reply.status == 200) user.take_ids(reply, writes);
    if (reply.status == 422) refusals_.push_back(reply.call);
    co_return reply;
  }

  Task<> fix(User& user, std::vector<Write> writes) {
    const Reply reply = co_await send(user, "", writes);
    if (reply.status == 200) commits_.emplace(reply.document.commit.value(), std::move(writes));
  }

  Task<> edit(User& user) {
    const std::string root = co_await open_workspace(user);
    std::vector<Write> writes = draw_writes(user);
    // A workspace merges a patch only as far as it differs from the base, so this one clears no field.
    for (Write& write : writes) write.item.fields[0] |= write.op == Write::Op::update ? 1 : 0;
    if ((co_await send(user, root, writes)).status == 200) {
      co_await user.think(user.random().chance(0.1) ? 20 : 0.2);
      const Reply reply = co_await settle(user, post(root + "/commit"), {200, 409, 410, 422});
      user.check_if_gone(reply);
      if (reply.status == 422) refusals_.push_back(reply.call);
      if (reply.status == 200) {
        commits_.emplace(reply.document.commit.value(), std::move(writes));
        co_return;
      }
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    for (const Call& call : refusals_) {
      const auto is_within = [&](const auto& time) {
        return time.first < call.sent && call.answered < time.second;
      };
      if (std::ranges::any_of(unruled_, is_within))
        return {{"rules",
                 fmt::format("a write at {:.6f} s was refused for rules that had ended", call.sent / 1.0s)}};
    }
    std::set<Timestamp> times;
    for (const auto& [at, writes] : commits_) times.insert(at);
    for (const Span& span : ruled_) times.insert(span.from);
    for (const Snapshot& snapshot : snapshots_) times.insert(snapshot.at);
    Town town;
    for (const Timestamp at : times) {
      for (auto [commit, last] = commits_.equal_range(at); commit != last; ++commit) {
        for (const Write& write : commit->second) {
          const auto was = town.extract(write.ref);
          if (const Image image = write.applied_to(was ? Image(was.mapped()) : Image()))
            town[write.ref] = *image;
        }
      }
      if (std::ranges::any_of(snapshots_,
                              [&](const Snapshot& seen) { return seen.at == at && seen.town != town; }))
        return {{"snapshot", fmt::format("the town at {} is not what its commits made it", describe(at))}};
      if (std::ranges::none_of(ruled_, [&](const Span& span) { return span.from <= at && at <= span.to; }))
        continue;
      if (const std::vector<Ref> offenders = offenders_in(town); !offenders.empty())
        return {{"rules", fmt::format("at {}, {} breaks a rule that stands", describe(at),
                                      describe(offenders.front()))}};
    }
    return {};
  }

  bool opened_ = false, enforcing_ = false;
  bool may_begin_late_ = false, may_end_late_ = false;  // A request to do so went unanswered.
  std::multimap<Timestamp, std::vector<Write>> commits_;
  std::vector<Snapshot> snapshots_;
  std::vector<Call> refusals_;
  std::vector<Span> ruled_;                                                    // The rules surely stood,
  std::vector<std::pair<Duration, Duration>> unruled_{{0s, Duration::max()}};  // or surely did not.
};

}  // namespace

std::unique_ptr<SideShow> make_zoning(Gateway& gateway, WorkloadOptions options) {
  return std::make_unique<Zoning>(gateway, options);
}

}  // namespace varde::check
