#pragma once

#include "client/client.h"

namespace varde {

struct ExportOptions {
  ClientOptions cluster;
  std::string collection;
  std::string path = "-";                         // "-" for standard output.
  bool by_line = false;                           // One Feature a line, instead of a FeatureCollection.
  std::string bbox, filter, snapshot, workspace;  // As in a search; each may be empty.
};

// Writes one snapshot of a collection, in the coordinates that it is stored in and the format that the
// path names. A file appears under its name only once it is complete and synced, with its base
// (export_base.h) beside it.
Status export_features(const ExportOptions& options);

}  // namespace varde
