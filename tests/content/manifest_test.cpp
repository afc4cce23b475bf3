#include <gmock/gmock.h>

#include "content/layout.hpp"
#include "content/migrated_records.hpp"
#include "content/trust_store.hpp"
#include "testbed/import/in_memory_manifest.hpp"

namespace rankcast {
namespace {

constexpr PrivateKey kPrivateKey{{1}};
constexpr PrivateKey kOtherPrivateKey{{2}};

Manifest make_test_manifest(const std::string& name, uint64_t timestamp = 10,
                            std::string_view content = "abc") {
  return make_manifest(name, timestamp, as_byte_span(content), kPrivateKey);
}

TrustStore make_trust_store(const std::string& name_prefix) {
  TrustStore trust_store;
  trust_store.add_key(derive_public_key(kPrivateKey), name_prefix);
  return trust_store;
}

TEST(Manifest, LargestManifestRoundTrips) {
  const Manifest manifest = make_test_manifest(fmt::format("/{:a<{}}", "", kMaxNameBytes - 1));
  EXPECT_EQ(encode_manifest(manifest).size(), 691U);
  EXPECT_EQ(parse_manifest(encode_manifest(manifest)), manifest);
}

// The expected values were computed from docs/content-format.md with Python's hashlib and `openssl pkeyutl`.
TEST(Manifest, MatchesTheDocumentedFormat) {
  const Manifest manifest = make_manifest("/a", 10, Bytes(kGenerationBytes + 1), kPrivateKey);
  EXPECT_EQ(to_string(manifest.content_id),
            "64b971fcf48652ef5ee4da4476eaa8b7db062915b28154f75a233b346234d7ff");
  EXPECT_EQ(format_hex(compute_sha256(encode_manifest(manifest))),
            "3337969cedf19c2d7c3cc7ddafe70d24d0fed26ce55a9a75fa67234dff5a726f");
}

TEST(Manifest, ContentIdDependsOnlyOnTheBytes) {
  EXPECT_EQ(make_test_manifest("/a", 1).content_id, make_test_manifest("/b", 2).content_id);
  EXPECT_NE(make_test_manifest("/a").content_id, make_test_manifest("/a", 10, "abd").content_id);
}

TEST(Manifest, EveryAlteredOrTruncatedEncodingIsRefused) {
  const TrustStore trust_store = make_trust_store("/");
  const Bytes encoding = encode_manifest(make_test_manifest("/a/b"));
  for (size_t index = 0; index < encoding.size(); ++index) {
    Bytes altered = encoding;
    altered[index] ^= 2;
    const std::optional<Manifest> manifest = parse_manifest(altered);
    EXPECT_FALSE(manifest && trust_store.verify_manifest(*manifest)) << index;
    EXPECT_FALSE(parse_manifest(ByteSpan(encoding).first(index))) << index;
  }
}

TEST(Manifest, RejectsSizeAboveTheLimit) {
  EXPECT_TRUE(parse_manifest(encode_manifest({.name = "/a", .size_bytes = kMaxContentBytes})));
  EXPECT_FALSE(parse_manifest(encode_manifest({.name = "/a", .size_bytes = kMaxContentBytes + 1})));
}

TEST(TrustStore, EnforcesKeyAndPrefix) {
  const TrustStore trust_store = make_trust_store("/a");
  EXPECT_TRUE(trust_store.verify_manifest(make_test_manifest("/a/b")));
  EXPECT_THAT(trust_store.verify_manifest(make_test_manifest("/ab")).error().message,
              testing::HasSubstr("only for /a"));
  EXPECT_EQ(trust_store.verify_manifest(make_manifest("/a/b", 1, {}, kOtherPrivateKey)).error().code,
            ErrorCode::kUntrusted);
  for (const std::string name : {"/a/b", "/b"}) {
    const NameRecord record =
        sign_name_record(1, make_tombstone({name}, 1, kPrivateKey), RecordStage::kCommitted, kPrivateKey);
    EXPECT_EQ(trust_store.verify_record(record, RecordStage::kCommitted).has_value(), name == "/a/b");
  }
}

TEST(NameRecord, EveryAlteredEncodingAndTheOtherStageAreRefused) {
  const NameRecord record =
      sign_name_record(5, make_test_manifest("/a"), RecordStage::kCommitted, kOtherPrivateKey);
  EXPECT_TRUE(has_valid_signatures(record, RecordStage::kCommitted));
  EXPECT_FALSE(has_valid_signatures(record, RecordStage::kProposed));
  Bytes encoding;
  ByteWriter writer(encoding);
  write_name_record(writer, record);
  for (size_t index = 0; index < encoding.size(); ++index) {
    Bytes altered = encoding;
    altered[index] ^= 2;
    ByteReader reader(altered);
    EXPECT_FALSE(has_valid_signatures(read_name_record(reader), RecordStage::kCommitted) &&
                 reader.is_complete())
        << index;
  }
}

TEST(RecordSet, ResultDoesNotDependOnTheOrderOfAdditions) {
  const Manifest pinned = make_test_manifest("/a", 12, "pinned");
  const Manifest survivor = make_test_manifest("/a", 11, "survivor");
  const std::array<NameChange, 5> changes = {make_test_manifest("/a", 5),
                                             make_tombstone({"/a"}, 10, kPrivateKey), survivor, pinned,
                                             make_tombstone(get_reference(pinned), 13, kPrivateKey)};
  std::array<size_t, changes.size()> order = {0, 1, 2, 3, 4};
  do {
    RecordSet records;
    for (const size_t index : order)
      records.add_record(std::make_shared<NameRecord>(NameRecord{0, changes[index]}));
    EXPECT_THAT(records.list_manifests(), testing::ElementsAre(testing::Pointee(survivor)));
    records.add_record(std::make_shared<NameRecord>(NameRecord{1, changes[0]}));
    EXPECT_THAT(records.get_records(), testing::SizeIs(1));
    EXPECT_EQ(records.find_manifest({"/a"})->timestamp, 5);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Tombstone, RevokesOnlyMatchingManifestsUpToItsTimestamp) {
  const Tombstone tombstone = make_tombstone({.name = "/a"}, 10, kPrivateKey);
  EXPECT_TRUE(is_revoked_by(make_test_manifest("/a", 10), tombstone));
  EXPECT_FALSE(is_revoked_by(make_test_manifest("/a", 11), tombstone));
  EXPECT_FALSE(is_revoked_by(make_test_manifest("/a/b", 10), tombstone));
  EXPECT_FALSE(is_revoked_by(make_test_manifest("/a"),
                             make_tombstone({.name = "/a", .content_id = ContentId{}}, 10, kPrivateKey)));
}

TEST(Tombstone, EveryAlteredEncodingIsRefused) {
  const Tombstone tombstone = make_tombstone({.name = "/a", .content_id = ContentId{}}, 10, kPrivateKey);
  Bytes encoding;
  ByteWriter writer(encoding);
  write_tombstone(writer, tombstone);
  ByteReader intact_reader(encoding);
  EXPECT_EQ(read_tombstone(intact_reader), tombstone);
  for (size_t index = 0; index < encoding.size(); ++index) {
    Bytes altered = encoding;
    altered[index] ^= 2;
    ByteReader reader(altered);
    EXPECT_FALSE(has_valid_signature(read_tombstone(reader)) && reader.is_complete()) << index;
  }
}

}  // namespace
}  // namespace rankcast
