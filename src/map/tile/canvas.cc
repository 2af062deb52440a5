#include "map/tile/canvas.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/allowance.h"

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
  const BoxOf<int>& box = measures.box;
  const bool fills_its_box =
      source.kind == Kind::area &&
      (measures.side() < kSmallestShape ||
       measures.twice_the_area >= int64_t{box.max_x - box.min_x} * (box.max_y - box.min_y));
  if (measures.side() <= kCell || fills_its_box) {
    // The cells whose middles are in the box, and at least one.
    const auto within = [](int low, int high) {
      const int middle = cell_at((low + high) / 2);
      return std::pair(std::min(cell_at(low + kCell / 2), middle),
                       std::max(cell_at(high - kCell / 2), middle));
    };
    const auto [top, bottom] = within(box.min_y, box.max_y);
    const auto [left, right] = within(box.min_x, box.max_x);
    for (int row = top; row <= bottom; ++row) mark(source, row, left, right);
    return;
  }
  int row = cell_at(path.front().y), left = cell_at(path.front().x), right = left;
  for (size_t i = 1; i < path.size(); ++i) {
    const Dot from = path[i - 1];
    const int east = path[i].x - from.x, south = path[i].y - from.y;
    const int steps = cell_at(std::max(std::abs(east), std::abs(south))) + 1;
    for (int step = 1; step <= steps; ++step) {
      const int column = cell_at(from.x + east * step / steps),
                next_row = cell_at(from.y + south * step / steps);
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

// The offsets are in cells.
void Canvas::mark(const Span& span, int halvings, int east, int south) {
  if (span.kind == Kind::point && span.height > 1) {
    for (int column = span.column + span.height / 2; column < span.column + span.length;
         column += span.height)
      mark({span.kind, span.tag, uint16_t(span.row + span.height / 2), uint16_t(column), 1}, halvings, east,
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

// A cut area keeps its margin, within which its pieces will overlap. The pieces of a line only meet.
void Canvas::add(FeatureId id, Figure figure, BytesView properties) {
  const Box tile{0, 0, double(extent_), double(extent_)};
  const Shape shape{{hash_of(id, figure.kind()), figure.kind(), tag_of(properties)},
                    !tile.grown(extent_ - kCell).contains(figure.bounds())};
  if (shape.is_cut && shape.source.kind == Kind::line) clip(figure, tile);
  scratch_.clear();
  append_dots(scratch_, figure);
  place(shape, scratch_);
  if (shape_bytes_ > 4 * kBudget) {
    keep_largest_shapes(kBudget);
    drop_unused_dots();
  }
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
  auto sketch = decode_trusted<Sketch>(encoded);
  std::vector<Tag> tags;
  tags.reserve(sketch.tags.size());
  for (const Bytes& properties : sketch.tags) tags.push_back(tag_of(properties));
  const int halvings = extent_ == kSketchExtent ? 1 : 0;
  const int east = int(quarter % 2) * cells() / 2, south = int(quarter / 2) * cells() / 2;
  for (Span& span : sketch.spans) {
    span.tag = tags[span.tag];
    mark(span, halvings, east, south);
  }
  std::vector<Dot> dots(sketch.dots.size() / sizeof(Dot));
  write_bytes(reinterpret_cast<char*>(dots.data()), sketch.dots);
  for (Shape& shape : sketch.shapes) {
    scratch_.clear();
    append_moved(scratch_, Dots(dots).subspan(shape.first, shape.count), halvings, east * kCell,
                 south * kCell);
    shape.source.tag = tags[shape.source.tag];
    place(shape, scratch_);
  }
}

// Several quarters may have a feature: whole, or in pieces.
void Canvas::join_pieces() {
  std::vector<Shape> all = std::exchange(shapes_, {});
  shapes_.reserve(all.size());
  boost::sort::pdqsort_branchless(all.begin(), all.end(), [](const Shape& a, const Shape& b) {
    return a.source.feature < b.source.feature;
  });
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
  std::ranges::sort(shapes_, std::greater(),
                    [](const Shape& shape) { return std::pair(shape.side, shape.source.feature); });
  std::erase_if(shapes_, [&](const Shape& shape) {
    if (take(shape)) return false;
    for_each_path(dots_of(shape), [&](Dots path, Dot begins) {
      if (begins == kPart) mark(shape.source, path, Measures::of(path));
    });
    return true;
  });
}

// With a coarser grain, a square of cells keeps one of its points, and is filled by any line or area.
std::vector<Canvas::Span> Canvas::spans(int grain, bool with_tags) const {
  const int shift = std::countr_zero(unsigned(grain)), side = cells() >> shift;
  std::vector<Span> spans;
  for (const Kind kind : {Kind::area, Kind::line, Kind::point}) {
    if (std::ranges::find(marks_, kind, &Mark::kind) == marks_.end()) continue;
    spend(1ns * side * side + 5ns * marks_.size());
    std::vector<Tag> squares(size_t(side) * side);  // Zero, or a tag plus one.
    std::vector<bool> has_any(side);
    for (const Mark& mark : marks_) {
      if (mark.kind != kind) continue;
      const int row = mark.row >> shift;
      has_any[row] = true;
      for (int column = mark.column >> shift; column <= (mark.column + mark.length - 1) >> shift; ++column) {
        if (Tag& square = squares[size_t(row) * side + column]; square == 0)
          square = with_tags ? mark.tag + 1 : 1;
      }
    }
    for (int row = 0; row < side; ++row) {
      const std::span<const Tag> line(&squares[size_t(row) * side], has_any[row] ? side : 0);
      for (auto from = line.begin(), to = from; from != line.end(); from = to) {
        to = std::find_if(from, line.end(), [tag = *from](Tag next) { return next != tag; });
        if (*from == 0) continue;
        spans.push_back({kind, Tag(*from - 1), uint16_t(row << shift),
                         uint16_t((from - line.begin()) << shift), uint16_t((to - from) << shift),
                         uint8_t(grain)});
      }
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
  Sketch sketch{.spans = shrink_to(kBudget / 4)};
  drop_unused_dots();
  sketch.shapes = std::move(shapes_);
  sketch.dots = BytesView(reinterpret_cast<const char*>(dots_.data()), dots_.size() * sizeof(Dot));
  std::vector<int> places(tags_.size(), -1);
  const auto keep = [&](Tag& tag) {
    if (places[tag] < 0) {
      places[tag] = static_cast<int>(sketch.tags.size());
      sketch.tags.push_back(tags_[tag]);
    }
    tag = places[tag];
  };
  for (Shape& shape : sketch.shapes) keep(shape.source.tag);
  for (Span& span : sketch.spans) keep(span.tag);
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
