#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "map/feature/index_keys.h"
#include "shard/protocol/overlay.h"
#include "shard/state/state.h"

namespace varde {

// What a search sees: the live layer, under the workspaces that have landed but are not yet folded, under
// its own workspace. Each hides what it has edited in those below.
class Stack {
 public:
  Stack(const ShardState& state, const SearchRequest& request, const GridBox& area, Timestamp at,
        const Sought& sought)
      : store_(state.store()),
        sought_(sought.empty() ? nullptr : &sought),
        area_(area),
        form_(request.compact && !request.query.fields ? Form::coded : Form::plain),
        bottom_{kLiveMap, request.kind, request.query.collection},
        bottom_at_(request.overlay ? request.overlay->base : at) {
    if (request.kind != Layer::Kind::features) return;
    if (!state.unfolded().empty()) push_landed(state);
    if (request.overlay) push({request.overlay->space, at});
  }

  [[nodiscard]] bool flat() const { return overlays_.empty(); }
  [[nodiscard]] Layer bottom() const { return bottom_; }
  [[nodiscard]] Form form() const { return form_; }
  void take_coded() { form_ = Form::coded; }  // For a reader that keeps few of the rows.

  // Calls visit(version, level), also for most of what is hidden. It may skip what is not sought.
  template <class Visit>
  void scan(const KeyRange& keys, Visit visit) const {
    scan(area_, keys, visit, nullptr);
  }
  // For those of its rows that also touch `area`. It may visit others that do.
  template <class Visit>
  void scan(const GridBox& area, const KeyRange& keys, Visit visit, const Ranking* ranking) const {
    for (size_t level = overlays_.size(); level > 0; --level) {
      const Level& overlay = overlays_[level - 1];
      const bool has_merges = is_under_its_merges(level);
      store_.scan(
          image_layer(overlay.space, bottom_.collection), area, Lifetimes::visible_at(overlay.at), keys,
          [&](Version image) {
            // It has the id and the time of its merged version, and a walk could not tell the two apart.
            if (has_merges && is_edited_above(image.feature.id(), level)) return true;
            image.begin = overlay.landed.value_or(image.begin);
            visit(image, level);
            return true;
          },
          form_, ranking);
    }
    store_.scan(
        bottom_, area, Lifetimes::visible_at(bottom_at_), keys,
        [&](const Version& version) {
          visit(version, 0);
          return true;
        },
        form_, ranking, sought_);
  }

  // Visits only what shows. It gives up, and returns false, once it has met more than `most_hidden` edits.
  using VisitBatch = FunctionRef<bool(const VersionBatch&)>;
  [[nodiscard]] bool scan_in_batches(const KeyRange& keys, size_t batch, size_t most_hidden,
                                     VisitBatch visit) {
    if (!flat()) return scan_levels(keys, batch, most_hidden, visit);
    store_.scan_in_batches(bottom_, area_, Lifetimes::visible_at(bottom_at_), keys, batch, visit, form_);
    return true;
  }

  // An edit's note has the box of what it hides, so one walk finds all that matter within these keys.
  void find_hidden(const KeyRange& keys) {
    for (size_t level = 1; level <= overlays_.size(); ++level) {
      const Level& overlay = overlays_[level - 1];
      store_.scan(edit_layer(overlay.space, bottom_.collection), area_, Lifetimes::visible_at(overlay.at),
                  keys, [&](const Version& note) {
                    edited_at_[note.feature.id()] = level;
                    return true;
                  });
    }
  }

  [[nodiscard]] bool hides(FeatureId id, size_t level) const {
    if (edited_at_.empty()) return false;
    const auto found = edited_at_.find(id);
    return found != edited_at_.end() && found->second > level;
  }

  // For a reader that does not go by keys, and so cannot use find_hidden().
  [[nodiscard]] bool is_edited_above(FeatureId id, size_t level) const {
    return std::ranges::any_of(std::span(overlays_).subspan(level), [&](const Level& overlay) {
      return store_.find(edit_layer(overlay.space, bottom_.collection), id, overlay.at).has_value();
    });
  }

  // The version that shows.
  [[nodiscard]] std::optional<Version> find(FeatureId id) const {
    for (size_t level = overlays_.size(); level > 0; --level) {
      const Level& overlay = overlays_[level - 1];
      auto image = store_.find(image_layer(overlay.space, bottom_.collection), id, overlay.at);
      if (image) image->begin = overlay.landed.value_or(image->begin);
      if (image || is_edited_above(id, level - 1)) return image;
    }
    return store_.find(bottom_, id, bottom_at_);
  }

  // Around every row, if there is any.
  [[nodiscard]] std::optional<GridBox> bounds() const {
    std::optional<GridBox> all;
    for (size_t level = 0; level <= overlays_.size(); ++level) {
      const auto layer = store_.layers().find(
          level == 0 ? bottom_ : image_layer(overlays_[level - 1].space, bottom_.collection));
      if (layer != store_.layers().end())
        all = layer->second.bounds.merged(all.value_or(layer->second.bounds));
    }
    return all;
  }

 private:
  struct Level {
    WorkspaceId space;
    Timestamp at;
    std::optional<Timestamp> landed;
  };

  void push(Level level) {
    if (Overlay(store_, level.space, level.at).writes(bottom_.collection, area_)) overlays_.push_back(level);
  }
  void push_landed(const ShardState& state);
  [[nodiscard]] bool is_under_its_merges(size_t level) const {
    return level > 0 && level < overlays_.size() && overlays_[level - 1].landed &&
           overlays_[level].landed == overlays_[level - 1].landed;
  }
  bool scan_levels(const KeyRange& keys, size_t batch, size_t most_hidden, VisitBatch visit);
  bool visit_shown(const VersionBatch& found, size_t level, VisitBatch visit) const;

  const Store& store_;
  const Sought* sought_;
  GridBox area_;
  Form form_;
  Layer bottom_;
  Timestamp bottom_at_;
  std::vector<Level> overlays_;
  boost::unordered_flat_map<FeatureId, size_t, FeatureIdHash> edited_at_;  // The highest level.
};

}  // namespace varde
