#include "map/feature/merge.h"

#include <simdjson.h>

#include <map>

#include "base/effort.h"
#include "base/numbers.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"

namespace varde {
namespace {

using simdjson::dom::element;

// Wide enough for every stored integer.
long double number_of(element number) {
  if (number.is_int64()) return int64_t(number);
  return number.is_uint64() ? static_cast<long double>(uint64_t(number)) : double(number);
}

bool same_value(element a, element b) {
  if (a.is_number() && b.is_number()) return number_of(a) == number_of(b);
  if (a.type() != b.type()) return false;
  if (a.is_array()) {
    const simdjson::dom::array left(a), right(b);
    return std::equal(left.begin(), left.end(), right.begin(), right.end(), same_value);
  }
  if (!a.is_object()) return simdjson::minify(a) == simdjson::minify(b);
  const auto by_key = [](element object) {
    std::map<std::string_view, element> members;
    for (const auto member : simdjson::dom::object(object)) {
      if (!member.value.is_null()) members.emplace(member.key, member.value);
    }
    return members;
  };
  return std::ranges::equal(by_key(a), by_key(b), [](const auto& left, const auto& right) {
    return left.first == right.first && same_value(left.second, right.second);
  });
}

// Clients reorder keys, write 2.0 as 2 and an absent field as null when they send back what they read, and
// that is no change. Here and below, empty text stands for an absent value.
bool same_json(BytesView a, BytesView b) {
  if (a.empty()) a = "null";
  if (b.empty()) b = "null";
  if (a == b) return true;
  // Most values that differ show it without a parser. Text has one spelling.
  if (a.starts_with('"') || parse_number<double>(a) != parse_number<double>(b)) return false;
  simdjson::dom::parser left, right;
  return same_value(left.parse(a.data(), a.size()).value(), right.parse(b.data(), b.size()).value());
}

bool is_object(BytesView value) { return value.starts_with('{'); }

std::string pointer_to(const std::string& parent, BytesView key) {
  std::string pointer = parent + '/';
  for (const char c : json::unquote(key)) pointer += c == '~' ? "~0" : c == '/' ? "~1" : std::string(1, c);
  return pointer;
}

struct Sides {
  BytesView base, mine, theirs;
};

Bytes merge_value(const Sides& value, const std::string& pointer, std::vector<std::string>& contested);

// Any other value counts as an empty object. Their keys keep their order, and my new ones go last.
Bytes merge_members(const Sides& object, const std::string& pointer, std::vector<std::string>& contested) {
  std::map<BytesView, Sides> members;
  std::vector<BytesView> keys;
  for (BytesView Sides::* side : {&Sides::theirs, &Sides::mine, &Sides::base}) {
    for (const json::Member& member : json::members(object.*side)) {
      const auto [entry, is_new] = members.try_emplace(member.key);
      entry->second.*side = member.value;
      if (is_new) keys.push_back(member.key);
    }
  }
  json::ObjectWriter out;
  for (const BytesView key : keys) {
    const Sides& sides = members[key];
    const Bytes value = sides.theirs == sides.base ? Bytes(sides.mine)
                                                   : merge_value(sides, pointer_to(pointer, key), contested);
    if (!value.empty()) out.add({key, value});
  }
  return out.finish();
}

Bytes merge_value(const Sides& value, const std::string& pointer, std::vector<std::string>& contested) {
  const auto& [base, mine, theirs] = value;
  if (same_json(mine, base) || same_json(mine, theirs)) return Bytes(theirs);
  if (same_json(theirs, base)) return Bytes(mine);
  if (is_object(mine) && is_object(theirs)) return merge_members(value, pointer, contested);
  Bytes result(mine);
  if (is_object(base) && (is_object(mine) || is_object(theirs))) {
    // One side did away with the object. That goes against only those keys that the other has set.
    std::vector<std::string> within;
    Bytes set_keys = merge_members({base, is_object(mine) ? mine : theirs, {}}, pointer, within);
    if (set_keys == "{}") return Bytes(is_object(mine) ? theirs : mine);
    if (is_object(mine)) result = std::move(set_keys);
  }
  contested.push_back(pointer);
  return result;
}

Merged merge_features(Feature base, Feature mine, Feature theirs) {
  const layout::Sections was = layout::split(base), own = layout::split(mine);
  layout::Sections result = layout::split(theirs);
  Merged merged;
  if (own.shape.geometry != was.shape.geometry) {
    if (result.shape.geometry != was.shape.geometry && result.shape.geometry != own.shape.geometry)
      merged.contested.emplace_back("/geometry");
    result.shape = own.shape;
  }
  Bytes properties;
  if (result.properties == was.properties) {
    result.properties = own.properties;
  } else if (own.properties != was.properties && own.properties != result.properties) {
    result.properties = properties =
        merge_members({was.properties, own.properties, result.properties}, "/properties", merged.contested);
  }
  merged.feature = layout::join(result);
  return merged;
}

}  // namespace

std::string pointer_to_property(std::string_view name) {
  return pointer_to("/properties", json::quote(name));
}

bool same_feature(Feature a, Feature b) {
  const auto fields = [](Feature feature) {
    return is_object(feature.properties()) ? feature.properties() : "{}";
  };
  return layout::split(a).shape.geometry == layout::split(b).shape.geometry &&
         same_json(fields(a), fields(b));
}

bool same_field(Feature a, Feature b, std::string_view name) {
  const Bytes key = json::quote(name);
  return same_json(json::find(a.properties(), key), json::find(b.properties(), key));
}

bool is_no_change(Feature base, Feature mine) {
  if (base.bytes() == mine.bytes()) return true;
  if (base.is_stub() || mine.is_stub() || base.client_id() != mine.client_id()) return false;
  charge(per_kilobyte(2us, base.properties().size() + mine.properties().size()));
  return same_feature(base, mine);
}

Merged merge_changes(const std::optional<Bytes>& base, const std::optional<Bytes>& mine,
                     const std::optional<Bytes>& theirs) {
  if (mine == base || mine == theirs) return {theirs};
  if (theirs == base) return {mine};
  if (mine && theirs) {
    static const Bytes blank = *make_feature({}, "null");
    return merge_features(Feature(base ? *base : blank), Feature(*mine), Feature(*theirs));
  }
  if (same_feature(Feature(*base), Feature(mine ? *mine : *theirs))) return {};
  return {mine, {""}};
}

}  // namespace varde
