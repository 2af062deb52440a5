#include "shard/protocol/archive.h"

#include <deque>

#include "shard/protocol/overlay.h"
#include "shard/protocol/pedigree.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr size_t kSliceBytes = 128 << 10, kSliceRows = 384;

// The lowest versions offered: a page, and the first one beyond it.
class Page {
 public:
  [[nodiscard]] bool full() const { return next_.has_value(); }

  // One that is not wanted takes room too, since passing over it takes time.
  void offer(const ArchiveMark& mark, const LayerVersion& version, bool wanted) {
    if (next_ && *next_ < mark) return;
    charge(100ns);
    heap_.push_back({mark, version, wanted});
    std::ranges::push_heap(heap_, {}, &Entry::mark);
    bytes_ += version.feature.size();
    while ((bytes_ > kSliceBytes && heap_.size() > 1) || heap_.size() > kSliceRows) {
      std::ranges::pop_heap(heap_, {}, &Entry::mark);
      bytes_ -= heap_.back().version.feature.size();
      next_ = heap_.back().mark;
      heap_.pop_back();
    }
  }

  [[nodiscard]] const std::optional<ArchiveMark>& next() const { return next_; }

  [[nodiscard]] Bytes encoded() const {
    charge(per_kilobyte(1us, bytes_));
    Bytes bytes = encode(static_cast<size_t>(std::ranges::count_if(heap_, &Entry::wanted)));
    for (const auto& [mark, version, wanted] : heap_) {
      const Feature row(version.feature);
      if (wanted && is_an_end(version)) {
        encode_to(bytes,
                  LayerVersion{version.layer, kNever, version.end, make_note(row.id(), row.box(), {})});
      } else if (wanted) {
        encode_to(bytes, version);
      }
    }
    return bytes;
  }

 private:
  struct Entry {
    ArchiveMark mark;
    LayerVersion version;
    bool wanted = false;
  };
  std::vector<Entry> heap_;
  size_t bytes_ = 0;
  std::optional<ArchiveMark> next_;
};

bool asks_for(const ArchiveRequest& request, const Layer& layer) {
  if (request.only != 0) {
    return layer == live_layer(request.only) || layer == stamp_layer(request.only) ||
           layer == pedigree_layer(request.only);
  }
  if (layer.is_of_a_collection() && request.definitions.is_deleted(layer.collection)) return false;
  if (request.since) return !is_staging(layer.space);
  return layer.space == kLiveMap || std::ranges::binary_search(request.workspaces, layer.space);
}

// Nothing if the layer cannot have any.
std::optional<Lifetimes> changes_in(const ArchiveRequest& request, const Layer& layer, Timestamp newest) {
  const bool whole = layer.is_of_a_collection() && request.whole.contains(layer.collection);
  const Timestamp since = whole ? kNever : *request.since;
  if (newest <= since || (request.ends && since == kNever)) return std::nullopt;
  if (request.ends) return Lifetimes{.begun_by = since, .ended_after = since, .ended_by = request.at};
  return Lifetimes{.begun_after = since, .begun_by = request.at};
}

}  // namespace

bool has_a_past(const Layer& layer) {
  return layer == live_layer(layer.collection) || layer == stamp_layer(layer.collection) ||
         layer == kLandingsLayer;
}

void JoinedPages::add(BytesView page) {
  charge(per_kilobyte(100ns, page.size()));
  Decoder decoder(page);
  count_ += decoder.read<size_t>();
  versions_ += decoder.rest();
}

ArchiveRequest::Reply archive_page(const Store& store, KeyRange keys, const ArchiveRequest& request,
                                   std::span<const Timestamp> pinned, const LongRetention& longer) {
  const KeyRange homes{request.key, std::min(request.end, keys.end)};
  const auto is_wanted = [&](const Layer& layer, const Version& version) {
    // A merge brings home old stubs, which may outlive a version that no pin's area touches.
    if (!homes.contains(version.feature.id().home) ||
        (version.feature.is_stub() && version.end <= request.at))
      return false;
    return request.since || *std::ranges::lower_bound(pinned, version.begin) < version.end ||
           longer.keeps(layer, version.begin, version.end);
  };
  const auto in_backup = [&](const Layer& layer) {
    return Lifetimes{.begun_by = request.at,
                     .ended_after = has_a_past(layer) ? std::min(pinned.front(), longer.oldest) : request.at};
  };
  Page page;
  const auto& layers = store.layers();
  for (auto entry = layers.lower_bound(request.from.layer); entry != layers.end() && !page.full(); ++entry) {
    const Layer layer = entry->first;
    if (!asks_for(request, layer)) continue;
    const auto lifetimes =
        request.since ? changes_in(request, layer, entry->second.newest) : in_backup(layer);
    if (!lifetimes) continue;
    KeyRange wanted{layer == request.from.layer ? request.from.position.key : 0};
    store.scan(layer, kEverywhere, *lifetimes, wanted, [&](const Version& version) {
      const Feature feature = version.feature;
      const ArchiveMark mark{layer, {first_key(feature.box()), feature.id()}, version.begin};
      if (mark < request.from) return true;
      page.offer(mark,
                 {layer, request.ends ? kNever : version.begin,
                  version.end > request.at ? kForever : version.end, feature.bytes()},
                 is_wanted(layer, version));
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
  for (const LayerVersion& version : versions) {
    if (!is_an_end(version)) continue;
    const FeatureId id = Feature(version.feature).id();
    const std::optional<Version> last = store.find(version.layer, id, version.end - 1ns);
    if (!last || last->end == version.end) continue;
    if (last->end == kForever) {
      store.erase(version.layer, id, version.end);
    } else {  // By a merge, a later version has come first.
      const Bytes row(last->feature.bytes());
      store.adopt(std::array{LayerVersion{version.layer, last->begin, version.end, row}});
    }
  }
  std::erase_if(versions, is_an_end);
  std::deque<Bytes> stubs;
  for (LayerVersion& version : versions) {
    const Feature feature(version.feature);
    if (keys.contains(feature.id().home)) continue;
    if (auto stub = stub_for(feature, copy_bytes)) version.feature = stubs.emplace_back(*std::move(stub));
  }
  store.adopt(versions, replaces_retries);
}

}  // namespace varde
