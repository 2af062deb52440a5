// One layer of a Mapbox vector tile, version 2.1.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/hash.h"
#include "map/tile/figure.h"

namespace varde::tile {

inline constexpr std::string_view kIdKey = "@id";  // A tile's own ids can only be numbers.

// Numbers distinct texts as they come.
class Numbering {
 public:
  std::pair<uint32_t, bool> number(BytesView text) {  // And whether it is new.
    if (const auto known = numbers_.find(text); known != numbers_.end()) return {known->second, false};
    return {numbers_.emplace(text, numbers_.size()).first->second, true};
  }
  [[nodiscard]] size_t size() const { return numbers_.size(); }

 private:
  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(BytesView text) const { return hash64(text); }
  };
  boost::unordered_flat_map<Bytes, uint32_t, Hash, std::equal_to<>> numbers_;
};

class MvtWriter {
 public:
  // The figure is fitted to units. `properties` is stored JSON: nulls are left out, and lists and objects
  // become text. An `id` that is not empty goes under kIdKey.
  void add(const Figure& figure, BytesView properties, std::string_view id = {});

  // Or a feature is drawn path by path, and then added. The paths of an area are closed, and a shell comes
  // before its holes.
  void draw(Kind kind, std::span<const Vertex> path);
  void add_drawn(Kind kind, BytesView properties, std::string_view id = {});

  [[nodiscard]] size_t size() const { return features_.size() + keys_.size() + values_.size(); }
  [[nodiscard]] Bytes finish(std::string_view layer) const;  // Empty without features.

 private:
  void move_by(const Vertex& to);
  uint32_t key_of(BytesView quoted);
  uint32_t value_of(BytesView json);

  Bytes features_, keys_, values_;  // Fields of the layer.
  Numbering key_numbers_, value_numbers_;
  std::vector<uint32_t> value_places_;  // By number. Ids are in `values_` too, and have none.
  uint32_t value_count_ = 0;
  std::vector<uint32_t> commands_, tags_;
  Vertex pen_;
};

}  // namespace varde::tile
