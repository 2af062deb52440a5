#include "bulk/earlier_rounds.h"

#include <simdjson.h>

#include "api/http/url.h"
#include "base/numbers.h"
#include "bulk/content_ids.h"
#include "bulk/loader.h"
#include "bulk/prepare.h"
#include "bulk/repeats.h"
#include "map/feature/merge.h"

namespace varde {
namespace {

using Landing = ExportBase::Landing;

bool has_unknown_id(Feature added) { return is_stand_in(added) && id_on_map(added) == FeatureId{}; }

// The map as it is, where the features that the file has added may have other ids than in the base.
class LiveMap {
 public:
  LiveMap(const ExportBase& base, Client& client, std::string collection)
      : base_(base), client_(client), collection_(std::move(collection)) {
    ContentIds content_ids;
    for (const FeatureId id : base.added()) {
      const Feature sent = base.find(id)->last_sent();
      if (!is_stand_in(sent)) continue;
      const Bytes bare = with_id(sent, {}, {});
      names_[id] = format_id(has_unknown_id(sent) ? content_ids.next(Feature(bare)) : id_on_map(sent));
    }
  }

  Async<Result<EditOrigin>> read(Feature feature, std::string snapshot = {}) {
    return read_stored(client_, {}, collection_, name_on_map(feature), std::move(snapshot));
  }

  Async<Result<bool>> has(Feature added) {
    const Result<EditOrigin> present = co_await read(added);
    if (!present) co_return present.error();
    if (present->feature || !has_unknown_id(added)) co_return present->feature.has_value();
    // If that import had --allow-duplicates, the server has made its id.
    const Bytes bare = with_id(added, {}, {});
    const Result<CollectionShape> shape = co_await describe_collection(client_, collection_);
    if (!shape) co_return shape.error();
    RepeatFinder finder(client_, {}, collection_, shape->filler);
    finder.add(1, Feature(bare));
    const Result<RepeatFinder::Found> equal = co_await finder.find();
    co_return CO_TRY(equal).has_value();
  }

  // Of a feature that is absent. False also if its history no longer shows that.
  Async<Result<bool>> shows_deletion(Feature feature, Timestamp after) {
    const std::string target =
        fmt::format("/collections/{}/items/{}/history?limit=1", api::percent_encode(collection_),
                    api::percent_encode(name_on_map(feature)));
    const Result<Bytes> body = co_await client_.fetch(json_request("GET", target));
    if (body.is(Errc::not_found)) co_return false;
    if (!body) co_return body.error();
    simdjson::dom::parser parser;
    std::string_view commit;
    if (parser.parse(*body)["versions"].at(0)["commit"].get(commit) != simdjson::SUCCESS) co_return false;
    co_return parse_hex(commit).value_or(0) > raw(after);
  }

  // Of an addition that has() does not find. One whose id the server has made may only have been edited.
  Async<Result<bool>> is_surely_gone(Feature added) {
    if (!has_unknown_id(added)) co_return true;
    co_return co_await shows_deletion(added, base_.find(added.id())->sent_after);
  }

 private:
  [[nodiscard]] std::string name_on_map(Feature feature) const {
    return names_.contains(feature.id()) ? names_.at(feature.id()) : name_of(feature);
  }

  const ExportBase& base_;
  Client& client_;
  std::string collection_;
  std::map<FeatureId, std::string> names_;
};

bool has_change(const Bytes& feature, const std::optional<Bytes>& from, BytesView to) {
  return same_feature(Feature(*merge_changes(from, Bytes(to), feature).feature), Feature(feature));
}

enum class Fate : uint8_t { stands, taken_back, overtaken };

Async<Result<Fate>> fate_of(Landing edit, LiveMap& map) {
  if (edit.before.empty()) {
    const Result<bool> is_there = co_await map.has(Feature(edit.after));
    if (CO_TRY(is_there)) co_return Fate::stands;
    const Result<bool> is_gone = co_await map.is_surely_gone(Feature(edit.after));
    co_return CO_TRY(is_gone) ? Fate::taken_back : Fate::overtaken;
  }
  const Result<EditOrigin> present = co_await map.read(Feature(edit.after));
  if (!present) co_return present.error();
  if (!present->feature) co_return Fate::overtaken;
  if (has_change(*present->feature, Bytes(edit.before), edit.after)) co_return Fate::stands;
  co_return has_change(*present->feature, Bytes(edit.after), edit.before) ? Fate::taken_back
                                                                          : Fate::overtaken;
}

bool is_lone_addition(const std::vector<Landing>& round) {
  return round.size() == 1 && round.front().before.empty();
}

// The edits that have been taken back, if no other stands. One that a later round has built on does.
Async<Result<std::vector<Landing>>> undone_of(const std::vector<Landing>& round,
                                              const std::set<FeatureId>& built_on, LiveMap& map) {
  std::vector<Landing> undone;
  if (is_lone_addition(round)) co_return undone;
  if (std::ranges::any_of(round,
                          [&](const Landing& edit) { return built_on.contains(Feature(edit.after).id()); }))
    co_return undone;
  for (const Landing& edit : round) {
    const Result<Fate> fate = co_await fate_of(edit, map);
    if (CO_TRY(fate) == Fate::stands) co_return std::vector<Landing>();
    if (*fate == Fate::taken_back) undone.push_back(edit);
  }
  co_return undone;
}

// A split lands whole. So if one of its new pieces has arrived, all its edits have, and so have the earlier
// ones of those features. To send only some again would make a rival of the file's own split.
std::vector<Landing> splits_with(const std::vector<std::vector<Landing>>& rounds,
                                 const std::set<FeatureId>& arrived_pieces) {
  std::vector<Landing> arrived;
  std::set<FeatureId> features;
  for (const std::vector<Landing>& round : std::views::reverse(rounds)) {
    const auto id_of = [&](size_t place) { return Feature(round[place].row).id(); };
    SplitFinder finder;
    for (size_t place = 0; place < round.size(); ++place) {
      const auto& [row, before, after] = round[place];
      finder.survey(place, before.empty() ? std::nullopt : std::optional(Feature(before)), Feature(after));
    }
    finder.end_survey(/*keeps_junctions=*/false);
    std::set<std::optional<uint64_t>> splits;
    for (size_t place = 0; place < round.size(); ++place) {
      const bool has_arrived = features.contains(id_of(place)) ||
                               (round[place].before.empty() && arrived_pieces.contains(id_of(place)));
      if (has_arrived && finder.split_of(place)) splits.insert(finder.split_of(place));
    }
    for (size_t place = 0; place < round.size(); ++place) {
      if (splits.contains(finder.split_of(place))) features.insert(id_of(place));
      if (features.contains(id_of(place))) arrived.push_back(round[place]);
    }
  }
  return arrived;
}

}  // namespace

Async<Result<bool>> has_state(Client& client, std::string workspace, std::string state) {
  const Result<HttpResponse> reply = co_await client.send(json_request("GET", "/workspaces/" + workspace));
  if (!reply) co_return reply.error();
  if (reply->status >= 500) co_return error_of(*reply);
  co_return reply->status == 200 && reply->body.find(fmt::format(R"("state":"{}")", state)) != Bytes::npos;
}

Async<Status> follow_restore(ExportBase& base, Client& client, std::string collection, bool is_own_cluster) {
  std::multimap<FeatureId, Feature> landed;
  for (const Landing& edit : std::views::join(base.rounds()))
    landed.emplace(Feature(edit.row).id(), Feature(edit.after));
  std::map<FeatureId, bool> has_addition;
  std::set<FeatureId> arrived;
  LiveMap map(base, client, std::move(collection));
  for (const FeatureId id : base.added()) {
    const ExportBase::Entry& entry = *base.find(id);
    if (entry.stored.empty()) continue;
    const Feature added(entry.stored);
    Result<bool> has_arrived = false;
    if (is_stand_in(added)) {
      has_arrived = co_await map.has(added);
    } else {
      const Result<EditOrigin> present = co_await map.read(added);
      if (!present) co_return present.error();
      if (present->feature) {  // It may lack later edits, or be another's with that id.
        const auto [first, end] = landed.equal_range(id);
        const Geometry shape = Feature(*present->feature).geometry();
        if (std::any_of(first, end, [&](const auto& sent) { return sent.second.geometry() == shape; }))
          arrived.insert(id);
        continue;
      }
    }
    if (!CO_TRY(has_arrived) && is_own_cluster)
      has_arrived = co_await map.shows_deletion(added, entry.sent_after);
    has_addition[id] = CO_TRY(has_arrived);
    if (*has_arrived) arrived.insert(id);
  }
  co_return base.doubt_what_has_landed(std::move(has_addition), splits_with(base.rounds(), arrived));
}

Async<Result<std::optional<Landing>>> follow_undos(ExportBase& base, Client& client, std::string collection) {
  LiveMap map(base, client, std::move(collection));
  std::vector<Landing> undone;
  std::set<FeatureId> built_on;
  for (const std::vector<Landing>& round : std::views::reverse(base.rounds())) {
    const Result<std::vector<Landing>> own = co_await undone_of(round, built_on, map);
    if (!own) co_return own.error();
    std::ranges::copy(*own, std::back_inserter(undone));
    if (!own->empty()) continue;
    for (const Landing& edit : round) built_on.insert(Feature(edit.after).id());
  }
  std::optional<Landing> gone;
  const auto latest_first = std::views::reverse(base.rounds());
  const auto last = std::ranges::find_if(latest_first, [](const auto& round) { return !round.empty(); });
  if (last != latest_first.end() && is_lone_addition(*last)) {
    const Result<Fate> fate = co_await fate_of(last->front(), map);
    if (CO_TRY(fate) == Fate::taken_back) gone = last->front();
  }
  CO_TRY(base.doubt_undone(undone));
  co_return gone;
}

Async<Status> follow_additions(ExportBase& base, Client& client, std::string collection, bool is_resumed) {
  LiveMap map(base, client, std::move(collection));
  std::map<BytesView, bool> reaches_map{{"", true}};  // By workspace.
  for (const FeatureId id : base.added()) {
    const ExportBase::Entry& entry = *base.find(id);
    if (!entry.stored.empty() || entry.is_missing || entry.sent_after == Timestamp{}) continue;
    bool may_have_landed = false;
    for (const auto& [workspace, was_killed] : entry.tries) {
      if (!reaches_map.contains(workspace)) {
        const Result<bool> is_committed = co_await has_state(client, std::string(workspace), "committed");
        reaches_map[workspace] = CO_TRY(is_committed);
      }
      may_have_landed |= reaches_map[workspace] && !(was_killed && is_resumed);
    }
    if (!may_have_landed) continue;
    const Result<bool> is_there = co_await map.has(entry.last_sent());
    if (CO_TRY(is_there)) continue;
    const Result<bool> is_deleted = co_await map.shows_deletion(entry.last_sent(), entry.sent_after);
    if (!is_deleted) co_return is_deleted.error();
    // Afterwards, so that the history was whole when it was read.
    const Result<EditOrigin> then = co_await map.read(entry.last_sent(), format_hex(raw(entry.sent_after)));
    if (!then && !then.is(Errc::history_gone)) co_return then.error();
    if (*is_deleted || !then) base.note_missing(id);
  }
  co_return Done{};
}

Async<Status> follow_absences(FileEdits& edits, Client& client, std::string collection) {
  const std::vector<Feature> absent = edits.telling_absences();
  if (absent.empty()) co_return Done{};
  LiveMap map(*edits.base(), client, std::move(collection));
  for (const Feature added : absent) {
    const Result<bool> is_there = co_await map.has(added);
    Result<bool> is_gone = false;
    if (!CO_TRY(is_there)) is_gone = co_await map.is_surely_gone(added);
    if (CO_TRY(is_gone)) continue;
    edits.suspect_a_copy();
    break;
  }
  co_return Done{};
}

Async<Result<bool>> never_landed(const EditOrigin& origin, EditOrigin present, Client& client,
                                 std::string collection) {
  while (present.feature && *present.version > origin.sent_after) {
    const Feature feature(*present.feature);
    for (const Bytes& edit : origin.perhaps) {
      if (has_change(*present.feature, origin.feature, edit)) co_return false;
    }
    const std::string name = name_of(feature), before = fmt::format("{:016x}", raw(*present.version) - 1);
    Result<EditOrigin> earlier = co_await read_stored(client, {}, collection, name, before);
    if (earlier.is(Errc::history_gone)) co_return false;
    present = CO_TRY(std::move(earlier));
  }
  co_return present.feature.has_value();
}

Async<Status> follow_workspaces(ExportBase& base, Client& client) {
  for (const std::string& workspace : base.awaited_workspaces()) {
    const Result<bool> has_landed = co_await has_state(client, workspace, "committed");
    if (CO_TRY(has_landed)) CO_TRY(base.note_committed(workspace));
  }
  co_return Done{};
}

}  // namespace varde
