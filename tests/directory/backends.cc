#include "backends.h"

#include <cstdlib>

#include "base/check.h"
#include "base/wait_until.h"
#include "directory/embedded_store.h"
#include "directory/etcd_store.h"
#include "local/local_etcd.h"
#include "local/ports.h"

namespace farlist {
namespace {

// A folder, and an etcd in it from the first time that a test wants one.
class Scratch {
 public:
  static Scratch& get() {
    static Scratch scratch;
    return scratch;
  }

  Scratch() : folder_(testing::TempDir() + "farlist-directory-XXXXXX") {
    FARLIST_CHECK(mkdtemp(folder_.data()) != nullptr);
  }
  ~Scratch() {
    FARLIST_CHECK(kill_all(members_));
    std::filesystem::remove_all(folder_);
  }

  std::string fresh_file() { return fmt::format("{}/store{}", folder_, ++stores_); }
  std::string fresh_url() {
    if (members_.empty()) start_etcd();
    return fmt::format("{}{}", url_, ++stores_);
  }

 private:
  void start_etcd() {
    Ports ports;
    const std::vector<std::string> clients = ports.draw(kEtcdMembers).value();
    const EtcdPeers peers = EtcdPeers::at(ports.draw(kEtcdMembers).value());
    for (const auto& command : etcd_commands(folder_, clients, peers, std::nullopt)) {
      members_.push_back(
          Process::spawn(command, folder_ + "/etcd.log", ChildLifetime::kTied).value());
    }
    url_ = local_etcd_url(clients);
    const auto store = open_etcd_store(url_, {}).value();
    FARLIST_CHECK(wait_until(60 * kSecond, [&] { return store->get("any").has_value(); }));
  }

  std::string folder_;
  std::string url_;
  std::vector<Process> members_;
  int stores_ = 0;
};

}  // namespace

std::string make_embedded_store() {
  std::string path = Scratch::get().fresh_file();
  FARLIST_CHECK(create_embedded_store(path));
  return path;
}

std::string make_etcd_url() { return Scratch::get().fresh_url(); }

void BackendTest::SetUp() {
  address_ = GetParam() == DirectoryKind::kEtcd ? make_etcd_url() : make_embedded_store();
}

std::unique_ptr<Store> BackendTest::connect() const {
  if (GetParam() == DirectoryKind::kEtcd) return open_etcd_store(address_, {}).value();
  return open_embedded_store(address_).value();
}

std::string name_backend(const testing::TestParamInfo<DirectoryKind>& info) {
  return info.param == DirectoryKind::kEtcd ? "Etcd" : "Embedded";
}

}  // namespace farlist
