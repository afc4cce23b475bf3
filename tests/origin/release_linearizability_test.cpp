// Releases, postponements, repeated publishes and channel changes overlap a scheduled release and its switch.
// Half of the commands are killed, at times that cover every step of a vote. RANKCAST_SEED_COUNT and
// RANKCAST_FIRST_SEED select the seeds, as in linearizability_test.cpp.
#include "tests/origin/history_faults.hpp"
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kReleaseShardCount = 4;
constexpr const char* kLiveChannel = "/game/live";
constexpr const char* kPublicName = "/game/public";

/// A command or a resolve. Times are Unix times in microseconds.
struct ReleaseOperation {
  uint64_t start_time = 0;
  uint64_t end_time = UINT64_MAX;        ///< Set by a success that the origins have confirmed.
  std::optional<uint64_t> release_time;  ///< The argument of a release.
  std::optional<bool> is_public;         ///< The result of a resolve of kTestName.
  std::optional<uint64_t> channel_version;
};

class ReleaseHistory : private ReleaseFixture {
 public:
  explicit ReleaseHistory(uint64_t seed)
      : ReleaseFixture(2 + (seed / kReleaseShardCount % 4)), random_(seed) {}

  void run_history() {
    HistoryFaults faults(cluster, all_origins.size(), random_(), HistoryBug::kNone);
    schedule_release();
    const bool has_faults = random_.sample_below(2) == 0;
    for (uint64_t step_count = 4 + random_.sample_below(24); step_count > 0; --step_count) {
      start_random_operation();
      if (has_faults && random_.sample_below(16) == 0) faults.inject_fault();
      advance_operations(from_seconds(random_.sample_log_uniform(0.002, 0.3)));
    }
    faults.end_faults();
    advance_operations(has_faults ? 12s : 3s);
    // These complete the votes of killed commands.
    for (const char* name : {kLiveChannel, kTestName})
      EXPECT_THAT(cluster.change_name(make_lookup_request(name, kTestPrivateKey), all_origins), is_success());
    start_resolve(kTestName);
    start_resolve(kLiveChannel);
    advance_operations(1s);
    start_channel_set(kNoDeadline);
    advance_operations(3s);
    for (const ReleaseOperation& operation : operations_ | std::views::reverse | std::views::take(3))
      EXPECT_NE(operation.end_time, UINT64_MAX) << "an operation fails without any fault";
    EXPECT_EQ(network.get_busy_loop_count(), 0);
    for (const ReleaseOperation& operation : operations_) check_operation(operation);
  }

 private:
  struct RunningCommand {
    HostId host{};
    std::shared_ptr<Node> node;
    TimePoint kill_time;
    std::function<bool()> take_result;  ///< Returns true if the operation has ended.
  };

  TestPublisher& add_embargoed_publisher() {
    TestPublisher& publisher = cluster.add_publisher(Bytes(7), all_origins);
    publisher.options.embargo_salt = Digest{};
    publisher.options.timestamp = cluster.get_timestamp();
    return publisher;
  }

  void schedule_release() {
    const auto change_name = [this](const NameChangeRequest& request) {
      return cluster.change_name(request, all_origins).value();
    };
    ASSERT_THAT(cluster.publish_content(Bytes(5), all_origins, kPublicName), is_success());
    ASSERT_THAT(cluster.finish_publish(add_embargoed_publisher()), is_success());
    public_records_ = change_name(make_lookup_request(kPublicName, kTestPrivateKey));
    const NameRecord record = make_scheduled_switch(
        change_name(make_channel_request(kLiveChannel, {kPublicName}, public_records_, 1, kTestPrivateKey)),
        {kTestName}, change_name(make_lookup_request(kTestName, kTestPrivateKey)), kTestPrivateKey);
    for (const size_t index : {0, 1})
      ASSERT_THAT(cluster.send_store_request(index, ScheduledSwitch{record}), is_success());
    for (const size_t index : all_origins) {
      router_hosts_.push_back(add_router({index}));
      start_console(kLiveChannel, {router_hosts_.back()}, make_resolve_options(UINT64_MAX));
    }
    start_release(cluster.get_timestamp() + (4s / 1us), kNoDeadline);
    advance_operations(4s - from_seconds(random_.sample_log_uniform(0.1, 1)));
    // Few random kills and releases fall between an accept and its commit.
    const uint64_t now = cluster.get_timestamp();
    if (const uint64_t kind = random_.sample_below(3); kind == 0) {
      operations_.push_back({.start_time = now, .release_time = now + (1h / 1us)});
      kill_after_votes(make_release_request({kTestName}, now + (1h / 1us), kTestPrivateKey), {0});
    } else if (kind == 1) {
      kill_after_votes(
          make_channel_request(kLiveChannel, {kPublicName}, public_records_, now, kTestPrivateKey), {0});
    } else {
      start_release(kImmediateRelease, kNoDeadline);
      advance_operations(2ms * random_.sample_below(8));
      start_channel_set(kNoDeadline);
    }
    advance_operations(from_seconds(random_.sample_log_uniform(0.01, 1)));
  }

  ResolveOptions make_resolve_options(uint64_t after_channel_version) {
    return {.embargo_policy = EmbargoPolicy::kAccept,
            .after_channel_version = after_channel_version,
            .save_channel_record = [this](const NameRecord& record) {
              add_channel_record(record);
              return Result<>{};
            }};
  }

  void add_channel_record(const NameRecord& record) {
    const NameChange& change =
        channel_changes_.try_emplace(record.sequence_number, record.change).first->second;
    EXPECT_TRUE(change == record.change) << "two records have the version " << record.sequence_number;
  }

  void start_random_operation() {
    const TimePoint kill_time =
        network.get_time() + (random_.sample_below(2) == 0 ? 1ms * (10 + random_.sample_below(50)) : 2s);
    const uint64_t kind = random_.sample_below(20);
    if (kind == 0) {
      start_release(kImmediateRelease, kill_time);
    } else if (kind < 3) {
      start_release(cluster.get_timestamp() + (random_.sample_below(2) == 0 ? 1h : 500ms) / 1us, kill_time);
    } else if (kind < 5) {
      TestPublisher& publisher = add_embargoed_publisher();
      start_node({}, publisher.host,
                 std::make_shared<PublisherNode>(publisher.options, publisher.disk,
                                                 network.get_executor(publisher.host)),
                 kill_time, [](const auto& /*manifest*/, ReleaseOperation& /*operation*/) {});
    } else if (kind < 8) {
      start_channel_set(kill_time);
    } else {
      start_resolve(kind < 15 ? kTestName : kLiveChannel);
    }
  }

  void start_release(uint64_t release_time, TimePoint kill_time) {
    start_command({.release_time = release_time},
                  make_release_request({kTestName}, release_time, kTestPrivateKey), kill_time);
  }

  void start_channel_set(TimePoint kill_time) {
    const uint64_t timestamp = cluster.get_timestamp();
    start_command(
        {}, make_channel_request(kLiveChannel, {kPublicName}, public_records_, timestamp, kTestPrivateKey),
        kill_time);
  }

  void start_command(const ReleaseOperation& operation, const NameChangeRequest& request,
                     TimePoint kill_time) {
    const NameChangeOptions options{cluster.make_face_options(Role::kPublisher),
                                    cluster.get_endpoints(all_origins), request};
    start_node(operation, cluster.add_host(all_origins), std::make_shared<NameChangeNode>(options), kill_time,
               [this](const RecordSet& records, ReleaseOperation& ended) {
                 const ChannelPointer* pointer = records.find_channel_pointer();
                 if (pointer == nullptr) return;
                 EXPECT_EQ(pointer->timestamp, ended.start_time)
                     << "a command reports the record of another one";
                 add_channel_record(*records.find_current_record());
                 ended.channel_version = records.get_sequence_number();
               });
  }

  template <class CommandNode, class Handler>
  void start_node(ReleaseOperation operation, HostId host, const std::shared_ptr<CommandNode>& node,
                  TimePoint kill_time, Handler handle_success) {
    operation.start_time = cluster.get_timestamp();
    network.start_node(host, *node);
    running_.push_back(
        {host, node, kill_time, [this, node, handle_success, started = &operations_.emplace_back(operation)] {
           const auto& result = node->get_result();
           if (result && *result && started->end_time == UINT64_MAX) {
             started->end_time = cluster.get_timestamp();
             handle_success(**result, *started);
           }
           return result.has_value();
         }});
  }

  void start_resolve(const std::string& name) {
    const HostId router_host = router_hosts_[random_.sample_below(router_hosts_.size())];
    resolves_.emplace_back(
        &start_console(name, {router_host}, make_resolve_options(0)),
        &operations_.emplace_back(ReleaseOperation{.start_time = cluster.get_timestamp()}));
  }

  bool take_resolve_result(const FetchNode& console, ReleaseOperation& operation) {
    if (!console.get_result()) return false;
    if (!*console.get_result() || !console.get_progress().is_confirmed_by_origins) return true;
    operation.end_time = cluster.get_timestamp();
    if (console.get_manifest()->name == kTestName)
      operation.is_public = !console.get_manifest()->is_embargoed();
    if (const uint64_t version = console.get_resolution().channel_version; version > 0)
      operation.channel_version = version;
    return true;
  }

  void advance_operations(Duration duration) {
    for (const TimePoint end_time = network.get_time() + duration; network.get_time() < end_time;) {
      network.run_for(2ms);
      std::erase_if(resolves_, [this](const auto& resolve) {
        return take_resolve_result(*resolve.first, *resolve.second);
      });
      std::erase_if(running_, [this](const RunningCommand& command) {
        const bool has_ended = command.take_result() || network.get_time() >= command.kill_time;
        if (has_ended) network.stop_node(command.host);
        return has_ended;
      });
    }
  }

  /// Returns whether `release` can have made the name public before `time`.
  [[nodiscard]] bool can_have_released(const ReleaseOperation& release, uint64_t time) const {
    const auto replaces_schedule = [&](const ReleaseOperation& other) {
      return other.release_time && other.start_time > release.end_time &&
             other.end_time < *release.release_time;
    };
    return release.release_time && std::max(release.start_time, *release.release_time) <= time &&
           std::ranges::none_of(operations_, replaces_schedule);
  }

  void check_operation(const ReleaseOperation& operation) const {
    SCOPED_TRACE(fmt::format("the operation that starts at {}", operation.start_time));
    const auto is_cause = [&](const ReleaseOperation& other) {
      return can_have_released(other, operation.end_time);
    };
    EXPECT_TRUE(operation.is_public != true || std::ranges::any_of(operations_, is_cause))
        << "an early release";
    for (const ReleaseOperation& earlier : operations_) {
      if (earlier.end_time >= operation.start_time) continue;
      const bool was_public = earlier.is_public == true || earlier.release_time == kImmediateRelease;
      EXPECT_FALSE(was_public && operation.is_public == false) << "a release is undone";
      EXPECT_GE(operation.channel_version.value_or(UINT64_MAX), earlier.channel_version.value_or(0));
    }
  }

  Random random_;
  RecordSet public_records_;
  std::vector<HostId> router_hosts_;
  std::deque<ReleaseOperation> operations_;
  std::vector<RunningCommand> running_;
  std::vector<std::pair<const FetchNode*, ReleaseOperation*>> resolves_;
  std::map<uint64_t, NameChange> channel_changes_;  ///< By version.
};

class ReleaseLinearizabilityTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ReleaseLinearizabilityTest, HoldsWithKilledCommandsAndFaults) {
  const uint64_t first_seed = get_environment_integer("RANKCAST_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_integer("RANKCAST_SEED_COUNT", 48);
  for (uint64_t seed = first_seed + GetParam(); seed < end_seed; seed += kReleaseShardCount) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ReleaseHistory(seed).run_history();
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, ReleaseLinearizabilityTest, testing::Range(uint64_t{0}, kReleaseShardCount));

}  // namespace
}  // namespace rankcast::testbed
