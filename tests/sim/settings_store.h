#pragma once

#include <functional>

#include "directory/cluster_directory.h"

namespace farlist::sim {

// Holds the settings, which are all that a closure needs of the store. Each call is a step.
class SettingsStore final : public Store {
 public:
  SettingsStore(Record& settings, std::function<void()> take_step)
      : settings_(settings), take_step_(std::move(take_step)) {}

  Answer<Record> get(std::string_view /*key*/) override {
    take_step_();
    return settings_;
  }
  Answer<std::vector<Record>> list(std::string_view /*prefix*/) override {
    return failure("a closure lists nothing");
  }
  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    take_step_();
    if (!guards.empty() && guards.front() != settings_) return {};
    const auto& [key, value, version] = records.front();
    if (version == settings_.version) settings_ = {key, value, version + 1};
    return std::vector{settings_};
  }

 private:
  Record& settings_;
  std::function<void()> take_step_;
};

}  // namespace farlist::sim
