// Random histories with restores of any backup, and restarts of any node between any two steps. Each
// acknowledged change that a router has seen must be in effect after `recover-history`, or listed as lost.
// RANKCAST_SEED_COUNT sets the number of seeds over all shards, and RANKCAST_FIRST_SEED the first of them.
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kModelShardCount = 16;
constexpr size_t kModelOriginCount = 3;
constexpr PrivateKey kLaterKey{{7}};

TrustStore make_full_trust_store() {
  TrustStore trust_store = make_trust_store();
  trust_store.add_key(derive_public_key(kLaterKey));
  return trust_store;
}

struct VersionState {
  std::optional<Manifest> manifest;  ///< Empty before the first publish, and after an unpublish.
  bool is_embargoed = false;
  bool is_lost = false;  ///< A recovery has listed it. The recovery of another backup can import it.
};

struct ChannelState {
  std::string target_name;  ///< Empty if the channel does not resolve.
  std::set<std::string> earlier_target_names{""};
  std::string switch_target_name;
  bool may_have_lost_switch = false;  ///< No router knows a switch.
  bool is_lost = false;
};

class RestoreModel : private ReleaseFixture {
 public:
  explicit RestoreModel(uint64_t seed) : ReleaseFixture(kModelOriginCount), random_(seed) {
    for (const size_t index : all_origins) {
      cluster.get_origin(index).options.get_unix_time = [this](TimePoint /*now*/) { return get_unix_time(); };
    }
    start_origins(make_full_trust_store());
    parent_.host = cluster.add_host(all_origins);
    for (const OriginEndpoint& endpoint : cluster.get_endpoints(all_origins))
      parent_.peers.push_back(endpoint.address);
    edge_.host = network.add_host();
    network.add_link(edge_.host, parent_.host,
                     make_symmetric_link(200, 1ms * (4 + random_.sample_below(400))));
    edge_.peers = {network.get_address(parent_.host)};
    restart_router(parent_);
    restart_router(edge_);
  }

  ~RestoreModel() {
    for (const HostId host : {parent_.host, edge_.host}) network.stop_node(host);
  }

  void run_history() {
    back_up_stores();
    for (int round = 0; round < 2 && !testing::Test::HasFailure(); ++round) {
      for (int count = 0; count < 14; ++count)
        random_.sample_below(5) == 0 ? back_up_stores() : change_name();
      network.run_for(5s);
      restore_and_recover();
      check_versions();
      check_channels();
    }
    for (const auto& [name, version] : versions_) {
      if (version.manifest && version.is_embargoed && !version.is_lost) release_version(name);
    }
    EXPECT_EQ(network.get_busy_loop_count(), 0);
  }

  [[nodiscard]] const std::string& get_trace() const { return trace_; }

 private:
  struct ModelRouter {
    HostId host{};
    std::vector<SocketAddress> peers;
    SimulatedFileSystem disk;
    std::unique_ptr<Router> router;
  };

  using Backup = std::array<SimulatedFileSystem, kModelOriginCount>;

  [[nodiscard]] uint64_t get_unix_time() const { return cluster.get_timestamp() + (500'000h / 1us); }
  void add_trace(const std::string& step) { trace_ += "\n  " + step; }

  template <class Map>
  auto& sample_item(Map& items) {
    return *std::next(items.begin(), random_.sample_below(items.size()));
  }

  void restart_router(ModelRouter& router) {
    network.stop_node(router.host);
    router.disk.cut_power();
    const StateDirectoryOptions state{&router.disk, &network.get_executor(router.host), "/state"};
    router.router =
        Router::create({.faces = cluster.make_face_options(Role::kRouter), .state_directory = state},
                       make_full_trust_store())
            .value();
    router.router->set_peers(router.peers);
    network.start_node(router.host, router.router->get_worker(0));
  }

  void start_origins(const TrustStore& trust_store) {
    for (const size_t index : all_origins) cluster.stop_origin(index);
    for (const size_t index : all_origins) {
      cluster.get_origin(index).options.trust_store = trust_store;
      cluster.restart_origin(index);
    }
  }

  RecordSet read_records(const std::string& name) {
    return cluster.change_name(make_read_request(name, kTestPrivateKey), all_origins).value();
  }

  std::string read_target(const std::string& channel_name) {
    const RecordSet records = read_records(channel_name);
    const auto manifests =
        resolve_reference({channel_name}, records, read_records(records.follow_channel({channel_name}).name));
    return manifests.empty() ? "" : manifests.front()->name;
  }

  /// The backup of a running origin can have the content files of an earlier time than its records.
  void back_up_stores() {
    network.run_for(1s);
    const bool is_live = !backups_.empty() && random_.sample_below(3) == 0;
    add_trace(fmt::format("backup {}{}", backups_.size(), is_live ? " with earlier content" : ""));
    Backup& backup = backups_.emplace_back();
    const std::filesystem::path directory = get_content_directory(kStoreDirectory);
    for (const size_t index : all_origins) {
      backup.at(index).copy_from(cluster.get_origin(index).disk);
      const auto file_names = backup.at(index).list_directory(directory).value();
      for (const std::string& file_name : file_names) {
        if (is_live && !backups_[backups_.size() - 2].at(index).read_file(directory / file_name)) {
          EXPECT_THAT(backup.at(index).remove_file(directory / file_name), is_success());
        }
      }
    }
  }

  void change_name() {
    auto& [name, version] = sample_item(versions_);
    auto& [channel_name, channel] = sample_item(channels_);
    const uint64_t kind = random_.sample_below(6);
    if (!version.manifest || version.is_lost) {
      publish_version(name);
    } else if (kind == 0) {
      EXPECT_THAT(cluster.change_name(make_unpublish(name), all_origins), is_success());
      apply_unpublish(name);
    } else if (kind == 1 && version.is_embargoed) {
      release_version(name);
    } else {
      set_channel(channel_name, name, version.is_embargoed);
    }
  }

  void publish_version(const std::string& name) {
    const bool is_embargoed = random_.sample_below(2) == 0;
    add_trace(fmt::format("publish {}{}", name, is_embargoed ? " under embargo" : ""));
    const Bytes content = make_content(100, random_());
    const Digest salt = compute_sha256(content);
    TestPublisher& publisher = cluster.add_publisher(
        is_embargoed ? encrypt_frame(derive_release_key(kTestPrivateKey, name, salt), content) : content,
        all_origins, name);
    if (is_embargoed) publisher.options.embargo_salt = salt;
    forget_target(name);
    versions_[name] = {cluster.finish_publish(publisher).value(), is_embargoed};
  }

  NameChangeRequest make_unpublish(const std::string& name) {
    add_trace("unpublish " + name);
    return make_unpublish_request({name}, cluster.get_timestamp(),
                                  random_.sample_below(2) == 0 ? kLaterKey : kTestPrivateKey);
  }

  void apply_unpublish(const std::string& name) {
    versions_[name] = {};
    forget_target(name);
  }

  void forget_target(const std::string& name) {
    for (auto& [channel_name, channel] : channels_) {
      if (channel.switch_target_name == name) channel.switch_target_name.clear();
      if (channel.target_name == name) channel.target_name.clear();
    }
  }

  void set_channel(const std::string& channel_name, const std::string& name, bool is_at_release) {
    add_trace(fmt::format("set {} to {}{}", channel_name, name, is_at_release ? " at its release" : ""));
    const RecordSet target_records = read_records(name);
    const RecordSet records =
        cluster
            .change_name(is_at_release ? make_switch_cancellation_request(
                                             channel_name, cluster.get_timestamp(), kTestPrivateKey)
                                       : make_channel_request(channel_name, {name}, target_records,
                                                              cluster.get_timestamp(), kTestPrivateKey),
                         all_origins)
            .value();
    ChannelState& channel = channels_[channel_name];
    channel.switch_target_name = is_at_release ? name : "";
    channel.may_have_lost_switch = false;
    if (is_at_release) {
      const ScheduledSwitch request{make_scheduled_switch(records, {name}, target_records, kTestPrivateKey)};
      EXPECT_THAT(cluster.send_store_request(0, request), is_success());
    } else {
      channel.earlier_target_names.insert(channel.target_name = name);
      channel.is_lost = false;
    }
  }

  void release_version(const std::string& name) {
    add_trace("release " + name);
    EXPECT_THAT(
        cluster.change_name(make_release_request({name}, kImmediateRelease, kTestPrivateKey), all_origins),
        is_success());
    versions_[name].is_embargoed = false;
    network.run_for(5s);
    for (auto& [channel_name, channel] : channels_) {
      const std::string target_name = read_target(channel_name);
      if (channel.switch_target_name == name && (target_name == name || !channel.may_have_lost_switch)) {
        channel.earlier_target_names.insert(channel.target_name =
                                                std::exchange(channel.switch_target_name, {}));
        channel.is_lost = false;
      }
      EXPECT_EQ(target_name, channel.target_name) << channel_name << " after the release of " << name;
    }
  }

  void restore_stores() {
    for (const size_t index : all_origins) cluster.stop_origin(index);
    if (random_.sample_below(3) == 0) restart_sampled_router();
    network.run_for(1s * random_.sample_below(8));
    const bool is_mixed = random_.sample_below(4) == 0;
    size_t backup_index = random_.sample_below(backups_.size());
    for (const size_t index : all_origins) {
      if (is_mixed) backup_index = random_.sample_below(backups_.size());
      add_trace(fmt::format("restore backup {} on origin {}", backup_index, index));
      cluster.get_origin(index).disk.copy_from(backups_[backup_index].at(index));
    }
    start_origins(random_.sample_below(2) == 0 ? make_trust_store() : make_full_trust_store());
    network.run_for(1s * random_.sample_below(5));
    for (const size_t index : all_origins)
      cluster.get_origin(index).node->set_trust_store(make_full_trust_store());
  }

  void restart_sampled_router() {
    const bool is_parent = random_.sample_below(2) == 0;
    add_trace(is_parent ? "restart the parent" : "restart the edge");
    restart_router(is_parent ? parent_ : edge_);
  }

  /// Returns false if the origins need no recovery.
  bool recover_history(bool is_dry_run) {
    add_trace(is_dry_run ? "preview" : "recover");
    const auto plan = cluster.recover_history(
        all_origins, {.private_keys = {kTestPrivateKey, kLaterKey}, .is_dry_run = is_dry_run});
    EXPECT_THAT(plan, is_success());
    if (!plan || !*plan) return false;
    for (const RecordPointer& record : (*plan)->lost_records) {
      add_trace("  lost " + record->get_name());
      if (versions_.contains(record->get_name())) versions_[record->get_name()].is_lost = true;
      if (channels_.contains(record->get_name())) channels_[record->get_name()].is_lost = true;
    }
    return true;
  }

  void interrupt_recovery() {
    recover_history(true);
    add_trace("interrupt a recovery");
    RecoveryNode node({cluster.make_face_options(Role::kPublisher),
                       cluster.get_endpoints(all_origins),
                       {kTestPrivateKey, kLaterKey}});
    const HostId host = cluster.add_host(all_origins);
    network.start_node(host, node);
    const auto get_used_bytes = [this] { return cluster.get_origin(0).disk.get_used_bytes(); };
    cluster.wait_until(
        [&, used_bytes = get_used_bytes()] { return get_used_bytes() != used_bytes || node.get_result(); });
    network.run_for(1ms * random_.sample_below(20));
    network.stop_node(host);
  }

  void restore_and_recover() {
    // This unpublish is paused at any point of its vote, and continues after the recovery.
    const auto& [name, version] = sample_item(versions_);
    const NameChangeNode* command = nullptr;
    if (version.manifest && !version.is_lost && random_.sample_below(2) == 0) {
      command = &start_name_change(make_unpublish(name));
      network.run_for(1ms * (15 + random_.sample_below(25)));
      network.pause_node(command_host);
    }
    restore_stores();
    for (uint64_t count = random_.sample_below(4); count > 0; --count) {
      const uint64_t kind = random_.sample_below(4);
      if (kind == 0) restore_stores();
      if (kind == 1) restart_sampled_router();
      if (kind == 2) start_origins(make_full_trust_store());
      network.run_for(3s);  // The routers reconnect.
      if (kind == 3) interrupt_recovery();
    }
    network.run_for(3s);
    recover_history(false);
    if (command != nullptr) {
      network.resume_node(command_host);
      EXPECT_TRUE(cluster.wait_until([&] { return command->get_result().has_value(); }, 100s));
      network.stop_node(command_host);
      if (command->get_result().value() || !read_records(name).is_published()) apply_unpublish(name);
    }
    network.run_for(8s);
  }

  void check_versions() {
    for (auto& [name, version] : versions_) {
      SCOPED_TRACE(name);
      const auto manifest = read_records(name).find_manifest({name});
      EXPECT_EQ(resolve_name(name, edge_.host, {EmbargoPolicy::kAccept}).has_value(), manifest != nullptr);
      if (!manifest) {
        EXPECT_TRUE(!version.manifest || version.is_lost) << "it is absent, and was not listed";
        continue;
      }
      ASSERT_TRUE(version.manifest) << "it was withdrawn";
      version.is_lost = false;
      EXPECT_EQ(manifest->content_id, version.manifest->content_id);
      EXPECT_EQ(manifest->is_embargoed(), version.is_embargoed);
      for (const size_t index : all_origins) EXPECT_TRUE(cluster.wait_until_held(index, *manifest, 10s));
    }
  }

  void check_channels() {
    for (auto& [name, channel] : channels_) {
      SCOPED_TRACE(name);
      const std::string target_name = read_target(name);
      EXPECT_EQ(resolve_name(name, edge_.host).value_or(Manifest{}).name, target_name);
      if (channel.is_lost) {
        EXPECT_THAT(channel.earlier_target_names, testing::Contains(target_name));
        channel.target_name = target_name;
      }
      EXPECT_EQ(target_name, channel.target_name);
      channel.may_have_lost_switch = true;
    }
  }

  Random random_;
  ModelRouter parent_;
  ModelRouter edge_;
  std::deque<Backup> backups_;
  std::map<std::string, VersionState> versions_{{"/game/1", {}}, {"/game/2", {}}, {"/game/3", {}}};
  std::map<std::string, ChannelState> channels_{{"/game/beta", {}}, {"/game/live", {}}};
  std::string trace_;
};

class RestoreModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RestoreModelTest, EachChangeThatARouterHasSeenIsInEffectOrListed) {
  const uint64_t first_seed = get_environment_integer("RANKCAST_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_integer("RANKCAST_SEED_COUNT", 48);
  for (uint64_t seed = first_seed + GetParam(); seed < end_seed; seed += kModelShardCount) {
    RestoreModel model(seed);
    model.run_history();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << model.get_trace();
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, RestoreModelTest, testing::Range(uint64_t{0}, kModelShardCount));

}  // namespace
}  // namespace rankcast::testbed
