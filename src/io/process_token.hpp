// Names a running process, so that another one can tell whether a file that it has left is stale.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace rankcast {

/// Returns "PID-START_TIME-BOOT_ID", or an empty string if /proc shows no such running process.
std::string read_process_token(pid_t process_id);

bool is_process_token_valid(std::string_view token);

}  // namespace rankcast
