#include "coordinator/workspace/kindred.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/pieces/descent.h"
#include "coordinator/rights.h"
#include "coordinator/rules/completion.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/merging.h"

namespace varde {
namespace {

Edit edit_in(const Lookup& own) { return decode_trusted<Edit>(own.edit->feature().payload()); }

Ties ties_in(const std::optional<Row>& row) {
  return row ? decode_trusted<Ties>(row->feature().payload()) : Ties{};
}

bool is_same(const std::optional<Bytes>& a, const std::optional<Bytes>& b) {
  return a && b ? is_unchanged(Feature(*a), Feature(*b)) : !a && !b;
}

Relative relative_of(FeatureId id, const Descent& descent, const Lookup& own, const Lookup& live,
                     Timestamp base) {
  Relative one{id, bytes_of(own.base), bytes_of(own.visible()), bytes_of(live.base)};
  const Ties ties = ties_in(descent.own_ties);
  for (const FeatureId source : std::views::keys(ties.sources)) one.my_sources[source] = ties.is_sure(source);
  one.their_sources = descent.sources;
  one.is_in_doubt = descent.is_in_doubt;
  one.is_unseen = descent.is_forgotten;
  if (own.image && !own.base) one.defaults = provenance_of(own).defaults;
  // A revert's edits were made before the base, which has this one as it has been since.
  const bool is_too_new = descent.first != kNever && descent.first <= base;
  // They have drawn it since the base, as a piece of nothing. So its ground is not that of any other member.
  const bool is_newcomer =
      !own.base && descent.first != kNever && !descent.is_new && enforced("newcomers-are-relatives");
  if (own.edit || !(is_too_new || is_newcomer || own.unknown)) return one;
  one.base = one.mine = std::nullopt;
  if (!descent.is_new) one.become_unseen();
  return one;
}

// A feature that the base does not have as they found it is part of the clash as it was before they tied it,
// if that is still known. Or else "mine" could not give it back its shape.
Task<Status> recall(Reader& reader, CollectionId collection, Relative& one, Timestamp tied_at) {
  const std::array keys{FeatureKey{collection, one.id}};
  const Result<Reader::Lookups> then = co_await reader.look_up(keys, {ReadTime::exactly(tied_at - 1ns)});
  if (then.is(Errc::history_gone)) co_return Done{};
  if (!then) co_return then.error();
  one.base = one.mine = bytes_of(then->found.front().base);
  one.is_unseen = false;
  co_return Done{};
}

// A piece of my piece has copied that one's defaults, which nobody has written either.
void pass_on_defaults(Family& family, std::span<const Kin::Rows> rows) {
  if (std::ranges::all_of(family, [](const Relative& one) { return one.defaults.empty(); })) return;
  std::multimap<Timestamp, std::pair<size_t, Relations>> births;
  for (size_t i = 0; i < family.size(); ++i) {
    if (family[i].base || !family[i].mine) continue;
    for (Ties::Step& step : ties_in(rows[i].ties).steps) {
      if (step.is_new) births.emplace(step.at, std::pair(i, std::move(step.sources)));
    }
  }
  for (const auto& [place, sources] : std::views::values(births)) {
    Relative& piece = family[place];
    for (const FeatureId id : std::views::keys(sources)) {
      const auto source = std::ranges::lower_bound(family, id, {}, &Relative::id);
      if (source == family.end() || source->id != id || !source->mine) continue;
      for (const std::string& name : source->defaults) {
        charge(1us);
        if (same_field(Feature(*source->mine), Feature(*piece.mine), name)) piece.defaults.insert(name);
      }
    }
  }
}

// Any member leads to the same family, unless some rest on what is older than the base.
std::optional<size_t> head_of(const Kin& kin) {
  std::optional<size_t> head;
  for (size_t i = 0; i < kin.rows.size(); ++i) {
    const Relative& one = (*kin.family)[i];
    if (!kin.rows[i].own.edit) continue;
    if (one.is_stale || edit_in(kin.rows[i].own).older) return i;
    if (!head && !is_same(one.base, one.theirs)) head = i;
  }
  return head;
}

// After a rebase they lead from the features of the new base.
void retie(Draft& draft, const Kin& kin, bool give_up) {
  const Family& family = *kin.family;
  std::vector<Ties> all(family.size());
  for (size_t i = 0; i < family.size(); ++i) {
    Ties old = ties_in(kin.rows[i].ties);
    all[i].steps = std::move(old.steps);
    all[i].forgotten = old.forgotten;
  }
  for (size_t i = 0; i < family.size() && !give_up && kin.merge.keeps_my_shapes; ++i) {
    const Ties old = ties_in(kin.rows[i].ties);
    std::tie(all[i].is_stated, all[i].former, all[i].is_new) =
        std::tuple(old.is_stated, old.former, !family[i].theirs);
    for (const auto& [id, is_sure] : kin.merge.sources[i]) {
      const size_t source = std::ranges::lower_bound(family, id, {}, &Relative::id) - family.begin();
      if (is_same(family[source].theirs, kin.merge.members[source].feature)) continue;
      all[i].relate(&Ties::sources, id, kin.rows[source].client_id, is_sure);
      all[source].relate(&Ties::heirs, family[i].id, kin.rows[i].client_id, is_sure);
    }
  }
  for (size_t i = 0; i < family.size(); ++i) {
    all[i].fit_to(kin.format);
    draft.tie(kin.key_of(i), kin.rows[i].ties, all[i]);
  }
}

}  // namespace

bool Kin::was_written_after(Timestamp at) const {
  return std::ranges::any_of(rows, [&](const Rows& one) {
    return (one.own.edit && one.own.edit->version > at) || (one.ties && one.ties->version > at);
  });
}

Conflict Kin::conflict() const {
  const auto piece_of = [&](size_t i) {
    const Relative& one = (*family)[i];
    const auto& [merged, contested] = merge.members[i];
    const auto seen = [&](const std::optional<Bytes>& side) { return one.is_unseen ? std::nullopt : side; };
    Conflict::Piece piece{one.id, rows[i].client_id, seen(one.base), seen(one.mine), one.theirs,
                          merged, contested};
    if (!rows[i].own.edit) return piece;
    for (Edit::Writer& writer : edit_in(rows[i].own).writers)
      piece.authors.push_back(std::move(writer.account));
    return piece;
  };
  const Conflict::Piece own = piece_of(head);
  using enum Conflict::Change;
  Conflict conflict{
      collection, own.id,   own.client_id, !own.theirs ? deleted : own.base ? updated : inserted,
      own.base,   own.mine, own.theirs};
  conflict.pieces.push_back({.merged = own.merged});
  std::ranges::copy(merge.contested(), std::back_inserter(conflict.pieces.back().contested));
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i != head) conflict.pieces.push_back(piece_of(i));
  }
  return conflict;
}

void Kindred::add(Kin kin) {
  for (size_t i = 0; i < kin.rows.size(); ++i) members_.insert(kin.key_of(i));
  const FeatureKey head = kin.key_of(kin.head);
  by_head_.emplace(head, std::move(kin));
}

const Kin* Kindred::headed_by(const Finding& finding) const {
  const auto found = by_head_.find(key_of(finding));
  return found == by_head_.end() ? nullptr : &found->second;
}

void Kindred::fold(Findings& findings) const {
  if (by_head_.empty()) return;
  std::erase_if(findings, [&](const Finding& finding) { return members_.contains(key_of(finding)); });
  const auto others = std::ssize(findings);
  for (const FeatureKey& head : std::views::keys(by_head_))
    findings.push_back({head.collection, head.id, true});
  std::ranges::inplace_merge(findings, findings.begin() + others);
}

Status carry_over(Draft& draft, const Kin& kin, bool give_up) {
  if (!give_up && kin.merge.keeps_my_shapes && !kin.merge.contested().empty() &&
      std::ranges::any_of(*kin.family, &Relative::is_unseen))
    return Error{
        Errc::unprocessable,
        R"("mine" would double or lose ground: they have since joined a feature whose earlier shape is )"
        R"(no longer kept. Answer "theirs", and redraw it)"};
  // Whoever made the edit has made what it does to the others' pieces.
  const std::vector<Edit::Writer> writers = edit_in(kin.rows[kin.head].own).writers;
  for (size_t i = 0; i < kin.rows.size(); ++i) {
    const FeatureKey key = kin.key_of(i);
    const auto& [own, live, ties, client_id] = kin.rows[i];
    const std::optional<Bytes>& image = kin.merge.members[i].feature;
    charge(2us + per_kilobyte(2us, image ? image->size() : 0));
    if (live.base) draft.keep_history_of(key.id, live.base);
    if (give_up || (is_same(image, bytes_of(live.base)) && !(own.edit && image))) {
      draft.unwrite(key, own);
      continue;
    }
    TRY(check_merged_size(image));
    FieldSet fields{.all = true};
    if (image && live.base) {
      fields = changed_fields(live.base->feature(), Feature(*image));
      if (own.edit) fields.add(edit_in(own).fields);
    }
    GeneratedFields generated = generated_in(kin.filler.get(), fields);
    if (!fields.all) fields.properties.insert(generated.merged.begin(), generated.merged.end());
    generated.rules = edit_in(own.edit ? own : kin.rows[kin.head].own).generated.rules;
    if (image && !live.base && own.base) draft.revive(key.collection, box_of(key.id.home));
    draft.write(key, own, live.base, image, fields, false, own.edit ? edit_in(own).writers : writers,
                std::move(generated));
  }
  retie(draft, kin, give_up);
  return Done{};
}

Task<Result<Kindred>> Lander::kindred_of(const Draft& draft, Timestamp up_to,
                                         std::span<const Finding> findings) {
  Kindred kindred;
  const WorkspaceRecord& record = draft.record;
  if (findings.empty() || record.content() == 0 || context_.catalog.format() < kPiecesFormat ||
      !enforced("families-in-workspaces"))
    co_return kindred;
  Tracing tracing{
      .until = up_to, .base = record.about.base, .overlay = {id_, draft.at(), record.has_ties, true}};
  if (record.older_edits) tracing.overlay.undone = record.undone;
  Meter meter(context_.env);
  const Findings seeds = CO_TRY(co_await needing_work(draft, {findings.begin(), findings.end()}));
  for (const Finding& finding : seeds) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    tracing.seeds.emplace_hint(tracing.seeds.end(), key_of(finding), Sight{record.about.base});
  }
  Reader reader(context_, leeway());
  const Descents descents = CO_TRY(co_await trace_descents(reader, std::move(tracing)));

  Findings tied;
  for (const FeatureKey& key : std::views::keys(descents)) tied.push_back({key.collection, key.id});
  std::map<CollectionId, std::vector<Relative>> relatives;
  std::map<FeatureKey, Kin::Rows> rows;
  const auto add = [&](const Finding& member, const Own& own, const Lookup& live) -> Result<bool> {
    if (live.unknown) return listing_too_old();
    const Descent& descent = descents.at(key_of(member));
    Relative& one = relatives[member.collection].emplace_back(
        relative_of(member.id, descent, own, live, record.about.base));
    one.is_stale = record.stale_pieces.contains(key_of(member));
    Kin::Rows& kept = rows[key_of(member)] = {own, live, descent.own_ties, descent.client_id};
    for (const std::optional<Bytes>* side : {&one.mine, &one.base, &one.theirs}) {
      if (*side && !Feature(**side).client_id().empty()) kept.client_id = Feature(**side).client_id();
    }
    return true;
  };
  CO_TRY(co_await compare(draft, up_to, tied, add));
  for (auto& [collection, all] : relatives) {
    for (Relative& one : all) {
      if (!one.is_unseen || descents.at({collection, one.id}).is_forgotten) continue;
      const Timestamp first = descents.at({collection, one.id}).first;
      if (first != kNever) CO_TRY(co_await recall(reader, collection, one, first));
    }
    for (Family& family : co_await families_without_stalling(context_.env, std::move(all))) {
      co_await meter.pace();
      Kin kin{collection};
      for (const Relative& one : family) kin.rows.push_back(std::move(rows.at({collection, one.id})));
      pass_on_defaults(family, kin.rows);
      kin.family = std::make_shared<const Family>(std::move(family));
      charge(Duration(1us) * kin.rows.size());
      const std::optional<size_t> head = head_of(kin);
      if (!head) continue;
      kin.head = *head;
      kin.format = context_.catalog.format();
      kin.filler = filler_of(kin.collection);
      kin.merge = co_await merge_without_stalling(context_.env, context_.catalog.view(), kin.collection,
                                                  kin.family, kin.filler);
      kindred.add(std::move(kin));
    }
  }
  co_return kindred;
}

// The answer may reach pieces that lie outside the session's area.
Task<Status> Lander::check_may_answer(const Kin& kin, bool give_up) {
  const auto check = [&](const std::optional<Bytes>& before,
                         const std::optional<Bytes>& after) -> Task<Status> {
    if (before == after) co_return Done{};
    co_return co_await check_write(context_.env, context_.catalog, session_, kin.collection,
                                   std::optional<Feature>(before), std::optional<Feature>(after));
  };
  for (size_t i = 0; i < kin.rows.size(); ++i) {
    const Relative& one = (*kin.family)[i];
    CO_TRY(co_await check(one.base, one.mine));
    if (!give_up) CO_TRY(co_await check(one.theirs, kin.merge.members[i].feature));
  }
  co_return Done{};
}

}  // namespace varde
