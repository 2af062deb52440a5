#include "check/editor.h"

#include <algorithm>
#include <ranges>

#include "check/approval.h"
#include "check/draw.h"

namespace varde::check {
namespace {

// The one way past a hold: a write that came before it, and has waited six seconds.
bool only_starved_writes_clash(const Document& refusal, const Call& hold, Timestamp base,
                               const History& history) {
  std::set<Ref> written;
  for (const Transaction& each : history.transactions) {
    const Call& call = each.call;
    if (each.outcome != Transaction::Outcome::committed || call.answered - call.sent < 6s) continue;
    if (each.at <= base || hold.precedes(call) || call.precedes(hold)) continue;
    for (const Write& write : each.writes) written.insert(write.ref);
  }
  return !refusal.conflicts.empty() && std::ranges::all_of(refusal.conflicts, [&](const auto& clash) {
    return written.contains(clash.first);
  });
}

constexpr Duration kHoldLease = 5s;

// Without faults, only another editor's hold keeps a commit waiting for nearly a lease.
bool waited_without_cause(const Recorder& recorder, const std::string& workspace, const Reply& reply) {
  const Call& commit = reply.call;
  return commit.answered - commit.sent - reply.shed > kHoldLease - 500ms &&
         std::ranges::none_of(recorder.holds, [&](const auto& hold) {
           return hold.first != workspace && hold.second > commit.sent;
         });
}

// As a client does that sends back all that it has read, with only some parts changed.
void keep_some_parts(Random& random, const Edit& edit, Write& replacement) {
  for (const Edit::Step& step : std::views::reverse(edit.steps)) {
    const auto* search = std::get_if<Edit::Search>(&step);
    if (search == nullptr || search->read.query.fields != kAllFields) continue;
    const Read& read = search->read;
    if (!read.query.concerns(replacement.ref) || !read.answer.contains(replacement.ref.id)) continue;
    replacement.item = read.answer.at(replacement.ref.id).overlaid(replacement.item, 1 << random.below(4));
    return;
  }
}

std::string_view draw_answer(Random& random, bool contested) {
  return random.chance(0.4) ? "theirs" : contested || random.chance(0.5) ? "mine" : "merge";
}

bool has_written_since(const Edit& edit, size_t place) {
  return std::ranges::any_of(std::span(edit.steps).subspan(place),
                             [](const Edit::Step& step) { return std::holds_alternative<Write>(step); });
}

Timestamp base_of(const Edit& edit) {
  for (const Edit::Step& step : std::views::reverse(edit.steps)) {
    if (const auto* rebase = std::get_if<Edit::Rebase>(&step)) return rebase->base;
  }
  return edit.base;
}

Edit::Tracking draw_tracking(Random& random, const Area& district) {
  Edit::Tracking tracking;
  if (random.chance(0.1)) tracking.ignored = kLayers[random.below(kLayers.size())];
  if (random.chance(0.15)) tracking.fields = random.below(kAllFields);
  if (random.chance(0.15)) tracking.area = draw_area(random, district, INT32_MAX);
  return tracking;
}

}  // namespace

std::string Editor::path(std::string_view rest) const {
  return fmt::format("/workspaces/{}{}", open_.edit.id, rest);
}

Task<> Editor::step() {
  if (!co_await open()) co_return;
  const size_t doubts = doubts_.size();
  if (co_await work()) co_await land();
  if (doubts_.size() > doubts) co_return;
  open_.edit.abandoned = !open_.edit.commit;
  if (!open_.edit.commit && user_.random().chance(0.8))
    co_await user_.ask({"DELETE", path()}, {200, 204, 404});
  user_.recorder().history.edits.push_back(std::move(open_.edit));
}

Task<bool> Editor::open() {
  Random& random = user_.random();
  open_ = {.district = draw_area(random, whole_map(user_.recorder().options), 32),
           .tracked_share = random.chance(0.5) ? 0.9 : 0.4};
  open_.edit.bbox = random.chance(0.5) ? open_.district : everywhere(user_.recorder().options);
  const std::string bbox =
      open_.edit.bbox ? fmt::format(R"(,"bbox":[{}])", format_bbox(*open_.edit.bbox)) : "";
  const bool shared = user_.recorder().options.accounts && random.chance(0.7);
  const std::string reviewers = shared ? fmt::format(R"(,"reviewers":["{}"])", kReviewer) : "";
  open_.edit.tracking = draw_tracking(random, open_.district);
  const HttpRequest request =
      post("/workspaces", fmt::format(R"({{"name":"{}"{}{}{}}})", kWorkspaceName, bbox, reviewers,
                                      format_track_member(open_.edit.tracking)));
  const Reply reply =
      co_await user_.ask(random.chance(0.5) ? with_retry_key(request, random.next()) : request, {201});
  if (reply.status == 0) co_return false;
  open_.edit.id = reply.document.id;
  open_.edit.needs_approval = shared;
  open_.edit.base = reply.document.base.value_or(kNever);
  user_.recorder().history.pins.push_back({reply.call, open_.edit.bbox, open_.edit.base});
  co_return true;
}

Task<bool> Editor::work() {
  Random& random = user_.random();
  if (open_.edit.needs_approval &&
      !(co_await user_.ask(insert_deed(random, path(), collection_name(kDeeds)), {201})).succeeded())
    co_return false;
  for (uint64_t left = 1 + random.below(4); left > 0 && !user_.recorder().stopping; --left) {
    if (!co_await search(user_)) co_return false;
    if (!co_await write(user_)) co_return false;
    if (random.chance(0.5) && !co_await search(user_)) co_return false;
    if (random.chance(0.05) && !co_await drop_dependencies()) co_return false;
    co_await user_.think(random.chance(0.05) ? 50 : 1);
    if (random.chance(0.15) && !co_await rebase()) co_return false;
    if (random.chance(0.2) && !co_await review(/*approves=*/false)) co_return false;
  }
  co_return true;
}

Task<bool> Editor::search(User& reader) {
  SearchPlan plan = vary(user_, draw_search(user_, open_.district, open_.known));
  plan.root = path();
  plan.tracked = user_.random().chance(open_.tracked_share);
  plan.recent_at = open_.edit.bbox && !plan.query.stays_in(*open_.edit.bbox) ? kLongAgo : kPinned;
  const std::optional<Evidence> evidence = co_await reader.search(plan);
  if (!evidence) co_return false;
  open_.stragglers |= evidence->in_doubt;
  open_.edit.steps.emplace_back(Edit::Search{evidence->read, plan.tracked && &reader == &user_});
  add_refs(evidence->read, open_.known);
  if (&reader == &user_) open_.last_search = {*evidence, open_.edit.steps.size()};
  // A try that straggles in after later writes may find a circle of any size, and the workspace would record
  // it.
  co_return evidence->read.complete && !(evidence->in_doubt && plan.query.circle);
}

Task<bool> Editor::write(User& author) {
  Random& random = user_.random();
  std::vector<Write> writes;
  if (user_.recorder().options.crowd > 0 && random.chance(0.3))
    writes = draw_redrawing(random, open_.district, open_.known);
  for (uint64_t left = writes.empty() ? 1 + random.below(3) : 0; left > 0; --left) {
    writes.push_back(draw_write(random, open_.district, open_.known));
    if (writes.back().op == Write::Op::replace) keep_some_parts(random, open_.edit, writes.back());
  }
  co_return co_await send(author, std::move(writes));
}

Task<bool> Editor::send(User& author, std::vector<Write> writes) {
  Random& random = user_.random();
  std::vector<int> expected{200, 201, 204, 404, 409};
  if (open_.edit.bbox) expected.push_back(410);
  const auto search = &author == &user_ && random.chance(0.2) ? open_.last_search : std::nullopt;
  std::vector<std::string> receipts;
  if (search) receipts.push_back(search->first.receipt);
  const Reply reply = co_await author.ask(
      with_retry_key(author.write_request(path(), receipts, writes), random.next()), expected);
  if (&author == &user_ && reply.document.code == "conflict") {
    if (search) open_.edit.steps.emplace_back(Edit::Outdated{search->second - 1});
    if (!search) user_.complain("conflicts", "a lone editor got " + reply.response.body);
  }
  if (!reply.succeeded()) co_return !reply.in_doubt || (reply.status != 0 && reply.status != 410);
  if (!author.take_ids(reply, writes)) co_return false;
  if (search) open_.edit.steps.emplace_back(Edit::Search{.read = search->first.read, .declared = true});
  for (const Write& write : writes) {
    write.op == Write::Op::erase ? void(std::erase(open_.known, write.ref))
                                 : open_.known.push_back(write.ref);
    open_.edit.steps.emplace_back(write);
    open_.edit.written_at.push_back(*reply.document.commit);
  }
  co_return true;
}

Task<> Editor::write_as_colleague() {
  User colleague = user_.stranger();
  co_await user_.recorder().gateway.sleep(user_.random().between(0ns, 10ms));
  co_await write(colleague);
}

// A commit may move the base past changes that merge, and a write that races it may come after that.
Task<> Editor::note_base_before(size_t step) {
  const std::optional<Timestamp> base = (co_await user_.ask(get(path()), {200})).document.base;
  if (!base || *base >= open_.edit.written_at.back()) co_return;
  open_.edit.steps.emplace(open_.edit.steps.begin() + static_cast<ptrdiff_t>(step),
                           Edit::Rebase{.base = *base});
}

Task<bool> Editor::drop_dependencies() {
  if (open_.stragglers) co_return true;
  const Reply reply = co_await user_.ask({"DELETE", path("/dependencies")}, {200, 204});
  if (reply.status != 0) open_.edit.steps.emplace_back(Edit::DropDependencies{});
  co_return reply.status != 0 && !reply.in_doubt;
}

Task<bool> Editor::rebase(std::optional<Reply> refusal) {
  Random& random = user_.random();
  const bool began_calm = user_.recorder().options.calm;
  Edit::Rebase step;
  bool in_doubt = false;  // A listing that straggles in becomes the newest, and may unpin this one.
  const bool refused = refusal.has_value();
  Reply page = refused ? *std::move(refusal)
                       : co_await user_.ask(
                             get(path("/conflicts") +
                                 (random.chance(0.5) ? fmt::format("?limit={}", user_.small_limit()) : "")),
                             {200});
  const Duration listed_at = refused ? page.call.sent : page.last_sent;  // A repeat gets the first refusal.
  const auto recent = [&](const Reply& reply) { return user_.recorder().is_recent(listed_at, reply.call); };
  while (true) {
    in_doubt |= page.in_doubt;
    if (page.status == 410 && recent(page)) user_.complain("history", path() + " lost a recent listing");
    if (page.status == 0 || page.status == 410) co_return false;
    for (const auto& [ref, clash] : page.document.conflicts) {
      if (!step.listed.emplace(ref, clash).second)
        user_.complain("conflicts", describe(ref) + " is listed twice");
    }
    if (page.document.next.empty()) break;
    page = co_await user_.ask(get(page.document.next), {200, in_doubt || !began_calm ? 410 : 200});
  }

  const std::string_view others = random.chance(0.6) ? draw_answer(random, /*contested=*/false) : "";
  std::map<Ref, std::string_view> answers;
  for (const auto& [ref, clash] : step.listed) {
    if (others.empty() || (others == "merge" && clash.contested) || random.chance(0.3))
      answers[ref] = draw_answer(random, clash.contested);
    if ((answers.contains(ref) ? answers[ref] : others) == "theirs") step.theirs.insert(ref);
  }
  co_await user_.think(random.chance(0.03) ? 50 : 0.2);
  const bool read_on = random.chance(0.15);
  if (read_on && !co_await search(user_)) co_return false;
  const size_t steps = open_.edit.steps.size();
  if (!step.theirs.empty() && random.chance(0.1)) {
    Write late{Write::Op::update, *step.theirs.begin(), {.fields = {1 + random.below(kValueLimit - 1)}}, 1};
    if (!co_await send(user_, {std::move(late)})) co_return false;
  }
  const bool wrote_on = has_written_since(open_.edit, steps);
  const Reply reply =
      co_await user_.ask(post(path("/rebase"), rebase_body(page.document.up_to, answers, others)),
                         {wrote_on ? 409 : 200, 409, 410});
  if (reply.status != 200) {
    // A dependency that came after the listing brings clashes that were not shown, and a later write must not
    // be dropped.
    if (reply.status == 409 && (read_on || wrote_on) && !reply.in_doubt) co_return true;
    // Beyond the recent window a listing needs its pin. That cannot be made while the catalogue is away, and
    // a new dependency may lie outside it.
    if (reply.status == 410 && !recent(reply) && (((read_on || wrote_on) && open_.edit.bbox) || !began_calm))
      co_return false;
    if (reply.status != 0 && !reply.in_doubt && !in_doubt && !open_.stragglers) {
      user_.complain("conflicts",
                     fmt::format("{} answered every clash, and got {}", path(), reply.response.body));
    }
    co_return false;
  }
  step.base = reply.document.base.value_or(kNever);
  open_.edit.steps.emplace_back(std::move(step));
  co_return true;
}

// Now and then the owner writes on meanwhile.
Task<bool> Editor::review(bool approves) {
  Random& random = user_.random();
  std::vector<Edit::Step>& steps = open_.edit.steps;
  User reviewer = user_.stranger();
  if (open_.edit.needs_approval) {
    reviewer.account_token = user_.recorder().reviewer_token;
    if (random.chance(0.5) && !co_await search(reviewer)) co_return false;
  }
  const size_t place = steps.size();
  Edit::Review seen;
  const uint32_t limit = random.chance(0.5) ? user_.small_limit() : 1000;
  Reply page = co_await reviewer.ask(get(path(fmt::format("/changes?limit={}", limit))), {200});
  const Duration began = page.last_sent;
  bool wrote_on = false;
  for (;; page = co_await reviewer.ask(get(page.document.next), {200, wrote_on ? 410 : 200})) {
    if (page.status == 410 && user_.recorder().is_recent(began, page.call))
      user_.complain("history", path() + " lost a recent listing of its changes");
    if (!page.succeeded()) co_return true;
    for (const auto& [ref, change] : page.document.changes) {
      if (!seen.listed.emplace(ref, change).second)
        user_.complain("review", describe(ref) + " is listed twice");
    }
    if (random.chance(0.1) && !co_await write(user_)) co_return false;
    wrote_on = has_written_since(open_.edit, place);
    if (page.document.next.empty()) break;
  }
  if (approves) {
    const std::string body = fmt::format(R"({{"shown":"{}"}})", page.document.shown);
    const Reply reply = co_await reviewer.ask(post(path("/approval"), body), {200, wrote_on ? 412 : 200});
    using enum Edit::Review::Approval;
    seen.approval = reply.succeeded() ? given : reply.in_doubt ? in_doubt : none;
  }
  steps.emplace(steps.begin() + static_cast<ptrdiff_t>(place), std::move(seen));
  co_return true;
}

// It may forget to, or go on working afterwards.
Task<bool> Editor::seek_approval() {
  Random& random = user_.random();
  if (random.chance(0.9) && !co_await review(/*approves=*/true)) co_return false;
  if (random.chance(0.1) && !co_await write(user_)) co_return false;
  co_return random.chance(0.8) || co_await rebase();
}

Task<> Editor::land() {
  Random& random = user_.random();
  Recorder& recorder = user_.recorder();
  for (int tries = 0; tries < 5 && !recorder.stopping; ++tries) {
    if (open_.edit.needs_approval && !co_await seek_approval()) co_return;
    Duration held_until = kLongAgo;
    Call hold_call;
    if (random.chance(tries == 0 ? 0.2 : 0.6)) {
      recorder.holds[open_.edit.id] = Duration::max();
      const Reply hold = co_await user_.ask(post(path("/hold")), {200, 409, 422});
      recorder.holds[open_.edit.id] = hold.call.answered + kHoldLease;
      if (hold.status == 200 && !hold.in_doubt) {
        hold_call = hold.call;
        held_until = hold.last_sent + std::chrono::duration_cast<Duration>(hold.document.seconds * 1s);
      }
      const size_t steps = open_.edit.steps.size();
      if (random.chance(0.03) || !co_await rebase()) co_return;
      if (open_.edit.steps.size() != steps + 1 ||
          !std::holds_alternative<Edit::Rebase>(open_.edit.steps.back()))
        held_until = kLongAgo;  // It read on.
    }
    // Only without faults can a colleague always learn whether a write made it into the commit.
    const bool raced = recorder.options.calm && random.chance(0.2);
    const size_t steps_before_race = open_.edit.steps.size();
    Scope colleague;
    if (raced) colleague.spawn(write_as_colleague());
    if (raced) co_await recorder.gateway.sleep(random.between(0ns, 10ms));
    const HttpRequest commit = with_retry_key(post(path("/commit")), random.next());
    const bool began_calm = recorder.options.calm;
    const Reply reply = co_await user_.commit(commit, open_.edit);
    if (reply.status != 0 && began_calm && waited_without_cause(recorder, open_.edit.id, reply))
      user_.complain("hold", path("/commit") + " stood still, although no other editor had a hold");
    while (colleague.size() > 0) co_await recorder.gateway.sleep(1ms);
    if (open_.edit.steps.size() > steps_before_race) co_await note_base_before(steps_before_race);
    open_.edit.commit_call = reply.call;
    if (reply.status == 200) {
      open_.edit.commit = reply.document.commit;
      if (!random.chance(0.2)) co_return;
      const Reply again = co_await user_.ask(post(path("/commit")), {200});
      if (again.status != 0 && again.document.commit != reply.document.commit) {
        user_.complain("once", fmt::format("{} got {}, then {}", path("/commit"), reply.response.body,
                                           again.response.body));
      }
      co_return;
    }
    if (reply.status == 0 && reply.in_doubt) co_return doubts_.push_back({std::move(open_.edit), commit});
    if (reply.status == 0 || reply.status == 410 || raced) co_return;
    const bool needs_new_approval = open_.edit.needs_approval && reply.document.conflicts.empty();
    if (reply.status == 409 && !needs_new_approval && recorder.options.calm &&
        recorder.options.editors == 1 && reply.call.answered < held_until &&
        !only_starved_writes_clash(reply.document, hold_call, base_of(open_.edit), recorder.history)) {
      user_.complain("hold", fmt::format("{} was held and rebased, and got {}", path(), reply.response.body));
    }
    // A repeat may list the clashes of the present.
    if (reply.status == 409 && reply.document.conflicts.empty() && !reply.in_doubt)
      open_.edit.steps.emplace_back(Edit::Overtaken{reply.call});
    const Reply about = co_await user_.ask(get(path()), {200});
    if (about.status == 0) co_return;
    if (about.document.base != base_of(open_.edit))
      user_.complain("refusal", path("/commit") + " was refused, and moved the base");
    open_.edit.steps.emplace_back(Edit::Rebase{.base = about.document.base.value_or(kNever)});
    if (reply.status == 403) open_.edit.steps.emplace_back(Edit::Denial{});
    if (!co_await (reply.status == 403 ? review(/*approves=*/true) : rebase(reply))) co_return;
    if (random.chance(0.2) && (co_await user_.commit(commit, open_.edit)).status == 200)
      co_return user_.complain("once", path("/commit") + " was refused, and then landed with the same key");
  }
}

Task<bool> Editor::settle() {
  for (auto& [edit, commit] : std::exchange(doubts_, {})) {
    const Reply reply = co_await user_.commit(commit, edit);
    if (reply.status == 0) co_return false;
    edit.commit = reply.document.commit;
    edit.commit_call.answered = reply.call.answered;
    user_.recorder().history.edits.push_back(std::move(edit));
  }
  co_return true;
}

}  // namespace varde::check
