// The --check option of the daemons. It binds no configured port and writes no file, so the daemon may be
// running.
#pragma once

#include "daemon/daemon_config.hpp"

namespace rankcast {

/// Like load_daemon_config(), but it also fails if a directory is unusable. The check and a reload both call
/// it, so that they agree.
Result<DaemonConfig> load_checked_config(Role role, const DaemonArguments& arguments,
                                         const DaemonConfig* running);

/// Fails as a start would if a setting, a key file or a directory is unusable. Logs a warning for what can be
/// temporary or intended, and prints the effective settings.
Result<> check_daemon_config(Role role, const DaemonArguments& arguments);

}  // namespace rankcast
