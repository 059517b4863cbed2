#include "cli/request.h"

#include <absl/hash/hash.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <concepts>
#include <vector>

#include "base/decimal.h"

namespace farlist::cli {
namespace {

using Words = std::vector<std::string_view>;

constexpr std::string_view kBlanks = " \t\r";

std::string ok(const Reply& /*reply*/, uint64_t /*rows*/) { return "ok"; }
std::string ok_value(const Reply& reply, uint64_t /*rows*/) {
  return fmt::format("ok {}", reply.value);
}
std::string end_count(const Reply& /*reply*/, uint64_t rows) { return fmt::format("end {}", rows); }

std::string end_token(const Reply& reply, uint64_t /*rows*/) {
  return fmt::format("end {}", reply.value);
}

// For the end of a line.
std::string account_word(uint32_t account) {
  return account == 0 ? "" : fmt::format(" {}", account);
}

std::string entry_lines(const Reply& reply) {
  std::string lines;
  for (const auto& [key, value, account] : reply.rows_of<farlist_entry>()) {
    lines += fmt::format("entry {} {} {} {}{}\n", key.price, key.time, key.id, value,
                         account_word(account));
  }
  return lines;
}

std::string ok_entry(const Reply& reply, uint64_t /*rows*/) {
  return fmt::format("ok {} {} {} {}{}", reply.key.price, reply.key.time, reply.key.id, reply.value,
                     account_word(reply.account));
}

std::string level_words(const farlist_level& level) {
  const __uint128_t quantity = __uint128_t{level.quantity_high} << 64 | level.quantity;
  return fmt::format("level {} {} {}", level.price, quantity, level.orders);
}

std::string level_lines(const Reply& reply) {
  std::string lines;
  for (const farlist_level& level : reply.rows_of<farlist_level>())
    lines += level_words(level) + '\n';
  return lines;
}

std::string look_lines(const Reply& reply) {
  std::string lines;
  for (const auto& [level, which] : reply.rows_of<farlist_level_of>()) {
    lines += fmt::format("{} {}\n", level_words(level), which + 1);
  }
  return lines;
}

std::string name_lines(const Reply& reply) {
  std::string lines;
  for (const farlist_name& name : reply.rows_of<farlist_name>()) {
    lines += fmt::format("name {}\n", name);
  }
  return lines;
}

// `*` is every list, and so also the dropped ones whose names are gone.
std::string changed_lines(const Reply& reply) {
  constexpr uint64_t kMayLackDrops = 2;
  return (reply.left == kMayLackDrops ? "name *\n" : "") + name_lines(reply);
}

std::string ok_taken(const Reply& reply, uint64_t /*rows*/) {
  return fmt::format("ok {} {} {} {} {}{}", reply.key.price, reply.key.time, reply.key.id,
                     reply.value, reply.left, account_word(reply.account));
}

std::string fill_lines(const Reply& reply) {
  std::string lines;
  for (const auto& [key, quantity, left, account] : reply.rows_of<farlist_fill>()) {
    lines += fmt::format("fill {} {} {} {} {}{}\n", key.price, key.time, key.id, quantity, left,
                         account_word(account));
  }
  return lines;
}

std::string ok_resolved(const Reply& reply, uint64_t rows) {
  if (reply.resolved == FARLIST_SWEEP) return end_count(reply, rows);
  const bool is_take = reply.resolved == FARLIST_TAKE || reply.resolved == FARLIST_TAKE_FOR;
  if (reply.resolved == FARLIST_MOVE) return ok_value(reply, rows);
  return is_take ? ok_taken(reply, rows) : ok(reply, rows);
}

constexpr bool kReads = true;
constexpr bool kUpdates = false;

constexpr auto kForms = std::to_array<Form>({
    {"create LIST", FARLIST_CREATE, Reach::kList, kUpdates, ok},
    {"insert LIST PRICE TIME ID VALUE [ACCOUNT]", FARLIST_INSERT, Reach::kKey, kUpdates, ok},
    {"cancel LIST PRICE TIME ID [EXPECTED]", FARLIST_CANCEL, Reach::kKey, kUpdates, ok},
    {"find LIST PRICE TIME ID", FARLIST_FIND, Reach::kKey, kReads, ok_value},
    {"replace LIST PRICE TIME ID OLD NEW", FARLIST_REPLACE, Reach::kKey, kUpdates, ok},
    {"move LIST PRICE TIME ID NEW_PRICE NEW_TIME", FARLIST_MOVE, Reach::kKey, kUpdates, ok_value},
    {"post LIST PRICE TIME ID VALUE ACCOUNT OTHER LIMIT", FARLIST_POST, Reach::kKey, kUpdates, ok},
    {"batch STEP ; STEP...", FARLIST_BATCH, Reach::kKeys, kUpdates, ok},
    {"take LIST LIMIT_PRICE QUANTITY [ACCOUNT] [into FILLS TAG]", FARLIST_TAKE, Reach::kList,
     kUpdates, ok_taken},
    {"sweep LIST LIMIT_PRICE QUANTITY [ACCOUNT] [all] [into FILLS TAG]", FARLIST_SWEEP,
     Reach::kList, kUpdates, end_count, fill_lines},
    {"resolve", FARLIST_RESOLVE, Reach::kEveryList, kUpdates, ok_resolved, fill_lines},
    {"dismiss", FARLIST_RESOLVE, Reach::kEveryList, kUpdates, ok},
    {"walk LIST [LIMIT]", FARLIST_ADVANCE, Reach::kList, kReads, end_count, entry_lines},
    {"range LIST LOW HIGH", FARLIST_RANGE, Reach::kPrices, kReads, end_count, entry_lines},
    {"depth LIST LEVELS", FARLIST_DEPTH, Reach::kList, kReads, end_count, level_lines},
    {"look LEVELS LIST...", FARLIST_LOOK, Reach::kList, kReads, end_count, look_lines},
    {"first LIST", FARLIST_FIRST, Reach::kList, kReads, ok_entry},
    {"locate LIST ID", FARLIST_LOCATE, Reach::kList, kReads, ok_entry},
    {"count LIST", FARLIST_COUNT, Reach::kList, kReads, ok_value},
    {"clear LIST|* [ACCOUNT] [listing]", FARLIST_CLEAR, Reach::kList, kUpdates, ok_value,
     entry_lines},
    {"drop LIST", FARLIST_DROP, Reach::kList, kUpdates, ok},
    {"names", FARLIST_NAMES, Reach::kEveryList, kReads, end_count, name_lines},
    {"changed TOKEN", FARLIST_CHANGED, Reach::kEveryList, kReads, end_token, changed_lines},
});

Words split(std::string_view text) {
  Words words;
  for (size_t from = text.find_first_not_of(kBlanks); from != std::string_view::npos;) {
    const size_t to = text.find_first_of(kBlanks, from);
    words.push_back(text.substr(from, to - from));
    from = text.find_first_not_of(kBlanks, to);
  }
  return words;
}

template <std::integral Number>
Answer<void> parse_number(std::string_view role, std::string_view word, Number& number) {
  if (parse_decimal(word, number)) return {};
  return failure("{} must be a decimal number from {} to {}", role,
                 std::numeric_limits<Number>::min(), std::numeric_limits<Number>::max());
}

Answer<void> parse_word(std::string_view role, std::string_view word, Request& request) {
  farlist_request& call = request.call;
  if (role == "[ACCOUNT]" && call.call == FARLIST_CLEAR) call.call = FARLIST_CLEAR_ACCOUNT;
  if (role == "LIST|*" && word == "*") call.list = FARLIST_EVERY_LIST;
  if (role == "[ACCOUNT]" && call.call == FARLIST_TAKE) call.call = FARLIST_TAKE_FOR;
  if (role == "[ACCOUNT]" && call.call == FARLIST_SWEEP) call.call = FARLIST_SWEEP_FOR;
  if (role == "[EXPECTED]") {
    call.call = FARLIST_REMOVE_IF;
    return parse_number("EXPECTED", word, call.expected);
  }
  if (role == "QUANTITY" && (!parse_decimal(word, call.value) || call.value == 0)) {
    return failure("QUANTITY must be a decimal number from 1 to {}", UINT64_MAX);
  }
  if (role == "LIMIT_PRICE") return parse_number(role, word, call.key.price);
  if (role == "HIGH" || role == "LIMIT") return parse_number(role, word, call.high);
  if (role == "LEVELS") return parse_number(role, word, call.limit);
  if (role == "PRICE" || role == "LOW") return parse_number(role, word, call.key.price);
  if (role == "TIME") return parse_number(role, word, call.key.time);
  if (role == "ID") return parse_number(role, word, call.key.id);
  if (role == "NEW_PRICE") return parse_number(role, word, call.new_price);
  if (role == "NEW_TIME") return parse_number(role, word, call.new_time);
  if (role == "OLD") return parse_number(role, word, call.expected);
  if (role == "VALUE" || role == "NEW" || role == "TOKEN")
    return parse_number(role, word, call.value);
  if (role == "ACCOUNT" || role == "[ACCOUNT]") return parse_number("ACCOUNT", word, call.account);
  if (role == "[LIMIT]") return parse_number("LIMIT", word, call.limit);
  if (role == "OTHER") request.other = word;
  if (role == "LIST" || role == "LIST|*") {
    request.list = word;
    set_name(call, word);  // The library validates the name.
  }
  return {};
}

const Form* form_of(std::string_view line) {
  const size_t from = std::min(line.find_first_not_of(kBlanks), line.size());
  const std::string_view word = line.substr(from, line.find_first_of(kBlanks, from) - from);
  const auto* form = std::ranges::find_if(kForms, [&](const Form& one) {
    return is_word(word, one.usage.substr(0, one.usage.find(' ')));
  });
  return form != kForms.end() ? form : nullptr;
}

// If the roles end with a clause such as `[into FILLS TAG]`, this takes that off, and off the words
// if they end with it too. Gives those words.
Words take_clause(std::string_view keyword, size_t length, Words& roles, Words& words) {
  if (roles.size() <= length || !roles[roles.size() - length].substr(1).starts_with(keyword))
    return {};
  roles.resize(roles.size() - length);
  if (words.size() < length + 2 || !is_word(words[words.size() - length], keyword)) return {};
  Words clause(words.end() - static_cast<ptrdiff_t>(length), words.end());
  words.resize(words.size() - length);
  return clause;
}

Answer<Request> parse_as(const Form& form, std::string_view line) {
  Words words = split(line);
  Words roles = split(form.usage);
  const Words into = take_clause("into", 3, roles, words);
  const bool wants_all = !take_clause("all", 1, roles, words).empty();
  const bool lists = !take_clause("listing", 1, roles, words).empty();
  const size_t required = roles.size() - (roles.back().starts_with('[') ? 1 : 0);
  if (words.size() < required || words.size() > roles.size()) {
    return failure("the form is: {}", form.usage);
  }
  Request request{.form = &form, .call = {.call = form.call, .limit = UINT64_MAX}};
  for (size_t i = 1; i < words.size(); ++i) FARLIST_TRY(parse_word(roles[i], words[i], request));
  if (!into.empty()) {
    request.other = into[1];
    FARLIST_TRY(parse_number("TAG", into[2], request.call.new_time));
  }
  if (wants_all) {
    const bool has_account = request.call.call == FARLIST_SWEEP_FOR;
    request.call.call = has_account ? FARLIST_SWEEP_ALL_FOR : FARLIST_SWEEP_ALL;
  }
  if (lists) {
    const bool has_account = request.call.call == FARLIST_CLEAR_ACCOUNT;
    request.call.call = has_account ? FARLIST_CLEAR_ACCOUNT_LISTING : FARLIST_CLEAR_LISTING;
  }
  return request;
}

Answer<Request> parse_batch(const Form& form, std::string_view line) {
  Request batch{.form = &form, .call = {.call = form.call, .limit = UINT64_MAX}};
  std::string_view rest = line.substr(line.find_first_not_of(kBlanks) + form.usage.find(' '));
  for (bool has_more = true; has_more;) {
    if (batch.steps.size() == FARLIST_MOST_STEPS) {
      return failure("a batch has at most {} steps", FARLIST_MOST_STEPS);
    }
    const size_t number = batch.steps.size() + 1;
    const std::string_view text = rest.substr(0, rest.find(';'));
    has_more = text.size() != rest.size();
    rest.remove_prefix(text.size() + (has_more ? 1 : 0));
    const Form* const of_step = form_of(text);
    if (of_step == nullptr || of_step->reach != Reach::kKey || of_step->only_reads) {
      return failure("step {} is no insert, cancel, replace, move or post", number);
    }
    Answer<Request> step = parse_as(*of_step, text);
    if (!step) return failure("in step {}, {}", number, step.error());
    batch.steps.push_back(std::move(*step));
  }
  return batch;
}

// Each list is a step.
Answer<Request> parse_look(const Form& form, std::string_view line) {
  const Words words = split(line);
  if (words.size() < 3) return failure("the form is: {}", form.usage);
  if (words.size() - 2 > FARLIST_MOST_STEPS) {
    return failure("a look has at most {} lists", FARLIST_MOST_STEPS);
  }
  Request look{.form = &form, .call = {.call = form.call}};
  FARLIST_TRY(parse_word("LEVELS", words[1], look));
  set_name(look.call, words[2]);  // With no levels, it only opens that.
  for (const std::string_view name : std::span(words).subspan(2)) {
    look.steps.push_back({.form = &form, .list = std::string(name)});
  }
  return look;
}

// Of a request, or a step, that has a list of its own.
void add_uses(const Request& part, std::vector<Use>& uses) {
  const farlist_request& call = part.call;
  const auto use_key = [&](int64_t price, uint64_t time) {
    uses.push_back({absl::HashOf(part.list, price, time, call.key.id), Use::kKey});
  };
  const uint64_t list = absl::HashOf(part.list);
  if (part.reach() == Reach::kKey) {
    const Use::Mode mode = part.form->only_reads ? Use::kFind : Use::kParts;
    uses.push_back({list, mode, call.key.price, call.key.price});
    use_key(call.key.price, call.key.time);
    if (call.call == FARLIST_MOVE) use_key(call.new_price, call.new_time);
  } else if (part.reach() == Reach::kPrices) {
    uses.push_back({list, Use::kRange, call.key.price, call.high});
  } else {
    uses.push_back({list, Use::kWhole});
  }
  if (part.other.empty()) return;
  uses.push_back({absl::HashOf(part.other), call.call == FARLIST_POST ? Use::kGuard : Use::kWhole});
}

}  // namespace

std::vector<std::pair<const std::string*, uint64_t*>> Request::lists() {
  std::vector<std::pair<const std::string*, uint64_t*>> named;
  for (Request& part : steps.empty() ? std::span(this, 1) : std::span(steps)) {
    named.emplace_back(&part.list, &part.call.list);
    if (!part.other.empty()) named.emplace_back(&part.other, &part.call.other);
  }
  return named;
}

std::vector<Use> Request::uses() const {
  constexpr uint64_t kCluster = 0;
  if (reach() == Reach::kEveryList) return {{kCluster, Use::kWhole}};
  const bool empties = form->call == FARLIST_CLEAR || form->call == FARLIST_DROP;
  std::vector<Use> all;
  all.reserve(1 + 2 * parts().size());
  all.push_back({kCluster, empties ? Use::kEmptying : Use::kParts});
  for (const Request& part : parts()) add_uses(part, all);
  return all;
}

std::string_view strip(std::string_view line) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string_view text = line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  // Within a word it is part of a name, or a slip. What is before it would name another order.
  size_t comment = text.find('#');
  while (comment != 0 && comment < text.size() &&
         kBlanks.find(text[comment - 1]) == std::string_view::npos) {
    comment = text.find('#', comment + 1);
  }
  if (comment > text.size() && line.size() > kLongestRequest) return line;  // Its end is not known.
  text = text.substr(0, comment);
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

Answer<Request> parse_request(std::string_view line) {
  if (line.size() > kLongestRequest) return failure("a line has at most {} bytes", kLongestRequest);
  const Form* const form = form_of(line);
  if (form == nullptr) return failure("there is no such command; `help` lists them");
  if (form->call == FARLIST_LOOK) return parse_look(*form, line);
  return form->call == FARLIST_BATCH ? parse_batch(*form, line) : parse_as(*form, line);
}

bool is_word(std::string_view text, std::string_view word) {
  return absl::EqualsIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
}

std::string last_line(const Form& form, const Reply& reply, uint64_t rows) {
  const bool is_batch = form.call == FARLIST_BATCH;
  const char* const code = farlist_code(reply.status);
  std::string refusal = is_batch ? fmt::format("{} {}", code, reply.step + 1) : code;
  const bool takes = form.call == FARLIST_TAKE || form.call == FARLIST_SWEEP;
  if (form.call == FARLIST_LOOK && reply.status == FARLIST_UNAVAILABLE) {
    return "error unavailable the lists were too busy with batches, or out of reach, until the "
           "deadline";
  }
  switch (reply.status) {
    case FARLIST_OK:
      return form.last_line(reply, rows);
    case FARLIST_EXISTS:
      return takes ? "error exists the record of the next fill is there already" : refusal;
    case FARLIST_ABSENT:
    case FARLIST_CROSSES:
    case FARLIST_NOT_DONE:
      return refusal;
    case FARLIST_SELF:
      return fmt::format("{} {} {} {}{}", code, reply.key.price, reply.key.time, reply.key.id,
                         form.call == FARLIST_SWEEP ? '\n' + end_count(reply, rows) : "");
    case FARLIST_DIFFERS:
      return fmt::format("{} {}", refusal, reply.value);
    default:
      return fmt::format("error {} {}", code, farlist_explain(reply.status));
  }
}

std::string request_usage() {
  std::string usage;
  for (const Form& form : kForms) usage += fmt::format("  {}\n", form.usage);
  return usage + "  help\n  quit\n";
}

}  // namespace farlist::cli
