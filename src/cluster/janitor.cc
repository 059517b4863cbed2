#include "cluster/janitor.h"

#include "client/connect.h"
#include "cluster/folder.h"
#include "cluster/panel.h"

namespace farlist {

Answer<void> serve_as_janitor(const std::string& cluster, const Options& options,
                              std::optional<size_t> index) {
  const Answer<Panel> panel =
      index ? Folder(cluster).shm_name().and_then(Panel::open) : Panel::unshared();
  FARLIST_TRY(panel);
  const std::atomic<bool>& cut_off = panel->of_janitor(index.value_or(0)).cut_off;
  const Answer<std::unique_ptr<Engine>> engine =
      connect_engine(cluster, options, Purpose::kUse, &cut_off);
  FARLIST_TRY(engine);
  (*engine)->become_janitor();
  for (;;) {
    if (!(*engine)->poll()) (*engine)->wait(kSecond);
  }
}

}  // namespace farlist
