// One layer of a Mapbox vector tile, version 2.1.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/hash.h"
#include "map/tile/figure.h"

namespace varde::tile {

inline constexpr std::string_view kIdKey = "@id";  // A tile's own ids can only be numbers.

// Remembers a number for each text. It forgets one whose hash another has, which only costs room.
class Numbering {
 public:
  // The text's number, which is `next` if it is new.
  uint32_t number(BytesView text, uint32_t next) {
    const auto [place, is_new] =
        known_.try_emplace(hash64(text), Known{uint32_t(texts_.size()), uint32_t(text.size()), next});
    if (is_new) texts_ += text;
    const Known& known = place->second;
    return is_new || BytesView(texts_).substr(known.begin, known.size) == text ? known.number : next;
  }
  void reserve(size_t texts) { known_.reserve(known_.size() + texts); }

 private:
  struct Known {
    uint32_t begin = 0, size = 0, number = 0;
  };
  boost::unordered_flat_map<uint64_t, Known> known_;
  Bytes texts_;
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

  void expect(size_t features);  // That many more.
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
  // Features mostly have the keys of the one before.
  struct Recent {
    Bytes key;
    uint32_t number = 0;
  };

  void move_by(const Vertex& to);
  uint32_t key_of(BytesView quoted);
  uint32_t value_of(BytesView json);
  uint32_t add_value();  // The one in `scratch_`.

  Bytes features_, keys_, values_;  // Fields of the layer.
  Numbering key_numbers_, value_numbers_;
  uint32_t key_count_ = 0, value_count_ = 0;
  std::optional<uint32_t> id_key_;
  std::vector<Recent> recent_;
  Packed commands_, tags_;
  uint32_t points_ = 0;  // All those of a feature share one command.
  Vertex pen_;
  Bytes scratch_;
};

}  // namespace varde::tile
