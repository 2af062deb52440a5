#include "map/feature/patch.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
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

constexpr size_t kFewMembers = 8;
using Members = boost::container::small_vector<json::Member, kFewMembers>;

// Appends `target`, where `combine(old value, new value)` appends the value for each key of `changes`. Empty
// text stands for an absent value. Members keep their order, and new ones go last.
template <class Combine>
void change_members(Bytes& out, BytesView target, const Members& changes, const Combine& combine) {
  struct Change {
    BytesView key;
    size_t index = 0;
    bool made = false;
    auto operator<=>(const Change&) const = default;
  };
  boost::container::small_vector<Change, kFewMembers> by_key;
  for (const json::Member& change : changes) by_key.push_back({change.key, by_key.size()});
  std::ranges::sort(by_key);
  out += '{';
  const size_t first = out.size();
  const auto put = [&](BytesView key, BytesView old_value) {
    const auto change = std::ranges::lower_bound(by_key, key, {}, &Change::key);
    const bool changed = change != by_key.end() && change->key == key && !std::exchange(change->made, true);
    if (!changed && old_value.empty()) return;
    const size_t start = out.size();
    if (start > first) out += ',';
    if (!changed) return void(out.append(key.data(), old_value.end() - key.begin()));
    const size_t value = (out.append(key) += ':').size();
    combine(old_value, changes[change->index].value);
    if (out.size() == value) out.resize(start);
  };
  for (json::Members walk(target); const auto member = walk.next();) put(member->key, member->value);
  for (const json::Member& change : changes) put(change.key, {});
  out += '}';
}

// Appends the result of RFC 7396, or with `whole_values` of only its first level.
void merge(Bytes& out, BytesView target, BytesView patch, bool whole_values = false) {
  if (!patch.starts_with('{')) return void(out += patch);
  Members changes;
  for (json::Members walk(patch); const auto member = walk.next();) changes.push_back(*member);
  change_members(out, target, changes, [&](BytesView old_value, BytesView change) {
    if (change != "null") whole_values ? void(out += change) : merge(out, old_value, change);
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
  if (!patch.properties.empty()) {
    merged.reserve(sections.properties.size() + patch.properties.size());
    merge(merged, sections.properties, patch.properties, patch.whole_values);
    sections.properties = merged;
  }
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
    Members changes;
    Values own_values = values_of(own.properties);
    for (const BytesView object : {own.properties, sections.properties}) {
      for (const json::Member& member : json::members(object)) {
        if (!fields.properties.contains(json::unquote(member.key))) continue;
        changes.push_back({member.key, take(own_values, member.key)});
      }
    }
    change_members(merged, sections.properties, changes,
                   [&](BytesView, BytesView value) { merged += value; });
    sections.properties = merged;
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
  const auto is_wanted = [&](std::string_view name) {
    constexpr size_t kFew = 8;  // Most names differ in length, which is quicker to see than their order.
    return properties.size() <= kFew ? std::ranges::find(properties, name) != properties.end()
                                     : std::binary_search(properties.begin(), properties.end(), name);
  };
  json::ObjectWriter out;
  for (json::Members walk(properties.empty() ? "" : feature.properties()); const auto member = walk.next();) {
    const BytesView name = member->key.substr(1, member->key.size() - 2);
    if (std::ranges::count(name, '\\') == 0 ? is_wanted(name) : is_wanted(json::unquote(member->key)))
      out.add(*member);
  }
  return with_properties(feature, out.finish());
}

}  // namespace varde
