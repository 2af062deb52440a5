// Roads and strips of land are split, joined and fixed, by transactions, workspaces, syncs and reverts that
// race each other. The model knows no features, only ground: each track is a row of cells, and each cell has
// the fields of whatever covers it. A split changes no cell, so whatever it merges with, it must change none.
#include <fmt/ranges.h>
#include <simdjson.h>

#include <ranges>

#include "check/side_show.h"
#include "check/timeline.h"
#include "map/feature/feature.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;
using Values = std::array<uint64_t, 2>;

constexpr int kTracks = 4, kCells = 12;  // The odd tracks are of polygons.
constexpr int kWindingTrack = 2;         // Its lines have a vertex between all cells, and its junctions move.

struct Stretch {
  int track = 0, from = 0, to = 0;
  Values values{};
  uint32_t aside = 0;  // A bit for each place along the track at which a vertex has been moved off it.
  bool operator==(const Stretch&) const = default;

  [[nodiscard]] bool is_aside(int place) const { return (aside >> place & 1U) != 0; }
};
using Stretches = std::map<std::string, Stretch>;
using Row = std::array<Values, kCells>;

struct Snapshot {
  Timestamp at{};
  Stretches stretches;
  std::map<std::string, std::string> etags;

  [[nodiscard]] Row row(int track) const {
    Row cells{};
    for (const auto& [id, one] : stretches) {
      if (one.track == track) std::fill(cells.begin() + one.from, cells.begin() + one.to, one.values);
    }
    return cells;
  }
};

// What an editor wants of one track.
struct Intent {
  struct Change {
    std::string id;
    std::optional<Stretch> before, after;
    std::string etag, source;
  };
  int track = 0;
  Row seen{}, wanted{};
  std::vector<Change> changes;
  std::pair<int, int> absorbed;  // The cells that take on whatever values their neighbour has.
  bool only_splits = false;
  bool overrules = false;  // It was answered "mine".
  std::string way;
  bool undoes_a_fix = false;  // It may undo it too where a join has spread it.
  Stretches base;             // Of a workspace.
  Timestamp overruled_at{};   // The base that "mine" gave it.
  Timestamp opened_at{};      // The first base of a revert.
  int rebases = 0;
  std::optional<int> junction;  // Of the winding track, if a cell has changed hands beside it.
};

struct Landed {
  Intent intent;
  std::optional<Snapshot> before, after;
};

// As a fix does, or a split with a fix after a colleague has made the same split.
bool changed_only_fields(const Landed& landed) {
  const auto shape_of = [](const auto& entry) {
    return std::tie(entry.first, entry.second.from, entry.second.to, entry.second.aside);
  };
  return std::ranges::equal(landed.before->stretches, landed.after->stretches, {}, shape_of, shape_of);
}

bool spreads(const Intent& intent, uint64_t was, uint64_t is, size_t field) {
  return std::ranges::any_of(std::views::iota(0, kCells), [&](int cell) {
    return intent.seen[cell][field] == was && intent.wanted[cell][field] == is;
  });
}

// The value that "mine" must leave a feature: a colleague's, in a field that the editor left alone on it.
std::optional<uint64_t> colleagues_value(const Intent& intent, const Stretches& before, const std::string& id,
                                         size_t field) {
  if (!intent.overrules || !intent.base.contains(id) || !before.contains(id)) return std::nullopt;
  const uint64_t value = before.at(id).values[field];
  const auto rivals = [&](const Intent::Change& one) {
    if (!one.after) return one.id == id;
    const Stretch& origin = one.before ? *one.before : *intent.changes[0].before;
    return origin.values[field] != one.after->values[field] && (one.id == id || !before.contains(one.id));
  };
  if (value == intent.base.at(id).values[field] || std::ranges::any_of(intent.changes, rivals))
    return std::nullopt;
  return value;
}

bool keeps_colleagues_value(const Landed& landed, int cell, size_t field) {
  return std::ranges::any_of(landed.after->stretches, [&](const auto& entry) {
    const auto& [id, one] = entry;
    return one.track == landed.intent.track && one.from <= cell && cell < one.to &&
           colleagues_value(landed.intent, landed.before->stretches, id, field) == one.values[field];
  });
}

// After further rebases the editor's base is no longer known.
std::optional<std::string> feature_with_undone_fix(const Landed& landed) {
  if (landed.intent.rebases != 1) return std::nullopt;
  for (const auto& [id, one] : landed.after->stretches) {
    for (size_t field = 0; field < 2 && one.track == landed.intent.track; ++field) {
      const std::optional<uint64_t> value =
          colleagues_value(landed.intent, landed.before->stretches, id, field);
      if (!value || *value == one.values[field]) continue;
      const Stretch& theirs = landed.before->stretches.at(id);
      if (theirs.from < one.to && one.from < theirs.to) return id;
    }
  }
  return std::nullopt;
}

class Network final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  static std::string name() { return std::string(kSidePrefix) + "network"; }
  static std::string path() { return "/collections/" + name(); }
  [[nodiscard]] int32_t scale() const { return std::max(recorder_.options.map_size / kCells, 1); }

  [[nodiscard]] std::string geometry_of(const Stretch& one) const {
    const auto at = [&](int cell, int up) {
      return fmt::format("[{},{}]", longitude(cell * scale()), latitude(3 * one.track * scale() + up));
    };
    if (one.track == kWindingTrack) {
      std::vector<std::string> vertices;
      for (int place = one.from; place <= one.to; ++place)
        vertices.push_back(at(place, one.is_aside(place) ? scale() : 0));
      return fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(vertices, ","));
    }
    if (one.track % 2 == 0)
      return fmt::format(R"({{"type":"LineString","coordinates":[{},{}]}})", at(one.from, 0), at(one.to, 0));
    return fmt::format(R"({{"type":"Polygon","coordinates":[[{0},{1},{2},{3},{0}]]}})", at(one.from, 0),
                       at(one.to, 0), at(one.to, 1), at(one.from, 1));
  }

  [[nodiscard]] std::string feature_of(const Stretch& one, const std::string& id = {}) const {
    return fmt::format(R"({{"type":"Feature",{}"geometry":{},"properties":{{"{}":1,"a":{},"b":{}}}}})",
                       id.empty() ? "" : fmt::format(R"("id":"{}",)", id), geometry_of(one), kConvertedField,
                       one.values[0], one.values[1]);
  }

  [[nodiscard]] Stretch stretch_in(Json feature) const {
    const Json coordinates = feature["geometry"]["coordinates"];
    const Json path = coordinates.at(0).at(0).is_array() ? Json(coordinates.at(0)) : coordinates;
    const auto steps = [&](double distance) { return static_cast<int>(distance / kLatticeStep) / scale(); };
    Stretch one{steps(double(path.at(0).at(1)) - latitude(0)) / 3,
                steps(double(path.at(0).at(0)) - longitude(0)),
                steps(double(path.at(1).at(0)) - longitude(0)),
                {uint64_t(feature["properties"]["a"]), uint64_t(feature["properties"]["b"])}};
    if (one.track != kWindingTrack) return one;
    for (const Json vertex : path) {
      one.to = steps(double(vertex.at(0)) - longitude(0));
      if (double(vertex.at(1)) != latitude(3 * one.track * scale())) one.aside |= 1U << one.to;
    }
    return one;
  }

  std::string new_id(Random& random) const {
    const double x = longitude(static_cast<int32_t>(random.below(kCells)) * scale());
    const Key home = first_key(to_grid(Box{x, latitude(0), x, latitude(0)}));
    return has_client_ids_ ? fmt::format("p{:x}", random.next()) : format_id({home, random.next()});
  }

  static uint64_t new_value(Random& random) { return 1 + random.below(kValueLimit - 1); }

  Task<> open() override {
    User& admin = add_user();
    Random& random = admin.random();
    has_client_ids_ = random.chance(0.5);
    co_await settle(admin,
                    post("/collections", fmt::format(R"({{"id":"{}","ids":"{}","historySeconds":3600}})",
                                                     name(), has_client_ids_ ? "client" : "server")),
                    {201});
    std::vector<std::string> writes;
    writes.reserve(kTracks);
    for (int track = 0; track < kTracks; ++track) {
      writes.push_back(write_of({new_id(random), {}, Stretch{track, 0, kCells, {1, 2}}}, false, false));
    }
    co_await settle(admin, post("/transactions", body_of(writes)), {200});
    opened_ = true;
    for (const auto way : {&Network::transact, &Network::work_apart, &Network::work_apart, &Network::sync,
                           &Network::sync, &Network::revert}) {
      keep_busy(add_user(random.chance(0.5)), 2, [this, way](User& user) { return (this->*way)(user); });
    }
  }

  Task<std::optional<Snapshot>> read(User& user, std::string root = {}, std::optional<Timestamp> at = {}) {
    const std::optional<Reply> page = co_await read_whole(user, root, name(), at);
    if (!page) co_return std::nullopt;
    Snapshot snapshot{page->document.snapshot.value()};
    simdjson::dom::parser parser;
    for (const Json feature : parser.parse(page->response.body)["features"]) {
      const std::string id{std::string_view(feature["id"])};
      snapshot.stretches[id] = stretch_in(feature);
      snapshot.etags[id] = simdjson::minify(feature["etag"]);
    }
    check_cover(snapshot);
    co_return snapshot;
  }

  void check_cover(const Snapshot& snapshot) {
    std::array<std::array<int, kCells>, kTracks> counts{};
    for (const auto& [id, one] : snapshot.stretches) {
      for (int cell = one.from; cell < one.to; ++cell) ++counts[one.track][cell];
    }
    for (int track = 0; track < kTracks; ++track) {
      if (std::ranges::count(counts[track], 1) != kCells) miscovered_.emplace(snapshot.at, track);
    }
  }

  // Its last commits up to a time.
  [[nodiscard]] std::string story_of(int track, Timestamp until) const {
    constexpr size_t kTold = 9;
    std::vector<std::string> lines;
    for (const auto& [at, landed] : landed_) {
      if (at > until || landed.intent.track != track || !landed.after) continue;
      std::map<int, std::string> row;
      for (const auto& [id, one] : landed.after->stretches) {
        if (one.track != track) continue;
        row[one.from] += fmt::format(" {}[{},{}):{:03}/{:03}", id.substr(id.size() - 3), one.from, one.to,
                                     one.values[0] % 1000, one.values[1] % 1000);
      }
      lines.push_back(fmt::format("\n  {} {}{}:{}", describe(at), landed.intent.way,
                                  landed.intent.overrules ? " with mine" : "",
                                  fmt::join(std::views::values(row), "")));
    }
    return fmt::to_string(fmt::join(std::span(lines).last(std::min(kTold, lines.size())), ""));
  }

  Task<> look(User& user) override {
    if (opened_) co_await read(user);
  }

  // It moves `junction`, if that is given and is still one.
  Intent draw(User& user, const Snapshot& seen, std::string way, std::optional<int> junction = {}) const {
    Random& random = user.random();
    Intent intent{junction || random.chance(0.2) ? kWindingTrack : static_cast<int>(random.below(kTracks))};
    intent.way = std::move(way);
    std::map<int, Intent::Change> row;
    for (const auto& [id, one] : seen.stretches) {
      if (one.track == intent.track) row[one.from] = {id, one, one, seen.etags.at(id)};
    }
    if (row.empty()) return intent;
    const bool moves_it = junction && row.contains(*junction) && row.begin()->first != *junction;
    const auto chosen = moves_it ? std::prev(row.find(*junction))
                                 : std::next(row.begin(), static_cast<ptrdiff_t>(random.below(row.size())));
    std::vector<Intent::Change>& changes = intent.changes = {chosen->second};
    const Stretch whole = *chosen->second.before;
    const auto fix = [&](Intent::Change& one) { one.after->values[random.below(2)] = new_value(random); };
    // A cell that changes hands and is then moved has left all its ground.
    const bool hands_over_a_cell = intent.track == kWindingTrack && random.chance(0.3);
    const uint64_t kind = hands_over_a_cell ? 9 : random.below(10);
    // Rival moves can part two ends.
    const bool meets_next = std::next(chosen) != row.end() &&
                            whole.is_aside(whole.to) == std::next(chosen)->second.before->is_aside(whole.to);
    const auto take_next = [&] {
      changes.push_back(std::next(chosen)->second);
      changes[0].after->aside = changes[1].after->aside |= whole.aside;
    };
    if (intent.track == kWindingTrack && meets_next && (moves_it || random.chance(0.15))) {
      take_next();
      for (Intent::Change& one : changes) one.after->aside ^= 1U << whole.to;
    } else if (kind < 2 && meets_next) {
      take_next();
      const int end = changes[1].before->to;
      if (random.chance(0.5)) std::swap(changes[0], changes[1]);
      std::tie(changes[0].after->from, changes[0].after->to) = std::pair(whole.from, end);
      changes[0].source = changes[1].id;
      intent.absorbed = {changes[1].before->from, changes[1].before->to};
      changes[1].after.reset();
    } else if (kind == 9 && meets_next) {
      // A piece is cut from one, and joined to the other.
      take_next();
      int cut = whole.from + 1 + static_cast<int>(random.below(changes[1].before->to - whole.from - 1));
      if (hands_over_a_cell) cut = std::clamp(cut, whole.to - 1, whole.to + 1);
      if (hands_over_a_cell && cut != whole.to) intent.junction = cut;
      changes[0].after->to = changes[1].after->from = cut;
      intent.absorbed = {std::min(cut, whole.to), std::max(cut, whole.to)};
      if (cut < whole.to) std::swap(changes[0], changes[1]);
      changes[0].source = changes[1].id;
      if (cut == whole.to) {
        changes = {chosen->second};
        fix(changes[0]);
      }
    } else if (kind < 6 && whole.to - whole.from > 1) {
      const int cut = whole.from + 1 + static_cast<int>(random.below(whole.to - whole.from - 1));
      std::array halves{whole, whole};
      halves[0].to = halves[1].from = cut;
      if (random.chance(0.5)) std::swap(halves[0], halves[1]);
      changes[0].after = halves[0];
      changes.push_back({new_id(random), {}, halves[1], "", changes[0].id});
      if (random.chance(0.2)) {
        changes[0].after.reset();
        changes.push_back({new_id(random), {}, halves[0], "", changes[0].id});
      }
      intent.only_splits = random.chance(0.7);
      if (!intent.only_splits) fix(changes[changes.size() - 1 - random.below(2)]);
    } else {
      fix(changes[0]);
    }
    Snapshot wanted = seen;
    for (const Intent::Change& one : changes) {
      wanted.stretches.erase(one.id);
      if (one.after) wanted.stretches[one.id] = *one.after;
    }
    intent.seen = seen.row(intent.track);
    intent.wanted = wanted.row(intent.track);
    return intent;
  }

  static std::string statement_of(const Intent::Change& one) {
    if (one.source.empty()) return "";
    return one.before ? fmt::format(R"(,"joinedFrom":["{}"])", one.source)
                      : fmt::format(R"(,"splitFrom":"{}")", one.source);
  }

  // An update has only what it changes, so that nothing but the pieces makes it clash.
  [[nodiscard]] std::string write_of(const Intent::Change& one, bool states, bool is_conditional) const {
    std::string text = fmt::format(R"({{"collection":"{}"{})", name(), states ? statement_of(one) : "");
    if (!one.before)
      return text + fmt::format(R"(,"op":"insert","feature":{}}})", feature_of(*one.after, one.id));
    text += fmt::format(R"(,"id":"{}"{})", one.id, is_conditional ? R"(,"ifMatch":)" + one.etag : "");
    if (!one.after) return text + R"(,"op":"delete"})";
    std::vector<std::string> fields;
    for (size_t field = 0; field < 2; ++field) {
      if (one.after->values[field] != one.before->values[field])
        fields.push_back(fmt::format(R"("{}":{})", kFieldNames[field], one.after->values[field]));
    }
    const bool moves = geometry_of(*one.before) != geometry_of(*one.after);
    return text + fmt::format(R"(,"op":"update","patch":{{{}"properties":{{{}}}}}}})",
                              moves ? fmt::format(R"("geometry":{},)", geometry_of(*one.after)) : "",
                              fmt::join(fields, ","));
  }

  static std::string body_of(const std::vector<std::string>& writes) {
    return fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
  }

  Task<> note_landing(User& user, Intent intent, Timestamp at) {
    const auto entry = landed_.emplace(at, Landed{std::move(intent)});
    entry->second.before = co_await read(user, "", at - 1ns);
    entry->second.after = co_await read(user, "", at);
  }

  Task<> transact(User& user) { return transact_at(user, std::nullopt); }

  Task<> transact_at(User& user, std::optional<int> junction) {
    const std::optional<Snapshot> seen = co_await read(user);
    if (!seen) co_return;
    const Intent intent = draw(user, *seen, "a transaction", junction);
    const bool states = user.random().chance(0.5);
    std::vector<std::string> writes;
    writes.reserve(intent.changes.size());
    for (const Intent::Change& one : intent.changes) writes.push_back(write_of(one, states, true));
    const Reply reply = co_await settle(user, post("/transactions", body_of(writes)), {200, 404, 412});
    if (reply.status != 200) co_return;
    const Timestamp at = reply.document.commit.value();
    co_await note_landing(user, intent, at);
    if (intent.junction) co_await transact_at(user, intent.junction);
    if (intent.changes.size() < 2 || intent.changes[1].before) co_return;
    const Reply past = co_await user.ask(
        get(fmt::format("{}/items/{}/history?limit=1000", path(), reply.document.ids.at(1))), {200});
    if (past.status == 200 && past.document.next.empty() &&
        past.response.body.find(fmt::format(R"("splitFrom":"{}")", intent.changes[0].id)) == Bytes::npos)
      user.complain("pieces", fmt::format("the piece of the split at {} has the history {}", describe(at),
                                          past.response.body));
  }

  // Whether anything is contested. A split that has only met fixes must merge with them.
  bool is_contested(User& user, const Reply& refusal, const Intent& intent) const {
    simdjson::dom::parser parser;
    bool contested = false;
    for (const Json clash : parser.parse(refusal.response.body)["conflicts"]) {
      if (simdjson::dom::array(clash["contested"]).size() == 0) continue;
      contested = true;
      if (!intent.only_splits || clash["theirs"].is_null()) continue;
      size_t theirs = 0;
      if (clash["pieces"].is_array()) {
        for (const Json piece : clash["pieces"])
          theirs += piece["base"].is_object() || piece["theirs"].is_object();
      }
      const bool is_own = std::string_view(clash["id"]) == intent.changes[0].id;
      if (is_own && theirs == 0 &&
          geometry_of(stretch_in(clash["theirs"])) == geometry_of(*intent.changes[0].before) &&
          clash["pieces"].is_array() &&
          simdjson::dom::array(clash["pieces"]).size() + 1 == intent.changes.size())
        user.complain("refusal", "a split does not merge with a fix: " + refusal.response.body);
    }
    return contested;
  }

  Task<> land(User& user, const std::string& root, Intent intent, bool may_overrule) {
    constexpr int kRebases = 4;
    bool has_given_up = false;
    for (int round = 0; round <= kRebases; ++round) {
      co_await user.think(user.random().chance(0.1) ? 20 : 1);
      const Reply reply = co_await settle(user, post(root + "/commit"), {200, 409, 410});
      if (reply.status == 200) {
        if (has_given_up) intent.wanted = intent.seen;
        if (has_given_up) intent.absorbed = {};
        co_await note_landing(user, std::move(intent), reply.document.commit.value());
        co_return;
      }
      if (reply.status != 409) break;
      std::string_view answer = "merge";
      if (is_contested(user, reply, intent)) {
        // After a rebase there may be several clashes, and an answer to some is none that the model knows.
        if (!may_overrule || round > 0 || user.random().chance(0.3)) break;
        answer = user.random().chance(0.5) ? "mine" : "theirs";
      }
      const Reply rebased =
          co_await settle(user,
                          post(root + "/rebase",
                               fmt::format(R"({{"upTo":"{}","others":"{}"}})", reply.document.up_to, answer)),
                          {200, 409, 410});
      if (rebased.status != 200) break;
      ++intent.rebases;
      intent.only_splits &= answer == "merge";
      intent.overrules |= answer == "mine";
      if (answer == "mine") intent.overruled_at = rebased.document.base.value();
      has_given_up |= answer == "theirs";
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  // As a GIS does it, a request for each write, or else all in one.
  Task<> work_apart(User& user) {
    Random& random = user.random();
    const std::string root = co_await open_workspace(user);
    const std::optional<Snapshot> seen = co_await read(user, root);
    if (!seen) {
      co_await user.ask({"DELETE", root}, {204, 404});
      co_return;
    }
    Intent intent = draw(user, *seen, "a workspace");
    intent.base = seen->stretches;
    const bool in_one = random.chance(0.5), states = in_one && random.chance(0.5);
    std::vector<std::string> writes;
    writes.reserve(intent.changes.size());
    for (const Intent::Change& one : intent.changes) writes.push_back(write_of(one, states, false));
    if (random.chance(0.3)) std::ranges::reverse(writes);
    for (size_t next = 0; next < writes.size(); next += in_one ? writes.size() : 1) {
      const std::vector<std::string> sent = in_one ? writes : std::vector{writes[next]};
      if ((co_await settle(user, post(root + "/transactions", body_of(sent)), {200, 410})).status == 200)
        continue;
      co_await user.ask({"DELETE", root}, {204, 404});
      co_return;
    }
    co_await land(user, root, std::move(intent), /*may_overrule=*/true);
  }

  Task<> sync(User& user) {
    const std::optional<Snapshot> seen = co_await read(user);
    if (!seen) co_return;
    const Intent intent = draw(user, *seen, "a sync");
    const bool states = user.random().chance(0.3);
    std::vector<std::string> edits;
    for (const Intent::Change& one : intent.changes) {
      std::string text =
          fmt::format(R"({{"collection":"{}","id":"{}"{})", name(), one.id, states ? statement_of(one) : "");
      if (one.before) text += R"(,"etag":)" + one.etag;
      if (intent.changes.size() == 1 && user.random().chance(0.7)) {
        const size_t field = one.before->values[0] == one.after->values[0] ? 1 : 0;
        text += fmt::format(
            R"(,"base":{{"properties":{{"{0}":{1}}}}},"mine":{{"type":"Feature","properties":{{"{0}":{2}}}}})",
            kFieldNames[field], one.before->values[field], one.after->values[field]);
      } else {
        if (one.before) text += R"(,"was":)" + feature_of(*one.before);
        if (one.after) text += R"(,"mine":)" + feature_of(*one.after);
      }
      edits.push_back(text + '}');
    }
    co_await user.think(user.random().chance(0.2) ? 40 : 4);
    const Reply reply = co_await settle(user, sync_of(edits), {200, 409});
    if (reply.status == 409) is_contested(user, reply, intent);
    if (reply.status == 200) co_await note_landing(user, intent, reply.document.commit.value());
  }

  Task<> revert(User& user) {
    co_await user.think(4);
    if (landed_.empty()) co_return;
    const auto& [at, undone] = recent_of(user, landed_, 8);
    if (!undone.before || !undone.after || undone.before->stretches == undone.after->stretches) co_return;
    const int track = undone.intent.track;
    Intent intent{track, undone.after->row(track),     undone.before->row(track), {}, {}, false,
                  false, "a revert of " + describe(at)};
    intent.undoes_a_fix = changed_only_fields(undone);
    // It takes one of the commit's versions to tell it from others of that time.
    const auto is_written = [&](const auto& one) {
      return one.second == fmt::format(R"("\"{}\"")", describe(at)) &&
             undone.after->stretches.at(one.first).track == track;
    };
    const auto written = std::ranges::find_if(undone.after->etags, is_written);
    if (written == undone.after->etags.end()) co_return;
    const Reply past =
        co_await user.ask(get(fmt::format("{}/items/{}/history", path(), written->first)), {200});
    if (past.status != 200) co_return;
    std::string pick;
    simdjson::dom::parser parser;
    for (const Json version : parser.parse(past.response.body)["versions"]) {
      if (std::string_view(version["commit"]) == describe(at)) pick = std::string_view(version["pick"]);
    }
    if (pick.empty() || landed_.count(at) > 1) co_return;
    const Reply opened = co_await settle(
        user, post(fmt::format("/commits/{}/revert?pick={}", describe(at), pick), R"({"name":"side"})"),
        {201, 410});
    if (opened.status != 201) co_return;
    intent.opened_at = opened.document.base.value();
    co_await land(user, "/workspaces/" + opened.document.id, intent, /*may_overrule=*/false);
  }

  [[nodiscard]] std::optional<uint64_t> value_before_the_last_change(Timestamp until, int track, int cell,
                                                                     size_t field) const {
    std::optional<uint64_t> value;
    for (const auto& [at, landed] : landed_) {
      if (at >= until || !landed.before || !landed.after) continue;
      const uint64_t old = landed.before->row(track)[cell][field];
      if (old != landed.after->row(track)[cell][field]) value = old;
    }
    return value;
  }

  [[nodiscard]] const Snapshot* map_at(Timestamp at) const {
    const auto later = landed_.upper_bound(at);
    if (later == landed_.begin()) return nullptr;
    const std::optional<Snapshot>& map = std::prev(later)->second.after;
    return map ? &*map : nullptr;
  }

  [[nodiscard]] bool was_found_undone(const Intent& intent, int cell, size_t field) const {
    const Snapshot* then = map_at(intent.opened_at);
    return then != nullptr && then->row(intent.track)[cell][field] == intent.wanted[cell][field];
  }

  // As keeps_colleagues_value(), for a cell that has passed to another feature since the answer.
  [[nodiscard]] bool was_left_to_a_colleague(const Intent& intent, int cell, size_t field) const {
    const Snapshot* then = map_at(intent.overruled_at);
    return then != nullptr && std::ranges::any_of(then->stretches, [&](const auto& entry) {
             const auto& [id, one] = entry;
             return one.track == intent.track && one.from <= cell && cell < one.to &&
                    colleagues_value(intent, then->stretches, id, field);
           });
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    if (!miscovered_.empty()) {
      const auto [at, track] = *miscovered_.begin();
      return {{"pieces", fmt::format("at {}, some of track {} is doubled or missing{}", describe(at), track,
                                     story_of(track, at))}};
    }
    for (const auto& [at, landed] : landed_) {
      if (!landed.before || !landed.after || landed_.count(at) > 1) continue;
      const Intent& intent = landed.intent;
      if (const std::optional<std::string> id = feature_with_undone_fix(landed)) {
        return {{"pieces", fmt::format(R"(at {}, "mine" undid a colleague's change of {}{})", describe(at),
                                       *id, story_of(intent.track, at))}};
      }
      const Row before = landed.before->row(intent.track), after = landed.after->row(intent.track);
      for (int cell = 0; cell < kCells; ++cell) {
        for (size_t field = 0; field < 2; ++field) {
          const uint64_t seen = intent.seen[cell][field], wanted = intent.wanted[cell][field];
          const uint64_t was = before[cell][field], is = after[cell][field];
          const bool is_absorbed = intent.absorbed.first <= cell && cell < intent.absorbed.second;
          const bool is_right = is_absorbed      ? intent.overrules || was == seen || is == was
                                : wanted != seen ? is == wanted
                                                 : intent.overrules || is == was;
          // What a revert finds undone already it leaves out, and others may then change it again.
          if (intent.changes.empty() && wanted != seen && is == was &&
              (was != seen || was_found_undone(intent, cell, field)))
            continue;
          if (keeps_colleagues_value(landed, cell, field)) continue;
          if (is == was && was_left_to_a_colleague(intent, cell, field)) continue;
          // Only "mine" replaces a value that the editor has not seen.
          const bool overwrites = !intent.overrules && wanted != seen && was != seen && is != was;
          if ((is_right && !overwrites) ||
              (intent.undoes_a_fix && spreads(intent, was, is, field) &&
               (is == wanted || is == value_before_the_last_change(at, intent.track, cell, field))))
            continue;
          return {
              {"pieces",
               fmt::format(
                   "at {}, {} saw {} in field {} of cell {} of track {}, and wanted {}. It made {} of {}{}",
                   describe(at), intent.way, seen, field, cell, intent.track, wanted, is, was,
                   story_of(intent.track, at))}};
        }
      }
    }
    return {};
  }

  bool opened_ = false, has_client_ids_ = false;
  std::multimap<Timestamp, Landed> landed_;
  std::set<std::pair<Timestamp, int>> miscovered_;  // With the track.
};

}  // namespace

std::unique_ptr<SideShow> make_network(Gateway& gateway, WorkloadOptions options) {
  options.seed = Random(options.seed ^ 0x6e6574).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Network>(gateway, options);
}

}  // namespace varde::check
