// Gives every client in this program, janitors included, a slow link and a tracer.
#include "client/connect.h"
#include "slow_link.h"
#include "tracer.h"

namespace farlist::bench {
namespace {

class TracedLink final : public SlowLink {
 public:
  using SlowLink::SlowLink;

  void trace(const Scheduler& scheduler, Tracer& tracer) {
    scheduler_ = &scheduler;
    tracer_ = &tracer;
  }

  // Nothing but a reply can wake a task while the transport is polled.
  void poll(fabric::Receiver& receiver) override {
    const size_t before = scheduler_->woken().size();
    SlowLink::poll(receiver);
    for (const auto task : scheduler_->woken().subspan(before)) tracer_->note_reply(task);
  }

 private:
  const Scheduler* scheduler_ = nullptr;
  Tracer* tracer_ = nullptr;
};

std::unique_ptr<Engine> make_engine(std::unique_ptr<fabric::Transport> transport,
                                    std::unique_ptr<DirectoryRunner> directory,
                                    const EngineSettings& settings) {
  auto link = std::make_unique<TracedLink>(std::move(transport), ~settings.seed);
  TracedLink& traced = *link;
  auto engine = std::make_unique<Engine>(std::move(link), std::move(directory), settings);
  auto tracer = std::make_unique<Tracer>();
  traced.trace(engine->scheduler(), *tracer);
  engine->report_to(std::move(tracer));
  return engine;
}

[[gnu::constructor]] void install() { set_engine_factory(make_engine); }

}  // namespace
}  // namespace farlist::bench
