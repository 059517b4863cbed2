#include "directory/etcd_client.h"

#include <csignal>
#include <random>

#include <httplib.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/log.h"

namespace farlist {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kConnectTimeout{500};
constexpr std::chrono::milliseconds kMaxTimeout{8000};
constexpr size_t kMinAttempts = 4;

// Writing to a member that has died raises SIGPIPE, whose handling belongs to the application.
class SigpipeShield {
 public:
  SigpipeShield() {
    sigemptyset(&sigpipe_);
    sigaddset(&sigpipe_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &sigpipe_, &before_);
  }
  SigpipeShield(const SigpipeShield&) = delete;
  SigpipeShield& operator=(const SigpipeShield&) = delete;
  ~SigpipeShield() {
    const timespec at_once{};
    sigtimedwait(&sigpipe_, nullptr, &at_once);
    pthread_sigmask(SIG_SETMASK, &before_, nullptr);
  }

 private:
  sigset_t sigpipe_{};
  sigset_t before_{};
};

Answer<std::string> read_credentials(const std::string& file) {
  if (file.empty()) return "";
  Answer<std::string> credentials = read_secret_file(file);
  FARLIST_TRY(credentials);
  if (credentials->find(':') == std::string::npos) {
    return failure("{} must hold USER:PASSWORD", file);
  }
  return credentials;
}

}  // namespace

EtcdAccess EtcdAccess::from_environment() {
  return {environment("FARLIST_ETCD_CA_FILE"), environment("FARLIST_ETCD_CERT_FILE"),
          environment("FARLIST_ETCD_KEY_FILE"), environment("FARLIST_ETCD_CREDENTIALS_FILE")};
}

Answer<EtcdClient> EtcdClient::make(std::vector<std::string> members, const EtcdAccess& access) {
  for (const std::string& file : {access.ca_file, access.certificate_file, access.key_file}) {
    if (!file.empty()) FARLIST_TRY(read_file(file));
  }
  Answer<std::string> credentials = read_credentials(access.credentials_file);
  FARLIST_TRY(credentials);
  return EtcdClient(std::move(members), access, std::move(*credentials));
}

EtcdClient::EtcdClient(std::vector<std::string> members, EtcdAccess access, std::string credentials)
    : members_(std::move(members)),
      access_(std::move(access)),
      credentials_(std::move(credentials)),
      current_(std::random_device()() % members_.size()) {}  // Spreads clients over the members.

EtcdClient::EtcdClient(EtcdClient&&) noexcept = default;

EtcdClient::~EtcdClient() {
  const SigpipeShield shield;  // Closing a TLS connection writes to it.
  connection_.reset();
}

Answer<json> EtcdClient::call(const std::string& path, const json& request,
                              std::chrono::milliseconds timeout) {
  const SigpipeShield shield;
  std::string problem;
  // The first member is tried twice, since perhaps only its connection or token had expired.
  for (size_t attempt = 0; attempt < std::max(kMinAttempts, members_.size() + 1); ++attempt) {
    const bool is_new_connection = connection_ == nullptr;
    Answer<json> reply = connect(timeout).and_then([&] { return post(path, request); });
    if (reply) {
      log_success();
      return reply;
    }
    // An old connection that fails may only have been idle for too long.
    if (is_new_connection) log_failure(reply.error());
    problem = fmt::format("{}: {}", members_[current_], reply.error());
    connection_.reset();
    token_.clear();
    // Back off: etcd may be overloaded, as when hundreds of clients connect at once.
    timeout = std::min(2 * timeout, kMaxTimeout);
    current_ = (current_ + 1) % members_.size();
  }
  return failure("no member of etcd would serve (the last tried was {})", problem);
}

// The limits are shared, since a process may make a client for each call.
void EtcdClient::log_failure(const std::string& problem) {
  static log::RateLimit limit;
  failing_since_.try_emplace(current_, monotonic_now());
  log::warn(limit, "The etcd member {} does not serve: {}.", members_[current_], problem);
}

void EtcdClient::log_success() {
  static log::RateLimit limit;
  const auto failing = failing_since_.extract(current_);
  if (!failing) return;
  log::info(limit, "The etcd member {} serves again, {} after it first failed.", members_[current_],
            log::Duration{monotonic_now() - failing.mapped()});
}

Answer<void> EtcdClient::connect(std::chrono::milliseconds timeout) {
  if (connection_ == nullptr) {
    const bool tls = !access_.ca_file.empty();
    connection_ =
        std::make_unique<httplib::Client>((tls ? "https://" : "http://") + members_[current_],
                                          access_.certificate_file, access_.key_file);
    if (!connection_->is_valid()) return failure("the client's certificate or key is unusable");
    if (tls) connection_->set_ca_cert_path(access_.ca_file);
    connection_->set_keep_alive(true);
    connection_->set_tcp_nodelay(true);
    connection_->set_connection_timeout(kConnectTimeout);
  }
  connection_->set_read_timeout(timeout);
  connection_->set_write_timeout(timeout);
  return credentials_.empty() || !token_.empty() ? Answer<void>() : log_in();
}

Answer<void> EtcdClient::log_in() {
  const size_t colon = credentials_.find(':');
  const json request = {{"name", credentials_.substr(0, colon)},
                        {"password", credentials_.substr(colon + 1)}};
  return post("/v3/auth/authenticate", request).map([this](const json& reply) {
    token_ = reply.value("token", "");
  });
}

Answer<json> EtcdClient::post(const std::string& path, const json& request) {
  httplib::Headers headers;
  if (!token_.empty()) headers.emplace("Authorization", token_);
  const httplib::Result response =
      connection_->Post(path, headers, request.dump(), "application/json");
  if (!response) return failure("{} error", httplib::to_string(response.error()));

  json reply = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) {
    return failure("HTTP status {}, and not in etcd's format", response->status);
  }
  if (response->status != 200) return failure("{}", reply.value("error", "refused"));
  return reply;
}

}  // namespace farlist
