// The copies that a host has set aside, because the gate in gate.cc had no proof that they could go.
//
// Invariants: a copy is durable before its replica changes. It is a file of its own, which names the data
// files of a checkpoint and has the entries after that. It goes only when an operator deletes that file, when
// an override makes a group of it, or, if it was kept for its keys alone, when those have leaders again.
#pragma once

#include "base/env/file_pool.h"
#include "replication/restart/override_plan.h"
#include "replication/restart/successors.h"

namespace varde::replica {

class Hub;
class Replica;

enum class Worth : uint8_t {
  keys,      // A split has taken some to a group that may have been lost whole.
  outvoted,  // It has commits that its group went on without.
  unseen,    // An override gave up disks without knowing of this one.
};

// To a member of a group. The reply is its membership, once it has confirmed that it leads.
struct AskLeader {
  static constexpr Verb kVerb = 27;
  static constexpr Format kSince = TakeStock::kSince;
  using Reply = Membership;
  GroupId group = 0;
};

class Aside {
 public:
  explicit Aside(Hub& hub);

  // At the start, before any data file is swept. False if a copy is damaged, and so its files are unknown.
  Result<bool> read();

  // Whether it has the replica as that is now. Otherwise it sets about that, and is to be asked again.
  bool secure(Replica& replica, Worth worth);
  Task<AskSuccessors::Reply> ask(AskSuccessors keys, Duration patience = 10s);

  // Each copy appears as the only one of a dissolved group.
  void add_to(TakeStock::Reply& stock) const;
  Task<> refound(GroupId id, uint64_t override_name, std::vector<HostId> voters);
  [[nodiscard]] std::string warning() const;  // For a person. Empty if there are none.

 private:
  struct Label {
    GroupId group = 0;
    Worth worth{};
    raft::EntryId last;
    Membership members;  // The latest in its log.
    std::optional<Claim> claim;
    uint64_t end_of_claim = 0;
  };
  struct Stored;
  struct Copy {
    std::optional<Label> label;  // Unless it is damaged.
    std::vector<FileHandle> files;
  };

  static Result<Stored> load(Disk& disk, GroupId id);
  Task<> write(Stored stored, std::vector<FileHandle> files);
  Task<> drop(GroupId id);
  Task<> drop_draft(std::string name);
  Task<> review();
  Task<Result<Membership>> answer(AskLeader request);
  Task<Result<bool>> answer(AskAside request);
  [[nodiscard]] bool can_found(GroupId id) const;

  Hub& hub_;
  std::map<GroupId, Copy> copies_;  // By the id of the group that each would found.
  std::set<GroupId> writing_;
  Scope tasks_, reviewer_;
};

}  // namespace varde::replica
