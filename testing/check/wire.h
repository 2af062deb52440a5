// The model in the words of the public API: GeoJSON, URLs and replies.
#pragma once

#include "api/http/http.h"
#include "base/result.h"
#include "check/history.h"

namespace varde::check {

struct FeedCommit {
  Timestamp at{};
  bool complete = true;
  std::vector<std::pair<std::string, Image>> changes;
};

inline constexpr std::string_view kWorkspaceName = "edit";  // Other clients' are left out of listings.

inline constexpr std::string_view kSidePrefix = "side-";  // Of the collections of side_show.h.

// A feature that has this field may come in any CRS, so its geometry is left to its reader.
inline constexpr std::string_view kConvertedField = "cell";

// A pin or an open workspace.
struct Listed {
  std::string id;
  Timestamp at{};
  std::optional<Area> bbox;
};

// Whatever a reply may hold that the workload cares about.
struct Document {
  std::string id, code, receipt, up_to, shown, token;
  std::string next;  // The target of the `next` link.
  std::optional<Timestamp> snapshot, commit, base;
  std::vector<std::pair<std::string, Item>> features;  // Of a page, or the one that the reply is.
  std::vector<Timestamp> versions;                     // Of the features, if the reply tells them.
  std::vector<std::string> ids;
  std::vector<Listed> listed;
  std::vector<std::pair<Ref, Clash>> conflicts;
  bool incomplete = false;
  std::vector<FeedCommit> commits;
  std::vector<std::pair<Timestamp, Image>> past;  // Of a feature,
  Timestamp since{};                              // and from when that is whole.
  std::vector<std::pair<Ref, Clash>> changes;     // Of a workspace, without its marks.
  std::map<std::string, Ref> candidates;          // For a revert, each with a feature that it changed.
  double seconds = 0;
  std::optional<uint64_t> count;
  std::string resume;
  struct Unchanged {
    std::string sum, cells;
  };
  std::optional<Unchanged> unchanged;  // Of a sync of one collection.
};
Result<Document> parse_document(BytesView json);
// As two tries of one keyed request must have. Links name their node, and a repeat may list clashes anew.
bool same_result(const Document& a, const Document& b);
std::optional<Timestamp> parse_stamp(std::string_view hex);

// Beside the layers: a transaction without a retry key inserts a mark, which shows later whether it
// committed.
inline constexpr std::string_view kMarks = "marks";
inline constexpr Parts kMarkParts = kShape | 1;
// Likewise outside the model. It requires approval.
inline constexpr std::string_view kDeeds = "deeds";
inline constexpr std::string_view kSketches = "sketches";  // Likewise, for team.h.

// Moves the lattice's south-west corner, for the whole process. Call it before any work.
void place_lattice(double longitude, double latitude);
// Likewise gives the collections other names than check-LAYER.
void name_collections(std::string_view run);
double longitude(int32_t x);
double latitude(int32_t y);
std::string collection_name(std::string_view layer);
std::string collection_name(Layer layer);
std::string format_fields(const Item& item, Parts parts);
std::string format_feature(const Item& item, Parts parts, const std::string& id = {});
std::string format_bbox(const Area& area);
std::string format_track_member(const Edit::Tracking& tracking);  // Empty, or with a comma before it.
std::string items_target(const Query& query, uint32_t limit);
std::string changes_target(const Query& query, Timestamp since, uint32_t limit);
std::string sync_target(const Query& query, std::string_view have);
std::string marks_target(uint64_t mark, const std::optional<Area>& area);
std::string transaction_body(const std::vector<std::string>& receipts, const std::vector<Write>& writes,
                             const std::vector<Item>& marks = {});
// By the routes of OGC API - Features Part 4, which have no upsert. `root` is empty or a workspace's path.
HttpRequest single_write(const std::string& root, const Write& write);
std::string rebase_body(std::string_view up_to, const std::map<Ref, std::string_view>& keep,
                        std::string_view others);

}  // namespace varde::check
