// The coordinator of a commit. It keeps nothing that the participants could not do without.
#pragma once

#include "coordinator/commit/plan.h"
#include "coordinator/commit/row_lines.h"

namespace varde {

class Committer {
 public:
  explicit Committer(const Context& context) : context_(context) {}

  // Makes the plan for one attempt, given why the last one was refused. Whatever it checks against a
  // collection's definition, it checks in each attempt, by the catalogue as it is then.
  using Planner = std::function<Task<Result<Plan>>(std::optional<Vote::Kind> refusal)>;

  // Plans and tries until a plan commits or the planner fails. An empty plan is not sent, and its time is
  // `after`. Unless the error is Errc::outcome_unknown, nothing was written and nothing will be.
  // One that loses its time to other commits ends in Errc::overloaded; `crowded` says that it has lost some
  // already.
  Task<Result<Timestamp>> commit(Planner planner, Instant deadline, bool crowded = false);
  // The same for the commit by which the session's request takes effect. If it is known to write `row`, and
  // others queue for that, it plans only when its turn has come.
  Task<Result<Timestamp>> commit_for(const Session& session, Planner planner, Instant deadline,
                                     bool crowded = false, std::optional<RowKey> row = {});
  // For rows that only this coordinator writes. It insists, and goes on if the caller does not.
  Future<Result<Timestamp>> commit_apart(Plan plan, Instant deadline);

 private:
  // What a commit keeps from one attempt to the next.
  struct Standing {
    Timestamp first_tried{};
    std::vector<TurnRequest> places;
    std::optional<Instant> last_turn;  // Set while it loses to other writers only.
    bool crowded = false;              // What last stopped it was other work, and not a fault.
    std::optional<UnkeyedChange> unkeyed;
    const Session* session = nullptr;
    std::optional<RowKey> known_row;
    std::unique_ptr<RowLines::Ticket> ticket;  // For the last of its places.
  };

  Task<Result<Timestamp>> commit(Planner planner, Instant deadline, Standing standing);
  Task<Result<Timestamp>> insist(Plan plan, Instant deadline);
  Task<Result<Timestamp>> keep_trying(const Planner& planner, Standing& standing, Instant deadline);
  Task<Status> await_turn(Standing& standing, RowKey row, Instant deadline);
  Task<Status> wait_in_line(Standing& standing, TurnRequest place, Instant deadline);
  void leave(std::span<const TurnRequest> places);
  // A part that is silent at `last_vote` is asked to refuse.
  Task<Result<Vote>> attempt(TxnId txn, const Parts& parts, std::optional<Timestamp> expiry, bool has_a_queue,
                             Instant last_vote, Instant deadline);

  const Context& context_;
  RowLines lines_{context_.env};
  Scope announcements_, apart_;
};

}  // namespace varde
