#include "consumer/range_rotator.hpp"

#include <utility>

#include "wire/key_message.hpp"

namespace rankcast {

void RangeRotator::request_position(ContentFetch& content, const Route& route) {
  content.awaits_read_position = true;
  const Bytes message = encode_key_message({content.manifest->content_id, content.ranges.back().begin});
  for (const FaceId face_id : route.next_hops)
    tables_->faces->send_message(face_id, MessageChannel::kReadPosition, message);
}

void RangeRotator::handle_message(TimePoint /*now*/, FaceId /*face_id*/, MessageChannel channel,
                                  ByteSpan message) {
  const auto key = channel == MessageChannel::kReadPosition ? parse_key_message(message) : std::nullopt;
  if (!key) return;
  ContentFetch* content = tables_->fetches.find_content(key->content_id);
  if (content == nullptr || !std::exchange(content->awaits_read_position, false) || content->ranges.empty())
    return;
  ContentFetch::Range& range = content->ranges.back();
  if (range.begin < key->index && key->index < range.end)
    content->ranges.push_back({std::exchange(range.begin, key->index), key->index});
}

}  // namespace rankcast
