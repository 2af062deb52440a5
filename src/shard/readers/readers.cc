#include "shard/readers/readers.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"

namespace varde {
namespace {

constexpr Duration kSubscribeAgainAfter = 45s, kSubscribeAfterABreak = 2s, kTimeToGather = 2ms;
constexpr Duration kTimeToBeListed = 1min;  // For the upper part of a split.
constexpr Duration kSurveyGapForAShard = 100us;
constexpr Duration kGapOfCopies = 100ms, kGapOfCopiesWhenBusy = 1s;
constexpr double kBusyHost = 0.6;
// A shard that is being loaded would otherwise be copied again and again.
constexpr Duration kFirstPause = 500ms, kLongestPause = 2min;
constexpr uint64_t kTicksToLookAtAll = 8, kFewCopies = 16;

}  // namespace

Readers::Readers(ShardContext context, StoreContext stores, PinList& pins)
    : context_(context), env_(context.env), stores_(std::move(stores)), pins_(pins) {
  context.rpc.on<ReaderFeeds>([this](HostId /*from*/, ReaderFeeds message) {
    for (ReaderFeed& feed : message.feeds) receive(std::move(feed));
  });
  context.rpc.on_closed([this](HostId peer) {
    if (const auto due = subscribe_at_.find(peer); due != subscribe_at_.end())
      due->second = std::min(due->second, env_.now() + kSubscribeAfterABreak);
  });
}

void Readers::stop() {
  copying_.reset();
  supplies_.reset();
  sending_.cancel();
  copies_.clear();
}

ReaderCopy* Readers::find(GroupId group) const {
  const auto found = copies_.find(group);
  return found == copies_.end() || found->second.copy->is_spent() ? nullptr : found->second.copy.get();
}

void Readers::add_stats_to(FollowerStats& stats) const {
  stats.passed_on += stats_.passed_on;
  stats.grants_asked += stats_.grants_asked;
  stats.readers = copies_.size();
  stats.reader_searches = stats_.searches;
  stats.reader_copies = copies_taken_;
}

void Readers::receive(ReaderFeed feed) {
  // Otherwise the upper part of a split goes on beneath the grants of the lower.
  if (feed.grant && !enforced("reader-split")) {
    for (const auto& [id, kept] : copies_) {
      if (const KeyRange keys = kept.copy->keys(); keys.begin == feed.grant->keys.end)
        kept.copy->follower()->receive({id, keys, feed.grant->until, 0, feed.grant->unsettled});
    }
  }
  if (ReaderCopy* copy = find(feed.group)) copy->receive(std::move(feed));
}

void Readers::adopt(GroupId child, uint64_t lineage, ShardState state) {
  keep(child, lineage, raft::kGenesis, std::move(state));
}

void Readers::keep(GroupId group, uint64_t lineage, raft::EntryId at, ShardState state) {
  if (copies_.contains(group)) return;
  context_.fence.raise(state.ledger().fence);
  auto copy = std::make_unique<ReaderCopy>(context_, static_cast<Owner&>(*this), stats_, group, lineage, at,
                                           std::move(state));
  subscribe_soon(*copies_.emplace(group, Kept{std::move(copy), env_.now()}).first->second.copy);
}

void Readers::subscribe_soon(const ReaderCopy& copy) {
  const ShardInfo& listed = listed_at(copy.keys().begin);
  if (listed.id != copy.id() || listed.leader == kNoHost || listed.leader == context_.rpc.self()) return;
  subscribe_at_[listed.leader] = env_.now();
  if (!std::exchange(sending_scheduled_, true))
    sending_.start(kTimeToGather, [this] { send_subscriptions(); });
}

void Readers::send_subscriptions() {
  sending_scheduled_ = false;
  const Instant now = env_.now();
  const uint64_t lineage = lineage_of(context_.catalog.view());
  std::map<HostId, ReaderSubscriptions> messages;
  for (const auto& [leader, due] : subscribe_at_) {
    if (due <= now) messages[leader].lineage = lineage;
  }
  if (messages.empty()) return;
  for (auto& [id, kept] : copies_) {
    const ShardInfo& listed = listed_at(kept.copy->keys().begin);
    const auto message = messages.find(listed.leader);
    if (message == messages.end() || listed.id != id || kept.copy->lineage() != lineage) continue;
    message->second.shards.push_back(kept.copy->subscribe());
    kept.leader = listed.leader;
    kept.term = listed.term;
  }
  for (const auto& [leader, message] : messages) {
    context_.rpc.send(leader, message);
    subscribe_at_[leader] = now + kSubscribeAgainAfter;
    if (message.shards.empty()) subscribe_at_.erase(leader);
  }
}

bool Readers::is_ours(const ShardInfo& shard) const {
  const HostId self = context_.rpc.self();
  return shard.is_read_by(self) && std::ranges::count(shard.replicas, self) == 0;
}

bool Readers::should_go(const Kept& kept) const {
  const ReaderCopy& copy = *kept.copy;
  if (copy.is_spent() || copy.lineage() != lineage_of(context_.catalog.view())) return true;
  const ShardInfo& listed = listed_at(copy.keys().begin);
  const bool is_young = env_.now() < kept.made_at + kTimeToBeListed;
  if (listed.id != copy.id()) return !is_young || listed.epoch >= copy.state().ledger().epoch;
  return !is_ours(listed) || (listed.readers_version == 0 && !is_young);
}

void Readers::tick() {
  if (!supplies_) return;
  survey_the_map();
  if (wanted_.empty() && copies_.empty() && subscribe_at_.empty()) return;
  look_after_copies();
  keep_within_memory();
  send_subscriptions();
  if (copying_->size() == 0) copying_->spawn(copy_the_missing());
}

void Readers::survey_the_map() {
  const ShardMap& map = context_.router.map();
  if (map.changes_of_readers() == surveyed_changes_ || env_.now() < next_survey_) return;
  surveyed_changes_ = map.changes_of_readers();
  next_survey_ = env_.now() + kSurveyGapForAShard * std::ssize(map.cells());
  charge(30ns * map.cells().size());
  std::map<GroupId, Wanted> before = std::exchange(wanted_, {});
  for (const auto& [end, cell] : map.cells()) {
    const ShardInfo& shard = cell.shard;
    if (shard.readers_version == 0 || !is_ours(shard) || cell.keys.begin != shard.keys.begin) continue;
    (wanted_[shard.id] = before[shard.id]).key = shard.keys.begin;
  }
}

void Readers::look_after_copies() {
  ++ticks_;
  // Its disk is better spent on its replicas.
  const bool is_in_trouble = supplies_->has_disk_trouble();
  for (auto next = copies_.begin(); next != copies_.end();) {
    const auto& [id, kept] = *next;
    ReaderCopy& copy = *kept.copy;
    const bool is_due = copies_.size() <= kFewCopies || (id + ticks_) % kTicksToLookAtAll == 0;
    if (is_in_trouble || copy.is_spent() || (is_due && should_go(kept))) {
      spdlog::debug("shard {}: its standing reader is dropped", id);
      put_off(id);
      if (subscribe_at_.contains(kept.leader)) subscribe_at_[kept.leader] = env_.now();
      next = copies_.erase(next);
      continue;
    }
    if (is_due) {
      charge(10us);
      const ShardInfo& listed = listed_at(copy.keys().begin);
      if (listed.leader != kept.leader || listed.term != kept.term) subscribe_soon(copy);
      copy.maintain(pins_);
    }
    ++next;
  }
}

// One is saved at a time. If that does not keep up, the largest goes.
void Readers::keep_within_memory() {
  uint64_t total = 0;
  ReaderCopy *largest = nullptr, *wanting = nullptr;
  bool saving = false;
  for (const auto& [id, kept] : copies_) {
    ReaderCopy& copy = *kept.copy;
    total += copy.memory_bytes();
    saving |= copy.is_saving();
    if (largest == nullptr || copy.memory_bytes() > largest->memory_bytes()) largest = &copy;
    if (wanting == nullptr && copy.state().store().wants_checkpoint()) wanting = &copy;
  }
  is_short_of_memory_ = total > supplies_->memory_bytes;
  if (total > 2 * supplies_->memory_bytes + kReaderCredit) {
    const GroupId id = largest->id();
    put_off(id);
    copies_.erase(id);
  } else if (ReaderCopy* next = is_short_of_memory_ ? largest : wanting; next != nullptr && !saving) {
    next->save([this] { return is_short_of_memory_; });
  }
}

void Readers::put_off(GroupId group) {
  const auto found = wanted_.find(group);
  if (found == wanted_.end()) return;
  auto& [key, not_before, pause] = found->second;
  if (env_.now() > not_before + kLongestPause) pause = {};
  pause = std::clamp(2 * pause, kFirstPause, kLongestPause);
  not_before = env_.now() + pause;
}

std::optional<GroupId> Readers::next_to_copy() const {
  for (const auto& [id, wanted] : wanted_) {
    if (copies_.contains(id) || env_.now() < wanted.not_before) continue;
    const ShardInfo& listed = listed_at(wanted.key);
    if (listed.id == id && is_ours(listed) && listed.leader != kNoHost &&
        listed.leader != context_.rpc.self())
      return id;
  }
  return std::nullopt;
}

Task<> Readers::copy_the_missing() {
  while (const std::optional<GroupId> group = next_to_copy()) {
    if (supplies_->has_disk_trouble()) break;
    if (const Status copied = co_await copy(*group, listed_at(wanted_.at(*group).key).leader); !copied) {
      spdlog::debug("shard {} has no standing reader here yet: {}", *group, copied.error().detail);
      put_off(*group);
    }
    co_await sleep(env_, context_.router.local_load() > kBusyHost ? kGapOfCopiesWhenBusy : kGapOfCopies);
  }
}

Task<Status> Readers::copy(GroupId group, HostId leader) {
  const uint64_t lineage = lineage_of(context_.catalog.view());
  const Loan loan = CO_TRY(co_await supplies_->borrow(group, leader));
  try {
    keep(group, lineage, loan.at, CO_TRY(ShardState::restore(stores_, loan.checkpoint)));
  } catch (const Damaged& damage) {
    co_return Error{Errc::io, damage.what()};
  }
  spdlog::debug("shard {}: it has a standing reader here", group);
  ++copies_taken_;
  co_return Done{};
}

}  // namespace varde
