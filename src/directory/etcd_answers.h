// Decoding the answers of etcd's JSON gateway. Another program may have taken a member's address,
// so nothing about an answer is assumed: any bytes give a value or an error.
#pragma once

#include <set>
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

struct Stored : Record {
  uint64_t revision = 0;  // Of all of etcd, when this was put.
};

// The answer to a transaction.
struct Reply {
  uint64_t etcd_id = 0;                    // Of the cluster of etcd that the member belongs to.
  bool succeeded = false;                  // Whether the comparisons held.
  std::vector<std::vector<Stored>> reads;  // For each step. Only what it asked for, and none twice.
};

// Fails unless it is etcd that has answered, and without an error.
Answer<void> check_served(const HttpAnswer& answer);
// The kinds of alarm that any member has raised, each a word in capitals.
Answer<std::set<std::string>> decode_alarms(const HttpAnswer& answer);
// The token, which is fit for a header of HTTP.
// The token is empty if etcd has its passwords turned off.
Answer<std::string> decode_login(const HttpAnswer& answer);
// For a transaction whose steps are `asked` if its comparisons hold, and `otherwise` if not. Each
// step reads its keys, or is itself a transaction that ends so.
Answer<Reply> decode_transaction(const HttpAnswer& answer, std::span<const Keys> asked,
                                 std::span<const Keys> otherwise);

}  // namespace farlist::etcd
