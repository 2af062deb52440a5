// Lets any host of a node search the much searched replicas of the others, as a guest. A guest is a follower
// whose replica is a view. shard/README.md has the argument.
#pragma once

#include "shard/leader/leader.h"

namespace varde {

class Shard;
class ViewBoard;
struct ReplicaView;

class Guests {
 public:
  using Finder = std::function<Shard*(GroupId)>;  // This host's replica, or null.
  // Without a board, the host is its node's only one.
  Guests(const ShardContext& context, std::shared_ptr<ViewBoard> board, Finder find);
  ~Guests();

  // As a guest of request.replica. Nothing if its owner must answer.
  std::optional<SearchReply> search(const SearchRequest& request);

  // As an owner. It posts views for as long as other hosts have searches for a popular shard.
  void note_search(GroupId shard, const SearchRequest& request);
  void withdraw(GroupId shard);

 private:
  struct Posting {
    Instant wanted_at;
    std::shared_ptr<const ReplicaView> view;
  };
  void post_views();
  bool renew(GroupId id, Posting& posting);  // False if it is to end.
  [[nodiscard]] std::shared_ptr<const ReplicaView> view_of(const Shard& shard, Grant grant) const;

  const ShardContext& context_;
  std::shared_ptr<ViewBoard> board_;
  Finder find_;
  std::map<GroupId, Posting> postings_;
  Timer timer_{context_.env};
};

}  // namespace varde
