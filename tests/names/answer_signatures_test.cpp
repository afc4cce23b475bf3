#include "names/answer_signatures.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(AnswerSignaturesTest, OneSignatureCoversEachAnswerExceptItsReturnPath) {
  const SigningKey run_key = enroll_self({}, Role::kOrigin)->make_signing_key({{1}});
  for (const size_t answer_count : {size_t{1}, size_t{2}, size_t{5}, kMaxAnswersPerSignature}) {
    std::vector<CatalogAnswer> answers(answer_count);
    for (size_t index = 0; index < answer_count; ++index) answers[index].query.nonce = index;
    sign_answers(answers, run_key);
    for (const CatalogAnswer& sent : answers) {
      auto received = std::get<CatalogAnswer>(parse_routing_message(encode_routing_message(sent)).value());
      received.query.return_path = {FaceId{7}};
      EXPECT_TRUE(is_answer_signed(received, {run_key.public_key}));
      ++received.log_version;
      EXPECT_FALSE(is_answer_signed(received, {run_key.public_key}));
    }
  }
}

}  // namespace
}  // namespace rankcast
