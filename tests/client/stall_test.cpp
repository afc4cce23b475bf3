// Paths whose router responds, but which deliver no innovative slices.
#include "tests/client/fetch_fixture.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {
namespace {

using testbed::SentPacket;
using testing::HasSubstr;

/// Answers with valid packets that all hold the same combination.
class RankOneSource final : public SliceSource {
 public:
  explicit RankOneSource(std::shared_ptr<const SliceSource> source) : source_(std::move(source)) {}

  [[nodiscard]] bool is_verified() const override { return false; }
  [[nodiscard]] StripeCounts get_ranks() const override { return source_->get_ranks(); }

  void encode_slices(StripeIndex stripe, std::span<const SliceOutput> outputs) const override {
    for (const SliceOutput& output : outputs) {
      const SliceOutput first_segment{.seed = 0, .payload = output.payload};
      source_->encode_slices(stripe, {&first_segment, 1});
      std::fill_n(output.coefficients, kGenerationSize, 0);
      *output.coefficients = 1;
    }
  }

 private:
  std::shared_ptr<const SliceSource> source_;
};

enum class DataFault : uint8_t { kBitFlip, kTruncation, kReplay, kUnknownSession, kRankOne };

class StallTest : public FetchFixture {
 public:
  StallTest() : FetchFixture(10'000'000, PayloadMode::kIncluded) {}

  /// `filter` receives the Data packets of the server, and returns false to drop one.
  void filter_data_packets(const Server& server, std::function<bool(Bytes&)> filter) {
    network.set_packet_filter([&server, filter = std::move(filter)](SentPacket& packet) {
      return packet.source != server.host || !is_data_packet(packet.datagram) || filter(packet.datagram);
    });
  }

  void inject_fault(Server& server, DataFault fault) {
    if (fault == DataFault::kRankOne) {
      server.wrap_source = [](auto source) { return std::make_shared<RankOneSource>(std::move(source)); };
    }
    filter_data_packets(server, [fault, first_datagram = Bytes()](Bytes& datagram) mutable {
      if (first_datagram.empty()) first_datagram = datagram;
      if (fault == DataFault::kBitFlip) datagram[600] ^= 1;
      if (fault == DataFault::kTruncation) datagram.resize(1000);
      if (fault == DataFault::kReplay) datagram = first_datagram;
      if (fault == DataFault::kUnknownSession) datagram[2] ^= 1;
      return true;
    });
  }
};

class DataFaultTest : public StallTest, public testing::WithParamInterface<DataFault> {
 public:
  /// The content takes 4.2 s on one healthy path.
  void expect_prompt_success() {
    start_fetch();
    EXPECT_TRUE(wait_for_result());
    EXPECT_LT(to_seconds(network.get_elapsed_time()), 6);
  }
};

TEST_P(DataFaultTest, OpensTheBackupPath) {
  inject_fault(add_path(), GetParam());
  add_path();
  options.paths[1].is_backup = true;
  expect_prompt_success();
}

TEST_P(DataFaultTest, MovesToTheAlternateRouter) {
  inject_fault(add_path(), GetParam());
  const Server& alternate = add_server();
  options.paths[0].routers.push_back(alternate.path);
  expect_prompt_success();
  EXPECT_EQ(fetch->get_path_statistics(0).router, alternate.path.remote);
}

TEST_P(DataFaultTest, IsNamedInTheError) {
  inject_fault(add_path(), GetParam());
  start_fetch();
  EXPECT_THAT(wait_for_error().message, HasSubstr("arrive damaged, duplicated or without new content"));
}

INSTANTIATE_TEST_SUITE_P(Faults, DataFaultTest,
                         testing::Values(DataFault::kBitFlip, DataFault::kTruncation, DataFault::kReplay,
                                         DataFault::kUnknownSession, DataFault::kRankOne));

TEST_F(StallTest, NamesTheMtuIfOnlyDataPacketsAreLost) {
  const Server& server = add_path();
  for (const size_t delivered_count : {0, 1000}) {
    filter_data_packets(
        server, [=, count = size_t{0}](Bytes& /*datagram*/) mutable { return count++ < delivered_count; });
    network.stop_node(client_host);
    start_fetch();
    EXPECT_THAT(wait_for_error().message, HasSubstr("MTU is at least 1280"));
  }
}

TEST_F(StallTest, ReplacesASessionThatRespondsButDeliversNothing) {
  std::optional<SessionToken> first_token;
  filter_data_packets(add_path(), [&](Bytes& datagram) {
    const SessionToken token = parse_packet_header(datagram).value().token;
    first_token = first_token.value_or(token);
    return token != first_token;
  });
  start_fetch();
  EXPECT_TRUE(wait_for_result());
}

TEST_F(StallTest, KeepsASessionWhoseRepliesAreInFlight) {
  add_path(20, 4s);
  options.timeout = 60s;
  start_fetch();
  // The handshake, the name and the request take three round trips.
  EXPECT_TRUE(network.run_until([&] { return fetch->get_counters().slices_received > 0; }, 13s));
  EXPECT_TRUE(wait_for_result());
}

TEST_F(StallTest, KeepsTheFaceOfARouterThatStaysListed) {
  const Server& server = add_path();
  const Server& alternate = add_server();
  start_fetch();
  network.run_for(1s);
  fetch->set_path_routers(0, {alternate.path, server.path});
  EXPECT_THAT(measure_rates(1s)[0], testing::Gt(19.5));
}

}  // namespace
}  // namespace rankcast
