#include "shard/workspace/effects.h"

#include "base/rules.h"

namespace varde {
namespace {

constexpr Duration kIdleLifetime = 10s;

// The fields that a part changes of a feature that is only a stub here, if it says so and keeps the shape.
std::optional<FieldSet> altered_fields(const Store& store, const Part& part, CollectionId collection,
                                       Feature after) {
  if (const auto named = part.altered.find({live_layer(collection), after.id()}); named != part.altered.end())
    return named->second;
  if (!part.landing || part.staged || !after.is_stub() || part.keys.contains(after.id().home))
    return std::nullopt;
  const std::optional<Version> note = store.find(edit_layer(part.landing->space, collection), after.id());
  if (!note || note->feature.is_stub()) return std::nullopt;
  Edit edit = decode_trusted<Edit>(note->feature.payload());
  if (!edit.mergeable || edit.fields.all || edit.fields.geometry) return std::nullopt;
  return std::move(edit.fields);
}

}  // namespace

std::optional<Deferred<QuerySet>> Dependencies::of(const Store& store, Layer layer, Timestamp at,
                                                   Evaluator& evaluator) {
  const auto info = store.layers().find(layer);
  const bool latest = info == store.layers().end() || info->second.newest <= at;
  if (const auto kept = latest_.find(layer); latest && kept != latest_.end()) {
    kept->second.used = evaluator.env().now();
    return kept->second.searches;
  }
  const auto notes = std::make_shared<std::vector<Bytes>>();
  Duration cost{};
  store.scan(layer, kEverywhere, Lifetimes::visible_at(at), {}, [&](const Version& note) {
    cost += 500ns + kCompilingAByte * notes->emplace_back(note.feature.payload()).size();
    return true;
  });
  if (evaluator.missed()) return std::nullopt;
  Deferred<QuerySet> searches(evaluator.env(), cost, [notes] {
    std::vector<Query> queries;
    queries.reserve(notes->size());
    for (Bytes& note : *notes) queries.push_back(decode_trusted<Query>(std::exchange(note, {})));
    return QuerySet(std::move(queries));
  });
  if (latest) latest_.emplace(layer, Kept{searches, evaluator.env().now()});
  return searches;
}

bool Dependencies::prepare(const Store& store, WorkspaceId space, Evaluator& evaluator) {
  return evaluator.attempt(store, [&] {
    for (const auto& [layer, info] : Overlay(store, space).layers()) {
      if (layer.kind != Layer::Kind::dependencies) continue;
      if (const auto searches = of(store, layer, kLatest, evaluator)) evaluator.need(*searches);
    }
  });
}

void Dependencies::note(std::span<const Touch> committed) {
  for (const Touch& touch : committed) {
    if (touch.row.layer.kind == Layer::Kind::dependencies) latest_.erase(touch.row.layer);
  }
}

void Dependencies::expire(Instant now) {
  std::erase_if(latest_, [&](const auto& kept) { return kept.second.used + kIdleLifetime < now; });
}

void Effects::assume(const Query& search) {
  searches_.emplace(search.collection,
                    Deferred<QuerySet>(tools_.evaluator.env(), Predicate::cost_to_compile(search),
                                       [search] { return QuerySet(std::vector{search}); }));
}

bool Effects::concerns(CollectionId collection, Feature image) {
  return Overlay(tools_.store, space_, at_).writes(collection, image.id()) ||
         alters(collection, std::nullopt, image);
}

std::vector<Query> Effects::reads_of(CollectionId collection, Feature image) {
  std::vector<Query> reads;
  const auto add = [&](const Query& read) { reads.push_back(read); };
  alters(collection, std::nullopt, image, add);
  return reads;
}

Effect Effects::of(CollectionId collection, FeatureId id, std::optional<Feature> before,
                   std::optional<Feature> after, bool at_home) {
  if (!before && !after) return Effect::none;
  const Effect effect = of_change(collection, id, before, after, at_home);
  // A staged write may rest on the version, and not only on what that holds.
  if (effect == Effect::none || !before || !after || is_staging(space_)) return effect;
  return is_unchanged(*before, *after) ? Effect::none : effect;
}

Effect Effects::of_change(CollectionId collection, FeatureId id, std::optional<Feature> before,
                          std::optional<Feature> after, bool at_home) {
  if (enforced("workspace-reads") && alters(collection, before, after)) return Effect::clash;
  if (!at_home || !enforced("workspace-writes")) return Effect::none;
  const std::optional<Version> edit = tools_.store.find(edit_layer(space_, collection), id, at_);
  if (!edit) return Effect::none;
  auto written = decode_trusted<Edit>(edit->feature.payload());
  for (const std::string& name : written.generated.merged) {
    if (enforced("generated-never-clash")) written.fields.properties.erase(name);
  }
  const bool merges =
      before && after && written.mergeable && !written.fields.overlaps(changed_fields(*before, *after));
  return merges ? Effect::merge : Effect::clash;
}

bool Effects::merge_is_doubtful(CollectionId collection, Feature before, Feature after, KeyRange keys) {
  const std::optional<Version> edit = tools_.store.find(edit_layer(space_, collection), before.id(), at_);
  const std::optional<Version> image = tools_.store.find(image_layer(space_, collection), before.id(), at_);
  if (tools_.evaluator.missed()) return true;
  const auto may_alter_a_search = [&](Feature seen, Feature merged) {
    const GridBox near = seen.box().merged(merged.box());
    return !keys.contains(first_key(near)) || !keys.contains(last_key(near)) ||
           alters(collection, seen, merged);
  };
  auto written = decode_trusted<Edit>(edit.value().feature.payload());
  return written.forgotten ||
         any_merged_state(std::move(written), image.value().feature, before, after, may_alter_a_search);
}

bool Effects::reads_any(CollectionId collection, Feature image, const FieldSet& changed) {
  if (const auto lookup = tools_.store.find({space_, Layer::Kind::lookups, collection}, image.id(), at_)) {
    if (Predicate::compile(decode_trusted<Query>(lookup->feature.payload()))->reads_any(changed)) return true;
  }
  const std::shared_ptr<const QuerySet> searches = searches_of(collection);
  return searches && searches->reads_any_in(collection, image.box(), changed);
}

bool Effects::alters(CollectionId collection, std::optional<Feature> before, std::optional<Feature> after,
                     std::optional<Found> found) {
  Evaluator& evaluator = tools_.evaluator;
  const FeatureId id = (before ? before : after)->id();
  if (const auto lookup = tools_.store.find({space_, Layer::Kind::lookups, collection}, id, at_)) {
    const Predicate read = *Predicate::compile(decode_trusted<Query>(lookup->feature.payload()));
    if (evaluator.affects(read, before, after)) {
      if (!found) return true;
      (*found)(read.query());
    }
  }
  const std::shared_ptr<const QuerySet> searches = searches_of(collection);
  if (!searches) return false;
  const QuerySet::Members altered = evaluator.affected(
      searches, searches->candidates(collection, before, after), before, after, found ? SIZE_MAX : 1);
  if (found) {
    for (const uint32_t member : altered) (*found)(searches->query(member));
  }
  return !altered.empty();
}

std::shared_ptr<const QuerySet> Effects::searches_of(CollectionId collection) {
  auto known = searches_.find(collection);
  if (known == searches_.end()) {
    const Layer layer{space_, Layer::Kind::dependencies, collection};
    if (!tools_.store.layers().contains(layer)) return nullptr;
    const auto searches = tools_.dependencies.of(tools_.store, layer, at_, tools_.evaluator);
    if (!searches) return nullptr;
    known = searches_.emplace(collection, *searches).first;
  }
  return tools_.evaluator.need(known->second);
}

Impact::Impact(Tools tools, const Part& part, WorkspaceId space, bool unreviewed)
    : tools_(tools), part_(part), effects_(tools, space) {
  if (!part.landing) return;
  std::set<CollectionId> collections;
  for (const WorkspaceId landing : part.overlays())
    collections.merge(Overlay(tools.store, landing).collections());
  for (const CollectionId collection : collections) {
    const std::optional<GridBox> reach = Overlay(tools.store, space).reach(collection);
    if (!reach) continue;
    for (const WorkspaceId landing : part.overlays()) {
      walks_.emplace_back(image_layer(landing, collection), Walk(*reach));
      walks_.emplace_back(edit_layer(landing, collection), Walk(*reach));
    }
    if (unreviewed) walks_.emplace_back(edit_layer(space, collection), Walk(*reach));
  }
}

void Impact::consider(CollectionId collection, FeatureId id, std::optional<Feature> after) {
  const auto before = tools_.state.find_live(collection, id, kLatest);
  Effect effect = effects_.of(collection, id, before, after, part_.keys.contains(id.home));
  if (effect == Effect::merge && effects_.merge_is_doubtful(collection, *before, *after, part_.keys))
    effect = Effect::doubtful_merge;
  if (effect == Effect::clash && before && after && before->is_stub() && after->is_stub())
    effect = Effect::doubtful_merge;
  if (effect != Effect::none && after) {
    const std::optional<FieldSet> altered = altered_fields(tools_.store, part_, collection, *after);
    if (altered && !effects_.reads_any(collection, *after, *altered)) effect = Effect::unclear;
  }
  if (!tools_.evaluator.missed()) worst_ = std::max(worst_, effect);
}

std::optional<Effect> Impact::step() {
  const auto& [store, dependencies, evaluator, state] = tools_;
  Meter meter(evaluator.env());
  for (; next_write_ < part_.writes.size() && worst_ != Effect::clash; ++next_write_) {
    const RowWrite& write = part_.writes[next_write_];
    if (write.row.layer != live_layer(write.row.layer.collection)) continue;
    const auto after = write.image ? std::optional(Feature(*write.image)) : std::nullopt;
    if (meter.spent() ||
        !evaluator.attempt(store, [&] { consider(write.row.layer.collection, write.row.id, after); }))
      return std::nullopt;
  }
  for (; !walks_.empty() && worst_ != Effect::clash; walks_.pop_back()) {
    const Layer layer = walks_.back().first;
    const auto visit = [&](const Version& row) {
      const FeatureId id = row.feature.id();
      WorkspaceId landing = kLiveMap;
      for (const WorkspaceId space : part_.overlays()) {
        if (layer.space == space || Overlay(tools_.store, space).has_row_of(layer.collection, id))
          landing = space;
      }
      if (landing == kLiveMap) return true;
      // A feature that it has merged is among its writes instead.
      if (std::ranges::binary_search(part_.writes, RowKey{image_layer(landing, layer.collection), id}, {},
                                     &RowWrite::row) ||
          std::ranges::binary_search(part_.writes, RowKey{edit_layer(landing, layer.collection), id}, {},
                                     &RowWrite::row))
        return true;
      consider(layer.collection, id,
               feature_of(tools_.store.find(image_layer(landing, layer.collection), id)));
      return worst_ != Effect::clash;
    };
    if (meter.spent() || !walks_.back().second.step(store, evaluator, layer, {Lifetimes::visible_at(kLatest)},
                                                    5 * kLookUp, visit))
      return std::nullopt;
  }
  return worst_;
}

}  // namespace varde
