#include "runtime/disk/direct_reader.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "runtime/disk/cache_forecast.h"
#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

class DirectReader : public testing::Test {
 protected:
  void SetUp() override {
    for (char& byte : contents_) byte = static_cast<char>(random_.below(256));
    const std::string path = fmt::format("{}varde-direct-reads-{}", testing::TempDir(), getpid());
    ASSERT_TRUE(replace_file(path, contents_));
    file_ = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::filesystem::remove(path);
    if (read_directly(file_, std::array{ByteRange{0, 1}}) == nullptr) GTEST_SKIP() << "no direct reads here";
  }

  std::vector<ByteRange> any_ranges(size_t count, size_t largest) {
    std::vector<ByteRange> ranges(count);
    for (auto& [offset, size] : ranges) {
      offset = random_.below(contents_.size());
      size = std::min<size_t>(1 + random_.below(largest), contents_.size() - offset);
    }
    return ranges;
  }

  void expect_contents(ReadsUnderWay& reads, std::span<const ByteRange> ranges) {
    for (size_t index = ranges.size(); index-- > 0;)
      ASSERT_TRUE(reads.take(index) == BytesView(contents_).substr(ranges[index].offset, ranges[index].size));
  }

  Random random_{1};
  Bytes contents_ = Bytes((3 << 20) + 123, '\0');
  Fd file_;
};

TEST_F(DirectReader, GivesRangesOfAnyNumberAndSizeInAnyOrder) {
  for (const auto& [count, largest] : {std::pair(1, 1), {10, 40'000}, {500, 300}, {3, 3 << 20}}) {
    const std::vector<ByteRange> ranges = any_ranges(count, largest);
    expect_contents(*read_directly(file_, ranges), ranges);
  }
}

TEST_F(DirectReader, GivesNothingForARangeThatPassesTheEnd) {
  const uint64_t end = contents_.size();
  const auto reads =
      read_directly(file_, std::array<ByteRange, 3>{{{end - 5, 5}, {end - 5, 6}, {2 * end, 1}}});
  EXPECT_EQ(reads->take(0), contents_.substr(end - 5));
  EXPECT_FALSE(reads->take(1));
  EXPECT_FALSE(reads->take(2));
}

TEST_F(DirectReader, KeepsApartManyAtOnceAndThoseThatWereAbandoned) {
  std::vector<std::pair<std::vector<ByteRange>, std::unique_ptr<ReadsUnderWay>>> all(30);
  for (auto& [ranges, reads] : all) {
    read_directly(file_, any_ranges(20, 10'000));
    ranges = any_ranges(20, 10'000);
    reads = read_directly(file_, ranges);
  }
  for (const auto& [ranges, reads] : all) expect_contents(*reads, ranges);
}

constexpr uint64_t kCacheBytes = 1 << 30, kReadBytes = 32 << 10;

// Reads `times` the cache's size from a file of that many bytes. Whether the cache always seemed worth using.
bool read_at_random(CacheForecast& forecast, uint64_t file_bytes, double times) {
  Random random(file_bytes);
  bool always = true;
  for (uint64_t done = 0; done < times * kCacheBytes; done += kReadBytes) {
    forecast.note(1, {random.below(file_bytes), kReadBytes});
    always &= forecast.is_worth_using();
  }
  return always;
}

TEST(CacheForecast, KeepsToACacheThatHoldsTheDataEvenWhileItIsCold) {
  CacheForecast forecast(kCacheBytes);
  EXPECT_TRUE(read_at_random(forecast, kCacheBytes * 9 / 10, 5));
}

TEST(CacheForecast, LeavesOneThatThrashesAndReturnsWhenSearchesNarrow) {
  CacheForecast forecast(kCacheBytes);
  read_at_random(forecast, 8 * kCacheBytes, 3);
  EXPECT_FALSE(forecast.is_worth_using());
  read_at_random(forecast, kCacheBytes / 2, 1);
  EXPECT_TRUE(forecast.is_worth_using());
}

TEST(CacheForecast, LeavesOneOfNoSize) {
  CacheForecast forecast(0);
  EXPECT_FALSE(read_at_random(forecast, kCacheBytes, 0.1));
}

}  // namespace
}  // namespace varde
