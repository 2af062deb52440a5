// Bringing a workspace to the live map: conflicts, rebase, holds and the commit.
#pragma once

#include "coordinator/rules/inspection.h"
#include "coordinator/tokens.h"
#include "coordinator/workspace/aftermath.h"
#include "coordinator/workspace/kindred.h"
#include "coordinator/workspace/review.h"
#include "coordinator/workspace/workspaces.h"

namespace varde {

class Lander {
 public:
  // A feature as the workspace has it. Its base is the version that the edit rests on.
  struct Own : Lookup {
    Bytes client_id;  // As the workspace's base has it.
  };

  Lander(const Context& context, Committer& committer, Workspaces& workspaces, Session& session,
         WorkspaceId id)
      : context_(context),
        committer_(committer),
        workspaces_(workspaces),
        session_(session),
        id_(id),
        deadline_(context.deadline() - session.spent) {}

  Task<Result<Conflicts>> conflicts(uint32_t limit, std::string cursor);
  Task<Result<Violations>> violations();
  Task<Result<Outcome>> rebase(Rebase rebase);
  Task<Result<Duration>> hold();
  Task<Status> release_hold();
  Task<Result<Outcome>> land(LandingRequest request);

 private:
  static constexpr uint32_t kConflictsInRefusal = 1000;

  // A feature that the workspace has patched, and whose other fields have changed since its base.
  struct Merge {
    FeatureKey key;
    Lookup mine;
    Row theirs;
    std::optional<Bytes> image;  // Absent where a revert deletes it.
  };

  Leeway leeway() { return Leeway(headway_); }  // For a step that begins now.

  [[nodiscard]] std::shared_ptr<const rules::Filler> filler_of(CollectionId collection) const {
    return context_.rule_book.filler(context_.catalog.view(), collection);
  }

  // conflicts.cc
  void count_attempt();  // Only the first few earn time, or a commit that is always outrun would never end.
  void allow_time_for(const WorkspaceRecord& record);  // For its rows and its shards, once.
  Task<Result<Findings>> review(const Draft& draft, Timestamp since, Timestamp up_to) {
    return review_changes(context_, draft, since, up_to, leeway(), session_, /*while_wanted=*/false);
  }
  // Calls visit(finding, as the draft has it, as the live map has it at `up_to`) until that returns false.
  using Visit = FunctionRef<Result<bool>(const Finding&, const Own&, const Lookup&)>;
  Task<Status> compare(const Draft& draft, Timestamp up_to, std::span<const Finding> findings, Visit visit);
  Task<Result<Conflicts>> list(Listing listing, uint32_t limit, bool pin);
  Task<Result<Conflicts>> describe(const Draft& draft, Timestamp up_to, std::span<const Finding> clashes,
                                   uint32_t limit, const Outlooks& outlooks);
  Task<Status> pin_review(Draft draft, Timestamp up_to, const Findings& findings, const Kindred& kindred);

  // kindred.cc
  Task<Result<Kindred>> kindred_of(const Draft& draft, Timestamp up_to, std::span<const Finding> findings);
  Task<Status> check_may_answer(const Kin& kin, bool give_up);

  // aftermath.cc
  Task<Findings> clashes_under_references(std::span<const Finding> findings);
  // Those that the workspace has deleted, and whose keys others have given to another feature.
  Task<Result<std::set<FeatureKey>>> outlived_by_their_keys(const Draft& draft, Timestamp up_to,
                                                            std::span<const Finding> clashes);
  // If those clashes are answered "theirs", and all the others "mine".
  Task<Result<Aftermath>> aftermath_of(const Draft& draft, Timestamp up_to, std::span<const Finding> findings,
                                       const Kindred& kindred, const std::set<FeatureKey>& given_up);
  Task<Result<Outlooks>> outlooks_of(const Draft& draft, Timestamp up_to, std::span<const Finding> findings);
  Task<Status> name_causes(const Draft& draft, Timestamp up_to, Outlooks& outlooks);

  // rebase.cc
  Task<Result<Findings>> needing_work(const Draft& draft, Findings findings);
  // Moves the draft's base, laying its edits over each finding except those that it gives up.
  Task<Status> move_base(Draft& draft, Timestamp up_to, const Findings& findings, const Kindred& kindred,
                         const std::set<FeatureKey>& given_up, Aftermath aftermath);
  Task<Status> note_given_up_ends(Draft& draft, const std::map<FeatureKey, Bytes>& images);
  // Applies the answers, or else sets `refused` and fails.
  Task<Status> check_may_answer(const Draft& draft, Timestamp up_to, Findings answered);
  Task<Status> answer(Draft& draft, Timestamp up_to, const Rebase& rebase, std::optional<Conflicts>& refused);
  Task<Result<bool>> contests_more(const Draft& then, const Draft& now, Timestamp up_to,
                                   const Findings& clashes);
  Task<Status> refuse_with_new_listing(std::optional<Conflicts>& refused);
  Task<> release_old_bases(Timestamp base);

  // holds.cc
  Task<Status> spread_wide_reads();
  Task<Status> hold_merges();
  Task<Status> spread_hold(const WorkspaceRecord& record, const Plan& plan);

  // refusals.cc
  [[nodiscard]] Change refusal_record(BytesView result, bool by_key_alone = false) const;
  Task<Result<std::optional<Row>>> find_refusal();
  Task<Result<Outcome>> answer_for_a_discarded_one(Error missing);
  Task<Status> heed_refusal();
  Task<Result<Plan>> plan_refusal(Timestamp base, bool for_approval = false);
  Task<Result<Plan>> plan_refusal_for_rules(Draft draft);
  Plan plan_refusal_for_losses(Draft draft);
  Result<Plan> plan_denial(Draft draft, Error reason);

  // landing.cc
  Task<Result<bool>> catch_up(const Draft& draft);  // False if something clashes.
  Task<Result<std::vector<Merge>>> work_out_merges(const Draft& draft);
  Task<Status> check_rights(const Draft& draft, std::span<const Merge> merges);
  Task<Status> inspect(const Draft& draft, std::span<const Merge> merges, Plan& plan);
  Task<Status> stage(std::vector<Merge> merges, std::vector<Change> notes, Plan& plan);
  void credit(WorkspaceRecord record, Plan& plan) const;
  Task<Result<Plan>> plan_landing();
  Task<Result<Outcome>> try_to_land();

  const Context& context_;
  Committer& committer_;
  Workspaces& workspaces_;
  Session& session_;
  WorkspaceId id_;
  Instant deadline_;
  Headway headway_{context_, session_, deadline_};
  int attempts_ = 0;
  Timestamp permitted_{};  // The revision whose edits the session has been found to have the rights to.
  bool has_more_time_ = false;

  // The progress of land().
  LandingRequest request_;
  std::optional<Shown> shown_;
  Timestamp revision_{}, reviewed_{};         // That revision has no clashes up to that time,
  Findings to_merge_;                         // and these other findings.
  std::optional<std::vector<GridBox>> held_;  // Where writes that would need merging are held back.
  Timestamp held_since_{};
  std::optional<Staging> staging_;          // Of merges that are too many for one entry of a log,
  std::map<FeatureKey, Timestamp> staged_;  // and the live version that each was made from.
  bool outrun_ = false;                     // The votes found a change since the last review.
  int merges_ = 0;                          // Times that reviews or votes found such writes.
  Inspection inspection_{context_, session_, Inspection::Reach::neighbours};
  std::optional<Conflicts> refused_;  // The last planning ended in this, or in a plan to record it.
  std::optional<Error> denied_;       // Or in a plan to record this.
  bool was_denied_ = false;           // Or it found another try's record of such a reason.
  std::optional<Error> past_limit_;   // A refusal that no plan has recorded yet.
};

}  // namespace varde
