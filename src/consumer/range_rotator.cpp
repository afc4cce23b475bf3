#include "consumer/range_rotator.hpp"

#include <utility>

#include "wire/key_message.hpp"

namespace rankcast {

void RangeRotator::request_position(const GenerationKey& start, const Route& route,
                                    ReadPositionHandler handler) {
  handlers_[start.content_id] = std::move(handler);
  const Bytes message = encode_key_message(start);
  for (const FaceId face_id : route.next_hops)
    tables_->faces->send_message(face_id, MessageChannel::kReadPosition, message);
}

void RangeRotator::handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                                  ByteSpan message) {
  const auto key = channel == MessageChannel::kReadPosition ? parse_key_message(message) : std::nullopt;
  if (!key) return;
  if (const auto handler = handlers_.extract(key->content_id)) handler.mapped()(key->index);
}

void RangeRotator::rotate_last_range(const GenerationKey& position) {
  ContentFetch* content = tables_->fetches.find_content(position.content_id);
  if (content == nullptr || content->ranges.empty()) return;
  ContentFetch::Range& range = content->ranges.back();
  if (range.begin < position.index && position.index < range.end)
    content->ranges.push_back({std::exchange(range.begin, position.index), position.index});
}

}  // namespace rankcast
