// When a node that the testbed drives reads its input next. It follows the event loop of a process.
#pragma once

#include <utility>

#include "io/input_moderator.hpp"

namespace rankcast::testbed {

class InputGate {
 public:
  void count_datagram(size_t size_bytes) {
    ++datagram_count_;
    size_bytes_ += size_bytes;
  }

  /// Call it after each poll, with the node's next deadline and its Node::get_max_input_delay().
  void handle_poll(TimePoint now, TimePoint deadline, Duration max_delay) {
    moderator_.count_input(now, std::exchange(datagram_count_, 0), std::exchange(size_bytes_, 0));
    read_time_ = now + moderator_.get_delay(now, deadline, max_delay);
  }

  /// No datagram wakes the node before this time.
  [[nodiscard]] TimePoint get_read_time() const { return read_time_; }

 private:
  InputModerator moderator_;
  TimePoint read_time_;
  size_t datagram_count_ = 0;  ///< This and `size_bytes_` count since the last poll.
  size_t size_bytes_ = 0;
};

}  // namespace rankcast::testbed
