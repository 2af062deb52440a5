#include "check/track_editor.h"

#include <fmt/ranges.h>

#include <ranges>

#include "check/offline_file.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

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

// An edit on its way to the live map, or into a workspace that nobody else changes meanwhile.
class Journey {
 public:
  Journey(User& user, TrackLayer& layer, Conduct conduct)
      : user_(user), layer_(layer), conduct_(std::move(conduct)) {}

  Task<Outcome> work_apart(bool has_co_editor) {
    if (co_await open()) {
      const bool is_whole = co_await (has_co_editor ? draw_together() : draw_in_workspace());
      if (is_whole) co_await land();
    }
    co_return co_await close();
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
    root_ = "/workspaces/" + opened->document.id;
    errand_ = {"a revert of " + describe(commit), undone.errand.track};
    if (const std::optional<TrackMap> found = co_await layer_.read(user_, "", opened->document.base);
        found && layer_.landings().count(commit) == 1) {
      merge_ = {base_of_revert(base, mine, found->stretches), mine};
      co_await land();
    }
    co_return co_await close();
  }

  Task<Outcome> send_file(TrackMap seen, Way way) {
    Stroke stroke = conduct_.draw(seen.stretches);
    stroke.is_stated &= way == Way::sync;
    const std::vector<Change> changes = layer_.changes_of(stroke, seen.stretches, user_.random());
    layer_.note_pieces(changes);
    errand_ = errand_of(stroke, root_.empty() ? name_of(way) : "a co-editor");
    errand_.is_plain &= root_.empty();
    merge_ = {seen.stretches, with_changes(seen.stretches, changes)};
    since_ = seen.at;
    std::map<FullName, OfflineFile::Row> rows;
    for (const auto& [id, one] : seen.stretches)
      rows[{layer_.name(), id}] = layer_.row_of({id, one, one}, seen.etags.at(id));
    for (const Change& one : changes) {
      OfflineFile::Row& row = rows[{layer_.name(), one.id}];
      row = layer_.row_of(one, row.etag);
      if (!root_.empty() || user_.random().chance(0.3)) row.brief.clear();
    }
    OfflineFile file(std::move(rows), way == Way::import);
    outcome_.is_done =
        co_await file.sync({[this](HttpRequest request) { return send_edits(std::move(request)); },
                            std::bind_front(&Journey::choose, this),
                            [this](const Listing& /*answered*/) { note_answers_in_file(); }});
    co_return outcome_;
  }

 private:
  Task<bool> open() {
    root_ = co_await open_workspace(user_);
    const std::optional<TrackMap> seen = co_await layer_.read(user_, root_);
    if (!seen) co_return false;
    merge_ = {seen->stretches, seen->stretches};
    since_ = seen->at;
    co_return true;
  }

  Task<Outcome> close() {
    if (!outcome_.is_done) co_await user_.ask({"DELETE", root_}, {204, 404});
    co_return outcome_;
  }

  // As a GIS does it, a request for each write, or else all in one.
  Task<bool> draw_in_workspace() {
    Random& random = user_.random();
    const Stroke stroke = conduct_.draw(merge_.mine);
    std::vector<Change> changes = layer_.changes_of(stroke, merge_.mine, random);
    if (random.chance(0.3)) std::ranges::reverse(changes);
    const size_t at_once = stroke.is_stated || random.chance(0.5) ? changes.size() : 1;
    for (size_t next = 0; next < changes.size(); next += at_once) {
      const std::span some = std::span(changes).subspan(next, at_once);
      std::vector<std::string> writes;
      for (const Change& one : some) writes.push_back(layer_.write_of(one));
      if ((co_await write(user_, layer_, some, transaction_of(writes, root_), {200, 410})).status != 200)
        co_return false;
    }
    errand_ = errand_.what.empty() ? errand_of(stroke, name_of(Way::workspace))
                                   : Errand{errand_.what + ", " + describe(stroke), stroke.track};
    merge_.mine = with_changes(merge_.mine, changes);
    co_return true;
  }

  // The owner draws and rebases, both before a co-editor reads the workspace and after.
  Task<bool> draw_together() {
    Random& random = user_.random();
    const auto work_a_while = [&]() -> Task<bool> {
      for (uint64_t left = random.below(3); left > 0; --left) {
        co_await conduct_.wait();
        if (!co_await (random.chance(0.6) ? draw_in_workspace() : catch_up())) co_return false;
      }
      co_return true;
    };
    if (!co_await draw_in_workspace() || !co_await work_a_while()) co_return false;
    const Reply glimpse =
        co_await user_.ask(get(fmt::format("{}/collections/{}/items?limit=10000&track=false&properties={}",
                                           root_, layer_.name(), kConvertedField)),
                           {200, 410});
    const std::optional<TrackMap> seen = co_await layer_.read(user_, root_);
    const std::string drawn_in = fmt::format("{}:{}", root_.substr(root_.rfind('/') + 1), describe(since_));
    if (!seen || glimpse.status != 200 || !co_await work_a_while()) co_return false;
    Journey guest(user_, layer_, {conduct_.draw, [&] { return user_.think(); }, conduct_.choose});
    guest.root_ = root_;
    guest.view_ = merge_.mine;
    guest.drawn_in_ = drawn_in;
    if (random.chance(0.3)) {
      co_await guest.join_in(*seen, glimpse.document.receipt);
    } else {
      co_await guest.send_file(*seen, Way::sync);
    }
    if (!guest.view_) co_return false;
    merge_.mine = *guest.view_;
    errand_ = {errand_.what + ", and " + guest.errand_.what, errand_.track};
    co_return true;
  }

  // By a transaction. A split may rest on a receipt that leaves the fields out, and all else rests on ETags.
  Task<> join_in(TrackMap seen, std::string receipt) {
    const Stroke stroke = conduct_.draw(seen.stretches);
    std::vector<Change> changes = layer_.changes_of(stroke, seen.stretches, user_.random());
    const bool has_receipt = stroke.is_plain() && !stroke.fix;
    std::vector<std::string> writes;
    writes.reserve(changes.size());
    for (const Change& one : changes)
      writes.push_back(layer_.write_of(one, one.before && !has_receipt ? seen.etags.at(one.id) : ""));
    HttpRequest request = transaction_of(writes, root_);
    if (has_receipt) request.body.insert(1, fmt::format(R"("reads":["{}"],)", receipt));
    const Reply reply = co_await write(user_, layer_, changes, request, {200, 404, 409, 410, 412});
    errand_ = {"a co-editor's transaction: " + describe(stroke), stroke.track};
    merge_ = {seen.stretches, with_changes(seen.stretches, changes)};
    since_ = seen.at;
    if (reply.status == 200) co_await note_write();
  }

  // Of the map's side, a listing tells only what the clashes have.
  bool choose(Listing& listing, const Reply& reply) {
    const auto is_contested = [](const Dispute& one) { return !one.contested.empty(); };
    for (Dispute& one : listing | std::views::filter(is_contested))
      one.answer = conduct_.choose().value_or(Choice::merge);
    merge_.clashes = layer_.clashes_in(listing);
    merge_.theirs = merge_.base;
    for (const ListedClash& clash : merge_.clashes) {
      for (const auto& [id, member] : clash.members) set_in(merge_.theirs, id, member.theirs);
    }
    layer_.note_listing(errand_, merge_, since_, reply);
    for (const Dispute& one : listing | std::views::filter(is_contested)) {
      if (one.answer == Choice::merge) return false;
      outcome_.was_asked = true;
      errand_.is_plain = false;
      errand_.what += fmt::format(", {}", name_of(one.answer));
    }
    return true;
  }

  Task<> land() {
    constexpr int kRounds = 5;
    for (int round = 0; round < kRounds; ++round) {
      co_await conduct_.wait();
      const Reply reply = co_await settle(user_, post(root_ + "/commit"), {200, 409, 410});
      outcome_.is_done = reply.status == 200;
      if (outcome_.is_done) co_await layer_.note_commit(user_, errand_, reply, {merge_.base, merge_.mine});
      if (reply.status != 409 || !co_await rebase(reply)) co_return;
    }
  }

  Task<bool> catch_up() {
    const Reply listed = co_await user_.ask(get(root_ + "/conflicts"), {200, 410});
    co_return listed.status == 200 && co_await rebase(listed);
  }

  Task<bool> rebase(const Reply& listed) {
    Listing listing = listing_in(listed.response.body);
    if (!listed.document.next.empty() || listed.document.incomplete || !choose(listing, listed))
      co_return false;
    const Reply rebased = co_await settle(
        user_, post(root_ + "/rebase", rebase_body(listed.document.up_to, listing)), {200, 409, 410});
    if (rebased.status != 200) co_return false;
    since_ = rebased.document.base.value();
    const std::optional<TrackMap> theirs = co_await layer_.read(user_, "", since_),
                                  result = co_await layer_.read(user_, root_);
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

  Task<Reply> send_edits(HttpRequest request) {
    co_await conduct_.wait();
    request.target.insert(0, root_);
    request.headers.emplace_back("varde-seen", describe(since_));
    if (!drawn_in_.empty()) request.headers.emplace_back("varde-drawn-in", drawn_in_);
    Reply reply = co_await settle(user_, std::move(request),
                                  root_.empty() ? std::vector{200, 409} : std::vector{200, 409, 410});
    if (reply.status != 200) co_return reply;
    co_await (root_.empty() ? layer_.note_commit(user_, errand_, reply, {merge_.base, merge_.mine})
                            : note_write());
    co_return reply;
  }

  Task<> note_write() {
    const std::optional<TrackMap> result = co_await layer_.read(user_, root_);
    if (result)
      layer_.note_merge(errand_, {merge_.base, merge_.mine, view_.value(), result->stretches}, since_);
    view_ = result ? std::optional(result->stretches) : std::nullopt;
  }

  void note_answers_in_file() {
    merge_.result = merge_.mine;
    for (ListedClash& clash : merge_.clashes) {
      for (auto& [id, member] : clash.members) {
        if (!member.shows_merged) member.merged = find_in(merge_.mine, id);
        set_in(merge_.result, id, clash.answer == Choice::theirs ? member.theirs : member.merged);
      }
    }
    go_on_from_merge();
  }

  User& user_;
  TrackLayer& layer_;
  Conduct conduct_;
  std::string root_;               // Of its workspace.
  std::optional<Stretches> view_;  // Of a co-editor: what that now has, unless it could not be read.
  std::string drawn_in_;           // Likewise: the workspace, and the base that it had when it was read.
  Errand errand_;
  Merge merge_;        // The next one, as far as it is known.
  Timestamp since_{};  // Its base has all commits up to then.
  Outcome outcome_;
};

}  // namespace

Task<Outcome> edit_by(Way way, User& user, TrackLayer& layer, Conduct conduct) {
  Journey journey(user, layer, std::move(conduct));
  if (way == Way::workspace || way == Way::team) co_return co_await journey.work_apart(way == Way::team);
  const std::optional<TrackMap> seen = co_await layer.read(user);
  co_return seen ? co_await journey.send_file(*seen, way) : Outcome();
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
