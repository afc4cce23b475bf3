#include "forwarder/rollout/worker_sampler.hpp"

namespace rankcast {
namespace {

constexpr Duration kStarvationSampleInterval = 100ms;

/// Each sample visits every face, so a worker with many takes fewer.
constexpr Duration kSampleIntervalPerFace = 50us;

/// A launcher can complete a small fetch in each round trip.
constexpr int kMaxFetchReportsPerSecond = 50;

}  // namespace

WorkerSampler::WorkerSampler(FaceTable& faces, WorkerChannels& channels,
                             AnswerCounter count_answered_interests)
    : faces_(&faces), channels_(&channels), count_answered_interests_(std::move(count_answered_interests)) {
  faces.add_listener(*this);
}

void WorkerSampler::poll(TimePoint now) {
  if (now < sample_time_) return;
  const std::vector<FaceId> face_ids = faces_->list_faces();
  sample_time_ = now + std::max(kStarvationSampleInterval, std::ssize(face_ids) * kSampleIntervalPerFace);
  StarvationSample sample;
  for (const FaceId face_id : face_ids) {
    if (faces_->get_open_interest_count(face_id) == 0) continue;
    ++sample.face_count;
    if (count_answered_interests_(face_id) == 0) ++sample.starved_face_count;
  }
  if (sample.face_count > 0 && !channels_->is_forwarder_backlogged())
    channels_->send_to_forwarder(faces_->get_options().worker_index, sample);
}

void WorkerSampler::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) {
  if (channel != MessageChannel::kRollout || faces_->find_face(face_id)->remote_role != Role::kClient) return;
  const std::optional<RolloutMessage> message = parse_rollout_message(channel, bytes);
  const FetchReport* report = message ? std::get_if<FetchReport>(&*message) : nullptr;
  if (report == nullptr || channels_->is_forwarder_backlogged() ||
      !limiters_[face_id].take_token(now, kMaxFetchReportsPerSecond)) {
    ++drop_count_;
    return;
  }
  const size_t worker_index = faces_->get_options().worker_index;
  channels_->send_to_forwarder(worker_index, FetchReportMessage{{worker_index, face_id}, *report});
}

void WorkerSampler::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  if (limiters_.erase(face_id) == 0) return;
  const size_t worker_index = faces_->get_options().worker_index;
  channels_->send_to_forwarder(worker_index,
                               FetchReportMessage{{worker_index, face_id}, {.phase = FetchPhase::kAborted}});
}

}  // namespace rankcast
