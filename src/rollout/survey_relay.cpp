#include "rollout/survey_relay.hpp"

namespace rankcast {
namespace {

/// Reports wait this long for others that can share their message.
constexpr Duration kReportMergeDelay = 25ms;

/// Per parent, so that one neighbor cannot block the surveys of others.
constexpr ptrdiff_t kMaxSurveysPerParent = 16;

/// A request that a stolen router repeats has no effect until this many others have passed.
constexpr size_t kMaxSeenIdCount = 16'384;

/// Bounds what a stolen router can make the others relay. It suffices for 10,000 routers.
constexpr size_t kMaxSurveyBytes = size_t{4} << 20;

/// An upper bound of the encoding of a node without its name and its status.
constexpr size_t kNodeOverheadBytes = 32;

/// Stands for the routers that only this node leads to. Its ID differs, because the node may have answered.
NodeDescription describe_network_behind(NodeId node_id, const std::string& label) {
  return {.node_id = NodeId{~static_cast<uint64_t>(node_id)},
          .name = ("the network behind " + label).substr(0, kMaxNodeNameBytes)};
}

}  // namespace

SurveyRelay::SurveyRelay(FaceTable& faces, StatusGetter get_status)
    : faces_(&faces), get_status_(std::move(get_status)), neighbors_(faces) {
  faces.add_listener(*this);
}

void SurveyRelay::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kRollout || faces_->find_face(face_id)->remote_role == Role::kClient) return;
  std::optional<RolloutMessage> message = parse_rollout_message(channel, bytes);
  if (!message) {
    ++drop_count_;
  } else if (const auto* request = std::get_if<SurveyRequest>(&*message)) {
    handle_request(now, face_id, *request);
  } else if (auto* reply = std::get_if<SurveyReply>(&*message)) {
    handle_reply(now, face_id, std::move(*reply));
  }
}

void SurveyRelay::handle_request(TimePoint now, FaceId face_id, const SurveyRequest& request) {
  const auto send_reply = [faces = faces_, face_id](const SurveyReply& reply) {
    faces->send_message(face_id, MessageChannel::kRollout, encode_rollout_message(reply));
  };
  if (seen_ids_.contains(request.survey_id)) {
    send_reply({.survey_id = request.survey_id, .is_last = true});
    return;
  }
  const FaceTableOptions& options = faces_->get_options();
  const NodeDescription node{options.node_id, options.role, options.identity->get_certificate().name};
  if (!is_request_admissible(face_id, request)) {
    ++drop_count_;
    // A silent origin counts as down, which fails no prefetch.
    if (node.role == Role::kOrigin && faces_->find_face(face_id)->remote_role != Role::kPublisher) {
      send_reply({.survey_id = request.survey_id,
                  .is_last = true,
                  .silent_nodes = {describe_network_behind(node.node_id, node.name)}});
    }
    return;
  }
  Survey& survey = forward_request(now, request, face_id, send_reply);
  add_report(now, survey, {node, get_status_ ? get_status_(now, request) : Bytes()});
}

bool SurveyRelay::is_request_admissible(FaceId face_id, const SurveyRequest& request) const {
  const auto has_same_parent = [&](const auto& item) { return item.second.parent_face_id == face_id; };
  if (std::ranges::count_if(surveys_, has_same_parent) >= kMaxSurveysPerParent) return false;
  const std::optional<NodeCertificate> signer = verify_certified_signature(
      request.signature, make_signed_bytes(request), *faces_->get_options().identity);
  return signer && signer->role == Role::kPublisher && !faces_->get_revocations().is_revoked(*signer);
}

SurveyRelay::Survey& SurveyRelay::forward_request(TimePoint now, const SurveyRequest& request,
                                                  std::optional<FaceId> parent_face_id,
                                                  ReplySender send_reply) {
  seen_ids_.insert(seen_id_order_.emplace_back(request.survey_id));
  if (seen_id_order_.size() > kMaxSeenIdCount) {
    seen_ids_.erase(seen_id_order_.front());
    seen_id_order_.pop_front();
  }
  Survey& survey = surveys_[request.survey_id] = {.parent_face_id = parent_face_id,
                                                  .send_reply = std::move(send_reply),
                                                  .start_time = now,
                                                  .reply = {.survey_id = request.survey_id}};
  const Bytes message = encode_rollout_message(request);
  for (const auto& [face_id, node] : neighbors_.get_connected_nodes()) {
    if (face_id == parent_face_id) continue;
    survey.children[face_id] = {node};
    faces_->send_message(face_id, MessageChannel::kRollout, message);
  }
  for (NodeDescription& node : neighbors_.list_unconnected_nodes(now))
    add_silent_node(now, survey, std::move(node));
  return survey;
}

void SurveyRelay::handle_reply(TimePoint now, FaceId face_id, SurveyReply reply) {
  const auto survey = surveys_.find(reply.survey_id);
  if (survey == surveys_.end() || !survey->second.children.contains(face_id)) return;
  Child& child = survey->second.children.at(face_id);
  child.has_responded = true;
  for (NodeReport& report : reply.reports) {
    if (report.node.node_id == child.node.node_id) report.node = child.node;  // Adds its address.
    add_report(now, survey->second, std::move(report));
  }
  for (NodeDescription& node : reply.silent_nodes) add_silent_node(now, survey->second, std::move(node));
  if (reply.is_last) survey->second.children.erase(face_id);
}

void SurveyRelay::add_report(TimePoint now, Survey& survey, NodeReport report) {
  if (reserve_reply_bytes(now, survey, kNodeOverheadBytes + report.node.name.size() + report.status.size()))
    survey.reply.reports.push_back(std::move(report));
}

void SurveyRelay::add_silent_node(TimePoint now, Survey& survey, NodeDescription node) {
  if (reserve_reply_bytes(now, survey, kNodeOverheadBytes + node.name.size()))
    survey.reply.silent_nodes.push_back(std::move(node));
}

bool SurveyRelay::reserve_reply_bytes(TimePoint now, Survey& survey, size_t size_bytes) {
  if (survey.total_bytes + size_bytes > kMaxSurveyBytes) {
    ++drop_count_;
    return false;
  }
  if (survey.reply_bytes + size_bytes > kMaxSurveyReplyBytes) flush_reply(survey);
  survey.total_bytes += size_bytes;
  survey.reply_bytes += size_bytes;
  survey.send_time = std::min(survey.send_time, now + (survey.parent_face_id ? kReportMergeDelay : 0s));
  return true;
}

void SurveyRelay::flush_reply(Survey& survey) {
  survey.reply_bytes = 0;
  survey.send_time = kNoDeadline;
  survey.send_reply(std::exchange(survey.reply, {.survey_id = survey.reply.survey_id}));
}

TimePoint SurveyRelay::advance_survey(TimePoint now, Survey& survey) {
  const TimePoint response_deadline = survey.start_time + kSurveyResponseTimeout;
  const TimePoint end_time = survey.start_time + kSurveyTimeout;
  if (now >= response_deadline) {
    std::erase_if(survey.children, [&](const auto& item) {
      if (!item.second.has_responded) add_silent_node(now, survey, item.second.node);
      return !item.second.has_responded;
    });
  }
  if (now >= end_time) {
    for (const auto& [face_id, child] : std::exchange(survey.children, {}))
      add_silent_node(now, survey, describe_network_behind(child.node.node_id, child.node.get_label()));
  }
  const bool is_last = survey.reply.is_last = survey.children.empty();
  if (is_last || now >= survey.send_time) flush_reply(survey);
  return is_last ? kNoDeadline
                 : std::min(survey.send_time, now < response_deadline ? response_deadline : end_time);
}

TimePoint SurveyRelay::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto survey = surveys_.begin(); survey != surveys_.end();) {
    const TimePoint survey_deadline = advance_survey(now, survey->second);
    deadline = std::min(deadline, survey_deadline);
    survey = survey_deadline == kNoDeadline ? surveys_.erase(survey) : std::next(survey);
  }
  return deadline;
}

}  // namespace rankcast
