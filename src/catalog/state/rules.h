// What a collection demands of its features, as the catalogue keeps it. coordinator/rules/rule_book.h applies
// it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/format.h"
#include "base/shared_bytes.h"
#include "base/types.h"
#include "map/rules/filling.h"

namespace varde {

struct Index {
  std::vector<std::string> fields;
  bool unique = false;
  bool operator==(const Index&) const = default;
};

inline constexpr Format kFieldRulesFormat = 6;  // Of fillings, references and labelled codes.

// A property whose value, unless it is null, names a feature.
struct Reference {
  enum class OnDelete : uint8_t { refuse, clear, cascade };
  static constexpr CollectionId kItself = 0;  // So that it holds for a new collection, and for a copy.
  std::string field;
  CollectionId target = kItself;
  std::string key;  // A unique field of the target, or empty for its id.
  OnDelete on_delete{};
  bool operator==(const Reference&) const = default;
};

// They include that every geometry is valid, unless `only_indexes`.
struct Rules {
  Bytes properties, keywords;  // Of a JSON Schema: its "properties", and its other keywords as an object.
  bool no_overlap = false;
  std::set<CollectionId> not_crossed_by;
  std::vector<Index> indexes;
  bool only_indexes = false;  // The members before those are then empty. The later ones need not be.
  std::vector<Filling> fillings;
  std::vector<Reference> references;  // In the order of their fields.
  std::set<CollectionId>
      joints;  // None, or Reference::kItself and the others whose ends are joined to its own.
  static constexpr std::tuple kAdded{Added{4, &Rules::indexes}, Added{kFieldRulesFormat, &Rules::fillings}};
  bool operator==(const Rules&) const = default;

  // These three are in rules.cc. They are about the other collections that the rules name, and so bind.
  [[nodiscard]] std::set<CollectionId> others() const;
  void forget(CollectionId other);
  void forget_others();
};

struct Violation {
  enum class Rule : uint8_t {
    schema,
    geometry_type,
    validity,
    no_overlap,
    not_crossed_by,
    unique,
    reference,
    generated,
    joints
  };
  struct Culprit {
    std::string collection;
    Bytes id;                       // As JSON. Empty if the server has yet to give it one.
    std::optional<uint32_t> write;  // The request's last write to it.
    bool operator==(const Culprit&) const = default;
  };
  Rule rule{};
  Culprit feature;
  std::string field;
  std::optional<Culprit> other;
  std::string detail;  // A whole sentence.
  struct Junction {
    uint64_t x = 0, y = 0;  // The bits of doubles.
    uint64_t token = 0;
    std::vector<Culprit> features;
    bool operator==(const Junction&) const = default;
  };
  std::optional<Junction> junction;
  static constexpr std::tuple kAdded{Added{6, &Violation::junction}};
  bool operator==(const Violation&) const = default;
};
using Violations = std::vector<Violation>;

inline constexpr size_t kMostViolations = 100;  // In one refusal.

// What else of a collection can be changed.
struct Terms {
  SharedBytes description;
  Duration history{};
  bool needs_approval = false;
  bool operator==(const Terms&) const = default;
};

// Rules that are to replace a collection's own, once its features have been checked. Writes heed both
// meanwhile.
struct Proposal {
  uint64_t id = 0;  // So that a check cannot vouch for a later proposal of the same rules.
  Rules rules;
  Violations violations;       // If there are any, it has failed and binds nobody.
  std::optional<Terms> terms;  // They take effect together with the rules.
  static constexpr std::tuple kAdded{Added{3, &Proposal::terms}};
  bool operator==(const Proposal&) const = default;

  [[nodiscard]] bool pending() const { return violations.empty(); }
};

}  // namespace varde
