#include "directory/records.h"

#include <concepts>

#include "base/decimal.h"

namespace farlist::records {
namespace {

// farlist 0.1.0 checks no version: it reads the settings' first six fields and ignores the rest.
// These six values make it fail before it touches anything. A client cannot open the shared memory,
// whose name explains why in the error, and a node cannot cut its memory into regions of one byte.
constexpr std::string_view kForUnversionedPrograms =
    "shm\t1\t0\t(this cluster needs a newer version of farlist)\ttrue\t0\t";

bool parse(std::string_view field, std::integral auto& number) {
  return parse_decimal(field, number);
}

bool parse(std::string_view field, bool& flag) {
  flag = field == "true";
  return flag || field == "false";
}

bool parse(std::string_view field, std::string& text) {
  text = field;
  return true;
}

bool parse(std::string_view field, TransportKind& transport) {
  transport = field == "shm" ? TransportKind::kShm : TransportKind::kTcp;
  return field == "shm" || field == "tcp";
}

bool parse(std::string_view field, ProcessIdentity& process) {
  const std::optional<ProcessIdentity> parsed = ProcessIdentity::parse(std::string(field));
  if (parsed) process = *parsed;
  return parsed.has_value();
}

// Fields beyond those asked for are ignored, so that a later version may add some.
bool parse_fields(std::string_view text, auto&... fields) {
  const auto next = [&text] {
    const std::string_view field = text.substr(0, text.find('\t'));
    text.remove_prefix(std::min(field.size() + 1, text.size()));
    return field;
  };
  return (parse(next(), fields) && ...);
}

tl::unexpected<std::string> damaged(const Record& record) {
  return failure("the directory's record {} is damaged", record.key);
}

}  // namespace

std::string node_key(NodeId node) { return fmt::format("{}{}", kNodePrefix, node); }
std::string home_key(HomeId home) { return fmt::format("{}{}", kHomePrefix, home); }

std::string encode(const ClusterSettings& settings) {
  return fmt::format("{}{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}", kForUnversionedPrograms,
                     settings.layout_version, settings.wire_version, settings.cluster_id,
                     name_of(settings.transport), settings.region_bytes, settings.latency,
                     settings.shm_name, settings.bootstrapped, settings.relay_columns,
                     settings.relay_always);
}

// A later version may add fields, but must keep these, so that this one can report the mismatch.
Answer<ClusterSettings> decode_settings(const Record& record) {
  ClusterSettings settings;
  std::string relay_always;  // Missing before wire version 4.
  const auto parse_after = [&](size_t skipped, auto&... first) {
    return parse_fields(std::string_view(record.value).substr(skipped), first...,
                        settings.transport, settings.region_bytes, settings.latency,
                        settings.shm_name, settings.bootstrapped, settings.relay_columns,
                        relay_always);
  };
  const bool parsed = record.value.starts_with(kForUnversionedPrograms)
                          ? parse_after(kForUnversionedPrograms.size(), settings.layout_version,
                                        settings.wire_version, settings.cluster_id)
                          : parse_after(0);
  if (!parsed) return damaged(record);
  settings.relay_always = relay_always == "true";
  return settings;
}

std::string encode(const Registration& registration) {
  const NodeInfo& node = registration.node;
  return fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}", node.machine, node.endpoint,
                     node.incarnation, node.regions, node.draining,
                     registration.process.to_string(), node.missed_calls, node.ended);
}

Answer<Registration> decode_registration(const Record& record) {
  Registration registration;
  NodeInfo& node = registration.node;
  node.revision = record.version;
  if (!parse(std::string_view(record.key).substr(kNodePrefix.size()), node.id) ||
      node.id >= fabric::kMaxNodes ||
      !parse_fields(record.value, node.machine, node.endpoint, node.incarnation, node.regions,
                    node.draining, registration.process, node.missed_calls, node.ended)) {
    return damaged(record);
  }
  return registration;
}

std::string encode(const Placement& placement) {
  return fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}", placement.primary.node, placement.primary.region,
                     placement.mirror.node, placement.mirror.region, placement.nonce,
                     placement.standby.node, placement.standby.region);
}

Answer<HomeId> decode_home(const Record& record) {
  HomeId home = 0;
  if (!parse(std::string_view(record.key).substr(kHomePrefix.size()), home) || home >= kMaxHomes) {
    return damaged(record);
  }
  return home;
}

Answer<Placement> decode_placement(const Record& record) {
  Placement placement{.epoch = static_cast<uint32_t>(record.version)};
  if (record.version != 0 &&
      !parse_fields(record.value, placement.primary.node, placement.primary.region,
                    placement.mirror.node, placement.mirror.region, placement.nonce,
                    placement.standby.node, placement.standby.region)) {
    return damaged(record);
  }
  return placement;
}

}  // namespace farlist::records
