#include "replication/restart/marks.h"

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Format kMarksFormat = 5;
constexpr const char *kSeenMark = "overridden", *kUninformedMark = "uninformed";
constexpr std::string_view kLaterMark = "after-override-", kMissedMark = "missed-override-";
constexpr Duration kAnswerTime = 1s, kCataloguePatience = 10s;
constexpr Duration kLongestUninformed = 3s;  // The catalogue may need this very host to get a leader.
constexpr Duration kLongestLeaderless = 5s;

std::string mark_of(uint64_t override_name, std::string_view kind = kLaterMark) {
  return fmt::format("{}{:x}", kind, override_name);
}

}  // namespace

Marks::Marks(Hub& hub) : hub_(hub) {
  hub.rpc.serve<NoteOverride>([this](HostId /*from*/, NoteOverride request) { return answer(request); });
  hub.rpc.on<OverridesKnown>([this](HostId /*from*/, const OverridesKnown& known) { hear(known); });
}

Status Marks::read(Format last_run) {
  for (std::string& name : TRY(hub_.env.disk().list())) {
    seen_ |= name == kSeenMark;
    must_ask_ |= name == kUninformedMark;
    if (name.starts_with(kLaterMark) || name.starts_with(kMissedMark)) files_.insert(std::move(name));
  }
  if (must_ask_ || seen_ || last_run <= kFirstFormat || last_run >= kMarksFormat) return Done{};
  // The log is about to name a later format, and the catalogue may not answer before the next start.
  must_ask_ = true;
  TRY(hub_.env.disk().create(kUninformedMark));
  return hub_.env.disk().sync();
}

bool Marks::is_informed() {
  if (!must_ask_) return true;
  if (!asked_at_) asked_at_ = hub_.env.now();
  if (asking_.size() == 0) asking_.spawn(inform());
  return hub_.env.now() >= *asked_at_ + kLongestUninformed;
}

Task<> Marks::inform() {
  if (!co_await refresh()) co_return;
  must_ask_ = false;
  std::ignore = hub_.env.disk().remove(kUninformedMark);
}

Task<Status> Marks::refresh() {
  std::set<uint64_t> names = CO_TRY(co_await hub_.rpc.call(hub_.self, AskOverrides{}, kCataloguePatience));
  hear({std::move(names)});
  co_return Done{};
}

bool Marks::was_passed_over(GroupId group) const {
  return !seen_ && !unmarked_.empty() && !later_.contains(group);
}

bool Marks::missed_an_earlier_override(GroupId group) const {
  return was_passed_over(group) && std::ranges::any_of(unmarked_, is_of_an_earlier_release);
}

// A disk that heard of an override under an earlier release has been overwritten by that release's rules.
bool Marks::is_settled(uint64_t override_name) const {
  return files_.contains(mark_of(override_name)) ||
         (is_of_an_earlier_release(override_name) && known_at_start_.contains(override_name) &&
          !files_.contains(mark_of(override_name, kMissedMark)));
}

void Marks::hear(const OverridesKnown& known) {
  if (known.at_start) known_at_start_ = known.names;
  if (seen_ || known.at_start) return;
  for (const uint64_t name : known.names) {
    if (is_settled(name) || !unmarked_.insert(name).second) continue;
    // What has been asked so far was asked too early.
    catching_up_.emplace();
    later_.clear();
    heard_at_ = hub_.env.now();
  }
  if (!unmarked_.empty() && catching_up_->size() == 0) catching_up_->spawn(catch_up());
}

// Such a copy may outrank the shard that went on without it. No leader would then call, and bring it to the
// gate.
void Marks::secure_leaderless_copies() {
  if (hub_.env.now() < heard_at_ + kLongestLeaderless) return;
  for (const auto& [id, replica] : hub_.replicas()) {
    if (missed_an_earlier_override(id) && replica->leader() == kNoHost && replica->machine() != nullptr &&
        !replica->core().lost_data())
      hub_.aside.secure(*replica, Worth::unseen);
  }
}

// A disk that has just joined has no copies, and so gets its marks at once.
Task<> Marks::catch_up() {
  const auto earlier_copies = [this] {
    std::vector<GroupId> ids;
    for (const auto& [id, replica] : hub_.replicas()) {
      if (!replica->core().blank() && !later_.contains(id)) ids.push_back(id);
    }
    return ids;
  };
  for (const uint64_t name : std::set(unmarked_)) {
    const std::string file = mark_of(name, kMissedMark);
    if (is_of_an_earlier_release(name) && !files_.contains(file) && co_await make(file)) files_.insert(file);
  }
  for (const GroupId id : earlier_copies()) co_await confirm(id);
  if (!earlier_copies().empty()) co_return secure_leaderless_copies();
  while (!unmarked_.empty()) {
    const std::string file = mark_of(*unmarked_.begin());
    if (!co_await make(file)) co_return;
    files_.insert(file);
    unmarked_.erase(unmarked_.begin());
  }
  later_.clear();
}

// An override would have made the group's membership leap. So a copy that has a confirmed leader's has
// nothing that was given up. Its own belief in a leader may be from before a pause.
Task<> Marks::confirm(GroupId group) {
  const Replica* replica = hub_.find(group);
  if (replica == nullptr || replica->leader() == kNoHost) co_return;
  const Result<Membership> led = co_await hub_.rpc.call(replica->leader(), AskLeader{group}, kAnswerTime);
  replica = hub_.find(group);
  if (led && replica != nullptr && led->version == replica->core().log().members().version)
    later_.insert(group);
}

Task<Status> Marks::make(std::string file) {
  co_return co_await offload(hub_.env, Work::background, [&disk = hub_.env.disk(), file]() -> Status {
    if (!TRY(disk.has(file))) TRY(disk.create(file));
    return disk.sync();
  });
}

Task<Result<Done>> Marks::answer(NoteOverride /*request*/) {
  if (seen_) co_return Done{};
  CO_TRY(co_await make(kSeenMark));
  seen_ = true;
  co_return Done{};
}

}  // namespace varde::replica
