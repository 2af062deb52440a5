#include "coordinator/commit/commit_size.h"

namespace varde {
namespace {

size_t further_shards_of(const Context& context, Feature image) {
  return cells_with_copies(context.router, image, context.router.cell_of(first_key(image.box()))).size();
}

}  // namespace

void CommitSize::add(const Context& context, const Change& change) {
  own += bytes_of(change);
  add_copies(context, change.before ? std::optional(change.before->feature()) : std::nullopt,
             std::optional<Feature>(change.after));
}

void CommitSize::add_copies(const Context& context, std::optional<Feature> before,
                            std::optional<Feature> after) {
  const size_t written = after ? further_shards_of(context, *after) : 0;
  const size_t ended = before ? further_shards_of(context, *before) : 0;
  copies += std::max(written, ended) * sizeof(RowWrite);
  if (written == 0) return;
  const size_t whole = after->bytes().size();
  const bool is_whole = whole <= largest_whole_copy(context.catalog.view().settings.copy_bytes, written);
  const size_t images = written * (is_whole ? whole : kStubBytes);
  copies += images;
  copied_images += images;
}

bool CommitSize::needs_staging(const Context& context, size_t features) const {
  return features > context.largest_commit || (features > 1 && std::max(own, copies) > kLargestCommitBytes);
}

}  // namespace varde
