// Calls to etcd's v3 JSON gateway, on whichever member answers.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/answer.h"
#include "base/time.h"

namespace httplib {
class Client;
}

namespace farlist {

// Credentials for etcd. Passwords stay in files, since others may see arguments and environments.
struct EtcdAccess {
  std::string ca_file;           // If given, members are reached over TLS and must be signed by it.
  std::string certificate_file;  // With `key_file`, for members that ask clients for one.
  std::string key_file;
  std::string credentials_file;  // Holds USER:PASSWORD.

  // From $FARLIST_ETCD_CA_FILE, _CERT_FILE, _KEY_FILE and _CREDENTIALS_FILE.
  static EtcdAccess from_environment();
};

class EtcdClient {
 public:
  // Each member is HOST:PORT. Sends nothing yet.
  static Answer<EtcdClient> make(std::vector<std::string> members, const EtcdAccess& access);

  EtcdClient(EtcdClient&&) noexcept;
  ~EtcdClient();

  // Tries the members in turn, doubling `timeout` each time. A request may therefore be carried out
  // more than once, and must be idempotent.
  Answer<nlohmann::json> call(const std::string& path, const nlohmann::json& request,
                              std::chrono::milliseconds timeout);

 private:
  EtcdClient(std::vector<std::string> members, EtcdAccess access, std::string credentials);

  Answer<void> connect(std::chrono::milliseconds timeout);
  Answer<void> log_in();
  Answer<nlohmann::json> post(const std::string& path, const nlohmann::json& request);
  void log_failure(const std::string& problem);
  void log_success();

  std::vector<std::string> members_;
  EtcdAccess access_;
  std::string credentials_;
  size_t current_;  // The member that answered last.
  std::unique_ptr<httplib::Client> connection_;
  std::string token_;
  std::map<size_t, Nanos> failing_since_;  // By member, and only for the log.
};

}  // namespace farlist
