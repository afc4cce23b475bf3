#include "tree/ancestor.hpp"

#include <map>
#include <utility>

#include "base/message_fields.hpp"

namespace rankcast {
namespace {

/// The sum over a chain does not overflow.
constexpr uint64_t kMaxDiskBytes = uint64_t{1} << 56;

}  // namespace

Bytes encode_ancestor_list(const std::vector<Ancestor>& ancestors, const PreloadPlan& plan) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_list(writer, ancestors, [](ByteWriter& output, const Ancestor& ancestor) {
    write_content_identity(output, *ancestor.pack.content);
    output.write_bytes(ancestor.version_hash);
    write_byte_range(output, ancestor.index_frame);
    write_base_deltas(output, ancestor.deltas);
  });
  writer.write_varint(plan.total_bytes);
  const auto write_size = [&](const BaseDelta& delta) { writer.write_varint(delta.changed_bytes); };
  std::ranges::for_each(plan.deltas, write_size);
  for (const Ancestor& ancestor : ancestors) std::ranges::for_each(ancestor.deltas, write_size);
  return bytes;
}

Bytes encode_ancestor_keys(std::span<const Ancestor> ancestors) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const Ancestor& ancestor : ancestors) write_optional_key(writer, ancestor.pack.key);
  return bytes;
}

Result<std::vector<Ancestor>> parse_ancestor_list(ByteSpan bytes, PreloadPlan& plan) {
  ByteReader reader(bytes);
  std::vector<Ancestor> ancestors = read_list(reader, kMaxAncestorCount, [](ByteReader& input) {
    Ancestor ancestor{
        {.content = std::make_shared<Manifest>(read_content_identity(input)), .is_optional = true},
        input.read_array<kShortHashBytes>(),
        read_byte_range(input)};
    ancestor.deltas = read_base_deltas(input, ancestor.index_frame.offset);
    if (ancestor.index_frame.get_end() > ancestor.pack.content->size_bytes) input.set_invalid();
    return ancestor;
  });
  plan.total_bytes = reader.read_varint(kMaxDiskBytes);
  const auto read_size = [&](BaseDelta& delta) { delta.changed_bytes = reader.read_varint(kMaxDiskBytes); };
  std::ranges::for_each(plan.deltas, read_size);
  for (Ancestor& ancestor : ancestors) std::ranges::for_each(ancestor.deltas, read_size);
  return accept_tree_part(reader, std::move(ancestors), "list of ancestors");
}

Result<> parse_ancestor_keys(ByteSpan bytes, std::span<Ancestor> ancestors) {
  ByteReader reader(bytes);
  for (Ancestor& ancestor : ancestors) ancestor.pack.key = read_optional_key(reader);
  if (!reader.is_complete()) return make_format_error("list of keys");
  return {};
}

// Dijkstra's algorithm, from the version backwards. The queue holds the chains from each reached base.
std::vector<ChainStep> find_cheapest_chain(const ShortHash& installed_hash,
                                           std::span<const BaseDelta> own_deltas,
                                           std::span<const Ancestor* const> ancestors,
                                           const StepCost& get_cost) {
  std::multimap<uint64_t, std::pair<ShortHash, std::vector<ChainStep>>> queue;
  const auto add_chains = [&](const Ancestor* ancestor, uint64_t cost,
                              const std::vector<ChainStep>& later_steps) {
    for (const BaseDelta& delta : ancestor != nullptr ? std::span(ancestor->deltas) : own_deltas) {
      std::vector<ChainStep> steps{{ancestor, delta}};
      std::ranges::copy(later_steps, std::back_inserter(steps));
      queue.emplace(cost + get_cost(ancestor, delta.range), std::pair(delta.base_hash, std::move(steps)));
    }
  };
  add_chains(nullptr, 0, {});
  std::vector<const Ancestor*> unvisited(ancestors.begin(), ancestors.end());
  while (!queue.empty()) {
    const auto node = queue.extract(queue.begin());
    const auto& [base_hash, steps] = node.mapped();
    if (base_hash == installed_hash) return steps;
    for (const Ancestor*& candidate : unvisited) {
      if (candidate == nullptr || candidate->version_hash != base_hash) continue;
      const Ancestor* ancestor = std::exchange(candidate, nullptr);
      add_chains(ancestor, node.key() + get_cost(ancestor, ancestor->index_frame), steps);
    }
  }
  return {};
}

}  // namespace rankcast
