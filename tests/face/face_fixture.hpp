// Two face tables joined by one modelled link.
#pragma once

#include <gtest/gtest.h>

#include "coding/generation.hpp"
#include "face/face_table.hpp"
#include "testbed/network/network.hpp"

namespace rankcast {

/// Records every callback of its table, and answers Interests from one generation.
class RecordingNode final : public FaceListener, public InterestHandler, public SliceHandler {
 public:
  explicit RecordingNode(FaceTableOptions options) : faces(std::move(options)) {
    faces.add_listener(*this);
    faces.set_interest_handler(*this);
    faces.set_slice_handler(*this);
  }

  void handle_face_up(TimePoint /*now*/, FaceId id) override {
    face_id = id;
    ++up_count;
  }
  void handle_face_down(TimePoint /*now*/, FaceId /*face_id*/) override { ++down_count; }
  void handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel /*channel*/,
                      ByteSpan message) override {
    messages.emplace_back(message.begin(), message.end());
  }
  void handle_interest(TimePoint /*now*/, FaceId id, RequestId request_id,
                       const Interest& /*interest*/) override {
    interest_ids.push_back(request_id);
    if (is_answering) faces.answer_interest(id, request_id, generation);
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& /*key*/) override {
    ++cancel_count;
  }
  void handle_slice(TimePoint /*now*/, uint64_t tag, const ReceivedSlice& slice) override {
    ++slice_count;
    if (slice_tags.empty() || slice_tags.back() != tag) slice_tags.push_back(tag);
    std::array<uint8_t, kSliceBytes> expected{};
    generation->encode_slices(slice.stripe, std::array{SliceOutput{slice.seed, expected.data()}});
    EXPECT_TRUE(std::ranges::equal(slice.payload, expected));
  }
  void handle_late_slice(FaceId /*face_id*/) override { ++late_slice_count; }
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override { ++waiting_count; }
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& nack) override {
    nack_reasons.push_back(nack.reason);
  }

  [[nodiscard]] const FaceInfo& get_info() const { return *faces.find_face(face_id); }

  FaceTable faces;
  std::shared_ptr<const Generation> generation = Generation::copy_from(Bytes(kGenerationBytes, 0x5A));
  bool is_answering = true;
  FaceId face_id{};
  size_t up_count = 0;
  size_t down_count = 0;
  size_t cancel_count = 0;
  size_t slice_count = 0;
  size_t late_slice_count = 0;
  size_t waiting_count = 0;
  std::vector<Bytes> messages;
  std::vector<RequestId> interest_ids;
  std::vector<uint64_t> slice_tags;  ///< One for each run of slices with the same tag.
  std::vector<NackReason> nack_reasons;
};

class FaceTest : public testing::Test {
 protected:
  static constexpr size_t kSlicesPerGeneration = kGenerationSize * kStripeCount;
  static constexpr Interest kFullInterest{.counts = get_full_ranks(kGenerationBytes), .first_segment = 0};

  void TearDown() override { EXPECT_EQ(network_.get_busy_loop_count(), 0); }

  void start_nodes(Role initiator_role,
                   const testbed::LinkParameters& parameters = testbed::make_symmetric_link(50, 20ms),
                   NetworkKey initiator_key = {}) {
    link_ = network_.add_link(initiator_host_, responder_host_, parameters);
    restart_responder();
    initiator_ = std::make_unique<RecordingNode>(
        FaceTableOptions{.role = initiator_role, .identity = enroll_self(initiator_key, initiator_role)});
    initiator_->face_id = initiator_->faces.open_face(network_.get_uplink_path(link_));
    network_.start_node(initiator_host_, initiator_->faces);
    network_.run_until([&] { return initiator_->up_count > 0 && responder_->up_count > 0; }, 3s);
  }

  void restart_responder() {
    network_.stop_node(responder_host_);
    ++responder_options_.random_seed[0];
    responder_ = std::make_unique<RecordingNode>(responder_options_);
    network_.start_node(responder_host_, responder_->faces);
  }

  RequestId request_generations(size_t count) {
    std::optional<RequestId> request_id;
    for (size_t index = 0; index < count; ++index)
      request_id = initiator_->faces.send_interest(initiator_->face_id, kFullInterest, index);
    EXPECT_TRUE(request_id);
    return request_id.value_or(RequestId{});
  }

  bool wait_for_generations(size_t count, Duration timeout) {
    return network_.run_until([&] { return initiator_->slice_count == count * kSlicesPerGeneration; },
                              timeout);
  }

  testbed::Network network_;
  testbed::HostId initiator_host_ = network_.add_host();
  testbed::HostId responder_host_ = network_.add_host();
  testbed::LinkId link_{};
  FaceTableOptions responder_options_{.role = Role::kRouter, .identity = enroll_self({}, Role::kRouter)};
  std::unique_ptr<RecordingNode> initiator_;
  std::unique_ptr<RecordingNode> responder_;
};

}  // namespace rankcast
