#include "directory/http_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/log.h"
#include "base/openssl_use.h"
#include "base/resolver.h"

namespace farlist {
namespace {

constexpr Nanos kConnectTimeout = 500 * kMillisecond;
constexpr size_t kPieceBytes = size_t{16} << 10;
// OpenSSL takes up to 100 KiB of certificates, but skips some empty messages without end.
constexpr size_t kLongestHandshake = size_t{128} << 10;

// Fails after the deadline even if the socket is ready, which a server could keep it for ever.
Answer<void> await(const Descriptor& socket, short events, Nanos deadline) {
  for (Nanos left = 0; (left = deadline - monotonic_now()) > 0;) {
    pollfd watched{.fd = socket.get(), .events = events};
    if (poll(&watched, 1, static_cast<int>(left / kMillisecond) + 1) > 0) return {};
  }
  return failure("it does not answer in time");
}

Answer<Descriptor> connect_to(const sockaddr_storage& address) {
  Descriptor stream(socket(address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!stream) return system_failure("cannot open a socket");
  const int on = 1;
  setsockopt(stream.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (connect(stream.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return system_failure("cannot connect");
  }
  FARLIST_TRY(await(stream, POLLOUT, monotonic_now() + kConnectTimeout));
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(stream.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) return failure("cannot connect: {}", std::generic_category().message(error));
  return stream;
}

// Tries each address of the name in turn.
Answer<Descriptor> connect_to(const HostPort& server) {
  const Answer<std::vector<sockaddr_storage>> found = addresses_of(server);
  if (!found) return failure("cannot resolve its name: {}", found.error());
  for (size_t i = 0;; ++i) {
    Answer<Descriptor> socket = connect_to((*found)[i]);
    if (socket || i + 1 == found->size()) return socket;
  }
}

// Empties OpenSSL's queue of errors, where they would mislead the application's own calls.
tl::unexpected<std::string> tls_failure(std::string_view what) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return failure("{}: {}", what, reason != nullptr ? reason : "no reason is given");
}

tl::unexpected<std::string> too_late() { return failure("the process is ending"); }

}  // namespace

void TlsSettings::FreeContext::operator()(SSL_CTX* context) const {
  if (const OpenSslUse use; use) SSL_CTX_free(context);
}

Answer<SSL_CTX*> TlsSettings::load() {
  static log::RateLimit limit;
  if (const Answer<void> read = read_files(); !read) {
    if (!context_ || !OpenSslUse()) return tl::unexpected(read.error());
    log::warn(limit, "The certificates for etcd that were read earlier stay in use: {}.",
              read.error());
  }
  return context_.get();
}

Answer<void> TlsSettings::read_files() {
  const OpenSslUse use;
  if (!use) return too_late();
  std::unique_ptr<SSL_CTX, FreeContext> fresh(SSL_CTX_new(TLS_client_method()));
  if (!fresh || SSL_CTX_load_verify_file(fresh.get(), files_.ca.c_str()) != 1) {
    return tls_failure("the authority's certificate is unusable");
  }
  if (!files_.certificate.empty() && !files_.key.empty() &&
      (SSL_CTX_use_certificate_chain_file(fresh.get(), files_.certificate.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(fresh.get(), files_.key.c_str(), SSL_FILETYPE_PEM) != 1)) {
    return tls_failure("the client's certificate or key is unusable");
  }
  SSL_CTX_set_min_proto_version(fresh.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(fresh.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_verify(fresh.get(), SSL_VERIFY_PEER, nullptr);
  // As for etcd's own clients, each certificate in the file is trusted, though it be no root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(fresh.get()), X509_V_FLAG_PARTIAL_CHAIN);
  context_ = std::move(fresh);
  return {};
}

void HttpConnection::FreeSsl::operator()(SSL* ssl) const {
  if (const OpenSslUse use; use) SSL_free(ssl);
}

Answer<HttpConnection> HttpConnection::open(const std::string& server, TlsSettings& tls,
                                            Nanos timeout) {
  const std::optional<HostPort> address = HostPort::parse(server);
  if (!address) return failure("it is not HOST:PORT");
  Answer<Descriptor> socket = connect_to(*address);
  FARLIST_TRY(socket);
  HttpConnection connection;
  connection.server_ = server;
  connection.socket_ = std::move(*socket);
  connection.deadline_ = monotonic_now() + timeout;
  if (tls.enabled()) FARLIST_TRY(connection.start_tls(address->host, tls));
  return connection;
}

Answer<HttpAnswer> HttpConnection::post(std::string_view path, std::string_view authorization,
                                        std::string_view body, size_t most_answer_bytes,
                                        Nanos timeout, std::function<bool()> is_worth_waiting) {
  deadline_ = monotonic_now() + timeout;
  timeout_ = timeout;
  is_worth_waiting_ = std::move(is_worth_waiting);
  FARLIST_TRY(write(
      fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\n{}Content-Type: application/json\r\n"
                  "Content-Length: {}\r\n\r\n{}",
                  path, server_,
                  authorization.empty() ? "" : fmt::format("Authorization: {}\r\n", authorization),
                  body.size(), body)));
  for (HttpReader reader(most_answer_bytes);;) {
    const Answer<bool> complete =
        read().and_then([&](const std::string& piece) { return reader.feed(piece); });
    FARLIST_TRY(complete);
    if (!*complete) continue;
    HttpAnswer answer = reader.take();
    keep_alive_ = answer.keep_alive;
    has_answered_ = true;
    return answer;
  }
}

// Between requests, all that a sound server sends is the end of the connection.
bool HttpConnection::reusable() const {
  pollfd watched{.fd = socket_.get(), .events = POLLIN};
  return keep_alive_ && poll(&watched, 1, 0) == 0;
}

bool HttpConnection::was_turned_away() const {
  return !has_answered_ && monotonic_now() < deadline_;
}

// OpenSSL works on bytes in memory. Given the socket, it would read for as long as the server sent
// messages that it ignores.
template <typename Step>
Answer<size_t> HttpConnection::drive_tls(const Step& step) {
  for (size_t received = 0;;) {
    std::optional<OpenSslUse> use(std::in_place);
    if (!*use) return too_late();
    ERR_clear_error();
    const int count = step();
    const int error = SSL_get_error(ssl_.get(), count);
    if (error == SSL_ERROR_SSL || error == SSL_ERROR_SYSCALL) {
      const long verdict = SSL_get_verify_result(ssl_.get());
      if (verdict == X509_V_OK) return tls_failure("TLS fails");
      return failure("{}: {}", tls_failure("TLS fails").value(),
                     X509_verify_cert_error_string(verdict));
    }
    BIO* out = SSL_get_wbio(ssl_.get());
    std::string to_send(BIO_ctrl_pending(out), '\0');
    BIO_read(out, to_send.data(), static_cast<int>(to_send.size()));
    use.reset();
    FARLIST_TRY(send(to_send));
    if (error != SSL_ERROR_WANT_READ) return std::max(count, 0);
    if (received > kLongestHandshake) return failure("its handshake is too long");
    const Answer<std::string> piece = receive();
    FARLIST_TRY(piece);
    if (piece->empty()) return failure("it closed the connection");
    received += piece->size();
    if (!use.emplace()) return too_late();
    BIO_write(SSL_get_rbio(ssl_.get()), piece->data(), static_cast<int>(piece->size()));
  }
}

Answer<void> HttpConnection::prepare_tls(const std::string& host, SSL_CTX* context) {
  const OpenSslUse use;
  if (!use) return too_late();
  ssl_.reset(SSL_new(context));
  SSL* const ssl = ssl_.get();
  if (ssl == nullptr) return tls_failure("cannot start TLS");
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  const bool is_address = X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1;
  if (!is_address &&
      (SSL_set1_host(ssl, host.c_str()) != 1 || SSL_set_tlsext_host_name(ssl, host.c_str()) != 1)) {
    return tls_failure("cannot start TLS");
  }
  return {};
}

Answer<void> HttpConnection::start_tls(const std::string& host, TlsSettings& tls) {
  const Answer<SSL_CTX*> context = tls.load();
  FARLIST_TRY(context);
  FARLIST_TRY(prepare_tls(host, *context));
  const Answer<size_t> connected = drive_tls([this] { return SSL_connect(ssl_.get()); });
  FARLIST_TRY(connected);
  if (*connected == 0) return failure("it closed the connection");
  return {};
}

Answer<void> HttpConnection::write(std::string_view bytes) {
  if (!ssl_) return send(bytes);
  FARLIST_TRY(drive_tls(
      [&] { return SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())); }));
  return {};
}

Answer<std::string> HttpConnection::read() {
  if (!ssl_) return receive();
  std::string piece(kPieceBytes, '\0');
  const Answer<size_t> count =
      drive_tls([&] { return SSL_read(ssl_.get(), piece.data(), kPieceBytes); });
  FARLIST_TRY(count);
  piece.resize(*count);
  return piece;
}

Answer<void> HttpConnection::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    FARLIST_TRY(await(socket_, POLLOUT, deadline_));
    const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return system_failure("cannot write to it");
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return {};
}

Answer<std::string> HttpConnection::receive() {
  for (std::string piece(kPieceBytes, '\0');;) {
    if (const Answer<void> ready = await(socket_, POLLIN, deadline_); !ready) {
      if (!is_worth_waiting_ || !is_worth_waiting_()) return tl::unexpected(ready.error());
      deadline_ = monotonic_now() + timeout_;
      continue;
    }
    const ssize_t count = recv(socket_.get(), piece.data(), piece.size(), 0);
    if (count < 0 && errno == EAGAIN) continue;
    if (count < 0) return system_failure("cannot read from it");
    piece.resize(count);
    return piece;
  }
}

}  // namespace farlist
