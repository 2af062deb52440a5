// A workspace's home record, and one change to the workspace in the making.
//
// Every change rewrites the home record, expecting the version that it read. So a workspace's changes are
// serial, and whoever has the record at some time knows its base, where its rows are, and that no change
// is half made.
#pragma once

#include "coordinator/commit/staging.h"
#include "coordinator/search/reader.h"
#include "coordinator/workspace/sharing.h"
#include "shard/protocol/edits.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pedigree.h"

namespace varde {

struct WorkspaceRecord {
  uint32_t format = 1;
  Workspace about;
  std::optional<GridBox> pinned;  // Where its base's history is kept: its bbox, and wherever it has strayed.
  std::vector<GridBox> extent;    // Touches every shard that has a row of it.
  uint64_t edition = 0;           // Rises when what it shows changes, but not when it only records a read.
  uint64_t rows = 0;              // Ever written.
  Timestamp hold_taken{}, hold_until{};
  uint64_t idle_editions = 0;                   // Those of rebases that left its changes as they were.
  std::set<std::string> co_authors;             // Others than the owner who have altered its changes.
  CollectionId newest_collection = 0;           // Of those that it has written to since format 2.
  bool older_edits = false;                     // It is a revert, and some edits have Edit::older.
  uint64_t last_rebase = 0;                     // A digest of its listing and answers.
  std::map<CollectionId, std::string> written;  // The collections that it has written to since format 3,
  bool written_is_whole = false;                // and whether it had no earlier writes.
  // Collections that were deleted with its edits, and whether a commit has been refused for that.
  std::map<std::string, bool> lost;
  static constexpr const char* kLostArea = "";  // Stands among those for keys that no disk had.
  // Around the geometries that it has written or replaced since format 4, and when its changes last altered.
  std::map<CollectionId, std::vector<GridBox>> places;
  Timestamp last_write{};
  // Searches that have no notes, since those would lie in very many shards. See shard/README.md.
  std::map<RowKey, Query> wide_reads;
  std::string first_owner;          // Once it has been handed over, since format 5.
  bool approval_is_vetted = false;  // It has been written since format 5, in which a loss ends it.
  // The kinds of Reshaping that its writes have been, and whether it has had any ties.
  std::map<CollectionId, uint8_t> reshapings;
  bool has_ties = false;
  std::optional<std::pair<Timestamp, uint64_t>> undone;  // Of a revert: as in Tracing.
  // They were drawn before a rebase changed a feature, which has given them ground only since. They clash.
  std::set<FeatureKey> stale_pieces;
  std::set<CollectionId> referring;  // Its deletions have had effects there, as in Provenance.
  static constexpr std::tuple kAdded{
      Added{2, &WorkspaceRecord::idle_editions}, Added{3, &WorkspaceRecord::last_rebase},
      Added{4, &WorkspaceRecord::places}, Added{5, &WorkspaceRecord::first_owner},
      Added{6, &WorkspaceRecord::reshapings}};

  // While this stays the same, so does the listing of its changes.
  [[nodiscard]] uint64_t content() const { return edition - idle_editions; }
  // Whose an edit is that names no writer, as before format 4 and in a revert before format 5.
  [[nodiscard]] const std::string& unnamed_writer() const {
    return first_owner.empty() ? about.owner : first_owner;
  }
};

RowKey record_row(WorkspaceId id);
// What remains of a committed workspace, for as long as retry keys are remembered.
RowKey committed_row(WorkspaceId id);
Bytes record_note(const RowKey& row, const WorkspaceRecord& record);
Pin base_pin(const WorkspaceRecord& record);
// A stored record, without what earlier releases let it keep wrongly.
WorkspaceRecord read_record(Feature note, const CatalogView& view);
Timestamp since_of(const Lookup& found);  // As in its Edit. kNever if it has none.
Provenance provenance_of(const Lookup& found);

class Draft {
 public:
  // Fails for a workspace that the session may not look at. It may be a committed one.
  static Task<Result<Draft>> read(Reader reader, const Session& session, WorkspaceId id, ReadTime time);
  // Likewise, but fails for a committed one.
  static Task<Result<Draft>> read_open(Reader reader, const Session& session, WorkspaceId id, ReadTime time);
  // Of a workspace whose base is pinned, and which its plan will open.
  static Draft unopened(WorkspaceRecord record);

  [[nodiscard]] WorkspaceId id() const { return record.about.id; }
  [[nodiscard]] Timestamp at() const { return at_; }
  [[nodiscard]] Timestamp revision() const { return home_.version; }
  [[nodiscard]] View view() const {
    return {ReadTime::exactly(at_), OverlayView{id(), record.about.base, record.edition}};
  }

  // Its dependencies, by their notes.
  Task<Result<std::map<RowKey, Query>>> reads(const Context& context, Instant deadline) const;
  // Calls take() with all its edits, a shard's page at a time. Some may come twice.
  Task<Status> for_each_edit(const Context& context, Instant deadline,
                             FunctionRef<Task<Status>(std::span<const EditMark>)> take,
                             bool with_void = false) const;

  // Makes `image` the workspace's version of a feature whose base is `base`; `was` is from this draft's view.
  // Without any of the last three, that stays as it was.
  void write(const FeatureKey& key, const Lookup& was, const std::optional<Row>& base,
             std::optional<Bytes> image, const FieldSet& fields, bool new_id = false,
             std::optional<std::vector<Edit::Writer>> writers = {},
             std::optional<GeneratedFields> generated = {}, std::optional<Provenance> provenance = {});
  // A revert's write, which is the feature's first. It may be made from another version than its base.
  void write_back(const FeatureKey& key, const Lookup& was, std::optional<Bytes> image,
                  std::optional<Edit::Older> older, std::vector<Edit::Writer> writers,
                  GeneratedFields generated);
  // Its next new edits continue one that was begun on the map of that time, as in Edit::since.
  void date_back(Timestamp since) {
    if (seen_ && since != kNever) seen_ = std::min(*seen_, since);
  }
  void unwrite(const FeatureKey& key, const Lookup& was);
  void tie(const FeatureKey& key, std::optional<Row> was, const Ties& ties);
  // The workspace keeps features with these homes that its base no longer has.
  void revive(CollectionId collection, const GridBox& homes);
  // Records reads, unless they are known already.
  Task<Status> depend_on(Reader& reader, std::vector<Query> queries);
  void spread_wide_reads();  // Gives them notes after all, which holds need.
  void drop_wide_read(const RowKey& row) { record.rows += record.wide_reads.erase(row); }
  void erase(RowKey row, Row was) { change({row, std::move(was)}); }
  // Adds to the record's lost collections. The base must not pass a deletion without this.
  void note_losses(const Catalog& catalog);
  // Changes to this feature must be found even after it is gone.
  void keep_history_of(FeatureId id, const std::optional<Row>& base);

  // Once its writes have been too many for one commit, stages those that it has.
  Task<Status> unload(const Context& context, Committer& committer, Leeway leeway,
                      const Session* session = nullptr);
  [[nodiscard]] const std::shared_ptr<Staging>& staging() const { return staging_; }
  // Takes over the staged writes of a draft whose commit was refused, and that showed the same features.
  void resume(const Draft& earlier);

  // The plan, which is empty if nothing changed. First pins the base, if it or its area is new.
  Task<Result<Plan>> finish(const Context& context, Committer& committer, Instant deadline) &&;
  // A plan that removes the home record, and what has been unwritten.
  Plan close() &&;
  // One that rewrites only that, and so voids every other plan that was made from it.
  Plan touch() &&;

  WorkspaceRecord record;

 private:
  void put(const FeatureKey& key, const Lookup& was, const std::optional<Row>& base,
           std::optional<Bytes> image, Edit edit, bool new_id);
  void change(Change change);
  bool keep_as_wide(const Context& context, const RowKey& row, const Query& search);
  void keep_history_in(const GridBox& area);

  Row home_;
  Timestamp at_{};
  std::optional<Timestamp> seen_;  // For Edit::since, once the format allows that.
  std::vector<Change> changes_;    // Of notes and records.
  std::vector<Change> writes_;     // Of images, edits and ties, until they are staged.
  CommitSize size_;                // Of those,
  size_t sized_ = 0;               // whose copies it has counted as far as this.
  std::set<CollectionId> written_;
  std::shared_ptr<Staging> staging_;
};

}  // namespace varde
