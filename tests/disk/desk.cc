#include "disk/desk.h"

#include <cstring>

namespace farlist::disk {

using fabric::Verb;

void Message::append(const void* from, size_t count) {
  const auto* const first = static_cast<const std::byte*>(from);
  for (size_t i = 0; i < count; ++i) bytes_.push_back(first[i]);
}

Message& Message::chain(fabric::RegionId region, uint64_t fence_key) {
  const fabric::ChainHeader header{fence_key, 0, region, 0};
  chain_at_ = bytes_.size();
  append(&header, sizeof header);
  return *this;
}

Message& Message::verb(Verb verb, const std::vector<uint64_t>& operands) {
  fabric::ChainHeader header{};
  std::memcpy(&header, &bytes_[chain_at_], sizeof header);
  ++header.verbs;
  std::memcpy(&bytes_[chain_at_], &header, sizeof header);
  append(&verb, sizeof verb);
  append(operands.data(), operands.size() * sizeof(uint64_t));
  return *this;
}

Label Desk::label() {
  return {11, 2, 33, 44, 20, 12, Label::Text::of("rack 1"), Label::Text::of("10.0.0.7:7400")};
}

Desk::Desk(Shape shape) : ledger_(fabric::NodeMemory::create(1, shape.ledger_bytes).value()) {
  if (shape.regions == 0) return;
  regions_ = fabric::NodeMemory::create(shape.regions, shape.region_bytes).value();
}

Answer<void> Desk::begin(Drive& drive, const std::string& keep_as, size_t change_bytes) {
  anchor_ = Log::plan(image().shape(), /*salt=*/0x5A17, change_bytes);
  Answer<std::unique_ptr<File>> file = make_draft(drive, anchor_, [] { return false; });
  FARLIST_TRY(file);
  log_.emplace(static_cast<Host&>(*this), std::move(*file), anchor_, image());
  FARLIST_TRY(log_->christen(label(), [&] { return install_draft(drive, keep_as); }));
  states[log_->synced()] = words();
  return {};
}

Answer<Replay> Desk::resume(Drive& drive) {
  Answer<FoundLog> found = find_log(drive);
  FARLIST_TRY(found);
  if (!found->file) return failure("there is no log");
  if (!found->anchor) return failure("there is no anchor");
  anchor_ = *found->anchor;
  if (anchor_.shape != image().shape()) return failure("it has another shape");
  Answer<Replay> read = replay(*found->file, anchor_, image()).map_error([](const Unreadable& why) {
    return (why.is_damaged ? "damaged: " : "") + why.text;
  });
  FARLIST_TRY(read);
  log_.emplace(static_cast<Host&>(*this), std::move(found->file), anchor_, image(), read->progress);
  states[log_->synced()] = words();
  return read;
}

Desk::Words Desk::words() {
  Words all;
  for (uint32_t i = 0; i <= image().shape().regions; ++i) {
    const auto region = image().words_of(i == image().shape().regions ? Record::kLedger : i);
    all.insert(all.end(), region.begin(), region.end());
  }
  return all;
}

Group Desk::run(Target target, const Message& message) {
  const fabric::NodeMemory& memory = target == Target::kRegions ? *regions_ : ledger_;
  const fabric::CheckedMessage checked = memory.check(message.bytes()).value();
  std::vector<uint64_t> reply(checked.reply_words);
  return log_->run(target, checked, reply.data()).needs;
}

// Values come from a small set, so that swaps often succeed. Verbs often overlap.
Group Desk::run_any(Random& random) {
  const Target target = regions_ && !random.one_in(4) ? Target::kRegions
                        : random.one_in(2)            ? Target::kLedger
                                                      : Target::kVotes;
  const fabric::NodeMemory& memory = target == Target::kRegions ? *regions_ : ledger_;
  const auto value = [&] { return random.one_in(4) ? random.next() : random.below(3); };
  Message message;
  for (size_t chains = 1 + random.below(3); chains > 0; --chains) {
    const auto region = static_cast<fabric::RegionId>(random.below(memory.regions() + 1));
    message.chain(region, /*fence_key=*/random.one_in(8) ? 1 : 0);
    const size_t near = 2 + random.below(memory.region_bytes() / sizeof(uint64_t) - 32);
    for (size_t verbs = random.below(6); verbs > 0; --verbs) {
      const Verb verb(static_cast<Verb::Kind>(random.below(4)),
                      (near + random.below(15)) * sizeof(uint64_t),
                      random.one_in(2) ? 1 : 1 + random.below(16));
      std::vector<uint64_t> operands(verb.operand_bytes() / sizeof(uint64_t));
      for (uint64_t& operand : operands) operand = value();
      message.verb(verb, operands);
    }
  }
  return run(target, message);
}

Answer<void> Desk::save() {
  states[log_->synced() + 1] = words();
  log_->seal();
  FARLIST_TRY(log_->write());
  FARLIST_TRY(log_->sync());
  return {};
}

Answer<void> Desk::work(Random& random) {
  for (size_t n = random.below(random.one_in(3) ? 60 : 6); n > 0 && !log_->is_backed_up(); --n) {
    run_any(random);
  }
  log_->note_beat(1000 + log_->synced() + 1);
  return save();
}

}  // namespace farlist::disk
