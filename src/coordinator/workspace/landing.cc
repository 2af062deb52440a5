#include "coordinator/workspace/landing.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/hash.h"
#include "base/rules.h"
#include "coordinator/commit/retries.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/receipts.h"
#include "map/feature/merge.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

constexpr uint32_t kConflictsInRefusal = 1000;
constexpr size_t kCopiesOfConflicts = 5;  // The features, and their text with the merged ones.

constexpr Duration kLease = 5s, kShortestRenewal = 1s;

constexpr Format kMergingFormat = 3;  // From then on, a landing may have writes to the live map.
constexpr size_t kFewFindings = 1024;
constexpr int kMostReviews = 4;
constexpr int kMergesWithoutHold = 2;    // Each leaves less for the next, so the hold is short.
constexpr Duration kTimePerRow = 100us;  // What a large workspace may take beyond other requests.

Error listing_too_old() { return {Errc::history_gone, "that upTo is too old: list the conflicts again"}; }

std::optional<Bytes> bytes_of(const std::optional<Row>& row) {
  return row ? std::optional(row->bytes) : std::nullopt;
}

Conflict conflict_of(const FeatureKey& key, const Lander::Own& mine, const Lookup& theirs) {
  const Lookup base{.base = mine.base, .unknown = mine.unknown};
  Conflict conflict{key.collection,       key.id,
                    mine.client_id,       change_between(base, theirs),
                    bytes_of(mine.base),  bytes_of(mine.visible()),
                    bytes_of(theirs.base)};
  for (const auto* image : {&conflict.mine, &conflict.base, &conflict.theirs}) {
    if (*image) conflict.client_id = Feature(**image).client_id();
  }
  return conflict;
}

Lander::Own own_version(Lookup found) {
  Lander::Own mine{std::move(found)};
  if (mine.base) mine.client_id = mine.base->feature().client_id();
  if (!mine.edit) return mine;
  std::optional<Edit::Older> older = decode_trusted<Edit>(mine.edit->feature().payload()).older;
  if (older) mine.base = older->feature ? std::optional(Row{*std::move(older->feature)}) : std::nullopt;
  return mine;
}

// A listing's time may become the base, which must be fresh wherever the workspace can be read.
std::vector<GridBox> reach_of(const WorkspaceRecord& record, const Session& session) {
  if (!record.pinned || (session.has_projected && session.has_projected())) return {kEverywhere};
  std::vector<GridBox> areas = record.extent;
  areas.push_back(*record.pinned);
  return areas;
}

using Answers = std::map<FeatureKey, Rebase::Keep>;

Answers answers_of(const Rebase& rebase) {
  Answers answers;
  for (const Rebase::Answer& one : rebase.answers) answers[{one.collection, one.id}] = one.keep;
  return answers;
}

bool has_answers(const Rebase& rebase) { return !rebase.answers.empty() || rebase.others; }

uint64_t digest_of(const Rebase& rebase) {
  Bytes text = rebase.up_to;
  put_varint(text, rebase.others ? 1 + static_cast<uint64_t>(*rebase.others) : 0);
  for (const auto& [key, keep] : answers_of(rebase)) {
    for (const uint64_t number :
         {uint64_t{key.collection}, key.id.home, key.id.tag, static_cast<uint64_t>(keep)})
      put_varint(text, number);
  }
  return hash64(text);
}

Merged merge_of(const Lookup& mine, const Lookup& theirs) {
  return merge_changes(bytes_of(mine.base), bytes_of(mine.visible()), bytes_of(theirs.base));
}

Result<std::optional<Bytes>> merged_image(const Lookup& mine, const Lookup& theirs) {
  std::optional<Bytes> image = merge_of(mine, theirs).feature;
  if (image && image->size() > kMaxFeatureBytes) {
    return fail(Errc::too_large, "with both sides' changes, a feature would take {} bytes; the limit is {}",
                image->size(), kMaxFeatureBytes);
  }
  return image;
}

// Lays the draft's edit of a feature, if it has one, over the new base.
Status carry_over(Draft& draft, const FeatureKey& key, const Lookup& mine, const Lookup& theirs,
                  bool give_up) {
  if (theirs.base) draft.keep_history_of(key.id, theirs.base);
  if (!mine.edit) return Done{};
  if (theirs.unknown) return listing_too_old();
  std::optional<Bytes> image;
  if (!give_up) image = TRY(merged_image(mine, theirs));
  if (give_up || (!mine.image && !(mine.base && theirs.base))) {
    draft.unwrite(key, mine);
    return Done{};
  }
  const auto fields =
      theirs.base ? decode_trusted<Edit>(mine.edit->feature().payload()).fields : FieldSet{.all = true};
  if (image && !theirs.base) draft.revive(key.collection, box_of(key.id.home));
  draft.write(key, mine, theirs.base, std::move(image), fields);
  return Done{};
}

}  // namespace

void Lander::allow_time_for(const WorkspaceRecord& record) {
  if (std::exchange(has_more_time_, true)) return;
  const Duration more = kTimePerRow * record.rows + time_for_shards(context_, reach_of(record, session_));
  deadline_ += more;
  if (session_.unkeyed) session_.unkeyed->extend(more);
}

Task<Status> Lander::compare(const Draft& draft, Timestamp up_to, std::span<const Finding> findings,
                             Visit visit) {
  const std::vector<FeatureKey> keys = keys_of(findings);
  const View own = draft.view();
  Reader reader(context_, deadline_);
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(keys).subspan(first, count);
    Reader::Lookups mine = CO_TRY(co_await reader.look_up(batch, own));
    const Reader::Lookups theirs = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    for (size_t i = 0; i < count; ++i) {
      if (!CO_TRY(visit(findings[first + i], own_version(std::move(mine.found[i])), theirs.found[i])))
        co_return false;
    }
    co_return true;
  };
  co_return co_await reader.in_batches(keys.size(), take);
}

Task<Result<Conflicts>> Lander::describe(const Draft& draft, Timestamp up_to,
                                         std::span<const Finding> clashes, uint32_t limit) {
  PageRoom room(context_, session_, kCopiesOfConflicts);
  const auto fill = [&](size_t& bytes) -> Task<Result<Conflicts>> {
    Conflicts page{.up_to = sign(context_, Listing{id_, up_to})};
    const auto list = [&](const Finding& clash, const Own& mine, const Lookup& theirs) -> Result<bool> {
      if (theirs.unknown) return listing_too_old();
      const Conflict& conflict = page.list.emplace_back(conflict_of(key_of(clash), mine, theirs));
      for (const auto* image : {&conflict.mine, &conflict.base, &conflict.theirs})
        bytes += *image ? (*image)->size() : 0;
      return !room.is_full(bytes);
    };
    CO_TRY(co_await compare(draft, up_to, clashes.first(std::min<size_t>(limit, clashes.size())), list));
    co_return std::move(page);
  };
  Conflicts conflicts = CO_TRY(co_await room.fill(deadline_, fill));
  if (conflicts.list.size() < clashes.size()) {
    conflicts.next = sign(context_, Listing{id_, up_to, clashes[conflicts.list.size()]});
  }
  co_return conflicts;
}

Task<Result<Conflicts>> Lander::conflicts(uint32_t limit, std::string cursor) {
  const Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, present_for(session_)));
  allow_time_for(draft.record);
  Listing listing{id_};
  if (cursor.empty()) {
    context_.clock.observe(draft.at());
    listing.up_to = CO_TRY(co_await Reader(context_, deadline_).fresh_time(reach_of(draft.record, session_)));
  } else {
    listing = CO_TRY(verify<Listing>(context_, cursor));
    if (listing.workspace != id_) co_return Error{Errc::invalid, "the cursor belongs to another workspace"};
  }
  // A reviewer's listing must not take the pin of the owner's.
  co_return co_await list(listing, limit,
                          /*pin=*/cursor.empty() && !is_reviewer(draft.record.about, session_));
}

// A listing is a pure function of the map and the workspace as they both were at its `up_to`.
Task<Result<Conflicts>> Lander::list(Listing listing, uint32_t limit, bool pin) {
  advance(session_, listing.up_to);
  const Draft draft = CO_TRY(
      co_await Draft::read_open({context_, deadline_}, session_, id_, ReadTime::exactly(listing.up_to)));
  // Otherwise only a review tells whether the shards still have all that the listing shows.
  const CatalogView& view = context_.catalog.view();
  const bool is_kept = context_.clock.now() < listing.up_to + view.settings.recent_window ||
                       is_pinned_for(view, id_, listing.up_to);
  Recent<Findings>::Kept clashes = is_kept ? context_.listings.find(id_, listing.up_to) : nullptr;
  if (!clashes) {
    Findings findings = CO_TRY(co_await review(draft, draft.record.about.base, listing.up_to));
    if (pin) CO_TRY(co_await pin_review(draft, listing.up_to, findings));
    std::erase_if(findings, [](const Finding& finding) { return !finding.clash; });
    clashes = std::make_shared<Findings>(std::move(findings));
    if (clashes->size() > limit) context_.listings.keep(id_, listing.up_to, clashes);
  }
  const auto first = listing.from ? std::ranges::lower_bound(*clashes, *listing.from) : clashes->begin();
  co_return co_await describe(draft, listing.up_to, {first, clashes->end()}, limit);
}

// Without the pin, the listing is still good for as long as recent versions are kept.
Task<Status> Lander::pin_review(Draft draft, Timestamp up_to, const Findings& findings) {
  for (const Finding& finding : findings) draft.keep_history_of(finding.id, std::nullopt);
  const Pin pin{Pin::Kind::review, id_, up_to, draft.record.pinned};
  const Status pinned = co_await context_.catalog.add_pin(pin, context_.env.now() + 1s);
  // Overload passes, so the client should ask again rather than review a listing that will lapse.
  co_return pinned.is(Errc::overloaded) ? pinned : Done{};
}

// A rebase has nothing to do for a feature that the workspace has not edited, and whose history its pin
// keeps. Others may have changed far more of those than there is time to look up.
Task<Result<Findings>> Lander::needing_work(const Draft& draft, Findings findings) {
  if (findings.size() <= kFewFindings || context_.catalog.format() < 3) co_return std::move(findings);
  std::set<FeatureKey> edited;
  Meter meter(context_.env);
  const auto note = [&](std::span<const EditMark> marks) -> Task<Status> {
    co_await meter.pace();
    charge(Duration(200ns) * marks.size());
    for (const EditMark& mark : marks) edited.insert({mark.collection, mark.position.id});
    co_return Done{};
  };
  CO_TRY(co_await draft.for_each_edit(context_, deadline_, note, /*with_void=*/true));
  Findings needed;
  for (const Finding& finding : findings) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    if (edited.contains(key_of(finding)) || !pin_covers(draft.record.pinned, box_of(finding.id.home)))
      needed.push_back(finding);
  }
  co_return std::move(needed);
}

Task<Status> Lander::move_base(Draft& draft, Timestamp up_to, const Findings& findings,
                               const std::set<FeatureKey>& given_up) {
  // Without a list of its collections, a deletion counts only while the base is before it.
  if (!draft.record.written_is_whole && draft.record.content() > 0 && context_.catalog.format() >= 3)
    CO_TRY(harmless(co_await context_.catalog.refresh(deadline_)));
  draft.note_losses(context_.catalog);
  const uint64_t content = draft.record.content();
  // Every edit that rests on an older version is among the findings.
  bool idle = !std::exchange(draft.record.older_edits, false) && context_.catalog.format() >= 2;
  const auto carry = [&](const Finding& finding, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    TRY(carry_over(draft, key_of(finding), mine, theirs, given_up.contains(key_of(finding))));
    // A write that changed nothing becomes their version, and so stays unlisted.
    idle &= !mine.edit || bytes_of(mine.base) == bytes_of(mine.image);
    return true;
  };
  const Findings needed = CO_TRY(co_await needing_work(draft, findings));
  CO_TRY(co_await compare(draft, up_to, needed, carry));
  draft.record.about.base = up_to;
  ++draft.record.edition;
  if (idle) draft.record.idle_editions = draft.record.edition - content;
  co_return Done{};
}

Task<> Lander::release_old_bases(Timestamp base) {
  std::ignore =
      co_await context_.catalog.release_pins(Pin::Kind::workspace, id_, base, context_.env.now() + 1s);
}

// Whether "mine" would now drop more of their changes than those that the listing showed as contested. Where
// it showed none, "merge" was the plain answer, so "mine" says that a write has settled the clash.
Task<Result<bool>> Lander::contests_more(const Draft& then, const Draft& now, Timestamp up_to,
                                         const Findings& clashes) {
  std::map<FeatureKey, std::set<std::string>> shown;
  const auto note = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    for (std::string& place : merge_of(own, live).contested) shown[key_of(clash)].insert(std::move(place));
    return true;
  };
  CO_TRY(co_await compare(then, up_to, clashes, note));
  bool more = false;
  const auto check = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    const auto places = shown.find(key_of(clash));
    if (places == shown.end()) return true;
    for (const std::string& place : merge_of(own, live).contested) more |= !places->second.contains(place);
    return !more;
  };
  CO_TRY(co_await compare(now, up_to, clashes, check));
  co_return more;
}

Task<Status> Lander::refuse_with_new_listing(std::optional<Conflicts>& refused) {
  refused = CO_TRY(co_await conflicts(kConflictsInRefusal, ""));
  co_return Error{Errc::conflict};
}

// An answer is to a clash as the listing showed it. It is applied so, or the rebase is refused.
Task<Status> Lander::answer(Draft& draft, Timestamp up_to, const Rebase& rebase,
                            std::optional<Conflicts>& refused) {
  using enum Rebase::Keep;
  const Answers answers = answers_of(rebase);
  const auto answer_to = [&](const Finding& clash) {
    const auto found = answers.find(key_of(clash));
    return found == answers.end() ? rebase.others : found->second;
  };

  const Timestamp base = draft.record.about.base;
  const Findings findings = CO_TRY(co_await review(draft, base, up_to));
  Findings listed = findings;
  std::optional<Draft> then;  // If it has changed since.
  if (draft.revision() > up_to && enforced("rebase-only-seen") &&
      (has_answers(rebase) || std::ranges::any_of(findings, &Finding::clash))) {
    then = CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, ReadTime::exactly(up_to)));
    if (then->record.about.base != base) co_return co_await refuse_with_new_listing(refused);
    if (then->record.rows != draft.record.rows) listed = CO_TRY(co_await review(*then, base, up_to));
  }
  const auto was_listed = [&](const FeatureKey& key) {
    return std::ranges::binary_search(listed, Finding{key.collection, key.id, true});
  };

  // An answer that names no clash is a slip, and `others` may then do the opposite of what it meant.
  bool unseen = !std::ranges::all_of(std::views::keys(answers), was_listed);
  Findings unanswered, conditional, rewritten;
  std::set<FeatureKey> given_up;
  for (const Finding& finding : findings) {
    if (!was_listed(key_of(finding))) {
      unseen |= finding.clash;
      continue;
    }
    const std::optional<Rebase::Keep> keep = answer_to(finding);
    if (!keep && finding.clash) unanswered.push_back(finding);
    if (keep == theirs) given_up.insert(key_of(finding));
    if (keep == merge || (keep && then)) conditional.push_back(finding);
  }
  const auto check = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    const bool is_new = own.edit && own.edit->version > up_to;
    if (answer_to(clash) == theirs || rebase.exact) unseen |= is_new;
    if (answer_to(clash) == mine && is_new) rewritten.push_back(clash);
    if (answer_to(clash) == merge && !merge_of(own, live).contested.empty()) unanswered.push_back(clash);
    return !unseen;
  };
  if (!unseen) {
    conditional = CO_TRY(co_await needing_work(draft, std::move(conditional)));
    CO_TRY(co_await compare(draft, up_to, conditional, check));
  }
  if (!unseen && !rewritten.empty()) unseen = CO_TRY(co_await contests_more(*then, draft, up_to, rewritten));
  if (unseen) co_return co_await refuse_with_new_listing(refused);
  if (unanswered.empty()) co_return co_await move_base(draft, up_to, findings, given_up);

  std::ranges::sort(unanswered);
  refused = CO_TRY(co_await describe(draft, up_to, unanswered, kConflictsInRefusal));
  co_return Error{Errc::conflict};
}

Task<Result<Outcome>> Lander::rebase(Rebase rebase) {
  const Listing listing = CO_TRY(verify<Listing>(context_, rebase.up_to));
  if (listing.workspace != id_) co_return Error{Errc::invalid, "that upTo belongs to another workspace"};
  allow_time_for(
      CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, present_for(session_))).record);
  const uint64_t digest = digest_of(rebase);
  Outcome outcome;
  const auto edit = [&](Draft& draft) -> Task<Status> {
    WorkspaceRecord& record = draft.record;
    const bool remembers = context_.catalog.format() >= 3;
    outcome = {std::max(record.about.base, listing.up_to)};
    if (outcome.at == record.about.base) {
      // Unless this is a repeat, another rebase has answered those clashes, perhaps otherwise.
      if (!remembers || !has_answers(rebase) || record.last_rebase == digest) co_return Done{};
      co_return co_await refuse_with_new_listing(outcome.refused);
    }
    CO_TRY(co_await answer(draft, listing.up_to, rebase, outcome.refused));
    if (remembers) record.last_rebase = digest;
    std::erase_if(record.lost, [](const auto& collection) { return collection.second; });
    co_return Done{};
  };
  const Result<Timestamp> done = co_await workspaces_.amend(session_, id_, deadline_, edit);
  if (!done && !outcome.refused) co_return done.error();
  if (done) co_await release_old_bases(outcome.at);
  co_return outcome;
}

Task<Result<Duration>> Lander::hold() {
  WorkspaceRecord held;
  const auto take = [&](Draft& draft) -> Task<Status> {
    WorkspaceRecord& record = draft.record;
    if (context_.clock.now() >= record.hold_until) {
      const Duration lasted(raw(record.hold_until) - raw(record.hold_taken));
      while (context_.clock.now() < record.hold_until + lasted / 2) {
        if (context_.env.now() >= deadline_)
          co_return Error{Errc::overloaded, "the last hold ended too recently: ask again"};
        co_await sleep(context_.env, 10ms);
      }
      record.hold_taken = context_.clock.now();
    }
    const Timestamp now = context_.clock.now();
    record.hold_until = std::min(now + kLease, record.hold_taken + kLongestHold);
    if (record.hold_until < now + kShortestRenewal) {
      co_return Error{Errc::overloaded,
                      "the hold has reached its limit of 7 seconds: let it lapse, and take a new one"};
    }
    held = record;
    co_return Done{};
  };
  CO_TRY(harmless(co_await workspaces_.amend(session_, id_, deadline_, take)));
  const Timestamp now = std::min(context_.clock.now(), held.hold_until - kShortestRenewal);
  const Duration lease(raw(held.hold_until) - raw(now));
  CO_TRY(
      co_await sweep(context_, held.extent, HoldRequest{0, id_, held.hold_taken, false, lease}, deadline_));
  co_return lease;
}

Task<Status> Lander::release_hold() {
  const auto release = [&](Draft& draft) -> Task<Status> {
    CO_TRY(co_await sweep(context_, draft.record.extent, HoldRequest{.space = id_}, deadline_));
    draft.record.hold_until = std::min(draft.record.hold_until, context_.clock.now());
    co_return Done{};
  };
  CO_TRY(harmless(co_await workspaces_.amend(session_, id_, deadline_, release)));
  co_return Done{};
}

// Like any hold it has a longest life. A new one lets through the writes that have been waiting.
Task<Status> Lander::hold_merges() {
  const Timestamp now = context_.clock.now();
  if (held_since_ + kLongestHold < now + kShortestRenewal) held_since_ = now;
  const Duration lease = std::min(kLease, Duration(raw(held_since_ + kLongestHold) - raw(now)));
  CO_TRY(co_await sweep(context_, *held_, HoldRequest{0, id_, held_since_, true, lease}, deadline_));
  co_return Done{};
}

// A shard ranks a landing by the hold that it has there. Without one where it reads neighbours, or has
// written since, it would wait there for a later holder that is waiting for it elsewhere.
Task<Status> Lander::spread_hold(const WorkspaceRecord& record, const Plan& plan) {
  const Timestamp now = context_.clock.now();
  const bool merges = record.hold_until <= now;
  if (merges && (!held_ || plan.premises.empty())) co_return Done{};
  const Timestamp until = merges ? std::min(now + kLease, held_since_ + kLongestHold) : record.hold_until;
  if (until <= now) co_return Done{};
  std::vector<GridBox> areas = plan.extent;
  for (const Premise& premise : plan.premises) extend(areas, Predicate::area_of(premise.query));
  const HoldRequest hold{0, id_, merges ? held_since_ : record.hold_taken, merges,
                         Duration(raw(until) - raw(now))};
  CO_TRY(harmless(co_await sweep(context_, std::move(areas), hold, deadline_)));
  co_return Done{};
}

// It lies beside the workspace's record, and so costs no further shard.
Change Lander::refusal_record(BytesView result) const {
  Change record =
      make_retry_record(encode(std::pair(id_, retry_key_)) + session_.user, record_row(id_).id.home, result);
  record.row.layer = kRefusedLandingsLayer;
  return record;
}

// Fails, to stop the planning, if another try of this request has been refused.
Task<Status> Lander::heed_refusal() {
  if (retry_key_.empty()) co_return Done{};
  const std::optional<Row> record =
      CO_TRY(harmless(co_await find_retry_record(context_, refusal_record({}).row, deadline_)));
  if (!record) co_return Done{};
  if (Result<Refusal> refusal = decode<Refusal>(record->feature().payload())) {
    refused_ = std::move(refusal->conflicts);
    co_return std::move(refusal->error);
  }
  const Listing listing{id_, decode_trusted<Timestamp>(record->feature().payload())};
  Result<Conflicts> listed = co_await list(listing, kConflictsInRefusal, /*pin=*/true);
  // Nobody may be waiting for this try, so a newer listing must not take the pin of the editor's own.
  if (listed.is(Errc::history_gone))
    listed = co_await list({id_, context_.clock.now()}, kConflictsInRefusal, /*pin=*/false);
  refused_ = CO_TRY(std::move(listed));
  co_return Error{Errc::conflict};
}

// A try that the client gave up on may still be on its way, so a refusal is recorded before it is told. That
// rewrites the workspace's record, so whatever another try has planned meanwhile must be planned again.
Task<Result<Plan>> Lander::plan_refusal(Timestamp base, bool for_approval) {
  Conflicts listed = CO_TRY(co_await conflicts(kConflictsInRefusal, ""));
  if (listed.list.empty() && !for_approval) {  // Undone since.
    CO_TRY(co_await Reader(context_, deadline_).pause());
    co_return co_await plan_landing();
  }
  if (retry_key_.empty() || !enforced("final-landing-refusals")) {
    refused_ = std::move(listed);
    co_return Error{Errc::conflict};
  }
  Draft draft =
      CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, present_for(session_)));
  if (draft.record.about.base != base) co_return co_await plan_landing();
  CO_TRY(co_await heed_refusal());
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(CO_TRY(verify<Listing>(context_, listed.up_to)).up_to)));
  refused_ = std::move(listed);
  co_return plan;
}

Task<Result<Plan>> Lander::plan_refusal_for_rules(Draft draft) {
  if (CO_TRY(co_await inspection_.is_outdated(deadline_))) co_return co_await plan_landing();
  const Refusal refusal{0, {Errc::conflict}, Conflicts{.violations = inspection_.violations()}};
  refused_ = refusal.conflicts;
  if (retry_key_.empty()) co_return refusal.error;
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(refusal)));
  co_return plan;
}

// This too is recorded, since its cause may end while another try is on its way.
Result<Plan> Lander::plan_denial(Draft draft, Error reason) {
  if (retry_key_.empty()) return reason;
  Plan plan = std::move(draft).touch();
  plan.changes.push_back(refusal_record(encode(Refusal{.error = reason})));
  denied_ = std::move(reason);
  return plan;
}

// The rest of the edit may make no sense without that part. So its owner is told, and accepts by a rebase.
Plan Lander::plan_refusal_for_losses(Draft draft) {
  for (auto& [name, told] : draft.record.lost) told = true;
  const Error reason = fail(Errc::deleted,
                            "nothing was written: '{}' has been deleted, and with it whatever the workspace "
                            "wrote there. Look over its changes, and rebase if the rest should land",
                            fmt::join(std::views::keys(draft.record.lost), "', '"));
  Plan plan = std::move(draft).touch();
  if (!retry_key_.empty()) plan.changes.push_back(refusal_record(encode(Refusal{.error = reason})));
  denied_ = reason;
  return plan;
}

// Reviews until little is left. If busy traffic outruns that, a hold stops just the writes that would need
// merging, and those to large features that a shard cannot judge.
Task<Result<bool>> Lander::catch_up(const Draft& draft) {
  if (std::exchange(revision_, draft.revision()) != draft.revision()) {
    reviewed_ = draft.record.about.base;
    to_merge_.clear();
    staging_.reset();
  }
  // Only the base is pinned, and a wait for a hold can outlast a short recent window.
  if (reviewed_ + context_.catalog.view().settings.recent_window / 2 < draft.at())
    reviewed_ = draft.record.about.base;
  Duration last_review = Duration::max();
  for (int reviews = 1;; ++reviews) {
    if (held_) CO_TRY(co_await hold_merges());
    const Instant began = context_.env.now();
    const Timestamp up_to = context_.clock.now();
    // A feature to merge may have moved out of the overlay's reach, and is then found only by its base.
    const Timestamp since = to_merge_.empty() ? reviewed_ : draft.record.about.base;
    const Findings findings = CO_TRY(co_await review(draft, since, up_to));
    if (std::ranges::any_of(findings, &Finding::clash)) co_return false;
    reviewed_ = up_to;
    const Findings earlier = std::exchange(to_merge_, {});
    std::ranges::set_union(earlier, findings, std::back_inserter(to_merge_));
    const bool outrun = std::exchange(outrun_, false) || to_merge_.size() > earlier.size();
    if (outrun && ++merges_ == kMergesWithoutHold) {
      held_ = draft.record.extent;
      continue;
    }
    const Duration took = context_.env.now() - began;
    if (leaves_little(took, std::exchange(last_review, took)) || reviews >= kMostReviews) co_return true;
  }
}

Task<Result<std::vector<Lander::Merge>>> Lander::work_out_merges(const Draft& draft) {
  std::vector<Merge> merges;
  const auto add = [&](const Finding& finding, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    if (!mine.base || !mine.image || !theirs.base) return Error{Errc::history_gone};
    merges.push_back({key_of(finding), mine, *theirs.base, TRY(merged_image(mine, theirs)).value()});
    return true;
  };
  CO_TRY(co_await compare(draft, reviewed_, to_merge_, add));
  co_return merges;
}

Task<Status> Lander::inspect(const Draft& draft, std::span<const Merge> merges, Plan& plan) {
  std::vector<Inspection::Item> merged;
  merged.reserve(merges.size());
  for (const Merge& merge : merges)
    merged.push_back({merge.key, merge.theirs.feature(), Feature(merge.image)});
  CO_TRY(co_await inspection_.add_edits_of(draft, merged, deadline_));
  co_return co_await inspection_.check_neighbours(plan, deadline_);
}

// They land on top of the workspace. A later attempt stages only those that have changed again.
Task<Status> Lander::stage(std::vector<Merge> merges, Plan& plan) {
  if (staging_ && !staging_->lapsed()) {
    staging_->revise();
  } else {
    staging_.emplace(context_, committer_, kLiveMap, deadline_);
    staged_.clear();
  }
  std::vector<Change> changes;
  Meter meter(context_.env);
  for (Merge& merge : merges) {
    co_await meter.pace();
    charge(500ns);
    if (std::exchange(staged_[merge.key], merge.theirs.version) == merge.theirs.version) continue;
    // The note over their version hides the workspace's too, unless that lies elsewhere.
    if (!merge.theirs.feature().box().contains(merge.mine.image->feature().box()))
      changes.push_back(
          {{image_layer(id_, merge.key.collection), merge.key.id}, std::move(merge.mine.image)});
    changes.push_back(
        {{live_layer(merge.key.collection), merge.key.id}, std::move(merge.theirs), std::move(merge.image)});
  }
  Status stored = co_await staging_->add(std::move(changes));
  if (stored) stored = co_await staging_->complete(plan);
  if (!stored) staging_.reset();
  co_return stored;
}

// Its owner's clients still show the old base, so a refusal must leave that. The commit therefore takes each
// merged feature out of the overlay, and writes it to the live map itself, or stages it if there are many.
Task<Result<Plan>> Lander::plan_landing() {
  merged_base_.reset();
  refused_.reset();
  denied_.reset();
  Draft draft = CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, present_for(session_)));
  if (draft.record.about.commit) co_return Plan{.after = *draft.record.about.commit};
  CO_TRY(co_await heed_refusal());
  context_.clock.observe(draft.at());
  if (past_limit_) co_return plan_denial(std::move(draft), *past_limit_);
  draft.note_losses(context_.catalog);
  if (!draft.record.lost.empty()) co_return plan_refusal_for_losses(std::move(draft));

  // A lack is told only after clashes, merges and broken rules, since mending those would end a new approval.
  const Status approved = co_await workspaces_.guard().check_landing(draft, deadline_);
  if (!approved.is(Errc::forbidden)) CO_TRY(approved);

  if (!CO_TRY(co_await catch_up(draft))) co_return co_await plan_refusal(draft.record.about.base);
  Result<std::vector<Merge>> merged = co_await work_out_merges(draft);
  if (merged.is(Errc::too_large)) co_return plan_denial(std::move(draft), merged.error());
  std::vector<Merge> merges = CO_TRY(std::move(merged));

  Plan ruled{.landing = Landing{id_}};
  if (inspection_.is_needed()) {
    const Status obeys = co_await inspect(draft, merges, ruled);
    if (!inspection_.violations().empty()) co_return co_await plan_refusal_for_rules(std::move(draft));
    if (obeys.is(Errc::too_large) || obeys.is(Errc::unprocessable))
      co_return plan_denial(std::move(draft), obeys.error());
    CO_TRY(obeys);
  }
  const auto alters_the_changes = [](const Merge& merge) {
    return merge.mine.base->bytes != merge.mine.image->bytes && merge.mine.base->bytes != merge.theirs.bytes;
  };
  if (std::ranges::any_of(merges, alters_the_changes)) {
    draft.record.about.approver.clear();
    const Status unguarded = co_await workspaces_.guard().check_landing(draft, deadline_);
    if (unguarded.is(Errc::forbidden))
      co_return co_await plan_refusal(draft.record.about.base, /*for_approval=*/true);
    CO_TRY(unguarded);
  }
  if (!approved) co_return plan_denial(std::move(draft), approved.error());

  if (!merges.empty() && context_.catalog.format() < kMergingFormat) {
    merges = {};
    CO_TRY(co_await move_base(draft, reviewed_, to_merge_, {}));
    merged_base_ = reviewed_;
    co_return co_await std::move(draft).finish(context_, committer_, deadline_);
  }
  size_t bytes = 0;
  for (const Merge& merge : merges) bytes += merge.theirs.bytes.size() + merge.image.size();
  Plan staged;
  if (Staging::is_needed(context_, merges.size(), bytes)) {
    const Status stored = co_await stage(std::exchange(merges, {}), staged);
    if (stored.is(Errc::too_large)) co_return plan_denial(std::move(draft), stored.error());
    CO_TRY(stored);
  }
  for (const Merge& merge : merges) draft.unwrite(merge.key, merge.mine);

  const RowKey remains = committed_row(id_);
  const WorkspaceRecord record = draft.record;
  Plan plan = std::move(draft).close();
  plan.changes.push_back({remains, std::nullopt, record_note(remains, {.about = record.about})});
  for (Merge& merge : merges) {
    plan.changes.push_back(
        {{live_layer(merge.key.collection), merge.key.id}, std::move(merge.theirs), std::move(merge.image)});
  }
  plan.landing = Landing{id_, reviewed_};
  plan.premises = std::move(ruled.premises);
  plan.holder = ruled.holder;
  plan.after = std::max(plan.after, staged.after);
  plan.staged = staged.staged;
  plan.insists = staged.insists;
  plan.extent = record.extent;
  if (!record.written.empty()) plan.first_collection = record.written.begin()->first;
  for (const GridBox& area : staged.extent) extend(plan.extent, area);
  CO_TRY(co_await spread_hold(record, plan));
  plan.approver = record.about.approver;
  // An admin may both approve and commit, and the record must still name two people.
  plan.author = plan.approver.empty() || record.about.owner.empty() ? session_.user : record.about.owner;
  co_return plan;
}

Task<Result<Outcome>> Lander::land(std::string retry_key) {
  retry_key_ = std::move(retry_key);
  const WorkspaceRecord record =
      CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, present_for(session_))).record;
  CO_TRY(check_in_charge(record.about, session_));
  allow_time_for(record);
  const Committer::Planner planner = [this](auto refusal) {
    outrun_ = refusal == Vote::Kind::clashed || (refusal == Vote::Kind::mismatched && !to_merge_.empty());
    return plan_landing();
  };
  const auto commit = [&]() -> Task<Result<Timestamp>> {
    Result<Timestamp> at =
        co_await committer_.commit_for(session_, planner, deadline_, /*crowded=*/merges_ > 0);
    // An earlier try may meanwhile have moved the base and released the pin at the old one, and then landed.
    for (const Errc overtaken : {Errc::history_gone, Errc::not_found}) {
      if (at.is(overtaken)) at = co_await committer_.commit_for(session_, planner, deadline_);
    }
    co_return at;
  };
  Result<Timestamp> at = co_await commit();
  while (at && merged_base_) {
    advance(session_, *at);
    co_await release_old_bases(*merged_base_);
    at = co_await commit();
  }
  // A limit may show only when the plan is divided among the shards.
  if (!retry_key_.empty() && !denied_ && (at.is(Errc::too_large) || at.is(Errc::unprocessable))) {
    past_limit_ = at.error();
    at = co_await commit();
  }
  if (denied_) at = at ? *denied_ : harmless(at.error());
  if (!at || refused_) {
    if (held_)
      std::ignore = co_await sweep(context_, *held_, HoldRequest{.space = id_, .merges = true},
                                   context_.env.now() + 1s);
    if (refused_ && (at || at.is(Errc::conflict))) co_return Outcome{.refused = std::move(refused_)};
    // The base is pinned, so another try can succeed, and this must not pass for a refusal.
    if (at.is(Errc::history_gone)) co_return too_slow_to_commit();
    co_return merged_base_ || refused_ ? harmless(at.error()) : at.error();
  }
  advance(session_, *at);
  co_await workspaces_.release_pins(id_);
  co_return Outcome{*at};
}

}  // namespace varde
