#include "identity/x509.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/openssl_check.hpp"
#include "base/serialization.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kRootName = "rankcast network";

/// RFC 5280 gives this time to a certificate that does not expire.
constexpr const char* kNoExpiryTime = "99991231235959Z";

void add_attribute(X509_NAME* name, int attribute_id, std::string_view value) {
  check_openssl_call(X509_NAME_add_entry_by_NID(name, attribute_id, MBSTRING_UTF8, as_byte_span(value).data(),
                                                static_cast<int>(value.size()), -1, 0) == 1);
}

std::string_view get_subject_attribute(const X509& certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return as_string_view({ASN1_STRING_get0_data(value), static_cast<size_t>(ASN1_STRING_length(value))});
}

/// Returns a certificate that lacks its subject and signature.
X509Handle make_certificate(const PublicKey& public_key, const char* basic_constraints) {
  X509Handle handle(X509_new());
  X509* certificate = handle.get();
  const OpensslHandle<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_basic_constraints, basic_constraints));
  const uint64_t serial_number = load_big_endian(public_key.bytes.data(), sizeof(uint64_t)) | 1;
  check_openssl_call(handle && extension && X509_set_version(certificate, X509_VERSION_3) == 1 &&
                     ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
                     ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
                     ASN1_TIME_set_string(X509_getm_notAfter(certificate), kNoExpiryTime) == 1 &&
                     X509_set_pubkey(certificate, import_key(public_key).get()) == 1 &&
                     X509_add_ext(certificate, extension.get(), -1) == 1);
  add_attribute(X509_get_issuer_name(certificate), NID_commonName, kRootName);
  return handle;
}

X509Handle sign_certificate(X509Handle certificate, const PrivateKey& root_key) {
  check_openssl_call(X509_sign(certificate.get(), import_key(root_key).get(), nullptr) > 0);
  return certificate;
}

std::optional<NodeCertificate> read_node_fields(const X509& certificate, const PublicKey& root_key) {
  const std::string name(get_subject_attribute(certificate, NID_commonName));
  const Result<Role> role = parse_node_role(get_subject_attribute(certificate, NID_organizationalUnitName));
  const Result<PublicKey> public_key = export_public_key(X509_get0_pubkey(&certificate));
  if (!role || !public_key || (name != kSelfEnrolledName && parse_node_name(name) != name))
    return std::nullopt;
  return NodeCertificate{name, *role, *public_key, root_key};
}

}  // namespace

X509Handle issue_root_certificate(const PrivateKey& root_key) {
  X509Handle certificate = make_certificate(derive_public_key(root_key), "critical,CA:TRUE,pathlen:0");
  add_attribute(X509_get_subject_name(certificate.get()), NID_commonName, kRootName);
  return sign_certificate(std::move(certificate), root_key);
}

X509Handle issue_node_certificate(const PrivateKey& root_key, std::string_view name, Role role,
                                  const PublicKey& public_key) {
  X509Handle certificate = make_certificate(public_key, "critical,CA:FALSE");
  add_attribute(X509_get_subject_name(certificate.get()), NID_organizationalUnitName, to_string(role));
  add_attribute(X509_get_subject_name(certificate.get()), NID_commonName, name);
  return sign_certificate(std::move(certificate), root_key);
}

std::optional<NodeCertificate> verify_node_certificate(X509_STORE& roots, X509& certificate) {
  const OpensslHandle<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  check_openssl_call(context && X509_STORE_CTX_init(context.get(), &roots, &certificate, nullptr) == 1);
  X509_STORE_CTX_set_flags(context.get(), X509_V_FLAG_NO_CHECK_TIME);
  const bool is_valid = X509_verify_cert(context.get()) == 1;
  ERR_clear_error();
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  if (!is_valid || sk_X509_num(chain) != 2) return std::nullopt;
  const Result<PublicKey> root_key = export_public_key(X509_get0_pubkey(sk_X509_value(chain, 1)));
  return root_key ? read_node_fields(certificate, *root_key) : std::nullopt;
}

std::optional<NodeCertificate> verify_node_certificate(const PublicKey& root_key, X509& certificate) {
  const bool is_valid = X509_verify(&certificate, import_key(root_key).get()) == 1;
  ERR_clear_error();
  return is_valid ? read_node_fields(certificate, root_key) : std::nullopt;
}

Bytes encode_certificate(const X509& certificate) {
  const int size_bytes = i2d_X509(&certificate, nullptr);
  check_openssl_call(size_bytes > 0);
  Bytes der(size_bytes);
  uint8_t* output = der.data();
  check_openssl_call(i2d_X509(&certificate, &output) == size_bytes);
  return der;
}

X509Handle parse_certificate(ByteSpan der) {
  const uint8_t* input = der.data();
  X509Handle certificate(d2i_X509(nullptr, &input, std::ssize(der)));
  ERR_clear_error();
  return input == der.data() + der.size() ? std::move(certificate) : nullptr;
}

std::string format_certificate_pem(const X509& certificate) {
  return write_pem([&](BIO* buffer) { return PEM_write_bio_X509(buffer, &certificate); });
}

std::vector<X509Handle> parse_certificates_pem(std::string_view text) {
  const BufferHandle buffer = open_pem_text(text);
  std::vector<X509Handle> certificates;
  while (X509* certificate = PEM_read_bio_X509(buffer.get(), nullptr, refuse_passphrase, nullptr))
    certificates.emplace_back(certificate);
  ERR_clear_error();
  return certificates;
}

}  // namespace rankcast
