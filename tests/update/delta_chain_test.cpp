// Updates without a direct delta: chains through skipped versions, and rollbacks.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "update/commit/staging_removal.hpp"

namespace rankcast {
namespace {

/// The versions edit every piece, so any download without a delta is above this.
constexpr uint64_t kMaxDeltaDownloadBytes = 1'200'000;

constexpr std::string_view kSpoolPath = "/games/output.rankcast/spool";

/// The parameter selects a directory instead of a single file.
class DeltaChainTest : public TreeFixture, public testing::WithParamInterface<bool> {
 protected:
  /// Inserts and changes bytes throughout the data. A directory also gets a file, and loses an earlier one.
  Snapshot make_next_snapshot() {
    for (size_t offset = random.sample_below(20'000); offset < data.size(); offset += 20'000) {
      data[offset] ^= 1;
      if (random.sample_below(10) == 0) data.insert(offset, make_random_text(100, random()));
    }
    if (!GetParam()) return {{"", {EntryType::kFile, data}}};
    const std::string moved_path = fmt::format("moved-{}", snapshots.size());
    return make_directory_snapshot({{"data", {EntryType::kFile, data.substr(0, 2'500'000)}},
                                    {moved_path, {EntryType::kFile, data.substr(2'500'000)}}});
  }

  /// Each version is the base of the next.
  void publish_versions(size_t count, bool is_encrypted = false) {
    for (size_t index = 0; index < count; ++index) {
      snapshots.push_back(make_next_snapshot());
      const auto key = is_encrypted ? std::optional(make_key(versions.size())) : std::nullopt;
      versions.push_back(
          publish_tree(snapshots.back(), versions.empty() ? versions : std::vector{versions.back()}, key));
    }
  }

  uint64_t install_index(size_t index) { return expect_installation(versions[index], snapshots[index]); }

  /// Installs version 0, and preloads version 1, which adds 2 MB. Returns the downloaded bytes.
  uint64_t preload_embargoed_build() {
    publish_versions(1);
    install_index(0);
    data += make_random_text(2'000'000, 2);
    publish_versions(1, true);
    const uint64_t preloaded_bytes = preload_version(hide_key(versions[1])).value();
    EXPECT_GT(preloaded_bytes, 2'000'000);
    return preloaded_bytes;
  }

  /// Installs version 0, and kills the fetch of version 2 when it has spooled the 3 MB that version 1 adds.
  void interrupt_chain() {
    publish_versions(1);
    install_index(0);
    data += make_random_text(3'000'000, 2);
    publish_versions(2);
    ASSERT_FALSE(install_version(versions[2], [this] { return get_spool_size() > 3'000'000; }));
  }

  uint64_t get_spool_size() { return disk.get_status(kSpoolPath).value().value_or(FileStatus()).size_bytes; }

  [[nodiscard]] Snapshot make_fixed_snapshot() const {
    Snapshot snapshot = snapshots[1];
    snapshot.rbegin()->second.bytes.insert(2'000'000, "fix");
    return snapshot;
  }

  Random random{7};
  std::string data = make_random_text(4'000'000, 1);
  std::vector<Snapshot> snapshots;
  std::vector<Version> versions;
};

TEST_P(DeltaChainTest, SkippedVersionsCostTheirDeltasAndAreNotWritten) {
  publish_versions(4, true);
  install_index(0);
  disk.set_capacity(disk.get_used_bytes() + data.size() + 300'000);
  EXPECT_LT(install_index(3), kMaxDeltaDownloadBytes);
  EXPECT_FALSE(disk.get_status(fmt::format("{}.rankcast/preload", kOutputPath)).value());
}

TEST_P(DeltaChainTest, InterruptedChainResumesFromItsSpool) {
  interrupt_chain();
  EXPECT_LT(install_index(2), 2'500'000);
  EXPECT_FALSE(disk.get_status(kSpoolPath).value());
}

TEST_P(DeltaChainTest, DamagedSpoolIsDownloadedAgain) {
  interrupt_chain();
  ASSERT_TRUE(
      disk.open_file(kSpoolPath, OpenMode::kReadWrite).value()->write_at(1000, as_byte_span("damage")));
  EXPECT_LT(install_index(2), 3'000'000 + (2 * kMaxDeltaDownloadBytes));
}

TEST_P(DeltaChainTest, AnotherVersionAndDiscardRemoveTheSpool) {
  interrupt_chain();
  testbed::SimulatedFileSystem interrupted_disk;
  interrupted_disk.copy_from(disk);
  install_index(1);
  EXPECT_FALSE(disk.get_status(kSpoolPath).value());
  disk.copy_from(interrupted_disk);
  ASSERT_TRUE(remove_partial_fetch(disk, kOutputPath, 0));
  EXPECT_FALSE(disk.get_status(kSpoolPath).value());
}

TEST_P(DeltaChainTest, UnpublishedAncestorLeavesThePacks) {
  publish_versions(3);
  install_index(0);
  unpublish_version(versions[1]);
  EXPECT_GT(install_index(2), kMaxDeltaDownloadBytes);
}

TEST_P(DeltaChainTest, DamagedSourceIsReplacedFromThePacks) {
  publish_versions(3);
  install_index(0);
  Snapshot damaged = snapshots[0];
  damaged.rbegin()->second.bytes[1000] ^= 1;
  write_snapshot(disk, damaged);
  snapshots[2].insert(*damaged.rbegin());  // An obsolete file with other bytes can be the user's.
  install_index(2);
}

TEST_P(DeltaChainTest, RollbackCostsADeltaEvenAfterTheUnpublishOfTheInstalledVersion) {
  publish_versions(2, true);
  install_index(1);
  unpublish_version(versions[1]);
  EXPECT_LT(install_index(0), kMaxDeltaDownloadBytes);
}

TEST_P(DeltaChainTest, PreloadOfAChainLeavesNothingToDownload) {
  publish_versions(3, true);
  for (const Version& version : {hide_key(versions[2]), versions[2]}) {
    install_index(0);
    EXPECT_LT(preload_version(version).value(), kMaxDeltaDownloadBytes);
    EXPECT_EQ(read_snapshot(disk), snapshots[0]);
    EXPECT_EQ(install_index(2), 0);
    disk = {};
    write_snapshot(disk, {});
  }
}

TEST_P(DeltaChainTest, PreloadAvoidsAnUnpublishedAncestor) {
  publish_versions(3, true);
  install_index(0);
  unpublish_version(versions[1]);
  ASSERT_TRUE(preload_version(hide_key(versions[2])));
  EXPECT_EQ(install_index(2), 0);
}

TEST_P(DeltaChainTest, PreloadOfARollbackLeavesNothingToDownload) {
  publish_versions(2);
  install_index(1);
  EXPECT_LT(preload_version(versions[0]).value(), kMaxDeltaDownloadBytes);
  EXPECT_EQ(install_index(0), 0);
}

TEST_P(DeltaChainTest, FixedBuildWithUnchangedFilesReusesThePreloadOfItsWithdrawnBase) {
  preload_embargoed_build();
  Snapshot fixed_snapshot = snapshots[1];
  if (GetParam()) fixed_snapshot["added"] = {EntryType::kFile, "fix"};
  const Version fixed = publish_tree(fixed_snapshot, {versions[0], hide_key(versions[1])}, make_key(9));
  unpublish_version(versions[1]);
  EXPECT_LT(preload_version(hide_key(fixed)).value(), 2 * kGenerationBytes);
  EXPECT_EQ(expect_installation(fixed, fixed_snapshot), 0);
}

TEST_P(DeltaChainTest, FixedBuildWithAChangedFileReusesThePreloadOfItsReleasedAndWithdrawnBase) {
  preload_embargoed_build();
  const Snapshot fixed_snapshot = make_fixed_snapshot();
  const Version fixed = publish_tree(fixed_snapshot, {versions[0], versions[1]}, make_key(9));
  unpublish_version(versions[1]);
  EXPECT_LT(preload_version(hide_key(fixed)).value(), 2 * kGenerationBytes);
  EXPECT_EQ(expect_installation(fixed, fixed_snapshot), 0);
}

// One key encrypts all of the earlier preload, so its reuse would reveal the file that the fix replaces.
TEST_P(DeltaChainTest, FixedBuildWithAChangedFileReplacesThePreloadOfItsCancelledBase) {
  const uint64_t preloaded_bytes = preload_embargoed_build();
  const uint64_t used_bytes = disk.get_used_bytes();
  const Snapshot fixed_snapshot = make_fixed_snapshot();
  const Version fixed = publish_tree(fixed_snapshot, {versions[0], hide_key(versions[1])}, make_key(9));
  unpublish_version(versions[1]);
  EXPECT_LT(preload_version(hide_key(fixed)).value(),
            std::min<uint64_t>(preloaded_bytes + kGenerationBytes, 2'000'000 + (2 * kGenerationBytes)));
  EXPECT_LT(disk.get_used_bytes(), used_bytes + kGenerationBytes);
  EXPECT_EQ(read_snapshot(disk), snapshots[0]);
  EXPECT_EQ(expect_installation(fixed, fixed_snapshot), 0);
}

TEST_P(DeltaChainTest, FixedBuildWithAChangedFileHasASmallDeltaFromABaseThatIsReleasedAfterItsPublish) {
  preload_embargoed_build();
  const Snapshot fixed_snapshot = make_fixed_snapshot();
  const Version fixed = publish_tree(fixed_snapshot, {versions[0], hide_key(versions[1])}, make_key(9));
  EXPECT_EQ(install_index(1), 0);
  unpublish_version(versions[1]);
  EXPECT_LT(preload_version(hide_key(fixed)).value(), 2 * kGenerationBytes);
  EXPECT_EQ(expect_installation(fixed, fixed_snapshot), 0);
}

INSTANTIATE_TEST_SUITE_P(OutputKinds, DeltaChainTest, testing::Bool());

class DirectoryChainTest : public DeltaChainTest {};

TEST_P(DirectoryChainTest, CopiedInstallationFindsItsChain) {
  publish_versions(3);
  write_snapshot(disk, snapshots[0]);
  EXPECT_LT(install_version(versions[2]).value(), kMaxDeltaDownloadBytes);
  EXPECT_THAT(read_snapshot(disk), testing::IsSupersetOf(snapshots[2]));
}

TEST_P(DirectoryChainTest, SpoolYieldsItsSpaceToAnotherVersion) {
  interrupt_chain();
  disk.set_capacity(disk.get_used_bytes() - get_spool_size() + data.size() + 300'000);
  install_index(1);
}

INSTANTIATE_TEST_SUITE_P(OutputKinds, DirectoryChainTest, testing::Values(true));

}  // namespace
}  // namespace rankcast
