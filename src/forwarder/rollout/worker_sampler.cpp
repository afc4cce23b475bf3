#include "forwarder/rollout/worker_sampler.hpp"

namespace rankcast {
namespace {

constexpr Duration kStarvationSampleInterval = 100ms;

/// Each sample can visit every requesting face, so a worker with many takes fewer.
constexpr Duration kSampleIntervalPerFace = 50us;

/// A launcher can complete a small fetch in each round trip.
constexpr int kMaxFetchReportsPerSecond = 50;

}  // namespace

WorkerSampler::WorkerSampler(FaceTable& faces, WorkerChannels& channels, FaceCounter count_starved_faces)
    : faces_(&faces), channels_(&channels), count_starved_faces_(std::move(count_starved_faces)) {
  faces.add_listener(*this);
}

void WorkerSampler::poll(TimePoint now) {
  if (now < sample_time_) return;
  StarvationSample sample;
  sample.face_count = faces_->get_requesting_face_count();
  sample.starved_face_count = count_starved_faces_();
  sample_time_ = now + std::max(kStarvationSampleInterval,
                                static_cast<int64_t>(sample.face_count) * kSampleIntervalPerFace);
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
