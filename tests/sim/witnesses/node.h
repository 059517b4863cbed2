// One process of a node, whose memory is a word. The lease, the gate, the sessions and the seating
// are the shipped ones. This stands in for the threads and files around them: membership/keeper.h,
// membership/life_lock.h and node/succession.h.
#pragma once

#include "disk/data_folder.h"
#include "membership/lease.h"
#include "membership/resumption.h"
#include "membership/seating.h"
#include "membership/testimony.h"
#include "sim/witnesses/disk.h"

namespace farlist::witnesses {

class Node final : public Process, private Lease::Host, private sim::Actor {
 public:
  static constexpr uint32_t kWordOffset = 16;
  static constexpr uint32_t kElectorateOffset = 1024;  // In the ledger.

  // `remains` are the earlier processes on this kernel.
  Node(Stage& stage, witnesses::Host host, NodeInfo info, std::vector<Node*> remains);
  // A frozen copy. One that is never woken is a snapshot.
  Node(const Node& original, witnesses::Host host);

  // Before `start`. If its log proves useless, it ends, and has the next process begin with that
  // knowledge.
  void give_disk(std::shared_ptr<Platter> platter, disk::Evidence known,
                 std::function<void(disk::Evidence)> start_over);
  // It gives up if the last process, whose end it cannot prove, `objects` to being superseded.
  void start(std::function<bool(const NodeInfo& last)> objects);
  // For a copy. It takes over the connections that have carried nothing since the copying.
  void wake(bool has_the_address);
  // As on SIGTERM.
  void stop();
  // Whether a quorum shows `process`, which has ended on this kernel, to have been the node.
  static bool confirm_end(Stage& stage, Process& coroner, const Node& process,
                          Testimonies* testimonies = nullptr);

  const NodeInfo& info() const { return info_; }
  // The process, or the snapshot, whose ledger and beat are in its machine's log of votes. Unlike
  // the real log, that never lags.
  const Node* votes_on_disk() const { return has_joined_ && !platter_ ? this : found_votes_; }
  void find_on_disk(const Node* votes) { found_votes_ = votes; }
  Mark mark() const;
  const std::string& name() const { return name_; }
  const Lease& lease() const { return lease_; }
  fabric::Gate& gate() override { return gate_; }
  bool has_joined() const { return has_joined_; }
  // What it would tell `recover`, if it has resumed and has no lease.
  const std::optional<LeaseRecord>& report() const { return report_; }
  bool has_an_answered_visit() const { return answered_visit_.has_value(); }
  bool is_a_copy() const { return copied_at_.has_value(); }
  bool has_vmclock() const { return stage_.has_vmclocks; }
  bool shows_a_reload() const { return gate_.is_reloaded() || has_left_word_; }  // W14
  Nanos copied_at() const { return copied_at_.value(); }
  Nanos woken_at() const { return woken_at_; }  // Zero unless it is a copy.
  // Every copy enrols with the first of the term.
  bool has_made(Beat beat) const {
    return beat == beat.first_of_term() || beats_.contains(beat.word);
  }
  bool is_visiting() const { return running_visit_.has_value(); }
  bool is_stopping() const { return is_stopping_; }
  bool listens() const { return !is_dead() && has_server_; }

  bool awaits_votes() const { return !link_->debtors().empty(); }
  size_t votes_awaited() const { return link_->debtors().size(); }
  // In place of the seating's wish.
  void wish_for(Seats witnesses);

  void accept(Connection& connection) { connections_.push_back(&connection); }
  void receive(Connection& connection, std::span<const std::byte> frame);

 private:
  class Gate final : public fabric::Gate {
   public:
    explicit Gate(Node& node);
    void copy_batches(const Gate& original);
    Nanos now() const override { return node_.now(); }
    uint64_t generation() const override { return node_.generation_; }
    const fabric::NodeMemory& words() const { return words_; }
    void wake_keeper() override;
    void wake_server() override;

   private:
    Node& node_;
    const fabric::NodeMemory& words_ = ledger();
  };

  void take_id(const std::function<bool(const NodeInfo&)>& objects);
  // These are in durable_node.cc.
  bool starts_empty();
  void resume(disk::FoundLog found);
  Judge::Question await_standing();
  void answer_recover(Ledgers& ledgers);
  void end_doubt(const Judge::Question& asked);
  void tend_enrolment();
  void tend_address();
  void save_electorate(const Electorate& electorate) override;
  void install_log();
  disk::Restart restart() const;
  void make_scribe(std::unique_ptr<disk::File> file, const disk::Anchor& anchor,
                   disk::Progress progress);

  void begin_keeping();
  void watch_own_record();
  void exit(std::string_view why);
  void serve(Connection& connection);
  void serve_ledger(Connection& connection);
  void run_on_ledger(Connection& connection, std::span<const std::byte> frame);
  void check_saved(const Connection& connection);

  void act() override;
  void read_mail();
  Nanos tend_seats_if_due();
  Ledgers& ledgers() override { return *ledgers_; }
  void begin_visit(RecordVisit visit) override;
  void begin_logging(BeatLog log) override;
  void begin_look() override;
  void note_beat(Beat beat) override;
  uint64_t draw() override { return serial_; }

  Stage& stage_;
  const uint64_t serial_;
  NodeInfo info_;
  std::string name_;
  std::vector<Node*> remains_;
  const Node* found_votes_ = nullptr;
  std::optional<Nanos> copied_at_;  // When it, or what it is a copy of, was first copied.
  Nanos woken_at_ = 0;
  uint64_t generation_ = 0;
  bool has_joined_ = false;
  bool is_keeping_ = false;
  bool is_stopping_ = false;
  bool knows_itself_outrun_ = false;
  bool has_left_word_ = false;  // That it is disowned. A crash leaves none.
  bool has_server_ = true;
  bool has_lock_file_ = true;

  Gate gate_{*this};
  fabric::NodeMemory memory_;
  fabric::ServerCounters counters_;
  std::vector<Connection*> connections_;
  std::vector<Connection*> at_the_gate_;
  // They run one by one, so that the judge sees each vote, and none that is not given.
  std::map<const Connection*, std::deque<std::vector<std::byte>>> for_the_ledger_;

  std::shared_ptr<Platter> platter_;
  disk::Evidence evidence_;
  std::function<void(disk::Evidence)> start_over_;
  std::optional<Scribe> scribe_;
  Resumer resumer_;
  Electorate electorate_;
  std::optional<LeaseRecord> report_;
  std::map<const Connection*, uint64_t> shown_changes_;  // S7

  Lease lease_;
  std::set<uint64_t> beats_;
  Beat last_noted_;
  Link* link_ = nullptr;
  std::unique_ptr<Ledgers> ledgers_;
  std::optional<Seating> seating_;
  Stage::Directory for_visits_;
  Stage::Directory for_seating_;
  Stage::Directory for_log_;
  Stage::Directory for_looks_;
  bool is_logging_ = false;
  std::optional<RecordVisit> running_visit_;
  std::optional<RecordVisit> answered_visit_;
  std::optional<Seats> wish_;
  std::optional<Nanos> tend_at_ = 0;
  size_t missed_witnesses_ = 0;

  // What a copy has under way, as of the copying.
  std::vector<fabric::Incarnation> debtors_;
  std::vector<std::pair<Connection*, uint64_t>> idle_connections_;  // With their records.
};

}  // namespace farlist::witnesses
