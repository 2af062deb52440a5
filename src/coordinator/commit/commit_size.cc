#include "coordinator/commit/commit_size.h"

#include "base/env/meter.h"

namespace varde {
namespace {

size_t further_shards_of(const Context& context, Feature image) {
  return cells_with_copies(context.router, image, context.router.cell_of(first_key(image.box()))).size();
}

std::optional<Feature> old_image(const Change& change) {
  return change.before ? std::optional(change.before->feature()) : std::nullopt;
}

}  // namespace

void CommitSize::add(const Context& context, const Change& change) {
  own += bytes_of(change);
  add_copies(context, old_image(change), std::optional<Feature>(change.after));
}

bool CommitSize::is_worth_counting(const Context& context, size_t rows) const {
  constexpr size_t kLittle = 64 << 10;
  return (own + rows * sizeof(RowWrite)) * context.router.map().cells().size() > kLittle;
}

Task<> CommitSize::count_copies(const Context& context, std::span<const Change> changes) {
  Meter meter(context.env);
  for (const Change& change : changes) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    add_copies(context, old_image(change), std::optional<Feature>(change.after));
  }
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
