#include "coordinator/pieces/fetch_each.h"

namespace varde {

Task<Status> fetch_each(Reader& reader, std::span<const FeatureKey> features, Layer layer, ReadTime time,
                        FunctionRef<void(size_t, Row)> take) {
  const auto fetch = [&](size_t first, size_t count) -> Task<Result<bool>> {
    std::vector<FetchRequest::Wanted> wanted;
    wanted.reserve(count);
    for (const auto& [collection, id] : features.subspan(first, count))
      wanted.push_back({{{layer.space, layer.kind, collection}, id}});
    FetchRequest::Reply reply = CO_TRY(co_await reader.fetch(std::move(wanted), time));
    Meter meter(reader.env());
    for (size_t i = 0; i < count; ++i) {
      std::optional<Row>& row = reply.found[i].row;
      if (!row) continue;
      if (meter.spent()) co_await meter.refill();
      charge(300ns + per_kilobyte(5us, row->bytes.size()));
      take(first + i, *std::move(row));
    }
    co_return true;
  };
  co_return co_await reader.in_batches(features.size(), fetch);
}

}  // namespace varde
