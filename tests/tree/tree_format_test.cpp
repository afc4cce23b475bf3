#include <gtest/gtest.h>

#include "tree/ancestor.hpp"
#include "tree/chunk.hpp"
#include "tree/delta_codec.hpp"
#include "tree/tree_index.hpp"

namespace rankcast {
namespace {

bool is_index_accepted(const std::vector<EntryDescription>& entries) {
  TreeIndex index;
  for (const EntryDescription& entry : entries) index.files.add_entry(entry);
  return parse_tree_index(encode_tree_index(index)).has_value();
}

std::vector<size_t> list_chunk_sizes(ByteSpan bytes, size_t bytes_per_call) {
  std::vector<size_t> sizes;
  Chunker chunker([&](ByteSpan chunk) {
    sizes.push_back(chunk.size());
    return Result<>();
  });
  for (const ByteRange& range : split_range({0, bytes.size()}, bytes_per_call)) {
    EXPECT_TRUE(chunker.add_bytes(bytes.subspan(range.offset, range.size_bytes)));
  }
  EXPECT_TRUE(chunker.finish_sequence());
  return sizes;
}

TEST(TreeIndexTest, RefusesPathsThatLeaveTheOutput) {
  const EntryDescription directory{.path = "a", .type = EntryType::kDirectory};
  const EntryDescription link{.path = "a", .type = EntryType::kLink, .link_target = "/"};
  EXPECT_TRUE(is_index_accepted({directory, {.path = "a/..b"}}));
  for (const char* path : {"", ".", "..", "../b", "/b", ".rankcast", ".RankCast-updating"}) {
    EXPECT_FALSE(is_index_accepted({{.path = path}})) << path;
  }
  for (const char* path : {"a", "a/", "a/..", "a//b", "b/c"}) {
    EXPECT_FALSE(is_index_accepted({directory, {.path = path}})) << path;
  }
  TreeIndex index;
  index.files.add_entry({.path = "..?a"});
  Bytes encoded = encode_tree_index(index);
  EXPECT_TRUE(parse_tree_index(encoded));
  std::ranges::replace(encoded, '?', '\0');
  EXPECT_FALSE(parse_tree_index(encoded));
  EXPECT_FALSE(is_index_accepted({link, {.path = "a/b"}}));
  EXPECT_FALSE(is_index_accepted({directory, link, {.path = "a/b"}}));
}

TEST(FileTableTest, FindsEachPathInByteOrder) {
  const std::vector<std::string> paths{"a", "a-b", "a/b", "a/b.c", "a/b/c", "a/c", "a0", "\xC3\xA4"};
  FileTable table;
  for (const std::string& path : paths) table.add_entry({path});
  for (size_t index = 0; index < paths.size(); ++index) {
    EXPECT_EQ(table.get_entries()[index].get_path(), paths[index]);
    EXPECT_EQ(table.find_entry(paths[index]), index);
    EXPECT_EQ(table.find_entry(paths[index] + "/"), std::nullopt);
  }
}

TEST(ChunkerTest, BoundariesAreFixedByTheFormat) {
  Bytes bytes(200'000);
  std::generate_n(bytes.begin(), 100'000, Random(1));
  const std::vector<size_t> expected_sizes{16995, 15579, 12584, 14951, 15832, 14584, 65536, 43939};
  for (const size_t bytes_per_call : {1000, 65'537, 200'000}) {
    EXPECT_EQ(list_chunk_sizes(bytes, bytes_per_call), expected_sizes);
  }
}

TEST(DeltaCodecTest, DecodesInPartsOfAnySize) {
  const ByteSpan source = as_byte_span("0123456789");
  DeltaEncoder encoder;
  encoder.add_literals(as_byte_span("ab"));
  encoder.add_exact_copy({6, 2});
  encoder.add_approximate_copy(8, source.subspan(8), as_byte_span("8x"));
  encoder.add_approximate_copy(0, source.first(3), as_byte_span("y12"));
  encoder.add_literals(as_byte_span("c"));
  const Bytes delta = encoder.encode_delta();
  const std::string_view expected = "ab678xy12c";
  const auto decode_range = [&](const DeltaTable& table, ByteRange range) {
    Bytes target(range.size_bytes);
    table.add_target(range.offset, target, [&](uint64_t offset, MutableByteSpan destination) {
      add_byte_values(source.subspan(offset, destination.size()), destination);
    });
    return std::string(as_string_view(target));
  };
  const DeltaTable table = DeltaTable::parse(delta, source.size(), expected.size()).value();
  for (size_t part_bytes = 1; part_bytes <= expected.size(); ++part_bytes) {
    for (const ByteRange& range : split_range({0, expected.size()}, part_bytes)) {
      EXPECT_EQ(decode_range(table, range), expected.substr(range.offset, range.size_bytes));
      const Bytes part = table.encode_part(range);
      EXPECT_EQ(decode_range(DeltaTable::parse(part, source.size(), range.size_bytes).value(),
                             {0, range.size_bytes}),
                expected.substr(range.offset, range.size_bytes));
    }
  }
  EXPECT_FALSE(DeltaTable::parse(delta, source.size() - 1, expected.size()));
  EXPECT_FALSE(DeltaTable::parse(delta, source.size(), expected.size() + 1));
}

TEST(TreeFooterTest, ExtensionLeavesTheFieldsOfVersion1Unchanged) {
  TreeFooter footer{.index_frame = {0, 10}, .preload_frame = {{10, 10}}};
  const Bytes plain = encode_tree_footer(footer);
  footer.ancestor_frames = {{20, 5}, {25, 5}};
  const Bytes extended = encode_tree_footer(footer);
  EXPECT_TRUE(std::ranges::equal(ByteSpan(extended).last(plain.size()), plain));
  EXPECT_EQ(parse_tree_footer(extended, 30 + extended.size()).value().ancestor_frames.value().key_frame,
            (ByteRange{25, 5}));
  // The same bytes are now the end of the plan.
  EXPECT_FALSE(parse_tree_footer(extended, 20 + plain.size()).value().ancestor_frames);
}

TEST(AncestorTest, ChainIsTheCheapestAndNotTheShortest) {
  const Ancestor third{
      .version_hash = {3}, .index_frame = {0, 1}, .deltas = {{{1}, {0, 50}}, {{2}, {0, 10}}}};
  const Ancestor second{
      .version_hash = {2}, .index_frame = {0, 1}, .deltas = {{{1}, {0, 20}}, {{3}, {0, 0}}}};
  const std::vector<BaseDelta> own_deltas{{{3}, {0, 5}}, {{1}, {0, 40}}, {{2}, {0, 15}}};
  const auto list_sizes = [&](uint8_t installed, const std::vector<const Ancestor*>& ancestors) {
    std::vector<uint64_t> sizes;
    for (const ChainStep& step :
         find_cheapest_chain({installed}, own_deltas, ancestors,
                             [](const Ancestor* /*ancestor*/, ByteRange range) { return range.size_bytes; }))
      sizes.push_back(step.delta.range.size_bytes);
    return sizes;
  };
  EXPECT_EQ(list_sizes(1, {&third, &second}), (std::vector<uint64_t>{20, 15}));
  EXPECT_EQ(list_sizes(1, {&third}), std::vector<uint64_t>{40});
  EXPECT_EQ(list_sizes(3, {&third, &second}), std::vector<uint64_t>{5});
  EXPECT_TRUE(list_sizes(9, {&third, &second}).empty());
}

}  // namespace
}  // namespace rankcast
