// Reading what a change will read, so that the change itself need not wait for the disk.
#include "store/store_impl.h"

namespace varde {

void Store::open_files() const {
  if (impl_->files_are_open) return;
  bool all = true;
  for (const storage::Tier* tier : impl_->tiers()) {
    for (const storage::Part& part : tier->parts) {
      if (const storage::Segment* segment = segment_of(part)) all &= segment->try_to_open();
    }
  }
  impl_->files_are_open = all;
}

// Unlike find(), it looks in every run, as a later find() will once the row has died.
void Store::rehearse(Layer layer, FeatureId id, Timestamp since) const {
  const Lifetimes lifetimes{.ended_after = since};
  const auto any = [](const Version& /*row*/) { return true; };
  for (const storage::Tier* tier : impl_->tiers()) {
    for (const auto& [run, dead, indexes] : tier->parts) {
      if (run->on_disk() && run->summary().bounds.may_hold(lifetimes))
        run->versions_of(layer, id, lifetimes, Form::coded, dead, any);
    }
  }
}

void Store::rehearse_split(KeyRange left, KeyRange right) const {
  std::array<storage::Side, 2> sides{
      {{.keys = left, .is_a_rehearsal = true}, {.keys = right, .is_a_rehearsal = true}}};
  for (const storage::Tier* tier : impl_->tiers()) {
    for (const storage::Part& part : tier->parts) {
      if (part.run->on_disk()) part.run->find_residents(sides, part.dead);
    }
  }
}

void Store::rehearse_adopt(std::span<const LayerVersion> versions) const {
  std::map<std::pair<Layer, FeatureId>, Timestamp> earliest;
  for (const auto& [layer, begin, end, feature] : versions) {
    Timestamp& since = earliest.try_emplace({layer, Feature(feature).id()}, begin).first->second;
    since = std::min(since, begin);
  }
  for (const auto& [row, since] : earliest) rehearse(row.first, row.second, since);
}

}  // namespace varde
