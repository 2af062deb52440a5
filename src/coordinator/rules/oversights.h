// A reference joins two features, so a write to one can spoil a colleague's work on the other. A writer
// cannot have meant that if the other has changed after the map that they saw. There are three such cases:
//
//   a deletion   erases a feature, or clears its reference
//   a split      leaves a feature with one piece, while it may belong to another
//   a reference  names a feature that has been split, or a key that has changed hands
//
// Where no history tells what the writer saw of a newer version, they have not seen it.
#pragma once

#include "coordinator/pieces/cuts.h"
#include "coordinator/rules/references.h"

namespace varde {

struct Oversight {
  enum class Kind : uint8_t { deletion, split, reference };
  Kind kind{};
  FeatureKey own;     // That the writer has deleted, split or made to refer.
  std::string field;  // That refers, unless it is a deletion.
  FeatureKey other;
  Row theirs;
  std::optional<Bytes> merged;                          // What the writes make of the other.
  Conflict::Change change = Conflict::Change::updated;  // Also where no history tells that it is new.
  std::shared_ptr<const std::set<FeatureId>> pieces;    // Of a split: all that the writer has tied together.
};

class Oversights {
 public:
  static constexpr const char* kShape = "";  // Among fields.

  struct Written {
    FeatureKey key;
    std::optional<Feature> before, after;
    // The time of the map on which the writer decided a field that refers, or the shape.
    FunctionRef<Timestamp(const std::string&)> seen;
    // Whether they have decided that field for the version that it replaces, though they have not changed it.
    FunctionRef<bool(const std::string&)> is_confirmed;
    bool is_by_rule = false;  // A deletion has changed it, and not the writer.
  };

  explicit Oversights(const Context& context) : context_(context) {}

  // Each replaces what was noted of the same feature.
  void note(const Written& written, const std::shared_ptr<const Ruling>& ruling);
  // It erases the other, or else clears those fields of it. `seen` is before the other's version.
  void note_deletion(Oversight deletion, std::vector<std::string> cleared, Timestamp seen);
  [[nodiscard]] bool empty() const { return deletions_.empty() && claims_.empty() && reshaped_.empty(); }
  [[nodiscard]] std::vector<FeatureKey> reshaped() const;  // Of the targets. find() needs their ties.
  [[nodiscard]] size_t bytes() const { return bytes_; }

  // The view's time must be exact. The result holds for as long as `reads` give the same answers.
  Task<Result<std::vector<Oversight>>> find(Reader& reader, View view, const TiesByFeature& ties,
                                            std::vector<Query>& reads) const;

 private:
  class Finder;
  using Field = std::pair<FeatureKey, std::string>;
  struct Deletion {
    Oversight oversight;
    std::vector<std::string> cleared;
    Timestamp seen{};
  };
  struct Claim {
    Referral referral;
    Bytes name;
    Timestamp seen{};
  };
  struct Reshaped {
    std::shared_ptr<const Ruling> ruling;
    Referable names;
    bool is_deleted = false;
    Timestamp seen{};
  };

  const Context& context_;
  std::map<FeatureKey, Deletion> deletions_;  // By the feature that each reaches.
  std::map<Field, Claim> claims_;
  std::map<FeatureKey, Reshaped> reshaped_;
  std::set<FeatureKey> renamed_;
  std::set<Field> decided_;
  std::map<FeatureKey, Bytes> passed_on_;  // To an heir.
  size_t bytes_ = 0;
};

}  // namespace varde
