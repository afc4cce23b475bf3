#include "config/key_files.hpp"
#include "library/exception.hpp"
#include "rankcast/publish.hpp"
#include "studio_operations/channel_operations.hpp"
#include "studio_operations/endpoint_lookup.hpp"
#include "studio_operations/name_operations.hpp"
#include "studio_operations/version_publish.hpp"

namespace rankcast::studio {

/// What the calls of one Publisher share.
struct SharedContext {
  PublisherContext context;  ///< Its origins are those that the constructor has resolved.
  std::vector<std::string> addresses;
};

namespace {

using client::check_argument;
using client::unwrap_result;

/// Calls `operation` with a context of its own, and converts its exceptions. Each call resolves the origins,
/// because a Publisher outlives DNS answers and failures.
template <class Operation>
auto run_operation(const SharedContext& shared, const Operation& operation, size_t required_origin_count = 1,
                   size_t preferred_origin_count = 1) {
  PublisherContext context = shared.context;
  context.is_cancelled = std::make_shared<std::atomic<bool>>();
  try {
    context.origins =
        resolve_endpoints(shared.addresses, {required_origin_count, context.timeout, context.handle_warning,
                                             std::bind_front(&PublisherContext::report_progress, &context),
                                             context.origins, preferred_origin_count});
    return operation(context);
  } catch (const CommandError& error) {
    throw Exception(*context.is_cancelled ? Status::kCancelled : client::to_status(error.get_code()),
                    error.what());
  } catch (const std::system_error& error) {
    throw Exception(Status::kOtherError, error.what());
  }
}

SharedContext load_context(const Options& options) {
  check_argument(!options.origins.empty(), "origins is empty");
  check_argument(options.identity_path.empty() != options.network_key_path.empty(),
                 "exactly one of identity_path and network_key_path is required");
  PublisherContext context{
      .identity = unwrap_result(load_publisher_identity(options.identity_path, options.network_key_path)),
      .private_key = unwrap_result(load_private_key(options.private_key_path)),
      .timeout = client::convert_duration("timeout", options.timeout),
      .address_count = options.origins.size()};
  if (options.on_warning) context.handle_warning = options.on_warning;
  if (options.on_progress) {
    context.handle_progress = [on_progress = options.on_progress](const ProgressSample& sample) {
      return on_progress({sample.label, sample.completed_bytes, sample.total_bytes, sample.note});
    };
  }
  return {run_operation({context, options.origins}, [](const PublisherContext& copy) { return copy; }),
          options.origins};
}

std::uint64_t run_set_channel(const SharedContext& shared_context, const std::string& channel,
                              const std::string& name, SwitchTime switch_time) {
  return run_operation(
      shared_context,
      [&](const PublisherContext& context) {
        return set_channel(context, get_or_throw(parse_publishable_name(channel)),
                           get_or_throw(parse_content_reference(name)), switch_time)
            .channel_version;
      },
      1, switch_time == SwitchTime::kAtRelease ? kRequiredStoreCount : 1);
}

/// The repair of a delta chain uploads to kRequiredStoreCount origins.
void run_unpublish(const SharedContext& shared_context, const std::string& name, LiveChannelPolicy policy) {
  const auto operation = [&](const PublisherContext& context) {
    unpublish_name(context, get_or_throw(parse_content_reference(name)), policy);
  };
  run_operation(shared_context, operation, 1, kRequiredStoreCount);
}

PublishRequest convert_publish_request(const Request& request) {
  const int level = request.compression_level.value_or(1);
  check_argument(level >= 1 && level <= kMaxCompressionLevel,
                 "compression_level is {}, but must be from 1 to {}", level, kMaxCompressionLevel);
  return {request.source_path,
          request.name,
          {request.base_names,
           request.trusted_key_files,
           request.compression_level,
           request.is_embargoed,
           {request.product, request.component, request.adopted_names, request.priority},
           request.excluded_patterns}};
}

/// A time after the year 2262 becomes the last one that the clock can represent.
std::chrono::system_clock::time_point convert_timestamp(uint64_t timestamp) {
  constexpr uint64_t kMaxTimestamp = std::chrono::system_clock::duration::max() / 1us;
  return std::chrono::system_clock::time_point(std::chrono::microseconds(std::min(timestamp, kMaxTimestamp)));
}

}  // namespace

struct Publisher::Context : SharedContext {};

Publisher::Publisher(const Options& options)
    : context_(std::make_shared<Context>(Context{load_context(options)})) {}

std::vector<UpdatePreview> Publisher::preview_version(const Request& request) const {
  const PublishRequest converted = convert_publish_request(request);
  const PackedSource tree = run_operation(*context_, [&](const PublisherContext& context) {
    return rankcast::preview_version(context, converted);
  });
  std::vector<UpdatePreview> updates;
  for (const auto& update : tree.preview.value_or(VersionPreview()).updates)
    updates.push_back(
        {update.installed_name, update.is_replaced, update.download_bytes, update.deleted_paths});
  return updates;
}

Publication Publisher::publish_version(const Request& request) const {
  const PublishRequest converted = convert_publish_request(request);
  const auto [manifest, tree, origins, update_bytes] = run_operation(
      *context_,
      [&](const PublisherContext& context) { return rankcast::publish_version(context, converted); },
      kRequiredStoreCount);
  return {to_string(manifest.content_id), tree ? tree->summary.size_bytes : manifest.size_bytes,
          manifest.size_bytes, update_bytes.value_or(0)};
}

void Publisher::unpublish_name(const std::string& name) const {
  run_unpublish(*context_, name, LiveChannelPolicy::kRefuse);
}

void Publisher::force_unpublish_name(const std::string& name) const {
  run_unpublish(*context_, name, LiveChannelPolicy::kForce);
}

void Publisher::release_name(const std::string& name,
                             std::optional<std::chrono::system_clock::time_point> release_time) const {
  // A time in the wrong unit would release at once, which cannot be undone.
  check_argument(!release_time || *release_time >= std::chrono::sys_days(std::chrono::year(2000) / 1 / 1),
                 "the release time is before the year 2000; check its unit");
  run_operation(*context_, [&](const PublisherContext& context) {
    rankcast::release_name(context, get_or_throw(parse_content_reference(name)),
                           release_time ? release_time->time_since_epoch() / 1us : kImmediateRelease);
  });
}

std::uint64_t Publisher::set_channel(const std::string& channel, const std::string& name) const {
  return run_set_channel(*context_, channel, name, SwitchTime::kNow);
}

std::uint64_t Publisher::set_channel_at_release(const std::string& channel, const std::string& name) const {
  return run_set_channel(*context_, channel, name, SwitchTime::kAtRelease);
}

std::vector<EmbargoedBuild> Publisher::list_embargoed_builds(const std::string& name_prefix) const {
  return run_operation(*context_, [&](const PublisherContext& context) {
    std::vector<EmbargoedBuild> builds;
    for (const Manifest& manifest :
         rankcast::list_embargoed_builds(context, get_or_throw(parse_name_prefix(name_prefix)))) {
      builds.push_back({manifest.name, to_string(manifest.content_id), manifest.size_bytes,
                        convert_timestamp(manifest.timestamp)});
      if (const auto release_time = manifest.get_scheduled_time())
        builds.back().release_time = convert_timestamp(*release_time);
    }
    return builds;
  });
}

std::vector<ChannelChange> Publisher::list_channel_history(const std::string& channel) const {
  return run_operation(*context_, [&](const PublisherContext& context) {
    std::vector<ChannelChange> changes;
    for (const auto& change : rankcast::list_channel_history(context, get_or_throw(parse_name(channel)))) {
      changes.push_back({.version = change.version,
                         .name = change.target ? change.target->name : "",
                         .content_id = change.target ? to_string(*change.target->content_id) : "",
                         .is_scheduled = change.is_scheduled});
      if (change.timestamp) changes.back().set_time = convert_timestamp(*change.timestamp);
    }
    return changes;
  });
}

}  // namespace rankcast::studio
