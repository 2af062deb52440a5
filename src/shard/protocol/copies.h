// A shard's part in comparing rows' copies with their homes: see coordinator/backup/mender.h.
#pragma once

#include "shard/protocol/messages.h"

namespace varde {

// What a shard has besides the live map, once every commit that it had accepted has an outcome.
struct InventoryRequest {
  static constexpr Verb kVerb = 116;
  struct Reply {
    Key begin = 0, end = 0;
    std::vector<Layer> layers;        // Of workspaces.
    std::vector<WorkspaceId> landed;  // As in Ledger,
    std::vector<KeyRange> lost;       // and likewise.
    Timestamp at{};                   // Above every commit here.
  };
  Key key = 0;
};

// The next rows of a layer, as they were at `at`. Of the live map, only those that concern another shard.
struct SharedRowsRequest {
  static constexpr Verb kVerb = 114;
  static constexpr bool kCancellable = true;
  struct Reply {
    KeyRange keys;
    std::vector<Row> rows;         // As they are stored here, so some may be stubs.
    std::optional<Position> next;  // If more remains. It holds only for a shard with these keys.
  };
  Key key = 0;
  Layer layer;
  Timestamp at{};
  Position from;
  uint32_t limit = 0;
};

// Which versions of some rows a shard had at `at`, whether or not it is their home.
struct CopiesRequest {
  static constexpr Verb kVerb = 115;
  static constexpr bool kCancellable = true;
  struct Wanted {
    FeatureId id;
    GridBox area;  // A shard that has neither its home nor any of this does not look.
  };
  struct Copy {
    Timestamp version{};  // kNever if there is none.
    bool stub = false;
  };
  struct Reply {
    Key begin = 0, end = 0;
    std::vector<Copy> copies;  // One for each that is wanted.
  };
  Key key = 0;
  Layer layer;
  Timestamp at{};
  std::vector<Wanted> wanted;
};

}  // namespace varde
