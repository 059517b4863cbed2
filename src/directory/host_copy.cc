#include "directory/host_copy.h"

#include "base/decimal.h"
#include "directory/embedded_store.h"

namespace farlist {
namespace {

constexpr std::string_view kHostsMarkKey = "mark";
constexpr std::string_view kCopyPrefix = "copy/";  // The value is the version, a tab and the value.

uint64_t leading_number(const Record& record) {
  uint64_t number = 0;
  const std::string_view text = record.value;
  return parse_decimal(text.substr(0, text.find('\t')), number) ? number : 0;
}

}  // namespace

Answer<HostCopy> HostCopy::open(const std::string& shm_name) {
  return open_embedded_store(embedded_store_path(shm_name)).map([](std::unique_ptr<Store> store) {
    return HostCopy(std::move(store));
  });
}

// A turn is repeated only if another process has raised the mark or the generation.
Answer<Hearing::Verdict> HostCopy::hold(const etcd::Sighting& write, const Hearing::Read& read) {
  using enum Hearing::Verdict;
  const Mark own = Mark::of(write);
  for (Mark head = own;;) {
    const Answer<uint64_t> generation = read_generation();
    const Answer<Record> held = store_->get(kHostsMarkKey);
    FARLIST_TRY(generation);
    FARLIST_TRY(held);
    if (write.generation() != *generation) return kGoneBack;
    const Mark mark{leading_number(*held)};
    bool is_high_enough = mark.word == own.word;
    if (mark.word != own.word && mark.word != known_.word) {
      const auto state = read({etcd::trace_key(mark.trace()), etcd::trace_key(own.trace())});
      FARLIST_TRY(state);
      if (state->head.generation() != *generation) return kGoneBack;
      if (!mark.is_in(*generation, state->records[0].value)) return kGoneBack;
      is_high_enough = !mark.is_superseded_in(*generation) &&
                       mark.follows(own, state->records[0], state->records[1]);
      head = Mark::of(state->head);
    }
    known_ = mark;
    if (is_high_enough) return kCurrent;
    const Record raised{held->key, std::to_string(head.word), held->version};
    const Answer<std::vector<Record>> now = store_->put_each({&raised, 1}, {&generation_, 1});
    FARLIST_TRY(now);
    if (now->empty() || now->front().value != raised.value) continue;
    known_ = head;
    return kCurrent;
  }
}

Answer<void> HostCopy::keep(const Record& record) {
  Answer<Record> held = store_->get(std::string(kCopyPrefix) + record.key);
  FARLIST_TRY(held);
  while (leading_number(*held) < record.version) {
    held->value = fmt::format("{}\t{}", record.version, record.value);
    Answer<std::vector<Record>> now = store_->put_each({&*held, 1}, {&generation_, 1});
    FARLIST_TRY(now);
    if (now->empty()) return failure("the directory is being rebuilt");
    held = std::move(now->front());
  }
  return {};
}

Answer<uint64_t> HostCopy::read_generation() {
  return store_->get(etcd::kGenerationKey).map([this](Record held) {
    generation_ = std::move(held);
    return leading_number(generation_);
  });
}

Answer<void> HostCopy::raise_generation(uint64_t generation) {
  const Record raised{generation_.key, std::to_string(generation), generation_.version};
  const Answer<std::vector<Record>> now = store_->put_each({&raised, 1}, {&generation_, 1});
  FARLIST_TRY(now);
  if (now->empty()) return failure("another `recover` has got in between; run this again");
  return {};
}

Answer<std::vector<Record>> HostCopy::records() {
  return store_->list(kCopyPrefix).map([](std::vector<Record> all) {
    for (Record& one : all) {
      one = {one.key.substr(kCopyPrefix.size()), one.value.substr(one.value.find('\t') + 1),
             leading_number(one)};
    }
    return all;
  });
}

}  // namespace farlist
