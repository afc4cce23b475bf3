#include "names/report_survey.hpp"

namespace rankcast {
namespace {

constexpr size_t kMaxReportSurveyCount = 2 * kMaxOriginCount;
constexpr Duration kReportSurveyPollInterval = 20ms;
constexpr Duration kReportProgressInterval = 500ms;

/// A neighbor that is silent for this long is not heard. Neither is a router without a route to the origin.
constexpr Duration kReportSilenceTimeout = 3s;

}  // namespace

void ReportSurvey::start_survey(TimePoint now) {
  const NodeId node_id = faces_->get_options().node_id;
  ReportRequest request{node_id, ++serial_number_, routes_->list_remote_origins()};
  request.log_origin_ids.push_back(node_id);
  status_.is_finished = false;
  add_survey(now, std::nullopt, request);
}

void ReportSurvey::handle_request(TimePoint now, FaceId face_id, const ReportRequest& request) {
  if (request.origin_id == faces_->get_options().node_id ||
      find_survey(request.origin_id, request.serial_number) != nullptr) {
    send_message_(face_id, ReportReply{request.origin_id, request.serial_number, true});
  } else {
    add_survey(now, face_id, request);
  }
}

void ReportSurvey::add_survey(TimePoint now, std::optional<FaceId> parent, const ReportRequest& request) {
  if (surveys_.size() == kMaxReportSurveyCount) {
    const auto oldest = std::ranges::find_if(surveys_, &Survey::is_finished);
    surveys_.erase(oldest == surveys_.end() ? surveys_.begin() : oldest);
  }
  Survey& survey = surveys_.emplace_back(Survey{.request = request,
                                                .parent = parent,
                                                .route_time = now,
                                                .next_reply_time = now + kReportProgressInterval});
  for (const auto& [face_id, neighbor] : *neighbors_) {
    const FaceInfo* face = faces_->find_face(face_id);
    const bool is_responding_origin =
        neighbor.role == Role::kOrigin && neighbor.state != NeighborState::kSilent;
    if (face_id == parent || face == nullptr || (neighbor.role != Role::kRouter && !is_responding_origin))
      continue;
    const bool is_answering = face->remote_parameters.accepts_report_request;
    if (is_answering) send_message_(face_id, request);
    if (is_answering || neighbor.role == Role::kRouter)
      survey.children[face_id] = {fmt::format("{} at {}", neighbor.name, neighbor.address.to_string()),
                                  is_answering, now};
  }
}

ReportSurvey::Survey* ReportSurvey::find_survey(NodeId origin_id, uint64_t serial_number) {
  const auto survey = std::ranges::find_if(surveys_, [&](const Survey& other) {
    return other.request.origin_id == origin_id && other.request.serial_number == serial_number;
  });
  return survey == surveys_.end() ? nullptr : &*survey;
}

void ReportSurvey::handle_reply(TimePoint now, FaceId face_id, const ReportReply& reply) {
  Survey* survey = find_survey(reply.origin_id, reply.serial_number);
  if (survey == nullptr || !survey->children.contains(face_id)) return;
  ++survey->reply_count;
  Child& child = survey->children.at(face_id);
  child.response_time = now;
  child.pending_names = reply.router_names;
  std::ranges::replace(child.pending_names, std::string(), child.name);
  if (!reply.is_final) return;
  survey->unheard_names.insert(child.pending_names.begin(), child.pending_names.end());
  survey->children.erase(face_id);
}

void ReportSurvey::handle_subscription(TimePoint now, FaceId face_id,
                                       const CatalogSubscription& subscription) {
  const FaceInfo* face = faces_->find_face(face_id);
  if (face == nullptr || face->remote_parameters.accepts_report_request || subscription.has_checkpoint)
    return;
  subscription_times_[face_id] = now;
  ++subscription_count_;
}

void ReportSurvey::remove_neighbor(FaceId face_id) {
  subscription_times_.erase(face_id);
  for (Survey& survey : surveys_) {
    if (auto child = survey.children.extract(face_id)) survey.unheard_names.insert(child.mapped().name);
    if (survey.parent == face_id) survey.is_finished = true;
  }
}

TimePoint ReportSurvey::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (Survey& survey : surveys_) {
    if (!survey.is_finished) advance_survey(now, survey);
    if (!survey.is_finished) deadline = now + kReportSurveyPollInterval;
  }
  return deadline;
}

void ReportSurvey::remove_unheard_children(TimePoint now, Survey& survey) const {
  for (auto next = survey.children.begin(); next != survey.children.end();) {
    const auto item = next++;
    const FaceId face_id = item->first;
    Child& child = item->second;
    if (neighbors_->at(face_id).state != NeighborState::kSilent) child.response_time = now;
    const auto subscription = subscription_times_.find(face_id);
    const bool is_loading =
        subscription != subscription_times_.end() && now < subscription->second + kReportSilenceTimeout;
    if (now < child.response_time + kReportSilenceTimeout && (child.is_answering || is_loading)) continue;
    survey.unheard_names.insert(child.name);
    survey.children.erase(item);
  }
}

bool ReportSurvey::is_loading_logs(const Survey& survey) const {
  const auto is_loading = [&](NodeId origin_id) {
    return routes_->is_reachable(origin_id) ? !catalog_->is_log_synchronized(origin_id)
                                            : origin_id == survey.request.origin_id;
  };
  return !survey.has_queued_reports && faces_->get_options().role == Role::kRouter &&
         std::ranges::any_of(survey.request.log_origin_ids, is_loading);
}

uint64_t ReportSurvey::count_steps(const Survey& survey) const {
  uint64_t step_count = survey.reply_count + subscription_count_;
  if (survey.parent) step_count += reporter_->count_queued_reports(*survey.parent);
  if (!is_loading_logs(survey)) return step_count;
  for (const NodeId origin_id : survey.request.log_origin_ids) {
    if (const LogState* log = catalog_->find_log(origin_id)) step_count += log->version;
  }
  return step_count;
}

std::vector<std::string> ReportSurvey::list_router_names(const Survey& survey) const {
  std::set<std::string> names = survey.is_finished ? survey.unheard_names : std::set<std::string>();
  if (!survey.is_finished && is_loading_logs(survey)) names.emplace();
  for (const auto& [face_id, child] : survey.children) {
    names.insert(child.pending_names.begin(), child.pending_names.end());
    if (child.pending_names.empty()) names.insert(child.name);
  }
  return {names.begin(), std::next(names.begin(), std::min(names.size(), kMaxReportedRouterNames))};
}

void ReportSurvey::advance_survey(TimePoint now, Survey& survey) {
  const ReportRequest& request = survey.request;
  remove_unheard_children(now, survey);
  if (routes_->is_reachable(request.origin_id)) survey.route_time = now;
  const bool has_no_route = now >= survey.route_time + kReportSilenceTimeout;
  if (survey.children.empty() && (has_no_route || !is_loading_logs(survey))) {
    if (has_no_route) {
      survey.unheard_names.emplace();
    } else if (survey.parent && !std::exchange(survey.has_queued_reports, true)) {
      reporter_->queue_reports(std::array{*survey.parent}, request.log_origin_ids);
    }
    survey.is_finished = !survey.parent || reporter_->count_queued_reports(*survey.parent) == 0;
  }
  if (!survey.is_finished && now < survey.next_reply_time) return;
  survey.next_reply_time = now + kReportProgressInterval;
  const uint64_t step_count = count_steps(survey);
  const bool has_advanced = std::exchange(survey.replied_step_count, step_count) != step_count;
  if (!survey.parent && request.serial_number == serial_number_) {
    status_ = {survey.is_finished, status_.step_count + (has_advanced ? 1 : 0), list_router_names(survey)};
  } else if (survey.parent && (has_advanced || survey.is_finished)) {
    send_message_(*survey.parent, ReportReply{request.origin_id, request.serial_number, survey.is_finished,
                                              list_router_names(survey)});
  }
}

}  // namespace rankcast
