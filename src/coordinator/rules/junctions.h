// The rule of joints: the places at which one commit takes away or adds ends of lines, and who else ends
// there. docs/guides/joints.md states it. Neighbourhood reads those places, and rests the commit on them.
//
// The map as it is cannot tell a dead end from one that was snapped to a junction which has since moved. So a
// commit that takes the last end from a place leaves a note there, in the form of a pedigree. A rebase
// leaves one in its workspace, for each end that an answer gives up.
//
// A deletion, a split or a join also notes the line's ends at its home. An answer that undoes one is judged
// as if it had moved them.
#pragma once

#include "coordinator/commit/plan.h"
#include "coordinator/rules/suspect.h"
#include "map/rules/ends.h"

namespace varde {

class Junctions {
 public:
  // A feature that the commit writes.
  struct Line {
    std::shared_ptr<const Ruling> ruling;
    Violation::Culprit name;
    rules::EndChange ends;
    bool is_added = false, is_deleted = false;
    Timestamp seen{};          // Of the map that it was drawn on. kNever if that is not known.
    Timestamp replaced{};      // The version of the live map's.
    Timestamp written{};       // In a workspace.
    double size = 0;           // Of its box.
    rules::Ends had;           // On the live map.
    rules::EndChange revival;  // From before it was first deleted, split or joined after `seen`.
  };
  struct Spot {
    GridBox box;
    double size = 0;  // Of a line that ends there.
    const std::set<CollectionId>* network = nullptr;
  };

  struct Landing {
    WorkspaceId space = kLiveMap;
    Timestamp at{}, base{};
    bool has_ties = false;
    uint64_t undone_batch = 0;
  };

  Junctions(const Context& context, const Session& session) : context_(context), session_(session) {}

  static FeatureKey note_of(CollectionId collection, rules::End end);
  static Soon<rules::Ends> ends_of(Env& env, std::optional<Feature> feature);
  // Of those features that have been deleted, split or joined after their times, other than by that batch.
  static Task<Result<std::map<FeatureKey, rules::Ends>>> former_ends(
      Reader& reader, const std::map<FeatureKey, Timestamp>& features, uint64_t batch);
  void replace(const FeatureKey& key, Line line);  // One that keeps its ends is like any other feature.
  void set_landing(Landing landing) { landing_ = landing; }
  [[nodiscard]] size_t size() const { return lines_.size(); }

  // After the last change, and before any of the calls below.
  [[nodiscard]] bool is_prepared() const { return is_prepared_; }
  Task<> prepare();
  [[nodiscard]] const std::vector<Spot>& spots() const { return spots_; }  // In the order of their keys.

  // It is shown the live map around those: all of it, or what has changed since it last judged.
  Task<> forget_all();
  [[nodiscard]] std::optional<Timestamp> judged_at() const { return judged_at_; }
  void forget(const FeatureKey& key);
  Task<> see(CollectionId collection, Feature feature, Timestamp version);
  Task<Result<Violations>> judge(Timestamp at, Leeway leeway);
  Task<std::vector<Change>> notes() const;  // For the commit to write, once it is judged sound.

 private:
  using Place = std::pair<CollectionId, rules::End>;  // With the first collection of its network.
  using Written = const std::pair<const FeatureKey, Line>*;
  struct Leaver {
    Written line;
    size_t end = 0;  // Among those that it has lost.
    bool is_revived = false;
    [[nodiscard]] std::span<const rules::End> destinations() const {
      return (is_revived ? line->second.revival : line->second.ends).destinations_of(end);
    }
    [[nodiscard]] bool is_removed() const { return destinations().empty(); }
  };
  struct Standing {
    Timestamp version{};
    Bytes client_id;
  };
  struct Junction {
    std::vector<Leaver> leavers;
    std::vector<Leaver> strays;  // They ended here before their `revival`, and come back elsewhere.
    std::vector<Written> arrivals, keepers;
    std::map<FeatureKey, Standing> standing;  // Those of the live map that are no `lines_`.
    bool is_sound = false;                    // It has been judged so, with just those.

    [[nodiscard]] Written first() const {
      if (!leavers.empty()) return leavers.front().line;
      return strays.empty() ? arrivals.front() : strays.front().line;
    }
    [[nodiscard]] bool keeps_a_written_one() const { return !arrivals.empty() || !keepers.empty(); }
  };
  using Entry = std::pair<const Place, Junction>;
  enum class Fault : uint8_t { torn, unseen, gone, unknown };

  [[nodiscard]] static Place place_of(Written line, rules::End end);
  [[nodiscard]] static uint64_t token_of(const Entry& entry);
  Place head_of(Place place);
  [[nodiscard]] bool is_excused(const Leaver& stray) const;
  [[nodiscard]] bool is_recut(Written line) const;
  bool is_torn(const Entry& entry);
  bool is_bridged(const Entry& entry);
  Task<Status> find_unseen(Reader& reader, std::span<const Entry* const> left);
  Task<Status> find_gone(Reader& reader, std::span<const Entry* const> empty, Timestamp at);
  [[nodiscard]] Timestamp noted_since(const Ruling& ruling) const;
  [[nodiscard]] bool is_lost(Timestamp seen) const;
  Task<Status> find_gone_unnoted(Reader& reader, std::span<const Entry* const> empty);
  Task<Status> find_gone_in_history(Reader& reader, std::span<const Entry* const> some, GridBox box,
                                    Timestamp seen);
  void report(const Entry& entry, Fault fault);

  const Context& context_;
  const Session& session_;
  Landing landing_;
  std::map<FeatureKey, Line> lines_;
  bool is_prepared_ = true;
  std::map<Place, Junction> junctions_;
  std::map<Place, Place> links_;  // Joins the places between which lines are added, such as pieces.
  std::vector<Spot> spots_;
  std::map<FeatureKey, std::vector<Junction*>> stands_at_;
  std::optional<Timestamp> judged_at_;
  Violations violations_;
};

}  // namespace varde
