// A shard's part in the change feed: which features changed when. The coordinator fetches them itself, so
// a feature with copies in several shards travels once.
#pragma once

#include <set>

#include "base/rpc/rpc.h"
#include "catalog/state/tears.h"
#include "map/feature/predicate.h"
#include "replication/group.h"
#include "store/store.h"

namespace varde {

// A place in the feed's order, which does not depend on the shard map.
struct ChangeMark {
  Timestamp at{};
  CollectionId collection = 0;
  FeatureId id;
  auto operator<=>(const ChangeMark&) const = default;
};

// In order, each with its feature's client id, which a deletion leaves nowhere else.
using ChangeMarks = std::vector<std::pair<ChangeMark, Bytes>>;

// Keeps the lowest of the marks that it is given, each once.
class FirstMarks {
 public:
  explicit FirstMarks(size_t limit) : limit_(limit) {}

  [[nodiscard]] const ChangeMark& bound() const { return last_; }  // Only a mark below this is worth adding.
  void add(const ChangeMark& mark, BytesView client_id);
  ChangeMarks sorted() &&;

 private:
  void trim();

  size_t limit_, sorted_ = 0;
  ChangeMark last_{kForever};
  ChangeMarks marks_;
};

// Every mark of a feed from some place on, up to the last that is here.
struct ChangeRun {
  ChangeMark from;
  ChangeMarks marks;
  bool ends = true;  // The feed has no later one.
};

// Further collections that a query is for, by its own collection. So a long filter is sent once.
using Alike = std::map<CollectionId, std::vector<CollectionId>>;
std::vector<CollectionId> collections_of(const Query& query, const Alike& alike);

// The first changes in (since, until] to features that matched one of the queries before or after.
struct ChangesRequest {
  static constexpr Verb kVerb = 90;
  static constexpr bool kCancellable = true;
  struct Reply {
    ChangeMarks marks;
    Key end = 0;
  };
  Key key = 0;
  std::vector<Query> queries;
  Timestamp since{}, until{};
  bool net = false;  // Compares only the two ends, and dates every difference `until`.
  ChangeMark from;
  uint32_t limit = 0;
  Alike alike;
  // `until` is only a guess at a fresh time for this area, as in ReadTime.
  std::optional<GridBox> guessed_for;
  std::optional<Witness> witness;
  static constexpr Format kGuessFormat = 6;
  static constexpr std::tuple kAdded{Added{2, &ChangesRequest::alike},
                                     Added{kGuessFormat, &ChangesRequest::guessed_for}};

  [[nodiscard]] bool needs_witness() const { return guessed_for.has_value(); }
};

Status check_untorn(std::span<const Tear> tears, const ChangesRequest& request);

// Notes that hold an author's name (see coordinator/commit/authors.h). They expire with the records of retry
// keys.
inline constexpr Layer kAuthorsLayer{kLiveMap, Layer::Kind::retries, 2};

struct AuthorsRequest {
  static constexpr Verb kVerb = 91;
  struct Reply {
    std::set<std::pair<Timestamp, std::string>> authors;
    Key end = 0;
  };
  Key key = 0;
  std::vector<GridBox> areas;
  std::set<Timestamp> commits;  // Not empty.
};

}  // namespace varde
