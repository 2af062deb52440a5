#include "bulk/file_edits.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "base/numbers.h"
#include "bulk/content_ids.h"
#include "bulk/loader.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"

namespace varde {
namespace {

constexpr size_t kVersionDigits = 16;
constexpr Timestamp kNotExported{1};  // In the base, of a feature that the file has added. It matches none.

void add_keys(PropertyKeys& keys, Feature feature) {
  json::Members members(feature.properties());
  while (const std::optional<json::Member> member = members.next()) {
    if (!keys.contains(member->key)) keys.emplace(member->key);
  }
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

uint32_t hash_of_id(Feature feature) { return static_cast<uint32_t>(hash64(name_of(feature))); }

// All the features of a commit have one version, so an etag vouches for no other id than it came with.
Status check_etag_is_own(Feature in_file, BytesView geojson) {
  if (id_named_by(in_file) == FeatureId{} || geojson.find(R"("etagOf")") == BytesView::npos) return Done{};
  return with_json_parser(geojson.size(), [&](auto& parser) -> Status {
    std::string_view hash;
    if (TRY(parse_json(parser, geojson))["etagOf"].get(hash) != simdjson::SUCCESS ||
        parse_number<uint32_t>(hash, 16) == hash_of_id(in_file))
      return Done{};
    return Error{Errc::unprocessable,
                 "its etag was exported with another id. If it is a copy or a new part, clear its etag. "
                 "Otherwise put its id back"};
  });
}

std::string describe_clash(const EditOrigin& origin, bool exists, const std::vector<std::string>& contested) {
  if (!origin.version) return "the map has another feature with its id, which was not in the export";
  if (!origin.feature) {
    return exists ? "it has changed on the map since the export"
                  : "it has been deleted from the map since the export, or is new but has another's etag";
  }
  if (!exists) return "it has been deleted from the map since the export";
  if (contested.empty() && !origin.takes_back)
    return "an earlier import may have stored an edit of it, which the file or the map no longer has";
  if (contested.empty())
    return "the file lacks an edit that an earlier import stored, so it may be another copy of the export";
  return fmt::format("both the file and the map have changed {} since the export",
                     fmt::join(contested, ", "));
}

}  // namespace

FeatureId id_on_map(Feature stand_in) {
  const uint64_t tag = stand_in.id().tag;
  return tag > UINT32_MAX && stand_in.id() == stand_in_id(tag) ? id_with_tag(stand_in, tag) : FeatureId{};
}

void append_etag(Bytes& out, Feature feature, Timestamp version, EtagForm form) {
  std::array<char, kVersionDigits> digits{};
  fmt::format_to(digits.data(), FMT_COMPILE("{:016x}"), raw(version));
  out.append(form == EtagForm::http ? R"("etag":"\")" : R"("etag":"v)");
  out.append(digits.data(), digits.size()).append(form == EtagForm::http ? R"(\"")" : "\"");
  if (form == EtagForm::http)
    fmt::format_to(std::back_inserter(out), FMT_COMPILE(R"(,"etagOf":"{:08x}")"), hash_of_id(feature));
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

void FileEdits::survey(uint64_t number, Feature in_file, BytesView text) {
  const FeatureId id = id_named_by(in_file);
  if (id != FeatureId{}) ++uses_of_ids_[id];
  if (!base_) return;
  Bytes named = as_meant(in_file);
  add_keys(columns_, Feature(named));
  if (!options_.is_table) add_worded_keys(worded_, Feature(named));
  is_saved_by_gdal_ |= !options_.is_table && form_of_geojson(text) == SavedAs::geojson_of_gdal;
  has_geometry_ |= in_file.has_geometry();
  const ExportBase::Entry* entry = id == FeatureId{} ? nullptr : base_->find(id);
  const bool is_known = entry != nullptr && !entry->stored.empty();
  splits_.survey(number, is_known ? std::optional(Feature(entry->as_in_file)) : std::nullopt, Feature(named));
  if (id == FeatureId{}) {
    without_ids_.emplace(number, std::move(named));
    return;
  }
  const auto row = [&] {
    return Row(with_id(Feature(named), id, in_file.client_id()),
               options_.is_table ? SavedAs::table : form_of_geojson(text));
  };
  if (is_known) {
    add_keys(given_columns_, Feature(entry->as_in_file));
    was_given_geometry_ |= Feature(entry->as_in_file).has_geometry();
    if (entry->as_in_file != entry->exported) edited_again_.push_back(row());
  }
  if ((gone_ || (options_.wins_clashes && base_->has_undone())) && (entry == nullptr || !entry->is_undone))
    beside_undone_.push_back(row());
  if (has_etags_) return;
  const auto etag = etag_in(text);
  has_etags_ = etag && *etag;
  renumbering_.survey(Feature(with_own_names(in_file, base_->about("names"))), base_->find(id));
}

Status FileEdits::end_survey(Timestamp began, bool keeps_junctions) {
  if (!base_) return Done{};
  if (was_given_geometry_ && !has_geometry_) {
    return Error{Errc::unprocessable,
                 "the export has lost its geometry, in every feature. Put that back, or export again and "
                 "repeat the edits. To clear them all, pass --overwrite-all"};
  }
  if (!has_etags_ && renumbering_.is_likely(*base_)) {
    return Error{Errc::unprocessable,
                 "the export has lost its etags, and a geometry or a row of values has passed from one id to "
                 "another, so its rows may "
                 "have been numbered anew. Put the ids and etags back, or export again and repeat the edits"};
  }
  if (!options_.is_table) {
    PropertyKeys worded_before, both;
    base_->for_each_exported([&](const ExportBase::Entry& entry) {
      mixed_fields_.add(Feature(entry.as_in_file));
      if (entry.exported != entry.as_in_file) mixed_fields_.add(Feature(entry.exported));
      add_worded_keys(worded_before, Feature(entry.exported));
    });
    for (const FeatureId id : base_->added()) mixed_fields_.add(base_->find(id)->last_sent());
    std::ranges::set_intersection(worded_, worded_before, std::inserter(both, both.end()));
    worded_ = std::move(both);
  }
  name_additions(began);
  splits_.end_survey(keeps_junctions);
  may_be_a_copy_ = std::ranges::any_of(edited_again_, [&](const Row& row) {
    return base_->find(Feature(row.first).id())->is_taken_back_by(as_edited(row));
  });
  has_other_edits_ = (gone_ || (options_.wins_clashes && base_->has_undone())) && has_more_than_undone();
  return settle_gone_addition();
}

// Deleting one feature is everyday work, so only an import that does nothing else can be meant as a repeat.
Status FileEdits::settle_gone_addition() {
  if (!gone_ || has_other_edits_) return Done{};
  const FeatureId id = Feature(gone_->row).id();
  if (!uses_of_ids_.contains(id) &&
      (!is_stand_in(Feature(gone_->row)) || std::ranges::count(absent_additions_, id) > 0))
    return Done{};
  lacks_last_addition_ = !options_.wins_clashes;
  if (lacks_last_addition_) return Done{};
  std::erase_if(edited_again_, [&](const Row& row) { return Feature(row.first).id() == id; });
  return base_->doubt_undone({*gone_});
}

// Each feature that was added without an id accounts for one record with its content.
void FileEdits::name_additions(Timestamp began) {
  const auto place_of = [](Feature feature) {
    return feature.has_geometry() ? feature.birthplace() : kOffMap;
  };
  std::multimap<Key, Feature> added;
  for (const FeatureId id : base_->added()) {
    const ExportBase::Entry& entry = *base_->find(id);
    const Feature sent = entry.last_sent();
    if (sent.client_id().empty() && entry.version == kNotExported) added.emplace(place_of(sent), sent);
  }
  ContentIds content_ids;
  uint64_t count = 0;
  for (auto& [number, feature] : without_ids_) {
    const auto [first, end] = added.equal_range(place_of(Feature(feature)));
    const auto found = std::find_if(first, end, [&, saved = Feature(feature)](const auto& sent) {
      const SavedAs form = options_.is_table ? SavedAs::table : SavedAs::geojson;
      return same_feature(Feature(with_untouched(saved, sent.second, form)), sent.second);
    });
    if (found != end) {
      feature = found->second.bytes();
      added.erase(found);
      continue;
    }
    uint64_t tag = 0;
    do {
      tag = options_.all_are_new ? hash64(feature, raw(began) + ++count)
                                 : content_ids.next(Feature(feature)).tag;
    } while (base_->find(stand_in_id(tag)) != nullptr);
    feature = with_id(Feature(feature), stand_in_id(tag), {});
  }
  for (const auto& [place, sent] : added) absent_additions_.push_back(sent.id());
}

Bytes FileEdits::with_untouched(Feature saved, Feature given, SavedAs form) const {
  return with_untouched_as_given(saved, given, {columns_, worded_, mixed_fields_}, form);
}

Bytes FileEdits::as_meant(Feature in_file) const {
  Bytes named = with_own_names(in_file, base_->about("names"));
  if (!copied_) return named;
  const FeatureId id = id_named_by(in_file);
  return copied_->as_meant(Feature(named), id == FeatureId{} ? nullptr : base_->find(id));
}

Bytes FileEdits::as_edited(const Row& row) const {
  const Feature saved(row.first);
  return with_untouched(saved, Feature(base_->find(saved.id())->as_in_file), row.second);
}

bool FileEdits::has_more_than_undone() const {
  const auto is_edited = [&](const Row& row) {
    const ExportBase::Entry* entry = base_->find(Feature(row.first).id());
    return entry == nullptr || entry->stored.empty() ||
           !same_feature(Feature(as_edited(row)), Feature(entry->as_in_file));
  };
  const auto is_new = [&](const auto& row) {
    const ExportBase::Entry* entry = base_->find(Feature(row.second).id());
    return entry == nullptr || (entry->stored.empty() && !entry->is_undone);
  };
  return std::ranges::any_of(beside_undone_, is_edited) || std::ranges::any_of(without_ids_, is_new);
}

// An import that has stored a second edit of some feature has settled which copy counts. So a row that was
// removed before that is held against the file no longer.
std::vector<Feature> FileEdits::telling_absences() const {
  const auto is_edited_again = [&](const Row& row) {
    return base_->find(Feature(row.first).id())->is_edited_again_by(as_edited(row));
  };
  if (may_be_a_copy_ || std::ranges::none_of(edited_again_, is_edited_again)) return {};
  const std::set<FeatureId> without_id(absent_additions_.begin(), absent_additions_.end());
  std::set<FeatureId> stored;
  std::vector<Feature> absent;
  for (const std::vector<ExportBase::Landing>& round : base_->rounds()) {
    if (std::ranges::any_of(round, [&](const auto& edit) { return stored.contains(Feature(edit.row).id()); }))
      absent.clear();
    for (const ExportBase::Landing& edit : round) {
      const Feature row(edit.row);
      stored.insert(row.id());
      if (!edit.before.empty()) continue;
      if (row.client_id().empty() ? without_id.contains(row.id()) : !uses_of_ids_.contains(row.id()))
        absent.push_back(row);
    }
  }
  return absent;
}

PropertyKeys FileEdits::dropped_columns() const {
  PropertyKeys dropped;
  std::ranges::set_difference(given_columns_, columns_, std::inserter(dropped, dropped.end()));
  return dropped;
}

PropertyKeys FileEdits::columns_retyped_by_gdal() const {
  PropertyKeys mixed;
  for (const Bytes& key : columns_) {
    if (is_saved_by_gdal_ && mixed_fields_.has(key)) mixed.insert(key);
  }
  return mixed;
}

Result<std::optional<FileEdit>> FileEdits::edit_of(uint64_t number, Feature in_file, BytesView text) {
  const std::optional<Timestamp> etag = TRY(etag_in(text));
  const FeatureId id = id_named_by(in_file);
  if (const auto uses = uses_of_ids_.find(id); uses != uses_of_ids_.end() && uses->second > 1) {
    return Error{
        Errc::unprocessable,
        "another feature of the file has its id; clear the id and etag of the one that is a copy or a "
        "new part"};
  }
  if (!base_) {
    if (etag) TRY(check_etag_is_own(in_file, text));
    return std::optional(FileEdit{Bytes(in_file.bytes()), {etag}});
  }
  const SavedAs form = options_.is_table ? SavedAs::table : form_of_geojson(text);
  if (id == FeatureId{}) return addition_of(number, form);
  Bytes named = as_meant(in_file);
  Bytes mine = with_id(Feature(named), id, in_file.client_id());
  const ExportBase::Entry* entry = base_->find(id);
  if (etag && (entry == nullptr || *etag != entry->version)) {
    return Error{
        Errc::unprocessable,
        "a clash: the .varde file has no feature with this id and etag. If it is new, clear its etag. "
        "Otherwise the .varde file is that of another export"};
  }
  if (!etag && entry != nullptr && !entry->exported.empty() && has_etags_ &&
      !same_feature(Feature(as_edited({mine, form})), Feature(entry->as_in_file))) {
    return Error{Errc::unprocessable,
                 "a clash: it has the id of an exported feature, but not its etag. If it is new, give it "
                 "another id. Otherwise put its etag back"};
  }
  if (entry == nullptr || entry->stored.empty()) {
    TRY(check_not_missing(id));
    TRY(check_not_quoted(Feature(mine), "{}", form));
    note_edit(number, Feature(mine), kNotExported);
    FileEdit edit{std::move(named)};
    if (entry != nullptr) edit.origin.perhaps = {entry->perhaps.begin(), entry->perhaps.end()};
    return std::optional(std::move(edit));
  }
  mine = as_edited({std::move(mine), form});
  const bool is_outdated = entry->as_in_file != entry->exported;
  if (entry->perhaps.empty() && same_feature(Feature(mine), Feature(entry->as_in_file))) {
    ++unedited_;
    if (is_outdated) ++imported_before_;
    return std::optional<FileEdit>();
  }
  if (entry->is_undone && !same_feature(Feature(mine), Feature(entry->as_in_file))) TRY(check_not_undone(id));
  TRY(check_meant(Feature(mine), Feature(entry->as_in_file), form));
  note_edit(number, Feature(mine), entry->version);
  const bool takes_back =
      entry->is_taken_back_by(mine) || (may_be_a_copy_ && entry->is_edited_again_by(mine));
  FileEdit edit{entry->edited_to(mine), {entry->version, Bytes(entry->stored), takes_back, is_outdated}};
  edit.origin.sent_after = entry->sent_after;
  for (const BytesView sent : entry->perhaps) edit.origin.perhaps.push_back(entry->edited_to(sent));
  return std::optional(std::move(edit));
}

Status FileEdits::check_meant(Feature mine, Feature given, SavedAs form) const {
  // The converter has checked the columns whose types the base has.
  if (options_.is_table) {
    if (const BytesView key = first_retyped(mine, given, base_->about("columns"), base_->about("spelt"));
        !key.empty())
      return fail(Errc::unprocessable,
                  "{} has changed type since the export or the last import; give the column its type and "
                  "place back. A .csvt file must name a type for every column",
                  key);
  }
  if (options_.wins_clashes) return Done{};
  if (const BytesView key = options_.is_plain_text ? first_taken_for_number(mine, given) : ""; !key.empty()) {
    return fail(Errc::unprocessable,
                "{} has lost digits, as when a spreadsheet takes it for a number. Put them back, or drop the "
                "column. If you meant that, pass --overwrite",
                key);
  }
  if (form != SavedAs::geojson_of_gdal) return Done{};
  if (const BytesView key = first_taken_for_time(mine, given, worded_); !key.empty()) {
    return fail(
        Errc::unprocessable,
        "{} has become a date or a time, as when GDAL takes it for one. Put the value back, or drop the "
        "column. If you meant that, pass --overwrite",
        key);
  }
  if (const BytesView key = mixed_fields_.first_cut(mine, given); !key.empty()) {
    return fail(Errc::unprocessable,
                "{} has lost the end of its text, as when GDAL saves a field that has several types. Put the "
                "value back in a text editor, or drop the column. If you meant that, pass --overwrite",
                key);
  }
  if (const BytesView key = mixed_fields_.first_cleared(mine, given); !key.empty()) {
    return fail(Errc::unprocessable,
                "{} has been cleared, as QGIS does in a merge where a field has several types. Put the value "
                "back. If you meant that, pass --overwrite",
                key);
  }
  return check_not_quoted(mine, given.properties(), form);
}

Status FileEdits::check_not_quoted(Feature mine, BytesView given_properties, SavedAs form) const {
  if (options_.wins_clashes || form != SavedAs::geojson_of_gdal) return Done{};
  const BytesView key = mixed_fields_.first_quoted(mine, given_properties);
  if (key.empty()) return Done{};
  return fail(
      Errc::unprocessable,
      "{} has text in quotes, which QGIS adds where a field has several types, lists or objects. Take them "
      "off in a text editor, or edit an export to GeoPackage. If you meant them, pass --overwrite",
      key);
}

Result<std::optional<FileEdit>> FileEdits::addition_of(uint64_t number, SavedAs form) {
  const auto found = without_ids_.find(number);
  if (found == without_ids_.end()) return Error{Errc::unprocessable, "it has changed during the import"};
  if (was_added(number)) {
    ++unedited_;
    ++imported_before_;
    return std::optional<FileEdit>();
  }
  const Feature mine(found->second);
  if (!absent_additions_.empty() && !options_.all_are_new && base_->find(mine.id()) == nullptr) {
    return Error{
        Errc::unprocessable,
        "it has no id, and may be an edit of a feature that an earlier import added. To edit that, export "
        "again. If this one is new, pass --allow-duplicates"};
  }
  TRY(check_not_missing(mine.id()));
  TRY(check_not_quoted(mine, "{}", form));
  note_edit(number, mine, kNotExported);
  return std::optional(FileEdit{with_id(mine, {}, {}), {}, id_on_map(mine)});
}

// Whoever passes --overwrite for a new edit may not mean an old one, which a colleague has since taken back.
Status FileEdits::check_not_undone(FeatureId id) const {
  const ExportBase::Entry* entry = base_->find(id);
  if (entry == nullptr || !entry->is_undone || !has_other_edits_ || !options_.wins_clashes) return Done{};
  return Error{
      Errc::unprocessable,
      "a clash: an earlier import stored this edit, and it has since been taken back on the map. Take "
      "it back in the file too. Or repeat --overwrite when the file's other edits have been stored, "
      "which takes an import without --atomic"};
}

Status FileEdits::check_not_missing(FeatureId id) const {
  TRY(check_not_undone(id));
  const ExportBase::Entry* entry = base_->find(id);
  if (entry == nullptr || !entry->is_missing || options_.wins_clashes) return Done{};
  return Error{Errc::unprocessable,
               "a clash: an earlier import added it, or was about to, but the map lacks it. It may have been "
               "deleted or undone, or a restored backup be "
               "older. --overwrite adds it again"};
}

bool FileEdits::was_added(uint64_t number) const {
  const auto found = without_ids_.find(number);
  if (found == without_ids_.end()) return false;
  const ExportBase::Entry* entry = base_->find(Feature(found->second).id());
  return entry != nullptr && !entry->stored.empty();
}

void FileEdits::note_edit(uint64_t number, Feature in_file, Timestamp version) {
  const std::scoped_lock lock(mutex_);
  Sent& sent = edited_[number] = {.has_id = !without_ids_.contains(number)};
  append_row(sent.row, in_file, version);
  unsent_ += sent.row;
}

Status FileEdits::note_sending(Timestamp after, std::string_view workspace) {
  const std::scoped_lock lock(mutex_);
  return base_ ? base_->note_sent(std::exchange(unsent_, {}), after, workspace) : Done{};
}

void FileEdits::note_outcome(uint64_t number, Landed landed) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = edited_.find(number); found != edited_.end()) found->second.landed = landed;
}

Status FileEdits::note_end(Landed at_most, bool finished, std::string_view workspace) {
  const std::scoped_lock lock(mutex_);
  Bytes landed, in_doubt;
  for (const auto& [number, sent] : edited_) {
    const Landed known =
        std::min({sent.landed, at_most, finished || sent.has_id ? Landed::yes : Landed::perhaps});
    if (known != Landed::no) (known == Landed::yes ? landed : in_doubt) += sent.row;
  }
  return base_ ? base_->note_end(landed, in_doubt, finished ? workspace : "") : Done{};
}

Result<Bytes> merge_edit(BytesView mine, const EditOrigin& origin, const std::optional<Bytes>& theirs,
                         OnClash on_clash, const rules::Filler& filler) {
  const std::optional<Bytes> edited(mine);
  Merged merged{edited, {""}};
  bool is_in_doubt = origin.takes_back || !origin.feature;
  if (theirs && (origin.feature || !origin.perhaps.empty())) {
    merged = filler.merge(origin.feature, edited, theirs);
    // The result must be the same whether an earlier edit has landed or not.
    for (const Bytes& earlier : origin.perhaps) {
      const Bytes if_landed = *filler.merge(earlier, edited, theirs).feature;
      is_in_doubt |= !filler.differ_only_in_generated(Feature(if_landed), Feature(*merged.feature));
      merged.feature = filler.merge(earlier, edited, merged.feature).feature;
    }
  }
  if ((merged.contested.empty() && !is_in_doubt) || on_clash == OnClash::overwrite)
    return *std::move(merged.feature);
  return fail(Errc::conflict, "a clash: {}", describe_clash(origin, theirs.has_value(), merged.contested));
}

}  // namespace varde
