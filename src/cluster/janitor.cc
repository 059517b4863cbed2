#include "cluster/janitor.h"

#include "client/connect.h"

namespace farlist {

Answer<void> serve_as_janitor(const std::string& cluster, const Options& options) {
  const Answer<std::unique_ptr<Engine>> engine = connect_engine(cluster, options, Purpose::kUse);
  FARLIST_TRY(engine);
  (*engine)->become_janitor();
  for (;;) {
    if (!(*engine)->poll()) (*engine)->wait(kSecond);
  }
}

}  // namespace farlist
