// Threads that read one socket and check the tags of its datagrams, so that its event loop only runs the
// protocol. The loop gets the batches in the order of their arrival. See journal/cold-ingest.md.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "io/receive_batch.hpp"

namespace rankcast {

struct VerifiedBatch {
  ReceiveBatch buffers;
  std::span<const ReceivedMessage> messages;
  std::vector<VerifiedTag> tags;  ///< One per datagram of `messages`.
};

/// Only the loop's thread calls the methods.
class ReceivePipeline {
 public:
  /// `descriptor` must outlive the pipeline. `notify_loop` runs on a receive thread when a batch is complete.
  ReceivePipeline(int descriptor, uint16_t socket_index, size_t thread_count,
                  std::function<void()> notify_loop);

  /// Starts reading the socket, or replaces the threads' verifiers with new ones from `node`.
  void start_reading(const Node& node);

  /// Returns when no thread reads the socket. The batches that they have read remain to be consumed.
  void stop_reading();

  /// Returns the oldest batch, or nullptr if it is not complete. It is valid until release_batch().
  [[nodiscard]] const VerifiedBatch* find_next_batch() const;
  void release_batch();

  [[nodiscard]] bool is_reading() const { return is_reading_; }

 private:
  /// Each has about 256 KiB. The socket buffer holds the backlog behind them.
  static constexpr size_t kSlotCount = 8;

  struct Slot {
    VerifiedBatch batch;
    bool is_complete = false;
  };

  void run_thread(const std::stop_token& stop_token, size_t thread_index);

  /// Fills the next slot from the socket. Returns nullptr if the socket is empty or a stop is requested.
  Slot* receive_batch(const std::stop_token& stop_token);

  int descriptor_;
  uint16_t socket_index_;
  std::function<void()> notify_loop_;
  std::array<Slot, kSlotCount> slots_;

  /// Held from the choice of a slot until it is filled, so that the slots have the order of the socket.
  std::mutex receive_mutex_;

  mutable std::mutex mutex_;  ///< Guards the members below and Slot::is_complete.
  std::condition_variable_any receive_condition_;
  std::condition_variable idle_condition_;
  std::vector<std::shared_ptr<TagVerifier>> verifiers_;  ///< By thread.
  uint64_t received_count_ = 0;
  uint64_t released_count_ = 0;
  size_t busy_thread_count_ = 0;
  bool is_reading_ = false;

  std::stop_source stop_source_;
  std::vector<std::jthread> threads_;
};

}  // namespace rankcast
