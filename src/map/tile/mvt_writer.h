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
  // Varints, for a packed field.
  class Packed {
   public:
    void make_room(size_t numbers);
    void add(uint32_t number);
    BytesView take() { return {bytes_.data(), std::exchange(size_, 0)}; }

   private:
    Bytes bytes_;
    size_t size_ = 0;
  };
  // Features mostly have the keys of the one before, and some of its values.
  struct Recent {
    Bytes key, value;
    uint32_t key_place = 0, value_place = 0;
  };

  void move_by(const Vertex& to);
  uint32_t key_of(BytesView quoted);
  uint32_t value_of(BytesView json);
  uint32_t add_value();  // The one in `scratch_`.

  Bytes features_, keys_, values_;  // Fields of the layer.
  Numbering key_numbers_, value_numbers_;
  std::vector<uint32_t> value_places_;  // By number. Ids are in `values_` too, and have none.
  uint32_t value_count_ = 0;
  std::optional<uint32_t> id_key_;
  std::vector<Recent> recent_;
  Packed commands_, tags_;
  uint32_t points_ = 0;  // All those of a feature share one command.
  Vertex pen_;
  Bytes scratch_;
};

}  // namespace varde::tile
