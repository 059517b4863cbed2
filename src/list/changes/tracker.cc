#include "list/changes/tracker.h"

#include <algorithm>
#include <utility>

namespace farlist {
namespace {

constexpr size_t kWordsInARoundTrip = 1 << 18;

Address cell_of(const Geometry& geometry, HomeId home, uint32_t cell) {
  return Address{home}.word(geometry.footprints().first + cell);
}

}  // namespace

Task<Result<Changes>> Tracker::changed(uint64_t token, Nanos deadline) {
  const auto look = [this](Attempt attempt) { return survey(attempt); };
  const Result<Survey> seen =
      co_await memory_.retry(Operation(memory_, deadline, Urgency::kNow), look);
  if (!seen) co_return tl::unexpected(seen.error());
  if (!known_.is_current(seen->vantage, seen->renamed_in)) {
    const Result<void> read = co_await read_catalogue(seen->vantage, deadline);
    if (!read) co_return tl::unexpected(read.error());
    deadline = memory_.begin().deadline;
  }

  const ChangeToken last(token);
  const std::optional<KnownLists::Edition> told = known_.edition_of(last, seen->vantage);  // CH5
  const std::optional<Era> since =
      told ? last.era_beside(seen->vantage, told->digest) : std::nullopt;
  // Only memory that has gone back, as with its machines' snapshots, is older than a token.
  Changes changes{.is_all = !since || *since > seen->vantage.era};
  if (!changes.is_all) {
    const auto read = [&](Attempt attempt) {
      return add_names(attempt, *seen, *since, changes.names);
    };
    const Result<bool> has_told =
        co_await memory_.retry(Operation(memory_, deadline, Urgency::kNow), read);
    if (!has_told) co_return tl::unexpected(has_told.error());
    changes.is_all = !*has_told;
  }
  std::vector<std::string> renamed;
  if (token != 0) {
    const bool has_all = known_.add_renamed_since(told.value_or(KnownLists::Edition()), renamed);
    changes.may_lack_drops = !told || !has_all;
    if (changes.may_lack_drops && !std::exchange(changes.is_all, true)) changes.names.clear();
  }
  for (size_t i = 0; changes.is_all && i < known_.size(); ++i) {
    changes.names.push_back(known_.name(i));
  }
  const auto sorted = static_cast<ptrdiff_t>(changes.names.size());
  std::ranges::move(renamed, std::back_inserter(changes.names));
  std::sort(changes.names.begin() + sorted, changes.names.end());
  std::ranges::inplace_merge(changes.names, changes.names.begin() + sorted);
  changes.names.erase(std::ranges::unique(changes.names).begin(), changes.names.end());
  changes.token = known_.give_token(seen->vantage).word();
  co_return changes;
}

// Nothing changes in a home that is lost or unproven, until it has another route.
Task<Result<Tracker::Survey>> Tracker::survey(Attempt attempt) {
  const EraWord word = co_await eras_.read(attempt);
  Homes& homes = memory_.homes();
  // A word that has just leapt counts no homes, and only the directory knows them all.
  if (word.homes() == 0) co_await memory_.await_until_late(attempt.operation(), homes.reload());
  if (word.homes() == 0 && homes.last_visit_failed()) co_await attempt.interrupt();
  const size_t count = word.homes() != 0 ? word.homes() : homes.count();

  Survey seen{.vantage = {.routes = sum_of_routes(count)}, .last_changes = std::vector<Era>(count)};
  std::vector<std::array<uint64_t, 3>> found(count);
  Round round(attempt.in_era(homes.era()));
  for (size_t number = 0; number < count; ++number) {
    const auto home = static_cast<HomeId>(number);
    if (homes.lost(home)) continue;
    if (homes.route(home).at.unproven) {
      round.read_era({home, header::kMinEra}, nullptr);
      continue;
    }
    round.confirm_hints(home);  // CH3
    Chain chain = round.read_hints(home, found[home].data());
    chain.read(header::kLastChange);
    chain.read(cell_of(memory_.geometry(), home, Footprint::kOfTheCatalogue).offset);
    chain.read(memory_.geometry().history());
  }
  co_await round.run();
  // A home that is counted later takes no CAS before its minimum era has followed the word (CH2).
  seen.vantage.era = std::min(round.min_era(), word.era() - kLag);
  for (size_t home = 0; home < count; ++home) {
    seen.last_changes[home] = found[home][0];
    seen.renamed_in = std::max(seen.renamed_in, found[home][1]);
    seen.vantage.history += found[home][2];  // CH6
  }
  co_return seen;
}

uint64_t Tracker::sum_of_routes(size_t homes) const {
  uint64_t sum = mix(cluster_id_);
  for (size_t home = 0; home < homes; ++home) sum += memory_.homes().route(home).serial();
  return sum;
}

// Two calls may read it side by side. Each leaves a copy that says how old it is.
Task<Result<void>> Tracker::read_catalogue(Vantage before, Nanos deadline) {
  const Catalogue::Listing listing = co_await catalogue_.read_all(deadline);
  if (!listing.outcome) co_return listing.outcome;
  std::vector<KnownLists::Named> lists;
  lists.reserve(listing.names.size());
  for (const auto& [name, list] : listing.names) lists.push_back({name.text(), list.number()});
  known_.replace(std::move(lists), before);
  ++readings_;
  co_return Result<void>();
}

// Adds the names in their order. Gives false, and adds none, if the footprints cannot tell.
Task<Result<bool>> Tracker::add_names(Attempt attempt, const Survey& survey, Era since,
                                      std::vector<std::string>& names) {
  std::vector<HomeId> changed;
  for (size_t home = 0; home < survey.last_changes.size(); ++home) {
    if (survey.last_changes[home] >= since) changed.push_back(static_cast<HomeId>(home));
  }
  const uint32_t cells = memory_.geometry().footprints().size();
  const uint64_t readings = readings_;
  std::vector<bool> chosen(known_.size());
  size_t others = chosen.size();
  std::vector<Era> tables;
  Round round(attempt.timeless());
  for (std::span<const HomeId> rest = changed; !rest.empty() && others != 0;) {
    if (sum_of_routes(survey.last_changes.size()) != survey.vantage.routes) co_return false;  // CH3
    const std::span<const HomeId> wave =
        rest.first(std::min(rest.size(), kWordsInARoundTrip / cells));
    rest = rest.subspan(wave.size());
    tables.resize(wave.size() * cells);
    for (size_t i = 0; i < wave.size(); ++i) {
      for (uint32_t done = 0; done < cells; done += Batcher::kMaxReads) {
        round.read_hints(wave[i], &tables[i * cells + done])
            .read(cell_of(memory_.geometry(), wave[i], done).offset,
                  std::min(Batcher::kMaxReads, cells - done));
      }
    }
    co_await round.run();
    if (readings != readings_) co_await attempt.interrupt();  // The lists have other indexes.
    for (size_t i = 0; i < wave.size(); ++i) {
      others -= known_.choose(wave[i], std::span(tables).subspan(i * cells, cells), since, chosen);
    }
  }
  for (size_t i = 0; i < chosen.size(); ++i) {
    if (chosen[i]) names.push_back(known_.name(i));
  }
  co_return true;
}

}  // namespace farlist
