#include <array>

#include "base/errors.h"

namespace farlist {
namespace {

struct Wording {
  std::string_view code;
  std::string_view sentence;
};

// In the order of Error.
constexpr std::array<Wording, 9> kWordings{{
    {"exists", "it exists already; nothing changed"},
    {"absent", "there is no such entry; nothing changed"},
    {"invalid",
     "a list's name is 1 to 32 of A-Za-z0-9._- and other signs (but no quote, "
     "slash or semicolon), a quantity is above 0, a doubt is this "
     "client's, and a batch has up to 256 steps and changes no key's account, and a sweep with "
     "`all` needs up to 256 entries, and fills are recorded in another list, and a look has 1 to "
     "256 lists"},
    {"no_such_list", "there is no such list; create it first"},
    {"full", "the cluster has no free memory; nothing changed"},
    {"unavailable", "needed memory was out of reach until the deadline; nothing changed"},
    {"unknown", "the update may or may not take effect, wholly either way"},
    {"lost", "every copy of something needed is gone"},
    {"disconnected", "the cluster has been shut down; nothing changed; connect again"},
}};
static_assert(kWordings.size() == kErrorKinds);

}  // namespace

std::string_view code(Error error) { return kWordings.at(static_cast<size_t>(error)).code; }
std::string_view explain(Error error) { return kWordings.at(static_cast<size_t>(error)).sentence; }

}  // namespace farlist
