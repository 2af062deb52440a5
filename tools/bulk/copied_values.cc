#include "bulk/copied_values.h"

#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

bool is_text(BytesView value) { return value.starts_with('"'); }

// How surely `row` is a copy or a piece of `exported`.
int likeness(Feature row, Feature exported) {
  const bool touches = row.has_geometry() && exported.has_geometry() && row.box().touches(exported.box());
  const int place = !touches ? 0 : packed_geometry_of(row) == packed_geometry_of(exported) ? 2 : 1;
  return (row.properties() == exported.properties() ? 3 : 0) + place;
}

}  // namespace

CopiedValues::CopiedValues(const ExportBase& base) : column_types_(base.about("columns")) {
  base.for_each_exported([&](const ExportBase::Entry& entry) {
    const BytesView cells = Feature(entry.exported).properties(),
                    values = Feature(entry.original).properties();
    if (cells == values) return;
    for (json::Members walk(values); const std::optional<json::Member> member = walk.next();) {
      if (is_text(member->value) || member->value == "null") continue;
      if (const BytesView cell = json::find(cells, member->key); is_text(cell))
        spellings_.try_emplace({member->key, cell});
    }
  });
  if (spellings_.empty()) return;
  base.for_each_exported([&](const ExportBase::Entry& entry) {
    const Feature row(entry.exported);
    for (json::Members walk(row.properties()); const std::optional<json::Member> member = walk.next();) {
      const auto found = spellings_.find({member->key, member->value});
      if (found == spellings_.end()) continue;
      auto& [sources, is_ambiguous] = found->second;
      sources.push_back({row, json::find(Feature(entry.original).properties(), member->key)});
      is_ambiguous |= sources.back().value != sources.front().value;
    }
  });
  for (const FeatureId id : base.added()) added_.insert(base.find(id)->last_sent().properties());
}

Bytes CopiedValues::as_meant(Feature row, const ExportBase::Entry* entry) const {
  if (spellings_.empty() || (entry == nullptr && added_.contains(row.properties())))
    return Bytes(row.bytes());
  json::ObjectWriter meant;
  bool differs = false;
  for (const auto& [key, cell] : json::members(row.properties())) {
    const BytesView value = meaning_of(key, cell, row, entry);
    differs |= value != cell;
    meant.add({key, value});
  }
  return differs ? with_properties(row, meant.finish()) : Bytes(row.bytes());
}

BytesView CopiedValues::meaning_of(BytesView key, BytesView cell, Feature row,
                                   const ExportBase::Entry* entry) const {
  const auto found = spellings_.find({key, cell});
  if (found == spellings_.end()) return cell;
  const auto& [sources, is_ambiguous] = found->second;
  if (entry != nullptr) {
    const BytesView last = json::find(entry->last_sent().properties(), key);
    if (last == cell) return cell;
    if (!entry->exported.empty()) {
      // A spreadsheet's cells have types of their own.
      const bool has_type = json::find(column_types_, key).size() > 2;
      if (!has_type || json::find(Feature(entry->exported).properties(), key) == cell) return cell;
    }
    if (is_ambiguous) return std::ranges::count(sources, last, &Source::value) > 0 ? last : cell;
  }
  if (!is_ambiguous) return sources.front().value;
  BytesView value = cell;
  int most = 0;
  for (const Source& source : sources) {
    const int own = likeness(row, source.row);
    if (own > most) value = source.value;
    if (own == most && source.value != value) value = cell;
    most = std::max(most, own);
  }
  return value;
}

}  // namespace varde
