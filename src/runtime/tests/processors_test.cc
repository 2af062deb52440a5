#include "runtime/processors.h"

#include <gtest/gtest.h>

#include <sstream>

namespace varde {
namespace {

std::optional<Duration> idle_time_of_1_and_12(const std::string& text) {
  cpu_set_t processors{};
  CPU_SET(1, &processors);
  CPU_SET(12, &processors);
  std::istringstream stat(text);
  return idle_time_of(processors, stat);
}

TEST(Processors, IdleTimeIsTheMeanOfThoseNamed) {
  EXPECT_EQ(idle_time_of_1_and_12("cpu  1 2 3 9000 5 6\ncpu0 1 2 3 8000 5 6\ncpu1 1 2 3 90 10 6\n"
                                  "cpu12 1 2 3 300 0 6\nintr 1 2 3 4 5 6\n"),
            2s);
}

TEST(Processors, IdleTimeIsUnknownWithoutTrueFigures) {
  for (const char* text : {"", "cpu0 1 2 3 4 5\n", "cpu1 0 0 0 0 0 0\n", "cpu1 1 2 3\n"})
    EXPECT_EQ(idle_time_of_1_and_12(text), std::nullopt) << text;
}

}  // namespace
}  // namespace varde
