#include "face/udp/data_sender.hpp"

#include <utility>

#include "wire/data_packet.hpp"

namespace rankcast {
namespace {

// Bounds the memory for a receiver that grants credit and never settles packets.
constexpr size_t kMaxUnsettledRuns = 16384;

// Adding a 16-bit offset to a first seed must not wrap into the seeds of the source segments.
constexpr uint64_t kFirstSeedRange = UINT32_MAX - UINT16_MAX - kGenerationSize;

// Each round of repairs costs a round trip. From these rounds on, a link that would be idle carries spare
// slices, which make that round the last with high probability (journal/loss-repair.md).
constexpr uint8_t kClientSpareRound = 3;
constexpr uint8_t kPeerSpareRound = 2;

// Slices. Distances of 3 to 8 are equally fast (journal/router-speed.md).
constexpr size_t kPrefetchDistance = 4;

// Builds the payloads, and calls `seal_packet` with each index in ascending order.
void encode_payloads(const SliceSource& source, StripeIndex stripe, std::span<const SliceOutput> slices,
                     const auto& seal_packet) {
  if (slices.back().seed >= kGenerationSize) {
    source.encode_slices(stripe, slices);  // Combinations share one pass over the stripe.
    for (size_t index = 0; index < slices.size(); ++index) seal_packet(index);
    return;
  }
  // Memory latency overlaps the checksums. A checksum directly after its own copy would wait for the stores.
  size_t prefetched_count = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    while (prefetched_count < slices.size() && prefetched_count <= index + kPrefetchDistance)
      source.prefetch_slice(stripe, slices[prefetched_count++].seed);
    source.encode_slices(stripe, slices.subspan(index, 1));
    if (index > 0) seal_packet(index - 1);
  }
  seal_packet(slices.size() - 1);
}

}  // namespace

bool DataSender::add_interest(RequestId request_id, const Interest& interest) {
  const auto first_seed =
      static_cast<CoefficientSeed>(kGenerationSize + output_->context->random.sample_below(kFirstSeedRange));
  return interests_
      .try_emplace(request_id, OpenInterest{.request_id = request_id,
                                            .serial_number = next_serial_number_++,
                                            .interest = interest,
                                            .undelivered_counts = interest.counts,
                                            .first_seed = first_seed})
      .second;
}

OpenInterest* DataSender::find_interest(RequestId request_id) {
  const auto entry = interests_.find(request_id);
  return entry == interests_.end() ? nullptr : &entry->second;
}

DataSender::Queue& DataSender::get_initial_queue(const OpenInterest& open_interest) {
  return open_interest.interest.is_urgent ? urgent_queue_ : normal_queue_;
}

void DataSender::answer_interest(OpenInterest& open_interest, std::shared_ptr<const SliceSource> source) {
  const bool was_queued = open_interest.sent_counts != open_interest.answered_counts;
  const StripeCounts ranks = source->get_ranks();
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    uint8_t& answered_count = open_interest.answered_counts[stripe];
    const uint8_t new_count =
        std::clamp(ranks[stripe], answered_count, open_interest.interest.counts[stripe]);
    queued_count_ += new_count - answered_count;
    answered_count = new_count;
  }
  open_interest.source = std::move(source);
  if (!was_queued && open_interest.sent_counts != open_interest.answered_counts) {
    // A miss that has waited for the upstream does not wait again behind the hits that followed it.
    Queue& queue = get_initial_queue(open_interest);
    const auto get_age = [&](const OpenInterest* queued) {
      return next_serial_number_ - queued->serial_number;
    };
    queue.insert(std::ranges::upper_bound(queue, get_age(&open_interest), std::greater{}, get_age),
                 &open_interest);
  }
}

void DataSender::remove_interest(OpenInterest& open_interest) {
  const size_t initial_count =
      sum_counts(open_interest.answered_counts) - sum_counts(open_interest.sent_counts);
  const size_t repair_count = sum_counts(open_interest.repair_counts);
  if (initial_count > 0) std::erase(get_initial_queue(open_interest), &open_interest);
  if (repair_count > 0) std::erase(repair_queue_, &open_interest);
  queued_count_ -= initial_count + repair_count;
  was_idle_ = was_idle_ || queued_count_ == 0;
  const RequestId request_id = open_interest.request_id;
  interests_.erase(request_id);
}

void DataSender::handle_feedback(TimePoint now, const Feedback& feedback) {
  sequence_limit_ = feedback.sequence_limit;
  const CongestionReport report = feedback.congestion_report.value_or(CongestionReport{});
  has_congestion_report_ = feedback.congestion_report.has_value();
  output_->context->report_pool.add_report(now, reporter_, report);

  // The receiver chooses its first rate before it has seen a summary.
  const uint32_t first_rate_pps = has_loss_report_ ? 0 : get_congestion_summary().shared_rate_pps;
  const uint32_t rate_pps =
      first_rate_pps > 0 ? std::min(feedback.pacing_rate_pps, first_rate_pps) : feedback.pacing_rate_pps;
  pacer_.set_rate(now, rate_pps, feedback.burst_packets, report.drain_plan);
}

bool DataSender::handle_loss_report(TimePoint now, const LossReportFrame& report) {
  has_loss_report_ = true;
  bool is_lost = false;
  for (uint32_t remaining_count : report.run_lengths) {
    while (remaining_count > 0) {
      if (unsettled_runs_.empty()) return false;
      SentRun run = unsettled_runs_.front();
      run.count = static_cast<uint8_t>(std::min<uint32_t>(remaining_count, run.count));
      remaining_count -= run.count;
      unsettled_runs_.front().count -= run.count;
      if (unsettled_runs_.front().count == 0) unsettled_runs_.pop_front();

      OpenInterest* open_interest = find_interest(run.request_id);
      if (open_interest == nullptr || open_interest->serial_number != run.serial_number) continue;
      if (is_lost) {
        settle_lost_run(*open_interest, run);
      } else {
        uint8_t& undelivered_count = open_interest->undelivered_counts[run.stripe];
        undelivered_count -= std::min(undelivered_count, run.count);
        if (open_interest->undelivered_counts == StripeCounts{}) remove_interest(*open_interest);
      }
    }
    is_lost = !is_lost;
  }
  limits_.handle_loss_report(now, report);
  ecn_validator_.handle_loss_report(report, next_sequence_number_);
  return true;
}

void DataSender::settle_lost_run(OpenInterest& open_interest, const SentRun& run) {
  uint8_t& spare_count = open_interest.spare_counts[run.stripe];
  const uint8_t covered_count = std::min(spare_count, run.count);
  spare_count -= covered_count;
  if (covered_count == run.count) return;

  const uint8_t first_spare_round =
      output_->info->remote_role == Role::kClient ? kClientSpareRound : kPeerSpareRound;
  const auto round = static_cast<uint8_t>(std::min(run.repair_round + 1, first_spare_round + 1));
  open_interest.repair_round = std::max(open_interest.repair_round, round);
  // A partial source has no rank for a spare slice.
  if (round >= first_spare_round && normal_queue_.empty() && open_interest.source->is_verified())
    spare_count = round - 1;
  if (sum_counts(open_interest.repair_counts) == 0) repair_queue_.push_back(&open_interest);
  const auto repair_count = static_cast<uint8_t>(run.count - covered_count + spare_count);
  open_interest.repair_counts[run.stripe] += repair_count;
  queued_count_ += repair_count;
}

size_t DataSender::get_sendable_count() const {
  const uint64_t sequence_limit = std::min(sequence_limit_, limits_.get_sequence_limit());
  if (next_sequence_number_ >= sequence_limit || unsettled_runs_.size() >= kMaxUnsettledRuns) return 0;
  return std::min({queued_count_, sequence_limit - next_sequence_number_, kMaxBurstDatagrams});
}

TimePoint DataSender::get_send_time() const {
  const size_t count = get_sendable_count();
  if (count == 0) return kNoDeadline;
  return std::max(pacer_.get_send_time(count, output_->context->burst_timing), limits_.get_send_time());
}

void DataSender::send_burst(TimePoint now, DatagramSink& sink) {
  const size_t max_count = limits_.begin_burst(now, get_sendable_count(), queued_count_);
  const size_t count = pacer_.take_tokens(now, max_count, output_->context->poll_lateness);
  queued_count_ -= count;
  for (size_t sent_count = 0; sent_count < count;) sent_count += send_next_run(now, sink, count - sent_count);
  limits_.finish_burst(now, count, queued_count_);
  was_idle_ = was_idle_ || queued_count_ == 0;
}

size_t DataSender::send_next_run(TimePoint now, DatagramSink& sink, size_t max_count) {
  const SliceKind kind = repair_queue_.empty() ? SliceKind::kInitial : SliceKind::kRepair;
  Queue& initial_queue = urgent_queue_.empty() ? normal_queue_ : urgent_queue_;
  Queue& queue = kind == SliceKind::kRepair ? repair_queue_ : initial_queue;
  OpenInterest& open_interest = *queue.front();
  const auto get_queued_count = [&](StripeIndex stripe) -> size_t {
    return kind == SliceKind::kRepair
               ? open_interest.repair_counts[stripe]
               : open_interest.answered_counts[stripe] - open_interest.sent_counts[stripe];
  };
  const auto find_queued_stripe = [&] {
    StripeIndex stripe = 0;
    while (stripe < kStripeCount && get_queued_count(stripe) == 0) ++stripe;
    return stripe;
  };

  const StripeIndex stripe = find_queued_stripe();
  const auto count =
      static_cast<uint8_t>(std::min({max_count, size_t{kGenerationSize}, get_queued_count(stripe),
                                     ecn_validator_.get_run_limit(next_sequence_number_)}));
  send_run(now, sink, open_interest,
           {open_interest.serial_number, open_interest.request_id, stripe,
            kind == SliceKind::kRepair ? open_interest.repair_round : uint8_t{0}, count},
           kind);
  FaceCounters& counters = output_->context->counters;
  counters.slices_sent += count;
  if (kind == SliceKind::kRepair) {
    open_interest.repair_counts[stripe] -= count;
    counters.repair_slices_sent += count;
  } else {
    open_interest.sent_counts[stripe] += count;
  }
  if (find_queued_stripe() == kStripeCount) queue.erase(queue.begin());
  return count;
}

void DataSender::send_run(TimePoint now, DatagramSink& sink, OpenInterest& open_interest, const SentRun& run,
                          SliceKind kind) {
  const SliceSource& source = *open_interest.source;
  DataHeader header{.token = output_->remote_token,
                    .timestamp = make_timestamp(now + output_->context->options.wall_clock_offset),
                    .request_id = run.request_id,
                    .stripe = run.stripe,
                    .has_explicit_coefficients = !source.is_verified()};
  const size_t packet_size =
      get_data_body_size(header, output_->context->options.payload_mode) + output_->protection.get_tag_size();
  const NetworkPath path =
      output_->info->path.copy_with_ecn(ecn_validator_.get_codepoint(next_sequence_number_));
  if (path.ecn != EcnCodepoint::kNotEct) output_->context->counters.ecn_capable_slices_sent += run.count;
  const MutableByteSpan packets = output_->allocate_packets(sink, path, packet_size, run.count);

  const size_t segment_count =
      kind == SliceKind::kInitial && source.is_verified() ? source.get_ranks()[run.stripe] : 0;
  size_t segment =
      open_interest.interest.first_segment.value_or(kGenerationSize) + open_interest.sent_counts[run.stripe];
  std::array<SliceOutput, kGenerationSize> slices;
  for (size_t index = 0; index < run.count; ++index, ++segment) {
    uint8_t* packet = &packets[index * packet_size];
    header.truncated_sequence_number = (next_sequence_number_ + index) & kTruncatedMask;
    header.is_application_limited = std::exchange(was_idle_, false);
    header.seed = segment < segment_count
                      ? static_cast<CoefficientSeed>(segment)
                      : open_interest.first_seed + open_interest.seed_offsets[run.stripe]++;
    write_data_header(header, packet);
    slices[index] = {header.seed, packet + get_payload_offset(header), packet + kDataCoefficientsOffset};
  }
  encode_payloads(source, run.stripe, std::span(slices).first(run.count), [&](size_t index) {
    output_->protection.seal_packet(packets.subspan(index * packet_size, packet_size),
                                    next_sequence_number_++);
  });

  // A stripe of one Interest has at most kGenerationSize unsettled packets and a few spares, so the sum fits.
  if (!unsettled_runs_.empty() && unsettled_runs_.back().serial_number == run.serial_number &&
      unsettled_runs_.back().stripe == run.stripe &&
      unsettled_runs_.back().repair_round == run.repair_round) {
    unsettled_runs_.back().count += run.count;
  } else {
    unsettled_runs_.push_back(run);
  }
}

}  // namespace rankcast
