#include "store/summary/witnesses.h"

namespace varde::storage {
namespace {

constexpr size_t kMostWitnesses = 16;

}  // namespace

void Witnesses::Trait::add(const Witness& row, const Sight& sight) {
  first_begin = std::min(first_begin, row.begin);
  last_end = std::max(last_end, row.end);
  if (!seen && sight.sees(row)) seen = row;
  if ((rows++ & (stride - 1)) != 0) return;
  if (spread.size() == kMostWitnesses) {
    for (size_t i = 0; i < kMostWitnesses / 2; ++i) spread[i] = spread[2 * i];
    spread.resize(kMostWitnesses / 2);
    stride *= 2;
  }
  spread.push_back(row);
}

void Witnesses::add(const Row& row, const Sight& sight) {
  const Version& version = row.version;
  const Witness witness{row.number, version.begin, version.end, version.feature.id()};
  for_each_trait(version.feature, [&](BytesView key, uint8_t kind, uint32_t place) {
    auto field = fields_.find(key);
    if (field == fields_.end()) {
      bytes_ += key.size() + Traits::kFieldOverhead;
      if (overflowed()) return;
      field = fields_.try_emplace(Bytes(key)).first;
    }
    auto& traits = field->second;
    const auto known = std::ranges::find(traits, kind, &Trait::kind);
    Trait& trait = known != traits.end() ? *known : traits.emplace_back(Trait{.kind = kind});
    trait.place = std::max(trait.place, place);
    trait.add(witness, sight);
  });
}

bool Witnesses::testify(const Sight& sight, const Bitmap& dead, Traits& traits) const {
  const auto stands = [&](const Witness& row) { return !dead.contains(row.row) && sight.sees(row); };
  bool settled = true;
  for (const auto& [key, kinds] : fields_) {
    for (const Trait& trait : kinds) {
      if ((trait.seen && stands(*trait.seen)) || std::ranges::any_of(trait.spread, stands)) {
        traits.add(key, {bits_of(trait.kind), trait.place});
      } else if (trait.stride > 1 && trait.first_begin <= sight.at && sight.at < trait.last_end) {
        const auto known = traits.fields.find(key);
        settled = settled && known != traits.fields.end() && (known->second.kinds & bits_of(trait.kind)) != 0;
      }
    }
  }
  return settled;
}

}  // namespace varde::storage
