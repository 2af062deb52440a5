// What a restore to one moment needs of an archive. It blocks.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

// Which of a part's versions a restore takes.
struct Selection {
  Timestamp at{};
  std::set<CollectionId> collections;
  std::set<WorkspaceId> workspaces;
};

using Counts = std::map<CollectionId, int64_t>;  // Of live features gained. Zero stands for open workspaces.

// A cluster's word that it has checked a selection from just these bytes. Nobody else can make one.
using Voucher = std::array<uint64_t, 2>;

struct PartReport {
  Counts counts;
  Voucher voucher{};
};

struct Selected {
  std::unique_ptr<const Bytes> content;
  std::vector<LayerVersion> versions;  // They point into it.
  PartReport report;
};

// What a node is asked to do with a part.
struct PartOrder {
  Destination destination;
  TimeSpan span;
  Part part;
  Selection selection;
  bool loads = false;  // Otherwise it only checks and counts.
  Voucher voucher{};   // From that check.
};

// Reads a part, and makes the checks of checked_versions(), unless the order has the voucher for them.
Result<Selected> select(ObjectStore& objects, const PartOrder& order, BytesView cluster_secret);

// What a cluster says of the restore that is under way.
struct Resumption {
  uint64_t id = 0;
  Timestamp at{};
  std::optional<RestoreMark> mark;
};

struct RestorePlan {
  // Parts that may be loaded side by side, after all earlier batches.
  struct Batch {
    RestoreMark mark;  // Of its first part.
    std::vector<Part> parts;
    std::set<CollectionId> left_out;
  };
  Manifest manifest;  // Its id is that of this base and time.
  std::vector<Key> cuts;
  std::vector<Batch> batches;

  [[nodiscard]] Selection selection_for(const Batch& batch) const;
  void skip_to(const RestoreMark& mark);
};

// The newest copy of the catalogue that can be read. Its dates and revocations hold for every moment.
Manifest newest_catalogue(ObjectStore& objects, const std::set<TimeSpan>& links);

// Errc::history_gone if the archive does not reach that time, and Errc::not_found if it lacks an object. With
// `resumes`, it takes the base that gives the plan that id, if any does.
Result<RestorePlan> plan_restore(ObjectStore& objects, const std::set<TimeSpan>& links, Timestamp at,
                                 uint64_t resumes = 0);

}  // namespace varde::archive
