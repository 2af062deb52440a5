#include "bulk/export_base.h"

#include "bulk/blocks.h"
#include "feature/json.h"
#include "feature/patch.h"

namespace varde {
namespace {

constexpr std::string_view kHeading = "Varde export base, format 1\n";
constexpr char kStored = 's', kAsInFile = 'f', kAbout = 'a';
constexpr size_t kBlockBytes = 1 << 20;

bool starts_with_row(BytesView rows) {
  if (rows.size() < kRowHeaderBytes) return false;
  const size_t size = load_fixed<uint32_t>(rows.data());
  return size > sizeof(FeatureId) + sizeof(GridBox) && size <= rows.size() - kRowHeaderBytes;
}

}  // namespace

std::string base_path_of(std::string export_path) {
  while (export_path.ends_with('/')) export_path.pop_back();
  return export_path + ".varde";
}

FeatureId id_named_by(Feature feature) {
  return feature.client_id().empty() ? feature.id() : id_for_name(name_of_client_id(feature.client_id()));
}

Bytes with_own_names(Feature feature, BytesView names) {
  if (names == "{}") return Bytes(feature.bytes());
  json::ObjectWriter properties;
  for (const json::Member& member : json::members(feature.properties())) {
    const BytesView own = json::find(names, member.key);
    const bool is_free =
        !own.empty() && (json::find(feature.properties(), own).empty() || !json::find(names, own).empty());
    properties.add({is_free ? own : member.key, member.value});
  }
  return with_properties(feature, properties.finish());
}

Result<ExportBaseWriter> ExportBaseWriter::create(const std::string& path) {
  Stream stream = TRY(open_stream(path, "w"));
  TRY(write_stream(stream, kHeading));
  return ExportBaseWriter(std::move(stream));
}

Status ExportBaseWriter::add_stored(BytesView rows) { return write_rows(kStored, rows); }

Status ExportBaseWriter::add_as_in_file(Feature feature) {
  append_row(as_in_file_, feature, {});
  if (as_in_file_.size() < kBlockBytes) return Done{};
  return write_rows(kAsInFile, std::exchange(as_in_file_, {}));
}

Status ExportBaseWriter::finish(BytesView about) {
  TRY(write_rows(kAsInFile, as_in_file_));
  return write_block(stream_, Bytes(1, kAbout).append(about));
}

Status ExportBaseWriter::write_rows(char kind, BytesView rows) {
  for (BytesView rest = rows; !rest.empty(); rows = rest) {
    while (!rest.empty() && rows.size() - rest.size() < kBlockBytes) take_row(rest);
    TRY(write_block(stream_, Bytes(1, kind).append(rows.substr(0, rows.size() - rest.size()))));
  }
  return Done{};
}

Result<std::unique_ptr<const ExportBase>> ExportBase::read(const std::string& path) {
  const Stream stream = TRY(open_stream(path, "r"));
  const Error foreign = fail(Errc::invalid, "{} was not written by this version of varde export", path);
  Bytes heading(kHeading.size(), '\0');
  if (std::fread(heading.data(), heading.size(), 1, stream.get()) != 1 || heading != kHeading) return foreign;
  auto base = std::make_unique<ExportBase>();
  while (base->about_.empty()) {
    const BytesView block = base->blocks_.emplace_back(TRY(read_block(stream, path)));
    if (block.starts_with(kAbout)) {
      const Result<Bytes> checked = make_feature({}, block.substr(1));
      if (!checked) return foreign;
      base->about_ = Feature(*checked).properties();
    } else if (block.empty() || !base->index(block.front(), block.substr(1))) {
      return foreign;
    }
  }
  return std::unique_ptr<const ExportBase>(std::move(base));
}

Status ExportBase::index(char kind, BytesView rows) {
  if (kind != kStored && kind != kAsInFile) return Error{Errc::invalid};
  while (!rows.empty()) {
    if (!starts_with_row(rows)) return Error{Errc::invalid};
    const auto [feature, version] = take_row(rows);
    TRY(Feature::validate(feature.bytes()));
    if (kind == kStored) {
      entries_[feature.id()] = {version, feature.bytes(), feature.bytes()};
    } else if (const auto entry = entries_.find(feature.id()); entry != entries_.end()) {
      entry->second.as_in_file = feature.bytes();
    }
  }
  return Done{};
}

const ExportBase::Entry* ExportBase::find(FeatureId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

BytesView ExportBase::about(std::string_view member) const { return json::find(about_, json::quote(member)); }

}  // namespace varde
