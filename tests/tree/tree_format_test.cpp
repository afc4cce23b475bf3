#include <gtest/gtest.h>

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
  for (size_t part_bytes = 1; part_bytes <= expected.size(); ++part_bytes) {
    DeltaDecoder decoder(delta, [&](uint64_t offset, MutableByteSpan destination) {
      std::ranges::copy(source.subspan(offset, destination.size()), destination.begin());
      return Result<>();
    });
    Bytes target(expected.size());
    for (const ByteRange& part : split_range({0, target.size()}, part_bytes)) {
      ASSERT_TRUE(decoder.decode_bytes(MutableByteSpan(target).subspan(part.offset, part.size_bytes)));
    }
    EXPECT_EQ(as_string_view(target), expected);
    EXPECT_FALSE(decoder.decode_bytes(target));
  }
}

}  // namespace
}  // namespace rankcast
