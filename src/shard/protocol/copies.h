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
    std::optional<Timestamp> newest;  // As in Ledger.
    static constexpr std::tuple kAdded{Added{5, &Reply::newest}};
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
    std::vector<Timestamp> ends;   // Of each row, if they are `ended`,
    Timestamp next_version{};      // and the first that remains at `next`.
    static constexpr std::tuple kAdded{Added{4, &Reply::ends}};
  };
  Key key = 0;
  Layer layer;
  Timestamp at{};
  Position from;
  uint32_t limit = 0;
  bool ended = false;  // Asks instead for the versions that had ended by `at`.
  Timestamp from_version{};
  static constexpr std::tuple kAdded{Added{4, &SharedRowsRequest::ended}};
};

// Each copy is compared with its home, and each home with its copies.
inline bool must_agree(Feature row, KeyRange found_in, KeyRange other) {
  return other.contains(row.id().home) || (found_in.contains(row.id().home) && row.resides_in(other));
}

// Which versions of some rows a shard had at `at`, whether or not it is their home.
struct CopiesRequest {
  static constexpr Verb kVerb = 115;
  static constexpr bool kCancellable = true;
  struct Wanted {
    FeatureId id;
    GridBox area;                 // A shard that has neither its home nor any of this does not look.
    std::optional<Timestamp> at;  // An earlier time, whose versions may have been cleaned away.
    static constexpr std::tuple kAdded{Added{4, &Wanted::at}};
  };
  struct Copy {
    Timestamp version{};  // kNever if there is none.
    bool stub = false;
    Timestamp end{};  // These two are given only for an earlier time. If it surely had none, `end` is that.
    std::optional<GridBox> box;
    static constexpr std::tuple kAdded{Added{4, &Copy::end}};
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
