// A connection for HTTP/1.1, with or without TLS, to a server that may be anybody's. Whatever that
// server sends, and however slowly, each call ends in its time. No call raises SIGPIPE.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include <openssl/types.h>

#include "base/descriptor.h"
#include "base/time.h"
#include "directory/http_reader.h"

namespace farlist {

struct TlsFiles {
  std::string ca;           // If given, TLS is used, and the server must be signed by it.
  std::string certificate;  // With `key`, for servers that ask clients for one.
  std::string key;
};

// What the files held when they were last usable. They are read again for each connection, since
// they may have been renewed. But by then the process may have lost its right to read them.
class TlsSettings {
 public:
  TlsSettings() = default;  // Without TLS.
  explicit TlsSettings(TlsFiles files) : files_(std::move(files)) {}

  bool enabled() const { return !files_.ca.empty(); }
  // The result is good until the next call.
  Answer<SSL_CTX*> load();

 private:
  struct FreeContext {
    void operator()(SSL_CTX* context) const;
  };

  Answer<void> read_files();

  TlsFiles files_;
  std::unique_ptr<SSL_CTX, FreeContext> context_;
};

// A timeout is for the whole of a call. After an error the connection is of no further use.
class HttpConnection {
 public:
  // `server` is HOST:PORT. `timeout` is for the handshake of TLS. Before that, each of the
  // host's addresses has half a second, and its name as long as the system's resolver takes.
  static Answer<HttpConnection> open(const std::string& server, TlsSettings& tls, Nanos timeout);

  // Posts JSON. `authorization` may be empty. Each time that the answer is overdue,
  // `is_worth_waiting` may allow it another timeout.
  Answer<HttpAnswer> post(std::string_view path, std::string_view authorization,
                          std::string_view body, size_t most_answer_bytes, Nanos timeout,
                          std::function<bool()> is_worth_waiting = nullptr);
  // False if the server has closed the connection, or has said that it will.
  bool reusable() const;
  // Whether the last call failed before its time was up, and the server has never answered one.
  bool was_turned_away() const;

 private:
  struct FreeSsl {
    void operator()(SSL* ssl) const;
  };

  Answer<void> prepare_tls(const std::string& host, SSL_CTX* context);
  Answer<void> start_tls(const std::string& host, TlsSettings& tls);
  template <typename Step>
  Answer<size_t> drive_tls(const Step& step);
  // These two pass through TLS, if it is used. An empty piece is the end of the connection.
  Answer<void> write(std::string_view bytes);
  Answer<std::string> read();
  // These two do not.
  Answer<void> send(std::string_view bytes) const;
  Answer<std::string> receive();

  std::string server_;
  Descriptor socket_;
  std::unique_ptr<SSL, FreeSsl> ssl_;
  // These three are of the call that is under way.
  Nanos deadline_ = 0;
  Nanos timeout_ = 0;
  std::function<bool()> is_worth_waiting_;
  bool keep_alive_ = true;
  bool has_answered_ = false;
};

}  // namespace farlist
