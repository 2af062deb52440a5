#include "map/tile/canvas.h"

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/allowance.h"
#include "map/tile/raster.h"

namespace varde::tile {
namespace {

constexpr int kCell = 8;
constexpr int kSmallestShape = 2 * kCell, kNarrowestShape = 5;
constexpr size_t kBudget = kMostPictureBytes - 20'000;
constexpr size_t kMostTags = 60'000, kLongestTag = 1024, kMostTagBytes = 8 << 20, kMostMarks = 1 << 20;

// What they take in a tile, at most.
constexpr size_t kShapeBytes = 6, kAreaSpanBytes = 13, kLineSpanBytes = 9, kPointSpanBytes = 2,
                 kPointBytes = 2, kTagBytes = 16;

int cell_at(int units) { return units >> 3; }
static_assert(kCell == 1 << 3);

constexpr uint64_t kKindBits = 3;
uint64_t hash_of(FeatureId id, Kind kind) {
  return hash64({reinterpret_cast<const char*>(&id), sizeof id}) << 2 | uint8_t(kind);
}

bool is_seen_as_a_shape(Kind kind, Dots path, const Measures& measures) {
  return measures.side() >= kSmallestShape &&
         (kind == Kind::line ||
          (path.size() >= 4 && measures.twice_the_area >= kNarrowestShape * measures.length));
}

// Whether an area in this box may have cells that are far from its outline.
bool has_an_inside(const BoxOf<int>& box) {
  return std::min(box.max_x - box.min_x, box.max_y - box.min_y) > 3 * kCell;
}

template <class T>
Bytes bytes_of_array(const std::vector<T>& items) {
  static_assert(std::has_unique_object_representations_v<T>);
  return Bytes(BytesView(reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T)));
}

template <class T>
std::vector<T> array_in(BytesView bytes) {
  std::vector<T> items(bytes.size() / sizeof(T));
  write_bytes(reinterpret_cast<char*>(items.data()), bytes.substr(0, items.size() * sizeof(T)));
  return items;
}

// A bit for each cell of a row.
class CellRow {
 public:
  [[nodiscard]] bool has(int column) const { return (words_[column / 64] >> column % 64 & 1) != 0; }

  void fill(unsigned first, unsigned last) {
    for (; first / 64 < last / 64; first = (first | 63) + 1) words_[first / 64] |= UINT64_MAX << first % 64;
    words_[first / 64] |= UINT64_MAX << first % 64 & UINT64_MAX >> (63 - last % 64);
  }

  // Calls visit(first, end) for each unbroken stretch of filled cells.
  template <class Visit>
  void for_each_stretch(Visit visit) const {
    int first = -1;
    for (size_t word = 0; word < words_.size(); ++word) {
      for (uint64_t edges = words_[word] ^ (words_[word] << 1 | (first < 0 ? 0 : 1)); edges != 0;
           edges &= edges - 1) {
        const int column = int(word) * 64 + std::countr_zero(edges);
        if (first >= 0) visit(first, column);
        first = first < 0 ? column : -1;
      }
    }
  }

 private:
  std::array<uint64_t, kExtent / kCell / 64 + 1> words_{};  // The last stays empty, and ends any stretch.
};

}  // namespace

int Canvas::cells() const { return static_cast<int>(extent_) / kCell; }

size_t Canvas::bytes() const {
  return marks_.capacity() * sizeof(Mark) + shapes_.capacity() * sizeof(Shape) +
         dots_.capacity() * sizeof(Dot) + 2 * (tag_bytes_ + tags_.size() * sizeof(Bytes));
}

Canvas::Tag Canvas::tag_of(BytesView properties) {
  if (properties.size() <= 2 || properties.size() > kLongestTag || tags_.size() > kMostTags ||
      tag_bytes_ > kMostTagBytes)
    return 0;
  const uint32_t number = tag_numbers_.number(properties, tags_.size());
  if (number == tags_.size()) tag_bytes_ += tags_.emplace_back(properties).size();
  return number;
}

void Canvas::mark(const Source& source, int row, int first, int last) {
  if (row < 0 || row >= cells()) return;
  last = std::min(last, cells() - 1);
  for (int column = std::max(first, 0); column <= last; column += UINT8_MAX) {
    marks_.push_back({source.feature, source.tag, uint16_t(row), uint16_t(column),
                      uint8_t(std::min(last - column + 1, UINT8_MAX)), source.kind});
  }
}

void Canvas::mark(const Source& source, Dots path, const Measures& measures) {
  spend({});
  merge_marks_if_many();
  // What was rounded onto the far edges is not found by the tiles beyond them.
  const int extent = int(extent_);
  const auto cell_of = [&](int units) { return cell_at(units == extent ? extent - 1 : units); };
  // Nor need the tile that has the middle of a box around a corner have any of its path.
  const auto crosses_an_edge = [&](int low, int high) {
    return (low <= 0 && high >= 0) || (low <= extent && high >= extent);
  };
  const BoxOf<int>& box = measures.box;
  const bool has_a_corner = crosses_an_edge(box.min_x, box.max_x) && crosses_an_edge(box.min_y, box.max_y);
  const bool fills_its_box =
      source.kind == Kind::area && !has_an_inside(box) &&
      (measures.side() < kSmallestShape ||
       measures.twice_the_area >= int64_t{box.max_x - box.min_x} * (box.max_y - box.min_y));
  if (measures.side() <= kCell || fills_its_box) {
    // The cells whose middles are in the box, and at least one.
    const auto within = [&](int low, int high) {
      const int middle = cell_of(has_a_corner ? std::clamp((low + high) / 2, 0, extent) : (low + high) / 2);
      return std::pair(std::min(cell_at(low + kCell / 2), middle),
                       std::max(cell_at(high - kCell / 2), middle));
    };
    const auto [top, bottom] = within(box.min_y, box.max_y);
    const auto [left, right] = within(box.min_x, box.max_x);
    for (int row = top; row <= bottom; ++row) mark(source, row, left, right);
    return;
  }
  const auto cells_before = [&](size_t i) {
    return cell_at(std::max(std::abs(path[i].x - path[i - 1].x), std::abs(path[i].y - path[i - 1].y)));
  };
  // A path that could fill the canvas many times over marks only some of its cells.
  size_t passed = 0;
  for (size_t i = 1; i < path.size(); ++i) passed += cells_before(i);
  const int stride = 1 + static_cast<int>(passed / kMostMarks);
  int row = cell_of(path.front().y), left = cell_of(path.front().x), right = left;
  for (size_t i = 1; i < path.size(); ++i) {
    const Dot from = path[i - 1];
    const int east = path[i].x - from.x, south = path[i].y - from.y;
    const int steps = cells_before(i) / stride + 1;
    for (int step = 1; step <= steps; ++step) {
      const int column = cell_of(from.x + east * step / steps),
                next_row = cell_of(from.y + south * step / steps);
      if (next_row != row) {
        mark(source, std::exchange(row, next_row), left, right);
        left = right = column;
      }
      left = std::min(left, column);
      right = std::max(right, column);
    }
  }
  mark(source, row, left, right);
}

void Canvas::mark(const Shape& shape) {
  std::vector<std::vector<Path>> wide_areas;
  bool is_wide = false;
  for_each_path(dots_of(shape), [&](Dots path, Dot begins) {
    if (begins == kPart) {
      const Measures measures = Measures::of(path);
      mark(shape.source, path, measures);
      is_wide = shape.source.kind == Kind::area && has_an_inside(measures.box);
      if (is_wide) wide_areas.emplace_back();
    }
    if (!is_wide) return;
    Path& ring = wide_areas.back().emplace_back();
    for (const Dot dot : path) ring.push_back({double(dot.x), double(dot.y)});
  });
  for (const std::vector<Path>& rings : wide_areas) {
    merge_marks_if_many();
    for_each_run_within(rings, {{}, kCell, cells(), cells()},
                        [&](int row, int first, int last) { mark(shape.source, row, first, last); });
  }
}

// The offsets are in cells.
void Canvas::mark(const Span& span, int halvings, int east, int south) {
  if (span.kind == Kind::point && span.height > 1) {
    for (int column = span.column + span.height / 2; column < span.column + span.length;
         column += span.height)
      mark({span.tag, uint16_t(span.row + span.height / 2), uint16_t(column), 1, span.kind}, halvings, east,
           south);
    return;
  }
  for (int row = span.row; row < span.row + span.height; ++row) {
    mark({0, span.kind, span.tag}, south + (row >> halvings), east + (span.column >> halvings),
         east + ((span.column + span.length - 1) >> halvings));
  }
}

void Canvas::place(Shape shape, Dots dots) {
  const BoxOf<int> tile{0, 0, int(extent_), int(extent_)};
  shape = {
      .source = shape.source, .is_cut = shape.is_cut, .bytes = kShapeBytes, .first = uint32_t(dots_.size())};
  bool is_kept = false;
  for_each_path(dots, [&](Dots path, Dot start) {
    const Measures measures = Measures::of(path);
    const bool is_seen = is_seen_as_a_shape(shape.source.kind, path, measures);
    if (start == kPart) {
      if (!is_seen) mark(shape.source, path, measures);
      is_kept = is_seen && (!shape.is_cut || measures.box.touches(tile));
    }
    if (!is_kept || !is_seen) return;
    dots_.insert(dots_.end(), path.begin() - 1, path.end());
    shape.side = std::max<int>(shape.side, measures.side());
    shape.bytes += measures.bytes;
  });
  shape.count = dots_.size() - shape.first;
  if (shape.count == 0) return;
  shape_bytes_ += shape.bytes;
  shapes_.push_back(shape);
}

Duration Canvas::cost_to_add(const Figure& figure) const {
  constexpr size_t kMostBytesOfADot = 8;
  size_t dots = 0;
  double length = 0;
  for (const Geometry& part : figure.parts) {
    for (const Path& path : part.paths) {
      dots += path.size();
      for (size_t i = 1; i < path.size(); ++i)
        length += std::abs(path[i].x - path[i - 1].x) + std::abs(path[i].y - path[i - 1].y);
    }
  }
  // Then most of the shapes that it has are marked too.
  if (shape_bytes_ + kShapeBytes + kMostBytesOfADot * dots > 4 * kBudget) return Duration::max();
  return Duration(20ns) * dots + 5ns * static_cast<int64_t>(length / kCell);
}

// A cut area keeps its margin, within which its pieces will overlap. The pieces of a line only meet.
void Canvas::add(FeatureId id, Figure& figure, BytesView properties) {
  const Box tile{0, 0, double(extent_), double(extent_)};
  const Shape shape{{hash_of(id, figure.kind()), figure.kind(), tag_of(properties)},
                    figure.is_clipped || !tile.grown(extent_ - kCell).contains(figure.bounds())};
  if (shape.is_cut && shape.source.kind == Kind::line) clip(figure, tile);
  scratch_.clear();
  append_dots(scratch_, figure);
  place(shape, scratch_);
  if (shape_bytes_ > 4 * kBudget) {
    keep_largest_shapes(kBudget);
    drop_unused_dots();
  }
  merge_marks_if_many();
}

void Canvas::merge_marks_if_many() {
  if (marks_.size() <= kMostMarks) return;
  const std::vector<Span> merged = spans(1, true);
  marks_.clear();
  for (const Span& span : merged) mark(span, 0, 0, 0);
  is_merged_ = true;
}

void Canvas::erase(std::span<const FeatureId> ids) {
  boost::unordered_flat_set<uint64_t> gone(2 * ids.size());
  for (const FeatureId id : ids) gone.insert(hash_of(id, Kind{}));
  std::erase_if(marks_, [&](const Mark& mark) { return gone.contains(mark.feature & ~kKindBits); });
  std::erase_if(shapes_,
                [&](const Shape& shape) { return gone.contains(shape.source.feature & ~kKindBits); });
  sort_shapes();  // So that the next sketch has only the new ones to sort.
  drop_unused_dots();
}

void Canvas::drop_unused_dots() {
  std::vector<Dot> used;
  used.reserve(dots_.size());
  shape_bytes_ = 0;
  for (Shape& shape : shapes_) {
    const Dots dots = dots_of(shape);
    shape.first = used.size();
    used.insert(used.end(), dots.begin(), dots.end());
    shape_bytes_ += shape.bytes;
  }
  dots_ = std::move(used);
}

void Canvas::add_sketch(uint32_t quarter, BytesView encoded) {
  if (encoded.empty()) return;
  const auto sketch = decode_trusted<Sketch>(encoded);
  std::vector<Tag> tags;
  tags.reserve(sketch.tags.size());
  for (const Bytes& properties : sketch.tags) tags.push_back(tag_of(properties));
  const int halvings = extent_ == kSketchExtent ? 1 : 0;
  const int east = int(quarter % 2) * cells() / 2, south = int(quarter / 2) * cells() / 2;
  for (Span& span : array_in<Span>(sketch.spans)) {
    span.tag = tags[span.tag];
    mark(span, halvings, east, south);
  }
  const std::vector<Dot> dots = array_in<Dot>(sketch.dots);
  Dots rest = dots;
  for (const SketchedShape& shape : array_in<SketchedShape>(sketch.shapes)) {
    scratch_.clear();
    append_moved(scratch_, rest.first(shape.count), halvings, east * kCell, south * kCell);
    rest = rest.subspan(shape.count);
    place({{shape.feature, shape.kind, tags[shape.tag]}, shape.is_cut != 0}, scratch_);
  }
  sort_shapes();
}

// By feature. Most are in order already, as are those of a sketch.
void Canvas::sort_shapes() {
  const auto precedes = [](const Shape& a, const Shape& b) { return a.source.feature < b.source.feature; };
  const auto added = std::ranges::is_sorted_until(shapes_, precedes);
  boost::sort::pdqsort_branchless(added, shapes_.end(), precedes);
  std::vector<Shape> merged(shapes_.size());
  std::merge(shapes_.begin(), added, added, shapes_.end(), merged.begin(), precedes);
  shapes_ = std::move(merged);
}

// Several quarters may have a feature: whole, or in pieces.
void Canvas::join_pieces() {
  sort_shapes();
  std::vector<Shape> all = std::exchange(shapes_, {});
  shapes_.reserve(all.size());
  for (auto first = all.begin(); first != all.end();) {
    const Source source = first->source;
    const auto last = std::find_if(first, all.end(),
                                   [&](const Shape& next) { return next.source.feature != source.feature; });
    if (last - first > 1)
      std::ranges::sort(first, last, {},
                        [](const Shape& shape) { return std::pair(shape.is_cut, shape.first); });
    if (last - first == 1 || !first->is_cut) {
      shapes_.push_back(*first);
    } else {
      Figure joined;
      for (const Shape& piece : std::span(first, last))
        std::ranges::move(figure_of(source.kind, dots_of(piece)).parts, std::back_inserter(joined.parts));
      if (source.kind == Kind::area) unite(joined);
      scratch_.clear();
      append_dots(scratch_, joined);
      place(*first, scratch_);
    }
    first = last;
  }
}

// The others mark their cells.
void Canvas::keep_largest_shapes(size_t budget) {
  std::vector<bool> is_counted;
  const auto bytes_of = [&](const Shape& shape) {
    const size_t properties = shape.source.tag == 0 ? 0 : tags_[shape.source.tag].size();
    return shape.bytes + (is_counted[shape.source.tag] ? properties / 2 : 2 * properties);
  };
  const auto take = [&](const Shape& shape) {
    if (shape_bytes_ + bytes_of(shape) > budget) return false;
    shape_bytes_ += bytes_of(shape);
    is_counted[shape.source.tag] = true;
    return true;
  };
  const auto start = [&] {
    shape_bytes_ = 0;
    is_counted.assign(tags_.size(), false);
  };
  start();
  if (std::ranges::all_of(shapes_, take)) return;
  start();
  std::vector<uint64_t> by_size(shapes_.size());
  for (size_t i = 0; i < shapes_.size(); ++i) by_size[i] = uint64_t{shapes_[i].side} << 32 | i;
  boost::sort::pdqsort_branchless(by_size.begin(), by_size.end(), std::greater());
  for (const uint64_t entry : by_size) {
    Shape& shape = shapes_[uint32_t(entry)];
    if (take(shape)) continue;
    mark(shape);
    shape.count = 0;
  }
  std::erase_if(shapes_, [](const Shape& shape) { return shape.count == 0; });
}

// With a coarser grain, a square of cells keeps one of its points, and is filled by any line or area.
std::vector<Canvas::Span> Canvas::spans(int grain, bool with_tags) const {
  const int shift = std::countr_zero(unsigned(grain)), side = cells() >> shift;
  const auto row_of = [&](Kind kind, int row) { return size_t(int(kind) - 1) * side + row; };
  std::vector<CellRow> rows(row_of(Kind::area, side));
  std::vector<Tag> tags(with_tags && tags_.size() > 1 ? rows.size() * side : 0);
  spend(20ns * rows.size() + 5ns * marks_.size());
  for (const Mark& mark : marks_) {
    const size_t row = row_of(mark.kind, mark.row >> shift);
    const int first = mark.column >> shift, last = (mark.column + mark.length - 1) >> shift;
    for (int column = first; !tags.empty() && column <= last; ++column) {
      if (!rows[row].has(column)) tags[row * side + column] = mark.tag;
    }
    rows[row].fill(first, last);
  }
  std::vector<Span> spans;
  spans.reserve(marks_.size() / 2);
  for (const Kind kind : {Kind::area, Kind::line, Kind::point}) {
    for (int row = 0; row < side; ++row) {
      const auto tag_at = [&](int column) -> Tag {
        return tags.empty() ? 0 : tags[row_of(kind, row) * side + column];
      };
      rows[row_of(kind, row)].for_each_stretch([&](int from, int end) {
        for (int to = tags.empty() ? end : from; from < end; from = to) {
          while (to < end && tag_at(to) == tag_at(from)) ++to;
          spans.push_back({tag_at(from), uint16_t(row << shift), uint16_t(from << shift),
                           uint16_t((to - from) << shift), kind, uint8_t(grain)});
        }
      });
    }
  }
  return spans;
}

// Shapes give way first, then the grain, and then properties.
std::vector<Canvas::Span> Canvas::shrink_to(size_t budget) {
  const auto fit = [&](const std::vector<Span>& all) {
    std::vector<bool> is_counted(tags_.size());
    size_t bytes = shape_bytes_;
    for (const Span& span : all) {
      bytes += span.kind == Kind::point  ? kPointSpanBytes + kPointBytes * span.length / span.height
               : span.kind == Kind::line ? kLineSpanBytes
                                         : kAreaSpanBytes;
      if (!is_counted[span.tag]) bytes += kTagBytes + 2 * tags_[span.tag].size();
      is_counted[span.tag] = true;
    }
    return bytes <= budget;
  };
  join_pieces();
  std::vector<Span> found;
  for (const size_t room : {budget, budget / 2}) {
    keep_largest_shapes(room);
    if (found = spans(1, true); fit(found)) return found;
  }
  constexpr std::array<std::pair<int, bool>, 7> kFallbacks{
      {{2, true}, {4, true}, {1, false}, {2, false}, {4, false}, {8, false}, {32, false}}};
  for (const auto& [grain, with_tags] : kFallbacks) {
    if (found = spans(grain, with_tags); fit(found)) break;
  }
  return found;
}

Bytes Canvas::sketch() && {
  std::vector<Span> spans = shrink_to(kBudget / 4);
  drop_unused_dots();
  Sketch sketch{.dots = bytes_of_array(dots_)};
  std::vector<int> places(tags_.size(), -1);
  const auto keep = [&](Tag& tag) {
    if (places[tag] < 0) {
      places[tag] = static_cast<int>(sketch.tags.size());
      sketch.tags.push_back(tags_[tag]);
    }
    tag = places[tag];
  };
  std::vector<SketchedShape> shapes;
  shapes.reserve(shapes_.size());
  for (Shape& shape : shapes_) {
    keep(shape.source.tag);
    shapes.push_back(
        {shape.source.feature, shape.count, shape.source.tag, shape.source.kind, uint8_t{shape.is_cut}});
  }
  for (Span& span : spans) keep(span.tag);
  sketch.shapes = bytes_of_array(shapes);
  sketch.spans = bytes_of_array(spans);
  return sketch.tags.empty() ? Bytes() : encode(sketch);
}

// The spans of one kind and tag are one feature. They stop short of their cells' edges, so that none touch.
void Canvas::write(std::vector<Span> spans, MvtWriter& writer) const {
  for (const Shape& shape : shapes_) {
    Figure figure = figure_of(shape.source.kind, dots_of(shape));
    if (const Box shown = Box{0, 0, kExtent, kExtent}.grown(kBuffer); !shown.contains(figure.bounds())) {
      clip(figure, shown);
      fit_to_units(figure);
    }
    if (!figure.empty()) writer.add(figure, tags_[shape.source.tag]);
  }
  if (tags_.size() > 1)
    std::ranges::sort(spans, {}, [](const Span& span) {
      return std::tuple(-int(span.kind), span.tag, span.row, span.column);
    });
  for (auto span = spans.begin(); span != spans.end(); ++span) {
    const double left = span->column * kCell + 1, right = left + span->length * kCell - 2;
    const double top = span->row * kCell + 1, bottom = top + span->height * kCell - 2,
                 middle = (top + bottom) / 2;
    if (span->kind == Kind::area) {
      writer.draw(Kind::area, std::array<Vertex, 5>{
                                  {{left, top}, {right, top}, {right, bottom}, {left, bottom}, {left, top}}});
    } else if (span->kind == Kind::line) {
      writer.draw(Kind::line, std::array<Vertex, 2>{{{left, middle}, {right, middle}}});
    } else {
      for (int cell = 0; cell < span->length; cell += span->height)
        writer.draw(Kind::point, std::array{Vertex{left + cell * kCell + middle - top, middle}});
    }
    if (const auto next = span + 1; next == spans.end() || next->kind != span->kind || next->tag != span->tag)
      writer.add_drawn(span->kind, tags_[span->tag]);
  }
}

// The budget rests on estimates, which odd properties can defeat.
Bytes Canvas::tile(std::string_view layer) && {
  for (size_t budget = kBudget;; budget /= 2) {
    MvtWriter writer;
    write(shrink_to(budget), writer);
    if (Bytes tile = writer.finish(layer); tile.size() <= kMostPictureBytes) return tile;
  }
}

}  // namespace varde::tile
