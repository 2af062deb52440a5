// Recursive descent over CQL2 text and the WKT within it.
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "base/effort.h"
#include "map/feature/filter.h"
#include "map/feature/json.h"

namespace varde {
namespace cql {
namespace {

using Kind = Condition::Kind;

constexpr int kMaxDepth = 200;  // QGIS puts each AND and OR in parentheses of its own.
// Each property, pattern and place may take a pass over the whole feature, during which its host does nothing
// else.
constexpr size_t kMaxPasses = 64;
// What a word processor makes of quotes and spaces. As part of a name, they would silently match nothing.
constexpr std::string_view kTypesetMarks[] = {"\u2018", "\u2019", "\u201c", "\u201d", "\u00a0"};

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool starts_name(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || (c & 0x80) != 0;
}
bool continues_name(char c) { return starts_name(c) || is_digit(c) || c == ':' || c == '.'; }

Dialect dialect_of(const std::optional<FilterFrame>& frame) {
  if (!frame) return Dialect::first;
  return frame->from_qgis ? Dialect::qgis : Dialect::current;
}

// The keywords that can stand where a name can, each with the spelling that means a property in capitals.
constexpr std::pair<std::string_view, std::string_view> kStandIns[] = {
    {"NOT", "nOT"}, {"NULL", "nULL"}, {"TRUE", "tRUE"}, {"FALSE", "fALSE"}};

Condition negation(Condition term) {
  Condition negated{Kind::negation};
  negated.terms.push_back(std::move(term));
  return negated;
}

Condition comparison(Operand left, uint8_t orders, Operand right) {
  Condition compared{Kind::compare, orders};
  compared.operands.push_back(std::move(left));
  compared.operands.push_back(std::move(right));
  return compared;
}

// Invariant: `rest_` never starts with white space.
class Parser {
 public:
  Parser(std::string_view text, const std::optional<FilterFrame>& frame)
      : dialect(dialect_of(frame)), rest_(text), frame_(frame) {
    advance(0);
  }

  Result<Condition> whole() {
    Condition condition = TRY(junction(Kind::any, 0));
    // A lone name or value is more likely a slip than a test of its truth.
    if (dialect != Dialect::qgis && condition.kind == Kind::is_true &&
        !std::holds_alternative<bool>(condition.operands[0].literal))
      return expected("a comparison, LIKE, IN, BETWEEN or IS NULL");
    if (!rest_.empty()) return expected("AND, OR or the end");
    return condition;
  }

  const Dialect dialect;
  size_t slots = 0;
  std::set<std::string> properties;
  std::vector<Box> covers;

 private:
  Status count_pass() {
    if (++passes_ <= kMaxPasses) return Done{};
    return fail(Errc::too_large, "filter: more than {} different properties, patterns and places in all",
                kMaxPasses);
  }

  Result<Condition> junction(Kind kind, int depth) {
    Condition joined{kind};
    do {
      joined.terms.push_back(TRY(kind == Kind::any ? junction(Kind::all, depth) : factor(depth)));
    } while (accept_word(kind == Kind::any ? "OR" : "AND"));
    if (joined.terms.size() == 1) return std::move(joined.terms[0]);
    return joined;
  }

  Result<Condition> factor(int depth) {
    if (depth > kMaxDepth) return fail(Errc::invalid, "filter: nested more than {} deep", kMaxDepth);
    if (accept_word("NOT")) return negation(TRY(factor(depth + 1)));
    return test(TRY(operand(depth)), depth);
  }

  Result<Condition> test(Operand subject, int depth) {
    constexpr uint8_t kLess = Condition::kLess, kEqual = Condition::kEqual, kGreater = Condition::kGreater;
    static constexpr std::pair<std::string_view, uint8_t> kOperators[] = {{"<>", kLess | kGreater},
                                                                          {"!=", kLess | kGreater},
                                                                          {"<=", kLess | kEqual},
                                                                          {">=", kGreater | kEqual},
                                                                          {"<", kLess},
                                                                          {">", kGreater},
                                                                          {"=", kEqual}};
    for (const auto& [symbol, orders] : kOperators) {
      if (accept(symbol)) return comparison(std::move(subject), orders, TRY(operand(depth)));
    }
    const bool is = accept_word("IS");
    const bool negated = accept_word("NOT");
    Condition condition{Kind::is_true};
    condition.operands.push_back(std::move(subject));
    if (is) {
      condition.kind = accept_word("NULL") ? Kind::is_null : Kind::is;
      if (condition.kind == Kind::is) condition.operands.push_back(TRY(operand(depth)));
    } else if (accept_word("LIKE")) {
      condition.kind = Kind::like;
      condition.pattern = TRY(pattern(depth));
    } else if (accept_word("IN")) {
      condition.kind = Kind::in;
      TRY(list(condition.operands, [&] { return operand(depth + 1); }));
    } else if (accept_word("BETWEEN")) {
      // The second comparison finds the value in the slot that the first has filled.
      const Operand& tested = condition.operands[0];
      Operand again{.kind = tested.kind,
                    .literal = tested.literal,
                    .key = tested.key,
                    .fold_case = tested.fold_case,
                    .strip_accents = tested.strip_accents,
                    .slot = tested.slot};
      Condition both{Kind::all};
      both.terms.push_back(
          comparison(std::move(condition.operands[0]), kGreater | kEqual, TRY(operand(depth))));
      if (!accept_word("AND")) return expected("AND");
      both.terms.push_back(comparison(std::move(again), kLess | kEqual, TRY(operand(depth))));
      condition = std::move(both);
    } else if (negated) {
      return expected("LIKE, IN or BETWEEN");
    } else if (condition.operands[0].kind == Operand::Kind::condition) {
      --slots;  // It took the last one, and has no value to keep after all.
      return std::move(condition.operands[0].condition[0]);
    }
    if (negated) return negation(std::move(condition));
    return condition;
  }

  Result<std::shared_ptr<const LikePattern>> pattern(int depth) {
    TRY(count_pass());
    in_pattern_ = true;
    const Operand found = TRY(primary(depth));
    in_pattern_ = false;
    const auto* text = std::get_if<std::string>(&found.literal);
    if (text == nullptr || text->size() > LikePattern::kMaxBytes) {
      return fail(Errc::invalid, "filter: LIKE takes a quoted pattern of at most {} bytes",
                  LikePattern::kMaxBytes);
    }
    return std::make_shared<const LikePattern>(*text);
  }

  // Operators of `level` and those that bind more tightly.
  Result<Operand> operand(int depth, size_t level = 0) {
    static constexpr std::array<std::string_view, 3> kLevels{"+-", "*/%", "^"};
    const auto term = [&] { return level + 1 < kLevels.size() ? operand(depth, level + 1) : primary(depth); };
    const auto goes_on = [&] {
      return !rest_.empty() && kLevels[level].find(rest_[0]) != std::string_view::npos;
    };
    Result<Operand> first = term();
    if (!first || !goes_on()) return first;
    Operand chain{Operand::Kind::arithmetic};
    chain.numbers.push_back(*std::move(first));
    while (goes_on()) {
      chain.operators += rest_[0];
      advance(1);
      chain.numbers.push_back(TRY(term()));
    }
    chain.slot = slots++;
    return chain;
  }

  Result<Operand> primary(int depth) {
    if (depth > kMaxDepth) return fail(Errc::invalid, "filter: nested more than {} deep", kMaxDepth);
    if (accept_call("S_INTERSECTS")) return truth_of(TRY(spatial()));
    if (accept_call("S_DISJOINT")) return truth_of(negation(TRY(spatial())));
    if (accept_call("GEOMETRY_TYPE")) {
      if (!accept_geometry_property()) return expected("the property geometry");
      TRY(expect(")"));
      return Operand{.kind = Operand::Kind::geometry_type, .slot = slots++};
    }
    if (accept("(")) {
      Condition inner = TRY(junction(Kind::any, depth + 1));
      TRY(expect(")"));
      if (inner.kind == Kind::is_true) return std::move(inner.operands[0]);
      return truth_of(std::move(inner));
    }
    if (!parse_number(numeral()) && accept("-")) {
      Operand negative{
          .kind = Operand::Kind::arithmetic, .numbers = {{.literal = Number{0}}}, .operators = "-"};
      negative.numbers.push_back(TRY(primary(depth + 1)));
      negative.slot = slots++;
      return negative;
    }
    // At the top it is a slip, but QGIS passes on whatever its user wrote.
    if ((depth > 0 || dialect == Dialect::qgis) && accept_word("NULL")) return Operand{};
    return value();
  }

  Operand truth_of(Condition condition) {
    Operand operand{.kind = Operand::Kind::condition, .slot = slots++};
    operand.condition.push_back(std::move(condition));
    return operand;
  }

  Result<Operand> value() {
    bool fold = accept_call("CASEI");
    const bool strip = accept_call("ACCENTI");
    fold = fold || accept_call("CASEI");
    Operand found = TRY(plain_value());
    if (fold) TRY(expect(")"));
    if (strip) TRY(expect(")"));
    found.fold_case = fold;
    found.strip_accents = strip;
    if (auto* text = std::get_if<std::string>(&found.literal)) {
      if (fold) *text = fold_case(*text, dialect);
      if (strip) *text = strip_accents(*text);
    }
    if (found.kind == Operand::Kind::literal) return found;
    const auto [slot, is_new] = property_slots_.try_emplace({found.key, fold, strip}, slots);
    if (is_new) {
      TRY(count_pass());
      ++slots;
    }
    found.slot = slot->second;
    return found;
  }

  Result<Operand> plain_value() {
    if (rest_.starts_with('\'')) return Operand{.literal = TRY(quoted('\''))};
    if (accept_word("TRUE")) return Operand{.literal = true};
    if (accept_word("FALSE")) return Operand{.literal = false};
    if (accept_word("NULL")) return fail(Errc::invalid, "filter: test for null with IS NULL");
    if (accept_call("DATE") || accept_call("TIMESTAMP")) {
      const std::string text = TRY(quoted('\''));
      const std::optional<Moment> moment = parse_moment(text);
      if (!moment)
        return fail(Errc::invalid, "filter: {} is not an RFC 3339 date or time", json::excerpt(text));
      TRY(expect(")"));
      return Operand{.literal = *moment};
    }
    if (!rest_.starts_with('"') && word().empty()) {
      const std::optional<Number> number = parse_number(numeral());
      if (!number) return expected("a property or a value");
      advance(numeral().size());
      return Operand{.literal = *number};
    }
    const std::string property = TRY(name());
    if (rest_.starts_with('('))
      return fail(Errc::invalid, "filter: the function {} is not supported", json::excerpt(property));
    properties.insert(property);
    return Operand{.kind = Operand::Kind::property, .key = json::quote(property)};
  }

  // After the opening parenthesis. The two arguments may come in either order.
  Result<Condition> spatial() {
    TRY(count_pass());
    const bool property_first = accept_geometry_property();
    if (property_first) TRY(expect(","));
    Condition condition = TRY(accept_word("BBOX") ? box_place() : geometry_place());
    if (!property_first && !(accept(",") && accept_geometry_property()))
      return expected("the property geometry");
    TRY(expect(")"));
    return condition;
  }

  bool accept_geometry_property() {
    return accept_word("geometry") || accept_word("geom") || accept("\"geometry\"") || accept("\"geom\"");
  }

  Result<Condition> box_place() {
    std::vector<double> edges;
    TRY(list(edges, [&] { return coordinate(); }));
    if (edges.size() != 4 && edges.size() != 6)
      return fail(Errc::invalid, "filter: BBOX takes 4 or 6 numbers");
    const Box box{edges[0], edges[1], edges[edges.size() / 2], edges[edges.size() / 2 + 1]};
    if (frame_) return place(Area::of(box, frame_->coordinates));
    if (box.min_y > box.max_y)
      return fail(Errc::invalid, "filter: BBOX has its south edge above its north edge");
    return Condition{.kind = Kind::intersects, .boxes = boxes_of(box)};
  }

  Result<Condition> geometry_place() {
    Geometry geometry = TRY(tagged_geometry(0));
    if (const Status shape = check_shape(geometry); !shape)
      return fail(Errc::invalid, "filter: {}", shape.error().detail);
    const std::optional<Box> box = envelope(geometry);
    if (!box) return Condition{Kind::intersects};
    if (frame_) return place(Area::of(std::move(geometry), frame_->coordinates));
    return Condition{.kind = Kind::intersects, .boxes = {*box}, .geometry = std::move(geometry)};
  }

  Result<Condition> place(Result<Area> area) {
    if (!area) return fail(area.error().code, "filter: {}", area.error().detail);
    const bool known = covers.size() < frame_->covers.size() && !area->is_in_storage();
    covers.push_back(known ? frame_->covers[covers.size()] : area->cover());
    Condition condition{
        .kind = Kind::intersects, .boxes = boxes_of(covers.back()), .geometry = area->geometry()};
    if (!area->is_in_storage()) condition.area = std::make_shared<const Area>(*std::move(area));
    return condition;
  }

  Result<Geometry> tagged_geometry(int depth) {
    if (depth > kMaxGeometryDepth) return fail(Errc::invalid, "filter: geometries are nested too deep");
    for (uint8_t type = 1; GeometryType{type} <= GeometryType::collection; ++type) {
      if (!accept_word(name_of(GeometryType{type}))) continue;
      accept_word("Z");
      return geometry_text(GeometryType{type}, depth);
    }
    return expected("the property geometry, BBOX or a WKT geometry");
  }

  Result<Geometry> geometry_text(GeometryType type, int depth) {
    Geometry geometry{type};
    if (accept_word("EMPTY")) return geometry;
    // The points of a MULTIPOINT may go without parentheses.
    if (type == GeometryType::point && !rest_.starts_with('(')) return Geometry::point(TRY(vertex()));
    if (type == GeometryType::collection) {
      TRY(list(geometry.parts, [&] { return tagged_geometry(depth + 1); }));
    } else if (has_parts(type)) {
      TRY(list(geometry.parts, [&] { return geometry_text(part_type(type), depth + 1); }));
    } else if (type == GeometryType::polygon) {
      TRY(list(geometry.paths, [&] { return path(); }));
    } else {
      geometry.paths.push_back(TRY(path()));
    }
    return geometry;
  }

  Result<Path> path() {
    Path vertices;
    TRY(list(vertices, [&] { return vertex(); }));
    return vertices;
  }

  Result<Vertex> vertex() {
    const double x = TRY(coordinate());
    const double y = TRY(coordinate());
    return Vertex{x, y, numeral().empty() ? kNoZ : TRY(coordinate())};
  }

  Result<double> coordinate() {
    const std::optional<Number> number = parse_number(numeral());
    if (!number) return expected("a number");
    advance(numeral().size());
    return static_cast<double>(*number);
  }

  // (item, item, ...)
  template <class Item, class ParseItem>
  Status list(std::vector<Item>& items, const ParseItem& parse_item) {
    TRY(expect("("));
    do {
      items.push_back(TRY(parse_item()));
    } while (accept(","));
    return expect(")");
  }

  Result<std::string> name() {
    if (rest_.starts_with('"')) return quoted('"');
    std::string text(word());
    advance(text.size());
    for (const auto& [keyword, stand_in] : kStandIns) {
      if (dialect == Dialect::qgis && text == stand_in) return std::string(keyword);
    }
    return text;
  }

  // What a backslash and this character stand for. LIKE reads a doubled backslash itself.
  [[nodiscard]] std::optional<std::string_view> escaped(char c) const {
    constexpr std::string_view kWritten = "abtnvfr'\\", kMeant = "\a\b\t\n\v\f\r'\\";
    if (in_pattern_ && c == '\\') return "\\\\";
    const size_t index = kWritten.find(c);
    return index == std::string_view::npos ? std::nullopt : std::optional(kMeant.substr(index, 1));
  }

  // A doubled quote stands for itself, and so does a backslash that starts no escape.
  Result<std::string> quoted(char quote) {
    if (!rest_.starts_with(quote)) return expected("a quoted string");
    const bool escapes = quote == '\'' && dialect != Dialect::first;
    std::string text;
    for (size_t i = 1; i < rest_.size(); ++i) {
      if (escapes && rest_[i] == '\\' && i + 1 < rest_.size() && escaped(rest_[i + 1])) {
        text += *escaped(rest_[++i]);
        continue;
      }
      if (rest_[i] == quote && !rest_.substr(i + 1).starts_with(quote)) {
        advance(i + 1);
        return text;
      }
      text += rest_[i];
      if (rest_[i] == quote) ++i;
    }
    return fail(Errc::invalid, "filter: a quote is not closed at {}", json::excerpt(rest_));
  }

  [[nodiscard]] std::string_view word() const {
    if (rest_.empty() || !starts_name(rest_[0])) return {};
    std::string_view name(rest_.begin(), std::ranges::find_if_not(rest_, continues_name));
    for (const std::string_view mark : kTypesetMarks) name = name.substr(0, name.find(mark));
    return name;
  }
  // A sign belongs to it only at its start and in its exponent.
  [[nodiscard]] std::string_view numeral() const {
    size_t end = 0;
    for (; end < rest_.size(); ++end) {
      const char c = rest_[end];
      const bool signable = end == 0 || rest_[end - 1] == 'e' || rest_[end - 1] == 'E';
      if (!is_digit(c) && c != '.' && c != 'e' && c != 'E' && !(signable && (c == '+' || c == '-'))) break;
    }
    return rest_.substr(0, end);
  }

  void advance(size_t chars) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n", chars), rest_.size()));
  }

  bool accept(std::string_view symbol) {
    if (!rest_.starts_with(symbol)) return false;
    advance(symbol.size());
    return true;
  }

  bool accept_word(std::string_view keyword) {
    // Most tries end at the first letter.
    if (rest_.empty() || (rest_[0] | 0x20) != (keyword[0] | 0x20)) return false;
    const bool exactly = dialect == Dialect::qgis && name_for_qgis(keyword) != keyword;
    if (exactly ? word() != keyword : !boost::iequals(word(), keyword, std::locale::classic())) return false;
    advance(keyword.size());
    return true;
  }

  // Takes the parenthesis too. Without one, the word may be a property, such as `date`.
  bool accept_call(std::string_view function) {
    const std::string_view before = rest_;
    if (accept_word(function) && accept("(")) return true;
    rest_ = before;
    return false;
  }

  Status expect(std::string_view symbol) {
    if (accept(symbol)) return Done{};
    return expected(fmt::format("'{}'", symbol));
  }

  [[nodiscard]] Error expected(std::string_view what) const {
    return fail(Errc::invalid, "filter: expected {} at {}", what,
                rest_.empty() ? "the end" : json::excerpt(rest_));
  }

  std::string_view rest_;
  const std::optional<FilterFrame>& frame_;
  std::map<std::tuple<Bytes, bool, bool>, size_t> property_slots_;
  bool in_pattern_ = false;
  size_t passes_ = 0;
};

}  // namespace

std::string_view name_for_qgis(std::string_view property) {
  for (const auto& [keyword, stand_in] : kStandIns) {
    if (property == keyword) return stand_in;
  }
  return property;
}

}  // namespace cql

Result<Filter> Filter::parse(std::string_view text, const std::optional<FilterFrame>& frame) {
  if (text.size() > kMaxFilterBytes)
    return fail(Errc::too_large, "filter: longer than {} bytes", kMaxFilterBytes);
  if (!simdjson::validate_utf8(text.data(), text.size()))
    return fail(Errc::invalid, "filter: not valid UTF-8");
  Filter filter;
  cql::Parser parser(text, frame);
  filter.root_ = TRY(parser.whole());
  cql::index_lists(filter.root_);
  filter.weigh(filter.root_);
  // A place in another CRS is traced edge by edge.
  if (frame && frame->coordinates.epsg != frame->coordinates.storage && !parser.covers.empty())
    filter.cost_ += per_kilobyte(1us, text.size());
  filter.dialect_ = parser.dialect;
  filter.slots_ = parser.slots;
  filter.properties_ = std::move(parser.properties);
  filter.covers_ = std::move(parser.covers);
  return filter;
}

}  // namespace varde
