// The catalogue's rules, compiled for the writers of each collection.
#pragma once

#include "catalog/cache/view.h"
#include "map/rules/schema.h"

namespace varde {

namespace rules {
class Filler;
}

// A reference, with both its ends.
struct Referral {
  CollectionId from = 0, to = 0;
  std::string field, key;
  Reference::OnDelete on_delete{};
  bool stands = false;  // The features are known to obey it.
  bool to_client_ids = false;
};

// What binds the writers of one collection.
struct Ruling {
  std::vector<rules::Schema> schemas;
  bool no_overlap = false;
  std::set<CollectionId> crossers;   // Their lines must keep out of its polygons.
  std::set<CollectionId> obstacles;  // Its lines must keep out of their polygons.
  std::set<CollectionId> network;    // Those whose ends its lines' are joined to, with itself. Or none.
  // The fields of each, and whether the features are known to obey it.
  std::map<std::vector<std::string>, bool> unique_keys;
  std::shared_ptr<const rules::Filler> filler;  // Null if nothing is filled in.
  std::vector<Referral> referrals;              // From it, and to it.

  [[nodiscard]] bool concerns_neighbours() const {
    return no_overlap || !crossers.empty() || !obstacles.empty();
  }
};

// Requires rules that the catalogue has accepted.
rules::Schema schema_of(const Rules& rules);

class RuleBook {
 public:
  // Null if nothing binds them. It is the same object until a rule that binds them changes.
  std::shared_ptr<const Ruling> of(const CatalogView& view, CollectionId collection);
  // One that fills in nothing if there is no other.
  std::shared_ptr<const rules::Filler> filler(const CatalogView& view, CollectionId collection);
  // Rises when the rules that bind anybody have changed, and not with a title. It means nothing to other
  // hosts.
  uint64_t edition(const CatalogView& view);
  // The latest of any collection, since a landing names none and a rule may bind several.
  Ending last_ending(const CatalogView& view);

 private:
  // Rulings are compiled from these alone, so that nothing else can outdate one.
  struct Binding {
    CollectionId collection = 0;
    Rules rules;
    bool stands = false;  // Otherwise they are proposed.
    bool operator==(const Binding&) const = default;
  };

  void follow(const CatalogView& view);
  [[nodiscard]] std::set<CollectionId> network_of(CollectionId id) const;
  [[nodiscard]] std::shared_ptr<const Ruling> compile(const CatalogView& view, CollectionId id) const;

  uint64_t revision_ = 0, edition_ = 0;
  Ending ending_;
  std::vector<Binding> binding_;
  std::map<CollectionId, std::shared_ptr<const Ruling>> rulings_;
};

}  // namespace varde
