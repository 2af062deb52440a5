#include "bulk/backup/backup_audit.h"

#include <gmock/gmock.h>

#include "coordinator/workspace/draft.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

using testing::HasSubstr;

constexpr WorkspaceId kSpace = 7;
constexpr Timestamp kBase{100}, kWritten{200}, kTaken{300};

// A backup whose checksums are right, whatever it holds.
class Forgery : public testing::Test {
 protected:
  std::string verdict() {
    const std::filesystem::path folder = fmt::format("{}varde-forgery-{}", testing::TempDir(), getpid());
    std::filesystem::create_directories(folder);
    const Bytes home = record_note(record_row(kSpace), record);
    Result<PartWriter> part = PartWriter::create(folder, 0);
    EXPECT_TRUE(part->add(encode(std::vector<LayerVersion>{
        {record_row(kSpace).layer, kWritten, kForever, home}, {layer, kWritten, kForever, row}})));
    const Result<std::string> summary = audit_backup(folder, {manifest, {}, {*part->finish()}});
    std::filesystem::remove_all(folder);
    return summary ? *summary : summary.error().detail;
  }

  void note(Layer::Kind kind, BytesView payload, WorkspaceId space = kSpace, CollectionId collection = 1) {
    layer = {space, kind, collection};
    row = make_note({}, {}, payload);
  }

  WorkspaceRecord record{.about = {.id = kSpace, .name = "edit", .base = kBase}};
  Manifest manifest{.at = kTaken, .collections = {{1, "roads"}}, .pins = {base_pin(record)}};
  Layer layer = live_layer(1);
  Bytes row = *make_feature(Geometry::point({1, 2}), "{}");
};

TEST_F(Forgery, WhatAClusterCouldHaveWrittenPasses) {
  EXPECT_THAT(verdict(), HasSubstr("roads: 1 features"));
  note(Layer::Kind::edits, encode(Edit{}));
  EXPECT_THAT(verdict(), HasSubstr("A sound backup"));
  note(Layer::Kind::dependencies, encode(Query{.collection = 1, .filter = "lanes > 1"}));
  EXPECT_THAT(verdict(), HasSubstr("A sound backup"));
}

TEST_F(Forgery, AFeatureThatOnlyItsIdTookPastTheLimitPasses) {
  const auto of_size = [](size_t text) {
    return make_feature(Geometry::point({1, 2}), fmt::format(R"({{"a":"{}"}})", std::string(text, 'x')));
  };
  const Bytes bare = *of_size(kMaxFeatureBytes - 100);
  row = with_id(Feature(bare), Feature(bare).id(), '"' + std::string(400, 'i') + '"');
  ASSERT_GT(row.size(), kMaxFeatureBytes);
  EXPECT_THAT(verdict(), HasSubstr("roads: 1 features"));
  row = with_id(Feature(bare), Feature(bare).id(), std::string(400, 'i'));
  EXPECT_THAT(verdict(), HasSubstr("is malformed"));
}

TEST_F(Forgery, ANoteMustHoldWhatItsLayerPromises) {
  using enum Layer::Kind;
  for (const auto& [kind, payload] : std::vector<std::pair<Layer::Kind, Bytes>>{
           {edits, "junk"},
           {edits, encode(Edit{.earlier = {{{}, "not a feature"}}})},
           {dependencies, encode(Query{.collection = 1, .filter = "lanes >"})},
           {lookups, encode(Query{.collection = 1})},
           {workspaces, encode(record)},
           {features, ""},
           {Layer::Kind{99}, ""}}) {
    note(kind, payload);
    EXPECT_THAT(verdict(), HasSubstr("part-0, page 1: a row of the backup is malformed"));
  }
  note(retries, "junk", kLiveMap, 0);
  EXPECT_THAT(verdict(), HasSubstr("is malformed"));
}

TEST_F(Forgery, AWorkspaceMustBePossible) {
  const WorkspaceRecord sound = record;
  record.hold_until = kForever;
  EXPECT_THAT(verdict(), HasSubstr("is malformed"));
  (record = sound).extent = {{5, 5, 1, 1}};
  EXPECT_THAT(verdict(), HasSubstr("is malformed"));
  (record = sound).about.base = kWritten;
  EXPECT_THAT(verdict(), HasSubstr("workspaces are not those that its index lists"));
}

TEST_F(Forgery, RowsMustBelongToWhatTheIndexLists) {
  layer = live_layer(2);
  EXPECT_THAT(verdict(), HasSubstr("collections are not those"));
  layer = image_layer(kSpace + 2, 1);
  EXPECT_THAT(verdict(), HasSubstr("workspaces are not those"));
}

TEST_F(Forgery, TheManifestMustBePossible) {
  const Manifest sound = manifest;
  manifest.collections.push_back({1, "same-number"});
  EXPECT_THAT(verdict(), HasSubstr("collection number 1 of the backup is malformed"));
  (manifest = sound).collections[0].description = Bytes("junk");
  EXPECT_THAT(verdict(), HasSubstr("collection number 1 of the backup is malformed"));
  (manifest = sound).accounts["root"] = {};
  EXPECT_THAT(verdict(), HasSubstr("an account"));
  (manifest = sound).pins.push_back({.at = kForever});
  EXPECT_THAT(verdict(), HasSubstr("a pin"));
}

TEST(OldBackup, IsRefusedWhileAWriteToADeletedCollectionMayBeRepeated) {
  Manifest manifest{.at = kTaken, .format = 2};
  EXPECT_TRUE(check_keys_can_be_honoured(manifest, 7h, kTaken + 1h));
  manifest.definitions.deleted = {{1, 1}};
  EXPECT_THAT(check_keys_can_be_honoured(manifest, 7h, kTaken + 1h).error().detail, HasSubstr("6 hours"));
  EXPECT_TRUE(check_keys_can_be_honoured(manifest, 7h, kTaken + 7h));
  manifest.format = kLineageFormat;
  EXPECT_TRUE(check_keys_can_be_honoured(manifest, 7h, kTaken + 1h));
}

}  // namespace
}  // namespace varde
