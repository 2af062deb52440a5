#include "api/http/triage.h"

#include <gtest/gtest.h>

#include "api/read/binary.h"

namespace varde {
namespace {

Entrance entrance_for(Bytes body) { return entrance_of({"POST", "/transactions", {}, std::move(body)}); }

TEST(Triage, AWriteThatRestsOnAReadFinishesAFix) {
  EXPECT_EQ(entrance_for(R"({"writes": [], "reads" : [ "abc" ]})"), Entrance::fixes);
  EXPECT_EQ(entrance_for(binary::write(binary::Transaction{.reads = {"abc"}})), Entrance::fixes);
  EXPECT_EQ(entrance_of({"PATCH", "/collections/c/items/1", {{"if-match", "x"}}}), Entrance::fixes);
  for (const Bytes& body : {Bytes(R"({"reads":[],"writes":[]})"), Bytes(R"({"reads")"), Bytes(),
                            binary::write(binary::Transaction{})})
    EXPECT_EQ(entrance_for(body), Entrance::writes) << body;
}

TEST(Triage, OnlyTheLowestUrgencyIsLow) {
  EXPECT_TRUE(has_low_priority({"GET", "/", {{"priority", "i, u=7"}}}));
  EXPECT_FALSE(has_low_priority({"GET", "/", {{"priority", "u=4, i"}}}));
}

}  // namespace
}  // namespace varde
