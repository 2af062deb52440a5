#include "bulk/file_edits.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "base/numbers.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"

namespace varde {
namespace {

constexpr size_t kVersionDigits = 16;
constexpr Timestamp kNotExported{1};  // In the base, of a feature that the file has added. It matches none.

// The base knows a feature that was added without an id by its content.
FeatureId stand_in_id(Feature feature) {
  const auto [home, tag] = hash128(feature.bytes());
  return {off_map_key(home), tag};
}

Result<std::optional<Timestamp>> version_in(simdjson::dom::element etag) {
  std::string_view text;
  if (etag.is_null() || (etag.get(text) == simdjson::SUCCESS && text.empty()))
    return std::optional<Timestamp>();
  if (text.starts_with('v')) {
    text.remove_prefix(1);
  } else if (text.starts_with('"') && text.ends_with('"')) {
    text = text.substr(1, text.size() - 2);
  }
  if (const auto version = parse_hex(text); version && text.size() == kVersionDigits)
    return std::optional(Timestamp{*version});
  return Error{Errc::invalid, "its etag is not one that an export wrote; --overwrite-all ignores it"};
}

std::string describe_clash(const EditOrigin& origin, bool exists, const std::vector<std::string>& contested) {
  if (!origin.version) return "the map has another feature with its id, which was not in the export";
  if (!origin.feature) {
    return exists ? "it has changed on the map since the export"
                  : "it has been deleted from the map since the export, or is new but has another's etag";
  }
  if (!exists) return "it has been deleted from the map since the export";
  if (contested.empty())
    return "the file lacks an edit that an earlier import stored, so it may be another copy of the export";
  return fmt::format("both the file and the map have changed {} since the export",
                     fmt::join(contested, ", "));
}

}  // namespace

void append_etag(Bytes& out, Timestamp version, EtagForm form) {
  std::array<char, kVersionDigits> digits{};
  fmt::format_to(digits.data(), FMT_COMPILE("{:016x}"), raw(version));
  out.append(form == EtagForm::http ? R"("etag":"\")" : R"("etag":"v)");
  out.append(digits.data(), digits.size()).append(form == EtagForm::http ? R"(\"")" : "\"");
}

Result<std::optional<Timestamp>> etag_in(BytesView geojson) {
  if (geojson.find(R"("etag")") == BytesView::npos) return std::optional<Timestamp>();
  return with_json_parser(geojson.size(), [&](auto& parser) -> Result<std::optional<Timestamp>> {
    simdjson::dom::element etag;
    if (TRY(parse_json(parser, geojson))["etag"].get(etag) != simdjson::SUCCESS)
      return std::optional<Timestamp>();
    return version_in(etag);
  });
}

Result<std::optional<FileEdit>> FileEdits::edit_of(uint64_t number, Feature in_file,
                                                   std::optional<Timestamp> etag) {
  const FeatureId id = id_named_by(in_file);
  if (const std::scoped_lock lock(mutex_); id != FeatureId{} && !seen_.insert(id).second) {
    return Error{Errc::unprocessable,
                 "another feature of the file has its id; if this one is a copy or a part of that, clear its "
                 "id and etag"};
  }
  if (!base_) return std::optional(FileEdit{Bytes(in_file.bytes()), {etag}});
  if (id == FeatureId{}) etag.reset();  // It was copied with the feature.
  Bytes named = with_own_names(in_file, base_->about("names"));
  const Bytes mine =
      with_id(Feature(named), id == FeatureId{} ? stand_in_id(in_file) : id, in_file.client_id());
  const ExportBase::Entry* entry = base_->find(Feature(mine).id());
  // With another version, the base is that of another export to the same name.
  if (entry == nullptr || etag.value_or(entry->version) != entry->version) {
    note_edit(number, Feature(mine), etag.value_or(kNotExported));
    return std::optional(FileEdit{std::move(named), {etag}});
  }
  if (!entry->perhaps && same_feature(Feature(mine), Feature(entry->as_in_file)))
    return std::optional<FileEdit>();
  note_edit(number, Feature(mine), entry->version);
  FileEdit edit{entry->edited_to(mine), {entry->version}};
  if (entry->perhaps.value_or(mine) == mine) edit.origin.feature = entry->stored;
  edit.origin.is_outdated = entry->as_in_file != entry->exported;
  edit.origin.takes_back = entry->is_taken_back_by(mine);
  return std::optional(std::move(edit));
}

bool FileEdits::was_added(Feature without_id) const {
  return base_ && base_->find(stand_in_id(without_id)) != nullptr;
}

void FileEdits::note_edit(uint64_t number, Feature in_file, Timestamp version) {
  const std::scoped_lock lock(mutex_);
  Bytes& row = edited_[number];
  append_row(row, in_file, version);
  unsent_ += row;
}

Status FileEdits::note_sending() {
  const std::scoped_lock lock(mutex_);
  return base_ ? base_->note_sent(std::exchange(unsent_, {})) : Done{};
}

void FileEdits::note_refused(uint64_t number) {
  const std::scoped_lock lock(mutex_);
  edited_.erase(number);
}

Status FileEdits::note_landed() {
  const std::scoped_lock lock(mutex_);
  Bytes rows;
  for (const auto& [number, row] : edited_) rows += row;
  return base_ ? base_->note_landed(rows) : Done{};
}

Status FileEdits::note_none_landed() {
  const std::scoped_lock lock(mutex_);
  return base_ ? base_->note_landed({}) : Done{};
}

Result<Bytes> merge_edit(BytesView mine, const EditOrigin& origin, const std::optional<Bytes>& theirs,
                         OnClash on_clash) {
  Merged merged{Bytes(mine), {""}};
  if (origin.feature && theirs) merged = merge_changes(origin.feature, merged.feature, theirs);
  if ((merged.contested.empty() && !origin.takes_back) || on_clash == OnClash::overwrite)
    return *std::move(merged.feature);
  return fail(Errc::conflict, "a clash: {}", describe_clash(origin, theirs.has_value(), merged.contested));
}

}  // namespace varde
