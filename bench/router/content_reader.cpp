#include "bench/router/content_reader.hpp"

#include <utility>

#include "config/key_files.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {
namespace {

constexpr Duration kWindowUpdateInterval = 50ms;
constexpr Duration kSendRetryDelay = 100ms;

// As in ServiceClient, which first measures its link.
constexpr Duration kFirstDemandDelay = 1s;
constexpr Duration kActiveDemandInterval = 2s;
constexpr Duration kWaitingDemandInterval = 10s;

}  // namespace

ContentReader::ContentReader(LoadThread& thread, FaceTable& faces, size_t client_index)
    : thread_(&thread), faces_(&faces), client_index_(client_index) {
  const LoadOptions& options = *thread.options;
  const auto get_part_begin = [&](size_t index) {
    return thread.catalog->get_unit_count() * index / options.client_count;
  };
  start_time_ = options.start_time + (options.connect_duration * client_index / options.client_count);
  if (options.pattern != RequestPattern::kSameGeneration && options.pattern != RequestPattern::kSingleRequest)
    next_unit_index_ = get_part_begin(client_index);
  if (options.pattern == RequestPattern::kPartitioned)
    remaining_unit_count_ = get_part_begin(client_index + 1) - next_unit_index_;
  if (options.pattern == RequestPattern::kSingleRequest) remaining_unit_count_ = 1;
  if (options.pattern == RequestPattern::kIdle) remaining_unit_count_ = 0;
  thread.readers.push_back(this);
}

TimePoint ContentReader::send_requests(TimePoint now) {
  if (!has_session_) return kNoDeadline;
  if (retry_time_ <= now) {
    retry_time_ = kNoDeadline;
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (requests_[index].retry_time <= now) send_interest(now, index);
      retry_time_ = std::min(retry_time_, requests_[index].retry_time);
    }
  }
  const LoadOptions& options = *thread_->options;
  if (options.resolves_names && name_state_ == NameState::kUnresolved && requests_.empty()) {
    name_state_ = NameState::kResolving;
    faces_->send_message(
        face_id_, MessageChannel::kDirectory,
        encode_directory_request({.request_id = ++directory_request_id_,
                                  .reference = {thread_->catalog->get_name(next_unit_index_)}}));
  }
  const TimePoint demand_time = declare_demand(now);
  if (options.fetch_bytes > 0 && get_service_state() == ServiceState::kWaiting) {
    has_waited_ = has_waited_ || thread_->is_measuring;
    return std::min(retry_time_, demand_time);
  }
  if (now >= window_time_) update_window(now);
  while (remaining_unit_count_ > 0 && (!options.resolves_names || name_state_ == NameState::kResolved) &&
         static_cast<double>(outstanding_slice_count_) < window_slices_ &&
         requests_.size() < options.max_request_count) {
    add_request(now);
  }
  return std::min(retry_time_, demand_time);
}

// A real console estimates the rate of its link. This one declares the true rate.
TimePoint ContentReader::declare_demand(TimePoint now) {
  const uint64_t fetch_bytes = thread_->options->fetch_bytes;
  if (fetch_bytes == 0) return kNoDeadline;
  const uint64_t fetch_id = (client_index_ << 32) + (received_bytes_ / fetch_bytes) + 1;
  if (std::exchange(demand_.fetch_id, fetch_id) != fetch_id) {
    fetch_start_time_ = now;
    demand_time_ = demand_.total_bytes == 0 ? now + kFirstDemandDelay : now;
  }
  if (now < demand_time_) return demand_time_;
  demand_.age = now - fetch_start_time_;
  demand_.total_bytes = fetch_bytes;
  demand_.remaining_bytes = fetch_bytes - (received_bytes_ % fetch_bytes);
  demand_.console_rate_bps = demand_.face_rate_bps = demand_.free_rate_bps =
      static_cast<uint64_t>(get_capacity_bps() * kSliceBytes / kIpBytesPerSlice);
  faces_->send_message(face_id_, MessageChannel::kService, encode_service_message(demand_));
  const bool is_waiting = get_service_state() == ServiceState::kWaiting;
  return demand_time_ = now + (is_waiting ? kWaitingDemandInterval : kActiveDemandInterval);
}

// Approximates the window of the real consumer: the round trip, the repair rounds and the router's wait.
void ContentReader::update_window(TimePoint now) {
  window_time_ = now + kWindowUpdateInterval;
  const LinkEstimate link = faces_->get_link_estimate(face_id_);
  const double rate_pps = std::max(link.delivery_rate_pps, 20.0);
  const double rtt_s = to_seconds(faces_->find_face(face_id_)->smoothed_rtt);
  const double repair_time_s = link.lost_packet_count > 0 ? std::min(250 / rate_pps, 1.0) : 0;
  window_slices_ = rate_pps * ((rtt_s * (link.is_in_startup ? 4 : 1.5)) + 0.04 + repair_time_s +
                               (1.5 * std::min(mean_wait_s_, 1.0)) + to_seconds(link.delivery_pause));
}

void ContentReader::add_request(TimePoint now) {
  const PatternCatalog& catalog = *thread_->catalog;
  const StripeCounts counts = get_full_ranks(catalog.get_unit_size());
  requests_.push_back({next_unit_index_, counts, sum_counts(counts), now});
  send_interest(now, requests_.size() - 1);
  outstanding_slice_count_ += sum_counts(counts);
  --remaining_unit_count_;
  if (thread_->options->pattern == RequestPattern::kSameGeneration) return;
  next_unit_index_ = (next_unit_index_ + 1) % catalog.get_unit_count();
  if (catalog.get_key(next_unit_index_).index == 0) name_state_ = NameState::kUnresolved;
}

void ContentReader::send_interest(TimePoint now, size_t request_index) {
  Request& request = requests_[request_index];
  request.retry_time = kNoDeadline;
  if (request.missing_count == 0) return;
  Interest interest{.key = thread_->catalog->get_key(request.unit_index), .counts = request.missing_counts};
  if (thread_->options->requests_source_segments &&
      interest.counts == get_full_ranks(thread_->catalog->get_unit_size()))
    interest.first_segment = 0;
  const uint64_t tag = (client_index_ << 32) | static_cast<uint32_t>(first_serial_number_ + request_index);
  if (!faces_->send_interest(face_id_, interest, tag)) schedule_retry(request, now + kSendRetryDelay);
}

void ContentReader::schedule_retry(Request& request, TimePoint retry_time) {
  request.retry_time = retry_time;
  retry_time_ = std::min(retry_time_, retry_time);
}

ContentReader::Request* ContentReader::find_request(uint64_t tag) {
  const uint32_t index = static_cast<uint32_t>(tag) - first_serial_number_;
  return index < requests_.size() ? &requests_[index] : nullptr;
}

void ContentReader::set_session_state(TimePoint now, bool has_session) {
  has_session_ = has_session;
  if (has_session && !connect_delay_) connect_delay_ = now - start_time_;
  if (name_state_ == NameState::kResolving) name_state_ = NameState::kUnresolved;
  if (demand_.total_bytes > 0) demand_time_ = now;
  for (Request& request : requests_) schedule_retry(request, now);
}

void ContentReader::handle_directory_reply(TimePoint now, ByteSpan bytes) {
  const auto reply = parse_directory_reply(bytes);
  if (!reply || name_state_ != NameState::kResolving || reply->request_id != directory_request_id_) return;
  if (reply->freshness == Freshness::kProvisional && reply->rows.empty()) return;
  const bool is_resolved = reply->status == DirectoryStatus::kOk && !reply->rows.empty();
  name_state_ = is_resolved ? NameState::kResolved : NameState::kUnresolved;
  if (is_resolved && !resolve_delay_) resolve_delay_ = now - start_time_;
  if (!is_resolved) ++thread_->get_counters()[LoadCounter::kFailedResolutions];
}

void ContentReader::handle_slice(uint64_t tag, const ReceivedSlice& slice) {
  Request* request = find_request(tag);
  if (request == nullptr || request->missing_counts[slice.stripe] == 0) return;
  LoadCounters& counters = thread_->get_counters();
  const std::optional<size_t> size_bytes = thread_->catalog->verify_slice(request->unit_index, slice);
  if (!size_bytes) ++counters[LoadCounter::kWrongSlices];
  counters[LoadCounter::kContentBytes] += size_bytes.value_or(0);
  received_bytes_ += size_bytes.value_or(0);
  if (thread_->is_measuring) measured_bytes_ += size_bytes.value_or(0);
  --outstanding_slice_count_;
  --request->missing_counts[slice.stripe];
  if (--request->missing_count > 0) return;
  ++counters[LoadCounter::kUnits];
  for (; !requests_.empty() && requests_.front().missing_count == 0; requests_.pop_front())
    ++first_serial_number_;
  if (remaining_unit_count_ == 0 && requests_.empty()) ++thread_->finished_count;
}

void ContentReader::handle_request_ready(TimePoint now, uint64_t tag) {
  if (const Request* request = find_request(tag))
    mean_wait_s_ += (to_seconds(now - request->send_time) - mean_wait_s_) / 8;
}

void ContentReader::handle_nack(TimePoint now, uint64_t tag, const Nack& nack) {
  ++thread_->get_counters()[LoadCounter::kNacks];
  if (Request* request = find_request(tag)) schedule_retry(*request, now + nack.retry_delay);
}

ReaderTable::ReaderTable(LoadThread& thread)
    : faces(make_face_options(thread.options->router_identity ? Role::kRouter : Role::kClient,
                              thread.options->router_identity)),
      thread_(&thread) {
  faces.add_listener(*this);
  faces.set_slice_handler(*this);
}

}  // namespace rankcast
