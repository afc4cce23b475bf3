#include "tests/update/tree_fixture.hpp"

#include "coding/generation.hpp"
#include "packer/rollback_packer.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tree/waypoint.hpp"
#include "update/outputs/output.hpp"
#include "update/outputs/preload_output.hpp"
#include "update/state/version_records.hpp"

namespace rankcast {
namespace {

std::filesystem::path join_path(const std::filesystem::path& root, const std::string& path) {
  return path.empty() ? root : root / path;
}

}  // namespace

void PrintTo(const EntryData& entry, std::ostream* stream) {
  *stream << fmt::format("type {}, {} bytes, hash {}", static_cast<int>(entry.type), entry.bytes.size(),
                         std::hash<std::string>()(entry.bytes));
}

std::pair<uint64_t, uint64_t> get_seed_range(const char* variable_name, uint64_t default_count) {
  const char* text = std::getenv(variable_name);
  if (text == nullptr) return {0, default_count};
  const std::string range = text;
  const uint64_t first_seed = std::stoull(range);
  return {first_seed, first_seed + std::stoull(range.substr(range.find(',') + 1))};
}

std::string make_random_text(size_t size_bytes, uint64_t seed) {
  std::string text(size_bytes, 0);
  std::ranges::generate(text, Random(seed));
  return text;
}

Snapshot make_directory_snapshot(Snapshot entries) {
  entries[""] = {EntryType::kDirectory};
  for (const auto& [path, entry] : entries) {
    for (auto parent = get_parent_path(path); !parent.empty(); parent = get_parent_path(parent)) {
      entries[std::string(parent)] = {EntryType::kDirectory};
    }
  }
  return entries;
}

Snapshot read_snapshot(testbed::SimulatedFileSystem& disk, const std::filesystem::path& root) {
  const std::optional<FileStatus> status = disk.get_link_status(root).value();
  if (!status) return {};
  Snapshot snapshot{{"", {get_entry_type(*status)}}};
  if (status->is_regular_file) snapshot[""].bytes = as_string_view(disk.read_file(root).value());
  if (status->is_symbolic_link) snapshot[""].bytes = disk.read_link(root).value();
  for (const std::string& name : disk.list_directory(root).value_or(std::vector<std::string>())) {
    if (name.starts_with(kPortableRecordsName)) continue;
    for (auto& [path, entry] : read_snapshot(disk, root / name))
      snapshot[join_path(name, path)] = std::move(entry);
  }
  return snapshot;
}

void write_snapshot(testbed::SimulatedFileSystem& disk, const Snapshot& snapshot) {
  ASSERT_TRUE(disk.write_file("/games/other", {}));
  for (const auto& [relative_path, entry] : snapshot) {
    const std::filesystem::path path = join_path(kOutputPath, relative_path);
    if (is_file_type(entry.type)) {
      ASSERT_TRUE(disk.write_file(path, as_byte_span(entry.bytes)));
      const auto file = disk.open_file(path, OpenMode::kRead).value();
      ASSERT_TRUE(file->set_executable(entry.type == EntryType::kExecutable) && file->sync_data());
    } else {
      ASSERT_TRUE(entry.type == EntryType::kLink ? disk.create_link(path, entry.bytes)
                                                 : disk.create_directories(path));
      ASSERT_TRUE(disk.sync_directory(path.parent_path()));
    }
  }
}

void RandomExecutor::submit_task(size_t queue_index, std::function<void()> work,
                                 std::function<void(TimePoint)> completion) {
  queues_[queue_index].emplace_back([this, work = std::move(work), completion = std::move(completion)] {
    work();
    queues_[kCompletionQueue].emplace_back([this, completion] { completion(now_ += kStepTime); });
  });
}

bool RandomExecutor::run_step() {
  if (queues_.empty()) return false;
  const auto queue = std::next(queues_.begin(), random_.sample_below(queues_.size()));
  const std::function<void()> step = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  step();
  return true;
}

void MemoryFetch::begin_content(FetchOutput& output, const std::shared_ptr<const Manifest>& manifest) {
  output_ = &output;
  manifest_ = manifest;
  requests_.clear();
  finish_lookup_ = nullptr;
  is_verified = false;
  output.begin_content({}, manifest, *this);
}

void MemoryFetch::request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                                        GenerationIndex end) {
  for (GenerationIndex index = begin; index < end; ++index) requests_.push_back({content->content_id, index});
}

void MemoryFetch::look_up_name(const std::string& name, const RecordHandler& handler) {
  const auto record = contents_->records.find(name);
  finish_lookup_ =
      std::bind_front(handler, TimePoint(), record == contents_->records.end() ? nullptr : record->second);
}

Result<> MemoryFetch::run_fetch(const std::function<bool()>& should_stop) {
  while (!result_) {
    if (should_stop && should_stop()) return make_error(ErrorCode::kOther, "stopped");
    if (finish_lookup_) std::exchange(finish_lookup_, nullptr)();
    if (std::exchange(is_verified, false)) output_->commit_content({});
    if (!executor.run_step() && requests_.empty() && !finish_lookup_)
      return make_error(ErrorCode::kOther, "the output is deadlocked");
    if (requests_.empty()) continue;
    std::swap(requests_.front(), requests_[random_.sample_below(std::min<size_t>(4, requests_.size()))]);
    const GenerationKey key = requests_.front();
    requests_.pop_front();
    if (!contents_->contains(key.content_id)) {
      output_->handle_generation({}, key, nullptr);
      continue;
    }
    const ByteSpan remainder = ByteSpan(contents_->at(key.content_id)).subspan(key.index * kGenerationBytes);
    const ByteSpan bytes = remainder.first(std::min(remainder.size(), kGenerationBytes));
    fetched_bytes += bytes.size();
    output_->handle_generation({}, key, Generation::copy_from(bytes));
  }
  return *result_;
}

BaseVersion TreeFixture::fetch_base(const Version& version) {
  const auto fetch_content = [this, version](const OutputFactory& make_output) {
    MemoryFetch fetch(contents);
    const std::shared_ptr<FetchOutput> output = make_output(fetch.executor).value();
    fetch.begin_content(*output, version);
    return fetch.run_fetch();
  };
  const Pack pack{version, version->embargo ? std::optional(keys_.at(version->content_id)) : std::nullopt};
  PackProgress progress;
  return BaseVersion::fetch(base_disk_, {pack, fetch_content, '/' + to_string(version->content_id)}, 1,
                            progress)
      .value();
}

TreeFixture::Version TreeFixture::publish_tree(const Snapshot& snapshot, const std::vector<Version>& bases,
                                               std::optional<ReleaseKey> key,
                                               const ComponentArguments& component) {
  testbed::SimulatedFileSystem publisher_disk;
  write_snapshot(publisher_disk, snapshot);
  PackProgress progress;
  std::vector<BaseVersion> base_versions;
  std::ranges::transform(bases, std::back_inserter(base_versions),
                         std::bind_front(&TreeFixture::fetch_base, this));
  const SourceTree source = read_source_tree(publisher_disk, kOutputPath, 1, progress).value();
  const auto file = publisher_disk.open_file("/content", OpenMode::kReadWriteOrCreate).value();
  PackOptions options{.compression_level = 1, .key = key};
  if (component.is_stated()) {
    std::vector<VersionDescription> descriptions;
    std::ranges::transform(base_versions, std::back_inserter(descriptions), &BaseVersion::describe_version);
    std::vector<VersionDescription> adopted_versions;
    adopted_versions.reserve(component.adopted_names.size());
    for (const std::string& name : component.adopted_names)
      adopted_versions.push_back(fetch_base(share_manifest(contents.records.at(name))).describe_version());
    options.statement = make_component_statement(component, descriptions, adopted_versions).value();
  }
  const PackedTree tree = pack_tree(source, base_versions, options, *file, progress).value();
  for (const BaseVersion& base : base_versions) {
    if (!needs_rollback(tree.index, base)) continue;
    const std::string path = "/rollback-" + to_string(base.get_manifest().content_id);
    const auto rollback_file = publisher_disk.open_file(path, OpenMode::kReadWriteOrCreate).value();
    const std::string name =
        pack_rollback(make_delta_version(source), tree.index, base, 1, *rollback_file, progress).value();
    const Version rollback = publish_content(publisher_disk.read_file(path).value(), ContentFormat::kFile);
    contents.records[name] = contents.records.at(rollback->name);
  }
  Version version = publish_content(publisher_disk.read_file("/content").value(), ContentFormat::kTree, key);
  if (!component.is_stated() || bases.empty()) return version;
  std::vector<Waypoint> waypoints;
  waypoints.reserve(base_versions.size());
  for (const BaseVersion& base : base_versions)
    waypoints.push_back({base.get_pack(), base.footer.index_frame, identify_version(base.index)});
  const Version record =
      publish_content(encode_frame(encode_waypoints(waypoints), 1, {}), ContentFormat::kFile);
  contents.records[locate_bases_record({version}).name] = contents.records.at(record->name);
  return version;
}

void TreeFixture::unpublish_version(const Version& version) {
  contents.erase(version->content_id);
  contents.records[version->name] = std::make_shared<NameRecord>(NameRecord{.change = Tombstone()});
}

TreeFixture::Version TreeFixture::publish_content(const Bytes& content, ContentFormat format,
                                                  std::optional<ReleaseKey> key) {
  const auto manifest = std::make_shared<Manifest>(
      make_manifest(fmt::format("/game/{}", contents.records.size()), 1, content, PrivateKey()));
  manifest->format = format;
  if (key) manifest->embargo = {.key = keys_[manifest->content_id] = *key};
  contents[manifest->content_id] = content;
  contents.records[manifest->name] = std::make_shared<NameRecord>(NameRecord{.change = *manifest});
  return manifest;
}

Result<uint64_t> TreeFixture::install_version(const Version& version,
                                              const std::function<bool()>& should_stop) {
  MemoryFetch fetch(contents);
  const auto output = open_output(disk, fetch.executor, kOutputPath, {.requested_name = channel_name});
  RANKCAST_RETURN_IF_ERROR(output);
  fetch.begin_content(**output, version);
  const Result<> result = fetch.run_fetch(should_stop);
  if (!should_stop || !should_stop()) (*output)->remove_unused_staging();
  return result.map([&] { return fetch.fetched_bytes; });
}

TreeFixture::Version TreeFixture::hide_key(const Version& version) {
  const auto manifest = std::make_shared<Manifest>(*version);
  manifest->embargo.emplace();
  return manifest;
}

Result<uint64_t> TreeFixture::preload_version(const Version& version,
                                              const std::function<bool()>& should_stop) {
  MemoryFetch fetch(contents);
  const auto output = make_preload_output(disk, fetch.executor, kOutputPath);
  fetch.begin_content(*output, version);
  return fetch.run_fetch(should_stop).map([&] { return fetch.fetched_bytes; });
}

uint64_t TreeFixture::expect_installation(const Version& version, const Snapshot& expected) {
  const Result<uint64_t> fetched_bytes = install_version(version);
  EXPECT_TRUE(fetched_bytes) << fetched_bytes.error().message;
  EXPECT_EQ(read_snapshot(disk), expected);
  return fetched_bytes.value_or(0);
}

}  // namespace rankcast
