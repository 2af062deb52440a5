#include "base/result.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

TEST(Result, OwnsOneValueOrOneError) {
  const auto value = std::make_shared<int>(1);
  const std::string detail(100, 'x');
  Result<std::shared_ptr<int>> first = value, second = Error{Errc::io, detail};
  std::swap(first, second);
  EXPECT_EQ(value.use_count(), 2);
  EXPECT_EQ(first.error().detail, detail);
  EXPECT_THROW(std::ignore = *first, std::logic_error);
  EXPECT_THROW(std::ignore = second.error(), std::logic_error);
  first = second;
  EXPECT_EQ(value.use_count(), 3);
  first = second = Error{Errc::io, detail};
  EXPECT_EQ(value.use_count(), 1);
  first = first.error();
  EXPECT_EQ(first.error().detail, detail);
}

}  // namespace
}  // namespace varde
