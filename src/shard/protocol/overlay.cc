#include "shard/protocol/overlay.h"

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

std::optional<GridBox> Overlay::reach(CollectionId collection) const {
  std::optional<GridBox> reach;
  for (const auto& [layer, info] : layers()) {
    if (layer.collection != collection || layer.kind == Layer::Kind::features ||
        layer.kind == Layer::Kind::ties)
      continue;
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

}  // namespace varde
