// Parses arbitrary configuration files of the daemons.
#include "daemon/settings.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto settings =
      rankcast::parse_config_file(rankcast::Role::kRouter, rankcast::as_string_view({data, size}), "a.toml");
  RANKCAST_ASSERT(settings || settings.error().message.starts_with("a.toml:"));
  return 0;
}
