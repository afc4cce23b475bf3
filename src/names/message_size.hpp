// The sizes of records differ by a factor of six, so a count alone does not keep a list within one message.
#pragma once

#include "face/session_limits.hpp"
#include "names/catalog_messages.hpp"

namespace rankcast {

/// Leaves room for the tree path that an answer gets when it is signed.
inline constexpr size_t kMaxTrimmedMessageBytes = kMaxMessageBytes - 1024;

/// Removes the last elements of `items`, a member of `message`, until both their count and the encoding of
/// `message` are within the limits. Returns whether it has removed any.
template <class Message, class Item>
bool trim_to_message_size(const Message& message, std::vector<Item>& items) {
  const size_t initial_count = items.size();
  while (items.size() > kMaxEntriesPerMessage ||
         (!items.empty() && encode_routing_message(message).size() > kMaxTrimmedMessageBytes))
    items.pop_back();
  return items.size() < initial_count;
}

}  // namespace rankcast
