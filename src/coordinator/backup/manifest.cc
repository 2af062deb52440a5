#include "coordinator/backup/manifest.h"

#include <simdjson.h>

#include <cmath>

#include "catalog/state/state.h"
#include "coordinator/commit/retries.h"
#include "coordinator/workspace/draft.h"
#include "shard/protocol/archive.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/pedigree.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr uint64_t kMostRows = 1ULL << 40;
constexpr Duration kHoldsEndWithin = 1min;
constexpr Duration kLongestLead = 100 * 365 * 24h;  // Thousands of restores.

bool sound(const std::string& text) { return simdjson::validate_utf8(text); }

bool sound(const GridBox& box) {
  return box.min_x <= box.max_x && box.min_y <= box.max_y && kEverywhere.contains(box);
}

bool sound(const Box& box) {
  return std::isfinite(box.min_x) && std::isfinite(box.max_x) && std::isfinite(box.min_y) &&
         std::isfinite(box.max_y) && box.min_y <= box.max_y;
}

template <std::ranges::range Range>
bool sound(const Range& range) {
  return std::ranges::all_of(range, [](const auto& element) { return sound(element); });
}

template <class T>
bool sound(const std::optional<T>& value) {
  return !value || sound(*value);
}

// Versions before 0.3.0 let a client's id take a feature past the limit on size.
bool is_valid_without_its_id(Feature feature) {
  const Result<Bytes> named = make_feature({}, "null", feature.client_id());
  const Bytes bare = with_id(feature, feature.id(), {});
  return named && Feature::validate(bare) &&
         with_id(Feature(bare), feature.id(), Feature(*named).client_id()) == feature.bytes();
}

bool is_feature(BytesView bytes) {
  const Feature feature(bytes);
  const bool valid =
      bytes.size() > kMaxFeatureBytes ? is_valid_without_its_id(feature) : bool(Feature::validate(bytes));
  return valid && is_point(feature.id().home);
}

bool sound(const Workspace& workspace) {
  const Tracking& tracking = workspace.tracking;
  return workspace.id != kLiveMap && sound(workspace.name) && sound(workspace.owner) &&
         sound(workspace.reviewers) && sound(workspace.editors) && sound(workspace.authors) &&
         sound(workspace.approver) && sound(workspace.bbox) && sound(tracking.fields) &&
         sound(tracking.area) &&
         std::ranges::all_of(tracking.areas, [](const auto& area) { return sound(area.second); });
}

bool is_record(Feature note, Timestamp written) {
  const auto record = decode<WorkspaceRecord>(note.payload());
  return record && record->format == WorkspaceRecord{}.format && sound(record->about) &&
         note.id() == record_row(record->about.id).id && kNever < record->about.base &&
         record->about.base <= written && !record->about.commit && sound(record->pinned) &&
         sound(record->extent) && record->rows <= kMostRows &&
         record->hold_taken <= written + kHoldsEndWithin &&
         record->hold_until <= record->hold_taken + kHoldsEndWithin &&
         record->hold_taken <= record->hold_until + kHoldsEndWithin;
}

bool is_edit(Feature note) {
  const auto is_possible = [](const Provenance::Effect& effect) {
    return sound(effect.field) &&
           (!effect.was || make_feature({}, fmt::format(R"({{"was":{}}})", *effect.was)));
  };
  const auto edit = decode<Edit>(note.payload());
  return edit && (!edit->older || !edit->older->feature || is_feature(*edit->older->feature)) &&
         (!edit->provenance.erased || is_feature(*edit->provenance.erased)) &&
         std::ranges::all_of(edit->provenance.effects, is_possible) &&
         std::ranges::all_of(edit->earlier, [](const auto& state) { return is_feature(state.second); });
}

// That this node cannot convert its area says nothing against it.
bool compiles(const Query& query) {
  const Result<Predicate> compiled = Predicate::compile(query);
  return compiled || compiled.is(Errc::unavailable);
}

bool is_dependency(Layer layer, Feature note) {
  const auto query = decode<Query>(note.payload());
  return query && dependency_layer(layer.space, *query) == layer &&
         query->id.value_or(note.id()) == note.id() && sound(query->bbox) && sound(query->second_bbox) &&
         sound(query->fields) && (!query->before || is_point(query->before->key)) && compiles(*query);
}

bool sound(const Error& error) { return error.code <= Errc::deleted && sound(error.detail); }

bool sound(const Refusal& refusal) {
  const auto plain = [](const Conflict& conflict) {
    return !conflict.base && !conflict.mine && !conflict.theirs && conflict.pieces.empty() &&
           !conflict.ties && conflict.change <= Conflict::Change::deleted && sound(conflict.client_id);
  };
  const Conflicts conflicts = refusal.conflicts.value_or(Conflicts{});
  return sound(refusal.error) && std::ranges::all_of(conflicts.list, plain) &&
         std::ranges::all_of(conflicts.suspects, plain) && are_sound(conflicts.violations);
}

bool sound(const KeyedRequest& request) {
  return sound(request.note) && are_sound(request.violations) &&
         (!request.refusal || sound(*request.refusal));
}

bool is_remembered(const LayerVersion& version) {
  const Feature note(version.feature);
  if (version.layer == kAuthorsLayer) return sound(std::string(note.payload()));
  if (version.layer == committed_row(note.id().tag).layer) return is_record(note, version.begin);
  if (version.layer == kKeptShapesLayer) return is_feature(note.payload());
  if (version.layer == kStoredRequestsLayer) {
    const auto request = decode<KeyedRequest>(note.payload());
    return request && sound(*request);
  }
  if (const auto refusal = Refusal::from(note.payload()))
    return (version.layer.collection == 0 || version.layer == kRefusedLandingsLayer) && sound(*refusal);
  if (version.layer == kRefusedLandingsLayer) return bool(decode<Timestamp>(note.payload()));
  if (version.layer.collection == 0 && decode<ConvertedIds>(note.payload())) return true;
  const auto opened = decode<Workspace>(note.payload());
  return version.layer.collection == 0 && (opened ? sound(*opened) : bool(decode<uint64_t>(note.payload())));
}

bool sound(const Ties& ties) {
  const auto is_named = [](const auto& one) {
    return is_point(one.first.home) && (one.second.empty() || make_feature({}, "null", one.second));
  };
  const auto names_all = [&](const auto& one) {
    return std::ranges::all_of(one.sources, is_named) && std::ranges::all_of(one.heirs, is_named);
  };
  return names_all(ties) && std::ranges::all_of(ties.steps, names_all) &&
         (!ties.former || is_feature(*ties.former));
}

bool is_ties(Feature note) {
  const auto ties = decode<Ties>(note.payload());
  return ties && sound(*ties);
}

bool is_pedigree(Feature note) {
  const auto pedigree = decode<Pedigree>(note.payload());
  return pedigree && std::ranges::is_sorted(pedigree->events, {}, &Pedigree::Event::at) &&
         std::ranges::all_of(pedigree->events,
                             [](const Pedigree::Event& event) { return sound(event.ties); });
}

bool is_stamp(Feature note) {
  const auto stamp = decode<Stamp>(note.payload());
  return stamp && sound(stamp->author) && sound(stamp->approver) && sound(stamp->credits.co_authors) &&
         sound(stamp->credits.message);
}

bool sound(const LongHistory& history, Timestamp at) {
  const auto& eras = history.eras;
  return history.undo_horizon <= at &&
         std::ranges::all_of(history.horizons, [&](const auto& one) { return one.second <= at; }) &&
         eras.size() <= LongHistory::kMostEras && std::ranges::is_sorted(eras, {}, &Era::from) &&
         std::ranges::all_of(eras, is_possible);
}

bool is_row(const LayerVersion& version) {
  const Layer layer = version.layer;
  const Feature row(version.feature);
  const bool in_workspace = layer.space != kLiveMap;
  if (layer.kind != Layer::Kind::features && !is_note(version.feature)) return false;
  switch (layer.kind) {
    case Layer::Kind::features:
      return is_feature(version.feature);
    case Layer::Kind::edits:
      return in_workspace && is_edit(row);
    case Layer::Kind::dependencies:
    case Layer::Kind::lookups:
      return in_workspace && is_dependency(layer, row);
    case Layer::Kind::revivals:
      return in_workspace;
    case Layer::Kind::workspaces:
      return layer == record_row(row.id().tag).layer && is_record(row, version.begin);
    case Layer::Kind::retries:
      return !in_workspace && is_remembered(version);
    case Layer::Kind::stamps:
    case Layer::Kind::landings:
      return !in_workspace && is_stamp(row);
    case Layer::Kind::ties:
      return row.box() == box_of(row.id().home) && (in_workspace ? is_ties(row) : is_pedigree(row));
  }
  return false;
}

}  // namespace

bool are_sound(const Violations& violations) {
  const auto names = [](const Violation::Culprit& culprit) {
    return sound(culprit.collection) && (culprit.id.empty() || make_feature({}, "null", culprit.id));
  };
  return std::ranges::all_of(violations, [&](const Violation& violation) {
    return violation.rule <= Violation::Rule::joints &&
           (!violation.junction || std::ranges::all_of(violation.junction->features, names)) &&
           names(violation.feature) && (!violation.other || names(*violation.other)) &&
           sound(violation.field) && sound(violation.detail);
  });
}

bool are_sound(const KeyedRequests& requests) {
  // A restored cluster may have had records of its own.
  return requests.size() <= 2 * kMostKeyedRequests && std::ranges::all_of(requests, [](const auto& one) {
           return one.first == one.second.digest && sound(one.second);
         });
}

bool is_possible(const Era& era) {
  return 0s <= era.lead && era.lead <= kLongestLead && kNever + era.lead < era.from;
}

Status check_times(const Manifest& manifest) {
  const auto is_past = [&](const Gap& gap) { return gap.at < manifest.at && gap.resumed <= manifest.at; };
  if (manifest.lead < 0s || manifest.lead > kLongestLead || manifest.at < kNever + manifest.lead ||
      !sound(manifest.history, manifest.at) || !std::ranges::all_of(manifest.gaps, is_past))
    return Error{Errc::invalid, "the backup's time is malformed"};
  const auto possible = [&](const Pin& pin) {
    return pin.kind <= Pin::Kind::workspace && pin.at <= manifest.at && sound(pin.area) && pin.lifetime >= 0s;
  };
  if (manifest.pins.size() <= catalog::kMaxPins && std::ranges::all_of(manifest.pins, possible))
    return Done{};
  return Error{Errc::invalid, "the backup lists a pin that is malformed, or too many"};
}

Status check_version(const LayerVersion& version, Timestamp at) {
  const auto& [layer, begin, end, bytes] = version;
  if ((is_an_end(version) && (end == kForever || !is_note(bytes))) || begin >= end || begin > at ||
      (end != kForever && end > at))
    return Error{Errc::invalid, "a row of the backup has an impossible lifetime"};
  if (is_an_end(version) || is_row(version)) return Done{};
  return fail(Errc::invalid, "a row of the backup is malformed (kind {}, collection {}, workspace {:016x})",
              static_cast<int>(layer.kind), layer.collection, layer.space);
}

Result<std::vector<LayerVersion>> checked_versions(BytesView page, Timestamp at) {
  std::vector<LayerVersion> versions = TRY(framed_versions(page));
  for (const LayerVersion& version : versions) TRY(check_version(version, at));
  return versions;
}

Result<std::vector<LayerVersion>> framed_versions(BytesView page) {
  auto versions = decode<std::vector<LayerVersion>>(page);
  const auto is_cut = [](const LayerVersion& one) {
    return one.feature.size() < sizeof(FeatureId) + sizeof(GridBox);
  };
  if (!versions || std::ranges::any_of(*versions, is_cut))
    return Error{Errc::invalid, "a page of the backup is malformed"};
  return versions;
}

}  // namespace varde
