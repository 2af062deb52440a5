// Ways with generated fields are fixed, split, joined, replaced and deleted, while signs that refer to them
// are put up and moved, by transactions, workspaces, syncs and reverts that race each other.
#include <fmt/ranges.h>
#include <simdjson.h>

#include <cmath>
#include <numbers>
#include <ranges>

#include "check/offline_file.h"
#include "check/open_steps.h"
#include "check/reference_checker.h"
#include "check/side_show.h"
#include "check/timeline.h"
#include "map/feature/feature.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;

constexpr size_t kWays = 6, kSigns = 8;

struct Change {
  bool is_sign = false;
  std::string id;
  std::optional<Thing> before, after;
};

struct Intent {
  enum class Kind : uint8_t { fix, reshape, add, split, join, trimmed_join, replace, erase, sign, revert };
  Kind kind{};
  std::vector<Change> changes;  // Of a join, the heir comes first.
  Timestamp seen{};
  std::string way;
  bool overrules = false;  // It was answered "mine".
  Knowledge knowledge;

  [[nodiscard]] bool deletes() const { return kind == Kind::erase || kind == Kind::replace; }
};

struct Landed {
  Intent intent;
  std::optional<Streets> before, after;
};

// Along a parallel of the ellipsoid. So short a geodesic is the same to within a thousandth.
double metres_of(const Thing& way) {
  constexpr double kRadian = std::numbers::pi / 180, kRadius = 6378137, kSquaredEccentricity = 0.00669438;
  const double north = latitude(way.y) * kRadian;
  return (longitude(way.to) - longitude(way.from)) * kRadian * kRadius * std::cos(north) /
         std::sqrt(1 - kSquaredEccentricity * std::sin(north) * std::sin(north));
}

std::string in_quotes(const std::string& id) { return '"' + id + '"'; }

class Signage final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  using Kind = Intent::Kind;

  static std::string name(bool of_signs) { return std::string(kSidePrefix) + (of_signs ? "signs" : "ways"); }

  [[nodiscard]] std::string name_of(const std::string& id, const Thing& way) const {
    return Streets{.by_uuid = by_uuid_}.name_of(id, way);
  }

  [[nodiscard]] std::string references() const {
    return fmt::format(
        R"("references":{{"way":{{"collection":"{}",{}"onDelete":"{}"}},"beside":{{"collection":"{}","onDelete":"{}"}}}})",
        name(false), by_uuid_ ? R"("key":"uuid",)" : "", on_way_, name(true), on_sign_);
  }

  Task<> open() override {
    User& admin = add_user();
    Random& random = admin.random();
    has_client_ids_ = random.chance(0.5);
    by_uuid_ = random.chance(0.5);
    on_way_ = std::array{"refuse", "clear", "cascade"}[random.below(3)];
    on_sign_ = random.chance(0.5) ? "clear" : "cascade";
    const bool from_the_start = random.chance(0.8);
    const auto create = [&](bool of_signs, const std::string& more) {
      return settle(
          admin,
          post("/collections", fmt::format(R"({{"id":"{}","ids":"{}","historySeconds":3600{}}})",
                                           name(of_signs), has_client_ids_ ? "client" : "server", more)),
          {201, 202});
    };
    co_await create(false,
                    R"(,"schema":{"properties":{"uuid":{"x-varde-generated":"uuid"},"kind":{"default":7},)"
                    R"("at":{"x-varde-generated":"modified"},"metres":{"x-varde-generated":"length"}}})");
    co_await create(true, from_the_start ? "," + references() : "");
    co_await settle(admin, transaction_of(first_writes(random)), {200});
    opened_ = true;
    keep_busy(admin, 3, [this](User& user) { return bound_from_ ? look(user) : bind(user); });
    for (const auto way : {&Signage::transact, &Signage::transact, &Signage::transact, &Signage::work_apart,
                           &Signage::work_apart, &Signage::sync, &Signage::revert})
      keep_busy(add_user(random.chance(0.5)), 1, [this, way](User& user) { return (this->*way)(user); });
  }

  // Pairs of ways that can be joined, with a sign on each.
  [[nodiscard]] std::vector<std::string> first_writes(Random& random) const {
    const int half = std::max(recorder_.options.map_size / 2 - 1, 1);
    std::vector<std::string> writes;
    for (int n = 0; n < static_cast<int>(kWays); ++n) {
      const Fields fields{{"b", "1"}, {"uuid", fmt::format(R"("{:036}")", n)}};
      const Change way = added(random, false, {n / 2, n % 2 * half, (n % 2 + 1) * half, fields});
      writes.push_back(write_of(way, false));
      if (!has_client_ids_ && !by_uuid_) continue;  // The server has yet to give the way its id.
      writes.push_back(
          write_of(added(random, true, {n, n, n, {{"way", name_of(way.id, *way.after)}}}), false));
    }
    return writes;
  }

  // It first takes the orphans away, while others make more.
  Task<> bind(User& user) {
    const std::optional<Streets> seen = co_await read(user);
    if (!seen) co_return;
    std::vector<std::string> writes;
    for (const std::string& id : orphans_in(*seen))
      writes.push_back(write_of({true, id, seen->signs.at(id)}, false));
    if (!writes.empty()) co_await settle(user, transaction_of(writes), {200, 404, 422});
    Reply reply;
    while (!recorder_.stopping && (reply.status == 0 || reply.status == 202)) {
      reply = co_await user.ask({"PATCH", "/collections/" + name(true), {}, '{' + references() + '}'},
                                {200, 202, 422}, User::Repeat::only_if_refused);
      co_await user.think();
    }
    if (reply.status != 200) co_return;
    if (const std::optional<Streets> now = co_await read(user)) bound_from_ = now->at;
  }

  static Thing thing_in(Json feature) {
    const Json coordinates = feature["geometry"]["coordinates"];
    const bool is_way = coordinates.at(0).is_array();
    const Json first = is_way ? Json(coordinates.at(0)) : coordinates,
               last = is_way ? Json(coordinates.at(1)) : first;
    const auto steps = [](double distance) { return static_cast<int>(std::lround(distance / kLatticeStep)); };
    Thing thing{steps(double(first.at(1)) - latitude(0)), steps(double(first.at(0)) - longitude(0)),
                steps(double(last.at(0)) - longitude(0))};
    for (const auto member : simdjson::dom::object(feature["properties"])) {
      if (!member.value.is_null()) thing.fields[std::string(member.key)] = simdjson::minify(member.value);
    }
    if (feature["etag"].is_string()) thing.etag = simdjson::minify(feature["etag"]);
    return thing;
  }

  // Of a workspace, or else of the live map, which is then judged.
  Task<std::optional<Streets>> read(User& user, std::string root = {}, std::optional<Timestamp> at = {}) {
    Streets snapshot{.by_uuid = by_uuid_};
    for (const bool of_signs : {false, true}) {
      const std::optional<Reply> page = co_await read_whole(user, root, name(of_signs), at);
      if (!page) co_return std::nullopt;
      at = snapshot.at = page->document.snapshot.value();
      simdjson::dom::parser parser;
      for (const Json feature : parser.parse(page->response.body)["features"])
        (of_signs ? snapshot.signs : snapshot.ways)[std::string(std::string_view(feature["id"]))] =
            thing_in(feature);
    }
    check_values(user, snapshot, /*is_live=*/root.empty());
    if (const auto orphans = orphans_in(snapshot); root.empty() && !orphans.empty())
      orphans_.emplace(snapshot.at, orphans.front());
    co_return snapshot;
  }

  Task<> look(User& user) override {
    if (opened_) co_await read(user);
  }

  void check_values(User& user, const Streets& snapshot, bool is_live) {
    std::set<std::string> uuids;
    for (const auto& [id, way] : snapshot.ways) {
      const std::string uuid = way["uuid"];
      const bool is_own = uuid.size() == 38 && uuids.insert(uuid).second &&
                          (!is_live || uuids_.try_emplace(id, uuid).first->second == uuid);
      if (is_own && way["kind"] == "7" && way["at"].size() == 26 && way["metres"] != "null" &&
          std::abs(std::stod(way["metres"]) / metres_of(way) - 1) < 0.001)
        continue;
      user.complain("generated", fmt::format("at {}, way {} of {:.3f} m has {}", describe(snapshot.at), id,
                                             metres_of(way), way.fields));
    }
  }

  [[nodiscard]] std::vector<std::string> orphans_in(const Streets& snapshot) const {
    std::set<std::string> ways{"null"}, signs{"null"};
    for (const auto& [id, way] : snapshot.ways) ways.insert(name_of(id, way));
    for (const std::string& id : std::views::keys(snapshot.signs)) signs.insert(in_quotes(id));
    std::vector<std::string> orphans;
    for (const auto& [id, sign] : snapshot.signs) {
      if (!ways.contains(sign["way"]) || !signs.contains(sign["beside"])) orphans.push_back(id);
    }
    return orphans;
  }

  Change added(Random& random, bool is_sign, Thing thing) const {
    const double x = longitude(thing.from), y = latitude(thing.y);
    return {is_sign,
            has_client_ids_ ? fmt::format("p{:x}", random.next())
                            : format_id({first_key(to_grid(Box{x, y, x, y})), random.next()}),
            std::nullopt, std::move(thing)};
  }

  static Change kept(const Things& things, bool is_sign, Random& random) {
    const auto& [id, thing] = *std::next(things.begin(), static_cast<ptrdiff_t>(random.below(things.size())));
    return {is_sign, id, thing, thing};
  }

  Change draw_sign(Random& random, const Streets& seen, const Change& way) const {
    const auto place = [&] { return static_cast<int>(random.below(recorder_.options.map_size)); };
    const int x = place();
    Change sign = random.below(kSigns) < seen.signs.size() ? kept(seen.signs, true, random)
                                                           : added(random, true, {place(), x, x});
    if (sign.before && random.chance(0.3)) return {true, sign.id, sign.before};
    sign.after->fields["way"] = name_of(way.id, *way.before);
    if (!seen.signs.empty() && random.chance(0.3))
      sign.after->fields["beside"] = in_quotes(kept(seen.signs, true, random).id);
    sign.after->fields["a"] = std::to_string(random.below(kValueLimit));
    return sign;
  }

  [[nodiscard]] Duration round() const { return 6 * recorder_.options.think_time; }

  // Writers who draw in the same round want the same way. One who duels deletes it, or refers to it.
  Intent draw(User& user, const Streets& seen, std::string how, bool duels = false) const {
    Random& random = user.random();
    const int size = std::max(recorder_.options.map_size, 4);
    Intent intent{.seen = seen.at, .way = std::move(how)};
    for (const auto& [id, sign] : seen.signs) intent.knowledge.seen[id] = sign.fields;
    const auto become = [&](Kind kind, std::vector<Change> changes) {
      if (kind == Kind::sign) intent.knowledge.own = changes[0].id;
      std::tie(intent.kind, intent.changes) = std::pair(kind, std::move(changes));
      return intent;
    };
    if (seen.ways.size() < 2 || (seen.ways.size() < kWays && random.chance(0.2)))
      return become(Kind::add, {added(random, false,
                                      {static_cast<int>(random.below(size)), 0, size - 1, {{"b", "1"}}})});
    Random shared(recorder_.options.seed + recorder_.gateway.now() / round());
    Change way = kept(seen.ways, false, duels || random.chance(0.7) ? shared : random);
    Thing& after = *way.after;
    const uint64_t kind = random.below(duels ? 6 : 20);
    if (kind < 3 || kind == 6) return become(Kind::sign, {draw_sign(random, seen, way)});
    if (kind < 6 && (duels || kind == 3)) return become(Kind::erase, {{false, way.id, way.before}});
    if (kind == 19)
      return become(Kind::replace,
                    {{false, way.id, way.before},
                     added(random, false,
                           {after.y,
                            after.from,
                            after.to,
                            {{"a", std::to_string(random.below(kValueLimit))}, {"b", after["b"]}}})});
    for (const auto& [id, west] : seen.ways) {
      for (const auto& [other, east] : seen.ways) {
        if (kind >= 10 || west.y != east.y || west.to != east.from) continue;
        Thing joined = east;
        joined.from = west.from;
        const bool trims = kind == 9 && west.to - west.from > 1;
        if (trims) ++joined.from;
        return become(trims ? Kind::trimmed_join : Kind::join,
                      {{false, other, east, joined}, {false, id, west}});
      }
    }
    if (kind < 16 && after.to - after.from > 1) {
      const int cut = after.from + 1 + static_cast<int>(random.below(after.to - after.from - 1));
      Thing piece = after;  // With all its fields, as a GIS copies them.
      after.to = piece.from = cut;
      if (kind < 12) return become(Kind::split, {way, added(random, false, piece)});
      return become(Kind::reshape, {way});
    }
    after.fields[random.chance(0.5) ? "a" : "b"] = std::to_string(2 + random.below(kValueLimit));
    if (random.chance(0.3))
      after.fields["metres"] = after.fields["at"] = after.fields["uuid"] = std::to_string(random.below(9));
    return become(Kind::fix, {way});
  }

  static std::string geometry_of(const Thing& one) {
    const auto at = [&](int x) { return fmt::format("[{},{}]", longitude(x), latitude(one.y)); };
    if (one.from == one.to) return fmt::format(R"({{"type":"Point","coordinates":{}}})", at(one.from));
    return fmt::format(R"({{"type":"LineString","coordinates":[{},{}]}})", at(one.from), at(one.to));
  }

  static std::string properties_of(const Thing& one, const Thing& unlike = {}) {
    Fields fields = one.fields;
    fields[std::string(kConvertedField)] = "1";
    std::vector<std::string> members;
    for (const auto& [key, value] : fields) {
      if (unlike[key] != value) members.push_back(fmt::format(R"("{}":{})", key, value));
    }
    return fmt::format("{{{}}}", fmt::join(members, ","));
  }

  static std::string feature_of(const Thing& one, const std::string& id = {}) {
    return fmt::format(R"({{"type":"Feature",{}"geometry":{},"properties":{}}})",
                       id.empty() ? "" : fmt::format(R"("id":"{}",)", id), geometry_of(one),
                       properties_of(one));
  }

  static std::string write_of(const Change& one, bool is_conditional) {
    std::string text = fmt::format(R"({{"collection":"{}")", name(one.is_sign));
    if (!one.before)
      return text + fmt::format(R"(,"op":"insert","feature":{}}})", feature_of(*one.after, one.id));
    text += fmt::format(R"(,"id":"{}"{})", one.id, is_conditional ? R"(,"ifMatch":)" + one.before->etag : "");
    if (!one.after) return text + R"(,"op":"delete"})";
    const bool moves = geometry_of(*one.before) != geometry_of(*one.after);
    return text + fmt::format(R"(,"op":"update","patch":{{{}"properties":{}}}}})",
                              moves ? fmt::format(R"("geometry":{},)", geometry_of(*one.after)) : "",
                              properties_of(*one.after, *one.before));
  }

  static std::vector<std::string> writes_of(const Intent& intent, bool are_conditional) {
    std::vector<std::string> writes;
    writes.reserve(intent.changes.size());
    for (const Change& one : intent.changes) writes.push_back(write_of(one, are_conditional));
    return writes;
  }

  [[nodiscard]] bool is_bound(const Intent& intent) const {
    return bound_from_ && intent.seen > *bound_from_;
  }

  Task<> note_landing(User& user, Intent intent, Timestamp at) {
    const auto entry = landed_.emplace(at, Landed{std::move(intent)});
    entry->second.before = co_await read(user, "", at - 1ns);
    entry->second.after = co_await read(user, "", at);
  }

  // On the live map, only a reference to what has gone breaks a rule, or a deletion that the rule forbids or
  // whose meaning is in doubt.
  void check_refusal(User& user, const Intent& intent, const Reply& reply) const {
    const bool is_in_doubt = intent.kind == Kind::replace || intent.kind == Kind::trimmed_join;
    const bool may_break = intent.kind == Kind::sign    ? intent.changes[0].after || !is_bound(intent)
                           : intent.kind == Kind::erase ? on_way_ == "refuse" || !is_bound(intent)
                                                        : intent.kind == Kind::join && !is_bound(intent);
    if (reply.status != 422 || may_break || is_in_doubt || intent.overrules) return;
    user.complain(intent.kind == Kind::split ? "generated" : "references",
                  fmt::format("{} was refused: {}", intent.way, reply.response.body));
  }

  // A fix clashes only with a change of its own field, and no generated one is ever contested.
  static bool is_contested(User& user, const Intent& intent, const Reply& refusal) {
    bool contested = false;
    simdjson::dom::parser parser;
    for (const Json clash : parser.parse(refusal.response.body)["conflicts"]) {
      const std::string places = simdjson::minify(clash["contested"]);
      contested |= places != "[]";
      bool is_needless = std::ranges::any_of(std::array{"/uuid", "/at", "/metres"}, [&](const char* field) {
        return places.find(field) != std::string::npos;
      });
      if (intent.kind == Kind::fix && clash["base"].is_object() && clash["theirs"].is_object() &&
          !clash["pieces"].is_array()) {
        const Thing base = thing_in(clash["base"]), mine = thing_in(clash["mine"]),
                    theirs = thing_in(clash["theirs"]);
        const std::string field =
            (*intent.changes[0].before)["a"] == (*intent.changes[0].after)["a"] ? "b" : "a";
        is_needless |= mine[field] != base[field] && theirs[field] == base[field];
      }
      if (is_needless) user.complain("generated", "a generated field clashes: " + refusal.response.body);
    }
    return contested;
  }

  // The server may give a new sign another id.
  static void note_ids(Intent& intent, const Reply& reply) {
    if (intent.kind == Kind::sign && reply.status == 200) intent.knowledge.own = reply.document.ids.at(0);
  }

  // A GIS sends a split as two requests.
  Task<> transact(User& user) {
    const std::optional<Streets> seen = co_await read(user);
    if (!seen) co_return;
    const bool duels = user.random().chance(0.5);
    if (duels) co_await recorder_.gateway.sleep(round() - recorder_.gateway.now() % round());
    Intent intent = draw(user, *seen, "a transaction", duels);
    intent.knowledge.is_blind = user.random().chance(0.6);
    // A deletion takes longer, and is to end between the other's look at the way and its commit.
    if (duels && intent.kind == Kind::sign)
      co_await recorder_.gateway.sleep(Duration(user.random().below((round() / 8).count())));
    const std::vector<std::string> writes = writes_of(intent, intent.kind != Kind::erase);
    const size_t at_once = intent.kind == Kind::split && user.random().chance(0.5) ? 1 : writes.size();
    for (size_t next = 0; next < writes.size(); next += at_once) {
      HttpRequest request = transaction_of(std::span(writes).subspan(next, at_once));
      std::vector expected{200, 404, 412, 422};
      if (!intent.knowledge.is_blind) {
        request.headers.emplace_back("varde-seen", describe(seen->at));
        expected.push_back(409);
      }
      const Reply reply = co_await settle(user, std::move(request), std::move(expected));
      check_refusal(user, intent, reply);
      if (reply.status != 200) break;
      note_ids(intent, reply);
      co_await note_landing(user, intent, reply.document.commit.value());
    }
  }

  // A fix is kept, and may bring its way back. Each clash of a deletion or a join has its own answer.
  static bool choose(User& user, Intent& intent, Listing& listing, const Reply& refusal) {
    const bool has_a_choice = intent.deletes() || intent.kind == Kind::join;
    if (is_contested(user, intent, refusal) && !has_a_choice && intent.kind != Kind::fix) return false;
    for (Dispute& one : listing) {
      if (!one.contested.empty())
        one.answer = has_a_choice && user.random().chance(0.6) ? Choice::theirs : Choice::mine;
    }
    return true;
  }

  static void note_answers(Intent& intent, const Listing& listing) {
    simdjson::dom::parser parser;
    const auto promise = [&](const FullName& sign, const std::string& theirs, const std::string& stored) {
      const auto fields_in = [&](const std::string& json) {
        return json.empty() ? std::nullopt : std::optional(thing_in(parser.parse(json)).fields);
      };
      if (sign.first == name(true))
        intent.knowledge.listed[sign.second] = {fields_in(theirs), fields_in(stored)};
    };
    for (auto& earlier : std::views::values(intent.knowledge.listed)) earlier.is_last = false;
    std::set<FullName> dropped;
    for (const Dispute& one : listing) {
      intent.overrules |= one.answer == Choice::mine;
      if (one.answer == Choice::theirs)
        std::ranges::copy(std::views::keys(one.members), std::inserter(dropped, dropped.end()));
    }
    for (const Dispute& one : listing) {
      const Dispute::Member& own = one.members.at(one.name);
      const auto lapsed =
          std::ranges::count_if(one.depends_on, [&](const auto& cause) { return dropped.contains(cause); });
      promise(one.name, own.theirs,
              one.answer == Choice::theirs ? own.theirs
              : lapsed > 0                 ? one.otherwise
                                           : own.merged);
      // The listing does not show a mixture.
      if (lapsed > 0 && std::cmp_less(lapsed, one.depends_on.size()))
        intent.knowledge.listed[one.name.second].is_last = false;
      if (one.answer == Choice::theirs) continue;
      for (const auto& [sign, other] : one.related) promise(sign, other.theirs, other.merged);
    }
    // It may now rest on pieces that it did not write.
    if (intent.kind == Kind::fix) intent.kind = Kind::reshape;
  }

  Task<> land(User& user, const std::string& root, Intent intent) {
    constexpr int kRebases = 3;
    for (int round = 0; round <= kRebases; ++round) {
      co_await user.think(user.random().chance(0.1) ? 20 : 1);
      const Reply reply = co_await settle(user, post(root + "/commit"), {200, 409, 410, 422});
      if (reply.status == 200)
        co_return co_await note_landing(user, std::move(intent), reply.document.commit.value());
      if (reply.status != 409 || !reply.document.next.empty()) break;
      Listing listing = listing_in(reply.response.body);
      if (!choose(user, intent, listing, reply)) break;
      const HttpRequest rebase = post(root + "/rebase", rebase_body(reply.document.up_to, listing));
      if ((co_await settle(user, rebase, {200, 409, 410})).status != 200) break;
      note_answers(intent, listing);
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  Task<> work_apart(User& user) {
    const std::string root = co_await open_workspace(user);
    const std::optional<Timestamp> bound = bound_from_;
    if (const std::optional<Streets> seen = co_await read(user, root)) {
      Intent intent = draw(user, *seen, "a workspace");
      intent.seen = bound ? *bound + 1ns : kNever;
      const std::vector<std::string> writes = writes_of(intent, false);
      const bool may_doubt = intent.kind == Kind::replace || intent.kind == Kind::trimmed_join;
      // A deletion that comes by itself is a plain one.
      const size_t at_once = intent.kind != Kind::replace && user.random().chance(0.5) ? 1 : writes.size();
      bool is_whole = true;
      for (size_t next = 0; next < writes.size() && is_whole; next += at_once) {
        const Reply reply =
            co_await settle(user, transaction_of(std::span(writes).subspan(next, at_once), root),
                            may_doubt ? std::vector{200, 410, 422} : std::vector{200, 410});
        note_ids(intent, reply);
        is_whole = reply.status == 200;
      }
      if (is_whole) co_return co_await land(user, root, std::move(intent));
    }
    co_await user.ask({"DELETE", root}, {204, 404});
  }

  static bool brings_back_a_way(const Dispute& one) {
    return one.answer == Choice::mine && std::ranges::any_of(one.members, [](const auto& member) {
             return member.second.theirs.empty() &&
                    (!member.second.merged.empty() || !member.second.shows_merged);
           });
  }

  Task<> sync(User& user) {
    const std::optional<Streets> seen = co_await read(user);
    if (!seen) co_return;
    Intent intent = draw(user, *seen, "a sync");
    std::map<FullName, OfflineFile::Row> rows;
    for (const bool of_signs : {false, true}) {
      for (const auto& [id, one] : of_signs ? seen->signs : seen->ways)
        rows[{name(of_signs), id}] = {one.etag, feature_of(one), feature_of(one)};
    }
    for (const Change& one : intent.changes)
      rows[{name(one.is_sign), one.id}].mine = one.after ? feature_of(*one.after) : "";
    const auto send = [&](HttpRequest request) -> Task<Reply> {
      co_await user.think(user.random().chance(0.2) ? 20 : 2);
      request.headers.emplace_back("varde-seen", describe(seen->at));
      Reply reply = co_await settle(user, std::move(request), {200, 409, 422});
      check_refusal(user, intent, reply);
      if (reply.status == 200) co_await note_landing(user, intent, reply.document.commit.value());
      co_return reply;
    };
    const auto answer = [&](Listing& listing, const Reply& refusal) {
      return choose(user, intent, listing, refusal) &&
             (recorder_.plays(OpenStep::returns_by_sync) || std::ranges::none_of(listing, brings_back_a_way));
    };
    OfflineFile file(std::move(rows), /*is_import=*/false);
    co_await file.sync({send, answer, [&](const Listing& answered) { note_answers(intent, answered); }});
  }

  Task<> revert(User& user) {
    co_await user.think(4);
    if (landed_.empty()) co_return;
    const auto& [at, undone] = recent_of(user, landed_, 8);
    if (undone.intent.changes.empty() || !undone.before) co_return;
    // It writes the signs as they were, and takes nothing else.
    Intent intent{.kind = Kind::revert, .seen = undone.intent.seen, .way = "a revert"};
    intent.knowledge.is_blind = true;
    for (const auto& [id, sign] : undone.before->signs) intent.knowledge.seen[id] = sign.fields;
    const Change& written = undone.intent.changes.front();
    if (const auto opened = co_await open_revert(user, at, name(written.is_sign), written.id))
      co_await land(user, "/workspaces/" + opened->document.id, std::move(intent));
  }

  // What a commit has done to a sign that it did not name must follow from its deletions.
  [[nodiscard]] bool is_explained(const Landed& landed, const std::string& id, const Thing& was) const {
    const auto& [intent, before, after] = landed;
    if (intent.changes.front().id == id || intent.knowledge.listed.contains(id)) return true;
    const auto is_gone = [](const Things& now, const std::string& one) { return !now.contains(one); };
    const auto way = std::ranges::find_if(
        before->ways, [&](const auto& one) { return name_of(one.first, one.second) == was["way"]; });
    const bool loses_way = way != before->ways.end() && is_gone(after->ways, way->first);
    const bool loses_sign =
        was["beside"] != "null" && is_gone(after->signs, was["beside"].substr(1, was["beside"].size() - 2));
    const bool is_deleted = loses_way && intent.deletes();
    if (is_gone(after->signs, id))
      return (is_deleted && on_way_ == "cascade") || (loses_sign && on_sign_ == "cascade");
    const Thing& is = after->signs.at(id);
    std::string expected = was["way"];
    if (is_deleted && on_way_ == "clear") expected = "null";
    if (const auto heir = after->ways.find(intent.changes.front().id);
        loses_way && intent.kind == Kind::join && heir != after->ways.end())
      expected = name_of(heir->first, heir->second);
    return is["way"] == expected && is["a"] == was["a"] &&
           is["beside"] == (loses_sign && on_sign_ == "clear" ? "null" : was["beside"]);
  }

  // The commit that deleted a way which "mine" has brought back, if it is known to be the only one.
  [[nodiscard]] const Landed* deletion_undone_at(Timestamp at, const Intent& intent) const {
    const std::string& way = intent.changes.front().id;
    const Landed* deletion = nullptr;
    for (const auto& [then, one] : landed_) {
      if (then >= at) break;
      if (!one.before || !one.after) return nullptr;
      if (!one.before->ways.contains(way) || one.after->ways.contains(way)) continue;
      if (deletion != nullptr || landed_.count(then) > 1) return nullptr;
      deletion = &one;
    }
    return deletion;
  }

  // What the deletion did to the way's signs is undone, unless they have changed since. Nothing else is.
  [[nodiscard]] std::optional<std::string> sign_amiss(const Landed& landed, const Landed& deletion) const {
    const std::string& way = landed.intent.changes.front().id;
    const std::string name = name_of(way, landed.after->ways.at(way));
    const auto etag_in = [](const Streets& snapshot, const std::string& id) {
      return snapshot.signs.contains(id) ? snapshot.signs.at(id).etag : "";
    };
    const auto changes = [&](const Landed& commit, const std::string& id) {
      return etag_in(*commit.before, id) != etag_in(*commit.after, id);
    };
    // The answer also drops what has taken its place, and may list the signs of that.
    const bool drops_a_way =
        !std::ranges::includes(std::views::keys(landed.after->ways), std::views::keys(landed.before->ways));
    for (const Things* signs : {&landed.before->signs, &landed.after->signs}) {
      for (const std::string& id : std::views::keys(*signs)) {
        const bool is_listed = drops_a_way && landed.intent.knowledge.listed.contains(id);
        if (changes(landed, id) && !changes(deletion, id) && !is_listed) return id;
      }
    }
    for (const auto& [id, was] : deletion.before->signs) {
      if (was["way"] != name || was["beside"] != "null" || !changes(deletion, id) ||
          etag_in(*deletion.after, id) != etag_in(*landed.before, id))
        continue;
      const auto is = landed.after->signs.find(id);
      if (is == landed.after->signs.end() || is->second.fields != was.fields) return id;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string story_until(Timestamp until) const {
    constexpr size_t kTold = 6;
    std::vector<std::string> lines;
    for (const auto& [at, landed] : landed_) {
      if (at > until || !landed.after || landed.intent.kind == Kind::sign) continue;
      std::string& line = lines.emplace_back(fmt::format("\n  {} {}{}:", describe(at), landed.intent.way,
                                                         landed.intent.overrules ? ", mine" : ""));
      for (const auto& [id, way] : landed.after->ways) {
        const std::string name = name_of(id, way);
        line += fmt::format(" {}@{}[{},{})", name.substr(name.size() - 4, 3), way.y, way.from, way.to);
      }
    }
    return fmt::to_string(fmt::join(std::span(lines).last(std::min(kTold, lines.size())), ""));
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override {
    if (const auto first = orphans_.lower_bound(bound_from_.value_or(kForever)); first != orphans_.end())
      return {
          {"references", fmt::format("at {}, sign {} is an orphan", describe(first->first), first->second)}};
    for (const auto& [at, landed] : landed_) {
      if (!landed.before || !landed.after || landed_.count(at) > 1 || !is_bound(landed.intent)) continue;
      if (const auto breach = find_breach(*landed.before, *landed.after, landed.intent.knowledge))
        return {{"references", fmt::format("{}. It was {}{}", *breach, landed.intent.way, story_until(at))}};
      if (landed.intent.kind == Kind::revert) continue;
      if (const std::string& way = landed.intent.changes.front().id;
          landed.intent.overrules && !landed.before->ways.contains(way) && landed.after->ways.contains(way)) {
        if (landed.intent.kind != Kind::reshape) continue;  // A join also moves signs of its own.
        const Landed* deletion = deletion_undone_at(at, landed.intent);
        if (const auto sign = deletion != nullptr ? sign_amiss(landed, *deletion) : std::nullopt)
          return {{"references", fmt::format(R"(at {}, "mine" brought back {}, and sign {} is amiss)",
                                             describe(at), way, *sign)}};
        continue;
      }
      for (const auto& [id, was] : landed.before->signs) {
        if (is_explained(landed, id, was)) continue;
        const auto is = landed.after->signs.find(id);
        return {{"references", fmt::format("at {}, {} of {} made {} of sign {}, which had {}", describe(at),
                                           landed.intent.way, landed.intent.changes.back().id,
                                           is == landed.after->signs.end() ? Fields() : is->second.fields, id,
                                           was.fields)}};
      }
    }
    return {};
  }

  bool opened_ = false, has_client_ids_ = false, by_uuid_ = false;
  std::string on_way_, on_sign_;
  std::optional<Timestamp> bound_from_;       // The references stand.
  std::map<std::string, std::string> uuids_;  // That the live map has shown for each way.
  std::map<Timestamp, std::string> orphans_;
  std::multimap<Timestamp, Landed> landed_;
};

}  // namespace

std::unique_ptr<SideShow> make_signage(Gateway& gateway, WorkloadOptions options) {
  options.seed =
      Random(options.seed ^ 0x7369676e).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Signage>(gateway, options);
}

}  // namespace varde::check
