#pragma once

#include <memory>
#include <string>

#include "base/answer.h"
#include "client/meter.h"

namespace farlist {

// A meter that serves a client's waits, errors and Stats to Prometheus at HOST:PORT.
Answer<std::unique_ptr<Meter>> export_client_metrics(const std::string& address);

}  // namespace farlist
