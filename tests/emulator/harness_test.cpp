#include <gmock/gmock.h>

#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "testbed/harness/cpu_sampler.hpp"
#include "testbed/harness/disk_faults.hpp"
#include "testbed/harness/file_clients.hpp"
#include "testbed/harness/metric_text.hpp"
#include "testbed/harness/node_clock.hpp"
#include "testbed/harness/shard_files.hpp"
#include "testbed/report/report.hpp"

namespace rankcast::testbed {
namespace {

class HarnessTest : public testing::Test {
 public:
  HarnessTest() { generate_object_bytes(object, 0, bytes); }

  void write_file(ByteSpan contents) const { ASSERT_TRUE(write_text_file(path, as_string_view(contents))); }

  OutputComparison compare_path() { return compare_output(file_system, path, object).value(); }

  PosixFileSystem file_system;
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "file";
  ContentObject object{.size_bytes = kGenerationBytes + 4096, .seed = 7};
  Bytes bytes = Bytes(object.size_bytes);
};

TEST_F(HarnessTest, FileComparisonDetectsMissingAndWrongBytes) {
  EXPECT_EQ(compare_path(), OutputComparison::kMissing);
  write_file(ByteSpan(bytes).first(bytes.size() - 1));
  EXPECT_EQ(compare_path(), OutputComparison::kPartial);
  write_file(bytes);
  EXPECT_EQ(compare_path(), OutputComparison::kIdentical);
  corrupt_files({directory.get_path() / "missing", path}, 1, 1);
  EXPECT_EQ(compare_path(), OutputComparison::kCorrupt);
  bytes.push_back(0);
  write_file(bytes);
  EXPECT_EQ(compare_path(), OutputComparison::kCorrupt);
}

TEST_F(HarnessTest, TreeComparisonDetectsMissingAndWrongFiles) {
  object.is_tree = true;
  std::filesystem::create_directories(path / ".rankcast");
  EXPECT_EQ(compare_path(), OutputComparison::kMissing);
  ASSERT_TRUE(write_object(file_system, path, object));
  EXPECT_EQ(compare_path(), OutputComparison::kIdentical);
  const std::vector<ObjectFile> files = list_tree_files(object);
  EXPECT_GT(files.size(), 50);
  EXPECT_EQ(files.back().offset + files.back().size_bytes, object.size_bytes);
  std::filesystem::remove(path / files[0].path);
  EXPECT_EQ(compare_path(), OutputComparison::kPartial);
  corrupt_files({path / files.back().path}, 1, 1);
  EXPECT_EQ(compare_path(), OutputComparison::kCorrupt);
}

TEST_F(HarnessTest, ANodeClockOffsetsTheWallClockOfItsProcess) {
  Command command{.arguments = {"/bin/date", "+%s"}, .log_path = path};
  NodeClock clock(directory.get_path() / "clock", command);
  HostProcess process(command);
  EXPECT_FALSE(clock.is_in_use());
  for (const Duration offset : {Duration(24h), Duration(-24h)}) {
    clock.set_offset(offset);
    const auto get_expected_s = [&] { return (get_unix_timestamp() * 1us + offset) / 1s; };
    const auto min_time_s = get_expected_s();
    process.start_process();
    while (!process.poll_exit_code()) std::this_thread::sleep_for(1ms);
    EXPECT_THAT(std::stoull(process.read_log_tail()),
                testing::AllOf(testing::Ge(min_time_s), testing::Le(get_expected_s())));
  }
  EXPECT_TRUE(clock.is_in_use());
}

TEST_F(HarnessTest, OutputCheckerDetectsMissingAndWrongGenerations) {
  OutputChecker checker(object);
  const ByteSpan last_generation = ByteSpan(bytes).subspan(kGenerationBytes);
  EXPECT_TRUE(checker.check_generation(1, last_generation));
  EXPECT_FALSE(checker.is_complete());
  EXPECT_TRUE(checker.check_generation(0, ByteSpan(bytes).first(kGenerationBytes)));
  EXPECT_TRUE(checker.is_complete());
  EXPECT_FALSE(checker.check_generation(1, last_generation.first(4095)));
  EXPECT_FALSE(checker.check_generation(2, {}));
  bytes.back() ^= 1;
  EXPECT_FALSE(checker.check_generation(1, last_generation));
}

TEST_F(HarnessTest, PowerLossKeepsSyncedDataAndDiscardsWhatItReports) {
  const auto file = PosixFileSystem().open_file(path, OpenMode::kReadWriteOrCreate).value();
  ASSERT_TRUE(file->write_at(0, ByteSpan(bytes).first(kGenerationBytes)));
  ASSERT_TRUE(file->sync_data());
  ASSERT_TRUE(file->write_at(kGenerationBytes, ByteSpan(bytes).subspan(kGenerationBytes)));
  const uint64_t discarded_bytes = discard_unsynced_writes(directory.get_path()).value_or(0);
  if (discarded_bytes == 0) GTEST_SKIP() << "the file system reports no unsynced extents";
  EXPECT_EQ(discarded_bytes, 4096);
  std::ranges::fill(MutableByteSpan(bytes).subspan(kGenerationBytes), 0);
  EXPECT_TRUE(read_text_file(path).value() == as_string_view(bytes));
}

TEST(MetricText, ParsesLabelsAndTypes) {
  const MetricList list = parse_metric_text(
      "# HELP a 1\ndrops_total{reason=\"a b\",role=\"c\"} 2\ndrops_total 1e3\nbad x\nentries 4");
  ASSERT_EQ(list.metrics.size(), 3);
  EXPECT_THAT(list.metrics[0].labels,
              testing::ElementsAre(testing::Pair("reason", "a b"), testing::Pair("role", "c")));
  EXPECT_EQ(sum_metric(list, "drops_total"), 1002);
  EXPECT_EQ(list.metrics[2].type, MetricType::kGauge);
}

TEST(HostList, AcceptsFilesAsEditorsSaveThem) {
  EXPECT_THAT(parse_host_list("\xEF\xBB\xBFone:7000 \r\n\r\n# comment\r\n[::1]:7100 # second").value(),
              testing::ElementsAre("one:7000", "[::1]:7100"));
  EXPECT_THAT(parse_host_list("one:7000\ntwo\n").error().message, testing::HasSubstr("line 2"));
  EXPECT_FALSE(parse_host_list("\n"));
}

TEST(CpuSampler, SumsOnlyTheUsableCores) {
  std::istringstream statistics(
      "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 7 7 7 7 7 7 7 7 0 0\ncpu1 1 2 4 8 16 32 64 128 0 0\n"
      "cpu2 1 0 0 0 0 0 0 0 0 0\nintr 2 5\n");
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  CPU_SET(2, &cores);
  EXPECT_EQ(parse_cpu_ticks(statistics, cores), (CpuTimes{4, 100, 16, 128, 8}));
}

}  // namespace
}  // namespace rankcast::testbed
