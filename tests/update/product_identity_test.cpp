#include "update/product_identity.hpp"

#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "tree/waypoint.hpp"
#include "update/product_records.hpp"
#include "update/version_names.hpp"

namespace rankcast {
namespace {

class ProductIdentityTest : public TreeFixture {
 protected:
  static EntryData make_pak(uint64_t seed) { return {EntryType::kFile, make_random_text(20'000, seed)}; }
  static EntryData make_text(std::string text) { return {EntryType::kFile, std::move(text)}; }
  static EntryData make_program(std::string text) { return {EntryType::kExecutable, std::move(text)}; }

  Version publish_product(std::string name, const Snapshot& files, const std::vector<Version>& bases = {}) {
    const auto manifest = std::make_shared<Manifest>(*publish_tree(make_directory_snapshot(files), bases));
    manifest->name = std::move(name);
    std::vector<Waypoint> waypoints;
    for (const Version& base : bases) {
      const BaseVersion fetched = fetch_base(base);
      waypoints.push_back({fetched.get_pack(), fetched.footer.index_frame, identify_version(fetched.index)});
    }
    contents.records[manifest->name] = std::make_shared<NameRecord>(NameRecord{.change = *manifest});
    if (bases.empty() || !publishes_bases_record) return manifest;
    const Version record =
        publish_content(encode_frame(encode_waypoints(waypoints), 1, {}), ContentFormat::kFile);
    contents.records[locate_bases_record({manifest}).name] = contents.records.at(record->name);
    return manifest;
  }

  void remove_output() {
    disk = {};
    write_snapshot(disk, {});
  }

  /// Fetches the products in both orders, and then the first one again. No fetch may remove a path.
  void expect_separate_products(const std::string& left_name, const Snapshot& left,
                                const std::string& right_name, const Snapshot& right) {
    SCOPED_TRACE(fmt::format("{} and {}", left_name, right_name));
    const std::array products{std::pair(publish_product(left_name, left), left),
                              std::pair(publish_product(right_name, right), right)};
    for (size_t first_index = 0; first_index < 2; ++first_index) {
      remove_output();
      Snapshot expected;
      for (const size_t index : {first_index, 1 - first_index, first_index}) {
        for (const auto& [path, entry] : products.at(index).second) expected[path] = entry;
        expect_installation(products.at(index).first, make_directory_snapshot(expected));
      }
    }
  }

  /// Each version replaces the other one in a new output.
  void expect_same_product(const Version& first, const Snapshot& first_files, const Version& second,
                           const Snapshot& second_files) {
    SCOPED_TRACE(fmt::format("{} and {}", first->name, second->name));
    const std::array versions{std::pair(first, first_files), std::pair(second, second_files)};
    for (size_t first_index = 0; first_index < 2; ++first_index) {
      remove_output();
      for (const size_t index : {first_index, 1 - first_index})
        expect_installation(versions.at(index).first, make_directory_snapshot(versions.at(index).second));
      EXPECT_FALSE(disk.get_status("/games/output.rankcast/displaced").value());
    }
  }

  bool publishes_bases_record = true;  ///< Release 3e2d03f has published none.
};

TEST_F(ProductIdentityTest, NumberedExpansionsKeepTheirFiles) {
  const std::vector<std::pair<Snapshot, Snapshot>> shared_files{
      {{}, {}},
      {{{"license", make_text("a")}, {"readme", make_text("b")}},
       {{"license", make_text("a")}, {"readme", make_text("b")}}},
      {{{"dlc.json", make_text("1001")}}, {{"dlc.json", make_text("1002")}}},
      {{{"uninstall", make_program("a")}}, {{"uninstall", make_program("a")}}},
      {{{"install", make_program("1001")}}, {{"install", make_program("1002")}}},
      {{{"common.pak", make_pak(3)}}, {{"common.pak", make_pak(3)}}},
      {{{"common.pak", make_pak(3)}}, {{"common.pak", make_pak(4)}}},
      {{{"a.pak", make_pak(3)}, {"b.pak", make_pak(4)}}, {{"a.pak", make_pak(5)}, {"b.pak", make_pak(6)}}},
      {{{"game", make_program(std::string(500, '1'))}}, {{"game", make_program(std::string(500, '2'))}}},
      {{{"install", make_program(std::string(500, '1'))}, {"license", make_text("a")}},
       {{"install", make_program(std::string(500, '2'))}, {"license", make_text("a")}}},
      {{{"runtime", make_program(std::string(50'000, '1'))}, {"dlc.json", make_text("1001")}},
       {{"runtime", make_program(std::string(50'000, '1'))}, {"dlc.json", make_text("1002")}}},
      {{{"tool", make_program(std::string(500, '1'))}, {"LICENSE", make_text("a")}},
       {{"tool", make_program(std::string(500, '1'))}, {"license/moon", make_text("a")}}}};
  for (const std::string prefix : {"/game/dlc/", "/game/dlc-", "/game/dlc/v"}) {
    for (auto [left, right] : shared_files) {
      left["dlc/1001.pak"] = make_pak(1);
      right["dlc/1002.pak"] = make_pak(2);
      expect_separate_products(prefix + "1001", left, prefix + "1002", right);
    }
  }
}

TEST_F(ProductIdentityTest, ExpansionWithoutDataKeepsAnotherOne) {
  const Snapshot expansion{{"license", make_text("a")}, {"1001.pak", make_pak(1)}};
  expect_separate_products("/dlc/1001", expansion, "/dlc/1002", {});
  expect_separate_products("/dlc/1001", expansion, "/dlc/1002", {{"license", make_text("a")}});
}

TEST_F(ProductIdentityTest, ExpansionThatOverridesMostFilesKeepsTheGame) {
  expect_separate_products(
      "/game/1", {{"game", make_program("1")}, {"a.pak", make_pak(1)}, {"b.pak", make_pak(2)}},
      "/game/textures", {{"a.pak", make_pak(3)}, {"b.pak", make_pak(4)}, {"c.pak", make_pak(5)}});
}

TEST_F(ProductIdentityTest, CommonProgramsAndSmallFilesDoNotMakeOneProduct) {
  const Snapshot common{{"engine", make_program("e")}, {"license", make_text("l")}};
  Snapshot game{{"game", make_program("1")}, {"world.pak", make_pak(1)}, {"music.pak", make_pak(2)}};
  Snapshot expansion{{"game", make_program("2")}, {"moon.pak", make_pak(3)}};
  game.merge(Snapshot(common));
  expansion.merge(Snapshot(common));
  expect_separate_products("/game/1", game, "/expansion/1", expansion);
}

// The names "alpha" and "beta" would make these two one product.
TEST_F(ProductIdentityTest, NumberedNamesSeparateProductsThatOverwriteHalfOfEachOther) {
  const Snapshot game{{"game", make_program("1")}, {"a.pak", make_pak(1)}, {"world.pak", make_pak(2)}};
  const Snapshot expansion{{"game", make_program("2")}, {"a.pak", make_pak(1)}, {"moon.pak", make_pak(3)}};
  for (const char* name : {"/moon/1", "/game/moon"})
    expect_separate_products("/game/1", game, name, expansion);
}

TEST_F(ProductIdentityTest, VersionWithABaseAndTheProgramCanHaveAnyNumber) {
  const Snapshot first{{"game", make_program("1")}, {"old.pak", make_pak(1)}};
  const Snapshot second{{"game", make_program("2")}, {"new.pak", make_pak(2)}};
  for (const auto& [first_name, second_name] :
       {std::pair("/game/build-7", "/game/build-8"), std::pair("/game/2.0", "/game/2.0-hotfix")}) {
    const Version base = publish_product(first_name, first);
    expect_same_product(base, first, publish_product(second_name, second, {base}), second);
  }
}

TEST_F(ProductIdentityTest, ExpansionWithItsGameAsTheBaseKeepsTheGame) {
  const Snapshot game{{"game", make_program("1")}, {"world.pak", make_pak(1)}};
  Snapshot expansion{{"game", make_program("2")}, {"moon.pak", make_pak(2)}};
  const Version base = publish_product("/game/1", game);
  Snapshot both = expansion;
  both.merge(Snapshot(game));
  for (const char* name : {"/expansion/1", "/game/moon", "/game/4k-textures"}) {
    remove_output();
    ASSERT_TRUE(install_version(base));
    expect_installation(publish_product(name, expansion, {base}), make_directory_snapshot(both));
  }
}

TEST_F(ProductIdentityTest, ChannelsThatDifferInANumberAreSeparateProducts) {
  const Snapshot game{{"game", make_program("1")}, {"world.pak", make_pak(1)}};
  Snapshot both = game;
  both["readme"] = make_text("a");
  channel_name = "/apps/440/stable";
  ASSERT_TRUE(
      install_version(publish_product("/apps/440/1.0", game, {publish_product("/apps/440/0.9", both)})));
  channel_name = "/apps/441/stable";
  expect_installation(publish_product("/apps/441/1.0", {{"readme", make_text("a")}}),
                      make_directory_snapshot(both));
}

TEST_F(ProductIdentityTest, FileThatMovesToAnExpansionKeepsTheGame) {
  const Snapshot game{{"game", make_program("2")}};
  const Snapshot expansion{{"moon.pak", make_pak(1)}};
  Snapshot both = game;
  both.merge(Snapshot(expansion));
  const std::array versions{publish_product("/game/2", game, {publish_product("/game/1", both)}),
                            publish_product("/moon/1", expansion)};
  for (size_t first_index = 0; first_index < 2; ++first_index) {
    remove_output();
    ASSERT_TRUE(install_version(versions.at(first_index)));
    expect_installation(versions.at(1 - first_index), make_directory_snapshot(both));
  }
}

TEST_F(ProductIdentityTest, NumberedVersionsWithoutABaseReplaceEachOther) {
  const std::vector<std::pair<Snapshot, Snapshot>> versions{
      {{{"game", make_program("1")}, {"a.pak", make_pak(3)}, {"old.pak", make_pak(1)}},
       {{"game", make_program("2")}, {"a.pak", make_pak(3)}, {"new.pak", make_pak(2)}}},
      {{{"a.pak", make_pak(1)},
        {"b", make_text("b")},
        {"c", make_text("c")},
        {"d", make_text("d")},
        {"old.pak", make_pak(2)}},
       {{"a.pak", make_pak(3)},
        {"b", make_text("b")},
        {"c", make_text("c")},
        {"d", make_text("d")},
        {"new.pak", make_pak(4)}}},
      {{{"a.pak", make_pak(1)}}, {{"a.pak", make_pak(1)}, {"new.pak", make_pak(2)}}}};
  for (const std::string prefix : {"/game/", "/game/patch-1."}) {
    for (const auto& [first, second] : versions)
      expect_same_product(publish_product(prefix + "1", first), first, publish_product(prefix + "2", second),
                          second);
  }
}

// Fetched by name and without a base, these have the shape of numbered expansions.
TEST_F(ProductIdentityTest, ChannelOrBaseIdentifiesVersionsWithFewCommonPaths) {
  const std::vector<std::pair<EntryData, EntryData>> common_files{
      {make_program(std::string(500, '1')), make_program(std::string(500, '2'))}, {make_pak(3), make_pak(4)}};
  for (const auto& [old_file, new_file] : common_files) {
    const Snapshot first{{"common", old_file}, {"old.pak", make_pak(1)}};
    const Snapshot second{{"common", new_file}, {"new.pak", make_pak(2)}};
    channel_name.clear();
    for (const std::string prefix : {"/game/", "/game/patch-1."}) {
      const Version base = publish_product(prefix + "1", first);
      expect_same_product(base, first, publish_product(prefix + "2", second, {base}), second);
    }
    channel_name = "/game/1/linux";
    for (const auto& [first_name, second_name] :
         {std::pair("/game/alpha", "/game/beta"), std::pair("/game/14/linux", "/game/15/linux"),
          std::pair("/builds/440/1.0", "/archive/441/1.0")})
      expect_same_product(publish_product(first_name, first), first, publish_product(second_name, second),
                          second);
  }
}

TEST_F(ProductIdentityTest, BranchesOfOneBaseReplaceEachOtherUnlikeItsExpansions) {
  const auto make_tree = [](char label, size_t program_bytes) {
    return Snapshot{{"game", make_program(std::string(program_bytes, label))},
                    {fmt::format("{}.pak", label), make_pak(label)}};
  };
  const Version base = publish_product("/game/1", make_tree('a', 50'000));
  const Snapshot left = make_tree('b', 50'000);
  const Snapshot right = make_tree('c', 50'000);
  expect_same_product(publish_product("/game/2", left, {base}), left,
                      publish_product("/game/3", right, {base}), right);

  remove_output();
  ASSERT_TRUE(install_version(publish_product("/dlc/1001", make_tree('b', 20'000), {base})));
  Snapshot both = make_tree('c', 20'000);
  const Version expansion = publish_product("/dlc/1002", both, {base});
  both.merge(make_tree('b', 20'000));
  expect_installation(expansion, make_directory_snapshot(both));
}

// The files are the same in both cases, so only the name of the common base can decide.
TEST_F(ProductIdentityTest, NameOfTheCommonBaseSeparatesBranchesFromExpansions) {
  const auto make_tree = [](char label) {
    return Snapshot{{"engine.exe", make_pak(1)},
                    {"common.pak", make_pak(2)},
                    {fmt::format("{}.pak", label), make_pak(label)}};
  };
  const Version base = publish_product("/game/1", make_tree('a'));
  const Version branch = publish_product("/game/3", make_tree('c'), {base});
  expect_same_product(publish_product("/game/2", make_tree('b'), {base}), make_tree('b'),
                      publish_product("/game/4", make_tree('d'), {branch}), make_tree('d'));

  remove_output();
  ASSERT_TRUE(install_version(publish_product("/dlc/2", make_tree('b'), {base})));
  Snapshot both = make_tree('b');
  both.merge(make_tree('c'));
  expect_installation(publish_product("/dlc/3", make_tree('c'), {base}), make_directory_snapshot(both));
}

TEST_F(ProductIdentityTest, NumberedExpansionsOfOneTemplateKeepTheirFiles) {
  const Version base = publish_product("/dlc/0", {{"soon.txt", make_text("a")}});
  Snapshot both;
  for (const int number : {1, 2}) {
    const Snapshot files{{"setup.exe", make_text(std::to_string(number))},
                         {fmt::format("{}.pak", number), make_pak(number)}};
    for (const auto& [path, entry] : files) both[path] = entry;
    expect_installation(publish_product(fmt::format("/dlc/{}", number), files, {base}),
                        make_directory_snapshot(both));
  }
}

// An index lists the dropped paths of 8 versions, and a plan the bases of 17.
TEST_F(ProductIdentityTest, DistantBaseIsTheSameProduct) {
  const auto make_tree = [](int number) {
    return Snapshot{{fmt::format("{}.pak", number), make_pak(number)}};
  };
  const Version first = publish_product("/game/0", make_tree(0));
  Version last = first;
  for (int number = 1; number <= 12; ++number)
    last = publish_product(fmt::format("/game/{}", number), make_tree(number), {last});
  expect_same_product(first, make_tree(0), last, make_tree(12));
}

TEST_F(ProductIdentityTest, LaterVersionOfAnExpansionKeepsTheGameInAnOutputWithoutRecords) {
  const Snapshot game{{"game", make_program("1")}, {"world.pak", make_pak(1)}};
  const Snapshot first{{"game", make_program("2")}, {"old.pak", make_pak(2)}};
  Snapshot second{{"game", make_program("3")}, {"new.pak", make_pak(3)}};
  const Version base = publish_product("/moon/1", first, {publish_product("/game/1", game)});
  const Version version = publish_product("/moon/2", second, {base});
  write_snapshot(disk, make_directory_snapshot(first));
  expect_installation(version, make_directory_snapshot(second));

  remove_output();
  write_snapshot(disk, make_directory_snapshot(game));
  second.merge(Snapshot(game));
  expect_installation(version, make_directory_snapshot(second));
}

TEST_F(ProductIdentityTest, PrecedingNamesReplaceAMissingBasesRecord) {
  publishes_bases_record = false;
  const auto make_tree = [](int number) {
    return Snapshot{{"game", make_program(std::to_string(number))},
                    {fmt::format("{}.pak", number), make_pak(number)}};
  };
  const Version game = publish_product("/game/build-1", make_tree(1));
  const Version update = publish_product("/game/build-3", make_tree(3),
                                         {publish_product("/game/build-2", make_tree(2), {game})});
  write_snapshot(disk, make_directory_snapshot(make_tree(1)));
  expect_installation(update, make_directory_snapshot(make_tree(3)));

  const Version expansion = publish_product("/moon/1", make_tree(4), {game});
  for (const auto& [version, number] :
       {std::pair(expansion, 4), std::pair(publish_product("/moon/2", make_tree(5), {expansion}), 5)}) {
    remove_output();
    write_snapshot(disk, make_directory_snapshot(make_tree(1)));
    Snapshot both = make_tree(number);
    both.merge(make_tree(1));
    expect_installation(version, make_directory_snapshot(both));
  }
}

TEST_F(ProductIdentityTest, AdditionalBaseOfAGameDoesNotConnectItsExpansions) {
  const auto make_game = [](const char* path, uint64_t seed) {
    return Snapshot{{"game", make_program(std::to_string(seed))}, {path, make_pak(seed)}};
  };
  const Snapshot moon{{"moon.pak", make_pak(2)}};
  const Snapshot mars{{"mars.pak", make_pak(3)}};
  const Snapshot both{*moon.begin(), *mars.begin()};
  const Version game = publish_product("/game/1", make_game("world.pak", 1));
  const Version first = publish_product("/dlc/1", moon, {game});
  for (const std::vector<Version>& bases : {std::vector{game, first}, std::vector{first, game}}) {
    const Version second =
        publish_product("/dlc/2", mars, {publish_product("/game/2", make_game("preview.pak", 2), bases)});
    for (const auto& [installed, requested] : {std::pair(first, second), std::pair(second, first)}) {
      remove_output();
      ASSERT_TRUE(install_version(installed));
      expect_installation(requested, make_directory_snapshot(both));
    }
  }
}

TEST_F(ProductIdentityTest, AdditionalBaseConnectsTheBranchesOfOneProduct) {
  const auto make_tree = [](int number) {
    return Snapshot{{fmt::format("{}.pak", number), make_pak(number)}};
  };
  const Version root = publish_product("/game/1", make_tree(1));
  const Version hotfix = publish_product("/game/2", make_tree(2), {root});
  const Version merged =
      publish_product("/game/4", make_tree(3), {publish_product("/game/3", make_tree(3), {root}), hotfix});
  expect_same_product(hotfix, make_tree(2), publish_product("/game/5", make_tree(5), {merged}), make_tree(5));
}

TEST_F(ProductIdentityTest, PacksWithOnceEqualPathsSeparateInEitherOrder) {
  const auto make_pack = [](std::string_view prefix, uint64_t seed) {
    Snapshot files{{"uninstall.exe", make_text("a")}};
    for (uint64_t index = 0; index < 4; ++index)
      files[fmt::format("{}{}.pak", prefix, index)] = make_pak(10 * seed + index);
    return files;
  };
  const Version english = publish_product("/en/1", make_pack("voice", 1));
  const Version german = publish_product("/de/1", make_pack("voice", 2), {english});
  const std::array first_versions{english, german};
  const std::array second_versions{publish_product("/en/2", make_pack("en", 3), {english}),
                                   publish_product("/de/2", make_pack("de", 4), {german})};
  const auto install_by_channel = [&](const Version& version) {
    channel_name = fmt::format("{}/stable", get_parent_path(version->name));
    return install_version(version);
  };
  Snapshot both = make_pack("en", 3);
  both.merge(make_pack("de", 4));
  for (const auto& [first_index, second_index] :
       {std::pair(0, 0), std::pair(0, 1), std::pair(1, 0), std::pair(1, 1)}) {
    remove_output();
    for (const Version& version : {first_versions.at(first_index), first_versions.at(1 - first_index),
                                   second_versions.at(second_index), second_versions.at(1 - second_index)})
      ASSERT_TRUE(install_by_channel(version));
    expect_installation(second_versions.at(1 - second_index), make_directory_snapshot(both));
  }
}

TEST_F(ProductIdentityTest, PromotedBetaKeepsBothChannelsOfADataProduct) {
  std::vector<Version> bases;
  for (int number = 0; number < 4; ++number) {
    Snapshot files;
    for (int index = 0; index < 4; ++index)
      files[fmt::format("{}-{}.pak", std::max(number, 1), index)] = make_pak(10 * number + index);
    const std::string directory = number % 2 == 0 ? "/live" : "/test";
    channel_name = directory + "/latest";
    bases = {publish_product(fmt::format("{}/1.{}", directory, number), files, bases)};
    expect_installation(bases.front(), make_directory_snapshot(files));
  }
}

TEST_F(ProductIdentityTest, ExpansionThatAddsNoPathKeepsTheGame) {
  Snapshot textures;
  for (uint64_t index = 0; index < 4; ++index) textures[fmt::format("{}.dds", index)] = make_pak(index);
  Snapshot game = textures;
  game["game"] = make_program(std::string(5000, '1'));
  for (const char* name : {"/apps/441", "/apps/440-hd", "/textures/1"}) {
    expect_separate_products("/apps/440", game, name, textures);
    expect_separate_products("/apps/440", game, name, {{"game", make_program(std::string(5000, '2'))}});
  }
  remove_output();
  ASSERT_TRUE(install_version(publish_product("/apps/440", game)));
  game["0.dds"] = make_pak(9);
  expect_installation(publish_product("/apps/100", {{"0.dds", make_pak(9)}}), make_directory_snapshot(game));
}

TEST_F(ProductIdentityTest, ExpansionKeepsItsBaseInAnOutputWithoutRecords) {
  const Snapshot game{{"game", make_program("1")}, {"license", make_text("a")}, {"world.pak", make_pak(1)}};
  const Snapshot expansion{{"license", make_text("a")}, {"moon.pak", make_pak(2)}};
  Snapshot both = game;
  both.insert(expansion.begin(), expansion.end());
  write_snapshot(disk, make_directory_snapshot(game));
  expect_installation(publish_product("/moon/1", expansion, {publish_product("/game/1", game)}),
                      make_directory_snapshot(both));
}

TEST_F(ProductIdentityTest, ProductDisplacesTheDirectoryThatHasReplacedItsFile) {
  const Snapshot game{{"config", make_text("a")}, {"world.pak", make_pak(1)}};
  const Version game_version = publish_product("/game/1", game);
  const Version expansion = publish_product("/moon/1", {{"config/moon/main", make_text("b")}});
  ASSERT_TRUE(install_version(game_version) && install_version(expansion));
  expect_installation(game_version, make_directory_snapshot(game));
  EXPECT_TRUE(disk.get_status("/games/output.rankcast/displaced/config/moon/main.1").value());

  remove_output();
  ASSERT_TRUE(install_version(expansion));
  EXPECT_THAT(install_version(game_version).error().message, testing::HasSubstr("another product"));
}

/// The records that release 968c958 has written have no confirmations.
class UnconfirmedRecordTest : public testing::Test {
 protected:
  UnconfirmedRecordTest() {
    installed.files.add_entry({"old.pak", EntryType::kFile, 0, 1});
    version.files.add_entry({"new.pak", EntryType::kFile, 0, 2});
  }

  bool is_replaced(const ProductKeys& keys, const ProductRequest& request) {
    const ProductRecord record = make_product_record(keys, installed);
    return find_replaced_product({&record, 1}, request, version).has_value();
  }

  TreeIndex installed;
  TreeIndex version;
};

TEST_F(UnconfirmedRecordTest, ChannelReplacesOneProduct) {
  EXPECT_TRUE(is_replaced({"/g/stable", "/g/beta", "/g/1.0", "/g/1.1"}, {"/g/1.2", "/g/stable"}));
  EXPECT_TRUE(is_replaced({"/g/stable/win", "/g/a3f9/win", "/g/b71c/win"}, {"/g/c0de/win", "/g/stable/win"}));
  EXPECT_TRUE(is_replaced({"/g/1/linux", "/g/14/linux", "/g/15/linux"}, {"/g/16/linux", "/g/1/linux"}));
  EXPECT_TRUE(is_replaced({"/440/stable", "/440/beta", "/440/1.0"}, {"/440/1.1", "/440/stable"}));
  EXPECT_TRUE(is_replaced({"/channels/440", "/builds/440/1.0"}, {"/builds/440/1.1", "/channels/440"}));
}

TEST_F(UnconfirmedRecordTest, MergedProductsAreNotReplaced) {
  for (const bool has_base : {false, true}) {
    if (has_base) version.retired_files.add_entry({"old.pak", EntryType::kFile, 1, 1});
    const ProductKeys keys{"/channels/440", "/channels/441", "/builds/440/1.0", "/builds/441/1.0"};
    for (const char* name : {"/builds/441/1.0", "/builds/441/1.1"}) {
      EXPECT_FALSE(is_replaced(keys, {name, name}));
      EXPECT_FALSE(is_replaced(keys, {name, "/channels/441"}));
    }
    EXPECT_FALSE(is_replaced({"/game/1", "/moon/1"}, {"/moon/2", "/moon/2"}));
    EXPECT_FALSE(is_replaced({"/game/1", "/moon"}, {"/moon", "/moon"}));
    EXPECT_FALSE(is_replaced({"/game/stable", "/game/a3f9", "/moon/stable", "/moon/b71c"},
                             {"/moon/b71c", "/moon/stable"}));
    EXPECT_EQ(is_replaced({"/dlc/1001", "/dlc/1002"}, {"/dlc/1002", "/dlc/1002"}), has_base);
  }
}

TEST_F(UnconfirmedRecordTest, ConfirmationHoldsOnlyForItsFiles) {
  const auto is_confirmed_for = [&](const FileTable& files) {
    return is_replaced({"/game/1", "/moon/1", make_confirmation_key("/moon/1", files)},
                       {"/moon/1", "/moon/1"});
  };
  EXPECT_TRUE(is_confirmed_for(installed.files));
  EXPECT_FALSE(is_confirmed_for(version.files));
}

TEST_F(ProductIdentityTest, VersionWithABaseCanRenameEveryFile) {
  const Snapshot first{{"old.pak", make_pak(1)}};
  const Snapshot second{{"new.pak", make_pak(2)}};
  const Version base = publish_product("/game/1", first);
  expect_same_product(base, first, publish_product("/game/2", second, {base}), second);
}

TEST_F(ProductIdentityTest, VersionsWithUnrelatedNamesShareTheProgramAndMostPaths) {
  const Snapshot first{{"game", make_program("1")}, {"a.pak", make_pak(1)}, {"old.pak", make_pak(2)}};
  const Snapshot second{{"game", make_program("2")}, {"a.pak", make_pak(1)}, {"new.pak", make_pak(3)}};
  expect_same_product(publish_product("/game/alpha", first), first, publish_product("/game/beta", second),
                      second);
}

TEST(ProductKeyTest, AncestryHoldsOnlyForItsFiles) {
  TreeIndex index;
  const Ancestry ancestry{{1}, {{2}, {3}}, {{3}}, true};
  ProductRecord record = make_product_record({"/game/1", make_ancestry_key(ancestry, index.files)}, index);
  EXPECT_EQ(format_ancestry(find_ancestry(record).value_or(Ancestry())), format_ancestry(ancestry));
  record.files.add_entry({"new.pak", EntryType::kFile, 0, 1});
  EXPECT_FALSE(find_ancestry(record));
  for (const char* text : {"", "01", "xy"}) EXPECT_FALSE(parse_ancestry(text));
  EXPECT_FALSE(parse_ancestry(format_ancestry(ancestry) + "00"));
}

TEST(ProductKeyTest, PrecedingNamesLowerEachFieldOfTheVersionNumber) {
  EXPECT_THAT(list_preceding_names("/game/v2/linux"),
              testing::ElementsAre("/game/v1/linux", "/game/v0/linux"));
  EXPECT_THAT(list_preceding_names("/440/2.0"), testing::IsSupersetOf({"/440/1.0", "/440/1.9", "/440/1.1"}));
  EXPECT_EQ(list_preceding_names("/game/2027-01-08").front(), "/game/2027-01-07");
  EXPECT_THAT(list_preceding_names("/game/26.10"), testing::IsSupersetOf({"/game/26.9", "/game/26.09"}));
  EXPECT_THAT(list_preceding_names("/game/moon"), testing::IsEmpty());
}

TEST(ProductKeyTest, SucceedingNamesResetTheLaterFields) {
  EXPECT_THAT(list_succeeding_names("/440/v1.19/win"),
              testing::ElementsAre("/440/v1.20/win", "/440/v1.21/win", "/440/v1.22/win", "/440/v1.23/win",
                                   "/440/v2.0/win", "/440/v3.0/win", "/440/v4.0/win", "/440/v5.0/win"));
  EXPECT_THAT(list_succeeding_names("/game/10.20.30"),
              testing::IsSupersetOf({"/game/10.21.0", "/game/11.0.0"}));
  EXPECT_THAT(list_succeeding_names("/game/moon"), testing::IsEmpty());
}

TEST(ProductKeyTest, LikelyBaseNamesIncludeThoseThatAreNumberedAlike) {
  EXPECT_EQ(list_likely_base_names("/game/build-8/linux").front(), "/game/build-7/linux");
  EXPECT_THAT(list_likely_base_names("/game/2.1-hotfix"), testing::IsSupersetOf({"/game/2.1", "/game/2.0"}));
  EXPECT_THAT(list_likely_base_names("/game/v2.0.1"), testing::IsSupersetOf({"/game/v2.0.0", "/game/v2.0"}));
  EXPECT_THAT(list_likely_base_names("/game/moon"), testing::IsEmpty());
}

TEST(ProductKeyTest, OnlyTheLastVersionNumberIsReplaced) {
  for (const auto& [name, key] :
       std::map<std::string, std::string>{{"/game/1.2", "/game/*"},
                                          {"/game/v7/linux", "/game/*/linux"},
                                          {"/2048/2027-01-08", "/2048/*"},
                                          {"/game/patch-1.2", "/game/patch-*"},
                                          {"/game/4k-textures", "/game/4k-textures"},
                                          {"/game/dlc-2", "/game/dlc-2"},
                                          {"/game/v", "/game/v"}}) {
    EXPECT_EQ(make_name_pattern(name), key);
  }
}

}  // namespace
}  // namespace rankcast
