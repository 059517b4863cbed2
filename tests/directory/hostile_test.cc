// What becomes of answers that etcd would never give, and of records that farlist would never
// write.
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <openssl/pem.h>

#include "backends.h"
#include "base/check.h"
#include "base/log.h"
#include "base/wait_until.h"
#include "directory/embedded_store.h"
#include "directory/etcd_answers.h"
#include "directory/etcd_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

using testing::HasSubstr;

const etcd::Keys kAsked{.root = "/r/", .key = "k"};

std::string repeated(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

std::string with_header(std::string_view members) {
  return fmt::format(R"({{"header": {{"cluster_id": "1"}}, {}}})", members);
}

std::string pair(const std::string& key, std::string_view version = R"("1")") {
  return fmt::format(R"({{"key": "{}", "version": {}, "mod_revision": "1"}})",
                     absl::Base64Escape(key), version);
}

std::string read(std::string_view pairs) {
  return fmt::format(R"({{"response_range": {{"kvs": [{}]}}}})", pairs);
}

std::string with_steps(std::string_view steps) {
  return with_header(fmt::format(R"("succeeded": true, "responses": {})", steps));
}

// The answer to a transaction that has one read.
std::string range_of(std::string_view pairs) { return with_steps("[" + read(pairs) + "]"); }

Answer<std::vector<etcd::Stored>> decode_range(const HttpAnswer& answer, const etcd::Keys& asked) {
  return etcd::decode_transaction(answer, {&asked, 1}, {}).map([](const etcd::Reply& reply) {
    return reply.reads.at(0);
  });
}

TEST(EtcdAnswers, AnAnswerOfAnotherShapeIsAnError) {
  ASSERT_EQ(decode_range({200, range_of(pair("/r/k"))}, kAsked).value().at(0).key, "k");
  for (const std::string& body : std::vector<std::string>{
           "", "7", "[]", "{}", R"({"header": 1})",
           with_steps(R"([{"response_range": {"kvs": 1}}])"), range_of("1"),
           range_of(R"({"key": 1})"), range_of(pair("/r/k", "1")), range_of(pair("/r/k", R"("0")")),
           range_of(pair("/")), range_of(pair("/r/kk")),
           range_of(pair("/r/k") + "," + pair("/r/k")),
           with_steps("[" + read("") + R"(], "deep": )" + repeated("[", 100) + repeated("]", 100)),
           with_steps("[" + read("") + R"(], "wide": [)" + repeated("0,", 200'000) + "0]")}) {
    EXPECT_FALSE(decode_range({200, body}, kAsked)) << body.substr(0, 100);
  }
  EXPECT_FALSE(etcd::decode_login({200, with_header(R"("token": 1)")}));
  EXPECT_FALSE(etcd::decode_login({200, with_header(R"("token": "a\r\nb")")}));
  EXPECT_THAT(decode_range({404, R"({"error": {"code": 404}})"}, kAsked).error(), HasSubstr("404"));
  EXPECT_EQ(decode_range({400, R"({"error": "a\nb"})"}, kAsked).error(), "a?b");
}

TEST(EtcdAnswers, ATransactionMustAnswerEachKeyInItsPlace) {
  const std::vector<etcd::Keys> keys{{"/r/", "j"}, {"/r/", "k"}};
  const auto decode = [&](std::string_view steps) {
    return etcd::decode_transaction({200, with_steps(steps)}, keys, {});
  };
  const auto nested = [](std::string_view steps) {
    return fmt::format(R"({{"response_txn": {{"responses": {}}}}})", steps);
  };
  const std::string absent = read("");
  const std::string k = read(pair("/r/k"));
  const auto sound = decode(fmt::format("[{},{}]", absent, nested("[{}," + k + "]"))).value();
  EXPECT_TRUE(sound.reads.at(0).empty());
  EXPECT_EQ(sound.reads.at(1).at(0).version, 1);

  for (const std::string& steps : std::vector<std::string>{
           "1", "[]", R"({"a": 1, "b": 2})", "[" + absent + "]", fmt::format("[{},{}]", k, absent),
           fmt::format("[{},{},{}]", absent, k, k)}) {
    EXPECT_FALSE(decode(steps)) << steps;
  }
  for (const std::string& second : std::vector<std::string>{
           "1", "{}", R"({"response_range": 1})", R"({"response_txn": 1})", nested("1"),
           nested("[]"), nested("[1]"), nested("[" + k + ",{}]"),
           nested("[" + nested("[" + k + "]") + "]"), read(pair("/r/k") + "," + pair("/r/k"))}) {
    EXPECT_FALSE(decode(fmt::format("[{},{}]", absent, second))) << second;
  }
}

TEST(EtcdAnswers, TheLongestListingIsWithinTheLimits) {
  std::vector<std::string> pairs;
  for (size_t home = 0; home < kMaxHomes; ++home) {
    pairs.push_back(pair(fmt::format("/r/k{}", home),
                         R"("1", "create_revision": "1", "value": "", "lease": "0")"));
  }
  const HttpAnswer answer{200, range_of(absl::StrJoin(pairs, ","))};
  EXPECT_EQ(decode_range(answer, {"/r/", "k", true}).value().size(), kMaxHomes);
}

constexpr std::string_view kOk = "HTTP/1.1 200 OK\r\n";
const std::string kChunked = fmt::format("{}Transfer-Encoding: chunked\r\n\r\n", kOk);

TEST(HttpReader, ABodyMayEndInAnyOfThreeWaysAndArriveInAnyPieces) {
  for (const std::string& text :
       {fmt::format("{}Content-Length: 3\r\n\r\nabc", kOk),
        kChunked + "1\r\na\r\n2\r\nbc\r\n0\r\nTrailer: 1\r\n\r\n", fmt::format("{}\r\nabc", kOk)}) {
    for (size_t piece = 1; piece <= text.size(); ++piece) {
      HttpReader reader(100);
      for (size_t at = 0; !reader.feed(text.substr(std::min(at, text.size()), piece)).value();) {
        at += piece;
      }
      EXPECT_EQ(reader.take().body, "abc") << text;
    }
  }
}

TEST(HttpReader, NoPartOfAnAnswerIsEndless) {
  constexpr size_t kMostBytes = 100'000;
  const std::string ok(kOk);
  for (const auto& [start, more] : std::vector<std::pair<std::string, std::string>>{
           {"HTTP/1.1 200 ", "aaaa"},
           {ok + "X", ": a\r\nX"},
           {ok + "\r\n", "aaaa"},
           {ok + "Content-Length: 99999999999999\r\n\r\n", "aaaa"},
           {kChunked, "1\r\na\r\n"},
           {kChunked + "1;", "aaaa"},
           {kChunked + "0\r\n", "X: a\r\n"}}) {
    HttpReader reader(kMostBytes);
    const std::string piece = repeated(more, 100);
    Answer<bool> complete = reader.feed(start);
    for (size_t fed = 0; complete == false && fed <= kMostBytes; fed += piece.size()) {
      complete = reader.feed(piece);
    }
    EXPECT_FALSE(complete.has_value()) << start;
  }
}

// On a free port of loopback.
class Listener {
 public:
  Listener() {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    FARLIST_CHECK(bind(socket_.get(), any, size) == 0 && listen(socket_.get(), 8) == 0 &&
                  getsockname(socket_.get(), any, &size) == 0);
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  const std::string& address() const { return address_; }
  // Gives no descriptor once it is closed.
  Descriptor accept() const { return Descriptor(::accept(socket_.get(), nullptr, nullptr)); }
  void close() const { shutdown(socket_.get(), SHUT_RDWR); }

 private:
  const Descriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string address_;
};

// A server that sends each caller `start`, and then `more` until the caller hangs up.
class Stranger {
 public:
  explicit Stranger(std::string start, std::string more = "", Nanos pause = 0) {
    thread_ = std::jthread([=, this] {
      while (const Descriptor caller = listener_.accept()) {
        std::array<char, 4096> request{};
        recv(caller.get(), request.data(), request.size(), 0);
        send(caller.get(), start.data(), start.size(), MSG_NOSIGNAL);
        while (send(caller.get(), more.data(), more.size(), MSG_NOSIGNAL) > 0) {
          std::this_thread::sleep_for(std::chrono::nanoseconds(pause));
        }
      }
    });
  }
  ~Stranger() { listener_.close(); }

  const std::string& address() const { return listener_.address(); }

 private:
  Listener listener_;
  std::jthread thread_;
};

TEST(HttpConnection, AnAnswerThatDripsIsGivenUp) {
  const Stranger stranger(kChunked, "1\r\na\r\n", kMillisecond);
  TlsSettings plain;
  HttpConnection connection = HttpConnection::open(stranger.address(), plain, kSecond).value();
  EXPECT_THAT(connection.post("/", "", "", 1 << 30, 30 * kMillisecond).error(),
              HasSubstr("in time"));
}

// What a stranger can do in a handshake without any certificate.
class TlsStrangerTest : public testing::Test {
 protected:
  // OpenSSL skips any number of these, which are empty messages of TLS 1.2.
  static constexpr std::string_view kHelloRequest{"\x16\3\3\0\4\0\0\0\0", 9};

  TlsStrangerTest() {
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
        EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 1000);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_fd(authority_.get(), BIO_NOCLOSE),
                                                         BIO_free);
    PEM_write_bio_X509(file.get(), certificate.get());
  }

  std::string complaint_about(const Stranger& stranger, Nanos timeout) const {
    TlsSettings tls({.ca = fmt::format("/proc/self/fd/{}", authority_.get())});
    const Answer<HttpConnection> opened = HttpConnection::open(stranger.address(), tls, timeout);
    return opened ? "" : opened.error();
  }

  const Descriptor authority_{memfd_create("authority", 0)};
};

TEST_F(TlsStrangerTest, AHandshakeThatDripsIsGivenUp) {
  const Stranger stranger("", std::string(kHelloRequest), kMillisecond);
  EXPECT_THAT(complaint_about(stranger, 100 * kMillisecond), HasSubstr("in time"));
}

TEST_F(TlsStrangerTest, AHandshakeThatPoursIsCutShort) {
  const Stranger stranger("", repeated(kHelloRequest, 10'000));
  EXPECT_THAT(complaint_about(stranger, 30 * kSecond), HasSubstr("too long"));
}

// Only a client that has its certificates gets as far as this stranger's long handshake.
TEST_F(TlsStrangerTest, CertificatesThatCannotBeReadAgainStayInUse) {
  const Stranger stranger("", repeated(kHelloRequest, 10'000));
  const EtcdAccess access{.tls = {.ca = fmt::format("/proc/self/fd/{}", authority_.get())}};
  const auto store = open_etcd_store("etcd://" + stranger.address() + "/floor", access).value();
  ASSERT_THAT(store->get("k").error(), HasSubstr("too long"));
  ASSERT_EQ(ftruncate(authority_.get(), 0), 0);
  EXPECT_THAT(store->get("k").error(), HasSubstr("too long"));
}

// As for a global client once `main` has returned.
TEST_F(TlsStrangerTest, ConnectionFailsOnceOpenSslHasEnded) {
  const auto check = [this] {
    const Stranger stranger("", repeated(kHelloRequest, 10'000));
    complaint_about(stranger, 30 * kSecond);
    OPENSSL_cleanup();
    _exit(absl::StrContains(complaint_about(stranger, kSecond), "is ending") ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(check(), testing::ExitedWithCode(0), "");
}

// As the directory's thread of a global client may be.
TEST(TlsSettings, ProcessMayExitWhileOtherThreadsLoadThem) {
  const auto exit_meanwhile = [] {
    // This runs after OpenSSL's clean-up, and leaves the threads time to stumble over that.
    std::atexit([] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      _exit(0);
    });
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG,
                        nullptr);  // As the application may have, so that there is a clean-up.
    static std::atomic<int> loads = 0;
    for (int i = 0; i < 4; ++i) {
      std::thread([] {
        for (TlsSettings tls({.ca = "/dev/null"});; ++loads) std::ignore = tls.load();
      }).detach();
    }
    while (loads < 20) std::this_thread::yield();
    std::exit(1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (int i = 0; i < 3; ++i) EXPECT_EXIT(exit_meanwhile(), testing::ExitedWithCode(0), "");
}

TEST(EtcdAccess, NamesTheSameFilesFromAnyWorkingFolder) {
  const auto check = [] {
    setenv("FARLIST_ETCD_CA_FILE", "ca.pem", 1);
    unsetenv("FARLIST_ETCD_KEY_FILE");
    const TlsFiles files = EtcdAccess::from_environment().tls;
    _exit(files.ca == std::filesystem::current_path() / "ca.pem" && files.key.empty() ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, whose environment is its own.
  EXPECT_EXIT(check(), testing::ExitedWithCode(0), "");
}

TEST(EtcdStore, AMemberWhoseAnswerMakesNoSenseIsPassedOver) {
  const std::string sound = make_etcd_url();
  ASSERT_TRUE(open_etcd_store(sound, {}).value()->put("k", "", 0));
  const Stranger empty(fmt::format("{}\r\n{{}}", kOk));
  const Stranger endless(fmt::format("{}\r\n", kOk), std::string(4096, '['));
  const std::string url = fmt::format("etcd://{},{},{}", empty.address(), endless.address(),
                                      sound.substr(sound.rfind(',') + 1));
  for (int i = 0; i < 20; ++i) {  // Each store begins with a random member.
    EXPECT_EQ(open_etcd_store(url, {}).value()->get("k").value().version, 1);
  }
}

// A member of an etcd that wants a password. It takes one request on each connection.
class GuardedMember {
 public:
  GuardedMember() {
    thread_ = std::jthread([this] {
      std::vector<std::jthread> servers;
      while (Descriptor caller = listener_.accept()) {
        servers.emplace_back([this, caller = std::move(caller)] { serve(caller); });
      }
    });
  }
  ~GuardedMember() { listener_.close(); }

  const std::string& address() const { return listener_.address(); }

  std::atomic<const char*> password = "p";
  std::atomic<bool> knows_token = false;
  std::atomic<int> logins = 0;
  std::atomic<Nanos> time_of_a_login = 0;
  std::atomic<int> listings = 0;
  std::atomic<Nanos> time_of_a_listing = 0;
  std::atomic<bool> freezes_in_a_login = false;
  std::atomic<bool> loses_a_login = false;
  std::atomic<bool> ignores_token = false;       // Until the next login.
  std::atomic<bool> explains_a_refusal = false;  // Of a password. Otherwise it hangs up.
  std::atomic<int> status = 200;                 // Of all but logins. If zero, it hangs up instead.

 private:
  static constexpr std::string_view kRefusal =
      "HTTP/1.1 400 X\r\nConnection: close\r\n\r\n"
      R"({"error": "etcdserver: authentication failed, invalid user ID or password"})";

  void serve(const Descriptor& caller) {
    std::string request;
    std::array<char, 4096> bytes{};
    while (!request.ends_with('}')) {
      const ssize_t size = recv(caller.get(), bytes.data(), bytes.size(), 0);
      if (size <= 0) return;
      request.append(bytes.data(), static_cast<size_t>(size));
    }
    const bool is_login = absl::StrContains(request, "/v3/auth/authenticate");
    if (is_login && freezes_in_a_login) is_frozen_ = true;
    if (is_login) ignores_token = false;
    const bool is_ignored = ignores_token && absl::StrContains(request, "Authorization");
    const bool is_silent = is_frozen_ || is_ignored || (is_login && loses_a_login.exchange(false));
    while (is_silent && recv(caller.get(), bytes.data(), bytes.size(), 0) > 0) continue;
    if (is_silent) return;
    if (is_login) {
      ++logins;
      std::this_thread::sleep_for(std::chrono::nanoseconds(time_of_a_login));
      if (!absl::StrContains(request, fmt::format(R"("{}")", password.load()))) {
        if (explains_a_refusal) send(caller.get(), kRefusal.data(), kRefusal.size(), MSG_NOSIGNAL);
        return;
      }
      knows_token = true;
    }
    if (absl::StrContains(request, "range_end")) {
      ++listings;
      std::this_thread::sleep_for(std::chrono::nanoseconds(time_of_a_listing));
    }
    const int code = is_login ? 200 : knows_token ? status.load() : 401;
    const std::string answer =
        fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\n\r\n{}", code,
                    is_login ? with_header(R"("token": "t")") : heads_for(request));
    if (code != 0) send(caller.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
  }

  // Answers each read of a transaction with the head of the history of the cluster "c".
  static std::string heads_for(const std::string& request) {
    const std::string head = read(fmt::format(
        R"({{"key": "{}", "value": "{}", "version": "1", "mod_revision": "1"}})",
        absl::Base64Escape("/farlist/c/history/head"), absl::Base64Escape("1\t1\t1\t1")));
    const bool is_listing = absl::StrContains(request, "range_end");
    return with_steps("[" + (is_listing ? head + "," : "") + head + "]");
  }

  std::atomic<bool> is_frozen_ = false;
  Listener listener_;
  std::jthread thread_;
};

class EtcdLogin : public testing::Test {
 protected:
  EtcdLogin() {
    FARLIST_CHECK(fchmod(file_.get(), 0600) == 0 && write(file_.get(), "u:p", 3) == 3);
  }

  EtcdAccess access() const {
    return {.credentials_file = fmt::format("/proc/self/fd/{}", file_.get())};
  }
  EtcdClient connect(std::vector<std::string> members) const {
    return EtcdClient::make(std::move(members), access()).value();
  }
  EtcdClient::Request request(Nanos timeout = 30 * kSecond) {
    const auto accept = [this](const HttpAnswer& answer) -> Answer<void> {
      if (answer.status != 200 || !believes_) return failure("refused");
      ++accepted_;
      return {};
    };
    return {timeout, 4096, [] { return "{}"; }, accept};
  }
  bool ask(EtcdClient& client, Nanos timeout = 30 * kSecond) {
    return client.call_once(request(timeout)).has_value();
  }

  const Descriptor file_{memfd_create("credentials", 0)};
  GuardedMember member_;
  bool believes_ = true;
  int accepted_ = 0;
};

TEST_F(EtcdLogin, IsRepeatedOnlyIfEtcdRefusesTheToken) {
  EtcdClient client = connect({member_.address(), member_.address()});
  for (const int status : {200, 0, 503, 200, 403}) {
    member_.status = status;
    EXPECT_EQ(ask(client), status == 200);
  }
  EXPECT_EQ(member_.logins, 1);
  member_.status = 200;
  EXPECT_TRUE(ask(client));
  EXPECT_EQ(member_.logins, 2);
}

// So does an etcd that was restored from a snapshot.
TEST_F(EtcdLogin, IsRepeatedWithinTheCallIfOnlyTheTokenGetsNoAnswer) {
  EtcdClient client = connect({member_.address()});
  EXPECT_TRUE(ask(client));
  member_.ignores_token = true;
  EXPECT_TRUE(client.call(request(kSecond)));
  EXPECT_EQ(member_.logins, 2);
}

TEST_F(EtcdLogin, IsRepeatedAfterOneListingWhoseTokenGetsNoAnswer) {
  EtcdClient client = connect({member_.address()});
  EXPECT_TRUE(ask(client));
  member_.ignores_token = true;
  EtcdClient::Request listing = request(kSecond);
  listing.is_dear = true;
  EXPECT_FALSE(client.call_once(listing));
  EXPECT_TRUE(ask(client));
}

TEST_F(EtcdLogin, IsNotBegunAtAMemberThatHasJustFailedAnotherClientOfTheProcess) {
  GuardedMember failed;
  failed.status = 0;
  EtcdClient first = connect({failed.address()});
  EXPECT_FALSE(ask(first));
  const auto beginners_at_it = [&] {
    int count = 0;
    for (int i = 0; i < 64; ++i) {
      count += static_cast<int>(connect({failed.address(), member_.address()}).member() == 0);
    }
    return count;
  };
  EXPECT_EQ(beginners_at_it(), 0);
  failed.status = 200;
  EXPECT_TRUE(ask(first));
  EXPECT_GT(beginners_at_it(), 0);
}

// All the clients of a member that has failed come to the next with tokens that have expired there.
TEST_F(EtcdLogin, IsWaitedForAtAMemberThatCallsTheTokenInvalid) {
  EtcdClient client = connect({member_.address()});
  EXPECT_TRUE(ask(client));
  member_.knows_token = false;
  member_.time_of_a_login = 4 * kSecond;
  EXPECT_TRUE(ask(client, 3 * kSecond));
  EXPECT_EQ(member_.logins, 2);
}

TEST_F(EtcdLogin, IsGivenUpIfTheMemberFallsSilent) {
  EtcdClient client = connect({member_.address()});
  EXPECT_TRUE(ask(client));
  member_.knows_token = false;
  member_.freezes_in_a_login = true;
  const Nanos began = monotonic_now();
  EXPECT_FALSE(ask(client, kSecond));
  EXPECT_LT(monotonic_now() - began, 30 * kSecond);
}

// As if a firewall had dropped its connection. `retire` calls a node for 26 s.
TEST_F(EtcdLogin, ThatIsLostIsSoonMadeAgainThoughTheMemberAnswers) {
  EtcdClient client = connect({member_.address()});
  member_.loses_a_login = true;
  const Nanos began = monotonic_now();
  EXPECT_TRUE(client.call(request(kSecond)));
  EXPECT_LT(monotonic_now() - began, 22 * kSecond);
}

TEST_F(EtcdLogin, IsGivenLongerAfterOneHasRunOut) {
  EtcdClient client = connect({member_.address()});
  member_.time_of_a_login = 15 * kSecond;
  EXPECT_TRUE(client.call(request(kSecond)));
  EXPECT_LE(member_.logins, 3);
}

// The one that answers might have parted from the others.
TEST_F(EtcdLogin, SlowMajorityIsHeardWhenAllAreAsked) {
  GuardedMember slow;
  slow.time_of_a_login = 2 * kSecond;
  EtcdClient client = connect({member_.address(), slow.address(), slow.address()});
  client.turn_to(0);
  EXPECT_TRUE(client.call_all(request(kSecond), [] { return true; }));
  EXPECT_GE(accepted_, 2);
}

// A member that has parted from the others gives out tokens which those never answer.
TEST_F(EtcdLogin, IsMadeAtEachMemberWhenAllAreAsked) {
  member_.status = 0;
  const GuardedMember other;
  EtcdClient client = connect({member_.address(), other.address(), other.address()});
  client.turn_to(0);
  EXPECT_TRUE(client.call_all(request(), [] { return true; }));
  EXPECT_EQ(other.logins, 2);
}

TEST_F(EtcdLogin, IsRepeatedAtTheNextMemberAfterAnAnswerThatIsNotBelieved) {
  EtcdClient client = connect({member_.address(), member_.address()});
  believes_ = false;
  EXPECT_FALSE(ask(client));
  believes_ = true;
  EXPECT_TRUE(ask(client));
  EXPECT_EQ(member_.logins, 2);
}

TEST_F(EtcdLogin, IsMadeOnceAtEachMemberThatIsNeverBelieved) {
  EtcdClient client = connect({member_.address(), member_.address(), member_.address()});
  believes_ = false;
  for (int calls = 0; calls < 5; ++calls) EXPECT_FALSE(client.call(request()));
  believes_ = true;
  EXPECT_TRUE(ask(client));
  EXPECT_EQ(member_.logins, 3);
}

TEST_F(EtcdLogin, IsRepeatedAtAllThoseMembersOnceOneRefusesItsToken) {
  EtcdClient client = connect({member_.address(), member_.address()});
  believes_ = false;
  EXPECT_FALSE(client.call(request()));
  member_.status = 403;
  EXPECT_FALSE(ask(client));
  member_.status = 200;
  believes_ = true;
  EXPECT_TRUE(ask(client));
  EXPECT_EQ(member_.logins, 3);
}

TEST_F(EtcdLogin, TakesAPasswordThatHasBeenChanged) {
  EtcdClient client = connect({member_.address()});
  ASSERT_EQ(write(file_.get(), "2", 1), 1);
  member_.password = "p2";
  EXPECT_TRUE(ask(client));
}

TEST_F(EtcdLogin, WarnsOfAFileThatItNoLongerAcceptsAndKeepsItsPassword) {
  EtcdClient client = connect({member_.address()});
  ASSERT_EQ(write(file_.get(), "2", 1), 1);
  ASSERT_EQ(fchmod(file_.get(), 0644), 0);
  std::string lines;
  set_log_sink([&](const LogLine& line) { lines += line.text; }, LogLevel::kWarning);
  EXPECT_TRUE(ask(client));
  flush_log(std::chrono::minutes(1));
  set_log_sink(nullptr);
  EXPECT_THAT(lines, HasSubstr("everybody can read"));
}

// A node makes such a call twice a second, and each login costs etcd a hash.
TEST_F(EtcdLogin, IsNotRepeatedAtOnceWithAPasswordThatWasRefused) {
  constexpr int kCalls = 10;
  member_.password = "another";
  member_.explains_a_refusal = true;
  EtcdClient client = connect({member_.address()});
  for (int i = 0; i < kCalls; ++i) ASSERT_FALSE(client.call(request()));
  EXPECT_LT(member_.logins, kCalls);
  member_.password = "p";
  EXPECT_TRUE(wait_until(
      60 * kSecond, [&] { return ask(client); }, 50 * kMillisecond));
}

TEST_F(EtcdLogin, IsMadeAtOnceWithANewPasswordAfterTheOldWasRefused) {
  member_.password = "p2";
  member_.explains_a_refusal = true;
  EtcdClient client = connect({member_.address()});
  EXPECT_THAT(client.call(request()).error(), HasSubstr("invalid user ID or password"));
  ASSERT_EQ(write(file_.get(), "2", 1), 1);
  EXPECT_TRUE(ask(client));
}

TEST_F(EtcdLogin, SucceedsThoughItTakesLongerThanATimeout) {
  member_.time_of_a_login = 200 * kMillisecond;
  EtcdClient client = connect({member_.address()});
  int tries = 1;
  while (tries < 10 && !ask(client, 100 * kMillisecond)) ++tries;
  EXPECT_LT(tries, 10);
}

// Every client makes such a listing about once a second.
class RoutineLogin : public EtcdLogin {
 protected:
  std::unique_ptr<Store> open() const {
    auto store = open_etcd_store(fmt::format("etcd://{}/c", member_.address()), access()).value();
    FARLIST_CHECK(store->list("history/").has_value());
    return store;
  }
  static bool follow(Store& store) { return store.try_list("history/").has_value(); }
};

using BusyMember = RoutineLogin;

TEST_F(BusyMember, IsAskedForAListingOnlyOnce) {
  member_.time_of_a_listing = 4 * kSecond;
  open();
  EXPECT_EQ(member_.listings, 1);
}

TEST_F(RoutineLogin, IsNotMadeSoonAfterOneThatFailed) {
  const auto store = open();
  member_.knows_token = false;
  member_.password = "another";
  EXPECT_FALSE(store->list("history/"));
  member_.logins = 0;
  for (int i = 0; i < 5; ++i) EXPECT_FALSE(follow(*store));
  EXPECT_EQ(member_.logins, 0);
}

// Other calls do not wait, since a node that kept away from etcd would be taken for dead.
TEST_F(RoutineLogin, IsNotMadeSoonAfterOneThatSucceededThoughAnyOtherIs) {
  const auto store = open();
  EXPECT_TRUE(follow(*store));
  member_.knows_token = false;
  for (int i = 0; i < 5; ++i) EXPECT_FALSE(follow(*store));
  EXPECT_EQ(member_.logins, 1);
  EXPECT_TRUE(store->list("history/"));
  EXPECT_TRUE(follow(*store));
}

// The next may be silent, which a client that sends nothing would not find out.
TEST_F(RoutineLogin, IsPutOffWithoutLeavingTheMember) {
  const GuardedMember other;
  EtcdClient client = connect({member_.address(), other.address()});
  client.turn_to(0);
  EXPECT_TRUE(ask(client));
  member_.knows_token = false;
  EtcdClient::Request routine = request();
  routine.is_routine = true;
  EXPECT_FALSE(client.call_once(routine));
  EXPECT_EQ(client.member(), 0U);
}

// A known issue, and the price of the pause.
TEST_F(RoutineLogin, DISABLED_ReadingGoesOnAfterTheTokenIsRefused) {
  const auto store = open();
  member_.knows_token = false;
  EXPECT_TRUE(follow(*store) || follow(*store)) << "the client misses what changes";
}

TEST_F(RoutineLogin, IsMadeInTheEnd) {
  std::vector<std::unique_ptr<Store>> stores(20);  // So that one pause is short.
  std::ranges::generate(stores, [this] { return open(); });
  member_.knows_token = false;
  const Nanos end = monotonic_now() + 90 * kSecond;
  while (!member_.knows_token && monotonic_now() < end) {
    for (const auto& store : stores) follow(*store);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  EXPECT_TRUE(member_.knows_token);
}

// A known issue. These clients have no token and no recent login, as after a change of password.
TEST_F(RoutineLogin, DISABLED_IsNotMadeByAllClientsAtOnce) {
  constexpr int kClients = 20;
  EtcdClient::Request routine = request();
  routine.is_routine = true;
  for (int i = 0; i < kClients; ++i) {
    std::ignore = EtcdClient::make({member_.address()}, access()).value().call_once(routine);
  }
  EXPECT_LT(member_.logins, kClients / 2) << "the clients log in together";
}

// The record of `sound`, with one field changed.
template <typename T>
Record changed(std::string key, const T& sound, size_t field, const std::string& value) {
  std::vector<std::string> fields = absl::StrSplit(records::encode(sound), '\t');
  fields.at(field) = value;
  return {std::move(key), absl::StrJoin(fields, "\t"), 1};
}

using Edits = std::vector<std::pair<size_t, std::string>>;

const Placement kPlacement{1, {0, 1}, {2, 3}, 77, {4, 5}};
const Registration kNode{{.machine = "m", .endpoint = "a:1", .regions = 8}, {"host", 1}};

TEST(Records, APlacementBeyondTheLimitsIsDamaged) {
  ASSERT_TRUE(records::decode_placement(changed("homes/0", kPlacement, 0, "4094")));
  for (const auto& [field, value] : Edits{{0, "60000"},
                                          {0, "4095"},
                                          {0, "2"},
                                          {1, "4096"},
                                          {2, "4096"},
                                          {4, "16777216"},
                                          {5, "60000"},
                                          {5, "0"},
                                          {6, "65535"}}) {
    EXPECT_FALSE(records::decode_placement(changed("homes/0", kPlacement, field, value))) << field;
  }
  for (const char* key : {"", "nodes/1", "homes/", "homes/01", "homes/16384"}) {
    EXPECT_FALSE(records::decode_home({key})) << key;
  }
}

TEST(Records, ANodeBeyondTheLimitsIsDamaged) {
  ASSERT_TRUE(records::decode_registration(changed("nodes/0", kNode, 3, "4096")));
  for (const auto& [field, value] :
       Edits{{0, "\xff"}, {1, std::string(2000, 'a')}, {3, "4097"}, {5, "\n 1 1"}}) {
    EXPECT_FALSE(records::decode_registration(changed("nodes/0", kNode, field, value))) << field;
  }
  for (const char* key : {"", "nodes/01", "nodes/4095"}) {
    EXPECT_FALSE(records::decode_registration({key, records::encode(kNode), 1})) << key;
  }
}

TEST(Records, SettingsBeyondTheLimitsAreDamaged) {
  const ClusterSettings sound{.region_bytes = 1 << 20, .wire_version = fabric::kWireVersion};
  ASSERT_TRUE(records::decode_settings(changed("settings", sound, 10, "262144")));
  for (const auto& [field, value] : Edits{{10, "0"},
                                          {10, "64"},
                                          {10, "262145"},
                                          {10, "8388608"},
                                          {11, "-1"},
                                          {12, "../a"},
                                          {14, "60000"}}) {
    EXPECT_FALSE(records::decode_settings(changed("settings", sound, field, value))) << value;
  }
}

TEST(Records, WhatCouldNotBeReadIsNotWritten) {
  ClusterDirectory directory(open_embedded_store(make_embedded_store()).value());
  Registration node = kNode;
  node.node.endpoint = "h\xc3\xb4te:1";
  EXPECT_FALSE(directory.add_node(node));
  EXPECT_FALSE(directory.put_node(node));
  EXPECT_FALSE(directory.advance(0, {1, {0, 1}, {0, 2}}));
  EXPECT_TRUE(directory.nodes() && directory.placements());
}

TEST(Records, AGapAmongTheHomesIsAnError) {
  ClusterDirectory directory(open_embedded_store(make_embedded_store()).value());
  ASSERT_TRUE(directory.advance(kMaxHomes - 1, kPlacement));
  EXPECT_THAT(directory.placements().error(), HasSubstr("home 0"));
}

TEST(Records, AStoreThatRefusesEveryPutIsGivenUp) {
  struct Stubborn : Store {
    Answer<Record> get(std::string_view key) override {
      return Record{std::string(key), records::encode(kNode), 1};
    }
    Answer<std::vector<Record>> list(std::string_view) override { return {}; }
    Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                         std::span<const Record>) override {
      return std::vector{get(records.front().key).value()};
    }
  };
  EXPECT_FALSE(ClusterDirectory(std::make_unique<Stubborn>()).set_draining(0, true));
}

}  // namespace
}  // namespace farlist
