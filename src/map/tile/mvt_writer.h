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
  uint32_t number(BytesView text, uint32_t next);
  void reserve(size_t texts) { short_.reserve(short_.size() + texts); }

 private:
  using Short = std::pair<uint64_t, uint64_t>;  // A whole text, and its size.
  struct ShortHash {
    size_t operator()(const Short& text) const { return text.first * 0x9e3779b97f4a7c15 + text.second; }
  };
  struct Known {
    uint32_t begin = 0, size = 0, number = 0;
  };
  boost::unordered_flat_map<Short, uint32_t, ShortHash> short_;
  boost::unordered_flat_map<uint64_t, Known> long_;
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
  // Fields, or the varints of a packed one. Room is made first, for many at once.
  class Buffer {
   public:
    void make_room(size_t numbers, size_t bytes = 0);
    void add(uint64_t number);
    void add(BytesView bytes);
    template <class Field>
    void begin(Field field, size_t bytes);  // One whose content follows.
    [[nodiscard]] size_t size() const { return size_; }
    [[nodiscard]] BytesView all() const { return {bytes_.get(), size_}; }
    BytesView take() { return {bytes_.get(), std::exchange(size_, 0)}; }

   private:
    std::unique_ptr<char[]> bytes_;
    size_t size_ = 0, room_ = 0;
  };
  // Features mostly have the keys of the one before.
  struct Recent {
    Bytes key;  // With its colon.
    std::optional<uint32_t> number;
    uint32_t new_values = 0;  // In a row.
  };

  void move_by(const Vertex& to);
  uint32_t key_of(BytesView quoted);
  uint32_t value_of(BytesView json);
  uint32_t add_text(BytesView text);
  uint32_t add_value(BytesView json);
  void add_tags(BytesView properties, std::string_view id);

  Buffer features_, keys_, values_;  // Fields of the layer.
  Numbering key_numbers_, value_numbers_;
  uint32_t key_count_ = 0, value_count_ = 0;
  std::optional<uint32_t> id_key_;
  std::vector<Recent> recent_;
  Buffer commands_, tags_;
  uint32_t points_ = 0;  // All those of a feature share one command.
  Vertex pen_;
  Path reversed_;
};

}  // namespace varde::tile
