// The C++ API and the C API, with real threads, sockets and files.
#include "rankcast/fetch.hpp"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "config/key_files.hpp"
#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "io/temporary_directory.hpp"
#include "rankcast/rankcast.h"
#include "testbed/import/store_import.hpp"
#include "tests/library/loopback_origin.hpp"
#include "tests/library/wait_until.hpp"

namespace rankcast::client {
namespace {

using testing::HasSubstr;

constexpr const char* kName = "/test/patch";

using CFetch = std::unique_ptr<rankcast_fetch, decltype(&rankcast_destroy_fetch)>;

CFetch run_c_fetch(const rankcast_options& options, rankcast_status expected_status = RANKCAST_OK) {
  rankcast_fetch* fetch = nullptr;
  EXPECT_EQ(rankcast_start_fetch(&options, &fetch), RANKCAST_OK) << rankcast_get_error_message();
  EXPECT_EQ(rankcast_wait_for_fetch(fetch, -1), expected_status) << rankcast_get_error_message();
  return {fetch, rankcast_destroy_fetch};
}

/// Runs an origin on loopback.
class LibraryTest : public testing::Test {
 public:
  LibraryTest() {
    for (int number = 0; content.size() < 3'000'000; ++number) content += std::to_string(number);
    start_origin();
    options = {.name = kName,
               .output_path = directory / "output",
               .trusted_keys = {{format_public_key_pem(derive_public_key(kPrivateKey))}}};
  }

  [[nodiscard]] bool is_output_correct() const {
    return read_text_file(options.output_path, content.size()).value_or("") == content;
  }

  /// Starts a fetch whose only path stops at its budget, after about half of the content.
  std::unique_ptr<Fetch> start_incomplete_fetch() {
    options.paths = {parse_path(address + ",budget=2MB")};
    auto fetch = std::make_unique<Fetch>(options);
    wait_until([&] { return fetch->get_progress().paths[0].state == PathState::kBudgetExhausted; });
    return fetch;
  }

  /// Returns `options` for the C API, with one path.
  rankcast_options make_c_options(rankcast_mode mode = RANKCAST_MODE_INSTALL) {
    c_paths_ = {address.c_str()};
    c_keys_ = {options.trusted_keys[0].pem.c_str()};
    return {.struct_size = sizeof(rankcast_options),
            .name = kName,
            .output_path = options.output_path.c_str(),
            .paths = c_paths_.data(),
            .trusted_key_pems = c_keys_.data(),
            .mode = mode};
  }

  double count_origin_sessions() { return origin_->get_metric("rankcast_sessions_started_total"); }

  /// Returns the last progress of a fetch, which must succeed, into a new file.
  Progress fetch_again(const Client& client) {
    options.output_path += "-next";
    const Fetch fetch(client, options);
    EXPECT_EQ(fetch.wait_for_outcome().message, "");
    EXPECT_TRUE(is_output_correct());
    return fetch.get_progress();
  }

  TemporaryDirectory temporary_directory{"rankcast-library"};
  std::filesystem::path directory = temporary_directory.get_path();
  std::string content;
  std::string address;
  Options options;

 private:
  void start_origin() {
    const ImportRequest request{kName, 1, content.size(),
                                [this](uint64_t offset, MutableByteSpan destination) {
                                  std::memcpy(destination.data(), &content[offset], destination.size());
                                }};
    const ImportTarget target{&file_system_, directory / "store"};
    EXPECT_TRUE(import_contents({&request, 1}, {&target, 1}, kPrivateKey));
    address = origin_.emplace(target.store_directory, 1).get_address().to_string();
  }

  std::array<const char*, 2> c_paths_{};
  std::array<const char*, 2> c_keys_{};
  PosixFileSystem file_system_;
  std::optional<LoopbackOrigin> origin_;
};

TEST_F(LibraryTest, VerifyModeReportsDamageAndWritesNothing) {
  options.paths = {parse_path(address)};
  Options verification = options;
  verification.mode = Mode::kVerify;
  EXPECT_THAT(Fetch(verification).wait_for_outcome().message, HasSubstr("missing: output"));
  EXPECT_EQ(Fetch(options).wait_for_outcome().status, Status::kOk);
  EXPECT_EQ(Fetch(verification).wait_for_outcome().status, Status::kOk);

  ASSERT_TRUE(
      PosixFileSystem().open_file(options.output_path, OpenMode::kReadWrite).value()->write_at(7, Bytes(1)));
  const Outcome outcome = Fetch(verification).wait_for_outcome();
  EXPECT_EQ(outcome.status, Status::kMismatch);
  EXPECT_THAT(outcome.damaged_paths, testing::ElementsAre("output"));
  EXPECT_FALSE(is_output_correct());

  EXPECT_FALSE(rankcast_is_update_in_progress(directory.c_str()));
  ASSERT_TRUE(create_text_file(directory / ".rankcast-updating", "", std::filesystem::perms::owner_read));
  EXPECT_TRUE(rankcast_is_update_in_progress(directory.c_str()));
}

TEST_F(LibraryTest, RecoveryNeedsACommitLog) {
  const std::filesystem::path game_path = directory / "game";
  std::filesystem::create_directory(game_path);
  rankcast_recovery_action action = RANKCAST_RECOVERY_COMPLETED;
  EXPECT_EQ(rankcast_recover_output(game_path.c_str(), &action), RANKCAST_OK);
  EXPECT_EQ(action, RANKCAST_RECOVERY_NONE);
  ASSERT_TRUE(create_text_file(game_path / ".rankcast-updating", "", std::filesystem::perms::owner_read));
  EXPECT_EQ(rankcast_recover_output(game_path.c_str(), nullptr), RANKCAST_MISMATCH);
  EXPECT_EQ(rankcast_recover_output(nullptr, nullptr), RANKCAST_INVALID_ARGUMENT);
  EXPECT_FALSE(std::filesystem::exists(directory / "game.rankcast"));
}

TEST_F(LibraryTest, ReportsProgressAndOneOutcome) {
  std::vector<uint64_t> verified_bytes;
  std::vector<Status> outcomes;
  options.paths = {{.routers = {"localhost" + address.substr(address.find(':'))}}};
  options.on_progress = [&](const Progress& progress) { verified_bytes.push_back(progress.verified_bytes); };
  options.on_outcome = [&](const Outcome& outcome) { outcomes.push_back(outcome.status); };
  {
    Fetch fetch(options);
    EXPECT_EQ(fetch.wait_for_outcome().message, "");
    EXPECT_EQ(fetch.get_progress().sha256, format_hex(compute_sha256(as_byte_span(content))));
    fetch.pause_transfer();
  }
  EXPECT_TRUE(is_output_correct());
  EXPECT_TRUE(std::ranges::is_sorted(verified_bytes));
  EXPECT_THAT(verified_bytes, testing::Contains(content.size()));
  EXPECT_THAT(outcomes, testing::ElementsAre(Status::kOk));
}

TEST_F(LibraryTest, ConsecutiveFetchesOfAClientShareOneSessionButNotTheirBudgets) {
  options.paths = {parse_path(address + ",budget=8MB")};
  const Client client;
  fetch_again(client);
  const double session_count = count_origin_sessions();
  for (int count = 0; count < 3; ++count)
    EXPECT_LT(fetch_again(client).slices_received * kSliceBytes, 2 * content.size());
  EXPECT_EQ(count_origin_sessions(), session_count);

  options.paths = {parse_path(address)};
  fetch_again(client);
  EXPECT_GT(count_origin_sessions(), session_count);
}

TEST_F(LibraryTest, AReusedConnectionTrustsOnlyTheKeysOfTheNewFetch) {
  options.paths = {parse_path(address)};
  const Client client;
  fetch_again(client);
  Options untrusted_options = options;
  untrusted_options.trusted_keys = {{format_public_key_pem(derive_public_key({{9}}))}};
  EXPECT_EQ(Fetch(client, untrusted_options).wait_for_outcome().status, Status::kUntrusted);
  fetch_again(client);
}

TEST_F(LibraryTest, AFinishedFetchCannotControlTheNextFetchOfItsConnection) {
  options.paths = {parse_path(address)};
  const Client client;
  Fetch first_fetch(client, options);
  EXPECT_EQ(first_fetch.wait_for_outcome().status, Status::kOk);
  options.on_progress = [&](const Progress& /*progress*/) { first_fetch.cancel_transfer(); };
  options.rate_limit_bps = 100e6;
  fetch_again(client);
}

TEST_F(LibraryTest, AFetchOutlivesItsClientInTheCApi) {
  const rankcast_options c_options = make_c_options();
  rankcast_client* client = nullptr;
  rankcast_fetch* fetch = nullptr;
  EXPECT_EQ(rankcast_start_client_fetch(client, &c_options, &fetch), RANKCAST_INVALID_ARGUMENT);
  ASSERT_EQ(rankcast_create_client(&client), RANKCAST_OK);
  ASSERT_EQ(rankcast_start_client_fetch(client, &c_options, &fetch), RANKCAST_OK);
  rankcast_destroy_client(client);
  EXPECT_EQ(rankcast_wait_for_fetch(fetch, -1), RANKCAST_OK);
  rankcast_destroy_fetch(fetch);
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, ResumesAsSoonAsACancelledFetchHasAnOutcome) {
  const auto cancelled_fetch = start_incomplete_fetch();
  cancelled_fetch->cancel_transfer();
  EXPECT_EQ(cancelled_fetch->wait_for_outcome().status, Status::kCancelled);
  EXPECT_FALSE(std::filesystem::exists(options.output_path));

  options.paths = {parse_path(address)};
  const Fetch fetch(options);
  EXPECT_EQ(fetch.wait_for_outcome().status, Status::kOk);
  EXPECT_GT(fetch.get_progress().resumed_bytes, 0);
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, ReplacesPathWhilePaused) {
  const auto fetch = start_incomplete_fetch();
  fetch->pause_transfer();
  EXPECT_EQ(fetch->add_path(parse_path(address)), 1);
  fetch->remove_path(0);
  EXPECT_THROW(fetch->remove_path(2), Exception);
  wait_until([&] { return fetch->get_progress().paths[1].state == PathState::kStandby; });
  EXPECT_FALSE(fetch->wait_for_outcome(200ms));
  EXPECT_EQ(fetch->get_progress().paths[1].bytes_sent, 0);
  fetch->resume_transfer();
  EXPECT_EQ(fetch->wait_for_outcome().status, Status::kOk);
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, QueueRunsOneFetchAtATimeInTheOrderOfTheirPriorities) {
  options.paths = {parse_path(address)};
  options.queue.emplace().set_rate_limit(100'000);  // No fetch can end at this rate.
  std::vector<std::unique_ptr<Fetch>> fetches;
  std::mutex mutex;
  std::vector<int> start_order;
  for (int index = 0; index < 3; ++index) {
    options.output_path += "-next";
    options.on_progress = [&, index](const Progress& progress) {
      const std::scoped_lock lock(mutex);
      if (progress.paths[0].bytes_sent > 0 && std::ranges::count(start_order, index) == 0)
        start_order.push_back(index);
    };
    fetches.push_back(std::make_unique<Fetch>(options));
  }
  const auto wait_until_active = [&](size_t active_index) {
    wait_until([&] {
      return std::ranges::all_of(fetches, [&](const auto& fetch) {
        return (fetch->get_progress().paths[0].state == PathState::kActive) ==
               (fetch == fetches[active_index]);
      });
    });
  };
  wait_until_active(0);
  EXPECT_TRUE(fetches[2]->get_progress().is_queued);
  fetches[2]->set_priority(1);
  wait_until_active(2);
  EXPECT_TRUE(fetches[0]->get_progress().is_queued);
  fetches[2]->pause_transfer();
  wait_until_active(0);
  EXPECT_FALSE(fetches[2]->get_progress().is_queued);
  fetches[2]->resume_transfer();
  wait_until_active(2);
  EXPECT_LT(fetches[2]->get_progress().verified_bytes, content.size());

  options.queue->set_rate_limit(std::nullopt);
  options.queue.reset();
  for (const auto& fetch : fetches) EXPECT_EQ(fetch->wait_for_outcome().message, "");
  EXPECT_THAT(start_order, testing::ElementsAre(0, 2, 1));
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, FetchesOfACQueueShareTheBudgetOfTheirPath) {
  address += ",budget=5MB";
  rankcast_queue* queue = nullptr;
  ASSERT_EQ(rankcast_create_queue(&queue), RANKCAST_OK);
  EXPECT_EQ(rankcast_set_queue_rate_limit(queue, 1), RANKCAST_INVALID_ARGUMENT);
  rankcast_options c_options = make_c_options(RANKCAST_MODE_MEMORY);
  c_options.queue = queue;
  std::array<rankcast_fetch*, 2> fetches{};
  for (rankcast_fetch*& fetch : fetches) ASSERT_EQ(rankcast_start_fetch(&c_options, &fetch), RANKCAST_OK);
  rankcast_destroy_queue(queue);
  EXPECT_EQ(rankcast_wait_for_fetch(fetches[0], -1), RANKCAST_OK);
  std::array<rankcast_path_progress, 2> paths{};
  wait_until([&] {
    for (size_t index = 0; index < fetches.size(); ++index)
      rankcast_get_path_progress(fetches.at(index), 0, &paths.at(index));
    return paths[1].state == RANKCAST_PATH_BUDGET_EXHAUSTED;
  });
  EXPECT_FALSE(rankcast_is_fetch_queued(fetches[1]));
  EXPECT_GT(paths[1].bytes_received, 0);
  EXPECT_LT(paths[0].bytes_received + paths[1].bytes_received, 5'000'000);
  std::ranges::for_each(fetches, rankcast_destroy_fetch);
}

TEST_F(LibraryTest, DestructorCancelsAndRemovesEmptyStaging) {
  Status status = Status::kOk;
  options.on_outcome = [&](const Outcome& outcome) { status = outcome.status; };
  std::make_unique<Fetch>(options).reset();
  EXPECT_EQ(status, Status::kCancelled);
  EXPECT_THAT(PosixFileSystem().list_directory(directory).value(), testing::ElementsAre("store"));
}

TEST_F(LibraryTest, ReportsTypedErrors) {
  const auto get_status = [this](const std::function<void(Options&)>& modify_options) {
    Options modified = options;
    modified.paths = {parse_path(address)};
    modify_options(modified);
    try {
      return Fetch(modified).wait_for_outcome().status;
    } catch (const Exception& error) {
      return error.get_status();
    }
  };
  EXPECT_EQ(get_status([](Options& value) { value.name = "patch"; }), Status::kInvalidArgument);
  EXPECT_EQ(get_status([](Options& value) { value.trusted_keys = {}; }), Status::kInvalidArgument);
  EXPECT_EQ(get_status([](Options& value) { value.timeout = -1s; }), Status::kInvalidArgument);
  EXPECT_EQ(get_status([](Options& value) { value.rate_limit_bps = 1; }), Status::kInvalidArgument);
  EXPECT_EQ(get_status([](Options& value) { value.output_path /= "missing"; }), Status::kIoError);
  EXPECT_EQ(get_status([](Options& value) { value.deadline = 1ns; }), Status::kUnavailable);
  EXPECT_EQ(get_status([](Options& value) { value.trusted_keys[0].name_prefix = "/other"; }),
            Status::kUntrusted);
}

TEST_F(LibraryTest, ControlsFetchThroughTheCApi) {
  rankcast_status outcome = RANKCAST_RUNNING;
  rankcast_options c_options = make_c_options();
  c_options.paths = nullptr;
  c_options.user_data = &outcome;
  c_options.on_outcome = [](void* user_data, rankcast_status status, const char* /*message*/) {
    *static_cast<rankcast_status*>(user_data) = status;
  };

  rankcast_fetch* fetch = nullptr;
  ASSERT_EQ(rankcast_start_fetch(&c_options, &fetch), RANKCAST_OK);
  EXPECT_EQ(rankcast_pause_fetch(fetch), RANKCAST_OK);
  size_t path_index = 1;
  EXPECT_EQ(rankcast_add_path(fetch, address.c_str(), &path_index), RANKCAST_OK);
  EXPECT_EQ(rankcast_remove_path(fetch, 1), RANKCAST_INVALID_ARGUMENT);
  EXPECT_EQ(rankcast_set_rate_limit(fetch, 100e6), RANKCAST_OK);
  EXPECT_EQ(rankcast_set_background(fetch, true), RANKCAST_OK);
  EXPECT_EQ(rankcast_wait_for_fetch(fetch, 100), RANKCAST_RUNNING);
  EXPECT_EQ(rankcast_resume_fetch(fetch), RANKCAST_OK);
  EXPECT_EQ(rankcast_wait_for_fetch(fetch, -1), RANKCAST_OK);
  EXPECT_EQ(rankcast_cancel_fetch(fetch), RANKCAST_OK);

  rankcast_progress progress{};
  rankcast_path_progress path_progress{};
  EXPECT_EQ(rankcast_get_progress(fetch, &progress), RANKCAST_OK);
  EXPECT_EQ(rankcast_get_path_progress(fetch, path_index, &path_progress), RANKCAST_OK);
  rankcast_destroy_fetch(fetch);
  EXPECT_EQ(progress.verified_bytes, content.size());
  EXPECT_EQ(progress.sha256, format_hex(compute_sha256(as_byte_span(content))));
  EXPECT_GT(path_progress.bytes_received, content.size());
  EXPECT_EQ(outcome, RANKCAST_OK);
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, CApiEstimatesStagesAndCommits) {
  const std::string output_path = options.output_path.string();
  for (const rankcast_mode mode : {RANKCAST_MODE_ESTIMATE, RANKCAST_MODE_STAGE}) {
    EXPECT_EQ(rankcast_commit_output(output_path.c_str()), RANKCAST_NOT_FOUND);
    rankcast_fetch_state state{};
    EXPECT_EQ(rankcast_get_fetch_state(run_c_fetch(make_c_options(mode)).get(), &state), RANKCAST_OK);
    EXPECT_EQ(state.phase, RANKCAST_PHASE_COMMITTING);
    EXPECT_EQ(state.download_bytes, content.size());
    EXPECT_EQ(state.disk_bytes, content.size());
    EXPECT_FALSE(std::filesystem::exists(options.output_path));
  }
  EXPECT_EQ(rankcast_commit_output(output_path.c_str()), RANKCAST_OK) << rankcast_get_error_message();
  EXPECT_TRUE(is_output_correct());
}

TEST(CApiTest, RefusesInvalidArguments) {
  rankcast_options options{};
  rankcast_fetch* fetch = nullptr;
  EXPECT_EQ(rankcast_start_fetch(&options, &fetch), RANKCAST_INVALID_ARGUMENT);
  EXPECT_THAT(rankcast_get_error_message(), HasSubstr("RANKCAST_OPTIONS_INITIALIZER"));
  options = RANKCAST_OPTIONS_INITIALIZER;
  EXPECT_EQ(rankcast_start_fetch(&options, &fetch), RANKCAST_INVALID_ARGUMENT);
  EXPECT_STREQ(rankcast_get_error_message(), "name is NULL");
  EXPECT_EQ(rankcast_wait_for_fetch(fetch, 0), RANKCAST_INVALID_ARGUMENT);
  rankcast_destroy_fetch(fetch);
}

TEST_F(LibraryTest, CApiResolvesAndPreloadsWithoutCreatingTheOutput) {
  for (const rankcast_mode mode : {RANKCAST_MODE_RESOLVE, RANKCAST_MODE_PRELOAD, RANKCAST_MODE_INSTALL}) {
    EXPECT_FALSE(std::filesystem::exists(options.output_path));
    rankcast_options c_options = make_c_options(mode);
    if (mode == RANKCAST_MODE_RESOLVE) c_options.output_path = nullptr;
    const CFetch fetch = run_c_fetch(c_options);
    rankcast_release release{};
    EXPECT_EQ(rankcast_get_release(fetch.get(), &release), RANKCAST_OK);
    EXPECT_STREQ(release.name, kName);
    rankcast_progress progress{};
    EXPECT_EQ(rankcast_get_progress(fetch.get(), &progress), RANKCAST_OK);
    EXPECT_EQ(progress.resumed_bytes, mode == RANKCAST_MODE_INSTALL ? content.size() : 0);
  }
  EXPECT_TRUE(is_output_correct());
}

TEST_F(LibraryTest, DiscardRemovesTheStagedDataOnlyAfterTheFetch) {
  const std::filesystem::path staging_path = directory / "output.rankcast-part";
  auto fetch = start_incomplete_fetch();
  wait_until([&] { return file_size(staging_path) > 0; });
  EXPECT_EQ(rankcast_discard_partial_fetch(options.output_path.c_str()), RANKCAST_IO_ERROR);
  fetch.reset();
  ASSERT_TRUE(exists(staging_path));
  for (const auto& path : {options.output_path, options.output_path, directory / "missing/output"})
    EXPECT_EQ(rankcast_discard_partial_fetch(path.c_str()), RANKCAST_OK);
  EXPECT_FALSE(exists(staging_path) || exists(options.output_path) || exists(directory / "missing"));
}

TEST_F(LibraryTest, CApiHasTheResultsOfEachMode) {
  const std::array<const char*, 2> labels{"fibre"};
  std::array<const char*, 2> prefixes{"/test"};
  rankcast_options c_options = make_c_options(RANKCAST_MODE_MEMORY);
  c_options.output_path = nullptr;
  c_options.trusted_key_prefixes = prefixes.data();
  c_options.path_labels = labels.data();
  CFetch fetch = run_c_fetch(c_options);
  const uint8_t* data = nullptr;
  size_t size_bytes = 0;
  ASSERT_EQ(rankcast_get_data(fetch.get(), &data, &size_bytes), RANKCAST_OK);
  EXPECT_TRUE(as_string_view({data, size_bytes}) == content);
  rankcast_statistics statistics{};
  rankcast_get_statistics(fetch.get(), &statistics);
  EXPECT_GE(statistics.slices_received, content.size() / kSliceBytes);
  rankcast_path_details details{};
  rankcast_get_path_details(fetch.get(), 0, &details);
  EXPECT_EQ(details.router, address);
  EXPECT_STREQ(details.label, "fibre");
  rankcast_name_info info{};
  EXPECT_EQ(rankcast_get_name_info(fetch.get(), &info), RANKCAST_INVALID_ARGUMENT);

  c_options.mode = RANKCAST_MODE_INSPECT;
  fetch = run_c_fetch(c_options);
  rankcast_get_name_info(fetch.get(), &info);
  EXPECT_EQ(info.size_bytes, content.size());
  EXPECT_EQ(info.publisher_key, format_hex(derive_public_key(kPrivateKey).bytes));

  prefixes[0] = "/other";
  run_c_fetch(c_options, RANKCAST_UNTRUSTED);

  c_options.struct_size = offsetof(rankcast_options, max_memory_bytes);  // An earlier header has no prefixes.
  c_options.output_path = options.output_path.c_str();
  ASSERT_TRUE(create_text_file(options.output_path, "other", std::filesystem::perms::owner_all));
  c_options.mode = RANKCAST_MODE_VERIFY;
  fetch = run_c_fetch(c_options, RANKCAST_MISMATCH);
  EXPECT_STREQ(rankcast_get_damaged_path(fetch.get(), 0), "output");
  EXPECT_EQ(rankcast_get_damaged_path(fetch.get(), 1), nullptr);
}

TEST_F(LibraryTest, PathThatIsAddedAfterTheEndDoesNotChangeTheProgress) {
  options.paths = {parse_path(address)};
  Fetch fetch(options);
  ASSERT_EQ(fetch.wait_for_outcome().message, "");
  fetch.add_path(parse_path(address));
  EXPECT_EQ(fetch.get_progress().paths.size(), 1);
}

}  // namespace
}  // namespace rankcast::client
