// Cancels, pauses and destroys an update in each of its phases, through both APIs.
#include <future>

#include "rankcast/rankcast.h"
#include "tests/library/phase_fixture.hpp"
#include "tests/library/wait_until.hpp"

namespace rankcast::client {
namespace {

/// What the callbacks of a fetch have received.
struct CallbackRecord {
  void record_outcome(Status status) {
    last_status = status;
    ++outcome_count;
  }

  std::atomic<int> progress_count = 0;
  std::atomic<int> outcome_count = 0;
  std::atomic<Status> last_status = Status::kOtherError;
};

/// The calls that both APIs have. The destruction of all its functions destroys the fetch.
struct FetchControls {
  std::function<void()> cancel_transfer;
  std::function<void()> pause_transfer;
  std::function<void()> resume_transfer;
  std::function<void(const std::string& path)> add_path;
  std::function<Phase()> get_phase;
  std::function<bool()> is_waiting;
  std::function<PathState()> get_path_state;
};

FetchControls start_cpp_fetch(Options options, CallbackRecord& record) {
  options.on_progress = [&](const Progress& /*progress*/) { ++record.progress_count; };
  options.on_outcome = [&](const Outcome& outcome) { record.record_outcome(outcome.status); };
  const auto fetch = std::make_shared<Fetch>(options);
  return {[fetch] { fetch->cancel_transfer(); },
          [fetch] { fetch->pause_transfer(); },
          [fetch] { fetch->resume_transfer(); },
          [fetch](const std::string& path) { fetch->add_path(parse_path(path)); },
          [fetch] { return fetch->get_progress().phase; },
          [fetch] { return fetch->get_progress().release.is_waiting; },
          [fetch] { return fetch->get_progress().paths.at(0).state; }};
}

void expect_ok(rankcast_status status) { EXPECT_EQ(status, RANKCAST_OK) << rankcast_get_error_message(); }

FetchControls start_c_fetch(const Options& options, CallbackRecord& record) {
  const std::array<const char*, 2> paths{options.paths.empty() ? nullptr : options.paths[0].label.c_str()};
  const std::array<const char*, 2> keys{options.trusted_keys[0].pem.c_str()};
  const rankcast_options c_options{
      .struct_size = sizeof(rankcast_options),
      .name = options.name.c_str(),
      .output_path = options.output_path.c_str(),
      .paths = paths.data(),
      .trusted_key_pems = keys.data(),
      .on_progress =
          [](void* data, const rankcast_progress* /*progress*/) {
            ++static_cast<CallbackRecord*>(data)->progress_count;
          },
      .on_outcome =
          [](void* data, rankcast_status status, const char* /*message*/) {
            static_cast<CallbackRecord*>(data)->record_outcome(static_cast<Status>(status));
          },
      .user_data = &record,
      .waits_for_release = options.waits_for_release};
  rankcast_fetch* handle = nullptr;
  expect_ok(rankcast_start_fetch(&c_options, &handle));
  const std::shared_ptr<rankcast_fetch> fetch(handle, rankcast_destroy_fetch);
  return {
      [fetch] { expect_ok(rankcast_cancel_fetch(fetch.get())); },
      [fetch] { expect_ok(rankcast_pause_fetch(fetch.get())); },
      [fetch] { expect_ok(rankcast_resume_fetch(fetch.get())); },
      [fetch](const std::string& path) { expect_ok(rankcast_add_path(fetch.get(), path.c_str(), nullptr)); },
      [fetch] {
        rankcast_fetch_state state{};
        expect_ok(rankcast_get_fetch_state(fetch.get(), &state));
        return static_cast<Phase>(state.phase);
      },
      [fetch] {
        rankcast_release release{};
        expect_ok(rankcast_get_release(fetch.get(), &release));
        return release.is_waiting;
      },
      [fetch] {
        rankcast_path_progress progress{};
        expect_ok(rankcast_get_path_progress(fetch.get(), 0, &progress));
        return static_cast<PathState>(progress.state);
      }};
}

struct FetchStage {
  const char* name = "";
  Phase phase = Phase::kResolving;
  std::optional<DiskAccess> held_access;  ///< Without it, the fetch lacks a path or a release.
  bool is_embargoed = false;
};

class FetchPhaseTest : public PhaseFixture,
                       public testing::WithParamInterface<std::tuple<FetchStage, ApiLanguage>> {
 public:
  /// Starts the update, and holds it in the phase of `stage`.
  void SetUp() override {
    ASSERT_EQ(install_version(kOldName), Status::kOk);
    studio::Publisher(publisher_options)
        .publish_version(make_version_request(new_path, kNewName, {kOldName}, stage.is_embargoed));
    Options options = make_fetch_options(kNewName);
    options.waits_for_release = stage.is_embargoed;
    if (lacks_path()) options.paths.clear();
    gate.emplace([this](DiskAccess access, const std::filesystem::path& path) {
      return access == stage.held_access && path.string().starts_with(output_path.string());
    });
    fetch = std::get<ApiLanguage>(GetParam()) == ApiLanguage::kC ? start_c_fetch(options, record)
                                                                 : start_cpp_fetch(options, record);
    wait_until([this] {
      DiskGate::release_older_operations();
      wait_for_reports();
      return record.outcome_count > 0 ||
             (fetch.get_phase() == stage.phase && fetch.is_waiting() == stage.is_embargoed);
    });
    ASSERT_EQ(record.outcome_count, 0) << "the fetch has ended without a report of its phase";
  }

  /// Whatever has happened, the output is whole, and the next fetch completes the update.
  void TearDown() override {
    gate.reset();
    fetch = {};
    EXPECT_EQ(record.outcome_count, 1);
    EXPECT_TRUE(is_installed(record.last_status == Status::kOk ? new_path : old_path));
    release_version();
    EXPECT_EQ(install_version(kNewName), Status::kOk);
    EXPECT_TRUE(is_installed(new_path));
    EXPECT_FALSE(exists(directory / "output.rankcast/displaced"));
  }

  [[nodiscard]] bool lacks_path() const { return !stage.held_access && !stage.is_embargoed; }
  [[nodiscard]] bool is_committing() const { return stage.phase == Phase::kCommitting; }

  /// The second report describes a time after this call.
  void wait_for_reports() const {
    const int end_count = record.progress_count + 2;
    wait_until([&] { return record.progress_count >= end_count || record.outcome_count > 0; });
  }

  void release_version() const {
    if (stage.is_embargoed) studio::Publisher(publisher_options).release_name(kNewName);
  }

  /// Pauses the fetch, and then removes what has held it in its phase.
  void pause_and_unblock_fetch() {
    fetch.pause_transfer();
    if (lacks_path()) fetch.add_path(publisher_options.origins[0]);
    wait_for_reports();
    EXPECT_EQ(fetch.get_path_state(), PathState::kStandby);
    gate.reset();
    release_version();
    wait_for_reports();
    if (is_committing()) return;
    EXPECT_EQ(record.outcome_count, 0);
    EXPECT_TRUE(is_installed(old_path));
  }

  [[nodiscard]] Status wait_for_status() const {
    wait_until([this] { return record.outcome_count > 0; });
    return record.last_status;
  }

  FetchStage stage = std::get<FetchStage>(GetParam());
  CallbackRecord record;
  FetchControls fetch;
  std::optional<DiskGate> gate;
};

TEST_P(FetchPhaseTest, CancellationKeepsTheOldVersionUnlessTheCommitHasBegun) {
  fetch.cancel_transfer();
  gate.reset();
  EXPECT_EQ(wait_for_status(), is_committing() ? Status::kOk : Status::kCancelled);
}

TEST_P(FetchPhaseTest, PausedFetchInstallsAfterItsResumption) {
  pause_and_unblock_fetch();
  fetch.resume_transfer();
  EXPECT_EQ(wait_for_status(), Status::kOk);
}

TEST_P(FetchPhaseTest, PausedFetchIsCancelledByItsDestruction) {
  pause_and_unblock_fetch();
  fetch = {};
  EXPECT_EQ(record.last_status, is_committing() ? Status::kOk : Status::kCancelled);
}

TEST_P(FetchPhaseTest, DestructionLeavesAWholeVersion) {
  std::future<void> destruction = std::async(std::launch::async, [this] { fetch = {}; });
  // The destructor waits for the held operation. If it starts later, the fetch may complete first.
  destruction.wait_for(300ms);
  gate.reset();
  destruction.get();
  if (is_committing() || !stage.held_access) {
    EXPECT_EQ(record.last_status, is_committing() ? Status::kOk : Status::kCancelled);
  } else {
    EXPECT_THAT(record.last_status.load(), testing::AnyOf(Status::kCancelled, Status::kOk));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Phases, FetchPhaseTest,
    testing::Combine(testing::Values(FetchStage{.name = "Resolving"},
                                     FetchStage{.name = "Waiting", .is_embargoed = true},
                                     FetchStage{"Scanning", Phase::kScanning, DiskAccess::kRead},
                                     FetchStage{"Downloading", Phase::kDownloading, DiskAccess::kWrite},
                                     FetchStage{"Verifying", Phase::kVerifying, DiskAccess::kSync},
                                     FetchStage{"Committing", Phase::kCommitting, DiskAccess::kSync}),
                     testing::Values(ApiLanguage::kC, ApiLanguage::kCpp)),
    [](const auto& test) {
      return format_phase_name(std::get<0>(test.param).name, std::get<1>(test.param));
    });

}  // namespace
}  // namespace rankcast::client
