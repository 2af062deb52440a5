#include "api/sync/siblings.h"

#include "api/http/url.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

constexpr Format kWorkspacesCount = 7;  // An older node takes every record for a commit.
// A file that awaits approval makes one each time that it replaces its workspace.
constexpr size_t kMostRecords = 512, kMostParts = 20'000, kDigits = 16;
constexpr Duration kTimeToNote = 1s, kTimeToNoteInWorkspace = 5s;
constexpr BytesView kWhole = "", kGeometry = "geometry";  // The other parts are keys, which have quotes.

uint64_t hash_of(const OfflineEdit& edit, BytesView part) {
  return hash64(part, hash64(name_of_client_id(edit.id), hash64(edit.collection)));
}

std::set<BytesView> parts_of(const OfflineEdit& edit) {
  if (!edit.base || !edit.mine) return {kWhole};
  std::set<BytesView> parts;
  if (edit.base_geometry) parts.insert(kGeometry);
  for (const Feature side : {Feature(*edit.base), Feature(*edit.mine)}) {
    for (const json::Member& member : json::members(side.properties())) parts.insert(member.key);
  }
  return parts;
}

}  // namespace

Siblings::Siblings(Call& call) : call_(call) {
  std::string_view header = call.header("varde-copies").value_or("");
  tag_ = take_until(header, ';');
  is_answered_ = header == "answered";
  home_ = off_map_key(hash64(tag_));
}

Bytes Siblings::name_of_record(size_t number) const { return fmt::format("copy {} of {}", number, tag_); }

Task<Result<bool>> Siblings::has_landed(Feature record) {
  const BytesView named = json::find(record.properties(), R"("workspace")");
  if (named.empty()) co_return true;
  const WorkspaceId id = parse_hex(json::unquote(named)).value_or(kLiveMap);
  if (!is_committed_.contains(id)) {
    Session anyone;  // Another account may have synced that copy.
    const Result<Workspace> workspace = co_await call_.database.workspace(anyone, id);
    if (!workspace && !workspace.is(Errc::not_found)) co_return workspace.error();
    is_committed_[id] = workspace && workspace->commit;
  }
  co_return is_committed_[id];
}

Task<Status> Siblings::look_up(Instant deadline) {
  for (size_t number = 0; number < kMostRecords && !is_looked_up_; ++number) {
    const std::optional<Bytes> record =
        CO_TRY(co_await call_.database.keys().kept_shape(name_of_record(number), home_, deadline));
    if (!record) break;
    has_sent_too_many_ |= number + 1 == kMostRecords;
    const Result<bool> counts = co_await has_landed(Feature(*record));
    if (!CO_TRY(counts)) continue;
    const std::string parts = json::unquote(json::find(Feature(*record).properties(), R"("parts")"));
    has_sent_too_many_ |= parts.size() > kMostParts * kDigits;
    charge(Duration(50ns) * (parts.size() / kDigits));
    for (size_t at = 0; at < parts.size(); at += kDigits)
      sent_.insert(parse_hex(std::string_view(parts).substr(at, kDigits)).value_or(0));
  }
  is_looked_up_ = true;
  co_return Done{};
}

bool Siblings::have_sent(const OfflineEdit& edit, const std::optional<Bytes>& present,
                         const std::optional<Bytes>& result) const {
  if (sent_.empty() && !has_sent_too_many_) return false;
  return std::ranges::any_of(parts_of(edit), [&](BytesView part) {
    if (!has_sent_too_many_ && !sent_.contains(hash_of(edit, part))) return false;
    if (!present || !result || part == kWhole) return true;
    const Feature before(*present), after(*result);
    if (part == kGeometry) return before.geometry() != after.geometry();
    return json::find(before.properties(), part) != json::find(after.properties(), part);
  });
}

void Siblings::add_own(const OfflineEdit& edit) {
  const auto is_full = [&] { return own_.size() > kMostParts * kDigits; };
  if (tag_.empty() || is_full()) return;
  for (const BytesView part : parts_of(edit)) {
    if (!is_full()) own_ += fmt::format("{:016x}", hash_of(edit, part));
  }
}

Task<> Siblings::note_own() {
  const bool is_direct = call_.workspace == kLiveMap;
  if (own_.empty() || (!is_direct && call_.catalog.format() < kWorkspacesCount)) co_return;
  const Bytes record = *make_feature(
      {}, fmt::format(R"({{"parts":"{}"{}}})", own_,
                      is_direct ? "" : fmt::format(R"(,"workspace":"{:016x}")", call_.workspace)));
  const Instant deadline = call_.env.now() + (is_direct ? kTimeToNote : kTimeToNoteInWorkspace);
  Keys& keys = call_.database.keys();
  for (size_t number = 0; number < kMostRecords; ++number) {
    const Bytes name = name_of_record(number);
    Result<std::optional<Bytes>> other = std::optional<Bytes>();
    if (number > 0) other = co_await keys.kept_shape(name, home_, deadline);
    if (other && !*other) {
      const Status kept = co_await keys.keep_shape(name, home_, record, deadline);
      if (!kept.is(Errc::exists)) break;
      other = co_await keys.kept_shape(name, home_, deadline);
    }
    if (!other || *other == record) break;
  }
}

}  // namespace varde::api
