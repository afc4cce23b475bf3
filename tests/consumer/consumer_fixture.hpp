// A consumer with one link to each of several servers that hold one content in memory.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"
#include "coding/generation.hpp"
#include "coding/partial_generation.hpp"
#include "consumer/consumer.hpp"
#include "content/hash_tree.hpp"
#include "content/manifest.hpp"
#include "testbed/network/network.hpp"
#include "testbed/workload/corrupting_source.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast {

using GenerationList = std::vector<std::shared_ptr<const Generation>>;

class MemoryServer final : public InterestHandler {
 public:
  enum class Behavior : uint8_t { kAnswer, kWait, kReject };

  MemoryServer(const GenerationList& generations, uint8_t id)
      : faces({.role = Role::kRouter,
               .node_id = NodeId{id},
               .identity = enroll_self({}, Role::kRouter),
               .random_seed = {id}}),
        generations_(&generations) {
    faces.set_interest_handler(*this);
  }

  void handle_interest(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                       const Interest& interest) override {
    interests.push_back(interest);
    if (behavior == Behavior::kReject) faces.reject_interest(face_id, request_id, {NackReason::kNoRoute});
    if (behavior != Behavior::kAnswer) return;
    if (faces.get_open_interest_count(face_id) > max_open_count) {
      faces.reject_interest(face_id, request_id, {NackReason::kOverloaded, 200ms});
      return;
    }
    faces.answer_interest(face_id, request_id,
                          testbed::make_corrupting_source(generations_->at(interest.key.index), corruption));
  }
  void handle_cancel(TimePoint /*now*/, FaceId /*face_id*/, RequestId /*request_id*/,
                     const GenerationKey& /*key*/) override {
    ++cancel_count;
  }

  testbed::CorruptionControl corruption;
  FaceTable faces;
  Behavior behavior = Behavior::kAnswer;
  std::vector<Interest> interests;
  size_t max_open_count = SIZE_MAX;
  size_t cancel_count = 0;
  testbed::LinkId link{};
  FaceId client_face_id{};

 private:
  const GenerationList* generations_;
};

class ConsumerTest : public testing::Test, public Node, public ConsumerDelegate {
 protected:
  explicit ConsumerTest(const ConsumerOptions& options = {}) : consumer_(faces_, *this, options) {
    network_.start_node(host_, *this);
  }
  void TearDown() override { ASSERT_EQ(network_.get_busy_loop_count(), 0); }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint deadline = consumer_.poll(now);
    return std::min(deadline, faces_.poll(now, sink));
  }
  Route get_route(const ContentId& /*content_id*/) override { return route_; }
  void handle_generation(TimePoint /*now*/, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    ASSERT_TRUE(std::ranges::equal(generation->get_bytes(), generations_.at(key.index)->get_bytes()))
        << key.index;
    delivered_indexes_.push_back(key.index);
  }
  void handle_partial_generation(TimePoint /*now*/, const GenerationKey& key,
                                 const std::shared_ptr<const PartialGeneration>& generation) override {
    partial_ranks_[key.index] = generation->get_ranks();
  }
  void handle_quarantine(TimePoint /*now*/, FaceId face_id, TimePoint /*end_time*/) override {
    quarantined_faces_.push_back(face_id);
  }
  void handle_generation_rejected(TimePoint /*now*/, const GenerationKey& /*key*/,
                                  const Nack& /*nack*/) override {
    ++rejection_count_;
  }

  void create_content(size_t size_bytes) {
    Bytes content(size_bytes);
    std::ranges::generate(content, Random(size_bytes));
    const HashTree tree = build_hash_tree(compute_generation_hashes(content));
    for (size_t offset = 0; offset < size_bytes; offset += kGenerationBytes) {
      generations_.push_back(Generation::copy_from(
          ByteSpan(content).subspan(offset, std::min(kGenerationBytes, size_bytes - offset))));
    }
    data_generation_count_ = static_cast<GenerationIndex>(generations_.size());
    for (const Bytes& page : tree.pages) generations_.push_back(Generation::copy_from(page));
    manifest_ = std::make_shared<Manifest>(
        Manifest{.size_bytes = size_bytes, .tree_root = tree.root, .content_id = {tree.root}});
  }

  MemoryServer& add_server(double rate_mbps, Duration rtt, double loss_rate = 0) {
    const auto index = static_cast<uint8_t>(servers_.size());
    MemoryServer& server = servers_.emplace_back(generations_, index + 1);
    const testbed::HostId host = network_.add_host();
    server.link =
        network_.add_link(host_, host, testbed::make_symmetric_link(rate_mbps, rtt, loss_rate), index);
    network_.start_node(host, server.faces);
    server.client_face_id = faces_.open_face(network_.get_uplink_path(server.link));
    route_.next_hops.push_back(server.client_face_id);
    consumer_.invalidate_routes();
    return server;
  }

  void request_content(size_t size_bytes) {
    create_content(size_bytes);
    consumer_.request_range(manifest_, 0, data_generation_count_);
  }

  bool wait_for_content(Duration timeout) {
    return network_.run_until([&] { return delivered_indexes_.size() == data_generation_count_; }, timeout);
  }

  [[nodiscard]] double get_rank_waste() const {
    const ConsumerCounters& counters = consumer_.get_counters();
    return static_cast<double>(counters.slices_non_innovative) /
           static_cast<double>(counters.slices_received);
  }

  testbed::Network network_{{.seed = get_test_seed()}};
  testbed::HostId host_ = network_.add_host();
  GenerationList generations_;
  GenerationIndex data_generation_count_ = 0;
  std::shared_ptr<const Manifest> manifest_;
  std::deque<MemoryServer> servers_;
  FaceTable faces_{FaceTableOptions{}};
  Consumer consumer_;
  Route route_;
  std::vector<GenerationIndex> delivered_indexes_;
  std::map<GenerationIndex, StripeCounts> partial_ranks_;
  std::vector<FaceId> quarantined_faces_;
  size_t rejection_count_ = 0;
};

}  // namespace rankcast
