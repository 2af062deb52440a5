// Plays a script against one leader, whose log moves only when the script says so. A line that starts with a
// number is a step at that millisecond, and the lines after it are all that happens until the next. House N
// stands at longitude N.
//
//   search NAME FROM TO                       vote NAME HOUSE [wide] [read FROM TO AT] [revision N]
//   grant NAME                                commit NAME [early] | abort NAME
//   queue NAME HOUSE | leave NAME HOUSE       split HOUSE | hand-over | fail-over
//   apply | wait                              fence REVISION houses|roads
//   tick                                      overrule [beside-a-successor]
#pragma once

#include <boost/core/demangle.hpp>
#include <deque>
#include <sstream>

#include "catalog/state/state.h"
#include "shard/leader/leader.h"
#include "shard/read/standing_grants.h"
#include "shard/reshape/supersession.h"
#include "store/tests/test_host.h"

namespace varde {

class QuietCatalog : public Catalog {
 public:
  [[nodiscard]] const CatalogView& view() const override { return view_; }
  [[nodiscard]] const Release& release() const override { return release_; }
  [[nodiscard]] ClusterLoad cluster_load() const override { return {}; }
  [[nodiscard]] size_t breadth() const override { return 1; }
  MOCK_METHOD(std::optional<Pin>, pin_of, (Pin::Kind, uint64_t), (const, override));
  MOCK_METHOD(Task<Status>, refresh, (Instant), (override));
  MOCK_METHOD(Task<Status>, compare_copies, (Instant), (override));
  MOCK_METHOD(bool, has_answered, (), (const, override));
  MOCK_METHOD(Task<Result<Duration>>, await_present_lead, (Instant), (override));
  MOCK_METHOD(bool, has_grown, (), (const, override));
  MOCK_METHOD(bool, leading, (), (const, override));
  MOCK_METHOD(bool, has_other_hosts, (), (const, override));
  MOCK_METHOD(std::vector<HostId>, hosts, (), (const, override));
  MOCK_METHOD(void, report_soon, (), (override));
  MOCK_METHOD(void, report, (const HostReport&), (override));
  MOCK_METHOD(Task<Result<Collection>>, create_collection, (Collection, Errand), (override));
  MOCK_METHOD(Task<Status>, describe_collection, (const Collection&, SharedBytes, Errand), (override));
  MOCK_METHOD(Task<Status>, redefine_collection, (Collection, Collection, Errand), (override));
  MOCK_METHOD(Task<Status>, delete_collection, (CollectionId, uint64_t, Bytes, Errand), (override));
  MOCK_METHOD(Task<Status>, remember, (KeyedRequest, std::string, std::optional<uint64_t>, Instant),
              (override));
  MOCK_METHOD(Task<Status>, drop_stored_requests, ((std::map<RequestDigest, uint64_t>), Timestamp, Instant),
              (override));
  MOCK_METHOD(Task<Status>, confirm_fence, (uint64_t, Timestamp, Instant), (override));
  MOCK_METHOD(Task<Status>, confirm_mended, (std::set<uint64_t>, std::optional<std::vector<Tear>>, Instant),
              (override));
  MOCK_METHOD(Task<Status>, add_pin, (Pin, Errand), (override));
  MOCK_METHOD(Task<Status>, release_pins, (Pin::Kind, uint64_t, Timestamp, Errand), (override));
  MOCK_METHOD(Task<Status>, add_pins, (std::vector<Pin>, Instant), (override));
  MOCK_METHOD(Task<Status>, renew_pins, (Pin::Kind, uint64_t, std::optional<Duration>, Errand), (override));
  MOCK_METHOD(Task<Status>, begin_restore, (uint64_t, Timestamp, Timestamp, std::vector<Pin>, Instant),
              (override));
  MOCK_METHOD(Task<Status>, finish_restore, (catalog::command::FinishRestore, Instant), (override));
  MOCK_METHOD(Task<Status>, safekeep, (catalog::command::Safekeep, Errand), (override));

 private:
  CatalogView view_{.format = kFormat};
  Release release_{.format = kFormat};
};

class HeldLog : public Group {
 public:
  HeldLog(Env& env, std::function<void(const Command&)> proposed)
      : env_(env), proposed_(std::move(proposed)) {}

  Future<Status> propose(Bytes command, bool /*urgent*/) override {
    proposed_(decode_command(command, kFormat));
    return entries.emplace_back(std::move(command), env_).second;
  }
  Future<Status> propose_lazily(Bytes command) override { return propose(std::move(command), true); }
  Future<Status> propose_fork(Bytes command) override { return propose(std::move(command), true); }
  Future<Status> confirm() override {
    const Future<Status> confirmed(env_);
    confirmed.set(Done{});
    return confirmed;
  }
  std::optional<Future<Done>> await_ceiling(Timestamp /*at*/) override { return std::nullopt; }
  [[nodiscard]] const Membership& members() const override { return membership; }
  [[nodiscard]] uint64_t applied_index() const override { return applied; }
  MOCK_METHOD(GroupId, id, (), (const, override));
  MOCK_METHOD(uint64_t, term, (), (const, override));
  MOCK_METHOD(HostId, leader, (), (const, override));
  MOCK_METHOD(std::string, trouble, (), (const, override));
  MOCK_METHOD(void, hurry, (), (override));
  MOCK_METHOD(std::optional<Witness>, witness, (), (const, override));
  MOCK_METHOD(bool, confirmed_by, (const Witness&), (const, override));
  MOCK_METHOD(bool, has_applied, (uint64_t), (const, override));
  MOCK_METHOD(void, inform, (HostId), (override));
  MOCK_METHOD(Future<Status>, move_to, (Lineup), (override));
  MOCK_METHOD(Future<Status>, hand_over, (HostId), (override));
  MOCK_METHOD(void, fork, (GroupId, const std::function<std::unique_ptr<Machine>(Group&)>&), (override));
  MOCK_METHOD(bool, has_dependants, (), (const, override));
  MOCK_METHOD(void, dissolve, (), (override));
  MOCK_METHOD(void, report_damage, (const std::string&), (override));
  MOCK_METHOD(void, request_checkpoint, (), (override));

  std::deque<std::pair<Bytes, Future<Status>>> entries;  // Not yet applied.
  uint64_t applied = 0;
  Membership membership;

 private:
  Env& env_;
  std::function<void(const Command&)> proposed_;
};

// A mock takes long to compile, which is done where its constructor and destructor are: transcript_test.cc.
struct NiceCatalog : testing::NiceMock<QuietCatalog> {
  NiceCatalog();
  ~NiceCatalog() override;
};
struct NiceLog : testing::NiceMock<HeldLog> {
  NiceLog(Env& env, std::function<void(const Command&)> proposed);
  ~NiceLog() override;
};

class Transcript : public testing::Test, protected TestHost {
 protected:
  static constexpr uint64_t kLeap = 1ULL << 40;  // Of the membership, by overrides.

  void play(const std::string& script) {
    std::istringstream lines(script);
    for (std::string line; std::getline(lines, line);) {
      std::istringstream words(line);
      int64_t at = 0;
      if (!(words >> at)) continue;
      world.run_for(at * 1ms - world.now());
      heard_ += line + "\n";
      step(words);
    }
    world.run_for(500us);
    EXPECT_EQ(heard_, script);
  }
  [[nodiscard]] ShardState& state() { return state_; }

 private:
  static constexpr CollectionId kHouses = 1;

  template <class T>
  static T next(std::istream& words) {
    T word{};
    words >> word;
    return word;
  }
  static Key key_at(int house) { return first_key(to_grid(Box{house * 1.0, 0, house * 1.0, 0})); }
  static RowKey row_of(int house) { return {live_layer(kHouses), {key_at(house), 1}}; }
  static Query street(std::istream& words) {
    const auto from = next<double>(words), to = next<double>(words);
    return {.collection = kHouses, .bbox = Box{from, 0, to, 1}};
  }
  [[nodiscard]] std::string when(Timestamp at) const {
    return std::to_string((raw(at) - raw(start_) + 500'000) / 1'000'000);
  }
  // A name keeps the age of its first use.
  Timestamp age_of(const std::string& name) {
    return ages_.try_emplace(name, rpc_.clock().now()).first->second;
  }
  void say(const std::string& who, const std::string& what) {
    heard_ += fmt::format("    {}: {}\n", who, what);
  }

  std::string describe(const SearchReply& reply) {
    return fmt::format("{} found at {}", reply.count, when(reply.at));
  }
  std::string describe(const Vote& vote) {
    const Window& window = vote.window;
    if (vote.kind == VoteKind::committed) return "committed at " + when(window.earliest);
    if (vote.kind == VoteKind::clashed) return "clashed";
    if (vote.kind == VoteKind::mismatched) return "mismatched";
    if (vote.kind != VoteKind::accepted) return vote.detail;
    return "accepted from " + when(window.earliest) +
           (window.latest == kForever ? "" : " to " + when(window.latest));
  }
  std::string describe(const std::optional<Grant>& grant) {
    if (!grant) return "no grant";
    std::string text = fmt::format("until {} after entry {}", when(grant->until), grant->index);
    for (const Grant::Unsettled& part : grant->unsettled)
      text += ", but for a part from " + when(part.earliest);
    return text;
  }
  static std::string describe(bool first) { return first ? "has its turn" : "still waits"; }
  static std::string describe(FenceRequest::Reply /*reply*/) { return "stands"; }
  static std::string describe(Done /*done*/) { return "done"; }

  template <class Request>
  Task<> ask(std::string name, Request request) {
    const std::shared_ptr<Leader> leader = leader_;
    const auto reply = co_await leader->serve(request);
    if (!name.empty()) say(name, reply ? describe(*reply) : reply.error().detail);
  }
  Task<> hand_over() {
    const std::shared_ptr<Leader> leader = leader_;
    co_await leader->prepare_handover();
    say("handover", "ready");
  }

  void vote(const std::string& name, std::istream& words) {
    const RowKey row = row_of(next<int>(words));
    Part part{.keys = state_.ledger().keys, .first_tried = age_of(name)};
    part.writes.push_back({row, RowWrite::Expect::new_id, {}, make_note(row.id, box_of(row.id.home), {})});
    for (std::string word; words >> word;) {
      if (word == "wide") part.others = {kOffMap};
      if (word == "revision") part.revision = next<uint64_t>(words);
      if (word == "read") part.premises.push_back({street(words), start_ + next<int64_t>(words) * 1ms});
    }
    tasks_.spawn(ask(
        name,
        VoteRequest{
            0, {age_of(name)}, std::make_shared<const Part>(std::move(part)), std::nullopt, false, kFormat}));
  }

  void apply() {
    for (; !log_.entries.empty(); log_.entries.pop_front()) {
      const Command command = decode_command(log_.entries.front().first, kFormat);
      std::visit(
          [&]<class Kind>(const Kind& held) {
            if constexpr (std::is_same_v<Kind, command::Split>) {
              state_.split(held);
            } else {
              state_.apply(held);
            }
          },
          command);
      fence_.raise(state_.ledger().fence);
      leader_->applied(command);
      ++log_.applied;
      log_.entries.front().second.set(Done{});
    }
  }

  // The next leader comes after the mending. A successor has no leader, so only its host knows of it.
  void overrule(bool beside_a_successor) {
    log_.membership.version += kLeap;
    ON_CALL(catalog_, hosts).WillByDefault(testing::Return(std::vector{rpc_.self()}));
    HoldingsRequest::Reply held;
    if (beside_a_successor)
      held.push_back({7, {key_at(5), kOffMap}, state_.ledger().epoch + 1, 1, {rpc_.self()}});
    rpc_.serve<HoldingsRequest>([held](HostId /*from*/, HoldingsRequest /*request*/) {
      return
          [](HoldingsRequest::Reply reply) -> Task<Result<HoldingsRequest::Reply>> { co_return reply; }(held);
    });
  }

  void step(std::istream& words) {
    const auto verb = next<std::string>(words);
    if (verb == "wait") return;
    if (verb == "apply") return apply();
    if (verb == "hand-over") return tasks_.spawn(hand_over());
    if (verb == "split") return tasks_.spawn(ask(verb, SplitRequest{key_at(next<int>(words))}));
    if (verb == "fence") {
      const auto revision = next<uint64_t>(words);
      const CollectionId changed = next<std::string>(words) == "houses" ? kHouses : kHouses + 1;
      return tasks_.spawn(ask(verb, FenceRequest{0, {revision, {{changed, revision}}}}));
    }
    if (verb == "old-ceiling") {
      const command::RaiseCeiling raise{start_ + next<int64_t>(words) * 1ms};
      log_.propose(encode_command(raise, 3), /*urgent=*/false);
      return;
    }
    if (verb == "tick") return leader_->tick(kNever);
    if (verb == "overrule") overrule(next<std::string>(words) == "beside-a-successor");
    if (verb == "fail-over" || verb == "overrule") {
      leader_->resign();
      for (const auto& [entry, done] : std::exchange(log_.entries, {}))
        done.set(Error{Errc::outcome_unknown, "its entry is lost"});
      leader_ = lead();
      return;
    }
    const auto name = next<std::string>(words);
    if (verb == "vote") return vote(name, words);
    if (verb == "grant") return tasks_.spawn(ask(name, GrantRequest{}));
    if (verb == "search") {
      return tasks_.spawn(ask(
          name,
          SearchRequest{
              .query = street(words), .time = {ReadTime::Mode::current}, .limit = 10, .max_bytes = 1000}));
    }
    if (verb == "queue" || verb == "leave") {
      return tasks_.spawn(ask(verb == "queue" ? name : "",
                              TurnRequest{0, row_of(next<int>(words)), age_of(name), verb == "leave"}));
    }
    ASSERT_THAT(verb, testing::AnyOf("commit", "abort"));
    const Timestamp earliest = state_.ledger().votes.at({{age_of(name)}, 0}).window.earliest -
                               (next<std::string>(words) == "early" ? 1ms : 0ms);
    tasks_.spawn(
        ask("", FinishRequest{0, {age_of(name)}, verb == "commit" ? std::optional(earliest) : std::nullopt}));
  }

  std::shared_ptr<Leader> lead() {
    return std::make_shared<Leader>(ShardContext{rpc_, env, rpc_.clock(), router_, catalog_, resolver_,
                                                 compiler_, fence_, standing_grants_},
                                    log_, state_);
  }
  void note(const Command& command) {
    const std::string type =
        std::visit([](const auto& held) { return boost::core::demangle(typeid(held).name()); }, command);
    say("log", type.substr(type.rfind(':') + 1));
  }

  Rpc rpc_{env, host_id(1, 0)};
  Router router_{rpc_};
  StandingGrants standing_grants_{rpc_, router_, [](GroupId) { return nullptr; },
                                  [](const CoverRequest&) { return kNever; }};
  TxnResolver resolver_{env, router_};
  Compiler compiler_{env};
  NiceCatalog catalog_;
  replica::BulletinRecord posted_;
  HostFence fence_{catalog_, posted_};
  NiceLog log_{env, [this](const Command& command) { note(command); }};
  ShardState state_ = *ShardState::restore(context(), ShardState::first_checkpoint({0, kOffMap}));
  Timestamp start_ = env.wall_clock();
  std::shared_ptr<Leader> leader_ = lead();
  std::map<std::string, Timestamp> ages_;
  std::string heard_ = "\n";
  Scope tasks_;
};

}  // namespace varde
