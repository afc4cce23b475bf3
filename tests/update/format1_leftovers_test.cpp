// Repairs the links in an output whose commit of state format 1 was interrupted.
#include "tests/update/tree_fixture.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {
namespace {

class Format1LeftoversTest : public TreeFixture {
 protected:
  /// Installs `entries`, and then leaves a link at `link_path` and the list `paths` of an interrupted commit.
  void interrupt_commit(Snapshot entries, const std::vector<std::string>& paths, const std::string& link_path,
                        const std::string& target) {
    entries.insert({{"data/1", data}, {"game", data}});
    old_tree = make_directory_snapshot(entries);
    old_version = publish_tree(old_tree);
    expect_installation(old_version, old_tree);
    Bytes list;
    ByteWriter writer(list);
    writer.write_integer(uint8_t{1});
    for (const std::string& path : paths) writer.write_string(path);
    const Digest checksum = compute_sha256(list);
    list.insert(list.end(), checksum.begin(), checksum.end());
    ASSERT_TRUE(disk.write_file("/games/output.rankcast/installed", list));
    ASSERT_TRUE(disk.remove_file("/games/output.rankcast/products"));
    ASSERT_TRUE(disk.remove_file("/games/output.rankcast/products-copy"));
    ASSERT_TRUE(disk.write_file("/games/output/.rankcast-updating", {}));
    const std::filesystem::path root(kOutputPath);
    ASSERT_TRUE(remove_recursively(disk, root / link_path.substr(0, link_path.find('/'))));
    ASSERT_TRUE(disk.create_directories((root / link_path).parent_path()));
    ASSERT_TRUE(disk.create_link(root / link_path, target));
  }

  EntryData data{EntryType::kFile, "data"};
  Snapshot old_tree;
  Version old_version;
};

TEST_F(Format1LeftoversTest, LinkInPlaceOfObsoleteEntriesIsReplaced) {
  interrupt_commit({{"audio/1", data}}, {"audio", "data", "data/1", "game", "audio/1"}, "audio",
                   "../outside");
  expect_installation(old_version, old_tree);
}

TEST_F(Format1LeftoversTest, LinkToAListedPathIsReplaced) {
  interrupt_commit({{"music/2", data}}, {"data", "data/1", "game", "music", "music/2"}, "music", "./data/");
  expect_installation(old_version, old_tree);
}

TEST_F(Format1LeftoversTest, LinkAtADroppedDirectoryIsRemoved) {
  interrupt_commit({{"audio/1", data}}, {"audio", "data", "data/1", "game", "audio/1"}, "audio", "data");
  const Snapshot new_tree = make_directory_snapshot({{"data/1", data}, {"game", data}});
  expect_installation(publish_tree(new_tree, {old_version}, {}, {"starfall", "game", {old_version->name}}),
                      new_tree);
}

}  // namespace
}  // namespace rankcast
