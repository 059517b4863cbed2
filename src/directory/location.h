#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "directory/cluster_directory.h"

namespace farlist {

struct EtcdAccess;

// Where a cluster's directory and secret are, given what a user passed as --cluster: an etcd://
// URL, or the folder of a cluster on this machine.
class Location {
 public:
  // The names of some files in a cluster's folder. The first holds an etcd:// URL, or the path of
  // the embedded store.
  static constexpr std::string_view kStoreAddressFile = "directory";
  static constexpr std::string_view kSecretFile = "secret";
  static constexpr std::string_view kShmNameFile = "shm-name";
  static constexpr std::string_view kProcessesFolder = "processes";

  // Refuses a folder that another user could change (base/trust.h).
  static Answer<Location> resolve(const std::string& cluster);

  bool on_etcd() const;
  // Each member as HOST:PORT, or none if the store is not etcd.
  std::vector<std::string> etcd_members() const;
  // These two require `on_etcd`.
  std::string etcd_root() const;
  EtcdAccess etcd_access() const;
  // The cluster's folder, or an empty path if the user gave a URL.
  const std::filesystem::path& folder() const { return folder_; }
  // Where nodes of this host keep their life locks (membership/life_lock.h).
  std::filesystem::path place_of_locks() const {
    return folder_.empty() ? "/dev/shm" : folder_ / kProcessesFolder;
  }
  // The secret is for asking the council (council.h).
  Answer<std::unique_ptr<Store>> open_store(const std::string& secret_file = "",
                                            Heed::Kind heed = Heed::kCouncil) const;
  Answer<std::unique_ptr<ClusterDirectory>> open_directory(const std::string& secret_file = "",
                                                           Heed::Kind heed = Heed::kCouncil) const;

  // Reads `file` if it is given, else $FARLIST_SECRET_FILE, else the folder's own secret. Returns
  // an empty string if there is none of these. While the secret is being changed, it has two lines.
  Answer<std::string> read_secret(std::string file) const;

 private:
  std::filesystem::path folder_;
  std::string store_address_;
};

// While this lives, `read_secret` gives the whole process what that file held at first. A server
// goes on demanding the secret that it began with, so its later connections must use the same.
// There may be one at a time.
class HeldSecret {
 public:
  HeldSecret(std::string file, std::string secret);
  HeldSecret(const HeldSecret&) = delete;
  HeldSecret& operator=(const HeldSecret&) = delete;
  ~HeldSecret();
};

// Shorthand for those who need nothing else of the location.
Answer<std::unique_ptr<ClusterDirectory>> open_directory(const std::string& cluster,
                                                         const std::string& secret_file = "",
                                                         Heed::Kind heed = Heed::kCouncil);

}  // namespace farlist
