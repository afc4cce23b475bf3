// The first byte of the input selects one parser of src/tree or src/update.
#include "packer/delta_writer.hpp"
#include "tree/ancestor.hpp"
#include "tree/chunk.hpp"
#include "tree/delta_codec.hpp"
#include "tree/pack_layout.hpp"
#include "tree/preload_plan.hpp"
#include "tree/tree_index.hpp"
#include "tree/waypoint.hpp"
#include "update/plan/commit_plan.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kStreamBytes = 100;

void check_index(ByteSpan bytes) {
  const Result<TreeIndex> index = parse_tree_index(bytes);
  if (!index) return;
  const Bytes encoded = encode_tree_index(*index);
  RANKCAST_ASSERT(parse_tree_index(encoded).map(encode_tree_index) == encoded);
  for (size_t path_index = 0; path_index < index->get_path_count(); ++path_index) {
    const std::string path = index->get_path_entry(path_index).get_path();
    RANKCAST_ASSERT((std::filesystem::path("/output") / path).lexically_normal().native() ==
                    "/output/" + path);
  }
}

void check_layout(ByteSpan bytes) {
  const Result<PackLayout> layout = parse_pack_layout(bytes, {}, {.referenced_contents = {{}}}, kStreamBytes);
  RANKCAST_ASSERT(!layout || layout->extents.back().range.get_end() == kStreamBytes);
}

void check_statement(ByteSpan bytes) {
  ByteReader reader(bytes);
  const TreeFooter footer{.statement = read_component_statement(reader)};
  RANKCAST_ASSERT(!reader.is_valid() ||
                  parse_tree_footer(encode_tree_footer(footer), kMaxContentBytes).value().statement ==
                      footer.statement);
}

void check_footer(ByteSpan bytes) {
  check_statement(bytes);
  if (const Result<Bytes> encoded = parse_tree_footer(bytes, kMaxContentBytes).map(encode_tree_footer)) {
    RANKCAST_ASSERT(parse_tree_footer(*encoded, kMaxContentBytes).has_value());
  }
}

void check_ancestors(ByteSpan bytes) {
  PreloadPlan plan{.deltas = {BaseDelta()}};
  Result<std::vector<Ancestor>> ancestors = parse_ancestor_list(bytes, plan);
  if (!ancestors) return;
  const Bytes encoded = encode_ancestor_list(*ancestors, plan);
  RANKCAST_ASSERT(encode_ancestor_list(parse_ancestor_list(encoded, plan).value(), plan) == encoded);
  std::ignore = parse_ancestor_keys(bytes.last(std::min(bytes.size(), kDigestBytes + 1)), *ancestors);
}

void check_waypoints(ByteSpan bytes) {
  if (const Result<Bytes> encoded = parse_waypoints(bytes).map(encode_waypoints)) {
    RANKCAST_ASSERT(parse_waypoints(*encoded).map(encode_waypoints) == *encoded);
  }
}

void check_preload_plan(ByteSpan bytes) {
  const TreeFooter footer{.index_frame = {kStreamBytes},
                          .referenced_contents = {{.size_bytes = kStreamBytes}}};
  if (const Result<Bytes> encoded = parse_preload_plan(bytes, footer).map(encode_preload_plan)) {
    RANKCAST_ASSERT(parse_preload_plan(*encoded, footer).map(encode_preload_plan) == *encoded);
  }
}

void check_chunk_page(ByteSpan bytes) {
  const auto chunks = parse_chunk_page(bytes, {0, kStreamBytes});
  RANKCAST_ASSERT(!chunks || std::ranges::equal(encode_chunk_page(*chunks), bytes));
}

void check_frame(ByteSpan bytes) {
  const Bytes frame(bytes.begin(), bytes.end());
  std::ignore = decode_frame(frame, std::nullopt);
  RANKCAST_ASSERT(!decode_frame(frame, ReleaseKey()));
}

void check_state_files(ByteSpan bytes) {
  std::ignore = parse_version_records(bytes);
  const std::optional<StoredCommit> commit = parse_commit_plan(bytes);
  if (!commit) return;
  for (const Removal& removal : commit->plan.removals) {
    RANKCAST_ASSERT(is_valid_entry_path(removal.path) &&
                    removal.location_index <= commit->plan.staging_directories.size());
  }
}

void check_patch(ByteSpan bytes) {
  // Large targets would only slow the fuzzer.
  if (ByteReader(bytes).read_varint() <= kPieceBytes) std::ignore = apply_patch(bytes, Bytes(kStreamBytes));
  const ByteSpan source = bytes.first(bytes.size() / 2);
  const ByteSpan target = bytes.subspan(source.size());
  RANKCAST_ASSERT(std::ranges::equal(apply_patch(make_patch(source, target), source).value(), target));
}

}  // namespace
}  // namespace rankcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr std::array kChecks{rankcast::check_index,     rankcast::check_layout,
                               rankcast::check_footer,    rankcast::check_chunk_page,
                               rankcast::check_frame,     rankcast::check_state_files,
                               rankcast::check_patch,     rankcast::check_preload_plan,
                               rankcast::check_ancestors, rankcast::check_waypoints};
  if (size > 0) kChecks[data[0] % kChecks.size()]({data + 1, size - 1});
  return 0;
}
