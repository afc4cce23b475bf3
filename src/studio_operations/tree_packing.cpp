#include "studio_operations/tree_packing.hpp"

#include <future>

#include "client/file_output.hpp"
#include "io/cgroups.hpp"
#include "io/posix_file_system.hpp"
#include "packer/portable_names.hpp"
#include "packer/rollback_packer.hpp"
#include "studio_operations/content_aliases.hpp"
#include "studio_operations/embargo_dependencies.hpp"
#include "studio_operations/generation_rebuilder.hpp"
#include "studio_operations/output_fetcher.hpp"
#include "tree/preload_plan.hpp"

namespace rankcast {
namespace {

OutputFetcher make_base_fetcher(const TreeArguments& arguments, const PublisherOptions& options,
                                PackProgress& progress) {
  const auto trust_store = std::make_shared<TrustStore>(arguments.trust_store);
  trust_store->set_own_key(derive_public_key(options.private_key));
  // The file of an earlier publisher key can name an earlier network key.
  if (options.faces.identity) trust_store->add_alternative_root_key(options.faces.identity->get_root_key());
  return {options.origins,
          trust_store,
          options.timeout,
          [&progress](TimePoint /*now*/, FetchNode& node) {
            progress.begin_step("reading the base", 0);
            if (!progress.add_completed_bytes(node.get_counters().generations_verified * kGenerationBytes)) {
              node.cancel_fetch();
            }
          },
          EmbargoPolicy::kAccept,
          make_publisher_credentials(options.private_key)};
}

ContentFetcher make_content_fetcher(const OutputFetcher& fetcher, const ContentReference& reference) {
  return [&fetcher, name = to_string(reference)](const OutputFactory& factory) {
    return fetcher.fetch_content(name, factory).map([](const auto& /*manifest*/) {});
  };
}

/// The result has no key if it is under the embargo of another key.
Result<Pack> resolve_base_pack(const OutputFetcher& fetcher, const std::string& name,
                               const PrivateKey& private_key, std::string_view option_name = "--base") {
  const auto manifest =
      fetcher.fetch_content(name, [](Executor& /*executor*/) { return std::make_shared<EmptyOutput>(); });
  if (!manifest)
    return make_error(manifest.error().code, "cannot read {}: {}", option_name, manifest.error().message);
  return Pack{*manifest, find_release_key(**manifest, private_key)};
}

Result<BaseOptions> make_base_options(const OutputFetcher& fetcher, const Pack& pack,
                                      std::string_view option_name = "--base") {
  if (pack.content->embargo && !pack.key) {
    return make_error(ErrorCode::kUntrusted, "{} {} is under the embargo of another --key", option_name,
                      pack.content->name);
  }
  return BaseOptions{pack, make_content_fetcher(fetcher, get_reference(*pack.content))};
}

Result<BaseOptions> resolve_base(const OutputFetcher& fetcher, const std::string& name,
                                 const PrivateKey& private_key, std::string_view option_name = "--base") {
  return resolve_base_pack(fetcher, name, private_key, option_name).and_then([&](const Pack& pack) {
    return make_base_options(fetcher, pack, option_name);
  });
}

std::vector<Manifest> list_alias_contents(const TreeFooter& footer, std::span<const Manifest> dependencies) {
  std::vector<Manifest> contents = footer.referenced_contents;
  std::ranges::copy_if(dependencies, std::back_inserter(contents), [&](const Manifest& dependency) {
    return std::ranges::count(footer.referenced_contents, dependency.content_id, &Manifest::content_id) == 0;
  });
  return contents;
}

/// Returns the timestamp of the unpublish that precedes the current or next publication of `name`, or 0.
uint64_t find_withdrawal_time(const RecordSet& records) {
  for (const RecordPointer& record : records.get_records()) {
    const Manifest* manifest = record->get_manifest();
    if (manifest != nullptr && manifest->embargo) return get_salt_withdrawal_time(manifest->embargo->salt);
    const auto* tombstone = std::get_if<Tombstone>(&record->change);
    if (tombstone != nullptr && tombstone->reference.content_id != kNoContentId) return tombstone->timestamp;
  }
  return 0;
}

/// VersionGraph finds the deltas of a version by its timestamp, so a repeated publish keeps that. It fails if
/// the name is unpublished meanwhile.
void continue_publication(const Manifest& published, PublisherOptions& options) {
  options.timestamp = published.timestamp;
  options.may_start_publication = [](const RecordSet& /*records*/) { return false; };
}

/// Hashes everything that the content and its aliases depend on.
Digest hash_pack_inputs(const SourceTree& source, std::span<const BaseVersion> bases,
                        std::span<const Manifest> dependencies, const PackOptions& options) {
  Bytes inputs = encode_tree_index({.files = source.files, .file_hash = source.file_hash});
  ByteWriter writer(inputs);
  writer.write_varint(options.compression_level);
  writer.write_varint(bases.size());
  for (const BaseVersion& base : bases) writer.write_bytes(base.get_manifest().content_id.bytes);
  for (const Manifest& dependency : dependencies) writer.write_bytes(dependency.content_id.bytes);
  if (options.statement) write_component_statement(writer, *options.statement);
  return compute_sha256(inputs);
}

GenerationSource make_repair_source(SourceTree source, PackLayout layout, const TreeArguments& arguments) {
  return std::bind_front(&GenerationRebuilder::rebuild_generation,
                         std::make_shared<GenerationRebuilder>(
                             std::move(source), std::move(layout),
                             arguments.compression_level.value_or(PackOptions().compression_level)));
}

/// Packs rollback deltas into a temporary directory.
class RollbackPacker {
 public:
  RollbackPacker(FileSystem& file_system, std::filesystem::path directory, PackProgress& progress)
      : file_system_(&file_system), directory_(std::move(directory)), progress_(&progress) {}

  void add_delta(const DeltaVersion& source, const TreeIndex& index, const BaseVersion& target,
                 std::optional<uint64_t> source_timestamp = std::nullopt) {
    if (!needs_rollback(index, target)) return;
    const std::filesystem::path path = directory_ / fmt::format("rollback-{}", rollbacks_.size());
    const auto file = get_or_throw(file_system_->open_file(path, OpenMode::kReadWriteOrCreate));
    rollbacks_.push_back(
        {target.get_manifest().name,
         get_or_throw(pack_rollback(source, index, target, count_usable_cpus(), *file, *progress_)), path,
         source_timestamp});
  }

  /// Adds the delta from the published `version` back to `base`, and the reverse unless `version` has it.
  void add_missing_deltas(const DeltaVersion& files, const BaseVersion& version, const BaseVersion& base) {
    add_delta(files, version.index, base);
    if (std::ranges::count(version.plan.deltas, identify_version(base.index).hash, &BaseDelta::base_hash) ==
        0)
      add_delta(make_delta_version(base), base.index, version, base.get_manifest().timestamp);
  }

  std::vector<PackedRollback> take_deltas() { return std::move(rollbacks_); }

 private:
  FileSystem* file_system_;
  std::filesystem::path directory_;
  PackProgress* progress_;
  std::vector<PackedRollback> rollbacks_;
};

BaseVersion fetch_version(FileSystem& file_system, const std::filesystem::path& temporary_directory,
                          PackProgress& progress, BaseOptions options, size_t index) {
  options.temporary_path = temporary_directory / fmt::format("base-{}", index);
  return get_or_throw(BaseVersion::fetch(file_system, std::move(options), count_usable_cpus(), progress));
}

struct FetchedBases {
  std::vector<BaseVersion> versions;  ///< Those of --base, and then the inherited ones that the key can read.
  std::vector<Manifest> manifests;    ///< Those of --base.

  /// Those of `manifests` that a key rotation has moved under embargo. The new key cannot decrypt them.
  std::vector<Manifest> unreadable_manifests;
};

FetchedBases fetch_bases(const TreeArguments& arguments, const PublisherContext& context,
                         const OutputFetcher& fetcher,
                         const std::function<BaseVersion(BaseOptions, size_t index)>& fetch_base) {
  if (arguments.base_names.size() > kMaxBaseCount) {
    throw CommandError(
        {ErrorCode::kInvalidArgument, fmt::format("--base can be given at most {} times", kMaxBaseCount)});
  }
  FetchedBases result;
  std::vector<BaseVersion>& bases = result.versions;
  for (const std::string& name : arguments.base_names) {
    const Pack pack = get_or_throw(resolve_base_pack(fetcher, name, context.private_key));
    const Manifest& manifest = result.manifests.emplace_back(*pack.content);
    const Result<BaseOptions> base = make_base_options(fetcher, pack);
    if (!base && manifest.publisher_key != derive_public_key(context.private_key))
      throw CommandError(base.error());
    if (manifest.is_embargoed() && !arguments.is_embargoed) {
      throw CommandError(
          {ErrorCode::kInvalidArgument,
           fmt::format("--base {} is under embargo, and a public version would reveal its key; add --embargo",
                       name)});
    }
    if (base) {
      bases.push_back(fetch_base(*base, bases.size()));
    } else {
      result.unreadable_manifests.push_back(manifest);
    }
  }
  for (const ContentReference& reference :
       list_inherited_bases(context, bases, result.unreadable_manifests)) {
    const Result<BaseOptions> base = resolve_base(fetcher, to_string(reference), context.private_key);
    if (base && bases.size() < kMaxBaseCount) bases.push_back(fetch_base(*base, bases.size()));
  }
  return result;
}

/// Only a preview reads the file tables, of which a version can adopt a thousand.
std::vector<VersionDescription> fetch_adopted_versions(PackPurpose purpose, const TreeArguments& arguments,
                                                       const OutputFetcher& fetcher,
                                                       const PrivateKey& private_key) {
  std::vector<VersionDescription> versions;
  for (const std::string& name : arguments.component.adopted_names) {
    const Result<VersionDescription> version =
        resolve_base(fetcher, name, private_key, "--adopt").and_then(fetch_version_description);
    versions.push_back(get_or_throw(version));
    if (purpose == PackPurpose::kPublish) versions.back().files = {};
  }
  return versions;
}

/// A publish completes an unfinished change of its name first.
NameChangeOutcome read_own_name(PackPurpose purpose, const PublisherContext& context,
                                const std::string& name) {
  if (purpose == PackPurpose::kPreview) return {read_name(context, name)};
  NameChangeRequest request = make_lookup_request(name, context.private_key);
  request.proposer_options.precedes_publish = true;
  return run_name_change(context, request);
}

PackedSource run_packer(PackPurpose purpose, const TreeArguments& arguments,
                        const std::filesystem::path& temporary_directory, const PublisherContext& context,
                        PackProgress& progress, PublisherOptions& options) {
  const OutputFetcher fetcher = make_base_fetcher(arguments, options, progress);
  PosixFileSystem file_system(SyncSupport::kOptional);
  PackOptions pack_options{.thread_count = count_usable_cpus()};
  pack_options.compression_level = arguments.compression_level.value_or(pack_options.compression_level);
  const auto fetch_base =
      std::bind_front(fetch_version, std::ref(file_system), temporary_directory, std::ref(progress));
  const FetchedBases fetched_bases = fetch_bases(arguments, context, fetcher, fetch_base);
  const std::vector<BaseVersion>& bases = fetched_bases.versions;
  std::vector<VersionDescription> base_descriptions;
  std::ranges::transform(bases, std::back_inserter(base_descriptions), &BaseVersion::describe_version);
  const std::vector<VersionDescription> adopted_versions =
      arguments.recorded_statement ? std::vector<VersionDescription>()
                                   : fetch_adopted_versions(purpose, arguments, fetcher, context.private_key);
  pack_options.statement = arguments.recorded_statement;
  if (arguments.component.is_stated() && !pack_options.statement)
    pack_options.statement =
        get_or_throw(make_component_statement(arguments.component, base_descriptions, adopted_versions));
  SourceTree source = get_or_throw(read_source_tree(
      file_system, options.source_path, pack_options.thread_count, progress, arguments.excluded_patterns));
  const std::vector<Manifest> dependencies = list_dependencies(context, fetched_bases.manifests);
  const NameChangeOutcome lookup = arguments.is_embargoed || !bases.empty()
                                       ? read_own_name(purpose, context, options.name)
                                       : NameChangeOutcome();
  const RecordSet& records = lookup.records;
  options.revocations = lookup.revocations;
  if (arguments.is_embargoed) {
    const uint64_t withdrawal_time = find_withdrawal_time(records);
    options.may_start_publication = [withdrawal_time](const RecordSet& current_records) {
      return find_withdrawal_time(current_records) == withdrawal_time;
    };
    options.embargo_salt = make_embargo_salt(
        options.private_key, hash_pack_inputs(source, bases, dependencies, pack_options), withdrawal_time);
    pack_options.key = derive_release_key(options.private_key, options.name, *options.embargo_salt);
  }
  if (const auto published = records.find_manifest({options.name})) continue_publication(*published, options);
  options.format = ContentFormat::kTree;
  options.source_path = temporary_directory / "content";
  const auto file = get_or_throw(file_system.open_file(options.source_path, OpenMode::kReadWriteOrCreate));
  PackedTree tree = get_or_throw(pack_tree(source, bases, pack_options, *file, progress));
  auto& [footer, index, layout, deltas] = tree;
  RollbackPacker rollbacks(file_system, temporary_directory, progress);
  for (const BaseVersion& base : bases) {
    if (purpose == PackPurpose::kPublish) rollbacks.add_delta(make_delta_version(source), index, base);
  }
  PackedSource packed{
      summarize_tree(source.files, source.file_hash),   footer.update_offset,
      list_alias_contents(footer, dependencies),        rollbacks.take_deltas(),
      describe_lineage(index, pack_options.key, bases), find_link_beside_windows_program(source.files)};
  std::ranges::transform(fetched_bases.manifests, std::back_inserter(packed.required_bases), get_reference);
  packed.unmatched_patterns = source.unmatched_patterns;
  packed.statement = footer.statement;
  if (!arguments.component.adopted_names.empty()) packed.lineage.recorded_statement = footer.statement;
  if (footer.statement)
    packed.unadopted_base_names = list_unadopted_bases(*footer.statement, base_descriptions);
  if (purpose == PackPurpose::kPreview) {
    base_descriptions.insert(base_descriptions.end(), adopted_versions.begin(), adopted_versions.end());
    packed.preview = preview_tree(tree, get_or_throw(file->get_status()).size_bytes, base_descriptions);
    packed.preview->excluded_paths = source.excluded_paths;
  }
  packed.unreadable_bases = fetched_bases.unreadable_manifests;
  options.repair_source = make_repair_source(std::move(source), std::move(layout), arguments);
  return packed;
}

/// Reads the tables of the `published` tree, even if the origins no longer trust its key.
BaseVersion fetch_published_tree(PackPurpose purpose, const PublisherContext& context,
                                 const OutputFetcher& fetcher, const Pack& published,
                                 const std::function<BaseVersion(BaseOptions)>& fetch_base) {
  const auto make_options = [&](const std::string& name) {
    return BaseOptions{published, make_content_fetcher(fetcher, {name, published.content->content_id})};
  };
  try {
    return fetch_base(make_options(published.content->name));
  } catch (const CommandError& error) {
    if (error.get_code() != ErrorCode::kUntrusted) throw;
    if (purpose == PackPurpose::kPreview) {
      throw CommandError(
          {ErrorCode::kUntrusted, fmt::format("only a publish without --dry-run can read {}: {}",
                                              published.content->name, error.what())});
    }
  }
  std::optional<BaseVersion> version;
  run_with_temporary_name(context, *published.content,
                          [&](const std::string& name) { version = fetch_base(make_options(name)); });
  return std::move(version).value();
}

/// A plain file stays one, whichever options the repeated command has.
std::optional<PackedSource> match_plain_file(const Manifest& manifest,
                                             const std::filesystem::path& source_path,
                                             PackProgress& progress) {
  std::error_code error;
  if (std::filesystem::file_size(source_path, error) != manifest.size_bytes) return std::nullopt;
  PosixFileSystem file_system(SyncSupport::kOptional);
  const SourceTree source =
      get_or_throw(read_source_tree(file_system, source_path, count_usable_cpus(), progress));
  if (source.file_hash != manifest.content_hash) return std::nullopt;
  return PackedSource{.summary = summarize_tree(source.files, source.file_hash),
                      .update_offset = manifest.size_bytes,
                      .preview = VersionPreview{manifest.size_bytes, manifest.size_bytes}};
}

/// Returns why `public_key` cannot sign the `published` tree again, or an empty string.
std::string describe_signing_obstacle(const Pack& published, const PublicKey& public_key,
                                      const TrustStore& trust_store) {
  const Manifest& manifest = *published.content;
  if (manifest.embargo && !published.key && manifest.publisher_key == public_key) {
    return fmt::format(
        "{} already has this key, but until its release, only the key that has first published it can read "
        "it and repeat its publish",
        manifest.name);
  }
  if (manifest.embargo && !published.key) {
    return fmt::format(
        "{} is under the embargo of another key; `rankcast release --at TIME` moves it to this key",
        manifest.name);
  }
  if (trust_store.verify_manifest(manifest)) return {};
  return fmt::format("another key has signed {}; to sign the same files again, add --trust with that key",
                     manifest.name);
}

/// Like the repeated publish, it ignores the names that it cannot read.
VersionPreview preview_published_tree(const BaseVersion& version, std::span<const BaseVersion> bases,
                                      const TreeArguments& arguments, const OutputFetcher& fetcher,
                                      const PrivateKey& private_key) {
  std::vector<VersionDescription> descriptions;
  std::ranges::transform(bases, std::back_inserter(descriptions), &BaseVersion::describe_version);
  for (const std::string& name : arguments.component.adopted_names) {
    if (auto adopted = resolve_base(fetcher, name, private_key).and_then(fetch_version_description))
      descriptions.push_back(std::move(*adopted));
  }
  return preview_tree({version.footer, version.index, version.layout, version.plan.deltas},
                      version.get_manifest().size_bytes, descriptions);
}

std::optional<PackedSource> match_published_tree(PackPurpose purpose, const TreeArguments& arguments,
                                                 const std::filesystem::path& temporary_directory,
                                                 const PublisherContext& context, std::string& warning,
                                                 PackProgress& progress, PublisherOptions& options) {
  const auto published = read_name(context, options.name).find_manifest({options.name});
  if (!published) return std::nullopt;
  const Manifest& manifest = *published;
  if (manifest.format != ContentFormat::kTree) {
    if (arguments.is_embargoed || !needs_packing(arguments, options.source_path)) return std::nullopt;
    return match_plain_file(manifest, options.source_path, progress);
  }
  const OutputFetcher fetcher = make_base_fetcher(arguments, options, progress);
  const Pack pack{published, find_release_key(manifest, options.private_key)};
  warning = describe_signing_obstacle(pack, derive_public_key(options.private_key), *fetcher.trust_store);
  const bool is_embargo_compatible =
      arguments.is_embargoed ? manifest.embargo.has_value() : !manifest.is_embargoed();
  if (!warning.empty() || !is_embargo_compatible) return std::nullopt;
  PosixFileSystem file_system(SyncSupport::kOptional);
  const BaseVersion version =
      fetch_published_tree(purpose, context, fetcher, pack, [&](BaseOptions base_options) {
        return fetch_version(file_system, temporary_directory, progress, std::move(base_options), 0);
      });
  const TreeIndex& index = version.index;
  const std::optional<ComponentStatement>& statement = version.footer.statement;
  if (statement && !arguments.component.agrees_with_statement(*statement)) {
    warning = fmt::format("{} is published as the component {} with priority {}", options.name,
                          statement->get_name(), statement->priority);
    return std::nullopt;
  }
  SourceTree source = get_or_throw(read_source_tree(file_system, options.source_path, count_usable_cpus(),
                                                    progress, arguments.excluded_patterns));
  if (source.file_hash != index.file_hash ||
      (!source.file_hash && encode_tree_index({source.files}) != encode_tree_index({index.files})))
    return std::nullopt;
  RollbackPacker rollbacks(file_system, temporary_directory, progress);
  std::vector<BaseVersion> bases;
  for (const std::string& name : arguments.base_names) {
    const Result<BaseOptions> base_options = resolve_base(fetcher, name, options.private_key);
    if (!base_options || base_options->pack.content->is_embargoed()) continue;
    const BaseVersion& base = bases.emplace_back(
        fetch_version(file_system, temporary_directory, progress, *base_options, bases.size() + 1));
    if (purpose == PackPurpose::kPublish)
      rollbacks.add_missing_deltas(make_delta_version(source), version, base);
  }
  options.format = ContentFormat::kTree;
  options.precomputed_manifest = manifest;
  // The origins can have lost the release key.
  if (manifest.is_embargoed()) options.embargo_salt = manifest.embargo->salt;
  continue_publication(manifest, options);
  options.is_alias = true;
  PackedSource packed{
      .summary = summarize_tree(index.files, index.file_hash),
      .update_offset = version.footer.update_offset,
      .alias_contents = list_referenced_contents(version.layout, version.plan.referenced_ranges),
      .rollbacks = rollbacks.take_deltas(),
      .lineage = describe_lineage(index, version.get_pack().key, bases),
      .statement = statement};
  if (purpose == PackPurpose::kPreview) {
    packed.preview = preview_published_tree(version, bases, arguments, fetcher, options.private_key);
    packed.preview->excluded_paths = source.excluded_paths;
  }
  options.repair_source = make_repair_source(std::move(source), version.layout, arguments);
  return packed;
}

template <class Function>
auto run_with_pack_progress(const PublisherContext& context, const Function& function) {
  context.check_cancellation();
  PackProgress progress;
  auto result = std::async(std::launch::async, [&] { return function(progress); });
  while (result.wait_for(100ms) != std::future_status::ready) {
    if (!context.report_progress({progress.label.load(), progress.completed_bytes, progress.total_bytes}))
      progress.is_cancelled = true;
  }
  context.check_cancellation();
  return result.get();
}

}  // namespace

bool needs_packing(const TreeArguments& arguments, const std::filesystem::path& source_path) {
  std::error_code error;
  return !arguments.base_names.empty() || arguments.compression_level || arguments.is_embargoed ||
         std::filesystem::is_directory(source_path, error);
}

PackedSource pack_source(PackPurpose purpose, const TreeArguments& arguments,
                         const std::filesystem::path& temporary_directory, const PublisherContext& context,
                         PublisherOptions& options) {
  return run_with_pack_progress(context, [&](PackProgress& progress) {
    return run_packer(purpose, arguments, temporary_directory, context.copy_without_handlers(), progress,
                      options);
  });
}

std::optional<ComponentStatement> fetch_recorded_statement(const TreeArguments& arguments,
                                                           const std::filesystem::path& temporary_directory,
                                                           const PublisherContext& context,
                                                           const PublisherOptions& options) {
  const auto published = read_name(context, options.name).find_manifest({options.name});
  if (!published) return std::nullopt;
  const RecordLocation location =
      locate_statement_record({published, find_release_key(*published, options.private_key)});
  const std::filesystem::path path = temporary_directory / "statement";
  PosixFileSystem file_system(SyncSupport::kOptional);
  const Result<Bytes> bytes = run_with_pack_progress(context, [&](PackProgress& progress) {
    return make_base_fetcher(arguments, options, progress)
        .fetch_content(location.name,
                       [&](Executor& executor) { return open_file_output(file_system, executor, path); })
        .and_then([&](const auto& /*manifest*/) { return file_system.read_text_file(path); })
        .and_then([&](const std::string& frame) {
          return decode_frame({frame.begin(), frame.end()}, location.key);
        });
  });
  if (!bytes) return std::nullopt;
  ByteReader reader(*bytes);
  ComponentStatement statement = read_component_statement(reader);
  return reader.is_valid() ? std::optional(std::move(statement)) : std::nullopt;
}

std::optional<PackedSource> reuse_published_tree(PackPurpose purpose, const TreeArguments& arguments,
                                                 const std::filesystem::path& temporary_directory,
                                                 const PublisherContext& context, PublisherOptions& options) {
  std::string warning;
  auto tree = run_with_pack_progress(context, [&](PackProgress& progress) {
    return match_published_tree(purpose, arguments, temporary_directory, context.copy_without_handlers(),
                                warning, progress, options);
  });
  if (!warning.empty()) context.handle_warning(warning);
  return tree;
}

PackedSource pack_missing_deltas(const ContentReference& base_reference,
                                 const std::filesystem::path& temporary_directory,
                                 const PublisherContext& context, const PublisherOptions& options) {
  return run_with_pack_progress(context, [&](PackProgress& progress) {
    const OutputFetcher fetcher = make_base_fetcher({}, options, progress);
    PosixFileSystem file_system(SyncSupport::kOptional);
    const auto fetch_name = [&](const std::string& name, size_t index) {
      return fetch_version(file_system, temporary_directory, progress,
                           get_or_throw(resolve_base(fetcher, name, options.private_key)), index);
    };
    const BaseVersion version = fetch_name(options.name, 0);
    const BaseVersion base = fetch_name(to_string(base_reference), 1);
    RollbackPacker rollbacks(file_system, temporary_directory, progress);
    rollbacks.add_missing_deltas(make_delta_version(version), version, base);
    return PackedSource{.rollbacks = rollbacks.take_deltas(),
                        .lineage = describe_lineage(version.index, version.get_pack().key, {&base, 1})};
  });
}

std::vector<Waypoint> fetch_directory_waypoints(std::span<const Manifest> bases,
                                                const std::filesystem::path& temporary_directory,
                                                const PublisherContext& context,
                                                const PublisherOptions& options) {
  return run_with_pack_progress(context, [&](PackProgress& progress) {
    PosixFileSystem file_system(SyncSupport::kOptional);
    std::vector<Waypoint> waypoints;
    for (const Manifest& manifest : bases.first(std::min(bases.size(), kMaxBaseCount))) {
      OutputFetcher fetcher = make_base_fetcher({}, options, progress);
      // The origins serve a content only if they trust its key for its name.
      const auto trust_store = std::make_shared<TrustStore>(*fetcher.trust_store);
      trust_store->add_key(manifest.publisher_key);
      fetcher.trust_store = trust_store;
      const BaseVersion base = fetch_version(
          file_system, temporary_directory, progress,
          get_or_throw(resolve_base(fetcher, to_string(get_reference(manifest)), options.private_key)), 0);
      if (!base.index.file_hash) waypoints.push_back(make_waypoint(base));
    }
    return waypoints;
  });
}

}  // namespace rankcast
