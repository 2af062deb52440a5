#include "check/edit_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace varde::check {
namespace {

// My differences from the base, laid over theirs. A null for an absent field, or the reverse, gives way to
// any change of theirs.
Image merged(const Image& base, const Image& mine, const Image& theirs) {
  if (mine == base) return theirs;
  if (!mine || !theirs) return theirs != base && without_nulls(mine) == without_nulls(base) ? theirs : mine;
  const Item was = base.value_or(Item{}), own = *without_nulls(mine);
  const Parts news = own.differences(*without_nulls(was)) & own.differences(*without_nulls(theirs));
  return theirs->overlaid(*mine, was.differences(*mine) & (news | ~was.differences(*theirs)));
}

bool contested(const Image& base, const Image& mine, const Image& theirs) {
  const Image was = without_nulls(base), own = without_nulls(mine), other = without_nulls(theirs);
  return merged(was, own, other) != merged(was, other, own);
}

std::optional<Query> tracked_part(const Read& read, const Edit::Tracking& tracking) {
  Query part = read.query;
  part.fields &= tracking.fields;
  if (!part.id) part.also = tracking.area;
  const auto is_outside = [&](const auto& found) {
    return tracking.area && found.second.shape && !found.second.shape->touches(*tracking.area);
  };
  if (part.layer == tracking.ignored || (part.id && std::ranges::any_of(read.answer, is_outside)))
    return std::nullopt;
  return part;
}

class Workspace {
 public:
  // Plays the edit's steps.
  Workspace(const Edit& edit, const Timeline& timeline, std::vector<Violation>& found)
      : edit_(edit), timeline_(timeline), found_(found), base_(edit.base) {
    for (const Edit::Step& step : edit.steps) {
      if (const auto* refusal = std::get_if<Edit::Outdated>(&step)) unaltered_.try_emplace(refusal->search);
    }
    for (size_t place = 0; place < edit.steps.size(); ++place) {
      std::visit(*this, edit.steps[place]);
      follow_receipts(place);
    }
  }

  void operator()(Edit::Outdated refusal) {
    if (unaltered_.contains(refusal.search))
      report("conflicts",
             "a write was refused for a receipt that still held: " + describe(query_at(refusal.search)));
  }

  void operator()(const Edit::Search& search) {
    const Query& query = search.read.query;
    Answer truth;
    for (const Ref& ref : candidates(query)) {
      if (const Image shown = query.shows(view(ref, base_))) truth.emplace(ref.id, *shown);
    }
    const std::string wrong = discrepancy(search.read, truth);
    if (!wrong.empty()) report("snapshot", wrong);
    const auto part = search.declared ? query : tracked_part(search.read, edit_.tracking);
    if (part && search.tracked) dependencies_.push_back({*part, search.read.complete, steps_});
  }

  void operator()(const Write& write) {
    const Image before = view(write.ref, base_);
    if (!write.applies_to(before)) {
      report("serializable", fmt::format("it wrote {}, which was {}", describe(write.ref), describe(before)));
    }
    writes_[write.ref].emplace_back(steps_++, write);
    approval_.reset();
  }

  void operator()(const Edit::Rebase& rebase) {
    if (rebase.base < base_) report("session", "it was rebased back to " + describe(rebase.base));
    std::set<Ref> due = clashes(rebase.base);
    due.merge(taken_names(rebase.base));
    for (const Ref& ref : due) {
      if (!rebase.listed.contains(ref))
        report("conflicts", "a rebase passed over " + change_of(ref, rebase.base));
    }
    for (const auto& [ref, clash] : rebase.listed) {
      check_listed(ref, clash, rebase.base);
      if (!writes_.contains(ref) || cancels_out(ref)) continue;
      const Life& life = timeline_.life(ref);
      const Image result = merged(life.at(base_), view(ref, base_), life.at(rebase.base));
      const Image replayed = view(ref, rebase.base);
      if (rebase.theirs.contains(ref) || (!result && replayed)) {
        writes_.erase(ref);
      } else if (result && !replayed) {
        writes_[ref] = {{0, {Write::Op::replace, ref, *result}}};
      } else if (result != replayed) {
        writes_[ref].emplace_back(steps_++,
                                  Write{Write::Op::update, ref, *result, result->differences(*replayed)});
      }
    }
    // What the workspace made and then deleted again clashes once with another's feature of that name.
    set_cancelled_aside();
    for (const auto& [ref, clash] : rebase.listed) cancelled_.erase(ref);
    base_ = rebase.base;
    std::erase_if(writes_, [&](const auto& entry) { return cancels_out(entry.first); });
  }

  void operator()(Edit::DropDependencies /*step*/) { dependencies_.clear(); }

  void operator()(const Edit::Review& review) {
    Changes unlisted = changes(base_);
    for (const auto& [ref, listed] : review.listed) {
      const Image &base = timeline_.life(ref).at(base_), mine = view(ref, base_);
      const std::string_view change = !base ? "inserted" : mine ? "updated" : "deleted";
      // The model cannot tell all that differs, such as the order of fields, so any written feature may be
      // listed.
      if (!writes_.contains(ref) || cancels_out(ref) || listed.change != change || listed.base != base ||
          listed.mine != mine) {
        report("review", fmt::format("it listed {} as {} from {} to {}, not from {} to {}", describe(ref),
                                     listed.change, describe(listed.base), describe(listed.mine),
                                     describe(base), describe(mine)));
      }
      unlisted.erase(ref);
    }
    for (const auto& [ref, change] : unlisted) report("review", "its changes left out " + describe(ref));
    if (review.approval == Edit::Review::Approval::none) return;
    approval_ = {changes(base_), {}, base_, review.approval == Edit::Review::Approval::given};
    for (const auto& [ref, writes] : writes_) approval_->written.push_back(ref);
  }

  void operator()(Edit::Denial /*step*/) {
    const auto untouched = [&](const Ref& ref) {
      return timeline_.life(ref).since(base_).front().at <= approval_->base;
    };
    if (approval_ && approval_->certain && std::ranges::all_of(approval_->written, untouched))
      report("approval", "it lost its approval for no reason");
  }

  void operator()(const Edit::Overtaken& refusal) {
    const auto changed = [&](const auto& written) {
      return std::ranges::any_of(
          timeline_.life(written.first).since(base_).subspan(1),
          [&](const Version& version) { return !refusal.commit.precedes(version.call); });
    };
    if (!edit_.needs_approval || std::ranges::none_of(writes_, changed))
      report("conflicts", describe(refusal.commit) + " was refused, with no clash and nothing to approve");
  }

  void commit(Timestamp at, Timeline& timeline) {
    if (edit_.needs_approval && (!approval_ || approval_->changes != changes(kLatest)))
      report("approval", fmt::format("what it committed at {} had not been approved", describe(at)));
    for (const Ref& ref : taken_names(kLatest))
      report("serializable",
             fmt::format("it committed at {} beside {}", describe(at), change_of(ref, kLatest)));
    set_cancelled_aside();
    if (writes_.empty()) return;
    if (at <= base_) report("serializable", "it committed below its base");
    for (const Ref& ref : clashes(kLatest)) {
      report("serializable",
             fmt::format("it committed at {} over {}", describe(at), change_of(ref, kLatest)));
    }
    for (const auto& [ref, writes] : writes_)
      timeline.write(ref, {at, view(ref, kLatest), edit_.commit_call});
  }

 private:
  struct Dependency {
    Query query;
    bool complete = true;
    size_t steps = 0;  // It saw the writes numbered below this.
  };

  using Changes = std::map<Ref, std::pair<Image, Image>>;
  struct Approval {
    Changes changes;
    std::vector<Ref> written;
    Timestamp base{};
    bool certain = false;
  };

  [[nodiscard]] Query query_at(size_t place) const {
    return std::get<Edit::Search>(edit_.steps.at(place)).read.query.with_all_ties();
  }

  // Once the step at `place` has been played.
  void follow_receipts(size_t place) {
    if (const auto searched = unaltered_.find(place); searched != unaltered_.end()) {
      for (const Ref& ref : candidates(query_at(place))) searched->second[ref] = view(ref, base_);
    }
    std::erase_if(unaltered_, [&](const auto& entry) {
      const auto& [search, seen] = entry;
      if (search >= place) return false;
      const Query query = query_at(search);
      const auto is_altered = [&](const Ref& ref) {
        return query.affected_by(seen.contains(ref) ? seen.at(ref) : Image(), view(ref, base_));
      };
      // One that only the workspace had there is no candidate once a rebase has dropped that edit.
      return std::ranges::any_of(candidates(query), is_altered) ||
             std::ranges::any_of(seen | std::views::keys, is_altered);
    });
  }

  // What it would do to the map of that time.
  [[nodiscard]] Changes changes(Timestamp at) const {
    Changes changes;
    for (const auto& [ref, writes] : writes_) {
      const Image &before = timeline_.life(ref).at(at), after = view(ref, at);
      if (before != after && !cancels_out(ref)) changes[ref] = {before, after};
    }
    return changes;
  }

  void report(std::string promise, const std::string& detail) {
    found_.push_back(
        {std::move(promise), fmt::format("workspace {} on {}: {}", edit_.id, describe(base_), detail)});
  }

  [[nodiscard]] std::string change_of(const Ref& ref, Timestamp to) const {
    const Life& life = timeline_.life(ref);
    return fmt::format("the change of {} from {} to {}", describe(ref), describe(life.at(base_)),
                       describe(life.at(to)));
  }

  // The feature at `at`, under the workspace's first `steps` writes.
  [[nodiscard]] Image view(const Ref& ref, Timestamp at, size_t steps = SIZE_MAX) const {
    Image image = timeline_.life(ref).at(at);
    if (!writes_.contains(ref)) return image;
    for (const auto& [step, write] : writes_.at(ref)) {
      if (step < steps) image = write.applied_to(image);
    }
    return image;
  }

  [[nodiscard]] bool cancels_out(const Ref& ref) const {
    return !timeline_.life(ref).at(base_) && !view(ref, base_);
  }

  void set_cancelled_aside() {
    for (const auto& [ref, writes] : writes_) {
      if (cancels_out(ref)) cancelled_.insert(ref);
    }
    std::erase_if(writes_, [&](const auto& entry) { return cancels_out(entry.first); });
  }

  // The names that it made and deleted again, and that another has taken. Each is a clash.
  [[nodiscard]] std::set<Ref> taken_names(Timestamp at) const {
    std::set<Ref> refs = cancelled_;
    std::ranges::copy(std::views::keys(writes_), std::inserter(refs, refs.end()));
    std::erase_if(refs, [&](const Ref& ref) {
      return ref.layer != Layer::parcels || !cancels_out(ref) || !timeline_.life(ref).at(at);
    });
    return refs;
  }

  [[nodiscard]] std::set<Ref> candidates(const Query& query) const {
    std::set<Ref> refs;
    timeline_.visit(query, [&](const Ref& ref, const Life& /*life*/) { refs.insert(ref); });
    for (const auto& [ref, writes] : writes_) {
      if (query.concerns(ref)) refs.insert(ref);
    }
    return refs;
  }

  // Whether both sides changed the same part of the feature.
  [[nodiscard]] bool overwritten(const Ref& ref, Timestamp at) const {
    const Image &base = timeline_.life(ref).at(base_), &theirs = timeline_.life(ref).at(at);
    if (base == theirs || !writes_.contains(ref)) return false;
    const Parts changed = base && theirs ? base->differences(*theirs) : kAllParts;
    return std::ranges::any_of(writes_.at(ref),
                               [&](const auto& step) { return (step.second.parts & changed) != 0; });
  }

  [[nodiscard]] bool affects(const Query& query, const Ref& ref, Timestamp at, size_t steps) const {
    return query.concerns(ref) && query.affected_by(view(ref, base_, steps), view(ref, at, steps));
  }

  // The features whose change since the base would have altered what the editor saw or wrote.
  [[nodiscard]] std::set<Ref> clashes(Timestamp at) const {
    std::set<Ref> refs;
    for (const auto& [ref, writes] : writes_) {
      if (overwritten(ref, at) && (view(ref, base_) || timeline_.life(ref).at(at)) && !cancels_out(ref))
        refs.insert(ref);
    }
    for (const Dependency& dependency : dependencies_) {
      if (!dependency.complete) continue;
      for (const Ref& ref : candidates(dependency.query)) {
        if (affects(dependency.query, ref, at, dependency.steps)) refs.insert(ref);
      }
    }
    return refs;
  }

  // The server does not keep the order of reads and writes, so it may judge a read under any of them.
  void check_listed(const Ref& ref, const Clash& clash, Timestamp at) {
    const auto affected = [&](const Dependency& dependency) {
      const Query query = dependency.query.with_all_ties();
      const auto after = [&](const auto& write) { return affects(query, ref, at, write.first + 1); };
      return affects(query, ref, at, 0) ||
             (writes_.contains(ref) && std::ranges::any_of(writes_.at(ref), after));
    };
    const bool is_taken = cancelled_.contains(ref) && timeline_.life(ref).at(at);
    if (!overwritten(ref, at) && !is_taken && std::ranges::none_of(dependencies_, affected)) {
      report("conflicts", "it needlessly listed " + change_of(ref, at));
    }
    const Image &base = timeline_.life(ref).at(base_), &theirs = timeline_.life(ref).at(at);
    // Outside the workspace's bbox, a feature that was moved in cannot be told from a new one.
    const bool base_unknown =
        edit_.bbox && !clash.base && !Query{.area = edit_.bbox}.shows(base) && clash.change == "inserted";
    const std::string_view change = !base ? "inserted" : theirs ? "updated" : "deleted";
    const bool base_is_right = base_unknown || (clash.change == change && clash.base == base);
    const bool mine_is_right = clash.mine == view(ref, base_) || (!clash.mine && !writes_.contains(ref));
    if (!base_is_right || !mine_is_right || clash.theirs != theirs) {
      report("conflicts",
             fmt::format("it listed {} as {}, with base {}, mine {} and theirs {}", change_of(ref, at),
                         clash.change, describe(clash.base), describe(clash.mine), describe(clash.theirs)));
    }
    const Image mine = view(ref, base_);
    if (clash.merged != merged(base, mine, theirs) || clash.contested != contested(base, mine, theirs)) {
      report("conflicts", fmt::format("it merged {} and {} into {}, contested: {}", change_of(ref, at),
                                      describe(mine), describe(clash.merged), clash.contested));
    }
  }

  const Edit& edit_;
  const Timeline& timeline_;
  std::vector<Violation>& found_;
  Timestamp base_;
  size_t steps_ = 0;
  std::map<Ref, std::vector<std::pair<size_t, Write>>> writes_;
  std::set<Ref> cancelled_;  // Made and deleted again before a rebase.
  std::vector<Dependency> dependencies_;
  // By place, the searches whose receipts get refused, with the map that each met, until a step alters its
  // answer.
  std::map<size_t, std::map<Ref, Image>> unaltered_;
  std::optional<Approval> approval_;  // The last, unless it has written since.
};

}  // namespace

void check_steps(const Edit& edit, const Timeline& timeline, std::vector<Violation>& found) {
  const Workspace played(edit, timeline, found);
}

void replay_edit(const Edit& edit, Timeline& timeline, std::vector<Violation>& found) {
  Workspace workspace(edit, timeline, found);
  if (edit.commit) workspace.commit(*edit.commit, timeline);
}

}  // namespace varde::check
