// Wells stand in the middles of a few cells. A writer searches some cells, and removes what it finds or else
// digs one. Each box, body and reply is in a coordinate system of its own.
#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "check/side_show.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

constexpr int32_t kCellsASide = 3, kCellSide = 8;
constexpr std::string_view kWells = "side-wells";

struct System {
  std::string_view name;
  double tolerance = 0;  // About a centimetre.

  [[nodiscard]] std::array<double, 2> place(int32_t x, int32_t y) const {
    constexpr double kRadius = 6378137, kRadians = std::numbers::pi / 180;
    if (name == "EPSG:3857")
      return {kRadius * kRadians * longitude(x), kRadius * std::asinh(std::tan(kRadians * latitude(y)))};
    if (name == "EPSG:4326") return {latitude(y), longitude(x)};
    return {longitude(x), latitude(y)};
  }
  [[nodiscard]] std::array<double, 2> middle_of(int32_t cell) const {
    return place(cell % kCellsASide * kCellSide + kCellSide / 2,
                 cell / kCellsASide * kCellSide + kCellSide / 2);
  }
  [[nodiscard]] std::string box_of(const Area& cells) const {
    return fmt::format("{},{}", fmt::join(place(cells.west * kCellSide, cells.south * kCellSide), ","),
                       fmt::join(place((cells.east + 1) * kCellSide, (cells.north + 1) * kCellSide), ","));
  }
};

const System& draw_system(Random& random) {
  static constexpr std::array kSystems{System{"EPSG:3857", 1e-2}, System{"EPSG:4326", 1e-7},
                                       System{"EPSG:4326:xy", 1e-7}};
  return kSystems[random.below(kSystems.size())];
}

Area draw_cells(Random& random) {
  const auto any = [&] { return static_cast<int32_t>(random.below(kCellsASide)); };
  const int32_t x = any(), y = any();
  return {x, y, std::max(x, any()), std::max(y, any())};
}

using Wells = std::map<std::string, int32_t>;  // The cell of each id.

Wells within(Wells wells, const Area& cells) {
  std::erase_if(wells, [&](const auto& well) {
    const int32_t x = well.second % kCellsASide, y = well.second / kCellsASide;
    return !cells.touches({x, y, x, y});
  });
  return wells;
}

class Projection final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  struct Sight {
    Area cells;
    Wells wells;
    std::string receipt;
    Timestamp at{};
  };
  // It removed all that it had seen.
  struct Change {
    Sight ground;
    Wells dug;
  };

  Task<> open() override {
    User& founder = add_user();
    constexpr std::array kStored{"EPSG:25832", "EPSG:3857", "EPSG:3006"};
    const Bytes body = fmt::format(R"({{"id":"{}","storageCrs":"{}"}})", kWells,
                                   kStored[founder.random().below(kStored.size())]);
    co_await settle(founder, post("/collections", body), {201});
    keep_busy(founder, 2, [this](User& user) { return watch(user, draw_cells(user.random())); });
    for (const bool uses_token : {false, true}) {
      keep_busy(add_user(uses_token), 3,
                [this](User& user) { return user.random().chance(0.5) ? fix(user) : edit(user); });
    }
  }

  static Task<std::optional<Sight>> search(User& user, const std::string& root, Area cells) {
    const System &of_box = draw_system(user.random()), &shown = draw_system(user.random());
    const Reply reply =
        co_await user.ask(get(fmt::format("{}/collections/{}/items?limit=100&bbox={}&bbox-crs={}&crs={}",
                                          root, kWells, of_box.box_of(cells), of_box.name, shown.name)),
                          {200});
    if (!reply.succeeded() || !reply.document.next.empty()) co_return std::nullopt;
    Sight sight{cells, {}, reply.document.receipt, reply.document.snapshot.value_or(kNever)};
    simdjson::dom::parser parser;
    for (const simdjson::dom::element well : parser.parse(reply.response.body)["features"].get_array()) {
      const auto cell = static_cast<int32_t>(int64_t(well["properties"][kConvertedField]));
      sight.wells.emplace(std::string_view(well["id"]), cell);
      const auto [first, second] = shown.middle_of(cell);
      const simdjson::dom::element told = well["geometry"]["coordinates"];
      if (std::hypot(double(told.at(0)) - first, double(told.at(1)) - second) > shown.tolerance)
        user.complain("snapshot",
                      fmt::format("a well is out of place in {}: {}", shown.name, reply.response.body));
    }
    co_return sight;
  }

  // Adds to `change` what it digs.
  static Task<Reply> write(User& user, const std::string& root, Change& change, std::vector<int> expected) {
    const System& system = draw_system(user.random());
    const Sight& ground = change.ground;
    const int32_t cell = ground.cells.north * kCellsASide + ground.cells.west;
    std::vector<std::string> writes;
    for (const auto& [id, its_cell] : ground.wells)
      writes.push_back(fmt::format(R"({{"op":"delete","collection":"{}","id":"{}"}})", kWells, id));
    if (ground.wells.empty()) {
      writes.push_back(fmt::format(
          R"({{"op":"insert","collection":"{}","feature":{{"type":"Feature","properties":{{"{}":{}}},)"
          R"("geometry":{{"type":"Point","coordinates":[{}]}}}}}})",
          kWells, kConvertedField, cell, fmt::join(system.middle_of(cell), ",")));
    }
    const std::string reads = root.empty() ? fmt::format(R"("reads":["{}"],)", ground.receipt) : "";
    HttpRequest request =
        post(root + "/transactions", fmt::format(R"({{{}"writes":[{}]}})", reads, fmt::join(writes, ",")));
    request.headers.emplace_back("content-crs", system.name);
    const Reply reply = co_await settle(user, std::move(request), std::move(expected));
    if (reply.succeeded() && ground.wells.empty()) change.dug.emplace(reply.document.ids.at(0), cell);
    co_return reply;
  }

  Task<> fix(User& user) {
    const std::optional<Sight> sight = co_await search(user, "", draw_cells(user.random()));
    if (!sight) co_return;
    co_await user.think();
    Change change{*sight};
    const Reply reply = co_await write(user, "", change, {200, 409});
    if (reply.succeeded()) changes_.emplace(*reply.document.commit, std::move(change));
  }

  Task<> edit(User& user) {
    const Area cells = draw_cells(user.random());
    const System& system = draw_system(user.random());
    const HttpRequest request =
        post(fmt::format("/workspaces?bbox-crs={}", system.name),
             fmt::format(R"({{"name":"side","bbox":[{}]}})",
                         system.box_of({cells.west - 1, cells.south - 1, cells.east + 1, cells.north + 1})));
    const Reply opened = co_await settle(user, request, {201});
    if (!opened.succeeded()) co_return;
    const std::string root = "/workspaces/" + opened.document.id;
    co_await work_in(user, root, cells, opened.document.base.value_or(kNever));
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  Task<> work_in(User& user, const std::string& root, Area cells, Timestamp base) {
    std::optional<Sight> sight = co_await search(user, root, cells);
    if (!sight) co_return;
    sight->at = base;
    Change change{sights_.emplace_back(*sight)};
    if (!(co_await write(user, root, change, {200})).succeeded()) co_return;
    if (const std::optional<Sight> own = co_await search(user, root, cells); own && own->wells != change.dug)
      user.complain("snapshot", root + " does not show its own write");
    co_await user.think();
    const Reply reply = co_await settle(user, post(root + "/commit"), {200, 409});
    if (reply.succeeded()) changes_.emplace(*reply.document.commit, std::move(change));
  }

  Task<> watch(User& user, Area cells) {
    if (const std::optional<Sight> sight = co_await search(user, "", cells)) sights_.push_back(*sight);
  }

  Task<> look(User& user) override { return watch(user, {0, 0, kCellsASide - 1, kCellsASide - 1}); }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    std::map<Timestamp, Wells> maps{{kNever, {}}};
    for (const auto& [at, change] : changes_) {
      Wells wells = maps.rbegin()->second;
      if (within(wells, change.ground.cells) != change.ground.wells)
        return {{"serializable", "a search in another CRS no longer held at its commit, " + describe(at)}};
      for (const auto& [id, cell] : change.ground.wells) wells.erase(id);
      wells.insert(change.dug.begin(), change.dug.end());
      maps[at] = std::move(wells);
    }
    for (const Sight& sight : sights_) {
      if (within(std::prev(maps.upper_bound(sight.at))->second, sight.cells) != sight.wells)
        return {{"snapshot", "a search in another CRS had the wrong wells at " + describe(sight.at)}};
    }
    return {};
  }

  std::multimap<Timestamp, Change> changes_;
  std::vector<Sight> sights_;
};

}  // namespace

std::unique_ptr<SideShow> make_projection(Gateway& gateway, WorkloadOptions options) {
  return std::make_unique<Projection>(gateway, options);
}

}  // namespace varde::check
