// A MirrorSource in virtual time, for a FetchFixture with PayloadMode::kOmitted.
#pragma once

#include "client/mirror_source.hpp"
#include "coding/generation.hpp"
#include "tests/client/fetch_fixture.hpp"

namespace rankcast {

class SimulatedMirror final : public MirrorSource {
 public:
  static constexpr Duration kRoundTrip = 20ms;

  static SimulatedMirror& add_path(FetchFixture& fixture) {
    const auto mirror = std::make_shared<SimulatedMirror>(fixture);
    fixture.options.paths.push_back({.label = "mirror", .mirror = mirror});
    return *mirror;
  }

  explicit SimulatedMirror(FetchFixture& fixture) : fixture_(&fixture) {}

  MirrorRequest request_record(const MirrorRecordQuery& /*query*/, RecordHandler handler) override {
    auto [request, lifetime] = make_request();
    schedule_handler(lifetime, kRoundTrip, [this, handler](TimePoint now) {
      if (now >= expiry_time) {
        handler(now, make_error(ErrorCode::kUnavailable, "no connection"));
      } else if (token_error) {
        handler(now, make_error(*token_error, "the token is outdated"));
      } else {
        handler(now, MirrorAnswer{{fixture_->make_record()}, expiry_time, max_wait});
      }
    });
    return std::move(request);
  }

  [[nodiscard]] GenerationIndex get_range_end(const Manifest& content, GenerationIndex begin) const override {
    return std::max(begin + 1, ContentLayout(content.size_bytes).get_data_generation_count());
  }

  MirrorRequest request_range(size_t /*connection_index*/, const MirrorRangeQuery& query,
                              GenerationHandler handle_generation, EndHandler handle_end) override {
    auto [request, lifetime] = make_request();
    Duration delay = kRoundTrip;
    for (GenerationIndex index = query.range.begin; index < query.range.end; ++index) {
      const size_t size_bytes = ContentLayout(query.content->size_bytes).get_generation_size(index);
      delay += from_seconds(static_cast<double>(size_bytes) * 8 * kMirrorConnectionCount / rate_bps);
      schedule_handler(lifetime, delay, [=, this](TimePoint now) {
        received_bytes_ += size_bytes;
        handle_generation(now, Generation::allocate(size_bytes, PayloadMode::kOmitted));
      });
    }
    schedule_handler(lifetime, delay + 1us, [handle_end](TimePoint now) { handle_end(now, {}); });
    return std::move(request);
  }

  [[nodiscard]] Duration get_clock_offset() const override { return clock_offset; }
  [[nodiscard]] uint64_t get_received_bytes() const override { return received_bytes_; }
  [[nodiscard]] uint64_t get_sent_bytes() const override { return request_count_; }

  TimePoint expiry_time = testbed::kNetworkStartTime + 1h;  ///< Later requests for the record fail.
  Duration clock_offset{};
  std::optional<Duration> max_wait;
  std::optional<ErrorCode> token_error;  ///< Of each request for the record.
  double rate_bps = 40e6;                ///< Of all connections together.

 private:
  std::pair<MirrorRequest, std::weak_ptr<bool>> make_request() {
    ++request_count_;
    const auto lifetime = std::make_shared<bool>();
    return {MirrorRequest(this, [lifetime](void* /*mirror*/) { *lifetime = true; }), lifetime};
  }

  void schedule_handler(const std::weak_ptr<bool>& lifetime, Duration delay,
                        std::function<void(TimePoint)> handler) {
    testbed::Network& network = fixture_->network;
    network.schedule_action(network.get_time() + delay, [=, this, handler = std::move(handler)] {
      if (const auto is_cancelled = lifetime.lock(); !is_cancelled || *is_cancelled) return;
      handler(fixture_->network.get_time());
      fixture_->network.wake_node(fixture_->client_host);
    });
  }

  FetchFixture* fixture_;
  uint64_t received_bytes_ = 0;
  uint64_t request_count_ = 0;
};

}  // namespace rankcast
