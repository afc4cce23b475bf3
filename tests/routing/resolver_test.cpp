#include "routing/resolver.hpp"

#include <gmock/gmock.h>

#include "routing/directory_messages.hpp"
#include "routing/directory_service.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

using testing::HasSubstr;

struct ResolverNode final : Node {
  ResolverNode(FaceTableOptions options, TrustStore trust_store)
      : faces(std::move(options)), resolver(faces, std::move(trust_store)) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    return std::min({resolver.poll(now), faces.poll(now, sink)});
  }

  FaceTable faces;
  Resolver resolver;
};

/// Answers every request with `reply`.
struct MockServer {
  explicit MockServer(FaceTableOptions options)
      : faces(std::move(options)), service(faces, [this](TimePoint, FaceId face_id, const Bytes& request) {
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

  void publish_content(const Publication& new_publication) {
    for (const HostId origin : origins) get_agent(origin).add_local_publication(new_publication);
  }

  FaceId open_path(HostId server, Duration rtt = 20ms) {
    return client.faces.open_face(
        get_uplink_path(add_link(client_host, server, make_symmetric_link(100, rtt))));
  }

  Result<std::shared_ptr<const Manifest>> resolve_name(const std::string& text) {
    std::optional<Result<std::shared_ptr<const Manifest>>> result;
    client.resolver.resolve_name(parse_content_reference(text).value(),
                                 [&](TimePoint, auto value) { result = std::move(value); });
    if (run_until([&] { return result.has_value(); }, 30s)) return *result;
    client.resolver.cancel_operation();
    return make_error(client.resolver.get_timeout_error_code(), "timeout");
  }

  std::vector<PublicationInfo> list_names(const std::string& name_prefix) {
    std::optional<std::vector<PublicationInfo>> rows;
    client.resolver.list_names(name_prefix, [&](TimePoint, const auto& result) { rows = result.value(); });
    run_until([&] { return rows.has_value(); }, 30s);
    return rows.value();
  }

  /// Returns replies that have an untrusted key, an altered manifest, and the manifest of another name.
  [[nodiscard]] std::vector<DirectoryReply> make_refused_replies() const {
    Manifest altered = *publication.manifest;
    altered.tree_root[0] ^= 1;
    return {{.rows = {{.manifest = *make_publication("/game/patch", "other", 1, PrivateKey{{9}}).manifest}}},
            {.rows = {{.manifest = altered}}},
            {.rows = {{.manifest = *make_publication("/game/old", "old").manifest}}}};
  }

  Publication publication = make_publication("/game/patch", "content");
  std::array<HostId, 2> origins{add_origin(2), add_origin(2)};
  HostId core = add_router();
  HostId edge = add_router();
  HostId client_host = add_host();
  HostId mock_host = add_host();
  ResolverNode client{make_face_options(Role::kClient), make_trust_store()};
  MockServer mock{make_face_options(Role::kRouter)};
};

TEST_F(ResolverTest, KnownNameResolvesInOneRoundTrip) {
  open_path(edge);
  run_for(1s);
  const TimePoint start_time = get_time();
  EXPECT_EQ(*resolve_name("/game/patch").value(), *publication.manifest);
  EXPECT_LT(get_time() - start_time, 22ms);
}

TEST_F(ResolverTest, NameIsNotFoundWhenAllOriginsDenyIt) {
  open_path(edge);
  open_path(origins[0]);
  EXPECT_EQ(resolve_name("/game/typo").error().message,
            "/game/typo is not found: none of the 2 origins has the name");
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

TEST_F(ResolverTest, UnknownNameIsUnavailableWithoutOriginCount) {
  const FaceId face_id = open_path(add_origin());
  EXPECT_EQ(resolve_name("/game/typo").error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.resolver.get_path_status(face_id), HasSubstr("--origin-count"));
}

TEST_F(ResolverTest, DenialInFlightDoesNotAnswerALaterRequest) {
  std::vector<DirectoryStatus> statuses;
  const auto send_request = [&] {
    get_agent(edge).answer_directory_request(
        get_time(), encode_directory_request({.reference = {.name = "/game/new"}}),
        [&](const Bytes& reply) { statuses.push_back(parse_directory_reply(reply)->status); });
  };
  send_request();
  // These entries delay the delta with the new name until after the denials have arrived.
  for (int index = 0; index < 200; ++index) publish_content(make_publication(fmt::format("/{}", index), ""));
  run_for(25ms);
  publish_content(make_publication("/game/new", "new"));
  send_request();
  run_for(1s);
  EXPECT_THAT(statuses, testing::ElementsAre(DirectoryStatus::kNotFound, DirectoryStatus::kOk));
}

TEST_F(ResolverTest, UnpublishedNameIsNotFound) {
  open_path(edge);
  get_agent(origins[0]).add_local_tombstone(make_tombstone({.name = "/game/patch"}, 1, kPublisherKey));
  run_for(100ms);
  EXPECT_EQ(resolve_name("/game/patch").error().message,
            "/game/patch is not found: the name was unpublished");
}

TEST_F(ResolverTest, ConflictResolvesToTheLowestContentIdAndBothStayResolvable) {
  open_path(edge);
  const Publication other = make_publication("/game/patch", "other");
  get_agent(origins[1]).add_local_publication(other);
  restart_node(edge);
  const auto [lower, higher] = std::minmax(publication.manifest->content_id, other.manifest->content_id);
  EXPECT_EQ(resolve_name("/game/patch").value()->content_id, lower);
  EXPECT_EQ(resolve_name("/game/patch@" + to_string(higher)).value()->content_id, higher);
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
  mock.reply = {.rows = {{.manifest = *publication.manifest}}};
  EXPECT_EQ(resolve_name("/game/patch@" + to_string(ContentId{})).error().code, ErrorCode::kUntrusted);
  EXPECT_LT(get_elapsed_time(), 2s);
}

TEST_F(ResolverTest, KeyThatTheRouterDoesNotTrustIsReportedAsUntrusted) {
  open_path(edge);
  publish_content(make_publication("/game/other", "other", 1, PrivateKey{{9}}));
  EXPECT_EQ(resolve_name("/game/other").error().code, ErrorCode::kUntrusted);
}

TEST_F(ResolverTest, RefusedManifestDoesNotDefeatACleanPathThatIsPaused) {
  open_path(mock_host, 2ms);
  open_path(edge);
  for (const DirectoryReply& reply : make_refused_replies()) {
    mock.reply = reply;
    pause_node(edge);
    schedule_action(get_time() + 20s, [&] { resume_node(edge); });
    EXPECT_EQ(*resolve_name("/game/patch").value(), *publication.manifest);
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
  EXPECT_EQ(rows.back().manifest, *publication.manifest);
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
  mock.reply.rows.assign(140, {.manifest = *publication.manifest});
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
