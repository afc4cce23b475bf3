#include "identity/identity.hpp"

namespace rankcast {
namespace {

class CombinedRoot final : public RootOfTrust {
 public:
  CombinedRoot(RootPointer current, RootPointer previous)
      : current_(std::move(current)), previous_(std::move(previous)) {}

  [[nodiscard]] std::optional<NodeCertificate> verify_certificate(ByteSpan der) const override {
    const std::optional<NodeCertificate> certificate = current_->verify_certificate(der);
    return certificate ? certificate : previous_->verify_certificate(der);
  }

  [[nodiscard]] VerifyingKey make_verifying_key(const PublicKey& public_key) const override {
    return current_->make_verifying_key(public_key);
  }

 private:
  RootPointer current_;
  RootPointer previous_;
};

}  // namespace

RootPointer combine_roots(RootPointer current, RootPointer previous) {
  return std::make_shared<CombinedRoot>(std::move(current), std::move(previous));
}

}  // namespace rankcast
