#include "shard/workspace/review.h"

namespace varde {

Review::Review(Tools tools, KeyRange keys, const ReviewRequest& request)
    : tools_(tools),
      keys_(keys),
      since_(request.since),
      up_to_(request.up_to),
      overlay_at_(request.overlay_at),
      effects_(tools, request.space, request.overlay_at),
      space_(request.space),
      reply_{.end = keys.end} {
  if (request.search) {
    effects_.assume(*request.search);
    walks_.emplace_back(request.search->collection, Predicate::area_of(*request.search));
    return;
  }
  const Overlay overlay(tools.store, request.space, request.overlay_at);
  for (const CollectionId collection : overlay.collections()) {
    if (const std::optional<GridBox> area = overlay.reach(collection)) walks_.emplace_back(collection, *area);
    if (request.older_edits) edits_.emplace_back(edit_layer(request.space, collection), Walk(kEverywhere));
  }
}

ReviewPlace Review::place() const {
  const bool among_edits = walks_.empty();
  const Walk& walk = among_edits ? edits_.back().second : walks_.back().second;
  return {.keys = keys_,
          .among_edits = among_edits,
          .collection = among_edits ? edits_.back().first.collection : walks_.back().first,
          .area = walk.area(),
          .position = walk.next().first,
          .version = walk.next().second};
}

void Review::go_on_from(const ReviewPlace& place) {
  Walk walk(place.area, place.position, kEndKey, place.version);
  if (place.among_edits) {
    walks_.clear();
    std::erase_if(edits_, [&](const auto& edits) { return edits.first.collection >= place.collection; });
    edits_.emplace_back(edit_layer(space_, place.collection), std::move(walk));
  } else {
    std::erase_if(walks_, [&](const auto& changes) { return changes.first >= place.collection; });
    walks_.emplace_back(place.collection, std::move(walk));
  }
}

// The version is the feature's first or its last in the interval.
void Review::examine(CollectionId collection, const Version& version) {
  if (!effects_.concerns(collection, version.feature)) return;
  const FeatureId id = version.feature.id();
  const bool is_last = version.begin > since_;
  std::optional<Feature> before = version.feature;
  std::optional<Feature> after = tools_.state.find_live(collection, id, is_last ? since_ : up_to_);
  if (is_last) std::swap(before, after);
  const Effect effect = effects_.of(collection, id, before, after, keys_.contains(id.home));
  if (effect == Effect::none || tools_.evaluator.missed()) return;
  const bool stubs = (before && before->is_stub()) || (after && after->is_stub());
  // Away from its home, a feature that seems to come or go may only have moved. That alters no count.
  if (stubs || (!(before && after) && !keys_.contains(id.home))) {
    Doubt doubt{collection, id, effects_.reads_of(collection, version.feature)};
    if (tools_.evaluator.missed()) return;
    if (stubs || std::ranges::all_of(doubt.reads, &Query::ids_only))
      return reply_.doubts.push_back(std::move(doubt));
  }
  const Finding finding{collection, id, effect == Effect::clash};
  if (reply_.findings.empty() || reply_.findings.back() != finding) reply_.findings.push_back(finding);
}

bool Review::step() {
  const Lifetimes begun{.begun_after = since_, .begun_by = up_to_, .ended_after = up_to_};
  const Lifetimes ended{.begun_by = since_, .ended_after = since_, .ended_by = up_to_};
  while (!walks_.empty()) {
    const CollectionId collection = walks_.back().first;
    const auto visit = [&](const Version& version) {
      examine(collection, version);
      examined_ += tools_.evaluator.missed() ? 0 : 1;
      return true;
    };
    if (!walks_.back().second.step(tools_.store, tools_.evaluator, live_layer(collection), {begun, ended},
                                   3 * kLookUp, visit))
      return false;
    walks_.pop_back();
    if (tools_.evaluator.meter().spent()) break;
  }
  return walks_.empty() && find_older_edits();
}

bool Review::find_older_edits() {
  for (; !edits_.empty(); edits_.pop_back()) {
    const Layer layer = edits_.back().first;
    const auto visit = [&](const Version& note) {
      const FeatureId id = note.feature.id();
      charge(100ns + per_kilobyte(200ns, note.feature.bytes().size()));
      if (keys_.contains(id.home) && decode_trusted<Edit>(note.feature.payload()).older)
        reply_.findings.push_back({layer.collection, id, true});
      ++examined_;
      return true;
    };
    if (tools_.evaluator.meter().spent() ||
        !edits_.back().second.step(tools_.store, tools_.evaluator, layer,
                                   {Lifetimes::visible_at(overlay_at_)}, kLookUp, visit))
      return false;
  }
  return true;
}

bool Review::recheck(CollectionId collection, FeatureId id) {
  return tools_.evaluator.attempt(tools_.store, [&] {
    for (const Timestamp at : {since_, up_to_}) {
      const std::optional<Version> version = tools_.store.find(live_layer(collection), id, at);
      if (version && (version->begin > since_ || version->end <= up_to_)) examine(collection, *version);
    }
  });
}

}  // namespace varde
