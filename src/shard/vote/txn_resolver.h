// What leaders ask of the other parts of their transactions, asked once for all the leaders of a host.
// Many of them wait for the same answer, such as all the parts of a wide commit for that of its anchor.
#pragma once

#include "catalog/routing/router.h"
#include "shard/protocol/messages.h"

namespace varde {

// Has any host make an inquiry for one that cannot reach the part's leader, as when only their link is cut.
struct RelayedInquiry {
  static constexpr Verb kVerb = 111;
  using Reply = Vote;
  Key key = 0;
  TxnId txn;
};

class TxnResolver {
 public:
  // When the oldest transaction that is prepared at each key began. A key that did not answer is absent.
  using Survey = std::shared_ptr<const std::map<Key, Timestamp>>;

  TxnResolver(Env& env, Router& router);
  void stop() { scope_.reset(); }

  // Finishes a transaction for its coordinator, or joins the attempt that is under way.
  Future<Status> recover(TxnId txn, const Part& part);
  // Every answer is to a question that was asked after this call.
  Future<Survey> survey(const std::set<Key>& keys);

 private:
  using Errand = std::pair<TxnId, bool>;  // True if it only asks the anchor.
  struct Recovery {
    std::vector<Key> askers;
    std::vector<Future<Status>> waiters;
  };

  Task<Result<Vote>> inquire(Key key, TxnId txn);
  Task<> finish(Errand errand, std::vector<Key> parts);
  Task<> run_surveys();

  Env& env_;
  Router& router_;
  std::map<Errand, Recovery> recoveries_;
  std::set<Key> wanted_;
  std::vector<Future<Survey>> surveyors_;
  bool surveying_ = false;
  std::optional<Scope> scope_{std::in_place};
};

}  // namespace varde
