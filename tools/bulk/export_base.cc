#include "bulk/export_base.h"

#include <sys/file.h>
#include <unistd.h>

#include "bulk/blocks.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"
#include "map/feature/patch.h"
#include "runtime/posix.h"

namespace varde {
namespace {

constexpr std::string_view kHeading = "Varde export base, format 1\n";
constexpr char kStored = 's', kAsInFile = 'f', kAbout = 'a', kPerhaps = 'p', kLanded = 'l', kInDoubt = 'd',
               kEnd = 'e';
constexpr char kCommitted = 'c', kTime = 't';
constexpr size_t kBlockBytes = 1 << 20;

bool starts_with_row(BytesView rows) {
  if (rows.size() < kRowHeaderBytes) return false;
  const size_t size = load_fixed<uint32_t>(rows.data());
  return size > sizeof(FeatureId) + sizeof(GridBox) && size <= rows.size() - kRowHeaderBytes;
}

Status write_rows(const Stream& stream, char kind, BytesView rows) {
  for (BytesView rest = rows; !rest.empty(); rows = rest) {
    while (!rest.empty() && rows.size() - rest.size() < kBlockBytes) take_row(rest);
    TRY(write_block(stream, Bytes(1, kind).append(rows.substr(0, rows.size() - rest.size()))));
  }
  return Done{};
}

// From the last byte that was read.
bool has_only_zeros_left(std::FILE* file) {
  if (fseeko(file, -1, SEEK_CUR) != 0) return false;
  while (std::getc(file) == 0) {
  }
  return std::feof(file) != 0;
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

Status ExportBaseWriter::add_stored(BytesView rows) { return write_rows(stream_, kStored, rows); }

Status ExportBaseWriter::add_as_in_file(Feature feature) {
  append_row(as_in_file_, feature, {});
  if (as_in_file_.size() < kBlockBytes) return Done{};
  return write_rows(stream_, kAsInFile, std::exchange(as_in_file_, {}));
}

Status ExportBaseWriter::finish(BytesView about) {
  TRY(write_rows(stream_, kAsInFile, as_in_file_));
  return write_block(stream_, Bytes(1, kAbout).append(about));
}

Bytes ExportBase::Entry::edited_to(BytesView in_file) const {
  return *merge_changes(Bytes(as_in_file), Bytes(in_file), Bytes(stored)).feature;
}

bool ExportBase::Entry::is_taken_back_by(BytesView in_file) const {
  if (exported.empty() || exported == as_in_file) return false;
  const Bytes with_both = *merge_changes(Bytes(exported), Bytes(in_file), Bytes(as_in_file)).feature;
  return !same_feature(Feature(with_both), Feature(in_file));
}

bool ExportBase::Entry::is_edited_again_by(BytesView in_file) const {
  return !exported.empty() &&
         !merge_changes(Bytes(exported), Bytes(in_file), Bytes(as_in_file)).contested.empty();
}

Result<std::unique_ptr<ExportBase>> ExportBase::open(const std::string& path) {
  Result<Stream> stream = open_stream(path, "r+e");
  if (!stream) return fail(Errc::io, "{}; import notes there what it has stored", stream.error().detail);
  if (flock(fileno(stream->get()), LOCK_EX) != 0) return system_failure("lock", path);
  auto base = std::make_unique<ExportBase>(*std::move(stream), path);
  TRY(base->read());
  return base;
}

Status ExportBase::read() {
  const Error foreign = fail(Errc::invalid, "{} was not written by this version of varde export", path_);
  std::FILE* const file = stream_.get();
  Bytes heading(kHeading.size(), '\0');
  if (std::fread(heading.data(), heading.size(), 1, file) != 1 || heading != kHeading) return foreign;
  for (size_ = ftello(file);; size_ = ftello(file)) {
    Result<Bytes> next = read_block(stream_, path_);
    if (!next && !about_.empty() && (std::feof(file) != 0 || has_only_zeros_left(file))) break;
    const BytesView block = kept_.emplace_back(TRY(std::move(next)));
    if (block.starts_with(kAbout)) {
      const Result<Bytes> checked = make_feature({}, block.substr(1));
      if (!checked) return foreign;
      about_ = Feature(*checked).properties();
    } else if (block.starts_with(kEnd) && block.size() > sizeof(uint64_t)) {
      end_import(block.substr(1));
    } else if (block.starts_with(kCommitted)) {
      committed_.emplace(block.substr(1));
    } else {
      blocks_of_rows_[size_] = block;
    }
  }
  if (!index_all()) return foreign;
  if (ftello(file) != size_ && ftruncate(fileno(file), size_) != 0) return system_failure("write", path_);
  return Done{};
}

void ExportBase::end_import(BytesView block) {
  const BytesView workspace = block.substr(sizeof(uint64_t));
  for (auto own = blocks_of_rows_.lower_bound(load_fixed<int64_t>(block.data()));
       own != blocks_of_rows_.end();) {
    if (own->second.starts_with(kInDoubt) && !workspace.empty()) workspaces_[own->first] = workspace;
    own = own->second.starts_with(kPerhaps) ? blocks_of_rows_.erase(own) : std::next(own);
  }
}

std::vector<std::string> ExportBase::awaited_workspaces() const {
  std::set<std::string> awaited;
  for (const auto& [offset, workspace] : workspaces_) {
    if (!committed_.contains(workspace)) awaited.insert(workspace);
  }
  return {awaited.begin(), awaited.end()};
}

// The cluster forgets a workspace in time.
Status ExportBase::note_committed(const std::string& workspace) {
  if (fseeko(stream_.get(), 0, SEEK_END) != 0) return system_failure("write", path_);
  TRY(write_block(stream_, kCommitted + workspace));
  committed_.insert(workspace);
  return index_all();
}

Status ExportBase::doubt_what_has_landed(std::map<FeatureId, bool> has_addition,
                                         const std::vector<Landing>& arrived) {
  for (const Landing& edit : arrived) arrived_.insert(edit.row.data());
  has_addition_ = std::move(has_addition);
  return index_all();
}

Status ExportBase::doubt_undone(const std::vector<Landing>& undone) {
  if (undone.empty()) return Done{};
  for (const Landing& edit : undone) undone_.insert(edit.row.data());
  return index_all();
}

Status ExportBase::index_all() {
  entries_.clear();
  added_.clear();
  rounds_.assign(1, {});
  Timestamp sent_after{};
  BytesView workspace;
  for (const auto& [offset, block] : blocks_of_rows_) {
    if (block.empty()) return Error{Errc::invalid};
    if (block.front() == kTime && block.size() > sizeof(uint64_t)) {
      sent_after = Timestamp{load_fixed<uint64_t>(block.data() + 1)};
      workspace = block.substr(1 + sizeof(uint64_t));
      rounds_.emplace_back();
      continue;
    }
    const bool has_landed = block.front() == kLanded ||
                            (workspaces_.contains(offset) && committed_.contains(workspaces_[offset]));
    TRY(index(has_landed ? kLanded : block.front(), block.substr(1), sent_after, workspace));
  }
  return Done{};
}

Status ExportBase::index(char kind, BytesView rows, Timestamp sent_after, BytesView workspace) {
  while (!rows.empty()) {
    if (!starts_with_row(rows)) return Error{Errc::invalid};
    const auto [feature, version] = take_row(rows);
    const BytesView bytes = TRY(Feature::validate(feature.bytes())).bytes();
    const auto [found, is_new] = entries_.try_emplace(feature.id(), version);
    if (is_new && kind != kStored) added_.push_back(feature.id());
    Entry& entry = found->second;
    bool may_be_lost = kind == kLanded && has_addition_ && !arrived_.contains(bytes.data());
    if (may_be_lost && has_addition_->contains(feature.id()))
      may_be_lost = entry.is_missing = !has_addition_->at(feature.id());
    if (undone_.contains(bytes.data())) {
      may_be_lost = entry.is_undone = true;
      if (entry.exported.empty() && entry.as_in_file == bytes)
        entry.stored = entry.as_in_file = {};  // Added anew.
      entry.is_missing = entry.stored.empty();
    }
    switch (may_be_lost ? kInDoubt : kind) {
      case kStored:
        entry = {version, bytes, bytes, bytes};
        entry.original = bytes;
        break;
      case kAsInFile:
        entry.as_in_file = entry.exported = bytes;
        break;
      case kPerhaps:
      case kInDoubt:
        entry.sent_after = entry.perhaps.empty() ? sent_after : std::min(entry.sent_after, sent_after);
        std::erase(entry.perhaps, bytes);
        entry.perhaps.push_back(bytes);
        entry.tries.push_back({workspace, kind == kPerhaps});
        break;
      case kLanded:
        land(feature, version, sent_after);
        break;
      default:
        return Error{Errc::invalid};
    }
  }
  return Done{};
}

void ExportBase::land(Feature in_file, Timestamp version, Timestamp sent_after) {
  const Entry* before = find(in_file.id());
  Entry after{version, in_file.bytes(), in_file.bytes(), {}, {}, sent_after};
  if (before != nullptr && !before->stored.empty() && before->version == version) {
    after.stored = kept_.emplace_back(before->edited_to(in_file.bytes()));
    after.exported = before->exported;
    after.original = before->original;
  }
  const bool is_added =
      before == nullptr || (before->exported.empty() && before->as_in_file == in_file.bytes());
  rounds_.back().push_back({in_file.bytes(), is_added ? "" : before->stored, after.stored});
  entries_[in_file.id()] = after;
}

Status ExportBase::note_sent(BytesView rows, Timestamp after, std::string_view workspace) {
  if (rows.empty()) return written_;
  if (!std::exchange(has_sent_, true)) {
    Bytes time(1, kTime);
    put_fixed(time, raw(after));
    time += workspace;
    if (fseeko(stream_.get(), 0, SEEK_END) != 0 || !write_block(stream_, time))
      written_ = system_failure("write", path_);
  }
  return append(kPerhaps, rows);
}

Status ExportBase::note_end(BytesView landed, BytesView in_doubt, std::string_view workspace) {
  if (!has_sent_) return Done{};
  TRY(append(kLanded, landed));
  TRY(append(kInDoubt, in_doubt));
  Bytes end(1, kEnd);
  put_fixed(end, static_cast<uint64_t>(size_));
  end += workspace;
  return write_block(stream_, end);  // If a power cut loses it, the others only stay in doubt.
}

Status ExportBase::append(char kind, BytesView rows) {
  if (written_ && (fseeko(stream_.get(), 0, SEEK_END) != 0 || !write_rows(stream_, kind, rows) ||
                   fsync(fileno(stream_.get())) != 0))
    written_ = system_failure("write", path_);
  return written_;
}

const ExportBase::Entry* ExportBase::find(FeatureId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void ExportBase::for_each_exported(FunctionRef<void(const Entry&)> visit) const {
  for (const auto& [id, entry] : entries_) {
    if (!entry.exported.empty()) visit(entry);
  }
}

Bytes ExportBase::some_rows(size_t most) const {
  Bytes rows;
  for (const auto& [id, entry] : entries_) {
    if (entry.exported.empty()) continue;
    if (most-- == 0) break;
    append_row(rows, Feature(entry.stored), entry.version);
  }
  return rows;
}

const ExportBase::Entry* ExportBase::newest() const {
  const Entry* newest = nullptr;
  for (const auto& [id, entry] : entries_) {
    if (!entry.exported.empty() && (newest == nullptr || entry.version > newest->version)) newest = &entry;
  }
  return newest;
}

BytesView ExportBase::about(std::string_view member) const { return json::find(about_, json::quote(member)); }

}  // namespace varde
