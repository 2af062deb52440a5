#include "catalog/state/image.h"

#include "base/codec.h"

namespace varde::catalog {
namespace {

constexpr uint32_t kImageFormat = 1;
constexpr size_t kLargeBytes = 1 << 20, kBytesPerItem = 64;

using Head = std::pair<uint32_t, uint64_t>;  // The format and the edition.

// What has pieces of its own, in the order of the encoding. All else stays in the first piece.
template <class State>
auto set_apart(State& state) {
  std::vector<decltype(&state.view.collections.begin()->second.description)> apart;
  apart.reserve(state.view.collections.size() + state.view.shelved.size());
  for (auto& [name, collection] : state.view.collections) apart.push_back(&collection.description);
  for (auto& [id, shelved] : state.view.shelved) apart.push_back(&shelved.collection.description);
  return apart;
}

// It does not count the bytes first, since a walk of a large catalogue waits for memory at every item.
struct Outliner {
  Bytes& out;
  std::span<const SharedBytes* const> apart;  // Those that it has yet to meet.
  void varint(uint64_t value) { put_varint(out, value); }
  void bytes(const void* start, size_t count) { out.append(static_cast<const char*>(start), count); }
  void shared(const SharedBytes& text) {
    const bool is_apart = !apart.empty() && apart.front() == &text;
    if (is_apart) apart = apart.subspan(1);
    codec::walk(*this, is_apart ? BytesView() : text.view());
  }
};

Result<uint64_t> read_head(Decoder& decoder) {
  const auto [format, edition] = decoder.read<Head>();
  if (format != kImageFormat) return fail(Errc::invalid, "the catalogue has unknown format {}", format);
  return edition;
}

// The claims alone do not give back a map in which some hold only in part, since what learn() then carries
// over from one to another depends on their order. Earlier formats read no further than the claims.
void append_map(Bytes& out, const ShardMap& map) {
  encode_to(out, map.shards());
  if (!std::ranges::all_of(map.cells() | std::views::values, &ShardMap::Cell::whole))
    encode_to(out, map.cells());
}

Error malformed() { return {Errc::invalid, "the catalogue's image is malformed"}; }

}  // namespace

Bytes image_of(const CatalogState& state) {
  Bytes image = encode(Head(kImageFormat, state.view.edition));
  encode_to(image, state);
  append_map(image, state.shards);
  return image;
}

bool is_large(const CatalogState& state) {
  size_t bytes = kBytesPerItem * count_items(state);
  for (const SharedBytes* description : set_apart(state)) bytes += description->size();
  return bytes > kLargeBytes;
}

Pieces pieces_of(const CatalogState& state) {
  Bytes outline = encode(Head(kImageFormat, state.view.edition));
  outline.reserve(3 * kBytesPerItem * count_items(state));
  const std::vector<const SharedBytes*> apart = set_apart(state);
  Outliner writer{outline, apart};
  codec::walk(writer, state);
  append_map(outline, state.shards);

  Pieces pieces{outline};
  for (const SharedBytes* description : apart) pieces.push_back(*description);
  return pieces;
}

Result<uint64_t> edition_of(BytesView image) {
  Decoder decoder(image);
  return read_head(decoder);
}

Result<CatalogState> state_of(BytesView image) {
  Decoder decoder(image);
  TRY(read_head(decoder));
  auto state = decoder.read<CatalogState>();
  const auto shards = decoder.read<std::vector<ShardInfo>>();
  if (!decoder.ok()) return malformed();
  if (decoder.rest().empty()) {
    for (const ShardInfo& shard : shards) state.shards.learn(shard);
  } else {
    state.shards = ShardMap(TRY(decode<ShardMap::Cells>(decoder.rest())));
  }
  return state;
}

Result<CatalogState> state_of(const Pieces& pieces) {
  if (pieces.empty()) return malformed();
  CatalogState state = TRY(state_of(pieces.front().view()));
  const std::vector<SharedBytes*> apart = set_apart(state);
  if (pieces.size() != 1 + apart.size()) return malformed();
  auto piece = pieces.begin();
  for (SharedBytes* description : apart) *description = *++piece;
  return state;
}

}  // namespace varde::catalog
