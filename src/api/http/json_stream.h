// Replies with a long list, whose text is made while it is sent and so is never all in memory.
#pragma once

#include "api/http/call.h"
#include "map/feature/geojson.h"

namespace varde::api {

// Appends the next step of a list's text. It runs after the Call has ended, so it owns what it reads.
using ListStep = std::function<void(size_t index, Bytes& text)>;

// Texts that took too long to make in a step. Each follows the step with its index, and is sent in pieces.
using LongTexts = std::map<size_t, Bytes>;

inline Error damaged_row() { return {Errc::io, "a stored feature in this search is damaged"}; }

// check_geometry() for each row.
Task<Status> check_geometries(Env& env, const Page& page);

// A feature's GeoJSON. If it is long, another thread makes it.
Task<Bytes> geojson_of(Env& env, Feature feature);
inline bool has_long_geojson(const Env& env, Feature feature) {
  return is_too_long(env, cost_to_write(feature));
}

// The object `rest` with one more member: an array whose inside `steps` calls write, commas included.
// The first step, and all of a short list, is made at once. The members of the object `after` follow the
// array.
HttpResponse respond_with_list(std::string_view type, JsonText rest, std::string_view name, size_t steps,
                               ListStep step, LongTexts long_texts = {}, JsonText after = {});

// Likewise, with one element for each item. `describe` may take the item's contents.
template <class Item, class Describe>
HttpResponse respond_with_each(JsonText rest, std::string_view name, std::vector<Item> items,
                               Describe describe) {
  const size_t count = items.size();
  return respond_with_list(
      kJson, std::move(rest), name, count,
      [items = std::move(items), describe = std::move(describe)](size_t index, Bytes& text) mutable {
        if (index > 0) text += ',';
        text += describe(std::move(items[index])).text();
      });
}

}  // namespace varde::api
