#include "cli/request.h"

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

std::string level_lines(const Reply& reply) {
  std::string lines;
  for (const farlist_level& level : reply.rows_of<farlist_level>()) {
    const __uint128_t quantity = __uint128_t{level.quantity_high} << 64 | level.quantity;
    lines += fmt::format("level {} {} {}\n", level.price, quantity, level.orders);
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

std::string ok_taken(const Reply& reply, uint64_t /*rows*/) {
  return fmt::format("ok {} {} {} {} {}{}", reply.key.price, reply.key.time, reply.key.id,
                     reply.value, reply.left, account_word(reply.account));
}

std::string ok_resolved(const Reply& reply, uint64_t rows) {
  const bool is_take = reply.resolved == FARLIST_TAKE || reply.resolved == FARLIST_TAKE_FOR;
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
    {"take LIST LIMIT_PRICE QUANTITY [ACCOUNT]", FARLIST_TAKE, Reach::kList, kUpdates, ok_taken},
    {"resolve", FARLIST_RESOLVE, Reach::kEveryList, kUpdates, ok_resolved},
    {"dismiss", FARLIST_RESOLVE, Reach::kEveryList, kUpdates, ok},
    {"walk LIST [LIMIT]", FARLIST_ADVANCE, Reach::kList, kReads, end_count, entry_lines},
    {"range LIST LOW HIGH", FARLIST_RANGE, Reach::kList, kReads, end_count, entry_lines},
    {"depth LIST LEVELS", FARLIST_DEPTH, Reach::kList, kReads, end_count, level_lines},
    {"first LIST", FARLIST_FIRST, Reach::kList, kReads, ok_entry},
    {"locate LIST ID", FARLIST_LOCATE, Reach::kList, kReads, ok_entry},
    {"count LIST", FARLIST_COUNT, Reach::kList, kReads, ok_value},
    {"clear LIST|* [ACCOUNT]", FARLIST_CLEAR, Reach::kList, kUpdates, ok_value},
    {"drop LIST", FARLIST_DROP, Reach::kList, kUpdates, ok},
    {"names", FARLIST_NAMES, Reach::kEveryList, kReads, end_count, name_lines},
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
  if (role == "[EXPECTED]") {
    call.call = FARLIST_REMOVE_IF;
    return parse_number("EXPECTED", word, call.expected);
  }
  if (role == "QUANTITY" && (!parse_decimal(word, call.value) || call.value == 0)) {
    return failure("QUANTITY must be a decimal number from 1 to {}", UINT64_MAX);
  }
  if (role == "LIMIT_PRICE") return parse_number(role, word, call.key.price);
  if (role == "HIGH") return parse_number(role, word, call.high);
  if (role == "LEVELS") return parse_number(role, word, call.limit);
  if (role == "PRICE" || role == "LOW") return parse_number(role, word, call.key.price);
  if (role == "TIME") return parse_number(role, word, call.key.time);
  if (role == "ID") return parse_number(role, word, call.key.id);
  if (role == "OLD") return parse_number(role, word, call.expected);
  if (role == "VALUE" || role == "NEW") return parse_number(role, word, call.value);
  if (role == "[ACCOUNT]") return parse_number("ACCOUNT", word, call.account);
  if (role == "[LIMIT]") return parse_number("LIMIT", word, call.limit);
  if (role == "LIST" || role == "LIST|*") {
    request.list = word;
    set_name(call, word);  // The library validates the name.
  }
  return {};
}

bool empties_a_list(const Request& request) {
  return request.form->call == FARLIST_CLEAR || request.form->call == FARLIST_DROP;
}

// Whether both only read, and `a` only prices that are lower than any of `b`.
bool reads_below(const Request& a, const Request& b) {
  const auto has_prices = [](const Request& one) {
    return one.form->call == FARLIST_RANGE || one.form->call == FARLIST_FIND;
  };
  const int64_t highest = a.form->call == FARLIST_RANGE ? a.call.high : a.call.key.price;
  return has_prices(a) && has_prices(b) && highest < b.call.key.price;
}

}  // namespace

std::string_view strip(std::string_view line) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const size_t comment = line.find('#');
  const bool has_comment = comment <= kLongestRequest;
  if (!has_comment && line.size() > kLongestRequest) return line;  // Its end is not known.
  std::string_view text = line.substr(0, comment);
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  // Within a word it may be a slip, and what is before it would name another order.
  if (has_comment && !text.empty() && kBlanks.find(text.back()) == std::string_view::npos) {
    return line;
  }
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

Answer<Request> parse_request(std::string_view line) {
  if (line.size() > kLongestRequest) return failure("a line has at most {} bytes", kLongestRequest);
  const Words words = split(line);
  const auto* form = std::ranges::find_if(kForms, [&](const Form& one) {
    return !words.empty() && is_word(words.front(), one.usage.substr(0, one.usage.find(' ')));
  });
  if (form == kForms.end()) return failure("there is no such command; `help` lists them");

  const Words roles = split(form->usage);
  const size_t required = roles.size() - (roles.back().starts_with('[') ? 1 : 0);
  if (words.size() < required || words.size() > roles.size()) {
    return failure("the form is: {}", form->usage);
  }
  Request request{.form = form, .call = {.call = form->call, .limit = UINT64_MAX}};
  for (size_t i = 1; i < words.size(); ++i) FARLIST_TRY(parse_word(roles[i], words[i], request));
  return request;
}

bool is_word(std::string_view text, std::string_view word) {
  return absl::EqualsIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
}

// Not even two reads of an entry may: beside a writer, the later one could show the older state.
bool may_overlap(const Request& a, const Request& b) {
  if (a.reach() == Reach::kEveryList || b.reach() == Reach::kEveryList) return false;
  if (empties_a_list(a) != empties_a_list(b)) return false;  // All lists share the memory.
  if (reads_below(a, b) || reads_below(b, a)) return true;
  // The client itself keeps the calls for one key in order.
  return a.list != b.list || (a.form->reach == Reach::kKey && b.form->reach == Reach::kKey);
}

std::string last_line(const Form& form, const Reply& reply, uint64_t rows) {
  const char* const code = farlist_code(reply.status);
  switch (reply.status) {
    case FARLIST_OK:
      return form.last_line(reply, rows);
    case FARLIST_EXISTS:
    case FARLIST_ABSENT:
    case FARLIST_NOT_DONE:
      return code;
    case FARLIST_SELF:
      return fmt::format("{} {} {} {}", code, reply.key.price, reply.key.time, reply.key.id);
    case FARLIST_DIFFERS:
      return fmt::format("{} {}", code, reply.value);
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
