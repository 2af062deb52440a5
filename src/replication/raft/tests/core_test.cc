#include "replication/raft/core.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "base/codec.h"
#include "replication/raft/steps.h"

namespace varde::raft {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A capital letter is another thread of the same node.
constexpr HostId host(char name) { return name < 'a' ? host_id(name - 'A' + 'a', 1) : host_id(name, 0); }
constexpr char name_of(HostId id) {
  return static_cast<char>(node_of(id) - (lane_of(id) == 1 ? 'a' - 'A' : 0));
}

// Replicas named by letters, with disks that sync at once and a network that moves when told to.
class Script {
 public:
  explicit Script(const std::string& names) {
    for (const char name : names) members_.voters.push_back(host(name));
    for (const char name : names) {
      restart(name);
      (*this)[name].trust();
    }
  }

  Core& operator[](char name) { return cores_.at(name); }

  // With the disk that it had at the very start, unless another is given.
  void restart(char name, Ballot ballot = {}, std::optional<Log> log = {}) {
    cores_.erase(name);
    cores_.try_emplace(
        name, host(name), ballot, log.value_or(Log(kGenesis, members_)), [](HostId) { return true; },
        ++seed_);
  }

  // Delivers the messages between these replicas until there are none, and drops those to others.
  std::vector<std::string> talk(const std::string& among) {
    std::vector<std::string> transcript;
    for (bool busy = true; std::exchange(busy, false);) {
      for (const char name : among) busy |= speak(name, among, transcript);
    }
    return transcript;
  }

  // One replica's turn. False if it had nothing to do.
  bool speak(char name, const std::string& heard_by, std::vector<std::string>& transcript) {
    // A leader that never applies keeps its whole log, so nobody needs a snapshot.
    if (!(*this)[name].leading() && replaying.find(name) == std::string::npos)
      (*this)[name].set_applied((*this)[name].commit());
    Effects effects = (*this)[name].take_effects();
    effects.send.insert(effects.send.end(), effects.send_when_durable.begin(),
                        effects.send_when_durable.end());
    for (const auto& [to, message] : effects.send) {
      const char receiver = name_of(to);
      if (heard_by.find(receiver) == std::string::npos) continue;
      transcript.push_back(fmt::format("{}>{} {}", name, receiver, describe(message)));
      (*this)[receiver].step(host(name), message);
    }
    if (effects.receipt) (*this)[name].persisted(*effects.receipt);
    return effects.receipt || !effects.send.empty();
  }
  void speak(char name, const std::string& heard_by) {
    std::vector<std::string> ignored;
    speak(name, heard_by, ignored);
  }

  void settle(const std::string& among) {
    for (int tick = 0; tick < 200; ++tick) {
      talk(among);
      for (const char name : among) {
        (*this)[name].tick();
        if (tick % 5 == 0) (*this)[name].slow_tick();
      }
    }
    talk(among);
  }

  void elect(char name, const std::string& among) {
    (*this)[name].campaign();
    settle(among);
    ASSERT_TRUE((*this)[name].leading());
  }

  std::string replaying;  // These apply nothing.

 private:
  static std::string describe(const Message& message) {
    const auto n = [](auto value) { return static_cast<uint64_t>(value); };
    const auto& body = message.body;
    if (const auto* m = std::get_if<RequestVote>(&body)) return m->trial ? "would you vote?" : "vote for me";
    if (const auto* m = std::get_if<Vote>(&body)) return m->granted ? "yes" : "no";
    if (const auto* m = std::get_if<Append>(&body)) {
      return fmt::format("append {} after {}, commit {}", m->entries.size(), n(m->prev.index), n(m->commit));
    }
    if (const auto* m = std::get_if<Appended>(&body)) {
      return fmt::format("have {}{}", n(m->durable), m->doubt == kSound ? "" : " in doubt");
    }
    if (const auto* m = std::get_if<Rejected>(&body)) return fmt::format("try {}", n(m->hint.index));
    if (std::holds_alternative<Confirm>(body)) return "still mine?";
    return std::holds_alternative<Confirmed>(body) ? "still yours" : "resigned";
  }

  Membership members_{.version = 1};
  std::map<char, Core> cores_;
  uint64_t seed_ = 0;
};

TEST(Core, ElectsAndCommitsThenFallsQuiet) {
  Script s("abc");
  s['a'].campaign();
  EXPECT_THAT(s.talk("ab"), ElementsAre("a>b would you vote?", "b>a yes", "a>b vote for me", "b>a yes",
                                        "a>b append 1 after 1, commit 1", "b>a have 2"));
  s.settle("abc");
  s['a'].propose("x");
  s['a'].propose("y");
  EXPECT_THAT(s.talk("abc"), IsEmpty());
  s['a'].hurry();
  EXPECT_THAT(s.talk("abc"), ElementsAre("a>b append 2 after 2, commit 2", "b>a have 4"));
  EXPECT_EQ(s['a'].commit(), Index{4});
  EXPECT_TRUE(s['a'].quiet());
  s['a'].slow_tick();
  EXPECT_THAT(s.talk("abc"), ElementsAre("a>b append 0 after 4, commit 4", "a>c append 2 after 2, commit 4"));
  s.settle("abc");
  for (const char name : {'a', 'b', 'c'})
    EXPECT_TRUE(s[name].quiet() && !s[name].has_deferred() && s[name].commit() == Index{4});
}

TEST(Core, TheFollowerThatMissesItsLeaderLastInheritsOnlyItsShare) {
  int inherited = 0;
  for (int entries = 0; entries < 40; ++entries) {
    Script s("abc");
    s.elect('a', "abc");
    for (int i = 0; i < entries; ++i) s['a'].propose("x");
    s.settle("abc");
    s['b'].step(host('a'), {s['a'].term(), Resigned{}});
    s.settle("bc");
    s['c'].step(host('a'), {s['a'].term(), Resigned{}});
    s.talk("bc");
    ASSERT_NE(s['b'].leading(), s['c'].leading());
    inherited += s['c'].leading() ? 1 : 0;
  }
  EXPECT_NEAR(inherited, 20, 8);
}

TEST(Core, ASlowFollowerIsPassedOver) {
  Script s("abc");
  s.elect('a', "abc");
  s['a'].propose("x");
  s['a'].hurry();
  EXPECT_THAT(s.talk("ac"), IsEmpty());
  s['a'].hedge(*s['a'].awaited());
  EXPECT_THAT(s.talk("ac"), ElementsAre("a>c append 1 after 2, commit 2", "c>a have 3"));
  s.settle("abc");
  s['a'].confirm();
  EXPECT_THAT(s.talk("abc"), ElementsAre("a>c still mine?", "c>a still yours"));
}

TEST(Core, AFollowerWithALeaderRefusesATrial) {
  Script s("abc");
  s.elect('a', "abc");
  s['c'].campaign();
  EXPECT_THAT(s.talk("bc"), ElementsAre("c>b would you vote?", "b>c no"));
  EXPECT_EQ(s['c'].term(), s['a'].term());
}

TEST(Core, ALeaderThatMissedAMoveYieldsToTheNewMember) {
  Script s("abc");
  s.replaying = "bd";  // So that they keep their whole logs.
  s.elect('a', "abc");
  s['b'].step(host('a'), {s['a'].term(), Resigned{host('b')}});
  s.settle("bc");
  s.restart('d');
  s['b'].change_members({2, {host('a'), host('b'), host('c')}, {host('d')}});
  s.settle("bcd");
  s['b'].change_members({3, {host('a'), host('b'), host('c'), host('d')}});
  s.settle("bcd");
  s['b'].change_members({4, {host('a'), host('b'), host('d')}});
  s.settle("bcd");
  // Now c is gone and b has lost its disk, so nobody that a knows of can tell it of the later term.
  s.restart('b', {.lossy = true});
  s['a'].peer_changed(host('b'));
  s.settle("ab");
  ASSERT_TRUE(s['a'].leading());
  s['d'].campaign();
  s.settle("abd");
  EXPECT_TRUE(s['d'].leading());
  EXPECT_TRUE(s['b'].sound());
}

TEST(Core, ADeposedLeaderNeitherConfirmsNorKeepsItsEntries) {
  Script s("abc");
  s.elect('a', "abc");
  s['a'].propose("lost");
  s.talk("a");
  s['c'].campaign();
  s.settle("c");
  s['b'].campaign();
  s.settle("bc");
  const char heir = s['b'].leading() ? 'b' : 'c';
  ASSERT_TRUE(s[heir].leading());
  const uint64_t round = s['a'].confirm();
  s.speak('a', "bc");
  EXPECT_LT(s['a'].confirmed(), round);
  s.settle("abc");
  EXPECT_EQ(s['a'].leader(), host(heir));
  EXPECT_EQ(s['a'].log().last(), s[heir].log().last());
}

// Figure 3.7 of the dissertation.
TEST(Core, AnOldTermsEntryIsNotCommittedByCounting) {
  Script s("abc");
  s.elect('a', "abc");
  const Index old = s['a'].propose("old");
  s.talk("a");
  s['a'].resign();
  s.speak('a', "b");
  s['a'].campaign();
  while (!s['a'].leading()) {
    s.speak('a', "b");
    s.speak('b', "a");
  }
  s['a'].step(host('b'), {s['a'].term(), Appended{old, old}});
  EXPECT_LT(s['a'].commit(), old);
  EXPECT_FALSE(s['a'].may_change_members());
}

TEST(Core, HoldingAnEntryIsNotHavingAppliedIt) {
  Script s("abc");
  s.elect('a', "abc");
  const Index index = s['a'].propose(Bytes(100 << 10, 'x'));
  s.settle("ab");
  EXPECT_TRUE(s['a'].has_nearly_applied(host('b'), index));
  EXPECT_FALSE(s['a'].has_nearly_applied(host('c'), index));

  s.replaying = "c";
  s.settle("abc");
  ASSERT_EQ(s['c'].commit(), index);
  EXPECT_FALSE(s['a'].has_nearly_applied(host('c'), index));
  s.replaying.clear();
  s.settle("abc");
  EXPECT_TRUE(s['a'].has_nearly_applied(host('c'), index));
}

TEST(Core, ALearnerDoesNotCountTowardsAMajority) {
  Script s("ab");
  s.elect('a', "ab");
  s.restart('c');
  s['a'].change_members({2, {host('a'), host('b')}, {host('c')}});
  s.settle("abc");
  ASSERT_TRUE(s['c'].sound());
  const Index index = s['a'].propose("x");
  s.settle("ac");
  EXPECT_LT(s['a'].commit(), index);
}

// After a crash it could lead the same term again, with other entries.
TEST(Core, ALoneVoterTellsItsLearnerNothingUntilItsTermIsDurable) {
  Script s("a");
  s.restart('a', {}, Log(kGenesis, {1, {host('a')}, {host('b')}}));
  s['a'].trust();
  s['a'].campaign();
  ASSERT_TRUE(s['a'].leading());
  const Effects first = s['a'].take_effects();
  EXPECT_THAT(first.send, IsEmpty());
  s['a'].tick();
  EXPECT_THAT(s['a'].take_effects().send, IsEmpty());
  s['a'].persisted(first.receipt.value());
  EXPECT_THAT(s['a'].take_effects().send, testing::SizeIs(1));
}

TEST(Core, TwoVotersOnOneNodeCountOnceAndOnlyTogether) {
  Script s("abBc");
  s.elect('a', "ac");
  const Index index = s['a'].propose("x");
  s['a'].hurry();
  s.settle("ab");
  EXPECT_LT(s['a'].commit(), index);
  s.settle("abB");
  EXPECT_EQ(s['a'].commit(), index);

  const uint64_t round = s['a'].confirm();
  s.settle("aB");
  EXPECT_LT(s['a'].confirmed(), round);
  s.settle("ac");
  EXPECT_EQ(s['a'].confirmed(), round);

  Script cut_off("abBc");
  cut_off['b'].campaign();
  cut_off.settle("bB");
  EXPECT_FALSE(cut_off['b'].leading() || cut_off['B'].leading());
}

TEST(Core, ASuccessorSkipsTheTrial) {
  Script s("abc");
  s.elect('a', "abc");
  s['a'].resign(host('b'));
  EXPECT_THAT(s.talk("ab"), ElementsAre("a>b resigned", "b>a vote for me", "a>b yes",
                                        "b>a append 1 after 2, commit 2", "a>b have 3"));
}

TEST(Doubt, EndsWhenTheOthersCommitABarrier) {
  Script s("abc");
  s.elect('a', "abc");
  s.restart('c');
  s['a'].peer_changed(host('c'));
  EXPECT_THAT(s.talk("ac"),
              ElementsAre("a>c append 0 after 2, commit 2", "c>a try 1", "a>c append 0 after 1, commit 2",
                          "c>a have 1 in doubt", "a>c append 2 after 1, commit 2", "c>a have 3 in doubt"));
  EXPECT_EQ(s['a'].commit(), Index{2});
  s['a'].peer_changed(host('b'));
  s.talk("abc");
  EXPECT_TRUE(s['c'].sound());
}

TEST(Doubt, AVoteInDoubtCountsOnlyAmongAll) {
  Script s("abc");
  s.elect('a', "ab");
  const Index committed = s['a'].commit();
  s.restart('b');
  s.settle("bc");
  EXPECT_EQ(s['c'].term(), kGenesis.term);
  s.restart('a', s['a'].ballot(), s['a'].log());
  s.settle("abc");
  EXPECT_TRUE(s['a'].leading());
  EXPECT_TRUE(s['b'].sound() && s['b'].commit() > committed);
}

// A vote that e gave and forgot must not elect d after e has been admitted and has helped a to commit.
TEST(Doubt, TheBarrierVoidsAForgottenVote) {
  Script s("abcde");
  s.elect('a', "abcde");
  s['d'].step(host('a'), {s['a'].term(), Resigned{host('d')}});
  const Message request = s['d'].take_effects().send_when_durable.front().message;
  s['e'].step(host('d'), request);
  s.speak('e', "d");
  s.restart('e');
  s['a'].peer_changed(host('e'));
  s.talk("abce");
  ASSERT_TRUE(s['e'].sound());
  s['c'].step(host('d'), request);
  EXPECT_THAT(s.talk("cd"), IsEmpty());
  EXPECT_FALSE(s['d'].leading());
}

TEST(Log, TracksMembershipsThroughTruncationAndCompaction) {
  Log log(kGenesis, {.version = 1});
  log.append(Term{1}, Kind::members, encode(Membership{.version = 2}));
  log.append(Term{2}, Kind::command, "x");
  log.append(Term{3}, Kind::members, encode(Membership{.version = 3}));
  EXPECT_EQ(log.members_at(Index{1}).version, 1);
  EXPECT_EQ(log.last_within({Term{2}, Index{9}}), (EntryId{Term{2}, Index{3}}));
  log.drop_through(Index{3});
  EXPECT_EQ(log.last_within({Term{1}, Index{9}}), std::nullopt);
  EXPECT_EQ(log.members().version, 3);
  log.drop_after(Index{3});
  EXPECT_EQ(log.members().version, 2);
  EXPECT_EQ(log.bytes(), 0);
}

void lose_the_leader(Script& s, char leader, const std::string& followers) {
  for (const char name : followers) s[name].step(host(leader), {s[name].term(), Resigned{}});
}

// Only the leader has the step by which c leaves. The others commit without it, and b then forgets that.
TEST(Core, AVoterThatIsLeavingKeepsACommitThatTheOneThatStaysHasForgotten) {
  Script s("abc");
  s.elect('a', "abc");
  const Ballot ballot = s['b'].ballot();
  const Log image = s['b'].log();
  const auto keeps_up = [](HostId /*host*/) { return true; };
  s['a'].change_members(
      next_step(s['a'].log().members(), {{host('a'), host('b')}}, host('a'), keeps_up).next);
  s['a'].resign();
  s.speak('a', "");
  lose_the_leader(s, 'a', "bc");
  s.settle("bc");
  const EntryId committed = s['c'].log().id(s['c'].commit());
  ASSERT_GT(committed.term, ballot.term);

  s.restart('b', ballot, image);
  s.settle("ab");
  EXPECT_FALSE(s['a'].leading() || s['b'].leading());
  s['c'].leading() ? s['c'].resign() : lose_the_leader(s, 'b', "c");
  s.settle("abc");
  EXPECT_TRUE(s['c'].leading());
  EXPECT_GT(s['a'].log().id(s['a'].commit()), committed);
}

// Known issue. The same with the step of a leader that runs 0.3.0, after which its log does not name c.
TEST(OpenCore, AVoterThatAnOldLeaderDropsAtOnceKeepsThatCommitToo) {
  Script s("abc");
  s.elect('a', "abc");
  const Ballot ballot = s['b'].ballot();
  const Log image = s['b'].log();
  s['a'].change_members({.version = 2, .voters = {host('a'), host('b')}});
  s['a'].resign();
  s.speak('a', "");
  lose_the_leader(s, 'a', "bc");
  s.settle("bc");
  ASSERT_GT(s['c'].log().id(s['c'].commit()).term, ballot.term);

  s.restart('b', ballot, image);
  s.settle("ab");
  const bool goes_on_without_it = s['a'].leading() || s['b'].leading();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(goes_on_without_it), "goes_on_without_it");
}

// d takes the place of c, which stays as a standby. Only c gets the end of that change, and a dies.
void leave_the_end_of_a_move_with_the_standby(Script& s, const std::string& hear_of_the_move) {
  const std::vector<HostId> before{host('a'), host('b'), host('c')},
      all{host('a'), host('b'), host('c'), host('d')};
  s.elect('a', "abcd");
  s['a'].change_members({.version = 2, .voters = before, .learners = {host('d')}});
  s.settle("abcd");
  s['a'].change_members(
      {.version = 3, .voters = all, .joining = {host('d')}, .leaving = {host('c')}, .standbys = {host('c')}});
  s.settle(hear_of_the_move);
  s['a'].change_members(after_joint(s['a'].log().members()));
  s.speak('a', "c");
  ASSERT_FALSE(s['c'].log().members().votes(host('c')));
  lose_the_leader(s, 'a', "bcd");
}

TEST(Core, AStandbyThatAloneKnowsOfTheEndOfAMoveLetsTheOthersElect) {
  Script s("abcd");
  ASSERT_NO_FATAL_FAILURE(leave_the_end_of_a_move_with_the_standby(s, "abcd"));
  s.settle("bcd");
  const Core& leader = s[s['b'].leading() ? 'b' : 'd'];
  ASSERT_TRUE(leader.leading());
  EXPECT_TRUE(leader.may_change_members());
}

TEST(Core, AStandbyStillRefusesACandidateThatLacksTheMove) {
  Script s("abcd");
  ASSERT_NO_FATAL_FAILURE(leave_the_end_of_a_move_with_the_standby(s, "acd"));
  s.settle("bc");
  EXPECT_FALSE(s['b'].leading());
  s.settle("bcd");
  EXPECT_TRUE(s['d'].leading());
}

}  // namespace
}  // namespace varde::raft
