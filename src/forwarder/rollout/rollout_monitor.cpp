#include "forwarder/rollout/rollout_monitor.hpp"

#include <cmath>

#include "base/version.hpp"

namespace rankcast {
namespace {

/// Exact up to 8 GiB. More lookups would delay worker 0 by over a few milliseconds.
constexpr size_t kMaxSurveyLookups = 32'768;
constexpr size_t kMaxMetricLookups = 1024;
constexpr size_t kMaxMetricNames = 16;

constexpr Duration kStarvationHalfLife = 1s;

/// After this long without a sample, no face has requested anything.
constexpr Duration kStarvationSampleLifetime = 3s;

/// See journal/rollout-surveys.md for the values with and without a slow uplink.
constexpr double kMinStarvedFraction = 0.25;

uint8_t to_percent(double fraction) {
  return static_cast<uint8_t>(std::lround(100 * std::clamp(fraction, 0.0, 1.0)));
}

/// `prefix` starts the name of each metric.
void collect_usage_metrics(const FetchUsage& usage, std::string_view prefix,
                           const std::map<std::string, std::string>& labels, MetricList& metrics) {
  const auto add_label = [&](const char* key, const char* value) {
    std::map<std::string, std::string> all_labels = labels;
    all_labels[key] = value;
    return all_labels;
  };
  for (const auto& [source, size_bytes] :
       {std::pair("routers", usage.bytes.from_routers), {"mirrors", usage.bytes.from_mirrors}}) {
    metrics.add_counter(fmt::format("{}_downloaded_bytes_total", prefix),
                        "What consoles have downloaded while this router was their primary one.", size_bytes,
                        add_label("source", source));
  }
  for (size_t index = 0; index < kFailureCauseNames.size(); ++index) {
    metrics.add_counter(fmt::format("{}_failed_fetches_total", prefix),
                        "Failed fetches that had this router as their primary one.",
                        usage.failure_counts[index], add_label("cause", kFailureCauseNames[index]));
  }
}

}  // namespace

RolloutMonitor::RolloutMonitor(FaceTable& faces, const Catalog& catalog, const ContentStore& store,
                               const DiskCache* disk_cache, const LoadMeter& load_meter,
                               PrefetchService& prefetch_service)
    : catalog_(&catalog),
      store_(&store),
      disk_cache_(disk_cache),
      load_meter_(&load_meter),
      prefetch_service_(&prefetch_service),
      relay_(faces, std::bind_front(&RolloutMonitor::answer_survey, this)) {}

void RolloutMonitor::add_report(TimePoint now, const FetchReportMessage& message) {
  total_usage_.add_report(message.report.new_bytes, message.report.failure);
  const bool is_published = catalog_->find_manifest(message.report.content_id) != nullptr;
  fetches_.add_report(now, message.face,
                      is_published ? message.report : FetchReport{.phase = FetchPhase::kAborted});
}

void RolloutMonitor::add_sample(TimePoint now, const StarvationSample& sample) {
  const double decay =
      std::exp2(-to_seconds(now - std::exchange(sample_time_, now)) / to_seconds(kStarvationHalfLife));
  face_weight_ = (decay * face_weight_) + static_cast<double>(sample.face_count);
  starved_face_weight_ = (decay * starved_face_weight_) + static_cast<double>(sample.starved_face_count);
}

Bytes RolloutMonitor::answer_survey(TimePoint now, const SurveyRequest& request) {
  RouterStatus status{.version = get_release_version()};
  if (const Result<PrefetchTarget> target = parse_prefetch_target(request.name)) {
    measure_cached_share(prefetch_service_->list_contents(target->reference), kMaxSurveyLookups, status);
    if (request.prefetch_id) {
      status.prefetch_progress =
          encode_prefetch_progress(prefetch_service_->renew_job(now, *request.prefetch_id, *target));
    }
  }
  if (status.content_id) {
    fetches_.mark_used(now, *status.content_id);
    const ContentFetches fetches = fetches_.list_contents(now).at(*status.content_id);
    status.fetches = fetches.all;
    status.primary_fetches = fetches.primary;
    status.usage = fetches.usage;
  }
  measure_limit(now, status);
  return encode_router_status(status);
}

void RolloutMonitor::measure_cached_share(const ManifestList& manifests, size_t max_lookup_count,
                                          RouterStatus& status) const {
  if (manifests.empty()) return;
  status.content_id = manifests.back()->content_id;
  for (const auto& manifest : manifests)
    status.size_bytes += manifest->get_generations().count_bytes(manifest->size_bytes);
  const uint64_t stride = 1 + (status.size_bytes / kGenerationBytes / max_lookup_count);
  double sampled_bytes = 0;
  double cached_bytes = 0;
  for (const auto& manifest : manifests) {
    const ContentLayout layout(manifest->size_bytes);
    const GenerationSet generations = manifest->get_generations();
    for (const GenerationRange& range : generations.get_ranges()) {
      for (uint64_t index = range.begin; index < range.end; index += stride) {
        const GenerationKey key{manifest->content_id, static_cast<GenerationIndex>(index)};
        const auto weight =
            static_cast<double>(std::min(stride, range.end - index) * layout.get_generation_size(key.index));
        sampled_bytes += weight;
        if (store_->has_generation(key) || (disk_cache_ != nullptr && disk_cache_->has_generation(key)))
          cached_bytes += weight;
      }
    }
  }
  if (sampled_bytes > 0)
    status.cached_bytes = std::llround(cached_bytes / sampled_bytes * static_cast<double>(status.size_bytes));
}

void RolloutMonitor::measure_limit(TimePoint now, RouterStatus& status) const {
  const RouterUtilization utilization = load_meter_->get_utilization();
  const bool has_samples = face_weight_ > 0 && now < sample_time_ + kStarvationSampleLifetime;
  const double starved_fraction = has_samples ? starved_face_weight_ / face_weight_ : 0;
  status.client_face_count = load_meter_->get_client_count();
  status.egress_bps = static_cast<uint64_t>(utilization.client_egress_bps);
  status.cpu_percent = to_percent(utilization.cpu_fraction);
  status.starved_percent = to_percent(starved_fraction);
  status.is_draining = load_meter_->get_load() == RouterLoad::kDraining;
  const PortStatus port = load_meter_->get_port_status();
  status.backlog_bytes = port.backlog_bytes;
  status.backlog_seconds = estimate_backlog_seconds(port);
  status.waiting_count = port.waiting_count;
  if (utilization.is_busy) {
    status.limit =
        utilization.cpu_fraction >= utilization.egress_fraction ? RouterLimit::kCpu : RouterLimit::kEgress;
  } else if (starved_fraction >= kMinStarvedFraction) {
    // Misses either fetch evicted generations again, or wait for the disk.
    const bool is_cache_too_small = status.size_bytes > prefetch_service_->get_capacity_bytes();
    const bool reads_disk = disk_cache_ != nullptr && status.size_bytes > 0 &&
                            status.cached_bytes == status.size_bytes &&
                            status.size_bytes > store_->get_budget().get_capacity_bytes();
    status.limit = is_cache_too_small || reads_disk ? RouterLimit::kCache : RouterLimit::kUplink;
  } else if (load_meter_->get_overload() == Overload::kConfirmed) {
    status.limit = RouterLimit::kEgress;
  }
}

void RolloutMonitor::collect_name_metrics(TimePoint now, ListingAudience audience,
                                          MetricList& metrics) const {
  collect_usage_metrics(total_usage_, "rankcast_console", {}, metrics);
  const std::map<ContentId, ContentFetches> contents = fetches_.list_contents(now);
  std::vector<std::pair<std::shared_ptr<const Manifest>, const ContentFetches*>> rows;
  for (const auto& [content_id, fetches] : contents) {
    auto manifest = catalog_->find_named_manifest(content_id);
    if (manifest && !list_visible_records(*catalog_, manifest->name, "/", audience).empty())
      rows.emplace_back(std::move(manifest), &fetches);
  }
  std::ranges::sort(rows, std::greater(), [](const auto& row) {
    return std::pair(row.second->all.active.get_sample_count(), row.second->last_use_time);
  });
  rows.resize(std::min(rows.size(), kMaxMetricNames));
  for (const auto& [manifest, fetches] : rows) {
    RouterStatus status;
    measure_cached_share(list_name_contents(*catalog_, {manifest->name, manifest->content_id}),
                         kMaxMetricLookups, status);
    const std::map<std::string, std::string> labels{{"name", manifest->name}};
    metrics.add_gauge("rankcast_name_size_bytes", "What a full cache has of the name.", status.size_bytes,
                      labels);
    metrics.add_gauge("rankcast_name_cached_bytes", "The part of it in memory or on disk.",
                      status.cached_bytes, labels);
    metrics.add_gauge("rankcast_name_active_fetches",
                      "Running fetches that have this router as their primary one.",
                      fetches->primary.active.get_sample_count(), labels);
    metrics.add_gauge("rankcast_name_fetch_rate_bytes_per_second", "The sum of their rates, over all paths.",
                      static_cast<uint64_t>(fetches->primary_rate_bps / 8), labels);
    metrics.add_counter("rankcast_name_completed_fetches_total",
                        "Completed fetches that had this router as their primary one.",
                        fetches->primary.completed.get_sample_count(), labels);
    collect_usage_metrics(fetches->usage, "rankcast_name", labels, metrics);
  }
}

}  // namespace rankcast
