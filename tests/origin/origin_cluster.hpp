// Origins with simulated disks, publishers, and cold routers and clients, all in virtual time.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "base/random.hpp"
#include "forwarder/router.hpp"
#include "origin/origin_node.hpp"
#include "origin_client/name_change_node.hpp"
#include "origin_client/publisher_node.hpp"
#include "origin_client/recovery_node.hpp"
#include "origin_client/store_request_node.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/network/network.hpp"

namespace rankcast::testbed {

inline constexpr const char* kTestName = "/studio/game/patch";
inline constexpr const char* kSourcePath = "/source";
inline constexpr const char* kStoreDirectory = "/var/store";
inline constexpr PrivateKey kTestPrivateKey{{1}};
inline constexpr NetworkKey kTestNetworkKey{{2}};

uint64_t get_environment_integer(const char* variable_name, uint64_t default_value);
Bytes make_content(size_t size_bytes, uint64_t seed = 1);
TrustStore make_trust_store(const PrivateKey& private_key = kTestPrivateKey);

MATCHER(is_success, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P2(has_error, code, text, "") {
  if (!arg) *result_listener << static_cast<int>(arg.error().code) << ": " << arg.error().message;
  return !arg && arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

struct TestOrigin {
  HostId host{};
  SimulatedFileSystem disk;
  OriginOptions options;
  std::unique_ptr<OriginNode> node;  ///< Null while the origin is stopped.
};

struct TestPublisher {
  HostId host{};
  SimulatedFileSystem disk;
  PublisherOptions options;
  std::unique_ptr<PublisherNode> node;
};

using OriginIndexes = std::vector<size_t>;

/// Selects the kind of the nodes' identities.
enum class Cryptography : uint8_t { kSimulated, kReal };

class OriginCluster {
 public:
  /// Starts origins that are all peers of each other.
  explicit OriginCluster(size_t origin_count, uint64_t seed = 1,
                         LinkParameters link = make_symmetric_link(200, 4ms),
                         Cryptography cryptography = Cryptography::kSimulated);

  /// Kills the origin if it runs, and starts it with its current options.
  void restart_origin(size_t index);
  void stop_origin(size_t index);

  /// Makes every write of a record with that file extension fail, until the next call.
  void fail_record_writes(size_t index, const std::string& extension);

  /// Restarts the origin with an empty disk.
  void wipe_origin(size_t index);

  /// Restarts each origin with a witness, as the daemon has. Without one, every restart is like a reboot. The
  /// witness is an unsynced link on the origin's disk, so cut_power() removes it.
  void enable_witnesses();

  /// Restarts all origins without peers.
  void isolate_origins();
  TestOrigin& get_origin(size_t index) { return origins_.at(index); }
  [[nodiscard]] double get_metric(size_t index, const std::string& name,
                                  const std::string& label_value = "") const;

  /// Returns the size of all files on the origin's disk other than a full set of spare files.
  [[nodiscard]] uint64_t get_stored_bytes(size_t index) const;
  bool wait_until_voting(size_t index);
  void corrupt_file(size_t index, const std::filesystem::path& path, uint64_t offset);

  /// Returns a publisher that has not started yet.
  TestPublisher& add_publisher(ByteSpan content, const OriginIndexes& indexes,
                               const std::string& name = kTestName);
  TestPublisher& start_publisher(TestPublisher& publisher);

  /// Starts the publisher if necessary, and runs until it has ended.
  Result<Manifest> finish_publish(TestPublisher& publisher);
  Result<Manifest> publish_content(ByteSpan content, const OriginIndexes& indexes,
                                   const std::string& name = kTestName);
  Result<RecordSet> change_name(const NameChangeRequest& request, const OriginIndexes& indexes);
  Result<> unpublish_name(const ContentReference& reference, const OriginIndexes& indexes,
                          const PrivateKey& private_key = kTestPrivateKey);

  /// Uses kTestPrivateKey unless `options` has keys.
  Result<std::optional<RecoveryPlan>> recover_history(const OriginIndexes& indexes,
                                                      RecoveryOptions options = {});

  /// Returns the replies of the origin.
  Result<OriginReplies> send_store_request(size_t index, const PublishMessage& request);
  Result<PurgeReport> purge_uploads(size_t index, const PurgeRequest& request = {});

  /// Starts a router whose peers are the given origins. The caller stops `host` before it destroys the
  /// result.
  std::unique_ptr<Router> start_router(HostId host, const OriginIndexes& indexes,
                                       const TrustStore& trust_store);

  /// Fetches through a new router whose only neighbors are the given origins.
  Result<Bytes> fetch_content(const OriginIndexes& indexes, const std::string& name = kTestName);
  testing::AssertionResult serves_content(const OriginIndexes& indexes, const Bytes& expected,
                                          const std::string& name = kTestName);

  bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    return network_.run_until(condition, timeout);
  }
  bool wait_until_held(size_t index, const Manifest& manifest, Duration timeout = 60s);

  /// Runs until each origin of the publisher has reported that it has stored `size_bytes`.
  bool wait_until_stored(const TestPublisher& publisher, uint64_t size_bytes);

  /// Adds a host with a link to each of the origins.
  HostId add_host(const OriginIndexes& indexes);
  FaceTableOptions make_face_options(Role role);
  [[nodiscard]] std::vector<OriginEndpoint> get_endpoints(const OriginIndexes& indexes) const;
  [[nodiscard]] uint64_t get_timestamp() const { return network_.get_time().time_since_epoch() / 1us; }
  Network& get_network() { return network_; }

 private:
  /// Runs `node` on a new host until it has a result.
  template <class CommandNode>
  auto run_command(CommandNode& node, const OriginIndexes& indexes);

  Network network_;
  LinkParameters link_;
  Cryptography cryptography_;
  SecureRandom random_;
  std::deque<TestOrigin> origins_;
  std::deque<TestPublisher> publishers_;
};

}  // namespace rankcast::testbed
