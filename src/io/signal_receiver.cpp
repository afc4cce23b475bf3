#include "io/signal_receiver.hpp"

#include <sys/signalfd.h>

namespace rankcast {

SignalReceiver::SignalReceiver(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  descriptor_ = adopt_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC), "signalfd");
}

int SignalReceiver::wait_for_signal() const {
  signalfd_siginfo information{};
  throw_if_failed(TEMP_FAILURE_RETRY(::read(descriptor_.get(), &information, sizeof information)),
                  "read from signalfd");
  return static_cast<int>(information.ssi_signo);
}

void ignore_write_signals() {
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) std::signal(signal_number, SIG_IGN);
}

}  // namespace rankcast
