// The order in which a router's generations arrive over a saturated link.
#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

/// A router without peers or detours.
class SingleParentContext final : public ForwardingContext {
 public:
  [[nodiscard]] std::span<const FaceId> get_detour_faces() const override { return {}; }
  [[nodiscard]] std::optional<HolderPath> find_holder(const GenerationKey& /*key*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] bool is_peer(FaceId /*face_id*/) const override { return false; }
  [[nodiscard]] std::optional<WaitLevel> find_level_limit(const GenerationKey& /*key*/,
                                                          FaceId /*face_id*/) const override {
    return WaitLevel{};
  }
  [[nodiscard]] bool has_relayed_demand(const GenerationKey& /*key*/) const override { return false; }
  [[nodiscard]] size_t get_max_fetch_count() const override { return 16; }
  [[nodiscard]] bool has_queued_misses() const override { return false; }
  [[nodiscard]] uint16_t get_weight(const ContentId& /*content_id*/) const override { return 1; }
  [[nodiscard]] uint16_t get_client_weight(const ContentId& /*content_id*/) const override { return 1; }
  [[nodiscard]] bool should_fill_generations(const Manifest& /*manifest*/) const override { return false; }
};

const SingleParentContext kSingleParentContext;

class ExpeditedOrderTest : public ConsumerTest {
 protected:
  ExpeditedOrderTest() : ConsumerTest({.forwarding_context = &kSingleParentContext}) {}

  void wait_for_generation(GenerationIndex index) {
    ASSERT_TRUE(network_.run_until([&] { return std::ranges::count(delivered_indexes_, index) > 0; }, 20s));
  }
};

TEST_F(ExpeditedOrderTest, ResumedGenerationDoesNotPassAnExpeditedOne) {
  constexpr GenerationIndex kExpeditedIndex = 8;
  constexpr GenerationIndex kResumedIndex = 9;
  route_.distance = 1;
  add_server(2, 40ms, 0.05);
  create_content(10 * kGenerationBytes);
  // The first generations end the start-up, and size the request window.
  for (GenerationIndex index = 0; index < 4; ++index) consumer_.request_generation(manifest_, index, {});
  for (GenerationIndex index = 0; index < 4; ++index) wait_for_generation(index);
  consumer_.request_generation(manifest_, kResumedIndex, {});
  consumer_.suspend_generation({manifest_->content_id, kResumedIndex});

  consumer_.request_generation(manifest_, kExpeditedIndex, {.stall_time = network_.get_time()});
  network_.run_for(500ms);
  consumer_.request_generation(manifest_, kResumedIndex, {});
  wait_for_generation(kExpeditedIndex);
  EXPECT_EQ(std::ranges::count(delivered_indexes_, kResumedIndex), 0);
  wait_for_generation(kResumedIndex);
}

TEST_F(ExpeditedOrderTest, RejectedReservationIsRepeated) {
  route_.distance = 1;
  MemoryServer& server = add_server(100, 20ms);
  server.behavior = MemoryServer::Behavior::kWait;
  create_content(kGenerationBytes);
  consumer_.request_generation(manifest_, 0, {});
  network_.run_for(1s);
  const auto count_expedited_interests = [&] {
    return std::ranges::count_if(server.interests, &Interest::is_expedited);
  };

  // The server rejects the reservation, and keeps the earlier request.
  server.behavior = MemoryServer::Behavior::kReject;
  consumer_.request_generation(manifest_, 0, {.stall_time = network_.get_time()});
  ASSERT_TRUE(network_.run_until([&] { return count_expedited_interests() == 1; }, 1s));
  server.behavior = MemoryServer::Behavior::kWait;
  network_.run_for(2s);
  EXPECT_EQ(count_expedited_interests(), 2);
}

}  // namespace
}  // namespace rankcast
