#include "storage/stream/commit_rule.h"

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"

namespace harbor {
namespace {

constexpr LogId kStream{kFirstLandingStream};

Extent ExtentOf(Code site, LogId log, size_t holders) {
  Extent extent{.id = {.log = log, .kind = StreamKind::kLog}};
  extent.code = CommitRule::CodeFor(site, extent.id);
  extent.trailers = CommitRule::NeedsTrailers(site, extent.code);
  extent.holders.resize(holders);
  return extent;
}

CommitRule RuleOf(Code site, LogId log, size_t holders) {
  return {site, ExtentOf(site, log, holders)};
}

TEST(CommitRule, QuorumsAreThoseThatArePromised) {
  EXPECT_EQ(RuleOf({10, 4}, kStream, 18).quorum(), 14);
  for (const LogId log : {LogId{0}, kStream}) {
    EXPECT_EQ(RuleOf({10, 4}, log, 16).quorum(), 14);
    EXPECT_EQ(RuleOf({10, 4}, log, 14).quorum(), 14);
    EXPECT_EQ(RuleOf({1, 2}, log, 6).quorum(), 5);
    EXPECT_EQ(RuleOf({1, 2}, log, 5).quorum(), 4);
    EXPECT_EQ(RuleOf({1, 2}, log, 4).quorum(), 3);
    EXPECT_EQ(RuleOf({1, 2}, log, 3).quorum(), 3);
  }
}

TEST(CommitRule, OnlyALogsCodedStripesNeedTrailers) {
  EXPECT_TRUE(RuleOf({10, 4}, LogId{0}, 16).HasTrailerAt(1));
  EXPECT_FALSE(RuleOf({10, 4}, LogId{0}, 16).HasTrailerAt(0));
  EXPECT_FALSE(RuleOf({10, 4}, kStream, 16).HasTrailerAt(1));
  EXPECT_FALSE(RuleOf({1, 2}, LogId{0}, 6).HasTrailerAt(1));
}

TEST(CommitRule, WhatTheWriterCommitsIsNeverRuledOutAfterMLostDisks) {
  for (const Code site :
       {Code{1, 2}, Code{2, 2}, Code{3, 2}, Code{4, 2}, Code{6, 3}, Code{10, 4}}) {
    for (const LogId log : {LogId{0}, kStream}) {
      for (size_t extras = 0; extras <= MostExtras(ExtentOf(site, log, 0).code); ++extras) {
        const size_t holders = site.width() + extras;
        const CommitRule rule = RuleOf(site, log, holders);
        const size_t never_took = holders - rule.NeededAt(1);
        EXPECT_GE(rule.NeededAt(1), std::max<size_t>(site.width(), rule.safe_blocks()));
        EXPECT_FALSE(rule.IsRuledOutByAbsence(never_took));
        EXPECT_TRUE(rule.IsRuledOutByAbsence(never_took + 1));
        EXPECT_FALSE(rule.IsRuledOutByLack(never_took + site.m, never_took + site.m));
        // Empty disks say nothing, however many they are.
        EXPECT_FALSE(rule.IsRuledOutByLack(holders, never_took));
      }
    }
  }
}

TEST(CommitRule, WithMHoldersOffALandingStripeDecodesOrIsRuledOut) {
  const Code site{10, 4};
  for (const size_t holders : {14, 15, 16, 17, 18}) {
    const Extent extent = ExtentOf(site, kStream, holders);
    const size_t lacking = holders - site.m - (extent.code.k - 1);
    EXPECT_TRUE(CommitRule(site, extent).IsRuledOutByLack(lacking, lacking));
  }
}

}  // namespace
}  // namespace harbor
