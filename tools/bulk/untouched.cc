#include "bulk/untouched.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <regex>

#include "base/function_ref.h"
#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

// A share of the number. GDAL also drops the last digits of a coordinate where they follow a run of 0 or 9.
constexpr double kRoundingOfCoordinates = 1e-13;

constexpr size_t kLongestTime = 48, kLongestCut = 1000;

bool is_same_value(BytesView saved, BytesView given) {
  const auto holding = [](BytesView value) {
    static const Bytes blank = *make_feature({}, "null");
    return with_properties(Feature(blank), fmt::format(R"({{"":{}}})", value));
  };
  return same_feature(Feature(holding(saved)), Feature(holding(given)));
}

// A date, a time or both, to the millisecond, as GDAL holds it.
std::optional<std::string> time_in(BytesView value) {
  static const std::regex form(R"re("(?:(\d{4})[-/](\d\d?)[-/](\d\d?))?[T ]?)re"
                               R"re((?:(\d\d?):(\d\d)(?::(\d\d(?:\.\d+)?))? ?(Z|([-+]\d\d):?(\d\d)?)?)?")re");
  std::match_results<BytesView::const_iterator> parts;
  if (value.size() > kLongestTime || !std::regex_match(value.begin(), value.end(), parts, form) ||
      (!parts[1].matched && !parts[4].matched))
    return std::nullopt;
  std::string time = parts[7].matched ? "zoned" : "local";
  for (const int part : {1, 2, 3, 4, 5, 6, 8, 9})
    time += fmt::format(" {:.3f}", parts[part].matched ? std::stof(parts[part]) : 0);
  return time;
}

// It writes every part in full, so a time such as 08:00 has been typed.
bool is_time_of_gdal(BytesView value) {
  static const std::regex form(R"re("(\d{4}[-/]\d\d[-/]\d\d)?([T ]?\d\d:\d\d:\d\d.*)?")re");
  return std::regex_match(value.begin(), value.end(), form);
}

bool is_retyped_by_gdal(BytesView saved, BytesView given) {
  const std::optional<double> number = parse_number<double>(saved);
  if (given == "true" || given == "false") return number == (given == "true" ? 1 : 0);
  if (number) return saved.find_first_of(".eE") != BytesView::npos && number == parse_number<double>(given);
  const std::optional<std::string> time = time_in(saved);
  return time && time == time_in(given) && is_time_of_gdal(saved);
}

// The value that a text spells as JSON.
std::optional<Bytes> spelt_by(BytesView text) {
  const Result<Bytes> parsed = make_feature({}, fmt::format(R"({{"":{}}})", json::unquote(text)));
  if (!parsed) return std::nullopt;
  return Bytes(json::find(Feature(*parsed).properties(), R"("")"));
}

// Such text GDAL saves as the list or object that it spells.
std::optional<Bytes> compound_spelt_by(BytesView value) {
  return value.starts_with(R"("[)") || value.starts_with(R"("{)") ? spelt_by(value) : std::nullopt;
}

bool is_text_of_list(Bytes saved, BytesView given) {
  if (!given.starts_with('[')) return false;
  while (saved.starts_with('"')) {
    std::optional<Bytes> parsed = spelt_by(saved);
    if (!parsed) return false;
    saved = *std::move(parsed);
  }
  return is_same_value(saved, given);
}

double to_digits(double number, int digits) {
  return parse_number<double>(fmt::format("{:.{}g}", number, digits)).value_or(number);
}

// A number that has 15 digits or fewer needs no rounding. Spreadsheets may cut a longer one off.
bool is_rounding(double is, double was, SavedAs form) {
  if (is == was || is == to_digits(was, 16)) return true;
  if (form == SavedAs::geojson_of_gdal && is == to_digits(was, 14)) {
    const std::string digits = fmt::format("{:.17g}", was);
    for (const char* run : {"000000", "999999"}) {
      if (digits.find(run, digits.find('.')) != std::string::npos) return true;
    }
  }
  return was != to_digits(was, 15) && is == to_digits(is, 15) &&
         std::abs(is - was) < std::pow(10, std::floor(std::log10(std::abs(was))) - 14);
}

// Those of an object, or the elements of an array without keys.
std::vector<json::Member> parts_of(BytesView value) {
  std::vector<json::Member> parts = json::members(value);
  if (value.starts_with('['))
    json::for_each_element(value, [&](BytesView one) { parts.push_back({{}, one}); });
  return parts;
}

bool is_untouched(BytesView saved, BytesView given, SavedAs form) {
  if (saved == given) return true;
  // GDAL reads a line break in a CSV file as LF.
  if (form == SavedAs::table && saved.starts_with('"') && given.starts_with('"') &&
      json::unquote(saved) == boost::replace_all_copy(json::unquote(given), "\r\n", "\n"))
    return true;
  const auto is_same_part = [&](const json::Member& is, const json::Member& was) {
    return is.key == was.key && is_untouched(is.value, was.value, form);
  };
  if (const auto parts = parts_of(given);
      !parts.empty() && std::ranges::equal(parts_of(saved), parts, is_same_part))
    return true;
  if (form >= SavedAs::table && is_text_of_list(Bytes(saved), given)) return true;
  if (form >= SavedAs::geojson_of_gdal && is_retyped_by_gdal(saved, given)) return true;
  if (const auto was = parse_number<double>(given), is = parse_number<double>(saved);
      was && is && given.find_first_of(".eE") != BytesView::npos)
    return is_rounding(*is, *was, form);
  return is_same_value(saved, given);
}

// Whether `saved` is all of `given` as text, as a list, or as a list of another type.
bool is_widened(BytesView saved, BytesView given) {
  const bool is_text = given.starts_with('"');
  if (is_untouched(saved, given, is_text ? SavedAs::geojson : SavedAs::geojson_of_gdal)) return true;
  if (const std::optional<Bytes> compound = compound_spelt_by(given);
      compound && is_widened(saved, *compound))
    return true;
  if (saved.starts_with('"')) {
    const std::optional<Bytes> value = is_text ? std::nullopt : spelt_by(saved);
    return value && *value != "null" && is_untouched(*value, given, SavedAs::geojson_of_gdal);
  }
  if (!saved.starts_with('[')) return false;
  const std::vector<json::Member> elements = parts_of(saved);
  if (!given.starts_with('[')) return elements.size() == 1 && is_widened(elements.front().value, given);
  return std::ranges::equal(elements, parts_of(given), is_widened, &json::Member::value,
                            &json::Member::value);
}

// Whether `saved` is the JSON that the text `given` begins with. A later save may have widened that.
bool is_cut(BytesView saved, BytesView given) {
  if (saved == given || saved == "null" || !given.starts_with('"')) return false;
  const std::string text = boost::trim_left_copy(json::unquote(given));
  const char* const end = text.data() + text.size();
  double number = 0;
  if (const auto [rest, error] = std::from_chars(text.data(), end, number); error == std::errc{})
    return rest != end && std::isfinite(number) && is_widened(saved, fmt::format("{}", number));
  for (const char* word : {"true", "false"}) {
    if (boost::istarts_with(text, word)) return is_widened(saved, word);
  }
  if (const size_t last = text.find('\'', 1); text.starts_with('\'') && last != std::string::npos)
    return is_widened(saved, json::quote(text.substr(1, last - 1)));
  const size_t kind = BytesView(R"([{")").find(text.c_str()[0]);
  if (kind == BytesView::npos) return false;
  const char closer = R"(]}")"[kind];
  for (size_t at = text.find(closer, 1); at < kLongestCut; at = text.find(closer, at + 1)) {
    if (const std::optional<Bytes> start = spelt_by(json::quote(text.substr(0, at + 1))))
      return is_widened(saved, *start);
  }
  return false;
}

char type_of(BytesView value) { return value.find_first_of("\"[{") == 0 ? value.front() : '0'; }

Bytes properties_as_given(BytesView saved, BytesView given, FileColumns columns, SavedAs form) {
  std::map<BytesView, BytesView> rest;
  for (const auto& [key, value] : json::members(saved)) rest.emplace(key, value);
  json::ObjectWriter properties;
  for (const auto& [key, value] : json::members(given)) {
    const auto found = rest.extract(key);
    const bool is_plain =
        form == SavedAs::geojson_of_gdal && value.starts_with('"') && columns.worded.contains(key);
    const auto is_given = [&](BytesView is, BytesView was, BytesView name) {
      return is_untouched(is, was, is_plain ? SavedAs::geojson : form) ||
             (form == SavedAs::geojson_of_gdal && columns.mixed.has(name) && is_widened(is, was));
    };
    if (found ? is_given(found.mapped(), value, key) : value == "null" || !columns.all.contains(key)) {
      properties.add({key, value});
    } else if (found) {
      properties.add({key, found.mapped()});
    }
  }
  for (const json::Member& member : json::members(saved)) {
    if (member.value != "null" && rest.contains(member.key)) properties.add(member);
  }
  const Bytes result = properties.finish();
  return result == "{}" && given == "null" ? Bytes(given) : result;
}

double slack_of(double coordinate) { return kRoundingOfCoordinates * std::max(1.0, std::abs(coordinate)); }

bool is_untouched(const Vertex& saved, const Vertex& given) {
  const auto is_near = [](double is, double was) { return std::abs(is - was) <= slack_of(is); };
  return is_near(saved.x, given.x) && is_near(saved.y, given.y) &&
         (saved.has_z() ? is_near(saved.z, given.z) : !given.has_z());
}

Geometry vertices_as_given(Geometry saved, const Geometry& given) {
  Path in_order;
  for_each_vertex(given, [&](const Vertex& vertex) { in_order.push_back(vertex); });
  Path by_x = in_order;
  std::ranges::sort(by_x, {}, &Vertex::x);
  size_t place = 0;
  for_each_vertex(saved, [&](Vertex& vertex) {
    if (const size_t own = place++; own < in_order.size() && is_untouched(vertex, in_order[own])) {
      vertex = in_order[own];
      return;
    }
    const std::span near(std::ranges::lower_bound(by_x, vertex.x - slack_of(vertex.x), {}, &Vertex::x),
                         std::ranges::upper_bound(by_x, vertex.x + slack_of(vertex.x), {}, &Vertex::x));
    if (std::ranges::count(near, vertex) > 0) return;
    const auto found =
        std::ranges::find_if(near, [&](const Vertex& was) { return is_untouched(vertex, was); });
    if (found != near.end()) vertex = *found;
  });
  for_each_primitive(saved, [](Geometry& part) {
    for (Path& ring : part.paths) {
      if (part.type == GeometryType::polygon && !ring.empty()) ring.back() = ring.front();
    }
  });
  return saved;
}

std::optional<double> number_in(BytesView value) {
  std::string text = value.starts_with('"') ? json::unquote(value) : std::string(value);
  if (text.starts_with('+')) text.erase(0, 1);
  return parse_number<double>(text);
}

bool is_taken_for_number(BytesView saved, BytesView given) {
  const std::optional<double> is = number_in(saved), was = number_in(given);
  if (saved == given || !is || !was) return false;
  if (saved.find("E+") != BytesView::npos) {  // It saves what it shows, such as 1.23457E+11.
    const BytesView shown = saved.substr(0, saved.find('E'));
    return *is == to_digits(*was, static_cast<int>(std::ranges::count_if(shown, boost::is_digit())));
  }
  const bool is_long = std::abs(*was) >= 1e15;
  if (*is != *was) return is_long && is_rounding(*is, *was, SavedAs::table);
  if (!given.starts_with('"')) return saved.ends_with('0');
  return saved.size() < given.size() || given.find_first_of("eE") != BytesView::npos ||
         (is_long && saved.size() == given.size() && saved.ends_with("0\""));
}

// The month and day of a date, or else the hour and minute of a time, that a text begins with.
std::optional<std::pair<int, int>> start_of_time(BytesView value) {
  static const std::regex form(R"re(" *(?:\d{1,4}[-/](\d\d?)[-/](\d\d?)|(\d\d?):(\d\d?)))re");
  std::match_results<BytesView::const_iterator> parts;
  value = value.substr(0, kLongestTime);
  if (!std::regex_search(value.begin(), value.end(), parts, form, std::regex_constants::match_continuous))
    return std::nullopt;
  const int first = parts[1].matched ? 1 : 3;
  return std::pair(std::stoi(parts[first]), std::stoi(parts[first + 1]));
}

// The key of the first property of `given` whose two values pass the test. An absent one is null.
BytesView first_where(Feature saved, Feature given,
                      FunctionRef<bool(BytesView key, BytesView is, BytesView was)> test) {
  std::map<BytesView, BytesView> values;
  for (const auto& [key, value] : json::members(saved.properties())) values.emplace(key, value);
  for (const auto& [key, was] : json::members(given.properties())) {
    if (test(key, values.contains(key) ? values[key] : "null", was)) return key;
  }
  return {};
}

}  // namespace

BytesView first_taken_for_number(Feature saved, Feature given) {
  return first_where(saved, given, [](BytesView /*key*/, BytesView is, BytesView was) {
    return is_taken_for_number(is, was);
  });
}

BytesView first_taken_for_time(Feature saved, Feature given, const PropertyKeys& worded) {
  return first_where(saved, given, [&](BytesView key, BytesView is, BytesView was) {
    return is != was && !worded.contains(key) && time_in(is) && is_time_of_gdal(is) && !time_in(was) &&
           start_of_time(is) == start_of_time(was);
  });
}

void add_worded_keys(PropertyKeys& keys, Feature feature) {
  for (const auto& [key, value] : json::members(feature.properties())) {
    const bool has_words = value.starts_with('"') && std::ranges::none_of(value, boost::is_digit()) &&
                           std::ranges::any_of(value, boost::is_alpha());
    if (has_words && !keys.contains(key)) keys.emplace(key);
  }
}

void MixedFields::add(Feature given) {
  for (const auto& [key, value] : json::members(given.properties())) {
    if (value == "null") continue;
    Types& types = types_[Bytes(key)];
    types.outer.insert(type_of(value));
    if (const size_t mark = value.find_first_not_of("0123456789", 1); value.starts_with('"') && mark > 1) {
      // GDAL takes nothing of fewer than three parts for a date.
      const auto is_in_dates = boost::is_any_of("-/");
      types.has_dates |=
          is_in_dates(value[mark]) && is_in_dates(value[value.find_first_not_of("0123456789", mark + 1)]);
      types.has_times |= value[mark] == ':';
    }
    if (const std::optional<Bytes> compound = compound_spelt_by(value))
      types.outer.insert(type_of(*compound));
    if (value.starts_with('['))
      json::for_each_element(value, [&](BytesView one) { types.inner.insert(type_of(one)); });
  }
}

bool MixedFields::has(BytesView key) const {
  const auto found = types_.find(key);
  if (found == types_.end()) return false;
  const Types& types = found->second;
  return types.outer.size() > 1 || types.inner.size() > 1 || (types.has_dates && types.has_times);
}

BytesView MixedFields::first_cut(Feature saved, Feature given) const {
  return first_where(saved, given,
                     [&](BytesView key, BytesView is, BytesView was) { return has(key) && is_cut(is, was); });
}

BytesView MixedFields::first_cleared(Feature saved, Feature given) const {
  return first_where(saved, given, [&](BytesView key, BytesView is, BytesView was) {
    const auto found = types_.find(key);
    return is == "null" && was != "null" && found != types_.end() && found->second.outer.size() > 1;
  });
}

BytesView MixedFields::first_quoted(Feature saved, BytesView given_properties) const {
  for (const auto& [key, value] : json::members(saved.properties())) {
    if (value.starts_with(R"("\")") && is_json_to_gdal(key) && spelt_by(value) &&
        value != json::find(given_properties, key))
      return key;
  }
  return {};
}

bool MixedFields::is_json_to_gdal(BytesView key) const {
  const auto found = types_.find(key);
  if (found == types_.end()) return false;
  // A field of plain lists is not JSON, but GDAL saves no text in one.
  return has(key) || found->second.outer.contains('{') || found->second.outer.contains('[');
}

// GDAL puts a space inside each brace, which JSON libraries do not.
SavedAs form_of_geojson(BytesView record) {
  return record.starts_with(R"({ "type": "Feature", )") ? SavedAs::geojson_of_gdal : SavedAs::geojson;
}

BytesView first_retyped(Feature saved, Feature given, BytesView types, BytesView spelt) {
  std::map<BytesView, BytesView> was;
  for (const auto& [key, value] : json::members(given.properties())) {
    if (value != "null") was[key] = value;
  }
  for (const auto& [key, value] : json::members(saved.properties())) {
    const bool is_text = value.starts_with('"');
    if (value == "null" || !was.contains(key) || was[key].starts_with('"') == is_text) continue;
    if (types.empty()) return key;
    const BytesView type = json::find(types, key);
    if (!type.empty() && type != R"("")") continue;
    const BytesView text = is_text ? value : was[key], spellings = json::find(spelt, key);
    const auto spells = [&](BytesView name) { return spellings.find(name) != BytesView::npos; };
    if (is_text && spells("\"") && !spells(R"("bit")")) continue;  // Its cell was text before too.
    if (spells(R"("number")") && parse_number<double>(value) && number_in(value) != number_in(text)) continue;
    if (parse_number<double>(json::unquote(text)) || spelt_by(text)) return key;
  }
  return {};
}

Bytes with_untouched_as_given(Feature saved, Feature given, FileColumns columns, SavedAs form) {
  if (saved.bytes() == given.bytes()) return Bytes(saved.bytes());
  Bytes result =
      with_properties(saved, properties_as_given(saved.properties(), given.properties(), columns, form));
  const Geometry shape = saved.geometry(), was = given.geometry();
  if (shape == was) return result;
  // If the digits take it past the limit on size, the cluster says so.
  return *shown_with_geometry(Feature(result), vertices_as_given(shape, was));
}

}  // namespace varde
