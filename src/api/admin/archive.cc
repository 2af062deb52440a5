// The routes behind `varde archive`, and the restores from one.
#include "api/admin/archive.h"

#include "api/http/json_object.h"
#include "api/names.h"
#include "api/read/binary.h"
#include "api/read/dates.h"
#include "catalog/admin.h"
#include "catalog/state/safekeeping_commands.h"
#include "coordinator/backup/backups.h"

namespace varde::api {
namespace {

constexpr Duration kShortestStep = 100ms, kLongestStep = 1h, kLongestTerm = 100 * 365 * 24h;
constexpr size_t kLongestText = 4096;

Result<Destination> checked(Destination to) {
  for (const std::string* text :
       {&to.location, &to.endpoint, &to.region, &to.key_id, &to.secret, &to.token}) {
    if (text->size() > kLongestText || std::ranges::any_of(*text, [](unsigned char c) { return c < ' '; }))
      return Error{Errc::invalid, "the destination has a control character, or a value of over 4096 bytes"};
  }
  for (std::string* text : {&to.location, &to.endpoint}) text->erase(text->find_last_not_of('/') + 1);
  if (!to.is_bucket()) {
    if (to.location.starts_with('/')) return Destination{std::move(to.location)};
    return Error{Errc::invalid, "the destination must be an absolute path, or s3://BUCKET/PREFIX"};
  }
  if (!to.endpoint.starts_with("https://") && !to.endpoint.starts_with("http://"))
    return Error{Errc::invalid, "a bucket needs an endpoint that starts with https:// or http://"};
  if (to.key_id.empty() || to.secret.empty())
    return Error{Errc::invalid, "a bucket needs an access key and its secret"};
  if (to.region.empty()) to.region = Destination::kUsualRegion;
  return to;
}

Result<Archives::Wishes> parse_wishes(BytesView text) {
  JsonParser parser;
  const JsonObject body =
      TRY(JsonObject::parse(parser, text,
                            {"destination", "endpoint", "region", "accessKeyId", "secretAccessKey",
                             "sessionToken", "stepSeconds", "retentionSeconds", "holdSeconds"}));
  Destination to{std::string(TRY(body.require<std::string_view>("destination")))};
  for (const auto& [name, value] : {std::pair("endpoint", &to.endpoint),
                                    {"region", &to.region},
                                    {"accessKeyId", &to.key_id},
                                    {"secretAccessKey", &to.secret},
                                    {"sessionToken", &to.token}})
    *value = TRY(body.find<std::string_view>(name)).value_or("");
  Archives::Wishes wishes{TRY(checked(std::move(to)))};
  wishes.step = TRY(body.find<Duration>("stepSeconds"));
  wishes.retention = TRY(body.find<Duration>("retentionSeconds"));
  wishes.hold = TRY(body.find<Duration>("holdSeconds"));
  if (wishes.step && (*wishes.step < kShortestStep || *wishes.step > kLongestStep))
    return Error{Errc::unprocessable, "the step must be between a tenth of a second and an hour"};
  for (const std::optional<Duration> term : {wishes.retention, wishes.hold}) {
    if (term && (*term < 1s || *term > kLongestTerm))
      return Error{Errc::unprocessable,
                   "the retention and the hold must be between a second and a hundred years"};
  }
  return wishes;
}

std::optional<Duration> lag_of(const Call& call, const ArchiveState& archive) {
  if (archive.reach() == kNever) return std::nullopt;
  const LongHistory& history = call.catalog.view().history;
  const Timestamp reach = history.date_of(archive.reach());
  return Duration(raw(std::max(reach, history.date_of(call.admin.clock()))) - raw(reach));
}

JsonText describe(const Call& call, const ArchiveState& archive) {
  const auto& [destination, step, retention, hold, mark] = archive.terms;
  const auto span = [&](TimeSpan one) {
    const LongHistory& history = call.catalog.view().history;
    return JsonText::object({{"from", one.since},
                             {"fromTime", format_date(history.date_of(one.since))},
                             {"to", one.until},
                             {"toTime", format_date(history.date_of(one.until) - 999ns)}});
  };
  const std::optional<Duration> lag = lag_of(call, archive);
  return JsonText::object({{"destination", destination.location},
                           {"endpoint", unless_empty(destination.endpoint)},
                           {"stepSeconds", seconds(step)},
                           {"retentionSeconds", seconds(retention)},
                           {"holdSeconds", seconds(hold)},
                           {"restorable", JsonText::array_of(archive.progress.restorable, span)},
                           {"lagSeconds", lag ? seconds(*lag) : JsonText()},
                           {"writingBase", archive.progress.base.has_value()},
                           {"trouble", unless_empty(archive.progress.trouble)}});
}

Error no_archive() { return {Errc::not_found, "the cluster is not being archived"}; }

}  // namespace

Result<uint64_t> named_restore(const Call& call) {
  const std::optional<uint64_t> id = parse_hex(call.id);
  if (id.value_or(0) == 0) return fail(Errc::invalid, "'{}' is not the id of a restore", call.id);
  return *id;
}

std::optional<Duration> lag_of_archive(const Call& call) {
  return call.catalog.view().archive ? lag_of(call, *call.catalog.view().archive) : std::nullopt;
}

JsonText describe_archive(const Call& call) {
  return call.catalog.view().archive ? describe(call, *call.catalog.view().archive) : JsonText();
}

Reply get_archive(Call& call) {
  CO_TRY(harmless(co_await call.catalog.refresh(call.deadline())));
  if (!call.catalog.view().archive) co_return no_archive();
  co_return respond(200, describe_archive(call));
}

Reply start_archive(Call& call) {
  Archives::Wishes wishes = CO_TRY(parse_wishes(call.request.body));
  CO_TRY(co_await call.database.backups().archives().start(std::move(wishes), call.errand(call.deadline())));
  co_return no_content();
}

Reply stop_archive(Call& call) {
  const Instant deadline = call.deadline();
  const std::optional<std::string_view> given = call.parameter("until");
  const std::optional<Timestamp> until = given ? parse_timestamp(*given) : std::nullopt;
  if (given && !until) co_return fail(Errc::invalid, "until must be a timestamp, not '{}'", *given);
  const std::optional<ArchiveState> last =
      CO_TRY(co_await call.database.backups().archives().await_link(until, deadline));
  Bytes reply = (last ? describe(call, *last) : JsonText::object({})).text();
  Errand errand = call.errand(deadline, reply);
  if (last) CO_TRY(co_await call.catalog.safekeep({catalog::command::StopArchive{}}, std::move(errand)));
  co_return respond(200, kJson, std::move(reply));
}

Reply restore_part(Call& call) {
  auto order = CO_TRY(binary::read<archive::PartOrder>(call.request.body));
  order.destination = CO_TRY(checked(std::move(order.destination)));
  const uint64_t id = CO_TRY(named_restore(call));
  co_return respond(
      200, binary::kMediaType,
      binary::write(CO_TRY(co_await call.database.backups().archives().take_part(id, std::move(order)))));
}

Reply get_restore(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const CatalogView& view = call.catalog.view();
  if (!view.restoring()) co_return Error{Errc::not_found, "no restore is under way"};
  co_return respond(
      200, binary::kMediaType,
      binary::write(archive::Resumption{view.restore->backup, view.restore->at, view.restored_to}));
}

Reply note_restore(Call& call) {
  const catalog::command::NoteRestore note{CO_TRY(named_restore(call)),
                                           CO_TRY(binary::read<RestoreMark>(call.request.body))};
  CO_TRY(co_await call.catalog.safekeep({note}, call.deadline()));
  co_return no_content();
}

}  // namespace varde::api
