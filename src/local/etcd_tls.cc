#include "local/etcd_tls.h"

#include <openssl/pem.h>

#include "base/files.h"

namespace farlist {
namespace {

// `write` gives one if it has filled the buffer.
Answer<void> save_pem(const std::filesystem::path& path, const auto& write) {
  const std::shared_ptr<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free);
  if (!buffer || write(buffer.get()) != 1) return failure("OpenSSL cannot write {}", path.string());
  char* text = nullptr;
  const size_t bytes = BIO_get_mem_data(buffer.get(), &text);
  return write_private_file(path, {text, bytes});
}

// It has no common name, which etcd would take for a user's.
bool fill_in(X509* certificate, EVP_PKEY* key) {
  X509_NAME* const name = X509_get_subject_name(certificate);
  const auto* const owner = reinterpret_cast<const unsigned char*>("farlist up");
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
         ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
         X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, owner, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         X509_sign(certificate, key, EVP_sha256()) != 0;
}

}  // namespace

Answer<void> make_etcd_certificate(const std::filesystem::path& folder) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  if (!key || !certificate || !fill_in(certificate.get(), key.get())) {
    return failure("OpenSSL cannot make a certificate for etcd");
  }
  FARLIST_TRY(save_pem(folder / kEtcdKey, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return save_pem(folder / kEtcdCertificate,
                  [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

Answer<std::shared_ptr<SSL_CTX>> load_etcd_certificate() {
  std::shared_ptr<SSL_CTX> settings(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!settings || SSL_CTX_load_verify_file(settings.get(), kEtcdCertificate) != 1 ||
      SSL_CTX_use_certificate_file(settings.get(), kEtcdCertificate, SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(settings.get(), kEtcdKey, SSL_FILETYPE_PEM) != 1) {
    return failure("cannot load {} and {}", kEtcdCertificate, kEtcdKey);
  }
  SSL_CTX_set_verify(settings.get(), SSL_VERIFY_PEER, nullptr);
  return settings;
}

}  // namespace farlist
