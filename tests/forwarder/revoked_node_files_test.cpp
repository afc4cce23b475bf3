#include "forwarder/revoked_node_files.hpp"

#include <gmock/gmock.h>

#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/network/network.hpp"

namespace rankcast::testbed {
namespace {

struct RevokedNodeFilesTest : testing::Test, Node {
  RevokedNodeFilesTest() {
    EXPECT_THAT(load_revoked_nodes(options).value(), testing::IsEmpty());
    writer.add_revocation(revocation);
    writer.add_revocation(next_root_revocation);
    network.start_node(host, *this);
  }

  void handle_datagram(TimePoint /*now*/, const NetworkPath& /*path*/, ByteSpan /*datagram*/) override {}
  TimePoint poll(TimePoint now, DatagramSink& /*sink*/) override { return writer.poll(now); }

  std::vector<NodeRevocation> load_after_power_loss(Duration delay) {
    network.run_for(delay);
    disk.cut_power();
    return load_revoked_nodes(options).value();
  }

  Network network;
  HostId host = network.add_host();
  SimulatedFileSystem disk;
  StateDirectoryOptions options{&disk, &network.get_executor(host), "/state"};
  RevokedNodeWriter writer{options};
  NodeRevocation revocation = make_node_revocation({{1}}, "edge");
  NodeRevocation next_root_revocation = make_node_revocation({{2}}, "edge");
};

TEST_F(RevokedNodeFilesTest, RevocationsOfAllRootsSurviveAPowerLoss) {
  EXPECT_THAT(load_after_power_loss(1s), testing::UnorderedElementsAre(revocation, next_root_revocation));
}

TEST_F(RevokedNodeFilesTest, RepeatsWritesThatAFullDiskHasFailed) {
  disk.set_capacity(0);
  EXPECT_THAT(load_after_power_loss(30s), testing::IsEmpty());
  disk.set_capacity(std::nullopt);
  EXPECT_THAT(load_after_power_loss(11s), testing::SizeIs(2));
  EXPECT_EQ(network.get_busy_loop_count(), 0);
}

TEST_F(RevokedNodeFilesTest, DamagedFileLosesOnlyItsOwnRevocation) {
  network.run_for(1s);
  const std::string path =
      fmt::format("/state/revoked-nodes/{}-edge.revocation", format_hex(revocation.root_key.bytes));
  const Bytes contents = disk.read_file(path).value();
  for (const size_t offset : {0, 1, 33, 34, 40}) {
    Bytes damaged_contents = contents;
    damaged_contents[offset] ^= 1;
    ASSERT_TRUE(disk.write_file(path, damaged_contents));
    EXPECT_THAT(load_revoked_nodes(options).value(), testing::ElementsAre(next_root_revocation)) << offset;
  }
}

}  // namespace
}  // namespace rankcast::testbed
