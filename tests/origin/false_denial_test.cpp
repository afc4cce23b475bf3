// A router that tells its own client that a published name is not found, or omits it from a listing. All
// signatures are real.
#include "client/fetch_node.hpp"
#include "names/answer_signatures.hpp"
#include "names/denial_proof.hpp"
#include "names/directory_messages.hpp"
#include "names/directory_service.hpp"
#include "origin_client/listing_node.hpp"
#include "store/store.hpp"
#include "testbed/routing_network/routing_network.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kListedNameCount = 50;

/// The client's router passes each request to an honest router, and can alter both it and the reply.
class FalseDenialTest : public testing::Test {
 protected:
  FalseDenialTest() {
    std::vector<SocketAddress> peers;
    for (const OriginEndpoint& endpoint : cluster.get_endpoints(origins)) peers.push_back(endpoint.address);
    honest_router.agent.set_peers(peers);
    network.start_node(honest_host, honest_router);
    network.start_node(faulty_host, faulty_faces);
    network.run_for(3s);
    EXPECT_THAT(
        trust_store->add_keys_pem(format_root_key_pem(derive_public_key(derive_root_key(kTestNetworkKey)))),
        is_success());
  }

  void relay_request(TimePoint now, FaceId face_id, const Bytes& bytes) {
    std::optional<DirectoryRequest> request = parse_directory_request(bytes);
    if (!request) return;
    alter_request(*request);
    honest_router.agent.answer_directory_request(
        now, {0, face_id}, encode_directory_request(*request), [this, face_id](const Bytes& reply_bytes) {
          DirectoryReply reply = parse_directory_reply(reply_bytes).value();
          if (reply.freshness == Freshness::kProvisional) return;
          alter_reply(reply);
          faulty_service.send_reply(face_id, encode_directory_reply(reply));
        });
  }

  NetworkPath add_client_link(HostId server) {
    return network.get_uplink_path(network.add_link(client_host, server, make_symmetric_link(100, 20ms)));
  }

  Result<> fetch_name() {
    CallbackOutput output([](GenerationIndex /*index*/, const Generation& /*generation*/) {});
    FetchNode client({.faces = cluster.make_face_options(Role::kClient),
                      .name = kTestName,
                      .trust_store = trust_store,
                      .paths = paths,
                      .timeout = 2s},
                     output);
    network.start_node(client_host, client);
    // Each run polls both routers, which call each other directly.
    while (!client.get_result()) network.run_for(10ms);
    network.stop_node(client_host);
    return *client.get_result();
  }

  Result<size_t> count_listed_names(const std::string& name_prefix = "/", Duration timeout = 4s) {
    ListingOptions options{.faces = cluster.make_face_options(Role::kClient),
                           .trust_store = *trust_store,
                           .query = name_prefix,
                           .timeout = timeout};
    for (const NetworkPath& path : paths[0].routers) options.endpoints.push_back({path.remote});
    ListingNode client(options);
    network.start_node(client_host, client);
    while (!client.get_result()) network.run_for(10ms);
    network.stop_node(client_host);
    return client.get_result()->map([](const auto& publications) { return publications.size(); });
  }

  /// Their long names fill several pages.
  void publish_many_names() {
    for (size_t index = 0; index < kListedNameCount; ++index) {
      const std::string name = fmt::format("/many/{:02}{}", index, std::string(kMaxNameBytes - 8, 'x'));
      ASSERT_THAT(cluster.publish_content(make_content(1), {0, 1}, name), is_success());
    }
  }

  void publish_name() { ASSERT_THAT(cluster.publish_content(make_content(1000), {0, 1}), is_success()); }

  /// Expects a true denial, and answers all later requests with it.
  void replay_next_denial() {
    const auto denial = std::make_shared<DirectoryReply>();
    alter_reply = [denial](const DirectoryReply& reply) { *denial = reply; };
    ASSERT_THAT(fetch_name(), has_error(ErrorCode::kNotFound, ""));
    alter_reply = [denial](DirectoryReply& reply) { reply = *denial; };
  }

  void request_another_name() {
    alter_request = [](DirectoryRequest& request) { request.reference.name = "/other"; };
  }

  /// Turns the proof for another name into one for the requested name, and passes it to `alter_proof`.
  void forge_proofs(const std::function<void(DenialProof&)>& alter_proof) {
    request_another_name();
    alter_reply = [alter_proof](DirectoryReply& reply) {
      DenialProof proof = parse_denial_proof(reply.denial_proof).value();
      for (CatalogAnswer& answer : proof.answers) answer.query.key = kTestName;
      EXPECT_TRUE(is_denial_confirmed({.reference = {kTestName}}, reply, proof.answers));
      alter_proof(proof);
      reply.denial_proof = encode_denial_proof(proof);
    };
  }

  static auto is_refused() { return has_error(ErrorCode::kUnavailable, "without a proof"); }

  OriginIndexes origins{0, 1, 2, 3};
  OriginCluster cluster{origins.size(), 1, make_symmetric_link(200, 4ms), Cryptography::kReal};
  Network& network = cluster.get_network();
  HostId honest_host = cluster.add_host(origins);
  HostId faulty_host = network.add_host();
  HostId client_host = network.add_host();
  RoutingNode honest_router{cluster.make_face_options(Role::kRouter), make_trust_store()};
  FaceTable faulty_faces{cluster.make_face_options(Role::kRouter)};
  DirectoryService faulty_service{faulty_faces, std::bind_front(&FalseDenialTest::relay_request, this)};
  std::function<void(DirectoryRequest&)> alter_request = [](DirectoryRequest& /*request*/) {};
  std::function<void(DirectoryReply&)> alter_reply = [](DirectoryReply& /*reply*/) {};
  std::shared_ptr<TrustStore> trust_store = std::make_shared<TrustStore>(make_trust_store());
  std::vector<PathOptions> paths{{.routers = {add_client_link(faulty_host)}}};
};

TEST_F(FalseDenialTest, ListingWaitsUntilTheLogsOfAReadQuorumCanProveIt) {
  publish_name();
  // Origin 0 reaches only the new router, so its log stays short and loads first.
  const HostId router_host = network.add_host();
  network.set_packet_filter([&](const SentPacket& packet) {
    const std::array hosts{packet.source, packet.destination};
    return std::ranges::count(hosts, cluster.get_origin(0).host) == 0 ||
           std::ranges::count(hosts, router_host) > 0;
  });
  cluster.stop_origin(1);
  std::optional<Store> store = Store::open(cluster.get_origin(1).disk, kStoreDirectory, {}).value();
  for (int index = 0; index < 200; ++index) {
    const CommittedRecord committed{
        sign_name_record(1, make_tombstone({fmt::format("/withdrawn/{}", index)}, 1, kTestPrivateKey),
                         RecordStage::kCommitted, kTestPrivateKey)};
    ASSERT_THAT(store->get_record_files().write_record(committed, SpareUse::kAllowed), is_success());
  }
  store.reset();
  cluster.restart_origin(1);
  ASSERT_TRUE(cluster.wait_until_voting(1));
  network.run_for(1s);
  for (const size_t index : {0, 1})
    network.add_link(router_host, cluster.get_origin(index).host,
                     make_symmetric_link(100, index == 0 ? 4ms : 1400ms));
  const std::unique_ptr<Router> router = cluster.start_router(router_host, {0, 1}, make_trust_store());
  paths = {{.routers = {add_client_link(router_host)}}};
  network.run_for(6s);
  const TimePoint start_time = network.get_time();
  EXPECT_EQ(count_listed_names("/studio", 6s), 1);
  EXPECT_GT(network.get_time() - start_time, 6s);
  network.stop_node(router_host);
}

TEST_F(FalseDenialTest, DenialWithoutAProofIsRefused) {
  alter_request = [](DirectoryRequest& request) { request.denial_nonce = 0; };
  EXPECT_THAT(fetch_name(), is_refused());
}

TEST_F(FalseDenialTest, ProofFromBeforeThePublishIsRefused) {
  replay_next_denial();
  publish_name();
  EXPECT_THAT(fetch_name(), is_refused());
}

TEST_F(FalseDenialTest, TombstoneOfANameThatIsPublishedAgainIsRefused) {
  publish_name();
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  replay_next_denial();
  publish_name();
  EXPECT_THAT(fetch_name(), is_refused());

  *trust_store = make_trust_store();
  paths[0].routers.push_back(add_client_link(cluster.get_origin(0).host));
  EXPECT_THAT(fetch_name(), is_success());
}

TEST_F(FalseDenialTest, ProofForAnotherNameIsRefused) {
  request_another_name();
  EXPECT_THAT(fetch_name(), is_refused());
  forge_proofs([](DenialProof& /*proof*/) {});
  EXPECT_THAT(fetch_name(), is_refused());
}

TEST_F(FalseDenialTest, ProofByTheIdentityOfARouterIsRefused) {
  for (const Role role : {Role::kRouter, Role::kOrigin}) {
    forge_proofs([identity = enroll_self(kTestNetworkKey, role)](DenialProof& proof) {
      const SigningKey run_key = identity->make_signing_key({{66}});
      for (OriginCredential& credential : proof.credentials) {
        credential.run_key = run_key.public_key;
        credential.identity_signature.certificate_der = identity->get_certificate_der();
        credential.identity_signature.signature = identity->sign_message(make_signed_bytes(credential));
      }
      for (CatalogAnswer& answer : proof.answers) answer.tree_path.clear();
      sign_answers(proof.answers, run_key);
    });
    EXPECT_THAT(fetch_name(),
                has_error(role == Role::kRouter ? ErrorCode::kUnavailable : ErrorCode::kNotFound, ""));
  }
}

TEST_F(FalseDenialTest, ProofByLessThanAMajorityIsRefused) {
  alter_reply = [](DirectoryReply& reply) {
    DenialProof proof = parse_denial_proof(reply.denial_proof).value();
    ASSERT_EQ(proof.answers.size(), 3U);
    proof.answers[2] = proof.answers[0];
    reply.denial_proof = encode_denial_proof(proof);
    EXPECT_LT(reply.denial_proof.size(), 3000U);
  };
  EXPECT_THAT(fetch_name(), is_refused());
}

TEST_F(FalseDenialTest, ClientWithOnlyAPublisherKeyAsksItsAlternateRoutersAndBackupPaths) {
  *trust_store = make_trust_store();
  publish_name();
  request_another_name();
  EXPECT_THAT(fetch_name(), has_error(ErrorCode::kNotFound, ""));

  const NetworkPath honest_path = add_client_link(cluster.get_origin(0).host);
  paths.push_back({.routers = {honest_path}, .is_backup = true});
  EXPECT_THAT(fetch_name(), is_success());
  paths.pop_back();
  paths[0].routers.push_back(honest_path);
  EXPECT_THAT(fetch_name(), is_success());
}

TEST_F(FalseDenialTest, ListingThatOmitsANameIsRefused) {
  publish_many_names();
  EXPECT_EQ(count_listed_names(), kListedNameCount);
  EXPECT_EQ(count_listed_names("/other"), size_t{0});
  for (const auto& alteration : std::vector<std::function<void(DirectoryReply&)>>{
           [](DirectoryReply& reply) { reply.rows.erase(reply.rows.begin()); },
           [](DirectoryReply& reply) { reply.rows.pop_back(); },
           [](DirectoryReply& reply) { reply.has_next_page = false; },
           [](DirectoryReply& reply) { reply.denial_proof.clear(); },
           [](DirectoryReply& reply) {
             DenialProof proof = parse_denial_proof(reply.denial_proof).value();
             proof.answers.assign(2, CatalogAnswer(proof.answers[0]));
             reply.denial_proof = encode_denial_proof(proof);
           }}) {
    alter_reply = alteration;
    EXPECT_THAT(count_listed_names(), is_refused());
  }
}

TEST_F(FalseDenialTest, ProvenPageOfAnotherRangeOrRequestIsRefused) {
  publish_name();
  alter_request = [](DirectoryRequest& request) { request.after_name = kTestName; };
  EXPECT_THAT(count_listed_names(), is_refused());
  alter_request = [](DirectoryRequest& request) { request.name_prefix = "/other"; };
  EXPECT_THAT(count_listed_names(), is_refused());
  alter_request = [](DirectoryRequest& request) { ++request.denial_nonce; };
  EXPECT_THAT(count_listed_names(), is_refused());
  paths[0].routers.push_back(add_client_link(cluster.get_origin(0).host));
  EXPECT_EQ(count_listed_names(), size_t{1});
}

TEST_F(FalseDenialTest, ClientWithOnlyAPublisherKeyMergesTheListingsOfItsRouters) {
  *trust_store = make_trust_store();
  publish_many_names();
  alter_reply = [](DirectoryReply& reply) { reply.rows.erase(reply.rows.begin()); };
  EXPECT_LT(count_listed_names().value(), kListedNameCount);
  const LinkId slow_link =
      network.add_link(client_host, cluster.get_origin(0).host, make_symmetric_link(100, 300ms));
  paths[0].routers.push_back(network.get_uplink_path(slow_link));
  EXPECT_EQ(count_listed_names(), kListedNameCount);
  alter_reply = [](DirectoryReply& reply) {
    reply = {.request_id = reply.request_id, .freshness = reply.freshness};
  };
  EXPECT_EQ(count_listed_names(), kListedNameCount);
}

}  // namespace
}  // namespace rankcast::testbed
