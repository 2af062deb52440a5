#include "shard/read/stack.h"

#include <boost/container/static_vector.hpp>

#include "base/rules.h"

namespace varde {

void Stack::push_landed(const ShardState& state) {
  for (const auto& [landed, space] : state.unfolded()) {
    if (landed <= bottom_at_ && enforced("read-through")) push({space, kLatest, landed});
  }
}

// From the top down, so that the rows of each level narrow the keys within which its edits are needed.
bool Stack::scan_levels(const KeyRange& keys, size_t batch, size_t most_hidden, VisitBatch visit) {
  constexpr size_t kUsualEdits = 100;
  edited_at_.reserve(kUsualEdits);
  for (size_t level = overlays_.size();; --level) {
    const Layer layer = level > 0 ? image_layer(overlays_[level - 1].space, bottom_.collection) : bottom_;
    const Lifetimes lifetimes = Lifetimes::visible_at(level > 0 ? overlays_[level - 1].at : bottom_at_);
    store_.scan_in_batches(
        layer, area_, lifetimes, keys, batch,
        [&](const VersionBatch& found) { return visit_shown(found, level, visit); }, form_);
    if (level == 0) return true;
    store_.scan(edit_layer(layer.space, layer.collection), area_, lifetimes, keys, [&](const Version& note) {
      edited_at_.try_emplace(note.feature.id(), level);
      return edited_at_.size() <= most_hidden;
    });
    if (edited_at_.size() <= most_hidden) continue;
    edited_at_.clear();
    return false;
  }
}

bool Stack::visit_shown(const VersionBatch& found, size_t level, VisitBatch visit) const {
  boost::container::static_vector<Version, VersionBatch::kMost> shown;
  boost::container::static_vector<uint8_t, VersionBatch::kMost> on_edge;
  const bool has_merges = is_under_its_merges(level);
  const std::optional<Timestamp> landed = level > 0 ? overlays_[level - 1].landed : std::nullopt;
  auto next_on_edge = found.on_edge.begin();
  for (size_t place = 0; place < found.versions.size(); ++place) {
    const bool is_on_edge = next_on_edge != found.on_edge.end() && *next_on_edge == place;
    if (is_on_edge) ++next_on_edge;
    const Version& version = found.versions[place];
    const FeatureId id = version.feature.id();
    if (hides(id, level) || (has_merges && is_edited_above(id, level))) continue;
    if (is_on_edge) on_edge.push_back(shown.size());
    shown.push_back(version);
    if (landed) shown.back().begin = *landed;
  }
  return visit({{shown.data(), shown.size()}, {on_edge.data(), on_edge.size()}});
}

}  // namespace varde
