#include "fabric/refusal.h"

namespace farlist::fabric {
namespace {

struct Wording {
  std::string_view for_caller;
  std::string_view for_node;
};

constexpr std::array<Wording, kRefusalKinds> kWordings = {{
    {"another version of farlist listens there", "it runs another version of farlist"},
    {"a node of another cluster listens there", "it wants a node of another cluster"},
    {"another node listens there", "it wants another node"},
    {"another incarnation of the node listens there", "it wants another incarnation of this node"},
    {"the node that listens there is on another machine", "it wants a node on another machine"},
    {"it needs the cluster's secret, and none was given: name its file in FARLIST_SECRET_FILE",
     "it has no secret"},
    {"it has no secret, and one was given", "it has a secret, and this node has none"},
    {"its secret is not the one given", "it has the wrong secret"},
    {"what listens there is not farlist, or the handshake was tampered with",
     "it is not farlist, or its handshake was tampered with or replayed"},
}};

}  // namespace

std::string_view tell_caller(Refusal refusal) {
  return kWordings[static_cast<size_t>(refusal)].for_caller;
}

void RefusalLog::refused(const std::string& caller, Refusal refusal) {
  const auto index = static_cast<size_t>(refusal);
  log::warn(given_[index], "Refused {}: {}.", caller, kWordings[index].for_node);
}

void RefusalLog::was_refused(const std::string& node, Refusal refusal) {
  log::warn(received_[static_cast<size_t>(refusal)], "Cannot link to {}: {}.", node,
            tell_caller(refusal));
}

}  // namespace farlist::fabric
