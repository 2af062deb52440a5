// The coordinator of a commit. It keeps nothing that the participants could not do without.
#pragma once

#include "coordinator/commit/client_patience.h"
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
    Instant deadline;
    Timestamp first_tried{};
    Instant began;
    std::vector<TurnRequest> places;
    std::vector<Key> needed;           // The first shards of its last refused attempt, or of its line's.
    std::optional<Instant> last_turn;  // Set while it loses to other writers only.
    bool crowded = false;              // What last stopped it was other work, and not a fault.
    std::optional<UnkeyedChange> unkeyed;
    const Session* session = nullptr;
    std::optional<RowKey> known_row;
    std::unique_ptr<RowLines::Ticket> ticket;  // For the last of its places.
    bool line_moved = false;                   // When it gave up its ticket.
    bool insists = false;                      // As its last plan.
    int aborts = 0;
    std::optional<Error> excuse;
    Duration backoff{}, relief = 4ms;

    [[nodiscard]] Instant last_try() const;
    [[nodiscard]] Error give_up() const;
  };

  Task<Result<Timestamp>> insist(Plan plan, Instant deadline);
  Task<Result<Timestamp>> keep_trying(Planner planner, Standing standing);
  // Gives the outcome, or fails if there is to be no other attempt.
  Task<Result<Vote>> attempt(const Planner& planner, std::optional<Vote::Kind> refusal, Standing& standing,
                             Parts& parts);
  // Waits until another attempt is worth while, or fails.
  Task<Status> recover_from(const Vote& refusal, const Parts& parts, Standing& standing);
  Task<Status> await_turn(Standing& standing, RowKey row);
  Task<Status> wait_in_line(Standing& standing, TurnRequest place);
  void note_fault(const std::string& detail) { fault_ = {context_.env.now(), detail}; }
  // For a commit that has lost its time in a line that stood still: the fault that held those up, if any.
  Task<Error> explained(Error error, const Standing& standing);
  void leave(std::span<const TurnRequest> places);

  const Context& context_;
  RowLines lines_{context_.env};
  ClientPatience patience_;                               // Of those in the lines.
  std::optional<std::pair<Instant, std::string>> fault_;  // The last that any commit here has met.
  Scope announcements_, apart_;
};

}  // namespace varde
