#include "testbed/simulator/origin_disks.hpp"

#include <set>

#include "store/store_paths.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "testbed/simulator/packed_tree.hpp"

namespace rankcast::testbed {
namespace {

std::vector<ImportRequest> list_import_requests(const SimulationContext& context,
                                                const ContentGroup& content) {
  std::vector<ImportRequest> requests;
  requests.reserve(content.count);
  for (size_t index = 0; index < content.count; ++index)
    requests.push_back(make_import_request(context, content.first_object_index + index));
  return requests;
}

ImportRequest make_file_request(const ContentObject& object) {
  return {.name = object.name,
          .size_bytes = object.size_bytes,
          .read_content = std::bind_front(generate_object_bytes, std::cref(object))};
}

std::filesystem::path compute_request_path(const ImportRequest& request) {
  return get_payload_path(kSimulatedStoreDirectory,
                          make_manifest(request.name, 1, read_stored_bytes(request), {}).content_id);
}

Result<> alter_byte(File& file, uint64_t offset, Random& random) {
  std::array<uint8_t, 1> byte{};
  RANKCAST_RETURN_IF_ERROR(file.read_at(offset, byte));
  byte[0] ^= static_cast<uint8_t>(1 + random.sample_below(UINT8_MAX));
  RANKCAST_RETURN_IF_ERROR(file.write_at(offset, byte));
  return file.sync_data();
}

}  // namespace

Result<> pack_trees(SimulationContext& context) {
  for (size_t index = 0; index < context.scenario->objects.size(); ++index) {
    if (!context.scenario->objects[index].is_tree) continue;
    Result<Bytes> content = pack_object(context.scenario->objects[index]);
    RANKCAST_RETURN_IF_ERROR(content);
    context.packed_trees[index] = std::move(*content);
  }
  return {};
}

ImportRequest make_import_request(const SimulationContext& context, size_t object_index) {
  const ContentObject& object = context.scenario->objects[object_index];
  if (!object.is_tree) return make_file_request(object);
  const ByteSpan content = context.packed_trees.at(object_index);
  const auto read_content = [content](uint64_t offset, MutableByteSpan destination) {
    std::ranges::copy(content.subspan(offset, destination.size()), destination.begin());
  };
  return {.name = object.name,
          .size_bytes = content.size(),
          .read_content = read_content,
          .format = ContentFormat::kTree};
}

Bytes read_stored_bytes(const ImportRequest& request) {
  Bytes bytes(request.size_bytes);
  request.read_content(0, bytes);
  return bytes;
}

Result<> import_initial_contents(const SimulationContext& context, std::deque<SimulatedDaemon>& daemons) {
  for (const ContentGroup& content : context.scenario->contents) {
    if (content.timed_publish) continue;
    const std::vector<ImportRequest> requests = list_import_requests(context, content);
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
  return compute_request_path(make_file_request(object));
}

void corrupt_storage(const SimulationContext& context, const Fault& fault, Random& random, FileSystem& disk) {
  std::map<uint64_t, std::shared_ptr<File>> files;  // By offset in the concatenation of the files.
  uint64_t total_bytes = 0;
  for (const ImportRequest& request :
       list_import_requests(context, context.scenario->contents[fault.content_index])) {
    if (const auto file = disk.open_file(compute_request_path(request), OpenMode::kReadWrite)) {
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
