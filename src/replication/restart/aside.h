// The copies that a host has set aside, because the gate in gate.cc had no proof that they could go.
//
// Invariants: a copy is durable before its replica changes. It is a file of its own, which names the data
// files of a checkpoint and has the entries after that. It goes only when an operator deletes that file, when
// an override makes a group of it, or, if it was kept for its keys alone, when those have leaders again.
#pragma once

#include "base/env/file_pool.h"
#include "replication/restart/aside_file.h"
#include "replication/restart/override_plan.h"
#include "replication/restart/rivals.h"
#include "replication/restart/successors.h"

namespace varde::replica {

class Hub;
class Replica;

// To a member of a group. The reply is its membership, once it has confirmed that it leads.
struct AskLeader {
  static constexpr Verb kVerb = 27;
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
  [[nodiscard]] bool has_outvoted() const;
  [[nodiscard]] bool was_outvoted_in_this_life() const { return outvoted_in_this_life_; }
  Task<AskSuccessors::Reply> ask(AskSuccessors keys, Duration patience = 10s);

  // Each copy appears as the only one of a dissolved group.
  void add_to(TakeStock::Reply& stock) const;
  Task<> refound(GroupId id, uint64_t override_name, std::vector<HostId> voters);
  [[nodiscard]] std::string warning() const;  // For a person. Empty if there are none.

 private:
  using Label = AsideFile::Label;
  using Stored = AsideFile;
  struct Copy {
    std::optional<Label> label;  // Unless it is damaged.
    std::vector<FileHandle> files;
  };

  Task<> write(Stored stored, std::vector<FileHandle> files);
  Task<> drop(GroupId id);
  Task<> drop_draft(std::string name);
  Task<> review();
  Task<Result<Membership>> answer(AskLeader request);
  Task<Result<bool>> answer(AskAside request);
  Task<Result<bool>> answer(YieldToRivals request);
  Task<Result<Done>> answer(Disown request);
  void give_up_lost_children();
  [[nodiscard]] bool can_found(GroupId id) const;

  Hub& hub_;
  std::map<GroupId, Copy> copies_;  // By the id of the group that each would found.
  std::set<GroupId> writing_;
  std::set<GroupId> displaced_;  // At the last review.
  bool outvoted_in_this_life_ = false;
  Scope tasks_, reviewer_;
};

}  // namespace varde::replica
