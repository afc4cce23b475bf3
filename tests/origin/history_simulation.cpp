#include "tests/origin/history_simulation.hpp"

#include <list>
#include <nlohmann/json.hpp>
#include <numeric>

#include "forwarder/router.hpp"
#include "names/resolver.hpp"
#include "tests/origin/history_faults.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kOperationCount = 50;
constexpr size_t kMaxRunningOperations = 4;
constexpr size_t kMaxRestoreCount = 3;
constexpr int kContentCount = 5;
constexpr Duration kCommandTimeout = 5s;

/// The size identifies the content.
Bytes make_indexed_content(int content_index) { return make_content(1 + content_index); }

NameOutcome classify_failure(const Error& error) {
  if (error.code == ErrorCode::kConflict) return NameOutcome::kConflict;
  EXPECT_THAT(error.code, testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kUnavailable)) << error.message;
  return error.code == ErrorCode::kNotFound ? NameOutcome::kNotFound : NameOutcome::kUnknown;
}

/// Ends where a fetch would commit its output or fail.
struct ResolvingNode final : Node {
  explicit ResolvingNode(FaceTableOptions options)
      : faces(std::move(options)), resolver(faces, make_trust_store()) {
    resolver.resolve_name({kTestName}, [this](TimePoint /*now*/, const auto& manifest) {
      has_had_manifest |= manifest.has_value();
      latest = manifest;
    });
  }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint deadline = std::min({resolver.poll(now), faces.poll(now, sink)});
    if (!result && latest && (!*latest || resolver.is_record_confirmed())) result = latest;
    return deadline;
  }

  FaceTable faces;
  Resolver resolver;
  bool has_had_manifest = false;
  std::optional<Result<std::shared_ptr<const Manifest>>> latest;
  std::optional<Result<std::shared_ptr<const Manifest>>> result;
};

class HistorySimulation {
 public:
  HistorySimulation(uint64_t seed, HistoryBug bug)
      : random_(seed),
        all_origins_(
            bug == HistoryBug::kTwoOfFourDecide ? 4 : std::array{2, 3, 4, 4, 4, 5}[random_.sample_below(6)]),
        cluster_(all_origins_.size(), seed, sample_link()) {
    std::iota(all_origins_.begin(), all_origins_.end(), 0);
    // The origins reach each other directly, only through routers, or only through publishers.
    const uint64_t topology = random_.sample_below(5);
    for (const size_t index : all_origins_) {
      if (topology >= 2) cluster_.get_origin(index).options.peers.clear();
    }
    faults_.emplace(cluster_, all_origins_.size(), random_(), bug);
    routers_.resize(topology == 4 ? 0 : 2);
    for (TestRouter& router : routers_) {
      router.origins = &router == &routers_.front() ? all_origins_ : sample_origins(1);
      router.host = cluster_.add_host(router.origins);
      restart_router(router);
    }
  }

  HistoryRun run_history(size_t max_restore_count) && {
    Network& network = cluster_.get_network();
    const uint64_t fault_period = 3 + random_.sample_below(8);
    // A restore adds up to three operations.
    for (size_t started_count = 3 * max_restore_count;
         started_count < kOperationCount || !running_.empty();) {
      if (started_count < kOperationCount && running_.size() < kMaxRunningOperations) {
        ++started_count;
        start_random_operation();
      }
      if (random_.sample_below(fault_period) == 0) inject_fault();
      if (restore_count_ < max_restore_count && random_.sample_below(12) == 0)
        backups_.empty() ? back_up_origins() : restore_origins();
      if (is_router_paused_ && random_.sample_below(8) == 0) resume_router();
      run_until_an_operation_ends(from_seconds(random_.sample_log_uniform(0.005, 2)));
    }
    faults_->end_faults();
    if (is_router_paused_) resume_router();
    run_.disk_loss_count = faults_->get_disk_loss_count();
    network.run_for(12s);
    check_liveness();
    return std::move(run_);
  }

 private:
  struct TestRouter {
    HostId host{};
    OriginIndexes origins;
    std::unique_ptr<Router> router;
  };

  struct RunningOperation {
    NameOperation operation;
    HostId host{};
    std::shared_ptr<Node> node;
    Duration kill_time{};

    /// Returns true, and fills in the result, if the operation has ended.
    std::function<bool(NameOperation&)> take_result;
  };

  LinkParameters sample_link() {
    LinkParameters link = make_symmetric_link(50, 1ms * (2 + random_.sample_below(40)),
                                              0.02 * static_cast<double>(random_.sample_below(4)));
    link.uplink.jitter = 10ms * random_.sample_below(3);
    return link;
  }

  OriginIndexes sample_origins(size_t min_count) {
    OriginIndexes indexes = all_origins_;
    while (indexes.size() > min_count && random_.sample_below(2) == 0)
      indexes.erase(indexes.begin() + random_.sample_below(indexes.size()));
    return indexes;
  }

  /// The clocks of the publishers are up to a day apart.
  uint64_t sample_timestamp() { return cluster_.get_timestamp() + random_.sample_below(24h / 1us); }

  void restart_router(TestRouter& router) {
    cluster_.get_network().stop_node(router.host);
    router.router = cluster_.start_router(router.host, router.origins, make_trust_store());
  }

  void inject_fault() {
    ++run_.fault_count;
    faults_->inject_fault();
    // A router that keeps its catalog would hide a loss of records, unless a restore is to expose it.
    if (random_.sample_below(4) == 0 || !backups_.empty()) return;
    for (TestRouter& router : routers_) restart_router(router);
  }

  void back_up_origins() {
    for (const size_t index : all_origins_)
      backups_.emplace_back().copy_from(cluster_.get_origin(index).disk);
  }

  void restore_origins() {
    Network& network = cluster_.get_network();
    ++restore_count_;
    if (!routers_.empty() && !std::exchange(is_router_paused_, true))
      network.pause_node(routers_.front().host);
    NameOperation restore{NameOperationKind::kRestore, NameOutcome::kSuccess, 0, network.get_elapsed_time()};
    while (!running_.empty()) run_until_an_operation_ends(1s);
    faults_->restore_all_origins(backups_);
    if (!routers_.empty() && random_.sample_below(4) > 0) restart_router(routers_.back());
    recover_history();
    restore.end_time = network.get_elapsed_time();
    run_.operations.push_back(restore);
    if (!is_router_paused_ || random_.sample_below(2) == 0) return;
    // Any change of the name would hide that the router returns a lost record.
    for (const bool is_after_return : {false, true}) {
      if (is_after_return) resume_router();
      network.run_for(6s);
      start_resolve();
      while (!running_.empty()) run_until_an_operation_ends(1s);
    }
  }

  void recover_history() {
    if (const auto plan = cluster_.recover_history(all_origins_); !plan)
      run_.liveness_error += plan.error().message;
  }

  void resume_router() {
    is_router_paused_ = false;
    cluster_.get_network().resume_node(routers_.front().host);
  }

  void start_random_operation() {
    const uint64_t kind = random_.sample_below(10);
    const bool is_killed = random_.sample_below(6) == 0;
    const Duration lifetime =
        is_killed ? from_seconds(random_.sample_log_uniform(0.02, 1)) : 4 * kCommandTimeout;
    if (kind < 3) {
      start_publish(static_cast<int>(random_.sample_below(kContentCount)), sample_origins(2), lifetime);
    } else if (kind < 6) {
      start_unpublish(sample_origins(1), lifetime);
    } else {
      start_resolve();
    }
  }

  template <class CommandNode>
  void start_command(const NameOperation& operation, HostId host, const std::shared_ptr<CommandNode>& node,
                     Duration lifetime) {
    start_operation({operation, host, node, lifetime, [node](NameOperation& ended) {
                       const auto& result = node->get_result();
                       if (result)
                         ended.outcome = *result ? NameOutcome::kSuccess : classify_failure(result->error());
                       return result.has_value();
                     }});
  }

  void start_publish(int content_index, const OriginIndexes& indexes, Duration lifetime) {
    TestPublisher& publisher = cluster_.add_publisher(make_indexed_content(content_index), indexes);
    publisher.options.timestamp = sample_timestamp();
    publisher.options.timeout = kCommandTimeout;
    start_command({.kind = NameOperationKind::kPublish, .content_index = content_index}, publisher.host,
                  std::make_shared<PublisherNode>(publisher.options, publisher.disk,
                                                  cluster_.get_network().get_executor(publisher.host)),
                  lifetime);
  }

  void start_unpublish(const OriginIndexes& indexes, Duration lifetime) {
    const ContentReference reference{kTestName};
    const NameChangeRequest request = make_unpublish_request(reference, sample_timestamp(), kTestPrivateKey);
    const NameChangeOptions options{cluster_.make_face_options(Role::kPublisher),
                                    cluster_.get_endpoints(indexes), request, kCommandTimeout};
    start_command({.kind = NameOperationKind::kUnpublish}, cluster_.add_host(indexes),
                  std::make_shared<NameChangeNode>(options), lifetime);
  }

  void start_resolve() {
    Network& network = cluster_.get_network();
    const HostId host = network.add_host();
    const auto node = std::make_shared<ResolvingNode>(cluster_.make_face_options(Role::kClient));
    const size_t server_count = all_origins_.size() + routers_.size();
    for (const size_t index :
         std::set{random_.sample_below(server_count), random_.sample_below(server_count)}) {
      const HostId server =
          index < routers_.size() ? routers_[index].host : cluster_.get_origin(index - routers_.size()).host;
      node->faces.open_face(network.get_uplink_path(network.add_link(host, server, sample_link())));
    }
    start_operation({{}, host, node, kCommandTimeout, [this, node](NameOperation& ended) {
                       if (!node->result) return false;
                       if (node->has_had_manifest && !node->resolver.is_confirmed_by_origins()) {
                         ++run_.last_known_count;
                       } else if (const auto& manifest = *node->result) {
                         ended.outcome = NameOutcome::kSuccess;
                         ended.content_index = static_cast<int>((*manifest)->size_bytes) - 1;
                       } else {
                         ended.outcome = classify_failure(manifest.error());
                       }
                       return true;
                     }});
  }

  void start_operation(RunningOperation running) {
    running.operation.start_time = cluster_.get_network().get_elapsed_time();
    running.kill_time += running.operation.start_time;
    cluster_.get_network().start_node(running.host, *running.node);
    running_.push_back(std::move(running));
  }

  /// Returns whether an operation has ended. It only marks them, because it runs inside the network.
  bool end_operations() {
    const Duration now = cluster_.get_network().get_elapsed_time();
    bool has_ended = false;
    for (RunningOperation& running : running_) {
      if (running.operation.end_time == Duration() &&
          (running.take_result(running.operation) || now >= running.kill_time))
        running.operation.end_time = now;
      has_ended |= running.operation.end_time != Duration();
    }
    return has_ended;
  }

  void run_until_an_operation_ends(Duration timeout) {
    cluster_.get_network().run_until([this] { return end_operations(); }, timeout);
    end_operations();
    std::erase_if(running_, [this](const RunningOperation& running) {
      const NameOperation& operation = running.operation;
      if (operation.end_time == Duration()) return false;
      cluster_.get_network().stop_node(running.host);
      if (operation.kind != NameOperationKind::kResolve || operation.outcome != NameOutcome::kUnknown)
        run_.operations.push_back(operation);
      return true;
    });
  }

  void finish_operation(std::string_view description) {
    const size_t operation_count = run_.operations.size();
    while (!running_.empty()) run_until_an_operation_ends(1s);
    if (run_.operations.size() == operation_count || run_.operations.back().outcome == NameOutcome::kUnknown)
      run_.liveness_error += fmt::format("{} has no definite result. ", description);
  }

  void check_liveness() {
    // A write error and a power loss can make the last intact store look restored. That recovery may lose
    // nothing. With more origins, a catch-up that needs the command is a liveness error.
    if (all_origins_.size() == 2 && std::ranges::all_of(all_origins_, [this](size_t index) {
          const nlohmann::json state = cluster_.get_origin(index).node->get_status().at("voting").at("state");
          return state != "current" && state != "intact";
        })) {
      ++run_.unplanned_recovery_count;
      recover_history();
    }
    // This precedes every command, because a command completes the vote that a killed one has left.
    if (!routers_.empty()) {
      start_resolve();
      finish_operation("the first resolve");
    }
    start_publish(kContentCount, all_origins_, 60s);
    finish_operation("the first publish");
    start_unpublish(all_origins_, 60s);
    finish_operation("the unpublish");
    start_publish(kContentCount + 1, all_origins_, 60s);
    finish_operation("the second publish");
    if (!routers_.empty()) {
      start_resolve();
      finish_operation("the second resolve");
    }
    if (const Result<Bytes> content = cluster_.fetch_content(all_origins_); !content) {
      run_.liveness_error += content.error().message;
    } else if (*content != make_indexed_content(kContentCount + 1)) {
      run_.liveness_error += "the last fetch returned different bytes";
    }
    if (cluster_.get_network().get_busy_loop_count() > 0)
      run_.liveness_error += "a node polls in a busy loop";
  }

  Random random_;
  OriginIndexes all_origins_;
  OriginCluster cluster_;
  std::optional<HistoryFaults> faults_;
  std::vector<TestRouter> routers_;
  std::list<RunningOperation> running_;
  std::deque<SimulatedFileSystem> backups_;
  size_t restore_count_ = 0;
  bool is_router_paused_ = false;
  HistoryRun run_;
};

}  // namespace

HistoryRun simulate_history(uint64_t seed, HistoryBug bug) {
  return HistorySimulation(seed, bug).run_history(0);
}

HistoryRun simulate_history_with_restores(uint64_t seed) {
  return HistorySimulation(seed, HistoryBug::kNone).run_history(kMaxRestoreCount);
}

}  // namespace rankcast::testbed
