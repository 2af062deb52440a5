#include "coordinator/rules/proposals.h"

#include <ranges>

#include "coordinator/rules/fence.h"
#include "coordinator/rules/neighbourhood.h"
#include "coordinator/rules/references.h"
#include "coordinator/rules/unique_keys.h"
#include "map/rules/filler.h"

namespace varde {
namespace {

// A host that checks keeps a pin as a sign of life. The catalogue's leader takes over from one that has died.
constexpr Duration kRenewal = 4s, kLease = 3 * kRenewal;
constexpr Duration kPause = 200ms, kTimeForAPage = 1min;
constexpr uint32_t kLargestPage = 4096;

// Null once it has been settled or replaced.
const Collection* proposer_of(const CatalogView& view, CollectionId id, uint64_t proposal) {
  const Collection* collection = view.collection_with(id);
  const bool pending = collection != nullptr && collection->proposal &&
                       collection->proposal->id == proposal && collection->proposal->pending();
  return pending ? collection : nullptr;
}

// When its checker last renewed the lease, by that host's clock. kNever if it has none.
Timestamp last_renewal(const CatalogView& view, uint64_t proposal) {
  charge(10ns * view.pins.size());
  for (const auto& [at, pin] : std::views::reverse(view.pins)) {
    if (pin.kind == Pin::Kind::cursor && pin.owner == proposal) return at;
  }
  return kNever;
}

// What the proposal demands beyond the rules that the features obey already.
Ruling novelty_of(const Context& context, const Collection& collection) {
  const Rules& wanted = collection.proposal->rules;
  const Rules known = collection.rules.value_or(Rules{.only_indexes = true});
  Ruling ruling{.no_overlap = wanted.no_overlap && !known.no_overlap};
  if (!wanted.only_indexes &&
      (known.only_indexes || wanted.properties != known.properties || wanted.keywords != known.keywords))
    ruling.schemas.push_back(schema_of(wanted));
  for (const Index& index : wanted.indexes) {
    if (index.unique && std::ranges::count(known.indexes, index) == 0)
      ruling.unique_keys[index.fields] = false;
  }
  std::ranges::set_difference(wanted.not_crossed_by, known.not_crossed_by,
                              std::inserter(ruling.crossers, ruling.crossers.end()));
  std::vector<Filling> checked;
  std::ranges::copy_if(wanted.fillings, std::back_inserter(checked), [&](const Filling& one) {
    return rules::can_be_checked(one) && std::ranges::count(known.fillings, one) == 0;
  });
  if (!checked.empty()) ruling.filler = std::make_shared<const rules::Filler>(std::move(checked));
  if (const std::shared_ptr<const Ruling> binding =
          context.rule_book.of(context.catalog.view(), collection.id)) {
    std::ranges::copy_if(binding->referrals, std::back_inserter(ruling.referrals),
                         [&](const Referral& one) { return one.from == collection.id && !one.stands; });
  }
  return ruling;
}

// One collection, a page at a time.
class Audit {
 public:
  Audit(const Context& context, const Collection& collection)
      : context_(context),
        everything_(*Predicate::compile({.collection = collection.id})),
        ruling_(std::make_shared<const Ruling>(novelty_of(context, collection))) {
    if (!concerns_each() && ruling_->unique_keys.empty()) from_.reset();
  }

  [[nodiscard]] bool is_done() const { return !from_ || violations.size() == kMostViolations; }

  // After a failure it is where it was, and tries less at once.
  Task<Status> step() {
    const Status checked = co_await check_page(context_.env.now() + kTimeForAPage);
    limit_ = checked ? std::min(2 * limit_, kLargestPage) : std::max(limit_ / 4, 1U);
    co_return checked;
  }

  Violations violations;

 private:
  [[nodiscard]] bool concerns_each() const {
    return !ruling_->schemas.empty() || ruling_->concerns_neighbours() || ruling_->filler ||
           !ruling_->referrals.empty();
  }

  Task<Status> check_page(Instant deadline) {
    constexpr size_t kAtOnce = 256;
    PageRoom room;
    const Timestamp at = context_.clock.now();
    const Answer page = CO_TRY(
        co_await Reader(context_, deadline).page(everything_, {ReadTime::exactly(at)}, *from_, limit_, room));
    Violations found;
    Neighbourhood around(context_);
    UniqueKeys keys(context_);
    References references(context_);
    for (BytesView rows = page.rows; !rows.empty();) {
      co_await give_way(context_.env);
      std::vector<SharedSuspect> suspects;
      for (size_t count = 0; !rows.empty() && count < kAtOnce; ++count) {
        const Feature feature = take_row(rows).first;
        const bool may_repeat = keys_met_.may_repeat(*ruling_, feature);
        if (!may_repeat && !concerns_each()) continue;
        const FeatureKey key{everything_.query().collection, feature.id()};
        suspects.push_back(std::make_shared<const Suspect>(Suspect{key, Bytes(feature.bytes()), ruling_}));
        if (ruling_->concerns_neighbours() && feature.has_geometry()) around.replace(key, suspects.back());
        if (may_repeat) keys.replace(key, *ruling_, std::nullopt, suspects.back(), found);
        if (!ruling_->referrals.empty()) references.replace(key, *ruling_, std::nullopt, suspects.back(), {});
      }
      CO_TRY(co_await check_each(context_, std::move(suspects), deadline, found, /*are_unfilled=*/true));
    }
    // What an invalid geometry overlaps is undefined, so those come first.
    all_valid_ &= std::ranges::count(found, Violation::Rule::validity, &Violation::rule) == 0;
    if (all_valid_ && around.size() > 0) {
      co_await around.prepare();
      std::ranges::move(CO_TRY(co_await around.check(at, deadline)), std::back_inserter(found));
    }
    std::ranges::move(CO_TRY(co_await keys.check(at, deadline)), std::back_inserter(found));
    std::ranges::move(CO_TRY(co_await references.check(at, deadline)), std::back_inserter(found));
    for (Violation& violation : found) add(std::move(violation));
    from_ = page.next;
    co_return Done{};
  }

  // A pair that lies in two pages is found from both sides.
  void add(Violation violation) {
    const auto mirrors = [&](const Violation& known) {
      return known.rule == violation.rule && known.field == violation.field &&
             known.feature == violation.other && known.other == violation.feature;
    };
    if (violations.size() < kMostViolations && std::ranges::none_of(violations, mirrors))
      violations.push_back(std::move(violation));
  }

  const Context& context_;
  Predicate everything_;
  std::shared_ptr<const Ruling> ruling_;
  std::optional<Position> from_{std::in_place};
  uint32_t limit_ = kLargestPage;
  KeysMet keys_met_;
  bool all_valid_ = true;
};

Collection concluded(Collection collection, const Violations& violations) {
  collection.proposal->violations = violations;
  const std::optional<Terms> terms = std::exchange(collection.proposal->terms, {});
  if (!violations.empty()) return collection;
  collection.rules = std::exchange(collection.proposal, {})->rules;
  if (terms) collection.set(*terms);
  return collection;
}

// Errc::stale if the collection has changed meanwhile.
Task<Status> conclude(const Context& context, Collection was, const Violations& violations) {
  Collection wanted = concluded(was, violations);
  if (violations.empty() && was.proposes_joints()) wanted.joints_since = context.clock.now();
  // Only now, since what may end has stood throughout the audit.
  if (violations.empty() && (was.rules || was.needs_approval))
    wanted.ending = CO_TRY(co_await begin_ending(context, context.deadline()));
  // Either way, fewer rules bind the writers than before, so the rules themselves need no fence.
  const bool needs_fence = was.proposal->terms || !wanted.ending.fenced;
  CO_TRY(co_await context.catalog.redefine_collection(std::move(was), std::move(wanted), context.deadline()));
  if (needs_fence) std::ignore = co_await fence_shards(context, context.deadline());
  co_return Done{};
}

// Its rules must not take effect without what came with them.
Task<Status> call_off(const Context& context, Collection was) {
  Collection wanted = was;
  wanted.proposal.reset();
  co_return co_await context.catalog.redefine_collection(std::move(was), std::move(wanted),
                                                         context.deadline());
}

}  // namespace

Proposals::Proposals(const Context& context) : context_(context) { tasks_.spawn(adopt_orphans()); }

Task<> Proposals::settle(CollectionId collection, uint64_t proposal, Instant until) {
  if (!context_.catalog.pin_of(Pin::Kind::cursor, proposal)) start_check(collection, proposal);
  while (proposer_of(context_.catalog.view(), collection, proposal) != nullptr &&
         context_.env.now() < until) {
    co_await ended_.wait_until(std::min(until, context_.env.now() + kPause));
    if (!running_.contains(proposal)) std::ignore = co_await context_.catalog.refresh(until);
  }
}

void Proposals::start_check(CollectionId collection, uint64_t proposal) {
  if (running_.insert(proposal).second) tasks_.spawn(check(collection, proposal));
}

Task<> Proposals::check(CollectionId collection, uint64_t proposal) {
  Scope lease;
  lease.spawn(hold_lease(proposal));
  const auto proposer = [&] { return proposer_of(context_.catalog.view(), collection, proposal); };
  std::optional<Audit> audit;
  while (proposer() != nullptr) {
    Status stepped = Done{};
    if (proposer()->has_lost_terms()) {
      stepped = co_await call_off(context_, *proposer());
    } else if (!audit) {
      stepped = co_await fence_shards(context_, context_.deadline());
      if (stepped && proposer() != nullptr) audit.emplace(context_, *proposer());
    } else if (!audit->is_done()) {
      stepped = co_await audit->step();
    } else {
      stepped = co_await conclude(context_, *proposer(), audit->violations);
    }
    if (!stepped) co_await sleep(context_.env, kPause);
  }
  running_.erase(proposal);
  ended_.notify();
}

Task<> Proposals::hold_lease(uint64_t proposal) {
  while (true) {
    co_await sleep(context_.env, kRenewal);
    const Pin pin{Pin::Kind::cursor, proposal, context_.clock.now(), GridBox{}, kLease};
    std::ignore = co_await context_.catalog.add_pin(pin, context_.env.now() + kRenewal);
  }
}

// The catalogue ends a lease only at its ticks, and so much too late.
Task<> Proposals::adopt_orphans() {
  struct Sign {
    Timestamp renewal{};
    Instant seen;
  };
  for (std::map<uint64_t, Sign> signs;;) {
    co_await sleep(context_.env, kRenewal + 1s);
    const std::map<uint64_t, Sign> earlier = std::exchange(signs, {});
    if (!context_.catalog.leading() || context_.catalog.view().restoring()) continue;
    std::vector<std::pair<CollectionId, uint64_t>> orphans;
    for (const auto& [name, collection] : context_.catalog.view().collections) {
      const std::optional<Proposal>& proposal = collection.proposal;
      if (!proposal || !proposal->pending()) continue;
      Sign& sign =
          signs[proposal->id] = {last_renewal(context_.catalog.view(), proposal->id), context_.env.now()};
      const auto last = earlier.find(proposal->id);
      if (last == earlier.end() || last->second.renewal != sign.renewal) continue;
      sign.seen = last->second.seen;
      if (sign.renewal == kNever || context_.env.now() - sign.seen >= kLease)
        orphans.emplace_back(collection.id, proposal->id);
    }
    for (const auto& [collection, proposal] : orphans) start_check(collection, proposal);
    if (first_with_unfenced_ending(context_.catalog.view()) != nullptr)
      std::ignore = co_await fence_shards(context_, context_.deadline());
  }
}

}  // namespace varde
