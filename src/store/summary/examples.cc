#include "store/summary/examples.h"

namespace varde::storage {
namespace {

constexpr size_t kMostExamples = 16;

struct StoredTrait {
  Bytes key;
  uint8_t kind = 0;
  uint32_t place = 0, stride = 1;
  std::vector<uint32_t> spread;  // Places in the list of examples.
};

// Most traits have the same examples.
struct StoredExamples {
  std::vector<Example> examples;
  std::vector<StoredTrait> traits;
};

Example example_of(const Row& row) {
  return {row.number, row.version.begin, row.version.end, row.version.feature.id()};
}

}  // namespace

void Examples::Trait::add(const Example& row) {
  first_begin = std::min(first_begin, row.begin);
  last_end = std::max(last_end, row.end);
  if ((rows++ & (stride - 1)) != 0) return;
  if (spread.size() == kMostExamples) {
    for (size_t i = 0; i < kMostExamples / 2; ++i) spread[i] = spread[2 * i];
    spread.resize(kMostExamples / 2);
    stride *= 2;
  }
  spread.push_back(row);
}

Examples::Trait* Examples::find_or_add(BytesView key, uint8_t kind, uint32_t place, uint32_t& memo) {
  if (memo == 0 || traits_[memo - 1].kind != kind) {
    auto field = by_key_.find(key);
    if (field == by_key_.end()) {
      bytes_ += key.size() + Traits::kFieldOverhead;
      if (overflowed()) return nullptr;
      field = by_key_.try_emplace(Bytes(key)).first;
    }
    auto& kinds = field->second;
    auto known = std::ranges::find(kinds, kind, [&](uint32_t index) { return traits_[index].kind; });
    if (known == kinds.end()) {
      known = kinds.insert(known, traits_.size());
      traits_.push_back({Bytes(key), kind});
    }
    memo = *known + 1;
  }
  Trait& trait = traits_[memo - 1];
  trait.place = std::max(trait.place, place);
  return &trait;
}

void Examples::add(const Row& row, const Sight& sight) {
  const Example example = example_of(row);
  for_each_trait(row.version.feature, [&](BytesView key, uint8_t kind, uint32_t place) {
    uint32_t memo = 0;
    Trait* trait = find_or_add(key, kind, place, memo);
    if (trait == nullptr) return;
    trait->add(example);
    if (!trait->seen && sight.sees(example)) trait->seen = example;
  });
}

void Examples::add_coded(const Row& row) {
  if (!coded_) coded_ = std::make_unique<CodedTraits>();
  if (overflowed()) return;
  const Example example = example_of(row);
  coded_->for_each(row.version.feature, *row.version.dictionary, [&](auto&&... found) {
    if (Trait* trait = find_or_add(found...)) trait->add(example);
  });
}

bool Examples::testify(const Sight& sight, const Bitmap& dead, Traits& traits) const {
  const auto stands = [&](const Example& row) { return !dead.contains(row.row) && sight.sees(row); };
  bool settled = true;
  for (const Trait& trait : traits_) {
    if ((trait.seen && stands(*trait.seen)) || std::ranges::any_of(trait.spread, stands)) {
      traits.add(trait.key, {bits_of(trait.kind), trait.place});
    } else if (trait.stride > 1 && trait.first_begin <= sight.at && sight.at < trait.last_end) {
      const auto known = traits.fields.find(trait.key);
      settled = settled && known != traits.fields.end() && (known->second.kinds & bits_of(trait.kind)) != 0;
    }
  }
  return settled;
}

Bytes Examples::pack() const {
  StoredExamples stored;
  std::map<RowNumber, uint32_t> places;
  for (const Trait& trait : traits_) {
    stored.traits.push_back({trait.key, trait.kind, trait.place, trait.stride});
    for (const Example& example : trait.spread) {
      const auto [place, is_new] = places.try_emplace(example.row, places.size());
      if (is_new) stored.examples.push_back(example);
      stored.traits.back().spread.push_back(place->second);
    }
  }
  return encode(stored);
}

Result<Examples> Examples::unpack(BytesView packed) {
  const StoredExamples stored = TRY(decode<StoredExamples>(packed));
  Examples all;
  for (const auto& [key, kind, place, stride, spread] : stored.traits) {
    Trait& trait = all.traits_.emplace_back(Trait{.key = key,
                                                  .kind = kind,
                                                  .place = place,
                                                  .first_begin = kNever,
                                                  .last_end = kForever,
                                                  .stride = stride});
    for (const uint32_t example : spread) {
      if (example >= stored.examples.size()) return Error{Errc::invalid, "a trait has an unknown example"};
      trait.spread.push_back(stored.examples[example]);
    }
  }
  return all;
}

}  // namespace varde::storage
