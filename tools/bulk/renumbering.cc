#include "bulk/renumbering.h"

#include "base/hash.h"
#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

// As a float, so that it outlasts most roundings.
uint64_t roughly(double number, uint64_t seed) {
  return hash64(fmt::format("{}", static_cast<float>(number)), seed);
}

// What a row is known by. Each is zero if the row lacks it.
struct Traits {
  uint64_t shape = 0, rough_shape = 0, values = 0;

  explicit Traits(Feature feature) {
    if (feature.has_geometry()) shape = hash64(with_id(Feature(with_properties(feature, "null")), {}, {}));
    const Geometry geometry = feature.geometry();
    for_each_vertex(geometry, [&](const Vertex& vertex) {
      rough_shape = roughly(vertex.y, roughly(vertex.x, rough_shape));
    });
    for (const auto& [key, value] : json::members(feature.properties())) {
      const std::optional<double> number = parse_number<double>(value);
      const bool is_fraction = number && *number != std::trunc(*number);
      if (value == "null") continue;
      values += is_fraction ? roughly(*number, hash64(key))
                            : hash64(number ? fmt::format("{}", *number) : Bytes(value), hash64(key));
    }
  }

  // Those that `other` lacks. A row that has kept its geometry is itself, whatever its values.
  [[nodiscard]] std::vector<uint64_t> beyond(const std::optional<Traits>& other) const {
    std::vector<uint64_t> traits;
    if (other && shape != 0 && shape == other->shape) return traits;
    traits.push_back(shape);
    if (!other || rough_shape != other->rough_shape) traits.push_back(rough_shape);
    if (!other || values != other->values) traits.push_back(values);
    std::erase(traits, 0);
    return traits;
  }
};

}  // namespace

void Renumbering::survey(Feature in_file, const ExportBase::Entry* own) {
  const Traits is(in_file);
  if (own == nullptr || own->exported.empty()) {
    for (const uint64_t trait : is.beyond({})) gained_by_new_.insert(trait);
    return;
  }
  present_.insert(own);
  const Traits was{Feature(own->as_in_file)};
  for (const uint64_t trait : is.beyond(was)) gained_.insert(trait);
  for (const uint64_t trait : was.beyond(is)) lost_.insert(trait);
}

bool Renumbering::is_likely(const ExportBase& base) const {
  bool has_passed = std::ranges::any_of(
      lost_, [&](uint64_t trait) { return gained_.contains(trait) || gained_by_new_.contains(trait); });
  base.for_each_exported([&](const ExportBase::Entry& entry) {
    if (has_passed || gained_.empty() || present_.contains(&entry)) return;
    has_passed = std::ranges::any_of(Traits(Feature(entry.as_in_file)).beyond({}),
                                     [&](uint64_t trait) { return gained_.contains(trait); });
  });
  return has_passed;
}

}  // namespace varde
