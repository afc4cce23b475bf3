// One client and any number of independent origins, in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <list>

#include "client/fetch_node.hpp"
#include "origin/origin_node.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/network/network.hpp"
#include "testbed/workload/corrupting_source.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast {

class FetchFixture : public testing::Test {
 public:
  struct Server {
    testbed::HostId host{};
    testbed::LinkId link{};
    NetworkPath path;
    testbed::SimulatedFileSystem disk;
    testbed::CorruptionControl corruption;
    decltype(ExperimentHooks::wrap_source) wrap_source;  ///< Optional. Needs PayloadMode::kIncluded.
    std::unique_ptr<OriginNode> origin;
  };

  explicit FetchFixture(uint64_t content_size_bytes, PayloadMode payload_mode = PayloadMode::kOmitted);

  /// Starts an origin that holds the content, behind its own link.
  Server& add_server(double rate_mbps = 20, Duration rtt = 20ms, double loss_rate = 0);

  /// Adds a server and a path to it.
  Server& add_path(double rate_mbps = 20, Duration rtt = 20ms, double loss_rate = 0);

  /// Puts one more link between the client and the links of all servers. Call it after adding them.
  void share_access_link(double rate_mbps);

  /// Returns the record that the servers have, with PayloadMode::kOmitted.
  [[nodiscard]] NameRecord make_record() const;

  /// By default, the output compares each generation with the content.
  void start_fetch(FetchOutput* output = nullptr);
  Result<> wait_for_result();
  Error wait_for_error();

  [[nodiscard]] uint64_t get_sent_bytes(const Server& server,
                                        testbed::Direction direction = testbed::Direction::kDownlink);

  /// Runs for `duration`, and returns the IP Mbit/s that each server has sent.
  std::vector<double> measure_rates(Duration duration);

  testbed::Network network;
  testbed::HostId client_host = network.add_host();
  FetchOptions options;
  bool accepts_demand = false;  ///< What the servers that are added later announce.
  std::unique_ptr<FetchNode> fetch;
  Duration max_progress_gap{};  ///< The longest time between two verified generations.

 private:
  void check_generation(GenerationIndex index, const Generation& generation);

  uint64_t size_bytes_;
  std::list<Server> servers_;
  CallbackOutput comparing_output_{std::bind_front(&FetchFixture::check_generation, this)};
  std::optional<TimePoint> last_generation_time_;
};

}  // namespace rankcast
