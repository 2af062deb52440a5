#include "check/historian.h"

#include <algorithm>

#include "check/archivist.h"
#include "check/draw.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

constexpr Duration kForGood = 1h;  // Longer than any run.

bool has_history(const Write& write) { return write.ref.layer != Layer::buildings; }

// Gives `take` each page. False if one could not be had.
Task<bool> read_pages(User& user, std::string target, std::vector<int> expected,
                      FunctionRef<void(const Reply&)> take) {
  while (!target.empty()) {
    const Reply page = co_await user.ask(get(target), expected);
    if (page.status == 0 || page.status == 410) co_return false;
    take(page);
    target = page.document.next;
  }
  co_return true;
}

Task<> read_biography(User& user, Ref ref, Timestamp restored = kLatest) {
  std::optional<Biography> life;
  const std::string target =
      fmt::format("/collections/{}/items/{}/history?limit={}", collection_name(ref.layer), ref.id,
                  user.random().chance(0.5) ? 1 + user.random().below(3) : 100);
  const bool complete = co_await read_pages(user, target, {200, 404}, [&](const Reply& page) {
    if (!life) life = {.call = page.call, .ref = ref, .restored = restored};
    std::ranges::copy(page.document.past, std::back_inserter(life->versions));
    life->since = page.document.since;
  });
  if (!life) co_return;
  life->complete = complete;
  user.recorder().history.biographies.push_back(*std::move(life));
}

// Records what its workspace holds, and gives that one's path. It is empty if there is none, or it could not
// be read.
Task<std::string> revert(User& user, Undo undo, bool promised) {
  Random& random = user.random();
  const auto ask = [&](const std::string& query) {
    const HttpRequest request = post(fmt::format("/commits/{}/revert{}", describe(undo.commit), query));
    return user.ask(promised && random.chance(0.8) ? with_retry_key(request, random.next()) : request,
                    {201, 404, 409, 410});
  };
  Reply reply = co_await ask("");
  if (reply.document.code == "ambiguous")
    user.recorder().history.ambiguities.push_back({reply.call, undo.commit});
  if (const auto candidates = reply.document.candidates; !candidates.empty()) {
    const auto [id, example] =
        *std::next(candidates.begin(), static_cast<ptrdiff_t>(random.below(candidates.size())));
    undo.example = example;
    promised &= candidates.size() == 1;  // Among several, it may have picked another.
    reply = co_await ask("?pick=" + id);
  }
  undo.call = reply.call;
  undo.refused = reply.status == 404 || (reply.status == 410 && promised);
  if (undo.refused) user.recorder().history.undos.push_back(undo);
  if (reply.status != 201) co_return "";

  const std::string path = "/workspaces/" + reply.document.id;
  undo.base = reply.document.base.value_or(kNever);
  const auto add_changes = [&](const Reply& page) {
    undo.changes.insert(page.document.changes.begin(), page.document.changes.end());
  };
  const auto add_clashes = [&](const Reply& page) {
    undo.clashes.insert(page.document.conflicts.begin(), page.document.conflicts.end());
  };
  if (!co_await read_pages(user, path + "/changes", {200, 410}, add_changes) ||
      !co_await read_pages(user, path + "/conflicts", {200, 410}, add_clashes))
    co_return "";
  user.recorder().history.undos.push_back(std::move(undo));
  co_return path;
}

template <class T>
const T& draw_from(Random& random, const std::vector<T>& all) {
  return all[all.size() - 1 -
             random.below(random.chance(0.5) ? std::min<size_t>(all.size(), 10) : all.size())];
}

}  // namespace

Task<> Historian::keep_history() {
  Recorder& recorder = user_.recorder();
  for (const std::string& name :
       {collection_name(Layer::roads), collection_name(Layer::parcels), collection_name(kMarks)}) {
    HttpRequest request = post("/collections/" + name,
                               fmt::format(R"({{"historySeconds":{}}})", recorder.options.history / 1.0s));
    request.method = "PATCH";
    if ((co_await user_.ask(request, {200})).status == 0) co_return;
  }
  const Reply pin = co_await user_.ask(post("/snapshots", R"({"seconds":0.001})"), {201});
  if (pin.status == 0) co_return;
  if (recorder.options.history >= kForGood)
    recorder.history.kept_from = pin.document.snapshot.value_or(kNever);
  keeping_ = true;
}

Task<> Historian::step() {
  Random& random = user_.random();
  History& history = user_.recorder().history;
  if (history.transactions.empty()) co_return;
  if (!keeping_ && random.chance(0.3)) co_return co_await keep_history();
  const Transaction past = draw_from(random, history.transactions);
  if (random.chance(0.3)) co_return co_await revert_something();
  if (past.outcome != Transaction::Outcome::committed || past.writes.empty()) co_return;
  if (random.chance(0.6)) co_return co_await read_biography(user_, draw_from(random, past.writes).ref);
  if (past.at <= history.kept_from) co_return;
  if (random.chance(0.3)) co_return co_await follow_changes(user_, past.at);

  SearchPlan plan = vary(user_, draw_search(user_, whole_map(user_.recorder().options), {}));
  if (plan.query.layer == Layer::buildings) co_return;
  plan.snapshot = past.at - Duration(random.below(2));
  plan.recent_at = kPinned;
  if (const auto evidence = co_await user_.search(plan)) history.reads.push_back(evidence->read);
}

Task<> Historian::revert_something() {
  Random& random = user_.random();
  const Recorder& recorder = user_.recorder();
  const History& history = recorder.history;
  Undo undo;
  bool kept = true;
  if (random.chance(0.5) && !history.edits.empty()) {
    undo.commit = draw_from(random, history.edits).commit.value_or(kNever);
  } else if (const Transaction& past = draw_from(random, history.transactions);
             past.outcome == Transaction::Outcome::committed) {
    undo.commit = past.at;
    kept = std::ranges::all_of(past.writes, has_history);
  }
  if (undo.commit == kNever) co_return;
  const std::string workspace = co_await revert(user_, undo, kept && undo.commit > history.kept_from);
  if (workspace.empty()) co_return;
  // A lone editor is promised that nothing gets past a hold.
  const bool may_land =
      !history.undos.back().example && !(recorder.options.calm && recorder.options.editors == 1);
  if (may_land && random.chance(0.6)) co_return co_await land(workspace, Undo(history.undos.back()));
  co_await user_.ask({"DELETE", workspace}, {204, 404});
}

Task<> Historian::land(const std::string& workspace, const Undo& undo) {
  Edit edit{.id = workspace, .base = undo.base};
  for (const auto& [ref, change] : undo.changes)
    edit.steps.emplace_back(
        Write{change.mine ? Write::Op::upsert : Write::Op::erase, ref, change.mine.value_or(Item{})});
  edit.needs_approval = std::ranges::any_of(user_.recorder().history.edits, [&](const Edit& reverted) {
    return reverted.commit == undo.commit && reverted.needs_approval;
  });
  const HttpRequest commit = with_retry_key(post(workspace + "/commit"), user_.random().next());
  const Reply reply = co_await user_.commit(commit, edit);
  edit.commit_call = reply.call;
  edit.commit = reply.document.commit;
  if (reply.status == 0 && reply.in_doubt) co_return doubts_.push_back({std::move(edit), commit});
  if (reply.status != 200) co_return void(co_await user_.ask({"DELETE", workspace}, {204, 404}));
  const auto was_overtaken = [&](const auto& clash) {
    return undo.changes.contains(clash.first) && clash.second.base != undo.changes.at(clash.first).base;
  };
  if (std::ranges::any_of(undo.clashes, was_overtaken))
    user_.complain("undo", workspace + " landed over a later change");
  user_.recorder().history.edits.push_back(std::move(edit));
}

Task<bool> Historian::settle() {
  for (auto& [edit, commit] : std::exchange(doubts_, {})) {
    const Reply reply = co_await user_.commit(commit, edit);
    if (reply.status == 0) co_return false;
    edit.commit = reply.document.commit;
    edit.commit_call.answered = reply.call.answered;
    if (edit.commit) user_.recorder().history.edits.push_back(std::move(edit));
  }
  co_return true;
}

Task<> inspect_history(User& user, const History& source, Timestamp restored) {
  constexpr size_t kSamples = 8;
  if (source.kept_from >= restored) co_return;
  for (size_t index = 0; index < source.biographies.size(); index += source.biographies.size() / kSamples + 1)
    co_await read_biography(user, source.biographies[index].ref, restored);
  size_t reverted = 0;
  for (const Edit& edit : source.edits) {
    if (edit.commit > source.kept_from && edit.commit <= restored && ++reverted <= kSamples)
      co_await revert(user, {.commit = *edit.commit, .restored = restored}, /*promised=*/true);
  }
}

}  // namespace varde::check
