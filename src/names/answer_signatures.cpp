#include "names/answer_signatures.hpp"

namespace rankcast {
namespace {

Bytes encode_digests(std::string_view label, std::initializer_list<Digest> digests) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(label);
  for (const Digest& digest : digests) writer.write_bytes(digest);
  return bytes;
}

/// The order of the children does not matter, so a path needs no index.
Digest compute_parent(const Digest& first, const Digest& second) {
  return compute_sha256(
      encode_digests("rankcast answer pair", {std::min(first, second), std::max(first, second)}));
}

Bytes encode_root(const Digest& root) { return encode_digests("rankcast answer root", {root}); }

}  // namespace

void sign_answers(std::span<CatalogAnswer> answers, const SigningKey& run_key) {
  std::vector<Digest> level;
  for (const CatalogAnswer& answer : answers) level.push_back(compute_answer_digest(answer));
  for (size_t depth = 0; level.size() > 1; ++depth) {
    level.resize(level.size() + (level.size() % 2));
    for (size_t index = 0; index < answers.size(); ++index)
      answers[index].tree_path.push_back(level[(index >> depth) ^ 1]);
    for (size_t index = 0; index < level.size(); index += 2)
      level[index / 2] = compute_parent(level[index], level[index + 1]);
    level.resize(level.size() / 2);
  }
  const Signature signature = run_key.sign_message(encode_root(level.at(0)));
  for (CatalogAnswer& answer : answers) answer.signature = signature;
}

bool is_answer_signed(const CatalogAnswer& answer, const VerifyingKey& run_key) {
  Digest digest = compute_answer_digest(answer);
  for (const Digest& sibling : answer.tree_path) digest = compute_parent(digest, sibling);
  return run_key.has_signed(encode_root(digest), answer.signature);
}

}  // namespace rankcast
