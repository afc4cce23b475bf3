// Interrupts an installation at each operation that changes the disk.
#include "tests/update/tree_fixture.hpp"
#include "update/commit/commit_log.hpp"

namespace rankcast {
namespace {

using testbed::DiskFault;
using testbed::DiskOperation;

enum class Interruption : uint8_t { kPowerLoss, kPowerLossWithPartialWrites, kKill, kSingleError };

class TreeCrashTest : public TreeFixture, public testing::WithParamInterface<Interruption> {
 protected:
  /// Returns false if the installation has fewer operations.
  bool interrupt_installation(const Version& version, size_t operation_index) {
    size_t operation_count = 0;
    const bool is_fatal = GetParam() != Interruption::kSingleError;
    disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& /*path*/) {
      if (operation == DiskOperation::kRead || operation_count++ < operation_index) return DiskFault::kNone;
      if (is_fatal) return DiskFault::kIoError;
      return operation_count == operation_index + 1 ? DiskFault::kWritebackError : DiskFault::kNone;
    });
    std::ignore = install_version(version, [&] { return is_fatal && operation_count > operation_index; });
    disk.set_fault_injector({});
    if (GetParam() == Interruption::kPowerLoss) disk.cut_power();
    if (GetParam() == Interruption::kPowerLossWithPartialWrites) disk.cut_power(operation_index);
    return operation_count > operation_index;
  }

  /// After each interruption of the update from `initial` to `target`, a fetch of `final` must complete.
  void check_interruptions(const Snapshot& initial, const Snapshot& target, const Snapshot& final) {
    // The initial tree has no record, so the update adopts it first.
    const auto publish_game = [this](const Snapshot& tree, const std::vector<Version>& bases = {}) {
      return publish_tree(tree, bases, {},
                          tree.size() > 1 ? ComponentArguments{"starfall", "game"} : ComponentArguments());
    };
    std::vector<Version> bases;
    if (!initial.empty()) bases.push_back(publish_game(initial));
    const Version version = publish_game(target, bases);
    const Version final_version = final == target ? version : publish_game(final);
    size_t operation_index = 0;
    for (bool is_interrupted = true; is_interrupted && !HasFailure(); ++operation_index) {
      SCOPED_TRACE(operation_index);
      disk = {};
      write_snapshot(disk, initial);
      is_interrupted = interrupt_installation(version, operation_index);
      Snapshot visible = read_snapshot(disk);
      if (is_interrupted)
        visible.erase(".rankcast-staging-renamed-probe");  // The final comparison includes it.
      EXPECT_TRUE(visible == target || (is_interrupted && visible == initial) ||
                  (is_interrupted && !initial.empty() && visible.contains(std::string(kUpdateMarkerName))))
          << testing::PrintToString(visible);
      expect_installation(final_version, final);
      disk.cut_power();
      EXPECT_EQ(read_snapshot(disk), final);
    }
    EXPECT_GT(operation_index, 5U);
  }

  const std::string large_text = make_random_text(kPieceBytes + 9000, 1);
  const Snapshot old_tree = make_directory_snapshot({
      {"data/large", {EntryType::kFile, large_text}},
      {"data/unchanged", {EntryType::kFile, "unchanged"}},
      {"data/renamed", {EntryType::kFile, make_random_text(9000, 2)}},
      {"data/swapped1", {EntryType::kFile, "first"}},
      {"data/swapped2", {EntryType::kFile, "second"}},
      {"mode/tool", {EntryType::kFile, "tool"}},
      {"removed/nested/file", {EntryType::kFile, "removed"}},
      {"shrunk/file", {EntryType::kFile, "removed too"}},
      {"becomes_directory", {EntryType::kFile, "file"}},
      {"becomes_file/child", {EntryType::kFile, "child"}},
      {"links/current", {EntryType::kLink, "old"}},
  });
  const Snapshot new_tree = make_directory_snapshot({
      {"data/large", {EntryType::kExecutable, "prefix" + large_text}},
      {"data/unchanged", {EntryType::kFile, "unchanged"}},
      {"added/nested/renamed", {EntryType::kFile, make_random_text(9000, 2)}},
      {"added/empty", {EntryType::kFile}},
      {"data/swapped1", {EntryType::kFile, "second"}},
      {"data/swapped2", {EntryType::kFile, "first"}},
      {"mode/tool", {EntryType::kExecutable, "tool"}},
      {"shrunk", {EntryType::kDirectory}},
      {"becomes_directory/child", {EntryType::kFile, "new child"}},
      {"becomes_file", {EntryType::kFile, "new file"}},
      {"links/current", {EntryType::kLink, "new"}},
  });
};

TEST_P(TreeCrashTest, FirstInstallationAppearsAtomically) { check_interruptions({}, new_tree, new_tree); }

TEST_P(TreeCrashTest, UpdateShowsOneVersionOrTheMarker) { check_interruptions(old_tree, new_tree, new_tree); }

TEST_P(TreeCrashTest, InterruptedUpdateCanBeRolledBack) { check_interruptions(old_tree, new_tree, old_tree); }

TEST_P(TreeCrashTest, SingleFileIsReplacedAtomically) {
  const Snapshot new_file{{"", {EntryType::kFile, "prefix" + large_text}}};
  check_interruptions({{"", {EntryType::kFile, large_text}}}, new_file, new_file);
}

INSTANTIATE_TEST_SUITE_P(Interruptions, TreeCrashTest,
                         testing::Values(Interruption::kPowerLoss, Interruption::kPowerLossWithPartialWrites,
                                         Interruption::kKill, Interruption::kSingleError));

}  // namespace
}  // namespace rankcast
