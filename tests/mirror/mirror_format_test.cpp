#include "mirror/mirror_format.hpp"

#include <gmock/gmock.h>

#include "entitlement/token.hpp"

namespace rankcast {
namespace {

class MirrorFormatTest : public testing::Test {
 public:
  static constexpr NetworkKey kNetworkKey{{2}};
  static constexpr PrivateKey kPublisherKey{{1}};
  static constexpr PrivateKey kIssuerKey{{5}};

  MirrorFormatTest() {
    EXPECT_TRUE(trust_store.add_keys_pem(format_root_key_pem(publisher->get_root_key())));
  }

  IdentityPointer publisher = enroll_self(kNetworkKey, Role::kPublisher);
  TrustStore trust_store;
  Manifest manifest = sign_manifest(
      {.name = "/game/1", .size_bytes = (65 * kGenerationBytes) + 1, .tree_root = {3}}, kPublisherKey);
  MirrorRecord record{sign_name_record(1, manifest, RecordStage::kCommitted, kPublisherKey), 1000, 0ms};
  MirrorRecordFile file{"/game/1"};
};

TEST_F(MirrorFormatTest, AcceptsARecordUntilItExpires) {
  const Bytes bytes = file.seal_record(record, *publisher, 0);
  EXPECT_TRUE(file.open_record(bytes, trust_store, 999) == record);
  EXPECT_FALSE(file.open_record(bytes, trust_store, 1000));
}

TEST_F(MirrorFormatTest, RefusesEachChangedOrMissingByte) {
  const Bytes bytes = file.seal_record(record, *publisher, 0);
  for (size_t index = 0; index < bytes.size(); ++index) {
    Bytes changed_bytes = bytes;
    changed_bytes[index] ^= 1;
    EXPECT_FALSE(file.open_record(changed_bytes, trust_store, 0)) << index;
    EXPECT_FALSE(file.open_record(ByteSpan(bytes).first(index), trust_store, 0)) << index;
  }
}

TEST_F(MirrorFormatTest, RefusesTheSignatureOfARouterOrOfAnotherNetwork) {
  for (const IdentityPointer& signer :
       {enroll_self(kNetworkKey, Role::kRouter), enroll_self({{9}}, Role::kPublisher)})
    EXPECT_FALSE(file.open_record(file.seal_record(record, *signer, 0), trust_store, 0));
}

TEST_F(MirrorFormatTest, HidesARestrictedNameAndItsContent) {
  for (const NameKeys& root_keys : derive_root_keys(kIssuerKey)) {
    const MirrorRecordFile restricted_file{file.name, derive_name_keys(root_keys, "/", file.name)};
    const Bytes bytes = restricted_file.seal_record(record, *publisher, 0);
    EXPECT_THAT(std::string(as_string_view(bytes)), testing::Not(testing::HasSubstr(file.name)));
    EXPECT_NE(restricted_file.get_path(), file.get_path());
    EXPECT_TRUE(restricted_file.open_record(bytes, trust_store, 0) == record);
    const MirrorRecordFile other_file{file.name, derive_name_keys(root_keys, "/", "/game/2")};
    EXPECT_EQ(other_file.open_record(bytes, trust_store, 0).error().code, ErrorCode::kUntrusted);
  }
  EXPECT_THAT(MirrorContentFiles(manifest, Digest{4}).get_directory(),
              testing::Not(testing::HasSubstr(to_string(manifest.content_id))));
}

TEST_F(MirrorFormatTest, TokenDecryptsOnlyRecordsFromBeforeTheEndOfItsLastDay) {
  constexpr uint64_t kDay = 24h / 1us;
  constexpr uint64_t kWriteTime = (20'000 * kDay) + 5;
  record.expiry_time = kWriteTime + (kMaxMirrorDuration / 1us);
  const NameKeys name_keys = derive_name_keys(derive_root_keys(kIssuerKey).front(), "/", file.name);
  const Bytes bytes = MirrorRecordFile{file.name, name_keys}.seal_record(record, *publisher, kWriteTime);
  EXPECT_LT(bytes.size() + 8192, kMaxMirrorRecordBytes);
  // `claimed_day` is what a modified client would pass for its token.
  const auto open_record = [&](uint64_t expiry_time, DayIndex claimed_day) {
    const ConsoleKey console_key{{7}};
    const Token token = IssuerKey(kIssuerKey)
                            .issue_token("/game", derive_sealing_key(console_key.bytes), expiry_time)
                            .value();
    const NameKeys keys =
        unpack_token_keys(open_sealed_key(token.sealed_content_key, console_key.bytes).value(), claimed_day);
    return MirrorRecordFile{file.name, derive_name_keys(keys, "/game", file.name)}.open_record(
        bytes, trust_store, kWriteTime);
  };
  for (const uint64_t time :
       {20'000 * kDay, kWriteTime + kDay, record.expiry_time + (kMaxTokenLifetime / 1us)})
    EXPECT_TRUE(open_record(time, get_day_index(time)) == record);
  EXPECT_EQ(open_record((20'000 * kDay) - 1, 19'999).error().code, ErrorCode::kNotEntitled);
  EXPECT_FALSE(open_record((20'000 * kDay) - 1, 20'000));
}

TEST_F(MirrorFormatTest, LocatesGenerationsAndHashPages) {
  const MirrorContentFiles files(manifest);
  EXPECT_EQ(files.get_object_path(65), "content/" + to_string(manifest.content_id) + "/64");
  EXPECT_EQ(files.get_end_offset(65), kGenerationBytes + 1);
  EXPECT_EQ(files.get_object_range(66), (GenerationRange{66, 67}));
  EXPECT_EQ(files.get_end_offset(66), 66 * kDigestBytes);
  EXPECT_EQ(MirrorContentFiles(manifest, Digest{}).get_end_offset(65),
            kGenerationBytes + 1 + (2 * kFrameTagBytes));
}

}  // namespace
}  // namespace rankcast
