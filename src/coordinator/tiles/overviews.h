// Pictures of the tiles that have too many features to be drawn on request. They are only in memory, and
// nothing else rests on them.
//
// Such a tile is a sheet, kept by a host that its hash chooses. A sheet has a sketch of each
// of its quarters, which is drawn from the features or, if they too are many, from the sheet below. A round
// of renewal goes down from the tile of the whole world, and carries one canvass's word on which shards have
// changed.
//
// Invariant: a quarter's sketch shows every commit up to its `as_of`. So a sheet may be lost, or kept twice,
// at any time.
#pragma once

#include <deque>

#include "coordinator/tiles/drawing.h"

namespace varde {

struct SheetRequest {
  static constexpr Verb kVerb = 180;
  enum class Purpose : uint8_t {
    peek,    // For the tile, if it has a sheet and needs one.
    tile,    // Makes the sheet if there is none, as the next two do.
    upkeep,  // For the world's, to start a round when one is due.
    sketch,  // For the sheet above.
  };
  // Nothing has changed after `since` and up to `until`, except perhaps at these keys.
  struct News {
    Timestamp since{}, until{};
    std::vector<KeyRange> changed;
    Duration sweep{};  // The time over which to spread the work.
  };
  struct Reply {
    enum class State : uint8_t { absent, being_drawn, ready };
    State state{};
    Timestamp as_of{};
    Weight weight = 0;
    uint64_t digest = 0;
    Bytes bytes;
  };
  Key key = 0;  // For the router, which has no use for it here.
  Purpose purpose{};
  Look look;
  tile::TileId id;
  News news;
  std::optional<uint64_t> known;  // The sketch is left out if the sheet still has this digest.
};

class Overviews {
 public:
  Overviews(const Context& context, Draughtsman& draughtsman, size_t memory_bytes);

  // Without `makes`, nothing if the tile is not known to be too heavy to draw.
  Task<Result<std::optional<Drawing>>> tile(const Look& look, tile::TileId id, bool makes, Instant deadline);
  // Has all the sheets of a look made and kept up, for the next day.
  void keep_up(const Look& look);

 private:
  using News = SheetRequest::News;
  struct Quarter;
  struct Sheet;
  struct Wanted {
    Instant when;             // A client last asked this host,
    SharedBytes description;  // and the collection had this.
  };

  [[nodiscard]] HostId keeper_of(const Look& look, tile::TileId id) const;
  Task<> await_return(HostId host);
  Task<Result<SheetRequest::Reply>> ask(SheetRequest request, Instant deadline);
  Task<Result<SheetRequest::Reply>> serve(const SheetRequest& request);
  Task<SheetRequest::Reply> reply_to(const SheetRequest& request, std::shared_ptr<Sheet> sheet);
  Task<> renew(std::shared_ptr<Sheet> sheet, std::optional<News> news, bool fills);
  Task<Status> renew_quarter(const Look& look, tile::TileId id, Quarter& quarter, News news, Duration delay,
                             bool fills);
  Task<Result<bool>> amend(const Look& look, tile::TileId id, Quarter& quarter, const News& news);
  template <class T>
  Task<T> in_turn(Task<T> work);
  Task<> drive(Look look);
  Task<> tidy();

  const Context& context_;
  Draughtsman& draughtsman_;
  size_t memory_bytes_;
  std::map<std::pair<Look, tile::TileId>, std::shared_ptr<Sheet>> sheets_;
  std::map<Look, Wanted> wanted_;
  size_t drawing_ = 0;
  std::deque<Future<Done>> turns_;  // Of those that wait to draw.
  std::set<HostId> silent_;
  bool is_tidying_ = false;
  Scope chores_;
};

}  // namespace varde
