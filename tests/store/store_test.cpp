#include "store/store.hpp"

#include <gmock/gmock.h>

#include "store/store_import.hpp"
#include "store/store_paths.hpp"
#include "testbed/disk/simulated_file_system.hpp"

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
    return import_contents({&request, 1}, {&target, 1}, kPrivateKey, {}).value().front();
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

TEST_F(StoreTest, SecondOpenFailsUntilTheFirstIsClosed) {
  {
    const Result<Store> first = open_store();
    EXPECT_THAT(open_store().error().message, HasSubstr("locked by another process"));
  }
  EXPECT_TRUE(open_store());
}

TEST_F(StoreTest, RefusesALaterFormatVersion) {
  ASSERT_TRUE(open_store());
  flip_bit(std::filesystem::path(kDirectory) / "identity", 4);
  EXPECT_THAT(open_store().error().message, HasSubstr("store format version 3 is not supported"));
}

TEST_F(StoreTest, FileNamesDoNotContainContentNames) {
  import_content("/..x/ä\\%2e%2e/*", 10);
  for (const auto& directory : {get_content_directory(kDirectory), get_record_directory(kDirectory)}) {
    EXPECT_THAT(disk.list_directory(directory).value(),
                testing::AllOf(testing::Not(testing::IsEmpty()),
                               testing::Each(testing::MatchesRegex("[0-9a-f]{64}\\.[a-z]+"))));
  }
}

TEST_F(StoreTest, DetectsACorruptByteAnywhereInARecord) {
  const Manifest manifest = import_content("/a", 10);
  const auto path =
      get_record_directory(kDirectory) / disk.list_directory(get_record_directory(kDirectory))->front();
  const Store store = open_store().value();
  for (size_t offset = 0; offset < disk.read_file(path)->size(); ++offset) {
    flip_bit(path, offset);
    const StoreRecords records = store.load_records().value();
    EXPECT_EQ(records.errors.size(), 1) << offset;
    EXPECT_TRUE(records.publications.empty());
    flip_bit(path, offset);
  }
  EXPECT_EQ(store.load_records()->publications.at(0).manifest, manifest);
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
