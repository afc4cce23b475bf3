// Identifiers that several layers share.
#pragma once

#include <bit>
#include <compare>
#include <cstring>
#include <functional>

#include "base/digest.hpp"

namespace rankcast {

/// Identifies a face within one FaceTable. Values are never reused and never sent.
enum class FaceId : uint64_t {};

/// Identifies one Interest on one face, in one direction. A value is reused after its request has ended.
enum class RequestId : uint16_t {};

/// Identifies one run of one process. It is random, and all workers of a router share it.
enum class NodeId : uint64_t {};

struct ContentId {
  Digest bytes{};

  // Most keys of a table have the same content, and GCC does not inline memcmp() in a tree's search.
  bool operator==(const ContentId& other) const {
    using Words = std::array<uint64_t, 4>;
    const auto left = std::bit_cast<Words>(bytes);
    const auto right = std::bit_cast<Words>(other.bytes);
    return ((left[0] ^ right[0]) | (left[1] ^ right[1]) | (left[2] ^ right[2]) | (left[3] ^ right[3])) == 0;
  }
  std::strong_ordering operator<=>(const ContentId& other) const {
    return *this == other ? std::strong_ordering::equal : bytes <=> other.bytes;
  }
};

/// Numbers the data generations of a content from 0, followed by its hash pages.
using GenerationIndex = uint32_t;

struct GenerationKey {
  ContentId content_id;
  GenerationIndex index = 0;
  auto operator<=>(const GenerationKey&) const = default;
};

/// Routing distance to the nearest origin that holds a content.
using Distance = uint16_t;

/// The distance of a client, and of a node without a route.
inline constexpr Distance kInfiniteDistance = 0xFFFF;

/// The faces on which a node may request a content, and the distance that its Interests carry.
struct Route {
  std::vector<FaceId> next_hops;
  Distance distance = kInfiniteDistance;
  bool operator==(const Route&) const = default;
};

}  // namespace rankcast

template <>
struct std::hash<rankcast::ContentId> {
  size_t operator()(const rankcast::ContentId& content_id) const noexcept {
    size_t prefix = 0;
    std::memcpy(&prefix, content_id.bytes.data(), sizeof prefix);
    return prefix;
  }
};

template <>
struct std::hash<rankcast::GenerationKey> {
  size_t operator()(const rankcast::GenerationKey& key) const noexcept {
    return std::hash<rankcast::ContentId>{}(key.content_id) + (key.index * 0x9E3779B97F4A7C15ULL);
  }
};
