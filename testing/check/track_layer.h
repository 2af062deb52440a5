// A collection of tracks in the words of the API, and the record of all that its editors did and saw.
#pragma once

#include "check/merge_checker.h"
#include "check/offline_file.h"
#include "check/side_show.h"

namespace varde::check {

struct TrackMap {
  Timestamp at{};
  Stretches stretches;
  std::map<std::string, std::string> etags;  // As JSON.
};

// Who made an edit, and of what kind it is.
struct Errand {
  std::string what;
  int track = 0;
  bool is_plain = false;  // As in Stroke, and nothing of it has been answered.
};

struct Landing {
  Errand errand;
  Duration sent{};
  std::optional<TrackMap> before, after;
};

class TrackLayer {
 public:
  TrackLayer(std::string_view name, const WorkloadOptions& options);

  Task<Done> create(User& user);
  Task<> reset(User& user, Stretches old);  // Deletes those, and adds each track in one piece.

  [[nodiscard]] const std::string& name() const { return name_; }
  std::vector<Change> changes_of(const Stroke& stroke, const Stretches& map, Random& random);
  // Call it once the features have their ids, which a transaction's reply may change.
  void note_pieces(std::span<const Change> changes);
  [[nodiscard]] std::string feature_of(const Stretch& one, const std::string& id = {}) const;
  // Of a transaction. An update has only what it changes, so that nothing but the pieces makes it clash.
  [[nodiscard]] std::string write_of(const Change& one, const std::string& etag = {}) const;
  [[nodiscard]] OfflineFile::Row row_of(const Change& one, const std::string& etag) const;
  [[nodiscard]] std::vector<ListedClash> clashes_in(const Listing& listing) const;
  // A workspace, or else the live map.
  Task<std::optional<TrackMap>> read(User& user, std::string root = {}, std::optional<Timestamp> at = {});

  // Its `theirs` and `result` are read from the map.
  Task<> note_commit(User& user, Errand errand, const Reply& reply, Merge merge);
  void note_merge(const Errand& errand, Merge merge, Timestamp at);
  // The listing in `merge` was of changes after `since`. It has no result.
  void note_listing(const Errand& errand, Merge merge, Timestamp since, const Reply& reply);

  [[nodiscard]] const std::multimap<Timestamp, Landing>& landings() const { return landings_; }
  [[nodiscard]] std::string story_of(int track, Timestamp until) const;
  [[nodiscard]] std::vector<Violation> find_violations() const;

 private:
  struct Step {
    Errand errand;
    Merge merge;
    Timestamp at{};
    size_t joins = 0;  // That had been drawn by then.
    bool is_commit = false;
    Duration answered{};
  };

  struct Join {
    std::string heir, source;
    bool swallows = false;
  };

  std::string new_id(Random& random) const;
  [[nodiscard]] std::string geometry_of(const Course& course) const;
  [[nodiscard]] std::string story_of(const Step& step, Timestamp until) const;
  [[nodiscard]] Lineage lineage_of(const Step& step) const;
  [[nodiscard]] bool is_needless(const Step& listing, const ListedClash& clash) const;

  std::string name_;
  int32_t scale_;
  bool has_client_ids_ = false;
  Lineage lineage_;
  std::vector<Join> joins_;
  std::multimap<Timestamp, Landing> landings_;
  std::vector<Step> merges_, listings_;
  std::set<std::pair<Timestamp, int>> miscovered_;  // With the track.
};

}  // namespace varde::check
