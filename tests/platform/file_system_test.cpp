// The conformance test of a Platform: the file operations on which an update's safety depends.
#include <gtest/gtest.h>

#include "base/whole_files.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

using Names = std::vector<std::string>;

class PlatformFileTest : public testing::Test {
 public:
  void SetUp() override { ASSERT_TRUE(files.create_directories(root)); }
  void TearDown() override { remove_tree(root); }

  void remove_tree(const std::filesystem::path& path) {
    if (files.get_link_status(path).value().value().is_directory) {
      for (const std::string& name : files.list_directory(path).value_or(Names())) remove_tree(path / name);
    }
    EXPECT_TRUE(files.remove_file(path)) << path;
  }

  [[nodiscard]] std::shared_ptr<File> open_file(const std::string& name) const {
    return files.open_file(root / name, OpenMode::kReadWriteOrCreate).value();
  }

  void write_text(const std::string& name, std::string_view text) const {
    ASSERT_TRUE(open_file(name)->write_at(0, as_byte_span(text)));
  }

  [[nodiscard]] std::string read_text(const std::string& name) const {
    return files.read_text_file(root / name).value_or("missing");
  }

  [[nodiscard]] std::optional<FileStatus> get_status(const std::string& name) const {
    return files.get_status(root / name).value();
  }

  FileSystem& files = get_platform().get_file_system();
  std::filesystem::path root = get_platform()
                                   .resolve_path(fmt::format("{}rankcast-{:x}", testing::TempDir(),
                                                             static_cast<uint64_t>(generate_node_id())))
                                   .value();
};

TEST_F(PlatformFileTest, ReadsAndWritesAtOffsets) {
  const auto file = open_file("file");
  ASSERT_TRUE(file->write_at(3, Bytes{7, 8, 9}) && file->write_at(0, Bytes{1}) && file->sync_data());
  ASSERT_TRUE(file->reserve_space(1) && file->reserve_space(1 << 20));
  EXPECT_EQ(read_whole_file(files, root / "file"), (Bytes{1, 0, 0, 7, 8, 9}));
  Bytes buffer(4);
  EXPECT_EQ(file->read_at(4, buffer).value(), 2);
  EXPECT_EQ(file->read_at(uint64_t{1} << 32, buffer).value(), 0);
  ASSERT_TRUE(file->set_size(4) && file->set_size(5) && file->erase_range(0, 2));
  EXPECT_EQ(read_whole_file(files, root / "file"), (Bytes{0, 0, 0, 7, 0}));
}

TEST_F(PlatformFileTest, OpenModesNeitherCreateNorTruncateUnasked) {
  EXPECT_FALSE(files.open_file(root / "file", OpenMode::kRead));
  EXPECT_EQ(files.open_file(root / "file", OpenMode::kReadWrite).error().code, ErrorCode::kIo);
  EXPECT_FALSE(get_status("file") || get_status("directory/file"));
  write_text("file", "text");
  EXPECT_EQ(open_file("file")->get_status()->size_bytes, 4);
  const auto reader = files.open_file(root / "file", OpenMode::kRead).value();
  EXPECT_FALSE(reader->write_at(0, Bytes{1}));
  EXPECT_TRUE(reader->sync_data());
  EXPECT_TRUE(files.sync_paths(2, [&](size_t index) { return index == 0 ? root / "file" : root; }));
}

TEST_F(PlatformFileTest, StatusIdentifiesAnOpenFileAcrossARename) {
  write_text("first", "1");
  write_text("second", "2");
  const auto file = open_file("first");
  const FileStatus initial_status = file->get_status().value();
  EXPECT_EQ(get_status("first"), initial_status);
  EXPECT_NE(get_status("second")->file_id, initial_status.file_id);
  ASSERT_TRUE(files.rename_file(root / "first", root / "second"));
  EXPECT_EQ(get_status("second"), file->get_status().value());
  EXPECT_EQ(get_status("second")->modification_time_ns, initial_status.modification_time_ns);
  EXPECT_EQ(read_text("first") + read_text("second"), "missing1");
}

TEST_F(PlatformFileTest, WriteChangesTheModificationTime) {
  write_text("file", "1");
  const int64_t initial_time_ns = get_status("file")->modification_time_ns;
  for (const TimePoint deadline = get_current_time() + 60s;
       get_status("file")->modification_time_ns == initial_time_ns;) {
    ASSERT_LT(get_current_time(), deadline);
    write_text("file", "2");
  }
}

TEST_F(PlatformFileTest, RenameWithoutReplacingKeepsBothEntries) {
  ASSERT_TRUE(files.create_directories(root / "directory") && files.create_directories(root / "empty"));
  write_text("directory/first", "1");
  write_text("second", "2");
  EXPECT_EQ(files.rename_without_replacing(root / "directory/first", root / "second"), false);
  EXPECT_EQ(files.rename_without_replacing(root / "second", root / "empty"), false);
  EXPECT_EQ(files.rename_without_replacing(root / "directory", root / "empty"), false);
  EXPECT_EQ(files.rename_without_replacing(root / "directory", root / "moved"), true);
  EXPECT_EQ(read_text("moved/first") + read_text("second"), "12");
}

TEST_F(PlatformFileTest, RemovalsSpareTheContentsOfADirectory) {
  ASSERT_TRUE(files.create_directories(root / "a/b") && files.create_directories(root / "a/b"));
  write_text("a/file", "1");
  EXPECT_FALSE(files.create_directories(root / "a/file"));
  EXPECT_FALSE(files.remove_file(root / "a"));
  EXPECT_TRUE(files.remove_file(root / "missing"));
  for (const char* name : {"a/file", "a/b", "a", "missing"})
    EXPECT_TRUE(files.remove_empty_directory(root / name)) << name;
  EXPECT_EQ(files.list_directory(root / "a"), Names{"file"});
  EXPECT_FALSE(files.list_directory(root / "missing"));
}

TEST_F(PlatformFileTest, LockIsExclusiveAdvisoryAndEndsWithItsFile) {
  auto owner = open_file("file");
  const auto other = open_file("file");
  EXPECT_EQ(owner->try_lock(), true);
  EXPECT_EQ(other->try_lock(), false);
  write_text("file", "1");
  EXPECT_EQ(read_text("file"), "1");
  EXPECT_EQ(other->try_lock(), false);
  owner.reset();
  EXPECT_EQ(other->try_lock(), true);
}

TEST_F(PlatformFileTest, ListsManyUtf8NamesInALongPath) {
  const std::string directory = fmt::format("{0}/{0}/{0}/", std::string(100, 'd'));
  ASSERT_TRUE(files.create_directories(root / directory));
  Names names{"\xC3\xA9", "\xE6\x98\x9F", "\xF0\x9F\x8E\xAE"};
  while (names.size() < 300) names.push_back(fmt::format("{:0100}", names.size()));
  for (const std::string& name : names) write_text(directory + name, "1");
  std::ranges::sort(names);
  EXPECT_EQ(files.list_directory(root / directory), names);
}

TEST_F(PlatformFileTest, NameIsLiteralOrRefused) {
  write_text("save", "user");
  for (const char* name : {"save.", "save ", "save:stream", "save::$DATA", "sav?", "NUL", "com1.txt"}) {
    EXPECT_FALSE(get_status(name)) << name;
    const bool is_created = files.open_file(root / name, OpenMode::kReadWriteOrCreate).has_value();
    EXPECT_EQ(std::ranges::count(files.list_directory(root).value(), name), is_created ? 1 : 0) << name;
    EXPECT_TRUE(files.remove_file(root / name)) << name;
    EXPECT_EQ(read_text("save"), "user") << name;
  }
}

TEST_F(PlatformFileTest, LinkWorksOrIsRefused) {
  write_text("target", "1");
  if (!files.create_link(root / "link", "target")) {
    EXPECT_EQ(files.list_directory(root), Names{"target"});
    return;
  }
  EXPECT_EQ(files.read_link(root / "link"), "target");
  EXPECT_TRUE(files.get_link_status(root / "link").value()->is_symbolic_link);
  EXPECT_FALSE(files.open_replacement_file(root / "link", OpenMode::kReadWrite, {}));
  EXPECT_EQ(get_platform().resolve_path(root / "link"), root / "target");
}

TEST_F(PlatformFileTest, ResolvesPathsThatDoNotExist) {
  ASSERT_TRUE(files.create_directories(root / "a"));
  EXPECT_EQ(get_platform().resolve_path(root / "a/../b/c"), root / "b/c");
  EXPECT_FALSE(get_platform().resolve_path(root / "b/")->has_filename());
  EXPECT_TRUE(get_platform().resolve_path("relative")->is_absolute());
  EXPECT_FALSE(files.read_link(root / "a"));
}

}  // namespace
}  // namespace rankcast
