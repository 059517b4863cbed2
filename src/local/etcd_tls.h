// On a host without namespaces, what keeps other users from the etcd that `up` starts is TLS with
// one certificate. The members and their gates (etcd_gate.h) each show it, and trust no other.
#pragma once

#include <filesystem>
#include <memory>

#include <openssl/ssl.h>

#include "base/answer.h"

namespace farlist {

// In the members' private folder.
constexpr const char* kEtcdCertificate = "certificate.pem";
constexpr const char* kEtcdKey = "key.pem";

// Replaces both files by new ones, which never expire.
Answer<void> make_etcd_certificate(const std::filesystem::path& folder);
// A client's settings, from the files in the working folder.
Answer<std::shared_ptr<SSL_CTX>> load_etcd_certificate();

}  // namespace farlist
