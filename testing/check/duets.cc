// A workspace and one colleague take turns, so their interleaving is known and so is its one right outcome.
// That reaches chains of edits which the racing side shows almost never draw. Each round starts afresh.
#include <fmt/ranges.h>
#include <simdjson.h>

#include <cmath>
#include <ranges>

#include "check/side_show.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;
using Writes = std::vector<std::string>;

constexpr int kCells = 8;
constexpr uint64_t kUsual = 1, kFixed = 2;

struct Road {
  int from = 0, to = 0;  // Eastwards, in cells.
  uint64_t value = kUsual;
};
using Roads = std::map<std::string, Road>;
using Cells = std::array<uint64_t, kCells>;  // Their values, added up. Zero where there is no road.

Cells cells_of(const Roads& roads) {
  Cells cells{};
  for (const Road& road : std::views::values(roads)) {
    for (int cell = road.from; cell < road.to; ++cell) cells[cell] += road.value;
  }
  return cells;
}

std::string geometry_of(const Road& road, int rise = 0) {
  return fmt::format(R"({{"type":"LineString","coordinates":[[{},{}],[{},{}]]}})", longitude(road.from),
                     latitude(0), longitude(road.to), latitude(rise));
}

// The writes of one collection.
struct Pen {
  std::string collection;

  [[nodiscard]] std::string add(const std::string& id, const std::string& geometry,
                                const std::string& more = {}) const {
    return fmt::format(R"({{"op":"insert","collection":"{}","feature":{{"type":"Feature","id":"{}",)"
                       R"("geometry":{},"properties":{{"{}":1,"a":{}{}}}}}}})",
                       collection, id, geometry, kConvertedField, kUsual, more);
  }
  [[nodiscard]] std::string patch(const std::string& id, const std::string& members) const {
    return fmt::format(R"({{"op":"update","collection":"{}","id":"{}","patch":{{{}}}}})", collection, id,
                       members);
  }
  [[nodiscard]] std::string reshape(const std::string& id, const Road& road) const {
    return patch(id, R"("geometry":)" + geometry_of(road));
  }
  [[nodiscard]] std::string fix(const std::string& id) const {
    return patch(id, fmt::format(R"("properties":{{"a":{}}})", kFixed));
  }
  [[nodiscard]] std::string erase(const std::string& id) const {
    return fmt::format(R"({{"op":"delete","collection":"{}","id":"{}"}})", collection, id);
  }
};

std::string new_id(Random& random) { return fmt::format("d{:x}", random.next()); }

Writes split(const Pen& pen, Roads& roads, const std::string& id, int cut, Random& random) {
  Road &kept = roads.at(id), piece = kept;
  kept.to = piece.from = cut;
  if (random.chance(0.5)) std::swap(kept, piece);
  const std::string added = new_id(random);
  roads[added] = piece;
  return {pen.reshape(id, kept), pen.add(added, geometry_of(piece))};
}

// Adds, joins, splits or deletes a road, if the draw fits.
Writes edit_any(const Pen& pen, Roads& roads, Random& random) {
  if (roads.empty()) return {};
  const auto [id, road] = *std::next(roads.begin(), static_cast<ptrdiff_t>(random.below(roads.size())));
  const uint64_t kind = random.below(6);
  if (kind == 0) {
    roads.erase(id);
    return {pen.erase(id)};
  }
  if (kind == 1 && road.to - road.from > 1)
    return split(pen, roads, id, road.from + 1 + static_cast<int>(random.below(road.to - road.from - 1)),
                 random);
  const auto next = std::ranges::find(roads, road.to, [](const auto& one) { return one.second.from; });
  if (next != roads.end()) {
    std::array ids{id, next->first};
    if (random.chance(0.5)) std::swap(ids[0], ids[1]);
    roads[ids[0]] = {road.from, next->second.to};
    roads.erase(ids[1]);
    return {pen.reshape(ids[0], roads[ids[0]]), pen.erase(ids[1])};
  }
  if (road.to == kCells) return {};
  const std::string added = new_id(random);
  return {pen.add(added, geometry_of(roads[added] = {road.to, road.to + 1}))};
}

class Duets final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  Task<> open() override {
    User& admin = add_user();
    const std::string rule =
        fmt::format(R"({{"collection":"{}","onDelete":"cascade"}})", targets_.collection);
    const std::array<std::pair<const Pen*, std::string>, 4> collections{
        {{&pieces_, ""},
         {&targets_, ""},
         {&turns_, fmt::format(R"(,"references":{{"in":{0},"out":{0}}})", rule)},
         {&jointed_, fmt::format(R"(,"enforce":true,"joints":["{}"])", jointed_.collection)}}};
    for (const auto& [pen, more] : collections) {
      const std::string body =
          fmt::format(R"({{"id":"{}","ids":"client","historySeconds":3600{}}})", pen->collection, more);
      if ((co_await settle(admin, post("/collections", body), {201, 202})).status != 201) co_return;
    }
    for (const auto round : {&Duets::spread, &Duets::return_turns, &Duets::give_up_a_cut})
      keep_busy(add_user(), 2, [this, round](User& user) { return (this->*round)(user); });
  }

  Task<> look(User& /*user*/) override { co_return; }
  [[nodiscard]] std::vector<Violation> find_violations() const override { return {}; }

  // Nothing if a workspace's base has expired.
  static Task<std::optional<Timestamp>> write(User& user, Writes writes, std::string root = {}) {
    const std::string body = fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
    co_return (co_await settle(user, post(root + "/transactions", body), {200, 410})).document.commit;
  }

  static Task<std::optional<Roads>> read(User& user, const Pen& pen, std::optional<Timestamp> at = {}) {
    const std::optional<Reply> page = co_await read_whole(user, "", pen.collection, at);
    if (!page) co_return std::nullopt;
    Roads roads;
    simdjson::dom::parser parser;
    for (const Json feature : parser.parse(page->response.body)["features"]) {
      const auto cell = [&](size_t end) {
        const double x(feature["geometry"]["coordinates"].at(end).at(0));
        return static_cast<int>(std::lround((x - longitude(0)) / kLatticeStep));
      };
      roads[std::string(std::string_view(feature["id"]))] = {cell(0), cell(1), feature["properties"]["a"]};
    }
    co_return roads;
  }

  static Task<bool> clear(User& user, const Pen& pen) {
    const std::optional<Roads> old = co_await read(user, pen);
    if (!old) co_return false;
    Writes writes;
    for (const std::string& id : std::views::keys(*old)) writes.push_back(pen.erase(id));
    if (!writes.empty()) co_await write(user, writes);
    co_return true;
  }

  // Gives the last reply to a commit. "merge" leaves a contested clash unanswered.
  static Task<Reply> land(User& user, std::string root, std::string_view answer) {
    Reply reply = co_await settle(user, post(root + "/commit"), {200, 409, 410, 422});
    if (reply.status == 409) {
      const std::string body = fmt::format(R"({{"upTo":"{}","others":"{}"}})", reply.document.up_to, answer);
      if ((co_await settle(user, post(root + "/rebase", body), {200, 409, 410})).status == 200)
        reply = co_await settle(user, post(root + "/commit"), {200, 410, 422});
    }
    if (reply.status != 200) co_await user.ask({"DELETE", root}, {204, 404});
    co_return reply;
  }

  // A fix, or the revert of a split, meets a chain of edits that also add and delete ground. Unless it is
  // contested, a fix reaches just what is left of the ground that it was drawn on, and a revert changes none.
  Task<> spread(User& user) {
    Random& random = user.random();
    if (!co_await clear(user, pieces_)) co_return;
    const std::string id = new_id(random);
    Roads roads{{id, {0, kCells / 2}}};
    co_await write(user, {pieces_.add(id, geometry_of(roads[id]))});
    const bool fixes = random.chance(0.6);
    Cells drawn = fixes ? cells_of(roads) : Cells{};
    std::string root = fixes ? co_await open_workspace(user) : "";
    const std::optional<Timestamp> first =
        co_await write(user, fixes ? Writes{pieces_.fix(id)} : split(pieces_, roads, id, 2, random), root);
    Writes story;
    for (uint64_t left = 1 + random.below(4); left > 0; --left) {
      const Writes writes = edit_any(pieces_, roads, random);
      if (!writes.empty()) co_await write(user, writes);
      story.insert(story.end(), writes.begin(), writes.end());
      std::ranges::transform(drawn, cells_of(roads), drawn.begin(), std::multiplies());
    }
    if (!fixes) {
      const Reply opened = co_await settle(
          user, post(fmt::format("/commits/{}/revert", describe(first.value())), R"({"name":"side"})"),
          {201, 409, 410});
      // Its timestamp may be another commit's too.
      if (opened.status != 201) co_return;
      root = "/workspaces/" + opened.document.id;
    }
    const Reply landed = co_await land(user, root, "merge");
    if (landed.status != 200 || !first) co_return;
    // A road that has its first shape again is just what the fix was drawn on.
    if (const auto own = roads.find(id);
        fixes && own != roads.end() && own->second.from == 0 && own->second.to == kCells / 2)
      std::fill_n(drawn.begin(), kCells / 2, kUsual);
    Cells expected = cells_of(roads);
    for (int cell = 0; cell < kCells; ++cell) expected[cell] = drawn[cell] != 0 ? kFixed : expected[cell];
    if (const auto now = co_await read(user, pieces_); now && cells_of(*now) != expected)
      user.complain("pieces", fmt::format("{} of {} left {} in place of {}, after {}",
                                          fixes ? "a fix" : "a revert", id, cells_of(*now), expected, story));
  }

  // One side deletes some roads, and the other fixes some, which the answer then keeps. The turn between two
  // roads is there just if both are, and nothing is refused.
  Task<> return_turns(User& user) {
    constexpr int kRoads = 3;
    Random& random = user.random();
    if (!co_await clear(user, targets_)) co_return;
    std::array<std::string, kRoads> ids;
    Writes first;
    for (int n = 0; n < kRoads; ++n) {
      const std::string shape = geometry_of({n, n + 1});
      first.push_back(targets_.add(ids[n] = new_id(random), shape));
      if (n > 0)
        first.push_back(
            turns_.add(ids[n], shape, fmt::format(R"(,"in":"{}","out":"{}")", ids[n - 1], ids[n])));
    }
    co_await write(user, first);
    const std::string root = co_await open_workspace(user);
    const bool deletes = random.chance(0.5);
    std::set<std::string> roads, turns;
    bool is_whole = true;
    for (int n = 0; n < kRoads; ++n) {
      const bool is_deleted = random.chance(0.7), is_fixed = random.chance(0.6);
      if (is_fixed)
        is_whole &= (co_await write(user, {targets_.fix(ids[n])}, deletes ? "" : root)).has_value();
      if (is_deleted)
        is_whole &= (co_await write(user, {targets_.erase(ids[n])}, deletes ? root : "")).has_value();
      if (is_deleted && !is_fixed) continue;
      roads.insert(ids[n]);
      if (n > 0 && roads.contains(ids[n - 1])) turns.insert(ids[n]);
    }
    const std::string_view answer = deletes ? "theirs" : "mine";
    const Reply landed = co_await land(user, root, answer);
    if (landed.status == 422) user.complain("references", "a needless refusal: " + landed.response.body);
    if (landed.status != 200 || !is_whole) co_return;
    for (const auto& [pen, expected] : {std::pair(&targets_, &roads), std::pair(&turns_, &turns)}) {
      const std::optional<Roads> now = co_await read(user, *pen);
      if (now && !std::ranges::equal(std::views::keys(*now), *expected))
        user.complain("references", fmt::format(R"(after "{}", {} has {} in place of {})", answer,
                                                pen->collection, std::views::keys(*now), *expected));
    }
  }

  // A road is split, and another attached at the cut. If the split is given up for a colleague's, that one
  // lands just if they have cut at the same place.
  Task<> give_up_a_cut(User& user) {
    Random& random = user.random();
    if (!co_await clear(user, jointed_)) co_return;
    const std::string id = new_id(random);
    Roads mine{{id, {0, kCells}}}, theirs = mine;
    co_await write(user, {jointed_.add(id, geometry_of(mine[id]))});
    const std::string root = co_await open_workspace(user);
    const int my_cut = 2 + static_cast<int>(random.below(2)),
              their_cut = 2 + static_cast<int>(random.below(2));
    Writes writes = split(jointed_, mine, id, my_cut, random);
    writes.push_back(jointed_.add(new_id(random), geometry_of({my_cut, my_cut}, /*rise=*/1)));
    const bool is_written = (co_await write(user, writes, root)).has_value();
    co_await write(user, split(jointed_, theirs, id, their_cut, random));
    const Reply landed = co_await land(user, root, "theirs");
    if (is_written && landed.status == (my_cut == their_cut ? 422 : 200))
      user.complain("joints", fmt::format("a road at my cut {}, beside theirs at {}, got {}", my_cut,
                                          their_cut, landed.response.body));
  }

  static Pen pen_of(std::string_view name) { return {fmt::format("{}duet{}", kSidePrefix, name)}; }

  const Pen pieces_ = pen_of("pieces"), targets_ = pen_of("targets"), turns_ = pen_of("turns"),
            jointed_ = pen_of("joints");
};

}  // namespace

std::unique_ptr<SideShow> make_duets(Gateway& gateway, WorkloadOptions options) {
  options.seed =
      Random(options.seed ^ 0x64756574).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Duets>(gateway, options);
}

}  // namespace varde::check
