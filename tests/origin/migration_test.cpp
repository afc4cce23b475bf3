// Four stores that release 0.1.0 wrote while origins 0 and 1 could not reach origins 2 and 3. The fixture
// must never be regenerated: it stands for the stores that users already have.
#include <fstream>

#include "testbed/import/in_memory_manifest.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

const std::filesystem::path kFixtureDirectory = RANKCAST_FIXTURE_DIRECTORY "/store-v1-partitioned";

Bytes read_fixture_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

Bytes encode_text(std::string_view text) { return {text.begin(), text.end()}; }

ContentReference make_conflict_reference(std::string_view text) {
  return get_reference(make_manifest("/fixture/conflict", 1, as_byte_span(text), kTestPrivateKey));
}

class MigrationTest : public testing::Test {
 protected:
  MigrationTest() {
    const Bytes key_text = read_fixture_file(kFixtureDirectory / "publisher.pub");
    for (const size_t index : all_origins) {
      cluster.stop_origin(index);
      TestOrigin& origin = cluster.get_origin(index);
      origin.disk = {};
      origin.options.trust_store.add_key(parse_public_key_pem(as_string_view(key_text)).value());
      const auto directory = kFixtureDirectory / fmt::format("origin{}", index);
      for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
        if (!entry.is_regular_file()) continue;
        const auto path = kStoreDirectory / entry.path().lexically_relative(directory);
        EXPECT_TRUE(origin.disk.write_file(path, read_fixture_file(entry.path())));
      }
    }
  }

  void restart_all_origins() {
    for (const size_t index : all_origins) cluster.restart_origin(index);
  }

  void expect_merged_history(const OriginIndexes& indexes) {
    EXPECT_TRUE(cluster.serves_content(indexes, encode_text("minority"), "/fixture/minority"));
    EXPECT_TRUE(cluster.serves_content(indexes, encode_text("new"), "/fixture/replaced"));
    EXPECT_TRUE(cluster.serves_content(indexes, encode_text("kept"), "/fixture/resolved"));
    EXPECT_THAT(cluster.fetch_content(indexes, "/fixture/withdrawn"),
                has_error(ErrorCode::kNotFound, "unpublished"));
    for (const char* text : {"left", "right"})
      EXPECT_TRUE(
          cluster.serves_content(indexes, encode_text(text), to_string(make_conflict_reference(text))));
  }

  OriginIndexes all_origins = {0, 1, 2, 3};
  OriginCluster cluster{4};
};

TEST_F(MigrationTest, EveryOriginEndsWithTheMergedHistoryDespitePowerLosses) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    restart_all_origins();
    cluster.get_network().run_for(2ms * seed);
    for (const size_t index : all_origins) cluster.get_origin(index).disk.cut_power(seed);
  }
  restart_all_origins();
  cluster.get_network().run_for(10s);
  for (const size_t index : all_origins) {
    expect_merged_history({index});
    EXPECT_EQ(cluster.get_metric(index, "rankcast_store_publications"), 5);
  }
}

TEST_F(MigrationTest, OneHolderServesAloneButDeniesNothing) {
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, encode_text("new"), "/fixture/replaced"));
  EXPECT_THAT(cluster.fetch_content({0}, "/fixture/minority"), has_error(ErrorCode::kUnavailable, ""));
}

// The virtual clock is decades behind the timestamps of the fixture.
TEST_F(MigrationTest, NewRecordsFollowTheOldOnes) {
  restart_all_origins();
  EXPECT_THAT(cluster.publish_content(Bytes(1), {0, 1}, "/fixture/minority"),
              has_error(ErrorCode::kConflict, ""));
  ASSERT_THAT(cluster.publish_content(Bytes(1), {2, 3}, "/fixture/withdrawn"), is_success());
  EXPECT_TRUE(cluster.serves_content({0}, Bytes(1), "/fixture/withdrawn"));
  ASSERT_THAT(cluster.unpublish_name(make_conflict_reference("left"), {0}), is_success());
  EXPECT_TRUE(cluster.serves_content({1}, encode_text("right"), "/fixture/conflict"));
  EXPECT_THAT(cluster.fetch_content({1}, to_string(make_conflict_reference("left"))),
              has_error(ErrorCode::kNotFound, ""));
}

}  // namespace
}  // namespace rankcast::testbed
