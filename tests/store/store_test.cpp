#include "store/store.hpp"

#include <gmock/gmock.h>

#include "store/store_paths.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/import/store_import.hpp"

namespace rankcast {
namespace {

using testing::HasSubstr;

constexpr const char* kDirectory = "/var/lib/store";
constexpr PrivateKey kPrivateKey{{1}};

class StoreTest : public testing::Test {
 protected:
  Result<Store> open_store(uint8_t new_id = 1) { return Store::open(disk, kDirectory, {{new_id}}); }

  Manifest import_content(const std::string& name, uint64_t size_bytes) {
    const ImportRequest request{name, 1, size_bytes, [](uint64_t offset, MutableByteSpan destination) {
                                  std::ranges::fill(destination,
                                                    static_cast<uint8_t>(offset / kGenerationBytes));
                                }};
    const ImportTarget target{&disk, kDirectory};
    return import_contents({&request, 1}, {&target, 1}, kPrivateKey).value().front();
  }

  void flip_bit(const std::filesystem::path& path, size_t offset) {
    Bytes bytes = disk.read_file(path).value();
    bytes.at(offset) ^= 2;
    ASSERT_TRUE(disk.write_file(path, bytes));
  }

  testbed::SimulatedFileSystem disk;
};

TEST_F(StoreTest, IdSurvivesPowerLoss) {
  const StoreId store_id = open_store(1)->get_id();
  disk.cut_power();
  EXPECT_EQ(open_store(2)->get_id(), store_id);
}

TEST_F(StoreTest, CopyStaysUnverifiedIfItsFirstStartCannotStoreThat) {
  import_content("/a", 10);
  testbed::SimulatedFileSystem copy;
  copy.copy_from(disk);
  copy.set_fault_injector([](testbed::DiskOperation /*operation*/, const std::filesystem::path& path) {
    return path == get_unverified_marker_path(kDirectory) ? testbed::DiskFault::kNoSpace
                                                          : testbed::DiskFault::kNone;
  });
  {
    const Result<Store> store = Store::open(copy, kDirectory, {{2}});
    copy.set_fault_injector([](const auto&... /*arguments*/) { return testbed::DiskFault::kNone; });
    ASSERT_TRUE(store->get_record_files().write_record(MembershipRecord{}, SpareUse::kAllowed));
  }
  EXPECT_TRUE(Store::open(copy, kDirectory, {{3}})->get_record_files().has_unverified_content());
}

TEST_F(StoreTest, SecondOpenFailsUntilTheFirstIsClosed) {
  {
    const Result<Store> first = open_store();
    EXPECT_THAT(open_store().error().message, HasSubstr("locked by another process"));
  }
  EXPECT_TRUE(open_store());
}

TEST_F(StoreTest, RefusesALaterFormatVersion) {
  ASSERT_TRUE(open_store());
  const auto path = std::filesystem::path(kDirectory) / "identity";
  Bytes identity = disk.read_file(path).value();
  identity.at(4) = 3;
  ASSERT_TRUE(disk.write_file(path, identity));
  EXPECT_THAT(open_store().error().message, HasSubstr("store format version 3 is not supported"));
}

TEST_F(StoreTest, FileNamesDoNotContainContentNames) {
  import_content("/..x/ä\\%2e%2e/*", 10);
  for (const auto& directory : {get_content_directory(kDirectory), get_record_directory(kDirectory)}) {
    EXPECT_THAT(disk.list_directory(directory).value(),
                testing::AllOf(testing::Not(testing::IsEmpty()),
                               testing::Each(testing::MatchesRegex("([0-9a-f]{64}|origins)\\.[a-z]+"))));
  }
}

TEST_F(StoreTest, RecordSurvivesACorruptByteAnywhereInOneCopy) {
  const Manifest manifest = import_content("/a", 10);
  const std::string file_name = disk.list_directory(get_record_directory(kDirectory))->front();
  const std::array paths = {get_record_directory(kDirectory) / file_name,
                            get_mirror_directory(kDirectory) / file_name};
  const Store store = open_store().value();
  for (size_t offset = 0; offset < disk.read_file(paths[0])->size(); ++offset) {
    // The four flips leave the first copy, both, the second and none corrupt.
    for (size_t flip_index = 0; flip_index < 4; ++flip_index) {
      flip_bit(paths[flip_index % 2], offset);
      const StoreRecords loaded = store.get_record_files().load_records().value();
      ASSERT_EQ(loaded.lost_files.size(), flip_index == 1 ? 1 : 0) << offset;
      if (flip_index == 1) continue;
      EXPECT_EQ(*std::get<CommittedRecord>(loaded.records.at(0).record).record.get_manifest(), manifest);
      EXPECT_EQ(loaded.records[0].has_both_copies, flip_index == 3);
    }
  }
}

TEST_F(StoreTest, WriteFailsUnlessBothCopiesAreDurable) {
  const Store store = open_store().value();
  const RecordFiles& files = store.get_record_files();
  const Manifest manifest = sign_manifest({.name = "/a"}, kPrivateKey);
  for (const auto& directory : {get_record_directory(kDirectory), get_mirror_directory(kDirectory)}) {
    ASSERT_TRUE(files.write_record(UploadRecord{manifest, false}, SpareUse::kAllowed));
    disk.set_fault_injector([&](testbed::DiskOperation /*operation*/, const std::filesystem::path& path) {
      return path.parent_path() == directory ? testbed::DiskFault::kIoError : testbed::DiskFault::kNone;
    });
    EXPECT_FALSE(files.write_record(UploadRecord{manifest, true}, SpareUse::kAllowed));
    disk.set_fault_injector({});
    EXPECT_FALSE(files.load_records()->records.at(0).has_both_copies);
  }
}

TEST_F(StoreTest, FingerprintSurvivesPowerLossButNotARestoreOrADeletedRecord) {
  uint8_t run_index = 0;
  const auto load_fingerprint = [&] { return open_store(++run_index)->get_record_files().get_fingerprint(); };
  const Digest fingerprint = load_fingerprint();
  import_content("/a", 10);
  disk.cut_power(1);
  EXPECT_EQ(load_fingerprint(), fingerprint);
  disk.copy_from(disk);
  const Digest restored_fingerprint = load_fingerprint();
  EXPECT_NE(restored_fingerprint, fingerprint);
  for (const auto& directory : {get_record_directory(kDirectory), get_mirror_directory(kDirectory)}) {
    EXPECT_EQ(load_fingerprint(), restored_fingerprint);
    ASSERT_TRUE(disk.remove_file(directory / disk.list_directory(directory)->front()));
  }
  EXPECT_NE(load_fingerprint(), restored_fingerprint);
}

TEST_F(StoreTest, FingerprintDoesNotDependOnTheMarksOfRestoredRecords) {
  const Digest fingerprint = open_store(1)->get_record_files().get_fingerprint();
  ASSERT_TRUE(open_store(2)->get_record_files().write_record(RestoredRecord{}, SpareUse::kAllowed));
  EXPECT_EQ(open_store(3)->get_record_files().load_records()->records.size(), 1);
  for (const auto& directory : {get_record_directory(kDirectory), get_mirror_directory(kDirectory)})
    ASSERT_TRUE(disk.remove_file(directory / get_record_file_name(RestoredRecord{})));
  EXPECT_EQ(open_store(4)->get_record_files().get_fingerprint(), fingerprint);
}

TEST_F(StoreTest, WitnessOfALaterFingerprintAppliesToEverySpellingOfTheDirectory) {
  const StoreId store_id = Store::open(disk, kDirectory, {{1}}, "/")->get_id();
  const std::string link_path = "/rankcast-" + to_string(store_id);
  const Digest fingerprint = Store::open(disk, kDirectory, {{2}}, "/")->get_record_files().get_fingerprint();
  testbed::SimulatedFileSystem later_disk;
  later_disk.copy_from(disk);
  ASSERT_NE(Store::open(later_disk, kDirectory, {{3}}, "/")->get_record_files().get_fingerprint(),
            fingerprint);

  const std::string directory = fmt::format("/.{}/", kDirectory);
  EXPECT_EQ(Store::open(disk, directory, {{4}}, "/")->get_record_files().get_fingerprint(), fingerprint);
  ASSERT_TRUE(disk.remove_file(link_path));
  ASSERT_TRUE(disk.create_link(link_path, later_disk.read_link(link_path).value()));
  EXPECT_NE(Store::open(disk, directory, {{5}}, "/")->get_record_files().get_fingerprint(), fingerprint);
}

TEST_F(StoreTest, ReadVerifiesThroughEveryLevelOfHashPages) {
  constexpr GenerationIndex kLastIndex = kHashesPerPage;
  const Manifest manifest = import_content("/a", (kLastIndex * kGenerationBytes) + 1);
  const Store store = open_store().value();
  Bytes buffer(kGenerationBytes);
  const auto is_readable = [&](GenerationIndex index) {
    return store.open_content(manifest, OpenMode::kRead)->read_generation(index, buffer).has_value();
  };
  EXPECT_TRUE(is_readable(kLastIndex));
  flip_bit(get_hash_pages_path(kDirectory, manifest.content_id), kSegmentBytes);
  EXPECT_TRUE(is_readable(0));
  EXPECT_FALSE(is_readable(kLastIndex));
  flip_bit(get_hash_pages_path(kDirectory, manifest.content_id), (2 * kSegmentBytes) + kDigestBytes);
  EXPECT_FALSE(is_readable(0));
}

}  // namespace
}  // namespace rankcast
