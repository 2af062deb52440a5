// One record of compact rows. Private to this folder; docs/encoding.md describes the bytes.
#pragma once

#include "map/feature/layout.h"

namespace varde::record {

// It starts with a varint: the size of its last field, above these bits.
inline constexpr uint64_t kIsEntry = 1, kHasVersion = 2, kHasHome = 4;
inline constexpr int kSizeShift = 3;
inline constexpr size_t kLongestHead = 5 + sizeof(Timestamp) + sizeof(FeatureId);

// The client id, the properties and the geometry.
inline BytesView fields_of(Feature coded) {
  BytesView fields = coded.bytes();
  const bool has_cover = (layout::flags(coded) & layout::kHasCover) != 0;
  fields.remove_prefix(layout::kHeaderBytes + (has_cover ? sizeof(Cover::Rows) : 0));
  return fields;
}

// Writes what comes before a row's fields, and returns its end. It may use all of kLongestHead, since a
// branch for each part would often be guessed wrong.
inline char* write_head(char* at, Feature coded, Timestamp version, bool with_version) {
  const size_t has_version = with_version ? 1 : 0;
  const size_t has_home = (layout::flags(coded) & layout::kAtHome) == 0 ? 1 : 0;
  at = write_varint(at,
                    fields_of(coded).size() << kSizeShift | has_version * kHasVersion | has_home * kHasHome);
  write_fixed(std::exchange(at, at + has_version * sizeof version), version);
  write_fixed(std::exchange(at, at + has_home * sizeof(Key)), coded.id().home);
  return write_fixed(at, coded.id().tag);
}

}  // namespace varde::record
