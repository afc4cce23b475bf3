#include "testbed/simulator/origin_disks.hpp"

#include <set>

#include "store/store_paths.hpp"
#include "testbed/import/store_import.hpp"

namespace rankcast::testbed {
namespace {

std::span<const ContentObject> get_objects(const Scenario& scenario, const ContentGroup& content) {
  return std::span(scenario.objects).subspan(content.first_object_index, content.count);
}

Result<> alter_byte(File& file, uint64_t offset, Random& random) {
  std::array<uint8_t, 1> byte{};
  RANKCAST_RETURN_IF_ERROR(file.read_at(offset, byte));
  byte[0] ^= static_cast<uint8_t>(1 + random.sample_below(UINT8_MAX));
  RANKCAST_RETURN_IF_ERROR(file.write_at(offset, byte));
  return file.sync_data();
}

}  // namespace

Result<> import_initial_contents(const SimulationContext& context, std::deque<SimulatedDaemon>& daemons) {
  for (const ContentGroup& content : context.scenario->contents) {
    if (content.timed_publish) continue;
    std::vector<ImportRequest> requests;
    for (const ContentObject& object : get_objects(*context.scenario, content)) {
      requests.push_back({.name = object.name,
                          .size_bytes = object.size_bytes,
                          .read_content = std::bind_front(generate_object_bytes, std::cref(object))});
    }
    std::vector<ImportTarget> targets;
    targets.reserve(content.origin_host_indices.size());
    for (const size_t index : content.origin_host_indices) {
      targets.push_back({daemons[index].get_disk(), kSimulatedStoreDirectory,
                         context.derive_seed(fmt::format("store {}", index))});
    }
    RANKCAST_RETURN_IF_ERROR(import_contents(requests, targets, context.get_signing_key(content.is_trusted),
                                             context.network_options.payload_mode));
  }
  return {};
}

std::filesystem::path compute_payload_path(const ContentObject& object) {
  Bytes bytes(object.size_bytes);
  generate_object_bytes(object, 0, bytes);
  return get_payload_path(kSimulatedStoreDirectory, make_manifest(object.name, 1, bytes, {}).content_id);
}

void corrupt_storage(const Scenario& scenario, const Fault& fault, Random& random, FileSystem& disk) {
  std::map<uint64_t, std::shared_ptr<File>> files;  // By offset in the concatenation of the files.
  uint64_t total_bytes = 0;
  for (const ContentObject& object : get_objects(scenario, scenario.contents[fault.content_index])) {
    if (const auto file = disk.open_file(compute_payload_path(object), OpenMode::kReadWrite)) {
      files[total_bytes] = *file;
      total_bytes += (*file)->get_status().value_or(FileStatus{}).size_bytes;
    }
  }
  std::set<uint64_t> offsets;
  while (offsets.size() < std::min(fault.byte_count, total_bytes))
    offsets.insert(random.sample_below(total_bytes));
  for (const uint64_t offset : offsets) {
    const auto& [file_offset, file] = *std::prev(files.upper_bound(offset));
    if (!alter_byte(*file, offset - file_offset, random)) return;
  }
}

}  // namespace rankcast::testbed
