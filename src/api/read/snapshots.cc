// Pinned snapshots.
#include "api/collection/crs.h"
#include "api/collection/dataset.h"
#include "api/http/json_object.h"
#include "api/http/json_stream.h"
#include "api/read/resume_token.h"
#include "api/routes.h"
#include "coordinator/rights.h"

namespace varde::api {
namespace {

constexpr Duration kDefaultLifetime = 30 * 24h;

JsonText describe(const Catalog& catalog, uint64_t id, Timestamp at, Duration lifetime,
                  std::string_view holder) {
  return JsonText::object({{"id", format_hex(id)},
                           {"snapshot", at},
                           {"resume", resume_token(catalog, at)},
                           {"seconds", seconds(lifetime)},
                           {"owner", unless_empty(holder)}});
}

bool may_see(const Session& session, const Pin& pin) {
  return pin.holder == session.user || has_role(session, Account::Role::reader);
}

// One from before pins had owners is any editor's, as it was then.
Status check_may_change(const Session& session, const Pin& pin) {
  if (session.admin ||
      (pin.holder.empty() ? has_role(session, Account::Role::editor) : pin.holder == session.user))
    return Done{};
  return fail(Errc::forbidden, "the pin belongs to {}", pin.holder.empty() ? "the editors" : pin.holder);
}

// From a fresh catalogue, since another node may just have made or released one.
Task<Result<std::vector<Pin>>> pinned_snapshots(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.env.now() + kCatalogPatience));
  std::vector<Pin> pins;
  for (const auto& [at, pin] : call.catalog.view().pins) {
    if (pin.kind == Pin::Kind::snapshot && may_see(call.session, pin)) pins.push_back(pin);
  }
  co_return std::move(pins);
}

Error no_such_snapshot(const Call& call) {
  return fail(Errc::not_found, "there is no pinned snapshot '{}'", call.id);
}

Task<Result<Pin>> named_snapshot(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.env.now() + kCatalogPatience));
  const std::optional<uint64_t> id = parse_hex(call.id);
  const auto pin = id ? call.catalog.pin_of(Pin::Kind::snapshot, *id) : std::nullopt;
  if (pin && may_see(call.session, *pin)) co_return *pin;
  co_return no_such_snapshot(call);
}

}  // namespace

Reply list_snapshots(Call& call) {
  co_return respond_with_each(JsonText::object({}), "snapshots", CO_TRY(co_await pinned_snapshots(call)),
                              [&catalog = call.catalog](const Pin& pin) {
                                return describe(catalog, pin.owner, pin.at, pin.lifetime, pin.holder);
                              });
}

Reply create_snapshot(Call& call) {
  JsonParser parser;
  const JsonObject body = CO_TRY(JsonObject::parse(parser, call.request.body, {"bbox", "seconds"}));
  const auto bbox = CO_TRY(in_degrees(call, CO_TRY(body.find<Box>("bbox")), "bbox"));
  const Duration lifetime = CO_TRY(body.find<Duration>("seconds")).value_or(kDefaultLifetime);
  const std::string key = CO_TRY(call.retry_key_with_body());
  // The collections fix the area for good.
  const Instant began = call.env.now();
  if (bbox) CO_TRY(co_await call.catalog.refresh(began + kCatalogPatience));
  call.session.spent += call.env.now() - began;
  const PinScope scope = CO_TRY(co_await pin_scope(call, bbox));
  const Snapshot snapshot = CO_TRY(
      co_await call.database.pin_snapshot(call.session, scope, lifetime, key, call.keyed, call.earlier));
  co_return created(call.origin() + "/snapshots/" + format_hex(snapshot.id),
                    describe(call.catalog, snapshot.id, snapshot.at, lifetime, call.session.user));
}

Reply get_snapshot(Call& call) {
  const Pin pin = CO_TRY(co_await named_snapshot(call));
  co_return respond(200, describe(call.catalog, pin.owner, pin.at, pin.lifetime, pin.holder));
}

Reply renew_snapshot(Call& call) {
  JsonParser parser;
  const BytesView text = call.request.body;
  const JsonObject body = CO_TRY(JsonObject::parse(parser, text.empty() ? "{}" : text, {"seconds"}));
  const std::optional<Duration> lifetime = CO_TRY(body.find<Duration>("seconds"));
  const Instant deadline = call.deadline();
  const Pin pin = CO_TRY(co_await named_snapshot(call));
  CO_TRY(check_may_change(call.session, pin));
  const Bytes reply =
      describe(call.catalog, pin.owner, pin.at, lifetime.value_or(pin.lifetime), pin.holder).text();
  const Status renewed =
      co_await call.catalog.renew_pins(pin.kind, pin.owner, lifetime, call.errand(deadline, reply));
  if (renewed.is(Errc::history_gone)) co_return no_such_snapshot(call);
  CO_TRY(renewed);
  co_return respond(200, kJson, reply);
}

Reply delete_snapshot(Call& call) {
  const Pin pin = CO_TRY(co_await named_snapshot(call));
  CO_TRY(check_may_change(call.session, pin));
  CO_TRY(co_await call.catalog.release_pins(pin.kind, pin.owner, kForever, call.errand(call.deadline())));
  co_return no_content();
}

}  // namespace varde::api
