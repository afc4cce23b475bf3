// Staging, resume and atomic output, on a simulated disk and without a network.
#include "client/file_output.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <utility>

#include "base/random.hpp"
#include "coding/generation.hpp"
#include "content/hash_tree.hpp"
#include "content/manifest.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "testbed/network/network.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast {
namespace {

using testbed::DiskFault;
using testbed::DiskOperation;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kName = "/test/patch";
constexpr const char* kOutputPath = "/output";
constexpr const char* kDataPath = "/output.rankcast-part";
constexpr const char* kStatePath = "/output.rankcast-state";

struct Content {
  explicit Content(size_t size_bytes, uint64_t seed = 1) : bytes(size_bytes), layout(size_bytes) {
    testbed::generate_object_bytes({.seed = seed}, 0, bytes);
    manifest = std::make_shared<Manifest>(make_manifest(kName, 1, bytes, {}));
    tree = build_hash_tree(compute_generation_hashes(bytes));
  }

  [[nodiscard]] ByteSpan get_generation_bytes(GenerationIndex index) const {
    if (layout.is_hash_page(index)) return tree.pages[index - layout.get_data_generation_count()];
    return ByteSpan(bytes).subspan(index * kGenerationBytes, layout.get_generation_size(index));
  }

  /// Returns the data generations that differ in `staged_bytes`.
  [[nodiscard]] std::vector<GenerationIndex> list_missing_generations(const Bytes& staged_bytes) const {
    std::vector<GenerationIndex> indexes;
    ByteReader reader(staged_bytes);
    for (GenerationIndex index = 0; index < layout.get_data_generation_count(); ++index) {
      const ByteSpan expected = get_generation_bytes(index);
      if (!std::ranges::equal(reader.read_bytes(expected.size()), expected)) indexes.push_back(index);
    }
    return indexes;
  }

  Bytes bytes;
  ContentLayout layout;
  std::shared_ptr<const Manifest> manifest;
  HashTree tree;
};

/// Answers the requests of an output from memory, slightly out of order.
class FakeFetch final : public Node, public FetchOutputListener {
 public:
  FakeFetch(const Content& content, FetchOutput& output) : output_(&output) { begin_content({}, content); }

  void begin_content(TimePoint now, const Content& content) {
    content_ = &content;
    requests_.clear();
    requested_generations.clear();
    is_verified = false;
    output_->begin_content(now, content.manifest, *this);
  }

  TimePoint poll(TimePoint now, DatagramSink& /*sink*/) override {
    if (is_confirmed && std::exchange(is_verified, false)) output_->commit_content(now);
    if (requests_.empty() || output_->is_backlogged() || result) return kNoDeadline;
    std::swap(requests_.front(), requests_[random_.sample_below(std::min<size_t>(3, requests_.size()))]);
    const GenerationIndex index = requests_.front();
    requests_.pop_front();
    const ByteSpan bytes = content_->get_generation_bytes(index);
    const auto generation = Generation::allocate(bytes.size());
    std::ranges::copy(bytes, generation->get_mutable_bytes().begin());
    output_->handle_generation(now, {content_->manifest->content_id, index}, generation);
    return now + 50us;
  }

  void request_range(GenerationIndex begin, GenerationIndex end) override {
    for (GenerationIndex index = begin; index < end; ++index) {
      requests_.push_back(index);
      requested_generations.push_back(index);
    }
  }

  void request_content_range(const std::shared_ptr<const Manifest>& /*content*/, GenerationIndex begin,
                             GenerationIndex end) override {
    request_range(begin, end);
  }

  void request_hash_page(GenerationIndex index) override { requests_.push_front(index); }
  void handle_datagram(TimePoint /*now*/, const NetworkPath& /*path*/, ByteSpan /*datagram*/) override {}
  void handle_output_progress(TimePoint /*now*/, uint64_t /*resumed_bytes*/) override {}
  void handle_output_verified(TimePoint /*now*/) override { is_verified = true; }
  void handle_output_result(TimePoint /*now*/, Result<> output_result) override { result = output_result; }

  std::vector<GenerationIndex> requested_generations;
  std::optional<Result<>> result;
  bool is_verified = false;
  bool is_confirmed = false;

 private:
  const Content* content_ = nullptr;
  FetchOutput* output_;
  std::deque<GenerationIndex> requests_;
  Random random_{1};
};

/// A fetch whose record is not confirmed until finish_fetch().
struct RunningFetch {
  Result<> start_fetch(FileSystem& disk, const Content& content) {
    const testbed::HostId host = network.add_host();
    auto opened_output = open_file_output(disk, network.get_executor(host), kOutputPath);
    RANKCAST_RETURN_IF_ERROR(opened_output);
    output = std::move(*opened_output);
    fetch = std::make_unique<FakeFetch>(content, *output);
    network.start_node(host, *fetch);
    return {};
  }

  Result<> finish_fetch() {
    fetch->is_confirmed = true;
    EXPECT_TRUE(network.run_until([&] { return fetch->result.has_value(); }, 10s));
    return fetch->result.value();
  }

  testbed::Network network;
  std::unique_ptr<FileOutput> output;
  std::unique_ptr<FakeFetch> fetch;
};

/// One client machine.
struct Machine {
  Result<> fetch_content(const Content& content) {
    RunningFetch run;
    RANKCAST_RETURN_IF_ERROR(run.start_fetch(disk, content));
    Result<> result = run.finish_fetch();
    requested_generations = run.fetch->requested_generations;
    std::ranges::sort(requested_generations);
    return result;
  }

  void expect_exact_resume(const Content& content) {
    std::vector<GenerationIndex> expected;
    std::ranges::set_intersection(
        content.list_missing_generations(disk.read_file(kDataPath).value_or(Bytes{})),
        content.list_missing_generations(disk.read_file(kOutputPath).value_or(Bytes{})),
        std::back_inserter(expected));
    ASSERT_TRUE(fetch_content(content));
    EXPECT_EQ(requested_generations, expected);
    EXPECT_TRUE(disk.read_file(kOutputPath).value() == content.bytes);
    EXPECT_THAT(disk.list_directory("/").value(), ElementsAre("output"));
  }

  void inject_fault(DiskOperation failed_operation, const char* failed_path, DiskFault fault) {
    disk.set_fault_injector([=](DiskOperation operation, const std::filesystem::path& path) {
      return operation == failed_operation && path == failed_path ? fault : DiskFault::kNone;
    });
  }

  testbed::SimulatedFileSystem disk;
  std::vector<GenerationIndex> requested_generations;
};

class FileOutputTest : public testing::Test, public Machine {
 public:
  Content content{(6 * kGenerationBytes) + 100};
  Bytes old_output{1, 2, 3};
};

TEST_F(FileOutputTest, WritesBoundarySizesDurably) {
  for (const size_t size_bytes :
       {size_t{0}, size_t{1}, kGenerationBytes - 1, kGenerationBytes, kGenerationBytes + 1}) {
    const Content sized_content(size_bytes);
    expect_exact_resume(sized_content);
    disk.cut_power();
    EXPECT_TRUE(disk.read_file(kOutputPath).value() == sized_content.bytes) << size_bytes;
  }
}

TEST_F(FileOutputTest, SurvivesPowerLossAtEveryOperation) {
  size_t interrupted_count = 0;
  for (uint64_t seed = 0; seed < 240; ++seed) {
    SCOPED_TRACE(seed);
    Machine machine;
    ASSERT_TRUE(machine.disk.write_file(kOutputPath, old_output));
    uint64_t operation_count = 0;
    machine.disk.set_fault_injector([&](DiskOperation /*operation*/, const std::filesystem::path& /*path*/) {
      return operation_count++ >= seed / 10 ? DiskFault::kIoError : DiskFault::kNone;
    });
    if (!machine.fetch_content(content)) ++interrupted_count;
    machine.disk.cut_power(seed);
    machine.disk.set_fault_injector({});
    const Bytes output = machine.disk.read_file(kOutputPath).value();
    EXPECT_TRUE(output == old_output || output == content.bytes);
    machine.expect_exact_resume(content);
  }
  EXPECT_GT(interrupted_count, 100);
  EXPECT_LT(interrupted_count, 240) << "the seeds do not reach the last operation";
}

TEST_F(FileOutputTest, RefetchesOnlyDamagedGenerationsAcrossHashPages) {
  const Content large_content(260 * kGenerationBytes);
  Bytes staged_bytes(large_content.bytes.begin(), large_content.bytes.end() - 1);
  for (const size_t index : {0, 7, 8, 255, 256}) staged_bytes[(index * kGenerationBytes) + index] ^= 1;
  ASSERT_TRUE(disk.write_file(kDataPath, staged_bytes));
  expect_exact_resume(large_content);
  EXPECT_THAT(requested_generations, ElementsAre(0, 7, 8, 255, 256, 259));
}

TEST_F(FileOutputTest, KeepsCorrectOutputDurably) {
  const auto file = disk.open_file(kOutputPath, OpenMode::kReadWriteOrCreate).value();
  ASSERT_TRUE(file->write_at(0, content.bytes));
  expect_exact_resume(content);
  EXPECT_THAT(requested_generations, ElementsAre());
  disk.cut_power();
  EXPECT_TRUE(disk.read_file(kOutputPath) == content.bytes);
}

TEST_F(FileOutputTest, ReplacesOutputThatDiffersInOneBit) {
  Bytes bytes = content.bytes;
  bytes.back() ^= 1;
  ASSERT_TRUE(disk.write_file(kOutputPath, bytes));
  expect_exact_resume(content);
}

TEST_F(FileOutputTest, ReplacesUnreadableOutput) {
  ASSERT_TRUE(disk.write_file(kOutputPath, content.bytes));
  inject_fault(DiskOperation::kRead, kOutputPath, DiskFault::kIoError);
  ASSERT_TRUE(fetch_content(content));
  EXPECT_EQ(requested_generations.size(), content.layout.get_data_generation_count());
}

TEST_F(FileOutputTest, FailsIfCorrectOutputIsReplacedWhileHashed) {
  ASSERT_TRUE(disk.write_file(kOutputPath, content.bytes));
  bool is_replaced = false;
  disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& path) {
    if (operation == DiskOperation::kRead && path == kOutputPath && !std::exchange(is_replaced, true)) {
      EXPECT_TRUE(disk.remove_file(kOutputPath) && disk.write_file(kOutputPath, old_output));
    }
    return DiskFault::kNone;
  });
  const Result<> result = fetch_content(content);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("has changed"));
}

TEST_F(FileOutputTest, FailsIfAStagedGenerationChanges) {
  for (GenerationIndex index = 0; index < content.layout.get_data_generation_count(); ++index) {
    Bytes bytes = content.bytes;
    bytes[index * kGenerationBytes] ^= 1;
    bool is_changed = false;
    disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& path) {
      if (operation == DiskOperation::kRead && path == kDataPath && !std::exchange(is_changed, true)) {
        EXPECT_TRUE(disk.open_file(kDataPath, OpenMode::kReadWriteOrCreate).value()->write_at(0, bytes));
      }
      return DiskFault::kNone;
    });
    const Result<> result = fetch_content(content);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("has changed during the fetch"));
    expect_exact_resume(content);
    EXPECT_THAT(requested_generations, ElementsAre(index));
    ASSERT_TRUE(disk.remove_file(kOutputPath));
  }
}

TEST_F(FileOutputTest, DetectsABitThatFlipsLongBeforeTheLastWrite) {
  const Content large_content(100 * kGenerationBytes);
  size_t write_count = 0;
  disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& /*path*/) {
    if (operation == DiskOperation::kWrite && ++write_count == 100)
      disk.flip_bit(kDataPath, 0, testbed::DiskLayer::kPageCache);
    return DiskFault::kNone;
  });
  const Result<> result = fetch_content(large_content);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("has changed during the fetch"));
  EXPECT_FALSE(disk.read_file(kOutputPath));
  expect_exact_resume(large_content);
  EXPECT_THAT(requested_generations, ElementsAre(0));
}

TEST_F(FileOutputTest, DetectsAWriteAtAnyOperation) {
  size_t failure_count = 0;
  for (size_t write_index = 0, operation_count = 1; write_index < operation_count; ++write_index) {
    SCOPED_TRACE(write_index);
    Machine machine;
    ASSERT_TRUE(machine.disk.write_file(kOutputPath, old_output));
    operation_count = 0;
    machine.disk.set_fault_injector([&](DiskOperation /*operation*/, const std::filesystem::path& /*path*/) {
      if (operation_count++ != write_index) return DiskFault::kNone;
      if (const auto file = machine.disk.open_file(kDataPath, OpenMode::kReadWrite)) {
        EXPECT_TRUE((*file)->write_at(0, old_output));
      }
      return DiskFault::kNone;
    });
    const Result<> result = machine.fetch_content(content);
    failure_count += result ? 0 : 1;
    EXPECT_TRUE(machine.disk.read_file(kOutputPath) == (result ? content.bytes : old_output));
  }
  EXPECT_GT(failure_count, 2 * content.layout.get_data_generation_count());
}

TEST_F(FileOutputTest, HashesAFileThatIsWrittenBeforeTheConfirmation) {
  for (const Bytes& bytes : {old_output, content.bytes}) {
    RunningFetch run;
    ASSERT_TRUE(run.start_fetch(disk, content));
    ASSERT_TRUE(run.network.run_until([&] { return run.fetch->is_verified; }, 10s));
    ASSERT_TRUE(disk.open_file(kDataPath, OpenMode::kReadWrite).value()->write_at(0, bytes));
    EXPECT_EQ(run.finish_fetch().has_value(), bytes == content.bytes);
    EXPECT_EQ(disk.read_file(kOutputPath).has_value(), bytes == content.bytes);
  }
}

TEST_F(FileOutputTest, ResumesContentWithoutHashPage) {
  const Content small_content(1000);
  ASSERT_TRUE(disk.write_file(kDataPath, small_content.bytes));
  expect_exact_resume(small_content);
  EXPECT_THAT(requested_generations, ElementsAre());
}

TEST_F(FileOutputTest, ReplacesLongerStagingOfOtherContent) {
  ASSERT_TRUE(disk.write_file(kDataPath, Content(9 * kGenerationBytes, 2).bytes));
  ASSERT_TRUE(disk.write_file(kStatePath, as_byte_span("RKCSTAGE")));
  expect_exact_resume(content);
}

TEST_F(FileOutputTest, ResumesAfterFullDiskWithSpaceForTheRestOnly) {
  ASSERT_TRUE(disk.write_file(kOutputPath, old_output));
  disk.set_capacity(4 * kGenerationBytes);
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Result<> result = fetch_content(content);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kIo);
    EXPECT_THAT(result.error().message, HasSubstr("No space left"));
    EXPECT_THAT(disk.list_directory("/").value(), ElementsAre("output", "output.rankcast-part"));
    EXPECT_EQ(disk.read_file(kOutputPath).value(), old_output);
  }
  disk.set_capacity(content.bytes.size() + (3 * 4096));
  expect_exact_resume(content);
  EXPECT_LE(requested_generations.size(), 4);
}

TEST_F(FileOutputTest, KeepsStagingAfterFailedRename) {
  inject_fault(DiskOperation::kRename, kOutputPath, DiskFault::kIoError);
  ASSERT_FALSE(fetch_content(content));
  disk.set_fault_injector({});
  expect_exact_resume(content);
  EXPECT_THAT(requested_generations, ElementsAre());
}

TEST_F(FileOutputTest, DiscardsStagingAfterFailedSync) {
  inject_fault(DiskOperation::kSyncData, kDataPath, DiskFault::kIoError);
  ASSERT_FALSE(fetch_content(content));
  EXPECT_TRUE(disk.read_file(kDataPath).value().empty());
  EXPECT_FALSE(disk.read_file(kOutputPath));
}

TEST_F(FileOutputTest, FailsIfItsDataFileIsReplaced) {
  bool is_replaced = false;
  disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& /*path*/) {
    if (operation == DiskOperation::kSyncData && !std::exchange(is_replaced, true)) {
      EXPECT_TRUE(disk.remove_file(kDataPath) && disk.write_file(kDataPath, old_output));
    }
    return DiskFault::kNone;
  });
  EXPECT_FALSE(fetch_content(content));
  EXPECT_FALSE(disk.read_file(kOutputPath));
  EXPECT_EQ(disk.read_file(kDataPath).value(), old_output);
}

TEST_F(FileOutputTest, DetectsLostWrites) {
  inject_fault(DiskOperation::kWrite, kDataPath, DiskFault::kSkip);
  const Result<> result = fetch_content(content);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("lost a write"));
  EXPECT_FALSE(disk.read_file(kOutputPath));
}

TEST_F(FileOutputTest, SwitchesContentAtAnyTimeBeforeTheCommit) {
  for (const size_t size_bytes : {size_t{0}, size_t{100}, content.bytes.size(), 8 * kGenerationBytes}) {
    const Content new_content(size_bytes, 2);
    bool was_verified = false;
    for (size_t operation_limit = 0; !was_verified; ++operation_limit) {
      SCOPED_TRACE(fmt::format("{} bytes after {} operations", size_bytes, operation_limit));
      Machine machine;
      ASSERT_TRUE(machine.disk.write_file(kDataPath, ByteSpan(content.bytes).first(2 * kGenerationBytes)));
      size_t operation_count = 0;
      machine.disk.set_fault_injector(
          [&](DiskOperation /*operation*/, const std::filesystem::path& /*path*/) {
            ++operation_count;
            return DiskFault::kNone;
          });
      RunningFetch run;
      ASSERT_TRUE(run.start_fetch(machine.disk, content));
      run.network.run_until([&] { return operation_count >= operation_limit || run.fetch->is_verified; },
                            10s);
      was_verified = run.fetch->is_verified;
      run.fetch->begin_content(run.network.get_time(), new_content);
      ASSERT_TRUE(run.finish_fetch());
      EXPECT_TRUE(machine.disk.read_file(kOutputPath) == new_content.bytes);
      EXPECT_THAT(machine.disk.list_directory("/").value(), ElementsAre("output"));
    }
  }
}

TEST_F(FileOutputTest, CommitsOnlyWhenPermitted) {
  for (const Content& new_content : {content, content, Content(0)}) {
    const Bytes previous_output = disk.read_file(kOutputPath).value_or(old_output);
    RunningFetch run;
    ASSERT_TRUE(run.start_fetch(disk, new_content));
    run.network.run_for(10s);
    EXPECT_TRUE(run.fetch->is_verified);
    EXPECT_FALSE(run.fetch->result.has_value());
    EXPECT_TRUE(disk.read_file(kOutputPath).value_or(old_output) == previous_output);
    EXPECT_TRUE(run.finish_fetch());
  }
}

TEST_F(FileOutputTest, KeepsCurrentOutputAfterStagingAStaleRecord) {
  ASSERT_TRUE(disk.write_file(kOutputPath, content.bytes));
  const Content stale_content(content.bytes.size(), 2);
  RunningFetch run;
  ASSERT_TRUE(run.start_fetch(disk, stale_content));
  run.network.run_for(10s);
  run.fetch->begin_content(run.network.get_time(), content);
  ASSERT_TRUE(run.finish_fetch());
  EXPECT_THAT(run.fetch->requested_generations, ElementsAre());
  EXPECT_TRUE(disk.read_file(kOutputPath) == content.bytes);
  EXPECT_THAT(disk.list_directory("/").value(), ElementsAre("output"));
}

TEST_F(FileOutputTest, RemovesDiscardedContent) {
  RunningFetch run;
  ASSERT_TRUE(run.start_fetch(disk, content));
  ASSERT_TRUE(run.network.run_until([&] { return !disk.read_file(kDataPath)->empty(); }, 10s));
  run.output->discard_content(run.network.get_time());
  run.network.run_for(10s);
  run.output->remove_unused_staging();
  EXPECT_THAT(disk.list_directory("/").value(), ElementsAre());
}

TEST_F(FileOutputTest, RefusesSecondFetchToTheSameOutput) {
  RunningFetch first_run;
  ASSERT_TRUE(first_run.start_fetch(disk, content));
  const Result<> result = fetch_content(content);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("another fetch is writing /output"));
  first_run.output.reset();
  expect_exact_resume(content);
}

}  // namespace
}  // namespace rankcast
