#pragma once

#include "base/no_fork.h"

namespace farlist {

// OpenSSL frees its globals at exit, if the application has started it before farlist could turn
// that off. Other threads may be at work then, and a global client is destroyed only later. So
// OpenSSL is called only while one of these exists and is true, and an exit waits for that to end.
// It must not be held across a wait for the network.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();

  explicit operator bool() const { return is_allowed_; }

 private:
  NoFork no_fork_;  // So a child inherits neither OpenSSL's locks nor this use.
  bool is_allowed_ = false;
};

}  // namespace farlist
