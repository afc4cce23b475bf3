#include "store/witness.hpp"

#include <gmock/gmock.h>

#include "testbed/disk/simulated_file_system.hpp"

namespace rankcast {
namespace {

class WitnessTest : public testing::Test {
 protected:
  static MarkerPosition make_position(int64_t serial_number) {
    return {"/store", Digest{1}, serial_number, std::to_string(serial_number)};
  }

  /// Starts a run that cannot change `foreign_path`.
  Witness start_run(const std::string& foreign_path = "") {
    memory.set_fault_injector([=](testbed::DiskOperation /*operation*/, const std::filesystem::path& path) {
      return path == foreign_path ? testbed::DiskFault::kIoError : testbed::DiskFault::kNone;
    });
    return {memory, "/witness", Digest{++run_count}, std::to_string(mount_count)};
  }

  void write_proof(int64_t serial_number, const std::string& foreign_path = "") {
    Witness witness = start_run(foreign_path);
    witness.set_proof(WitnessProof::kComplete);
    witness.write_link(make_position(serial_number));
  }

  testbed::SimulatedFileSystem memory;
  uint8_t run_count = 0;
  int mount_count = 0;
};

TEST_F(WitnessTest, RunOfAnotherUserInvalidatesAProof) {
  write_proof(1);
  EXPECT_EQ(start_run("/witness").find_proof("1"), WitnessProof::kComplete);
  write_proof(2, "/witness");
  EXPECT_EQ(start_run().find_proof("1"), WitnessProof::kNone);
  EXPECT_EQ(start_run().find_proof("2"), WitnessProof::kComplete);
  write_proof(3);
  EXPECT_EQ(start_run("/witness").find_proof("2"), WitnessProof::kNone);
  EXPECT_EQ(start_run("/witness").find_proof("3"), WitnessProof::kComplete);
}

TEST_F(WitnessTest, TemporaryLinkOfAnotherUserPreventsNoProof) {
  write_proof(1);
  write_proof(2, "/witness.new");
  EXPECT_EQ(start_run().find_proof("1"), WitnessProof::kNone);
  EXPECT_EQ(start_run().find_proof("2"), WitnessProof::kComplete);
}

TEST_F(WitnessTest, ProofStaysIncompleteAfterANewMount) {
  write_proof(1);
  ++mount_count;
  Witness witness = start_run();
  EXPECT_EQ(witness.find_proof("1"), WitnessProof::kRemounted);
  EXPECT_TRUE(witness.has_later_marker(make_position(0)));
  witness.set_proof(WitnessProof::kRemounted);
  witness.write_link(make_position(1));
  EXPECT_EQ(start_run().find_proof("1"), WitnessProof::kRemounted);
}

TEST_F(WitnessTest, ShowsALaterMarkerOrFingerprintWithoutAProof) {
  start_run().write_link(make_position(10));
  const Witness witness = start_run();
  EXPECT_EQ(witness.find_proof("10"), WitnessProof::kNone);
  EXPECT_TRUE(witness.has_later_marker(make_position(9)));
  EXPECT_FALSE(witness.has_later_marker(make_position(10)));
  EXPECT_TRUE(witness.has_later_marker({"/store", Digest{2}, 11, "11"}));
  EXPECT_FALSE(witness.has_later_marker({"/copy", Digest{2}, 9, "9"}));
}

}  // namespace
}  // namespace rankcast
