// Cancels and pauses the publish of an update in each of its phases, through both APIs. Its progress callback
// is the only means to do either. A publisher must outlive its calls, so each is destroyed right after one.
#include "rankcast/publish.h"
#include "tests/library/phase_fixture.hpp"

namespace rankcast::studio {
namespace {

using PhaseHandler = std::function<bool(const std::string& phase)>;

constexpr const char* kVotePhase = "waiting for a majority of the origins";

Status run_cpp_publish(Options options, const Request& request, const PhaseHandler& handle_phase) try {
  options.on_progress = [&](const Progress& progress) { return handle_phase(progress.phase); };
  Publisher(options).publish_version(request);
  return Status::kOk;
} catch (const Exception& error) {
  return error.get_status();
}

Status run_c_publish(const Options& options, const Request& request, PhaseHandler handle_phase) {
  const std::array<const char*, 3> origins{options.origins[0].c_str(), options.origins[1].c_str()};
  const rankcast_publisher_options c_options{
      .struct_size = sizeof(rankcast_publisher_options),
      .origins = origins.data(),
      .private_key_path = options.private_key_path.c_str(),
      .network_key_path = options.network_key_path.c_str(),
      .on_progress =
          [](void* handler, const rankcast_publish_progress* progress) {
            return (*static_cast<PhaseHandler*>(handler))(progress->phase);
          },
      .user_data = &handle_phase};
  rankcast_publisher* handle = nullptr;
  EXPECT_EQ(rankcast_create_publisher(&c_options, &handle), RANKCAST_OK);
  const std::shared_ptr<rankcast_publisher> publisher(handle, rankcast_destroy_publisher);
  const std::array<const char*, 2> base_names{request.base_names.at(0).c_str()};
  const rankcast_publish_request c_request{.struct_size = sizeof c_request,
                                           .source_path = request.source_path.c_str(),
                                           .name = request.name.c_str(),
                                           .base_names = base_names.data(),
                                           .product = request.product.c_str(),
                                           .component = request.component.c_str()};
  return static_cast<Status>(rankcast_publish_version(handle, &c_request, nullptr));
}

struct PublishStage {
  const char* name = "";
  const char* phase = "";
  std::optional<DiskAccess> held_access;  ///< The packer reports a phase only if it lasts.
  bool follows_vote = false;              ///< The rollback delta is uploaded after the version's vote.
};

class PublishPhaseTest : public PhaseFixture,
                         public testing::WithParamInterface<std::tuple<PublishStage, ApiLanguage>> {
 public:
  /// Whatever has happened, the same publish then succeeds, and a console can update and roll back.
  void TearDown() override {
    EXPECT_EQ(run_publish([](const std::string& /*phase*/) { return true; }), Status::kOk);
    for (const auto& [name, path] :
         {std::pair(kOldName, old_path), std::pair(kNewName, new_path), std::pair(kOldName, old_path)}) {
      EXPECT_EQ(install_version(name), Status::kOk);
      EXPECT_TRUE(is_installed(path));
    }
  }

  /// Calls `interrupt` at the first report of the phase of `stage`, and lets the callback return its result.
  Status run_interrupted_publish(const std::function<bool()>& interrupt) {
    std::optional<DiskGate> gate;
    gate.emplace([this](DiskAccess access, const std::filesystem::path& path) {
      return access == stage.held_access && !path.string().starts_with((directory / "stores").string());
    });
    bool has_voted = false;
    bool is_rollback = false;
    const Status status = run_publish([&](const std::string& phase) {
      has_voted = has_voted || phase == kVotePhase;
      is_rollback = is_rollback || (has_voted && phase == "hashing");
      if (!gate || phase != stage.phase || is_rollback != stage.follows_vote) {
        DiskGate::release_older_operations();
        return true;
      }
      gate.reset();
      return interrupt();
    });
    EXPECT_FALSE(gate) << "the publish has not reported its phase";
    return status;
  }

  [[nodiscard]] bool is_published() const {
    client::Options options = make_fetch_options(kNewName);
    options.mode = client::Mode::kResolve;
    const Status status = client::Fetch(options).wait_for_outcome().status;
    EXPECT_THAT(status, testing::AnyOf(Status::kOk, Status::kNotFound));
    return status == Status::kOk;
  }

  PublishStage stage = std::get<PublishStage>(GetParam());

 private:
  [[nodiscard]] Status run_publish(const PhaseHandler& handle_phase) const {
    const Request request = make_version_request(new_path, kNewName, {kOldName});
    return std::get<ApiLanguage>(GetParam()) == ApiLanguage::kC
               ? run_c_publish(publisher_options, request, handle_phase)
               : run_cpp_publish(publisher_options, request, handle_phase);
  }
};

TEST_P(PublishPhaseTest, CancellationPublishesNothingUnlessTheVoteHasEnded) {
  EXPECT_EQ(run_interrupted_publish([] { return false; }),
            stage.follows_vote ? Status::kOk : Status::kCancelled);
  EXPECT_EQ(is_published(), stage.follows_vote);
}

TEST_P(PublishPhaseTest, PausedPublishSucceeds) {
  const auto pause_publish = [] {
    std::this_thread::sleep_for(1s);  // The origins then consider the publisher silent.
    return true;
  };
  EXPECT_EQ(run_interrupted_publish(pause_publish), Status::kOk);
  EXPECT_TRUE(is_published());
}

INSTANTIATE_TEST_SUITE_P(
    Phases, PublishPhaseTest,
    testing::Combine(
        testing::Values(PublishStage{"Scanning", "scanning", DiskAccess::kRead},
                        PublishStage{"ReadingTheBase", "reading the base", DiskAccess::kWrite},
                        PublishStage{"HashingTheFiles", "hashing", DiskAccess::kRead},
                        PublishStage{"Compressing", "compressing", DiskAccess::kRead},
                        PublishStage{"ComputingTheDelta", "computing the delta", DiskAccess::kRead},
                        PublishStage{"HashingTheContent", "hashing"}, PublishStage{"Uploading", "uploading"},
                        PublishStage{"Voting", kVotePhase},
                        PublishStage{"UploadingTheRollback", "uploading", std::nullopt, true}),
        testing::Values(ApiLanguage::kC, ApiLanguage::kCpp)),
    [](const auto& test) {
      return format_phase_name(std::get<0>(test.param).name, std::get<1>(test.param));
    });

}  // namespace
}  // namespace rankcast::studio
