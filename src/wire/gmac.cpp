#include "wire/gmac.hpp"

#include <openssl/evp.h>
#include <openssl/modes.h>

#include <atomic>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

void encrypt_block(const uint8_t* input, uint8_t* output, const void* cipher) {
  int output_size = 0;
  auto* context = static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher));
  check_openssl_call(EVP_EncryptUpdate(context, output, &output_size, input, kGmacBytes) == 1);
}

class OpensslGmac final : public Gmac {
 public:
  explicit OpensslGmac(Key key) {
    check_openssl_call(
        cipher_ && EVP_EncryptInit_ex2(cipher_.get(), EVP_aes_128_ecb(), key.data(), nullptr, nullptr) == 1);
    create_context();
  }

  OpensslGmac(const OpensslGmac& other) {
    check_openssl_call(cipher_ && EVP_CIPHER_CTX_copy(cipher_.get(), other.cipher_.get()) == 1);
    create_context();
  }

  [[nodiscard]] std::unique_ptr<Gmac> clone() const override { return std::make_unique<OpensslGmac>(*this); }

  void compute_tag(const Nonce& nonce, ByteSpan message, uint8_t* tag) override {
    CRYPTO_gcm128_setiv(context_.get(), nonce.data(), nonce.size());
    check_openssl_call(CRYPTO_gcm128_aad(context_.get(), message.data(), message.size()) == 0);
    CRYPTO_gcm128_tag(context_.get(), tag, kGmacBytes);
  }

 private:
  // The EVP interface to GCM looks up parameters by name for every packet (journal/router-speed.md).
  void create_context() {
    context_.reset(CRYPTO_gcm128_new(cipher_.get(), encrypt_block));
    check_openssl_call(context_ != nullptr);
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_{EVP_CIPHER_CTX_new(),
                                                                     EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, void (*)(GCM128_CONTEXT*)> context_{nullptr, CRYPTO_gcm128_release};
};

std::atomic<GmacFactory> gmac_factory = make_openssl_gmac;

}  // namespace

std::unique_ptr<Gmac> make_openssl_gmac(Gmac::Key key) { return std::make_unique<OpensslGmac>(key); }

std::unique_ptr<Gmac> make_gmac(Gmac::Key key) { return gmac_factory.load()(key); }

void set_gmac_factory(GmacFactory factory) { gmac_factory = factory; }

}  // namespace rankcast
