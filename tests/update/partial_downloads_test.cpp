// Resumes the download of a directory after the fetch of another product or version.
#include "tests/update/tree_fixture.hpp"
#include "update/commit/staging_removal.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kPartialArchiveBytes = 8'000'000;
constexpr uint64_t kPartialStagedBytes = 6'000'000;

class PartialDownloadsTest : public TreeFixture {
 protected:
  PartialDownloadsTest() {
    install_product("/game/stable", game);
    initial_used_bytes = disk.get_used_bytes();
  }

  Version publish_file(const std::string& path, const std::string& bytes) {
    return publish_tree(make_directory_snapshot({{path, {EntryType::kFile, bytes}}}));
  }

  uint64_t install_product(const std::string& channel, const Version& version) {
    channel_name = channel;
    const Result<uint64_t> fetched_bytes = install_version(version);
    EXPECT_TRUE(fetched_bytes) << fetched_bytes.error().message;
    return fetched_bytes.value_or(0);
  }

  void interrupt_download(const std::string& channel, const Version& version) {
    channel_name = channel;
    const uint64_t used_bytes = disk.get_used_bytes() + kPartialStagedBytes;
    ASSERT_FALSE(install_version(version, [&] { return disk.get_used_bytes() >= used_bytes; }));
  }

  void expect_no_staged_data() {
    EXPECT_EQ(
        disk.list_directory("/games/output.rankcast/staging").value_or(std::vector<std::string>()).size(), 0);
  }

  std::string archive = make_random_text(kPartialArchiveBytes, 1);
  Version game = publish_file("game.pak", "game");
  Version expansion = publish_file("moon.pak", archive);
  uint64_t initial_used_bytes = 0;
};

TEST_F(PartialDownloadsTest, NewExpansionResumesAfterAnUpdateOfItsGame) {
  interrupt_download("/moon/stable", expansion);
  install_product("/game/stable", game);
  install_product("/game/stable", publish_file("game.pak", "new game"));
  EXPECT_LT(install_product("/moon/stable", expansion), kPartialStagedBytes);
  EXPECT_EQ(read_snapshot(disk).at("moon.pak").bytes, archive);
  expect_no_staged_data();
}

TEST_F(PartialDownloadsTest, OwnProductErasesItsAbandonedDownload) {
  interrupt_download("/game/stable", publish_file("other.pak", archive));
  install_product("/game/stable", game);
  expect_no_staged_data();
}

TEST_F(PartialDownloadsTest, OtherVersionOfTheComponentErasesAnAbandonedDownload) {
  const auto publish_moon = [this](const std::string& bytes) {
    return publish_tree(make_directory_snapshot({{"moon.pak", {EntryType::kFile, bytes}}}), {}, {},
                        {"starfall", "moon"});
  };
  interrupt_download("", publish_moon(archive));
  install_product("", publish_moon("small"));
  expect_no_staged_data();
}

TEST_F(PartialDownloadsTest, DownloadOfAnotherProductYieldsItsSpace) {
  interrupt_download("/moon/stable", expansion);
  disk.set_capacity(initial_used_bytes + kPartialArchiveBytes + 300'000);
  install_product("/game/stable", publish_file("game.pak", make_random_text(kPartialArchiveBytes, 2)));
  expect_no_staged_data();
}

TEST_F(PartialDownloadsTest, DiscardErasesEveryDownload) {
  interrupt_download("/moon/stable", expansion);
  interrupt_download("/game/stable", publish_file("game.pak", archive));
  ASSERT_TRUE(remove_partial_fetch(disk, kOutputPath, 0));
  EXPECT_EQ(disk.get_used_bytes(), initial_used_bytes);
}

TEST_F(PartialDownloadsTest, ShorterFileKeepsItsStagedPieces) {
  interrupt_download("/moon/stable", expansion);
  archive.resize(4'500'000);
  EXPECT_LT(install_product("/moon/stable", publish_file("moon.pak", archive)), 3'500'000);
  EXPECT_EQ(read_snapshot(disk).at("moon.pak").bytes, archive);
}

}  // namespace
}  // namespace rankcast
