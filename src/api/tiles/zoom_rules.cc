#include "api/tiles/zoom_rules.h"

#include <bitset>

#include "coordinator/tiles/overviews.h"

namespace varde::api {
namespace {

using tile::kMaxZoom;

// Each rule for wide tiles has overviews of its own.
constexpr size_t kMostRules = 8, kMostRuleBytes = 4096;

struct ZoomRule {
  uint64_t min_zoom = 0, max_zoom = kMaxZoom;
  std::string filter;
  std::optional<std::vector<std::string>> fields;

  static Result<ZoomRule> of(JsonElement element) {
    const JsonObject rule =
        TRY(JsonObject::of(element, R"(a rule of "tiles")", {"minZoom", "maxZoom", "filter", "fields"}));
    return ZoomRule{TRY(rule.find<uint64_t>("minZoom")).value_or(0),
                    TRY(rule.find<uint64_t>("maxZoom")).value_or(kMaxZoom),
                    std::string(TRY(rule.find<std::string_view>("filter")).value_or("")),
                    TRY(rule.find<std::vector<std::string>>("fields"))};
  }
};

}  // namespace

Result<std::optional<Bytes>> zoom_rules_in(const JsonObject& body, Crs storage) {
  const std::optional<JsonArray> rules = TRY(body.find<JsonArray>("tiles"));
  if (!rules) return std::nullopt;
  if (rules->size() == 0) return Bytes();
  if (rules->size() > kMostRules)
    return fail(Errc::too_large, R"("tiles" may have {} rules at most)", kMostRules);
  std::bitset<kMaxZoom + 1> ruled;
  for (const JsonElement element : *rules) {
    if (simdjson::minify(element).size() > kMostRuleBytes)
      return fail(Errc::too_large, R"(a rule of "tiles" may take {} bytes at most)", kMostRuleBytes);
    const ZoomRule rule = TRY(ZoomRule::of(element));
    if (rule.min_zoom > rule.max_zoom || rule.max_zoom > kMaxZoom)
      return fail(Errc::invalid, R"("minZoom" and "maxZoom" go from 0 to {}, in that order)", kMaxZoom);
    for (uint64_t zoom = rule.min_zoom; zoom <= rule.max_zoom; ++zoom) {
      if (ruled[zoom]) return fail(Errc::invalid, R"(two rules of "tiles" are for zoom {})", zoom);
      ruled[zoom] = true;
    }
    TRY(Predicate::compile(filter_of({.storage = storage.epsg, .filter = rule.filter})));
  }
  return simdjson::minify(*rules);
}

Look look_at(const Collection& collection, uint32_t zoom) {
  const Description description = Description::of(collection);
  Look look{collection.id, description.storage.epsg, collection.name};
  JsonParser parser;
  JsonArray rules;
  if (description.tiles.empty() ||
      parser.parse(description.tiles.data(), description.tiles.size()).get(rules) != simdjson::SUCCESS)
    return look;
  for (const JsonElement element : rules) {
    Result<ZoomRule> rule = ZoomRule::of(element);
    if (!rule || zoom < rule->min_zoom || zoom > rule->max_zoom) continue;
    look.filter = std::move(rule->filter);
    look.fields = std::move(rule->fields);
    if (look.fields) std::ranges::sort(*look.fields);
  }
  return look;
}

}  // namespace varde::api
