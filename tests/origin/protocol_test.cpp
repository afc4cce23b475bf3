// An origin's answers to neighbors that misuse the protocol or overload it.
#include "coding/generation.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

/// A bare face to origin 0 that sends whatever the test says, and answers every Interest with `answer`.
class ScriptedNeighbor final : public FaceListener, public InterestHandler, public SliceHandler {
 public:
  ScriptedNeighbor(OriginCluster& cluster, Role role)
      : faces(cluster.make_face_options(role)),
        host(cluster.add_host({0})),
        face_id(faces.open_face({.remote = cluster.get_endpoints({0}).front().address})),
        cluster_(&cluster) {
    faces.add_listener(*this);
    faces.set_interest_handler(*this);
    faces.set_slice_handler(*this);
    cluster.get_network().start_node(host, faces);
    EXPECT_TRUE(cluster.wait_until([this] { return faces.find_face(face_id)->state == FaceState::kUp; }));
  }

  /// Sends `message` and returns the first reply of type Reply.
  template <class Reply>
  std::optional<Reply> exchange_messages(const PublishMessage& message) {
    replies_.clear();
    send_publish_message(faces, face_id, message);
    cluster_->get_network().run_for(1s);
    for (const PublishMessage& reply : replies_) {
      if (const auto* expected = std::get_if<Reply>(&reply)) return *expected;
    }
    return std::nullopt;
  }

  /// Returns the outcome of `request` on the origin.
  VoteOutcome request_vote(const VoteRequest& request, const PrivateKey& private_key = kTestPrivateKey) {
    const CatalogQuery query{
        .origin_id = faces.find_face(face_id)->remote_node_id, .key = kTestName, .vote_request = request};
    faces.send_message(face_id, MessageChannel::kRouting,
                       encode_routing_message(sign_statement(query, Signer(private_key))));
    cluster_->get_network().run_for(1s);
    return std::exchange(vote_result_, {}).value().outcome;
  }

  void request_generations(const ContentId& content_id, GenerationIndex begin, GenerationIndex end) {
    for (GenerationIndex index = begin; index < end; ++index) {
      faces.send_interest(face_id, {.key = {content_id, index}, .counts = get_full_ranks(kGenerationBytes)},
                          index);
    }
  }

  void handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                      ByteSpan message) override {
    if (channel == MessageChannel::kPublish) replies_.push_back(parse_publish_message(message).value());
    if (channel != MessageChannel::kRouting) return;
    const RoutingMessage parsed = parse_routing_message(message).value();
    if (const auto* catalog_answer = std::get_if<CatalogAnswer>(&parsed))
      vote_result_ = catalog_answer->vote_result;
  }
  void handle_interest(TimePoint /*now*/, FaceId /*face_id*/, RequestId request_id,
                       const Interest& /*interest*/) override {
    faces.answer_interest(face_id, request_id, Generation::copy_from(answer));
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& /*key*/) override {}
  void handle_slice(TimePoint /*now*/, uint64_t /*tag*/, const ReceivedSlice& /*slice*/) override {
    ++slice_count;
  }
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& nack) override {
    nack_reasons.push_back(nack.reason);
  }

  FaceTable faces;
  HostId host;
  FaceId face_id;
  Bytes answer = make_content(5000);
  size_t slice_count = 0;
  std::vector<NackReason> nack_reasons;

 private:
  OriginCluster* cluster_;
  std::vector<PublishMessage> replies_;
  std::optional<VoteResult> vote_result_;
};

TEST(PublishProtocolTest, EveryMessageRoundTripsAndEveryTruncationIsRefused) {
  const Manifest manifest = make_manifest(kTestName, 5, Bytes(9), kTestPrivateKey);
  const std::array<PublishMessage, std::variant_size_v<PublishMessage>> messages = {
      PublishOffer{manifest},
      PublishDeferral{"reason"},
      UploadProgress{{{1}}, 1 << 30, 7},
      UploadReceipt{},
      StoreConfirmation{{{2}}},
      PublishRejection{ErrorCode::kIo, "reason"},
      PurgeRequest{"/a", true},
      PurgeReport{3, 400, {{"/a/b", manifest.content_id, 200}}},
      DepositRequest{{{5}}},
      KeyDeposit{{6}},
      make_node_revocation(kTestNetworkKey, "edge-1"),
      ScheduledSwitch{{2, ChannelPointer{"/a/stable", get_reference(manifest)}}},
      HistoryRequest{"/a/stable"},
      HistoryEntry{{1, manifest}},
      RecoveryQuery{"/a", true},
      RecoveryRow{RecordSource::kRouter, {1, manifest}, true, true, GenerationSet{{1, 3}}},
      RecoveryPage{"/b", true, 3, 4, 5, {"edge"}},
      RecoveredRecords{{{{2, manifest}, 1}}},
      EpochStart{6, 3, {{7}}, {8}}};
  for (const PublishMessage& message : messages) {
    Bytes bytes = encode_publish_message(message);
    EXPECT_EQ(bytes[1], &message - messages.data());
    EXPECT_EQ(parse_publish_message(bytes), message);
    for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) EXPECT_FALSE(parse_publish_message(bytes));
  }
}

TEST(PublishProtocolTest, ManifestWhoseHashContradictsItsTreeGetsNoReceipt) {
  OriginCluster cluster(2);
  ScriptedNeighbor publisher(cluster, Role::kPublisher);
  Manifest manifest = make_manifest(kTestName, 1, publisher.answer, kTestPrivateKey);
  manifest.content_hash[0] ^= 1;
  EXPECT_EQ(publisher.exchange_messages<PublishRejection>(PublishOffer{manifest}).value().code,
            ErrorCode::kUntrusted);
  EXPECT_THAT(
      publisher.exchange_messages<PublishRejection>(PublishOffer{sign_manifest(manifest, kTestPrivateKey)})
          .value()
          .reason,
      testing::HasSubstr("contradicts its hash tree"));
  EXPECT_EQ(cluster.get_metric(0, "rankcast_store_uncertified_uploads"), 0);
}

TEST(PublishProtocolTest, ReceiptedContentIsNotServedWithoutACommittedRecord) {
  OriginCluster cluster(2);
  ScriptedNeighbor publisher(cluster, Role::kPublisher);
  const Manifest manifest = make_manifest(kTestName, 1, publisher.answer, kTestPrivateKey);
  ASSERT_TRUE(publisher.exchange_messages<UploadReceipt>(PublishOffer{manifest}));
  const NameRecord proposal = sign_name_record(1, manifest, RecordStage::kProposed, kTestPrivateKey);
  EXPECT_EQ(publisher.request_vote(AcceptRequest{{{.round = 2}, proposal}}), VoteOutcome::kGranted);
  for (const NameRecord& record : {proposal, NameRecord{.change = manifest}})
    EXPECT_EQ(publisher.request_vote(CommitRequest{record}), VoteOutcome::kUntrusted);
  const NameRecord untrusted_record = sign_name_record(1, manifest, RecordStage::kCommitted, PrivateKey{{9}});
  EXPECT_EQ(publisher.request_vote(CommitRequest{untrusted_record}, PrivateKey{{9}}),
            VoteOutcome::kUntrusted);
  ScriptedNeighbor client(cluster, Role::kClient);
  client.request_generations(manifest.content_id, 0, 1);
  cluster.get_network().run_for(1s);
  EXPECT_THAT(client.nack_reasons, testing::ElementsAre(NackReason::kNoRoute));
}

TEST(PublishProtocolTest, CommitIsRefusedAfterAPromiseOfAHigherBallot) {
  OriginCluster cluster(2);
  cluster.get_network().run_for(1s);
  ScriptedNeighbor publisher(cluster, Role::kPublisher);
  const NameRecord record =
      sign_name_record(1, make_manifest(kTestName, 1, publisher.answer, kTestPrivateKey),
                       RecordStage::kCommitted, kTestPrivateKey);
  ASSERT_EQ(publisher.request_vote(PrepareRequest{{9}, derive_public_key(kTestPrivateKey)}),
            VoteOutcome::kGranted);
  EXPECT_EQ(publisher.request_vote(CommitRequest{record, {8}}), VoteOutcome::kOutdated);
  EXPECT_EQ(publisher.request_vote(CommitRequest{record, {9}}), VoteOutcome::kGranted);
}

TEST(PublishProtocolTest, PromiseSurvivesPowerLossAndAWipe) {
  OriginCluster cluster(2);
  const auto request_promise = [&](uint64_t round) {
    cluster.get_network().run_for(1s);
    ScriptedNeighbor publisher(cluster, Role::kPublisher);
    const VoteOutcome outcome =
        publisher.request_vote(PrepareRequest{{round}, derive_public_key(kTestPrivateKey)});
    cluster.get_network().stop_node(publisher.host);
    return outcome;
  };
  ASSERT_EQ(request_promise(5000), VoteOutcome::kGranted);
  EXPECT_EQ(request_promise(4999), VoteOutcome::kOutdated);
  for (const size_t index : {0, 1}) {
    cluster.get_origin(index).disk.cut_power();
    cluster.restart_origin(index);
  }
  EXPECT_EQ(request_promise(4999), VoteOutcome::kOutdated);
  cluster.wipe_origin(0);
  EXPECT_EQ(request_promise(4999), VoteOutcome::kOutdated);
}

class ServingTest : public testing::Test {
 protected:
  static constexpr GenerationIndex kGenerationCount = 64;
  static constexpr size_t kCacheBytes = 16 * kGenerationBytes;

  void SetUp() override {
    cluster.get_origin(0).options.cache_size_bytes = kCacheBytes;
    cluster.restart_origin(0);
    for (size_t index = 0; index < 8; ++index) clients.emplace_back(cluster, Role::kClient);
  }

  OriginCluster cluster{2};
  Bytes content = make_content(kGenerationCount * kGenerationBytes);
  Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  std::deque<ScriptedNeighbor> clients;
};

TEST_F(ServingTest, ConcurrentRequestsShareOneReadAndAnInvalidIndexIsRejected) {
  for (ScriptedNeighbor& client : clients) {
    client.request_generations(manifest.content_id, 5, 6);
    client.request_generations(manifest.content_id, kGenerationCount + 1, kGenerationCount + 2);
  }
  cluster.get_network().run_for(1s);
  for (const ScriptedNeighbor& client : clients) {
    EXPECT_EQ(client.slice_count, kGenerationSize * kStripeCount);
    EXPECT_THAT(client.nack_reasons, testing::ElementsAre(NackReason::kInvalid));
  }
  EXPECT_EQ(cluster.get_metric(0, "rankcast_origin_requests_total", "disk_read"), 1);
}

TEST_F(ServingTest, SlowGreedyClientsNeitherExceedTheCacheNorStarveARouter) {
  GenerationIndex begin = 16;
  for (ScriptedNeighbor& client : clients) {
    client.faces.set_receive_rate_limit(client.face_id, 5);
    client.request_generations(manifest.content_id, begin += 4, kGenerationCount);
  }
  double peak_cache_bytes = 0;
  for (size_t step = 0; step < 100; ++step) {
    cluster.get_network().run_for(1ms);
    peak_cache_bytes = std::max(peak_cache_bytes, cluster.get_metric(0, "rankcast_origin_cache_bytes"));
  }
  EXPECT_LE(peak_cache_bytes, kCacheBytes);
  EXPECT_GT(peak_cache_bytes, kCacheBytes - kGenerationBytes);
  EXPECT_GT(cluster.get_metric(0, "rankcast_drops_total", "origin_client_limit"), 0);

  const TimePoint start_time = cluster.get_network().get_time();
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_LT(cluster.get_network().get_time() - start_time, 1500ms);  // The link alone needs 0.7 s.
}

}  // namespace
}  // namespace rankcast::testbed
