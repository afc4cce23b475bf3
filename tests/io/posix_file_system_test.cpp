#include "io/posix_file_system.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <latch>

#include "io/temporary_directory.hpp"

namespace rankcast {
namespace {

using std::filesystem::perms;
using testing::ElementsAre;
using testing::HasSubstr;

class PosixFileSystemTest : public testing::Test {
 public:
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "file";
  PosixFileSystem file_system;
};

TEST_F(PosixFileSystemTest, ReadsAndWritesPast4GiB) {
  constexpr uint64_t kOffset = uint64_t{5} << 30;
  const std::shared_ptr<File> file = file_system.open_file(path, OpenMode::kReadWriteOrCreate).value();
  ASSERT_TRUE(file->write_at(kOffset, Bytes{1, 2, 3}));
  ASSERT_TRUE(file->sync_data());
  Bytes buffer(5, 9);
  EXPECT_EQ(file->read_at(kOffset - 1, buffer).value(), 4U);
  EXPECT_THAT(buffer, ElementsAre(0, 1, 2, 3, 9));
  ASSERT_TRUE(file->set_size(7));
  EXPECT_EQ(file->get_status().value().size_bytes, 7U);
  EXPECT_EQ(file_system.get_status(path).value(), file->get_status().value());
}

TEST_F(PosixFileSystemTest, ConfinedChangesFollowOnlyTheListedLinks) {
  const std::filesystem::path root = directory.get_path() / "root";
  const std::filesystem::path target = directory.get_path() / "target";
  ASSERT_TRUE(file_system.create_directories(root / "data") &&
              file_system.create_directories(target / "empty"));
  for (const char* name : {"data/moved", "data/swapped"})
    ASSERT_TRUE(file_system.create_link(root / name, target));
  for (const auto& file_path : {root / "data/file", target / "file"})
    ASSERT_TRUE(file_system.open_file(file_path, OpenMode::kReadWriteOrCreate));
  const auto confined = file_system.confine_changes(root, {"data/moved"});

  const std::filesystem::path swapped = root / "data/swapped";
  EXPECT_FALSE(confined->open_replacement_file(swapped / "new", OpenMode::kReadWriteOrCreate, {}));
  EXPECT_FALSE(confined->create_link(swapped / "new", "file"));
  EXPECT_FALSE(confined->create_directories(swapped / "new/new"));
  EXPECT_FALSE(confined->rename_file(swapped / "file", root / "new"));
  EXPECT_FALSE(confined->rename_without_replacing(root / "data/file", swapped / "new"));
  EXPECT_FALSE(confined->move_private_entry(root / "data/file", swapped / "new"));
  EXPECT_THAT(confined->remove_file(swapped / "file").error().message, HasSubstr("data/swapped/file"));
  EXPECT_TRUE(confined->remove_empty_directory(swapped / "empty"));
  EXPECT_THAT(file_system.list_directory(target).value(), ElementsAre("empty", "file"));

  EXPECT_TRUE(confined->remove_file(root / "missing/file"));
  ASSERT_TRUE(confined->create_directories(root / "data/moved/new/new"));
  EXPECT_EQ(confined->move_private_entry(root / "data/file", root / "data/moved/new/new/file"), true);
  EXPECT_THAT(file_system.list_directory(target / "new/new").value(), ElementsAre("file"));
}

TEST_F(PosixFileSystemTest, DirectReadReturnsUnsyncedWritesOfAnotherHandle) {
  const std::shared_ptr<File> writer = file_system.open_file(path, OpenMode::kReadWriteOrCreate).value();
  const std::shared_ptr<File> reader = file_system.open_file(path, OpenMode::kRead).value();
  reader->bypass_page_cache();
  alignas(4096) std::array<uint8_t, 4096> page{};
  for (const uint8_t fill_value : {1, 2}) {
    ASSERT_TRUE(writer->write_at(page.size(), Bytes(page.size(), fill_value)));
    EXPECT_EQ(reader->read_at(page.size(), page).value(), page.size());
    EXPECT_THAT(page, testing::Each(fill_value));
  }
  EXPECT_EQ(reader->read_at(2 * page.size(), page).value(), 0U);
}

TEST_F(PosixFileSystemTest, LockIsExclusiveUntilTheFileIsClosed) {
  std::shared_ptr<File> first = file_system.open_file(path, OpenMode::kReadWriteOrCreate).value();
  const std::shared_ptr<File> second = file_system.open_file(path, OpenMode::kReadWrite).value();
  EXPECT_TRUE(first->try_lock().value());
  EXPECT_FALSE(second->try_lock().value());
  first.reset();
  EXPECT_TRUE(second->try_lock().value());
}

TEST_F(PosixFileSystemTest, RenamesListsAndRemoves) {
  ASSERT_TRUE(create_text_file(path, "text", perms::owner_all));
  ASSERT_TRUE(file_system.create_directories(directory.get_path() / "b" / "nested"));
  ASSERT_TRUE(file_system.rename_file(path, directory.get_path() / "a"));
  EXPECT_THAT(file_system.list_directory(directory.get_path()).value(), ElementsAre("a", "b"));
  EXPECT_EQ(file_system.get_status(path).value(), std::nullopt);
  EXPECT_TRUE(file_system.remove_file(path));
  EXPECT_FALSE(file_system.remove_file(directory.get_path() / "b"));
  EXPECT_TRUE(file_system.remove_file(directory.get_path() / "b" / "nested"));
}

TEST_F(PosixFileSystemTest, ErrorsNameTheOperationAndThePath) {
  const auto file = file_system.open_file(path, OpenMode::kRead);
  ASSERT_FALSE(file);
  EXPECT_EQ(file.error().code, ErrorCode::kIo);
  EXPECT_EQ(file.error().message, "cannot open " + path.native() + ": No such file or directory");
}

TEST_F(PosixFileSystemTest, ConcurrentOperationsOverlapAndReportTheFirstError) {
  std::latch latch(3);
  const auto make_operation = [&](const Result<>& result) -> FileSystem::Operation {
    return [&latch, result] {
      latch.arrive_and_wait();
      return result;
    };
  };
  const std::array operations{make_operation({}), make_operation(make_error(ErrorCode::kIo, "first")),
                              make_operation(make_error(ErrorCode::kIo, "second"))};
  EXPECT_EQ(file_system.run_concurrently(operations).error().message, "first");
}

TEST_F(PosixFileSystemTest, TextFilesAreNeverOverwrittenAndHaveASizeLimit) {
  ASSERT_TRUE(create_text_file(path, "first", perms::owner_read));
  EXPECT_FALSE(create_text_file(path, "second", perms::owner_read));
  EXPECT_EQ(read_text_file(path, 5).value(), "first");
  EXPECT_THAT(read_text_file(path, 4).error().message, HasSubstr("exceeds the limit of 4 bytes"));
}

TEST_F(PosixFileSystemTest, ChildOfADeadProcessDoesNotKeepItsLock) {
  std::array<int, 2> pipe_descriptors{};
  ASSERT_EQ(::pipe(pipe_descriptors.data()), 0);
  const pid_t owner_id = ::fork();
  if (owner_id == 0) {
    const std::shared_ptr<File> file = file_system.open_file(path, OpenMode::kReadWriteOrCreate).value();
    if (!file->try_lock().value()) ::_exit(1);
    const pid_t child_id = ::fork();
    if (child_id > 0)
      ::_exit(::waitpid(child_id, nullptr, WUNTRACED) == child_id &&
                      ::write(pipe_descriptors[1], &child_id, sizeof child_id) > 0
                  ? 0
                  : 1);
    ::raise(SIGSTOP);
    ::_exit(0);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(owner_id, &status, 0), owner_id);
  ASSERT_EQ(status, 0);
  pid_t child_id = 0;
  ASSERT_GT(::read(pipe_descriptors[0], &child_id, sizeof child_id), 0);
  EXPECT_TRUE(file_system.open_file(path, OpenMode::kReadWriteOrCreate).value()->try_lock().value());
  ::kill(child_id, SIGKILL);
  std::ranges::for_each(pipe_descriptors, ::close);
}

}  // namespace
}  // namespace rankcast
