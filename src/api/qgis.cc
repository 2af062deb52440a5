#include "api/qgis.h"

#include "api/owslib.h"
#include "feature/filter.h"
#include "feature/json.h"

namespace varde::api {
namespace {

// Routes take an id with slashes, but clients and proxies drop some segments.
bool has_fragile_segment(std::string_view name) {
  const std::string path = fmt::format("/{}/", name);
  return std::ranges::any_of(std::array{"//", "/./", "/../"},
                             [&](const char* segment) { return path.find(segment) != std::string::npos; });
}

// Before QGIS tests a layer's filter itself, it writes it out and reads it again, and leaves these unquoted.
constexpr std::array kKeywords{"and", "between", "case", "else", "end", "false", "ilike", "in",
                               "is",  "like",    "not",  "null", "or",  "then",  "true",  "when"};

// QGIS quotes no name that is all letters and digits, so a filter on the property 2020 would arrive as one on
// that number.
bool is_misread_without_quotes(std::string_view name) {
  const auto letter_or_digit = [](uint8_t c) { return std::isalnum(c) != 0 || c >= 0x80; };
  return name.find_first_of("0123456789") == 0 && std::ranges::all_of(name, letter_or_digit);
}

// Whatever the user sets, the header ends like " QGIS/34407/Debian".
bool has_agent_of_qgis(const Call& call) {
  return call.header("user-agent").value_or("").find("QGIS/") != std::string_view::npos;
}

}  // namespace

bool is_from_qgis(const Call& call) { return has_agent_of_qgis(call) && !is_from_gdal_in_qgis(call); }

// It finds the API's definition through the landing page, as QGIS does, but forbids caches.
bool is_from_gdal_in_qgis(const Call& call) {
  if (!call.opening || call.request.method != "GET" || !has_agent_of_qgis(call)) return false;
  return call.opening->is_of_gdal() ||
         (call.header("cache-control") && call.header("accept").value_or("").starts_with(kOpenApiJson));
}

uint32_t release_of_qgis(const Call& call) {
  std::string_view agent = call.header("user-agent").value_or("");
  agent.remove_prefix(std::min(agent.rfind("QGIS/"), agent.size()));
  take_until(agent, '/');
  return parse_number<uint32_t>(take_until(agent, '/')).value_or(0);
}

bool leaves_ids_unescaped(const Call& call) { return is_from_qgis(call) || is_from_owslib(call); }

HttpResponse with_escapes_for_qgis(HttpResponse response) {
  // A part may end between a backslash and what it escapes.
  auto respell = [escaped = false](BytesView text, Bytes& out) mutable {
    for (const char c : text) {
      if (escaped && (c == '"' || c == '\\')) {
        out += c == '"' ? "u0022" : "u005c";
      } else {
        out += c;
      }
      escaped = !escaped && c == '\\';
    }
  };
  respell(std::exchange(response.body, {}), response.body);
  if (!response.more) return response;
  response.more = [respell, more = std::move(response.more)](Bytes& part) mutable {
    Bytes text;
    const bool goes_on = more(text);
    respell(text, part);
    return goes_on;
  };
  return response;
}

Result<Crs> crs_for(const Call& call, const Dataset& dataset, std::optional<std::string_view> named,
                    bool binary) {
  // Both axes of these run along meridians. Varde and GDAL put the easting first, and QGIS the northing.
  constexpr std::array<uint32_t, 3> kPolar{5482, 32661, 32761};
  Crs crs = TRY(dataset.crs(named, binary));
  if (std::ranges::count(kPolar, crs.epsg) > 0 && is_from_qgis(call) && named &&
      named->find(":xy") == std::string_view::npos)
    crs.north_first = true;
  return crs;
}

std::string listed_id(const Call& call, const std::string& collection) {
  const bool is_ascii = std::ranges::all_of(collection, [](uint8_t c) { return c < 0x80; });
  return is_ascii || !is_from_qgis(call) ? collection : percent_encode(collection);
}

Bytes made_up_client_id(uint64_t seed) {
  constexpr uint64_t kFirst = uint64_t{1} << 52;
  return std::to_string(kFirst + seed % kFirst);
}

std::optional<Bytes> with_id_for_qgis(Feature feature) {
  if (!feature.client_id().starts_with('"')) return std::nullopt;
  const std::string name = name_of_client_id(feature.client_id());
  // Python's URLs also lose tabs, line breaks and a final semicolon.
  if (name.find_first_of("#?%\t\r\n") == std::string::npos && !name.ends_with(';') &&
      !name.ends_with("/history") && !has_fragile_segment(name))
    return std::nullopt;
  return with_id(feature, feature.id(), json::quote(percent_encode(name)));
}

std::map<std::string, std::string> queryables_for_qgis(std::span<const std::string> properties) {
  std::multimap<std::string, std::string> by_folded_name;
  for (const std::string& name : properties)
    by_folded_name.emplace(cql::fold_case(name, cql::Dialect::qgis), name);
  if (std::ranges::none_of(kKeywords, [&](const char* word) { return by_folded_name.contains(word); }))
    return {};
  std::map<std::string, std::string> spellings;
  for (const auto& [folded, name] : by_folded_name) {
    // It sends the first queryable that matches in any case, as that is spelt.
    if (by_folded_name.count(folded) == 1 && !is_misread_without_quotes(name))
      spellings[name] = cql::name_for_qgis(name);
  }
  return spellings;
}

}  // namespace varde::api
