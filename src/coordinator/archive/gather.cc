#include "coordinator/archive/gather.h"

#include "coordinator/workspace/draft.h"

namespace varde::archive {
namespace {

// False if the page is empty.
Result<bool> take(Gathered& gathered, BytesView page) {
  const auto versions = TRY(decode<std::vector<LayerVersion>>(page));
  if (versions.empty()) return false;
  charge(20ns * versions.size());
  Haul& haul = gathered.haul;
  if (!haul.part) haul.part = Part{.home = Feature(versions.front().feature).id().home};
  haul.features += std::ranges::count_if(versions, is_live_feature);
  for (const LayerVersion& version : versions) {
    if (version.layer.kind != Layer::Kind::workspaces) continue;
    const Feature note(version.feature);
    if (version.end != kForever) haul.workspaces.push_back({note.id().tag, version.end});
    if (is_an_end(version)) continue;
    haul.workspaces.push_back(
        {note.id().tag, version.begin, base_pin(TRY(decode<WorkspaceRecord>(note.payload())))});
  }
  gathered.versions.add(page);
  return true;
}

}  // namespace

Bytes Gathered::pack() {
  Packed packed = archive::pack(versions.page());
  std::tie(haul.part->digest, haul.part->bytes) = std::pair(packed.part.digest, packed.part.bytes);
  return std::move(packed.stored);
}

Task<Result<Gathered>> gather(ArchiveRequest request, std::vector<Cursor> cursors, ReadPage read,
                              FunctionRef<bool(size_t bytes)> goes_on) {
  Gathered gathered;
  std::vector<Cursor>& left = gathered.haul.left;  // Those that fail go first, and so are tried last.
  std::optional<Error> failure;
  bool has_read = false, has_ends = false;
  uint32_t stage = 0;
  while (!cursors.empty() && goes_on(gathered.versions.bytes())) {
    Cursor cursor = cursors.back();
    cursors.pop_back();
    std::tie(request.key, request.end) = std::pair(cursor.homes.begin, cursor.homes.end);
    std::tie(request.ends, request.from) = std::pair(cursor.ends, cursor.from);
    const Result<ArchiveRequest::Reply> reply = co_await read(request);
    if (!reply) {
      failure = reply.error();
      left.push_back(cursor);
      continue;
    }
    has_read = true;
    stage = std::max(stage, cursor.stage);
    has_ends |= CO_TRY(take(gathered, reply->versions)) && cursor.ends;
    // If the shard has split, its other half goes on from the same mark.
    if (reply->end < cursor.homes.end) cursors.emplace_back(cursor).homes.begin = reply->end;
    cursor.homes.end = reply->end;
    cursor.from = reply->next.value_or(ArchiveMark{});
    if (reply->next || std::exchange(cursor.ends, false)) cursors.push_back(cursor);
  }
  if (failure && !has_read) co_return *failure;
  std::ranges::copy(cursors, std::back_inserter(left));
  if (gathered.haul.part) gathered.haul.part->stage = stage;
  for (Cursor& cursor : left) {
    const bool is_untouched = cursor.ends && cursor.from == ArchiveMark{};
    if (has_ends && !is_untouched) cursor.stage = std::max(cursor.stage, stage + 1);
  }
  co_return std::move(gathered);
}

void add_to(Link& link, const Haul& haul) {
  if (haul.part) link.parts.push_back(*haul.part);
  std::ranges::copy(haul.workspaces, std::back_inserter(link.workspaces));
}

}  // namespace varde::archive
