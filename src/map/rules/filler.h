// The values that the server fills in: defaults and generated fields.
//
// A generated field follows from the rest of its feature, or from the write that last changed that. So it is
// nobody's edit: merges leave it out, and work it out again for their result.
#pragma once

#include "map/feature/merge.h"
#include "map/feature/patch.h"
#include "map/rules/filling.h"
#include "map/rules/schema.h"

namespace varde::rules {

// Those that the "properties" of a JSON Schema ask for. `in_degrees` is of the collection's coordinates.
Result<std::vector<Filling>> fillings_in(BytesView properties, bool in_degrees);
std::string_view name_of(Filling::Kind kind);     // As "x-varde-generated" has it.
Filling::Kind kind_named(std::string_view name);  // Or by_default.
bool can_be_checked(const Filling& filling);      // Whether Filler::check() can find a fault with it.

// Immutable, so any thread may use it.
class Filler {
 public:
  // One write of one feature.
  struct Occasion {
    std::string author;  // Empty in a cluster without accounts.
    Timestamp date{};
    uint64_t seed = 0;            // With the feature's id and the field's name, it decides a new UUID.
    std::set<std::string> taken;  // The fields in which a new feature has another's UUID.
    bool is_overdue = false;      // What it replaces is a workspace's edit from before the rules.
  };

  Filler() = default;
  explicit Filler(std::vector<Filling> fillings);

  [[nodiscard]] const std::vector<Filling>& fillings() const { return fillings_; }
  [[nodiscard]] const FieldSet& generated() const { return generated_; }
  // A hash of each generated one, in order.
  [[nodiscard]] const std::vector<uint32_t>& marks() const { return marks_; }
  // The generated fields that a write of `written` decides, whatever another writer has made of them.
  [[nodiscard]] std::vector<std::string> decided_by(const FieldSet& written) const;

  [[nodiscard]] Bytes with_defaults(Feature added) const;
  // Only with those that `replaced` has, so that to send a feature a second time changes nothing.
  [[nodiscard]] Bytes with_defaults_of(Feature replaced, Feature sent) const;
  // With null in the fields that it lacks and that are empty, where that keeps a default away.
  [[nodiscard]] Bytes with_nulls(Feature added, const std::set<std::string>& empty) const;
  // Fails if fill() would replace a UUID that `after` has.
  [[nodiscard]] Status check_keeps_uuids(std::optional<Feature> before, Feature after,
                                         const Occasion& occasion) const;
  // What is stored when `after` replaces `before`. In a workspace, `base` is the version that it began with.
  // The result may be past the size limit.
  [[nodiscard]] Bytes fill(std::optional<Feature> base, std::optional<Feature> before, Feature after,
                           const Occasion& occasion) const;
  [[nodiscard]] Duration cost(Feature feature) const;
  // Of a feature that was stored before the rules. It may lack the values.
  [[nodiscard]] std::optional<Fault> check(Feature feature) const;

  [[nodiscard]] Bytes without_generated(Feature feature) const;
  // Without the defaults that it has too, so that it is the same as it is sent and as it is stored.
  [[nodiscard]] Bytes without_filled(Feature feature) const;
  // Completes the result of merging features without their generated fields. It is my edit, unless it leaves
  // theirs as it is. `writer` is the feature with my time and name: `mine`, or what this is a piece of.
  [[nodiscard]] Bytes restore(Feature merged, std::optional<Feature> mine, std::optional<Feature> theirs,
                              std::optional<Feature> writer) const;
  // As merge_changes().
  [[nodiscard]] Merged merge(const std::optional<Bytes>& base, const std::optional<Bytes>& mine,
                             const std::optional<Bytes>& theirs) const;
  [[nodiscard]] bool differ_only_in_generated(Feature a, Feature b) const;

 private:
  std::vector<Filling> fillings_;
  FieldSet generated_;
  std::vector<uint32_t> marks_;
};

// As stored JSON. Empty unless the feature has a text there that can serve as one.
BytesView uuid_in(Feature feature, const std::string& field);

}  // namespace varde::rules
