// From a client's writes to the features that they leave, a few features at a time.
#pragma once

#include "base/env/meter.h"
#include "base/hash.h"
#include "coordinator/pieces/cuts.h"
#include "coordinator/rules/completion.h"
#include "coordinator/rules/consequences.h"
#include "coordinator/rules/inspection.h"
#include "coordinator/rules/oversights.h"

namespace varde {

// Where the first write is at home, as far as the request alone can tell.
std::optional<Key> first_home(const Transaction& transaction);

// Likewise, but only if every node is sure to agree.
std::optional<Key> first_home_as_sent(const Transaction& transaction);

Task<> hash_in_slices(Meter& meter, Hasher& hasher, BytesView bytes);

// Tells requests apart: it is hash128() of the transaction's encoding, as if it had packed no write, and
// `user`.
Task<std::array<uint64_t, 2>> fingerprint(Env& env, const Transaction& transaction, std::string_view user);

// What becomes of one feature.
struct Rewrite {
  FeatureKey key;
  Lookup was;
  bool new_id = false;
  std::optional<Bytes> image;
  FieldSet fields;                  // That have been written. On the live map it is always all.
  uint32_t write = 0;               // The last one to it.
  bool conditional = false;         // One of them names the version that it rests on.
  bool deliberate = false;          // Or says that any will do.
  SharedFiller filler;              // That has completed it, if any.
  Provenance provenance;            // In a workspace.
  std::set<std::string> new_uuids;  // The fields in which the server has just made one.
};

class Rewriter {
 public:
  using Take = FunctionRef<Task<Status>(std::vector<Rewrite>)>;
  using FindHeirs = FunctionRef<Task<Result<Consequences::Heirs>>()>;  // By cuts().

  Rewriter(const Context& context, const Session& session, const Transaction& transaction, Instant deadline)
      : context_(context),
        session_(session),
        transaction_(transaction),
        deadline_(deadline),
        meter_(context.env),
        inspection_(context, session,
                    transaction.workspace == kLiveMap ? Inspection::Reach::neighbours
                                                      : Inspection::Reach::features) {}

  void set_deadline(Instant deadline) { deadline_ = deadline; }
  // Comes first, and gives each write's id. Those that the server makes follow from `seed`, so a retry record
  // need not list them.
  Task<std::vector<FeatureId>> identify(uint64_t seed);
  // The writes whose new ids come from converted geometries.
  [[nodiscard]] const std::vector<uint32_t>& converted_inserts() const { return converted_inserts_; }
  [[nodiscard]] std::vector<CollectionId> collections() const;  // That it writes to.
  // Around the homes of the features that must be looked up, if there are any.
  Task<std::vector<GridBox>> homes();

  // Applies the writes to the features in `view`, and gives `take` the results in the order of their keys.
  // It fails if one breaks a rule of its own, which inspection() then tells.
  // The results include what its deletions do to the features that refer to them.
  // The last two are for a workspace: `follows_cuts` if that has moved ground before.
  Task<Status> run(View view, Take take, bool follows_cuts = false, std::optional<FindHeirs> find_heirs = {});
  // Likewise for some features only, which are sorted.
  Task<Status> run_again(View view, std::span<const FeatureKey> features, Take take);
  [[nodiscard]] Timestamp read_at() const { return read_at_; }  // The latest time of the last run's reads.
  [[nodiscard]] const Cuts& cuts() const { return cuts_; }
  // Of the runs since the last whole one began. It adds the premises on which the result rests.
  Task<Result<std::vector<Oversight>>> oversights(std::vector<Premise>& premises);
  Inspection& inspection() { return inspection_; }
  // Whether a collection that it writes has been deleted, or may have other rules, since the last whole run
  // began. Or a later run has shown that its deletions have other consequences.
  [[nodiscard]] bool is_outdated() const;
  // Whether the last run rested on searches that another commit may since have outdated, so that the next
  // may not break the same rule.
  [[nodiscard]] bool has_searched() const { return consequences_ != nullptr || !uuids_.empty(); }

 private:
  struct Step {
    FeatureKey key;
    uint32_t write = 0;
    bool new_id = false;
    auto operator<=>(const Step&) const = default;
  };
  using Steps = std::span<const Step>;
  // The halves of a split road share its vertices, so each write looks among all the features that the
  // transaction names.
  using Shown = std::map<CollectionId, std::shared_ptr<ShownVertices>>;

  static constexpr uint32_t kConsequence = UINT32_MAX;  // A step that is none of the writes.

  void restart(bool follows_cuts);
  // filled_writes.cc
  Task<Status> run_under_rules(View view, Take take, bool follows_cuts, std::optional<FindHeirs> find_heirs);
  [[nodiscard]] bool may_have_consequences() const;
  Task<Status> claim_uuids();
  Task<Status> add_consequences(View view, std::optional<FindHeirs> find_heirs);
  void follow_deletion(Rewrite& state);
  [[nodiscard]] Timestamp seen_for(const FeatureKey& key) const;
  void note_if_unseen(const Rewrite& state, const Consequence& consequence);
  void note_references(Rewrite& state, const std::shared_ptr<const Ruling>& ruling);
  Task<Status> add_defaults(Rewrite& state);
  Task<Status> complete(Rewrite& state);
  void note_cut(const Rewrite& state);

  Task<Status> run(View view, Steps steps, Take take);
  Steps next_batch(Steps& steps) const;
  static std::vector<FeatureKey> named_in(Steps batch);
  Task<Result<std::vector<Lookup>>> look_up(View view, Steps batch);
  Task<> note_vertices(Steps batch, std::span<const Lookup> found);
  Task<Status> rewrite(Steps batch, std::vector<Lookup> found, Take take);
  Task<Status> apply_elsewhere(Write write, size_t index, Rewrite& state);
  Task<Status> check_rights(const Rewrite& one);
  Task<Status> inspect(std::span<const Rewrite> done);
  [[nodiscard]] std::shared_ptr<const ShownVertices> shown_in(CollectionId collection) const;
  [[nodiscard]] Status check_time() const;
  Task<Status> pace();

  const Context& context_;
  const Session& session_;
  const Transaction& transaction_;
  Instant deadline_;
  Meter meter_;
  Inspection inspection_;
  Cuts cuts_;
  uint64_t seed_ = 0;
  std::set<CollectionId> deleted_in_;
  UuidClaims uuids_;
  std::unique_ptr<Consequences> consequences_;
  bool has_other_consequences_ = false;
  std::optional<Oversights> oversights_;         // If the writer tells what they have seen.
  View view_;                                    // Of the last whole run.
  std::vector<Step> steps_;                      // Sorted.
  std::map<CollectionId, Projection> showings_;  // Of the collections whose geometries came in another CRS.
  std::vector<uint32_t> converted_inserts_;
  Shown shown_;
  Timestamp read_at_{};
  size_t batch_size_ = 0;
  std::optional<std::pair<uint32_t, Error>> failure_;  // Of the first write in the request that has failed.
};

}  // namespace varde
