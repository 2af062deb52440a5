// What was edited in an exported file, and how that is laid over what colleagues have done since.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "bulk/copied_values.h"
#include "bulk/export_base.h"
#include "bulk/piece_edits.h"
#include "bulk/renumbering.h"
#include "bulk/untouched.h"
#include "map/rules/filler.h"

namespace varde {

// What an edit was made to. It is stored only over that.
struct EditOrigin {
  std::optional<Timestamp> version;  // Absent if there was no such feature.
  std::optional<Bytes> feature;      // Absent also if only the version is known.
  // It undoes an earlier import's edit. Another copy of the export, which never had that, looks the same.
  bool takes_back = false;
  bool is_outdated = false;    // An earlier import has replaced that version.
  std::vector<Bytes> perhaps;  // What earlier imports have perhaps made of it.
  Timestamp sent_after{};      // They began after this.
};

struct FileEdit {
  Bytes feature;
  EditOrigin origin;
  FeatureId new_id;  // Of one that is added without an id, unless the server is to make it.
};

// A feature's `etag` member, as JSON. In a table it starts with a letter, or it might be taken for a number.
// GeoJSON may be imported without its base, so there `etagOf` follows, with a hash of the id that it is for.
enum class EtagForm : uint8_t { http, table };
void append_etag(Bytes& out, Feature feature, Timestamp version, EtagForm form);
Result<std::optional<Timestamp>> etag_in(BytesView geojson);  // In either form.

// In the base, of a feature that was added without an id. It has the tag of the feature's id on the map.
inline FeatureId stand_in_id(uint64_t tag) { return {off_map_key(tag), tag}; }
inline bool is_stand_in(Feature added) { return added.client_id().empty() && added.id().home >= kOffMap; }
// Zero if it does not tell, since it is 0.4.0's or was made for a cluster that takes no ids.
FeatureId id_on_map(Feature stand_in);

enum class Landed : uint8_t { no, perhaps, yes };

// One thread shows it the whole file, since what a record means depends on the others. Then any may call it.
class FileEdits {
 public:
  struct Options {
    bool all_are_new = false;  // No feature without an id is suspected of being one that was added before.
    bool is_table = false;
    bool wins_clashes = false;
    bool is_plain_text = false;  // Such as CSV, whose cells have no types of their own.
  };

  // Without a base, every feature counts as edited.
  // `gone` is all that the last import stored, if that is one addition which the map now lacks.
  FileEdits(std::unique_ptr<ExportBase> base, Options options, std::optional<ExportBase::Landing> gone)
      : base_(std::move(base)), options_(options), gone_(gone) {
    if (base_ && options_.is_table) copied_.emplace(*base_);
  }

  void survey(uint64_t number, Feature in_file, BytesView text);
  // `began` is the same in every run of this import and in no other.
  Status end_survey(Timestamp began, bool keeps_junctions);
  // After that: what earlier imports have added, if the file's lack of it would make some edit a clash. If
  // the map still has any of it, the file may be another copy of the export.
  [[nodiscard]] std::vector<Feature> telling_absences() const;
  void suspect_a_copy() { may_be_a_copy_ = true; }
  [[nodiscard]] const ExportBase* base() const { return base_.get(); }

  [[nodiscard]] const SplitFinder& splits() const { return splits_; }
  [[nodiscard]] bool has_base() const { return base_ != nullptr; }
  [[nodiscard]] PropertyKeys dropped_columns() const;
  [[nodiscard]] PropertyKeys columns_retyped_by_gdal() const;  // Perhaps. That counts as no edit.
  // Of the record with that number. Nothing if it is as it was exported, or last imported. Fails if it is in
  // doubt which feature it stands for.
  Result<std::optional<FileEdit>> edit_of(uint64_t number, Feature in_file, BytesView text);
  [[nodiscard]] bool was_added(uint64_t number) const;  // Without an id, by an earlier import.
  // The records for which edit_of() has given nothing, and those of them that are not as exported.
  [[nodiscard]] uint64_t unedited() const { return unedited_; }
  [[nodiscard]] uint64_t imported_before() const { return imported_before_; }
  // Whether the file has nothing to store but that `gone` addition, which stays away.
  [[nodiscard]] bool lacks_last_addition() const { return lacks_last_addition_; }

  // These keep the base up to date for the next import.
  Status note_sending(Timestamp after,
                      std::string_view workspace);  // Before any edit that edit_of() has given is sent.
  void note_outcome(uint64_t number, Landed landed);
  // No edit has landed more surely than `at_most`. If the import is not `finished`, its new features stay in
  // doubt, so that the next run gives them the same ids. A finished one may have loaded a `workspace`.
  Status note_end(Landed at_most, bool finished, std::string_view workspace = {});

 private:
  using Row = std::pair<Bytes, SavedAs>;
  struct Sent {
    Bytes row;
    bool has_id = false;
    Landed landed = Landed::no;
  };

  Result<std::optional<FileEdit>> addition_of(uint64_t number, SavedAs form);
  [[nodiscard]] Status check_not_missing(FeatureId id) const;
  [[nodiscard]] Status check_meant(Feature mine, Feature given, SavedAs form) const;
  [[nodiscard]] Status check_not_quoted(Feature mine, BytesView given_properties, SavedAs form) const;
  [[nodiscard]] Status check_not_undone(FeatureId id) const;
  [[nodiscard]] Bytes as_meant(Feature in_file) const;
  [[nodiscard]] Bytes as_edited(const Row& row) const;
  [[nodiscard]] Bytes with_untouched(Feature saved, Feature given, SavedAs form) const;
  [[nodiscard]] bool has_more_than_undone() const;
  void name_additions(Timestamp began);
  Status settle_gone_addition();
  void note_edit(uint64_t number, Feature in_file, Timestamp version);

  std::unique_ptr<ExportBase> base_;
  Options options_;
  std::optional<ExportBase::Landing> gone_;
  bool lacks_last_addition_ = false;
  boost::unordered_flat_map<FeatureId, uint32_t, FeatureIdHash> uses_of_ids_;
  PropertyKeys columns_, given_columns_;
  bool has_etags_ = false, is_saved_by_gdal_ = false;
  Renumbering renumbering_;  // Until a row has an etag.
  MixedFields mixed_fields_;
  std::optional<CopiedValues> copied_;
  SplitFinder splits_;
  PropertyKeys worded_;  // See add_worded_keys(). After the survey, those that were so in the export too.
  std::vector<Row> edited_again_;   // Rows of the features that an import has stored.
  std::vector<Row> beside_undone_;  // The other rows, if some edits may have been undone.
  bool has_other_edits_ = false;    // Among those.
  bool may_be_a_copy_ = false;      // Of the export, other than the one that was imported before.
  bool has_geometry_ = false, was_given_geometry_ = false;
  std::map<uint64_t, Bytes> without_ids_;    // By number. After the survey, each has an id for the base.
  std::vector<FeatureId> absent_additions_;  // Of those that earlier imports have sent without an id.
  std::atomic<uint64_t> unedited_ = 0, imported_before_ = 0;

  std::mutex mutex_;                 // Guards the rest.
  std::map<uint64_t, Sent> edited_;  // By number.
  Bytes unsent_;                     // Rows.
};

enum class OnClash : uint8_t { refuse, overwrite };
// What to store over `theirs`, which is not the edit's origin. A clash is Errc::conflict.
Result<Bytes> merge_edit(BytesView mine, const EditOrigin& origin, const std::optional<Bytes>& theirs,
                         OnClash on_clash, const rules::Filler& filler);

}  // namespace varde
