// Decoding the answers of etcd's JSON gateway. Another program may have taken a member's address,
// so nothing about an answer is assumed: any bytes give a value or an error.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "directory/http_reader.h"
#include "directory/store.h"

namespace farlist::etcd {

// The keys that a request has asked for.
struct Keys {
  std::string root;  // Goes before each key in etcd, and is left out of the records.
  std::string key;
  bool is_prefix = false;
};

// The token, which is fit for a header of HTTP.
Answer<std::string> decode_login(const HttpAnswer& answer);
// Gives only records that were asked for, and none twice.
Answer<std::vector<Record>> decode_range(const HttpAnswer& answer, const Keys& asked);
// For a transaction with a step for each key, which reads that key, or is itself a transaction that
// ends so. Gives exactly one record for each key, in their order. An absent one has version zero.
Answer<std::vector<Record>> decode_transaction(const HttpAnswer& answer, const std::string& root,
                                               std::span<const std::string> keys);
// Whether it is the answer to a transaction whose comparison failed, and which then did nothing.
bool is_declined(const HttpAnswer& answer);

}  // namespace farlist::etcd
