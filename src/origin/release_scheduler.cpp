#include "origin/release_scheduler.hpp"

namespace rankcast {
namespace {

constexpr Duration kEmbargoScanInterval = 1s;

/// The clocks are sampled at this interval from kFinalSamplingPeriod before a release until it has happened.
constexpr Duration kFinalSamplingInterval = 100ms;
constexpr Duration kFinalSamplingPeriod = 2s;

RecordPointer attach_key(const NameRecord& record, const std::optional<ReleaseKey>& key) {
  NameRecord released = record;
  std::get<Manifest>(released.change).embargo->key = key;
  return std::make_shared<const NameRecord>(std::move(released));
}

}  // namespace

RecordPointer ReleaseScheduler::handle_record(const RecordPointer& record) {
  if (record->get_manifest() == nullptr || !record->get_manifest()->is_embargoed()) return record;
  embargoed_names_.insert(record->get_name());
  next_scan_time_ = next_read_time_ = TimePoint::min();
  // A vote can overlap a scheduled release, which its record must not undo.
  if (const auto entry = inventory_->find_entry(record->get_reference());
      entry && entry->record &&
      get_epoch(entry->record->sequence_number) == get_epoch(record->sequence_number)) {
    const std::optional<ReleaseKey> key = entry->record->get_manifest()->get_release_key();
    if (key && record->get_manifest()->has_key_digest_of(*key)) return attach_key(*record, key);
  }
  return attach_key_if_due(record, kImmediateRelease);
}

void ReleaseScheduler::take_published_key(const NameRecord& reported) {
  const RecordPointer record = find_embargoed_record(reported.get_name());
  if (!record || reported.get_manifest() == nullptr || record->get_reference() != reported.get_reference() ||
      get_epoch(record->sequence_number) != get_epoch(reported.sequence_number))
    return;
  const std::optional<ReleaseKey> key = reported.get_manifest()->get_release_key();
  if (key && record->get_manifest()->has_key_digest_of(*key))
    inventory_->add_record(attach_key(*record, key));
}

TimePoint ReleaseScheduler::poll(TimePoint now) {
  if (now >= next_scan_time_) {
    std::erase_if(embargoed_names_, [this](const std::string& name) { return !find_embargoed_record(name); });
    next_scan_time_ = embargoed_names_.empty() ? kNoDeadline : now + kEmbargoScanInterval;
    next_release_time_ = UINT64_MAX;
    for (const RecordPointer& record : list_embargoed_records()) {
      const Manifest& manifest = *record->get_manifest();
      if (!escrow_->find_key(manifest)) escrow_->request_key(manifest);
      inventory_->add_record(attach_key_if_due(record, kImmediateRelease));
      next_release_time_ = std::min(next_release_time_, get_release_time(manifest));
    }
  }
  if (next_release_time_ == UINT64_MAX) return next_scan_time_;
  if (now < next_read_time_) return std::min(next_scan_time_, next_read_time_);
  start_read(now);
  return now;
}

void ReleaseScheduler::start_read(TimePoint now) {
  const uint64_t own_time = options_->get_unix_time(now);
  const bool is_imminent = own_time + (kFinalSamplingPeriod / 1us) >= next_release_time_;
  next_read_time_ = now + (is_imminent ? kFinalSamplingInterval : kEmbargoScanInterval);
  const std::optional<uint64_t> agreed_time =
      clocks_.get_agreed_time(now, own_time, routing_->list_remote_origins().size() + 1);
  const bool has_reports = lost_changes_->wait_for_reports_of_snapshot();
  routing_->read_logs(now, [this, now, agreed_time, has_reports](
                               TimePoint report_time, std::span<const OriginReport> reports, bool is_last) {
    clocks_.add_samples(report_time, now, reports);
    if (has_reports && agreed_time >= next_release_time_ && has_read_quorum(reports)) {
      for (const RecordPointer& record : list_embargoed_records())
        inventory_->add_record(attach_key_if_due(record, *agreed_time));
    }
    return is_last;
  });
}

RecordPointer ReleaseScheduler::find_embargoed_record(const std::string& name) const {
  const RecordSet& records = routing_->get_catalog().get_records(name);
  const auto manifest = records.find_manifest({name});
  return manifest && manifest->is_embargoed() ? records.find_current_record() : nullptr;
}

std::vector<RecordPointer> ReleaseScheduler::list_embargoed_records() const {
  std::vector<RecordPointer> records;
  for (const std::string& name : embargoed_names_) {
    if (RecordPointer record = find_embargoed_record(name)) records.push_back(std::move(record));
  }
  return records;
}

uint64_t ReleaseScheduler::get_release_time(const Manifest& manifest) const {
  uint64_t release_time = manifest.embargo->release_time.value_or(UINT64_MAX);
  if (release_time == kImmediateRelease) return release_time;
  const auto wait_for_record = [&](const NameRecord& record) {
    const Manifest* later = record.has_content(manifest.content_id) ? record.get_manifest() : nullptr;
    release_time = std::max(release_time, later != nullptr && later->embargo
                                              ? later->embargo->release_time.value_or(UINT64_MAX)
                                              : UINT64_MAX);
  };
  if (const std::optional<Vote> pending = routing_->get_catalog().find_pending_vote(manifest.name))
    wait_for_record(pending->proposal);
  for (const RecordPointer& record : lost_changes_->find_records(manifest.name)) wait_for_record(*record);
  return release_time;
}

RecordPointer ReleaseScheduler::attach_key_if_due(const RecordPointer& record, uint64_t unix_time) const {
  const Manifest& manifest = *record->get_manifest();
  const TrustStore& trust_store = options_->trust_store;
  if (get_release_time(manifest) > unix_time ||
      !trust_store.is_key_trusted(manifest.publisher_key, manifest.name) ||
      !trust_store.is_key_trusted(record->get_ordering_key(), manifest.name)) {
    return record;
  }
  return attach_key(*record, escrow_->find_key(manifest));
}

size_t ReleaseScheduler::count_missing_keys() const {
  return std::ranges::count_if(list_embargoed_records(), [this](const RecordPointer& record) {
    return escrow_->lacks_durable_key(*record->get_manifest());
  });
}

void ReleaseScheduler::collect_metrics(MetricList& metrics) const {
  metrics.add_gauge("rankcast_origin_embargoed_names", "Published names that are not released yet.",
                    list_embargoed_records().size());
  metrics.add_gauge("rankcast_origin_missing_release_keys",
                    "Embargoed names whose key this origin has not copied yet.", count_missing_keys());
}

}  // namespace rankcast
