// What a node with a router's identity cannot do. All nodes use real certificates and signatures.
#include "tests/origin/misbehaving_router.hpp"

#include "testbed/import/in_memory_manifest.hpp"
#include "testbed/routing_network/routing_network.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

/// The victim reaches origin 0 in two hops through the misbehaving router, and in three through honest ones.
class MisbehavingRouterTest : public testing::Test {
 protected:
  static constexpr PrivateKey kForgerKey{{66}};

  MisbehavingRouterTest() {
    network.start_node(attacker_host, attacker.faces);
    HostId parent = cluster.get_origin(0).host;
    for (size_t index = 0; index < 3; ++index) {
      const HostId host = network.add_host();
      honest_link = network.add_link(host, parent, link);
      victim = &routers.emplace_back(cluster.make_face_options(Role::kRouter), make_trust_store());
      std::vector peers{network.get_address(std::exchange(parent, host))};
      if (index == 2) peers.push_back(network.get_address(attacker_host));
      victim->agent.set_peers(peers);
      network.start_node(host, *victim);
    }
    network.add_link(parent, attacker_host, link);
    network.run_for(3s);
    EXPECT_THAT(cluster.publish_content(make_content(1000, 2), {0, 1}, "/earlier"), is_success());
    network.run_for(1s);
    EXPECT_EQ(get_distance(), 2);
  }

  FaceTableOptions make_attacker_options() {
    FaceTableOptions options = cluster.make_face_options(Role::kRouter);
    options.identity =
        parse_identity(enroll_node(kTestNetworkKey, "stolen", Role::kRouter, kForgerKey)).value();
    return options;
  }

  Distance get_distance() {
    const auto manifests = victim->agent.get_catalog().get_records("/earlier").list_manifests();
    return victim->agent.get_route(manifests.at(0)->content_id).distance;
  }

  /// Returns the status of the victim's last reply to a client.
  DirectoryStatus resolve_name(const std::string& name) {
    const auto status = std::make_shared<DirectoryStatus>(DirectoryStatus::kOverloaded);
    victim->agent.answer_directory_request(
        network.get_time(), {}, encode_directory_request({.reference = {name}}),
        [status](const Bytes& reply) { *status = parse_directory_reply(reply).value().status; });
    network.run_for(4s);
    return *status;
  }

  void publish_name() { ASSERT_THAT(cluster.publish_content(make_content(1000), {0, 1}), is_success()); }

  void send_to_both_neighbors(const RoutingMessage& message) {
    attacker.send_message(attacker.upstream_face_id, message);
    attacker.send_message(attacker.downstream_face_id, message);
    network.run_for(100ms);
  }

  void send_vote_request(const std::string& name, const VoteRequest& request) {
    for (const NodeId origin_id : std::views::keys(attacker.credentials))
      send_to_both_neighbors(
          sign_statement(CatalogQuery{.origin_id = origin_id, .key = name, .vote_request = request}, forger));
  }

  OriginCredential forge_credential(OriginCredential credential) const {
    credential.run_key = forger.get_public_key();
    credential.identity_signature.signature = forger.sign_message(make_signed_bytes(credential));
    return sign_statement(credential, forger);
  }

  LinkParameters link = make_symmetric_link(200, 4ms);
  OriginCluster cluster{2, 1, link, Cryptography::kReal};
  Network& network = cluster.get_network();
  NodeId first_origin_id = cluster.get_origin(0).options.faces.node_id;
  Signer forger{kForgerKey};
  HostId attacker_host = cluster.add_host({0});
  MisbehavingRouter attacker{make_attacker_options(), cluster.get_endpoints({0}).front().address};
  std::deque<RoutingNode> routers;
  RoutingNode* victim = nullptr;
  LinkId honest_link{};
};

TEST_F(MisbehavingRouterTest, CannotActAsAnOrigin) {
  OriginCredential credential = attacker.credentials.at(first_origin_id);
  credential.origin_id = attacker.faces.get_options().node_id;
  send_to_both_neighbors(forge_credential(credential));
  credential.identity_signature.certificate_der =
      attacker.faces.get_options().identity->get_certificate_der();
  send_to_both_neighbors(forge_credential(credential));
  for (const Distance distance : {0, 1}) {
    send_to_both_neighbors(RouteUpdate{.advertisements = {{credential.origin_id, 0, distance}}});
    EXPECT_EQ(victim->agent.list_remote_origins().size(), 2U);
    EXPECT_EQ(cluster.get_metric(0, "rankcast_routing_reachable_origins"), 1);
  }
  send_to_both_neighbors(RouteUpdate{.advertisements = {{first_origin_id, 0, 0}}});
  EXPECT_GT(get_distance(), 1);
}

TEST_F(MisbehavingRouterTest, CannotPublishOrBlockAPublish) {
  const Manifest replayed_manifest = make_manifest(kTestName, 1, make_content(0), kTestPrivateKey);
  send_publish_message(attacker.faces, attacker.upstream_face_id, PublishOffer{replayed_manifest});
  const Ballot ballot{.round = INT64_MAX};
  for (const PublicKey& key : {derive_public_key(kTestPrivateKey), forger.get_public_key()})
    send_vote_request(kTestName, PrepareRequest{ballot, key});
  send_vote_request(
      kTestName,
      AcceptRequest{{ballot, sign_name_record(1, replayed_manifest, RecordStage::kProposed, kForgerKey)}});
  const NameRecord record = sign_name_record(1, replayed_manifest, RecordStage::kCommitted, kForgerKey);
  send_vote_request(kTestName, CommitRequest{record, ballot});
  send_to_both_neighbors(record);
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kNotFound);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_uncertified_uploads"), 0);
  publish_name();
}

TEST_F(MisbehavingRouterTest, CannotPurge) {
  cluster.stop_origin(1);
  ASSERT_FALSE(cluster.publish_content(make_content(1000), {0, 1}));
  send_publish_message(attacker.faces, attacker.upstream_face_id, PurgeRequest{});
  network.run_for(1s);
  EXPECT_EQ(cluster.purge_uploads(0).value().upload_count, 1U);
}

TEST_F(MisbehavingRouterTest, CannotRevokeANode) {
  NodeRevocation revocation = make_node_revocation({kForgerKey.bytes}, "honest");
  send_to_both_neighbors(revocation);
  revocation.root_key = attacker.faces.get_options().identity->get_root_key();
  send_to_both_neighbors(revocation);
  EXPECT_EQ(victim->get_metric("rankcast_revoked_nodes"), 0);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_drops_total", "routing_unsigned_claim"), 2);
}

TEST_F(MisbehavingRouterTest, CannotHideANameBehindAForgedTombstone) {
  const RecordPointer tombstone = RoutingNetwork::make_withdrawal("/earlier", 1000, kForgerKey);
  const CatalogEntry entry = sign_statement(CatalogEntry{.version = 1000, .record = tombstone}, forger);
  OriginCredential credential = attacker.credentials.at(first_origin_id);
  ++credential.revision;
  send_to_both_neighbors(forge_credential(credential));
  send_to_both_neighbors(*tombstone);
  const auto append_entry = [&](auto& message) {
    message.entries.push_back(entry);
    return true;
  };
  attacker.add_filter<CatalogDelta>(append_entry);
  publish_name();
  EXPECT_EQ(resolve_name("/earlier"), DirectoryStatus::kOk);
  attacker.add_filter<CatalogAnswer>(append_entry);
  EXPECT_EQ(resolve_name("/earlier"), DirectoryStatus::kOk);
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_tombstones"), 0);
}

TEST_F(MisbehavingRouterTest, CannotHideANameByOmittingItsEntries) {
  attacker.add_filter<CatalogDelta>([](CatalogDelta& delta) {
    delta.entries.clear();
    return true;
  });
  attacker.add_filter<CatalogAnswer>([](CatalogAnswer& answer) {
    answer.entries.clear();
    return true;
  });
  network.block_link(honest_link);
  publish_name();
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kLoading);
  network.unblock_link(honest_link);
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kOk);
}

TEST_F(MisbehavingRouterTest, CannotHideANameByWithholdingTheLog) {
  attacker.add_filter<CatalogDelta>([](CatalogDelta& /*delta*/) { return false; });
  attacker.add_filter<CatalogAnswer>([](CatalogAnswer& /*answer*/) { return false; });
  publish_name();
  network.run_for(1200ms);
  EXPECT_EQ(victim->agent.get_catalog().get_records(kTestName).list_manifests().size(), 1U);
}

TEST_F(MisbehavingRouterTest, CannotDenyANameWithAnAlteredAnswer) {
  network.block_link(honest_link);
  attacker.add_filter<CatalogDelta>([](CatalogDelta& /*delta*/) { return false; });
  attacker.add_filter<CatalogAnswer>([](CatalogAnswer& answer) {
    answer.log_version = 1;
    return true;
  });
  publish_name();
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kLoading);
}

TEST_F(MisbehavingRouterTest, CannotDenyANameWithAnAnswerThatItObtainedInAdvance) {
  network.block_link(honest_link);
  std::map<std::pair<NodeId, uint64_t>, CatalogAnswer> answers;
  size_t replay_count = 0;
  attacker.add_filter<CatalogDelta>([](CatalogDelta& /*delta*/) { return false; });
  attacker.add_filter<CatalogAnswer>([&](CatalogAnswer& answer) {
    answers[{answer.query.origin_id, answer.query.query_id}] = answer;
    return true;
  });
  attacker.add_filter<CatalogQuery>([&](CatalogQuery& query) {
    if (const auto answer = answers.find({query.origin_id, query.query_id}); answer != answers.end()) {
      attacker.send_message(attacker.downstream_face_id, answer->second);
      ++replay_count;
      return false;
    }
    CatalogQuery next_query = query;
    ++next_query.query_id;
    attacker.send_message(attacker.upstream_face_id, next_query);
    return true;
  });
  ASSERT_EQ(resolve_name(kTestName), DirectoryStatus::kNotFound);
  publish_name();
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kLoading);
  EXPECT_GT(replay_count, 0U);
}

TEST_F(MisbehavingRouterTest, LeavesNoBrokenRouteWhenItDisconnects) {
  send_to_both_neighbors(sign_statement(SequenceProof{first_origin_id, UINT64_MAX - 1}, forger));
  send_to_both_neighbors(RouteUpdate{.requests = {{first_origin_id, UINT64_MAX}}});
  send_to_both_neighbors(RouteUpdate{.advertisements = {{first_origin_id, UINT64_MAX - 1, 1}}});
  network.stop_node(attacker_host);
  network.run_for(1s);
  EXPECT_EQ(get_distance(), 3);
  publish_name();
  EXPECT_EQ(resolve_name(kTestName), DirectoryStatus::kOk);
  EXPECT_EQ(resolve_name("/unknown"), DirectoryStatus::kNotFound);
}

}  // namespace
}  // namespace rankcast::testbed
