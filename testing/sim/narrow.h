// The fixture of scripts that are played before the history checker. In a breakable build, BROKEN_RULE names
// a safety rule to switch off, and scripts/mutations looks for the checker's objection.
#pragma once

#include <gtest/gtest.h>

#include "base/rules.h"
#include "check/checker.h"
#include "sim/stage.h"

namespace varde::sim {

class Narrow : public testing::Test {
 protected:
  explicit Narrow(ClusterOptions options = {.nodes = 6}, uint64_t seed = 1) : stage_(options, seed) {}

  void SetUp() override {
#ifdef VARDE_BREAKABLE
    if (const char* rule = std::getenv("BROKEN_RULE")) broken_rule = rule;
#endif
  }

  void TearDown() override {
    for (const auto& [promise, detail] : check::find_violations(history_)) {
      ADD_FAILURE() << "broke \"" << promise << "\": " << detail;
    }
  }

  // Nothing is recorded unless the search is answered.
  std::optional<check::Evidence> try_search(NodeId node, const check::Area& area) {
    stage_.world.run_for(1us);
    check::Read read{.call = {.sent = stage_.world.now()}, .query = {.area = area}};
    const Answered reply = stage_.search(node, area);
    if (reply.status != 200) return std::nullopt;
    read.call.answered = stage_.world.now();
    read.snapshot = reply.document.snapshot;
    read.answer.insert(reply.document.features.begin(), reply.document.features.end());
    return check::Evidence{history_.reads.emplace_back(read), reply.document.receipt};
  }

  check::Evidence search(NodeId node, const check::Area& area) {
    const std::optional<check::Evidence> evidence = try_search(node, area);
    EXPECT_TRUE(evidence) << "node " << node << " did not answer a search";
    return evidence.value_or(check::Evidence{});
  }

  int commit(NodeId node, std::vector<check::Write> writes, const std::vector<check::Evidence>& grounds = {},
             const Meanwhile& meanwhile = {}) {
    check::Transaction transaction{.call = {.sent = stage_.world.now()},
                                   .outcome = check::Transaction::Outcome::committed};
    std::vector<std::string> receipts;
    for (const check::Evidence& evidence : grounds) {
      transaction.reads.push_back(evidence.read);
      receipts.push_back(evidence.receipt);
    }
    const Answered reply = stage_.commit(node, writes, receipts, meanwhile);
    if (reply.status != 200) return reply.status;
    for (size_t index = 0; index < writes.size(); ++index)
      writes[index].ref.id = reply.document.ids.at(index);
    transaction.writes = std::move(writes);
    transaction.at = reply.document.commit.value();
    transaction.call.answered = stage_.world.now();
    history_.transactions.push_back(transaction);
    return reply.status;
  }

  Stage stage_;
  check::History history_{.settled = true};
};

}  // namespace varde::sim
