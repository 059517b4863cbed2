#include "membership/lease_record.h"

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "directory/records.h"

namespace farlist {

Answer<std::unique_ptr<Ledgers>> open_ledgers(const Location& location,
                                              const std::string& secret_file,
                                              const ClusterSettings& settings) {
  if (!has_leases(location, settings)) return nullptr;
  return location.read_secret(secret_file).and_then([&](const std::string& secret) {
    return Ledgers::over_tcp(settings.cluster_id, secret);
  });
}

bool is_quorum(const Seats& witnesses, const Seats& in_favour, bool has_record,
               const Seats& ended) {
  return have_quorum(witnesses, in_favour, has_record ? ended : Seats(), has_record) &&
         (has_record || !witnesses.empty());
}

std::string LeaseRecord::key(NodeId node) {
  return fmt::format("{}{}", records::kLeasePrefix, node);
}

std::string LeaseRecord::encode() const {
  return fmt::format("{}\t{}\t{}\t{}\t{:d}", incarnation, beat.word, encode_seats(witnesses),
                     dying_beat.word, is_hearsay);
}

Answer<LeaseRecord> LeaseRecord::decode(const Record& record) {
  LeaseRecord lease{.version = record.version};
  if (record.version == 0) return lease;
  const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
  const std::optional<Seats> witnesses =
      fields.size() >= 3 ? decode_seats(fields[2]) : std::nullopt;
  if (!witnesses || !parse_decimal(fields[0], lease.incarnation) ||
      !parse_decimal(fields[1], lease.beat.word) ||
      (fields.size() > 3 && !parse_decimal(fields[3], lease.dying_beat.word))) {
    return failure("the directory has a damaged record of a lease");
  }
  lease.witnesses = *witnesses;
  lease.is_hearsay = fields.size() > 4 && fields[4] != "0";
  return lease;
}

Answer<void> LeaseRecord::put(Store& store, NodeId node) const {
  const std::string value = encode();
  FARLIST_TRY(decode({key(node), value, version + 1}));  // See directory/checked_store.h.
  const Answer<Record> held = store.put(key(node), value, version);
  FARLIST_TRY(held);
  if (held->value != value) return failure("the lease of node {} has just been renewed", node);
  return {};
}

// The node's own record is read second, so that a process which has been superseded cannot take its
// successor's.
Answer<Enrolment> Enrolment::of(ClusterDirectory& directory, const NodeInfo& process) {
  const Answer<LeaseRecord> held =
      directory.store().get(LeaseRecord::key(process.id)).and_then(LeaseRecord::decode);
  FARLIST_TRY(held);
  if (held->incarnation == process.incarnation) return Enrolment{*held};
  const Answer<NodeInfo> node = directory.node(process.id);
  FARLIST_TRY(node);
  if (node->incarnation != process.incarnation) {
    return failure("node {} has been started again", process.id);
  }
  const Beat first = held->beat.first_of_next_term();
  if (first == Beat()) return failure("node {} has used up its terms; give another --id", node->id);
  return Enrolment{{process.incarnation, first, {}, held->version}, /*is_new=*/true};
}

Answer<SeatNews> look_up(ClusterDirectory& directory, const Seats& seats) {
  std::vector<std::string> keys;
  for (const Seat& seat : seats) keys.push_back(records::node_key(seat.node));
  const Answer<std::vector<Record>> held = directory.store().get_each(keys);
  FARLIST_TRY(held);
  std::vector<NodeInfo> nodes;
  for (const Record& record : *held) {
    if (record.version == 0) continue;
    const Answer<Registration> one = records::decode_registration(record);
    FARLIST_TRY(one);
    nodes.push_back(one->node);
  }
  return SeatNews::of(seats, nodes);
}

void RecordVisit::run(ClusterDirectory& directory, const NodeInfo& self) {
  Answer<Enrolment> held = Enrolment::of(directory, self);
  if (!held) return;
  LeaseRecord& record = held->record;
  const bool resumes = resumed != Beat();
  if (resumes && record.is_hearsay) return;  // W16
  if (beat == Beat() || resumes) {
    if (!resumes) beat = record.beat.first_of_term();
    if (!held->is_new) witnesses = record.witnesses;  // A twin may have chosen others.
  }
  // Its own write may have landed unheard.
  if (resumes && record.beat != beat && resumed.is_outrun_by(record.beat.word)) {  // L14
    vote = Vote::kOutrun;
    return;
  }
  if (beat.is_outrun_by(record.beat.word)) {
    vote = Vote::kOutrun;
    return;
  }
  const bool is_news = held->is_new || record.beat != beat || ends_a_change;  // L5
  if (is_news || answers_summons) {
    record.beat = beat;
    if (is_news) record.witnesses = witnesses;
    if (!record.put(directory.store(), self.id)) return;
  }
  vote = Vote::kInFavour;
  news = look_up(directory, to_look_up).value_or(SeatNews());
}

}  // namespace farlist
