#include "cli/request.h"

#include <algorithm>
#include <array>
#include <concepts>
#include <vector>

#include "base/decimal.h"

namespace farlist::cli {
namespace {

using Kind = Request::Kind;
using Words = std::vector<std::string_view>;

// These usage lines are both shown to people and used by the parser. A word in brackets is
// optional.
constexpr std::array<std::pair<Kind, std::string_view>, 6> kForms = {{
    {Kind::kCreate, "create LIST"},
    {Kind::kInsert, "insert LIST PRICE TIME ID VALUE"},
    {Kind::kCancel, "cancel LIST PRICE TIME ID"},
    {Kind::kFind, "find LIST PRICE TIME ID"},
    {Kind::kReplace, "replace LIST PRICE TIME ID OLD NEW"},
    {Kind::kWalk, "walk LIST [LIMIT]"},
}};

Words split(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r";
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
  if (role == "PRICE") return parse_number(role, word, request.key.price);
  if (role == "TIME") return parse_number(role, word, request.key.time);
  if (role == "ID") return parse_number(role, word, request.key.id);
  if (role == "OLD") return parse_number(role, word, request.expected);
  if (role == "VALUE" || role == "NEW") return parse_number(role, word, request.value);
  if (role == "[LIMIT]") return parse_number("LIMIT", word, request.limit);
  if (role == "LIST") request.list = word;  // The library validates the name.
  return {};
}

}  // namespace

Answer<Request> parse_request(std::string_view line) {
  if (line.size() > kLongestRequest) return failure("a line has at most {} bytes", kLongestRequest);
  const Words words = split(line);
  const auto* form = std::ranges::find_if(kForms, [&](const auto& one) {
    return !words.empty() && one.second.substr(0, one.second.find(' ')) == words.front();
  });
  if (form == kForms.end()) {
    return failure("the commands are create, insert, cancel, find, replace and walk");
  }

  const Words roles = split(form->second);
  const size_t required = roles.size() - (roles.back().starts_with('[') ? 1 : 0);
  if (words.size() < required || words.size() > roles.size()) {
    return failure("the form is: {}", form->second);
  }
  Request request{.kind = form->first};
  for (size_t i = 1; i < words.size(); ++i) FARLIST_TRY(parse_word(roles[i], words[i], request));
  return request;
}

std::string request_usage() {
  std::string usage;
  for (const auto& [kind, form] : kForms) usage += fmt::format("  {}\n", form);
  return usage;
}

}  // namespace farlist::cli
