#include "publisher/listing_node.hpp"

#include <fmt/ranges.h>

#include "routing/name_lister.hpp"
#include "routing/resolver.hpp"

namespace rankcast {
namespace {

// The times without an answer after which TCP is tried: if UDP has no session, and if it has one.
constexpr Duration kUnansweredFallbackDelay = 300ms;
constexpr Duration kConnectedFallbackDelay = 3s;

}  // namespace

ListingNode::ListingNode(ListingOptions options) : options_(std::move(options)), faces_(options_.faces) {
  for (const OriginEndpoint& endpoint : options_.endpoints)
    endpoints_.push_back({faces_.open_face({.remote = endpoint.address})});
  const auto store_result = [this](TimePoint /*now*/, Result<std::vector<PublicationInfo>> result) {
    result_ = std::move(result);
  };
  if (const auto* reference = std::get_if<ContentReference>(&options_.query)) {
    auto resolver = std::make_unique<Resolver>(faces_, options_.trust_store);
    resolver->describe_name(*reference, store_result);
    client_ = std::move(resolver);
  } else {
    auto lister = std::make_unique<NameLister>(faces_, options_.trust_store);
    lister->list_names(std::get<std::string>(options_.query), store_result);
    client_ = std::move(lister);
  }
}

TimePoint ListingNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  start_time_ = std::min(start_time_, now);
  TimePoint deadline = start_time_ + options_.timeout;
  for (EndpointFaces& endpoint : endpoints_) deadline = std::min(deadline, update_fallback(now, endpoint));
  const TimePoint client_deadline = client_->poll(now);
  if (!result_ && now >= start_time_ + options_.timeout) {
    result_ = make_error(client_->get_timeout_error_code(), "no answer within {:g} s (--timeout)\n  {}",
                         to_seconds(options_.timeout), fmt::join(describe_paths(), "\n  "));
  }
  if (result_) faces_.close_all_faces();
  return std::min({deadline, client_deadline, faces_.poll(now, sink)});
}

TimePoint ListingNode::update_fallback(TimePoint now, EndpointFaces& endpoint) {
  const FaceInfo& face = *faces_.find_face(endpoint.face_id);
  if (face.path.is_tcp()) return kNoDeadline;
  std::optional<FaceId>& fallback_id = endpoint.fallback_face_id;
  const TimePoint fallback_time =
      start_time_ + (face.state == FaceState::kUp ? kConnectedFallbackDelay : kUnansweredFallbackDelay);
  if (now < fallback_time) {
    if (fallback_id) faces_.close_face(*std::exchange(fallback_id, std::nullopt));
    return fallback_time;
  }
  if (!fallback_id) fallback_id = faces_.open_face(face.path.copy_with_protocol(TransportProtocol::kTcp));
  if (faces_.find_face(*fallback_id)->state == FaceState::kUp) {
    faces_.close_face(endpoint.face_id);
    endpoint = {*fallback_id};
  }
  return kNoDeadline;
}

std::vector<std::string> ListingNode::describe_paths() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(endpoints_.size());
  for (size_t index = 0; index < endpoints_.size(); ++index) {
    descriptions.push_back(fmt::format("via {}: {}", options_.endpoints[index].label,
                                       client_->get_path_status(endpoints_[index].face_id)));
  }
  return descriptions;
}

}  // namespace rankcast
