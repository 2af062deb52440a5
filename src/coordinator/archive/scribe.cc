#include "coordinator/archive/scribe.h"

#include "base/env/fan_out.h"
#include "base/finally.h"
#include "catalog/admin.h"
#include "catalog/state/arrivals.h"
#include "coordinator/archive/destination.h"
#include "coordinator/backup/backups.h"

namespace varde::archive {
namespace {

constexpr Duration kReadingTime = 2s, kPageTime = 3s, kPartTime = 15s, kRoundTime = 10s, kShunnedFor = 30s;
constexpr Duration kLongestPartTime = 16min, kAskEvery = 5s;
constexpr size_t kCopiedAtOnce = 1 << 20;

Task<Result<Gathered>> gather_some(const Context& context, ArchiveRequest request,
                                   std::vector<Cursor> cursors, size_t most) {
  const Instant enough = context.env.now() + kReadingTime;
  Meter meter(context.env);
  const auto read = [&](const ArchiveRequest& page) -> Task<Result<ArchiveRequest::Reply>> {
    charge(2us);
    co_await meter.pace();
    co_return harmless(co_await context.router.call(page, context.env.now() + kPageTime));
  };
  co_return co_await gather(std::move(request), std::move(cursors), read,
                            [&](size_t bytes) { return bytes < most && context.env.now() < enough; });
}

}  // namespace

Scribe::Scribe(const Context& context, Outside& outside)
    : context_(context), outside_(outside), part_time_(kPartTime) {
  context.router.serve<WritePart>([this](const WritePart& request) { return serve(request); });
  context.router.serve<StillWriting>([serving = serving_](const StillWriting& which) -> Task<Result<bool>> {
    co_return serving->contains(which.digest);
  });
}

Task<Result<Haul>> Scribe::serve(WritePart request) {
  const Finally done(
      [serving = serving_, entry = serving_->insert(hash64(encode(request)))] { serving->erase(entry); });
  if (const uint64_t* restore = std::get_if<uint64_t>(&request.sink))
    co_return co_await copy(*restore, std::move(request.cursors));
  co_return co_await write(std::move(request));
}

Task<Result<Haul>> Scribe::write(WritePart request) {
  const Identity identity(context_.catalog.view(), request.mark);
  if (request.cursors.empty()) {  // It only asks whether this host sees the archive.
    CO_TRY(co_await outside_.run(std::get<Destination>(request.sink), kPartTime,
                                 [identity](ObjectStore& objects) { return identity.check(objects); }));
    co_return Haul{};
  }
  ArchiveRequest blank{.at = request.span.until,
                       .definitions = {.deleted = std::move(request.skipped)},
                       .since = request.span.since,
                       .whole = std::move(request.whole)};
  const auto gathered = std::make_shared<Gathered>(
      CO_TRY(co_await gather_some(context_, std::move(blank), std::move(request.cursors), kPartBytes)));
  if (!gathered->haul.part) co_return std::move(gathered->haul);
  Bytes stored = co_await offload(context_.env, Work::costly, [gathered] { return gathered->pack(); });
  auto put = [name = part_name(request.span, *gathered->haul.part), stored = std::move(stored),
              identity](ObjectStore& objects) -> Status {
    TRY(identity.check(objects));
    return objects.put(name, stored);
  };
  CO_TRY(co_await outside_.run(std::get<Destination>(request.sink), kLongestPartTime, std::move(put)));
  co_return std::move(gathered->haul);
}

Task<Result<Haul>> Scribe::copy(uint64_t restore, std::vector<Cursor> cursors) {
  const RestoreRequest blank = CO_TRY(co_await way_into(context_, restore));
  const Shelved* target = context_.catalog.view().arrival_by(restore);
  if (target == nullptr) co_return catalog::try_has_ended();
  const ArchiveRequest original{.at = blank.at, .since = kNever, .only = target->original};
  Gathered gathered = CO_TRY(co_await gather_some(context_, original, std::move(cursors), kCopiedAtOnce));
  const Bytes page = gathered.versions.page();
  auto versions = decode_trusted<std::vector<LayerVersion>>(page);
  // A home has only a stub if an override has lost the feature itself.
  std::erase_if(versions, [](const LayerVersion& one) { return Feature(one.feature).is_stub(); });
  const auto features = static_cast<uint64_t>(std::ranges::count_if(versions, is_live_feature));
  CO_TRY(co_await spread(context_, std::move(versions), blank));
  co_return Haul{.left = std::move(gathered.haul.left), .features = features};
}

// By this host's map. If that is wrong, the rows only travel further.
Task<std::map<HostId, std::vector<Cursor>>> Scribe::deal(std::vector<Cursor> cursors) {
  std::erase_if(shunned_, [&](const auto& host) { return host.second <= context_.env.now(); });
  const auto is_unfit = [&](HostId host) {
    return host == kNoHost || shunned_.contains(host) || context_.router.suspects(host);
  };
  std::vector<HostId> others = context_.catalog.hosts();
  if (std::ranges::all_of(others, is_unfit)) shunned_.clear();
  std::erase_if(others, is_unfit);
  if (others.empty()) others = context_.catalog.hosts();

  std::map<HostId, std::vector<Cursor>> hands;
  Meter meter(context_.env);
  for (const Cursor& cursor : cursors) {
    for (Key key = cursor.homes.begin; key < cursor.homes.end;) {
      charge(300ns);
      if (meter.spent()) co_await meter.refill();
      const auto& cell = context_.router.map().at(key);
      const HostId leader = cell.shard.leader;
      const HostId host = is_unfit(leader) ? others[context_.env.random().below(others.size())] : leader;
      const KeyRange homes{key, std::min(cell.keys.end, cursor.homes.end)};
      hands[host].emplace_back(cursor).homes = homes;
      key = homes.end;
    }
  }
  co_return hands;
}

// A part may take minutes on a slow line. A request or a reply that is lost must not pass for that.
Task<> Scribe::watch(HostId host, uint64_t digest, Future<Result<Haul>> reply) {
  for (Result<bool> goes_on = true; goes_on && *goes_on;) {
    co_await sleep(context_.env, kAskEvery);
    goes_on = co_await context_.router.call_at(host, StillWriting{digest}, context_.env.now() + kAskEvery);
  }
  reply.set(Error{Errc::unavailable, "it does not answer"});
}

Task<Result<Haul>> Scribe::ask(HostId host, WritePart request, Instant deadline) {
  Scope scope;
  const Future<Result<Haul>> reply =
      start(context_.env, scope, context_.router.call_at(host, request, deadline));
  scope.spawn(watch(host, hash64(encode(request)), reply));
  co_return co_await within(context_.env, deadline - context_.env.now(), reply,
                            Error{Errc::unavailable, "it or its destination does not answer"});
}

Task<Status> Scribe::keep_busy(HostId host, WritePart request, Sketch& sketch, Round& round) {
  Status outcome = Done{};
  const Instant enough = context_.env.now() + kRoundTime;
  for (bool first = true; !request.cursors.empty() && context_.env.now() < enough; first = false) {
    const Instant began = context_.env.now(), deadline = began + part_time_;
    Result<Haul> haul = co_await ask(host, request, deadline);
    if (!haul) {
      if (context_.env.now() >= deadline) ++round.late;
      shunned_[host] = context_.env.now() + kShunnedFor;
      if (first) outcome = fail(Errc::unavailable, "node {}: {}", node_of(host), haul.error().detail);
      break;
    }
    add_to(sketch.link, *haul);
    round.features += haul->features;
    round.slowest = std::max(round.slowest, context_.env.now() - began);
    request.cursors = std::move(haul->left);
  }
  std::ranges::copy(request.cursors, std::back_inserter(sketch.left));
  co_return outcome;
}

Task<Status> Scribe::advance(Sketch& sketch, Sink sink, uint64_t* features, uint64_t mark) {
  const Instant began = context_.env.now();
  Round round;
  auto hands = co_await deal(std::exchange(sketch.left, {}));
  const std::vector<Status> outcomes = co_await fan_out(context_.env, hands.size(), [&](size_t /*index*/) {
    auto hand = hands.extract(hands.begin());
    return keep_busy(
        hand.key(),
        {sink, sketch.link.span, sketch.link.whole, sketch.skipped, std::move(hand.mapped()), mark}, sketch,
        round);
  });
  if (features != nullptr) *features += round.features;
  // A few hosts that are late may have died.
  const Duration wanted = 2 * round.late > outcomes.size() ? 4 * part_time_ : 3 * round.slowest;
  part_time_ =
      std::clamp(std::max(wanted, part_time_ - (context_.env.now() - began)), kPartTime, kLongestPartTime);
  const auto failed = [](const Status& outcome) { return !outcome; };
  if (!outcomes.empty() && std::ranges::all_of(outcomes, failed)) co_return outcomes.front();
  co_return Done{};
}

}  // namespace varde::archive
