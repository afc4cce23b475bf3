#include "testbed/import/store_import.hpp"

#include "content/hash_tree.hpp"
#include "store/store.hpp"

namespace rankcast {
namespace {

Result<> visit_generations(const ImportRequest& request,
                           const std::function<Result<>(GenerationIndex, ByteSpan)>& visit) {
  const ContentLayout layout(request.size_bytes);
  Bytes bytes;
  for (GenerationIndex index = 0; index < layout.get_data_generation_count(); ++index) {
    bytes.resize(layout.get_generation_size(index));
    request.read_content(uint64_t{index} * kGenerationBytes, bytes);
    RANKCAST_RETURN_IF_ERROR(visit(index, bytes));
  }
  return {};
}

Result<> write_content(const ImportRequest& request, const Manifest& manifest, const HashTree& tree,
                       std::span<const Store> stores) {
  std::vector<ContentFiles> copies;
  for (const Store& store : stores) {
    Result<ContentFiles> files = store.open_content(manifest, OpenMode::kReadWriteOrCreate);
    RANKCAST_RETURN_IF_ERROR(files);
    copies.push_back(std::move(*files));
  }
  const auto write_generation = [&](GenerationIndex index, ByteSpan bytes) -> Result<> {
    for (const ContentFiles& files : copies) RANKCAST_RETURN_IF_ERROR(files.write_generation(index, bytes));
    return {};
  };
  RANKCAST_RETURN_IF_ERROR(visit_generations(request, write_generation));
  GenerationIndex page_index = ContentLayout(manifest.size_bytes).get_data_generation_count();
  for (const Bytes& page : tree.pages) RANKCAST_RETURN_IF_ERROR(write_generation(page_index++, page));
  for (const ContentFiles& files : copies) RANKCAST_RETURN_IF_ERROR(files.sync_files());
  return {};
}

Result<Manifest> import_payload(const ImportRequest& request, std::span<const Store> stores,
                                const PrivateKey& private_key) {
  Sha256 content_hash;
  std::vector<Digest> generation_hashes;
  RANKCAST_RETURN_IF_ERROR(visit_generations(request, [&](GenerationIndex /*index*/, ByteSpan bytes) {
    content_hash.add_bytes(bytes);
    generation_hashes.push_back(compute_sha256(bytes));
    return Result<>{};
  }));
  const HashTree tree = build_hash_tree(generation_hashes);
  Manifest manifest = sign_manifest({.name = request.name,
                                     .timestamp = request.timestamp,
                                     .size_bytes = request.size_bytes,
                                     .content_hash = content_hash.finish_digest(),
                                     .tree_root = tree.root,
                                     .format = request.format},
                                    private_key);
  RANKCAST_RETURN_IF_ERROR(write_content(request, manifest, tree, stores));
  return manifest;
}

}  // namespace

Manifest make_omitted_payload_manifest(const std::string& name, uint64_t timestamp, uint64_t size_bytes,
                                       const PrivateKey& private_key, ContentFormat format) {
  const Digest digest = compute_sha256(size_bytes == 0 ? ByteSpan() : as_byte_span(name));
  return sign_manifest({.name = name,
                        .timestamp = timestamp,
                        .size_bytes = size_bytes,
                        .content_hash = digest,
                        .tree_root = digest,
                        .format = format},
                       private_key);
}

Result<std::vector<Manifest>> import_contents(std::span<const ImportRequest> requests,
                                              std::span<const ImportTarget> targets,
                                              const PrivateKey& private_key, PayloadMode payload_mode) {
  std::vector<Store> stores;
  for (const ImportTarget& target : targets) {
    Result<Store> store = Store::open(*target.file_system, target.store_directory,
                                      make_store_id(compute_sha256(target.random_seed)));
    RANKCAST_RETURN_IF_ERROR(store);
    // Without this record, the store would look restored.
    const RecordFiles& files = store->get_record_files();
    RANKCAST_RETURN_IF_ERROR(files.write_record(
        MembershipRecord{.max_round = 1, .fingerprint = files.get_fingerprint()}, SpareUse::kForbidden));
    stores.push_back(std::move(*store));
  }
  std::vector<Manifest> manifests;
  for (const ImportRequest& request : requests) {
    const Result<Manifest> manifest =
        payload_mode == PayloadMode::kIncluded
            ? import_payload(request, stores, private_key)
            : make_omitted_payload_manifest(request.name, request.timestamp, request.size_bytes, private_key,
                                            request.format);
    RANKCAST_RETURN_IF_ERROR(manifest);
    const CommittedRecord record{sign_name_record(1, *manifest, RecordStage::kCommitted, private_key), true};
    for (const Store& store : stores)
      RANKCAST_RETURN_IF_ERROR(store.get_record_files().write_record(record, SpareUse::kForbidden));
    manifests.push_back(*manifest);
  }
  return manifests;
}

}  // namespace rankcast
