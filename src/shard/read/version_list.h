// Lists one feature's versions, newest first, a slice at a time.
#pragma once

#include "shard/protocol/past.h"

namespace varde {

// A store gives them in no order, so it narrows a window of time until that holds few enough to sort.
class VersionList {
 public:
  // Of the commits before `before`.
  VersionList(const VersionsRequest& request, Timestamp before)
      : collection_(request.collection),
        id_(request.id),
        limit_(request.limit),
        newer_(before),
        last_(before - 1ns) {}

  struct Step {
    std::vector<PastVersion> versions;
    Timestamp newer{}, floor{}, last{};
    bool full = false, ended = false, stubs = false;
  };
  // It changes nothing, since the store may have missed a block. Versions that ended by `horizon` are left
  // out.
  [[nodiscard]] Step look(const Store& store, Timestamp horizon) const;
  bool take(Step step);  // True once the page is complete.

  VersionsRequest::Reply reply;

 private:
  CollectionId collection_;
  FeatureId id_;
  size_t limit_, bytes_ = 0;
  Timestamp newer_;  // Commits from here on have been listed.
  Timestamp floor_ = kNever,
            last_;  // The window: versions that began in (floor_, last_]. No later one is left.
};

}  // namespace varde
