#include <gtest/gtest.h>

#include "base/timestamp.hpp"
#include "content/name_record.hpp"
#include "content/sealed_key.hpp"
#include "testbed/import/in_memory_manifest.hpp"

namespace rankcast {
namespace {

constexpr ReleaseKey kReleaseKey{{1}};

TEST(ReleaseKeyTest, FrameOpensOnlyUnchangedAndWithItsKey) {
  for (const Bytes& plaintext : {Bytes(), Bytes(100, 7)}) {
    Bytes frame = encrypt_frame(kReleaseKey, plaintext);
    EXPECT_EQ(decrypt_frame(kReleaseKey, frame), plaintext);
    EXPECT_FALSE(decrypt_frame({{2}}, frame));
    frame.back() ^= 1;
    EXPECT_FALSE(decrypt_frame(kReleaseKey, frame));
  }
}

TEST(ReleaseKeyTest, SealedKeyOpensOnlyForItsRecipient) {
  const SealedKey sealed_key = seal_release_key(kReleaseKey, derive_sealing_key({0, 3})).value();
  EXPECT_EQ(open_sealed_key(sealed_key, {0, 3}), kReleaseKey);
  EXPECT_FALSE(open_sealed_key(sealed_key, {0, 4}));
  EXPECT_FALSE(seal_release_key(kReleaseKey, {}));
}

TEST(ReleaseKeyTest, SignedRecordAcceptsOnlyItsOwnKeyAndNoOtherReleaseTime) {
  const Manifest manifest =
      sign_manifest({.name = "/a", .embargo = Embargo{{}, compute_key_digest(kReleaseKey), 5}}, {});
  const NameRecord record = sign_name_record(1, manifest, RecordStage::kCommitted, {});
  NameRecord released = record;
  Embargo& embargo = *std::get<Manifest>(released.change).embargo;
  embargo.key = ReleaseKey{{2}};
  EXPECT_FALSE(parse_manifest(encode_manifest(*released.get_manifest())));
  embargo.key = kReleaseKey;
  EXPECT_EQ(parse_manifest(encode_manifest(*released.get_manifest())), *released.get_manifest());
  EXPECT_TRUE(has_valid_signatures(released, RecordStage::kCommitted));
  EXPECT_TRUE(supersedes(released, record));
  embargo.release_time = 4;
  EXPECT_FALSE(has_valid_signatures(released, RecordStage::kCommitted));
}

TEST(TimestampTest, AcceptsOnlyExistingTimesWithAnOffset) {
  for (const char* text :
       {"2030-03-01T17:00:00Z", "2030-03-01 18:00:00+01:00", "2030-03-01t09:30:00.000-07:30"})
    EXPECT_EQ(parse_timestamp(text).value(), 1'898'614'800'000'000) << text;
  EXPECT_EQ(parse_timestamp("1970-01-01T00:00:01.25z").value(), 1'250'000);
  for (const char* text : {"", "2030-03-01", "2030-03-01T17:00:00", "2030-02-29T17:00:00Z",
                           "2030-03-01T24:00:00Z", "1969-12-31T23:59:59Z"})
    EXPECT_FALSE(parse_timestamp(text)) << text;
}

}  // namespace
}  // namespace rankcast
