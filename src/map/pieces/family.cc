#include "map/pieces/family.h"

#include <map>
#include <numeric>

#include "base/allowance.h"
#include "base/rules.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/patch.h"
#include "map/pieces/ground.h"
#include "map/rules/ends.h"

namespace varde {
namespace {

bool same_shape(const std::optional<Bytes>& a, const std::optional<Bytes>& b) {
  return a && b ? packed_geometry_of(Feature(*a)) == packed_geometry_of(Feature(*b)) : !a && !b;
}

bool meet(const Bytes& a, const Bytes& b) {
  spend(1us + per_kilobyte(10us, a.size() + b.size()));
  const rules::Ends own = rules::ends_of(Feature(a));
  const std::set<rules::End> ends(own.begin(), own.end());
  return std::ranges::any_of(rules::ends_of(Feature(b)), [&](rules::End end) { return ends.contains(end); });
}

// The family as one side has it.
struct Side {
  std::vector<std::optional<Bytes>> features;
  std::vector<std::set<size_t>> origins;  // In the base. A member of that is among its own.
  std::vector<std::set<size_t>> heirs;    // The reverse.
  std::vector<bool> is_reshaped;          // Of a member of the base.

  [[nodiscard]] bool reshapes() const { return std::ranges::count(is_reshaped, true) > 0; }
};

class Merger {
 public:
  explicit Merger(const Family& family) : family_(family), count_(family.size()) {
    mine_ = side_of(&Relative::mine, &Relative::my_sources);
    theirs_ = side_of(&Relative::theirs, &Relative::their_sources);
    for (size_t i = 0; i < count_; ++i) {
      // Both sides have given its name to a new feature.
      if (!family[i].base && family[i].mine && family[i].theirs)
        mine_.is_reshaped[i] = theirs_.is_reshaped[i] = true;
    }
  }

  // A neighbour that they have drawn anew may run along a little of one of my features. To give it back its
  // old shape would undo far more than that. So this is the family without such ties, if it has any.
  [[nodiscard]] std::optional<Family> without_redrawn_neighbours() const {
    const auto is_unsure = [](const Relative& one) {
      return one.is_unseen || one.is_in_doubt || one.is_stale;
    };
    if (!mine_.reshapes() || std::ranges::any_of(family_, is_unsure)) return std::nullopt;
    std::optional<Family> rest;
    for (size_t neighbour = 0; neighbour < count_; ++neighbour) {
      if (!is_reshaped_only_by_them(neighbour) || !is_redrawn(neighbour)) continue;
      std::set<size_t> tied = theirs_.origins[neighbour];
      tied.insert(theirs_.heirs[neighbour].begin(), theirs_.heirs[neighbour].end());
      if (still_meets(neighbour, tied) || has_swallowed(neighbour)) continue;
      const auto overlaps = [&](size_t piece) {
        return share_ground(Feature(*mine_.features[piece]), Feature(*theirs_.features[neighbour]));
      };
      for (const size_t own : tied) {
        if (!mine_.is_reshaped[own] || std::ranges::any_of(mine_.heirs[own], overlaps)) continue;
        if (!rest) rest = family_;
        (*rest)[neighbour].their_sources.erase(family_[own].id);
        (*rest)[own].their_sources.erase(family_[neighbour].id);
      }
    }
    return rest;
  }

  FamilyMerge run() {
    result_ = {std::vector<Merged>(count_), std::vector<std::set<FeatureId>>(count_)};
    const bool both = mine_.reshapes() && theirs_.reshapes();
    std::optional<Pairs> pairs = both ? twins() : std::nullopt;
    result_.keeps_my_shapes = mine_.reshapes() && !pairs;
    if (both && !pairs && enforced("rival-splits")) contest_shapes();
    const bool are_twins = pairs.has_value();
    Pairs suspects(count_);
    if (!pairs) std::tie(pairs, suspects) = counterparts();
    for (size_t i = 0; i < count_; ++i) {
      Merged& merged = result_.members[i];
      if (family_[i].is_in_doubt) merged.contested.emplace_back("/geometry");
      if (family_[i].is_stale) contest_differences(i);
      if (family_[i].is_unseen && result_.keeps_my_shapes) {
        merged.feature = family_[i].theirs;
        continue;
      }
      merged.feature = shaper().features[i];
      for (const std::set<size_t>* some : {&suspects[i], &(*pairs)[i]}) {
        for (const size_t under : *some) {
          if (under == i || enforced("fields-reach-pieces")) lay(under, (*pairs)[i], suspects[i], i);
          if (are_twins) contest_rival_joins(under, i);
          if (result_.keeps_my_shapes && under != i) result_.sources[i].insert(family_[under].id);
        }
      }
      keep_own_changes(i, (*pairs)[i]);
      std::ranges::sort(merged.contested);
      merged.contested.erase(std::ranges::unique(merged.contested).begin(), merged.contested.end());
    }
    return std::move(result_);
  }

 private:
  // For each piece of the side whose shapes are kept, the other side's features that lie under it.
  using Pairs = std::vector<std::set<size_t>>;

  [[nodiscard]] const Side& shaper() const { return result_.keeps_my_shapes ? mine_ : theirs_; }
  [[nodiscard]] const Side& other() const { return result_.keeps_my_shapes ? theirs_ : mine_; }

  [[nodiscard]] Side side_of(std::optional<Bytes> Relative::* feature,
                             std::set<FeatureId> Relative::* sources) const {
    Side side{.origins = Pairs(count_), .heirs = Pairs(count_), .is_reshaped = std::vector<bool>(count_)};
    for (size_t i = 0; i < count_; ++i) {
      const Relative& one = family_[i];
      side.features.push_back(one.*feature);
      if (one.base && !same_shape(one.base, one.*feature)) side.is_reshaped[i] = true;
      if (one.base && one.*feature) side.origins[i].insert(i);
      for (const FeatureId source : one.*sources) {
        const size_t origin = std::ranges::lower_bound(family_, source, {}, &Relative::id) - family_.begin();
        side.origins[i].insert(origin);
        side.is_reshaped[origin] = true;
      }
      for (const size_t origin : side.origins[i]) side.heirs[origin].insert(i);
    }
    return side;
  }

  [[nodiscard]] bool is_reshaped_only_by_them(size_t member) const {
    const Relative& one = family_[member];
    return one.base && one.theirs && !mine_.is_reshaped[member] && !same_shape(one.base, one.theirs);
  }

  // Neither its old shape nor its new one has much to do with the other, or with ground that has passed.
  [[nodiscard]] bool is_redrawn(size_t member) const {
    std::vector<Feature> before, after;
    for (const size_t origin : theirs_.origins[member]) before.emplace_back(*family_[origin].base);
    for (const size_t heir : theirs_.heirs[member]) after.emplace_back(*theirs_.features[heir]);
    return lies_mostly_off(Feature(*family_[member].theirs), before) &&
           lies_mostly_off(Feature(*family_[member].base), after);
  }

  // It met one of those members end to end, and still does. So it has only followed their junction.
  [[nodiscard]] bool still_meets(size_t member, const std::set<size_t>& others) const {
    const auto meets_one = [&](std::optional<Bytes> Relative::* side) {
      return std::ranges::any_of(others, [&](size_t other) {
        const std::optional<Bytes>& feature = family_[other].*side;
        return other != member && feature && meet(*(family_[member].*side), *feature);
      });
    };
    return meets_one(&Relative::base) && meets_one(&Relative::theirs);
  }

  // A line that it met end to end has been joined to it. That one's return would double the road, however its
  // vertices have moved since.
  [[nodiscard]] bool has_swallowed(size_t member) const {
    return std::ranges::any_of(theirs_.origins[member], [&](size_t origin) {
      return !family_[origin].theirs && meet(*family_[member].base, *family_[origin].base);
    });
  }

  // If both sides have made just the same shapes, under whatever ids.
  [[nodiscard]] std::optional<Pairs> twins() const {
    std::multimap<BytesView, size_t> own;
    for (size_t i = 0; i < count_; ++i) {
      if (mine_.features[i]) own.emplace(packed_geometry_of(Feature(*mine_.features[i])), i);
    }
    Pairs pairs(count_);
    for (size_t i = 0; i < count_; ++i) {
      if (!theirs_.features[i]) continue;
      const auto twin = own.find(packed_geometry_of(Feature(*theirs_.features[i])));
      if (twin == own.end() || mine_.origins[twin->second].empty()) return std::nullopt;
      pairs[i].insert(own.extract(twin).mapped());
    }
    return own.empty() ? std::optional(std::move(pairs)) : std::nullopt;
  }

  void contest_shapes() {
    for (size_t i = 0; i < count_; ++i) {
      if (mine_.is_reshaped[i] && theirs_.is_reshaped[i])
        result_.members[i].contested.emplace_back(
            mine_.heirs[i].empty() || theirs_.heirs[i].empty() ? "" : "/geometry");
      if (is_reshaped_only_by_them(i)) result_.members[i].contested.emplace_back("/geometry");
    }
  }

  // Nothing tells which of them are my own values, and which are those that they have since changed.
  void contest_differences(size_t piece) {
    for (const size_t origin : mine_.origins[piece]) {
      if (origin == piece) continue;
      const Feature source(*family_[origin].base), own(*mine_.features[piece]);
      for (const std::string& name : changed_fields(source, own).properties) {
        spend(1us);
        if (!same_field(source, own, name))
          result_.members[piece].contested.push_back(pointer_to_property(name));
      }
    }
  }

  // Those with an origin in common. Where a piece has several, their places choose, but leave none out.
  // Places say nothing of a stretch that has been moved. So if a piece has ground that the other side lacks,
  // and a relative has ground that no piece has, that relative is among its suspects, which come second.
  [[nodiscard]] std::pair<Pairs, Pairs> counterparts() const {
    Pairs related(count_), touching(count_), touched_by(count_), suspects(count_);
    for (size_t i = 0; i < count_; ++i) {
      for (const size_t origin : shaper().origins[i])
        related[i].insert(other().heirs[origin].begin(), other().heirs[origin].end());
      for (const size_t under : related[i]) {
        spend(100ns);
        if (related[i].size() > 1 &&
            !share_ground(Feature(*shaper().features[i]), Feature(*other().features[under])))
          continue;
        touching[i].insert(under);
        touched_by[under].insert(i);
      }
    }
    std::vector<std::optional<bool>> has_gained(count_), has_lost(count_);
    for (size_t i = 0; i < count_; ++i) {
      if (touching[i].empty()) continue;
      std::erase_if(related[i], [&](size_t under) {
        if (touched_by[under].empty() || touching[i].contains(under)) return false;
        if (strays(has_gained[i], *shaper().features[i], other(), touching[i]) &&
            strays(has_lost[under], *other().features[under], shaper(), touched_by[under]) &&
            enforced("moved-pieces"))
          suspects[i].insert(under);
        return true;
      });
    }
    return {std::move(related), std::move(suspects)};
  }

  // Whether a feature lies partly off those members of a side. `known` keeps the answer.
  static bool strays(std::optional<bool>& known, const Bytes& feature, const Side& side,
                     const std::set<size_t>& members) {
    if (known) return *known;
    std::vector<Feature> others;
    others.reserve(members.size());
    for (const size_t member : members) others.emplace_back(*side.features[member]);
    return known.emplace(lies_partly_off(Feature(feature), others));
  }

  // What the fields of a feature on the other side started from. A join has begun with its own.
  [[nodiscard]] const Bytes& base_of(size_t under) const {
    return *family_[family_[under].base ? under : *other().origins[under].begin()].base;
  }

  // Gives a piece the changes to the fields of `under`, which is one of `all` that lie under it, or of
  // the `suspects` that may. Those can make a value contested, but not keep it from the piece.
  void lay(size_t under, const std::set<size_t>& all, const std::set<size_t>& suspects, size_t piece) {
    Merged& merged = result_.members[piece];
    const Bytes own = *merged.feature;
    const Bytes& changed = *other().features[under];
    spend(2us + per_kilobyte(30us, Feature(own).properties().size() + Feature(changed).properties().size()));
    const Bytes base = with_properties(Feature(own), Feature(base_of(under)).properties());
    const Bytes laid = with_properties(Feature(own), Feature(changed).properties());
    FieldSet yielding;
    for (const std::string& name : family_[piece].defaults) {
      spend(2us);
      if (result_.keeps_my_shapes && same_field(Feature(own), Feature(*family_[piece].mine), name) &&
          !same_field(Feature(base), Feature(laid), name))
        yielding.properties.insert(name);
    }
    Merged fields = result_.keeps_my_shapes
                        ? merge_changes(base, lay_over(Feature(own), Feature(base), yielding), laid)
                        : merge_changes(base, laid, own);
    std::ranges::move(fields.contested, std::back_inserter(merged.contested));

    // A value that was given to only a part of the piece cannot stand for all of it. Where the rest had it
    // all along, the shaper has changed it there, and may have meant to.
    FieldSet partial;
    for (const std::string& name : changed_fields(Feature(own), Feature(*fields.feature)).properties) {
      const auto lacks_it = [&](size_t one) {
        spend(1us);
        return !same_field(Feature(*other().features[one]), Feature(changed), name);
      };
      if (all.size() + suspects.size() == 1 || same_field(Feature(own), Feature(*fields.feature), name) ||
          !enforced("joins-keep-fixes"))
        continue;
      const auto was_not_given_it = [&](size_t one) {
        return lacks_it(one) || same_field(Feature(base_of(one)), Feature(changed), name);
      };
      const bool is_partial = std::ranges::any_of(all, was_not_given_it);
      if (is_partial || std::ranges::any_of(suspects, lacks_it))
        merged.contested.push_back(pointer_to_property(name));
      if (is_partial && result_.keeps_my_shapes) partial.properties.insert(name);
    }
    merged.feature = lay_over(Feature(*fields.feature), Feature(own), partial);
  }

  // Where the sources of two equal joins differed, neither side has left the field as it was.
  void contest_rival_joins(size_t own, size_t piece) {
    Merged& merged = result_.members[piece];
    const Feature mine(*mine_.features[own]), theirs(*theirs_.features[piece]);
    FieldSet chosen;
    for (const std::string& name : changed_fields(mine, theirs).properties) {
      const auto differs = [&](size_t origin) {
        spend(1us);
        return !same_field(Feature(*family_[origin].base), Feature(base_of(own)), name);
      };
      if (same_field(mine, theirs, name) || std::ranges::none_of(mine_.origins[own], differs)) continue;
      merged.contested.push_back(pointer_to_property(name));
      chosen.properties.insert(name);
    }
    merged.feature = lay_over(Feature(*merged.feature), mine, chosen);
  }

  // A field that they have changed on a feature which both sides keep merges as if that were in no family.
  void keep_own_changes(size_t piece, const std::set<size_t>& all) {
    const Relative& one = family_[piece];
    Merged& merged = result_.members[piece];
    if (!one.base || !one.mine || !one.theirs) return;
    // Of rival splits, each may have left its id to another part.
    if (!all.contains(piece) && theirs_.heirs[piece].size() > 1) return;
    spend(2us + per_kilobyte(30us, one.base->size() + one.mine->size() + one.theirs->size()));
    const Bytes alone = *merge_changes(one.base, one.mine, one.theirs).feature;
    const Feature base(*one.base), theirs(*one.theirs);
    FieldSet kept;
    for (const std::string& name : changed_fields(Feature(*merged.feature), Feature(alone)).properties) {
      // My change of a feature that they no longer have can land only on what has taken its place.
      const auto has_no_other_place = [&](size_t under) {
        spend(1us);
        return !result_.keeps_my_shapes && !family_[under].theirs &&
               !same_field(Feature(base_of(under)), Feature(*family_[under].mine), name);
      };
      spend(2us);
      if (same_field(base, theirs, name) || same_field(Feature(*merged.feature), Feature(alone), name) ||
          std::ranges::any_of(all, has_no_other_place))
        continue;
      // Without its base, any value may be a change of theirs. That is no reason for a further clash.
      const std::string place = pointer_to_property(name);
      if (one.is_unseen && std::ranges::count(merged.contested, place) == 0) continue;
      merged.contested.push_back(place);
      kept.properties.insert(name);
    }
    merged.feature = lay_over(Feature(*merged.feature), Feature(alone), kept);
  }

  const Family& family_;
  size_t count_;
  Side mine_, theirs_;
  FamilyMerge result_;
};

}  // namespace

void Relative::become_unseen() {
  is_unseen = true;
  base = mine = *make_feature({}, "null");
}

std::vector<Family> families_among(std::vector<Relative> relatives) {
  std::ranges::sort(relatives, {}, &Relative::id);
  std::vector<size_t> heads(relatives.size());
  std::iota(heads.begin(), heads.end(), 0);
  const auto head_of = [&](size_t i) {
    while (heads[i] != i) i = heads[i] = heads[heads[i]];
    return i;
  };
  for (size_t i = 0; i < relatives.size(); ++i) {
    Relative& one = relatives[i];
    if (!one.mine) one.my_sources.clear();
    if (!one.theirs) one.their_sources.clear();
    for (std::set<FeatureId>* sources : {&one.my_sources, &one.their_sources}) {
      std::erase_if(*sources, [&](FeatureId id) {
        const auto source = std::ranges::lower_bound(relatives, id, {}, &Relative::id);
        if (id == one.id || source == relatives.end() || source->id != id || !source->base) return true;
        heads[head_of(source - relatives.begin())] = head_of(i);
        return false;
      });
    }
  }
  std::map<size_t, Family> by_head;
  for (size_t i = 0; i < relatives.size(); ++i) by_head[head_of(i)].push_back(std::move(relatives[i]));
  std::vector<Family> families;
  for (auto& [head, family] : by_head) {
    if (family.size() > 1) families.push_back(std::move(family));
  }
  return families;
}

std::set<std::string> FamilyMerge::contested() const {
  std::set<std::string> places;
  for (const Merged& member : members) places.insert(member.contested.begin(), member.contested.end());
  return places;
}

FamilyMerge merge_family(const Family& family) {
  Merger merger(family);
  std::optional<Family> rest = merger.without_redrawn_neighbours();
  if (!rest) return merger.run();
  FamilyMerge whole{.sources = std::vector<std::set<FeatureId>>(family.size()), .keeps_my_shapes = true};
  for (const Relative& one : family) {
    spend(2us);
    whole.members.push_back(merge_changes(one.base, one.mine, one.theirs));
  }
  for (const Family& part : families_among(*std::move(rest))) {
    FamilyMerge merge = Merger(part).run();
    for (size_t i = 0; i < part.size(); ++i) {
      const size_t place = std::ranges::lower_bound(family, part[i].id, {}, &Relative::id) - family.begin();
      whole.members[place] = std::move(merge.members[i]);
      whole.sources[place] = std::move(merge.sources[i]);
    }
  }
  return whole;
}

Duration cost_to_merge(const Family& family) {
  Duration cost{};
  for (const Relative& one : family) {
    for (const std::optional<Bytes>* side : {&one.base, &one.mine, &one.theirs}) {
      if (*side)
        cost += 2us + per_kilobyte(may_contain(Feature(**side), GeometryType::polygon) ? 300us : 30us,
                                   (*side)->size());
    }
  }
  return cost;
}

}  // namespace varde
