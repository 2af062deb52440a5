// Dividing a store in two, and joining two.
#include "store/cells/hot_cells.h"
#include "store/store_impl.h"

namespace varde {

using storage::Part;
using storage::Tier;

namespace {

constexpr uint32_t kDumpFormat = 1;
// The pieces of a split may soon split again, or leave the host.
constexpr Duration kPauseAfterSplit = 10s;

// A dump is this, then versions to its end.
struct DumpHeader {
  uint32_t format = kDumpFormat;
  storage::Cleaned cleaned;
};

std::pair<storage::Cleaned, std::vector<LayerVersion>> contents_of(BytesView dump) {
  Decoder decoder(dump);
  const auto header = decoder.read<DumpHeader>();
  VARDE_CHECK(decoder.ok() && header.format == kDumpFormat);
  std::vector<LayerVersion> versions;
  while (!decoder.rest().empty()) {
    versions.push_back(decoder.read<LayerVersion>());
    VARDE_CHECK(decoder.ok());
  }
  return {header.cleaned, std::move(versions)};
}

}  // namespace

void Store::sample(size_t count, FunctionRef<void(Feature)> visit) const {
  const uint64_t total = stats().rows;
  uint64_t credit = total / 2;
  for (const auto& [run, dead, indexes] : impl_->live.parts) {
    // The files of a shard that has been split are mostly stretches of dead rows.
    constexpr uint32_t kStretch = 64;
    for (storage::RowRange rows; rows.end < run->summary().rows;) {
      rows = {rows.end, std::min(rows.end + kStretch, run->summary().rows)};
      if (dead.contains_all(rows)) continue;
      for (storage::RowNumber row = rows.begin; row < rows.end; ++row) {
        if (dead.contains(row)) continue;
        credit += std::min<uint64_t>(count, total);
        if (credit < total) continue;
        credit -= total;
        if (const std::optional<Version> version = run->try_read(row)) visit(version->feature);
      }
    }
  }
}

std::unique_ptr<Store> Store::split(KeyRange left, KeyRange right) {
  cells_->forget_all();
  const auto divide = [&](Tier& ours, Tier& theirs) {
    ours.freeze();
    for (Part& part : ours.parts) {
      std::array<storage::Side, 2> sides{{{left}, {right}}};
      part.run->find_residents(sides, part.dead);
      const storage::RowRange all{0, part.run->summary().rows};
      theirs.parts.emplace_back(part).dead.add_except(all, sides[1].residents);
      part.dead.add_except(all, sides[0].residents);
    }
  };
  auto other = std::make_unique<Store>(impl_->context);
  divide(impl_->live, other->impl_->live);
  divide(impl_->history, other->impl_->history);
  other->impl_->layers = impl_->layers;
  other->impl_->cleaned = impl_->cleaned;
  other->impl_->wanted_indexes = impl_->wanted_indexes;
  for (Impl* half : {impl_.get(), other->impl_.get()}) {
    half->drop_spent_runs(nullptr);
    half->recount();
    half->claim_files();
    half->next_clean_up = impl_->context.env.now() + kPauseAfterSplit;
  }
  return other;
}

Bytes Store::dump() const {
  Bytes dump = encode(DumpHeader{.cleaned = impl_->cleaned});
  for (const auto& [layer, info] : impl_->layers) {
    scan(layer, info.bounds, {}, {}, [&](const Version& version) {
      encode_to(dump, LayerVersion{layer, version.begin, version.end, version.feature.bytes()});
      return true;
    });
  }
  return dump;
}

void Store::absorb(BytesView dump) {
  const auto [cleaned, versions] = contents_of(dump);
  impl_->cleaned.raise(cleaned);
  adopt(versions);
}

void Store::rehearse_absorb(BytesView dump) const { rehearse_adopt(contents_of(dump).second); }

void Store::adopt(std::span<const LayerVersion> versions, bool replaces_retries) {
  const auto end_sooner = [&](const Layer& layer, const Tier::Found& ended, Timestamp at) {
    const Bytes bytes(ended.row.version.feature.bytes());
    impl_->history.parts[ended.part].dead.add(ended.row.number);
    impl_->add(layer, {Feature(bytes), ended.row.version.begin, at});
  };
  for (auto [layer, begin, end, bytes] : versions) {
    cells_->forget(layer);
    const Feature feature(bytes);
    // A version is taken to last until the next one that is known. So one in between, or its own end, can
    // come later and shorten it.
    for (std::optional<Tier::Found> ended; (ended = impl_->history.find(layer, feature.id(), begin));) {
      const Timestamp by = ended->row.version.begin < begin ? begin : end;
      if (ended->row.version.end <= by) break;
      end_sooner(layer, *ended, by);
    }
    // Of two copies of a version, the whole one stays.
    for (Tier* tier : impl_->tiers()) {
      const auto stub = tier->find(layer, feature.id(), begin);
      if (feature.is_stub() || !stub || stub->row.version.begin != begin ||
          !stub->row.version.feature.is_stub())
        continue;
      end = std::min(end, stub->row.version.end);
      tier->parts[stub->part].dead.add(stub->row.number);
    }
    // Where only one side knows that a version has ended, it has ended.
    if (const auto ours = impl_->live.find(layer, feature.id(), kLatest)) {
      const Timestamp our_begin = ours->row.version.begin;
      if (our_begin == begin) {
        if (end != kForever) impl_->end(layer, *ours, end);
        continue;
      }
      if (our_begin < begin) {
        impl_->end(layer, *ours, begin);
      } else if (replaces_retries && layer.kind == Layer::Kind::retries) {
        impl_->live.parts[ours->part].dead.add(ours->row.number);
      } else {
        end = std::min(end, our_begin);
      }
    }
    if (!impl_->history.find(layer, feature.id(), begin)) impl_->add(layer, {feature, begin, end});
  }
  impl_->recount();
}

}  // namespace varde
