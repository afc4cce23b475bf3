// The statement in the footer of a tree.
#include <gtest/gtest.h>

#include "tree/footer.hpp"

namespace rankcast {
namespace {

constexpr uint64_t kContentBytes = 1000;

ComponentStatement make_statement() { return {"p", "c", -1, {ShortHash{1}}, {ShortHash{2}}}; }

TEST(ComponentStatementTest, StoredEncodingStaysReadable) {
  const Bytes bytes = parse_hex(
                          "01700163bf843d"
                          "0101000000000000000000000000000000"
                          "0102000000000000000000000000000000"
                          "002903"
                          "0a05000000"
                          "000501")
                          .value();
  EXPECT_EQ(encode_tree_footer({.index_frame = {10, 5}, .statement = make_statement()}), bytes);
  EXPECT_EQ(parse_tree_footer(bytes, 15 + bytes.size()).value().statement, make_statement());
}

TEST(ComponentStatementTest, StatementPrecedesTheExtension) {
  const TreeFooter footer{.index_frame = {10, 5},
                          .preload_frame = ByteRange{15, 5},
                          .ancestor_frames = AncestorFrames{{20, 5}, {25, 5}},
                          .statement = make_statement()};
  const TreeFooter parsed = parse_tree_footer(encode_tree_footer(footer), kContentBytes).value();
  EXPECT_EQ(parsed.statement, make_statement());
  EXPECT_TRUE(parsed.ancestor_frames);
}

TEST(ComponentStatementTest, LastByteOfAFrameIsNoStatement) {
  Bytes bytes(15, 3);
  ByteWriter(bytes).write_bytes(encode_tree_footer({.index_frame = {10, 5}}));
  EXPECT_FALSE(parse_tree_footer(bytes, bytes.size()).value().statement);
}

TEST(ComponentStatementTest, InvalidLabelIsAFormatError) {
  EXPECT_FALSE(
      parse_tree_footer(encode_tree_footer({.statement = ComponentStatement{"p", "../c"}}), kContentBytes));
}

}  // namespace
}  // namespace rankcast
