// Tells a client which of its features a set lacks, in bytes that follow the size of the difference and not
// of the set. It is an invertible Bloom lookup table (Goodrich and Mitzenmacher) whose cells need no count
// and no checksum, since the client knows every candidate. See docs/reference/sync-protocol.md.
#pragma once

#include "api/http/json_text.h"
#include "base/env/meter.h"

namespace varde::api {

std::string id_as_text(Feature feature);

using FeatureMark = std::array<uint32_t, 4>;  // Of one version of one feature.
FeatureMark mark_of(Feature feature, Timestamp version);

// It suits a client that has up to `missing` features beside these.
Task<JsonText> sketch_of(Meter& meter, std::span<const FeatureMark> marks, size_t missing);

}  // namespace varde::api
