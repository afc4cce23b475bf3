// A client that watches a restricted name while its tokens, its address and the router's keys change, in
// virtual time.
#include <gmock/gmock.h>

#include "names/resolver.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

using testing::HasSubstr;

constexpr PrivateKey kPaidPublisher{{3}};
constexpr PrivateKey kIssuer{{4}};
constexpr PrivateKey kNextIssuer{{6}};
constexpr Duration kRoundTrip = 20ms;

struct EntitledNode final : Node {
  EntitledNode(FaceTableOptions options, const TrustStore& trust_store)
      : faces(std::move(options)), resolver(faces, trust_store) {
    resolver.set_token_presenter(presenter);
  }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    return std::min({presenter.poll(now), resolver.poll(now), faces.poll(now, sink)});
  }

  FaceTable faces;
  TokenPresenter presenter{faces};
  Resolver resolver;
};

/// Counts the Interests that pass the gate, which it never answers, and the Nacks of the others.
struct InterestCounter final : InterestHandler, SliceHandler {
  void handle_interest(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                       const Interest& /*interest*/) override {
    ++interest_count;
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& /*key*/) override {}
  void handle_slice(TimePoint /*now*/, uint64_t /*tag*/, const ReceivedSlice& /*slice*/) override {}
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& /*nack*/) override { ++nack_count; }

  size_t interest_count = 0;
  size_t nack_count = 0;
};

/// Keeps the bytes of all directory replies.
struct ReplyRecorder final : FaceListener {
  void handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                      ByteSpan message) override {
    if (channel == MessageChannel::kDirectory) bytes.insert(bytes.end(), message.begin(), message.end());
  }
  [[nodiscard]] bool has_bytes(ByteSpan value) const { return !std::ranges::search(bytes, value).empty(); }

  Bytes bytes;
};

struct RenewalTest : testing::Test, RoutingNetwork {
  RenewalTest() {
    get_agent(origin).set_trust_store(make_restricted_store());
    router.agent.set_peers({get_address(origin)});
    add_link(router_host, origin, make_symmetric_link(1000, kRoundTrip));
    start_node(router_host, router);
    publish_version(1);
    run_for(3s);
    credentials->set_renewal_handler([this] {
      ++renewal_count;
      if (!is_login_blocked) credentials->finish_renewal(issue_token());
    });
    client.faces.add_listener(replies);
    start_node(client_host, client);
    client_link = add_link(client_host, router_host, make_symmetric_link(100, kRoundTrip));
    client_face_id = client.faces.open_face(get_uplink_path(client_link));
  }

  static TrustStore make_restricted_store(const PrivateKey& issuer = kIssuer) {
    TrustStore trust_store;
    trust_store.add_restriction({"/paid", derive_public_key(kPaidPublisher), derive_public_key(issuer)});
    return trust_store;
  }

  FaceTableOptions make_router_options() {
    FaceTableOptions options = make_face_options(Role::kRouter);
    options.get_unix_time = [this] { return get_unix_time(); };
    return options;
  }

  [[nodiscard]] uint64_t get_unix_time() const { return (get_time().time_since_epoch() + 24h) / 1us; }

  [[nodiscard]] Result<Token> issue_token() const {
    if (is_login_down) return make_error(ErrorCode::kOther, "HTTP 503");
    return IssuerKey(issuer_key)
        .issue_token(token_prefix, credentials->get_public_key(), get_unix_time() + (lifetime / 1us));
  }

  void publish_version(uint64_t number) {
    announce_record(origin, make_publication("/paid/game", std::string(number, 'x'), number, kPaidPublisher));
  }

  /// Points /paid/owned/next to a new version of /paid/game, and returns that.
  RecordPointer set_channel(uint64_t number) {
    const RecordPointer target =
        make_publication("/paid/game", std::string(number, 'x'), number, kPaidPublisher);
    const ChannelPointer pointer = sign_channel_pointer(
        {.name = "/paid/owned/next", .target = target->get_reference(), .target_sequence_number = number},
        kPaidPublisher);
    announce_record(origin, target);
    announce_record(origin, std::make_shared<const NameRecord>(
                                sign_name_record(number, pointer, RecordStage::kCommitted, kPaidPublisher)));
    return target;
  }

  /// Sends each kind of request for `reference`, with and without a nonce.
  void send_all_requests(const ContentReference& reference) {
    for (const auto operation :
         {DirectoryOperation::kResolve, DirectoryOperation::kDescribe, DirectoryOperation::kList}) {
      for (const uint64_t nonce : {uint64_t{0}, UINT64_MAX}) {
        client.faces.send_message(client_face_id, MessageChannel::kDirectory,
                                  encode_directory_request({.operation = operation,
                                                            .reference = reference,
                                                            .name_prefix = reference.name,
                                                            .denial_nonce = nonce}));
        const size_t size_bytes = replies.bytes.size();
        run_for(5s);
        EXPECT_GT(replies.bytes.size(), size_bytes);
      }
    }
  }

  void watch_name(const std::string& name = "/paid/game") {
    client.presenter.set_credentials(credentials);
    client.resolver.resolve_name({name}, [this](TimePoint, const auto& result) {
      if (result) {
        version = (*result)->size_bytes;
      } else {
        error = result.error();
      }
    });
  }

  bool wait_for_version(uint64_t number, Duration timeout = 10s) {
    return run_until([&] { return version == number; }, timeout);
  }

  HostId origin = add_origin(1);
  HostId router_host = add_host();
  HostId client_host = add_host();
  LinkId client_link{};
  FaceId client_face_id{};
  InterestCounter interest_counter;
  ReplyRecorder replies;
  RoutingNode router{make_router_options(), make_restricted_store()};
  EntitledNode client{make_face_options(Role::kClient), make_restricted_store()};
  std::shared_ptr<Credentials> credentials = std::make_shared<Credentials>(ConsoleKey{{5}});
  PrivateKey issuer_key = kIssuer;
  std::string token_prefix = "/paid";
  Duration lifetime = 60s;
  bool is_login_down = false;
  bool is_login_blocked = false;
  size_t renewal_count = 0;
  uint64_t version = 0;
  std::optional<Error> error;
};

TEST_F(RenewalTest, TokenAddsOneRoundTrip) {
  watch_name();
  EXPECT_TRUE(wait_for_version(1, (3 * kRoundTrip) + 5ms));
}

TEST_F(RenewalTest, TokenIsRenewedAtHalfOfItsLifetime) {
  watch_name();
  run_for(290s);
  EXPECT_EQ(renewal_count, 10U);
  EXPECT_EQ(router.get_metric("rankcast_accepted_tokens_total"), 10);
  publish_version(2);
  EXPECT_TRUE(wait_for_version(2, 3 * kRoundTrip));
}

TEST_F(RenewalTest, OutageOfTheLoginServiceWithinTheLifetimeHasNoEffect) {
  watch_name();
  is_login_down = true;
  run_for(55s);
  is_login_down = false;
  run_for(10s);
  EXPECT_EQ(router.get_metric("rankcast_accepted_tokens_total"), 2);
  EXPECT_LT(renewal_count, 8U);
  EXPECT_FALSE(error);
}

TEST_F(RenewalTest, WatcherGetsNoRecordAfterTheExpiry) {
  watch_name();
  is_login_down = true;
  run_for(100s);
  publish_version(2);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }, 5s));
  EXPECT_EQ(version, 1U);
  EXPECT_EQ(error->code, ErrorCode::kNotEntitled);
  EXPECT_THAT(error->message, AllOf(HasSubstr("the token has expired"), HasSubstr("HTTP 503")));
}

TEST_F(RenewalTest, SlowRenewalDelaysARecordAndDoesNotFail) {
  watch_name();
  is_login_blocked = true;
  run_for(100s);
  publish_version(2);
  EXPECT_FALSE(wait_for_version(2));
  credentials->finish_renewal(issue_token());
  EXPECT_TRUE(wait_for_version(2, 1s));
  EXPECT_FALSE(error);
}

TEST_F(RenewalTest, LoginServiceWithALateClockIsCalledTwice) {
  lifetime = -1h;
  watch_name();
  ASSERT_TRUE(run_until([&] { return error.has_value(); }, 5s));
  EXPECT_EQ(error->code, ErrorCode::kNotEntitled);
  EXPECT_EQ(renewal_count, 2U);
}

TEST_F(RenewalTest, InterestFromAnUnvalidatedAddressNeedsANewProof) {
  router.faces.set_interest_handler(interest_counter);
  client.faces.set_slice_handler(interest_counter);
  watch_name();
  ASSERT_TRUE(wait_for_version(1));
  const Interest interest{.key = {client.resolver.get_resolution().manifest->content_id, 0}, .counts = {1}};
  const auto send_interest = [&] {
    ASSERT_TRUE(client.faces.send_interest(client_face_id, interest, 0));
    run_for(1s);
  };
  send_interest();
  ASSERT_EQ(interest_counter.interest_count, 1U);

  // The first packet from the new address has the Interest, so it precedes the validation of that address.
  rebind_nat(client_link);
  send_interest();
  EXPECT_EQ(interest_counter.interest_count, 1U);
  EXPECT_EQ(interest_counter.nack_count, 1U);
  EXPECT_EQ(router.get_metric("rankcast_accepted_tokens_total"), 2);
  send_interest();
  EXPECT_EQ(interest_counter.interest_count, 2U);
}

TEST_F(RenewalTest, WatcherIsRefusedAfterTheRemovalOfItsIssuer) {
  lifetime = 1h;
  watch_name();
  ASSERT_TRUE(wait_for_version(1));
  router.agent.set_trust_store(make_restricted_store(kNextIssuer));
  publish_version(2);
  ASSERT_TRUE(run_until([&] { return error.has_value(); }, 5s));
  EXPECT_EQ(version, 1U);
  EXPECT_THAT(error->message, HasSubstr("does not trust the token's issuer"));
  EXPECT_EQ(renewal_count, 2U);
}

TEST_F(RenewalTest, WatcherContinuesWithATokenOfTheNextIssuer) {
  lifetime = 1h;
  watch_name();
  ASSERT_TRUE(wait_for_version(1));
  issuer_key = kNextIssuer;
  router.agent.set_trust_store(make_restricted_store(kNextIssuer));
  publish_version(2);
  EXPECT_TRUE(wait_for_version(2, 1s));
  run_for(20s);
  EXPECT_FALSE(error);
  EXPECT_EQ(renewal_count, 2U);
}

TEST_F(RenewalTest, RefusalRepeatsAFailedFirstRequestForAToken) {
  is_login_down = true;
  client.presenter.set_credentials(credentials);
  run_for(1s);
  is_login_down = false;
  client.resolver.resolve_name({"/paid/game"},
                               [this](TimePoint, const auto& result) { version = result ? 1 : 0; });
  EXPECT_TRUE(wait_for_version(1, 1s));
}

TEST_F(RenewalTest, TokenThatExpiresDuringAPauseIsRenewedAgain) {
  lifetime = -1s;
  watch_name();
  ASSERT_TRUE(run_until([&] { return renewal_count == 2; }, 1s));
  client.presenter.permit_renewal();
  lifetime = 60s;
  EXPECT_TRUE(wait_for_version(1, 1s));
}

TEST_F(RenewalTest, RefusedTokenIsPresentedAgainAtTheExpiryOfThePreviousOne) {
  lifetime = 8s;
  watch_name();
  issuer_key = kNextIssuer;
  lifetime = 1h;
  run_for(6s);
  is_login_down = true;
  TrustStore trust_store = make_restricted_store();
  trust_store.add_restriction(*make_restricted_store(kNextIssuer).find_restriction("/paid"));
  router.agent.set_trust_store(trust_store);
  run_for(3s);
  publish_version(2);
  EXPECT_TRUE(wait_for_version(2, 1s));
  EXPECT_FALSE(error);
}

TEST_F(RenewalTest, RefusedTokenIsPresentedAgainAfterAReload) {
  issuer_key = kNextIssuer;
  client.presenter.set_credentials(credentials);
  run_for(1s);
  router.agent.set_trust_store(make_restricted_store(kNextIssuer));
  run_for(kRefusalRenewalInterval);
  EXPECT_EQ(router.get_metric("rankcast_accepted_tokens_total"), 1);
}

TEST_F(RenewalTest, WatcherFromBeforeTheRestrictionGetsNoLaterRecord) {
  TrustStore public_store;
  public_store.add_key(derive_public_key(kPaidPublisher), "/");
  router.agent.set_trust_store(public_store);
  credentials = nullptr;
  watch_name();
  ASSERT_TRUE(wait_for_version(1));
  router.agent.set_trust_store(make_restricted_store());
  publish_version(2);
  EXPECT_FALSE(wait_for_version(2));
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code, ErrorCode::kNotEntitled);
}

TEST_F(RenewalTest, RouterWithoutTheRestrictionRevealsNoRecord) {
  router.agent.set_trust_store(make_trust_store());
  const Manifest target = *set_channel(2)->get_manifest();
  run_for(1s);
  send_all_requests({"/paid/owned/next"});
  EXPECT_FALSE(replies.has_bytes(as_byte_span(target.name)));
  send_all_requests({target.name});
  // The proof of a denial would have the origins' records of the name.
  send_all_requests({target.name, ContentId{}});
  EXPECT_FALSE(replies.has_bytes(target.content_hash));
  EXPECT_FALSE(replies.has_bytes(target.content_id.bytes));
}

TEST_F(RenewalTest, ChannelRevealsItsTargetOnlyToATokenThatCoversIt) {
  const Manifest target = *set_channel(2)->get_manifest();
  for (const std::string prefix : {"/paid/owned", "/paid"}) {
    token_prefix = prefix;
    client.presenter.set_credentials(credentials);
    credentials->request_renewal();
    run_for(1s);
    send_all_requests({"/paid/owned/next"});
    EXPECT_EQ(replies.has_bytes(as_byte_span(target.name)), prefix == "/paid");
    EXPECT_EQ(replies.has_bytes(target.content_hash), prefix == "/paid");
  }
}

TEST_F(RenewalTest, WatcherLosesTheTargetWithANarrowerToken) {
  set_channel(2);
  watch_name("/paid/owned/next");
  ASSERT_TRUE(wait_for_version(2));
  token_prefix = "/paid/owned";
  run_for(40s);
  const RecordPointer target = set_channel(3);
  run_for(10s);
  EXPECT_FALSE(replies.has_bytes(target->get_manifest()->content_hash));
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code, ErrorCode::kNotEntitled);
}

}  // namespace
}  // namespace rankcast::testbed
