#include "shard/readers/copy.h"

#include <spdlog/spdlog.h>

#include "base/env/meter.h"
#include "base/rules.h"

namespace varde {
namespace {

constexpr Duration kAskAgainAfter = 1s;
// Standing grants cost about as many packets as so many searches at another host.
constexpr uint32_t kCrossingsWorthGrants = 8;
constexpr Duration kTimeForCrossings = 500ms;

}  // namespace

ReaderCopy::ReaderCopy(ShardContext context, Owner& owner, FollowerStats& stats, GroupId id, uint64_t lineage,
                       raft::EntryId at, ShardState state)
    : context_(context),
      env_(context.env),
      owner_(owner),
      id_(id),
      lineage_(lineage),
      state_(std::move(state)),
      follower_(std::make_shared<Follower>(context.rpc, context.router, context.catalog, context.compiler,
                                           static_cast<Follower::Source&>(*this), state_, stats)),
      received_(at) {
  if (state_.folding()) working_.spawn(work());
}

bool ReaderCopy::has_applied(uint64_t index) const {
  return !spent_ && index <= fmt::underlying(received_.index) &&
         (waiting_.empty() || index < fmt::underlying(waiting_.front().index));
}

void ReaderCopy::report_damage(const std::string& what) {
  spdlog::warn("the standing reader of shard {} is damaged: {}", id_, what);
  spent_ = true;
  follower_->close();
}

ReaderSubscriptions::One ReaderCopy::subscribe() {
  bytes_since_subscribing_ = 0;
  return {id_, received_, env_.now() < needed_until_};
}

void ReaderCopy::need_grants(Key /*key*/) {
  const Instant now = env_.now();
  needed_until_ = now + kAskAgainAfter;
  if (now < asked_for_grants_at_ + kAskAgainAfter) return;
  asked_for_grants_at_ = now;
  owner_.subscribe_soon(*this);
}

Timestamp ReaderCopy::cover(const CoverRequest& request) {
  if (++crossings_.searches == kCrossingsWorthGrants) {
    if (env_.now() < crossings_.since + kTimeForCrossings) need_grants(request.key);
    crossings_ = {.since = env_.now()};
  }
  return follower_->covered(request.key, request.area);
}

Task<std::optional<Grant>> ReaderCopy::ask_for_grant(Instant deadline) {
  const ReaderRequest request{keys().begin, context_.rpc.self(), id_, lineage_, received_};
  Result<ReaderRequest::Reply> reply = co_await context_.router.call(request, deadline);
  co_return reply && *reply ? take(**std::move(reply)) : std::nullopt;
}

void ReaderCopy::receive(ReaderFeed feed) {
  if (std::optional<Grant> grant = take(std::move(feed))) follower_->receive(*std::move(grant));
}

std::optional<Grant> ReaderCopy::take(ReaderFeed feed) {
  if (spent_ || feed.lineage != lineage_) return std::nullopt;
  spent_ = !feed.log;
  if (spent_) return std::nullopt;
  if (feed.log->after.index > received_.index && enforced("reader-gap")) {
    owner_.subscribe_soon(*this);
    return std::nullopt;
  }
  for (Excerpt::Command& command : feed.log->commands) {
    if (command.index <= received_.index) continue;
    waiting_bytes_ += command.bytes.size();
    bytes_since_subscribing_ += command.bytes.size();
    waiting_.push_back(std::move(command));
  }
  if (feed.log->through.index > received_.index) received_ = feed.log->through;
  if (bytes_since_subscribing_ > kReaderCredit / 8) owner_.subscribe_soon(*this);
  if (!waiting_.empty() && working_.size() == 0) working_.spawn(work());
  if (feed.popular) context_.router.popularity().note(id_, env_.now());
  // A deletion is acknowledged once every voter has heard of it, or will find it in its log.
  const bool is_informed = context_.fence.definitions().revision >= feed.revision;
  if (!is_informed || lineage_ != lineage_of(context_.catalog.view())) return std::nullopt;
  if (feed.grant) follower_->note_load_of_leader(feed.load);
  if (feed.grant && !enforced("reader-grant")) feed.grant->until = feed.grant->until + 2 * kGrantGap;
  return std::move(feed.grant);
}

Task<> ReaderCopy::work() {
  co_await sleep(env_, 0ns);  // Out of the follower's own request, which damage would end.
  PatientRead reads(env_);
  try {
    for (Meter meter(env_); !spent_ && (!waiting_.empty() || state_.folding());) {
      if (waiting_.empty()) {
        state_.fold_some(reads);
      } else if (const Command command =
                     decode_command(waiting_.front().bytes, context_.catalog.release().format);
                 state_.prepare_for(command, reads)) {
        apply(command);
        charge(20us + 10ns * waiting_.front().bytes.size());
        waiting_bytes_ -= waiting_.front().bytes.size();
        waiting_.pop_front();
        follower_->caught_up();
        if (!waiting_.empty()) co_await meter.pace();
        continue;
      }
      const Duty kind = waiting_.empty() ? Duty::routine : Duty::awaited;
      if (const Status read = co_await next_slice(env_, reads, kind); !read)
        report_damage(read.error().detail);
    }
  } catch (const Damaged& damage) {
    report_damage(damage.what());
  }
}

void ReaderCopy::apply(const Command& command) {
  std::visit(
      [&]<class Kind>(const Kind& held) {
        if constexpr (!std::is_same_v<Kind, command::Split>) {
          state_.apply(held);
        } else if (!held.lost) {
          owner_.adopt(held.child, lineage_, state_.split(held));
        }
      },
      command);
  context_.fence.raise(state_.ledger().fence);
}

void ReaderCopy::maintain(PinList& pins) {
  if (spent_) return;
  try {
    state_.store().maintain([&] {
      // As for a replica without a leader, since it cannot tell how much of the log it lacks.
      Retention retention = retention_for(context_.catalog.view(), pins, state_);
      retention.horizon = std::min(retention.horizon, state_.ledger().newest);
      return retention;
    });
  } catch (const Damaged& damage) {
    report_damage(damage.what());
  }
}

void ReaderCopy::save(IsAwaited is_awaited) {
  if (!spent_ && !is_saving()) saving_.spawn(write_files(std::move(is_awaited)));
}

Task<> ReaderCopy::write_files(IsAwaited is_awaited) {
  try {
    const Result<Checkpoint> saved =
        co_await state_.store().checkpoint(CheckpointPurpose::routine, std::move(is_awaited));
    spent_ |= !saved;
  } catch (const Damaged& damage) {
    report_damage(damage.what());
  }
}

}  // namespace varde
