#include "studio_operations/publisher_context.hpp"

#include <mutex>
#include <thread>

#include "config/key_files.hpp"
#include "origin_client/listing_node.hpp"
#include "origin_client/name_change_node.hpp"
#include "origin_client/store_request_node.hpp"

namespace rankcast {
namespace {

constexpr Duration kListingRetryDelay = 200ms;
constexpr Duration kMaxRelayDuration = 24h;
constexpr Duration kMinLateListingTimeout = 2s;

enum class ListingCount : uint8_t { kFirst, kAll };

FaceTableOptions make_listing_face_options(const PublisherContext& context, Role role) {
  return make_face_options(role, role == Role::kPublisher ? context.identity : nullptr);
}

/// Sets `is_unconfirmed` if the origin has listed the names without a read quorum.
Result<std::vector<PublicationInfo>> list_origin_publications(const ListingOptions& options,
                                                              const std::function<bool()>& should_stop,
                                                              bool& is_unconfirmed) {
  is_unconfirmed = false;
  EventLoop loop;
  add_default_socket(loop);
  loop.add_periodic_task(20ms, [](TimePoint /*now*/) {});  // Wakes the loop to call `should_stop`.
  ListingNode node(options);
  loop.run_node(node, [&] { return node.get_result() || should_stop(); });
  if (!node.get_result()) return make_error(ErrorCode::kOther, "interrupted");
  RANKCAST_RETURN_IF_ERROR(*node.get_result());
  is_unconfirmed = !node.is_confirmed_by_origins();
  if (is_unconfirmed)
    return make_error(ErrorCode::kUnavailable,
                      "no read quorum of the origins has confirmed the list of names");
  return *node.get_result();
}

/// Repeats an unconfirmed listing for the timeout of `options`, and calls `prepare_repeat` before each
/// repeat.
Result<std::vector<PublicationInfo>> list_confirmed_publications(
    const ListingOptions& options, const PublisherContext& context, const std::function<bool()>& should_stop,
    const std::function<void()>& prepare_repeat) {
  bool is_unconfirmed = false;
  auto listing = list_origin_publications(options, should_stop, is_unconfirmed);
  const auto end_time = std::chrono::steady_clock::now() + options.timeout;
  while (is_unconfirmed && !should_stop() && std::chrono::steady_clock::now() < end_time) {
    prepare_repeat();
    std::this_thread::sleep_for(kListingRetryDelay);
    ListingOptions repeat_options = options;
    repeat_options.faces = make_listing_face_options(context, options.faces.role);
    listing = list_origin_publications(repeat_options, should_stop, is_unconfirmed);
  }
  return listing;
}

/// Connects the origins with each other until a stop is requested.
void relay_routing_messages(const std::stop_token& stop_token, const PublisherContext& context) try {
  EventLoop loop;
  add_default_socket(loop);
  loop.add_periodic_task(20ms, [](TimePoint /*now*/) {});
  NameChangeNode node({make_face_options(Role::kPublisher, context.identity),
                       context.origins,
                       {.proposer_options = {.private_key = context.private_key}},
                       kMaxRelayDuration});
  node.disable_requests();
  loop.run_node(node, [&] { return stop_token.stop_requested(); });
} catch (const std::exception& /*error*/) {
  return;  // The listing stays unconfirmed, and reports that.
}

// It asks each origin separately, so that an isolated one cannot supply a page of a confirmed listing.
std::vector<OriginListing> run_listings(const PublisherContext& context, const std::string& name_prefix,
                                        Role role, const std::shared_ptr<Credentials>& credentials,
                                        ListingCount count) {
  using Clock = std::chrono::steady_clock;
  context.check_cancellation();
  const Clock::time_point start_time = Clock::now();
  std::atomic<Clock::time_point> end_time = Clock::time_point::max();
  std::once_flag end_time_flag;
  const auto set_end_time = [&] {
    const Clock::time_point now = Clock::now();
    end_time = count == ListingCount::kFirst
                   ? now
                   : now + std::max<Duration>(kMinLateListingTimeout, now - start_time);
  };
  std::once_flag relay_flag;
  std::jthread relay;  // It stops after the calls have ended.
  const auto start_relay = [&] {
    std::call_once(relay_flag, [&] { relay = std::jthread(relay_routing_messages, std::cref(context)); });
  };
  std::vector<std::future<Result<std::vector<PublicationInfo>>>> calls;
  for (const OriginEndpoint& endpoint : context.origins) {
    const ListingOptions options{.faces = make_listing_face_options(context, role),
                                 .endpoints = {endpoint},
                                 .query = name_prefix,
                                 .timeout = context.timeout,
                                 .credentials = credentials};
    calls.push_back(std::async(std::launch::async, [&, options] {
      auto listing = list_confirmed_publications(
          options, context, [&] { return Clock::now() >= end_time.load() || *context.is_cancelled; },
          start_relay);
      if (listing) std::call_once(end_time_flag, set_end_time);
      return listing;
    }));
  }
  std::vector<OriginListing> listings;
  Error error;
  for (size_t index = 0; index < calls.size(); ++index) {
    if (auto listing = context.wait_for_call(calls[index])) {
      listings.push_back({context.origins[index], std::move(*listing)});
    } else {
      error = listing.error();
    }
  }
  if (listings.empty()) throw CommandError(error);
  return listings;
}

template <class OriginCommandNode>
void run_origin_node(const PublisherContext& context, OriginCommandNode& node) {
  context.check_cancellation();
  EventLoop loop;
  add_default_socket(loop);
  loop.add_recurring_task(kFirstWaitReportDelay, [&](TimePoint /*now*/) {
    if (!context.report_progress(
            {.label = "waiting", .note = describe_stalled_origin(node.get_origins().get_statuses())}))
      loop.request_stop();
    return kProgressInterval;
  });
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  if (!node.get_result())
    throw CommandError({ErrorCode::kOther, "interrupted; the change may still take effect"});
}

}  // namespace

NameChangeOutcome run_name_change(const PublisherContext& context, const NameChangeRequest& request) {
  NameChangeNode node(
      {make_face_options(Role::kPublisher, context.identity), context.origins, request, context.timeout});
  run_origin_node(context, node);
  return {get_or_throw(*node.get_result()), node.get_origins().get_statuses(), node.find_pending_vote(),
          node.get_revocations().list_revocations()};
}

StoreRequestOutcome run_store_request(const PublisherContext& context, const PublishMessage& request,
                                      size_t store_count) {
  StoreRequestNode node({make_face_options(Role::kPublisher, context.identity), context.origins, request,
                         context.timeout, store_count});
  run_origin_node(context, node);
  if (const Result<>& result = *node.get_result(); !result) throw CommandError(result.error());
  StoreRequestOutcome outcome{.origins = node.get_origins().get_statuses()};
  for (const OriginSession& session : node.get_origins().get_sessions())
    outcome.replies.push_back(session.replies);
  return outcome;
}

RecordSet read_name(const PublisherContext& context, const std::string& name) {
  return run_name_change(context, make_read_request(name, context.private_key)).records;
}

RecordSet look_up_name(const PublisherContext& context, const std::string& name) {
  return run_name_change(context, make_lookup_request(name, context.private_key)).records;
}

std::vector<PublicationInfo> list_publications(const PublisherContext& context,
                                               const std::string& name_prefix) {
  return std::move(run_listings(context, name_prefix, Role::kPublisher, nullptr, ListingCount::kFirst)
                       .front()
                       .publications);
}

std::vector<OriginListing> list_each_origin(const PublisherContext& context, const std::string& name_prefix,
                                            Role role, const std::shared_ptr<Credentials>& credentials) {
  return run_listings(context, name_prefix, role, credentials, ListingCount::kAll);
}

std::vector<Manifest> list_manifests(const PublisherContext& context, const std::string& name_prefix) {
  std::vector<Manifest> manifests;
  for (const PublicationInfo& publication : list_publications(context, name_prefix)) {
    if (!publication.channel) manifests.push_back(publication.manifest);
  }
  return manifests;
}

void add_default_socket(EventLoop& loop) { loop.add_socket(get_or_throw(UdpSocket::open({}))); }

}  // namespace rankcast
