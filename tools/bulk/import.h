#pragma once

#include "client/client.h"

namespace varde {

struct ImportOptions {
  enum class Ids : uint8_t { as_in_file, client, server };

  ClientOptions cluster;
  std::string collection;
  std::string path;         // "-" for standard input.
  std::string layer;        // Of a file that has several.
  std::string id_property;  // Moved out of the properties to become the id.
  Ids ids{};                // `server` drops the file's ids.
  std::string crs;          // Of the file's coordinates, if the file does not say.
  unsigned threads = 4;
  uint64_t max_refused = 100;
  std::string resume;          // As an interrupted import of the same file printed it.
  bool upsert = false;         // A feature replaces the one with its id, also one from earlier in the file.
  bool overwrite = false;      // An export's edits win where they clash with the map's.
  bool overwrite_all = false;  // An export counts as any other file, so all its features are written.
  bool duplicates = false;     // Adds features although the collection has their equals.
  std::string workspace;       // Empty for the live map.
  std::string part_ends;       // For Varde-Parts.
  bool atomic = false;         // Loads into a new workspace, and commits that if every record was stored.
};

// Loads a file, creating the collection if it is missing. An import is many transactions, so unless it is
// atomic, one that fails leaves part of the file stored. Each record that cannot be stored is named on
// standard error, and makes the result an error once the rest are in.
Status import_features(const ImportOptions& options);

}  // namespace varde
