// A node's memory and ledger on its disk: a ring of groups in one file of a fixed size (format.h).
//
// A group has the words that some messages have changed, and then the next piece of the *tour*,
// which goes round and round all memory and fills at least half of each group. That is the
// checkpoint. Once the tour has come full circle, the groups before that circle are spare, and a
// new anchor says so. So there is no second file, and no burst of writing.
//
// W1: A group holds whole messages, and its piece of the tour is as the last of them left it. So
//     the disk always has a state in which the memory once was.
// W2: No block is written again while it may be needed, and each group names the latest that had
//     been synced. So a bad group that a sound one names is damage, and not a torn tail.
// W3: Each group names the checksum of the one before it. So no leftover passes for its successor.
// W4: All room is taken and written when the file is made. After a write or a sync has failed, the
//     log never reports progress again, since a second try could succeed without the data.
// W5: A reply from the regions needs every earlier change of a region, even one that it does not
//     show. Most messages change something anyway (journal/lists-on-disk.md).
// W6: A reply from the ledger needs every earlier change of it but the votes, and one group more.
//     No witness would miss such a change, so this is what makes damage to it known (W2).
// W7: Votes are on the disk within moments, and nobody waits for them unless the disk has stalled.
#pragma once

#include <functional>
#include <mutex>

#include "base/time.h"
#include "disk/group_builder.h"
#include "disk/reader.h"

namespace farlist::disk {

// It has no thread. One *writer* calls `seal`, `write` and `sync` in turn, whenever that is `due`.
// scribe.h has the real one.
class Log final : public fabric::Disk {
 public:
  // W7
  static constexpr Nanos kLongestLag = 10 * kMillisecond;
  static constexpr Nanos kStallsAfter = kSecond;

  // A group's changes are at most this many bytes, and the tour takes as many again.
  static constexpr size_t kUsualChangeBytes = size_t{1} << 20;

  class Host {
   public:
    virtual Nanos now() const = 0;
    // Called when `due` has risen, from any thread.
    virtual void wake_writer() = 0;
    // Fails unless the next process would find the file (W19 of data_folder.h). For the writer.
    virtual Answer<void> check_found() const { return {}; }

   protected:
    ~Host() = default;
  };

  // The first anchor of a new log, but for its label. `salt` must be random.
  static Anchor plan(Shape shape, uint64_t salt, size_t change_bytes = kUsualChangeBytes);

  // Goes on with a log that has been replayed into `image`, or begins a planned one in a file of
  // zeros. That one is backed up until it has been christened.
  Log(Host& host, std::unique_ptr<File> file, const Anchor& anchor, Image image,
      Progress progress = {});
  // Saves what the image has been given meanwhile, and then the anchors. `install` must put the
  // file where the next process will find it.
  Answer<void> christen(const Label& label, const std::function<Answer<void>()>& install);
  // For a log that has been replayed, before its writer starts.
  Answer<void> relabel(const Label& label);

  // For a writer that alone changes the image (vote_log.h). It saves this as the ledger, at once.
  Answer<void> save(std::span<const uint64_t> ledger, uint64_t beat);

  Outcome run(Target target, const fabric::CheckedMessage& message, uint64_t* reply) override;
  Group note_beat(uint64_t beat) override;
  // For words that the node keeps about itself. They are in the next group.
  void put_in_ledger(uint32_t offset, std::span<const uint64_t> words);
  // From now on that word of the ledger has the time of the latest change that was no vote.
  void date_changes_at(uint32_t offset) { date_offset_ = offset; }

  enum class Due : uint8_t { kNothing, kWithinTheLag, kNow };
  Due due() const { return due_; }
  // Later changes join the next group. Gives whether the server is to be woken.
  bool seal();
  Answer<void> write();
  // Who is to be woken for the group.
  struct Awaited {
    bool by_keeper = false;
    bool by_server = false;
  };
  Answer<Awaited> sync();

  // For when the writer has ended.
  File& file() { return *file_; }

  // How long the writer has been busy with one group. For any thread.
  Nanos busy_for() const;

 private:
  static constexpr Nanos kIdle = INT64_MAX;

  void add_to_ledger(uint32_t offset, std::span<const uint64_t> words);
  bool is_full() const;
  bool hasten(Due due);
  Answer<void> save_now();
  Answer<void> make_room();
  Answer<void> write_anchor();
  Answer<void> unless_failed(Answer<void> outcome);

  Host& host_;
  const std::unique_ptr<File> file_;
  const Image image_;
  const size_t most_change_bytes_;

  std::optional<uint32_t> date_offset_;

  // The writer's.
  Anchor anchor_;
  Progress progress_;
  GroupBuilder sealed_;
  GroupHeader header_{};  // Of the sealed group.
  bool has_failed_ = false;
  std::atomic<Nanos> busy_since_ = kIdle;

  std::mutex mutex_;  // For what follows, and for every change of the image.
  GroupBuilder open_;
  Group open_group_;
  Group regions_need_;      // W5
  Group ledger_needs_ = 0;  // W6
  uint64_t beat_;
  std::atomic<Due> due_ = Due::kNothing;
  std::atomic<Group> server_awaits_ = 0;  // For a reply that needs no witnesses.
};

}  // namespace farlist::disk
