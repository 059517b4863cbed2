#include "directory/location.h"

#include <fcntl.h>

#include <algorithm>
#include <functional>
#include <mutex>
#include <optional>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/files.h"
#include "base/trust.h"
#include "directory/checked_store.h"
#include "directory/embedded_store.h"
#include "directory/etcd_store.h"

namespace farlist {
namespace {

struct Held {
  std::string file;
  std::string secret;
};
std::mutex holding;
std::optional<Held> held;

std::optional<std::string> held_secret(const std::string& file) {
  const std::scoped_lock lock(holding);
  // Some callers name no file, and mean that of their process.
  if (!held || (!file.empty() && file != held->file)) return std::nullopt;
  return held->secret;
}

// Gives one a line, without comments. Raw random bytes are one secret, even if some of them are
// line feeds.
Answer<std::string> secrets_in(const std::string& file, const std::string& contents) {
  constexpr size_t kLeastBytes = 16;  // A recorded handshake allows guessing offline.
  const bool is_raw = std::ranges::any_of(contents, [](char letter) {
    return absl::ascii_iscntrl(letter) && !absl::ascii_isspace(letter);
  });
  std::vector<std::string> lines = absl::StrSplit(contents, '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  if (lines.size() > 1)
    std::erase_if(lines, [](const std::string& line) { return line.starts_with('#'); });
  if (is_raw) lines = {contents};
  if (lines.empty()) lines = {""};
  const auto has_words = [](const std::string& line) {
    return std::ranges::any_of(line, absl::ascii_isspace);
  };
  if (lines.size() == 2 && std::ranges::any_of(lines, has_words)) {  // Anybody could guess a title.
    return failure("{} has two lines, and one has a space. Begin it with # if it is no secret",
                   file);
  }
  if (lines.size() > 2) {
    return failure("{} has {} lines. It takes one secret, or two while that is being changed", file,
                   lines.size());
  }
  if (std::ranges::min(lines, {}, &std::string::size).size() < kLeastBytes) {
    return failure("{} secret in {} is shorter than {} bytes", lines.size() == 1 ? "the" : "a",
                   file, kLeastBytes);
  }
  return is_raw ? absl::BytesToHexString(contents) : fmt::format("{}", fmt::join(lines, "\n"));
}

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
  if (std::optional<std::string> secret = held_secret(file)) return std::move(*secret);
  if (file.empty()) file = environment("FARLIST_SECRET_FILE");
  if (file.empty() && !folder_.empty()) {
    file = folder_ / kSecretFile;
    FARLIST_TRY(open_own_file(file, O_RDONLY));
  }
  if (file.empty()) return "";
  return read_secret_file(file).and_then(std::bind_front(secrets_in, file));
}

HeldSecret::HeldSecret(std::string file, std::string secret) {
  const std::scoped_lock lock(holding);
  FARLIST_CHECK(!held);
  held = {std::move(file), std::move(secret)};
}

HeldSecret::~HeldSecret() {
  const std::scoped_lock lock(holding);
  held.reset();
}

Answer<std::unique_ptr<ClusterDirectory>> open_directory(const std::string& cluster,
                                                         const std::string& secret_file,
                                                         Heed::Kind heed) {
  return Location::resolve(cluster).and_then(
      [&](const Location& location) { return location.open_directory(secret_file, heed); });
}

}  // namespace farlist
