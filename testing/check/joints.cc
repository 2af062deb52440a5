// Junctions are moved, and roads attached, parted, split, joined and deleted, by transactions, workspaces,
// syncs and reverts that race each other under the rule of joints. A junction is known by its x, which no
// other has and which only a parting with its token changes. So invariant 5 is broken, whatever was answered,
// if two ends of a snapshot agree in x and not in y.
#include <fmt/ranges.h>
#include <simdjson.h>

#include <ranges>

#include "check/offline_file.h"
#include "check/open_steps.h"
#include "check/side_show.h"
#include "check/timeline.h"
#include "map/feature/feature.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;
using Point = std::pair<double, double>;
using Name = std::pair<int, std::string>;  // With its collection.
using Nodes = std::set<double>;

constexpr int kCollections = 2;
constexpr size_t kUsualRoads = 14;

struct Road {
  std::vector<Point> points;
  uint64_t value = 0;
  bool operator==(const Road&) const = default;

  [[nodiscard]] std::array<Point, 2> ends() const { return {points.front(), points.back()}; }
  [[nodiscard]] bool passes(double node) const {
    return std::ranges::count(std::span(points).subspan(1, points.size() - 2), node, &Point::first) > 0;
  }
  void lead_from(double node) {
    if (points.front().first != node) std::ranges::reverse(points);
  }
};

struct Snapshot {
  Timestamp at{};
  std::map<Name, Road> roads;
  std::map<Name, std::string> etags;

  [[nodiscard]] std::map<double, std::set<Name>> junctions() const {
    std::map<double, std::set<Name>> all;
    for (const auto& [name, road] : roads) {
      for (const Point& end : road.ends()) all[end.first].insert(name);
    }
    return all;
  }
};

struct Intent {
  Snapshot seen;
  std::map<Name, std::optional<Road>> writes;
  std::string what;
  Nodes nodes;  // Of all the roads that it writes.
  bool parts = false, tears = false, overrules = false, is_revert = false;
  bool rejoins = false;  // It reverts a parting, so to revert it is to part again.

  [[nodiscard]] bool may_touch(double node) const { return overrules || nodes.contains(node); }
};

struct Landed {
  Intent intent;
  Duration sent{};
  std::optional<Snapshot> before, after;
};

struct Refused {
  Intent intent;
  Duration answered{};
  std::string why;
};

template <class Range>
const auto& one_of(Random& random, const Range& range) {
  return *std::next(range.begin(), static_cast<ptrdiff_t>(random.below(range.size())));
}

class Joints final : public SideShow {
 public:
  Joints(Gateway& gateway, const WorkloadOptions& options, bool joins_freely)
      : SideShow(gateway, options), joins_freely_(joins_freely) {}

 private:
  static std::string name(int collection) { return fmt::format("{}joints{}", kSidePrefix, collection); }

  double anywhere(Random& random, double (*axis)(int32_t)) const {
    constexpr uint64_t kFine = uint64_t{1} << 40;
    return axis(0) +
           (axis(recorder_.options.map_size) - axis(0)) * (static_cast<double>(random.below(kFine)) / kFine);
  }
  Point new_node(Random& random) const { return {anywhere(random, longitude), anywhere(random, latitude)}; }
  static Name new_name(Random& random, int collection) {
    return {collection, fmt::format("r{:x}", random.next())};
  }

  static std::string geometry_of(const Road& road) {
    std::vector<std::string> points;
    points.reserve(road.points.size());
    for (const auto& [x, y] : road.points) points.push_back(fmt::format("[{},{}]", x, y));
    return fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(points, ","));
  }

  static std::string feature_of(const Name& name, const Road& road) {
    return fmt::format(R"({{"type":"Feature","id":"{}","geometry":{},"properties":{{"{}":1,"a":{}}}}})",
                       name.second, geometry_of(road), kConvertedField, road.value);
  }

  Task<> open() override {
    User& admin = add_user();
    Random& random = admin.random();
    for (int collection = 0; collection < kCollections; ++collection) {
      co_await settle(admin,
                      post("/collections", fmt::format(R"({{"id":"{}","ids":"client","historySeconds":{}}})",
                                                       name(collection), 3600)),
                      {201});
    }
    Intent first;
    Point last = new_node(random);
    while (first.writes.size() < kUsualRoads / 2) {
      const Point next = new_node(random);
      first.writes[new_name(random, 0)] = Road{{std::exchange(last, next), next}};
    }
    co_await settle(admin, post("/transactions", body_of(first, false)), {200});
    const HttpRequest ruling{"PATCH",
                             "/collections/" + name(0),
                             {},
                             fmt::format(R"({{"enforce":true,"joints":["{}","{}"]}})", name(0), name(1))};
    while ((co_await settle(admin, ruling, {200, 202})).status != 200) {
      if (recorder_.stopping) co_return;
      co_await admin.think(4);
    }
    opened_ = true;
    for (const auto way : {&Joints::transact, &Joints::transact, &Joints::work_apart, &Joints::work_apart,
                           &Joints::sync, &Joints::revert})
      keep_busy(add_user(random.chance(0.5)), 2, [this, way](User& user) { return (this->*way)(user); });
  }

  Task<std::optional<Snapshot>> read(User& user, std::string root = {}, std::optional<Timestamp> at = {}) {
    Snapshot snapshot;
    for (int collection = 0; collection < kCollections; ++collection) {
      const std::optional<Reply> page = co_await read_whole(user, root, name(collection), at);
      if (!page) co_return std::nullopt;
      at = snapshot.at = page->document.snapshot.value();
      simdjson::dom::parser parser;
      for (const Json feature : parser.parse(page->response.body)["features"]) {
        const Name own{collection, std::string_view(feature["id"])};
        Road& road = snapshot.roads[own] = {{}, uint64_t(feature["properties"]["a"])};
        for (const Json point : feature["geometry"]["coordinates"])
          road.points.emplace_back(double(point.at(0)), double(point.at(1)));
        snapshot.etags[own] = simdjson::minify(feature["etag"]);
      }
    }
    std::map<double, double> places;
    for (const auto& [own, road] : snapshot.roads) {
      for (const auto& [x, y] : road.ends()) {
        if (places.try_emplace(x, y).first->second != y) torn_.emplace(snapshot.at, x);
      }
    }
    co_return snapshot;
  }

  Task<> look(User& user) override {
    if (opened_) co_await read(user);
  }

  void draw_at_junction(Random& random, Intent& intent, uint64_t kind) const {
    const auto junctions = intent.seen.junctions();
    const auto& [node, names] = one_of(random, junctions);
    const auto move = [&](const Name& own, Point to) {
      Road road = intent.seen.roads.at(own);
      (road.points.front().first == node ? road.points.front() : road.points.back()) = to;
      intent.writes[own] = road;
    };
    const Point aside{node, anywhere(random, latitude)};
    Road road = intent.seen.roads.at(*names.begin()), other = intent.seen.roads.at(*names.rbegin());
    road.lead_from(node);
    other.lead_from(node);
    if (kind == 0) {
      intent.what = "an attachment";
      intent.writes[new_name(random, static_cast<int>(random.below(kCollections)))] =
          Road{{road.points.front(), new_node(random)}};
    } else if (kind == 1 && (joins_freely_ ? names.size() >= 2 : names.size() == 2) &&
               names.begin()->first == names.rbegin()->first && road.points.back() != other.points.back()) {
      const bool replaces_both = joins_freely_ && random.chance(0.5);
      intent.tears = names.size() > 2;
      intent.what = fmt::format("a join{}{}", replaces_both ? " under a new id" : "",
                                intent.tears ? " at a side road" : "");
      std::ranges::reverse(road.points);
      road.points.insert(road.points.end(), other.points.begin() + 1, other.points.end());
      intent.writes = {{*names.begin(), std::nullopt}, {*names.rbegin(), std::nullopt}};
      intent.writes[replaces_both ? new_name(random, names.begin()->first) : *names.begin()] = road;
    } else if (kind == 2) {
      intent.parts = random.chance(0.5);
      intent.tears = !intent.parts && names.size() > 1;
      intent.what = intent.parts ? "a parting" : "a move of one end";
      move(one_of(random, names), intent.parts ? new_node(random) : aside);
    } else {
      intent.what = "a move";
      for (const Name& own : names) move(own, aside);
    }
  }

  Intent draw(User& user, Snapshot seen, std::string_view way) const {
    Random& random = user.random();
    Intent intent{std::move(seen)};
    const std::map<Name, Road>& roads = intent.seen.roads;
    // Rival moves of one end are otherwise rare.
    const uint64_t kind = recorder_.plays(OpenStep::parted_ends) ? 9 + random.below(2) : random.below(12);
    if (roads.empty()) {
      intent.what = "a new road";
      intent.writes[new_name(random, 0)] = Road{{new_node(random), new_node(random)}};
    } else if (auto [own, road] = one_of(random, roads);
               kind < 3 && roads.size() * (3 - kind) > kUsualRoads) {
      intent.what = "a deletion";
      intent.writes[own];
    } else if (kind == 3) {
      intent.what = "a fix";
      road.value = 1 + random.below(kValueLimit - 1);
      intent.writes[own] = road;
    } else if (kind == 4) {
      intent.what = "a split";
      const double share = 0.2 + 0.6 * (static_cast<double>(random.below(1 << 30)) / (1 << 30));
      const auto [x, y] = road.points[0];
      const Point cut{x + share * (road.points[1].first - x), y + share * (road.points[1].second - y)};
      std::array halves{Road{{road.points[0], cut}, road.value}, road};
      halves[1].points[0] = cut;
      if (random.chance(0.5)) std::swap(halves[0], halves[1]);
      intent.writes = {{own, halves[0]}, {new_name(random, own.first), halves[1]}};
    } else {
      draw_at_junction(random, intent, kind < 7 ? 0 : kind < 9 ? 1 : kind - 7);
    }
    intent.what = fmt::format("{} by {}", intent.what, way);
    for (const auto& [own, road] : intent.writes) {
      for (const Road* side : {road ? &*road : nullptr, roads.contains(own) ? &roads.at(own) : nullptr}) {
        if (side != nullptr) intent.nodes.insert({side->points.front().first, side->points.back().first});
      }
    }
    return intent;
  }

  static std::string body_of(const Intent& intent, bool is_conditional) {
    std::vector<std::string> writes;
    for (const auto& [own, road] : intent.writes) {
      const auto old = intent.seen.roads.find(own);
      std::string text = fmt::format(R"({{"collection":"{}",)", name(own.first));
      if (old == intent.seen.roads.end()) {
        writes.push_back(text + fmt::format(R"("op":"insert","feature":{}}})", feature_of(own, *road)));
        continue;
      }
      text += fmt::format(R"("id":"{}",)", own.second);
      if (is_conditional) text += fmt::format(R"("ifMatch":{},)", intent.seen.etags.at(own));
      if (!road) {
        text += R"("op":"delete"})";
      } else if (road->points == old->second.points) {
        text += fmt::format(R"("op":"update","patch":{{"properties":{{"a":{}}}}}}})", road->value);
      } else {
        text += fmt::format(R"("op":"update","patch":{{"geometry":{}}}}})", geometry_of(*road));
      }
      writes.push_back(std::move(text));
    }
    return fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
  }

  // Gives its reply.
  Task<Reply> send(User& user, HttpRequest request, Intent intent, bool tells_its_time,
                   std::vector<int> expected) {
    if (tells_its_time) request.headers.emplace_back("varde-seen", describe(intent.seen.at));
    if (intent.parts) request.headers.emplace_back("varde-parts", "all");
    expected.insert(expected.end(), {200, 422});
    const auto parting = partings_.insert(partings_.end(), {intent.parts ? intent.nodes : Nodes(), kForever});
    Reply reply = co_await settle(user, std::move(request), std::move(expected));
    parting->second = reply.document.commit.value_or(kNever);
    if (reply.status == 200) {
      const Timestamp at = reply.document.commit.value();
      const auto entry = landed_.emplace(at, Landed{std::move(intent), reply.call.sent});
      entry->second.before = co_await read(user, "", at - 1ns);
      entry->second.after = co_await read(user, "", at);
    } else if (reply.status == 422 && !intent.tears && !intent.overrules) {
      refused_.push_back({std::move(intent), reply.call.answered, reply.response.body});
    }
    co_return reply;
  }

  // One answer for all its clashes, or "merge" for none.
  Choice choose(Random& random, const Intent& intent) const {
    if (intent.parts || intent.is_revert || random.chance(0.4)) return Choice::merge;
    const bool meets_a_parting = std::ranges::any_of(partings_, [&](const auto& one) {
      return one.second > intent.seen.at &&
             std::ranges::find_first_of(one.first, intent.nodes) != one.first.end();
    });
    const bool may_overrule = !meets_a_parting || recorder_.plays(OpenStep::parted_ends);
    return may_overrule && random.chance(0.5) ? Choice::mine : Choice::theirs;
  }

  Task<> transact(User& user) {
    const std::optional<Snapshot> seen = co_await read(user);
    if (!seen) co_return;
    const Intent intent = draw(user, *seen, "a transaction");
    co_await user.think(2);
    co_await send(user, post("/transactions", body_of(intent, true)), intent, true, {404, 412});
  }

  Task<> sync(User& user) {
    const std::optional<Snapshot> seen = co_await read(user);
    if (!seen) co_return;
    Intent intent = draw(user, *seen, "a sync");
    std::map<FullName, OfflineFile::Row> rows;
    for (const auto& [own, road] : seen->roads)
      rows[{name(own.first), own.second}] = {seen->etags.at(own), feature_of(own, road),
                                             feature_of(own, road)};
    for (const auto& [own, road] : intent.writes)
      rows[{name(own.first), own.second}].mine = road ? feature_of(own, *road) : "";
    const auto send_edits = [&](HttpRequest request) -> Task<Reply> {
      co_await user.think(user.random().chance(0.2) ? 40 : 4);
      co_return co_await send(user, std::move(request), intent, true, {409});
    };
    const auto answer = [&](Listing& listing, const Reply& /*refusal*/) {
      const Choice choice = choose(user.random(), intent);
      for (Dispute& one : listing) one.answer = choice;
      return choice != Choice::merge;
    };
    OfflineFile file(std::move(rows), /*is_import=*/false);
    co_await file.sync({send_edits, answer, [&](const Listing& /*answered*/) { intent.overrules = true; }});
  }

  // It also rebases after the rule has refused it, since that must not help.
  Task<> land(User& user, const std::string& root, Intent intent) {
    for (int round = 0; round < 3; ++round) {
      co_await user.think(user.random().chance(0.1) ? 20 : 2);
      const Reply reply = co_await send(user, post(root + "/commit"), intent, false, {409, 410});
      if (reply.status == 200) co_return;
      const Reply listed = co_await user.ask(get(root + "/conflicts"), {200, 410});
      if (listed.status != 200) break;
      const Choice answer = reply.status == 409 ? choose(user.random(), intent) : Choice::merge;
      const std::string body =
          fmt::format(R"({{"upTo":"{}","others":"{}"}})", listed.document.up_to, name_of(answer));
      if ((co_await settle(user, post(root + "/rebase", body), {200, 409, 410})).status != 200) break;
      intent.overrules |= answer != Choice::merge;
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  Task<> work_apart(User& user) {
    const std::string root = co_await open_workspace(user);
    const Reply about = co_await user.ask(get(root), {200});
    std::optional<Snapshot> seen;
    if (simdjson::dom::parser parser; about.status == 200) {
      const std::string base{std::string_view(parser.parse(about.response.body)["base"])};
      seen = co_await read(user, "", Timestamp{std::stoull(base, nullptr, 16)});
    }
    if (seen) {
      const Intent intent = draw(user, *seen, "a workspace");
      if ((co_await settle(user, post(root + "/transactions", body_of(intent, false)), {200, 410})).status ==
          200)
        co_return co_await land(user, root, intent);
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  Task<> revert(User& user) {
    co_await user.think(4);
    if (landed_.empty()) co_return;
    const auto& [at, undone] = recent_of(user, landed_, 6);
    if (!undone.after || undone.intent.overrules || landed_.count(at) > 1) co_return;
    const Name& written = undone.intent.writes.begin()->first;
    Intent intent{*undone.after, undone.intent.writes, "a revert of " + undone.intent.what,
                  undone.intent.nodes};
    intent.is_revert = true;
    intent.rejoins = undone.intent.parts;
    intent.parts = undone.intent.rejoins;
    if (const auto opened = co_await open_revert(user, at, name(written.first), written.second))
      co_await land(user, "/workspaces/" + opened->document.id, std::move(intent));
  }

  [[nodiscard]] std::string story_of(double node, Timestamp until) const {
    std::string story;
    for (const auto& [at, landed] : landed_) {
      const Intent& intent = landed.intent;
      if (at <= until && intent.may_touch(node))
        story += fmt::format("\n  {} {}{}, as of {}", describe(at), intent.what,
                             intent.overrules ? ", answered" : "", describe(intent.seen.at));
    }
    return story;
  }

  // What a commit must not do to a junction, beyond tearing it.
  static std::optional<std::pair<double, std::string_view>> fault_of(const Landed& landed) {
    const auto seen = landed.intent.seen.junctions(), before = landed.before->junctions();
    for (const auto& [node, names] : landed.after->junctions()) {
      if (!seen.contains(node)) continue;
      const auto is_known = [&](const Name& own) { return seen.at(node).contains(own); };
      if (!before.contains(node)) {
        // "mine" may also bring back a colleague's piece of a road that ended there.
        const auto is_drawn = [&](const Name& own) { return landed.intent.writes.contains(own); };
        if (std::ranges::none_of(names, is_known) && std::ranges::any_of(names, is_drawn))
          return {{node, "attached a road to a junction that had gone"}};
        continue;
      }
      const std::set<Name>& had = before.at(node);
      if (names != had && std::ranges::includes(had, names) && std::ranges::none_of(names, is_known))
        return {{node, "detached a road that it had not seen"}};
      const auto left = std::ranges::count_if(had, [&](const Name& own) { return !names.contains(own); });
      const auto is_joined_here = [&](const auto& entry) {
        const auto old = landed.before->roads.find(entry.first);
        return entry.second.passes(node) &&
               (old == landed.before->roads.end() || !old->second.passes(node)) &&
               (left > 1 || had.contains(entry.first));
      };
      if (std::ranges::any_of(landed.after->roads, is_joined_here))
        return {{node, "joined two roads where a third one ends"}};
    }
    return {};
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    if (!torn_.empty()) {
      const auto [at, node] = *torn_.begin();
      return {{"joints",
               fmt::format("at {}, the junction {} is torn{}", describe(at), node, story_of(node, at))}};
    }
    for (const auto& [at, landed] : landed_) {
      if (!landed.before || !landed.after || landed_.count(at) > 1) continue;
      if (const auto fault = fault_of(landed))
        return {{"joints", fmt::format("at {}, {} {}{}", describe(at), landed.intent.what, fault->second,
                                       story_of(fault->first, at))}};
    }
    for (const Refused& one : refused_) {
      const auto raced_it = [&](const auto& entry) {
        const auto touches = [&](double node) { return entry.second.intent.may_touch(node); };
        return entry.first > one.intent.seen.at && entry.second.sent <= one.answered &&
               std::ranges::any_of(one.intent.nodes, touches);
      };
      if (std::ranges::none_of(landed_, raced_it))
        return {{"refusal", fmt::format("{} raced nobody, and got {}", one.intent.what, one.why)}};
    }
    return {};
  }

  bool joins_freely_;  // Also at side roads, and under new ids.
  bool opened_ = false;
  std::multimap<Timestamp, Landed> landed_;
  std::vector<Refused> refused_;
  std::list<std::pair<Nodes, Timestamp>> partings_;  // What each request may have parted, and when.
  std::set<std::pair<Timestamp, double>> torn_;      // With the junction.
};

}  // namespace

std::unique_ptr<SideShow> make_joints(Gateway& gateway, WorkloadOptions options, bool joins_freely) {
  options.seed = Random(options.seed ^ 0x6a6f69).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Joints>(gateway, options, joins_freely);
}

}  // namespace varde::check
