#include "origin_client/listing_node.hpp"

#include <fmt/ranges.h>

#include "names/name_lister.hpp"
#include "names/resolver.hpp"

namespace rankcast {
namespace {

constexpr Duration kTcpFallbackDelay = 300ms;

}  // namespace

ListingNode::ListingNode(ListingOptions options) : options_(std::move(options)), faces_(options_.faces) {
  open_faces(TransportProtocol::kUdp);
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
  presenter_.set_credentials(options_.credentials);
  client_->set_token_presenter(presenter_);
}

TimePoint ListingNode::poll(TimePoint now, DatagramSink& sink) {
  if (result_) return faces_.poll(now, sink);
  start_time_ = std::min(start_time_, now);
  TimePoint deadline = kNoDeadline;
  if (now < start_time_ + kTcpFallbackDelay) {
    deadline = start_time_ + kTcpFallbackDelay;
  } else if (options_.faces.role == Role::kClient && face_ids_.size() == options_.endpoints.size()) {
    // A TCP session is anonymous, so it would give a publisher an incomplete listing.
    open_faces(TransportProtocol::kTcp);
  }
  const TimePoint client_deadline = std::min({presenter_.poll(now), client_->poll(now)});
  if (std::exchange(page_count_, client_->get_page_count()) != client_->get_page_count())
    progress_time_ = now;
  if (std::exchange(load_progress_, client_->get_load_progress()) != client_->get_load_progress())
    progress_time_ = now;
  progress_time_ = std::min(progress_time_, now);
  const size_t refusal_count = count_refusals();
  if (!result_ && refusal_count > 0 && refusal_count == face_ids_.size()) {
    result_ = make_error(ErrorCode::kUntrusted, "not authorized (see --identity or --network-key)\n  {}",
                         fmt::join(describe_paths(), "\n  "));
  } else if (!result_ && now >= progress_time_ + options_.timeout) {
    result_ = make_error(refusal_count > 0 ? ErrorCode::kUntrusted : client_->get_timeout_error_code(),
                         "no answer within {:g} s (--timeout)\n  {}", to_seconds(options_.timeout),
                         fmt::join(describe_paths(), "\n  "));
  }
  if (result_) faces_.close_all_faces();
  return std::min({deadline, progress_time_ + options_.timeout, client_deadline, faces_.poll(now, sink)});
}

size_t ListingNode::count_refusals() const {
  if (options_.faces.role == Role::kClient) return 0;
  return std::ranges::count_if(face_ids_, [this](FaceId face_id) {
    const FaceInfo* face = faces_.find_face(face_id);
    return face != nullptr && face->state == FaceState::kConnecting &&
           is_authentication_error(face->handshake_error);
  });
}

void ListingNode::open_faces(TransportProtocol protocol) {
  for (const OriginEndpoint& endpoint : options_.endpoints)
    face_ids_.push_back(faces_.open_face({.remote = endpoint.address, .protocol = protocol}));
}

std::vector<std::string> ListingNode::describe_paths() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(options_.endpoints.size());
  for (size_t index = 0; index < options_.endpoints.size(); ++index) {
    const FaceId latest_id = face_ids_[face_ids_.size() - options_.endpoints.size() + index];
    const FaceInfo* latest_face = faces_.find_face(latest_id);
    const FaceId face_id =
        latest_face != nullptr && latest_face->state == FaceState::kUp ? latest_id : face_ids_[index];
    descriptions.push_back(
        fmt::format("via {}: {}", options_.endpoints[index].label, client_->get_path_status(face_id)));
  }
  return descriptions;
}

}  // namespace rankcast
