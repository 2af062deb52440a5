#include "check/inspector.h"

#include <algorithm>

#include "check/historian.h"

namespace varde::check {
namespace {

Task<std::vector<Read>> read_every_layer(User& user, SearchPlan plan) {
  std::vector<Read> reads;
  plan.recent_at = kPinned;
  for (const Layer layer : kLayers) {
    plan.query.layer = layer;
    const std::optional<Evidence> evidence = co_await user.search(plan);
    if (!evidence || !evidence->read.complete) user.complain("backup", "cannot read " + describe(plan.query));
    if (evidence) reads.push_back(evidence->read);
  }
  co_return reads;
}

}  // namespace

Task<History> inspect_restored(Gateway& gateway, Timestamp at, const History& source,
                               std::optional<Area> map) {
  Recorder recorder{gateway, {.calm = true}, {.settled = true}};
  User user(recorder, 0, false);
  Restored& restored =
      recorder.history.restores.emplace_back(at, co_await read_every_layer(user, {.query = {.area = map}}));
  for (Read& read : restored.reads) read.snapshot = at;

  const Reply pins = co_await user.ask(get("/snapshots"), {200});
  for (const Pin& pin : source.pins) {
    if (std::ranges::count(pins.document.listed, pin.id, &Listed::id) == 0) continue;
    for (const Read& read :
         co_await read_every_layer(user, {.query = {.area = pin.area}, .snapshot = pin.at}))
      restored.reads.push_back(read);
  }
  const Reply open = co_await user.ask(get("/workspaces"), {200});
  for (const Listed& workspace : open.document.listed) {
    const SearchPlan plan{
        .query = {.area = workspace.bbox}, .root = "/workspaces/" + workspace.id, .tracked = false};
    restored.workspaces[workspace.id] = {workspace.at, co_await read_every_layer(user, plan)};
  }
  co_await inspect_history(user, source, at);
  co_return std::move(recorder.history);
}

}  // namespace varde::check
