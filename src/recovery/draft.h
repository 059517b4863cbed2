// The directory that one run of `recover` is writing, in whatever state etcd had.
//
// All its writes are guarded by its request, which the next run replaces. So of two runs on one
// etcd only the later can finish, however long the earlier has paused.
#pragma once

#include <memory>

#include "membership/plea.h"
#include "membership/waiting.h"
#include "recovery/reports.h"

namespace farlist::recovery {

class Draft {
 public:
  // Asks the nodes to report. `unheeding` is a store of Heed::kNothing.
  static Answer<Draft> begin(std::unique_ptr<Store> unheeding);
  // Withdraws the request, so that nodes which start later do not answer it.
  void end();

  Answer<void> collect_reports(Report& all) {
    return recovery::collect_reports(*store_, request_, all);
  }
  Answer<Waiters> survey_waiters(const Waiters::Filter& of_interest) {
    return Waiters::survey(*store_, of_interest);
  }
  Answer<std::vector<OpenPlea>> open_pleas() { return OpenPlea::list(*store_); }
  Answer<void> check_not_overtaken();

  Answer<Record> get(std::string_view key);
  Answer<std::vector<Record>> list(std::string_view prefix);
  // Gives each key the record's value and version, or its next version if that is zero.
  Answer<void> put(std::span<const Record> wanted);

  Answer<uint64_t> generation();  // J5
  Answer<void> begin_generation(uint64_t generation);

 private:
  Draft(std::unique_ptr<Store> store, Record request)
      : store_(std::move(store)), request_(std::move(request)) {}

  Answer<void> put_bundle(std::span<const Record> wanted);

  std::unique_ptr<Store> store_;
  Record request_;
};

}  // namespace farlist::recovery
