#include "map/feature/wide_positions.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace varde::wide {

bool is_available() {
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi") &&
         __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("bmi2");
}

namespace {
#pragma clang attribute push(__attribute__((target("avx512bw,avx512vbmi,avx512vbmi2,bmi,bmi2"))), \
                             apply_to = function)

// Lanes of x and y take turns.
using Numbers [[gnu::vector_size(64)]] = uint32_t;
using Quads [[gnu::vector_size(64)]] = uint64_t;
using Singles [[gnu::vector_size(64)]] = uint16_t;
constexpr size_t kAtOnce = 8;

template <int Lanes>
Numbers moved_up(Numbers numbers) {
  return Numbers(_mm512_alignr_epi32(__m512i(numbers), __m512i{}, 16 - Lanes));
}

Numbers in_turn(uint32_t x, uint32_t y) { return Numbers(Quads{} + (x | uint64_t{y} << 32)); }

// Beyond their end come bytes that end no varint.
__m512i first_bytes(BytesView steps) {
  const uint64_t present = _bzhi_u64(UINT64_MAX, std::min(steps.size(), sizeof(__m512i)));
  return _mm512_mask_loadu_epi8(_mm512_set1_epi8(-1), present, steps.data());
}

struct Steps {
  Numbers values;
  uint32_t valid;  // A bit for each that took no more than four bytes.
};

// The first 16 zigzag varints. `ends` has a bit for the last byte of each.
Steps read_steps(__m512i bytes, uint64_t ends) {
  const Numbers places =
      Numbers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} * 0x04040404 + 0x03020100;
  const __m512i lasts = _mm512_maskz_compress_epi8(ends, __m512i(places));
  const Numbers end = Numbers(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(lasts))) + 1,
                start = moved_up<1>(end);
  const Numbers spare = 4 - (end - start);
  const __m512i own = _mm512_permutexvar_epi8(__m512i(start * 0x01010101 + 0x03020100), bytes) &
                      _mm512_srlv_epi32(_mm512_set1_epi8(0x7f), __m512i(spare * 8));
  const __m512i halves = _mm512_maddubs_epi16(__m512i(Singles{} + 0x8001), own);
  const auto zigzag = Numbers(_mm512_madd_epi16(halves, __m512i(Numbers{} + 0x4000'0001)));
  return {(zigzag >> 1) ^ -(zigzag & 1), _mm512_cmplt_epu32_mask(__m512i(spare), __m512i(Numbers{} + 4))};
}

// The eight digits of each, with a zero byte for every trailing zero.
__m512i decimals_of(__m256i fractions) {
  const auto times = [](Quads small, uint32_t factor) {
    return Quads(_mm512_mul_epu32(__m512i(small), _mm512_set1_epi64(factor)));
  };
  const auto numbers = Quads(_mm512_cvtepu32_epi64(fractions));
  const Quads high = times(numbers, 0xd1b71759) >> 45;  // Divided by 10,000.
  const auto fours = Singles(high | (numbers - times(high, 10'000)) << 32);
  const Singles hundreds = fours / 100;
  const Singles twos = Singles(Numbers(fours - hundreds * 100) << 16) | hundreds;
  const Singles tens = twos / 10;
  const auto digits = Quads((twos - tens * 10) << 8 | tens);
  Quads later = digits;
  for (const int bits : {8, 16, 32}) later |= later >> bits;
  return _mm512_maskz_add_epi8(_mm512_test_epi8_mask(__m512i(later), __m512i(later)), __m512i(digits),
                               _mm512_set1_epi8('0'));
}

// Writes the first `count` of eight positions.
char* write_texts(char* out, Numbers fractions, __m512i prefixes, size_t count) {
  uint32_t wanted = _bzhi_u32(UINT32_MAX, 4 * count);  // Each has two prefixes and two rows of decimals.
#pragma unroll
  for (const __m256i half :
       {_mm512_castsi512_si256(__m512i(fractions)), _mm512_extracti64x4_epi64(__m512i(fractions), 1)}) {
    const __m512i decimals = decimals_of(half);
#pragma unroll
    for (const Quads order : {Quads{8, 0, 9, 1, 8, 2, 9, 3}, Quads{8, 4, 9, 5, 8, 6, 9, 7}}) {
      const __m512i text = _mm512_maskz_permutex2var_epi64(wanted, decimals, __m512i(order), prefixes);
      const uint64_t kept = _mm512_test_epi8_mask(text, text);
      _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(kept, text));
      out += _mm_popcnt_u64(kept);
      wanted >>= 8;
    }
  }
  return out;
}

char* write_all(char* out, Path& path) {
  auto& [x, y] = path.axes;
  const Numbers signs = in_turn(x.sign, y.sign), largest = in_turn(x.largest, y.largest);
  const Quads prefixes{x.prefix, y.prefix};
  Numbers last = in_turn(x.fraction, y.fraction);
  BytesView left = path.steps;
  size_t vertices = path.vertices;
  const uint32_t widen = path.widen;
  __m512i bytes = first_bytes(left);
  for (bool going = true; going && vertices > 0;) {
    const uint64_t ends = ~_mm512_movepi8_mask(bytes);
    const Steps steps = read_steps(bytes, ends);
    Numbers fractions = (steps.values ^ signs) - signs;
    fractions += moved_up<2>(fractions);
    fractions += moved_up<4>(fractions);
    fractions += moved_up<8>(fractions) + last;
    const uint32_t fitting = steps.valid & _mm512_cmplt_epu32_mask(__m512i(fractions - 1), __m512i(largest));
    size_t count = std::min(vertices, kAtOnce);
    // A branch, so that the loop need not wait for the numbers to know how far it has come.
    if (_bzhi_u32(~fitting, 2 * count) != 0) [[unlikely]] {
      count = std::countr_one(fitting) / 2;
      if (count == 0) break;
      going = false;
    }
    vertices -= count;
    left.remove_prefix(std::countr_zero(_pdep_u64(uint64_t{1} << (2 * count - 1), ends)) + 1);
    bytes = first_bytes(left);
    last = Numbers(_mm512_permutexvar_epi64(__m512i(Quads{} + (count - 1)), __m512i(fractions)));
    out = write_texts(out, fractions * widen, __m512i(prefixes), count);
  }
  path.steps = left;
  path.vertices = vertices;
  x.fraction = last[0];
  y.fraction = last[1];
  return out;
}

#pragma clang attribute pop
}  // namespace

char* write_positions(char* out, Path& path) { return write_all(out, path); }

}  // namespace varde::wide
#else
namespace varde::wide {

bool is_available() { return false; }
char* write_positions(char* out, Path& /*path*/) { return out; }

}  // namespace varde::wide
#endif
