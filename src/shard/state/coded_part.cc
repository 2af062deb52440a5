#include "shard/state/coded_part.h"

#include "base/env/meter.h"
#include "base/env/promises.h"
#include "catalog/cache/view.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kLargestCoded = 16 << 10;
constexpr size_t kManyRows = 1024, kPreviewedRows = 256;  // Fewer rows would make a poor dictionary.
constexpr Duration kPatience = kVoteWait / 4;             // The other parts may be prepared meanwhile.

bool can_be_coded(const RowWrite& write) {
  return write.image && write.image->size() <= kLargestCoded &&
         write.row.layer == live_layer(write.row.layer.collection);
}

void charge_for(const Bytes& image) { charge(300ns + per_kilobyte(1us, image.size())); }

}  // namespace

bool is_worth_coding(const Part& part, const Catalog& catalog) {
  const size_t many = std::clamp<size_t>(catalog.view().settings.shard_features / 16, 1, kManyRows);
  return part.writes.size() >= many &&
         std::cmp_greater_equal(std::ranges::count_if(part.writes, can_be_coded), many);
}

Task<std::shared_ptr<const Part>> with_coded_images(Env& env, std::shared_ptr<const Part> plain) {
  const std::vector<RowWrite>& writes = plain->writes;
  const Instant until = env.now() + kPatience;
  bool in_time = true;
  Meter meter(env);
  CodedRowsWriter writer;
  for (size_t index = 0; index < writes.size() && in_time; index += writes.size() / kPreviewedRows + 1) {
    if (!can_be_coded(writes[index])) continue;
    charge_for(*writes[index].image);
    writer.preview(Feature(*writes[index].image));
    if (!meter.spent()) continue;
    co_await meter.refill();
    in_time = env.now() < until;
  }
  const auto part = std::make_shared<Part>(without<RowWrite>(*plain));
  part->writes.reserve(writes.size());
  size_t bytes = 0;
  for (const RowWrite& write : writes) bytes += can_be_coded(write) ? write.image->size() : 0;
  writer.reserve(bytes);
  for (const RowWrite& write : writes) {
    if (in_time && can_be_coded(write)) {
      charge_for(*write.image);
      writer.add(Feature(*write.image));
      part->writes.push_back({write.row, write.expect, write.version, Bytes()});
    } else {
      part->writes.push_back(write);
    }
    if (!in_time || !meter.spent()) continue;
    co_await meter.refill();
    in_time = env.now() < until;
  }
  part->coded = std::make_shared<const CodedRows>(std::move(writer).finish());
  co_return part;
}

std::shared_ptr<const Part> with_plain_images(std::shared_ptr<const Part> part) {
  if (!part->coded) return part;
  auto plain = std::make_shared<Part>(*part);
  plain->coded.reset();
  CodedRowsReader rows(*part->coded);
  Expander expander;
  for (RowWrite& write : plain->writes) {
    if (write.is_coded())
      write.image = expander.expand(Feature(rows.next().feature), *rows.dictionary()).bytes();
  }
  return plain;
}

}  // namespace varde
