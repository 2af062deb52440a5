// What rules add to a request's writes: values, and the consequences of deletions.
#include <ranges>

#include "base/env/sort.h"
#include "coordinator/commit/writes.h"
#include "map/feature/json.h"

namespace varde {

// The searches and both runs have one time, so that they agree. The votes check all of it.
Task<Status> Rewriter::run_under_rules(View view, Take take, bool follows_cuts,
                                       std::optional<FindHeirs> find_heirs) {
  CO_TRY(co_await claim_uuids());
  const bool has_consequences = may_have_consequences();
  if (uuids_.empty() && !has_consequences) co_return co_await run(view, steps_, take);
  Reader reader(context_, deadline_);
  if (view.time.mode == ReadTime::Mode::peek) {
    view.time = ReadTime::exactly(context_.clock.now());
  } else if (view.time.mode != ReadTime::Mode::exact) {
    view.time = ReadTime::exactly(CO_TRY(co_await reader.fresh_time({kEverywhere})));
  }
  const auto is_deleted = [&](const FeatureKey& key) {
    const auto own = std::ranges::equal_range(steps_, key, {}, &Step::key);
    Write scratch;
    return !own.empty() && transaction_.at(own.back().write, scratch).op == Write::Op::erase;
  };
  CO_TRY(co_await uuids_.find_holders(reader, view, is_deleted));
  if (has_consequences) {
    CO_TRY(co_await add_consequences(view, find_heirs));
    const uint64_t revision = inspection_.revision();
    restart(follows_cuts);
    if (inspection_.revision() != revision) co_return co_await run(view, take, follows_cuts, find_heirs);
  }
  co_return co_await run(view, steps_, take);
}

bool Rewriter::may_have_consequences() const {
  return std::ranges::any_of(deleted_in_, [&](CollectionId collection) {
    const std::shared_ptr<const Ruling> ruling = context_.rule_book.of(context_.catalog.view(), collection);
    return ruling && std::ranges::any_of(ruling->referrals, [&](const Referral& one) {
             return one.to == collection && one.stands &&
                    (one.on_delete != Reference::OnDelete::refuse || cuts_.is_watching());
           });
  });
}

Task<Status> Rewriter::claim_uuids() {
  std::map<CollectionId, SharedFiller> fillers;
  for (const CollectionId collection : collections()) {
    SharedFiller filler = context_.rule_book.filler(context_.catalog.view(), collection);
    if (std::ranges::count(filler->fillings(), Filling::Kind::uuid, &Filling::kind) > 0)
      fillers[collection] = std::move(filler);
  }
  if (fillers.empty()) co_return Done{};
  std::vector<const Step*> in_order(transaction_.size());
  for (const Step& step : steps_) in_order[step.write] = &step;
  Write scratch;
  for (const Step* step : in_order) {
    if (meter_.spent()) CO_TRY(co_await pace());
    charge(100ns);
    const auto filler = fillers.find(step->key.collection);
    if (filler == fillers.end()) continue;
    const Write& write = transaction_.at(step->write, scratch);
    if (write.op == Write::Op::insert || write.op == Write::Op::upsert)
      uuids_.claim(step->key, Feature(write.feature), *filler->second);
  }
  co_return co_await session_.hold(Session::Need::kept, uuids_.bytes(), deadline_);
}

// A first run, whose results are only noted, shows what the writes themselves leave.
Task<Status> Rewriter::add_consequences(View view, std::optional<FindHeirs> find_heirs) {
  auto consequences = std::make_unique<Consequences>(context_, session_);
  const auto note = [&](std::vector<Rewrite> rewrites) -> Task<Status> {
    for (const Rewrite& one : rewrites) consequences->note(one.key, one.was, one.image, one.write);
    co_return Done{};
  };
  CO_TRY(co_await run(view, steps_, note));
  Consequences::Heirs heirs;
  if (cuts_.is_watching())
    heirs = CO_TRY(co_await (find_heirs ? (*find_heirs)() : cuts_.legacies(context_.env)));
  CO_TRY(co_await consequences->work_out(view, cuts_, heirs, deadline_));
  consequences_ = std::move(consequences);
  if (consequences_->all().empty()) co_return Done{};
  for (const FeatureKey& key : std::views::keys(consequences_->all())) {
    if (meter_.spent()) co_await meter_.refill();
    charge(30ns);
    steps_.push_back({key, kConsequence});
  }
  co_await sort_in_slices(meter_, steps_);
  co_return Done{};
}

void Rewriter::follow_deletion(Rewrite& state) {
  if (!state.image) return;
  const Consequence& consequence = consequences_->all().at(state.key);
  charge(1us + per_kilobyte(2us, state.image->size()));
  Result<Bytes> image = consequence.with_values(Feature(*state.image));
  state.write = consequence.write;
  if (!image) {
    failure_ = {consequence.write, image.error()};
    return;
  }
  const std::optional<Row>& base = state.was.base;
  for (Provenance::Effect effect : consequence.effects) {
    const Feature before(*state.image);
    if (!base || !same_field(base->feature(), before, effect.field))
      effect.was = json::find(before.properties(), json::quote(effect.field));
    state.provenance.effects.push_back(std::move(effect));
  }
  state.image = *std::move(image);
  if (consequence.erases) {
    if (!base || base->bytes != state.image) state.provenance.erased = state.image;
    state.image.reset();
    state.fields = {.all = true};
  }
  note_if_unseen(state, consequence);
  if (state.fields.all) return;
  for (const std::string& field : std::views::keys(consequence.values)) state.fields.properties.insert(field);
}

Timestamp Rewriter::seen_for(const FeatureKey& key) const {
  const auto shown = transaction_.answers.seen.find({key.collection, key.id});
  return std::max(session_.seen, shown == transaction_.answers.seen.end() ? kNever : shown->second);
}

// In a workspace, Authorship guards what its editors have written. A reference that passes to an heir is
// kept.
void Rewriter::note_if_unseen(const Rewrite& state, const Consequence& consequence) {
  const std::optional<Row>& theirs = state.was.base;
  if (!oversights_ || !theirs || (state.conditional && !transaction_.answers.is_sync)) return;
  Write scratch;
  const Write& deletion = transaction_.at(consequence.write, scratch);
  const FeatureKey own{deletion.collection, deletion.id.value()};
  std::vector<std::string> cleared;
  for (const auto& [field, value] : consequence.values) {
    if (value == "null") cleared.push_back(field);
  }
  const Timestamp seen = seen_for(own);
  if (theirs->version > seen && (consequence.erases || !cleared.empty()))
    oversights_->note_deletion({Oversight::Kind::deletion, own, {}, state.key, *theirs, state.image},
                               std::move(cleared), seen);
}

void Rewriter::note_references(Rewrite& state, const std::shared_ptr<const Ruling>& ruling) {
  const auto before = state.was.visible() ? std::optional(state.was.visible()->feature()) : std::nullopt;
  const std::optional<Feature> after(state.image);
  const bool is_by_rule = consequences_ && consequences_->all().contains(state.key);
  if (oversights_) {
    const auto seen = [&](const std::string& /*field*/) { return seen_for(state.key); };
    const auto is_confirmed = [&](const std::string& /*field*/) {
      return state.conditional && !transaction_.answers.is_sync;
    };
    oversights_->note({state.key, before, after, seen, is_confirmed, is_by_rule}, ruling);
  }
  if (!view_.overlay || context_.catalog.format() < kOversightsFormat) return;
  // The landing looks again, at what has changed since this base.
  FieldSet named;
  Write scratch;
  for (const Step& step : std::ranges::equal_range(steps_, state.key, {}, &Step::key)) {
    if (step.write != kConsequence) named.add(transaction_.at(step.write, scratch).patch.fields());
  }
  for (const Referral& referral : ruling->referrals) {
    if (referral.to == state.key.collection && before && moves_ground(before, after))
      state.provenance.decided_on.try_emplace(Oversights::kShape, view_.overlay->base);
    if (referral.from == state.key.collection && after &&
        (!before || named.properties.contains(referral.field) ||
         !same_field(*before, *after, referral.field)))
      state.provenance.decided_on[referral.field] = view_.overlay->base;
  }
}

Task<Result<std::vector<Oversight>>> Rewriter::oversights(std::vector<Premise>& premises) {
  if (!oversights_ || oversights_->empty()) co_return std::vector<Oversight>();
  CO_TRY(co_await session_.hold(Session::Need::kept, oversights_->bytes(), deadline_));
  TiesByFeature ties;
  if (cuts_.is_watching() && !oversights_->reshaped().empty())
    ties = CO_TRY(co_await cuts_.ties(context_.env));
  View view = view_;
  if (!view.overlay) view.time = ReadTime::exactly(context_.clock.now());
  Reader reader(context_, deadline_);
  std::vector<Query> reads;
  std::vector<Oversight> found = CO_TRY(co_await oversights_->find(reader, view, ties, reads));
  for (Query& read : reads) premises.push_back({std::move(read), view.time.at});
  co_return found;
}

// What the server has filled in is no value that two features have in common.
void Rewriter::note_cut(const Rewrite& state) {
  if (!state.filler) return cuts_.note(state.key, state.was, state.image, state.deliberate);
  Lookup was = state.was;
  std::optional<Bytes> image = state.image;
  for (std::optional<Row>* row : {&was.base, &was.image}) {
    if (*row) (*row)->bytes = state.filler->without_filled((*row)->feature());
  }
  if (image) image = state.filler->without_filled(Feature(*image));
  charge(1us + per_kilobyte(5us, image ? image->size() : 0));
  cuts_.note(state.key, was, image, state.deliberate);
}

// Defaults belong to the write that adds it, so what a later one has cleared stays clear. An upsert leaves
// those that it would have added.
Task<Status> Rewriter::add_defaults(Rewrite& state) {
  const rules::Filler& filler = *state.filler;
  if (std::ranges::count(filler.fillings(), Filling::Kind::by_default, &Filling::kind) == 0) co_return Done{};
  const std::optional<Row>& before = state.was.visible();
  FieldSet updated;
  bool is_upserted = false;
  Write scratch;
  for (const Step& step :
       std::ranges::equal_range(steps_, state.key, {}, &Step::key) | std::views::drop(before ? 0 : 1)) {
    if (step.write == kConsequence) continue;
    if (meter_.spent()) CO_TRY(co_await pace());
    const Write& write = transaction_.at(step.write, scratch);
    charge(200ns + per_kilobyte(3us, write.patch.properties.size()));
    if (write.op == Write::Op::update) {
      updated.add(write.patch.fields());
    } else {
      updated = {};
      is_upserted = write.op == Write::Op::upsert;
    }
  }
  if (before && !is_upserted) co_return Done{};
  const Feature sent(*state.image);
  const auto empty = transaction_.empty.fields.find(state.key.collection);
  Bytes filled = before ? filler.with_defaults_of(before->feature(), sent)
                 : empty == transaction_.empty.fields.end()
                     ? filler.with_defaults(sent)
                     : filler.with_defaults(Feature(filler.with_nulls(sent, empty->second)));
  if (!before && transaction_.workspace != kLiveMap && !updated.all) {
    std::ranges::set_difference(changed_fields(sent, Feature(filled)).properties, updated.properties,
                                std::inserter(state.provenance.defaults, state.provenance.defaults.end()));
  }
  state.image = updated.empty() ? std::move(filled) : lay_over(Feature(filled), sent, updated);
  co_return Done{};
}

Task<Status> Rewriter::complete(Rewrite& state) {
  const rules::Filler& filler = *state.filler;
  rules::Filler::Occasion occasion = occasion_of(context_, session_, seed_ + state.key.collection);
  if (state.was.edit) occasion.is_overdue = !is_filled(state.was.edit->feature(), filler);
  CO_TRY(co_await add_defaults(state));
  if (!state.was.visible()) {
    occasion.taken = uuids_.taken_in(state.key, Feature(*state.image));
    for (const Filling& one : filler.fillings()) {
      if (one.kind == Filling::Kind::uuid &&
          (occasion.taken.contains(one.field) || rules::uuid_in(Feature(*state.image), one.field).empty()))
        state.new_uuids.insert(one.field);
    }
  }
  if (filler.generated().empty() && state.image->size() <= kMaxFeatureBytes) co_return Done{};
  if (transaction_.uuids.are_own) {
    const std::optional<Row>& before = state.was.visible();
    const Status kept = filler.check_keeps_uuids(before ? std::optional(before->feature()) : std::nullopt,
                                                 Feature(*state.image), occasion);
    if (!kept) co_return fail(kept.error().code, "write {}: {}", state.write, kept.error().detail);
  }
  state.image = CO_TRY(co_await fill_without_stalling(context_.env, state.filler, state.was,
                                                      *std::move(state.image), std::move(occasion)));
  if (state.fields.all || !state.was.base) co_return Done{};
  // A workspace's edit has just those that it decides, or has had to add.
  for (const std::string& name : filler.generated().properties) {
    state.fields.properties.erase(name);
    if (!same_field(state.was.base->feature(), Feature(*state.image), name))
      state.fields.properties.insert(name);
  }
  for (std::string& name : filler.decided_by(state.fields)) state.fields.properties.insert(std::move(name));
  co_return Done{};
}

}  // namespace varde
