// Conflicts between components, outputs without records, and records of earlier releases.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "update/commit/uninstallation.hpp"

namespace rankcast {
namespace {

class ComponentCoexistenceTest : public TreeFixture {
 protected:
  ComponentCoexistenceTest() { channel_name.clear(); }

  static Snapshot make_text_files(const std::map<std::string, std::string>& texts) {
    Snapshot files;
    for (const auto& [path, text] : texts) files[path] = {EntryType::kFile, text};
    return make_directory_snapshot(files);
  }

  Version publish_component(const std::string& label, const Snapshot& files,
                            const std::vector<Version>& bases = {}) {
    return publish_tree(files, bases, {}, {"starfall", label});
  }

  void replace_output(const Snapshot& files) {
    disk = {};
    write_snapshot(disk, files);
  }
};

TEST_F(ComponentCoexistenceTest, FileDisplacesOnlyTheDirectoryThatHasReplacedIt) {
  const Snapshot game = make_text_files({{"config", "a"}, {"world.pak", "b"}});
  const Version game_version = publish_component("game", game);
  const Version expansion = publish_component("moon", make_text_files({{"config/moon/main", "c"}}));
  ASSERT_TRUE(install_version(game_version) && install_version(expansion));
  expect_installation(game_version, game);
  EXPECT_TRUE(disk.get_status("/games/output.rankcast/displaced/config/moon/main.1").value());

  replace_output({});
  ASSERT_TRUE(install_version(expansion));
  const Result<uint64_t> result = install_version(game_version);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("another component"));
}

TEST_F(ComponentCoexistenceTest, FileAndDirectoryThatDifferInCaseDoNotConflict) {
  const Version game = publish_component("game", make_text_files({{"LICENSE", "a"}}));
  const Version expansion = publish_component("moon", make_text_files({{"license/moon", "b"}}));
  ASSERT_TRUE(install_version(game));
  for (const Version& version : {expansion, game})
    expect_installation(version, make_text_files({{"LICENSE", "a"}, {"license/moon", "b"}}));
}

TEST_F(ComponentCoexistenceTest, OutputWithoutRecordsLosesOnlyFilesOfABaseOfTheSameComponent) {
  const Snapshot game = make_text_files({{"game", "1"}, {"world.pak", "a"}});
  const Snapshot first = make_text_files({{"game", "2"}, {"old.pak", "b"}});
  const Snapshot second = make_text_files({{"game", "3"}, {"new.pak", "c"}});
  const Version base = publish_component("moon", first, {publish_component("game", game)});
  const Version version = publish_component("moon", second, {base});
  replace_output(first);
  expect_installation(version, second);

  for (auto [expansion, expected] : {std::pair(base, first), std::pair(version, second)}) {
    replace_output(game);
    expected.insert(game.begin(), game.end());
    expect_installation(expansion, expected);
  }
}

TEST_F(ComponentCoexistenceTest, UninstallOfAMergedRecordOfAnEarlierReleaseKeepsTheOtherComponent) {
  const Version game = publish_component("game", make_text_files({{"game", "1"}}));
  const Version expansion = publish_component("moon", make_text_files({{"moon", "1"}}));
  ASSERT_TRUE(install_version(expansion));
  {
    const TreeIndex index = fetch_base(expansion).index;
    const Provenance merged{.names = {game->name, expansion->name}, .is_from_earlier_release = true};
    ASSERT_TRUE(write_version_record(StateDirectory::open(disk, kOutputPath).value(), merged, &index));
  }
  const Snapshot both = make_text_files({{"game", "1"}, {"moon", "1"}});
  // The fetch of the game cannot identify the record.
  auto expansion_record = contents.records.extract(expansion->name);
  expect_installation(game, both);
  contents.records.insert(std::move(expansion_record));
  const std::string name =
      get_installed_name(read_version_records(disk, kOutputPath).value().back().provenance);
  EXPECT_EQ(name, fmt::format("{} or {}", game->name, expansion->name));
  const auto result = uninstall_version(disk, kOutputPath, name);
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kConflict);
  EXPECT_EQ(read_snapshot(disk), both);

  expect_installation(expansion, both);
  ASSERT_TRUE(uninstall_version(disk, kOutputPath, "starfall/moon"));
  EXPECT_EQ(read_snapshot(disk), make_text_files({{"game", "1"}}));
}

TEST_F(ComponentCoexistenceTest, RecordOfAnEarlierReleaseGetsThePriorityOfItsVersion) {
  const Snapshot game = make_text_files({{"game", "1"}, {"textures", "low"}});
  const Version pack =
      publish_tree(make_text_files({{"textures", "high"}}), {}, {}, {"starfall", "hd", {}, 1});
  ASSERT_TRUE(install_version(pack));
  {
    const TreeIndex index = fetch_base(pack).index;
    const Provenance earlier{.names = {pack->name}, .is_from_earlier_release = true};
    ASSERT_TRUE(write_version_record(StateDirectory::open(disk, kOutputPath).value(), earlier, &index));
  }
  ASSERT_TRUE(install_version(publish_component("game", game)));
  EXPECT_EQ(read_snapshot(disk).at("textures").bytes, "high");
  ASSERT_TRUE(uninstall_version(disk, kOutputPath, "starfall/hd"));
  EXPECT_EQ(read_snapshot(disk), game);
}

TEST_F(ComponentCoexistenceTest, AdoptionContinuesPastAVersionThatOnlyDropsAFile) {
  const Snapshot first = make_text_files({{"game", "1"}, {"plugin", "1"}});
  const Snapshot last = make_text_files({{"game", "3"}});
  const Version subset =
      publish_component("game", make_text_files({{"game", "1"}}), {publish_component("game", first)});
  const Version version = publish_component("game", last, {subset});
  replace_output(first);
  expect_installation(version, last);
  EXPECT_FALSE(disk.get_status("/games/output.rankcast/displaced").value());

  // A component without a record can list the dropped file too.
  replace_output(make_text_files({{"game", "1"}, {"plugin", "1"}, {"moon", "1"}}));
  expect_installation(version, make_text_files({{"game", "3"}, {"moon", "1"}}));
  EXPECT_TRUE(disk.get_status("/games/output.rankcast/displaced/plugin.1").value());
}

TEST_F(ComponentCoexistenceTest, AdoptionReadsThePathsThatTheIndexHasForgotten) {
  const auto make_files = [](int number) {
    return make_text_files({{"game", "1"}, {fmt::format("bundle-{}", number), "b"}});
  };
  Version version = publish_component("game", make_files(0));
  for (int number = 1; number <= 12; ++number)
    version = publish_component("game", make_files(number), {version});
  replace_output(make_files(0));
  expect_installation(version, make_files(12));
}

TEST_F(ComponentCoexistenceTest, CopyOfTheRecordsThatCannotChangeFailsOnlyAnUpdateOfTheFiles) {
  const Version first = publish_component("game", make_text_files({{"game", "1"}}));
  const Version second = publish_component("game", make_text_files({{"game", "2"}}));
  ASSERT_TRUE(install_version(first));
  disk.set_fault_injector([](testbed::DiskOperation operation, const std::filesystem::path& path) {
    return operation != testbed::DiskOperation::kRead && path.filename() == kPortableRecordsName
               ? testbed::DiskFault::kIoError
               : testbed::DiskFault::kNone;
  });
  channel_name = "/game/stable";
  EXPECT_TRUE(install_version(first) && install_version(first));
  EXPECT_FALSE(install_version(second));
  disk.set_fault_injector({});
  ASSERT_TRUE(install_version(second));
  EXPECT_EQ(read_version_records(disk, kOutputPath).value().at(0).provenance.version_name, second->name);
}

// Release 0.3.0 keeps the fields of a provenance when it installs other files.
TEST_F(ComponentCoexistenceTest, StatementOfARecordHoldsOnlyForItsFiles) {
  ASSERT_TRUE(install_version(publish_component("game", make_text_files({{"game", "1"}}))));
  const Snapshot other = make_text_files({{"moon", "1"}});
  const TreeIndex index = fetch_base(publish_component("moon", other)).index;
  const Provenance provenance = read_version_records(disk, kOutputPath).value().at(0).provenance;
  replace_output(other);
  ASSERT_TRUE(write_version_record(StateDirectory::open(disk, kOutputPath).value(), provenance, &index));
  expect_installation(publish_component("game", make_text_files({{"game", "2"}})),
                      make_text_files({{"game", "2"}, {"moon", "1"}}));
}

}  // namespace
}  // namespace rankcast
