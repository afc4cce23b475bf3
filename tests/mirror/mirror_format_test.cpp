#include "mirror/mirror_format.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

class MirrorFormatTest : public testing::Test {
 public:
  static constexpr NetworkKey kNetworkKey{{2}};
  static constexpr PrivateKey kPublisherKey{{1}};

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
  const Bytes bytes = file.seal_record(record, *publisher);
  EXPECT_TRUE(file.open_record(bytes, trust_store, 999) == record);
  EXPECT_FALSE(file.open_record(bytes, trust_store, 1000));
}

TEST_F(MirrorFormatTest, RefusesEachChangedOrMissingByte) {
  const Bytes bytes = file.seal_record(record, *publisher);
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
    EXPECT_FALSE(file.open_record(file.seal_record(record, *signer), trust_store, 0));
}

TEST_F(MirrorFormatTest, HidesARestrictedNameAndItsContent) {
  record.content_secret = Digest{4};
  const MirrorRecordFile restricted_file{file.name, ReleaseKey{{5}}};
  const Bytes bytes = restricted_file.seal_record(record, *publisher);
  EXPECT_THAT(std::string(as_string_view(bytes)), testing::Not(testing::HasSubstr(file.name)));
  EXPECT_NE(restricted_file.get_path(), file.get_path());
  EXPECT_TRUE(restricted_file.open_record(bytes, trust_store, 0) == record);
  EXPECT_FALSE((MirrorRecordFile{file.name, ReleaseKey{{6}}}.open_record(bytes, trust_store, 0)));
  EXPECT_THAT(MirrorContentFiles(manifest, record.content_secret).get_directory(),
              testing::Not(testing::HasSubstr(to_string(manifest.content_id))));
}

TEST_F(MirrorFormatTest, LocatesGenerationsAndHashPages) {
  const MirrorContentFiles files(manifest, std::nullopt);
  EXPECT_EQ(files.get_object_path(65), "content/" + to_string(manifest.content_id) + "/64");
  EXPECT_EQ(files.get_end_offset(65), kGenerationBytes + 1);
  EXPECT_EQ(files.get_object_range(66), (GenerationRange{66, 67}));
  EXPECT_EQ(files.get_end_offset(66), 66 * kDigestBytes);
  EXPECT_EQ(MirrorContentFiles(manifest, Digest{}).get_end_offset(65),
            kGenerationBytes + 1 + (2 * kFrameTagBytes));
}

}  // namespace
}  // namespace rankcast
