// Creating and describing collections.
#include <ranges>

#include "api/access.h"
#include "api/collection/approval.h"
#include "api/collection/fixed_conversions.h"
#include "api/collection/indexes.h"
#include "api/collection/rules.h"
#include "api/http/first_steps.h"
#include "api/http/json_object.h"
#include "api/http/json_stream.h"
#include "api/names.h"
#include "api/old/damage.h"
#include "api/profile.h"
#include "api/routes.h"
#include "api/tiles/zoom_rules.h"
#include "base/hash.h"
#include "catalog/state/state.h"
#include "coordinator/rules/fence.h"
#include "map/rules/values.h"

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
  return keywords.finish();
}

Result<Bytes> checked_encoding(const Description& description) {
  Bytes encoded = description.encoded();
  if (encoded.size() <= kMaxDescriptionBytes) return encoded;
  return fail(Errc::too_large, "title, description and schema may take {} bytes in all",
              kMaxDescriptionBytes);
}

// The result may point into `tiles`.
Result<Description> retitled(Description description, const JsonObject& body, std::optional<Bytes>& tiles) {
  tiles = TRY(zoom_rules_in(body, description.storage));
  if (tiles) description.tiles = *tiles;
  description.title = TRY(body.find<std::string_view>("title")).value_or(description.title);
  description.about = TRY(body.find<std::string_view>("description")).value_or(description.about);
  return description;
}

Result<Bytes> amended(Description description, const JsonObject& body) {
  std::optional<Bytes> tiles;
  description = TRY(retitled(description, body, tiles));
  std::string properties, keywords;
  if (const auto schema = TRY(body.find<JsonElement>("schema"))) {
    description.properties = properties = TRY(declared_properties(*schema));
    description.keywords = keywords = constraining_keywords(*schema);
  }
  return checked_encoding(description);
}

Result<Duration> history_in(const JsonObject& body, Duration otherwise) {
  if (const auto whole = body.find<uint64_t>("historySeconds"); whole && *whole == 0) return Duration(0s);
  return TRY(body.find<Duration>("historySeconds")).value_or(otherwise);
}

Result<std::optional<Crs>> storage_in(const JsonObject& body) {
  const auto name = TRY(body.find<std::string_view>("storageCrs"));
  if (!name) return std::optional<Crs>();
  Crs storage = TRY(Crs::parse(*name));
  if (storage.epsg == kWgs84) storage = Crs{};
  TRY(Conversion::between(storage, Crs{}));
  return std::optional(storage);
}

Result<Collection> parse_collection(const JsonObject& body) {
  const auto name = TRY(body.require<std::string_view>("id"));
  TRY(check_collection_name(name));
  const std::string_view ids = TRY(body.find<std::string_view>("ids")).value_or("server");
  if (ids != "server" && ids != "client") {
    return fail(Errc::invalid, R"("ids" must be "server" or "client", not '{}')", ids);
  }
  const Crs storage = TRY(storage_in(body)).value_or(Crs{});
  return Collection{.name = std::string(name),
                    .client_ids = ids == "client",
                    .description = TRY(amended({storage}, body)),
                    .history = TRY(history_in(body, 0s))};
}

struct Summarised {
  Collection collection;
  std::string url;
  std::optional<CollectionSummary> summary;
  std::vector<JsonText::Member> rules;
  std::string id;  // These two are as the client is told them.
  std::vector<Crs> systems;

  static Summarised of(const Call& call, const Collection& collection,
                       std::optional<CollectionSummary> summary, const Collection& ruled) {
    return {collection,
            call.collection_url(collection.name),
            summary,
            describe_rules(call, ruled),
            call.profile->listed_id(collection.name),
            call.profile->offered_crs(call, Dataset::of(collection))};
  }
};

JsonText describe(const Summarised& summarised) {
  const auto& [collection, url, summary, rules, id, systems] = summarised;
  const Description description = Description::of(collection);
  const Status open = check_undamaged(collection, description.storage);
  const bool is_located = open || !has_lost_its_storage(collection);
  const Box extent =
      extent_in_degrees(description.storage, summary && is_located ? summary->extent : std::nullopt);
  const JsonText spatial = JsonText::object({{"bbox", JsonText::array({extent})}, {"crs", Crs{}.uri()}});
  const JsonText links = JsonText::array({
      link("self", kJson, url),
      link("items", kGeoJson, url + "/items"),
      link("http://www.opengis.net/def/rel/ogc/1.0/schema", kSchemaJson, url + "/schema"),
      // Relations ignore case, but some clients know only this spelling.
      link("describedBy", kSchemaJson, url + "/schema?profile=geojson"),
      link("http://www.opengis.net/def/rel/ogc/1.0/queryables", kSchemaJson, url + "/queryables"),
      link("http://www.opengis.net/def/rel/ogc/1.0/tilesets-vector", kJson, url + "/tiles"),
  });
  std::vector<JsonText::Member> members{
      {"id", id},
      {"title", description.title.empty() ? collection.name : description.title},
      {"description", unless_empty(description.about)},
      {"itemType", "feature"},
      {"ids", collection.client_ids ? "client" : "server"},
      {"historySeconds", collection.history > 0s ? seconds(collection.history) : JsonText()},
      {"requireApproval", collection.needs_approval},
      {"tiles", JsonText::raw(Bytes(description.tiles))},
      {"extent", JsonText::object({{"spatial", spatial}})},
      {"approximateCount", summary ? summary->features : JsonText()},
      {"crs", JsonText::array_of(systems, [](Crs crs) { return crs.uri(); })},
      {"storageCrs", is_located ? JsonText(description.storage.uri()) : JsonText()},
      {"closed", open ? JsonText() : JsonText(open.error().detail)},
      {"links", links},
  };
  members.insert(members.end() - 1, rules.begin(), rules.end());
  return JsonText::object(members);
}

// A shard that is down must not keep clients from opening layers, so the summary is optional.
Task<std::vector<Summarised>> summarise_all(Call& call, std::vector<Collection> collections,
                                            Duration patience) {
  std::vector<CollectionId> ids;
  std::ranges::transform(collections, std::back_inserter(ids), &Collection::id);
  const auto summaries =
      co_await within(call.env, patience, call.database.summarise(std::move(ids)), Error{Errc::unavailable});
  std::vector<Summarised> all;
  for (const Collection& collection : collections) {
    all.push_back(Summarised::of(
        call, collection, summaries ? std::optional((*summaries)[all.size()]) : std::nullopt, collection));
    if (all.size() % kSummariesAtOnce == 0) co_await give_way(call.env);
  }
  co_return all;
}

Task<Summarised> summarise(Call& call, Collection collection, Duration patience = kCatalogPatience) {
  Summarised one =
      std::move((co_await summarise_all(call, std::vector{std::move(collection)}, patience)).front());
  co_await add_progress(call, one.collection, one.rules);
  co_return one;
}

// Also checks the workspace in the path.
Task<Status> prepare(Call& call) {
  CO_TRY(co_await as_a_first_step(call, confirm_descriptions(call)));
  if (call.workspace != kLiveMap) CO_TRY(co_await call.database.workspace(call.session, call.workspace));
  co_return Done{};
}

Task<Result<Collection>> named_collection(Call& call) {
  CO_TRY(co_await prepare(call));
  co_return co_await look_up(call, [&call] { return find_collection(call, call.collection); });
}

// What the body leaves out stays as it is. A schema that is enforced, or proposed, is kept with the rules.
Result<Terms> amended(const Call& call, const JsonObject& body, Terms terms,
                      std::optional<Description> schema) {
  const Duration history = TRY(history_in(body, terms.history));
  if (history < terms.history && !call.session.admin)
    return Error{Errc::forbidden, "only an admin may shorten a collection's history"};
  const std::optional<bool> approval = TRY(wanted_approval(call, body, terms.needs_approval));
  std::optional<Bytes> tiles;
  Description description = TRY(retitled(Description::of(terms.description.view()), body, tiles));
  if (schema)
    std::tie(description.properties, description.keywords) = std::pair(schema->properties, schema->keywords);
  return Terms{TRY(checked_encoding(description)), history, approval.value_or(terms.needs_approval)};
}

// Every decision is made on `was`, and one command carries them all out, or fails with Errc::stale.
Task<Result<Asked>> change(Call& call, const JsonObject& body, const Collection& was, Instant deadline) {
  const Collection base = CO_TRY(vouched_for(call, was, CO_TRY(storage_in(body))));
  const Bytes described = CO_TRY(amended(Description::of(base), body));
  const Description description = Description::of(BytesView(described));
  Collection wanted = base;
  const Asked asked = CO_TRY(co_await change_rules(call, body, wanted, description, deadline));
  const auto schema = is_to_enforce(wanted) ? std::nullopt : std::optional(description);
  // What comes with new rules waits for them. What comes later must not be undone when they stand.
  if (is_being_checked(wanted) && (asked.proposal != 0 || wanted.proposal->terms)) {
    std::optional<Terms>& terms = wanted.proposal->terms;
    const bool keeps_schema = terms && !CO_TRY(body.find<JsonElement>("schema"));
    terms = CO_TRY(amended(call, body, terms.value_or(base.terms()), keeps_schema ? std::nullopt : schema));
  }
  const Terms terms = CO_TRY(amended(call, body, base.terms(), schema));
  if (asked.proposal == 0) wanted.set(terms);
  if (wanted.proposal && wanted.proposal->terms == wanted.terms()) wanted.proposal->terms.reset();

  const bool ends =
      (was.rules && was.rules != wanted.rules) || (was.needs_approval && !wanted.needs_approval);
  if (call.keyed) call.keyed->proposal = asked.proposal;
  Errand errand = call.errand(deadline, format_hex(was.id));
  if (ends) wanted.ending = CO_TRY(co_await call.database.begin_ending(deadline));
  CO_TRY(co_await call.catalog.redefine_collection(was, wanted, std::move(errand)));
  co_return asked;
}

// The collection that an earlier try made.
Result<Collection> made_by(const Call& call, const Collection& wanted) {
  Result<Collection> earlier = find_collection(call, wanted.name);
  if (earlier && earlier->request == wanted.request) return earlier;
  return Error{Errc::deleted, "the collection that this Idempotency-Key made has been deleted"};
}

Task<Result<Collection>> make(Call& call, const JsonObject& body, Collection& wanted, Instant deadline) {
  wanted.needs_approval = CO_TRY(wanted_approval(call, body, false)) == true;
  CO_TRY(co_await add_rules(call, body, wanted));
  CO_TRY(co_await fix_conversions(call.env, {&wanted, 1}));
  Result<Collection> made = co_await call.catalog.create_collection(wanted, call.errand(deadline));
  while (made.is(Errc::stale)) {
    if (!co_await call.database.fence(deadline) || call.env.now() >= deadline)
      co_return Error{Errc::unavailable,
                      "the deletion of the last collection of that name has yet to reach every shard"};
    made = co_await call.catalog.create_collection(wanted, call.errand(deadline));
  }
  if (made || CO_TRY(call.retry_key()).empty()) co_return made;
  const Result<Collection> earlier = made_by(call, wanted);
  co_return earlier ? earlier : made;
}

}  // namespace

Reply list_collections(Call& call) {
  CO_TRY(co_await prepare(call));
  auto known = std::views::values(call.catalog.view().collections) |
               std::views::filter([&](const Collection& one) { return call.session.may_read(one.name); });
  std::vector<Summarised> summarised =
      co_await summarise_all(call, std::vector(known.begin(), known.end()), kCatalogPatience);
  const JsonText links = JsonText::array({link("self", kJson, call.service_url() + "/collections")});
  co_return respond_with_each(JsonText::object({{"links", links}}), "collections", std::move(summarised),
                              describe);
}

Reply create_collection(Call& call) {
  JsonParser parser;
  const JsonObject body = CO_TRY(JsonObject::parse(
      parser, call.request.body,
      {"id", "ids", "storageCrs", "title", "description", "schema", "enforce", "noOverlap", "notCrossedBy",
       "historySeconds", "requireApproval", "tiles", "indexes", "references", "joints"}));
  Collection wanted = CO_TRY(parse_collection(body));
  CO_TRY(require_role(call.session, Account::Role::editor, wanted.name));
  // Even without a key it must tell this collection from one that a restore has lost, and that had its
  // number.
  const std::string key = CO_TRY(call.retry_key_with_body());
  const Bytes occasion = call.catalog.view().secret + wanted.name + encode(call.env.now().time_since_epoch());
  wanted.request = hash128(key.empty() ? occasion : key + call.session.user)[0];
  const Instant deadline = call.deadline();
  const Collection made =
      CO_TRY(call.earlier ? made_by(call, wanted) : co_await make(call, body, wanted, deadline));
  std::ignore =
      co_await call.catalog.compare_copies(deadline);  // So that they list it without the catalogue.
  const Collection settled = CO_TRY(co_await await_rules(call, made, deadline));
  wanted.needs_approval = CO_TRY(body.find<bool>("requireApproval")) == true;
  wanted.rules = settled.rules;
  wanted.proposal = settled.proposal;
  const std::string url = call.collection_url(wanted.name);
  HttpResponse response = created(url, describe(Summarised::of(call, wanted, CollectionSummary{}, settled)));
  if (is_being_checked(settled)) response.status = 202;
  co_return response;
}

Reply get_collection(Call& call) {
  Collection collection = CO_TRY(co_await named_collection(call));
  co_return respond(200, describe(co_await summarise(call, std::move(collection))));
}

Reply patch_collection(Call& call) {
  const Instant deadline = call.deadline();
  JsonParser parser;
  const Result<JsonObject> body =
      JsonObject::parse(parser, call.request.body,
                        {"title", "description", "schema", "enforce", "noOverlap", "notCrossedBy",
                         "historySeconds", "requireApproval", "tiles", "indexes", "addIndexes", "dropIndexes",
                         "storageCrs", "references", "joints"});
  std::optional<CollectionId> id;
  if (call.earlier) id = static_cast<CollectionId>(parse_hex(call.earlier->note).value_or(0));
  for (;;) {
    // What looks like no change is not sent to the catalogue, so a cached collection will not do.
    if (const Status refreshed = co_await call.catalog.refresh(deadline); !refreshed)
      co_return Error{Errc::unavailable, refreshed.error().detail};
    const Collection was = CO_TRY(id ? find_collection(call, *id) : find_collection(call, call.collection));
    id = was.id;
    CO_TRY(body);
    const Result<Asked> asked = call.earlier ? Asked{.proposal = call.earlier->proposal}
                                             : co_await change(call, *body, was, deadline);
    if (asked.is(Errc::stale)) continue;
    const Result<Violations> against = co_await await_verdict(call, was.id, CO_TRY(asked), deadline);
    if (against.is(Errc::stale)) continue;
    if (!CO_TRY(against).empty()) co_return refuse_violations(call, *against);

    Collection collection = CO_TRY(find_collection(call, was.id));
    const bool waits = is_being_checked(collection) && collection.proposal->id == asked->proposal;
    // A check that waits for a shard can be called off without that shard, if nothing else changes.
    const bool calls_off = is_being_checked(was) && asked->proposal == 0 && !is_being_checked(collection) &&
                           collection.terms() == was.terms() && collection.rules == was.rules;
    // Even without a change, since it may be the repeat of a request that died before it had told the shards.
    if (!waits && (!calls_off || CO_TRY(body->find<JsonElement>("historySeconds")) ||
                   CO_TRY(body->find<bool>("requireApproval"))))
      CO_TRY(co_await call.database.fence(deadline));
    const Duration patience = std::clamp<Duration>(deadline - call.env.now(), 0s, kCatalogPatience);
    co_return respond(waits ? 202 : 200, describe(co_await summarise(call, std::move(collection), patience)));
  }
}

}  // namespace varde::api
