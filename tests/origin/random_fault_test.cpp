// Random sequences of publishes, unpublishes and purges under random faults, checked against a model.
// RANKCAST_SEED_COUNT sets the number of sequences.
#include "store/store_paths.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

const OriginIndexes kAllOrigins = {0, 1, 2};

class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed)
      : random_(seed), cluster_(kAllOrigins.size(), seed, make_symmetric_link(20, 20ms, 0.05)) {
    for (const size_t index : kAllOrigins) {
      TestOrigin& origin = cluster_.get_origin(index);
      origin.options.scrub.interval = 20s;
      origin.disk.set_fault_injector(
          [this, &origin](DiskOperation /*operation*/, const std::filesystem::path& /*path*/) {
            return has_faults_ && origin.node && random_.sample_below(100) == 0 ? DiskFault::kWritebackError
                                                                                : DiskFault::kNone;
          });
      cluster_.restart_origin(index);
    }
  }

  void run_and_check() {
    schedule_fault();
    for (size_t step = 0; step < 12; ++step) run_operation();
    has_faults_ = false;
    cluster_.get_network().run_for(5s);
    for (const size_t index : kAllOrigins) cut_power(index);
    corrupt_one_copy();
    cluster_.get_network().run_for(60s);
    cluster_.isolate_origins();
    for (const size_t index : kAllOrigins) check_origin(index);
  }

 private:
  static std::string get_name(size_t name_index) { return fmt::format("/name/{}", name_index); }

  /// Each content has two names.
  static Bytes get_content(size_t name_index) { return make_content(name_index % 2 == 0 ? 300'000 : 2000); }

  void cut_power(size_t index) {
    cluster_.stop_origin(index);
    cluster_.get_origin(index).disk.cut_power(random_());
    cluster_.restart_origin(index);
  }

  void schedule_fault() {
    Network& network = cluster_.get_network();
    network.schedule_action(network.get_time() + (random_.sample_below(1500) * 1ms), [this, &network] {
      if (!has_faults_) return;
      const size_t index = random_.sample_below(kAllOrigins.size());
      const HostId host = cluster_.get_origin(index).host;
      if (const uint64_t kind = random_.sample_below(3); kind == 0) {
        cut_power(index);
      } else if (kind == 1) {
        cluster_.restart_origin(index);
      } else {
        network.partition_host(host);
        network.schedule_action(network.get_time() + (random_.sample_below(4000) * 1ms),
                                [&network, host] { network.reconnect_host(host); });
      }
      schedule_fault();
    });
  }

  /// An operation that fails may or may not take effect, so it makes the opposite state unknown.
  void record_result(size_t name_index, bool is_publish, bool has_succeeded) {
    if (has_succeeded) {
      is_published_[name_index] = is_publish;
    } else if (is_published_.contains(name_index) && is_published_[name_index] != is_publish) {
      is_published_.erase(name_index);
    }
  }

  void run_operation() {
    const size_t name_index = random_.sample_below(4);
    OriginIndexes indexes = kAllOrigins;
    std::erase(indexes, random_.sample_below(5));
    const uint64_t kind = random_.sample_below(6);
    if (kind == 0) {
      std::ignore = cluster_.purge_uploads(indexes.back());
    } else if (kind <= 2) {
      record_result(name_index, false, cluster_.unpublish_name({get_name(name_index)}, indexes).has_value());
    } else {
      const TestPublisher& publisher = cluster_.start_publisher(
          cluster_.add_publisher(get_content(name_index), indexes, get_name(name_index)));
      const auto& result = publisher.node->get_result();
      cluster_.wait_until([&] { return result.has_value(); },
                          kind == 3 ? random_.sample_below(600) * 1ms : 60s);
      cluster_.get_network().stop_node(publisher.host);
      record_result(name_index, true, result && *result);
    }
  }

  void corrupt_one_copy() {
    const size_t index = random_.sample_below(kAllOrigins.size());
    const ContentId content_id = make_manifest(get_name(0), 1, get_content(0), kTestPrivateKey).content_id;
    const auto path = get_payload_path(kStoreDirectory, content_id);
    const size_t size_bytes = cluster_.get_origin(index).disk.read_file(path).value_or(Bytes()).size();
    if (size_bytes > 0) cluster_.corrupt_file(index, path, random_.sample_below(size_bytes));
  }

  void check_origin(size_t index) {
    for (const auto& [name_index, is_published] : is_published_) {
      const auto result = cluster_.serves_content({index}, get_content(name_index), get_name(name_index));
      EXPECT_EQ(result, is_published)
          << "origin " << index << ", name " << name_index << ": " << result.message();
    }
  }

  Random random_;
  bool has_faults_ = true;
  std::map<size_t, bool> is_published_;  ///< By name index. A name whose state is unknown is absent.
  OriginCluster cluster_;
};

TEST(RandomFaultTest, EveryOriginConvergesToTheConfirmedOperations) {
  const uint64_t seed_count = get_environment_integer("RANKCAST_SEED_COUNT", 60);
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomHistory(seed).run_and_check();
  }
}

}  // namespace
}  // namespace rankcast::testbed
