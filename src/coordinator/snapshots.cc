// Pins the present for a user.
#include "base/hash.h"
#include "coordinator/commit/retries.h"
#include "coordinator/parts.h"
#include "coordinator/search/cells.h"

namespace varde {

Task<Result<Snapshot>> Database::pin_snapshot(Session& session, PinScope scope, Duration lifetime,
                                              std::string retry_key, std::optional<KeyedRequest>& keyed,
                                              const std::optional<KeyedRequest>& earlier) {
  const Context& context = parts_->context;
  const Duration more = time_for_shards(context, scope);
  const Instant deadline = context.deadline() - session.spent + more;
  if (session.unkeyed) session.unkeyed->extend(more);
  Pin pin{.kind = Pin::Kind::snapshot, .owner = context.env.random().next(), .lifetime = lifetime};
  pin.rationed = session.role == Account::Role::reader;
  pin.holder = session.user;
  if (!retry_key.empty()) {
    pin.owner = hash128(retry_key + session.user)[0];
    CO_TRY(co_await context.catalog.refresh(deadline));
  }
  // An earlier try has made it, and it may have been released since.
  if (earlier) {
    const Timestamp at = parse_timestamp(earlier->note).value_or(kNever);
    advance(session, at);
    co_return Snapshot{pin.owner, at};
  }
  if (retry_key.empty() || !context.catalog.pin_of(pin.kind, pin.owner)) {
    if (scope.box) pin.area = to_grid(*scope.box);
    context.clock.observe(session.token.value_or(kNever));
    pin.at =
        CO_TRY(co_await Reader(context, deadline).settled_time(scope.projected ? std::nullopt : pin.area));
    if (keyed) keyed->note = format_timestamp(pin.at);
    const Status added = co_await context.catalog.add_pin(pin, {deadline, keyed, session.unkeyed});
    if (added.is(Errc::history_gone)) co_return too_slow_to_commit();
    CO_TRY(added);
  }
  // Of overlapping tries, the catalogue has kept the first to arrive.
  const Timestamp at = context.catalog.pin_of(pin.kind, pin.owner).value_or(Pin{.at = kNever}).at;
  if (at == kNever) co_return Error{Errc::unavailable, "the pin was released as it was made"};
  if (keyed) keyed->note = format_timestamp(at);
  advance(session, at);
  co_return Snapshot{pin.owner, at};
}

}  // namespace varde
