#include "daemon/ipsec_mb_gmac.hpp"

#ifdef RANKCAST_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // The old API's macros have no prefix, and collide with OpenSSL's names.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

namespace rankcast {
namespace {

/// The library selects its code by CPUID alone. An AVX instruction also needs the kernel to save its
/// registers, which __builtin_cpu_supports() tests.
bool has_disabled_vector_registers(uint64_t features) {
  return ((features & IMB_FEATURE_AVX) != 0 && !__builtin_cpu_supports("avx")) ||
         ((features & IMB_FEATURE_AVX512F) != 0 && !__builtin_cpu_supports("avx512f"));
}

/// The manager is only a table of functions here, so all threads share it. Returns nullptr without AES-NI.
IMB_MGR* create_ipsec_mb_manager() {
  const uint64_t features = imb_get_feature_flags();
  if ((features & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return nullptr;
  IMB_MGR* manager = alloc_mb_mgr(0);
  if (manager == nullptr) return nullptr;
  has_disabled_vector_registers(features) ? init_mb_mgr_sse(manager) : init_mb_mgr_auto(manager, nullptr);
  return manager;
}

class IpsecMbGmac final : public Gmac {
 public:
  IpsecMbGmac(const IMB_MGR& manager, Key key) : manager_(&manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_data_);
  }
  ~IpsecMbGmac() override { OPENSSL_cleanse(&key_data_, sizeof key_data_); }

  [[nodiscard]] std::unique_ptr<Gmac> clone() const override { return std::make_unique<IpsecMbGmac>(*this); }

  // GMAC is GCM with an empty plaintext.
  void compute_tag(const Nonce& nonce, ByteSpan message, uint8_t* tag) override {
    IMB_AES128_GCM_ENC(manager_, &key_data_, &context_, nullptr, nullptr, 0, nonce.data(), message.data(),
                       message.size(), tag, kGmacBytes);
  }

 private:
  alignas(64) gcm_key_data key_data_{};
  gcm_context_data context_{};
  const IMB_MGR* manager_;
};

}  // namespace
}  // namespace rankcast
#endif

namespace rankcast {

std::unique_ptr<Gmac> make_fastest_gmac(Gmac::Key key) {
#ifdef RANKCAST_HAS_IPSEC_MB
  static const IMB_MGR* const kManager = create_ipsec_mb_manager();
  if (kManager != nullptr) return std::make_unique<IpsecMbGmac>(*kManager, key);
#endif
  return make_openssl_gmac(key);
}

}  // namespace rankcast
