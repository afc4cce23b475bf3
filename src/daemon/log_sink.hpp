// The log of a daemon, which a reader that has stalled must not stop.
#pragma once

namespace rankcast {

/// Makes the default logger drop its lines while stderr accepts none, and then report their count.
/// Call it after blocking the signals, because it starts a thread.
void install_dropping_log_sink();

}  // namespace rankcast
