#include "testbed/emulator/shard_completion.hpp"

#include "base/serialization.hpp"

namespace rankcast::testbed {
namespace {

constexpr Duration kAnnouncementInterval = 200ms;

/// A shard that misses all of the last shard's announcements runs until timeout_s.
constexpr size_t kFinalRoundCount = 5;

}  // namespace

ShardCompletion::ShardCompletion(Reactor& reactor, Tunnel& tunnel, const TunnelOptions& options)
    : reactor_(&reactor),
      tunnel_(&tunnel),
      options_(&options),
      timer_{.callback = std::bind_front(&ShardCompletion::send_announcements, this)} {
  tunnel.set_receiver(kCompletionChannel,
                      [this](const SharedBytes& message, EcnCodepoint /*ecn*/, Duration /*clock_offset*/) {
                        ByteReader reader(message.get_bytes());
                        const auto shard_index = reader.read_integer<uint16_t>();
                        if (reader.is_complete() && shard_index < options_->shard_addresses.size())
                          finished_shard_indices_.insert(shard_index);
                      });
}

void ShardCompletion::finish_shard(TimePoint now) {
  finished_shard_indices_.insert(options_->shard_index);
  send_announcements(now);
}

void ShardCompletion::send_announcements(TimePoint now) {
  Bytes message;
  ByteWriter(message).write_integer(static_cast<uint16_t>(options_->shard_index));
  const size_t shard_count = options_->shard_addresses.size();
  for (size_t index = 0; index < shard_count; ++index) {
    if (index != options_->shard_index)
      tunnel_->send_entry(index, kCompletionChannel, {}, message, EcnCodepoint::kNotEct);
  }
  if (finished_shard_indices_.size() == shard_count) ++final_round_count_;
  is_run_finished_ = final_round_count_ > kFinalRoundCount;
  if (!is_run_finished_) reactor_->schedule_timer(timer_, now + kAnnouncementInterval);
}

}  // namespace rankcast::testbed
