#include "bulk/file_edits.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/numbers.h"
#include "feature/geojson.h"
#include "feature/json.h"
#include "feature/merge.h"

namespace varde {
namespace {

constexpr size_t kVersionDigits = 16;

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

Result<std::optional<FileEdit>> FileEdits::edit_of(Feature in_file, std::optional<Timestamp> etag) {
  const FeatureId id = id_named_by(in_file);
  if (const std::scoped_lock lock(mutex_); !seen_.insert(id).second) {
    return Error{Errc::unprocessable,
                 "another feature of the file has its id; if this one is a copy or a part of that, clear its "
                 "id and etag"};
  }
  if (!base_) return std::optional(FileEdit{Bytes(in_file.bytes()), {etag}});
  Bytes mine = with_own_names(in_file, base_->about("names"));
  const ExportBase::Entry* entry = base_->find(id);
  // With another version, the base is that of another export to the same name.
  if (entry == nullptr || etag.value_or(entry->version) != entry->version)
    return std::optional(FileEdit{std::move(mine), {etag}});
  if (same_feature(Feature(mine), Feature(entry->as_in_file))) return std::optional<FileEdit>();
  // What the format did to the feature is undone, as if that were a colleague's change.
  const std::optional<Bytes> stored(entry->stored);
  mine = with_id(Feature(mine), id, Feature(*stored).client_id());
  return std::optional(
      FileEdit{*merge_changes(Bytes(entry->as_in_file), mine, stored).feature, {entry->version, stored}});
}

Result<Bytes> merge_edit(BytesView mine, const EditOrigin& origin, const std::optional<Bytes>& theirs,
                         OnClash on_clash) {
  Merged merged{Bytes(mine), {""}};
  if (origin.feature && theirs) merged = merge_changes(origin.feature, merged.feature, theirs);
  if (merged.contested.empty() || on_clash == OnClash::overwrite) return *std::move(merged.feature);
  return fail(Errc::conflict, "a clash: {}", describe_clash(origin, theirs.has_value(), merged.contested));
}

}  // namespace varde
