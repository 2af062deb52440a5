#include "shard/overlay.h"

#include "base/rules.h"

namespace varde {

bool any_merged_state(Edit edit, Feature image, Feature base, Feature theirs,
                      FunctionRef<bool(Feature, Feature)> test) {
  edit.earlier.emplace_back(edit.fields, image.bytes());
  return std::ranges::any_of(edit.earlier, [&](const auto& state) {
    const auto& [fields, mine] = state;
    return test(Feature(lay_over(base, Feature(mine), fields)),
                Feature(lay_over(theirs, Feature(mine), fields)));
  });
}

std::vector<std::pair<Layer, Store::LayerInfo>> Overlay::layers() const {
  const auto& all = store_.layers();
  const auto first = all.lower_bound({space_});
  return {first,
          std::find_if(first, all.end(), [&](const auto& layer) { return layer.first.space != space_; })};
}

std::set<CollectionId> Overlay::collections() const {
  std::set<CollectionId> collections;
  for (const auto& [layer, info] : layers()) collections.insert(layer.collection);
  return collections;
}

bool Overlay::writes_anything() const {
  return std::ranges::any_of(collections(), [&](CollectionId c) { return writes(c, kEverywhere); });
}

std::optional<GridBox> Overlay::reach(CollectionId collection) const {
  std::optional<GridBox> reach;
  for (const auto& [layer, info] : layers()) {
    if (layer.collection != collection || layer.kind == Layer::Kind::features) continue;
    // A feature known only by its id may be anywhere.
    if (layer.kind == Layer::Kind::lookups || layer.kind == Layer::Kind::revivals ||
        info.bounds.touches(kOffMapBox))
      return kEverywhere;
    reach = reach.value_or(info.bounds).merged(info.bounds);
  }
  return reach;
}

void Overlay::for_each_write(CollectionId collection, const GridBox& area,
                             FunctionRef<bool(Feature)> visit) const {
  bool going = true;
  for (const Layer& layer : {image_layer(space_, collection), edit_layer(space_, collection)}) {
    if (!going) break;
    store_.scan(layer, area, Lifetimes::visible_at(at_), {},
                [&](const Version& row) { return going = visit(row.feature); });
  }
}

bool Overlay::writes(CollectionId collection, const GridBox& area) const {
  bool found = false;
  for_each_write(collection, area, [&](Feature /*row*/) { return !(found = true); });
  return found;
}

bool Overlay::writes(CollectionId collection, FeatureId id) const {
  return store_.find(edit_layer(space_, collection), id, at_).has_value();
}

bool Overlay::has_row_of(CollectionId collection, FeatureId id) const {
  return writes(collection, id) || store_.find(image_layer(space_, collection), id, at_);
}

bool Overlay::concerns(CollectionId collection, Feature image) {
  return writes(collection, image.id()) ||
         any_dependency(collection, image, [&](const Predicate& read) { return read.matches(image); });
}

std::vector<Query> Overlay::reads_of(CollectionId collection, Feature image) {
  std::vector<Query> reads;
  any_dependency(collection, image, [&](const Predicate& read) {
    if (read.matches(image)) reads.push_back(read.query());
    return false;
  });
  return reads;
}

Effect Overlay::effect_of(CollectionId collection, FeatureId id, std::optional<Feature> before,
                          std::optional<Feature> after, bool at_home) {
  // A staged write may rest on the version, and not only on what that holds.
  if (before && after && before->bytes() == after->bytes() && !is_staging(space_)) return Effect::none;
  const auto affected = [&](const Predicate& read) { return read.affected_by(before, after); };
  if (enforced("workspace-reads") && ((before && any_dependency(collection, *before, affected)) ||
                                      (after && any_dependency(collection, *after, affected)))) {
    return Effect::clash;
  }
  if (!at_home || (!before && !after) || !enforced("workspace-writes")) return Effect::none;
  const std::optional<Version> edit = store_.find(edit_layer(space_, collection), id, at_);
  if (!edit) return Effect::none;
  const auto written = decode_trusted<Edit>(edit->feature.payload());
  const bool merges =
      before && after && written.mergeable && !written.fields.overlaps(changed_fields(*before, *after));
  return merges ? Effect::merge : Effect::clash;
}

bool Overlay::merge_is_doubtful(CollectionId collection, Feature before, Feature after, KeyRange keys) {
  const std::optional<Version> edit = store_.find(edit_layer(space_, collection), before.id(), at_);
  const std::optional<Version> image = store_.find(image_layer(space_, collection), before.id(), at_);
  const auto may_alter_a_search = [&](Feature seen, Feature merged) {
    const GridBox near = seen.box().merged(merged.box());
    if (!keys.contains(first_key(near)) || !keys.contains(last_key(near))) return true;
    const auto affected = [&](const Predicate& read) { return read.affected_by(seen, merged); };
    return any_dependency(collection, seen, affected) || any_dependency(collection, merged, affected);
  };
  return any_merged_state(decode_trusted<Edit>(edit.value().feature.payload()), image.value().feature, before,
                          after, may_alter_a_search);
}

bool Overlay::any_dependency(CollectionId collection, Feature image,
                             FunctionRef<bool(const Predicate&)> test) {
  const Layer lookups{space_, Layer::Kind::lookups, collection};
  const std::optional<Version> lookup = store_.find(lookups, image.id(), at_);
  if (lookup && test(compiled(lookups, lookup->feature))) return true;

  const Layer searches{space_, Layer::Kind::dependencies, collection};
  bool found = false;
  store_.scan(searches, image.box(), Lifetimes::visible_at(at_), {},
              [&](const Version& note) { return !(found = test(compiled(searches, note.feature))); });
  return found;
}

const Predicate& Overlay::compiled(Layer layer, Feature note) {
  const RowKey row{layer, note.id()};
  auto found = compiled_.find(row);
  if (found == compiled_.end()) {
    found = compiled_.emplace(row, *Predicate::compile(decode_trusted<Query>(note.payload()))).first;
  }
  return found->second;
}

}  // namespace varde
