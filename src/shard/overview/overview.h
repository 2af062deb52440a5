// Answers a canvass for all the shards that this host leads, and looks only at those that have stirred since
// the last one. shard/README.md has the argument.
//
// Invariant: a leader that has not stirred and is not unsteady is as in the holdings.
#pragma once

#include "replication/time/quorums.h"
#include "shard/overview/value_screens.h"
#include "shard/shard.h"

namespace varde {

class Overview {
 public:
  Overview(ShardContext context, Quorums& quorums);

  Seat add(Shard& shard);  // While it leads.
  void remove(const Shard& shard);
  void stop() { surveyors_.reset(); }

 private:
  using Named = std::set<GroupId>;  // The shards that must speak for themselves.

  Task<Canvassed> answer(const Question& question);
  Canvassed compose(const Question& question, const Quorums::Names& pledges, const Named& finders);
  Task<Named> probe(const Question& question);
  bool may_have(GroupId id, const Question& question);
  Task<> catch_up();
  void look_at(GroupId id);
  [[nodiscard]] bool can_answer(const Question& question) const;
  void name_unfenced(const Question::Fence& fence, Named& named) const;
  void name_committers(const Question& question, Named& named) const;
  void name_pending(const Question& question, Named& named) const;
  Key name_holders(const Question& question, Layer layer, const Named& finders,
                   Named& named) const;  // Returns how far it looked.

  Task<> survey(const Question& question, Instant deadline);
  Task<> work_off_surveys(Timestamp at);
  Task<> survey_the_rest(const Question& question, Canvassed& answer, Instant deadline);

  ShardContext context_;
  Quorums& quorums_;
  Commons commons_;
  std::map<GroupId, Shard*> leaders_;
  Holdings holdings_;
  ValueScreens screens_{holdings_};
  // As of the last look at each. The unsteady may change without stirring, or may not be read.
  std::set<GroupId> unsteady_, with_pending_parts_;
  std::set<std::pair<GroupId, CollectionId>> to_survey_;
  Signal surveyed_{context_.env};
  std::optional<Scope> surveyors_{std::in_place};
};

}  // namespace varde
