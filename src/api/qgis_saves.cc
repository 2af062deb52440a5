#include "api/qgis_saves.h"

#include "api/field_types.h"
#include "api/qgis.h"
#include "api/qgis_values.h"
#include "api/qgis_vertices.h"
#include "api/schema.h"
#include "base/hash.h"
#include "db/keys.h"
#include "db/writes.h"

namespace varde::api {
namespace {

using Op = Write::Op;

constexpr uint32_t kMostNeighbours = 2000;
// A split shortens the old feature first, so its other vertices are only in the past.
constexpr Duration kLongestSave = 1min;

class Values {
 public:
  explicit Values(BytesView properties) {
    charge(per_kilobyte(5us, properties.size()));
    for (const auto& [key, value] : json::members(properties)) by_key_.emplace(key, value);
  }
  BytesView operator[](BytesView key) const {  // Empty if it is absent.
    const auto found = by_key_.find(key);
    return found == by_key_.end() ? "" : found->second;
  }

 private:
  std::map<BytesView, BytesView> by_key_;
};

bool has_the_values_of(std::span<const json::Member> sent, Feature source) {
  const Values values(source.properties());
  return std::ranges::all_of(
      sent, [&](const json::Member& member) { return stands_for(member.value, values[member.key]); });
}

}  // namespace

Task<Status> QgisSave::add(Edit& edit, Stated stated) {
  if (!is_from_qgis_layer(call_)) {
    if (is_from_qgis(call_) && call_.workspace == kLiveMap && stated.op != Op::insert && !stated.if_match) {
      co_return Error{
          Errc::stale,
          "this may overwrite a colleague's change: add the layer again, once no upgrade is under "
          "way. A program can send If-Match, with * to write blindly"};
    }
    co_return co_await edit.add(stated);
  }
  dataset_ = edit.dataset();
  crs_ = CO_TRY(crs_for(call_, dataset_, call_.header("content-crs"), false));
  if (call_.workspace != kLiveMap)
    base_ = CO_TRY(co_await call_.database.workspace(call_.session, call_.workspace)).base;
  // The condition only bridges the time to the commit. In a workspace, other fields may still merge.
  if (!stated.if_match) edit.transaction.conditions.tracked = false;
  deed_ = stated.op == Op::insert ? Deed::inserted : Deed::changed;
  CO_TRY(co_await (deed_ == Deed::inserted ? prepare_insert(stated) : prepare_change(stated)));
  CO_TRY(co_await edit.add(stated));
  edit.transaction.writes.front().id = id_;
  co_return Done{};
}

Task<Result<Outcome>> QgisSave::commit(Edit& edit) {
  if (done_) co_return Outcome{*done_, {id_}};
  Outcome outcome = CO_TRY(co_await edit.commit());
  if (is_from_qgis_layer(call_) && !outcome.refused && call_.request.method != "DELETE") {
    // Without the note, the layer's next change to the feature is refused.
    std::ignore = co_await call_.database.keys().note(note_of(deed_, id_, outcome.at), id_.home,
                                                      call_.env.now() + kCatalogPatience);
    if (deed_ == Deed::inserted) co_await tries_.note_insert();
  }
  co_return std::move(outcome);
}

Task<> QgisSave::note_refusal() {
  if (is_from_qgis_layer(call_) && call_.request.method == "POST")
    co_await tries_.note_refusal(std::min(deadline_, call_.env.now() + kCatalogPatience));
}

Task<Result<Page>> QgisSave::read(FeatureId id) {
  Session fresh = call_.session;
  fresh.token.reset();
  co_return co_await call_.database.search(
      fresh, {.workspace = call_.workspace, .query = {.collection = dataset_.id, .id = id}, .track = false});
}

Bytes QgisSave::note_of(Deed deed, FeatureId id, Timestamp version) const {
  return fmt::format("{} {} {} {} {} {}", call_.opening->token, call_.workspace, dataset_.id,
                     static_cast<int>(deed), format_id(id), format_timestamp(version));
}

Task<Result<bool>> QgisSave::has(Deed deed, FeatureId id, Timestamp version) {
  return call_.database.keys().is_noted(note_of(deed, id, version), id.home, call_.deadline());
}

Task<Result<bool>> QgisSave::wrote(FeatureId id, Timestamp version) {
  if (CO_TRY(co_await has(Deed::changed, id, version))) co_return true;
  co_return co_await has(Deed::inserted, id, version);
}

// A later read proves nothing: QGIS keeps the feature that it fetched first, and edits made to that.
Task<Status> QgisSave::check_seen(Timestamp version) {
  const Opening& opening = *call_.opening;
  // A rebase brings in versions from before the opening.
  const Timestamp seen = base_ == opening.base ? opening.at : std::min(opening.at, opening.base);
  if (version <= seen || CO_TRY(co_await wrote(id_, version))) co_return Done{};
  co_return fail(Errc::stale, "'{}' has been changed since this layer was opened: add the layer again",
                 call_.id);
}

Task<Status> QgisSave::prepare_change(Stated& stated) {
  id_ = dataset_.feature_id(call_.id);
  const Page page = CO_TRY(co_await read(id_));
  if (page.count == 0) {
    if (stated.op != Op::erase || stated.if_match)
      co_return fail(Errc::not_found, "'{}' has no feature '{}'", call_.collection, call_.id);
    done_ = page.snapshot;  // After a failed save QGIS deletes everything again, and stops at a refusal.
    co_return Done{};
  }
  BytesView rows = page.rows;
  const auto [old, version] = take_row(rows);
  if (!stated.if_match) {
    CO_TRY(co_await check_seen(version));
    stated.if_match = std::vector{version};
  }
  if (stated.op == Op::replace) {
    CO_TRY(co_await restore_vertices(stated.feature, kScaleOfInserts, page.rows));
    const Feature sent(stated.feature);
    stated.feature =
        with_properties(sent, CO_TRY(co_await restore_values(sent.properties(), old.properties())));
  }
  if (stated.patch.geometry) {
    const Bytes around = CO_TRY(co_await rows_around(Feature(*stated.patch.geometry), false));
    CO_TRY(co_await restore_vertices(*stated.patch.geometry, kScaleOfPatches, page.rows + around));
  }
  if (!stated.patch.properties.empty())
    stated.patch.properties = CO_TRY(co_await restore_values(stated.patch.properties, old.properties()));
  co_return Done{};
}

// QGIS repeats an insert whose reply is lost, and all of a save's inserts if one fails. So the id follows
// from the request. Once the layer has changed that feature, the same request means another.
Task<Status> QgisSave::choose_id(Stated& stated) {
  Hasher hasher;
  Meter meter(call_.env);
  hasher.add(call_.opening->token + call_.session.user);
  co_await hash_in_slices(meter, hasher, call_.request.body);
  const Bytes request = encode(hasher.finish());
  const Conversion storing = CO_TRY(Conversion::between(crs_, dataset_.storage.as_stored()));
  const Bytes stored = CO_TRY(co_await storing.apply(call_.env, Feature(stated.feature)));
  for (uint64_t earlier = 0;; ++earlier) {
    const uint64_t tag = hash128(request + encode(earlier))[0];
    const Bytes client_id = dataset_.client_ids ? made_up_client_id(tag) : Bytes();
    const Key home = Feature(stored).has_geometry() ? Feature(stored).birthplace() : off_map_key(tag);
    id_ = dataset_.client_ids ? id_for_name(client_id) : FeatureId{home, tag};
    stated.feature = with_id(Feature(stated.feature), {}, client_id);
    const Page page = CO_TRY(co_await read(id_));
    if (page.count == 0) co_return Done{};
    BytesView rows = page.rows;
    const Timestamp version = take_row(rows).second;
    if (CO_TRY(co_await has(Deed::changed, id_, version))) continue;
    done_ = version;
    co_return Done{};
  }
}

Task<Status> QgisSave::prepare_insert(Stated& stated) {
  CO_TRY(co_await choose_id(stated));
  CO_TRY(co_await tries_.admit(Feature(stated.feature), done_ ? std::optional(id_) : std::nullopt));
  if (done_) co_return Done{};
  const Bytes around = CO_TRY(co_await rows_around(Feature(stated.feature), true));
  const std::vector<bool> touched =
      CO_TRY(co_await restore_vertices(stated.feature, kScaleOfInserts, around));
  const Feature sent(stated.feature);
  const std::vector<json::Member> values = json::members(sent.properties());
  BytesView source;
  Meter meter(call_.env);
  size_t row = 0;
  for (BytesView rows = around; !rows.empty(); ++row) {
    co_await meter.pace();
    const auto [neighbour, version] = take_row(rows);
    charge(per_kilobyte(1us, sent.properties().size()));
    if (!has_the_values_of(values, neighbour)) continue;
    // The other half of a split, which may have fields that the layer lacks.
    if (touched[row] && version > call_.opening->at &&
        CO_TRY(co_await has(Deed::changed, neighbour.id(), version))) {
      stated.feature = with_properties(sent, neighbour.properties());
      co_return Done{};
    }
    if (source.empty()) source = neighbour.properties();
  }
  stated.feature = with_properties(sent, CO_TRY(co_await restore_values(sent.properties(), source)));
  co_return Done{};
}

Task<Result<Bytes>> QgisSave::rows_around(Feature sent, bool also_past) {
  if (!sent.has_geometry()) co_return Bytes();
  const Conversion storing = CO_TRY(Conversion::between(crs_, dataset_.storage.as_stored()));
  const Bytes stored = CO_TRY(co_await storing.apply(call_.env, sent));
  const double rounding = dataset_.storage.geographic ? 1e-6 : 0.2;
  Search search{
      .workspace = call_.workspace,
      .query = {.collection = dataset_.id, .bbox = from_grid(Feature(stored).box()).grown(rounding)},
      .limit = kMostNeighbours,
      .track = false,
      .storage = dataset_.storage.epsg};
  Bytes rows;
  for (const bool past : {false, true}) {
    if (past && !also_past) break;
    Session session = call_.session;
    const Result<Page> page = co_await call_.database.search(session, search);
    if (page.is(Errc::history_gone) || (past && page.is(Errc::deleted))) break;
    if (!page) co_return page.error();
    rows += page->rows;
    search.workspace = kLiveMap;
    search.snapshot =
        call_.workspace == kLiveMap ? std::max(call_.opening->at, page->snapshot - kLongestSave) : base_;
  }
  co_return rows;
}

Task<Result<std::vector<bool>>> QgisSave::restore_vertices(Bytes& sent, double scale, Bytes known) {
  if (!Feature(sent).has_geometry()) co_return std::vector<bool>();
  const Duration cost = cost_to_convert(sent.size() + known.size());
  auto job = [sent, scale, known = std::move(known), stored = dataset_.storage.as_stored(), crs = crs_] {
    return unround(Feature(sent), scale, known, stored, crs);
  };
  Unrounded restored = CO_TRY(co_await run_whole(call_.env, cost, std::move(job)));
  sent = std::move(restored.feature);
  co_return std::move(restored.touched);
}

// What `source` does not settle, the field's other values do.
Task<Result<Bytes>> QgisSave::restore_values(BytesView sent, BytesView source) {
  if (!sent.starts_with('{')) co_return Bytes(sent);
  const Values olds(source);
  std::optional<FieldKinds> fields;
  json::ObjectWriter restored;
  Meter meter(call_.env);
  for (const auto& [key, value] : json::members(sent)) {
    co_await meter.pace();
    charge(per_kilobyte(5us, value.size()));
    if (const BytesView old = olds[key]; !old.empty() && stands_for(value, old)) {
      restored.add({key, old});
      continue;
    }
    const std::optional<Bytes> spelt = value_spelt_by(value);
    if (spelt && !fields) fields = CO_TRY(co_await kinds_of_fields(call_));
    restored.add({key, spelt && is_meant_as_json(kind_of(*spelt), (*fields)[Bytes(key)]) ? *spelt : value});
  }
  co_return restored.finish();
}

}  // namespace varde::api
