// What an enforced collection demands of each feature by itself: its JSON Schema, and a valid geometry.
#pragma once

#include <memory>

#include "map/feature/feature.h"

namespace varde::rules {

inline constexpr size_t kTextForAnyPattern = 25'000;  // Longer ones may be past a large pattern's limit.

struct Fault {
  enum class Kind : uint8_t { schema, geometry_type, validity, generated };
  Kind kind{};
  std::string field;   // A nested one is a path, such as address.lines[0].
  std::string detail;  // Says what is wrong with the field, and names it.
};

// Cheap to copy. Any thread may use it.
class Schema {
 public:
  // Takes the schema's "properties", and its other keywords as an object. Either may be empty.
  // Refuses every keyword that it could not enforce. docs/guides/rules.md lists those that it can.
  static Result<Schema> compile(BytesView properties, BytesView keywords);

  // The first one. `former` are the properties that it replaces, as for Constraint::check().
  [[nodiscard]] std::optional<Fault> check(Feature feature, BytesView former = {}) const;
  [[nodiscard]] Duration cost(Feature feature) const;

 private:
  struct Compiled;
  explicit Schema(std::shared_ptr<const Compiled> compiled) : compiled_(std::move(compiled)) {}

  std::shared_ptr<const Compiled> compiled_;
};

}  // namespace varde::rules
