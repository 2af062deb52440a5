#include "api/collection/dataset.h"

#include "api/collection/session_editions.h"
#include "api/http/first_steps.h"
#include "api/old/damage.h"
#include "api/read/resume_token.h"
#include "base/rules.h"

namespace varde::api {
namespace {

constexpr char kDescriptionVersion = 1;
constexpr std::string_view kEastFirst = ":xy";
constexpr Crs kLatitudeFirst{kWgs84, true, true}, kTiles{kWebMercator, false, false};

Result<const Collection*> cached(const Call& call, std::string_view name) {
  const auto& collections = call.catalog.view().collections;
  const auto found = collections.find(name);
  if (found == collections.end() || !call.session.may_read(name)) return no_such_collection(name);
  return &found->second;
}

bool may_be_newer_than_workspace(const Call& call, const Dataset& dataset) {
  return dataset.succession && call.workspace != kLiveMap;
}

// A session's read may be given a time in the past, under a follower's grant. A collection that has arrived
// was filled beneath such grants, and only those from its arrival on vouch for all of it.
void read_from_its_beginning(Call& call, const Dataset& dataset) {
  if (dataset.succession && call.session.token && enforced("reads-above-arrival"))
    call.session.token = std::max(*call.session.token, dataset.succession->since);
}

Task<Result<Dataset>> confirm_dataset(Call& call) {
  const Dataset dataset = CO_TRY(co_await look_up(call, [&] { return find_dataset(call, call.collection); }));
  read_from_its_beginning(call, dataset);
  if (may_be_newer_than_workspace(call, dataset))
    CO_TRY(co_await check_workspace_knows(call, *dataset.succession));
  co_return dataset;
}

}  // namespace

bool Description::readable(const Collection& collection) {
  const BytesView bytes = collection.description.view();
  return bytes.empty() || (bytes.front() == kDescriptionVersion && decode<Description>(bytes.substr(1)));
}

Description Description::of(const Collection& collection) {
  Description description = of(collection.description.view());
  if (collection.rules && !collection.rules->only_indexes) {
    description.properties = collection.rules->properties;
    description.keywords = collection.rules->keywords;
    if (description.keywords.empty()) description.keywords = kNoKeywords;
  }
  return description;
}

Description Description::of(BytesView encoded) {
  if (encoded.empty()) return {};
  VARDE_CHECK(encoded.front() == kDescriptionVersion);
  return decode_trusted<Description>(encoded.substr(1));
}

Bytes Description::encoded() const { return kDescriptionVersion + encode(*this); }

bool describes_properties(simdjson::dom::element properties) {
  simdjson::dom::object members;
  if (properties.get(members) != simdjson::SUCCESS) return false;
  bool described = true;
  for (const auto& member : members) described = described && member.value.is_object();
  return described;
}

bool has_projected_collection(const CatalogView& view) {
  return std::ranges::any_of(view.collections,
                             [](const auto& named) { return !Dataset::of(named.second).storage.geographic; });
}

Task<Result<PinScope>> pin_scope(Call& call, std::optional<Box> degrees) {
  constexpr double kMargin = 0.01;  // So that its cover holds those of the searches within it.
  PinScope scope{degrees};
  if (!degrees) co_return scope;
  scope.projected = has_projected_collection(call.catalog.view());
  std::set<uint32_t> distinct;
  for (const auto& [name, collection] : call.catalog.view().collections) {
    const Crs storage = Dataset::of(collection).storage;
    if (storage.epsg != kWgs84) distinct.insert(storage.epsg);
  }
  const std::vector systems(distinct.begin(), distinct.end());
  const auto include = [&](size_t i) -> Status {
    charge(1ms);
    const Box cover = TRY(Area::of(degrees->grown(kMargin), {.storage = systems[i]})).cover();
    if (cover.touches(kWorld)) scope.box = scope.box->merged(cover.clipped(kWorld));
    return Done{};
  };
  CO_TRY(co_await Meter(call.env).repeat(systems.size(), include));
  co_return scope;
}

Result<Crs> requested_crs(std::string_view name) {
  const size_t mark = name.rfind(kEastFirst);
  if (mark == std::string_view::npos) return Crs::parse(name);
  return TRY(Crs::parse(std::string(name).erase(mark, kEastFirst.size()))).as_stored();
}

std::string name_in_reply(Crs crs) {
  std::string name = crs.uri();
  if (crs != Crs{} && Crs::parse(name)->north_first != crs.north_first) name += kEastFirst;
  return name;
}

Result<Crs> crs_of_boxes(const Call& call) {
  return requested_crs(call.parameter("bbox-crs").value_or("CRS84"));
}

Result<std::optional<Box>> in_degrees(const Call& call, const std::optional<Box>& box,
                                      std::string_view member) {
  const Crs crs = TRY(crs_of_boxes(call));
  if (!box) return box;
  const Box given = east_first(crs, *box);
  if (crs.epsg != kWgs84) return std::optional(TRY(Chart::of(crs.epsg)).around(given).value_or(kWorld));
  TRY(check_degrees(given, member));
  return std::optional(given);
}

Dataset Dataset::of(const Collection& collection) {
  return {collection.id, collection.client_ids, Description::of(collection).storage, collection.succession};
}

Bytes Dataset::dialect() const { return encode(std::pair(client_ids, storage)); }

FeatureId Dataset::feature_id(std::string_view name) const {
  const std::optional<FeatureId> made_here = client_ids ? std::nullopt : parse_id(name);
  return made_here ? *made_here : id_for_name(name);
}

std::vector<Crs> Dataset::offered_crs() const {
  std::vector<Crs> offered{Crs{}, kLatitudeFirst, kTiles};
  if (std::ranges::find(offered, storage) == offered.end()) offered.push_back(storage);
  return offered;
}

Result<Crs> Dataset::crs(std::optional<std::string_view> named, bool binary) const {
  if (!named) return binary ? storage.as_stored() : Crs{};
  if (*named == "stored") return storage.as_stored();
  const Crs crs = TRY(requested_crs(*named));
  const std::vector<Crs> offered = offered_crs();
  if (std::ranges::find(offered, crs.epsg, &Crs::epsg) == offered.end()) {
    return fail(Errc::invalid, "this collection is not offered in {}; its description lists what is",
                crs.uri());
  }
  return crs;
}

Result<Box> Dataset::cover(const Box& degrees) const {
  return TRY(Area::of(degrees, {.storage = storage.epsg})).cover();
}

Error no_such_collection(std::string_view name) {
  return fail(Errc::not_found, "there is no collection '{}'", name);
}

Result<Collection> find_collection(const Call& call, CollectionId id) {
  const Collection* collection = call.catalog.view().collection_with(id);
  if (collection != nullptr && call.session.may_read(collection->name)) return *collection;
  if (call.catalog.view().definitions.is_deleted(id)) return collection_deleted();
  return fail(Errc::not_found, "there is no collection number {}", id);
}

Result<Collection> find_collection(const Call& call, std::string_view name) {
  return *TRY(cached(call, name));
}

bool is_hidden(const Call& call, CollectionId id) {
  if (!call.session.rights) return false;
  const Collection* collection = call.catalog.view().collection_with(id);
  return collection != nullptr && !call.session.may_read(collection->name);
}

Result<Dataset> find_dataset(const Call& call, std::string_view name) {
  const Collection& collection = *TRY(cached(call, name));
  for (const std::string_view parameter : {"snapshot", "since"}) {
    if (!collection.succession) break;
    if (TRY(time_in(call, parameter)).value_or(kForever) < collection.succession->since)
      return fail(Errc::deleted, "'{}' has been deleted and made anew since that time: search again", name);
  }
  const Dataset dataset = Dataset::of(collection);
  TRY(check_undamaged(collection, dataset.storage));
  return dataset;
}

Task<Status> check_workspace_knows(Call& call, Succession succession) {
  if (CO_TRY(co_await as_a_first_step(call, call.database.workspace(call.session, call.workspace))).base >=
      succession.since)
    co_return Done{};
  co_return Error{
      Errc::deleted,
      "the collection has been deleted and made anew since the workspace's base: rebase to use the new one"};
}

Task<Status> confirm_descriptions(Call& call) {
  constexpr Duration kShardPatience = 4s;  // Outlasts an election.
  const Status refreshed = co_await call.catalog.refresh(call.env.now() + kRefreshPatience);
  if (refreshed) co_return Done{};
  if (!shards_can_vouch_for_descriptions(call))
    co_return co_await call.catalog.refresh(call.env.now() + kShardPatience);
  const Instant deadline = call.env.now() + kShardPatience;
  if (call.collection.empty()) CO_TRY(co_await call.catalog.compare_copies(deadline));
  const Result<const Collection*> named = cached(call, call.collection);
  const Status current = co_await call.database.check_definitions_current(
      named ? std::optional((*named)->id) : std::nullopt, deadline);
  if (current) co_return Done{};
  co_return fail(Errc::unavailable, "{}, and {}", refreshed.error().detail, current.error().detail);
}

Task<Result<Collection>> confirmed_collection(Call& call, CollectionId id) {
  constexpr Duration kShardPatience = 500ms;
  if (!co_await call.database.check_definitions_current(id, call.env.now() + kShardPatience))
    CO_TRY(co_await call.catalog.refresh(call.env.now() + kRefreshPatience));
  co_return find_collection(call, id);
}

Soon<Result<Dataset>> dataset_of(Call& call) {
  Result<Dataset> dataset = find_dataset(call, call.collection);
  if (!dataset || may_be_newer_than_workspace(call, *dataset)) return confirm_dataset(call);
  read_from_its_beginning(call, *dataset);
  return dataset;
}

}  // namespace varde::api
