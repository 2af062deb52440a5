// Feeds that would leave a follower's copy wrong, played by hand before the history checker.
#include "sim/narrow.h"

namespace varde::sim {
namespace {

class NarrowFeed : public Narrow {
 protected:
  NarrowFeed() : Narrow({.settings = {.recent_window = 6s}, .memory_bytes = 512 << 20}) {}

  std::vector<check::Write> add(size_t count, const check::Area& area) {
    EXPECT_EQ(commit(1, {count, house_in(area)}), 200);
    return history_.transactions.back().writes;
  }
  void change(std::vector<check::Write> houses) {
    for (check::Write& house : houses)
      house = {check::Write::Op::update, house.ref, {.fields = {++value_}}, 1};
    ASSERT_EQ(commit(1, std::move(houses)), 200);
  }
  // Applies a page to the copy, and claims that each whole commit leaves it right. Returns the next link.
  std::string follow(const std::string& target, check::Read& copy) {
    const Answered page = stage_.ask(1, check::get(target));
    EXPECT_TRUE(page.status == 200 || page.status == 410) << page.body;
    for (const check::FeedCommit& one : page.document.commits) {
      for (const auto& [id, image] : one.changes)
        image ? void(copy.answer[id] = *image) : void(copy.answer.erase(id));
      copy.snapshot = one.at;
      if (one.complete) history_.reads.push_back(copy);
    }
    // A page may also leave changes out.
    if (page.status == 200 && std::ranges::all_of(page.document.commits, &check::FeedCommit::complete)) {
      copy.snapshot = check::parse_stamp(page.document.up_to).value();
      history_.reads.push_back(copy);
    }
    return page.document.next;
  }

 private:
  uint64_t value_ = 1;
};

// The receipt has been overtaken, so the commit looks for a place in the past.
TEST_F(NarrowFeed, ACommitInThePastAfterItsStart) {
  constexpr check::Area kSuburb{8, 0, 12, 6};
  const check::Evidence suburb = search(1, kSuburb);
  add(1, kSuburb);
  const check::Query query{.area = town(0)};
  check::Call call{.sent = stage_.world.now()};
  const Answered start =
      stage_.ask(1, check::get(fmt::format("/changes?collections={}&bbox={}&since=now",
                                           check::collection_name("roads"), check::format_bbox(town(0)))));
  ASSERT_EQ(start.status, 200);
  call.answered = stage_.world.now();
  history_.feed_starts.push_back({call, query, check::parse_stamp(start.document.up_to).value()});
  stage_.world.run_for(1us);
  EXPECT_EQ(commit(1, {house_in(town(0))}, {suburb}), 409);
}

// The node has the page's marks from earlier. Another reader's pins keep those times, but not this area.
TEST_F(NarrowFeed, APageThatIsTurnedAfterItsHistoryHasGone) {
  const std::vector<check::Write> here = add(50, town(0)), far = add(500, town(4));
  check::Read copy = search(1, town(0)).read;
  copy.of_the_past = true;
  const Timestamp since = *copy.snapshot;
  change(far);
  for (const check::Write& house : here) change({house});
  const std::string stalled = follow(follow(check::changes_target(copy.query, since, 10), copy), copy);
  ASSERT_NE(stalled, "");
  for (int round = 0; round < 20; ++round) change(here);

  std::string steady = check::changes_target({.area = town(4)}, since, 1);
  for (int pages = 0; pages < 200; ++pages) {
    steady = stage_.ask(1, check::get(steady)).document.next;
    ASSERT_NE(steady, "");
    stage_.world.run_for(500ms);
  }
  ASSERT_LE(stage_.shard_of(0).old_versions, far.size());
  EXPECT_EQ(follow(stalled, copy), "");
}

}  // namespace
}  // namespace varde::sim
