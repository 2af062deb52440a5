#include "catalog/cache/clock_terms.h"

namespace varde::catalog {

void set_clock_by(const CatalogState& state, ClusterClock& clock) {
  // A longer one comes from clocks that have lost the year, and must not be added to them once they are set.
  constexpr Duration kLongestKeptLead = 365 * 24h;
  const CatalogView& view = state.view;
  const Era era = view.history.last_era();
  const bool keeps_lead = era.lead < view.lead_of_restore() + kLongestKeptLead;
  clock.set_terms({.nodes = state.nodes.size(),
                   .lead = era.lead,
                   .least_lead = keeps_lead ? era.lead : view.lead_of_restore()});
  // The horizon will pass through these times, which after a restart of every node no clock may have reached.
  clock.observe(std::max({view.horizon, state.recent.newest(), era.after}));
  if (view.restore) clock.observe(view.restore->resumed);
}

}  // namespace varde::catalog
