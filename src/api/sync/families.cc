#include "api/sync/families.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/pieces/cuts.h"
#include "coordinator/pieces/traced.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

bool is_stale(const Step& step) { return step.edit.base && !step.meets_its_base(); }

// The edit's two sides, as whole as they can be had.
Relative relative_of(const Step& step, FeatureId id) {
  const OfflineEdit& edit = step.edit;
  Relative one{id, edit.base, edit.mine, step.theirs};
  if (edit.whole) {
    std::tie(one.base, one.mine) = *edit.whole;
  } else if (edit.base && step.theirs && (edit.base_geometry || !is_stale(step))) {
    std::tie(one.base, one.mine) = edit.sides_beside(Feature(*step.theirs));
  } else if (edit.base) {
    one.is_unseen = !edit.base_geometry || edit.mine;
  } else if (edit.mine) {
    // As it would be stored. Or an empty field would clear that of their piece of the same shape.
    one.mine = edit.filler->with_defaults(Feature(*edit.mine));
    const FieldSet filled = changed_fields(Feature(*edit.mine), Feature(*one.mine));
    one.defaults.insert(filled.properties.begin(), filled.properties.end());
  }
  for (std::optional<Bytes>* side : {&one.base, &one.mine}) {
    const bool has_name = id == id_for_name(name_of_client_id(edit.id));
    if (*side) *side = with_id(Feature(**side), id, has_name ? BytesView(edit.id) : BytesView());
  }
  return one;
}

class Families {
 public:
  Families(Call& call, std::vector<Step>& steps, std::vector<FeatureName>& names)
      : call_(call), steps_(steps), names_(names), meter_(call.env) {}

  Task<Status> merge(Instant deadline) {
    std::map<FeatureKey, Sight> seeds;
    std::set<CollectionId> with_stale_shapes;
    for (size_t i = 0; i < steps_.size(); ++i) {
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      const Step& step = steps_[i];
      if (!is_stale(step)) continue;
      if (step.edit.base_geometry) with_stale_shapes.insert(names_[i].first);
      if (step.sight) seeds[key_of(i)] = *step.sight;
    }
    if (seeds.empty() && with_stale_shapes.empty()) co_return Done{};
    Traced traced = CO_TRY(co_await call_.database.trace(call_.session, call_.workspace, seeds, deadline));
    if (traced.descents.empty() && with_stale_shapes.empty()) co_return Done{};
    for (size_t i = 0; i < steps_.size(); ++i) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      places_[key_of(i)] = i;
    }
    for (const FeatureKey& key : std::views::keys(traced.descents)) with_stale_shapes.insert(key.collection);
    for (const CollectionId collection : with_stale_shapes) {
      std::map<FeatureId, Relative> relatives = co_await my_side(collection);
      co_await add_their_side(collection, traced, relatives);
      std::vector<Relative> all;
      all.reserve(relatives.size());
      for (Relative& one : std::views::values(relatives)) all.push_back(std::move(one));
      for (Family& family : co_await families_without_stalling(call_.env, std::move(all)))
        co_await settle(collection, std::make_shared<const Family>(std::move(family)), traced);
    }
    co_return Done{};
  }

 private:
  [[nodiscard]] FeatureKey key_of(size_t step) const { return {names_[step].first, names_[step].second}; }

  Relative relative_at(size_t step) {
    charge(1us + per_kilobyte(10us, steps_[step].edit.bytes()));
    return relative_of(steps_[step], names_[step].second);
  }

  Task<std::map<FeatureId, Relative>> my_side(CollectionId collection) {
    std::map<FeatureId, Relative> relatives;
    std::vector<SharedReshaping> reshapings;
    for (auto place = places_.lower_bound({collection});
         place != places_.end() && place->first.collection == collection; ++place) {
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      const OfflineEdit& edit = steps_[place->second].edit;
      if (edit.base && !edit.base_geometry) continue;
      const Relative& one = relatives[place->first.id] = relative_at(place->second);
      // Without the old shape, the map's is the nearest to it.
      const std::optional<Bytes>& before = edit.whole || !one.base || !one.theirs ? one.base : one.theirs;
      const auto bare = [&](const std::optional<Bytes>& side) {
        return side ? std::optional(edit.filler->without_filled(Feature(*side))) : std::nullopt;
      };
      if (moves_ground(std::optional<Feature>(before), std::optional<Feature>(one.mine)))
        reshapings.push_back(std::make_shared<const Reshaping>(one.id, bare(before), bare(one.mine)));
    }
    for (const auto& [link, tie] : co_await recognise(call_.env, std::move(reshapings)))
      relatives.at(link.heir).my_sources[link.source] = tie != Tie::doubtful;
    for (auto& [id, one] : relatives) {
      if (meter_.spent()) co_await meter_.refill();
      charge(100ns);
      const OfflineEdit& edit = steps_[places_.at({collection, id})].edit;
      if (!edit.sources) continue;
      one.my_sources.clear();
      const bool has_names = id == id_for_name(name_of_client_id(edit.id));
      for (const Bytes& source : *edit.sources) {
        const std::string name = name_of_client_id(source);
        const FeatureId named = has_names ? id_for_name(name) : parse_id(name).value_or(FeatureId{});
        if (relatives.contains(named)) one.my_sources[named] = true;  // The commit refuses any other.
      }
    }
    co_return relatives;
  }

  Task<> add_their_side(CollectionId collection, const Traced& traced,
                        std::map<FeatureId, Relative>& relatives) {
    for (auto next = traced.descents.lower_bound({collection});
         next != traced.descents.end() && next->first.collection == collection; ++next) {
      if (meter_.spent()) co_await meter_.refill();
      charge(500ns);
      const auto& [key, descent] = *next;
      const auto [entry, is_new] = relatives.try_emplace(key.id, key.id);
      Relative& one = entry->second;
      if (const auto place = places_.find(key); place == places_.end()) {
        if (const auto row = traced.rows.find(key); row != traced.rows.end()) one.theirs = row->second.bytes;
        if (!descent.is_new) one.become_unseen();
      } else if (is_new) {
        one = relative_at(place->second);
      }
      one.their_sources = descent.sources;
      one.is_in_doubt = descent.is_in_doubt;
    }
  }

  size_t step_for(const FeatureKey& key, const std::string& collection, const Traced& traced) {
    const auto [place, is_new] = places_.try_emplace(key, steps_.size());
    if (!is_new) return place->second;
    Step step{.edit = {collection, id_json(key.id, traced.descents.at(key).client_id).text()},
              .is_unedited = true};
    if (const auto row = traced.rows.find(key); row != traced.rows.end())
      std::tie(step.theirs, step.version) = std::pair(row->second.bytes, row->second.version);
    steps_.push_back(std::move(step));
    names_.emplace_back(key.collection, key.id);
    return place->second;
  }

  // A client that sends only what it changed does not tell whether a piece has the base's value or its own.
  void doubt_unknown_bases(CollectionId collection, const Family& family, std::set<std::string>& contested) {
    for (const Relative& one : family) {
      for (const FeatureId source : std::views::keys(one.my_sources)) {
        const Step& step = steps_[places_.at({collection, source})];
        if (!is_stale(step) || step.edit.whole) continue;
        if (!step.theirs) {
          contested.insert("");
          continue;
        }
        const Feature present(*step.theirs), piece(*one.mine);
        for (const std::string& name : changed_fields(present, piece).properties) {
          charge(1us);
          if (!same_field(present, piece, name) && !step.edit.filler->generated().properties.contains(name))
            contested.insert(pointer_to_property(name));
        }
      }
    }
  }

  Task<> settle(CollectionId collection, std::shared_ptr<const Family> family, const Traced& traced) {
    co_await meter_.pace();
    std::optional<size_t> head;
    for (const Relative& one : *family) {
      const auto place = places_.find({collection, one.id});
      if (place != places_.end() && is_stale(steps_[place->second]))
        head = std::min(head.value_or(place->second), place->second);
    }
    if (!head) co_return;
    if (family->size() == 1) {  // It is in doubt, and has no relatives to list.
      Step& step = steps_[*head];
      // If both sides have deleted it, its ground may live on in their pieces.
      if (step.theirs ? step.writes : !step.edit.mine) step.contest("/geometry");
      co_return;
    }
    FamilyMerge merge = co_await merge_without_stalling(call_.env, call_.catalog.view(), collection, family,
                                                        steps_[*head].edit.filler);
    std::set<std::string> contested = merge.contested();
    doubt_unknown_bases(collection, *family, contested);
    const std::string name = steps_[*head].edit.collection;
    for (size_t i = 0; i < family->size(); ++i) {
      if (meter_.spent()) co_await meter_.refill();
      charge(2us);
      const size_t index = step_for({collection, (*family)[i].id}, name, traced);
      Step& step = steps_[index];
      step.become(std::move(merge.members[i]));
      step.is_in_family = true;
      step.is_as_held = (*family)[i].is_unseen && merge.keeps_my_shapes;
      const auto descent = traced.descents.find(key_of(index));
      if (step.is_as_held && descent != traced.descents.end()) step.tied_at = descent->second.first;
      steps_[*head].writes_pieces |= step.writes;
      if (index != *head) steps_[*head].relatives.push_back(index);
    }
    steps_[*head].merged.contested.assign(contested.begin(), contested.end());
  }

  Call& call_;
  std::vector<Step>& steps_;
  std::vector<FeatureName>& names_;
  Meter meter_;
  std::map<FeatureKey, size_t> places_;  // Of the steps.
};

}  // namespace

Task<Status> merge_families(Call& call, std::vector<Step>& steps, std::vector<FeatureName>& names,
                            Instant deadline) {
  if (!enforced("families-in-syncs")) co_return Done{};
  co_return co_await Families(call, steps, names).merge(deadline);
}

}  // namespace varde::api
