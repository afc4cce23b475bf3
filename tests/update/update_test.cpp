#include <gmock/gmock.h>

#include "io/posix_file_system.hpp"
#include "tests/update/tree_fixture.hpp"
#include "update/outputs/output.hpp"

namespace rankcast {
namespace {

using testing::HasSubstr;
using TreeUpdateTest = TreeFixture;

constexpr size_t kMegabyte = 1'000'000;

Snapshot make_game(size_t pak_bytes) {
  return make_directory_snapshot({{"bin/game", {EntryType::kExecutable, make_random_text(50'000, 1)}},
                                  {"data/pak", {EntryType::kFile, make_random_text(pak_bytes, 2)}}});
}

/// Applies one random change to the entries or to the bytes of a file.
void mutate_snapshot(Snapshot& snapshot, Random& random) {
  const auto make_path = [&] {
    return fmt::format("{}/{}", random.sample_below(3), random.sample_below(4))
        .substr(0, random.sample_below(8) == 0 ? 1 : 3);
  };
  const std::string path = make_path();
  const auto source = snapshot.find(random.sample_below(2) == 0 ? path : make_path());
  EntryData entry{random.sample_below(4) == 0 ? EntryType::kExecutable : EntryType::kFile,
                  source == snapshot.end() ? "" : source->second.bytes};
  const auto size_bytes = static_cast<size_t>(random.sample_log_uniform(1, 600'000));
  const size_t offset = random.sample_below(entry.bytes.size() + 1);
  switch (random.sample_below(8)) {
    case 0:
      entry = {EntryType::kLink, make_path()};
      break;
    case 1:
      entry = {EntryType::kDirectory};
      break;
    case 2:
      entry.bytes.erase(offset, size_bytes);
      break;
    case 3:
      entry.bytes.insert(offset, 4 * size_bytes, '\0');
      break;
    case 4:
      for (size_t index = offset; index < entry.bytes.size(); index += 37) ++entry.bytes[index];
      break;
    default:
      entry.bytes.insert(offset, make_random_text(size_bytes, random()));
  }
  std::erase_if(snapshot, [&](const auto& other) { return other.first.starts_with(path); });
  snapshot[path] = std::move(entry);
  snapshot = make_directory_snapshot(std::move(snapshot));
}

TEST_F(TreeUpdateTest, OnlyAFirstInstallationRequestsDataTogetherWithTheFooter) {
  const Snapshot snapshot =
      make_directory_snapshot({{"pak", {EntryType::kFile, make_random_text(6 * kMegabyte, 1)}}});
  const Version version = publish_tree(snapshot);
  const auto count_initial_requests = [&] {
    MemoryFetch fetch(contents);
    const auto output = open_output(disk, fetch.executor, kOutputPath, {}).value();
    fetch.begin_content(*output, version);
    while (fetch.executor.run_step()) continue;
    output->remove_unused_staging();
    return fetch.get_open_request_count();
  };
  EXPECT_EQ(count_initial_requests(), 5);
  EXPECT_EQ(expect_installation(version, snapshot), version->size_bytes);
  EXPECT_EQ(count_initial_requests(), 1);
}

TEST_F(TreeUpdateTest, AnyVersionOfARandomHistoryUpdatesToAnyOther) {
  channel_name = "/game/stable";  // Distant versions can have no path in common.
  Random random(1);
  std::vector<Snapshot> snapshots{make_directory_snapshot({})};
  std::vector<Version> versions{publish_tree(snapshots.back())};
  while (versions.size() < 16) {
    expect_installation(versions.back(), snapshots.back());
    Snapshot snapshot = snapshots.back();
    for (int count = 0; count < 6; ++count) mutate_snapshot(snapshot, random);
    const auto key = versions.size() % 3 == 0
                         ? std::optional(ReleaseKey{{static_cast<uint8_t>(versions.size())}})
                         : std::nullopt;
    versions.push_back(publish_tree(snapshot, {versions.back()}, key));
    snapshots.push_back(std::move(snapshot));
  }
  for (int count = 0; count < 32; ++count) {
    if (count % 4 == 0) disk = {};
    write_snapshot(disk, {});
    const size_t index = random.sample_below(versions.size());
    expect_installation(versions[index], snapshots[index]);
  }
}

TEST_F(TreeUpdateTest, ScatteredEditsCostOnlyTheirDeltaFromEachBase) {
  std::vector<Snapshot> snapshots{make_game(3 * kMegabyte)};
  std::vector<Version> bases;
  for (const size_t stride_bytes : {200, 301}) {
    bases.insert(bases.begin(), publish_tree(snapshots.back(), bases));
    std::string& pak = snapshots.emplace_back(snapshots.back())["data/pak"].bytes;
    for (size_t offset = 0; offset < pak.size(); offset += stride_bytes) ++pak[offset];
    std::rotate(pak.begin(), pak.begin() + 777'777, pak.end());
  }
  const Version version = publish_tree(snapshots.back(), bases);
  for (const Snapshot& initial : snapshots) {
    disk = {};
    write_snapshot(disk, initial);
    EXPECT_LT(expect_installation(version, snapshots.back()), 10'000U);
  }
}

TEST_F(TreeUpdateTest, NewDataInSeveralFilesIsFetchedOnce) {
  Snapshot snapshot = make_game(1000);
  const Version first = publish_tree(snapshot);
  write_snapshot(disk, snapshot);
  const std::string asset = make_random_text(6 * kMegabyte, 3);
  snapshot["data/level1"] = {EntryType::kFile, asset};
  snapshot["data/pak"].bytes += asset.substr(0, 2 * kMegabyte);
  EXPECT_LT(expect_installation(publish_tree(snapshot, {first}), snapshot), asset.size() + 100'000);
}

TEST_F(TreeUpdateTest, LargeIndexIsPatched) {
  Snapshot snapshot = make_game(1000);
  for (size_t index = 0; index < 600; ++index) {
    snapshot[std::to_string(index)] = {EntryType::kLink,
                                       format_hex(as_byte_span(make_random_text(1000, index)))};
  }
  const Version first = publish_tree(snapshot);
  expect_installation(first, snapshot);
  snapshot["data/pak"].bytes += "second";
  const Version second = publish_tree(snapshot, {first});
  const uint64_t patched_bytes = expect_installation(second, snapshot);
  ASSERT_TRUE(disk.write_file("/games/output.rankcast/index", as_byte_span("damaged")));
  EXPECT_LT(patched_bytes, expect_installation(second, snapshot));
}

TEST_F(TreeUpdateTest, OlderOrDamagedOutputIsReusedByChunks) {
  Snapshot snapshot = make_game(12 * kMegabyte);
  const Snapshot oldest = snapshot;
  const Version first = publish_tree(snapshot);
  snapshot["data/pak"].bytes.insert(100, "second");
  const Version second = publish_tree(snapshot, {first});
  Snapshot damaged = snapshot;
  damaged["data/pak"].bytes[5 * kMegabyte] ^= 1;
  snapshot["data/pak"].bytes.insert(2 * kMegabyte, "third");
  const Version third = publish_tree(snapshot, {second});
  EXPECT_LT(third->size_bytes, 100'000U);

  write_snapshot(disk, oldest);
  EXPECT_LT(expect_installation(third, snapshot), 200'000U);
  write_snapshot(disk, damaged);
  EXPECT_LT(expect_installation(third, snapshot), 2 * kMegabyte);
}

TEST_F(TreeUpdateTest, UnreadableFileIsReplaced) {
  Snapshot snapshot = make_game(kMegabyte);
  const Version first = publish_tree(snapshot);
  write_snapshot(disk, snapshot);
  snapshot["data/pak"].bytes.insert(100, "second");
  // The scan still succeeds, so the delta is the first to fail.
  size_t read_count = 0;
  disk.set_fault_injector([&](testbed::DiskOperation operation, const std::filesystem::path& path) {
    const bool fails =
        operation == testbed::DiskOperation::kRead && path.filename() == "pak" && ++read_count > 1;
    return fails ? testbed::DiskFault::kIoError : testbed::DiskFault::kNone;
  });
  EXPECT_GT(install_version(publish_tree(snapshot, {first})).value(), kMegabyte);
  disk.set_fault_injector({});
  EXPECT_EQ(read_snapshot(disk), snapshot);
}

TEST_F(TreeUpdateTest, CompactionBoundsAFreshInstallAfterManyVersions) {
  Snapshot snapshot = make_game(5 * kMegabyte);
  Version version = publish_tree(snapshot);
  const uint64_t repacked_bytes = version->size_bytes;
  Random random(3);
  uint64_t uploaded_bytes = 0;
  for (size_t count = 0; count < kMaxReferencedContentCount + 8; ++count) {
    snapshot["data/pak"].bytes.replace(random.sample_below(4 * kMegabyte), 30'000,
                                       make_random_text(30'000, random()));
    snapshot[fmt::format("data/note{}", count)] = {EntryType::kFile, std::to_string(count)};
    version = publish_tree(snapshot, {version});
    uploaded_bytes += version->size_bytes;
  }
  EXPECT_LT(expect_installation(version, snapshot), repacked_bytes * 115 / 100);
  EXPECT_LT(uploaded_bytes, 10 * repacked_bytes);
}

TEST_F(TreeUpdateTest, DiskSpaceIsCheckedBeforeTheDownload) {
  const Snapshot snapshot = make_game(2 * kMegabyte);
  const Version version = publish_tree(snapshot);
  disk.set_capacity(kMegabyte);
  EXPECT_THAT(install_version(version).error().message, HasSubstr("more bytes must be free"));
  EXPECT_EQ(disk.list_directory("/games").value(), std::vector<std::string>{"other"});

  disk.set_capacity(2'200'000);
  EXPECT_FALSE(install_version(version, [&] { return disk.get_used_bytes() > kMegabyte; }));
  expect_installation(version, snapshot);
}

TEST_F(TreeUpdateTest, FilesThatNoReleaseListedAreKept) {
  const Snapshot first = make_directory_snapshot(
      {{"maps/one", {EntryType::kFile, "1"}}, {"settings", {EntryType::kFile, "default"}}});
  const Version first_version = publish_tree(first);
  const Version second_version = publish_tree(make_directory_snapshot({}), {first_version});
  expect_installation(first_version, first);
  Snapshot saves = make_directory_snapshot({{"maps/custom", {EntryType::kFile, "mine"}}});
  write_snapshot(disk, saves);

  const Snapshot installed = read_snapshot(disk);
  const Version conflicting_version =
      publish_tree(make_directory_snapshot({{"maps", {EntryType::kFile, "archive"}}}));
  EXPECT_THAT(install_version(conflicting_version).error().message, HasSubstr("maps/custom"));
  EXPECT_EQ(read_snapshot(disk), installed);

  expect_installation(second_version, saves);
  saves["settings"] = {EntryType::kFile, "written by the game"};
  write_snapshot(disk, saves);
  expect_installation(second_version, saves);
}

TEST_F(TreeUpdateTest, NewerRecordReplacesTheContentAtAnyStep) {
  const Snapshot tree = make_game(1'200'000);
  const Snapshot packed_file{{"", {EntryType::kFile, make_random_text(1'200'000, 3)}}};
  const Snapshot other_file{{"", {EntryType::kFile, make_random_text(1000, 4)}}};
  const std::vector<std::pair<Version, Snapshot>> versions{{publish_tree(tree), tree},
                                                           {publish_tree(packed_file), packed_file},
                                                           {publish_tree(other_file), other_file}};
  const Version plain_version = publish_content(Bytes(600'000, 1), ContentFormat::kFile);
  for (const Version& first_version : {versions[0].first, versions[1].first, plain_version}) {
    for (size_t step_count = 0;; ++step_count) {
      const auto& [version, expected] = versions[step_count % versions.size()];
      disk = {};
      write_snapshot(disk, {});
      MemoryFetch fetch(contents);
      const auto output = open_output(disk, fetch.executor, kOutputPath).value();
      fetch.begin_content(*output, first_version);
      size_t count = 0;
      EXPECT_FALSE(fetch.run_fetch([&] { return count++ == step_count || fetch.is_verified; }));
      fetch.begin_content(*output, version);
      ASSERT_TRUE(fetch.run_fetch());
      ASSERT_EQ(read_snapshot(disk), expected);
      if (count <= step_count) break;
    }
  }
}

TEST_F(TreeUpdateTest, KeptEntryThatChangesAfterTheScanFailsTheCommit) {
  const Snapshot tree = make_game(1000);
  const Snapshot packed_file{{"", {EntryType::kFile, "original"}}};
  for (const auto& [snapshot, path] :
       {std::pair(tree, "/games/output/data/pak"), std::pair(packed_file, "/games/output")}) {
    const Version version = publish_tree(snapshot);
    disk = {};
    write_snapshot(disk, snapshot);
    MemoryFetch fetch(contents);
    const auto output = open_output(disk, fetch.executor, kOutputPath).value();
    fetch.begin_content(*output, version);
    EXPECT_FALSE(fetch.run_fetch([&] { return fetch.is_verified; }));
    ASSERT_TRUE(disk.write_file(path, as_byte_span("overwritten")));
    const Result<> result = fetch.run_fetch();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().message, fmt::format("{} has changed during the fetch", path));
  }
}

TEST_F(TreeUpdateTest, BitThatFlipsInStagingIsNotInstalled) {
  const Snapshot packed_file{{"", {EntryType::kFile, make_random_text(3 * kMegabyte, 2)}}};
  for (const Snapshot& snapshot : {make_game(3 * kMegabyte), packed_file}) {
    const Version version = publish_tree(snapshot);
    disk = {};
    write_snapshot(disk, {});
    bool is_flipped = false;
    disk.set_fault_injector([&](testbed::DiskOperation operation, const std::filesystem::path& path) {
      // The flip is in the last piece, and follows the check of its hash.
      const bool is_complete =
          disk.get_status(path).value().value_or(FileStatus()).size_bytes == 3 * kMegabyte;
      const bool is_read_back =
          operation == testbed::DiskOperation::kSyncData || operation == testbed::DiskOperation::kRead;
      if (is_complete && is_read_back && !std::exchange(is_flipped, true))
        disk.flip_bit(path, 3 * kMegabyte - 1, testbed::DiskLayer::kPageCache);
      return testbed::DiskFault::kNone;
    });
    const Result<uint64_t> result = install_version(version);
    disk.set_fault_injector({});
    ASSERT_TRUE(is_flipped);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("the staged copy of"));
    EXPECT_EQ(read_snapshot(disk), Snapshot());
    EXPECT_LT(expect_installation(version, snapshot), 2 * kMegabyte);
  }
}

TEST_F(TreeUpdateTest, WriteToAStagedSingleFileAtAnyCallIsNotInstalled) {
  constexpr const char* kDataPath = "/games/output.rankcast-part";
  const Snapshot old_file{{"", {EntryType::kFile, make_random_text(1000, 1)}}};
  const Snapshot new_file{{"", {EntryType::kFile, old_file.at("").bytes + make_random_text(1000, 2)}}};
  const Version version = publish_tree(new_file, {publish_tree(old_file)});
  size_t failure_count = 0;
  for (size_t write_index = 0, call_count = 1; write_index < call_count; ++write_index) {
    SCOPED_TRACE(write_index);
    disk = {};
    write_snapshot(disk, old_file);
    call_count = 0;
    disk.set_fault_injector([&](testbed::DiskOperation /*operation*/, const std::filesystem::path& /*path*/) {
      if (call_count++ != write_index) return testbed::DiskFault::kNone;
      if (const auto file = disk.open_file(kDataPath, OpenMode::kReadWrite)) {
        EXPECT_TRUE((*file)->write_at(0, as_byte_span("damage")));
      }
      return testbed::DiskFault::kNone;
    });
    const Result<uint64_t> result = install_version(version);
    disk.set_fault_injector({});
    failure_count += result ? 0 : 1;
    const Snapshot output = read_snapshot(disk);
    EXPECT_TRUE(output == (result ? new_file : old_file));
    expect_installation(version, new_file);
  }
  EXPECT_GE(failure_count, 3U);
}

TEST_F(TreeUpdateTest, RepairDisplacesALargeDamagedFile) {
  const Snapshot snapshot = make_game(3 * kMegabyte);
  const Version version = publish_tree(snapshot);
  expect_installation(version, snapshot);
  disk.flip_bit("/games/output/data/pak", 0, testbed::DiskLayer::kPageCache);
  expect_installation(version, snapshot);
  EXPECT_EQ(disk.list_directory("/games/output.rankcast/displaced").value().size(), 1);
  EXPECT_LT(disk.get_used_bytes(), 7 * kMegabyte);
}

TEST_F(TreeUpdateTest, ReadsFormat1) {
  const auto read_fixture = [](const char* name) {
    const std::string text =
        read_text_file(fmt::format(RANKCAST_FIXTURE_DIRECTORY "/tree-v1/{}", name)).value();
    return Bytes(text.begin(), text.end());
  };
  const Snapshot first =
      make_directory_snapshot({{"bin/game", {EntryType::kExecutable, make_random_text(500, 1)}},
                               {"data", {EntryType::kFile, make_random_text(500, 2)}},
                               {"start", {EntryType::kLink, "bin/game"}}});
  Snapshot second = first;
  second.erase("start");
  second["data"].bytes.insert(100, "second");
  second["extra"] = {EntryType::kDirectory};
  const Version first_version = publish_content(read_fixture("first"), ContentFormat::kTree);
  const Version second_version =
      publish_content(read_fixture("second"), ContentFormat::kTree, ReleaseKey{{1}});
  expect_installation(second_version, second);
  ASSERT_TRUE(disk.write_file("/games/output.rankcast/installed", read_fixture("installed")));
  expect_installation(first_version, first);
  contents[second_version->content_id][0] ^= 1;  // Damages the pack, so that only the delta can succeed.
  expect_installation(second_version, second);
}

TEST_F(TreeUpdateTest, MalformedContentChangesNothing) {
  const Snapshot snapshot = make_directory_snapshot({{"file", {EntryType::kFile, make_random_text(100, 1)}}});
  const Bytes content = contents.at(publish_tree(snapshot)->content_id);
  // The first offset is in the file's bytes, and the last one is the format version.
  for (const size_t offset : {size_t{50}, content.size() - 2, content.size() - 1}) {
    Bytes damaged_content = content;
    damaged_content[offset] ^= 2;
    EXPECT_FALSE(install_version(publish_content(damaged_content, ContentFormat::kTree)));
  }
  EXPECT_FALSE(install_version(publish_content({}, ContentFormat::kTree)));
  EXPECT_EQ(read_snapshot(disk), Snapshot());
}

}  // namespace
}  // namespace rankcast
