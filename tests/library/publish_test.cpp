// librankcast-publish, and the operations that it shares with the commands.
#include "rankcast/publish.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "io/temporary_directory.hpp"
#include "rankcast/publish.h"
#include "studio_operations/content_aliases.hpp"
#include "studio_operations/version_graph.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tests/library/loopback_origin.hpp"
#include "tree/rollback_delta.hpp"

namespace rankcast::studio {
namespace {

Status get_call_status(const std::function<void()>& call) {
  try {
    call();
    return Status::kOk;
  } catch (const Exception& error) {
    return error.get_status();
  }
}

/// States the component of a directory.
Request make_game_request(Request request) {
  if (std::filesystem::is_directory(request.source_path)) {
    request.product = "starfall";
    request.component = "game";
  }
  return request;
}

Status get_publish_status(const Publisher& publisher, const Request& request) {
  return get_call_status([&] { publisher.publish_version(make_game_request(request)); });
}

std::string make_hexadecimal_text(size_t min_size_bytes) {
  std::string text;
  for (int number = 0; text.size() < min_size_bytes; ++number)
    text += format_hex(compute_sha256(as_byte_span(std::to_string(number))));
  return text;
}

class PublishLibraryTest : public testing::Test {
 public:
  /// As in the programs, the logger exists before the first thread that uses it.
  static void SetUpTestSuite() { spdlog::default_logger(); }

  [[nodiscard]] std::filesystem::path write_file(const std::string& name, std::string_view file_text) const {
    std::filesystem::create_directories((directory / name).parent_path());
    EXPECT_TRUE(create_text_file(directory / name, file_text, std::filesystem::perms::owner_read));
    return directory / name;
  }

  /// The versions differ only in the file "version".
  [[nodiscard]] std::filesystem::path write_version(const std::string& version) const {
    std::ignore = write_file(version + "/data", std::string(100'000, 'x'));
    return write_file(version + "/version", version).parent_path();
  }

  /// Returns the installed version, or the exit code.
  [[nodiscard]] std::string fetch_version(const std::string& name,
                                          client::Mode mode = client::Mode::kInstall) const {
    const client::Fetch fetch({.name = name,
                               .output_path = directory / "output",
                               .paths = {client::parse_path(options.origins[0])},
                               .trusted_keys = {{format_public_key_pem(derive_public_key(kPrivateKey))}},
                               .mode = mode});
    const Status status = fetch.wait_for_outcome().status;
    return status == Status::kOk ? read_text_file(directory / "output/version").value()
                                 : fmt::format("exit {}", static_cast<int>(status));
  }

  [[nodiscard]] PublisherContext make_context() const {
    return {enroll_self(kNetworkKey, Role::kPublisher),
            kPrivateKey,
            {{first_origin.get_address()}, {second_origin.get_address()}}};
  }

  [[nodiscard]] std::vector<std::string> list_names(const std::string& name_prefix) const {
    std::vector<std::string> names;
    std::ranges::transform(list_manifests(make_context(), name_prefix), std::back_inserter(names),
                           &Manifest::name);
    return names;
  }

  /// Publishes through the C API, and cancels at the first report of `phase`.
  [[nodiscard]] Status run_cancelled_c_publish(const Request& request, const std::string& phase) const {
    return run_c_publish(request, [&, is_cancelled = false](const Progress& progress) mutable {
      return progress.phase != phase || std::exchange(is_cancelled, true);
    });
  }

  /// `on_progress` receives only the phase.
  [[nodiscard]] Status run_c_publish(const Request& request,
                                     decltype(Options::on_progress) on_progress) const {
    std::vector<const char*> origins(options.origins.size() + 1);
    std::ranges::transform(options.origins, origins.begin(), &std::string::c_str);
    rankcast_publisher_options c_options = RANKCAST_PUBLISHER_OPTIONS_INITIALIZER;
    c_options.origins = origins.data();
    c_options.private_key_path = options.private_key_path.c_str();
    c_options.network_key_path = options.network_key_path.c_str();
    c_options.user_data = &on_progress;
    c_options.on_progress = [](void* function, const rankcast_publish_progress* progress) {
      return (*static_cast<decltype(Options::on_progress)*>(function))({progress->phase});
    };
    rankcast_publisher* c_publisher = nullptr;
    EXPECT_EQ(rankcast_create_publisher(&c_options, &c_publisher), RANKCAST_OK);
    const std::array<const char*, 2> base_names{request.base_names.empty() ? nullptr
                                                                           : request.base_names[0].c_str()};
    const Request stated = make_game_request(request);
    const rankcast_publish_request c_request{.struct_size = sizeof c_request,
                                             .source_path = request.source_path.c_str(),
                                             .name = request.name.c_str(),
                                             .base_names = base_names.data(),
                                             .product = stated.product.c_str(),
                                             .component = stated.component.c_str()};
    const rankcast_status status = rankcast_publish_version(c_publisher, &c_request, nullptr);
    rankcast_destroy_publisher(c_publisher);
    return static_cast<Status>(status);
  }

  TemporaryDirectory temporary_directory{"rankcast-publish"};
  std::filesystem::path directory = temporary_directory.get_path();
  LoopbackOrigin first_origin{directory / "store1", 2};
  LoopbackOrigin second_origin{directory / "store2", 2, {first_origin.get_address()}};
  Options options{
      .origins = {first_origin.get_address().to_string(), second_origin.get_address().to_string()},
      .private_key_path = write_file("publisher.key", format_private_key_pem(kPrivateKey)),
      .network_key_path = write_file("network.key", format_hex(kNetworkKey.bytes))};
  Publisher publisher{options};
};

TEST_F(PublishLibraryTest, ClientInspectsEachKindOfVersionAndFetchesFilesToMemory) {
  const auto run_fetch = [&](const char* name, client::Mode mode, uint64_t max_memory_bytes = 700'000) {
    return client::Fetch({.name = name,
                          .paths = {client::parse_path(options.origins[0])},
                          .trusted_keys = {{format_public_key_pem(derive_public_key(kPrivateKey))}},
                          .mode = mode,
                          .max_memory_bytes = max_memory_bytes})
        .wait_for_outcome();
  };
  std::string text;
  for (int number = 0; text.size() < 600'000; ++number) text += std::to_string(number);
  std::vector<std::string> bases;
  for (const auto& [name, expected] :
       {std::pair("/plain", text), {"/packed", "new" + text}, {"/empty", ""}}) {
    publisher.publish_version({write_file(&name[1], expected), name, bases});
    bases = {name};
    const client::Outcome outcome = run_fetch(name, client::Mode::kMemory);
    ASSERT_TRUE(outcome.data) << outcome.message;
    EXPECT_TRUE(as_string_view(*outcome.data) == expected) << name;
    EXPECT_EQ(run_fetch(name, client::Mode::kMemory, 1).status,
              expected.empty() ? Status::kOk : Status::kInvalidArgument);
    const client::NameInfo info = run_fetch(name, client::Mode::kInspect).info.value();
    EXPECT_EQ(info.size_bytes, expected.size());
    EXPECT_EQ(info.sha256, format_hex(compute_sha256(as_byte_span(expected))));
    EXPECT_FALSE(info.is_directory);
  }
  publisher.publish_version(make_game_request({write_version("one"), "/game/1", {}, true}));
  EXPECT_FALSE(run_fetch("/game/1", client::Mode::kInspect).info.value().size_bytes);
  EXPECT_EQ(run_fetch("/game/1", client::Mode::kMemory).status, Status::kUntrusted);
  publisher.release_name("/game/1");
  const client::NameInfo info = run_fetch("/game/1", client::Mode::kInspect).info.value();
  EXPECT_TRUE(info.is_directory && info.entry_count == 2 && info.size_bytes == 100'003U);
  EXPECT_THAT(run_fetch("/game/1", client::Mode::kMemory).message, testing::HasSubstr("is a directory"));
}

TEST_F(PublishLibraryTest, DiscardRemovesAPreloadAndKeepsTheInstalledVersion) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  publisher.publish_version(make_game_request({write_version("two"), "/game/2"}));
  ASSERT_EQ(fetch_version("/game/1"), "one");
  client::Fetch({.name = "/game/2",
                 .output_path = directory / "output",
                 .paths = {client::parse_path(options.origins[0])},
                 .trusted_keys = {{format_public_key_pem(derive_public_key(kPrivateKey))}},
                 .mode = client::Mode::kPreload})
      .wait_for_outcome();
  ASSERT_TRUE(exists(directory / "output.rankcast/preload"));
  const std::filesystem::path staged_path = write_file("output.rankcast/staging/00", "staged");
  const std::filesystem::path displaced_path = write_file("output.rankcast/displaced/save.1", "save");
  client::discard_partial_fetch(directory / "output");
  EXPECT_FALSE(exists(directory / "output.rankcast/preload") || exists(staged_path));
  EXPECT_TRUE(exists(displaced_path));
  EXPECT_EQ(read_text_file(directory / "output/version"), "one");
  EXPECT_EQ(fetch_version("/game/2"), "two");
}

TEST_F(PublishLibraryTest, CApiCommitReportsTheFileThatItDisplaces) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  std::ignore = write_file("output/version", "the user's");
  EXPECT_EQ(fetch_version("/game/1", client::Mode::kStage), "the user's");
  ASSERT_EQ(rankcast_commit_output((directory / "output").c_str()), RANKCAST_OK);
  ASSERT_NE(rankcast_get_last_displaced_path(0), nullptr);
  EXPECT_EQ(read_text_file(rankcast_get_last_displaced_path(0)), "the user's");
  EXPECT_EQ(rankcast_get_last_displaced_path(1), nullptr);
}

TEST_F(PublishLibraryTest, ShipsAnUpdateUnderEmbargoAndRollsItBack) {
  EXPECT_EQ(publisher.publish_version(make_game_request({write_version("one"), "/game/1"})).size_bytes,
            100'003);
  const uint64_t first_version = publisher.set_channel("/game/stable", "/game/1");
  EXPECT_GT(
      publisher.publish_version(make_game_request({write_version("two"), "/game/2", {"/game/stable"}, true}))
          .update_bytes,
      0);
  publisher.release_name("/game/2", std::chrono::system_clock::now() + 24h);
  EXPECT_EQ(fetch_version("/game/2"), "exit 5");
  publisher.release_name("/game/2");
  EXPECT_GT(publisher.set_channel("/game/stable", "/game/2"), first_version);
  EXPECT_EQ(fetch_version("/game/stable"), "two");
  publisher.set_channel("/game/stable", "/game/1");
  publisher.unpublish_name("/game/2");
  EXPECT_EQ(fetch_version("/game/stable"), "one");
  EXPECT_EQ(fetch_version("/game/2"), "exit 4");
}

TEST_F(PublishLibraryTest, ListsAnEmbargoAndSwitchesTheChannelAtItsRelease) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  EXPECT_EQ(publisher.set_channel_at_release("/game/stable", "/game/1"), 1);
  const Publication publication =
      publisher.publish_version(make_game_request({write_version("two"), "/game/2", {"/game/1"}, true}));
  const auto release_time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + 24h;
  publisher.release_name("/game/2", release_time);
  EXPECT_THAT(publisher.list_embargoed_builds(),
              testing::ElementsAre(testing::FieldsAre("/game/2", publication.content_id,
                                                      publication.stored_bytes, testing::_, release_time)));
  const uint64_t version = publisher.set_channel_at_release("/game/stable", "/game/2");
  EXPECT_EQ(fetch_version("/game/stable"), "one");
  EXPECT_THAT(publisher.list_channel_history("/game/stable").back(),
              testing::FieldsAre(version, "/game/2", publication.content_id, std::nullopt, true));
  publisher.release_name("/game/2");
  while (publisher.list_channel_history("/game/stable").back().is_scheduled) std::this_thread::yield();
  EXPECT_EQ(fetch_version("/game/stable"), "two");
  EXPECT_THAT(publisher.list_embargoed_builds(), testing::IsEmpty());
  EXPECT_EQ(get_call_status([&] { std::ignore = publisher.list_channel_history("/game/1"); }),
            Status::kNotFound);
}

TEST_F(PublishLibraryTest, ErrorsHaveTheExitCodesOfTheCommands) {
  publisher.publish_version({write_file("plain", "text"), "/file"});
  EXPECT_EQ(get_publish_status(publisher, {write_file("other", "other"), "/file"}), Status::kMismatch);
  EXPECT_EQ(get_publish_status(publisher, {directory / "missing", "/new"}), Status::kIoError);
  EXPECT_EQ(get_publish_status(publisher, {directory / "plain", "/new", {}, false, 20}),
            Status::kInvalidArgument);
  EXPECT_EQ(get_call_status([&] { publisher.set_channel("/channel", "/missing"); }), Status::kNotFound);
  EXPECT_EQ(get_call_status([&] { publisher.unpublish_name("no slash"); }), Status::kInvalidArgument);
  EXPECT_EQ(get_publish_status(publisher, {"", "/new", {"/file"}}), Status::kInvalidArgument);
  EXPECT_EQ(get_publish_status(publisher, {directory / "plain", "/new/.rankcast"}), Status::kInvalidArgument);
  EXPECT_EQ(get_call_status([&] { publisher.set_channel("/.rankcast/live", "/file"); }),
            Status::kInvalidArgument);
  options.identity_path = "second credential";
  EXPECT_EQ(get_call_status([&] { const Publisher other(options); }), Status::kInvalidArgument);
}

TEST_F(PublishLibraryTest, ProgressCallbackCancelsACall) {
  const UdpSocket silent_socket =
      UdpSocket::open({.local_address = {IpAddress::from_ipv4(0x7F000001)}}).value();
  options.origins[1] = silent_socket.get_local_address().to_string();
  options.on_progress = [](const Progress& /*progress*/) { return false; };
  EXPECT_EQ(get_publish_status(Publisher(options), {write_version("one"), "/game/1"}), Status::kCancelled);
  options.origins.erase(options.origins.begin());
  EXPECT_EQ(get_call_status([&] { Publisher(options).unpublish_name("/game/1"); }), Status::kCancelled);
}

TEST_F(PublishLibraryTest, UnpublishOfABaseRemovesTheAliasesOfAKilledPublish) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  publisher.set_channel("/game/stable", "/game/1");
  const PublisherContext context = make_context();
  std::vector<Manifest> contents = list_manifests(context, "/game/1");
  contents.at(0).alias_generations = GenerationSet{{0, 1}};
  const uint64_t sequence_number =
      publish_aliases(context, {"/game/2", ContentId{{7}}}, contents).sequence_number;
  publisher.unpublish_name("/game/stable");
  EXPECT_EQ(list_manifests(context, "/game/2").size(), 1);
  publisher.unpublish_name("/game/1");
  EXPECT_THAT(list_manifests(context, "/"), testing::IsEmpty());
  EXPECT_TRUE(std::filesystem::is_empty(directory / "store1/content"));
  EXPECT_GT(look_up_name(context, "/game/2").get_sequence_number(), sequence_number);
}

TEST_F(PublishLibraryTest, CancellationInAnyPhaseBeforeTheVotePublishesNothing) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  const std::filesystem::path source_path = write_version("two");
  for (const Request& request : {Request{source_path / "version", "/new"}, Request{source_path, "/new"},
                                 Request{source_path, "/new", {"/game/1"}}}) {
    for (const std::string phase : {"hashing", "uploading", "waiting for a majority of the origins"}) {
      SCOPED_TRACE(phase);
      // It returns false only once, so the call itself must remember the cancellation.
      options.on_progress = [&, is_cancelled = false](const Progress& progress) mutable {
        return progress.phase != phase || std::exchange(is_cancelled, true);
      };
      EXPECT_EQ(get_publish_status(Publisher(options), request), Status::kCancelled);
      EXPECT_EQ(run_cancelled_c_publish(request, phase), Status::kCancelled);
      EXPECT_FALSE(look_up_name(make_context(), "/new").is_published());
      EXPECT_THAT(list_names("/"), testing::ElementsAre("/game/1"));
    }
  }
}

TEST_F(PublishLibraryTest, CancellationWhileTheAliasesArePublishedRemovesThem) {
  const std::filesystem::path source_path =
      write_file("build/data", make_hexadecimal_text(2'000'000)).parent_path();
  publisher.publish_version(make_game_request({source_path, "/game/1"}));
  // The publish of an alias waits about 1 s for this origin, after the others have committed it.
  const UdpSocket silent_socket =
      UdpSocket::open({.local_address = {IpAddress::from_ipv4(0x7F000001)}}).value();
  options.origins.push_back(silent_socket.get_local_address().to_string());
  std::vector<std::string> names_at_cancellation;
  options.on_progress = [&](const Progress& /*progress*/) {
    if (!names_at_cancellation.empty()) return true;
    names_at_cancellation = list_names("/new");
    return names_at_cancellation.empty();
  };
  const Request request{source_path, "/new", {"/game/1"}};
  for (const bool uses_c_api : {false, true}) {
    EXPECT_EQ(uses_c_api ? run_c_publish(request, options.on_progress)
                         : get_publish_status(Publisher(options), request),
              Status::kCancelled);
    EXPECT_THAT(std::exchange(names_at_cancellation, {}),
                testing::ElementsAre(testing::StartsWith("/new/.rankcast/")));
    EXPECT_FALSE(look_up_name(make_context(), "/new").is_published());
    EXPECT_THAT(list_names("/"), testing::ElementsAre("/game/1"));
  }
}

TEST_F(PublishLibraryTest, CancellationDuringTheLastFrameStartsNoUpload) {
  const std::filesystem::path source_path = write_file("data", make_hexadecimal_text(1'000'000));
  // A starved thread can miss the compression, and then cancels the next phase.
  options.on_progress = [is_cancelled = false](const Progress& /*progress*/) mutable {
    return std::exchange(is_cancelled, true);
  };
  EXPECT_EQ(get_publish_status(Publisher(options), {source_path, "/new", {}, false, 19}), Status::kCancelled);
  EXPECT_FALSE(look_up_name(make_context(), "/new").is_published());
  EXPECT_TRUE(std::filesystem::is_empty(directory / "store1/content"));
  EXPECT_TRUE(std::filesystem::is_empty(directory / "store2/content"));
}

TEST_F(PublishLibraryTest, CancellationStopsThePacker) {
  // The packer reports only every 100 ms. These sockets never answer, so it stays in the phase of the base.
  const UdpSocketOptions socket_options{.local_address = {IpAddress::from_ipv4(0x7F000001)}};
  const UdpSocket first_socket = UdpSocket::open(socket_options).value();
  const UdpSocket second_socket = UdpSocket::open(socket_options).value();
  options.origins = {first_socket.get_local_address().to_string(),
                     second_socket.get_local_address().to_string()};
  options.on_progress = [is_cancelled = false](const Progress& progress) mutable {
    return progress.phase != "reading the base" || std::exchange(is_cancelled, true);
  };
  const Request request{write_version("two"), "/new", {"/game/1"}};
  EXPECT_EQ(get_publish_status(Publisher(options), request), Status::kCancelled);
  EXPECT_EQ(run_cancelled_c_publish(request, "reading the base"), Status::kCancelled);
}

TEST_F(PublishLibraryTest, RollbackDeltaDoesNotOutliveABaseThatIsUnpublishedDuringItsUpload) {
  for (const std::string phase : {"uploading", "waiting for a majority of the origins"}) {
    SCOPED_TRACE(phase);
    publisher.publish_version(make_game_request({write_version("one " + phase), "/game/1"}));
    bool is_base_published = true;
    options.on_progress = [&](const Progress& progress) {
      if (is_base_published && progress.phase == phase &&
          std::ranges::count(list_names("/game/2"), "/game/2") > 0) {
        publisher.unpublish_name("/game/1");
        is_base_published = false;
      }
      return true;
    };
    Publisher(options).publish_version(
        make_game_request({write_version("two " + phase), "/game/2", {"/game/1"}}));
    EXPECT_FALSE(is_base_published);
    EXPECT_THAT(list_names("/game/1"), testing::IsEmpty());
    publisher.unpublish_name("/game/2");
    EXPECT_TRUE(std::filesystem::is_empty(directory / "store1/content"));
  }
}

TEST_F(PublishLibraryTest, PublishFailsIfABaseWhoseDataItDoesNotReuseIsUnpublished) {
  publisher.publish_version({write_file("first", "text"), "/file/1"});
  options.on_progress = [&, is_base_published = true](const Progress& progress) mutable {
    if (progress.phase == "uploading" && std::exchange(is_base_published, false))
      publisher.unpublish_name("/file/1");
    return true;
  };
  EXPECT_EQ(get_publish_status(Publisher(options), {write_file("second", "other"), "/file/2", {"/file/1"}}),
            Status::kUnavailable);
  EXPECT_THAT(list_names("/"), testing::IsEmpty());
}

TEST_F(PublishLibraryTest, UnrelatedUnpublishKeepsTheAliasesOfARunningPublish) {
  const std::string text = make_hexadecimal_text(2'000'000);
  publisher.publish_version(make_game_request({write_file("one/data", text).parent_path(), "/game/1"}));
  publisher.publish_version(
      make_game_request({write_file("two/data", text).parent_path(), "/game/2", {"/game/1"}}));
  publisher.publish_version({write_file("notes", "text"), "/other"});
  publisher.unpublish_name("/game/1");
  std::vector<Manifest> contents = list_manifests(make_context(), "/game/2");
  std::erase_if(contents, [](const Manifest& manifest) { return !manifest.is_alias(); });
  ASSERT_THAT(contents, testing::SizeIs(1));
  publish_aliases(make_context(), {"/game/3", ContentId{{7}}}, contents);
  publisher.unpublish_name("/other");
  EXPECT_THAT(list_names("/game/3"), testing::SizeIs(1));
  publisher.unpublish_name("/game/2");
  EXPECT_THAT(list_names("/"), testing::IsEmpty());
}

TEST_F(PublishLibraryTest, RepeatedPublishKeepsTheContentAndTheDeltasOfAVersion) {
  const std::filesystem::path first_path = write_file("first", "text");
  const std::filesystem::path second_path = write_file("second", "other text");
  const std::string content_id = publisher.publish_version({first_path, "/file/1"}).content_id;
  publisher.publish_version({second_path, "/file/2", {"/file/1"}});
  EXPECT_EQ(publisher.publish_version({first_path, "/file/1", {"/file/2"}}).content_id, content_id);
  EXPECT_EQ(get_publish_status(publisher, {write_file("third", "TEXT"), "/file/1", {"/file/2"}}),
            Status::kMismatch);
  EXPECT_EQ(get_publish_status(publisher, {first_path, "/file/2"}), Status::kMismatch);

  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  const std::filesystem::path source_path = write_version("two");
  publisher.publish_version(make_game_request({source_path, "/game/2", {}, true}));
  publisher.publish_version(make_game_request({source_path, "/game/2", {"/game/1"}, true}));
  EXPECT_THAT(list_names("/game/1"), testing::SizeIs(2));
  publisher.publish_version(make_game_request({source_path, "/game/2", {}, true}));
  publisher.unpublish_name("/game/2");
  EXPECT_THAT(list_names("/game"), testing::ElementsAre("/game/1"));
}

TEST_F(PublishLibraryTest, RepeatedPublishWithoutABaseKeepsTheBasesThatWereAddedLater) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  const std::filesystem::path source_path = write_version("two");
  for (const auto& bases : std::vector<std::vector<std::string>>{{}, {"/game/1"}, {}})
    publisher.publish_version(make_game_request({source_path, "/game/2", bases}));
  const VersionGraph graph(list_manifests(make_context(), "/"));
  EXPECT_TRUE(graph.has_public_successor(list_manifests(make_context(), "/game/1").at(0)));
  EXPECT_FALSE(graph.has_public_successor(list_manifests(make_context(), "/game/2").at(0)));
}

TEST(VersionGraphTest, SuccessorWithASlowerClockFollowsItsBase) {
  const Manifest base{.name = "/game/1", .timestamp = 20};
  const Manifest version{.name = "/game/2", .timestamp = 10};
  const Manifest rollback{.name = get_rollback_name(get_reference(base), {}), .timestamp = 10};
  const VersionGraph graph({base, version, rollback});
  EXPECT_TRUE(graph.has_public_successor(base));
  EXPECT_FALSE(graph.has_public_successor(version));
}

TEST(VersionGraphTest, FirstVersionWithARenewedTimestampPrecedesASuccessorWithDeltasInBothDirections) {
  const Manifest base{.name = "/game/1", .timestamp = 20};
  const Manifest version{.name = "/game/3", .timestamp = 10};
  const VersionGraph graph(
      {base,
       version,
       {.name = get_rollback_name(get_reference(base), {}), .timestamp = 10},
       {.name = get_rollback_name(get_reference(version), {}), .timestamp = 20},
       {.name = locate_bases_record({std::make_shared<const Manifest>(version)}).name, .timestamp = 10}});
  EXPECT_TRUE(graph.has_public_successor(base));
  EXPECT_FALSE(graph.has_public_successor(version));
}

TEST_F(PublishLibraryTest, RepeatedPublishKeepsTheTimestampOfAFirstVersionWithDeltas) {
  const auto publish_twice = [&](const std::string& product, const std::filesystem::path& first_path,
                                 const std::filesystem::path& second_path) {
    publisher.publish_version(make_game_request({first_path, product + "/1"}));
    const uint64_t timestamp = list_manifests(make_context(), product + "/1").at(0).timestamp;
    publisher.publish_version(make_game_request({second_path, product + "/2", {product + "/1"}}));
    publisher.publish_version(make_game_request({first_path, product + "/1"}));
    EXPECT_EQ(list_manifests(make_context(), product + "/1").at(0).timestamp, timestamp) << product;
  };
  publish_twice("/game", write_version("one"), write_version("two"));
  publish_twice("/file", write_file("first", "text"), write_file("second", "other text"));
}

TEST_F(PublishLibraryTest, CancelledNameKeepsTheRollbackDeltaOfAnEarlierNameWithTheSameFile) {
  publisher.publish_version({write_file("first", "text"), "/file/1"});
  const std::filesystem::path source_path = write_file("second", "other text");
  publisher.publish_version({source_path, "/file/2", {"/file/1"}});
  const std::vector<std::string> expected_names = list_names("/");
  publisher.publish_version({source_path, "/file/wrong", {"/file/1"}, true});
  publisher.unpublish_name("/file/wrong");
  EXPECT_EQ(list_names("/"), expected_names);
}

TEST_F(PublishLibraryTest, SharedRollbackDeltaGoesWithTheLastCancelledName) {
  publisher.publish_version({write_file("first", "text"), "/file/1", {}, false, 1});
  const std::filesystem::path source_path = write_file("second", "other text");
  for (const char* name : {"/file/2", "/file/3"})
    publisher.publish_version({source_path, name, {"/file/1"}, true});
  publisher.unpublish_name("/file/3");
  EXPECT_THAT(list_names("/file/1"), testing::SizeIs(2));
  publisher.unpublish_name("/file/2");
  EXPECT_THAT(list_names("/"), testing::ElementsAre("/file/1"));
}

TEST_F(PublishLibraryTest, SharedRollbackDeltaOfNamesWithOtherBasesGoesWithTheLastCancelledName) {
  for (const char* name : {"0", "1"})
    publisher.publish_version({write_file(name, name), fmt::format("/file/{}", name), {}, false, 1});
  const std::filesystem::path source_path = write_file("second", "other text");
  publisher.publish_version({source_path, "/file/2", {"/file/1"}, true});
  const std::vector<std::string> expected_names = list_names("/");
  publisher.publish_version({source_path, "/file/3", {"/file/1", "/file/0"}, true});
  publisher.unpublish_name("/file/3");
  EXPECT_EQ(list_names("/"), expected_names);
  publisher.unpublish_name("/file/2");
  EXPECT_THAT(list_names("/"), testing::ElementsAre("/file/0", "/file/1"));
}

TEST_F(PublishLibraryTest, CancelledNameKeepsTheSharedRollbackDeltaToABaseUnderEmbargo) {
  publisher.publish_version({write_file("first", "text"), "/file/1", {}, true});
  const std::filesystem::path source_path = write_file("second", "other text");
  publisher.publish_version({source_path, "/file/2", {"/file/1"}, true});
  const std::vector<std::string> expected_names = list_names("/");
  publisher.publish_version({source_path, "/file/3", {"/file/1"}, true});
  publisher.unpublish_name("/file/3");
  EXPECT_EQ(list_names("/"), expected_names);
}

TEST_F(PublishLibraryTest, CancelledFileLeavesNoRollbackDeltaToASiblingWithAnotherFile) {
  publisher.publish_version({write_file("first", "text"), "/file/1", {}, false, 1});
  const std::filesystem::path source_path = write_file("second", "other text");
  for (const char* name : {"/file/2", "/copy"}) publisher.publish_version({source_path, name, {"/file/1"}});
  const std::vector<std::string> expected_names = list_names("/");
  publisher.publish_version({write_file("third", "third text"), "/file/3", {"/file/1"}, true});
  publisher.unpublish_name("/file/3");
  EXPECT_EQ(list_names("/"), expected_names);
}

TEST_F(PublishLibraryTest, CancelledNamesKeepTheRollbackDeltaOfAFileThatWasReleasedAndUnpublished) {
  publisher.publish_version({write_file("first", "text"), "/file/1", {}, false, 1});
  const std::filesystem::path source_path = write_file("second", "other text");
  publisher.publish_version({source_path, "/file/2", {"/file/1"}});
  publisher.unpublish_name("/file/2");
  const std::vector<std::string> expected_names = list_names("/");
  ASSERT_THAT(expected_names, testing::SizeIs(2));
  for (const char* name : {"/file/2", "/file/3"})
    publisher.publish_version({source_path, name, {"/file/1"}, true});
  for (const char* name : {"/file/3", "/file/2"}) publisher.unpublish_name(name);
  EXPECT_EQ(list_names("/"), expected_names);
}

TEST_F(PublishLibraryTest, CancelledNameKeepsTheRollbackDeltaOfANameThatWasReleasedAfterItsPublish) {
  for (const char* name : {"0", "1"})
    publisher.publish_version({write_file(name, name), fmt::format("/file/{}", name), {}, false, 1});
  const std::filesystem::path source_path = write_file("second", "other text");
  publisher.publish_version({source_path, "/file/2", {"/file/1"}, true});
  publisher.publish_version({source_path, "/file/3", {"/file/1", "/file/0"}, true});
  publisher.release_name("/file/2");
  for (const char* name : {"/file/2", "/file/3"}) publisher.unpublish_name(name);
  EXPECT_THAT(list_names("/file/0"), testing::SizeIs(1));
  EXPECT_THAT(list_names("/file/1"), testing::SizeIs(2));
}

TEST_F(PublishLibraryTest, RollbackDeltaDoesNotOutliveAVersionThatIsCancelledDuringItsUpload) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  options.on_progress = [&](const Progress& progress) {
    if (progress.phase == "uploading" && std::ranges::count(list_names("/game/2"), "/game/2") > 0)
      publisher.unpublish_name("/game/2");
    return true;
  };
  Publisher(options).publish_version(make_game_request({write_version("two"), "/game/2", {"/game/1"}, true}));
  EXPECT_THAT(list_names("/"), testing::ElementsAre("/game/1"));
}

TEST_F(PublishLibraryTest, DeltasOfAVersionWithARenewedTimestampAreFoundThroughItsBasesRecord) {
  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  publisher.publish_version(make_game_request({write_version("two"), "/game/2", {"/game/1"}, true}));
  const Manifest version = list_manifests(make_context(), "/game/2").at(0);
  ASSERT_EQ(version.name, "/game/2");
  run_name_change(make_context(), make_signing_request(version, version.timestamp + 1000, kPrivateKey));
  publisher.unpublish_name("/game/2");
  EXPECT_THAT(list_names("/"), testing::ElementsAre("/game/1"));
}

TEST_F(PublishLibraryTest, ChainThroughAFileWithASecondPublicNameIsFound) {
  publisher.publish_version({write_file("first", "text"), "/file/1"});
  const std::filesystem::path source_path = write_file("second", "other text");
  for (const char* name : {"/file/2", "/copy"}) publisher.publish_version({source_path, name, {"/file/1"}});
  publisher.publish_version({write_file("third", "third text"), "/file/3", {"/file/2"}});
  const VersionGraph graph(list_manifests(make_context(), "/"));
  const auto chains = graph.list_broken_chains(list_manifests(make_context(), "/file/2").at(0));
  ASSERT_THAT(chains, testing::SizeIs(1));
  EXPECT_EQ(chains[0].first->name, "/file/1");
  EXPECT_EQ(chains[0].second->name, "/file/3");
}

TEST(AliasManifestTest, ManyRangesAreSplitOverValidManifests) {
  Manifest content{.size_bytes = kMaxContentBytes, .alias_generations = GenerationSet()};
  for (GenerationIndex index = 1; index < 2000; ++index)
    content.alias_generations->add_range({index * index, (index * index) + index});
  const ContentReference version{"/" + std::string(400, 'n'), ContentId{{7}}};
  GenerationSet generations;
  for (const Manifest& alias : make_aliases(version, {&content, 1})) {
    EXPECT_EQ(parse_alias_owner(alias.name), version);
    generations.add_ranges(parse_manifest(encode_manifest(alias)).value().get_generations().get_ranges());
  }
  EXPECT_EQ(generations, content.alias_generations);
  content.name = "/oversized";
  EXPECT_FALSE(parse_manifest(encode_manifest(content)));
}

TEST_F(PublishLibraryTest, CApiRunsEveryOperation) {
  const std::array<const char*, 3> origins{options.origins[0].c_str(), options.origins[1].c_str()};
  rankcast_publisher_options c_options = RANKCAST_PUBLISHER_OPTIONS_INITIALIZER;
  rankcast_publisher* c_publisher = nullptr;
  EXPECT_EQ(rankcast_create_publisher(&c_options, &c_publisher), RANKCAST_INVALID_ARGUMENT);
  EXPECT_STREQ(rankcast_get_publisher_error_message(), "private_key_path is NULL");
  std::string warnings;
  c_options.origins = origins.data();
  c_options.private_key_path = options.private_key_path.c_str();
  c_options.network_key_path = options.network_key_path.c_str();
  c_options.on_warning = [](void* text, const char* message) { *static_cast<std::string*>(text) += message; };
  c_options.user_data = &warnings;
  ASSERT_EQ(rankcast_create_publisher(&c_options, &c_publisher), RANKCAST_OK);

  publisher.publish_version(make_game_request({write_version("one"), "/game/1"}));
  const std::filesystem::path source_path = write_version("two");
  const std::array<const char*, 2> base_names{"/game/1"};
  const rankcast_publish_request request{.struct_size = sizeof request,
                                         .source_path = source_path.c_str(),
                                         .name = "/game/2",
                                         .base_names = base_names.data(),
                                         .is_embargoed = true,
                                         .product = "starfall",
                                         .component = "game"};
  rankcast_publication publication{};
  EXPECT_EQ(rankcast_publish_version(c_publisher, &request, &publication), RANKCAST_OK);
  EXPECT_GT(publication.update_bytes, 0);
  uint64_t channel_version = 0;
  EXPECT_EQ(rankcast_set_channel(c_publisher, "/game/next",
                                 fmt::format("/game/2@{}", publication.content_id).c_str(), &channel_version),
            RANKCAST_OK);
  EXPECT_EQ(channel_version, 1);
  EXPECT_THAT(warnings, testing::HasSubstr("under embargo"));
  EXPECT_EQ(rankcast_release_name(c_publisher, "/game/2", 1'900'000'000), RANKCAST_INVALID_ARGUMENT);
  EXPECT_EQ(fetch_version("/game/next"), "exit 5");
  EXPECT_EQ(rankcast_set_channel_at_release(c_publisher, "/game/stable", "/game/2", nullptr), RANKCAST_OK);
  std::string names;
  const auto append_name = [](void* text, const auto* item) {
    *static_cast<std::string*>(text) += item->name;
  };
  EXPECT_EQ(rankcast_list_embargoed_builds(c_publisher, nullptr, append_name, &names), RANKCAST_OK);
  EXPECT_EQ(rankcast_list_channel_history(c_publisher, "/game/stable", append_name, &names), RANKCAST_OK);
  EXPECT_EQ(names, "/game/2/game/2");
  EXPECT_EQ(rankcast_release_name(c_publisher, "/game/2", 0), RANKCAST_OK);
  EXPECT_EQ(rankcast_unpublish_name(c_publisher, "/game/1"), RANKCAST_OK);
  EXPECT_EQ(rankcast_unpublish_name(c_publisher, "/game/2"), RANKCAST_CONFLICT);
  EXPECT_EQ(fetch_version("/game/next"), "two");
  EXPECT_EQ(rankcast_force_unpublish_name(c_publisher, "/game/2"), RANKCAST_OK);
  EXPECT_EQ(fetch_version("/game/next"), "exit 4");
  rankcast_destroy_publisher(c_publisher);
}

}  // namespace
}  // namespace rankcast::studio
