// Finds exactly which traits the features of a view have, mostly without reading one.
//
// For each run it remembers a few rows that have each trait: its examples. A trait is there if an example is
// still in the view, and gone if they were all its rows. Only otherwise is the run read again. Commits do
// nothing for it. A file has its first examples stored, unless it is small.
#pragma once

#include "map/feature/traits.h"
#include "store/store.h"

namespace varde {

// Serves one store, for one survey at a time.
class Surveyor {
 public:
  struct Level {
    Layer layer;
    Timestamp at{};
  };
  // A workspace's edits hide those features of the base, and its images are added.
  struct View {
    Level base;
    std::optional<Level> edits, images;
  };

  explicit Surveyor(Env& env);
  ~Surveyor();

  // Of the store as it is when the task starts. After its first wait it no longer touches the store. Files
  // are read on another thread and past the block cache. May throw Damaged.
  Task<Result<Traits>> survey(const Store& store, View view);

 private:
  struct Source;
  struct Memory;

  Task<Status> add_traits(const Source& source, Traits& traits);

  Env& env_;
  std::unique_ptr<Memory> memory_;
};

}  // namespace varde
