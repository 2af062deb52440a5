// Commits written by hand: each is right as it stands, and breaks one invariant once it is spoilt.
#include "check/reference_checker.h"

#include <gmock/gmock.h>

namespace varde::check {
namespace {

using testing::HasSubstr;

Thing way(int from, int to, std::string etag = "old") { return {0, from, to, {}, std::move(etag)}; }
Fields on(const std::string& way, std::string a = "1") {
  return {{"way", '"' + way + '"'}, {"a", std::move(a)}};
}

const Streets kBefore{.ways = {{"x", way(0, 4)}, {"y", way(4, 8)}}, .signs = {{"s", {.fields = on("x")}}}};
const Knowledge kSawIt{.seen = {{"s", on("x")}}};

std::string verdict(const Streets& after, const Knowledge& writer) {
  return find_breach(kBefore, after, writer).value_or("");
}

TEST(ReferenceChecker, ASignFollowsOnlyAllOfItsGround) {
  Streets after{.ways = {{"y", way(0, 8, "new")}}, .signs = {{"s", {.fields = on("y")}}}};
  EXPECT_EQ(verdict(after, kSawIt), "");
  EXPECT_EQ(verdict(after, {}), "");
  after.ways["y"] = way(1, 8, "new");
  EXPECT_THAT(verdict(after, kSawIt), HasSubstr("invariant 4"));
  after.ways = {{"y", way(4, 8)}, {"z", way(0, 4, "new")}};
  EXPECT_THAT(verdict(after, kSawIt), HasSubstr("invariant 4"));
}

TEST(ReferenceChecker, ADeletionTakesOnlyWhatWasSeenOrListed) {
  const Streets cascaded{.ways = {{"y", way(4, 8)}}};
  EXPECT_EQ(verdict(cascaded, kSawIt), "");
  EXPECT_EQ(verdict(cascaded, {.is_blind = true}), "");
  EXPECT_EQ(verdict(cascaded, {.listed = {{"s", {on("x")}}}}), "");
  EXPECT_THAT(verdict(cascaded, {}), HasSubstr("had not seen"));
  EXPECT_THAT(verdict(cascaded, {.seen = {{"s", on("x", "2")}}}), HasSubstr("had not seen"));
}

TEST(ReferenceChecker, ClearingNeedsOnlyTheReferenceToHaveBeenSeen) {
  const Streets cleared{.ways = {{"y", way(4, 8)}}, .signs = {{"s", {.fields = {{"a", "1"}}}}}};
  EXPECT_EQ(verdict(cleared, {.seen = {{"s", on("x", "2")}}}), "");
  EXPECT_THAT(verdict(cleared, {.seen = {{"s", on("y")}}}), HasSubstr("had not seen"));
}

TEST(ReferenceChecker, WhatLandsIsWhatWasListed) {
  const Knowledge writer{.seen = kSawIt.seen, .listed = {{"s", {on("x"), on("x")}}}};
  EXPECT_EQ(verdict(kBefore, writer), "");
  EXPECT_THAT(verdict({.ways = {{"y", way(4, 8)}}}, writer), HasSubstr("not what was listed"));
}

}  // namespace
}  // namespace varde::check
