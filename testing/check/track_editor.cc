#include "check/track_editor.h"

#include <fmt/ranges.h>

#include <ranges>

#include "check/timeline.h"

namespace varde::check {
namespace {

constexpr int kRounds = 5;

Stretches with_changes(Stretches map, const std::vector<Change>& changes) {
  for (const Change& one : changes) set_in(map, one.id, one.after);
  return map;
}

Errand errand_of(const Stroke& stroke, std::string_view way) {
  return {fmt::format("{}'s {}", way, describe(stroke)), stroke.track, stroke.is_plain()};
}

// What a revert finds undone it leaves out, and others may then change that again.
Stretches base_of_revert(Stretches base, const Stretches& mine, const Stretches& found) {
  const auto is_undone = [&](const auto& one) {
    return find_in(found, one.first) == find_in(mine, one.first);
  };
  const auto is_settled = [&](const auto& one) {
    return is_undone(one) || find_in(base, one.first) == find_in(mine, one.first);
  };
  if (std::ranges::all_of(base, is_settled) && std::ranges::all_of(mine, is_settled)) return mine;
  for (auto& one : base) {
    if (is_undone(one) && mine.contains(one.first) && mine.at(one.first).course == one.second.course)
      one.second = mine.at(one.first);
  }
  return base;
}

// Where the server makes ids, it gives them to what is added.
Task<Reply> write(User& user, TrackLayer& layer, std::span<Change> changes, HttpRequest request,
                  std::vector<int> expected) {
  Reply reply = co_await settle(user, std::move(request), std::move(expected));
  if (reply.status != 200) co_return reply;
  for (size_t index = 0; index < changes.size(); ++index) {
    if (!changes[index].before) changes[index].id = reply.document.ids.at(index);
  }
  layer.note_pieces(changes);
  co_return reply;
}

// An edit on its way to the map.
class Journey {
 public:
  Journey(User& user, TrackLayer& layer, Conduct conduct)
      : user_(user), layer_(layer), conduct_(std::move(conduct)) {}

  // As a GIS does it, a request for each write, or else all in one.
  Task<Outcome> work_apart() {
    Random& random = user_.random();
    const std::string root = co_await open_workspace(user_);
    const std::optional<TrackMap> seen = co_await layer_.read(user_, root);
    bool is_whole = seen.has_value();
    if (seen) {
      const Stroke stroke = conduct_.draw(seen->stretches);
      std::vector<Change> changes = layer_.changes_of(stroke, seen->stretches, random);
      if (random.chance(0.3)) std::ranges::reverse(changes);
      const size_t at_once = stroke.is_stated || random.chance(0.5) ? changes.size() : 1;
      for (size_t next = 0; next < changes.size() && is_whole; next += at_once) {
        const std::span some = std::span(changes).subspan(next, at_once);
        std::vector<std::string> writes;
        for (const Change& one : some) writes.push_back(layer_.write_of(one));
        is_whole =
            (co_await write(user_, layer_, some, transaction_of(writes, root), {200, 410})).status == 200;
      }
      begin(*seen, stroke, changes, Way::workspace);
    }
    if (is_whole) co_await land(root);
    if (!outcome_.is_done) co_await user_.ask({"DELETE", root}, {204, 404});
    co_return outcome_;
  }

  Task<Outcome> revert(Timestamp commit) {
    const Landing& undone = layer_.landings().find(commit)->second;
    const Stretches &base = undone.after->stretches, &mine = undone.before->stretches;
    // It takes one of the commit's versions to tell it from others of that time.
    const auto written = std::ranges::find_if(undone.after->etags, [&](const auto& one) {
      return one.second == fmt::format(R"("\"{}\"")", describe(commit)) &&
             base.at(one.first).course.track == undone.errand.track;
    });
    if (written == undone.after->etags.end()) co_return outcome_;
    const std::optional<Reply> opened = co_await open_revert(user_, commit, layer_.name(), written->first);
    if (!opened) co_return outcome_;
    const std::string root = "/workspaces/" + opened->document.id;
    errand_ = {"a revert of " + describe(commit), undone.errand.track};
    if (const std::optional<TrackMap> found = co_await layer_.read(user_, "", opened->document.base);
        found && layer_.landings().count(commit) == 1) {
      merge_ = {base_of_revert(base, mine, found->stretches), mine};
      co_await land(root);
    }
    if (!outcome_.is_done) co_await user_.ask({"DELETE", root}, {204, 404});
    co_return outcome_;
  }

  // As docs/reference/sync-protocol.md says. An import sends all its features whole, also those that it only
  // shows, and asks again without withdrawing.
  Task<Outcome> send_file(Way way) {
    const std::optional<TrackMap> seen = co_await layer_.read(user_);
    if (!seen) co_return outcome_;
    Stroke stroke = conduct_.draw(seen->stretches);
    stroke.is_stated &= way == Way::sync;
    const std::vector<Change> changes = layer_.changes_of(stroke, seen->stretches, user_.random());
    layer_.note_pieces(changes);
    begin(*seen, stroke, changes, way);
    for (const Change& one : changes) sources_[one.id] = one.is_stated ? one.source : "";
    etags_ = seen->etags;
    const bool are_whole = way == Way::import || user_.random().chance(0.3);
    for (int round = 0; round < kRounds && !outcome_.is_done; ++round) {
      co_await conduct_.wait();
      Reply reply = co_await send_edits(are_whole, /*withdraws=*/false);
      if (reply.status != 409) break;
      layer_.note_listing(errand_, merge_, since_, reply);
      if (!choose_answers()) break;
      // Their fixes reach a feature that comes back only once the server has been shown it.
      if (show_members()) {
        reply = co_await send_edits(/*are_whole=*/true, /*withdraws=*/way == Way::sync);
        if (reply.status != 409 || !choose_answers()) break;
      }
      if (!take_answers()) break;
      if (way == Way::sync) shown_.clear();
      outcome_.is_done = merge_.base == merge_.mine;
    }
    co_return outcome_;
  }

 private:
  void begin(const TrackMap& seen, const Stroke& stroke, const std::vector<Change>& changes, Way way) {
    errand_ = errand_of(stroke, kWayNames[static_cast<size_t>(way)]);
    merge_ = {seen.stretches, with_changes(seen.stretches, changes)};
    since_ = seen.at;
  }

  // Of the map's side, it tells only what the clashes have.
  void read_listing(const Reply& refusal) {
    merge_.clashes = layer_.clashes_in(refusal);
    merge_.theirs = merge_.base;
    for (const ListedClash& clash : merge_.clashes) {
      for (const auto& [id, member] : clash.members) set_in(merge_.theirs, id, member.theirs);
    }
  }

  bool choose_answers() {
    for (ListedClash& clash : merge_.clashes) {
      if (clash.contested.empty()) continue;
      const std::optional<Choice> answer = conduct_.choose();
      if (!answer) return false;
      clash.answer = *answer;
      outcome_.was_asked = true;
      errand_.is_plain = false;
      errand_.what += fmt::format(", {}", kChoiceNames[static_cast<size_t>(*answer)]);
    }
    return true;
  }

  Task<> land(std::string root) {
    for (int round = 0; round < kRounds; ++round) {
      co_await conduct_.wait();
      const Reply reply = co_await settle(user_, post(root + "/commit"), {200, 409, 410});
      if (reply.status == 200) co_return co_await note_commit(reply);
      if (reply.status != 409 || !reply.document.next.empty() || reply.document.incomplete) co_return;
      read_listing(reply);
      layer_.note_listing(errand_, merge_, since_, reply);
      if (!choose_answers() || !co_await rebase(root, reply.document.up_to)) co_return;
    }
  }

  Task<bool> rebase(std::string root, std::string up_to) {
    std::vector<std::string> answers;
    for (const ListedClash& clash : merge_.clashes) {
      if (clash.answer != Choice::merge)
        answers.push_back(fmt::format(R"({{"collection":"{}","id":"{}","keep":"{}"}})", layer_.name(),
                                      clash.id, kChoiceNames[static_cast<size_t>(clash.answer)]));
    }
    const std::string body =
        fmt::format(R"({{"upTo":"{}","resolve":[{}],"others":"merge"}})", up_to, fmt::join(answers, ","));
    const Reply rebased = co_await settle(user_, post(root + "/rebase", body), {200, 409, 410});
    if (rebased.status != 200) co_return false;
    since_ = rebased.document.base.value();
    const std::optional<TrackMap> theirs = co_await layer_.read(user_, "", since_),
                                  result = co_await layer_.read(user_, root);
    if (!theirs || !result) co_return false;
    merge_.theirs = theirs->stretches;
    merge_.result = result->stretches;
    go_on_from_merge();
    co_return true;
  }

  void go_on_from_merge() {
    layer_.note_merge(errand_, merge_, since_);
    merge_ = {merge_.theirs, merge_.result};
  }

  Task<> note_commit(const Reply& reply) {
    outcome_.is_done = true;
    return layer_.note_commit(user_, errand_, reply, Merge{merge_.base, merge_.mine});
  }

  Task<Reply> send_edits(bool are_whole, bool withdraws) {
    std::set<std::string> ids = shown_;
    for (const Stretches* side : {&merge_.base, &merge_.mine}) {
      for (const std::string& id : std::views::keys(*side)) {
        if (find_in(merge_.base, id) != find_in(merge_.mine, id)) ids.insert(id);
      }
    }
    std::vector<std::string> edits;
    for (const std::string& id : ids) {
      const Change one{id, find_in(merge_.base, id), find_in(merge_.mine, id), sources_[id],
                       !sources_[id].empty()};
      if (one.before || one.after)
        edits.push_back(layer_.edit_of(one, etags_[id], are_whole || ids.size() > 1));
    }
    HttpRequest request = sync_of(edits);
    if (withdraws) request.target += "?withdraw=true";
    request.headers.emplace_back("varde-seen", describe(since_));
    Reply reply = co_await settle(user_, std::move(request), {200, 409});
    if (reply.status == 200) co_await note_commit(reply);
    if (reply.status == 409) read_listing(reply);
    co_return reply;
  }

  // It is in a clash of pieces that is to become "mine", and the listing does not say what that gives.
  static bool is_unmerged(const ListedClash& clash, const ListedClash::Member& member) {
    return clash.answer == Choice::mine && clash.members.size() > 1 && !member.shows_merged;
  }

  bool show_members() {
    bool has_any = false;
    for (const ListedClash& clash : merge_.clashes) {
      const auto members = std::views::values(clash.members);
      if (std::ranges::none_of(members, [&](const auto& one) { return is_unmerged(clash, one); })) continue;
      std::ranges::copy(std::views::keys(clash.members), std::inserter(shown_, shown_.end()));
      has_any = true;
    }
    return has_any;
  }

  // False if "mine" needs a feature that the file lacks.
  bool take_answers() {
    merge_.result = merge_.mine;
    for (ListedClash& clash : merge_.clashes) {
      for (auto& [id, member] : clash.members) {
        if (is_unmerged(clash, member)) return false;
        if (!member.shows_merged) member.merged = find_in(merge_.mine, id);
        set_in(merge_.result, id, clash.answer == Choice::theirs ? member.theirs : member.merged);
        etags_[id] = member.etag;
        sources_.erase(id);
      }
    }
    go_on_from_merge();
    return true;
  }

  User& user_;
  TrackLayer& layer_;
  Conduct conduct_;
  Errand errand_;
  Merge merge_;        // The next one, as far as it is known.
  Timestamp since_{};  // Its base has all commits up to then.
  Outcome outcome_;
  std::map<std::string, std::string> etags_, sources_;  // Of a file's features.
  std::set<std::string> shown_;                         // It sends these even if it has not edited them.
};

}  // namespace

Task<Outcome> edit_by(Way way, User& user, TrackLayer& layer, Conduct conduct) {
  Journey journey(user, layer, std::move(conduct));
  co_return co_await (way == Way::workspace ? journey.work_apart() : journey.send_file(way));
}

Task<Outcome> revert(User& user, TrackLayer& layer, Timestamp commit, Conduct conduct) {
  Journey journey(user, layer, std::move(conduct));
  co_return co_await journey.revert(commit);
}

Task<bool> transact(User& user, TrackLayer& layer, const TrackMap& seen, Stroke stroke) {
  std::vector<Change> changes = layer.changes_of(stroke, seen.stretches, user.random());
  std::vector<std::string> writes;
  writes.reserve(changes.size());
  for (const Change& one : changes)
    writes.push_back(layer.write_of(one, one.before ? seen.etags.at(one.id) : ""));
  const Reply reply = co_await write(user, layer, changes, transaction_of(writes), {200, 404, 412});
  if (reply.status != 200) co_return false;
  co_await layer.note_commit(user, errand_of(stroke, "a transaction"), reply,
                             Merge{seen.stretches, with_changes(seen.stretches, changes)});
  const bool is_piece = stroke.kind == Stroke::Kind::split && (stroke.is_stated || !stroke.is_adjusted);
  if (!is_piece && stroke.kind != Stroke::Kind::replacement) co_return true;
  const Reply past = co_await user.ask(
      get(fmt::format("/collections/{}/items/{}/history?limit=1000", layer.name(), changes[1].id)), {200});
  if (past.status == 200 && past.document.next.empty() &&
      (past.response.body.find(fmt::format(R"("splitFrom":"{}")", changes[0].id)) != Bytes::npos) != is_piece)
    user.complain("pieces", fmt::format("what the {} at {} added has the history {}", describe(stroke),
                                        describe(reply.document.commit.value()), past.response.body));
  co_return true;
}

}  // namespace varde::check
