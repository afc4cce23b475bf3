// Stores the input as both kinds of stamp file, first as it is and then as the fields of a valid state file.
#include "testbed/disk/simulated_file_system.hpp"
#include "update/state/file_stamps.hpp"
#include "update/state/state_file.hpp"

namespace rankcast {
namespace {

void check_stamp_files(ByteSpan input) {
  const std::filesystem::path state_path = "/output.rankcast";
  testbed::SimulatedFileSystem disk;
  RANKCAST_ASSERT(disk.create_directories(state_path).has_value());
  for (const bool has_container : {false, true}) {
    for (const char* name : {"stamps-0", "stamps-recent"}) {
      const auto write_file = has_container ? write_unsynced_state_file : write_block_file;
      const auto write_input = [&](const BlockHandler& handle_block) { handle_block(input); };
      RANKCAST_ASSERT(write_file(disk, state_path / name, write_input).has_value());
    }
    const FileStamps stamps = read_file_stamps(disk, "/output");
    RANKCAST_ASSERT(std::ranges::is_sorted(stamps.installed) && std::ranges::is_sorted(stamps.recent));
    if (!has_container) continue;
    RANKCAST_ASSERT(stamps.installed.size() == input.size() / sizeof(FileStamp));
    // The two times of the validity are no stamps.
    RANKCAST_ASSERT(stamps.recent.empty() || stamps.recent.size() + 2 == stamps.installed.size());
  }
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rankcast::check_stamp_files({data, size});
  return 0;
}
