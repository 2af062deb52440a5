#include "api/compat/qgis_saves.h"

#include <ranges>

#include "api/compat/escaped_ids.h"
#include "api/compat/qgis_digits.h"
#include "api/compat/qgis_pieces.h"
#include "api/compat/qgis_reshaped.h"
#include "api/compat/qgis_schema.h"
#include "api/compat/qgis_values.h"
#include "base/hash.h"
#include "coordinator/commit/writes.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/converted.h"

namespace varde::api {
namespace {

using Op = Write::Op;

constexpr Timestamp kAnyVersion = kForever;  // In the note of a deed.
constexpr uint32_t kMostNeighbours = 2000;
constexpr size_t kEnoughBytesOfNeighbours = 16 << 20;
// A split shortens the old feature first, so its other vertices are only in the past: before the save
// began, but after the one before it.
constexpr std::array<Duration, 4> kAgesOfSave{2s, 10s, 1min, 4min};
// A save may be finished much later than that, so the old shape is kept too, within these bounds. In metres
// the rounding is too fine to be worth large copies.
constexpr size_t kMostKeptBytesInDegrees = 15 << 20, kMostKeptBytesInMetres = 1 << 20, kMostKeptShapes = 32;

Bytes shape_of(Feature feature) { return with_id(Feature(with_properties(feature, "null")), {}, ""); }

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

Task<Status> QgisSave::add(Edit& edit, Stated& stated) {
  // It sends an attribute's whole new value, and a merge would keep the keys that were removed from an
  // object.
  stated.patch.whole_values = stated.op == Op::update;
  drop_escaped_id(call_, stated);
  if (!call_.opening) {
    if (call_.workspace == kLiveMap && stated.op != Op::insert && !stated.if_match) {
      co_return Error{
          Errc::stale,
          "this may overwrite a colleague's change: add the layer again, once no upgrade is under "
          "way. A program can send If-Match, with * to write blindly"};
    }
    co_return co_await edit.add(stated);
  }
  dataset_ = edit.dataset();
  // Versions cannot tell, since a collection that is undeleted or restored brings its old ones.
  if (dataset_.succession && dataset_.succession->since > call_.opening->at)
    co_return Error{Errc::stale,
                    "the collection has been made anew since this layer was opened: add it again"};
  filler_ = filler_of(CO_TRY(find_collection(call_, dataset_.id)));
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

// The note of a version can only follow its commit, and may be lost. So the write's result is noted first,
// and counts as the layer's own until a second note says that its outcome is known.
Task<Result<Outcome>> QgisSave::commit(Edit& edit) {
  if (done_ && deed_ == Deed::inserted) co_await tries_.note_reply(id_);
  if (done_) co_return Outcome{*done_, {id_}};
  if (!call_.opening || call_.request.method == "DELETE") co_return co_await edit.commit();
  const Write& write = edit.transaction.writes.front();
  const Bytes result = CO_TRY(co_await result_of(write));
  // A repeat. Its result is settled already, so a second commit would have no note to fall back on.
  if (own_ && with_id(Feature(result), {}, "") == with_id(Feature(old_), {}, ""))
    co_return Outcome{*own_, {id_}};
  if (write.patch.geometry)
    CO_TRY(co_await check_pieces_can_be_added(call_, dataset_, Feature(old_), Feature(result)));
  if (write.op == Op::update) CO_TRY(noted_before_writing(co_await keep_former_shape(Feature(result))));
  CO_TRY(noted_before_writing(co_await note_joints(with_id(Feature(result), id_, ""))));
  const Turn turn = CO_TRY(co_await open_turn(Feature(result)));
  CO_TRY(noted_before_writing(
      co_await call_.database.keys().note(note_of(Stage::sent, turn), id_.home, deadline_)));
  Result<Outcome> outcome = co_await edit.commit();
  if (outcome.is(Errc::outcome_unknown)) co_return std::move(outcome);
  const bool is_written = outcome && !outcome->refused;
  co_await note_outcome(turn, is_written ? std::optional(outcome->at) : std::nullopt);
  if (is_written && deed_ == Deed::inserted) {
    co_await tries_.note_insert();
    co_await tries_.note_reply(id_);
  }
  co_return std::move(outcome);
}

// As it will be stored, since the notes go by that.
Task<Result<Bytes>> QgisSave::result_of(const Write& write) {
  Bytes result = write.op == Op::update ? CO_TRY(apply_patch(Feature(old_), write.patch)) : write.feature;
  if (!write.converted.geometry) co_return result;
  const Duration cost = 2 * cost_to_convert(old_.size() + result.size());
  auto settle = [result = std::move(result), old = old_, converted = write.converted.geometry] {
    const auto before = old.empty() ? std::nullopt : std::optional(Feature(old));
    ShownVertices shown(converted->showing());
    if (before) shown.add(*before);
    return with_geometry(Feature(result), converted->settled(before, shown));
  };
  co_return co_await run_whole(call_.env, cost, std::move(settle));
}

Task<> QgisSave::note_outcome(Turn turn, std::optional<Timestamp> version) {
  const Instant deadline = call_.env.now() + kCatalogPatience;
  Keys& keys = call_.database.keys();
  if (version && deed_ == Deed::inserted &&
      !noted_before_writing(co_await keys.note(note_of(deed_, id_, kAnyVersion), id_.home, deadline)))
    co_return;
  if (version && !co_await keys.note(note_of(deed_, id_, *version), id_.home, deadline)) co_return;
  std::ignore = co_await keys.note(note_of(Stage::settled, turn), id_.home, deadline);
}

Bytes QgisSave::note_of(Stage stage, Turn turn) const {
  return fmt::format("{} {} {} {} stage {} {:x} {}", call_.opening->token, call_.workspace, dataset_.id,
                     format_id(id_), static_cast<int>(stage), turn.content, turn.number);
}

// The first that is not settled.
Task<Result<QgisSave::Turn>> QgisSave::open_turn(Feature result) {
  charge(per_kilobyte(1us, result.bytes().size()));
  const uint64_t content = hash64(with_id(Feature(filler_->without_filled(result)), {}, ""));
  const auto is_settled = [&](uint64_t number) {
    return call_.database.keys().is_noted(note_of(Stage::settled, {content, number}), id_.home, deadline_);
  };
  const uint64_t settled = CO_TRY(co_await count_notes(is_settled));
  co_return Turn{content, settled + 1};
}

Bytes QgisSave::name_of_shape(std::string_view relation, Feature result) const {
  charge(per_kilobyte(1us, result.bytes().size()));
  return fmt::format("{} {} {} {} {} {:x}", call_.opening->token, call_.workspace, dataset_.id,
                     format_id(result.id()), relation, hash64(shape_of(result)));
}

Task<Status> QgisSave::keep_former_shape(Feature result) {
  const GridBox box = Feature(old_).box();
  const bool may_be_split = Feature(old_).has_geometry() && first_key(box) != last_key(box);
  if (!may_be_split || shape_of(Feature(old_)) == shape_of(result)) co_return Done{};
  if (!crs_.geographic && old_.size() > kMostKeptBytesInMetres) co_return Done{};
  if (old_.size() > kMostKeptBytesInDegrees)
    co_return Error{Errc::too_large,
                    "QGIS would round the vertices of a piece of so large a shape in degrees"};
  const Bytes name = name_of_shape("before", result);
  const Status kept = co_await call_.database.keys().keep_shape(name, id_.home, old_, deadline_);
  if (!crs_.geographic || (!kept && !kept.is(Errc::exists))) co_return kept;
  co_return co_await Reshapings(call_, dataset_.id, deadline_).add(Feature(old_), result, name);
}

// In stored coordinates, with room for what QGIS has rounded off.
Task<Result<Box>> QgisSave::box_around(Feature sent) {
  const Bytes stored = CO_TRY(co_await as_stored(sent));
  co_return from_grid(Feature(stored).box()).grown(dataset_.storage.geographic ? 1e-6 : 0.2);
}

Task<Result<Bytes>> QgisSave::as_stored(Feature sent) {
  const Conversion storing = CO_TRY(Conversion::between(crs_, dataset_.storage.as_stored()));
  co_return co_await storing.apply(call_.env, sent);
}

Task<> QgisSave::note_refusal() {
  if (call_.opening && call_.request.method == "POST")
    co_await tries_.note_refusal(std::min(deadline_, call_.env.now() + kCatalogPatience));
}

Task<Result<Page>> QgisSave::read(FeatureId id, bool at_base) {
  Session fresh = call_.session;
  fresh.token.reset();
  co_return co_await call_.database.search(fresh, {.workspace = at_base ? kLiveMap : call_.workspace,
                                                   .query = {.collection = dataset_.id, .id = id},
                                                   .snapshot = at_base ? std::optional(base_) : std::nullopt,
                                                   .track = false});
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

// A rebase brings in versions from before the opening, but only where the live map has changed.
Task<Result<bool>> QgisSave::was_shown(Timestamp version) {
  const Opening& opening = *call_.opening;
  if (version > opening.at) co_return false;
  if (base_ == opening.base || version <= opening.base) co_return true;
  const Result<Page> theirs = co_await read(id_, true);
  if (theirs.is(Errc::history_gone)) co_return false;
  if (!theirs) co_return theirs.error();
  BytesView rows = theirs->rows;
  co_return rows.empty() || take_row(rows).second <= opening.base;
}

// A later read proves nothing: QGIS keeps the feature that it fetched first, and edits made to that.
Task<Status> QgisSave::check_seen(Feature old, Timestamp version) {
  if (CO_TRY(co_await was_shown(version))) co_return Done{};
  own_ = version;
  if (CO_TRY(co_await wrote(id_, version))) co_return Done{};
  const Turn turn = CO_TRY(co_await open_turn(old));
  if (CO_TRY(co_await call_.database.keys().is_noted(note_of(Stage::sent, turn), id_.home, deadline_))) {
    co_await note_outcome(turn, version);
    co_return Done{};
  }
  co_return fail(Errc::stale, "'{}' has been changed since this layer was opened: add the layer again",
                 call_.id);
}

// Of a feature that this layer has added, so that drawing it again is not taken for a repeat.
Task<Status> QgisSave::note_deletion() {
  if (!CO_TRY(co_await has(Deed::inserted, id_, kAnyVersion))) co_return Done{};
  co_return noted_before_writing(
      co_await call_.database.keys().note(note_of(Deed::deleted, id_, kAnyVersion), id_.home, deadline_));
}

Task<Status> QgisSave::prepare_change(Stated& stated) {
  id_ = dataset_.feature_id(call_.id);
  const Page page = CO_TRY(co_await read(id_));
  if (page.count == 0) {
    if (stated.op != Op::erase || stated.if_match)
      co_return fail(Errc::not_found, "'{}' has no feature '{}'", call_.collection, call_.id);
    done_ = page.snapshot;  // After a failed save QGIS deletes everything again, and stops at a refusal.
    co_return co_await note_deletion();
  }
  BytesView rows = page.rows;
  const auto [old, version] = take_row(rows);
  old_ = old.bytes();
  if (!stated.if_match) {
    CO_TRY(co_await check_seen(old, version));
    stated.if_match = std::vector{version};
  }
  if (stated.op == Op::erase && version > call_.opening->at) CO_TRY(co_await note_deletion());
  if (stated.op == Op::replace) {
    CO_TRY(co_await restore_vertices(stated.feature, kScaleOfInserts, page.rows));
    const Feature sent(stated.feature);
    stated.feature =
        with_properties(sent, CO_TRY(co_await restore_values(sent.properties(), old.properties())));
  }
  if (stated.patch.geometry) {
    const Bytes around = CO_TRY(co_await rows_around(Feature(*stated.patch.geometry)));
    CO_TRY(co_await restore_vertices(*stated.patch.geometry, kScaleOfPatches, page.rows + around));
    CO_TRY(co_await keep_added_joints(*stated.patch.geometry, page.rows + around));
  }
  if (!stated.patch.properties.empty())
    stated.patch.properties = CO_TRY(co_await restore_values(stated.patch.properties, old.properties()));
  co_return Done{};
}

// QGIS repeats an insert whose reply is lost, and all of a save's inserts if one fails. So the id follows
// from the request. Once the layer has changed or deleted that feature, the same request means another.
// Whatever a colleague has done to it stays, also if that is to delete it.
Task<Result<bool>> QgisSave::choose_id(Stated& stated) {
  Hasher hasher;
  Meter meter(call_.env);
  hasher.add(call_.opening->token + call_.session.user);
  co_await hash_in_slices(meter, hasher, call_.request.body);
  const Bytes request = encode(hasher.finish());
  const Bytes stored = CO_TRY(co_await as_stored(Feature(stated.feature)));
  for (uint64_t earlier = 0;; ++earlier) {
    const uint64_t tag = hash128(request + encode(earlier))[0];
    const Bytes client_id = dataset_.client_ids ? made_up_client_id(tag) : Bytes();
    const Key home = Feature(stored).has_geometry() ? Feature(stored).birthplace() : off_map_key(tag);
    id_ = dataset_.client_ids ? id_for_name(client_id) : FeatureId{home, tag};
    stated.feature = with_id(Feature(stated.feature), {}, client_id);
    const Page page = CO_TRY(co_await read(id_));
    if (page.count == 0) {
      if (!CO_TRY(co_await has(Deed::inserted, id_, kAnyVersion))) co_return false;
      if (CO_TRY(co_await has(Deed::deleted, id_, kAnyVersion))) continue;
      done_ = page.snapshot;
      co_return true;
    }
    BytesView rows = page.rows;
    const Timestamp version = take_row(rows).second;
    if (CO_TRY(co_await has(Deed::changed, id_, version))) continue;
    done_ = version;
    co_return false;
  }
}

Task<Status> QgisSave::prepare_insert(Stated& stated) {
  const bool is_deleted = CO_TRY(co_await choose_id(stated));
  CO_TRY(
      co_await tries_.admit(Feature(stated.feature), done_ ? std::optional(id_) : std::nullopt, is_deleted));
  if (done_) co_return Done{};
  const Bytes present = CO_TRY(co_await rows_around(Feature(stated.feature)));
  const Bytes around = present + CO_TRY(co_await former_rows_around(Feature(stated.feature), present));
  const std::vector<SharedVertices> shared =
      CO_TRY(co_await restore_vertices(stated.feature, kScaleOfInserts, around));
  const Feature sent(stated.feature);
  const Bytes copied = filler_->without_filled(sent);
  const std::vector<json::Member> values = json::members(Feature(copied).properties());
  std::map<FeatureId, const SharedVertices*> still_shared;
  BytesView source;
  Meter meter(call_.env);
  size_t row = 0;
  for (BytesView rows = around; !rows.empty(); ++row) {
    co_await meter.pace();
    const bool is_present = around.size() - rows.size() < present.size();
    const Feature neighbour = take_row(rows).first;
    charge(per_kilobyte(1us, sent.properties().size()));
    if (is_present) still_shared[neighbour.id()] = &shared[row];
    const auto still = still_shared.find(neighbour.id());
    const bool gave_vertices =
        still == still_shared.end()
            ? shared[row].size() > 1
            : !still->second->empty() && !std::ranges::includes(*still->second, shared[row]);
    const bool is_alike = has_the_values_of(values, neighbour);
    // The feature that was split, which may have fields that the layer lacks.
    if ((gave_vertices || (is_alike && !shared[row].empty())) &&
        CO_TRY(co_await has_changed(neighbour.id()))) {
      stated.feature =
          with_properties(sent, CO_TRY(co_await values_of_piece(sent.properties(), neighbour.properties())));
      co_return Done{};
    }
    if (is_alike && source.empty()) source = neighbour.properties();
  }
  stated.feature = with_properties(sent, CO_TRY(co_await restore_values(sent.properties(), source)));
  co_return Done{};
}

Task<Result<bool>> QgisSave::has_changed(FeatureId id) {
  const Page page = CO_TRY(co_await read(id));
  if (page.count == 0) co_return false;
  BytesView rows = page.rows;
  const Timestamp version = take_row(rows).second;
  co_return version > call_.opening->at&& CO_TRY(co_await has(Deed::changed, id, version));
}

// Those of the whole, but for what the user has changed.
Task<Result<Bytes>> QgisSave::values_of_piece(BytesView sent, BytesView whole) {
  const Values olds(whole);
  json::ObjectWriter differing, piece;
  for (const json::Member& member : json::members(sent)) {
    if (!stands_for(member.value, olds[member.key])) differing.add(member);
  }
  const Bytes changes = CO_TRY(co_await restore_values(differing.finish(), whole));
  const Values news(changes);
  for (const auto& [key, value] : json::members(whole))
    piece.add({key, news[key].empty() ? value : news[key]});
  for (const json::Member& member : json::members(changes)) {
    if (olds[member.key].empty()) piece.add(member);
  }
  co_return piece.finish();
}

// `at_base` reads the live map in place of the workspace. What is no longer kept gives no rows.
Task<Result<Bytes>> QgisSave::rows_around(Feature sent, std::optional<Timestamp> past, bool at_base) {
  if (!sent.has_geometry()) co_return Bytes();
  const Box box = CO_TRY(co_await box_around(sent));
  Session session = call_.session;
  Search search{.workspace = at_base ? kLiveMap : call_.workspace,
                .query = {.collection = dataset_.id, .bbox = box},
                .limit = kMostNeighbours,
                .snapshot = past,
                .track = false,
                .storage = dataset_.storage.epsg};
  for (Bytes rows;;) {
    Result<Page> found = co_await call_.database.search(session, search);
    if (found.is(Errc::history_gone) || (past && (found.is(Errc::deleted) || found.is(Errc::not_found))))
      co_return rows;
    Page page = CO_TRY(std::move(found));
    rows += page.rows;
    // A page may end early for want of time.
    if (page.next.empty() || page.count >= search.limit || rows.size() >= kEnoughBytesOfNeighbours)
      co_return rows;
    search.limit -= page.count;
    search.cursor = std::move(page.next);
  }
}

// The shapes that this layer has replaced with the present rows', and the values that they had then.
Task<Result<Bytes>> QgisSave::kept_rows_before(BytesView present) {
  std::multimap<Timestamp, Feature, std::greater<>> changed;
  for_each_row(present, [&](Feature feature, Timestamp version) {
    if (version > call_.opening->at) changed.emplace(version, feature);
  });
  Bytes rows;
  for (const auto& [version, feature] : changed | std::views::take(kMostKeptShapes)) {
    const std::optional<Bytes> shape = CO_TRY(co_await call_.database.keys().kept_shape(
        name_of_shape("before", feature), feature.id().home, deadline_));
    if (shape) append_row(rows, Feature(*shape), version);
  }
  co_return rows;
}

// The versions that are not among the present rows, the newest first.
Task<Result<Bytes>> QgisSave::former_rows_around(Feature sent, BytesView present) {
  std::set<std::pair<FeatureId, Timestamp>> known;
  for_each_row(present, [&](Feature feature, Timestamp version) { known.emplace(feature.id(), version); });
  Bytes former = CO_TRY(co_await kept_rows_before(present));
  if (crs_.geographic && sent.has_geometry()) {
    const Box box = CO_TRY(co_await box_around(sent));
    former += CO_TRY(co_await Reshapings(call_, dataset_.id, deadline_).shapes_that_gave_up_vertices_in(box));
  }
  const auto add = [&](Feature feature, Timestamp version) {
    if (known.emplace(feature.id(), version).second) append_row(former, feature, version);
  };
  Session now = call_.session;
  call_.database.catch_up(now);
  for (const Duration age : kAgesOfSave) {
    const Timestamp past = std::max(call_.opening->at, *now.token - age);
    for_each_row(CO_TRY(co_await rows_around(sent, past)), add);
    if (past == call_.opening->at) break;
  }
  if (call_.workspace != kLiveMap) for_each_row(CO_TRY(co_await rows_around(sent, base_, true)), add);
  co_return former;
}

Task<Result<std::vector<SharedVertices>>> QgisSave::restore_vertices(Bytes& sent, double scale, Bytes known) {
  if (!Feature(sent).has_geometry()) co_return std::vector<SharedVertices>();
  const Duration cost = cost_to_convert(sent.size() + known.size());
  auto job = [sent, scale, known = std::move(known), stored = dataset_.storage.as_stored(), crs = crs_] {
    return unround(Feature(sent), scale, known, stored, crs);
  };
  Unrounded restored = CO_TRY(co_await run_whole(call_.env, cost, std::move(job)));
  sent = std::move(restored.feature);
  co_return std::move(restored.shared);
}

// With each shape that it writes rounded, a layer notes the vertices that it has in place of the rounded
// ones. The note of an insert has none, since QGIS has not told them.
Task<Status> QgisSave::note_joints(Bytes result) {
  if (!Feature(result).has_geometry() || (deed_ != Deed::inserted && joints_.empty())) co_return Done{};
  co_return co_await call_.database.keys().keep_shape(name_of_shape("joints", Feature(result)), id_.home,
                                                      CO_TRY(as_points(joints_)), deadline_);
}

Task<Result<std::optional<SharedVertices>>> QgisSave::noted_joints(Feature feature) {
  const std::optional<Bytes> points = CO_TRY(co_await call_.database.keys().kept_shape(
      name_of_shape("joints", feature), feature.id().home, deadline_));
  co_return points ? std::optional(vertices_of(Feature(*points))) : std::nullopt;
}

// A vertex that this layer has added was stored rounded. If another feature has it too, it stays so.
Task<Status> QgisSave::keep_added_joints(Bytes& patch, Bytes known) {
  std::map<FeatureId, Feature> recent;
  for_each_row(known, [&](Feature feature, Timestamp written) {
    if (written > call_.opening->at) recent.emplace(feature.id(), feature);
  });
  if (recent.empty() || !Feature(patch).has_geometry()) co_return Done{};
  const Duration cost = cost_to_convert(patch.size() + known.size());
  auto find = [patch, known, stored = dataset_.storage.as_stored(), crs = crs_] {
    return find_roundings(Feature(patch), known, stored, crs);
  };
  const Roundings roundings = CO_TRY(co_await run_whole(call_.env, cost, std::move(find)));
  std::map<FeatureId, std::optional<SharedVertices>> notes;
  Meter meter(call_.env);
  for (const auto& [vertex, holders] : roundings.holders) {
    co_await meter.pace();
    charge(Duration(200ns) * holders.size());
    if (holders == std::set{id_}) continue;
    bool is_joint = false, may_be_joint = false, has_moved = false;
    for (const FeatureId id : holders) {
      if (!notes.contains(id) && recent.contains(id))
        notes[id] = CO_TRY(co_await noted_joints(recent.at(id)));
      const std::optional<SharedVertices>& noted = notes[id];
      if (noted && noted->contains(vertex)) {
        is_joint = true;
      } else if (noted && noted->empty()) {
        may_be_joint = true;
      } else if (noted || id == id_ || !recent.contains(id)) {
        has_moved = true;  // The layer has another vertex there.
      }
    }
    const bool is_noticeable = is_rounded_noticeably(vertex, crs_);
    if (!is_joint && (!may_be_joint || (has_moved && is_noticeable))) continue;
    joints_.insert(vertex);
    // Some vertex has moved by less than the rounding, and it may be this one.
    if (roundings.is_all && is_noticeable && !(notes[id_] && notes[id_]->contains(vertex)))
      co_return Error{
          Errc::conflict,
          "a move of under 10 cm cannot be told from the rounding of the vertices that this layer "
          "has added: add the layer again, and repeat it there"};
  }
  if (joints_.empty()) co_return Done{};
  auto round = [patch, joints = joints_] { return round_as_inserted(Feature(patch), joints); };
  patch = CO_TRY(co_await run_whole(call_.env, cost, std::move(round)));
  co_return Done{};
}

// Where the field's other values leave it open, a new feature waits for the user's word. A change cannot,
// since QGIS does not show why that is refused.
Task<Result<bool>> QgisSave::means_json(BytesView key, ValueKind spelt, uint32_t kinds) {
  if (!may_be_number_or_text(spelt, kinds)) co_return is_meant_as_json(spelt, kinds);
  const Digits meaning = CO_TRY(co_await meaning_of_digits(call_, json::unquote(key)));
  if (meaning == Digits::unsaid && deed_ == Deed::inserted)
    co_return ask_about_digits(call_, json::unquote(key));
  co_return meaning == Digits::numbers;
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
    bool as_json = false;
    if (spelt) as_json = CO_TRY(co_await means_json(key, kind_of(*spelt), (*fields)[Bytes(key)]));
    restored.add({key, as_json ? *spelt : value});
  }
  co_return restored.finish();
}

}  // namespace varde::api
