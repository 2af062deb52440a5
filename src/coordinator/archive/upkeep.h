// Merging an archive's small links, and removing what no restore needs. It blocks.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

class Upkeep {
 public:
  struct Orders {
    Timestamp head{};  // Where the catalogue has said that a link ends.
    Timestamp base{};  // That was in progress then.
    Duration step{};
    Format format = kArchiveFormat;
    // All before a base goes once that is old both by its date and in time that has really passed:
    Timestamp dated{};     // it is this one or an earlier,
    Duration aged{};       // and was whole before this age of the cluster.
    Duration first_age{};  // For those that do not say.
  };
  // Does a few seconds of work, and says whether it found any.
  Result<bool> step(ObjectStore& objects, const Orders& orders);
  [[nodiscard]] const std::set<TimeSpan>& links() const { return links_; }  // As the last step found them.
  [[nodiscard]] Timestamp kept_from() const { return kept_from_; }  // No step has let a later moment expire.
  // Links that cannot be restored, and why. Steps go round them, and look again after this call.
  using Damage = std::map<TimeSpan, std::string>;
  Damage take_damage();

 private:
  Result<bool> is_sound(TimeSpan span, const Status& reading);
  Result<bool> merge_in(ObjectStore& objects, std::span<const TimeSpan> stretch, Format format);
  Result<Timestamp> oldest_to_keep(ObjectStore& objects, const Orders& orders);
  Status merge(ObjectStore& objects, std::span<const Link> links, Format format);
  Result<bool> merge_some(ObjectStore& objects, std::span<const TimeSpan> path, uint64_t window,
                          Format format);

  std::set<TimeSpan> links_;
  Timestamp kept_from_ = kNever;
  TimeSpan last_read_;
  Damage damage_;
  std::set<TimeSpan> spoilt_;           // Stretches with some of that.
  std::map<Timestamp, Duration> ages_;  // Of bases.
  std::set<TimeSpan> settled_;          // Stretches that have nothing to merge.
  std::set<TimeSpan> emptied_;          // Some stores go on listing such folders.
};

}  // namespace varde::archive
