#include "coordinator/workspace/merging.h"

namespace varde {

Error listing_too_old() { return {Errc::history_gone, "that upTo is too old: list the conflicts again"}; }

std::optional<Bytes> bytes_of(const std::optional<Row>& row) {
  return row ? std::optional(row->bytes) : std::nullopt;
}

Merged merge_of(const rules::Filler& filler, const Lookup& mine, const Lookup& theirs) {
  return filler.merge(bytes_of(mine.base), bytes_of(mine.visible()), bytes_of(theirs.base));
}

Status check_merged_size(const std::optional<Bytes>& image) {
  if (!image || image->size() <= kMaxFeatureBytes) return Done{};
  return fail(Errc::too_large, "with both sides' changes, a feature would take {} bytes; the limit is {}",
              image->size(), kMaxFeatureBytes);
}

Result<std::optional<Bytes>> merged_image(const rules::Filler& filler, const Lookup& mine,
                                          const Lookup& theirs) {
  std::optional<Bytes> image = merge_of(filler, mine, theirs).feature;
  TRY(check_merged_size(image));
  return image;
}

}  // namespace varde
