// What a shard does about epochs and outcomes that an override has lost.
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "shard/protocol/outcome.h"
#include "shard/tests/transcript.h"

namespace varde {
namespace {

using EpochJump = Transcript;

// The part may wait for a shard that has yet to jump too.
TEST_F(EpochJump, WaitsForNoPreparedPartAndHoldsSplitsBack) {
  play(R"(
1 vote a 7 wide
    log: Accept
2 apply
    a: accepted from 1
3 overrule
4 split 5
    split: it is busy with other commits
5 tick
    log: Reclaim
9 apply
)");
  EXPECT_GT(state().ledger().epoch, kLeap);
}

TEST_F(EpochJump, OutranksNoSuccessorOnAHostThatAnswers) {
  play(R"(
1 overrule beside-a-successor
2 tick
9 apply
)");
  EXPECT_EQ(state().ledger().epoch, 1);
}

// A node does not stop at these, since it cannot know whether another shard was overruled. So the log must
// tell: a seed fails on that line.
class TornOutcome : public Transcript {
 protected:
  TornOutcome() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("", lines_)); }
  ~TornOutcome() override { spdlog::set_default_logger(earlier_); }

  [[nodiscard]] ptrdiff_t reports() const {
    return std::ranges::count_if(lines_->last_formatted(), [](const std::string& line) {
      return line.find("the shards of a commit disagree") != std::string::npos;
    });
  }

 private:
  std::shared_ptr<spdlog::logger> earlier_ = spdlog::default_logger();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_st> lines_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_st>(100);
};

TEST_F(TornOutcome, OfVotesIsReportedAndCommits) {
  const Vote committed{VoteKind::committed, {Timestamp{5}}};
  std::array<Result<Vote>, 2> votes{Vote{VoteKind::accepted, {Timestamp{4}}}, committed};
  EXPECT_EQ(decide(votes)->kind, VoteKind::committed);
  EXPECT_EQ(reports(), 0);
  votes[0] = Vote{VoteKind::aborted};
  EXPECT_EQ(decide(votes)->kind, VoteKind::committed);
  EXPECT_EQ(reports(), 1);
}

TEST_F(TornOutcome, OutsideAPartsWindowIsReportedAndAborts) {
  play(R"(
5 vote a 7 wide
    log: Accept
6 apply
    a: accepted from 5
7 commit a early
    log: Finish
8 apply
)");
  EXPECT_EQ(reports(), 1);
  EXPECT_EQ(state().ledger().votes.begin()->second.kind, VoteKind::aborted);
  EXPECT_EQ(state().store().stats().rows, 0);
}

TEST_F(TornOutcome, AfterAnotherIsReportedAndChangesNothing) {
  constexpr Timestamp kAt{5};
  for (const std::optional<Timestamp> first : {std::optional(kAt), std::optional<Timestamp>()}) {
    const ptrdiff_t before = reports();
    ShardState state = *ShardState::restore(context(), ShardState::first_checkpoint({0, kOffMap}));
    state.apply(command::Accept{
        {kAt}, {kAt}, std::make_shared<const Part>(Part{.keys = {0, kOffMap}, .others = {kOffMap}})});
    for (int repeat = 0; repeat < 2; ++repeat) state.apply(command::Finish{{kAt}, first});
    EXPECT_EQ(reports(), before);
    state.apply(command::Finish{{kAt}, first ? std::nullopt : std::optional(kAt)});
    EXPECT_EQ(reports(), before + 1);
    EXPECT_EQ(state.ledger().votes.begin()->second.kind, first ? VoteKind::committed : VoteKind::aborted);
  }
}

}  // namespace
}  // namespace varde
