// Parses the input as each format that `rankcast-testbed run` and `merge` read, other than scenarios.
#include "testbed/emulator/hop_forwarder.hpp"
#include "testbed/harness/metric_text.hpp"
#include "testbed/harness/shard_files.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace testbed = rankcast::testbed;
  const std::string_view text = rankcast::as_string_view({data, size});
  testbed::parse_tunnel_frame({data, size});
  testbed::parse_link_packet(testbed::SharedBytes(rankcast::ByteSpan(data, size)),
                             rankcast::EcnCodepoint::kNotEct, {});
  testbed::parse_metric_text(text);
  std::ignore = testbed::parse_host_list(text);
  if (const auto report = testbed::parse_shard_report(text)) {
    RANKCAST_ASSERT(testbed::parse_shard_report(testbed::format_shard_report(*report)).value().run ==
                    report->run);
  }
  return 0;
}
