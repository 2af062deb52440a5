#include "replication/restart/aside.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "replication/group/hub.h"
#include "replication/restart/merges.h"

namespace varde::replica {
namespace {

constexpr std::string_view kDraftSuffix = ".aside-draft";
constexpr Duration kReviewPause = 1s;
constexpr size_t kNamed = 3;

Status write_file(Disk& disk, GroupId id, Bytes bytes) {
  const std::string draft = fmt::format("{}{}", id, kDraftSuffix);
  put_fixed(bytes, crc32c(bytes));
  const std::shared_ptr<File> file = TRY(disk.create(draft));
  TRY(file->write(0, bytes));
  TRY(file->sync());
  TRY(disk.rename(draft, AsideFile::name_of(id)));
  return disk.sync();
}

std::string_view why(Worth worth) {
  switch (worth) {
    case Worth::keys:
      return "may be the last of an area whose shard has no leader";
    case Worth::outvoted:
      return "has commits that the other replicas have lost";
    case Worth::unseen:
      return "may have commits that an override gave up, since that did not know of this disk";
  }
  return {};
}

}  // namespace

Aside::Aside(Hub& hub) : hub_(hub) {
  hub.rpc.serve<AskLeader>([this](HostId /*from*/, AskLeader request) { return answer(request); });
  hub.rpc.serve<AskAside>([this](HostId /*from*/, AskAside request) { return answer(request); });
  hub.rpc.serve<YieldToRivals>([this](HostId /*from*/, YieldToRivals request) { return answer(request); });
  hub.rpc.serve<Disown>([this](HostId /*from*/, Disown request) { return answer(request); });
  hub.rpc.serve<AskWhetherAbsorbed>(
      [this](HostId /*from*/, AskWhetherAbsorbed request) { return has_absorbed(hub_, request); });
}

Result<bool> Aside::read() {
  Disk& disk = hub_.env.disk();
  bool all_whole = true;
  for (const std::string& name : TRY(disk.list())) {
    if (name.ends_with(kDraftSuffix)) tasks_.spawn(drop_draft(name));
    const GroupId id = AsideFile::id_in(name);
    if (id == 0) continue;
    Copy& copy = copies_[id];
    const Result<Stored> stored = AsideFile::load(disk, id);
    if (!stored && !stored.is(Errc::invalid)) return stored.error();
    all_whole &= bool(stored);
    if (!stored) continue;
    for (const uint64_t file : stored->checkpoint.files) {
      if (Result<FileHandle> opened = hub_.files.open(file); !opened.is(Errc::not_found))
        copy.files.push_back(TRY(std::move(opened)));
    }
    if (copy.files.size() == stored->checkpoint.files.size()) copy.label = stored->label;
  }
  if (!copies_.empty()) reviewer_.spawn(review());
  return all_whole;
}

// Once the start has succeeded.
Task<> Aside::drop_draft(std::string name) {
  co_await sleep(hub_.env, kReviewPause);
  std::ignore = co_await offload(hub_.env, Work::background,
                                 [&disk = hub_.env.disk(), name] { return disk.remove(name); });
}

bool Aside::secure(Replica& replica, Worth worth) {
  const raft::Log& log = replica.core().log();
  const auto is_it = [&](const Copy& copy) {
    return copy.label && copy.label->group == replica.id() && copy.label->last == log.last() &&
           (copy.label->worth != Worth::keys || worth == Worth::keys);
  };
  if (std::ranges::any_of(std::views::values(copies_), is_it)) return true;
  if (writing_.contains(replica.id())) return false;
  const Replica::Base& base = replica.base();
  if (!base.checkpoint || !log.holds(base.at)) {
    if (!replica.checkpointing()) replica.request_checkpoint();
    return false;
  }
  Stored stored{
      new_group_id(hub_.env.random()),
      {replica.id(), worth, log.last(), log.members(), replica.claim(), replica.machine()->end_of_claim()},
      base.at,
      base.members,
      {base.checkpoint->state}};
  for (const FileHandle& file : base.checkpoint->files) stored.checkpoint.files.push_back(file->id);
  for (raft::Index next = base.at.index + 1; next <= log.last().index; next = next + 1) {
    const raft::EntryView entry = log.at(next);
    stored.entries.push_back({entry.term, entry.kind, Bytes(entry.data)});
  }
  writing_.insert(replica.id());
  tasks_.spawn(write(std::move(stored), base.checkpoint->files));
  return false;
}

Task<> Aside::write(Stored stored, std::vector<FileHandle> files) {
  const GroupId id = stored.id;
  const Label label = stored.label;
  const Status written =
      co_await offload(hub_.env, Work::background, [&disk = hub_.env.disk(), stored = std::move(stored)] {
        const Status made = write_file(disk, stored.id, encode(stored));
        if (!made) {
          std::ignore = disk.remove(fmt::format("{}{}", stored.id, kDraftSuffix));
          std::ignore = disk.remove(AsideFile::name_of(stored.id));
        }
        return made;
      });
  if (written) {
    spdlog::warn("a copy of shard {} is set aside as {}: it {}", label.group, AsideFile::name_of(id),
                 why(label.worth));
    copies_[id] = {label, std::move(files)};
    outvoted_in_this_life_ |= label.worth == Worth::outvoted;
    if (reviewer_.size() == 0) reviewer_.spawn(review());
  } else {
    spdlog::error("cannot set a copy of shard {} aside: {}", label.group, written.error().detail);
    co_await sleep(hub_.env, kReviewPause);
  }
  writing_.erase(label.group);
}

// Its data files must outlast the file that names them.
Task<> Aside::drop(GroupId id) {
  const Status gone = co_await offload(hub_.env, Work::background, [&disk = hub_.env.disk(), id]() -> Status {
    if (TRY(disk.has(AsideFile::name_of(id)))) TRY(disk.remove(AsideFile::name_of(id)));
    return disk.sync();
  });
  if (gone) copies_.erase(id);
}

bool Aside::has_outvoted() const {
  return std::ranges::any_of(std::views::values(copies_), [](const Copy& copy) {
    return copy.label && copy.label->worth == Worth::outvoted;
  });
}

// Only where a majority is known to have lost commits. It looks twice, since a parent may be about to fork.
void Aside::give_up_lost_children() {
  const std::set<GroupId> before = std::exchange(displaced_, {});
  if (!has_outvoted()) return;
  for (const auto& [id, replica] : hub_.replicas()) {
    if (!replica->is_displaced()) continue;
    displaced_.insert(id);
    if (before.contains(id)) replica->abandon_history();
  }
}

// A leader that is confirmed has missed no fork, so its successors are of another history. Only an override
// leaves a group so, having weighed both.
Task<Result<bool>> Aside::answer(YieldToRivals request) {
  if (hub_.marks.was_seen_by_an_override()) co_return true;
  CO_TRY(co_await answer(AskLeader{request.group}));
  Replica* replica = hub_.find(request.group);
  co_return replica != nullptr && replica->machine() != nullptr&& secure(*replica, Worth::outvoted);
}

// An override that goes on from this copy has weighed both histories.
Task<Result<Done>> Aside::answer(Disown request) {
  Replica* replica = hub_.find(request.group);
  if (replica != nullptr && replica->claim() && replica->leader() == kNoHost && !replica->core().is_heir() &&
      replica->overrides().empty())
    replica->abandon_history();
  co_return Done{};
}

Task<> Aside::review() {
  while (!copies_.empty()) {
    co_await sleep(hub_.env, kReviewPause);
    give_up_lost_children();
    const auto ids = std::views::keys(copies_);
    for (const GroupId id : std::vector(ids.begin(), ids.end())) {
      const Result<bool> wanted = co_await offload(hub_.env, Work::background, [&disk = hub_.env.disk(), id] {
        return disk.has(AsideFile::name_of(id));
      });
      const std::optional<Label> label = copies_.at(id).label;
      const Replica* founded = hub_.find(id);
      bool is_spare = (wanted && !*wanted) || hub_.tombstone(id) != nullptr ||
                      (founded != nullptr && founded->leader() != kNoHost);
      if (!is_spare && label && label->worth == Worth::keys)
        is_spare = (co_await ask({label->group, *label->claim, label->end_of_claim})).has_value();
      if (is_spare) co_await drop(id);
    }
  }
}

Task<AskSuccessors::Reply> Aside::ask(AskSuccessors keys, Duration patience) {
  const Result<AskSuccessors::Reply> reply = co_await hub_.rpc.call(hub_.self, keys, patience);
  co_return reply ? *reply : std::nullopt;
}

Task<Result<Membership>> Aside::answer(AskLeader request) {
  Replica* replica = hub_.find(request.group);
  if (replica == nullptr) co_return Error{Errc::moved};
  const Membership members = replica->members();
  CO_TRY(co_await replica->confirm());
  co_return members;
}

// The others are of a history that the map has left. Their epochs may be above those of the shards that went
// on, whose commits they would then replace.
bool Aside::can_found(GroupId id) const {
  const auto found = copies_.find(id);
  return found != copies_.end() && found->second.label && found->second.label->worth == Worth::keys &&
         hub_.committed_members(id) == nullptr;
}

Task<Result<bool>> Aside::answer(AskAside request) {
  co_return std::ranges::any_of(copies_, [&](const auto& each) {
    const std::optional<Label>& label = each.second.label;
    return can_found(each.first) && label->claim->key < request.end && request.begin < label->end_of_claim;
  });
}

void Aside::add_to(TakeStock::Reply& stock) const {
  for (const auto& [id, copy] : copies_) {
    if (!can_found(id)) continue;
    stock.copies[id] = {.last = copy.label->last,
                        .members = copy.label->members,
                        .dismissed = true,
                        .claim = copy.label->claim,
                        .end_of_claim = copy.label->end_of_claim};
    stock.tombstones[id] = kDissolved;
  }
}

Task<> Aside::refound(GroupId id, uint64_t override_name, std::vector<HostId> voters) {
  if (!can_found(id)) co_return;
  std::vector<FileHandle> files = copies_.at(id).files;
  Result<Stored> stored = co_await offload(
      hub_.env, Work::background, [&disk = hub_.env.disk(), id] { return AsideFile::load(disk, id); });
  if (!stored || !can_found(id)) co_return;
  raft::Log log(stored->at, stored->members);
  for (Stored::Entry& entry : stored->entries) log.append(entry.term, entry.kind, std::move(entry.data));
  spdlog::warn("this node has set aside the last copy of keys of shard {}, which goes on as shard {}",
               stored->label.group, id);
  hub_.find_or_add(id).found_from(
      {stored->at, stored->members, Checkpoint{std::move(stored->checkpoint.state), std::move(files)}},
      std::move(log), override_name, std::move(voters));
}

std::string Aside::warning() const {
  std::vector<std::string> named;
  for (const auto& [id, copy] : copies_ | std::views::take(kNamed)) {
    const std::string file = fmt::format("lane-{}/{}", lane_of(hub_.self), AsideFile::name_of(id));
    if (!copy.label) {
      named.push_back(fmt::format("{}, which is damaged", file));
      continue;
    }
    const GroupId group = copy.label->group;
    named.push_back(fmt::format("{}, a copy of {} that {}", file,
                                group == kCatalogGroup ? "the catalogue" : fmt::format("shard {}", group),
                                why(copy.label->worth)));
  }
  if (copies_.size() > kNamed) named.push_back(fmt::format("{} more", copies_.size() - kNamed));
  return named.empty() ? "" : fmt::format("{} {}", kHasSetAside, fmt::join(named, ", and "));
}

}  // namespace varde::replica
