#include "map/pieces/family.h"

#include <map>
#include <numeric>
#include <ranges>

#include "base/allowance.h"
#include "base/effort.h"
#include "base/rules.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

// Of a piece and a feature that lies under it. Rival splits would have them by the square.
constexpr size_t kMostPairs = 100'000;

bool same_shape(const std::optional<Bytes>& a, const std::optional<Bytes>& b) {
  return a && b ? packed_geometry_of(Feature(*a)) == packed_geometry_of(Feature(*b)) : !a && !b;
}

// Without its shape, and with just that field.
Bytes field_of(const Bytes& feature, const std::string& name) {
  static const Bytes blank = *make_feature({}, "null");
  const Bytes fields = with_properties(Feature(blank), Feature(feature).properties());
  spend(1us + per_kilobyte(2us, fields.size()));
  return project(Feature(fields), std::span(&name, 1));
}

std::set<std::string> differences(const Bytes& a, const Bytes& b) {
  spend(1us + per_kilobyte(10us, Feature(a).properties().size() + Feature(b).properties().size()));
  std::set<std::string> names = changed_fields(Feature(a), Feature(b)).properties;
  std::erase_if(names, [&](const std::string& name) {
    spend(1us);
    return same_field(Feature(a), Feature(b), name);
  });
  return names;
}

using Links = std::map<size_t, bool>;  // To members, with whether each is sure.

// The family as one side has it.
struct Side {
  std::vector<std::optional<Bytes>> features;
  std::vector<Links> origins;     // In the base. A member of that is among its own.
  std::vector<Links> heirs;       // The reverse.
  std::vector<bool> is_reshaped;  // Of a member of the base.

  [[nodiscard]] bool reshapes() const { return std::ranges::count(is_reshaped, true) > 0; }
  [[nodiscard]] bool has_sure_heir(size_t member) const {
    return std::ranges::any_of(std::views::values(heirs[member]), std::identity());
  }
  [[nodiscard]] bool has_sure_origins(size_t member) const {
    return !origins[member].empty() &&
           std::ranges::all_of(std::views::values(origins[member]), std::identity());
  }
};

class Merger {
 public:
  Merger(const Family& family, const std::set<std::string>& keys)
      : family_(family), keys_(keys), count_(family.size()), changes_(count_) {
    mine_ = side_of(&Relative::mine, &Relative::my_sources);
    theirs_ = side_of(&Relative::theirs, &Relative::their_sources);
    for (size_t i = 0; i < count_; ++i) {
      // Both sides have given its name to a new feature.
      if (!family[i].base && family[i].mine && family[i].theirs)
        mine_.is_reshaped[i] = theirs_.is_reshaped[i] = true;
      if (!family[i].base && family[i].mine && family[i].is_in_doubt) mine_.is_reshaped[i] = true;
    }
  }

  FamilyMerge run() {
    result_ = {std::vector<Merged>(count_), std::vector<Sources>(count_)};
    if (mine_.reshapes() && theirs_.reshapes()) twins_ = twins();
    // A change that has no sure place in their shapes brings its feature back.
    const bool is_homeless = contest_homeless(&Relative::mine, theirs_);
    contest_homeless(&Relative::theirs, mine_);
    result_.keeps_my_shapes = !twins_ && (mine_.reshapes() || is_homeless);
    if (result_.keeps_my_shapes && theirs_.reshapes() && enforced("rival-splits")) contest_shapes();
    for (size_t i = 0; i < count_; ++i) {
      Merged& merged = result_.members[i];
      if (family_[i].is_in_doubt) merged.contested.emplace_back("/geometry");
      if (family_[i].is_stale) contest_differences(i);
      const bool is_as_held = family_[i].is_unseen && result_.keeps_my_shapes;
      merged.feature = is_as_held ? family_[i].theirs : shaper().features[i];
      if (merged.feature && !is_as_held) lay_changes(i);
      if (merged.feature && twins_) contest_rival_joins((*twins_)[i], i);
      std::ranges::sort(merged.contested);
      merged.contested.erase(std::ranges::unique(merged.contested).begin(), merged.contested.end());
    }
    return std::move(result_);
  }

 private:
  // The other side's changes of one field, under one piece.
  struct Offer {
    size_t from = 0;  // The piece itself, if that has changed. Or else one that is sure to lie under it.
    bool is_sure = false;
    size_t count = 0;
    bool is_divided = false;  // They are to different values.
  };

  [[nodiscard]] const Side& shaper() const { return result_.keeps_my_shapes ? mine_ : theirs_; }
  [[nodiscard]] const Side& other() const { return result_.keeps_my_shapes ? theirs_ : mine_; }

  [[nodiscard]] Side side_of(std::optional<Bytes> Relative::* feature, Sources Relative::* sources) const {
    Side side{{}, std::vector<Links>(count_), std::vector<Links>(count_), std::vector<bool>(count_)};
    for (size_t i = 0; i < count_; ++i) {
      const Relative& one = family_[i];
      side.features.push_back(one.*feature);
      if (one.base && !same_shape(one.base, one.*feature)) side.is_reshaped[i] = true;
      if (one.base && one.*feature) side.origins[i][i] = true;
      for (const auto& [source, is_sure] : one.*sources) {
        spend(200ns);
        const size_t origin = std::ranges::lower_bound(family_, source, {}, &Relative::id) - family_.begin();
        side.origins[i][origin] = is_sure || !enforced("doubtful-pieces");
        side.is_reshaped[origin] = true;
      }
      for (const auto& [origin, is_sure] : side.origins[i]) side.heirs[origin][i] = is_sure;
    }
    return side;
  }

  // Mine for each of theirs, if both sides have made just the same shapes. Only sure pieces may differ in
  // their ids.
  [[nodiscard]] std::optional<std::vector<size_t>> twins() const {
    const auto is_the_same = [&](size_t i) { return same_shape(family_[i].mine, family_[i].theirs); };
    std::multimap<BytesView, size_t> own;
    for (size_t i = 0; i < count_; ++i) {
      if (family_[i].mine && !is_the_same(i)) own.emplace(packed_geometry_of(Feature(*family_[i].mine)), i);
    }
    std::vector<size_t> twins(count_);
    std::iota(twins.begin(), twins.end(), 0);
    for (size_t i = 0; i < count_; ++i) {
      if (!family_[i].theirs || is_the_same(i)) continue;
      const auto twin = own.find(packed_geometry_of(Feature(*family_[i].theirs)));
      if (twin == own.end() || !mine_.has_sure_origins(twin->second) || !theirs_.has_sure_origins(i))
        return std::nullopt;
      twins[i] = own.extract(twin).mapped();
    }
    return own.empty() ? std::optional(std::move(twins)) : std::nullopt;
  }

  // Those that one side has changed and the other has deleted, with no sure heir. Returns whether there is
  // one.
  bool contest_homeless(std::optional<Bytes> Relative::* changed, const Side& deleter) {
    bool found = false;
    for (size_t i = 0; i < count_; ++i) {
      const Relative& one = family_[i];
      if (!one.base || !(one.*changed) || deleter.has_sure_heir(i) ||
          differences(*one.base, *(one.*changed)).empty())
        continue;
      result_.members[i].contested.emplace_back("");
      found = true;
    }
    return found;
  }

  void contest_shapes() {
    for (size_t i = 0; i < count_; ++i) {
      const Relative& one = family_[i];
      const bool is_rival = mine_.is_reshaped[i] && theirs_.is_reshaped[i];
      if (is_rival && (mine_.heirs[i].empty() || theirs_.heirs[i].empty())) {
        result_.members[i].contested.emplace_back("");
      } else if (is_rival || (one.theirs && !same_shape(one.base, one.theirs))) {
        result_.members[i].contested.emplace_back("/geometry");
      }
    }
  }

  // Nothing tells which of them are my own values, and which are those that they have since changed.
  void contest_differences(size_t piece) {
    for (const size_t origin : std::views::keys(mine_.origins[piece])) {
      if (origin == piece) continue;
      for (const std::string& name : differences(*family_[origin].base, *mine_.features[piece]))
        result_.members[piece].contested.push_back(pointer_to_property(name));
    }
  }

  // The other side's features that have an origin in common with it. Those that only may have, say nothing of
  // its fields.
  Links under(size_t piece) {
    if (twins_) return {{(*twins_)[piece], true}};
    Links all;
    for (const auto& [origin, is_sure] : shaper().origins[piece]) {
      const Links& heirs = other().heirs[origin];
      const bool is_affordable = heirs.size() < 2 || (pairs_ += heirs.size()) <= kMostPairs;
      for (const auto& [heir, is_heir] : heirs | std::views::take(is_affordable ? heirs.size() : 1)) {
        spend(200ns);
        if (is_heir) all[heir] |= is_sure && is_affordable;
        if (result_.keeps_my_shapes && heir != piece)
          result_.sources[piece][family_[heir].id] |= is_sure && is_heir && is_affordable;
      }
    }
    if (family_[piece].base && other().features[piece]) all[piece] = true;
    return all;
  }

  // What the fields of a feature on the other side started from. A join has begun with its own.
  [[nodiscard]] const Bytes& base_of(size_t under) const {
    const Links& origins = other().origins[under];
    if (family_[under].base) return *family_[under].base;
    return origins.empty() ? *other().features[under] : *family_[origins.begin()->first].base;
  }

  void lay_changes(size_t piece) {
    const Links all = under(piece);
    std::map<std::string, Offer> offers;
    for (const auto& [one, is_sure] : all) {
      const Bytes& changed = *other().features[one];
      if (!changes_[one]) changes_[one] = differences(base_of(one), changed);
      for (const std::string& name : *changes_[one]) {
        spend(1us);
        Offer& offer = offers.try_emplace(name, one, is_sure).first->second;
        ++offer.count;
        offer.is_divided |= !same_field(Feature(changed), Feature(*other().features[offer.from]), name);
        if (one == piece || (is_sure && !offer.is_sure))
          std::tie(offer.from, offer.is_sure) = std::pair(one, true);
      }
    }
    const bool is_certain = std::ranges::all_of(std::views::values(all), std::identity());
    for (const auto& [name, offer] : offers)
      lay(name, offer, piece, is_certain && (offer.count == all.size() || !enforced("joins-keep-fixes")));
  }

  // `is_everywhere` if the change was made to all that lies under the piece.
  void lay(const std::string& name, const Offer& offer, size_t piece, bool is_everywhere) {
    if (offer.from != piece && !enforced("fields-reach-pieces")) return;
    Merged& merged = result_.members[piece];
    const Bytes base = field_of(base_of(offer.from), name), own = field_of(*merged.feature, name);
    const Bytes changed = field_of(*other().features[offer.from], name);
    const bool is_default = family_[piece].defaults.contains(name);
    const Merged field = result_.keeps_my_shapes ? merge_changes(base, is_default ? base : own, changed)
                                                 : merge_changes(base, changed, own);
    std::ranges::copy(field.contested, std::back_inserter(merged.contested));
    const bool differs = !same_field(Feature(*field.feature), Feature(own), name);

    const bool is_its_own = offer.from == piece || (twins_ && !(keys_.contains(name) && family_[piece].base));
    const bool was_empty = same_field(Feature(base), Feature(*make_feature({}, "null")), name);
    // A key passes only to the piece that has taken over the old one.
    const bool may_pass =
        offer.is_sure && !twins_ &&
        (!keys_.contains(name) || (!was_empty && same_field(Feature(base), Feature(own), name)));
    const bool is_plain = is_everywhere && !offer.is_divided &&
                          (is_its_own || (may_pass && (!was_empty || is_copy(piece, offer.from))));
    if (!is_plain && (differs || offer.is_divided)) merged.contested.push_back(pointer_to_property(name));
    // A neighbour keeps its own value, unless mine has no other place.
    const bool i_insist =
        !result_.keeps_my_shapes && may_pass && !(family_[piece].base && family_[offer.from].theirs);
    if (differs && (is_plain || is_its_own || i_insist)) {
      spend(per_kilobyte(2us, merged.feature->size()));
      merged.feature = lay_over(Feature(*merged.feature), Feature(*field.feature), {.properties = {name}});
    }
  }

  // Whether a piece has the values of its source, as that was or as it is. Or else it may be another thing.
  [[nodiscard]] bool is_copy(size_t piece, size_t source) const {
    const auto is_excused = [&](const std::string& name) {
      return keys_.contains(name) || family_[piece].defaults.contains(name);
    };
    const auto is_like = [&](const Bytes& one) {
      return std::ranges::all_of(differences(one, *shaper().features[piece]), is_excused);
    };
    const std::optional<Bytes>& kept = shaper().features[source];
    return is_like(base_of(source)) || (kept && is_like(*kept));
  }

  // Where the sources of two equal joins differed, neither side has left the field as it was.
  void contest_rival_joins(size_t own, size_t piece) {
    Merged& merged = result_.members[piece];
    FieldSet chosen;
    for (const std::string& name : differences(*mine_.features[own], *theirs_.features[piece])) {
      const auto differs = [&](size_t origin) {
        spend(1us);
        return !same_field(Feature(*family_[origin].base), Feature(base_of(own)), name);
      };
      if (!mine_.origins[own].empty() && std::ranges::none_of(std::views::keys(mine_.origins[own]), differs))
        continue;
      merged.contested.push_back(pointer_to_property(name));
      chosen.properties.insert(name);
    }
    merged.feature = lay_over(Feature(*merged.feature), Feature(*mine_.features[own]), chosen);
  }

  const Family& family_;
  const std::set<std::string>& keys_;
  size_t count_, pairs_ = 0;
  Side mine_, theirs_;
  std::optional<std::vector<size_t>> twins_;
  std::vector<std::optional<std::set<std::string>>> changes_;  // To the fields, on the other side.
  FamilyMerge result_;
};

// Doubts chain through a town that they have drawn anew, and "mine" for one road would undo all of it. Each
// feature is then asked about by itself. Returns whether that was so.
bool drop_far_reaching_doubts(Family& family) {
  constexpr ptrdiff_t kMostGuessedPieces = 16;
  const auto is_guessed = [](const Relative& one) {
    return !std::ranges::all_of(std::views::values(one.their_sources), std::identity());
  };
  if (std::ranges::count_if(family, is_guessed) <= kMostGuessedPieces) return false;
  for (Relative& one : family) {
    const size_t dropped = std::erase_if(one.their_sources, [&](const auto& tie) {
      if (tie.second) return false;
      std::ranges::lower_bound(family, tie.first, {}, &Relative::id)->is_in_doubt = true;
      return true;
    });
    // What it still descends from is not all that lies under it.
    one.is_in_doubt |= dropped > 0 && (one.base || !one.their_sources.empty());
  }
  return true;
}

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
    for (Sources* sources : {&one.my_sources, &one.their_sources}) {
      std::erase_if(*sources, [&](const auto& tie) {
        const FeatureId id = tie.first;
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
    if (drop_far_reaching_doubts(family)) {
      std::ranges::move(families_among(std::move(family)), std::back_inserter(families));
    } else if (family.size() > 1 || family.front().is_in_doubt) {
      families.push_back(std::move(family));
    }
  }
  return families;
}

std::set<std::string> FamilyMerge::contested() const {
  std::set<std::string> places;
  for (const Merged& member : members) places.insert(member.contested.begin(), member.contested.end());
  return places;
}

FamilyMerge merge_family(const Family& family, const std::set<std::string>& keys) {
  return Merger(family, keys).run();
}

Duration cost_to_merge(const Family& family) {
  Duration cost{};
  for (const Relative& one : family) {
    for (const std::optional<Bytes>* side : {&one.base, &one.mine, &one.theirs}) {
      if (*side) cost += 2us + per_kilobyte(10us, (*side)->size());
    }
  }
  return cost;
}

}  // namespace varde
