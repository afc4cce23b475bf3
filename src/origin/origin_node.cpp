#include "origin/origin_node.hpp"

#include <nlohmann/json.hpp>

#include "discovery/discovery_agent.hpp"
#include "origin/acceptor.hpp"
#include "origin/audit_log.hpp"
#include "origin/lost_period_filter.hpp"
#include "origin/publication_gate.hpp"
#include "origin/publish_service.hpp"
#include "origin/release_scheduler.hpp"
#include "origin/startup_verifier.hpp"
#include "origin_protocol/generation_server.hpp"
#include "rollout/survey_relay.hpp"

namespace rankcast {
namespace {

/// After a publisher's request, input is not delayed for this long. A small publish is a chain of about 20
/// messages and disk completions, each of which would wait.
constexpr Duration kUnmoderatedPeriod = 50ms;

Digest derive_seed(const OriginOptions& options, std::string_view purpose) {
  return compute_hmac(options.faces.random_seed, as_byte_span(purpose));
}

ScrubOptions get_scrub_options(const OriginOptions& options) {
  return options.faces.hooks.payload_mode == PayloadMode::kIncluded ? options.scrub
                                                                    : ScrubOptions{.bytes_per_second = 0};
}

}  // namespace

/// Owns the modules of an origin and connects their callbacks.
class OriginNode::Implementation final : public RoutingDelegate,
                                         public GenerationServerDelegate,
                                         public AcceptorDelegate,
                                         public InventoryDelegate {
 public:
  Implementation(OriginOptions options, Store store, const StoreRecords& records,
                 std::set<ContentId> content_ids, std::set<ContentId> unverified_ids, Executor& executor)
      : options_(std::move(options)),
        store_(std::move(store)),
        faces_(options_.faces),
        routing_(faces_, *this, options_.trust_store),
        writer_(store_, records, executor),
        revocations_(records, faces_, routing_, writer_),
        lost_changes_(routing_, collector_,
                      has_name_record(records) &&
                          store_.get_record_files().get_witness_proof() != WitnessProof::kComplete),
        membership_(options_.faces.node_id, options_.origin_count, store_, records, routing_, writer_,
                    lost_changes_,
                    [this](std::span<const OriginReport> reports) {
                      lost_period_.handle_catch_up(poll_time_, reports);
                      acceptor_.adopt_pending_votes();
                    }),
        acceptor_(options_.faces.node_id, routing_, writer_, membership_, *this),
        inventory_(store_, executor, routing_, writer_, *this),
        gate_(routing_, membership_, inventory_,
              [this](const RecordPointer& record) { store_record(record); }),
        lost_period_(options_.faces.node_id, {derive_seed(options_, "loss marker")}, routing_.get_catalog(),
                     membership_, std::bind_front(&PublicationGate::handle_record, &gate_)),
        escrow_(options_.faces.node_id, derive_seed(options_, "sealing key"), records, routing_, writer_),
        releases_(options_, store_.get_id(), routing_, inventory_, escrow_, lost_changes_),
        history_(records, writer_),
        switches_(options_.faces.node_id, records, routing_, membership_, inventory_, writer_, lost_changes_),
        transfers_(options_, faces_, routing_, inventory_, store_, executor),
        replicator_(options_, routing_, membership_, inventory_, transfers_),
        scrubber_(get_scrub_options(options_),
                  SecureRandom(derive_seed(options_, "scrub order")).generate_integer(), store_, executor,
                  inventory_, replicator_),
        verifier_(std::move(unverified_ids), store_, executor, inventory_, scrubber_),
        uploads_(options_, store_, executor, faces_, routing_.get_catalog(), inventory_, transfers_,
                 replicator_, escrow_),
        recovery_(store_, executor, faces_, routing_, collector_, membership_, writer_, inventory_, escrow_,
                  switches_, history_, [this](const RecordPointer& record) { store_record(record); }),
        publish_service_(store_, executor, faces_, membership_, inventory_, uploads_, revocations_, history_,
                         switches_, recovery_),
        server_(faces_, executor, *this, cache_) {
    routing_.start_origin(
        {store_.get_id(), options_.origin_count, options_.label, escrow_.get_sealing_key()});
    acceptor_.load_votes(records);
    inventory_.load_records(records, std::move(content_ids));
    escrow_.remove_orphaned_keys(inventory_);
    routing_.set_peers(options_.peers);
  }

  void handle_routes_changed(TimePoint /*now*/) override {
    transfers_.handle_routes_changed();
    replicator_.handle_routes_changed();
  }

  void handle_record(TimePoint now, const RecordPointer& record) override {
    lost_period_.handle_record(now, record);
  }

  void handle_reported_record(const RecordPointer& record) override {
    lost_changes_.handle_report(*record);
    const Catalog& catalog = routing_.get_catalog();
    if (!catalog.get_trust_store().is_key_trusted(record->get_ordering_key(), record->get_name()) ||
        catalog.get_records(record->get_name()).covers_record(*record))
      return;
    releases_.take_published_key(*record);
    membership_.mark_history_reported();
  }

  void handle_node_revoked(const NodeRevocation& revocation) override { writer_.write_record(revocation); }

  void handle_vote_request(const std::string& name, const VoteRequest& request, const FaceInfo* publisher,
                           const VoteResultSender& send_result) override {
    if (const auto* key_request = std::get_if<KeyRequest>(&request)) {
      send_result(escrow_.answer_request(name, *key_request));
    } else if (const auto* page_request = std::get_if<HashPageRequest>(&request)) {
      send_result(transfers_.get_page_exchange().answer_request(*page_request));
    } else if (const auto* commit = std::get_if<CommitRequest>(&request);
               commit != nullptr && commit->is_scheduled_switch()) {
      switches_.handle_request(commit->record, send_result);
    } else {
      has_new_vote_request_ = true;
      acceptor_.handle_request(name, request,
                               commit != nullptr && publisher != nullptr
                                   ? commit_log_.log_when_granted(*publisher, commit->record, send_result)
                                   : send_result);
    }
  }

  [[nodiscard]] std::vector<std::string> list_channels(const std::string& target_name) const override {
    std::vector<std::string> names = routing_.get_catalog().list_channels(target_name);
    std::ranges::move(switches_.list_channels(target_name), std::back_inserter(names));
    return names;
  }

  [[nodiscard]] uint64_t get_due_switch_number(const std::string& channel_name) const override {
    return switches_.get_due_number(channel_name);
  }

  void handle_vote_answer(const CatalogAnswer& answer) override {
    escrow_.handle_answer(answer);
    switches_.handle_answer(answer);
    transfers_.get_page_exchange().handle_answer(answer);
  }

  void store_record(const RecordPointer& record) override {
    inventory_.add_record(releases_.handle_record(record));
    if (const auto manifest = share_manifest(record)) replicator_.handle_publication(manifest);
  }

  [[nodiscard]] bool has_complete_content(const Manifest& manifest) const override {
    const auto entry = inventory_.find_entry(get_reference(manifest));
    return entry && entry->is_complete;
  }

  [[nodiscard]] std::vector<ContentId> list_stored_contents(const std::string& name) const override {
    return inventory_.list_stored_contents(name);
  }

  void handle_durable_record(const NameRecord& record) override {
    acceptor_.handle_durable_record(record);
    history_.handle_durable_record(record);
    switches_.handle_durable_record(record);
  }

  void handle_removed_entry(const ContentReference& reference) override {
    escrow_.remove_key(reference);
    transfers_.update_generations(*reference.content_id);
  }

  [[nodiscard]] bool is_content_reserved(const Manifest& manifest,
                                         const NameRecord* new_record) const override {
    return uploads_.is_content_in_use(manifest) || acceptor_.is_content_proposed(manifest, new_record);
  }

  std::shared_ptr<const Manifest> find_served_manifest(const GenerationKey& key) override {
    const auto manifest = inventory_.find_served_manifest(key.content_id, key.index);
    // The gate knows only the restricted contents of the catalog, which can be behind or ahead of the store.
    const Catalog& catalog = routing_.get_catalog();
    const bool is_unguarded = manifest &&
                              catalog.get_trust_store().find_restriction(manifest->name) != nullptr &&
                              !catalog.get_records(manifest->name).find_manifest(get_reference(*manifest));
    return is_unguarded ? nullptr : manifest;
  }

  std::shared_ptr<const Manifest> find_replicated_manifest(const GenerationKey& key) override {
    return inventory_.find_held_manifest(key);
  }

  ReadFunction make_read_function(const std::shared_ptr<const Manifest>& manifest,
                                  GenerationIndex index) override {
    return [store = &store_, manifest, index](MutableByteSpan destination) {
      const auto read_generation = [&](OpenMode mode) {
        return store->open_content(*manifest, mode).and_then([&](ContentFiles files) {
          return files.read_generation(index, destination);
        });
      };
      // A repair reads the device, so it would never find damage that is only in the page cache.
      return read_generation(OpenMode::kRead) ? Result<>{} : read_generation(OpenMode::kReadUncached);
    };
  }

  void handle_read_failure(const GenerationKey& key, const Error& error) override {
    if (find_served_manifest(key)) replicator_.handle_damage(key, error);
  }

 private:
  friend class OriginNode;

  TimePoint poll_server(TimePoint now) {
    const TimePoint deadline = server_.poll(now);
    return inventory_.set_stalled_contents(server_.list_stalled_contents()) ? now : deadline;
  }

  /// A backup can have the files of a content, and the records from after its unpublish. If changes may be
  /// lost, such files can be the last copy of a content, which only `purge` deletes.
  void remove_restored_orphans() {
    if (!may_have_orphans_ || membership_.get_status().state != VoterState::kCurrent) return;
    may_have_orphans_ = false;
    if (membership_.may_have_lost_changes()) return;
    inventory_.remove_orphaned_contents();
    inventory_.erase_orphaned_generations();
  }

  [[nodiscard]] size_t get_backlog() const {
    return replicator_.get_backlog() + verifier_.get_remaining_count() + releases_.count_missing_keys() +
           scrubber_.list_postponed_repairs().size();
  }

  OriginOptions options_;
  Store store_;
  ContentStore cache_{options_.cache_size_bytes, 1, 0};
  FaceTable faces_;
  RoutingAgent routing_;
  DiscoveryAgent discovery_{faces_, nullptr, [](FaceId) { return false; }};
  SurveyRelay surveys_{faces_};
  RecordWriter writer_;
  RevocationStore revocations_;
  ReportCollector collector_{routing_};
  LostChanges lost_changes_;
  Membership membership_;
  Acceptor acceptor_;
  Inventory inventory_;
  PublicationGate gate_;
  LostPeriodFilter lost_period_;
  KeyEscrow escrow_;
  ReleaseScheduler releases_;
  ChannelHistory history_;
  SwitchScheduler switches_;
  TransferManager transfers_;
  Replicator replicator_;
  Scrubber scrubber_;
  StartupVerifier verifier_;
  UploadService uploads_;
  RecoveryService recovery_;
  PublishService publish_service_;
  GenerationServer server_;
  CommitAuditLog commit_log_;
  bool may_have_orphans_ = store_.get_record_files().has_unverified_content();
  bool has_new_vote_request_ = false;
  TimePoint poll_time_;
  TimePoint last_vote_time_ = TimePoint::min();
};

Result<std::unique_ptr<OriginNode>> OriginNode::open(OriginOptions options, FileSystem& file_system,
                                                     Executor& executor) {
  RANKCAST_ASSERT(options.faces.role == Role::kOrigin && options.faces.identity);
  Result<Store> store =
      Store::open(file_system, options.store_directory, make_store_id(derive_seed(options, "store ID")),
                  options.witness_directory);
  RANKCAST_RETURN_IF_ERROR(store);
  Result<StoreRecords> records = store->get_record_files().load_records();
  RANKCAST_RETURN_IF_ERROR(records);
  std::set<ContentId> unverified_ids;
  if (options.faces.hooks.payload_mode == PayloadMode::kIncluded)
    unverified_ids = check_content_files(*store, *records);
  Result<std::set<ContentId>> content_ids = store->list_contents();
  RANKCAST_RETURN_IF_ERROR(content_ids);
  return std::unique_ptr<OriginNode>(new OriginNode(
      std::make_unique<Implementation>(std::move(options), std::move(*store), *records,
                                       std::move(*content_ids), std::move(unverified_ids), executor)));
}

OriginNode::OriginNode(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

OriginNode::~OriginNode() = default;

void OriginNode::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  implementation_->faces_.handle_datagram(now, path, datagram);
}

TimePoint OriginNode::poll(TimePoint now, DatagramSink& sink) {
  Implementation& node = *implementation_;
  node.poll_time_ = now;
  if (std::exchange(node.has_new_vote_request_, false)) node.last_vote_time_ = now;
  node.transfers_.collect_results();
  const uint64_t unix_time = node.options_.get_unix_time(now);
  const TimePoint deadline =
      std::min({node.routing_.poll(now), node.writer_.poll(now), node.membership_.poll(now, unix_time),
                node.gate_.poll(now), node.releases_.poll(now), node.switches_.poll(now)});
  node.lost_period_.poll(now);
  node.remove_restored_orphans();
  const TimePoint recovery_deadline =
      std::min({node.recovery_.poll(now, unix_time), node.collector_.poll(now)});
  node.publish_service_.start_pending_purges();
  return std::min({deadline, recovery_deadline, node.uploads_.poll(now), node.verifier_.poll(now),
                   node.scrubber_.poll(now), node.replicator_.poll(now), node.transfers_.poll(now),
                   node.poll_server(now), node.discovery_.poll(now, sink), node.surveys_.poll(now),
                   node.faces_.poll(now, sink)});
}

Duration OriginNode::get_max_input_delay() const {
  const Implementation& node = *implementation_;
  const TimePoint request_time = std::max(node.last_vote_time_, node.uploads_.get_last_offer_time());
  return node.poll_time_ < request_time + kUnmoderatedPeriod ? Duration{} : node.faces_.get_max_input_delay();
}

void OriginNode::set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count) {
  implementation_->membership_.set_unresolved_peer_count(unresolved_count);
  implementation_->surveys_.set_unresolved_peer_count(unresolved_count);
  implementation_->options_.peers = peers;
  implementation_->routing_.set_peers(peers);
}

void OriginNode::set_trust_store(TrustStore trust_store) {
  implementation_->options_.trust_store = trust_store;
  implementation_->routing_.set_trust_store(std::move(trust_store));
  implementation_->inventory_.update_announcements();
  for (const RecordPointer& record : implementation_->routing_.get_received_heads().list_records())
    implementation_->handle_reported_record(record);
}

void OriginNode::set_identity(const IdentityPointer& identity) {
  implementation_->options_.faces.identity = identity;
  implementation_->faces_.set_identity(identity);
}

void OriginNode::shut_down() { implementation_->faces_.close_all_faces(); }

const FaceTable& OriginNode::get_faces() const { return implementation_->faces_; }

bool OriginNode::holds_content(const ContentId& content_id) const {
  return implementation_->inventory_.find_served_manifest(content_id) != nullptr;
}

std::vector<ServiceError> OriginNode::list_service_errors() const {
  std::vector<ServiceError> errors = implementation_->routing_.list_service_errors();
  if (!implementation_->server_.list_stalled_contents().empty())
    errors.push_back({"stalled_disk", "the disk of --store does not complete its reads"});
  return errors;
}

nlohmann::json OriginNode::get_status() const {
  const Implementation& node = *implementation_;
  const InventorySummary summary = node.inventory_.get_summary();
  std::vector<std::string> damaged_contents;
  for (const ContentId& content_id : node.inventory_.get_damaged_contents())
    damaged_contents.push_back(to_string(content_id));
  for (const ContentId& content_id : node.scrubber_.list_postponed_repairs())
    damaged_contents.push_back(to_string(content_id));
  nlohmann::json status = node.routing_.get_status();
  status["role"] = "origin";
  status["store"] = {{"id", to_string(node.store_.get_id())},
                     {"directory", node.store_.get_directory().string()},
                     {"name_prefixes", node.options_.name_prefixes},
                     {"publication_count", summary.publication_count},
                     {"content_bytes", summary.content_bytes},
                     {"uncertified_upload_count", summary.upload_count},
                     {"tombstone_count", summary.tombstone_count},
                     {"unreadable_record_count", node.writer_.get_lost_file_count()},
                     {"replication_backlog", node.get_backlog()},
                     {"damaged_contents", damaged_contents}};
  const VoterStatus voter = node.membership_.get_status();
  const Result<> current = node.membership_.check_current();
  status["voting"] = {{"state", node.membership_.needs_recovery() ? "recovering" : to_string(voter.state)},
                      {"origin_count", voter.origin_count},
                      {"description", current ? "has caught up" : current.error().message}};
  status["transfers"] = node.transfers_.get_status();
  status["cache"] = {{"size_bytes", node.server_.get_memory_bytes()},
                     {"capacity_bytes", node.options_.cache_size_bytes},
                     {"hits", node.server_.get_counters().cache_hits},
                     {"disk_reads", node.server_.get_counters().disk_reads}};
  return status;
}

void OriginNode::collect_metrics(MetricList& metrics) const {
  const Implementation& node = *implementation_;
  const InventorySummary summary = node.inventory_.get_summary();
  metrics.add_gauge("rankcast_store_publications", "Committed publications whose content the store holds.",
                    summary.publication_count);
  metrics.add_gauge("rankcast_store_content_bytes", "Size of the contents that the store serves.",
                    summary.content_bytes);
  metrics.add_gauge("rankcast_store_uncertified_uploads", "Uploads that no committed record names.",
                    summary.upload_count);
  metrics.add_gauge("rankcast_store_tombstones", "Tombstones in the store.", summary.tombstone_count);
  metrics.add_gauge("rankcast_store_unreadable_records",
                    "Records without a readable copy that the other origins have not supplied yet.",
                    node.writer_.get_lost_file_count());
  metrics.add_gauge(
      "rankcast_store_damaged_contents", "Contents with damage that is not repaired yet.",
      node.inventory_.get_damaged_contents().size() + node.scrubber_.list_postponed_repairs().size());
  const VoterStatus voter = node.membership_.get_status();
  metrics.add_gauge("rankcast_origin_voting", "1 if the origin has caught up and votes, otherwise 0.",
                    voter.state == VoterState::kCurrent ? 1 : 0);
  metrics.add_gauge("rankcast_origin_majority", "Origins that must be reachable to change a name.",
                    get_majority(voter.origin_count));
  node.faces_.collect_metrics(metrics);
  node.routing_.collect_metrics(metrics);
  node.transfers_.collect_metrics(metrics);
  metrics.add_gauge("rankcast_origin_replication_backlog",
                    "Contents and release keys that the origin has yet to copy, repair or verify.",
                    node.get_backlog());
  node.replicator_.collect_metrics(metrics);
  node.releases_.collect_metrics(metrics);
  node.scrubber_.collect_metrics(metrics);
  node.publish_service_.collect_metrics(metrics);
  node.server_.collect_metrics(metrics);
}

}  // namespace rankcast
