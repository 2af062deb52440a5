#include "api/sync/lost_bases.h"

#include "base/env/meter.h"

namespace varde::api {
namespace {

// Where the map is not known to be as the edit's base was.
std::vector<std::string> doubts_about(const OfflineEdit& edit, const std::optional<Bytes>& theirs) {
  if (!theirs) return {""};
  const Feature present(*theirs);
  const Bytes before = edit.sides_beside(present).first;
  const FieldSet differing = changed_fields(Feature(before), present);
  const bool has_its_shape = edit.whole ? !changed_fields(Feature(edit.whole->first), present).geometry
                                        : edit.base_geometry && !differing.geometry;
  std::vector<std::string> doubts;
  if (!has_its_shape) doubts.emplace_back("/geometry");
  for (const std::string& name : differing.properties) {
    if (!edit.filler->generated().properties.contains(name) && !same_field(Feature(before), present, name))
      doubts.push_back(pointer_to_property(name));
  }
  if (!edit.mine && !doubts.empty()) return {""};
  return doubts;
}

Task<std::vector<std::string>> find_doubts(Env& env, const Step& step) {
  const Duration cost = 2us + per_kilobyte(30us, step.edit.bytes() + (step.theirs ? step.theirs->size() : 0));
  if (!is_too_long(env, cost)) {
    charge(cost);
    co_return doubts_about(step.edit, step.theirs);
  }
  auto job = [edit = step.edit, theirs = step.theirs] { return doubts_about(edit, theirs); };
  co_return co_await offload(env, Work::costly, std::move(job));
}

}  // namespace

void note_lost_base(const CatalogView& view, OfflineEdit& edit) {
  const std::optional<Timestamp> version = edit.etag ? edit.etag : edit.since;
  const bool is_lost = edit.since == kForever || (version && view.restore && view.restore->lost(*version));
  if (!edit.base || !is_lost) return;
  edit.has_lost_base = true;
  edit.etag = edit.since = std::nullopt;
}

Task<> contest_lost_bases(Env& env, std::vector<Step>& steps) {
  Meter meter(env);
  for (Step& step : steps) {
    if (meter.spent()) co_await meter.refill();
    charge(20ns);
    if (!step.edit.has_lost_base) continue;
    for (const std::string& place : co_await find_doubts(env, step)) {
      step.lacks_its_base = true;
      step.contest(place);
    }
  }
  for (Step& head : steps) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(20ns) * (1 + head.relatives.size()));
    for (const size_t relative : head.relatives) {
      if (!steps[relative].lacks_its_base) continue;
      head.lacks_its_base = true;
      for (const std::string& place : steps[relative].merged.contested) head.contest(place);
    }
  }
}

}  // namespace varde::api
