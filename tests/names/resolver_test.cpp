#include "names/resolver.hpp"

#include <gmock/gmock.h>

#include "names/directory_messages.hpp"
#include "names/directory_service.hpp"
#include "names/name_lister.hpp"
#include "names/name_lookup.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

using testing::HasSubstr;

struct ResolverNode final : Node {
  ResolverNode(FaceTableOptions options, const TrustStore& trust_store)
      : faces(std::move(options)), resolver(faces, trust_store), lister(faces, trust_store) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    return std::min({resolver.poll(now), lister.poll(now), lookup.poll(now), faces.poll(now, sink)});
  }

  FaceTable faces;
  Resolver resolver;
  NameLister lister;
  NameLookup lookup{faces};
};

/// Answers every request with `reply`.
struct MockServer {
  explicit MockServer(FaceTableOptions options)
      : faces(std::move(options)), service(faces, [this](TimePoint, FaceId face_id, const Bytes& request) {
          if (request.empty()) return;
          reply.request_id = parse_directory_request(request)->request_id;
          service.send_reply(face_id, encode_directory_reply(reply));
          ++request_count;
        }) {}

  FaceTable faces;
  DirectoryService service;
  DirectoryReply reply;
  size_t request_count = 0;
};

/// Two origins with --origin-count 2, a core router, an edge router, and a client that has no path yet.
struct ResolverTest : testing::Test, RoutingNetwork {
  ResolverTest() {
    for (const HostId origin : origins) connect_nodes(core, origin);
    connect_nodes(edge, core);
    publish_content(publication);
    start_node(client_host, client);
    start_node(mock_host, mock.faces);
    run_for(1s);
  }

  void publish_content(const RecordPointer& new_publication) {
    for (const HostId origin : origins) announce_record(origin, new_publication);
  }

  FaceId open_path(HostId server, Duration rtt = 20ms) {
    return client.faces.open_face(
        get_uplink_path(add_link(client_host, server, make_symmetric_link(100, rtt))));
  }

  Result<std::shared_ptr<const Manifest>> resolve_name(const std::string& text) {
    last_result.reset();
    client.resolver.resolve_name(parse_content_reference(text).value(),
                                 [this](TimePoint, auto value) { last_result = std::move(value); });
    if (run_until([&] { return last_result.has_value(); }, 30s)) return *last_result;
    return make_error(client.resolver.get_timeout_error_code(), "timeout");
  }

  std::vector<PublicationInfo> list_names(const std::string& name_prefix) {
    std::optional<std::vector<PublicationInfo>> rows;
    client.lister.list_names(name_prefix, [&](TimePoint, const auto& result) { rows = result.value(); });
    run_until([&] { return rows.has_value(); }, 30s);
    return rows.value();
  }

  /// Returns replies that have an untrusted key, an altered manifest, and the manifest of another name.
  [[nodiscard]] std::vector<DirectoryReply> make_refused_replies() const {
    NameRecord altered = *publication;
    std::get<Manifest>(altered.change).tree_root[0] ^= 1;
    return {{.rows = {{*make_publication("/game/patch", "other", 9, PrivateKey{{9}})}}},
            {.rows = {{altered}}},
            {.rows = {{*make_publication("/game/old", "old", 9)}}}};
  }

  bool wait_until_confirmed() {
    return run_until([&] { return client.resolver.is_record_confirmed(); }, 10s);
  }

  RecordPointer publication = make_publication("/game/patch", "content");
  std::array<HostId, 2> origins{add_origin(2), add_origin(2)};
  HostId core = add_router();
  HostId edge = add_router();
  HostId client_host = add_host();
  HostId mock_host = add_host();
  ResolverNode client{make_face_options(Role::kClient), make_trust_store()};
  std::optional<Result<std::shared_ptr<const Manifest>>> last_result;
  MockServer mock{make_face_options(Role::kRouter)};
};

TEST_F(ResolverTest, KnownNameResolvesInOneRoundTrip) {
  open_path(edge);
  run_for(1s);
  const TimePoint start_time = get_time();
  EXPECT_EQ(*resolve_name("/game/patch").value(), *publication->get_manifest());
  EXPECT_LT(get_time() - start_time, 22ms);
}

TEST_F(ResolverTest, NameIsNotFoundWhenAllOriginsDenyIt) {
  open_path(edge);
  open_path(origins[0]);
  EXPECT_EQ(resolve_name("/game/typo").error().message,
            "/game/typo is not found: the origins have no record of the name");
  EXPECT_EQ(resolve_name("/game/patch@" + to_string(ContentId{})).error().code, ErrorCode::kNotFound);
  EXPECT_LT(get_elapsed_time(), 2s);
}

TEST_F(ResolverTest, UnknownNameIsUnavailableWhileAnOriginIsDown) {
  const FaceId face_id = open_path(edge);
  EXPECT_EQ(resolve_name("/game/typo").error().code, ErrorCode::kNotFound);
  stop_node(origins[1]);
  EXPECT_EQ(resolve_name("/game/typo").error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.resolver.get_path_status(face_id), HasSubstr("only 1 of 2 origins"));
  stop_node(core);
  EXPECT_EQ(resolve_name("/game/typo").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(client.resolver.get_path_status(face_id), "no route to an origin");
  EXPECT_TRUE(resolve_name("/game/patch"));
}

TEST_F(ResolverTest, LookupWithoutAMajorityDoesNotWaitForADeadPath) {
  stop_node(origins[1]);
  open_path(edge);
  open_path(origins[1]);
  run_for(15s);
  bool has_ended = false;
  client.lookup.look_up_name("/game/absent",
                             [&](TimePoint, const RecordPointer& record) { has_ended = !record; });
  EXPECT_TRUE(run_until([&] { return has_ended; }, 200ms));
}

TEST_F(ResolverTest, UnknownNameIsUnavailableWithoutOriginCount) {
  const FaceId face_id = open_path(add_origin());
  EXPECT_EQ(resolve_name("/game/typo").error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.resolver.get_path_status(face_id), HasSubstr("--origin-count"));
}

TEST_F(ResolverTest, DenialInFlightDoesNotAnswerALaterRequest) {
  std::array<std::vector<DirectoryStatus>, 2> statuses;
  const auto send_request = [&](size_t index) {
    get_agent(edge).answer_directory_request(
        get_time(), {index, {}}, encode_directory_request({.reference = {.name = "/game/new"}}),
        [&, index](const Bytes& reply) { statuses[index].push_back(parse_directory_reply(reply)->status); });
  };
  send_request(0);
  run_for(25ms);
  publish_content(make_publication("/game/new", "new"));
  send_request(1);
  run_for(1s);
  using enum DirectoryStatus;
  EXPECT_THAT(statuses[0], testing::ElementsAre(kLoading, kNotFound, kOk));
  EXPECT_THAT(statuses[1], testing::ElementsAre(kLoading, kOk, kOk));
}

TEST_F(ResolverTest, NameBehindALongDeltaIsNotDenied) {
  open_path(edge);
  run_for(1s);
  // These entries delay the delta with the new name until after the origins have answered.
  for (int index = 0; index < 200; ++index) publish_content(make_publication(fmt::format("/{}", index), ""));
  publish_content(make_publication("/game/new", "new"));
  EXPECT_TRUE(resolve_name("/game/new"));
}

TEST_F(ResolverTest, OverloadedPathHasNotAnswered) {
  open_path(edge);
  stop_node(core);
  run_for(5s);
  mock.reply = {.status = DirectoryStatus::kOverloaded};
  open_path(mock_host);
  schedule_action(get_time() + 2s, [&] {
    mock.reply = {.status = DirectoryStatus::kNotFound, .rows = {{*make_withdrawal("/game/patch")}}};
  });
  EXPECT_TRUE(resolve_name("/game/patch"));
  EXPECT_FALSE(wait_until_confirmed());
  EXPECT_EQ(last_result->error().code, ErrorCode::kNotFound);
}

TEST_F(ResolverTest, UnpublishedNameIsNotFound) {
  open_path(edge);
  announce_record(origins[0], make_withdrawal("/game/patch"));
  run_for(100ms);
  EXPECT_EQ(resolve_name("/game/patch").error().message,
            "/game/patch is not found: the name was unpublished");
}

TEST_F(ResolverTest, ConflictFromStoreFormat1ResolvesToTheLowestContentIdAndBothStayResolvable) {
  open_path(edge);
  const RecordPointer other = make_publication("/game/old", "other", 0);
  announce_record(origins[0], make_publication("/game/old", "content", 0));
  announce_record(origins[1], other);
  restart_node(edge);
  const auto [lower, higher] =
      std::minmax(publication->get_manifest()->content_id, other->get_manifest()->content_id);
  ASSERT_TRUE(resolve_name("/game/old") && wait_until_confirmed());
  EXPECT_EQ(last_result->value()->content_id, lower);
  EXPECT_EQ(resolve_name("/game/old@" + to_string(higher)).value()->content_id, higher);
}

TEST_F(ResolverTest, RecordThatHasNotReachedTheRouterYetPrecedesTheConfirmation) {
  open_path(edge, 1ms);
  run_for(1s);
  const RecordPointer replacement = make_publication("/game/patch", "replacement", 3);
  publish_content(replacement);
  EXPECT_EQ(*resolve_name("/game/patch").value(), *publication->get_manifest());
  ASSERT_TRUE(wait_until_confirmed());
  EXPECT_EQ(*last_result->value(), *replacement->get_manifest());
}

TEST_F(ResolverTest, NewestRecordOfAnyRespondingPathWinsOverAFalseConfirmation) {
  mock.reply = {.freshness = Freshness::kConfirmed, .rows = {{*publication}}};
  open_path(mock_host, 2ms);
  open_path(edge, 300ms);
  publish_content(make_withdrawal("/game/patch"));
  run_for(1s);
  EXPECT_TRUE(resolve_name("/game/patch"));
  EXPECT_FALSE(wait_until_confirmed());
  EXPECT_EQ(last_result->error().code, ErrorCode::kNotFound);
}

TEST_F(ResolverTest, SequenceNumberOfAnUntrustedSignerCannotRestoreAnOldChange) {
  publish_content(make_publication("/game/patch", "replacement", 3));
  open_path(mock_host, 2ms);
  open_path(edge);
  for (const NameChange& change : {publication->change, make_withdrawal("/game/patch")->change}) {
    mock.reply = {.rows = {{sign_name_record(9, change, RecordStage::kCommitted, PrivateKey{{9}})}}};
    ASSERT_TRUE(resolve_name("/game/patch") && wait_until_confirmed());
    EXPECT_EQ(last_result->value()->size_bytes, std::string_view("replacement").size());
  }
}

TEST_F(ResolverTest, LastKnownRecordDoesNotOverrideAConfirmedOneOfAnUntrustedKey) {
  mock.reply = {.rows = {{*publication}}};
  open_path(mock_host, 2ms);
  open_path(edge);
  publish_content(make_withdrawal("/game/patch", 2, PrivateKey{{9}}));
  EXPECT_TRUE(resolve_name("/game/patch"));
  EXPECT_FALSE(wait_until_confirmed());
  EXPECT_EQ(last_result->error().code, ErrorCode::kNotFound);
}

TEST_F(ResolverTest, WithdrawalReachesAWatchingClientWithoutARequest) {
  open_path(edge);
  ASSERT_TRUE(resolve_name("/game/patch") && wait_until_confirmed());
  run_for(60s);
  publish_content(make_withdrawal("/game/patch"));
  ASSERT_TRUE(run_until([&] { return !*last_result; }, 35ms));
  EXPECT_EQ(last_result->error().code, ErrorCode::kNotFound);
}

TEST_F(ResolverTest, WithdrawalByAKeyThatTheClientDoesNotTrustEndsTheOperation) {
  open_path(edge);
  ASSERT_TRUE(resolve_name("/game/patch") && wait_until_confirmed());
  publish_content(make_withdrawal("/game/patch", 2, PrivateKey{{9}}));
  run_for(35ms);
  EXPECT_FALSE(wait_until_confirmed());
  EXPECT_EQ(last_result->error().code, ErrorCode::kNotFound);
}

TEST_F(ResolverTest, DeadFirstPathDoesNotBlockTheSecond) {
  const FaceId dead_face_id = open_path(add_host());
  open_path(edge);
  EXPECT_TRUE(resolve_name("/game/patch"));
  EXPECT_LT(get_elapsed_time(), 1100ms);
  EXPECT_THAT(resolve_name("/game/typo").error().message, HasSubstr("not found"));
  EXPECT_EQ(client.resolver.get_path_status(dead_face_id), "no response");
}

TEST_F(ResolverTest, WrongKeyAlteredManifestAndOtherNameAreRefused) {
  open_path(mock_host);
  for (const DirectoryReply& reply : make_refused_replies()) {
    mock.reply = reply;
    EXPECT_EQ(resolve_name("/game/patch").error().code, ErrorCode::kUntrusted);
  }
  mock.reply = {.rows = {{.record = *publication}}};
  EXPECT_EQ(resolve_name("/game/patch@" + to_string(ContentId{})).error().code, ErrorCode::kUntrusted);
  EXPECT_LT(get_elapsed_time(), 2s);
}

TEST_F(ResolverTest, KeyThatTheRouterDoesNotTrustIsReportedAsUntrusted) {
  open_path(edge);
  publish_content(make_publication("/game/other", "other", 1, PrivateKey{{9}}));
  EXPECT_EQ(resolve_name("/game/other").error().code, ErrorCode::kUntrusted);
}

TEST_F(ResolverTest, RefusalOutlastsTheSessionThatHasBroughtIt) {
  const FaceId face_id = open_path(mock_host);
  open_path(add_host());
  mock.reply = {.status = DirectoryStatus::kUntrusted, .rows = {{*publication}}};
  schedule_action(get_time() + 5s, [&] {
    client.faces.close_face(face_id);
    wake_node(client_host);
  });
  const auto result = resolve_name("/game/patch");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUntrusted);
}

TEST_F(ResolverTest, RedactedRecordOutranksAnOlderOneOfAnotherPath) {
  publish_content(make_publication("/game/patch", "other", 2, PrivateKey{{9}}));
  run_for(1s);
  mock.reply = {.rows = {{.record = *publication}}};
  open_path(mock_host, 100ms);
  open_path(edge);
  std::ignore = resolve_name("/game/patch");
  EXPECT_FALSE(wait_until_confirmed());
  ASSERT_TRUE(run_until([&] { return !*last_result; }, 30s));
  EXPECT_EQ(last_result->error().code, ErrorCode::kUntrusted);
}

TEST_F(ResolverTest, RefusedManifestDoesNotDefeatACleanPathThatIsPaused) {
  open_path(mock_host, 2ms);
  open_path(edge);
  for (const DirectoryReply& reply : make_refused_replies()) {
    mock.reply = reply;
    pause_node(edge);
    schedule_action(get_time() + 20s, [&] { resume_node(edge); });
    EXPECT_EQ(*resolve_name("/game/patch").value(), *publication->get_manifest());
  }
}

TEST_F(ResolverTest, FalseDenialDoesNotDefeatASlowCleanPath) {
  mock.reply = {.status = DirectoryStatus::kNotFound};
  open_path(mock_host, 2ms);
  open_path(edge, 1s);
  EXPECT_TRUE(resolve_name("/game/patch"));
}

TEST_F(ResolverTest, DescriptionShowsWhichHoldersAreReachable) {
  open_path(edge);
  stop_node(origins[1]);
  run_for(2s);
  std::vector<PublicationInfo> rows;
  client.resolver.describe_name({.name = "/game/patch"},
                                [&](TimePoint, const auto& result) { rows = result.value(); });
  run_for(1s);
  ASSERT_EQ(rows.size(), 1U);
  ASSERT_EQ(rows[0].holders.size(), 2U);
  for (const HolderInfo& holder : rows[0].holders) EXPECT_EQ(holder.is_reachable, holder.label == "origin-0");
}

TEST_F(ResolverTest, ListingSpansPagesAndMatchesWholeComponents) {
  for (const char* name : {"/game", "/game-2", "/games"}) publish_content(make_publication(name, name));
  for (int index = 0; index < 800; ++index)
    publish_content(make_publication(fmt::format("/game/{}", index), ""));
  open_path(edge);
  const std::vector<PublicationInfo> rows = list_names("/game");
  ASSERT_EQ(rows.size(), 802U);
  EXPECT_EQ(rows.front().manifest.name, "/game");
  EXPECT_EQ(rows.back().manifest, *publication->get_manifest());
  EXPECT_EQ(list_names("/").size(), 804U);
  EXPECT_EQ(list_names("/gam").size(), 0U);
}

TEST_F(ResolverTest, RequestsOfOneFaceAreRateLimited) {
  const FaceId face_id = open_path(mock_host);
  run_for(1s);
  const Bytes request = encode_directory_request({.reference = {.name = "/game/patch"}});
  for (int index = 0; index < 1000; ++index)
    client.faces.send_message(face_id, MessageChannel::kDirectory, request);
  run_for(1s);
  EXPECT_GE(mock.request_count, 50U);
  EXPECT_LE(mock.request_count, 100U);
}

TEST_F(ResolverTest, LargeRepliesStayBelowTheBacklogLimitOfAClientFace) {
  mock.reply.rows.assign(93, {.record = *publication});
  const FaceId face_id = open_path(mock_host);
  run_for(1s);
  const std::vector<FaceId> server_faces = mock.faces.list_faces();
  const Bytes request = encode_directory_request({.reference = {.name = "/game/patch"}});
  for (int index = 0; index < 40; ++index)
    client.faces.send_message(face_id, MessageChannel::kDirectory, request);
  run_for(1s);
  EXPECT_EQ(mock.request_count, 40U);
  EXPECT_EQ(mock.faces.list_faces(), server_faces);
}

}  // namespace
}  // namespace rankcast::testbed
