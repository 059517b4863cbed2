#include "directory/location.h"

#include <fcntl.h>

#include <absl/strings/str_split.h>

#include "base/files.h"
#include "base/trust.h"
#include "directory/checked_store.h"
#include "directory/embedded_store.h"
#include "directory/etcd_store.h"

namespace farlist {
namespace {

// A scheme and a port both need a colon, which few folders have in their names.
bool resembles_url(const std::string& cluster) {
  return cluster.find(':') != std::string::npos || cluster.starts_with("etcd//");
}

}  // namespace

Answer<Location> Location::resolve(const std::string& cluster) {
  Location location;
  if (cluster.starts_with(kEtcdScheme)) {
    location.store_address_ = cluster;
    return location;
  }
  const std::filesystem::path file = std::filesystem::path(cluster) / kStoreAddressFile;
  if (std::error_code error; !exists(file, error) && !error) {
    if (resembles_url(cluster)) {
      return failure("{} is neither a cluster's folder nor etcd://HOST:PORT[,HOST:PORT...]/NAME",
                     cluster);
    }
    return failure("there is no cluster in {0}; `farlist up --cluster {0} --nodes 3` starts one",
                   cluster);
  }
  const Answer<std::filesystem::path> folder = trusted_folder(cluster);
  FARLIST_TRY(folder);
  location.folder_ = *folder;
  return read_own_file(*folder / kStoreAddressFile).map([&](std::string address) {
    location.store_address_ = std::move(address);
    return location;
  });
}

bool Location::on_etcd() const { return store_address_.starts_with(kEtcdScheme); }

std::vector<std::string> Location::etcd_members() const {
  if (!on_etcd()) return {};
  const std::string rest = store_address_.substr(kEtcdScheme.size());
  return absl::StrSplit(rest.substr(0, rest.find('/')), ',');
}

std::string Location::etcd_root() const { return etcd_root_of(store_address_); }

// The etcd that `up` starts needs no credentials, so those in the environment are not used for it.
EtcdAccess Location::etcd_access() const {
  return folder_.empty() ? EtcdAccess::from_environment() : EtcdAccess{.is_local = true};
}

Answer<std::unique_ptr<Store>> Location::open_store(const std::string& secret_file,
                                                    Heed::Kind heed) const {
  if (!on_etcd()) return open_embedded_store(store_address_).map(refuse_unreadable);
  return open_etcd_store(store_address_, etcd_access(), {heed, read_secret(secret_file)})
      .map(refuse_unreadable);
}

Answer<std::unique_ptr<ClusterDirectory>> Location::open_directory(const std::string& secret_file,
                                                                   Heed::Kind heed) const {
  return open_store(secret_file, heed).map([](std::unique_ptr<Store> store) {
    return std::make_unique<ClusterDirectory>(std::move(store));
  });
}

Answer<std::string> Location::read_secret(std::string file) const {
  constexpr size_t kLeastBytes = 16;  // A recorded handshake allows guessing offline.
  if (file.empty()) file = environment("FARLIST_SECRET_FILE");
  if (file.empty() && !folder_.empty()) {
    file = folder_ / kSecretFile;
    FARLIST_TRY(open_own_file(file, O_RDONLY));
  }
  if (file.empty()) return "";
  Answer<std::string> secret = read_secret_file(file);
  if (secret && secret->size() < kLeastBytes) {
    return failure("the secret in {} is shorter than {} bytes", file, kLeastBytes);
  }
  return secret;
}

Answer<std::unique_ptr<ClusterDirectory>> open_directory(const std::string& cluster,
                                                         const std::string& secret_file,
                                                         Heed::Kind heed) {
  return Location::resolve(cluster).and_then(
      [&](const Location& location) { return location.open_directory(secret_file, heed); });
}

}  // namespace farlist
