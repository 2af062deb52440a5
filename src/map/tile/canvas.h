// A picture of any number of features, in bounded space. A figure that is large enough to be seen keeps its
// shape. Any other only marks the cells that it lies in, each of which is about a pixel.
#pragma once

#include "map/feature/feature.h"
#include "map/tile/dots.h"
#include "map/tile/mvt_writer.h"
#include "map/tile/tile_id.h"

namespace varde::tile {

inline constexpr size_t kMostPictureBytes = 500'000;

class Canvas {
 public:
  // A sketch is a tile as it appears within the tile above it, at half the scale.
  static constexpr uint32_t kSketchExtent = kExtent / 2;
  static constexpr double kTolerance = 4;

  explicit Canvas(uint32_t extent) : extent_(extent) {}  // kSketchExtent or kExtent.

  // The figure is in the canvas's units, and reaches at most one extent beyond its edges. It may be clipped.
  // Of two that mark a cell, the first gives it its properties, which are stored JSON.
  void add(FeatureId id, Figure& figure, BytesView properties);
  [[nodiscard]] Duration cost_to_add(const Figure& figure) const;  // On another thread, add() spends.
  // Takes back what was added for these. That is possible until marks have had to be merged, for want of
  // room.
  void erase(std::span<const FeatureId> ids);
  [[nodiscard]] bool can_erase() const { return !is_merged_; }
  // Adds the sketch of one quarter, numbered as in TileId.
  void add_sketch(uint32_t quarter, BytesView sketch);

  [[nodiscard]] size_t bytes() const;  // Of memory.

  // These spend(): see allowance.h.
  Bytes sketch() &&;                      // Of a canvas of kSketchExtent. Empty if that is blank.
  Bytes tile(std::string_view layer) &&;  // Of one of kExtent. At most kMostPictureBytes.

 private:
  using Tag = uint16_t;  // A place in `tags_`.
  struct Source {
    uint64_t feature = 0;  // A hash of its id, and the kind.
    Kind kind{};
    Tag tag = 0;
  };
  struct Shape {
    Source source;
    bool is_cut = false;            // Other tiles have more of it.
    uint16_t side = 0;              // Of the box of its largest part.
    uint32_t bytes = 0;             // In a tile.
    uint32_t first = 0, count = 0;  // Of its dots.
  };
  struct Mark {  // Some cells, eastwards.
    uint64_t feature = 0;
    Tag tag = 0;
    uint16_t row = 0, column = 0;
    uint8_t length = 0;
    Kind kind{};
  };
  struct Span {  // Likewise, but no two overlap.
    Tag tag = 0;
    uint16_t row = 0, column = 0, length = 0;
    Kind kind{};
    uint8_t height = 1;
  };
  struct SketchedShape {  // Its dots follow those of the one before.
    uint64_t feature = 0;
    uint32_t count = 0;
    Tag tag = 0;
    Kind kind{};
    uint8_t is_cut = 0;
  };
  struct Sketch {
    std::vector<Bytes> tags;
    Bytes shapes, dots, spans;  // Arrays, as they lie in memory.
  };

  [[nodiscard]] int cells() const;  // In a row.
  [[nodiscard]] Dots dots_of(const Shape& shape) const {
    return Dots(dots_).subspan(shape.first, shape.count);
  }
  Tag tag_of(BytesView properties);
  void place(Shape shape, Dots dots);
  void mark(const Source& source, int row, int first, int last);
  void mark(const Source& source, Dots path, const Measures& measures);
  void mark(const Shape& shape);
  void mark(const Span& span, int halvings, int east, int south);
  void merge_marks_if_many();
  void drop_unused_dots();
  void sort_shapes();
  void join_pieces();
  void keep_largest_shapes(size_t budget);
  [[nodiscard]] std::vector<Span> spans(int grain, bool with_tags) const;
  std::vector<Span> shrink_to(size_t budget);
  void write(std::vector<Span> spans, MvtWriter& writer) const;

  uint32_t extent_;
  std::vector<Bytes> tags_{"{}"};
  Numbering tag_numbers_;
  size_t tag_bytes_ = 0;
  std::vector<Shape> shapes_;
  std::vector<Dot> dots_, scratch_;
  size_t shape_bytes_ = 0;
  std::vector<Mark> marks_;
  bool is_merged_ = false;
};

}  // namespace varde::tile
