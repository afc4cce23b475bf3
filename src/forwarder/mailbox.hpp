// A queue from any number of threads to one thread.
#pragma once

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

namespace rankcast {

template <class Message>
class Mailbox {
 public:
  /// Returns true if the mailbox was empty, in which case the caller wakes the receiver.
  bool push_message(Message message) {
    const std::scoped_lock lock(mutex_);
    messages_.push_back(std::move(message));
    size_ = messages_.size();
    return messages_.size() == 1;
  }

  std::vector<Message> take_messages() {
    if (size_ == 0) return {};
    const std::scoped_lock lock(mutex_);
    size_ = 0;
    return std::exchange(messages_, {});
  }

  [[nodiscard]] size_t get_size() const { return size_; }

 private:
  std::mutex mutex_;
  std::vector<Message> messages_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace rankcast
