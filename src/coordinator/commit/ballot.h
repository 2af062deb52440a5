// One attempt at a commit: a vote from each part. The vote of a part that is alone is the outcome already, so
// most commits are a single call to their leader. Several votes are added up, and the parts are told the
// result.
#pragma once

#include "coordinator/commit/plan.h"

namespace varde {

class Ballot {
 public:
  struct Terms {
    std::optional<Timestamp> expiry;  // These three are as in VoteRequest.
    bool has_a_queue = false;
    Format planned_under = 0;
    Instant last_vote, deadline;
  };

  // Parts hear the outcome from tasks in `announcements`.
  Ballot(const Context& context, Scope& announcements, const Parts& parts, Terms terms);

  // Both give the outcome. If the first gives Errc::outcome_unknown, a part was silent at `last_vote`. It has
  // voted or can be made to refuse, once it has a leader, and the second sees to that.
  Task<Result<Vote>> collect() { return parts_.size() == 1 ? ask(0, terms_.last_vote) : ask_all(); }
  Task<Result<Vote>> inquire(Error silence);

 private:
  [[nodiscard]] Task<Result<Vote>> ask(size_t index, Instant until) const;
  Task<Result<Vote>> ask_all();
  Task<Result<Vote>> ask_voucher(const Part& voucher, Instant until);
  [[nodiscard]] bool has_parts_for(const GridBox& area, KeyRange keys) const;
  void announce_outcome(const Result<Vote>& outcome);

  const Context& context_;
  Scope& announcements_;
  const Parts& parts_;
  Terms terms_;
  TxnId txn_;
  std::vector<Result<Vote>> votes_;
  bool refused_ = false;  // Those that accepted have been told.
};

}  // namespace varde
