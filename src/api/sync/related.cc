#include "api/sync/related.h"

#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "map/feature/geojson.h"

namespace varde::api {

Task<> contest_oversights(Env& env, std::vector<Oversight> oversights, std::vector<Step>& steps,
                          std::span<const FeatureName> names) {
  if (oversights.empty()) co_return;
  std::map<FeatureName, size_t> places, heads;
  std::set<const Step*> dated;
  Meter meter(env);
  for (size_t i = 0; i < steps.size(); ++i) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(400ns) * (1 + steps[i].relatives.size()));
    heads.try_emplace(names[i], places[names[i]] = i);
    for (const size_t relative : steps[i].relatives) heads[names[relative]] = i;
  }
  for (Oversight& one : oversights) {
    if (meter.spent()) co_await meter.refill();
    charge(500ns);
    const size_t place = heads.at({one.own.collection, one.own.id});
    Step& head = steps[place];
    // "theirs" must drop the whole split.
    for (const FeatureId id : one.pieces&& head.relatives.empty() ? *one.pieces : std::set<FeatureId>()) {
      charge(300ns);
      const auto piece = places.find({one.own.collection, id});
      if (piece == places.end() || piece->second == place || steps[piece->second].is_in_family) continue;
      head.relatives.push_back(piece->second);
      heads[piece->first] = place;
    }
    using enum Oversight::Kind;
    if (head.merged.contested.empty())
      head.contest(one.kind == deletion ? ""
                   : one.kind == split  ? "/geometry"
                                        : pointer_to_property(one.field));
    if (Step& own = steps[places.at({one.own.collection, one.own.id})]; own.version && !own.is_previewed)
      own.version = std::max(*own.version + (dated.insert(&own).second ? 1ns : 0ns), one.theirs.version);
    head.newest_related = std::max(head.newest_related, one.theirs.version);
    head.related.add({one.other.collection, one.other.id, std::move(one.theirs), std::move(one.merged)});
  }
}

void read_answer(Step& step) {
  const Timestamp base = step.edit.etag.value_or(step.edit.since.value_or(kNever));
  if (step.version && base > *step.version && base != kForever)
    step.edit.seen = std::max(base, step.edit.seen.value_or(kNever));
}

Task<std::vector<JsonText::Member>> describe_related(Call& call, const Step& step) {
  std::vector<JsonText::Member> members;
  if (step.related.count == 0) co_return members;
  std::vector<JsonText> list;
  for (const auto& [in, id, theirs, merged] : step.related.listed) {
    const auto find = [&] { return find_collection(call, in); };
    const Result<Collection> collection = co_await look_up(call, find);
    if (!collection || !call.session.may_read(collection->name)) continue;
    const Bytes before = co_await geojson_of(call.env, theirs->feature());
    const Bytes after = merged ? co_await geojson_of(call.env, Feature(*merged)) : "null";
    list.push_back(JsonText::object({{"collection", collection->name},
                                     {"id", id_json(id, theirs->feature().client_id())},
                                     {"epsg", Dataset::of(*collection).storage.epsg},
                                     {"etag", format_etag(theirs->version)},
                                     {"theirs", JsonText::raw(before)},
                                     {"merged", JsonText::raw(after)}}));
  }
  members.emplace_back("seen", format_etag(std::max(step.newest_related, step.edit.seen.value_or(kNever))));
  members.emplace_back("related", list);
  if (step.related.count > list.size()) members.emplace_back("moreRelated", step.related.count - list.size());
  co_return members;
}

}  // namespace varde::api
