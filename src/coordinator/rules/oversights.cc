#include "coordinator/rules/oversights.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/pieces/descent.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/merge.h"
#include "map/rules/filler.h"

namespace varde {
namespace {

constexpr size_t kBytesPerNote = 256;

// An oversight, unless history shows that the other feature was just so when the writer saw the map.
struct Suspected {
  Oversight oversight;
  Timestamp seen{};
  std::vector<std::string> fields;  // That matter. With none, all do.
  bool shape_matters = false;

  [[nodiscard]] bool was_seen(Feature then) const {
    const Feature now = oversight.theirs.feature();
    charge(1us + per_kilobyte(2us, now.bytes().size()));
    if (fields.empty()) return is_no_change(then, now);
    return (!shape_matters || packed_geometry_of(then) == packed_geometry_of(now)) &&
           std::ranges::all_of(fields,
                               [&](const std::string& field) { return same_field(then, now, field); });
  }
};

using ReferralName = std::pair<CollectionId, std::string>;

}  // namespace

class Oversights::Finder {
 public:
  Finder(const Oversights& notes, Reader& reader, View view, std::vector<Query>& reads)
      : notes_(notes), reader_(reader), view_(view), reads_(reads), meter_(reader.env()) {}

  Task<Result<std::vector<Oversight>>> run(const TiesByFeature& ties) {
    for (const auto& [oversight, cleared, seen] : std::views::values(notes_.deletions_)) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns + per_kilobyte(200ns, oversight.theirs.bytes.size()));
      suspicions_.push_back({oversight, seen, oversight.merged ? cleared : std::vector<std::string>()});
    }
    CO_TRY(co_await follow_splits(ties));
    CO_TRY(co_await follow_claims());
    CO_TRY(co_await consult_history());
    co_await add_pieces(ties);
    co_return std::move(found_);
  }

 private:
  Task<Status> for_each_row(std::span<const FeatureKey> keys, View view,
                            FunctionRef<void(size_t, const Lookup&)> take) {
    const auto look = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups = CO_TRY(co_await reader_.look_up(keys.subspan(first, count), view));
      for (const Lookup& lookup : lookups.found) {
        if (meter_.spent()) co_await meter_.refill();
        charge(300ns);
        take(first++, lookup);
      }
      co_return true;
    };
    co_return co_await reader_.in_batches(keys.size(), look);
  }

  // A feature that goes whole to one heir takes its referrers along, wherever they are.
  Task<Status> follow_splits(const TiesByFeature& ties) {
    std::map<ReferralName, std::pair<Referral, std::map<Bytes, FeatureKey>>> splits;
    for (const auto& [key, one] : notes_.reshaped_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      const auto own = ties.find(key);
      if (own == ties.end() || own->second.heirs.size() < (one.is_deleted ? 2 : 1)) continue;
      for (const Referral& referral : one.ruling->referrals) {
        if (referral.to != key.collection || one.names.own_name(referral).empty()) continue;
        auto& [known, sources] = splits[{referral.from, referral.field}];
        known = referral;
        sources.emplace(one.names.own_name(referral), key);
      }
    }
    for (const auto& [referral, sources] : std::views::values(splits))
      CO_TRY(co_await find_newer_referrers(referral, sources));
    co_return Done{};
  }

  Task<Status> find_newer_referrers(const Referral& referral, const std::map<Bytes, FeatureKey>& sources) {
    std::vector<FeatureKey> keys;
    const auto note = [&](Feature feature) {
      const FeatureKey key{referral.from, feature.id()};
      if (!notes_.decided_.contains({key, referral.field})) keys.push_back(key);
      return true;
    };
    const auto names = std::views::keys(sources);
    std::ranges::move(CO_TRY(co_await find_referrers(reader_, present_of(view_), referral,
                                                     {names.begin(), names.end()}, note)),
                      std::back_inserter(reads_));
    const auto suspect = [&](size_t place, const Lookup& found) {
      if (!found.base) return;
      const Referable own{{}, Bytes(found.base->feature().properties())};
      const auto source = sources.find(own.named(referral).value_or(""));
      if (source == sources.end()) return;
      const Timestamp seen = notes_.reshaped_.at(source->second).seen;
      if (found.base->version <= seen) return;
      const auto passed = notes_.passed_on_.find(keys[place]);
      suspicions_.push_back(
          {{Oversight::Kind::split, source->second, referral.field, keys[place], *found.base,
            passed == notes_.passed_on_.end() ? found.base->bytes : passed->second},
           seen,
           {referral.field},
           /*shape_matters=*/true});
    };
    co_return co_await for_each_row(keys, view_, suspect);
  }

  Task<Status> follow_claims() {
    using Claimants = std::multimap<Bytes, const std::pair<const Field, Claim>*>;
    std::map<ReferralName, Claimants> by_referral;
    for (const auto& claim : notes_.claims_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(300ns);
      by_referral[{claim.first.first.collection, claim.first.second}].emplace(claim.second.name, &claim);
    }
    for (const Claimants& claimants : std::views::values(by_referral)) {
      const Referral& referral = claimants.begin()->second->second.referral;
      std::vector<FeatureKey> targets;
      std::vector<Bytes> names;
      // A writer who has deleted the target, or given it its key, has met whatever others did to it.
      const auto note = [&](const Bytes& name, FeatureId id) {
        const FeatureKey key{referral.to, id};
        if (notes_.renamed_.contains(key)) return;
        targets.push_back(key);
        names.push_back(name);
      };
      const auto wanted = std::views::keys(claimants);
      CO_TRY(
          co_await find_targets(reader_, present_of(view_), referral, {wanted.begin(), wanted.end()}, note));
      const auto pedigrees = CO_TRY(co_await read_pedigrees(reader_, targets, view_.time.at));
      const auto judge = [&](size_t place, const Lookup& found) {
        reads_.push_back({.collection = referral.to, .id = targets[place].id});
        reads_.back().fields.emplace();
        if (!found.base) return;
        const auto pedigree = pedigrees.find(targets[place]);
        const auto [first, end] = claimants.equal_range(names[place]);
        for (const auto* claim : std::views::values(std::ranges::subrange(first, end))) {
          judge_claim(claim->first.first, claim->second, targets[place], *found.base,
                      pedigree == pedigrees.end() ? Pedigree() : pedigree->second);
        }
      };
      CO_TRY(co_await for_each_row(targets, view_, judge));
    }
    co_return Done{};
  }

  void judge_claim(const FeatureKey& own, const Claim& claim, const FeatureKey& target, const Row& row,
                   const Pedigree& pedigree) {
    charge(Duration(50ns) * (1 + pedigree.events.size()));
    const std::string& key = claim.referral.key;
    // So has one who has reshaped it, from then on.
    const auto reshaped = notes_.reshaped_.find(target);
    const Timestamp until =
        reshaped == notes_.reshaped_.end() ? row.version : std::min(row.version, reshaped->second.seen);
    if (until <= claim.seen) return;
    // A piece may have been born with the key of the feature that it replaces.
    const auto divides = [&](const Pedigree::Event& event) {
      return event.at > claim.seen && event.at <= until &&
             (!event.ties.heirs.empty() ||
              (!key.empty() && event.ties.is_new && !event.ties.sources.empty()));
    };
    Oversight oversight{Oversight::Kind::reference, own, claim.referral.field, target, row, row.bytes};
    const Context& context = notes_.context_;
    if (pedigree.forgotten > claim.seen || std::ranges::any_of(pedigree.events, divides)) {
      found_.push_back(std::move(oversight));
    } else if (!key.empty() && !context.rule_book.filler(context.catalog.view(), target.collection)
                                    ->generated()
                                    .properties.contains(key)) {
      suspicions_.push_back({std::move(oversight), claim.seen, {key}});
    }
  }

  Task<Status> consult_history() {
    std::map<Timestamp, std::vector<Suspected*>> by_time;
    for (Suspected& one : suspicions_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      by_time[one.seen].push_back(&one);
    }
    for (auto& [at, suspicions] : by_time) {
      std::vector<FeatureKey> keys;
      for (const Suspected* one : suspicions) keys.push_back(one->oversight.other);
      const auto compare = [&](size_t place, const Lookup& then) {
        if (then.unknown) return;
        if (!then.base) {
          suspicions[place]->oversight.change = Conflict::Change::inserted;
        } else if (suspicions[place]->was_seen(then.base->feature())) {
          suspicions[place] = nullptr;
        }
      };
      const Status looked = co_await for_each_row(keys, {ReadTime::exactly(at)}, compare);
      if (!looked.is(Errc::history_gone)) CO_TRY(looked);
      for (Suspected* one : suspicions) {
        if (meter_.spent()) co_await meter_.refill();
        charge(50ns);
        if (one != nullptr) found_.push_back(std::move(one->oversight));
      }
    }
    co_return Done{};
  }

  Task<> add_pieces(const TiesByFeature& ties) {
    std::map<FeatureKey, std::shared_ptr<std::set<FeatureId>>> families;
    for (Oversight& one : found_) {
      if (one.kind != Oversight::Kind::split) continue;
      const auto pieces = std::make_shared<std::set<FeatureId>>();
      for (std::vector<FeatureId> next{one.own.id}; !next.empty();) {
        if (meter_.spent()) co_await meter_.refill();
        charge(300ns);
        const FeatureKey key{one.own.collection, next.back()};
        next.pop_back();
        if (!families.try_emplace(key, pieces).second) continue;
        pieces->insert(key.id);
        const auto own = ties.find(key);
        if (own == ties.end()) continue;
        for (const Relations* relations : {&own->second.sources, &own->second.heirs})
          std::ranges::copy(std::views::keys(*relations), std::back_inserter(next));
      }
      one.pieces = families.at(one.own);
    }
  }

  const Oversights& notes_;
  Reader& reader_;
  View view_;
  std::vector<Query>& reads_;
  Meter meter_;
  std::vector<Suspected> suspicions_;
  std::vector<Oversight> found_;
};

void Oversights::note(const Written& written, const std::shared_ptr<const Ruling>& ruling) {
  const auto& [key, before, after, seen, is_confirmed, is_by_rule] = written;
  const auto names_in = [&](std::optional<Feature> feature) {
    return feature ? std::optional(Referable::of(*feature, key.collection, *ruling)) : std::nullopt;
  };
  const std::optional<Referable> was = names_in(before), is = names_in(after);
  bytes_ += kBytesPerNote * ruling->referrals.size();
  reshaped_.erase(key);
  renamed_.erase(key);
  if (is_by_rule && after) bytes_ += (passed_on_[key] = after->bytes()).size();
  for (const Referral& referral : ruling->referrals) {
    if (referral.to == key.collection && was) {
      if (!is || is->own_name(referral) != was->own_name(referral)) renamed_.insert(key);
      if (moves_ground(before, after)) reshaped_[key] = {ruling, *was, !after, seen(kShape)};
    }
    if (referral.from != key.collection) continue;
    const Field field{key, referral.field};
    claims_.erase(field);
    decided_.erase(field);
    const Bytes name = is ? is->named(referral).value_or("") : "";
    const bool is_new = name != (was ? was->named(referral).value_or("") : "");
    if (name.empty() || (is_new && !is_by_rule) || is_confirmed(referral.field)) decided_.insert(field);
    if (is_new && !name.empty() && !is_by_rule) claims_[field] = {referral, name, seen(referral.field)};
  }
}

void Oversights::note_deletion(Oversight deletion, std::vector<std::string> cleared, Timestamp seen) {
  const FeatureKey key = deletion.other;
  bytes_ += kBytesPerNote + 2 * deletion.theirs.bytes.size();
  deletions_[key] = {std::move(deletion), std::move(cleared), seen};
}

std::vector<FeatureKey> Oversights::reshaped() const {
  const auto keys = std::views::keys(reshaped_);
  return {keys.begin(), keys.end()};
}

Task<Result<std::vector<Oversight>>> Oversights::find(Reader& reader, View view, const TiesByFeature& ties,
                                                      std::vector<Query>& reads) const {
  if (!enforced("unseen-referrers")) co_return std::vector<Oversight>();
  co_return co_await Finder(*this, reader, view, reads).run(ties);
}

}  // namespace varde
