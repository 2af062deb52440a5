// Holds one request's writes against the rules, in each of its attempts. Every way into the live map has one.
#pragma once

#include "coordinator/commit/plan.h"
#include "coordinator/rules/neighbourhood.h"
#include "coordinator/rules/oversights.h"
#include "coordinator/rules/references.h"
#include "coordinator/rules/unique_keys.h"
#include "shard/protocol/zone_holds.h"

namespace varde {

class Draft;

class Inspection {
 public:
  struct Item {
    FeatureKey key;
    std::optional<Feature> before, after;
    std::optional<uint32_t> write;
    bool new_id = false;
    std::optional<Feature> edit;      // A workspace's note of it, which may be older than the rules.
    Timestamp replaced{}, written{};  // The versions of `before` and `edit`.
    std::set<std::string> new_uuids;  // As in Rewrite.
  };
  // Within a workspace, features may be in each other's way until it lands.
  enum class Reach : uint8_t { features, neighbours };

  Inspection(const Context& context, const Session& session, Reach reach)
      : context_(context), session_(session), reach_(reach) {}

  // False in a cluster without rules, where none of the other calls is needed.
  [[nodiscard]] bool is_needed() const { return !context_.catalog.view().definitions.revised.empty(); }
  [[nodiscard]] bool concerns(CollectionId collection) const {
    return context_.rule_book.of(context_.catalog.view(), collection) != nullptr;
  }

  void restart();
  [[nodiscard]] uint64_t revision() const { return revision_; }  // The catalogue's, at the restart.
  // Whether any collection's rules have changed since the restart. For a workspace, only its own count.
  [[nodiscard]] bool has_old_rules() const;
  // An item replaces an earlier one for the same feature. What breaks a rule is no error yet.
  Task<Status> add(std::span<const Item> items, Instant deadline);
  // Restarts, and adds everything that a workspace has written, unless it has just that already. The items
  // of `merged`, which are in order, take the place of its own. For one revision they must only grow.
  Task<Status> add_edits_of(const Draft& draft, std::span<const Item> merged, Instant deadline);
  [[nodiscard]] bool has_neighbours() const { return neighbourhood_ != nullptr || has_keys(); }
  // Once all are added and obey. If their neighbours, and those with the same keys, allow them, the plan is
  // made to rest on that.
  Task<Status> check_neighbours(Plan& plan, Leeway leeway, bool is_large = false);  // As in stranded.h.
  // What the plan must write too, after that.
  Task<std::vector<Change>> notes();

  [[nodiscard]] const Violations& violations() const { return violations_; }
  [[nodiscard]] Status verdict() const {
    return violations_.empty() ? Status(Done{}) : refusal_of(violations_);
  }
  // Before a refusal is told: whether the catalogue has changed, so that it may be for a rule that has ended.
  // From the second time only rules count, or a stream of new titles would put the refusal off for ever.
  Task<Result<bool>> is_outdated(Instant deadline);

 private:
  struct Cleared {
    uint64_t edition = 0, digest = 0;
    Timestamp at{};
  };
  [[nodiscard]] bool has_keys() const {
    return (keys_ && keys_->takes_any()) || (references_ && references_->needs_check()) ||
           (oversights_ && !oversights_->empty());
  }
  void check_filled(const Item& item, const Suspect& written);
  Task<Result<Violations>> look_for_keys(Timestamp at, Leeway leeway);
  void note_for_oversights(const Item& item, const std::shared_ptr<const Ruling>& ruling);
  Task<Result<Violations>> look_for_oversights(Timestamp at, Leeway leeway);
  [[nodiscard]] Timestamp seen_by(const Item& item) const;
  Task<Result<std::map<FeatureKey, rules::Ends>>> find_revived(std::span<const Item> items, Instant deadline);
  // `former` are those that it had when a colleague deleted, split or joined it.
  Task<> add_ends(const Item& item, std::shared_ptr<const Ruling> ruling, rules::Ends former);
  Task<Result<Violations>> look_around(bool fresh, Leeway leeway);
  Task<Status> look_until_current(Leeway leeway);
  Task<Status> check_keys(Plan& plan, Leeway leeway);
  Task<Status> hold(Duration lease, Instant deadline);

  const Context& context_;
  const Session& session_;  // Its account pays for what is kept.
  Reach reach_;
  uint64_t revision_ = 0;
  uint64_t edition_ = 0;  // The rule book's, at the restart.
  bool has_refreshed_ = false;
  Violations violations_;
  std::unique_ptr<Neighbourhood> neighbourhood_;
  std::unique_ptr<UniqueKeys> keys_;
  std::unique_ptr<References> references_;
  std::unique_ptr<Oversights> oversights_;  // Of a landing. Rewriter finds those of other commits.
  std::vector<Query> overseen_;             // The reads of the last look for them.
  size_t kept_bytes_ = 0, memory_ = 0;
  std::optional<Cleared> cleared_;  // The last check that found nothing.
  Timestamp edits_added_{};         // The revision of the workspace whose edits it has, all of them.
  std::map<CollectionId, std::shared_ptr<const Ruling>> rulings_;  // Of those edits, as it first found them.
  Junctions::Landing landing_;
  int attempts_ = 0;
  ZoneHoldRequest hold_;
};

}  // namespace varde
