// What a revert makes of the features that splits and joins have tied since its first commit.
//
// Those that are tied to each other, by anyone, are judged as one group. If the undone commits had a group to
// themselves from their first write to their last, they amount to one change. Its ties are theirs, composed
// and turned round, and whatever others did later merges with it as with any edit.
//
// Otherwise the group is a tangle: no map ever showed it as those commits alone would have left it, so there
// is nothing to merge from. The revert then offers the whole group as it was before, as one contested clash.
#pragma once

#include "coordinator/search/reader.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/past.h"
#include "shard/protocol/pedigree.h"

namespace varde {

inline FeatureKey key_of(const PastChange& change) { return {change.collection, change.id}; }

// Its steps are taken in the order of their declarations.
class Reversal {
 public:
  using Tangle = Edit::Older::Tangle;
  struct Undone {
    Timestamp first{}, last{};  // No commit of it lies outside these.
    uint64_t batch = 0;
  };
  struct Verdict {
    Timestamp at{};  // As in Edit::Older.
    Tangle tangle = Tangle::none;
    bool has_passed_on = false;  // It may look as it did before, and yet nothing is undone.
    [[nodiscard]] bool is_tangled() const { return tangle != Tangle::none; }
  };

  Reversal(Undone undone, Timestamp base) : undone_(undone), base_(base) {}

  Task<Status> note(Reader& reader, std::span<const PastChange> changes);  // Each change, once.
  [[nodiscard]] bool has(const FeatureKey& key) const { return members_.contains(key); }

  Task<Status> judge(Reader& reader);
  [[nodiscard]] bool has_tangles() const { return has_tangles_; }
  [[nodiscard]] Verdict verdict_on(const FeatureKey& key) const;
  [[nodiscard]] bool awaits(const FeatureKey& key) const;  // Whether its own change is to be written back.
  // In place of the changes that are not awaited: members of tangles, as they were before others tied them.
  std::vector<PastChange> take_recalled() { return std::move(recalled_); }

  void note_written(const PastChange& change);  // In a tangle, with the present as its `after`.
  void note_left_out(PastChange change);        // It is already as it was before.
  // Those of them that are tied in a group of which another is written. A merge needs them all.
  Task<std::vector<PastChange>> take_needed_after_all(Env& env);
  Task<std::map<FeatureKey, Ties>> take_ties(Env& env);

 private:
  struct Written {
    Timestamp first{}, last{};
    bool existed = false, is_left = false, is_reshaped = false, is_interrupted = false,
         has_overwritten = false;
  };
  struct Member {
    Pedigree pedigree;  // From the first commit to the base.
    std::optional<Written> written;
    Bytes client_id;
    std::set<FeatureId> relatives;
    std::optional<FeatureId> head;  // Of its group.
    bool is_recalled = false;
    Verdict verdict;
  };
  struct Group {
    CollectionId collection = 0;
    std::vector<FeatureId> ids;
    Timestamp first = kForever, last{};  // Of the undone writes to it.
  };
  struct Sides {
    std::vector<FeatureId> before, now;
  };
  using Origins = std::map<FeatureId, std::map<FeatureId, bool>>;  // With whether each is sure.

  [[nodiscard]] bool is_undone(const Pedigree::Event& event) const;
  [[nodiscard]] Pedigree trimmed(Pedigree pedigree) const;
  Task<Status> add_relatives(Reader& reader);
  Task<Group> group_of(Meter& meter, FeatureKey head);
  Task<Status> judge(Reader& reader, Meter& meter, const Group& group);
  [[nodiscard]] bool was_disturbed(const Group& group, const Member& member) const;
  Task<std::optional<Origins>> compose(Meter& meter, const Group& group) const;
  [[nodiscard]] bool has_new_ties(const Group& group, FeatureId id, const Origins& origins) const;
  Task<Status> entangle(Reader& reader, Meter& meter, const Group& group);
  void tie(CollectionId collection, FeatureId source, FeatureId heir, bool is_sure);

  Undone undone_;
  Timestamp base_;
  std::map<FeatureKey, Member> members_;
  bool has_tangles_ = false;
  std::vector<PastChange> recalled_, left_out_;
  std::set<FeatureKey> written_groups_;  // Their heads.
  std::map<FeatureKey, Sides> tangles_;  // By their heads.
  std::map<FeatureKey, Ties> ties_;
};

}  // namespace varde
