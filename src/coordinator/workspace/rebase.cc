// Applying the answers to a listing, and moving a workspace's base to it.
#include <ranges>

#include "base/hash.h"
#include "base/rules.h"
#include "coordinator/rights.h"
#include "coordinator/workspace/given_up_ends.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/merging.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

constexpr size_t kFewFindings = 1024;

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

std::set<std::string> contested_in(const rules::Filler& filler, const Kindred& kindred, const Finding& clash,
                                   const Lookup& mine, const Lookup& theirs) {
  if (const Kin* kin = kindred.headed_by(clash)) return kin->merge.contested();
  const std::vector<std::string> places = merge_of(filler, mine, theirs).contested;
  return {places.begin(), places.end()};
}

// Lays the draft's edit of a feature over the new base, and gives what the workspace then has of it.
Result<std::optional<Bytes>> carry_over(Draft& draft, const rules::Filler& filler, const FeatureKey& key,
                                        const Lookup& mine, const Lookup& theirs,
                                        const Aftermath& aftermath) {
  Edit edit = decode_trusted<Edit>(mine.edit->feature().payload());
  std::optional<Bytes> image = aftermath.merge(filler, key, mine, theirs).feature;
  const auto restored = aftermath.restored.find(key);
  const bool is_restored = restored != aftermath.restored.end();
  Provenance provenance = is_restored ? restored->second.provenance : edit.provenance;
  const bool has_own = is_restored ? restored->second.image.has_value() : mine.image.has_value();
  // What it has added, and a cascade has taken, is remembered only while nobody else has that id.
  bool is_left = has_own || (mine.base ? theirs.base.has_value() : provenance.erased && !theirs.base);
  if (is_restored && image && theirs.base && provenance.effects.empty())
    is_left &= !filler.differ_only_in_generated(theirs.base->feature(), Feature(*image));
  if (!is_left) {
    draft.unwrite(key, mine);
    return bytes_of(theirs.base);
  }
  if (std::optional<Bytes>& erased = provenance.erased)
    erased = filler.merge(bytes_of(mine.base), erased, bytes_of(theirs.base)).feature;
  TRY(check_merged_size(image));
  TRY(check_merged_size(provenance.erased));
  if (image && !theirs.base) draft.revive(key.collection, box_of(key.id.home));
  draft.write(key, mine, theirs.base, image, theirs.base ? edit.fields : FieldSet{.all = true}, false, {}, {},
              std::move(provenance));
  return image;
}

}  // namespace

// A rebase has nothing to do for a feature that the workspace has not edited, and whose history its pin
// keeps. Others may have changed far more of those than there is time to look up.
Task<Result<Findings>> Lander::needing_work(const Draft& draft, Findings findings) {
  if (findings.size() <= kFewFindings) co_return std::move(findings);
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

Task<Status> Lander::note_given_up_ends(Draft& draft, const std::map<FeatureKey, Bytes>& images) {
  std::set<FeatureKey> places;
  Meter meter(context_.env);
  for (const auto& [key, image] : images) {
    for (const rules::End end : co_await Junctions::ends_of(context_.env, Feature(image))) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      places.insert(Junctions::note_of(key.collection, end));
    }
  }
  Reader reader(context_, leeway());
  co_return co_await note_places(reader, draft, places);
}

Task<Status> Lander::move_base(Draft& draft, Timestamp up_to, const Findings& findings,
                               const Kindred& kindred, const std::set<FeatureKey>& given_up,
                               Aftermath aftermath) {
  // Without a list of its collections, a deletion counts only while the base is before it.
  if (!draft.record.written_is_whole && draft.record.content() > 0)
    CO_TRY(harmless(co_await context_.catalog.refresh(deadline_)));
  draft.note_losses(context_.catalog);
  const uint64_t content = draft.record.content();
  // Every edit that rests on an older version is among the findings.
  bool idle = !std::exchange(draft.record.older_edits, false);
  std::map<FeatureKey, Bytes> dropped;
  const auto drop = [&](const FeatureKey& key, const Lookup& own) {
    if (own.image && is_in_a_network(context_, key.collection)) dropped[key] = own.image->bytes;
  };
  const auto carry = [&](const Finding& finding, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    const FeatureKey key = key_of(finding);
    if (kindred.members().contains(key)) return true;
    if (theirs.base) draft.keep_history_of(key.id, theirs.base);
    if (!mine.edit) return true;
    if (theirs.unknown) return listing_too_old();
    std::optional<Bytes> result = bytes_of(theirs.base);
    if (given_up.contains(key)) {
      drop(key, mine);
      draft.unwrite(key, mine);
    } else {
      result = TRY(carry_over(draft, *filler_of(key.collection), key, mine, theirs, aftermath));
    }
    aftermath.restored.erase(key);
    // An approval outlives the rebase only if the feature is among the changes neither before nor after it.
    idle &= bytes_of(mine.base) == bytes_of(mine.image) && result == bytes_of(theirs.base);
    return true;
  };
  const Findings needed = CO_TRY(co_await needing_work(draft, findings));
  CO_TRY(co_await compare(draft, up_to, needed, carry));
  Findings unlisted;
  for (const FeatureKey& key : std::views::keys(aftermath.restored))
    unlisted.push_back({key.collection, key.id});
  CO_TRY(co_await compare(draft, up_to, unlisted, carry));
  idle &= kindred.by_head().empty() && aftermath.returned.empty();
  Meter meter(context_.env);
  for (const auto& [head, kin] : kindred.by_head()) {
    co_await meter.pace();
    for (const Kin::Rows& one : kin.rows) draft.date_back(since_of(one.own));
    CO_TRY(carry_over(draft, kin, given_up.contains(head)));
    for (size_t i = 0; i < kin.rows.size() && given_up.contains(head); ++i)
      drop(kin.key_of(i), kin.rows[i].own);
  }
  for (auto& [key, one] : aftermath.returned) {
    if (meter.spent()) co_await meter.refill();
    CO_TRY(co_await write_returned(key, std::move(one), context_, draft, session_));
  }
  if (!dropped.empty() && enforced("given-up-ends")) CO_TRY(co_await note_given_up_ends(draft, dropped));
  draft.record.about.base = up_to;
  draft.record.stale_pieces.clear();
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
  Kindred kindred = CO_TRY(co_await kindred_of(then, up_to, clashes));
  const auto note = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    if (auto places = contested_in(*filler_of(clash.collection), kindred, clash, own, live); !places.empty())
      shown[key_of(clash)] = std::move(places);
    return true;
  };
  CO_TRY(co_await compare(then, up_to, clashes, note));
  bool more = false;
  kindred = CO_TRY(co_await kindred_of(now, up_to, clashes));
  const auto check = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    const auto places = shown.find(key_of(clash));
    if (places == shown.end()) return true;
    more = !std::ranges::includes(places->second,
                                  contested_in(*filler_of(clash.collection), kindred, clash, own, live));
    return !more;
  };
  CO_TRY(co_await compare(now, up_to, clashes, check));
  co_return more;
}

Task<Status> Lander::refuse_with_new_listing(std::optional<Conflicts>& refused) {
  refused = CO_TRY(co_await conflicts(kConflictsInRefusal, ""));
  co_return Error{Errc::conflict};
}

// A clash may be a colleague's, in what this session cannot see or could not have written.
Task<Status> Lander::check_may_answer(const Draft& draft, Timestamp up_to, Findings answered) {
  const CatalogView& view = context_.catalog.view();
  std::erase_if(answered, [&](const Finding& clash) {
    const Collection* collection = view.collection_with(clash.collection);
    return collection != nullptr && has_role(session_, Account::Role::editor, collection->name);
  });
  if (!std::ranges::all_of(answered,
                           [&](const Finding& clash) { return session_.may_read(view, clash.collection); }))
    co_return fail(Errc::forbidden,
                   "something clashes in a collection that {} may not read, so another editor must rebase",
                   session_.user);
  answered = CO_TRY(co_await needing_work(draft, std::move(answered)));
  constexpr size_t kAtOnce = 64;
  for (size_t first = 0; first < answered.size(); first += kAtOnce) {
    std::vector<std::pair<CollectionId, Own>> edits;
    const auto note = [&](const Finding& clash, const Own& own, const Lookup& /*live*/) -> Result<bool> {
      if (own.edit) edits.emplace_back(clash.collection, own);
      return true;
    };
    CO_TRY(co_await compare(
        draft, up_to, std::span(answered).subspan(first, std::min(kAtOnce, answered.size() - first)), note));
    for (const auto& [collection, own] : edits) {
      const auto before = own.base ? std::optional(own.base->feature()) : std::nullopt;
      const auto after = own.image ? std::optional(own.image->feature()) : std::nullopt;
      CO_TRY(co_await check_write(context_.env, context_.catalog, session_, collection, before, after));
    }
  }
  co_return Done{};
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
  Findings findings = CO_TRY(co_await review(draft, base, up_to));
  const Kindred kindred = CO_TRY(co_await kindred_of(draft, up_to, findings));
  kindred.fold(findings);
  Findings listed = findings;
  std::optional<Draft> then;  // If it has changed since.
  if (draft.revision() > up_to && enforced("rebase-only-seen") &&
      (has_answers(rebase) || std::ranges::any_of(findings, &Finding::clash))) {
    then = CO_TRY(co_await Draft::read_open({context_, deadline_}, session_, id_, ReadTime::exactly(up_to)));
    if (then->record.about.base != base) co_return co_await refuse_with_new_listing(refused);
    if (then->record.rows != draft.record.rows) {
      listed = CO_TRY(co_await review(*then, base, up_to));
      CO_TRY(co_await kindred_of(*then, up_to, listed)).fold(listed);
    }
  }
  const auto was_listed = [&](const FeatureKey& key) {
    return std::ranges::binary_search(listed, Finding{key.collection, key.id, true});
  };

  // An answer that names no clash is a slip, and `others` may then do the opposite of what it meant.
  bool unseen = !std::ranges::all_of(std::views::keys(answers), was_listed);
  Findings answered, unanswered, conditional, rewritten;
  std::set<FeatureKey> given_up;
  for (const Finding& finding : findings) {
    if (!was_listed(key_of(finding))) {
      unseen |= finding.clash;
      continue;
    }
    const std::optional<Rebase::Keep> keep = answer_to(finding);
    if (!keep && finding.clash) unanswered.push_back(finding);
    if (keep && session_.rights) answered.push_back(finding);
    if (keep == theirs) given_up.insert(key_of(finding));
    if (keep == merge || (keep && then)) conditional.push_back(finding);
  }
  Aftermath aftermath;
  if (!unseen) aftermath = CO_TRY(co_await aftermath_of(draft, up_to, findings, kindred, given_up));
  const auto check = [&](const Finding& clash, const Own& own, const Lookup& live) -> Result<bool> {
    const Kin* kin = kindred.headed_by(clash);
    const bool is_new =
        kin != nullptr ? kin->was_written_after(up_to) : own.edit && own.edit->version > up_to;
    if (answer_to(clash) == theirs || rebase.exact) unseen |= is_new;
    if (answer_to(clash) == mine && is_new) rewritten.push_back(clash);
    if (answer_to(clash) != merge) return !unseen;
    const std::shared_ptr<const rules::Filler> filler = filler_of(clash.collection);
    if (!contested_in(*filler, kindred, clash, own, live).empty() ||
        (kin == nullptr && aftermath.restored.contains(key_of(clash)) &&
         !aftermath.merge(*filler, key_of(clash), own, live).contested.empty()))
      unanswered.push_back(clash);
    return !unseen;
  };
  if (!unseen) {
    conditional = CO_TRY(co_await needing_work(draft, std::move(conditional)));
    CO_TRY(co_await compare(draft, up_to, conditional, check));
  }
  if (!unseen && !rewritten.empty()) unseen = CO_TRY(co_await contests_more(*then, draft, up_to, rewritten));
  if (unseen) co_return co_await refuse_with_new_listing(refused);
  if (!answered.empty()) CO_TRY(co_await check_may_answer(draft, up_to, std::move(answered)));
  if (unanswered.empty()) {
    for (const auto& [head, kin] : kindred.by_head()) {
      if (session_.rights) CO_TRY(co_await check_may_answer(kin, given_up.contains(head)));
    }
    co_return co_await move_base(draft, up_to, findings, kindred, given_up, std::move(aftermath));
  }

  std::ranges::sort(unanswered);
  const Outlooks outlooks = CO_TRY(co_await outlooks_of(draft, up_to, findings));
  refused = CO_TRY(co_await describe(draft, up_to, unanswered, kConflictsInRefusal, outlooks));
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
    count_attempt();
    WorkspaceRecord& record = draft.record;
    outcome = {std::max(record.about.base, listing.up_to)};
    if (outcome.at == record.about.base) {
      // Unless this is a repeat, another rebase has answered those clashes, perhaps otherwise.
      if (!has_answers(rebase) || record.last_rebase == digest) co_return Done{};
      co_return co_await refuse_with_new_listing(outcome.refused);
    }
    CO_TRY(co_await answer(draft, listing.up_to, rebase, outcome.refused));
    record.last_rebase = digest;
    std::erase_if(record.lost, [](const auto& collection) { return collection.second; });
    co_return Done{};
  };
  const Result<Timestamp> done = co_await workspaces_.amend(session_, id_, deadline_, edit);
  if (!done && !outcome.refused) co_return done.error();
  if (done) co_await release_old_bases(outcome.at);
  co_return outcome;
}

}  // namespace varde
