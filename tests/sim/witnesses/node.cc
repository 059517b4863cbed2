#include "sim/witnesses/node.h"

#include <algorithm>
#include <utility>

#include "membership/fate.h"
#include "membership/vigil.h"
#include "membership/vouchers.h"

namespace farlist::witnesses {
namespace {

constexpr size_t kLedgerBytes = 1024;  // Enough for the few nodes that there are.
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

// Of the one verb in a message for the ledger.
uint32_t offset_in(std::span<const std::byte> message) {
  uint32_t verb = 0;
  const size_t at = sizeof(fabric::MessageHeader) + 2 * sizeof(fabric::ChainHeader);
  std::memcpy(&verb, message.data() + at, sizeof verb);
  return fabric::Verb(verb).offset();
}

}  // namespace

Node::Gate::Gate(Node& node) : fabric::Gate(make_memory(kLedgerBytes)), node_(node) {}

// The copy gets one batch more, which has no replies.
void Node::Gate::copy_batches(const Gate& original) {
  while (original.has_released(hold())) release(close_batch());
  if (node_.lease_.has_batch()) close_batch();
}

void Node::Gate::wake_keeper() {
  if (node_.is_keeping_) node_.timeline().wake(node_, 0);
}

void Node::Gate::wake_server() {
  if (!node_.is_keeping_) return;
  const Beat carried = node_.lease_.carried_beat();
  if (carried != Beat()) node_.stage_.judge.note_quorum(node_, carried);
  for (Connection* connection : std::exchange(node_.at_the_gate_, {})) {
    if (!connection->is_hung_up()) node_.serve(*connection);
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
  for (Connection* connection : original.connections_) {
    const bool is_idle = connection->buffers.in.empty() && connection->pass.held_bytes() == 0;
    if (connection->is_hung_up() || !is_idle) continue;
    idle_connections_.emplace_back(connection, connection->records());
  }
}

void Node::start(std::function<bool(const NodeInfo&)> objects) {
  timeline().trace("{} starts", name_);
  stage_.spawn(*this, [this, objects = std::move(objects)] { take_id(objects); });
}

// The visit that was under way is made again, and the CASes that were are lost.
void Node::wake(bool has_the_address) {
  become(State::kRunning);
  woken_at_ = timeline().now();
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
  for (const Nanos began = now();; Fiber::sleep(kPause)) {
    const Answer<std::optional<Registration>> held = directory->registration(info_.id);
    if (!held) continue;
    const NodeInfo last = *held ? (*held)->node : NodeInfo();
    const auto left = std::ranges::find_if(remains_, [&](const Node* process) {
      return process->has_lock_file_ && process->info_.incarnation == last.incarnation;
    });
    const bool is_absent = now() >= began + kTimeToObject && !objects(last);
    const bool takes_over =
        left != remains_.end() &&
        (last.ended ? last.has_bequeathed() && last.bequest == (*left)->last_noted_.word
                    : confirm_end(stage_, *this, **left, is_absent ? &testimonies : nullptr));
    if (found_memento_ && !takes_over &&
        !check_marks_consent(*stage_.open_directory(*this, Heed::kObjections),
                             *stage_.open_ledgers(*this), info_.id, {&found_memento_->mark, 1})) {
      continue;
    }
    if (*held && !last.ended && !takes_over) {
      if (objects(last)) return exit("the node is still running");
      if (now() < began + kTimeToObject) continue;
      if (!directory->placements()) {
        const bool has_memento = found_memento_ && found_memento_->process == last.incarnation;
        if (has_memento && left == remains_.end()) retire_if_missed(last);
        continue;
      }
    }
    info_.ledger = takes_over ? last.ledger : info_.incarnation;
    std::ranges::fill(gate_.ledger().region(0), 0);
    if (takes_over) copy_words((*left)->gate_.words(), gate_.ledger());
    const Answer<bool> registered = directory->put_node({info_, {"sim", 1, 1}}, &last);
    if (!registered) return become(State::kEnded);  // Its lock's file stays.
    if (!*registered) continue;
    if (left != remains_.end()) (*left)->has_lock_file_ = false;
    if (takes_over) {
      gate_.succeed(last.incarnation);
      ++stage_.tally[Rare::kTakeOver];
    }
    has_joined_ = true;
    sightings().allow_turns();
    return begin_keeping();
  }
}

// As in Succession.
void Node::retire_if_missed(const NodeInfo& last) {
  if (!std::exchange(is_testifying_, true)) {
    stage_.judge.note_lost_ledger(last.ledger);
    stage_.spawn(*this, [this, last] {
      const Stage::Directory directory = stage_.open_directory(*this);
      for (Testimonies testimonies; !has_joined_; Fiber::sleep(Testimonies::kPeriod)) {
        std::ignore = testimonies.give(directory->store(), last, {}, now());
      }
    });
  }
  const Stage::Directory directory = stage_.open_directory(*this, Heed::kObjections);
  if (!are_only_lost_votes_missed(*directory, *stage_.open_ledgers(*this))) return;
  std::ignore = stage_.retire_process(*this, directory, last, /*gives_up_data=*/false);
}

std::optional<Memento> Node::memento() const {
  if (!has_joined_) return found_memento_;
  return Memento{info_.incarnation, {word_of(gate_.words(), ledger::kMark)}};
}

// To save time, it reads nothing while its lease is being renewed.
void Node::keep_vigil() {
  const Stage::Directory directory = stage_.open_directory(*this);
  for (Vigil vigil; !is_stopping_; Fiber::sleep(kSecond)) {
    const bool is_renewed = gate_.open_until() > now() + Lease::kLength - kSecond;
    const bool was_answered = is_renewed || (gate_.open_until() != 0 && directory->node(info_.id));
    if (vigil.note(now(), gate_.is_open(), was_answered, time_of_day())) {
      word_of(gate_.ledger(), Vigil::kOffset) = time_of_day();
    }
  }
}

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
  stage_.spawn(*this, [this] { keep_vigil(); });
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
  has_lock_file_ = false;
  become(State::kEnded);
}

void Node::stop() {
  if (is_dead() || std::exchange(is_stopping_, true)) return;
  timeline().trace("{} is told to stop", name_);
  if (!has_joined_) return become(State::kEnded);
  is_keeping_ = false;
  gate_.shut();
  stage_.spawn(*this, [this] {
    bool is_the_node = false;
    for (const Nanos until = now() + kSecond; !is_the_node && now() < until;) {
      is_the_node = confirm_end(stage_, *this, *this);
      if (!is_the_node) Fiber::sleep(kPause);
    }
    has_server_ = false;
    if (is_the_node) {
      std::ignore = stage_.open_directory(*this, Heed::kObjections)
                        ->declare_ended(info_, /*for_good=*/false, last_noted_.word);
    }
    timeline().trace("{} has stopped", name_);
    become(State::kEnded);  // Its lock's file stays.
  });
}

void Node::receive(Connection& connection, std::span<const std::byte> frame) {
  connection.buffers.in.push(frame);
  if (!connection.is_for_ledgers()) {
    stage_.judge.note_question(*this);
    return serve(connection);
  }
  const uint32_t offset = offset_in(frame);
  const uint32_t next = offset + sizeof(uint64_t);  // A beat has its notch there.
  const uint64_t found = word_of(gate_.ledger(), offset);
  const uint64_t found_next = word_of(gate_.ledger(), next);
  serve(connection);
  if (offset >= ledger::beat_of(0)) {
    stage_.judge.note_vote(*this, next, found_next, word_of(gate_.ledger(), next));
  }
  const uint64_t left = word_of(gate_.ledger(), offset);
  if (offset == ledger::kMark && left != found) {
    timeline().trace("{} has the mark {}/{}", name_, Mark{left}.trace(), Mark{left}.count());
  }
  if (offset != Vigil::kOffset) stage_.judge.note_vote(*this, offset, found, left);
}

void Node::serve(Connection& connection) {
  const uint64_t& word = word_of(memory_, kWordOffset);
  const uint64_t found = word;
  const fabric::tcp::Served served =
      serve_frames(connection.buffers, memory_, counters_, connection.pass);
  const bool waits =
      served == fabric::tcp::Served::kUpToTheGate || connection.pass.held_bytes() != 0;
  if (waits && std::ranges::count(at_the_gate_, &connection) == 0)
    at_the_gate_.push_back(&connection);
  if (word != found) {
    stage_.judge.note_write(found, word);
    connection.answered_by = this;
    connection.answered_at = timeline().now();
  }
  connection.reply();
}

// As Keeper::run.
void Node::act() {
  if (!is_keeping_ || holds_up(*this)) return;
  const bool was_outrun = lease_.is_outrun();
  Nanos idle = 0;
  for (bool has_news = true; has_news;) {
    read_mail();
    idle = std::min(lease_.step(*this), tend_seats_if_due());
    const std::vector<Ledgers::Reply> replies = ledgers_->collect(0);
    for (const Ledgers::Reply& reply : replies) lease_.hear(reply, now());
    has_news = !replies.empty();
  }
  if (lease_.is_outrun() && !was_outrun) {
    timeline().trace("{} is outrun", name_);
    ++stage_.tally[Rare::kOutrun];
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
  stage_.spawn(*this, [this, held = lease_.witnesses(), carried = lease_.carried_beat()] {
    const Nanos pause = seating_->tend(*for_seating_, held, std::bind_front(&Node::wish_for, this));
    tend_at_ = now() + pause;
    timeline().wake(*this, 0);
    if (std::exchange(is_logging_, true)) return;
    lease_.hear_logged(log_beat(for_log_->store(), info_, carried));
    is_logging_ = false;
    timeline().wake(*this, 0);
  });
  return Lease::kBeatPeriod;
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
    lease_.hear_look(log_beat(for_looks_->store(), info_, Beat()));
    timeline().wake(*this, 0);
  });
}

void Node::note_beat(Beat beat) {
  beats_.insert(beat.word);
  last_noted_ = beat;
}

}  // namespace farlist::witnesses
