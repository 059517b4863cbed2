// A store for many machines: the keys under /farlist/NAME/ in etcd.
#pragma once

#include <memory>
#include <string_view>

#include "directory/etcd_client.h"
#include "directory/store.h"

namespace farlist {

constexpr std::string_view kEtcdScheme = "etcd://";

// `url` is etcd://HOST:PORT[,HOST:PORT...]/NAME. Sends nothing yet.
Answer<std::unique_ptr<Store>> open_etcd_store(std::string_view url, const EtcdAccess& access,
                                               const Heed& heed = {});

}  // namespace farlist
