#include "claims.h"

namespace outside {
namespace {

bool is_update(const Call& call) {
  return call.verb == Verb::kInsert || call.verb == Verb::kCancel || call.verb == Verb::kReplace ||
         call.verb == Verb::kRemove || call.verb == Verb::kTake || call.verb == Verb::kClear ||
         call.verb == Verb::kCreate || call.verb == Verb::kDrop;
}

bool is_possible_success(const Call& call) {
  if (call.verb == Verb::kTake) {
    const bool takes_all = call.end_key == 0 || call.end_key >= call.expected;
    return call.key < kKeysTakenFrom && call.expected != kNoValue &&
           call.customer != customer_of(call.key) &&
           call.value == (takes_all ? kNoValue : call.expected - call.end_key);
  }
  if (call.verb == Verb::kRemove && call.expected != kNoValue) return call.value == call.expected;
  return (call.verb != Verb::kFind && call.verb != Verb::kRemove) || call.value != kNoValue;
}

Claim effect_of(const Call& call, bool doubtful) {
  if (call.verb == Verb::kInsert) return {kNoValue, call.value, doubtful};
  if (call.verb == Verb::kReplace) return {call.expected, call.value, doubtful};
  if (call.verb == Verb::kTake && doubtful) return {std::nullopt, kNoValue, true, call.end_key};
  if (call.verb == Verb::kTake) return {call.expected, call.value};
  if (call.verb == Verb::kRemove && !doubtful) return {call.value, kNoValue};
  if (call.verb == Verb::kRemove && call.expected != kNoValue)
    return {call.expected, kNoValue, true};
  return {std::nullopt, kNoValue, doubtful};
}

}  // namespace

bool is_possible(const Call& call) {
  switch (call.answer) {
    case Answer::kExists:
      return call.verb == Verb::kInsert || call.verb == Verb::kCreate || call.verb == Verb::kNames;
    case Answer::kSelf:
      return call.key < kKeysTakenFrom && call.customer == customer_of(call.key);
    case Answer::kAbsent:
      return call.verb >= Verb::kCancel && call.verb <= Verb::kTake && call.verb != Verb::kWalk;
    case Answer::kDiffers:
      return call.value != call.expected && call.value != kNoValue;
    case Answer::kFull:
      return call.verb == Verb::kInsert || call.verb == Verb::kReplace ||
             call.verb == Verb::kCreate || (call.verb == Verb::kTake && call.end_key != 0);
    case Answer::kUnknown:
    case Answer::kNotDone:
      return is_update(call);
    case Answer::kOk:
      return is_possible_success(call);
    default:
      return call.answer != Answer::kRefused;
  }
}

std::optional<Claim> claim_of(const Call& call) {
  switch (call.answer) {
    case Answer::kOk:
      return is_update(call) ? effect_of(call, false) : Claim{call.value};
    case Answer::kExists:
      return Claim{};
    case Answer::kSelf:
      return Claim{call.expected};
    case Answer::kAbsent:
      return Claim{kNoValue};
    case Answer::kDiffers:
      return Claim{call.value};
    case Answer::kNone:
    case Answer::kUnknown:
      return is_update(call) ? std::optional(effect_of(call, true)) : std::nullopt;
    default:
      return std::nullopt;
  }
}

}  // namespace outside
