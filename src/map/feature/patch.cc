#include "map/feature/patch.h"

#include <algorithm>
#include <map>

#include "base/effort.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"

namespace varde {
namespace {

using Values = std::map<BytesView, BytesView>;  // By key, with its quotes.

Values values_of(BytesView object) {
  Values values;
  for (const json::Member& member : json::members(object)) values.emplace(member.key, member.value);
  return values;
}

BytesView take(Values& values, BytesView key) {
  const auto found = values.extract(key);
  return found ? found.mapped() : BytesView();
}

// Rebuilds `target` with `combine(old value, new value)` for each key of `changes`. Empty text stands for
// an absent value. Members keep their order, and new ones go last.
template <class Combine>
Bytes change_members(BytesView target, const std::vector<json::Member>& changes, const Combine& combine) {
  Values pending;
  for (const json::Member& change : changes) pending.emplace(change.key, change.value);
  json::ObjectWriter out;
  const auto put = [&](BytesView key, BytesView old_value) {
    const auto change = pending.extract(key);
    const Bytes value = change ? combine(old_value, change.mapped()) : Bytes(old_value);
    if (!value.empty()) out.add({key, value});
  };
  for (const json::Member& member : json::members(target)) put(member.key, member.value);
  for (const json::Member& change : changes) put(change.key, {});
  return out.finish();
}

// RFC 7396, or with `whole_values` only its first level.
Bytes merge(BytesView target, BytesView patch, bool whole_values = false) {
  if (!patch.starts_with('{')) return Bytes(patch);
  return change_members(target, json::members(patch), [&](BytesView old_value, BytesView change) {
    if (change == "null") return Bytes();
    return whole_values ? Bytes(change) : merge(old_value, change);
  });
}

}  // namespace

void FieldSet::add(const FieldSet& other) {
  all |= other.all;
  geometry |= other.geometry;
  properties.insert(other.properties.begin(), other.properties.end());
}

bool FieldSet::overlaps(const FieldSet& other) const {
  if (empty() || other.empty()) return false;
  return all || other.all || (geometry && other.geometry) ||
         std::ranges::any_of(properties,
                             [&](const std::string& name) { return other.properties.contains(name); });
}

FieldSet Patch::fields() const {
  FieldSet fields{.all = properties == "null", .geometry = geometry.has_value()};
  for (const json::Member& member : json::members(properties))
    fields.properties.insert(json::unquote(member.key));
  return fields;
}

Result<Bytes> apply_patch(Feature feature, const Patch& patch) {
  layout::Sections sections = layout::split(feature);
  if (patch.geometry) sections.shape = layout::split(Feature(*patch.geometry)).shape;
  Bytes merged;
  if (!patch.properties.empty())
    sections.properties = merged = merge(sections.properties, patch.properties, patch.whole_values);
  return layout::join_within_limit(sections);
}

FieldSet changed_fields(Feature before, Feature after) {
  const layout::Sections was = layout::split(before);
  const layout::Sections is = layout::split(after);
  FieldSet fields{.geometry = was.shape.geometry != is.shape.geometry};
  if (was.properties == is.properties) return fields;
  Values old_values = values_of(was.properties);
  for (const json::Member& member : json::members(is.properties)) {
    if (take(old_values, member.key) != member.value) fields.properties.insert(json::unquote(member.key));
  }
  for (const auto& [key, value] : old_values) fields.properties.insert(json::unquote(key));
  return fields;
}

bool is_unchanged(Feature before, Feature after) {
  if (before.bytes().size() != after.bytes().size()) return false;
  if (before.bytes() == after.bytes()) return true;
  if (before.is_stub() || after.is_stub() || before.client_id() != after.client_id()) return false;
  charge(per_kilobyte(2us, before.bytes().size()));
  const FieldSet changed = changed_fields(before, after);
  return !changed.geometry && changed.properties.empty();
}

Bytes lay_over(Feature theirs, Feature mine, const FieldSet& fields) {
  layout::Sections sections = layout::split(theirs);
  const layout::Sections own = layout::split(mine);
  if (fields.all || fields.geometry) sections.shape = own.shape;
  Bytes merged;
  if (fields.all) {
    sections.properties = own.properties;
  } else if (!fields.properties.empty()) {
    // Every chosen field in the order of `mine`, so that laying all changes over the base gives `mine`.
    std::vector<json::Member> changes;
    Values own_values = values_of(own.properties);
    for (const BytesView object : {own.properties, sections.properties}) {
      for (const json::Member& member : json::members(object)) {
        if (!fields.properties.contains(json::unquote(member.key))) continue;
        changes.push_back({member.key, take(own_values, member.key)});
      }
    }
    sections.properties = merged =
        change_members(sections.properties, changes, [](BytesView, BytesView value) { return Bytes(value); });
  }
  return layout::join(sections);
}

Bytes with_properties(Feature feature, BytesView properties) {
  layout::Sections sections = layout::split(feature);
  sections.properties = properties;
  return layout::join(sections);
}

Bytes project(Feature feature, std::span<const std::string> properties) {
  charge(300ns + per_kilobyte(500ns, feature.bytes().size()));
  json::ObjectWriter out;
  for (json::Members walk(properties.empty() ? "" : feature.properties()); const auto member = walk.next();) {
    if (std::ranges::binary_search(properties, json::unquote(member->key))) out.add(*member);
  }
  return with_properties(feature, out.finish());
}

}  // namespace varde
