#include "client/exporter.h"

#include <exception>

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>

namespace farlist {
namespace {

class Source : public prometheus::Collectable {
 public:
  explicit Source(std::function<Metrics()> collect) : collect_(std::move(collect)) {}

  Metrics Collect() const override { return collect_(); }

 private:
  std::function<Metrics()> collect_;
};

}  // namespace

Exporter::Exporter() = default;
Exporter::Exporter(Exporter&&) noexcept = default;
Exporter::~Exporter() = default;

Answer<Exporter> Exporter::listen(const std::string& address, std::function<Metrics()> collect) {
  // A bare port would listen on every interface, and the endpoint asks for no secret.
  if (address.find(':') == std::string::npos) {
    return failure("the address for metrics must be HOST:PORT, not `{}`", address);
  }
  Exporter exporter;
  try {
    // With one thread scrapes take turns, and the timeout keeps a silent one from taking all turns.
    exporter.server_ = std::make_unique<prometheus::Exposer>(std::vector<std::string>{
        "listening_ports", address, "num_threads", "1", "request_timeout_ms", "2000"});
  } catch (const std::exception&) {
    return failure("cannot serve metrics on {}: it is taken, or not of this machine", address);
  }
  exporter.source_ = std::make_shared<Source>(std::move(collect));
  exporter.server_->RegisterCollectable(exporter.source_);
  return exporter;
}

int Exporter::port() const { return server_->GetListeningPorts().front(); }

}  // namespace farlist
