// The splits and joins among one request's writes.
#pragma once

#include "coordinator/search/reader.h"
#include "map/pieces/ground.h"
#include "shard/protocol/pedigree.h"

namespace varde {

// Among changes to one collection, by the rule of map/pieces/ground.h.
Task<Transfers> recognise(Env& env, std::vector<SharedReshaping> reshapings);

using TiesByFeature = std::map<FeatureKey, Ties>;

// What has become of a deleted feature's ground.
struct Legacy {
  std::set<FeatureId> heirs;  // The sure ones.
  bool is_whole = false;      // As in Tie.
  bool has_doubts = false;

  void add(FeatureId heir, Tie tie);
  // Then nothing tells whether what refers to it should follow its ground, or go with it.
  [[nodiscard]] bool is_in_doubt() const { return has_doubts || !is_whole; }
};
using Legacies = std::map<FeatureKey, Legacy>;  // Of those that are tied to any other.

class Cuts {
 public:
  // A write that has moved ground.
  struct Moved {
    SharedReshaping change;
    std::optional<Bytes> base;  // In a workspace, if it is not what was there before the write.
    bool is_from_base = true;
    Timestamp since{};  // As in its earlier Edit.
    Timestamp base_version{};
    Timestamp unchecked{};  // The version that it replaces, unless the write has a condition.

    [[nodiscard]] const std::optional<Bytes>& in_base() const { return is_from_base ? change->before : base; }
    [[nodiscard]] Bytes client_id() const;
  };
  using MovedById = std::map<FeatureId, Moved>;

  // Comes first, for each write.
  void foresee(const Write& write, FeatureId id, uint32_t index);
  // Before the writes are applied. It notes them only if they may be tied to each other, or to earlier ones.
  void restart(Format format, bool has_earlier_ones);
  [[nodiscard]] bool is_watching() const { return is_watching_; }
  void note(const FeatureKey& key, const Lookup& was, const std::optional<Bytes>& image, bool has_condition);
  [[nodiscard]] size_t bytes() const { return bytes_; }  // That it keeps.

  [[nodiscard]] bool has_statements() const { return !stated_.empty(); }
  [[nodiscard]] bool is_stated(const FeatureKey& key) const { return stated_.contains(key); }
  [[nodiscard]] const std::map<CollectionId, MovedById>& moved() const { return moved_; }
  // Errc::unprocessable if a write names a source that gives up no ground, or all name too many.
  Task<Result<std::map<CollectionId, Transfers>>> links(Env& env) const;
  // These two are for the live map.
  Task<Result<TiesByFeature>> ties(Env& env) const;
  Task<Result<Legacies>> legacies(Env& env) const;

 private:
  struct Statement {
    std::set<FeatureId> sources;
    uint32_t write = 0;
  };

  uint8_t kinds_ = 0;  // Of Reshaping, as far as the writes alone tell.
  size_t writes_ = 0;  // That may move ground.
  std::map<FeatureKey, Statement> stated_;
  Format format_ = 0;
  bool is_watching_ = false;
  std::map<CollectionId, MovedById> moved_;
  size_t bytes_ = 0;
};

}  // namespace varde
