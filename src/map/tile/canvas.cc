#include "map/tile/canvas.h"

#include <cmath>

#include "base/allowance.h"
#include "map/feature/packed_geometry.h"

namespace varde::tile {
namespace {

constexpr int kCell = 8;
static_assert(Canvas::kSmallestShape == 2 * kCell);
constexpr double kLargestFilled =
    8 * kCell;  // Of an area that has to give way, only the outline is marked beyond this.
constexpr size_t kBudget = kMostPictureBytes - 20'000;
constexpr size_t kMostTags = 60'000, kLongestTag = 1024;

// What they take in a tile, at most.
constexpr size_t kShapeBytes = 8, kAreaRunBytes = 13, kLineRunBytes = 9, kPointRunBytes = 2, kPointBytes = 2,
                 kTagBytes = 16;

int cell_at(double units) { return static_cast<int>(std::floor(units / kCell)); }

Figure unpacked(BytesView packed) {
  spend(300ns + 20ns * packed.size());
  return {std::move(packed::unpack(packed)->parts)};
}

}  // namespace

int Canvas::cells() const { return static_cast<int>(extent_) / kCell; }

Canvas::Tag Canvas::tag_of(BytesView properties) {
  if (properties.size() <= 2 || properties.size() > kLongestTag || tags_.size() > kMostTags) return 0;
  const auto [number, is_new] = tag_numbers_.number(properties);
  if (is_new) tags_.emplace_back(properties);
  return number + 1;
}

void Canvas::mark(Kind kind, int row, int first, int last, Tag tag) {
  if (row < 0 || row >= cells()) return;
  std::vector<Tag>& marks = marks_[static_cast<size_t>(kind) - 1];
  if (marks.empty()) marks.resize(size_t(cells()) * cells());
  for (int column = std::max(first, 0); column <= std::min(last, cells() - 1); ++column) {
    if (Tag& cell = marks[size_t(row) * cells() + column]; cell == 0) cell = tag + 1;
  }
}

void Canvas::mark(const Geometry& part, Tag tag) {
  const auto kind = static_cast<Kind>(part.type);
  const Path& path = part.paths.front();
  const auto mark_at = [&](double x, double y) { mark(kind, cell_at(y), cell_at(x), cell_at(x), tag); };
  const Box box = bounds_of(path);
  if (side_of(box) <= kCell || (kind == Kind::area && side_of(box) <= kLargestFilled))
    mark_at((box.min_x + box.max_x) / 2, (box.min_y + box.max_y) / 2);
  if (side_of(box) <= kCell) return;
  if (kind == Kind::area && side_of(box) <= kLargestFilled) {
    constexpr double kHalf = kCell / 2.0;  // The cells whose middles are in its box.
    for (int row = cell_at(box.min_y + kHalf); row <= cell_at(box.max_y - kHalf); ++row)
      mark(kind, row, cell_at(box.min_x + kHalf), cell_at(box.max_x - kHalf), tag);
    return;
  }
  for (size_t i = 1; i < path.size(); ++i) {
    const double east = path[i].x - path[i - 1].x, south = path[i].y - path[i - 1].y;
    const int steps = cell_at(std::max(std::abs(east), std::abs(south))) + 1;
    for (int step = 0; step <= steps; ++step)
      mark_at(path[i - 1].x + east * step / steps, path[i - 1].y + south * step / steps);
  }
}

// An area keeps its margin, within which its pieces will overlap. The pieces of a line only meet.
void Canvas::place(Shape shape, Figure figure) {
  const Box tile{0, 0, double(extent_), double(extent_)};
  shape.kind = figure.kind();
  if (!shape.is_cut && !tile.grown(margin() - 1).contains(figure.bounds())) {
    shape.is_cut = true;
    if (shape.kind == Kind::line) {
      clip(figure, tile);
      fit_to_units(figure, 0);
    }
  }
  std::erase_if(figure.parts, [&](const Geometry& part) {
    const Box box = bounds_of(part.paths.front());
    if (side_of(box) < kSmallestShape) mark(part, shape.tag);
    return side_of(box) < kSmallestShape || (shape.is_cut && !box.touches(tile));
  });
  if (figure.empty()) return;
  shape.size = static_cast<uint32_t>(side_of(figure.bounds()));
  shape.packed = packed::pack({GeometryType(uint8_t(shape.kind) + 3), {}, std::move(figure.parts)});
  shape_bytes_ += shape.packed.size() + kShapeBytes;
  shapes_.push_back(std::move(shape));
}

void Canvas::add(FeatureId id, Figure figure, BytesView properties) {
  place({.id = id, .tag = tag_of(properties)}, std::move(figure));
  if (shape_bytes_ > 4 * kBudget) keep_largest_shapes(kBudget);
}

void Canvas::add_sketch(uint32_t quarter, BytesView encoded) {
  if (encoded.empty()) return;
  auto sketch = decode_trusted<Sketch>(encoded);
  std::vector<Tag> tags;
  for (const Bytes& properties : sketch.tags) tags.push_back(tag_of(properties));
  const int halvings = extent_ == kSketchExtent ? 1 : 0;
  const int east = int(quarter % 2) * cells() / 2, south = int(quarter / 2) * cells() / 2;
  for (const Run& run : sketch.runs) {
    for (int row = run.row; row < run.row + run.height; ++row) {
      mark(run.kind, south + (row >> halvings), east + (run.column >> halvings),
           east + ((run.column + run.length - 1) >> halvings), tags[run.tag]);
    }
  }
  for (Shape& shape : sketch.shapes) {
    Figure figure = unpacked(shape.packed);
    for (Geometry& part : figure.parts) {
      for_each_vertex(part, [&](Vertex& vertex) {
        vertex = {std::ldexp(vertex.x, -halvings) + east * kCell,
                  std::ldexp(vertex.y, -halvings) + south * kCell};
      });
    }
    // What will only mark cells need not be made valid.
    if (halvings > 0 && side_of(figure.bounds()) >= kSmallestShape) fit_to_units(figure, kTolerance);
    shape.tag = tags[shape.tag];
    place(std::move(shape), std::move(figure));
  }
}

// Several quarters may have a feature: whole, or in pieces.
void Canvas::join_pieces() {
  std::vector<Shape> all = std::exchange(shapes_, {});
  std::ranges::stable_sort(all, {},
                           [](const Shape& shape) { return std::tuple(shape.id, shape.kind, shape.is_cut); });
  for (auto first = all.begin(); first != all.end();) {
    const auto last = std::find_if(first, all.end(), [&](const Shape& next) {
      return next.id != first->id || next.kind != first->kind;
    });
    if (last - first == 1 || !first->is_cut) {
      shapes_.push_back(std::move(*first));
    } else {
      Figure joined;
      for (auto piece = first; piece != last; ++piece) {
        std::ranges::move(unpacked(piece->packed).parts, std::back_inserter(joined.parts));
      }
      if (first->kind == Kind::area && joined.parts.size() > 1) unite(joined);
      if (!joined.empty()) place(std::move(*first), std::move(joined));
    }
    first = last;
  }
}

// The others mark their cells. Returns what the kept ones take.
size_t Canvas::keep_largest_shapes(size_t budget) {
  std::ranges::stable_sort(shapes_, std::greater(), &Shape::size);
  shape_bytes_ = 0;
  std::vector<bool> is_counted(tags_.size());
  std::erase_if(shapes_, [&](const Shape& shape) {
    const size_t properties = tags_[shape.tag].size();
    const size_t bytes =
        shape.packed.size() + kShapeBytes + (is_counted[shape.tag] ? properties / 2 : 2 * properties);
    if (shape_bytes_ + bytes <= budget) {
      shape_bytes_ += bytes;
      is_counted[shape.tag] = true;
      return false;
    }
    for (const Geometry& part : unpacked(shape.packed).parts) mark(part, shape.tag);
    return true;
  });
  return shape_bytes_;
}

// With a coarser grain, a square of cells keeps one of its points, and is filled by any line or area.
std::vector<Canvas::Run> Canvas::runs(int grain, bool with_tags) const {
  std::vector<Run> runs;
  for (const Kind kind : {Kind::area, Kind::line, Kind::point}) {
    const std::vector<Tag>& marks = marks_[static_cast<size_t>(kind) - 1];
    if (marks.empty()) continue;
    spend(2ns * marks.size());
    const auto extend = [&](int row, int column, int length, Tag tag) {
      if (Run* last = runs.empty() ? nullptr : &runs.back(); last != nullptr && last->kind == kind &&
                                                             last->tag == tag && last->row == row &&
                                                             last->column + last->length == column) {
        last->length += length;
      } else {
        runs.push_back({kind, tag, uint16_t(row), uint16_t(column), uint16_t(length), uint8_t(length)});
      }
    };
    for (int top = 0; top < cells(); top += grain) {
      for (int left = 0; left < cells(); left += grain) {
        for (int i = 0; i < grain * grain; ++i) {
          const int row = top + (i == 0 ? 0 : i / grain), column = left + (i == 0 ? 0 : i % grain);
          const Tag cell = marks[size_t(row) * cells() + column];
          if (cell == 0) continue;
          const Tag tag = with_tags ? cell - 1 : 0;
          kind == Kind::point ? extend(row, column, 1, tag) : extend(top, left, grain, tag);
          break;
        }
      }
    }
  }
  return runs;
}

Canvas::Sketch Canvas::within(size_t budget) {
  join_pieces();
  const auto bytes_of = [&](const std::vector<Run>& all) {
    std::vector<bool> is_counted(tags_.size());
    size_t bytes = 0;
    for (const Run& run : all) {
      bytes += run.kind == Kind::point  ? kPointRunBytes + kPointBytes * run.length
               : run.kind == Kind::line ? kLineRunBytes
                                        : kAreaRunBytes;
      if (!is_counted[run.tag]) bytes += kTagBytes + 2 * tags_[run.tag].size();
      is_counted[run.tag] = true;
    }
    return bytes;
  };
  // Shapes give way first, then the grain, and then properties.
  Sketch sketch;
  for (const size_t room : {budget, 3 * budget / 4, budget / 2}) {
    keep_largest_shapes(room);
    sketch.runs = runs(1, true);
    if (shape_bytes_ + bytes_of(sketch.runs) <= budget) break;
  }
  for (int step = 1; shape_bytes_ + bytes_of(sketch.runs) > budget; ++step)
    sketch.runs = step < 3 ? runs(1 << step, true) : runs(1 << (step - 3), false);
  sketch.shapes = shapes_;

  std::vector<int> places(tags_.size(), -1);
  const auto keep = [&](Tag& tag) {
    if (places[tag] < 0) {
      places[tag] = static_cast<int>(sketch.tags.size());
      sketch.tags.push_back(tags_[tag]);
    }
    tag = places[tag];
  };
  for (Shape& shape : sketch.shapes) keep(shape.tag);
  for (Run& run : sketch.runs) keep(run.tag);
  return sketch;
}

Bytes Canvas::sketch() && {
  const Sketch sketch = within(kBudget / 4);
  return sketch.tags.empty() ? Bytes() : encode(sketch);
}

// The runs of one kind and tag are one feature. They stop short of their cells' edges, so that none touch.
void Canvas::write(Sketch sketch, MvtWriter& writer) {
  for (const Shape& shape : sketch.shapes) {
    Figure figure = unpacked(shape.packed);
    if (const Box shown = Box{0, 0, kExtent, kExtent}.grown(kBuffer); !shown.contains(figure.bounds())) {
      clip(figure, shown);
      fit_to_units(figure, 0);
    }
    if (!figure.empty()) writer.add(figure, sketch.tags[shape.tag]);
  }
  std::ranges::stable_sort(sketch.runs, std::greater(),
                           [](const Run& run) { return std::pair(run.kind, run.tag); });
  for (auto run = sketch.runs.begin(); run != sketch.runs.end(); ++run) {
    const double left = run->column * kCell + 1, right = left + run->length * kCell - 2;
    const double top = run->row * kCell + 1, bottom = top + run->height * kCell - 2,
                 middle = (top + bottom) / 2;
    if (run->kind == Kind::area) {
      writer.draw(Kind::area, std::array<Vertex, 5>{
                                  {{left, top}, {right, top}, {right, bottom}, {left, bottom}, {left, top}}});
    } else if (run->kind == Kind::line) {
      writer.draw(Kind::line, std::array<Vertex, 2>{{{left, middle}, {right, middle}}});
    } else {
      for (int i = 0; i < run->length; ++i)
        writer.draw(Kind::point, std::array{Vertex{left + (i + 0.5) * kCell - 1, middle}});
    }
    if (const auto next = run + 1;
        next == sketch.runs.end() || next->kind != run->kind || next->tag != run->tag)
      writer.add_drawn(run->kind, sketch.tags[run->tag]);
  }
}

// The budget rests on estimates, which odd properties can defeat.
Bytes Canvas::tile(std::string_view layer) && {
  for (size_t budget = kBudget;; budget /= 2) {
    MvtWriter writer;
    write(within(budget), writer);
    if (Bytes tile = writer.finish(layer); tile.size() <= kMostPictureBytes) return tile;
  }
}

}  // namespace varde::tile
