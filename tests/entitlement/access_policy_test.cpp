// The rules of restrictions, without a network.
#include "entitlement/access_policy.hpp"

#include <gtest/gtest.h>

#include <set>

#include "entitlement/credentials.hpp"
#include "testbed/import/in_memory_manifest.hpp"

namespace rankcast {
namespace {

constexpr PrivateKey kPublicPublisher{{1}};
constexpr PrivateKey kPaidPublisher{{2}};
constexpr PrivateKey kPaidIssuer{{3}};
constexpr PrivateKey kQaPublisher{{4}};
constexpr PrivateKey kQaIssuer{{5}};

Restriction make_restriction(const std::string& prefix, const PrivateKey& publisher,
                             const PrivateKey& issuer) {
  return {prefix, derive_public_key(publisher), derive_public_key(issuer)};
}

struct AccessPolicyTest : testing::Test {
  AccessPolicyTest() {
    trust_store.add_key(derive_public_key(kPublicPublisher));
    trust_store.add_restriction(make_restriction("/paid", kPaidPublisher, kPaidIssuer));
    trust_store.add_restriction(make_restriction("/paid/qa", kQaPublisher, kQaIssuer));
    policy.set_trust_store(trust_store);
  }

  static std::shared_ptr<Manifest> make_shared_manifest(const std::string& name, const PrivateKey& key) {
    return std::make_shared<Manifest>(make_manifest(name, 1, Bytes(3 * kGenerationBytes), key));
  }

  TrustStore trust_store;
  AccessPolicy policy;
  Grant paid_grant{"/paid", derive_public_key(kPaidIssuer)};
  std::shared_ptr<Manifest> paid_manifest = make_shared_manifest("/paid/game", kPaidPublisher);
  ContentId content_id = paid_manifest->content_id;
};

TEST_F(AccessPolicyTest, LongestRestrictedPrefixSelectsPublisherAndIssuer) {
  EXPECT_TRUE(trust_store.is_key_trusted(derive_public_key(kPublicPublisher), "/paid-not"));
  EXPECT_FALSE(trust_store.is_key_trusted(derive_public_key(kPublicPublisher), "/paid"));
  EXPECT_FALSE(trust_store.is_key_trusted(derive_public_key(kPaidPublisher), "/paid/qa/1"));
  EXPECT_FALSE(trust_store.is_key_trusted(derive_public_key(kPaidPublisher), "/free"));
  EXPECT_TRUE(policy.allows_name(nullptr, "/"));
  EXPECT_FALSE(policy.allows_name(nullptr, "/paid"));
  EXPECT_TRUE(policy.allows_name(&paid_grant, "/paid/qa-not"));
  EXPECT_FALSE(policy.allows_name(&paid_grant, "/paid/qa/1"));
  const Grant qa_grant{"/", derive_public_key(kQaIssuer)};
  EXPECT_TRUE(policy.allows_name(&qa_grant, "/paid/qa/1"));
  EXPECT_FALSE(policy.allows_name(&qa_grant, "/paid/game"));
}

TEST_F(AccessPolicyTest, RemovalOfAnIssuerEndsItsGrants) {
  policy.set_manifests(content_id, {paid_manifest});
  ASSERT_TRUE(policy.allows_generation(&paid_grant, {content_id, 0}));
  TrustStore next_store;
  next_store.add_restriction(make_restriction("/paid", kPaidPublisher, kQaIssuer));
  policy.set_trust_store(next_store);
  EXPECT_FALSE(policy.allows_generation(&paid_grant, {content_id, 0}));
}

TEST_F(AccessPolicyTest, CachedContentStaysRestrictedWithoutItsRecordOrRestriction) {
  policy.set_manifests(content_id, {paid_manifest});
  policy.set_trust_store({});
  EXPECT_FALSE(policy.allows_generation(nullptr, {content_id, 0}));
  policy.set_manifests(content_id, {});
  EXPECT_FALSE(policy.allows_generation(nullptr, {content_id, 0}));
  policy.set_manifests(content_id, {make_shared_manifest("/free", kPublicPublisher)});
  EXPECT_TRUE(policy.allows_generation(nullptr, {content_id, 0}));
}

TEST_F(AccessPolicyTest, PublicAliasOpensOnlyItsGenerations) {
  const std::shared_ptr<Manifest> alias = make_shared_manifest("/free/.rankcast/a/b", kPublicPublisher);
  alias->alias_generations.emplace().add_range({1, 2});
  policy.set_manifests(content_id, {alias, paid_manifest});
  EXPECT_FALSE(policy.allows_generation(nullptr, {content_id, 0}));
  EXPECT_TRUE(policy.allows_generation(nullptr, {content_id, 1}));
  EXPECT_TRUE(policy.allows_generation(&paid_grant, {content_id, 0}));
}

TEST(RestrictionTest, EveryChangedCharacterIsAnErrorOrHasNoEffect) {
  const std::string text = format_restriction_pem(make_restriction("/paid", kPaidPublisher, kPaidIssuer));
  for (size_t index = 0; index < text.size(); ++index) {
    std::string damaged_text = text;
    damaged_text[index] ^= 1;
    TrustStore trust_store;
    if (!trust_store.add_keys_pem(damaged_text)) continue;
    ASSERT_NE(trust_store.find_restriction("/paid"), nullptr) << index;
    EXPECT_EQ(format_restriction_pem(*trust_store.find_restriction("/paid")), text) << index;
  }
  EXPECT_FALSE(TrustStore().add_keys_pem(text, "/other"));
}

TEST(TokenTest, EveryChangedByteInvalidatesIt) {
  for (const TokenSigning signing : {TokenSigning::kDirect, TokenSigning::kDelegated}) {
    const Token token =
        IssuerKey(kPaidIssuer, signing).issue_token("/paid", derive_sealing_key({7}), 1).value();
    TokenVerifier warm_verifier;
    ASSERT_TRUE(warm_verifier.has_valid_signature(token));
    const Bytes bytes = encode_token(token);
    ASSERT_EQ(parse_token(bytes), token);
    for (size_t index = 0; index < bytes.size(); ++index) {
      Bytes changed_bytes = bytes;
      changed_bytes[index] ^= 1;
      const std::optional<Token> changed = parse_token(changed_bytes);
      if (!changed) continue;
      EXPECT_FALSE(TokenVerifier().has_valid_signature(*changed)) << index;
      // The issuer's signature of a known delegated key is not verified again.
      if (changed->signature == token.signature) {
        EXPECT_FALSE(warm_verifier.has_valid_signature(*changed)) << index;
      }
    }
  }
}

TEST(TokenTest, DelegatedKeyOfOneIssuerCannotSignForAnother) {
  TokenVerifier verifier;
  Token token =
      IssuerKey(kQaIssuer, TokenSigning::kDelegated).issue_token("/", derive_sealing_key({7}), 1).value();
  ASSERT_TRUE(verifier.has_valid_signature(token));
  token.issuer_key = derive_public_key(kPaidIssuer);
  EXPECT_FALSE(verifier.has_valid_signature(token));
}

TEST(CredentialsTest, TokenGivesItsConsoleTheKeysBelowItsPrefix) {
  const IssuerKey issuer_key(kPaidIssuer);
  Credentials credentials(ConsoleKey{{7}});
  const Token token = issuer_key.issue_token("/paid/game", credentials.get_public_key(), 1).value();
  credentials.finish_renewal(token);
  std::set<Digest> distinct_keys;
  for (const char* name : {"/paid/game", "/paid/game/1", "/paid/game/2", "/paid/game/1/.rankcast/a"}) {
    const NameKeys expected_keys = derive_name_keys(derive_root_keys(kPaidIssuer).front(), "/", name);
    const NameKeys keys = credentials.find_name_keys(name).value();
    EXPECT_EQ(keys.permanent_key, expected_keys.permanent_key);
    EXPECT_EQ(keys.find_day_key(0), expected_keys.find_day_key(0));
    EXPECT_FALSE(keys.find_day_key(1));
    distinct_keys.insert({keys.permanent_key.bytes, keys.find_day_key(0).value().bytes,
                          expected_keys.find_day_key(1).value().bytes});
  }
  EXPECT_EQ(distinct_keys.size(), 12U);
  EXPECT_FALSE(credentials.find_name_keys("/paid/game2"));
  EXPECT_FALSE(open_sealed_key(token.sealed_content_key, {8}));
  EXPECT_FALSE(issuer_key.issue_token("/paid", SealingKey{}, 1));
}

}  // namespace
}  // namespace rankcast
