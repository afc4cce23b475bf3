#include "studio_operations/mirror_planner.hpp"

#include "runtime/platform.hpp"
#include "studio_operations/output_fetcher.hpp"

namespace rankcast {
namespace {

constexpr int kMaxListingCount = 4;

/// During a copy, the pause between two plans is this multiple of a plan's duration, or the minimum.
constexpr int kPlanPauseFactor = 3;
constexpr Duration kMinPlanPause = 2s;

/// Takes the latest rows of each name. An origin omits the channels of a key that it has not loaded yet, and
/// lists an internal name before the end of its vote.
std::vector<PublicationInfo> merge_listings(std::vector<OriginListing>& listings) {
  using RowsByName = std::map<std::string, std::vector<PublicationInfo>>;
  RowsByName latest_rows;
  for (OriginListing& listing : listings) {
    RowsByName rows_by_name;
    for (PublicationInfo& row : listing.publications)
      rows_by_name[row.record.get_name()].push_back(std::move(row));
    for (auto& [name, rows] : rows_by_name) {
      const NameRecord& record = rows.front().record;
      const auto latest = latest_rows.find(name);
      if ((latest == latest_rows.end() ||
           record.sequence_number > latest->second.front().record.sequence_number) &&
          has_valid_signatures(record, RecordStage::kCommitted))
        latest_rows[name] = std::move(rows);
    }
  }
  std::vector<PublicationInfo> publications;
  for (auto& [name, rows] : latest_rows) std::ranges::move(rows, std::back_inserter(publications));
  return publications;
}

/// A publisher's listing also has the names of keys that the origins have removed, and a client's does not.
class ServedNames {
 public:
  ServedNames(PublisherContext context, const TrustStore& trust_store, std::vector<std::string>& warnings)
      : context_(std::move(context)), trust_store_(&trust_store), warnings_(&warnings) {}

  /// Like a router, it refuses a name only if a majority of the origins does.
  bool is_name_served(const std::string& name, const PrivateKey* issuer_key) {
    const std::string prefix =
        issuer_key != nullptr ? trust_store_->find_restriction(name)->name_prefix : "/";
    if (!listings_.contains(prefix)) listings_[prefix] = list_names(prefix, issuer_key);
    const std::vector<std::set<std::string>>& listings = listings_.at(prefix);
    const auto count =
        std::ranges::count_if(listings, [&](const auto& names) { return names.contains(name); });
    return 2 * static_cast<size_t>(count) >= listings.size();
  }

 private:
  std::vector<std::set<std::string>> list_names(const std::string& prefix, const PrivateKey* issuer_key) try {
    const auto credentials = issuer_key != nullptr ? make_publisher_credentials(*issuer_key) : nullptr;
    std::vector<std::set<std::string>> listings;
    for (const OriginListing& listing : list_each_origin(context_, prefix, Role::kClient, credentials)) {
      std::set<std::string>& names = listings.emplace_back();
      for (const PublicationInfo& row : listing.publications) names.insert(row.record.get_name());
    }
    return listings;
  } catch (const CommandError& error) {
    if (error.get_code() != ErrorCode::kNotEntitled) throw;
    warnings_->push_back(fmt::format("the origins refuse the --issuer-key of {}", prefix));
    return {};
  }

  PublisherContext context_;
  const TrustStore* trust_store_;
  std::vector<std::string>* warnings_;
  std::map<std::string, std::vector<std::set<std::string>>> listings_;  ///< Of each origin, by prefix.
};

MirrorSelection list_and_select(const PublisherContext& context, const MirrorSyncOptions& options,
                                std::vector<std::string>& warnings) {
  std::vector<OriginListing> listings = list_each_origin(context, "/", Role::kPublisher);
  PublisherContext responsive_context = context;
  responsive_context.origins.clear();
  for (const OriginListing& listing : listings) responsive_context.origins.push_back(listing.origin);
  // These listings are later, so a version that they lack is withdrawn or refused, and not merely new.
  ServedNames served_names(responsive_context, *options.trust_store, warnings);
  return select_mirrored_versions(merge_listings(listings), options,
                                  std::bind_front(&ServedNames::is_name_served, &served_names));
}

/// Repeats the listings until each unmatched record was unmatched in the previous ones too.
MirrorPlan plan_mirror(const PublisherContext& context, const MirrorSyncOptions& options) {
  MirrorPlan plan;
  MirrorSelection selection;
  for (int count = 0; count == 0 || (count < kMaxListingCount && !plan.undecided_record_paths.empty());
       ++count) {
    plan = {.listing_time = get_unix_timestamp()};
    const MirrorSelection previous =
        std::exchange(selection, list_and_select(context, options, plan.warnings));
    for (const auto& record : selection.unmatched_records) {
      if (!previous.unmatched_records.contains(record)) plan.undecided_record_paths.push_back(record.first);
    }
  }
  plan.versions = std::move(selection.versions);
  if (!selection.refused_names.empty()) {
    plan.warnings.push_back(
        fmt::format("the origins do not serve {} of the versions that --trust covers, such as {}, so the "
                    "mirror omits them",
                    selection.refused_names.size(), *selection.refused_names.begin()));
  } else if (plan.versions.empty()) {
    plan.warnings.push_back(fmt::format(
        "--trust covers no released version under {}, so the mirror becomes empty", options.name_prefix));
  }
  return plan;
}

}  // namespace

bool have_equal_records(const MirrorPlan& left, const MirrorPlan& right) {
  return std::ranges::equal(
      left.versions, right.versions, [](const MirroredVersion& one, const MirroredVersion& other) {
        return one.contents == other.contents &&
               std::ranges::equal(one.names, other.names, {}, &MirroredName::record, &MirroredName::record);
      });
}

MirrorPlan MirrorPlanner::make_plan() {
  cancel_background_plan();
  start_time_ = get_current_time();
  MirrorPlan plan = plan_mirror(*context_, *options_);
  schedule_next_plan();
  return plan;
}

std::optional<MirrorPlan> MirrorPlanner::poll_plan() {
  if (!background_plan_.valid() && get_current_time() >= next_start_time_) {
    PublisherContext context = context_->copy_without_handlers();
    context.is_cancelled = is_background_plan_cancelled_ = std::make_shared<std::atomic<bool>>();
    start_time_ = get_current_time();
    background_plan_ = std::async(std::launch::async, plan_mirror, context, std::cref(*options_));
  }
  if (!background_plan_.valid() || background_plan_.wait_for(0s) != std::future_status::ready)
    return std::nullopt;
  try {
    schedule_next_plan();
    return background_plan_.get();
  } catch (const CommandError& /*error*/) {
    next_start_time_ = get_current_time() + kMinPlanPause;  // The copy reports a lasting outage.
    return std::nullopt;
  }
}

void MirrorPlanner::cancel_background_plan() {
  if (!background_plan_.valid()) return;
  *is_background_plan_cancelled_ = true;
  background_plan_ = {};
}

void MirrorPlanner::schedule_next_plan() {
  const TimePoint now = get_current_time();
  next_start_time_ = now + std::max(kMinPlanPause, kPlanPauseFactor * (now - start_time_));
}

}  // namespace rankcast
