// An edit that says what it was made to, so that it can be merged with the map without any history.
#pragma once

#include "api/collection/dataset.h"
#include "map/rules/filler.h"

namespace varde::api {

struct OfflineEdit {
  std::string collection;
  Bytes id;  // As JSON.
  std::optional<Timestamp> etag;
  // An insert has no base, and a delete no `mine`. An update's have only what it changes.
  std::optional<Bytes> base, mine;
  std::optional<std::string> base_geometry;  // Its hash, if the edit changes or deletes it.
  std::optional<Timestamp> since;            // Without an ETag: a time at which the map had its base.
  std::optional<Timestamp> seen;             // As in Transaction::Answers.
  bool has_lost_base = false;                // See lost_bases.h.
  // The base and `mine` with all their parts, if the client has sent them so.
  std::optional<std::pair<Bytes, std::optional<Bytes>>> whole;
  std::optional<std::vector<Bytes>> sources;    // As in Stated.
  std::shared_ptr<const rules::Filler> filler;  // Of its collection, once that has been found.

  [[nodiscard]] size_t bytes() const {
    return (base ? base->size() : 0) + (mine ? mine->size() : 0) + (whole ? 2 * whole->first.size() : 0);
  }
  // The base and `mine` of an edit that has a base, completed with the feature as the map has it.
  [[nodiscard]] std::pair<Bytes, std::optional<Bytes>> sides_beside(Feature present) const;
  [[nodiscard]] Merged laid_over(const std::optional<Bytes>& theirs) const;
};

Result<std::vector<OfflineEdit>> parse_offline_edits(std::string_view body);

}  // namespace varde::api
