#include "sim/witnesses/node.h"

#include <algorithm>
#include <utility>

#include "membership/fate.h"
#include "membership/vouchers.h"

namespace farlist::witnesses {
namespace {

constexpr size_t kLedgerBytes = 2048;  // Enough for the few nodes that there are.
constexpr NodeId kMostNodes = 16;
constexpr Nanos kPause = 100 * kMillisecond;
constexpr Nanos kTimeToObject = 2 * kSecond;

fabric::NodeMemory make_memory(size_t bytes) {
  return fabric::NodeMemory::create(1, bytes).value();
}

void copy_words(const fabric::NodeMemory& from, const fabric::NodeMemory& to) {
  std::ranges::copy(from.region(0), to.region(0).begin());
}

uint64_t& word_of(const fabric::NodeMemory& memory, uint32_t offset) {
  return memory.region(0)[offset / sizeof(uint64_t)];
}

fabric::RegionId address_of(std::span<const std::byte> message) {
  fabric::ChainHeader first{};
  std::memcpy(&first, message.data() + sizeof(fabric::MessageHeader), sizeof first);
  return first.region;
}

bool is_a_beat(uint32_t offset) {
  constexpr uint32_t kFirst = ledger::beat_of(0);
  return offset >= kFirst && (offset - kFirst) % (ledger::beat_of(1) - kFirst) == 0;
}

// Of the one verb in a message for the ledger.
uint32_t offset_in(std::span<const std::byte> message) {
  uint32_t verb = 0;
  const size_t at = sizeof(fabric::MessageHeader) + 2 * sizeof(fabric::ChainHeader);
  std::memcpy(&verb, message.data() + at, sizeof verb);
  return fabric::Verb(verb).offset();
}

}  // namespace

Node::Gate::Gate(Node& node) : fabric::Gate(make_memory(kLedgerBytes), 0), node_(node) {}

// The copy gets one batch more, which has no replies.
void Node::Gate::copy_batches(const Gate& original) {
  while (original.has_released(hold())) release(close_batch());
  for (size_t open = node_.lease_.open_batches(); open > 0; --open) close_batch();
}

void Node::Gate::wake_keeper() {
  if (node_.is_keeping_) node_.timeline().wake(node_, 0);
}

void Node::Gate::wake_server() {
  if (!node_.is_keeping_ && !node_.report_) return;
  const Beat carried = node_.lease_.carried_beat();
  if (carried != Beat()) node_.stage_.judge.note_quorum(node_, carried);
  for (Connection* connection : std::exchange(node_.at_the_gate_, {})) {
    if (connection->is_hung_up()) continue;
    node_.serve(*connection);
    node_.serve_ledger(*connection);
  }
}

Node::Node(Stage& stage, witnesses::Host host, NodeInfo info, std::vector<Node*> remains)
    : Process(stage.timeline, host),
      stage_(stage),
      serial_(info.incarnation),
      info_(std::move(info)),
      name_(fmt::format("node {} (process {})", info_.id, serial_)),
      remains_(std::move(remains)),
      memory_(make_memory(2 * kWordOffset)),
      lease_(info_.id) {}

Node::Node(const Node& original, witnesses::Host host)
    : Process(original, host),
      stage_(original.stage_),
      serial_(stage_.draw_serial()),
      info_(original.info_),
      name_(fmt::format("node {} (copy {} of process {})", info_.id, serial_, info_.incarnation)),
      copied_at_(original.copied_at_.value_or(timeline().now())),
      generation_(original.generation_),
      has_joined_(true),
      memory_(make_memory(2 * kWordOffset)),
      lease_(original.lease_),
      beats_(original.beats_),
      last_noted_(original.last_noted_),
      running_visit_(original.running_visit_),
      answered_visit_(original.answered_visit_),
      wish_(original.wish_),
      tend_at_(original.tend_at_.value_or(0)),
      debtors_(original.link_ != nullptr ? original.link_->debtors() : original.debtors_),
      idle_connections_(original.idle_connections_) {
  copy_words(original.memory_, memory_);
  if (info_.ledger != info_.incarnation) gate_.succeed(info_.ledger);
  copy_words(original.gate_.words(), gate_.ledger());
  while (gate_.asked() < original.gate_.asked()) gate_.challenge();
  gate_.open(original.gate_.answered(), original.gate_.open_until());
  while (gate_.arrivals() < original.gate_.arrivals()) {
    if (const Gate::Ticket one = gate_.arrive(); original.gate_.has_vetted(one)) gate_.vet(one);
  }
  gate_.copy_batches(original.gate_);
  gate_.vouch_for(original.gate_.vouched_generation());
  for (Connection* connection : original.connections_) {
    const bool is_idle = connection->buffers.in.empty() && connection->pass.held_bytes() == 0;
    if (connection->is_hung_up() || !is_idle) continue;
    idle_connections_.emplace_back(connection, connection->records());
  }
}

void Node::start(std::function<bool(const NodeInfo&)> objects) {
  timeline().trace("{} starts", name_);
  stage_.spawn(*this, [this, objects = std::move(objects)] {
    if (!platter_ || starts_empty()) take_id(objects);
  });
}

// The visit that was under way is made again, and the CASes that were are lost.
void Node::wake(bool has_the_address) {
  become(State::kRunning);
  woken_at_ = timeline().now();
  if (stage_.has_vmclocks) ++generation_;
  stage_.judge.note_copy(*this);
  for (const auto& [connection, records] : std::exchange(idle_connections_, {})) {
    if (has_the_address && connection->records() == records) connection->move_to(*this);
  }
  begin_keeping();
  for (const fabric::Incarnation debtor : debtors_) {
    lease_.hear(Ledgers::Reply{.seat = {.peer = {.incarnation = debtor}}}, now());
  }
  if (lease_.awaits_look()) begin_look();
  if (running_visit_) begin_visit(*running_visit_);
}

// Unless it is the process itself that asks, this also fences its twins.
bool Node::confirm_end(Stage& stage, Process& coroner, const Node& process,
                       Testimonies* testimonies) {
  const Stage::Directory directory = stage.open_directory(coroner, Heed::kObjections);
  const Judge::Start start = stage.judge.start();
  const Answer<Term> is_latest = check_latest(*directory, *stage.open_ledgers(coroner),
                                              process.info_, process.last_noted_, testimonies);
  if (testimonies != nullptr) {
    for (NodeId about = 0; about < kMostNodes; ++about) {
      const uint64_t beat = word_of(process.gate_.words(), ledger::beat_of(about));
      stage.judge.note_vote(process, ledger::beat_of(about), beat, beat);
    }
    std::ignore = testimonies->give(directory->store(), process.info_,
                                    process.gate_.words().region(0), coroner.now());
  }
  stage.timeline.trace("the end of {}: {}", process.name_,
                       is_latest ? "counts" : is_latest.error());
  if (is_latest) stage.judge.check_end(start, process, is_latest->record, **directory.latest_lease);
  if (!is_latest && stage.judge.is_stale(process)) ++stage.tally[Rare::kTwinsEndRefused];
  if (!is_latest || &coroner == &process) return is_latest.has_value();
  return stop_renewals(directory->store(), *stage.open_ledgers(coroner), process.info_.id,
                       *is_latest)
      .has_value();
}

// The cluster has no lists, so no home needs a silent process. But the directory must say so.
void Node::take_id(const std::function<bool(const NodeInfo&)>& objects) {
  const Stage::Directory directory = stage_.open_directory(*this);
  if (!directory->required_settings()) return exit("it has no settings");
  Testimonies testimonies;
  bool has_consented = false;  // A real heir calls the roll only after that (V1).
  for (const Nanos began = now();; Fiber::sleep(kPause)) {
    const Answer<std::optional<Registration>> held = directory->registration(info_.id);
    if (!held) continue;
    const NodeInfo last = *held ? (*held)->node : NodeInfo();
    const auto left = std::ranges::find_if(remains_, [&](const Node* process) {
      return process->has_lock_file_ && process->info_.incarnation == last.incarnation;
    });
    const bool is_absent = now() >= began + kTimeToObject && !objects(last);
    const bool goes_by_disk = found_votes_ != nullptr &&
                              ((is_absent && has_consented) || last.ended) &&
                              found_votes_->info_.incarnation == last.incarnation;
    const Node* const ended = left != remains_.end() ? *left
                              : goes_by_disk         ? found_votes_
                                                     : nullptr;
    const bool takes_over =
        ended != nullptr && !ended->shows_a_reload() &&
        (last.ended ? last.has_bequeathed() && last.bequest == ended->last_noted_.word
                    : confirm_end(stage_, *this, *ended, is_absent ? &testimonies : nullptr));
    if (found_votes_ != nullptr && !takes_over &&
        !check_marks_consent(*stage_.open_directory(*this, Heed::kObjections),
                             *stage_.open_ledgers(*this), info_.id,
                             std::array{found_votes_->mark()})) {
      continue;
    }
    has_consented = true;
    if (takes_over && last.ended &&
        !check_may_inherit(*stage_.open_directory(*this, Heed::kObjections),
                           *stage_.open_ledgers(*this), last)) {
      continue;
    }
    if (*held && !last.ended && !takes_over) {
      if (objects(last)) return exit("the node is still running");
      if (now() < began + kTimeToObject) continue;
      if (!directory->placements()) continue;
      if (!check_majority_without(*stage_.open_directory(*this, Heed::kObjections),
                                  *stage_.open_ledgers(*this), info_.id)) {
        continue;
      }
    }
    info_.ledger = takes_over ? last.ledger : info_.incarnation;
    std::ranges::fill(gate_.ledger().region(0), 0);
    if (takes_over) copy_words(ended->gate_.words(), gate_.ledger());
    const Answer<bool> registered = directory->put_node({info_, {"sim", 1, 1}}, &last);
    if (!registered) return become(State::kEnded);  // Its lock's file stays.
    if (!*registered) continue;
    if (left != remains_.end()) (*left)->has_lock_file_ = false;
    if (takes_over) {
      stage_.judge.note_vote(*this, ledger::kMark, mark().word, mark().word);
      if (!catch_up_and_succeed(directory->store(), gate_, last.incarnation)) {
        return become(State::kEnded);
      }
      stage_.judge.note_word_left(*this, ledger::kMark, mark().word);
      ++stage_.tally[Rare::kTakeOver];
    }
    if (platter_) install_log();
    has_joined_ = true;
    sightings().allow_turns();
    return begin_keeping();
  }
}

Mark Node::mark() const { return {word_of(gate_.words(), ledger::kMark)}; }

void Node::begin_keeping() {
  auto link = std::make_unique<Link>(stage_.network, *this);
  link_ = link.get();
  link_->set_owner(*this);
  ledgers_ = std::make_unique<Ledgers>(Stage::kCluster, std::move(link));
  seating_.emplace(info_, stage_.open_ledgers(*this),
                   stage_.open_directory(*this, Heed::kObjections).shipped,
                   timeline().dice().next());
  for_visits_ = stage_.open_directory(*this);
  for_seating_ = stage_.open_directory(*this);
  for_log_ = stage_.open_directory(*this);
  for_looks_ = stage_.open_directory(*this);
  is_keeping_ = true;
  timeline().wake(*this, 0);
  stage_.spawn(*this, [this] { watch_own_record(); });
}

// It looks more seldom than a real node, so that a stale process has longer to do harm.
void Node::watch_own_record() {
  const Stage::Directory directory = stage_.open_directory(*this);
  for (;;) {
    Fiber::sleep(timeline().dice().between(kSecond / 2, 6 * kSecond));
    const Answer<NodeInfo> record = directory->node(info_.id);
    if (is_stopping_) return;
    if (record && record->incarnation != info_.incarnation) return exit("it is superseded");
    if (record && record->ended) return exit("it is retired");
    if (lease_.is_outrun()) return exit("it is outrun");
  }
}

void Node::exit(std::string_view why) {
  timeline().trace("{} exits: {}", name_, why);
  has_left_word_ = gate_.is_disowned();
  has_lock_file_ = false;
  become(State::kEnded);
}

void Node::stop() {
  if (is_dead() || std::exchange(is_stopping_, true)) return;
  timeline().trace("{} is told to stop", name_);
  if (!has_joined_ || platter_) return become(State::kEnded);
  is_keeping_ = false;
  gate_.shut();
  has_left_word_ = gate_.is_disowned();
  stage_.spawn(*this, [this] {
    bool is_the_node = false;
    for (const Nanos until = now() + kSecond; !is_the_node && now() < until;) {
      is_the_node = confirm_end(stage_, *this, *this);
      if (!is_the_node) Fiber::sleep(kPause);
    }
    has_server_ = false;
    if (is_the_node) {
      const Stage::Directory directory = stage_.open_directory(*this, Heed::kObjections);
      if (directory->declare_exited(info_, /*for_good=*/false, last_noted_.word)) {
        const Mark found = mark();
        std::ignore = catch_up_with_own_end(directory->store(), gate_);
        if (mark().word != found.word)
          stage_.judge.note_word_left(*this, ledger::kMark, mark().word);
      }
    }
    timeline().trace("{} has stopped", name_);
    become(State::kEnded);  // Its lock's file stays.
  });
}

void Node::receive(Connection& connection, std::span<const std::byte> frame) {
  if (connection.is_for_ledgers() && !gate_.is_in_doubt()) {
    for_the_ledger_[&connection].emplace_back(frame.begin(), frame.end());
    return serve_ledger(connection);
  }
  connection.buffers.in.push(frame);
  if (!gate_.is_in_doubt()) {
    stage_.judge.note_question(*this);
  } else if (is_a_copy() && !frame.empty() && address_of(frame) == fabric::kEvenInDoubt) {
    stage_.judge.note_forgetting(offset_in(frame));
  }
  serve(connection);
}

void Node::serve_ledger(Connection& connection) {
  auto& frames = for_the_ledger_[&connection];
  while (!frames.empty() && connection.pass.admits(fabric::Target::kLedger)) {
    const std::vector<std::byte> frame = std::move(frames.front());
    frames.pop_front();
    run_on_ledger(connection, frame);
  }
  if (!frames.empty() && std::ranges::count(at_the_gate_, &connection) == 0) {
    at_the_gate_.push_back(&connection);
  }
}

void Node::run_on_ledger(Connection& connection, std::span<const std::byte> frame) {
  if (knows_itself_outrun_) timeline().fail("S10: {} votes though it is outrun", name_);
  connection.buffers.in.push(frame);
  const uint32_t offset = offset_in(frame);
  const uint32_t next = offset + sizeof(uint64_t);  // A beat has its notch there.
  const uint64_t found = word_of(gate_.ledger(), offset);
  const uint64_t found_next = word_of(gate_.ledger(), next);
  const bool is_a_vote = address_of(frame) != fabric::kToTheLedger;
  serve(connection);
  if (scribe_ && !is_a_vote) {
    const bool has_changed = word_of(gate_.ledger(), offset) != found;
    shown_changes_[&connection] = has_changed ? scribe_->count_change() : scribe_->changes();
    check_saved(connection);
  }
  if (is_a_beat(offset)) {
    stage_.judge.note_vote(*this, next, found_next, word_of(gate_.ledger(), next));
    const uint32_t stamp = next + sizeof(uint64_t);
    stage_.judge.note_word_left(*this, stamp, word_of(gate_.ledger(), stamp));
  }
  const uint64_t left = word_of(gate_.ledger(), offset);
  if (offset == ledger::kMark && left != found) {
    timeline().trace("{} has the mark {}/{}", name_, Mark{left}.trace(), Mark{left}.count());
  }
  stage_.judge.note_vote(*this, offset, found, left);
}

void Node::check_saved(const Connection& connection) {
  const auto shown = shown_changes_.find(&connection);
  if (shown == shown_changes_.end() || connection.pass.held_bytes() != 0) return;
  if (!scribe_->has_saved(shown->second)) {
    timeline().fail("S7: {} has answered from its ledger ahead of its disk", name_);
  }
  shown_changes_.erase(shown);
}

void Node::serve(Connection& connection) {
  const uint64_t& word = word_of(memory_, kWordOffset);
  const uint64_t found = word;
  fabric::Service service(memory_, counters_, &gate_);
  const fabric::tcp::Served served = serve_frames(connection.buffers, service, connection.pass);
  const bool waits =
      served == fabric::tcp::Served::kUpToTheGate || connection.pass.held_bytes() != 0;
  if (waits && std::ranges::count(at_the_gate_, &connection) == 0)
    at_the_gate_.push_back(&connection);
  if (word != found) {
    stage_.judge.note_write(found, word);
    connection.answered_by = this;
    connection.answered_at = timeline().now();
  }
  check_saved(connection);
  connection.reply();
  if (served == fabric::tcp::Served::kUpToMalformed) connection.close();
}

// As Keeper::run.
void Node::act() {
  if (!is_keeping_ || holds_up(*this)) return;
  Nanos idle = 0;
  for (bool has_news = true; has_news;) {
    read_mail();
    idle = std::min(lease_.step(*this), tend_seats_if_due());
    const std::vector<Ledgers::Reply> replies = ledgers_->collect(0);
    for (const Ledgers::Reply& reply : replies) lease_.hear(reply, now());
    has_news = !replies.empty();
  }
  if (is_a_copy() && lease_.open_batches() > 1) ++stage_.tally[Rare::kCopyHadOpenBatches];
  if (lease_.is_outrun() && !std::exchange(knows_itself_outrun_, true)) {
    timeline().trace("{} is outrun", name_);
    ++stage_.tally[Rare::kOutrun];
    if (platter_) stage_.judge.check_refusal(*this, disk::Restart::kEmptyForAge, is_a_copy());
  }
  idle = std::clamp(idle, kMicrosecond, link_->longest_wait());
  timeline().wake(*this, timeline().now() + real_span(idle));
}

void Node::read_mail() {
  if (wish_) lease_.wish_for(*std::exchange(wish_, std::nullopt));
  if (answered_visit_) lease_.hear(*std::exchange(answered_visit_, std::nullopt), now());
}

Nanos Node::tend_seats_if_due() {
  if (!tend_at_ || lease_.is_outrun()) return Lease::kBeatPeriod;
  const size_t missed = lease_.missed_witnesses(now());
  const bool misses_another = missed > std::exchange(missed_witnesses_, missed);
  if (now() < *tend_at_ && !misses_another) return *tend_at_ - now();
  tend_at_.reset();
  stage_.spawn(*this, [this, held = lease_.witnesses(), slow = lease_.slow_witness()] {
    const Nanos pause =
        seating_->tend(*for_seating_, held, slow, std::bind_front(&Node::wish_for, this));
    tend_at_ = now() + pause;
    timeline().wake(*this, 0);
  });
  lease_.wish_to_log();
  return Lease::kBeatPeriod;
}

void Node::begin_logging(BeatLog log) {
  if (std::exchange(is_logging_, true)) return;
  stage_.spawn(*this, [this, log] {
    lease_.hear_logged(log.visit(for_log_->store(), info_));
    is_logging_ = false;
    timeline().wake(*this, 0);
  });
}

void Node::wish_for(Seats witnesses) {
  wish_ = std::move(witnesses);
  timeline().wake(*this, 0);
}

void Node::begin_visit(RecordVisit visit) {
  stage_.judge.note_witnesses(*this, visit.witnesses);
  running_visit_ = visit;
  stage_.spawn(*this, [this, visit = std::move(visit)]() mutable {
    visit.run(*for_visits_, info_);
    running_visit_.reset();
    answered_visit_ = std::move(visit);
    timeline().wake(*this, 0);
  });
}

void Node::begin_look() {
  stage_.spawn(*this, [this] {
    lease_.hear_look(BeatLog::read(for_looks_->store(), info_));
    timeline().wake(*this, 0);
  });
}

void Node::note_beat(Beat beat) {
  beats_.insert(beat.word);
  if (platter_) platter_->beats.insert(beat.word);
  last_noted_ = beat;
}

}  // namespace farlist::witnesses
