// For each trait of some rows of one run, a few of the rows that have it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "map/feature/traits.h"
#include "store/run.h"

namespace varde::storage {

using IdSet = boost::unordered_flat_set<FeatureId, FeatureIdHash>;

struct Example {
  RowNumber row = 0;
  Timestamp begin{}, end{};
  FeatureId id;
};

// Which of a run's rows count, of those that are not dead.
struct Sight {
  Timestamp at{};
  std::shared_ptr<const IdSet> hidden;

  [[nodiscard]] bool sees(const Example& row) const {
    return row.begin <= at && at < row.end && !(hidden && hidden->contains(row.id));
  }
};

class Examples {
 public:
  // If all rows are added under one sight, they settle every trait for that sight.
  void add(const Row& row, const Sight& sight);
  void add_coded(const Row& row);  // For a file, whose readers may have any sight.
  [[nodiscard]] bool overflowed() const { return bytes_ > Traits::kMostBytes; }

  // Adds the traits that an example vouches for. False if other rows may have one that `traits` still lacks.
  bool testify(const Sight& sight, const Bitmap& dead, Traits& traits) const;

  [[nodiscard]] Bytes pack() const;
  static Result<Examples> unpack(BytesView packed);

 private:
  struct Trait {
    Bytes key;
    uint8_t kind = 0;
    uint32_t place = 0;
    uint32_t rows = 0;
    Timestamp first_begin = kForever, last_end = kNever;
    // Every stride-th of its rows, so that they lie far apart and seldom all go.
    uint32_t stride = 1;
    std::vector<Example> spread;
    std::optional<Example> seen;

    void add(const Example& row);
  };

  struct KeyHash {
    using is_transparent = void;
    size_t operator()(BytesView key) const { return boost::hash_range(key.begin(), key.end()); }
  };

  // Null once it has overflowed. `memo` is zero, or one more than the index of a trait with that key.
  Trait* find_or_add(BytesView key, uint8_t kind, uint32_t place, uint32_t& memo);

  std::vector<Trait> traits_;
  boost::unordered_flat_map<Bytes, boost::container::small_vector<uint32_t, 2>, KeyHash, std::equal_to<>>
      by_key_;
  std::unique_ptr<CodedTraits> coded_;
  size_t bytes_ = 0;
};

}  // namespace varde::storage
