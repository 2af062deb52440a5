#include "map/feature/sketch.h"

#include <bit>
#include <cstring>

#include "base/effort.h"
#include "base/hash.h"
#include "base/numbers.h"

namespace varde {
namespace {

constexpr size_t kRows = 3, kWord = sizeof(uint32_t);
constexpr size_t kMostMissing = 100'000;  // A client that has lost more downloads the rest again.

void toggle(Sketch& sketch, const FeatureMark& mark) {
  charge(20ns);
  for (size_t word = 0; word < mark.size(); ++word) sketch.sum[word] ^= mark[word];
  const auto width = static_cast<uint32_t>(sketch.width());
  for (size_t row = 0; row < kRows && width > 0; ++row) {
    char* cell = &sketch.cells[(row * width + mark[row + 1] % width) * kWord];
    uint32_t word = 0;
    std::memcpy(&word, cell, kWord);
    word ^= mark[0];
    std::memcpy(cell, &word, kWord);
  }
}

}  // namespace

std::string id_as_text(Feature feature) {
  return feature.client_id().empty() ? format_id(feature.id()) : name_of_client_id(feature.client_id());
}

FeatureMark mark_of(Feature feature, Timestamp version) {
  charge(100ns);
  thread_local std::string text;
  if (feature.client_id().empty()) {
    text.resize(kIdChars);
    write_id(text.data(), feature.id());
  } else {
    text = name_of_client_id(feature.client_id());
  }
  text += '"';
  append_hex(text, raw(version));
  text += '"';
  return std::bit_cast<FeatureMark>(hash128(text));
}

Sketch Sketch::of_width(size_t width) { return {.cells = Bytes(kRows * width * kWord, '\0')}; }

// A large table can be read with 1.23 cells for each, and a small one needs some to spare.
size_t Sketch::width_for(size_t missing) {
  return missing == 0 ? 0 : std::min(missing, kMostMissing) * 45 / 100 + 30;
}

size_t Sketch::width() const { return cells.size() / (kRows * kWord); }

void Sketch::add(const FeatureMark& mark) {
  ++count;
  toggle(*this, mark);
}

void Sketch::remove(const FeatureMark& mark) {
  --count;
  toggle(*this, mark);
}

void Sketch::add(const Sketch& other) {
  count += other.count;
  for (size_t word = 0; word < sum.size(); ++word) sum[word] ^= other.sum[word];
  const size_t row_bytes = width() * kWord, other_row_bytes = other.width() * kWord;
  if (row_bytes == 0) return;
  VARDE_CHECK(other_row_bytes > 0 && other_row_bytes % row_bytes == 0);
  charge(per_kilobyte(100ns, other.cells.size()));
  for (size_t from = 0; from < kRows * other_row_bytes; from += row_bytes) {
    char* row = &cells[from / other_row_bytes * row_bytes];
    std::transform(row, row + row_bytes, &other.cells[from], row, std::bit_xor<char>());
  }
}

Sketch Sketch::narrowed(size_t least) const {
  VARDE_CHECK(least <= width());
  while (least > 0 && width() % least != 0) ++least;
  Sketch narrow = of_width(least);
  narrow.add(*this);
  return narrow;
}

}  // namespace varde
