#include "forwarder/serving_worker.hpp"

#include <ranges>

#include "consumer/availability_message.hpp"
#include "forwarder/forwarder.hpp"
#include "wire/key_message.hpp"

namespace rankcast {
namespace {

/// Leaves room for extensions, and bounds the memory of the forwarder's mailbox.
constexpr size_t kMaxPositionRequestBytes = 256;

}  // namespace

ServingWorker::ServingWorker(const FaceTableOptions& face_options, ContentStore& store,
                             WorkerChannels& channels, RouterDiscovery& discovery,
                             PortScheduler& port_scheduler)
    : worker_index_(face_options.worker_index),
      store_(&store),
      channels_(&channels),
      faces_(face_options),
      service_agent_(faces_, port_scheduler),
      referral_service_(faces_, discovery),
      overflow_service_(faces_, discovery),
      interest_pacer_(faces_, store.get_budget().get_capacity_bytes() / face_options.worker_count,
                      [this](FaceId face_id) { return count_waiting_interests(face_id); }) {
  faces_.set_interest_handler(*this);
  faces_.add_listener(*this);
  if (worker_index_ != 0) return;
  discovery_agent_ = std::make_unique<DiscoveryAgent>(faces_, &discovery, [this](FaceId face_id) {
    return forwarder_->get_routing_agent().is_upstream_face(face_id);
  });
}

void ServingWorker::attach_forwarder(Forwarder& forwarder) {
  RoutingAgent& routing = forwarder.get_routing_agent();
  if (worker_index_ == 0) {
    forwarder_ = &forwarder;
    token_gate_ = &routing.get_token_gate();
    return;
  }
  const auto forward_directory_request = [this](TimePoint, FaceId face_id, Bytes request) {
    // An empty request ends a subscription, so a backlog must not drop it.
    if (request.empty()) {
      channels_->send_to_forwarder(worker_index_, DirectoryMessage{{worker_index_, face_id}});
    } else {
      forward_request(DirectoryMessage{{worker_index_, face_id}, std::move(request)});
    }
  };
  directory_service_.emplace(faces_, forward_directory_request, routing.get_catalog().get_access_policy());
  token_gate_ = &directory_service_->get_gate();
}

void ServingWorker::handle_verified_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram,
                                             VerifiedTag tag) {
  if (discovery_agent_ && discovery_agent_->handle_challenge(datagram)) return;
  faces_.handle_verified_datagram(now, path, datagram, tag);
}

TimePoint ServingWorker::poll(TimePoint now, DatagramSink& sink) {
  if (now >= get_silence_check_time()) reject_silent_faces(now);
  sampler_.poll(now);
  for (const Demand& demand : interest_pacer_.take_due_demands(now)) {
    const DemandId& id = demand.id;
    waiting_serial_numbers_.erase({id.face.face_id, id.request_id});
    if (!answer_from_cache(now, id.face.face_id, id.request_id, demand.interest.key)) forward_demand(demand);
  }
  const TimePoint deadline = forwarder_ == nullptr ? kNoDeadline : forwarder_->poll(now);
  for (const WorkerMessage& message : channels_->take_worker_messages(worker_index_)) {
    std::visit([&](const auto& alternative) { handle_forwarder_message(now, alternative); }, message);
  }
  return std::min({deadline, interest_pacer_.get_deadline(), get_silence_check_time(),
                   service_agent_.poll(now, referral_service_.get_cpu_fraction()),
                   referral_service_.poll(now), overflow_service_.poll(now),
                   discovery_agent_ ? discovery_agent_->poll(now, sink) : kNoDeadline,
                   faces_.poll(now, sink)});
}

void ServingWorker::collect_metrics(MetricList& metrics) const {
  metrics.add_counter("rankcast_cache_hits_total", "Interests answered from the memory cache.", hit_count_);
  metrics.add_counter("rankcast_cache_misses_total", "Interests that missed the memory cache.", miss_count_);
  metrics.add_drop_counter("forwarder_backlog", backlog_drop_count_);
  metrics.add_drop_counter("pinned_memory", pin_limit_drop_count_);
  metrics.add_drop_counter("content_revoked", revocation_drop_count_);
  metrics.add_drop_counter("silent_requester", silence_drop_count_);
  faces_.collect_metrics(metrics);
  sampler_.collect_metrics(metrics);
  overflow_service_.collect_metrics(metrics);
  if (discovery_agent_) discovery_agent_->collect_metrics(metrics);
  if (directory_service_) directory_service_->collect_metrics(metrics);
  if (forwarder_ != nullptr) forwarder_->collect_metrics(metrics);
}

void ServingWorker::set_identity(const IdentityPointer& identity) { faces_.set_identity(identity); }

void ServingWorker::shut_down() { faces_.close_all_faces(); }

void ServingWorker::handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                                    const Interest& interest) {
  if (const auto limit = pin_limiter_.find_interest_limit(now, face_id);
      limit && faces_.get_open_interest_count(face_id) > *limit && !is_expedited(face_id, interest)) {
    ++pin_limit_drop_count_;
    faces_.reject_interest(face_id, request_id, kOverloadNack);
    return;
  }
  const bool is_paced = interest_pacer_.is_paced(now, interest.key.content_id) &&
                        faces_.find_face(face_id)->remote_role == Role::kClient;
  if (is_paced) {
    const Demand demand = make_demand(face_id, request_id, interest);
    if (interest_pacer_.delay_demand(now, demand)) {
      waiting_serial_numbers_[{face_id, request_id}] = demand.id.serial_number;
      return;
    }
  }
  if (!answer_from_cache(now, face_id, request_id, interest.key))
    forward_demand(make_demand(face_id, request_id, interest));
}

// The neighbor's window bounds these Interests, and a Nack would give their turn to whichever request is
// retried first.
bool ServingWorker::is_expedited(FaceId face_id, const Interest& interest) const {
  return interest.is_expedited && faces_.find_face(face_id)->remote_role != Role::kClient;
}

bool ServingWorker::answer_from_cache(TimePoint now, FaceId face_id, RequestId request_id,
                                      const GenerationKey& key) {
  store_->get_readers().record_request(now, key);
  GenerationPointer generation =
      store_->find_generation(worker_index_, key, faces_.find_face(face_id)->remote_role);
  if (!generation) return false;
  ++hit_count_;
  pin_limiter_.count_answer(face_id);
  faces_.answer_interest(face_id, request_id, std::move(generation));
  return true;
}

Demand ServingWorker::make_demand(FaceId face_id, RequestId request_id, const Interest& interest) {
  const FaceInfo& face = *faces_.find_face(face_id);
  Demand demand{.id = {{worker_index_, face_id}, ++last_serial_number_, request_id},
                .interest = interest,
                .requester = face.remote_node_id};
  if (face.remote_role == Role::kClient) demand.client_address = get_quota_address(face.path.remote.ip);
  return demand;
}

void ServingWorker::forward_demand(const Demand& demand) {
  ++miss_count_;
  const DemandId& id = demand.id;
  if (forward_request(demand)) {
    waiting_serial_numbers_[{id.face.face_id, id.request_id}] = id.serial_number;
  } else {
    faces_.reject_interest(id.face.face_id, id.request_id, kOverloadNack);
  }
}

void ServingWorker::handle_cancel(TimePoint /*now*/, FaceId face_id, RequestId request_id,
                                  const GenerationKey& /*key*/) {
  const auto waiting = waiting_serial_numbers_.extract({face_id, request_id});
  if (waiting.empty()) return;
  const DemandId id{{worker_index_, face_id}, waiting.mapped(), request_id};
  if (interest_pacer_.cancel_demand(id)) return;
  const FaceInfo* face = faces_.find_face(face_id);
  const bool may_return = face != nullptr && face->state == FaceState::kUp;
  channels_->send_to_forwarder(worker_index_, DemandCancellation{id, may_return});
}

void ServingWorker::handle_face_up(TimePoint /*now*/, FaceId /*face_id*/) { channels_->add_face(); }

void ServingWorker::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  channels_->remove_face();
  pin_limiter_.remove_face(face_id);
  interest_pacer_.remove_face(face_id);
}

void ServingWorker::handle_message(TimePoint /*now*/, FaceId face_id, MessageChannel channel,
                                   ByteSpan message) {
  if (channel == MessageChannel::kIntegrity) {
    if (const auto key = parse_key_message(message))
      forward_request(MismatchNotice{{worker_index_, face_id}, *key});
  } else if (channel == MessageChannel::kReadPosition && message.size() <= kMaxPositionRequestBytes) {
    handle_position_request(face_id, message);
  }
}

void ServingWorker::handle_position_request(FaceId face_id, ByteSpan bytes) {
  using Kind = AvailabilityMessage::Kind;
  const std::optional<AvailabilityMessage> request = parse_availability_message(bytes);
  if (!request) return;
  if (!faces_.find_face(face_id)->is_incoming_client() ||
      token_gate_->allows_generation(face_id, request->key)) {
    forward_request(ReadPositionMessage{{worker_index_, face_id}, {bytes.begin(), bytes.end()}});
  } else if (request->kind == Kind::kQuery || request->kind == Kind::kRouterQuery) {
    // An unknown content gets the same answer.
    faces_.send_message(face_id, MessageChannel::kReadPosition,
                        encode_availability_message({{request->key.content_id, 0}, Kind::kAnyOrder}));
  }
}

void ServingWorker::handle_forwarder_message(TimePoint /*now*/, const ReadPositionMessage& reply) {
  faces_.send_message(reply.face.face_id, MessageChannel::kReadPosition, reply.bytes);
}

void ServingWorker::handle_forwarder_message(TimePoint now, const DemandReply& reply) {
  const FaceId face_id = reply.id.face.face_id;
  const auto waiting = waiting_serial_numbers_.find({face_id, reply.id.request_id});
  if (waiting == waiting_serial_numbers_.end() || waiting->second != reply.id.serial_number) return;
  waiting_serial_numbers_.erase(waiting);
  if (reply.paced_content_id) interest_pacer_.add_content(now, *reply.paced_content_id);
  if (reply.source) {
    pin_limiter_.count_answer(face_id);
    if (reply.is_memory_bound) faces_.mark_memory_bound(face_id, reply.id.request_id);
    faces_.answer_interest(face_id, reply.id.request_id, reply.source);
  } else {
    faces_.reject_interest(face_id, reply.id.request_id, reply.nack);
  }
}

void ServingWorker::handle_forwarder_message(TimePoint /*now*/, const DirectoryMessage& reply) {
  if (directory_service_) directory_service_->send_reply(reply.face.face_id, reply.bytes);
}

void ServingWorker::handle_forwarder_message(TimePoint now, const ShedRequest& request) {
  service_agent_.record_memory_wait(now);
  std::vector<FaceUsage> usages;
  for (const FaceId face_id : faces_.list_faces()) {
    if (request.exempt_face == WorkerFaceId{worker_index_, face_id}) continue;
    const FaceInfo& face = *faces_.find_face(face_id);
    usages.push_back({face_id, get_quota_address(face.path.remote.ip), count_answered_interests(face_id),
                      face.bytes_sent, face.smoothed_rtt, faces_.count_omitted_stripes(face_id)});
  }
  for (const auto& [face_id, retained_count] :
       pin_limiter_.select_faces(now, usages, request.shared_count, request.max_address_count)) {
    const size_t open_count = faces_.get_open_interest_count(face_id);
    faces_.shed_answers(face_id, retained_count, kOverloadNack);
    // The face's waiting Interests would pin the released memory again.
    reject_waiting_interests(now, face_id, kOverloadNack);
    pin_limit_drop_count_ += open_count - faces_.get_open_interest_count(face_id);
  }
}

void ServingWorker::handle_forwarder_message(TimePoint now, const RevocationNotice& notice) {
  for (const FaceId face_id : faces_.list_faces()) {
    for (const auto& [request_id, key] : faces_.list_open_interests(face_id)) {
      if (!notice.content_ids->contains(key.content_id)) continue;
      ++revocation_drop_count_;
      handle_cancel(now, face_id, request_id, key);
      faces_.reject_interest(face_id, request_id, {NackReason::kNoRoute, kNoRouteRetryDelay});
    }
  }
}

size_t ServingWorker::reject_waiting_interests(TimePoint now, FaceId face_id, const Nack& nack) {
  const size_t previous_count = waiting_serial_numbers_.size();
  auto waiting = waiting_serial_numbers_.lower_bound({face_id, RequestId{0}});
  while (waiting != waiting_serial_numbers_.end() && waiting->first.first == face_id) {
    const RequestId request_id = (waiting++)->first.second;
    handle_cancel(now, face_id, request_id, {});
    faces_.reject_interest(face_id, request_id, nack);
  }
  return previous_count - waiting_serial_numbers_.size();
}

TimePoint ServingWorker::get_silence_check_time() const {
  return waiting_serial_numbers_.empty() ? kNoDeadline : silence_detector_.get_next_check_time();
}

void ServingWorker::reject_silent_faces(TimePoint now) {
  for (const FaceId face_id : silence_detector_.find_silent_faces(now, list_waiting_faces()))
    silence_drop_count_ += reject_waiting_interests(now, face_id, {NackReason::kCancelled, {}});
}

bool ServingWorker::forward_request(ForwarderMessage message) {
  if (channels_->is_forwarder_backlogged()) {
    ++backlog_drop_count_;
    return false;
  }
  channels_->send_to_forwarder(worker_index_, std::move(message));
  return true;
}

std::vector<FaceId> ServingWorker::list_waiting_faces() const {
  std::vector<FaceId> face_ids;
  std::ranges::unique_copy(waiting_serial_numbers_ | std::views::keys | std::views::keys,
                           std::back_inserter(face_ids));
  return face_ids;
}

size_t ServingWorker::count_starved_faces() const {
  return std::ranges::count_if(list_waiting_faces(), [this](FaceId face_id) {
    return faces_.get_open_interest_count(face_id) > 0 && count_answered_interests(face_id) == 0;
  });
}

size_t ServingWorker::count_waiting_interests(FaceId face_id) const {
  return std::distance(waiting_serial_numbers_.lower_bound({face_id, RequestId{0}}),
                       waiting_serial_numbers_.upper_bound({face_id, RequestId{UINT16_MAX}}));
}

size_t ServingWorker::count_answered_interests(FaceId face_id) const {
  const size_t open_count = faces_.get_open_interest_count(face_id);
  return open_count - std::min(open_count, count_waiting_interests(face_id));
}

}  // namespace rankcast
