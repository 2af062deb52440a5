// A picture of any number of features, in bounded space. A figure that is large enough to be seen keeps its
// shape. Any other only marks the cells that it lies in, each of which is about a pixel.
#pragma once

#include <array>
#include <map>

#include "map/feature/feature.h"
#include "map/tile/mvt_writer.h"
#include "map/tile/tile_id.h"

namespace varde::tile {

inline constexpr size_t kMostPictureBytes = 500'000;

class Canvas {
 public:
  // A sketch is a tile as it appears within the tile above it, at half the scale.
  static constexpr uint32_t kSketchExtent = kExtent / 2;
  static constexpr double kTolerance = 4, kSmallestShape = 16;

  explicit Canvas(uint32_t extent) : extent_(extent) {}  // kSketchExtent or kExtent.

  // The figure is fitted to units, unless it is below kSmallestShape, and reaches at most margin() beyond the
  // edges. Of two that mark a cell, the first gives it its properties, which are stored JSON.
  void add(FeatureId id, Figure figure, BytesView properties);
  [[nodiscard]] uint32_t margin() const { return extent_; }
  // Adds the sketch of one quarter, numbered as in TileId.
  void add_sketch(uint32_t quarter, BytesView sketch);

  // These spend(): see allowance.h.
  Bytes sketch() &&;                      // Of a canvas of kSketchExtent. Empty if that is blank.
  Bytes tile(std::string_view layer) &&;  // Of one of kExtent. At most kMostPictureBytes.

 private:
  using Tag = uint16_t;  // A place in `tags_`.
  struct Shape {
    FeatureId id;
    Kind kind{};
    Tag tag = 0;
    bool is_cut = false;  // Other tiles have more of it.
    uint32_t size = 0;    // The longer side of its box.
    Bytes packed;
  };
  struct Run {  // Of marked cells, eastwards.
    Kind kind{};
    Tag tag = 0;
    uint16_t row = 0, column = 0, length = 0;
    uint8_t height = 1;
  };
  struct Sketch {
    std::vector<Bytes> tags;
    std::vector<Shape> shapes;
    std::vector<Run> runs;
  };

  [[nodiscard]] int cells() const;  // In a row.
  Tag tag_of(BytesView properties);
  void place(Shape shape, Figure figure);
  void mark(Kind kind, int row, int first, int last, Tag tag);
  void mark(const Geometry& part, Tag tag);
  void join_pieces();
  size_t keep_largest_shapes(size_t budget);
  [[nodiscard]] std::vector<Run> runs(int grain, bool with_tags) const;
  Sketch within(size_t budget);
  static void write(Sketch sketch, MvtWriter& writer);

  uint32_t extent_;
  std::vector<Bytes> tags_{"{}"};
  Numbering tag_numbers_;
  std::vector<Shape> shapes_;
  size_t shape_bytes_ = 0;
  std::array<std::vector<Tag>, 3> marks_;  // For each kind: empty, or for each cell zero or its tag plus one.
};

}  // namespace varde::tile
