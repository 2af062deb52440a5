// The file beside an export that says what was exported, so that edits can be told from what they were made
// to, however old the export is and whatever the cluster has kept.
//
// It is a heading and then blocks (blocks.h), whose first byte says what follows:
//
//   s  Rows (see append_row) as they were stored, with their versions.
//   f  Rows as the export's format gives them back, only where that differs.
//   a  A JSON object, which ends the export. `cluster`, `collection`, `crs`, `snapshot`, `bbox`,
//      `filter` and `workspace` say what it was of. `names` gives the properties that the format has renamed,
//      and `columns` the type of each of a table's columns, as the converter names it. `spelt` has the
//      types of value that a column holds in another, such as lists as text. 0.4.0 wrote neither.
//
// Imports append rows as the file had them, with the version that was exported:
//
//   t  No rows, but a time of the cluster. The edits that follow can only land after it. Then
//      the id of the workspace that they are sent to, if any.
//   p  Edits that were sent, and have perhaps landed.
//   l  Edits that have landed. Later ones count from these.
//   d  Edits that may have landed or may still, as far as their import knew at its end.
//   e  The end of an import, with the offset of its first block. Its other edits have not landed. The
//      id of a workspace may follow, which has all those that are in doubt.
//   c  The id of such a workspace, once that has been committed.
//
// An import that is killed may leave a part of a block, and a power cut zeros. The next one cuts them off.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "base/function_ref.h"
#include "bulk/stream.h"
#include "map/feature/feature.h"

namespace varde {

std::string base_path_of(std::string export_path);
FeatureId id_named_by(Feature feature);  // By its client id, if it has one. Zero if it has neither.

// `feature`, with the properties' own names in place of the keys of the object `names`.
Bytes with_own_names(Feature feature, BytesView names);

class ExportBaseWriter {
 public:
  static Result<ExportBaseWriter> create(const std::string& path);
  Status add_stored(BytesView rows);
  Status add_as_in_file(Feature feature);  // After all the stored rows.
  Status finish(BytesView about);

 private:
  explicit ExportBaseWriter(Stream stream) : stream_(std::move(stream)) {}

  Stream stream_;
  Bytes as_in_file_;  // Not yet written.
};

// All of it, in memory, as it was when it was opened. Other imports of the file wait meanwhile.
class ExportBase {
 public:
  struct Try {
    BytesView workspace;  // Empty for the live map.
    bool was_killed = false;
  };
  struct Entry {
    Timestamp version{};
    BytesView stored, as_in_file;    // Empty if the file added it, and that has only perhaps landed.
    BytesView exported;              // `as_in_file` before any edit landed. Empty if the file added it.
    std::vector<BytesView> perhaps;  // The edits that have perhaps landed since, the latest last.
    Timestamp sent_after{};   // No version up to this one has any of them, or else the last that landed.
    bool is_missing = false;  // An import added it, or may have, but the collection lacks it.
    std::vector<Try> tries;   // Of the imports that sent those in doubt.
    bool is_undone = false;   // One of those has landed, and been taken back on the map.
    BytesView original;       // `stored` before any edit landed.

    [[nodiscard]] Feature last_sent() const { return Feature(perhaps.empty() ? as_in_file : perhaps.back()); }
    // `stored` with the edit. What the format did to the feature is undone.
    [[nodiscard]] Bytes edited_to(BytesView in_file) const;
    // Whether a field or the geometry is as it was exported, although an edit of it has landed.
    [[nodiscard]] bool is_taken_back_by(BytesView in_file) const;
    // Whether one whose edit has landed has a third value.
    [[nodiscard]] bool is_edited_again_by(BytesView in_file) const;
  };
  struct Landing {
    BytesView row;            // As the file had it.
    BytesView before, after;  // As `stored`.
  };

  static Result<std::unique_ptr<ExportBase>> open(const std::string& path);
  ExportBase(Stream stream, std::string path) : stream_(std::move(stream)), path_(std::move(path)) {}
  [[nodiscard]] std::vector<std::string> awaited_workspaces() const;
  Status note_committed(const std::string& workspace);
  // For a collection that has been restored. It is known to have or to lack some of the file's additions, and
  // to have had the `arrived` edits.
  Status doubt_what_has_landed(std::map<FeatureId, bool> has_addition, const std::vector<Landing>& arrived);
  Status doubt_undone(const std::vector<Landing>& undone);
  void note_missing(FeatureId id) { entries_.at(id).is_missing = true; }  // After those three.
  // Any thread may call the constant ones.
  [[nodiscard]] const std::vector<std::vector<Landing>>& rounds() const {
    return rounds_;
  }  // Of each import.
  [[nodiscard]] bool has_undone() const { return !undone_.empty(); }
  void for_each_exported(FunctionRef<void(const Entry&)> visit) const;
  [[nodiscard]] const Entry* find(FeatureId id) const;
  [[nodiscard]] BytesView about(std::string_view member) const;  // As JSON.
  [[nodiscard]] Bytes some_rows(size_t most) const;              // Of those that were exported.
  [[nodiscard]] const Entry* newest() const;                     // Likewise. Null if there were none.
  [[nodiscard]] const std::vector<FeatureId>& added() const { return added_; }  // By the file.

  Status note_sent(BytesView rows, Timestamp after, std::string_view workspace);
  // The others that were noted as sent have not landed, and never will.
  Status note_end(BytesView landed, BytesView in_doubt, std::string_view workspace);

 private:
  Status read();
  void end_import(BytesView block);
  Status index_all();
  Status index(char kind, BytesView rows, Timestamp sent_after, BytesView workspace);
  void land(Feature in_file, Timestamp version, Timestamp sent_after);
  Status append(char kind, BytesView rows);

  Stream stream_;
  std::string path_;
  off_t size_ = 0;  // When it was opened.
  bool has_sent_ = false;
  Status written_ = Done{};  // Nothing may follow a part of a block.
  std::deque<Bytes> kept_;
  boost::unordered_flat_map<FeatureId, Entry, FeatureIdHash> entries_;
  std::map<off_t, BytesView> blocks_of_rows_;
  std::map<off_t, std::string> workspaces_;  // Of the blocks whose edits went into one.
  std::set<std::string> committed_;
  std::optional<std::map<FeatureId, bool>> has_addition_;  // After a restore.
  std::set<const char*> arrived_, undone_;                 // Where their rows begin.
  std::vector<std::vector<Landing>> rounds_;
  std::vector<FeatureId> added_;
  Bytes about_;
};

}  // namespace varde
