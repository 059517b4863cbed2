#include "fabric/tcp/packing.h"

#include <gmock/gmock.h>

#include <random>

#include "base/random.h"
#include "fabric/relay/envelope.h"
#include "fabric/relay/parcel.h"
#include "message.h"

namespace farlist::fabric::tcp {
namespace {

using Frame = std::vector<std::byte>;

Frame copy_of(std::span<const std::byte> bytes) { return {bytes.begin(), bytes.end()}; }

Frame in_envelope(uint64_t client, std::span<const std::byte> contents, uint8_t has_parcel = 0) {
  const relay::RouteHeader route{
      .client = client, .fingerprint = ~client * client, .target = 7, .has_parcel = has_parcel};
  FrameQueue frame;
  frame.append(std::as_bytes(std::span(&route, 1)));
  frame.append(contents);
  return copy_of(frame.bytes());
}

Frame packed_stream(const std::vector<Frame>& frames) {
  FrameQueue plain;
  for (const Frame& frame : frames) plain.push(frame);
  FrameQueue stream;
  for (Packer packer; !plain.empty();) stream.append(packer.pack_block(plain));
  return copy_of(stream.bytes());
}

// Nothing if the stream is refused.
std::optional<std::vector<Frame>> unpacked(std::span<const std::byte> stream, size_t piece = 1000) {
  Unpacker unpacker;
  FrameQueue plain;
  for (size_t at = 0; at < stream.size(); at += piece) {
    unpacker.arrived().append(stream.subspan(at, std::min(piece, stream.size() - at)));
    if (!unpacker.unpack(plain)) return std::nullopt;
  }
  std::vector<Frame> frames;
  for (; !plain.empty(); plain.pop()) frames.push_back(copy_of(plain.front().value()));
  return frames;
}

class PackingTest : public testing::Test {
 protected:
  // Of any number of bytes that are not zero.
  uint64_t some_word() { return random_() >> random_() % 64 << random_() % 64; }

  Frame some_bytes(size_t count) {
    Frame frame(count);
    for (std::byte& byte : frame) byte = static_cast<std::byte>(random_());
    return frame;
  }

  Frame some_message() {
    Message message(random_());
    for (size_t chains = random_() % 5; chains > 0; --chains) {
      const std::array<uint64_t, 4> eras{0, random_() % 1000, ~uint64_t{0}, some_word()};
      message.chain(random_(), some_word(), eras[random_() % eras.size()]);
      for (size_t verbs = random_() % 6; verbs > 0; --verbs) {
        const Verb verb(static_cast<uint32_t>(random_()));
        std::vector<uint64_t> operands(verb.operand_bytes() / sizeof(uint64_t));
        for (uint64_t& operand : operands) operand = some_word();
        message.run(verb, operands);
      }
    }
    return copy_of(message.bytes());
  }

  const uint32_t seed_ = GTEST_FLAG_GET(random_seed);
  const testing::ScopedTrace trace_{__FILE__, __LINE__, seed_};
  std::mt19937_64 random_{seed_};
};

TEST_F(PackingTest, FramesOfEveryKindArriveAsTheyWereInPiecesOfAnySize) {
  std::vector<Frame> frames{Frame(kMaxReplyFrameBytes), some_bytes(kMaxReplyFrameBytes),
                            in_envelope(1, some_bytes(kMaxReplyBytes), 1)};
  for (size_t size = 0; size < 100; ++size) {
    const Frame message = some_message();
    frames.insert(frames.end(), {some_bytes(size), message, in_envelope(size % 7, message)});
    frames.push_back(in_envelope(size % 7, some_bytes(size), 1));
    frames.push_back(copy_of(std::span(message).first(random_() % message.size())));
  }
  const Frame stream = packed_stream(frames);
  for (const size_t piece : {size_t{1}, size_t{777}, stream.size()}) {
    EXPECT_TRUE(unpacked(stream, piece) == frames) << piece;
  }
}

TEST_F(PackingTest, AnEnvelopeOnAKnownRouteTakesLessThanAThird) {
  std::vector<Frame> frames;
  for (uint32_t id = 0; id < 1000; ++id) {
    const Message message = Message(id).chain(3, 0x4012'8000'0100'602a, 190).read(8 * id);
    frames.push_back(in_envelope(mix(id % 10), message.bytes()));
  }
  EXPECT_LT(packed_stream(frames).size(), frames.size() * frames[0].size() / 3);
}

TEST_F(PackingTest, X1_ADamagedStreamIsRefusedOrStaysWithinTheBounds) {
  const Frame sound = packed_stream({some_message(), Frame(900), in_envelope(1, some_message()),
                                     in_envelope(1, some_bytes(16), 1)});
  size_t refused = 0;
  for (int i = 0; i < 3000; ++i) {
    Frame stream = sound;
    stream[random_() % stream.size()] = static_cast<std::byte>(random_());
    const auto frames = unpacked(stream);
    refused += frames ? 0 : 1;
    size_t bytes = 0;
    for (const Frame& frame : frames.value_or(std::vector<Frame>())) bytes += frame.size();
    ASSERT_LE(bytes, kMostExpansion * stream.size());
  }
  EXPECT_GT(refused, 0);
}

TEST_F(PackingTest, X1_NeitherAnOverlongFrameNorAnOverlongBlockIsTaken) {
  Frame stream = packed_stream({Frame(kMaxReplyFrameBytes)});
  stream[0] = static_cast<std::byte>(std::to_integer<int>(stream[0]) + 1);  // One pair more,
  stream[4] = static_cast<std::byte>(std::to_integer<int>(stream[4]) + 16);
  stream.push_back({});  // and here it is.
  EXPECT_EQ(unpacked(stream), std::nullopt);

  const uint32_t length = 1 << 17;
  EXPECT_EQ(unpacked(std::as_bytes(std::span(&length, 1))), std::nullopt);
}

TEST_F(PackingTest, ALinkCopiesAParcelAndPacksOnlyItsHeader) {
  const Frame zeros(1000);
  const std::vector<Frame> frames(100, in_envelope(1, zeros, 1));
  const size_t size = packed_stream(frames).size();
  EXPECT_GT(size, frames.size() * zeros.size());
  EXPECT_LT(size, frames.size() * (zeros.size() + kExtensionHeaderBytes / 2));
}

TEST_F(PackingTest, AParcelOpensToWhatWasWrapped) {
  relay::Parcels sender;
  relay::Parcels receiver;
  size_t wrapped = 0;
  for (size_t i = 0; i < 300; ++i) {
    for (const Frame& contents : {some_message(), Frame(i), Frame(kMaxReplyBytes - i)}) {
      const auto parcel = contents.size() <= kMaxReplyBytes ? sender.wrap(contents) : std::nullopt;
      if (!parcel) continue;
      ++wrapped;
      ASSERT_LT(parcel->size(), contents.size());
      ASSERT_EQ(parcel->size() % sizeof(uint64_t), 0);
      ASSERT_EQ(copy_of(receiver.open(*parcel, contents.size()).value()), contents);
      ASSERT_EQ(receiver.open(*parcel, contents.size() - 1), std::nullopt);  // Y6
    }
  }
  EXPECT_GT(wrapped, 400);
  EXPECT_EQ(sender.wrap(some_bytes(kMaxReplyBytes)), std::nullopt);
}

TEST_F(PackingTest, Y6_ADamagedParcelIsRefusedOrStaysWithinTheBounds) {
  relay::Parcels parcels;
  const Frame sound = copy_of(parcels.wrap(Message().chain(1).read_words(64, 99).bytes()).value());
  for (size_t size = 0; size < sound.size(); ++size) {
    EXPECT_EQ(parcels.open(std::span(sound).first(size), kMaxMessageBytes), std::nullopt);
  }
  for (int i = 0; i < 3000; ++i) {
    Frame parcel = sound;
    parcel[random_() % parcel.size()] = static_cast<std::byte>(random_());
    const auto contents = parcels.open(parcel, kMaxMessageBytes);
    ASSERT_LE(contents ? contents->size() : 0, kMostExpansion * parcel.size());
  }
}

}  // namespace
}  // namespace farlist::fabric::tcp
