// Formats other than GeoJSON, through GDAL's programs. They run as separate processes.
#pragma once

#include "bulk/stream.h"

namespace varde::gdal {

// Few formats keep ids of every kind, so exported files carry them in this field, and import reads it.
inline constexpr std::string_view kIdField = "varde_id";

// By the name's ending: any but those of GeoJSON.
bool is_needed_for(const std::string& path);
bool is_csv(const std::string& path);

// One layer of the file as a GeoJSON document, with every number exact. `layer` may be empty if there is
// only one. Pass the stream to finish() to learn whether it was complete.
Result<Stream> read_layer(const std::string& path, std::string layer);
Status finish(Stream stream);

// Converts a GeoJSON file to the format that `path` names, which must not exist. It fails if the
// format did not take all the features.
Status write_layer(const std::string& geojson_path, uint64_t features, const std::string& path,
                   const std::string& layer);

}  // namespace varde::gdal
