// The two ciphers against each other and against impostors, without sockets.
#include "fabric/tcp/handshake.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <atomic>
#include <set>
#include <thread>

namespace farlist::fabric::tcp {
namespace {

const Identity kNode{.cluster = 1, .node = 2, .machine = "m2", .incarnation = 3};

std::vector<std::byte> take(FrameQueue& queue) {
  std::vector<std::byte> bytes(queue.bytes().begin(), queue.bytes().end());
  queue.consume(bytes.size());
  return bytes;
}

template <typename T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename Kind>
struct End {
  template <typename... Arguments>
  explicit End(Arguments&&... arguments) : cipher(std::forward<Arguments>(arguments)...) {}

  bool hear(Bytes bytes) { return cipher.open(bytes, buffers.in, unsent); }
  std::vector<std::byte> speak() {
    EXPECT_TRUE(cipher.seal(buffers.out, unsent));
    return take(unsent);
  }

  Kind cipher;
  PlainBuffers buffers;
  FrameQueue unsent;
};

class HandshakeTest : public testing::Test {
 protected:
  HandshakeTest() { caller_.buffers.out.append(bytes_of(uint64_t{7})); }

  bool advance_handshake() {
    return node_.hear(caller_.speak()) && caller_.hear(node_.speak()) &&
           node_.hear(caller_.speak());
  }

  const TlsContext context_ = TlsContext::create("sesame").value();
  const PskIdentity psk_identity_ = PskIdentity::of_client(kNode, context_);
  RecentHellos recent_;
  End<CallerCipher> caller_{context_, psk_identity_};
  End<NodeCipher> node_{context_, psk_identity_, recent_};
};

TEST_F(HandshakeTest, TheFirstMessageRidesWithTheCallersFinished) {
  ASSERT_TRUE(advance_handshake());
  EXPECT_EQ(node_.buffers.in.front_length(), 7);
  EXPECT_TRUE(node_.speak().empty()) << "a ticket";
}

TEST_F(HandshakeTest, BytesMayArriveOneAtATimeAndAfterAPrompt) {
  node_.cipher.prompt();
  for (int flight = 0; flight < 2; ++flight) {
    for (const std::byte byte : node_.speak()) ASSERT_TRUE(caller_.hear(bytes_of(byte)));
    for (const std::byte byte : caller_.speak()) ASSERT_TRUE(node_.hear(bytes_of(byte)));
  }
  EXPECT_EQ(node_.buffers.in.front_length(), 7);
}

TEST_F(HandshakeTest, ANodeLearnsWhichNodeCalls) {
  PskIdentity claim = psk_identity_;
  claim.caller = 9;
  End<CallerCipher> neighbour(context_, claim);
  ASSERT_TRUE(node_.hear(neighbour.speak()) && neighbour.hear(node_.speak()) &&
              node_.hear(neighbour.speak()));
  EXPECT_EQ(node_.cipher.psk_identity().caller, 9);
}

TEST_F(HandshakeTest, BothEndsPackIfTheCallerAsks) {
  PskIdentity claim = psk_identity_;
  claim.packs = 1;
  End<CallerCipher> distant(context_, claim);
  ASSERT_TRUE(node_.hear(distant.speak()) && distant.hear(node_.speak()) &&
              node_.hear(distant.speak()));
  const std::vector<std::byte> zeros(8000);
  const auto send_zeros = [&](auto& from, auto& to) {
    from.buffers.out.push(zeros);
    const std::vector<std::byte> sealed = from.speak();
    EXPECT_LT(sealed.size(), zeros.size() / 10);
    ASSERT_TRUE(to.hear(sealed));
    EXPECT_TRUE(std::ranges::equal(to.buffers.in.front().value(), zeros));
  };
  send_zeros(distant, node_);
  send_zeros(node_, distant);
}

TEST_F(HandshakeTest, AHelloForADeadNodeCannotBeReaddressedToALivingOne) {
  const PskIdentity on_dead = PskIdentity::of_client({1, 5, "m5", 6}, context_);
  std::vector<std::byte> hello = End<CallerCipher>(context_, on_dead).speak();
  std::ranges::copy(bytes_of(psk_identity_), std::ranges::search(hello, bytes_of(on_dead)).begin());
  EXPECT_FALSE(node_.hear(hello));
  EXPECT_EQ(node_.cipher.refusal(), Refusal::kWrongSecret);
}

TEST_F(HandshakeTest, ARecordedConversationIsOfNoUseASecondTime) {
  const std::vector<std::byte> hello = caller_.speak();
  ASSERT_TRUE(node_.hear(hello) && caller_.hear(node_.speak()));
  const std::vector<std::byte> rest = caller_.speak();

  End<NodeCipher> mindful(context_, psk_identity_, recent_);
  EXPECT_FALSE(mindful.hear(hello));

  RecentHellos none;
  End<NodeCipher> forgetful(context_, psk_identity_, none);
  EXPECT_FALSE(forgetful.hear(hello) && forgetful.hear(rest));
  EXPECT_FALSE(forgetful.cipher.established());
  EXPECT_TRUE(forgetful.buffers.in.empty());
}

TEST_F(HandshakeTest, NoByteOfAHelloCanBeChanged) {
  const std::vector<std::byte> hello = caller_.speak();
  for (size_t at = 0; at < hello.size(); ++at) {
    if (at == 1 || at == 2) continue;  // The record's legacy version, which TLS 1.3 ignores.
    std::vector<std::byte> changed = hello;
    changed[at] ^= std::byte{4};
    End<NodeCipher> node(context_, psk_identity_, recent_);
    node.hear(changed);
    EXPECT_FALSE(node.cipher.has_key()) << at;
  }
  EXPECT_EQ(ERR_peek_error(), 0) << "an application would find it in its own queue";
}

// The answer to `hello` of a TLS server that ignores the key, and shows a certificate.
std::vector<std::byte> answer_with_a_certificate(Bytes hello) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 1000);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> settings(SSL_CTX_new(TLS_method()),
                                                                   SSL_CTX_free);
  const std::unique_ptr<SSL, decltype(&SSL_free)> impostor(SSL_new(settings.get()), SSL_free);
  EXPECT_EQ(SSL_use_cert_and_key(impostor.get(), certificate.get(), key.get(), nullptr, 0), 1);
  BIO* in = BIO_new(BIO_s_mem());
  BIO* out = BIO_new(BIO_s_mem());
  SSL_set_bio(impostor.get(), in, out);

  BIO_write(in, hello.data(), hello.size());
  EXPECT_EQ(SSL_get_error(impostor.get(), SSL_accept(impostor.get())), SSL_ERROR_WANT_READ);
  std::vector<std::byte> answer(BIO_pending(out));
  BIO_read(out, answer.data(), answer.size());
  return answer;
}

// OpenSSL's default is to accept any certificate from a server that ignores the key.
TEST_F(HandshakeTest, ACertificateIsNoSubstituteForTheSecret) {
  EXPECT_FALSE(caller_.hear(answer_with_a_certificate(caller_.speak())));
  EXPECT_FALSE(caller_.cipher.established());
  EXPECT_EQ(caller_.cipher.refusal(), Refusal::kBadHandshake);
}

// Some certificates take a millisecond each to decode, and the caller's thread has other work.
TEST_F(HandshakeTest, ACertificateIsRefusedWithoutBeingDecoded) {
  const std::vector<std::byte> answer = answer_with_a_certificate(caller_.speak());
  static int made = 0;
  const auto count = [](void*, void*, CRYPTO_EX_DATA*, int, long, void*) { ++made; };
  const int index = X509_get_ex_new_index(0, nullptr, count, nullptr, nullptr);
  EXPECT_FALSE(caller_.hear(answer));
  EXPECT_EQ(made, 0);
  CRYPTO_free_ex_index(CRYPTO_EX_INDEX_X509, index);
}

TEST_F(HandshakeTest, ACallerPutsUpWithOnePromptOnly) {
  EXPECT_TRUE(caller_.hear(bytes_of(Notice())));
  EXPECT_FALSE(caller_.hear(bytes_of(Notice())));
  EXPECT_EQ(caller_.cipher.refusal(), Refusal::kBadHandshake);
}

// OpenSSL skips every HelloRequest, which is an empty message of TLS 1.2.
TEST_F(HandshakeTest, AHandshakeCannotBeDrawnOutWithEmptyMessages) {
  constexpr std::array<uint8_t, 9> kHelloRequest = {22, 3, 3, 0, 4, 0, 0, 0, 0};
  size_t heard = 0;
  while (caller_.hear(bytes_of(kHelloRequest))) {
    ASSERT_LT(heard += sizeof kHelloRequest, TlsStream::kLongestHandshake);
  }
  EXPECT_EQ(caller_.cipher.refusal(), Refusal::kBadHandshake);
}

TEST(RecentHellos, NoChoiceOfHellosMakesItForgetEarly) {
  constexpr uint64_t kAlike = uint64_t{1} << 32;  // These differ in no low bit.
  RecentHellos recent;
  for (uint64_t i = 0; i < 3 * RecentHellos::kAtLeast; ++i) {
    recent.add(i * kAlike);
    ASSERT_TRUE(recent.contains((i - std::min(i, RecentHellos::kAtLeast)) * kAlike)) << i;
  }
  EXPECT_FALSE(recent.contains(0)) << "it grows without bound";
}

TEST_F(HandshakeTest, AnotherWireVersionIsToldSoOnBothSides) {
  PskIdentity claim = psk_identity_;
  ++claim.wire_version;
  EXPECT_FALSE(node_.hear(End<CallerCipher>(context_, claim).speak()));
  EXPECT_EQ(node_.cipher.refusal(), Refusal::kOtherVersion);
  EXPECT_FALSE(caller_.hear(bytes_of(Notice{.wire_version = kWireVersion + 1, .refusal = 77})));
  EXPECT_EQ(caller_.cipher.refusal(), Refusal::kOtherVersion);
}

TEST_F(HandshakeTest, ANodeOfTheFirstWireVersionIsKnownByItsChallenge) {
  FrameQueue challenge;
  challenge.push(
      std::as_bytes(std::span(std::string_view("farltcp1thirty-two bytes of random nonce"))));
  EXPECT_FALSE(caller_.hear(challenge.bytes()));
  EXPECT_EQ(caller_.cipher.refusal(), Refusal::kOtherVersion);
}

TEST_F(HandshakeTest, ALongConversationChangesKeys) {
  ASSERT_TRUE(advance_handshake());
  take(node_.buffers.in);
  std::set<size_t> sizes;
  for (uint64_t number = 0; number < 300'000; ++number) {
    caller_.buffers.out.append(bytes_of(number));
    const std::vector<std::byte> records = caller_.speak();
    sizes.insert(records.size());
    ASSERT_TRUE(node_.hear(records));
    ASSERT_EQ(node_.buffers.in.front_length(), number);
    node_.buffers.in.consume(sizeof number);
  }
  EXPECT_EQ(sizes.size(), 2) << "one message must have had a KeyUpdate in front";
}

// As in an application whose client is a global, and so outlives OpenSSL's own clean-up.
TEST_F(HandshakeTest, AConnectionMayOutliveOpenSsl) {
  ASSERT_TRUE(advance_handshake());
  EXPECT_EXIT(
      {
        std::optional<End<CallerCipher>> late(std::in_place, context_, psk_identity_);
        late->speak();
        OPENSSL_cleanup();
        caller_.buffers.out.append(bytes_of(1));
        const bool sealed = caller_.cipher.seal(caller_.buffers.out, caller_.unsent);
        late.reset();
        late.emplace(context_, PskIdentity::of_client(kNode, context_));
        _exit(sealed || late->cipher.seal(late->buffers.out, late->unsent) ? 1 : 0);
      },
      testing::ExitedWithCode(0), "");
}

TEST(Tls, ProcessMayExitWhileOtherThreadsShakeHands) {
  const auto exit_meanwhile = [] {
    // This runs after OpenSSL's clean-up, and leaves the threads time to stumble over that.
    std::atexit([] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      _exit(0);
    });
    OPENSSL_init_ssl(0, nullptr);  // As the application may have.
    static std::atomic<int> handshakes = 0;
    for (int i = 0; i < 4; ++i) {
      std::thread([] {
        for (; openssl_is_running(); ++handshakes) std::ignore = TlsContext::create("secret");
        pause();
      }).detach();
    }
    while (handshakes < 20) std::this_thread::yield();
    std::exit(1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (int i = 0; i < 3; ++i) EXPECT_EXIT(exit_meanwhile(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace farlist::fabric::tcp
