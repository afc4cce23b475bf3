#include "io/receive_pipeline.hpp"

#include <pthread.h>

namespace rankcast {
namespace {

/// The threads run only under heavy input, where a wake-up per message would cost more than this delay.
constexpr Duration kEmptySocketDelay = 100us;

void verify_batch(VerifiedBatch& batch, TagVerifier* verifier) {
  batch.tags.clear();
  for (const ReceivedMessage& message : batch.messages) {
    message.visit_datagrams([&](ByteSpan datagram) {
      batch.tags.push_back(verifier == nullptr ? VerifiedTag{} : verifier->verify_tag(datagram));
    });
  }
}

}  // namespace

ReceivePipeline::ReceivePipeline(int descriptor, uint16_t socket_index, size_t thread_count,
                                 std::function<void()> notify_loop)
    : descriptor_(descriptor),
      socket_index_(socket_index),
      notify_loop_(std::move(notify_loop)),
      verifiers_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index)
    threads_.emplace_back([this, index](const std::stop_token& token) { run_thread(token, index); });
}

void ReceivePipeline::start_reading(const Node& node) {
  std::vector<std::shared_ptr<TagVerifier>> verifiers(threads_.size());
  for (auto& verifier : verifiers) verifier = node.make_tag_verifier();
  const std::scoped_lock lock(mutex_);
  verifiers_.swap(verifiers);
  is_reading_ = true;
  receive_condition_.notify_one();
}

void ReceivePipeline::stop_reading() {
  std::unique_lock lock(mutex_);
  is_reading_ = false;
  idle_condition_.wait(lock, [this] { return busy_thread_count_ == 0; });
  std::ranges::fill(verifiers_, nullptr);
}

const VerifiedBatch* ReceivePipeline::find_next_batch() const {
  const std::scoped_lock lock(mutex_);
  const Slot& slot = slots_[released_count_ % kSlotCount];
  return slot.is_complete ? &slot.batch : nullptr;
}

void ReceivePipeline::release_batch() {
  const std::scoped_lock lock(mutex_);
  slots_[released_count_++ % kSlotCount].is_complete = false;
  // The loop is the bottleneck, so it pays for one wake-up per several batches.
  if (received_count_ - released_count_ == kSlotCount / 2) receive_condition_.notify_one();
}

void ReceivePipeline::run_thread(const std::stop_token& stop_token, size_t thread_index) {
  ::pthread_setname_np(::pthread_self(), "rankcast-input");
  // This thread may wait for `receive_mutex_`, so its holder has to stop too.
  const std::stop_callback stop_all(stop_token, [this] { stop_source_.request_stop(); });
  while (!stop_source_.stop_requested()) {
    Slot* slot = receive_batch(stop_source_.get_token());
    if (slot == nullptr) continue;
    std::unique_lock lock(mutex_);
    const std::shared_ptr<TagVerifier> verifier = verifiers_[thread_index];
    lock.unlock();
    verify_batch(slot->batch, verifier.get());
    lock.lock();
    slot->is_complete = true;
    --busy_thread_count_;
    idle_condition_.notify_one();
    lock.unlock();
    notify_loop_();
  }
}

ReceivePipeline::Slot* ReceivePipeline::receive_batch(const std::stop_token& stop_token) {
  const std::scoped_lock receive_lock(receive_mutex_);
  std::unique_lock lock(mutex_);
  const auto can_receive = [this] { return is_reading_ && received_count_ - released_count_ < kSlotCount; };
  if (!receive_condition_.wait(lock, stop_token, can_receive)) return nullptr;
  Slot& slot = slots_[received_count_ % kSlotCount];
  ++busy_thread_count_;
  lock.unlock();
  slot.batch.messages = slot.batch.buffers.receive_messages(descriptor_, socket_index_);
  lock.lock();
  if (!slot.batch.messages.empty()) {
    ++received_count_;
    return &slot;
  }
  --busy_thread_count_;
  idle_condition_.notify_one();
  lock.unlock();
  std::this_thread::sleep_for(kEmptySocketDelay);
  return nullptr;
}

}  // namespace rankcast
