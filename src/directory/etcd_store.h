// A store for many machines: the keys under /farlist/NAME/ in etcd.
#pragma once

#include <memory>
#include <string_view>

#include "directory/council.h"
#include "directory/etcd_client.h"
#include "directory/store.h"

namespace farlist {

constexpr std::string_view kEtcdScheme = "etcd://";
// Of every cluster that `up` starts. No other can be on shared memory.
constexpr std::string_view kLocalName = "local";

// What goes before each key of the cluster at `url`.
std::string etcd_root_of(std::string_view url);

// `url` is etcd://HOST:PORT[,HOST:PORT...]/NAME. Sends nothing yet.
Answer<std::unique_ptr<Store>> open_etcd_store(std::string_view url, const EtcdAccess& access,
                                               const Heed& heed = {});

// All that such a store acts through, for the simulator to replace.
struct EtcdSurroundings {
  std::unique_ptr<EtcdCaller> caller;
  Hearing::Connect connect;
  etcd::Sightings& sightings;
  std::function<uint64_t()> draw;  // Random bits.
};

// `root` goes before each key.
std::unique_ptr<Store> make_etcd_store(EtcdSurroundings surroundings, std::string url,
                                       std::string root, Heed::Kind heed);

}  // namespace farlist
