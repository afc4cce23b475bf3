#include "publisher/listing_node.hpp"

#include <fmt/ranges.h>

#include "routing/name_lister.hpp"
#include "routing/resolver.hpp"

namespace rankcast {

ListingNode::ListingNode(ListingOptions options) : options_(std::move(options)), faces_(options_.faces) {
  for (const OriginEndpoint& endpoint : options_.endpoints)
    face_ids_.push_back(faces_.open_face({.remote = endpoint.address}));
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
  deadline_ = std::min(deadline_, now + options_.timeout);
  const TimePoint client_deadline = client_->poll(now);
  if (!result_ && now >= deadline_) {
    result_ = make_error(client_->get_timeout_error_code(), "no answer within {:g} s (--timeout)\n  {}",
                         to_seconds(options_.timeout), fmt::join(describe_paths(), "\n  "));
  }
  if (result_) faces_.close_all_faces();
  return std::min({deadline_, client_deadline, faces_.poll(now, sink)});
}

std::vector<std::string> ListingNode::describe_paths() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(face_ids_.size());
  for (size_t index = 0; index < face_ids_.size(); ++index) {
    descriptions.push_back(fmt::format("via {}: {}", options_.endpoints[index].label,
                                       client_->get_path_status(face_ids_[index])));
  }
  return descriptions;
}

}  // namespace rankcast
