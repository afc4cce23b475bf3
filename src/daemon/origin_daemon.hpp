// The origin daemon.
#pragma once

#include "daemon/settings.hpp"

namespace rankcast {

/// Runs an origin as run_daemon() describes.
Result<> run_origin_daemon(const DaemonArguments& arguments);

}  // namespace rankcast
