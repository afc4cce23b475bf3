#include "identity/identity.hpp"

#include <gmock/gmock.h>

#include "identity/revocation.hpp"

namespace rankcast {
namespace {

using testing::HasSubstr;

constexpr NetworkKey kNetworkKey{{1}};
constexpr NetworkKey kOtherNetworkKey{{2}};

IdentityPointer make_identity(std::string_view name, Role role, const NetworkKey& network_key = kNetworkKey) {
  return parse_identity(enroll_node(network_key, name, role, {compute_sha256(as_byte_span(name))})).value();
}

/// Returns the node certificate, the root certificate and the private key.
std::array<std::string, 3> split_pem_blocks(const std::string& text) {
  const size_t root_index = text.find("-----BEGIN", 1);
  const size_t key_index = text.rfind("-----BEGIN");
  return {text.substr(0, root_index), text.substr(root_index, key_index - root_index),
          text.substr(key_index)};
}

/// Returns the flights, up to the first that fails.
std::vector<Bytes> run_handshake(TlsHandshake& client, TlsHandshake& server) {
  std::vector<Bytes> flights;
  for (auto flight = client.exchange_flight({}); flight && !flight->empty();
       flight = (flights.size() % 2 == 1 ? server : client).exchange_flight(flights.back())) {
    flights.push_back(*flight);
  }
  return flights;
}

TEST(IdentityTest, FileKeepsNameAndRoleAlsoAsWindowsText) {
  const std::string text = enroll_node(kNetworkKey, "edge-1", Role::kRouter, {{3}});
  const NodeCertificate expected{"edge-1", Role::kRouter, derive_public_key({{3}}),
                                 derive_public_key(derive_root_key(kNetworkKey))};
  std::string windows_text = "\xEF\xBB\xBF";
  for (const char character : text) windows_text += character == '\n' ? " \r\n" : std::string{character};
  EXPECT_EQ(parse_identity(text).value()->get_certificate(), expected);
  EXPECT_EQ(parse_identity(windows_text).value()->get_certificate(), expected);
}

TEST(IdentityTest, MissingOrForeignPartsAreNamed) {
  const auto [node, root, key] = split_pem_blocks(enroll_node(kNetworkKey, "a", Role::kRouter, {{3}}));
  const auto other = split_pem_blocks(enroll_node(kOtherNetworkKey, "a", Role::kRouter, {{4}}));
  const auto get_message = [](const std::string& text) { return parse_identity(text).error().message; };
  EXPECT_THAT(get_message(""), HasSubstr("found 0 certificates and no usable private key"));
  EXPECT_THAT(get_message(node + root), HasSubstr("no usable private key"));
  EXPECT_THAT(get_message(node + key), HasSubstr("found 1 certificates"));
  EXPECT_THAT(get_message(node + other[1] + key), HasSubstr("match its root certificate"));
  EXPECT_THAT(get_message(root + root + key), HasSubstr("match its root certificate"));
  EXPECT_THAT(get_message(node + root + other[2]), HasSubstr("match its private key"));
}

TEST(IdentityTest, CertificateWithAnyChangedByteIsInvalid) {
  const IdentityPointer verifier = enroll_self(kNetworkKey, Role::kOrigin);
  Bytes der = make_identity("edge-1", Role::kRouter)->get_certificate_der();
  EXPECT_TRUE(verifier->verify_certificate(der));
  for (size_t index = 0; index < der.size(); ++index) {
    der[index] ^= 0x10;
    EXPECT_FALSE(verifier->verify_certificate(der)) << index;
    der[index] ^= 0x10;
  }
}

TEST(IdentityTest, NamesAreNormalizedAndLimited) {
  EXPECT_EQ(parse_node_name(" Edge-1.Example_A\r\n").value(), "edge-1.example_a");
  for (const std::string& name : {std::string(), std::string(kMaxNodeNameBytes + 1, 'a'),
                                  std::string(kSelfEnrolledName), std::string("a b"), std::string("a/b")})
    EXPECT_FALSE(parse_node_name(name)) << name;
  EXPECT_FALSE(parse_node_role("client"));
}

TEST(IdentityTest, RevocationCoversOneNameOfOneRoot) {
  const IdentityPointer identity = make_identity("edge-1", Role::kRouter);
  NodeRevocation revocation = make_node_revocation(kNetworkKey, "edge-1");
  EXPECT_TRUE(is_revocation_valid(revocation, identity->get_root_key()));
  RevocationList list;
  list.add_revocation(revocation);
  EXPECT_TRUE(list.is_revoked(identity->get_certificate()));
  EXPECT_FALSE(list.is_revoked(make_identity("edge-2", Role::kRouter)->get_certificate()));
  EXPECT_FALSE(list.is_revoked(make_identity("edge-1", Role::kRouter, kOtherNetworkKey)->get_certificate()));
  revocation.name = "edge-2";
  EXPECT_FALSE(is_revocation_valid(revocation, identity->get_root_key()));
  EXPECT_FALSE(
      is_revocation_valid(make_node_revocation(kOtherNetworkKey, "edge-1"), identity->get_root_key()));
}

TEST(TlsHandshakeTest, BothSidesLearnTheCertificateAndExportEqualKeys) {
  const IdentityPointer router = make_identity("edge-1", Role::kRouter);
  const IdentityPointer origin = enroll_self(kNetworkKey, Role::kOrigin);
  const auto client = router->start_handshake(TlsSide::kClient, {1});
  const auto server = origin->start_handshake(TlsSide::kServer, {2});
  ASSERT_EQ(run_handshake(*client, *server).size(), 3U);
  ASSERT_THAT(client->get_peer_certificate(), testing::Pointee(origin->get_certificate()));
  ASSERT_THAT(server->get_peer_certificate(), testing::Pointee(router->get_certificate()));
  EXPECT_EQ(client->export_key("a", Bytes{1}), server->export_key("a", Bytes{1}));
  EXPECT_NE(client->export_key("a", Bytes{1}), server->export_key("b", Bytes{1}));
  EXPECT_NE(client->export_key("a", Bytes{1}), server->export_key("a", Bytes{2}));
}

TEST(TlsHandshakeTest, FlightsDependOnlyOnTheSeeds) {
  const IdentityPointer identity = enroll_self(kNetworkKey, Role::kRouter);
  const auto list_flights = [&](uint8_t server_seed) {
    const auto client = identity->start_handshake(TlsSide::kClient, {1});
    const auto server = identity->start_handshake(TlsSide::kServer, {server_seed});
    return run_handshake(*client, *server);
  };
  EXPECT_EQ(list_flights(2), list_flights(2));
  EXPECT_NE(list_flights(2), list_flights(3));
}

TEST(TlsHandshakeTest, CertificateOfAnotherRootFails) {
  const auto client = enroll_self(kNetworkKey, Role::kRouter)->start_handshake(TlsSide::kClient, {1});
  const auto server = enroll_self(kOtherNetworkKey, Role::kOrigin)->start_handshake(TlsSide::kServer, {2});
  EXPECT_EQ(run_handshake(*client, *server).size(), 2U);
  EXPECT_EQ(client->get_peer_certificate(), nullptr);
  EXPECT_EQ(server->get_peer_certificate(), nullptr);
}

}  // namespace
}  // namespace rankcast
