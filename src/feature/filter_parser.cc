// Recursive descent over CQL2 text and the WKT within it.
#include <simdjson.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "feature/filter.h"
#include "feature/json.h"

namespace varde {
namespace cql {
namespace {

using Kind = Condition::Kind;

constexpr int kMaxDepth = 32;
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

Condition negation(Condition term) {
  Condition negated{Kind::negation};
  negated.terms.push_back(std::move(term));
  return negated;
}

Condition comparison(Operand left, uint8_t orders, Operand right) {
  return {.kind = Kind::compare, .orders = orders, .operands = {std::move(left), std::move(right)}};
}

// Invariant: `rest_` never starts with white space.
class Parser {
 public:
  Parser(std::string_view text, std::set<std::string>& properties) : rest_(text), properties_(properties) {
    advance(0);
  }

  Result<Condition> whole() {
    Condition condition = TRY(junction(Kind::any, 0));
    if (!rest_.empty()) return expected("AND, OR or the end");
    return condition;
  }

  [[nodiscard]] size_t slots() const { return slots_.size(); }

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
    if (accept_call("S_INTERSECTS")) return spatial();
    if (accept_call("S_DISJOINT")) return negation(TRY(spatial()));
    if (!accept("(")) return test(TRY(operand()));
    Condition inner = TRY(junction(Kind::any, depth + 1));
    TRY(expect(")"));
    return inner;
  }

  Result<Condition> test(Operand subject) {
    constexpr uint8_t kLess = Condition::kLess, kEqual = Condition::kEqual, kGreater = Condition::kGreater;
    static constexpr std::pair<std::string_view, uint8_t> kOperators[] = {{"<>", kLess | kGreater},
                                                                          {"!=", kLess | kGreater},
                                                                          {"<=", kLess | kEqual},
                                                                          {">=", kGreater | kEqual},
                                                                          {"<", kLess},
                                                                          {">", kGreater},
                                                                          {"=", kEqual}};
    for (const auto& [symbol, orders] : kOperators) {
      if (accept(symbol)) return comparison(std::move(subject), orders, TRY(operand()));
    }
    const bool is = accept_word("IS");
    const bool negated = accept_word("NOT");
    Condition condition{.kind = Kind::is_null, .operands = {subject}};
    if (is) {
      if (!accept_word("NULL")) return expected("NULL");
    } else if (accept_word("LIKE")) {
      condition.kind = Kind::like;
      condition.pattern = TRY(pattern());
    } else if (accept_word("IN")) {
      condition.kind = Kind::in;
      TRY(list(condition.operands, [&] { return operand(); }));
    } else if (accept_word("BETWEEN")) {
      condition = {.kind = Kind::all, .terms = {comparison(subject, kGreater | kEqual, TRY(operand()))}};
      if (!accept_word("AND")) return expected("AND");
      condition.terms.push_back(comparison(subject, kLess | kEqual, TRY(operand())));
    } else if (const bool* constant = std::get_if<bool>(&subject.literal); constant != nullptr && !negated) {
      condition = {*constant ? Kind::all : Kind::any};
    } else {
      return expected("a comparison, LIKE, IN, BETWEEN or IS NULL");
    }
    return negated ? negation(std::move(condition)) : condition;
  }

  Result<std::shared_ptr<const LikePattern>> pattern() {
    TRY(count_pass());
    const Operand found = TRY(operand());
    const auto* text = std::get_if<std::string>(&found.literal);
    if (text == nullptr || text->size() > LikePattern::kMaxBytes) {
      return fail(Errc::invalid, "filter: LIKE takes a quoted pattern of at most {} bytes",
                  LikePattern::kMaxBytes);
    }
    return std::make_shared<const LikePattern>(*text);
  }

  Result<Operand> operand() {
    const bool fold = accept_call("CASEI");
    Operand found = TRY(plain_operand());
    if (fold) TRY(expect(")"));
    found.fold_case = fold;
    if (auto* text = std::get_if<std::string>(&found.literal); text != nullptr && fold)
      *text = fold_case(*text);
    if (found.key.empty()) return found;
    const auto [slot, is_new] = slots_.try_emplace({found.key, fold}, slots_.size());
    if (is_new) TRY(count_pass());
    found.slot = slot->second;
    return found;
  }

  Result<Operand> plain_operand() {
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
    properties_.insert(property);
    return Operand{.key = json::quote(property)};
  }

  // After the opening parenthesis. The two arguments may come in either order.
  Result<Condition> spatial() {
    TRY(count_pass());
    const bool property_first = accept_geometry_property();
    if (property_first) TRY(expect(","));
    Condition condition{Kind::intersects};
    if (accept_word("BBOX")) {
      condition.boxes = boxes_of(TRY(bbox()));
    } else {
      condition.geometry = TRY(tagged_geometry(0));
      if (const Status shape = check_shape(*condition.geometry); !shape) {
        return fail(Errc::invalid, "filter: {}", shape.error().detail);
      }
      if (const std::optional<Box> box = envelope(*condition.geometry)) condition.boxes = {*box};
    }
    if (!property_first && !(accept(",") && accept_geometry_property()))
      return expected("the property geometry");
    TRY(expect(")"));
    return condition;
  }

  bool accept_geometry_property() {
    return accept_word("geometry") || accept_word("geom") || accept("\"geometry\"") || accept("\"geom\"");
  }

  Result<Box> bbox() {
    std::vector<double> edges;
    TRY(list(edges, [&] { return coordinate(); }));
    if (edges.size() != 4 && edges.size() != 6)
      return fail(Errc::invalid, "filter: BBOX takes 4 or 6 numbers");
    const Box box{edges[0], edges[1], edges[edges.size() / 2], edges[edges.size() / 2 + 1]};
    if (box.min_y > box.max_y)
      return fail(Errc::invalid, "filter: BBOX has its south edge above its north edge");
    return box;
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
    return text;
  }

  // A doubled quote stands for itself. Backslashes are left for LIKE.
  Result<std::string> quoted(char quote) {
    if (!rest_.starts_with(quote)) return expected("a quoted string");
    std::string text;
    for (size_t i = 1; i < rest_.size(); ++i) {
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
  [[nodiscard]] std::string_view numeral() const {
    return rest_.substr(0, rest_.find_first_not_of("0123456789+-.eE"));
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
    if (!boost::iequals(word(), keyword, std::locale::classic())) return false;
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
  std::set<std::string>& properties_;
  std::map<std::pair<Bytes, bool>, size_t> slots_;
  size_t passes_ = 0;
};

}  // namespace
}  // namespace cql

Result<Filter> Filter::parse(std::string_view text) {
  if (text.size() > kMaxFilterBytes)
    return fail(Errc::too_large, "filter: longer than {} bytes", kMaxFilterBytes);
  if (!simdjson::validate_utf8(text.data(), text.size()))
    return fail(Errc::invalid, "filter: not valid UTF-8");
  Filter filter;
  cql::Parser parser(text, filter.properties_);
  filter.root_ = TRY(parser.whole());
  filter.slots_ = parser.slots();
  return filter;
}

}  // namespace varde
