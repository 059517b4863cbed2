#include <array>

#include "base/errors.h"

namespace farlist {
namespace {

struct Wording {
  std::string_view code;
  std::string_view sentence;
};

// In the order of Error.
constexpr std::array<Wording, 8> kWordings{{
    {"exists", "it exists already; nothing changed"},
    {"absent", "there is no such entry; nothing changed"},
    {"invalid",
     "a list's name is 1 to 32 of A-Za-z0-9._-, a quantity is above 0, and a doubt is this "
     "client's"},
    {"no_such_list", "there is no such list; create it first"},
    {"full", "the cluster has no free memory; nothing changed"},
    {"unavailable", "needed memory was out of reach until the deadline; nothing changed"},
    {"unknown", "the update may or may not take effect, wholly either way"},
    {"lost", "every copy of something needed is gone"},
}};
static_assert(kWordings.size() == kErrorKinds);

}  // namespace

std::string_view code(Error error) { return kWordings.at(static_cast<size_t>(error)).code; }
std::string_view explain(Error error) { return kWordings.at(static_cast<size_t>(error)).sentence; }

}  // namespace farlist
