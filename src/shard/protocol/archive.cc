#include "shard/protocol/archive.h"

#include <deque>

#include "shard/protocol/overlay.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 1 << 20;

// The lowest versions offered: a page, and the first one beyond it.
class Page {
 public:
  [[nodiscard]] bool full() const { return next_.has_value(); }

  void offer(const ArchiveMark& mark, const LayerVersion& version) {
    if (next_ && *next_ < mark) return;
    versions_.emplace(mark, version);
    bytes_ += version.feature.size();
    while (bytes_ > kPageBytes && versions_.size() > 1) {
      const auto last = versions_.extract(std::prev(versions_.end()));
      bytes_ -= last.mapped().feature.size();
      next_ = last.key();
    }
  }

  [[nodiscard]] const std::optional<ArchiveMark>& next() const { return next_; }

  [[nodiscard]] Bytes encoded() const {
    Bytes bytes = encode(versions_.size());
    for (const auto& [mark, version] : versions_) encode_to(bytes, version);
    return bytes;
  }

 private:
  std::map<ArchiveMark, LayerVersion> versions_;
  size_t bytes_ = 0;
  std::optional<ArchiveMark> next_;
};

}  // namespace

ArchiveRequest::Reply archive_page(const Store& store, KeyRange keys, const ArchiveRequest& request,
                                   std::span<const Timestamp> pinned, const LongRetention& longer) {
  const KeyRange homes{request.key, std::min(request.end, keys.end)};
  Page page;
  const auto& layers = store.layers();
  for (auto entry = layers.lower_bound(request.from.layer); entry != layers.end() && !page.full(); ++entry) {
    const Layer layer = entry->first;
    if (layer.space != kLiveMap && !std::ranges::binary_search(request.workspaces, layer.space)) continue;
    if (layer.is_of_a_collection() && request.definitions.is_deleted(layer.collection)) continue;
    const bool of_the_past = layer == live_layer(layer.collection) ||
                             layer == stamp_layer(layer.collection) || layer == kLandingsLayer;
    const Timestamp oldest = of_the_past ? std::min(pinned.front(), longer.oldest) : request.at;
    KeyRange wanted{layer == request.from.layer ? request.from.position.key : 0};
    store.scan(layer, kEverywhere, {.begun_by = request.at, .ended_after = oldest}, wanted,
               [&](const Version& version) {
                 const Feature feature = version.feature;
                 const ArchiveMark mark{layer, {first_key(feature.box()), feature.id()}, version.begin};
                 const bool seen_by_a_pin = *std::ranges::lower_bound(pinned, version.begin) < version.end;
                 if (!seen_by_a_pin && !longer.keeps(layer, version.begin, version.end)) return true;
                 if (!homes.contains(feature.id().home) || mark < request.from) return true;
                 // A merge brings home old stubs, which may outlive a version that no pin's area touches.
                 if (feature.is_stub() && version.end <= request.at) return true;
                 page.offer(mark, {layer, version.begin, version.end > request.at ? kForever : version.end,
                                   feature.bytes()});
                 if (page.full() && page.next()->layer == layer) wanted.end = page.next()->position.key + 1;
                 return true;
               });
  }
  return {page.encoded(), page.next(), homes.end};
}

void restore_page(Store& store, KeyRange keys, BytesView page, uint64_t copy_bytes, bool replaces_retries) {
  auto versions = decode_trusted<std::vector<LayerVersion>>(page);
  std::erase_if(versions,
                [&](const LayerVersion& version) { return !Feature(version.feature).resides_in(keys); });
  std::deque<Bytes> stubs;
  for (LayerVersion& version : versions) {
    const Feature feature(version.feature);
    if (keys.contains(feature.id().home)) continue;
    if (auto stub = stub_for(feature, copy_bytes)) version.feature = stubs.emplace_back(*std::move(stub));
  }
  store.adopt(versions, replaces_retries);
}

}  // namespace varde
