// What was edited in an exported file, and how that is laid over what colleagues have done since.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <mutex>

#include "bulk/export_base.h"

namespace varde {

// What an edit was made to. It is stored only over that.
struct EditOrigin {
  std::optional<Timestamp> version;  // Absent if there was no such feature.
  std::optional<Bytes> feature;      // Absent also if only the version is known.
  // It undoes an earlier import's edit. Another copy of the export, which never had that, looks the same.
  bool takes_back = false;
  bool is_outdated = false;  // An earlier import has replaced that version.
};

struct FileEdit {
  Bytes feature;
  EditOrigin origin;
};

// A feature's `etag` member, as JSON. In a table it starts with a letter, or it might be taken for a number.
enum class EtagForm : uint8_t { http, table };
void append_etag(Bytes& out, Timestamp version, EtagForm form);
Result<std::optional<Timestamp>> etag_in(BytesView geojson);  // In either form.

// Any thread may call it.
class FileEdits {
 public:
  // Without a base, every feature counts as edited.
  explicit FileEdits(std::unique_ptr<ExportBase> base) : base_(std::move(base)) {}

  [[nodiscard]] bool has_base() const { return base_ != nullptr; }
  // Of the record with that number. Nothing if it is as it was exported, or last imported. Fails if its id
  // has come before.
  Result<std::optional<FileEdit>> edit_of(uint64_t number, Feature in_file, std::optional<Timestamp> etag);
  [[nodiscard]] bool was_added(Feature without_id) const;  // By an earlier import.

  // These keep the base up to date for the next import.
  Status note_sending();  // Before any edit that edit_of() has given is sent.
  void note_refused(uint64_t number);
  Status note_landed();  // All the others.
  Status note_none_landed();

 private:
  void note_edit(uint64_t number, Feature in_file, Timestamp version);

  std::unique_ptr<ExportBase> base_;
  std::mutex mutex_;
  boost::unordered_flat_set<FeatureId, FeatureIdHash> seen_;
  std::map<uint64_t, Bytes> edited_;  // A row for each, by its number.
  Bytes unsent_;                      // Rows.
};

enum class OnClash : uint8_t { refuse, overwrite };
// What to store over `theirs`, which is not the edit's origin. A clash is Errc::conflict.
Result<Bytes> merge_edit(BytesView mine, const EditOrigin& origin, const std::optional<Bytes>& theirs,
                         OnClash on_clash);

}  // namespace varde
