// The changes that only set-aside copies have, and how they go back to the map.
//
// They go as the edits of a sync. So new features keep their ids, by which others may refer to them, and the
// cluster sees each split or join whole, as it did the first time.
#pragma once

#include <map>

#include "shard/protocol/pedigree.h"

namespace varde {

// A feature as the cluster has it.
struct Held {
  Timestamp version{};
  Bytes feature;  // With a zero id.
};

// The last change that any copy has of one feature.
struct CopiedChange {
  enum class Fate : uint8_t {
    on_map,
    lost,
    doubtful,  // The map has since changed or deleted it, or a feature that it shares ground with.
    absent,    // The map lacks it, and cannot tell why.
  };
  Timestamp at{};
  bool removes = false;
  Fate fate = Fate::on_map;
  Bytes feature;  // Empty if that is on the map.
  std::optional<Held> held;
};

// Of one collection.
struct CopiedChanges {
  std::map<FeatureId, CopiedChange> changes;
  std::map<FeatureId, Pedigree> pedigrees;
};

class LostEdits {
 public:
  // Gives the features of each split or join one fate, and takes those that are lost.
  void add(std::string_view collection, CopiedChanges& copied);

  struct Request {
    Bytes body;
    size_t edits = 0;
  };
  // In the order in which to send them. There is one, unless it would be too large.
  [[nodiscard]] std::vector<Request> requests() const;

 private:
  std::multimap<Timestamp, std::vector<Bytes>> units_;  // Edits that must land together, by their earliest.
};

}  // namespace varde
