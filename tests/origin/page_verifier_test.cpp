#include "names/page_verifier.hpp"

#include "names/catalog_listing.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class PageVerifierTest : public testing::Test {
 protected:
  NameRecord add_change(uint64_t sequence_number, const NameChange& change) {
    NameRecord record = sign_name_record(sequence_number, change, RecordStage::kCommitted, kTestPrivateKey);
    catalog.add_unlogged_record(record);
    return record;
  }

  NameRecord publish_name(const std::string& name) {
    return add_change(1, sign_manifest({.name = name, .content_id = {{1}}}, kTestPrivateKey));
  }

  NameRecord set_channel(uint64_t sequence_number) {
    return add_change(sequence_number, sign_channel_pointer({.name = "/c",
                                                             .target = first_record.get_reference(),
                                                             .target_sequence_number = 1,
                                                             .timestamp = sequence_number},
                                                            kTestPrivateKey));
  }

  /// Returns whether the origin signs `records` as the whole listing.
  bool accepts_page(const std::vector<NameRecord>& records, uint64_t query_id = 1) {
    std::vector<DirectoryRow> rows;
    rows.reserve(records.size());
    rows.reserve(records.size());
    for (const NameRecord& record : records) rows.push_back({.record = record});
    return verifier.choose_digest({.query_id = query_id, .page_records = records}, {.name_prefix = "/"}) ==
           compute_listing_digest(rows);
  }

  Catalog catalog{make_trust_store()};
  PageVerifier verifier{catalog};
  NameRecord first_record;
};

TEST_F(PageVerifierTest, PageMayOmitOnlyNamesThatFollowTheFirstQuery) {
  first_record = publish_name("/a");
  EXPECT_FALSE(accepts_page({}));
  const NameRecord second_record = publish_name("/b");
  publish_name("/d");
  EXPECT_TRUE(accepts_page({first_record}));
  EXPECT_TRUE(accepts_page({first_record, second_record}));
  EXPECT_FALSE(accepts_page({second_record}));
  EXPECT_FALSE(accepts_page({first_record, second_record}, 2));
}

TEST_F(PageVerifierTest, PageMayShowOnlyWithdrawnNamesThatTheFirstQueryHasSeen) {
  first_record = publish_name("/a");
  EXPECT_TRUE(accepts_page({first_record}));
  add_change(2, make_tombstone({"/a"}, 1, kTestPrivateKey));
  EXPECT_TRUE(accepts_page({first_record}));
  EXPECT_TRUE(accepts_page({}));
  EXPECT_FALSE(accepts_page({first_record}, 2));
}

TEST_F(PageVerifierTest, ChannelMayHaveAnySignedVersionSinceTheFirstQuery) {
  first_record = publish_name("/a");
  const NameRecord outdated_record = set_channel(1);
  set_channel(2);
  EXPECT_FALSE(accepts_page({}));
  const NameRecord intermediate_record = set_channel(3);
  set_channel(4);
  EXPECT_TRUE(accepts_page({first_record, intermediate_record, first_record}));
  EXPECT_FALSE(accepts_page({first_record, outdated_record, first_record}));
  EXPECT_FALSE(accepts_page({first_record}));
  EXPECT_FALSE(accepts_page({first_record, intermediate_record}));
  EXPECT_FALSE(accepts_page({first_record, intermediate_record, intermediate_record}));
  NameRecord forged_record = outdated_record;
  forged_record.sequence_number = 3;
  EXPECT_FALSE(accepts_page({first_record, forged_record, first_record}));
}

}  // namespace
}  // namespace rankcast::testbed
