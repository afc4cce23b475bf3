#include "identity/seeded_library.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include "base/openssl_check.hpp"

namespace rankcast {
namespace {

constexpr const char* kProviderName = "rankcast";
constexpr const char* kGeneratorName = "SEEDED";

// OpenSSL passes no state of a connection to a random generator.
thread_local SecureRandom* scoped_random = nullptr;

int generate_bytes(void* /*generator*/, uint8_t* output, size_t size_bytes, unsigned /*strength*/,
                   int /*prediction_resistance*/, const uint8_t* /*additional_input*/,
                   size_t /*additional_input_size*/) {
  if (scoped_random == nullptr) return 0;
  for (size_t offset = 0; offset < size_bytes; offset += kDigestBytes) {
    std::copy_n(scoped_random->generate_digest().begin(), std::min(kDigestBytes, size_bytes - offset),
                output + offset);
  }
  return 1;
}

/// A generator has no state, but its context must not be null.
void* create_generator(void* provider_context, void* /*parent*/, const OSSL_DISPATCH* /*parent_functions*/) {
  return provider_context;
}

void free_generator(void* /*generator*/) {}

int instantiate_generator(void* /*generator*/, unsigned /*strength*/, int /*prediction_resistance*/,
                          const uint8_t* /*personalization*/, size_t /*personalization_size*/,
                          const OSSL_PARAM* /*parameters*/) {
  return 1;
}

int report_success(void* /*generator*/) { return 1; }

int get_generator_parameters(void* /*generator*/, OSSL_PARAM* parameters) {
  OSSL_PARAM* max_request = OSSL_PARAM_locate(parameters, OSSL_RAND_PARAM_MAX_REQUEST);
  return max_request == nullptr ? 1 : OSSL_PARAM_set_size_t(max_request, INT_MAX);
}

OSSL_DISPATCH make_dispatch(int function_id, auto* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation_id, int* is_uncacheable) {
  static const std::array kFunctions{make_dispatch(OSSL_FUNC_RAND_NEWCTX, create_generator),
                                     make_dispatch(OSSL_FUNC_RAND_FREECTX, free_generator),
                                     make_dispatch(OSSL_FUNC_RAND_INSTANTIATE, instantiate_generator),
                                     make_dispatch(OSSL_FUNC_RAND_UNINSTANTIATE, report_success),
                                     make_dispatch(OSSL_FUNC_RAND_ENABLE_LOCKING, report_success),
                                     make_dispatch(OSSL_FUNC_RAND_GENERATE, generate_bytes),
                                     make_dispatch(OSSL_FUNC_RAND_GET_CTX_PARAMS, get_generator_parameters),
                                     OSSL_DISPATCH{}};
  static const std::array kAlgorithms{
      OSSL_ALGORITHM{kGeneratorName, "provider=rankcast", kFunctions.data(), nullptr}, OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_RAND ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static std::array functions{make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation),
                              OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  *provider_context = functions.data();
  return 1;
}

OSSL_LIB_CTX* create_library() {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  check_openssl_call(library != nullptr &&
                     OSSL_PROVIDER_add_builtin(library, kProviderName, initialize_provider) == 1 &&
                     OSSL_PROVIDER_load(library, kProviderName) != nullptr &&
                     OSSL_PROVIDER_load(library, "default") != nullptr &&
                     RAND_set_DRBG_type(library, kGeneratorName, nullptr, nullptr, nullptr) == 1);
  return library;
}

}  // namespace

OSSL_LIB_CTX* get_seeded_library() {
  // It is never freed, because an identity can outlive any static object.
  static OSSL_LIB_CTX* const kLibrary = create_library();
  return kLibrary;
}

SeededRandomScope::SeededRandomScope(SecureRandom& random) { scoped_random = &random; }
SeededRandomScope::~SeededRandomScope() { scoped_random = nullptr; }

}  // namespace rankcast
