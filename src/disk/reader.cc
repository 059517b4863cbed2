#include "disk/reader.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace farlist::disk {
namespace {

constexpr uint64_t kMilestonesInATour = 16;

// A view of the ring that moves forward, while the drive reads ahead of it.
class Window {
 public:
  Window(File& file, const Anchor& anchor)
      : file_(file),
        ring_bytes_(anchor.ring_bytes),
        next_(anchor.first.position),
        joined_(anchor.largest_group_bytes) {}

  // The words last until the next call, whose position must not be less.
  Answer<std::span<const uint64_t>> at(uint64_t position, size_t bytes) {
    FARLIST_CHECK(bytes <= joined_.bytes().size());
    read_ahead_of(position);
    size_t joined = 0;
    for (Chunk& chunk : chunks_) {
      if (chunk.reading.valid()) chunk.outcome = chunk.reading.get();
      FARLIST_TRY(chunk.outcome);
      const uint64_t skip = position + joined - chunk.position;
      const size_t count = std::min(bytes - joined, chunk.bytes - skip);
      const auto part = chunk.room.words().subspan(skip / kWordBytes, count / kWordBytes);
      if (count == bytes) return part;
      std::ranges::copy(part,
                        joined_.words().begin() + static_cast<ptrdiff_t>(joined / kWordBytes));
      if (joined += count; joined == bytes) break;
    }
    FARLIST_CHECK(joined == bytes);
    return joined_.words().first(bytes / kWordBytes);
  }

 private:
  static constexpr size_t kWordBytes = sizeof(uint64_t);
  // Each has room for the largest group. That which ends the ring may be shorter.
  static constexpr size_t kChunks = 8;

  struct Chunk {
    Blocks room;
    uint64_t position = 0;
    size_t bytes = 0;
    Answer<void> outcome;
    std::future<Answer<void>> reading;
  };

  void read_ahead_of(uint64_t position) {
    while (chunks_.size() < kChunks) read_next(Blocks(joined_.bytes().size()));
    while (chunks_.front().position + chunks_.front().bytes <= position) {
      Blocks room = std::move(chunks_.front().room);
      chunks_.pop_front();
      read_next(std::move(room));
    }
  }

  void read_next(Blocks room) {
    const uint64_t in_ring = next_ % ring_bytes_;
    const auto into = room.bytes().first(std::min(room.bytes().size(), ring_bytes_ - in_ring));
    chunks_.push_back(
        {std::move(room), next_, into.size(), {}, file_.read(kRingOffset + in_ring, into)});
    next_ += into.size();
  }

  File& file_;
  const uint64_t ring_bytes_;
  uint64_t next_;
  Blocks joined_;  // For a group that lies in several chunks.
  std::deque<Chunk> chunks_;
};

// What lies where a group may begin.
struct Candidate {
  GroupHeader header{};
  bool is_sound = false;
  std::span<const uint64_t> records;
};

Answer<Candidate> group_at(Window& window, const Anchor& anchor, uint64_t position) {
  Candidate found;
  const GroupHeader& header = found.header;
  const auto first_block = window.at(position, kBlockBytes);
  FARLIST_TRY(first_block);
  std::memcpy(static_cast<void*>(&found.header), first_block->data(), sizeof header);
  if (header.begins_at.position != position || header.words < kHeaderWords ||
      header.bytes() > anchor.largest_group_bytes) {
    return found;
  }
  const auto whole = window.at(position, header.bytes());
  FARLIST_TRY(whole);
  const std::span<const uint64_t> words = whole->first(header.words);
  found.is_sound = header.checksum == checksum_of_group(words, anchor.salt);
  found.records = words.subspan(kHeaderWords);
  return found;
}

bool apply_records(std::span<const uint64_t> records, Image image) {
  while (!records.empty()) {
    const Record record{records.front()};
    const std::span<uint64_t> region = image.words_of(record.region());
    if (record.values() >= records.size() ||
        uint64_t{record.index()} + record.words() > region.size()) {
      return false;
    }
    const std::span<uint64_t> words = region.subspan(record.index(), record.words());
    if (record.values() == 1) {
      std::ranges::fill(words, records[1]);
    } else {
      std::ranges::copy(records.subspan(1, record.values()), words.begin());
    }
    records = records.subspan(1 + record.values());
  }
  return true;
}

// W2 of log.h. Whether a sound group behind the head shows that one at the head had been synced.
Answer<bool> is_vouched_for(Window& window, const Anchor& anchor, const Joint& head) {
  for (uint64_t ahead = kBlockBytes; ahead <= 2 * anchor.largest_group_bytes;
       ahead += kBlockBytes) {
    const Answer<Candidate> later = group_at(window, anchor, head.position + ahead);
    FARLIST_TRY(later);
    if (later->is_sound && later->header.synced >= head.group) return true;
  }
  return false;
}

}  // namespace

Answer<std::optional<Anchor>> read_anchor(File& file) {
  const Blocks block(kBlockBytes);
  std::optional<Anchor> latest;
  for (size_t i = 0; i < std::min(kAnchors, file.size() / kBlockBytes); ++i) {
    FARLIST_TRY(file.read(i * kBlockBytes, block.bytes()).get());
    const Answer<std::optional<Anchor>> found = Anchor::decode(block.bytes());
    FARLIST_TRY(found);
    if (*found && (!latest || (*found)->serial > latest->serial)) latest = *found;
  }
  return latest;
}

void Progress::pass(const GroupHeader& group, const Anchor& anchor) {
  head = group.ends_at();
  stamp = group.stamp;
  beat = group.beat;
  const Joint& last = milestones.empty() ? anchor.first : milestones.back();
  const uint64_t tour_words = anchor.shape.bytes() / sizeof(uint64_t);
  if (head.toured >= last.toured + tour_words / kMilestonesInATour) milestones.push_back(head);
}

tl::expected<Replay, Unreadable> replay(File& file, const Anchor& anchor, Image image) {
  const auto unreadable = [](const std::string& text) { return tl::unexpected(Unreadable{text}); };
  const auto damaged = [](const std::string& text) {
    return tl::unexpected(Unreadable{text, /*is_damaged=*/true});
  };
  FARLIST_CHECK(image.shape() == anchor.shape);
  if (file.size() < kRingOffset || file.size() - kRingOffset < anchor.ring_bytes) {
    return damaged("the file has been cut short");
  }
  Window window(file, anchor);
  Replay replay{.progress = {.head = anchor.first}};
  const Joint& head = replay.progress.head;
  for (;;) {
    const Answer<Candidate> group = group_at(window, anchor, head.position);
    if (!group) return unreadable(group.error());
    if (group->header.begins_at != head) break;  // W3
    replay.has_torn_tail = !group->is_sound;
    if (replay.has_torn_tail) break;
    if (!apply_records(group->records, image)) {
      return damaged(fmt::format("group {} has a record that cannot be", head.group));
    }
    replay.progress.pass(group->header, anchor);
  }
  const Answer<bool> was_synced =
      head.group <= anchor.least ? true : is_vouched_for(window, anchor, head);
  if (!was_synced) return unreadable(was_synced.error());
  if (!*was_synced) return replay;
  return damaged(fmt::format("group {}, at byte {}, is not as it was written", head.group,
                             kRingOffset + head.position % anchor.ring_bytes));
}

}  // namespace farlist::disk
