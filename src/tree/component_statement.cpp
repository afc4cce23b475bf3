#include "tree/component_statement.hpp"

#include "base/message_fields.hpp"

namespace rankcast {

bool is_valid_component_label(std::string_view label) {
  return !label.empty() && label.size() <= kMaxComponentLabelBytes &&
         label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-") == std::string_view::npos;
}

ShortHash hash_file_table(const FileTable& files) {
  Sha256 hash;
  BlockWriter blocks([&](ByteSpan block) { hash.add_bytes(block); });
  write_file_table(blocks, files);
  blocks.flush_block();
  return shorten_digest(hash.finish_digest());
}

void write_short_hashes(ByteWriter& writer, const std::vector<ShortHash>& hashes) {
  write_list(writer, hashes, [](ByteWriter& output, const ShortHash& hash) { output.write_bytes(hash); });
}

std::vector<ShortHash> read_short_hashes(ByteReader& reader, size_t max_count) {
  return read_list(reader, max_count, [](ByteReader& input) { return input.read_array<kShortHashBytes>(); });
}

void write_component_statement(ByteWriter& writer, const ComponentStatement& statement) {
  writer.write_string(statement.product);
  writer.write_string(statement.component);
  writer.write_varint(statement.priority + kMaxComponentPriority);
  write_short_hashes(writer, statement.adopted_tables);
  write_short_hashes(writer, statement.predecessors);
}

ComponentStatement read_component_statement(ByteReader& reader) {
  ComponentStatement statement{
      .product = reader.read_string(),
      .component = reader.read_string(),
      .priority = static_cast<int>(reader.read_varint(2ULL * kMaxComponentPriority)) - kMaxComponentPriority,
      .adopted_tables = read_short_hashes(reader, kMaxAdoptedTableCount),
      .predecessors = read_short_hashes(reader, kMaxPredecessorCount)};
  if (!is_valid_component_label(statement.product) || !is_valid_component_label(statement.component))
    reader.set_invalid();
  return statement;
}

}  // namespace rankcast
