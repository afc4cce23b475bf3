// An origin signs many answers at once, as the leaves of a hash tree. A signature per answer would take its
// whole thread when 600 routers each ask 50 times per second.
#pragma once

#include "names/catalog_messages.hpp"

namespace rankcast {

inline constexpr size_t kMaxAnswersPerSignature = size_t{1} << kMaxAnswerTreeDepth;

/// Sets the tree path and the signature of 1 to kMaxAnswersPerSignature answers.
void sign_answers(std::span<CatalogAnswer> answers, const SigningKey& run_key);
bool is_answer_signed(const CatalogAnswer& answer, const VerifyingKey& run_key);

}  // namespace rankcast
