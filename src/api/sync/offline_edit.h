// An edit that says what it was made to, so that it can be merged with the map without any history.
#pragma once

#include "api/collection/dataset.h"
#include "map/feature/merge.h"

namespace varde::api {

struct OfflineEdit {
  std::string collection;
  Bytes id;  // As JSON.
  std::optional<Timestamp> etag;
  // An insert has no base, and a delete no `mine`. An update's have only what it changes.
  std::optional<Bytes> base, mine;
  std::optional<std::string> base_geometry;  // Its hash, if the edit changes or deletes it.

  [[nodiscard]] size_t bytes() const { return (base ? base->size() : 0) + (mine ? mine->size() : 0); }
  [[nodiscard]] Merged laid_over(const std::optional<Bytes>& theirs) const;
};

Result<std::vector<OfflineEdit>> parse_offline_edits(std::string_view body);

}  // namespace varde::api
