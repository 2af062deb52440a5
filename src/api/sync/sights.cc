#include "api/sync/sights.h"

#include "api/sync/related.h"
#include "base/numbers.h"
#include "coordinator/workspace/own_ties.h"

namespace varde::api {
namespace {

struct DrawnIn {
  WorkspaceId workspace = kLiveMap;
  std::optional<Timestamp> base;
};

Result<DrawnIn> parse_drawn_in(std::string_view text) {
  const std::optional<uint64_t> workspace = parse_hex(take_until(text, ':'));
  const std::optional<Timestamp> base = parse_timestamp(text);
  if (!workspace || *workspace == kLiveMap || (!base && !text.empty()))
    return Error{Errc::invalid, "Varde-Drawn-In is a workspace's id, and after a colon the base that it had"};
  return DrawnIn{*workspace, base};
}

bool may_have_other_ground(const Step& step) {
  if (!step.edit.whole) return true;
  return moves_ground(Feature(step.edit.whole->first), std::optional<Feature>(step.theirs));
}

}  // namespace

Task<Status> find_sights(Call& call, std::vector<Step>& steps, std::span<const FeatureName> names,
                         Instant deadline) {
  const bool is_preview = CO_TRY(call.flag("preview", false));
  const std::optional<std::string_view> header = call.header("varde-drawn-in");
  const DrawnIn drawn_in = header ? CO_TRY(parse_drawn_in(*header)) : DrawnIn();
  std::vector<size_t> reshaped;
  std::vector<FeatureKey> keys;
  Meter meter(call.env);
  for (size_t i = 0; i < steps.size(); ++i) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    Step& step = steps[i];
    step.is_previewed = is_preview;
    read_answer(step);
    const OfflineEdit& edit = step.edit;
    if (!edit.base || step.meets_its_base() || (header && !may_have_other_ground(step))) continue;
    if (const std::optional<Timestamp> since = edit.etag ? edit.etag : edit.since)
      step.sight = {*since, edit.whole ? hash_of_shape(Feature(edit.whole->first)) : 0, is_preview};
    if (!header) continue;
    reshaped.push_back(i);
    keys.push_back({names[i].first, names[i].second});
  }
  if (reshaped.empty()) co_return Done{};
  std::optional<OwnTies> own;
  if (drawn_in.workspace == call.workspace && drawn_in.base)
    own = CO_TRY(co_await call.database.own_ties(call.session, call.workspace, keys, deadline));
  for (size_t i = 0; i < reshaped.size(); ++i) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    Step& step = steps[reshaped[i]];
    if (step.sight && own && own->base == drawn_in.base) {
      step.sight->since = std::max({step.sight->since, own->base, call.session.seen});
      step.sight->is_in_workspace = true;
    } else if (step.sight && own && !own->features.contains(keys[i])) {
      step.sight->since = *drawn_in.base;
      step.sight->is_in_workspace = false;
    } else {
      step.sight.reset();
      step.is_reshaped = step.edit.mine.has_value();  // My deletion is contested as it is.
    }
  }
  co_return Done{};
}

}  // namespace varde::api
