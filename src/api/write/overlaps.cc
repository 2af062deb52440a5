#include "api/write/overlaps.h"

#include "api/read/dates.h"
#include "api/read/query.h"
#include "coordinator/workspace/whereabouts.h"
#include "map/feature/filter.h"

namespace varde::api {
namespace {

constexpr size_t kMostListed = 1000, kMostOverlaps = 100;
constexpr Duration kTimeForOverlaps = 1s;

bool meet(const Box& one, const Box& other) {
  return std::ranges::any_of(boxes_of(one), [&](const Box& part) {
    return std::ranges::any_of(boxes_of(other), [&](const Box& piece) { return part.touches(piece); });
  });
}

std::optional<Box> declared_area(const Workspace& workspace) {
  return workspace.bbox ? workspace.bbox : workspace.tracking.area;
}

class AreaSurvey {
 public:
  AreaSurvey(Call& call, Box degrees) : call_(call), degrees_(degrees) {}

  // It looks at the workspaces whose own bbox meets `among`, and at those without one.
  Task<Result<JsonText>> list(Box among, WorkspaceId except, size_t most, Instant deadline) {
    std::vector<Whereabouts> near = CO_TRY(co_await call_.database.workspaces_near(among, deadline));
    std::multimap<Timestamp, const Whereabouts*, std::greater<>> by_activity;
    Meter meter(call_.env);
    for (const Whereabouts& one : near) {
      if (meter.spent()) co_await meter.refill();
      charge(1us);
      if (one.about.id != except && CO_TRY(is_here(one)))
        by_activity.emplace(std::max(one.last_write, one.about.base), &one);
    }
    std::vector<JsonText> listed;
    for (const auto& [time, one] : by_activity) {
      if (listed.size() == most) break;
      if (meter.spent()) co_await meter.refill();
      listed.push_back(describe(*one));
    }
    co_return listed;
  }

 private:
  [[nodiscard]] std::optional<Dataset> dataset_with(CollectionId id) const {
    const Collection* collection = call_.catalog.view().collection_with(id);
    return collection == nullptr || !call_.session.may_read(collection->name)
               ? std::nullopt
               : std::optional(Dataset::of(*collection));
  }

  Result<bool> is_here(const Whereabouts& one) {
    const auto is_unreadable = [&](const auto& written) { return is_hidden(call_, written.first); };
    if (!one.places.empty() && std::ranges::all_of(one.places, is_unreadable)) return false;
    if (const std::optional<Box> area = declared_area(one.about); area && meet(*area, degrees_)) return true;
    for (const auto& [collection, places] : one.places) {
      const std::optional<Dataset> dataset = dataset_with(collection);
      if (!dataset) continue;
      const uint32_t epsg = dataset->storage.epsg;
      if (!covers_.contains(epsg)) covers_[epsg] = TRY(dataset->cover(degrees_));
      const auto is_covered = [&](const GridBox& place) { return meet(from_grid(place), covers_[epsg]); };
      if (std::ranges::any_of(places, is_covered)) return true;
    }
    return false;
  }

  [[nodiscard]] JsonText describe(const Whereabouts& one) const {
    std::optional<Box> extent;
    for (const auto& [collection, places] : one.places) {
      const std::optional<Dataset> dataset = dataset_with(collection);
      if (!dataset) continue;
      charge(dataset->storage.epsg == kWgs84 ? 1us : 100us);
      GridBox stored = places.front();
      for (const GridBox& place : places) stored = stored.merged(place);
      const Box box = extent_in_degrees(dataset->storage, from_grid(stored));
      extent = box.merged(extent.value_or(box));
    }
    const bool has_written = one.last_write != kNever;
    const Timestamp date = call_.catalog.view().history.date_of(one.last_write);
    return JsonText::object({{"id", format_hex(one.about.id)},
                             {"name", one.about.name},
                             {"owner", unless_empty(one.about.owner)},
                             {"bbox", declared_area(one.about)},
                             {"extent", extent},
                             {"lastWrite", has_written ? format_date(date) : JsonText()}});
  }

  Call& call_;
  Box degrees_;
  std::map<uint32_t, Box> covers_;  // The same in each stored system.
};

}  // namespace

Reply list_workspaces_in_box(Call& call) {
  const Instant deadline = call.deadline();
  const Box degrees = *CO_TRY(parse_query(call, Dataset{})).bbox;
  CO_TRY(co_await call.catalog.refresh(call.env.now() + kCatalogPatience));
  if (call.session.role == Account::Role::reader)
    co_return Error{Errc::forbidden, "only editors may see where others are working"};
  AreaSurvey survey(call, degrees);
  // A workspace may write outside its bbox.
  JsonText listed = CO_TRY(co_await survey.list({-180, -90, 180, 90}, kLiveMap, kMostListed, deadline));
  co_return respond(200, JsonText::object({{"workspaces", std::move(listed)}}));
}

Task<JsonText> overlaps_of(Call& call, const Workspace& workspace) {
  const std::optional<Box> area = declared_area(workspace);
  if (!area) co_return JsonText();
  AreaSurvey survey(call, *area);
  Result<JsonText> listed =
      co_await survey.list(*area, workspace.id, kMostOverlaps, call.env.now() + kTimeForOverlaps);
  co_return listed ? *std::move(listed) : JsonText();
}

}  // namespace varde::api
