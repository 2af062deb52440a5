#include "coordinator/rules/inspection.h"

#include "base/rules.h"
#include "coordinator/commit/stranded.h"
#include "coordinator/rules/completion.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/review.h"
#include "map/feature/geometry_traits.h"
#include "shard/protocol/edits.h"

namespace varde {
namespace {

// With more geometries than this, reading what has changed is quicker than reading again.
constexpr size_t kFewGeometries = 64;
constexpr size_t kMostKeptBytes = 1 << 30;
constexpr int kAttemptsWithoutHold = 2;
constexpr Duration kLease = 1s;

std::optional<Feature> feature_in(const std::optional<Row>& row) {
  return row ? std::optional(row->feature()) : std::nullopt;
}

bool moves(const Inspection::Item& item) {
  return !item.before || !item.after || packed_geometry_of(*item.before) != packed_geometry_of(*item.after);
}

std::string without_names(const Violations& violations) {
  using enum Violation::Rule;
  const Violation& first = violations.front();
  if (first.rule == joints) return "ends that met must still meet";
  if (!first.other || first.rule == unique) return refusal_of(violations).detail;
  return first.rule == reference ? "a reference must name a feature" : "features may not overlap or cross";
}

}  // namespace

void Inspection::restart() {
  revision_ = context_.catalog.view().definitions.revision;
  edition_ = context_.rule_book.edition(context_.catalog.view());
  violations_.clear();
  neighbourhood_.reset();
  keys_.reset();
  references_.reset();
  oversights_.reset();
  overseen_.clear();
  kept_bytes_ = memory_ = 0;
  edits_added_ = kNever;
  rulings_.clear();
}

bool Inspection::has_old_rules() const {
  const CatalogView& view = context_.catalog.view();
  if (context_.rule_book.edition(view) == edition_) return false;
  return edits_added_ == kNever || std::ranges::any_of(rulings_, [&](const auto& known) {
           return context_.rule_book.of(view, known.first) != known.second;
         });
}

// A landing writes what was reviewed, so it cannot fill in what a workspace's edit lacks.
void Inspection::check_filled(const Item& item, const Suspect& written) {
  const rules::Filler& filler = *written.ruling->filler;
  if (is_filled(*item.edit, filler) || (item.before && item.before->bytes() == item.after->bytes())) return;
  Violation::Culprit culprit = culprit_of(context_.catalog.view(), written);
  std::string detail = fmt::format(
      "{}: it was written before the collection had its generated fields; an empty update fills them in",
      describe(culprit));
  violations_.push_back({Violation::Rule::generated,
                         std::move(culprit),
                         fmt::to_string(fmt::join(filler.generated().properties, ",")),
                         {},
                         std::move(detail)});
}

Timestamp Inspection::seen_by(const Item& item) const {
  if (!item.edit) return session_.seen;
  const Timestamp since = decode_trusted<Edit>(item.edit->payload()).since;
  return since == kNever ? landing_.base : since;
}

Task<Result<std::map<FeatureKey, rules::Ends>>> Inspection::find_revived(std::span<const Item> items,
                                                                         Instant deadline) {
  std::map<FeatureKey, Timestamp> behind;
  for (const Item& item : items) {
    if (!item.after || item.new_id) continue;
    const std::shared_ptr<const Ruling> ruling =
        context_.rule_book.of(context_.catalog.view(), item.key.collection);
    if (!ruling || ruling->network.empty()) continue;
    charge(300ns);
    const Timestamp seen = seen_by(item);
    if (seen != kNever && (!item.before || (item.replaced > seen && moves(item)))) behind[item.key] = seen;
  }
  Reader reader(context_, deadline);
  co_return co_await Junctions::former_ends(reader, behind, landing_.undone_batch);
}

Task<> Inspection::add_ends(const Item& item, std::shared_ptr<const Ruling> ruling, rules::Ends former) {
  constexpr size_t kMemoryPerEnd = 400;
  Junctions::Line line;
  rules::Ends before, after;
  if (moves(item)) {
    before = co_await Junctions::ends_of(context_.env, item.before);
    after = co_await Junctions::ends_of(context_.env, item.after);
    line.ends = rules::EndChange::between(before, after);
  }
  if (const size_t ends = line.ends.lost.size() + line.ends.gained.size(); ends > 0) {
    const Feature feature = item.after ? *item.after : *item.before;
    line = {std::move(ruling),
            culprit_of(context_.catalog.view(), item.key, feature.client_id(), item.new_id, item.write),
            std::move(line.ends),
            !item.before,
            !item.after,
            seen_by(item),
            item.replaced,
            item.written,
            size_of(feature.box()),
            std::move(before)};
    if (!former.empty()) line.revival = rules::EndChange::between(former, after);
    memory_ += kMemoryPerEnd * (ends + former.size());
    if (!neighbourhood_) neighbourhood_ = std::make_unique<Neighbourhood>(context_);
  }
  if (!neighbourhood_) co_return;
  Junctions& junctions = neighbourhood_->junctions(session_);
  junctions.set_landing(landing_);
  junctions.replace(item.key, std::move(line));
}

Task<std::vector<Change>> Inspection::notes() {
  if (!neighbourhood_) co_return std::vector<Change>();
  co_return co_await neighbourhood_->notes();
}

Task<Status> Inspection::add(std::span<const Item> items, Instant deadline) {
  constexpr size_t kMemoryPerFeature = 512;
  std::vector<SharedSuspect> suspects;
  std::map<FeatureKey, rules::Ends> revived;
  if (reach_ == Reach::neighbours) revived = CO_TRY(co_await find_revived(items, deadline));
  for (const Item& item : items) {
    const std::shared_ptr<const Ruling> ruling =
        context_.rule_book.of(context_.catalog.view(), item.key.collection);
    if (!ruling || violations_.size() == kMostViolations) continue;
    SharedSuspect written;
    if (item.after) {
      charge(200ns + per_kilobyte(200ns, item.after->bytes().size()));
      const BytesView former =
          item.before && !ruling->schemas.empty() ? item.before->properties() : BytesView();
      written = std::make_shared<const Suspect>(
          Suspect{item.key, Bytes(item.after->bytes()), ruling, item.write, item.new_id,
                  Bytes(former.size() > rules::kTextForAnyPattern ? former : BytesView())});
      if (!ruling->schemas.empty()) suspects.push_back(written);
      if (item.edit && ruling->filler) check_filled(item, *written);
    }
    if (reach_ == Reach::neighbours && !ruling->referrals.empty()) {
      if (!references_) references_ = std::make_unique<References>(context_);
      references_->replace(item.key, *ruling, item.before, written, item.write);
      if (item.edit) note_for_oversights(item, ruling);
      memory_ += kMemoryPerFeature;
    }
    if (written &&
        (!ruling->unique_keys.empty() || (reach_ == Reach::neighbours && ruling->concerns_neighbours())))
      memory_ += kMemoryPerFeature + written->image.size();
    if (!ruling->unique_keys.empty()) {
      if (!keys_) keys_ = std::make_unique<UniqueKeys>(context_);
      keys_->replace(item.key, *ruling, item.before, written, violations_, item.new_uuids);
    }
    if (reach_ == Reach::neighbours && !ruling->network.empty())
      co_await add_ends(item, ruling, std::move(revived[item.key]));
    if (reach_ != Reach::neighbours || !ruling->concerns_neighbours()) continue;
    if (!neighbourhood_) neighbourhood_ = std::make_unique<Neighbourhood>(context_);
    // The commit checks that `before` is what it replaces, so a geometry that stays is like any neighbour's.
    if (!moves(item)) {
      neighbourhood_->restore(item.key);
      continue;
    }
    if (written && (kept_bytes_ += written->image.size()) > kMostKeptBytes)
      co_return fail(Errc::too_large, "one commit may move {} MB of features that have rules",
                     kMostKeptBytes >> 20);
    neighbourhood_->replace(item.key, written && written->feature().has_geometry() ? written : nullptr);
  }
  CO_TRY(co_await session_.hold(Session::Need::inspected, memory_, deadline));
  if (suspects.empty()) co_return Done{};
  co_return co_await check_each(context_, std::move(suspects), deadline, violations_);
}

Task<Status> Inspection::add_edits_of(const Draft& draft, std::span<const Item> merged, Instant deadline) {
  landing_ = {draft.id(), draft.at(), draft.record.about.base, draft.record.has_ties,
              draft.record.undone ? draft.record.undone->second : 0};
  if (edits_added_ == draft.revision() && !has_old_rules() && violations_.empty())
    co_return co_await add(merged, deadline);
  restart();
  const auto& revised = context_.catalog.view().definitions.revised;
  if (std::ranges::none_of(revised, [&](const auto& collection) { return concerns(collection.first); }))
    co_return Done{};
  Reader reader(context_, deadline);
  const auto take = [&](std::span<const EditMark> marks) -> Task<Status> {
    std::vector<FeatureKey> keys;
    for (const EditMark& mark : marks) {
      const FeatureKey key{mark.collection, mark.position.id};
      rulings_.try_emplace(key.collection, context_.rule_book.of(context_.catalog.view(), key.collection));
      if (concerns(key.collection) && !std::ranges::binary_search(merged, key, {}, &Item::key))
        keys.push_back(key);
    }
    const auto inspect = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups =
          CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), draft.view()));
      std::vector<Item> items;
      for (const Lookup& lookup : lookups.found) {
        items.push_back({.key = keys[first + items.size()],
                         .before = feature_in(lookup.base),
                         .after = feature_in(lookup.image),
                         .edit = feature_in(lookup.edit),
                         .replaced = lookup.base ? lookup.base->version : kNever,
                         .written = lookup.edit ? lookup.edit->version : kNever});
      }
      CO_TRY(co_await add(items, deadline));
      co_return violations_.size() < kMostViolations;
    };
    CO_TRY(co_await reader.in_batches(keys.size(), inspect));
    co_return keys.empty() ? Status(Done{}) : co_await reader.pause();
  };
  CO_TRY(co_await draft.for_each_edit(context_, deadline, take));
  edits_added_ = draft.revision();
  co_return co_await add(merged, deadline);
}

Task<Result<Violations>> Inspection::look_around(bool fresh, Leeway leeway) {
  Neighbourhood& around = *neighbourhood_;
  const Timestamp at =
      fresh ? CO_TRY(co_await Reader(context_, leeway).fresh_time(around.extent())) : context_.clock.now();
  Result<Violations> found = Error{Errc::history_gone};
  if (around.size() > kFewGeometries && cleared_ && cleared_->edition == edition_ &&
      cleared_->digest == around.digest())
    found = co_await around.check_changes(cleared_->at, at, leeway);
  if (found.is(Errc::history_gone)) found = co_await around.check(at, leeway);
  if (found && found->empty()) cleared_ = {edition_, around.digest(), at};
  co_return found;
}

// The votes check a reading that leads to a commit. One that leads to a refusal has to be fresh.
Task<Status> Inspection::look_until_current(Leeway leeway) {
  const bool few = neighbourhood_->size() <= kFewGeometries;
  Duration last_look = Duration::max();
  for (bool fresh = !few;; fresh = true) {
    const Instant began = context_.env.now();
    Result<Violations> found = co_await look_around(fresh, leeway);
    if (!fresh && (found ? !found->empty() : found.is(Errc::history_gone))) continue;
    violations_ = CO_TRY(std::move(found));
    const Duration took = context_.env.now() - began;
    if (!violations_.empty() || few || leaves_little(took, std::exchange(last_look, took)))
      co_return verdict();
  }
}

Task<Status> Inspection::hold(Duration lease, Instant deadline) {
  if (hold_.holder == 0) hold_ = {.holder = context_.env.random().next() | 1, .taken = context_.clock.now()};
  hold_.lease = lease;
  hold_.zones = neighbourhood_->outline();
  std::vector<GridBox> areas;
  for (const auto& [collection, zones] : hold_.zones) areas.insert(areas.end(), zones.begin(), zones.end());
  CO_TRY(co_await sweep(context_, std::move(areas), hold_, deadline));
  co_return Done{};
}

Task<Result<Violations>> Inspection::look_for_keys(Timestamp at, Leeway leeway) {
  Violations found;
  if (keys_ && keys_->takes_any()) found = CO_TRY(co_await keys_->check(at, leeway));
  if (references_ && found.empty()) found = CO_TRY(co_await references_->check(at, leeway));
  if (oversights_ && found.empty()) found = CO_TRY(co_await look_for_oversights(at, leeway));
  co_return found;
}

// As with neighbours, a reading that leads to a refusal has to be fresh.
Task<Status> Inspection::check_keys(Plan& plan, Leeway leeway) {
  context_.clock.observe(plan.after);
  Timestamp at = context_.clock.now();
  Result<Violations> found = co_await look_for_keys(at, leeway);
  if (found ? !found->empty() : found.is(Errc::history_gone)) {
    at = CO_TRY(co_await Reader(context_, leeway).fresh_time({kEverywhere}));
    found = co_await look_for_keys(at, leeway);
  }
  violations_ = CO_TRY(std::move(found));
  if (keys_ && keys_->takes_any() && enforced("keys-are-premises")) keys_->add_premises(at, plan.premises);
  if (references_) references_->add_premises(at, plan.premises);
  for (const Query& read : overseen_) plan.premises.push_back({read, at});
  plan.after = std::max(plan.after, at);
  co_return Done{};
}

Task<Status> Inspection::check_neighbours(Plan& plan, Leeway leeway, bool is_large) {
  is_large |= memory_ >= kSmallestChargedWrite;
  const auto watched = [&](std::vector<GridBox> areas, Task<Status> read) {
    return is_large ? unless_stranded(context_, std::move(areas), std::move(read)) : std::move(read);
  };
  if (reach_ == Reach::neighbours && has_keys() && violations_.empty())
    CO_TRY(co_await watched({kEverywhere}, check_keys(plan, leeway)));
  if (!neighbourhood_ || !violations_.empty()) co_return verdict();
  co_await neighbourhood_->prepare();
  if (neighbourhood_->extent().empty()) co_return Done{};
  context_.clock.observe(plan.after);
  CO_TRY(co_await watched(neighbourhood_->extent(), look_until_current(leeway)));
  // A fix is as quick as its rivals, and can also commit just before them.
  if (++attempts_ > kAttemptsWithoutHold && (plan.landing || neighbourhood_->size() > kFewGeometries)) {
    CO_TRY(co_await hold(kLease, leeway.deadline()));
    const Status looked = co_await look_until_current(leeway);
    if (!looked) std::ignore = co_await hold(0s, leeway.deadline());
    CO_TRY(looked);
    plan.holder = hold_.holder;
  }
  if (enforced("rules-lock-regions")) neighbourhood_->add_premises(cleared_->at, plan.premises);
  plan.after = std::max(plan.after, cleared_->at);
  co_return Done{};
}

Task<Result<bool>> Inspection::is_outdated(Instant deadline) {
  if (const Status refreshed = co_await context_.catalog.refresh(deadline); !refreshed) {
    // The caller may have no right to read a neighbour.
    co_return fail(Errc::unavailable, "it breaks a rule, unless that has ended, and {}. The rule: {}",
                   refreshed.error().detail, without_names(violations_));
  }
  if (std::exchange(has_refreshed_, true)) co_return has_old_rules();
  co_return context_.catalog.view().definitions.revision != revision_;
}

}  // namespace varde
