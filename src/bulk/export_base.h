// The file beside an export that says what was exported, so that edits can be told from what they were made
// to, however old the export is and whatever the cluster has kept.
//
// It is a heading and then blocks (blocks.h), whose first byte says what follows:
//
//   s  Rows (see append_row) as they were stored, with their versions.
//   f  Rows as the export's format gives them back, only where that differs.
//   a  A JSON object, and then the end: `cluster`, `collection`, `crs`, `snapshot`, `bbox`, `filter` and
//      `workspace` say what was exported. `names` gives the properties that the format calls something else.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "bulk/stream.h"
#include "feature/feature.h"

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
  Status write_rows(char kind, BytesView rows);

  Stream stream_;
  Bytes as_in_file_;  // Not yet written.
};

// All of it, in memory. Any thread may read it.
class ExportBase {
 public:
  struct Entry {
    Timestamp version{};
    BytesView stored, as_in_file;
  };

  static Result<std::unique_ptr<const ExportBase>> read(const std::string& path);
  [[nodiscard]] const Entry* find(FeatureId id) const;
  [[nodiscard]] BytesView about(std::string_view member) const;  // As JSON.

 private:
  Status index(char kind, BytesView rows);

  std::deque<Bytes> blocks_;
  boost::unordered_flat_map<FeatureId, Entry, FeatureIdHash> entries_;
  Bytes about_;
};

}  // namespace varde
