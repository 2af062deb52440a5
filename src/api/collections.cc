// Creating and describing collections.
#include <ranges>

#include "api/approval.h"
#include "api/dataset.h"
#include "api/json_object.h"
#include "api/json_stream.h"
#include "api/names.h"
#include "api/qgis.h"
#include "api/routes.h"
#include "api/rules.h"
#include "base/hash.h"
#include "catalog/state.h"
#include "rules/values.h"

namespace varde::api {
namespace {

using catalog::kMaxDescriptionBytes;
constexpr size_t kSummariesAtOnce = 64;

Result<std::string> declared_properties(JsonElement schema) {
  JsonElement properties;
  if (schema["properties"].get(properties) == simdjson::SUCCESS && describes_properties(properties))
    return simdjson::minify(properties);
  return Error{Errc::invalid,
               R"("schema" must be a JSON Schema like {"properties": {"lanes": {"type": "integer"}}})"};
}

// They matter only if the schema is enforced, then or later.
Bytes constraining_keywords(JsonElement schema) {
  const std::string text = simdjson::minify(schema);
  json::ObjectWriter keywords;
  for (const json::Member& member : json::members(text)) {
    if (member.key != R"("properties")" && !rules::is_annotation(json::unquote(member.key)))
      keywords.add(member);
  }
  Bytes object = keywords.finish();
  return object == "{}" ? Bytes() : object;
}

Result<Bytes> amended(const Call& call, Description description, const JsonObject& body) {
  description.title = TRY(body.find<std::string_view>("title")).value_or(description.title);
  description.about = TRY(body.find<std::string_view>("description")).value_or(description.about);
  std::string properties, keywords;
  if (const auto schema = TRY(body.find<JsonElement>("schema"))) {
    description.properties = properties = TRY(declared_properties(*schema));
    if (call.catalog.format() >= kFenceFormat) keywords = constraining_keywords(*schema);
    description.keywords = keywords;
  }
  Bytes encoded = description.encoded();
  if (encoded.size() > kMaxDescriptionBytes) {
    return fail(Errc::too_large, "title, description and schema may take {} bytes in all",
                kMaxDescriptionBytes);
  }
  return encoded;
}

// `amended` drops keywords until the upgrade has ended, so rules must be made from what it gives after this.
Task<Status> check_can_enforce(Call& call, const JsonObject& body, Instant deadline) {
  if (CO_TRY(body.find<bool>("enforce")) != true) co_return Done{};
  co_return co_await call.database.check_can_fence(deadline);
}

Result<Duration> history_in(const JsonObject& body, Duration otherwise) {
  if (const auto whole = body.find<uint64_t>("historySeconds"); whole && *whole == 0) return Duration(0s);
  return TRY(body.find<Duration>("historySeconds")).value_or(otherwise);
}

Result<Collection> parse_collection(const Call& call, const JsonObject& body) {
  const auto name = TRY(body.require<std::string_view>("id"));
  TRY(check_collection_name(name));
  const std::string_view ids = TRY(body.find<std::string_view>("ids")).value_or("server");
  if (ids != "server" && ids != "client") {
    return fail(Errc::invalid, R"("ids" must be "server" or "client", not '{}')", ids);
  }
  Crs storage = TRY(Crs::parse(TRY(body.find<std::string_view>("storageCrs")).value_or("CRS84")));
  if (storage.epsg == kWgs84) storage = Crs{};
  TRY(Conversion::between(storage, Crs{}));
  return Collection{.name = std::string(name),
                    .client_ids = ids == "client",
                    .description = TRY(amended(call, {storage}, body)),
                    .history = TRY(history_in(body, 0s))};
}

struct Summarised {
  Collection collection;
  std::string url;
  std::optional<CollectionSummary> summary;
  std::vector<JsonText::Member> rules;
};

JsonText describe(const Summarised& summarised) {
  const auto& [collection, url, summary, rules] = summarised;
  const Description description = Description::of(collection);
  const Box extent = extent_in_degrees(description.storage, summary ? summary->extent : std::nullopt);
  const JsonText spatial = JsonText::object({{"bbox", JsonText::array({extent})}, {"crs", Crs{}.uri()}});
  const JsonText links = JsonText::array({
      link("self", kJson, url),
      link("items", kGeoJson, url + "/items"),
      link("http://www.opengis.net/def/rel/ogc/1.0/schema", kSchemaJson, url + "/schema"),
      // Relations ignore case, but GDAL 3.6 knows only this spelling.
      link("describedBy", kSchemaJson, url + "/schema?profile=geojson"),
      link("http://www.opengis.net/def/rel/ogc/1.0/queryables", kSchemaJson, url + "/queryables"),
  });
  std::vector<JsonText::Member> members{
      {"id", collection.name},
      {"title", description.title.empty() ? collection.name : description.title},
      {"description", unless_empty(description.about)},
      {"itemType", "feature"},
      {"ids", collection.client_ids ? "client" : "server"},
      {"historySeconds", collection.history > 0s ? seconds(collection.history) : JsonText()},
      {"requireApproval", collection.needs_approval},
      {"extent", JsonText::object({{"spatial", spatial}})},
      {"approximateCount", summary ? summary->features : JsonText()},
      {"crs", JsonText::array_of(Dataset::of(collection).offered_crs(), [](Crs crs) { return crs.uri(); })},
      {"storageCrs", description.storage.uri()},
      {"links", links},
  };
  members.insert(members.end() - 1, rules.begin(), rules.end());
  return JsonText::object(members);
}

// A shard that is down must not keep clients from opening layers, so the summary is optional.
Task<Summarised> summarise(Call& call, Collection collection, Duration patience = kCatalogPatience) {
  Scope scope;
  const auto pending = start(call.env, scope, call.database.summarise(collection.id));
  const Result<CollectionSummary> summary =
      co_await within(call.env, patience, pending, Error{Errc::unavailable});
  std::string url = call.collection_url(collection.name);
  std::vector<JsonText::Member> rules = describe_rules(call.catalog.view(), collection);
  co_return Summarised{std::move(collection), std::move(url),
                       summary ? std::optional(*summary) : std::nullopt, std::move(rules)};
}

// Also checks the workspace in the path.
Task<Status> prepare(Call& call) {
  co_await refresh_if_possible(call);
  if (call.workspace != kLiveMap) CO_TRY(co_await call.database.workspace(call.session, call.workspace));
  co_return Done{};
}

Task<Result<Collection>> named_collection(Call& call) {
  CO_TRY(co_await prepare(call));
  co_return co_await look_up(call, [&call] { return find_collection(call, call.collection); });
}

}  // namespace

Reply list_collections(Call& call) {
  CO_TRY(co_await prepare(call));
  const auto known = std::views::values(call.catalog.view().collections);
  const std::vector<Collection> collections(known.begin(), known.end());
  const Instant deadline = call.env.now() + kCatalogPatience;
  std::vector<Summarised> summarised;
  while (summarised.size() < collections.size()) {
    if (!summarised.empty()) co_await give_way(call.env);
    std::vector<Task<Summarised>> wave;
    for (const Collection& collection :
         std::span(collections).subspan(summarised.size()) | std::views::take(kSummariesAtOnce))
      wave.push_back(summarise(call, collection, std::max<Duration>(deadline - call.env.now(), 0s)));
    std::ranges::move(co_await all(call.env, std::move(wave)), std::back_inserter(summarised));
  }
  const JsonText links = JsonText::array({link("self", kJson, call.service_url() + "/collections")});
  co_return respond_with_each(JsonText::object({{"links", links}}), "collections", std::move(summarised),
                              describe);
}

Reply create_collection(Call& call) {
  JsonParser parser;
  const JsonObject body =
      CO_TRY(JsonObject::parse(parser, call.request.body,
                               {"id", "ids", "storageCrs", "title", "description", "schema", "enforce",
                                "noOverlap", "notCrossedBy", "historySeconds", "requireApproval"}));
  if (call.catalog.format() < kFenceFormat) co_await refresh_if_possible(call);
  Collection wanted = CO_TRY(parse_collection(call, body));
  if (wanted.history > 0s) CO_TRY(co_await call.database.await_format(kHistoryFormat, call.deadline()));
  wanted.needs_approval = CO_TRY(co_await wanted_approval(call, body, wanted, call.deadline())) == true;
  CO_TRY(co_await check_can_enforce(call, body, call.deadline()));
  wanted.description = CO_TRY(amended(call, Description::of(wanted), body));  // The upgrade may have ended.
  CO_TRY(co_await add_rules(call, body, wanted));
  if (const std::string key = CO_TRY(call.retry_key_with_body()); !key.empty())
    wanted.request = hash128(key + call.session.user)[0];
  const Instant deadline = call.deadline();
  Result<Collection> made = co_await call.catalog.create_collection(wanted, deadline);
  while (made.is(Errc::stale)) {
    if (!co_await call.database.fence(deadline) || call.env.now() >= deadline)
      co_return Error{Errc::unavailable,
                      "the deletion of the last collection of that name has yet to reach every shard"};
    made = co_await call.catalog.create_collection(wanted, deadline);
  }
  if (!made) {
    const Result<Collection> earlier = find_collection(call, wanted.name);
    if (wanted.request == 0 || !earlier || earlier->request != wanted.request) co_return made.error();
    made = earlier;
  }
  const Collection settled = CO_TRY(co_await await_rules(call, *made, deadline));
  wanted.rules = settled.rules;
  wanted.proposal = settled.proposal;
  const std::string url = call.collection_url(wanted.name);
  HttpResponse response = created(
      url, describe({wanted, url, CollectionSummary{}, describe_rules(call.catalog.view(), settled)}));
  if (is_being_checked(settled)) response.status = 202;
  co_return response;
}

Reply get_collection(Call& call) {
  if (is_from_qgis(call)) CO_TRY(co_await check_width_for_qgis(call));
  Collection collection = CO_TRY(co_await named_collection(call));
  co_return respond(200, describe(co_await summarise(call, std::move(collection))));
}

Reply patch_collection(Call& call) {
  const Instant deadline = call.deadline();
  JsonParser parser;
  for (;;) {
    // What looks like no change is not sent to the catalogue, so a cached collection will not do.
    if (const Status refreshed = co_await call.catalog.refresh(deadline); !refreshed)
      co_return Error{Errc::unavailable, refreshed.error().detail};
    Collection collection = CO_TRY(find_collection(call, call.collection));
    const JsonObject body =
        CO_TRY(JsonObject::parse(parser, call.request.body,
                                 {"title", "description", "schema", "enforce", "noOverlap", "notCrossedBy",
                                  "historySeconds", "requireApproval"}));
    const Duration history = CO_TRY(history_in(body, collection.history));
    if (history < collection.history && !call.session.admin)
      co_return Error{Errc::forbidden, "only an admin may shorten a collection's history"};
    const Collection found = collection;
    const std::optional<bool> approval = CO_TRY(co_await wanted_approval(call, body, collection, deadline));
    CO_TRY(co_await check_can_enforce(call, body, deadline));
    const Result<Violations> against = co_await change_rules(
        call, body, collection, CO_TRY(amended(call, Description::of(collection), body)), deadline);
    if (against.is(Errc::stale)) continue;
    if (!CO_TRY(against).empty()) co_return refuse_violations(*against);
    if (history != collection.history) {
      const Collection was = collection;
      collection.history = history;
      const Status kept = co_await call.database.redefine(was, collection, deadline);
      if (kept.is(Errc::stale)) continue;
      CO_TRY(kept);
    } else if (CO_TRY(body.find<JsonElement>("historySeconds"))) {
      CO_TRY(co_await call.database.fence(deadline));  // It may be a repeat.
    }
    if (approval) {
      const Status set = co_await set_approval(call, collection, *approval, deadline);
      if (set.is(Errc::stale)) continue;
      CO_TRY(set);
    }
    const Bytes description = CO_TRY(amended(call, Description::of(collection), body));
    const Status changed = co_await call.catalog.describe_collection(collection, description, deadline);
    if (changed.is(Errc::stale)) continue;
    if (!changed && collection != found)
      co_return fail(Errc::outcome_unknown, "only part of it has been done, so repeat it: {}",
                     changed.error().detail);
    CO_TRY(changed);
    collection.description = description;
    const int status = is_being_checked(collection) ? 202 : 200;
    co_return respond(status, describe(co_await summarise(call, std::move(collection))));
  }
}

}  // namespace varde::api
