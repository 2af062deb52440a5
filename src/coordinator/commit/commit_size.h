// How much a commit's changes weigh, counting the copy that each shard gets of a feature that touches it.
#pragma once

#include "coordinator/commit/plan.h"
#include "coordinator/search/cells.h"

namespace varde {

inline constexpr size_t kLargestCommitBytes = 4 << 20;  // Of its own rows, and as much of their copies.
inline constexpr size_t kStubBytes = 256;               // About. Ending a copy counts as much.

using CopyCells = boost::container::small_vector<KeyRange, 4>;

// Other than `home`, in order.
template <class Map>
CopyCells cells_with_copies(const Map& map, Feature image, KeyRange home) {
  CopyCells cells;
  if (home.contains(first_key(image.box())) && home.contains(last_key(image.box()))) return cells;
  image.cover([&](const GridBox& box) {
    for_each_cell(map, box, {}, [&](Key /*key*/, KeyRange cell) {
      charge(300ns);
      if (cell != home) cells.push_back(cell);
      return true;
    });
  });
  std::ranges::sort(cells, {}, &KeyRange::begin);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
  return cells;
}

struct CommitSize {
  size_t own = 0;            // The old and new images.
  size_t copies = 0;         // What further shards get of them, by this host's map.
  size_t copied_images = 0;  // That, without the cost of each row.

  void add(const Context& context, const Change& change);
  // For rows that `own` has already. It spares the count while a copy in every shard would still be little.
  [[nodiscard]] bool is_worth_counting(const Context& context, size_t rows) const;
  Task<> count_copies(const Context& context, std::span<const Change> changes);
  void add_copies(const Context& context, std::optional<Feature> before, std::optional<Feature> after);
  [[nodiscard]] bool needs_staging(const Context& context, size_t features) const;
  // What its copies take at the coordinator, as parts and as messages. Staging bounds those under way.
  [[nodiscard]] size_t memory_for_copies() const { return 3 * std::min(copies, 2 * kLargestCommitBytes); }
};

}  // namespace varde
