#include "sim/world.h"

#include <algorithm>
#include <cstring>

#include "slots/fan.h"

namespace farlist::sim {
namespace {

constexpr size_t divide_up(size_t a, size_t b) { return (a + b - 1) / b; }

Task<> bootstrap_cluster(Engine& engine, std::optional<bool>& bootstrapped) {
  Result<void> outcome = co_await engine.join();
  if (outcome) outcome = co_await engine.bootstrap();
  bootstrapped = outcome.has_value();
}

}  // namespace

uint32_t Shape::regions_per_node() const {
  return divide_up(regions, std::max<size_t>(2, machines - 1) * nodes_per_machine);
}

Geometry Shape::geometry() const {
  const size_t slot_bytes = (Geometry::kCatalogueSlot + 1 + slots_per_home) * Geometry::kSlotBytes;
  const uint32_t blocks =
      divide_up(slot_bytes, Geometry::kPageBytes) + fans_per_home + pages_per_home;
  return {blocks * Geometry::kPageBytes, pages_per_home, slots_per_home, fans_per_home};
}

World::World(uint64_t seed, const Shape& shape, bool traced)
    : shape_(shape), geometry_(shape.geometry()), timeline_(seed, traced) {}

bool World::found() {
  for (size_t i = 0; i < shape_.machines * shape_.nodes_per_machine; ++i) {
    add_node(i % shape_.machines);
  }
  std::optional<bool> bootstrapped;
  Process& founder = add_process({.latency = kMicrosecond});
  founder.spawn(bootstrap_cluster(founder.engine(), bootstrapped));
  timeline_.run_until([&] { return bootstrapped.has_value(); }, kSecond);
  founder.crash();
  if (bootstrapped != true) timeline_.fail("the cluster could not be bootstrapped");
  return !timeline_.stopped();
}

Node& World::add_node(size_t machine) {
  machines_ = std::max(machines_, machine + 1);
  return network_.add_node(machine, shape_.regions_per_node(), geometry_.region_bytes());
}

Process& World::add_process(const Temperament& temperament) {
  return processes_.emplace_back(*this, processes_.size(), temperament);
}

NodeSet World::nodes_of(size_t machine) {
  NodeSet nodes;
  for (const Node& node : network_.nodes()) nodes[node.info.id] = node.machine == machine;
  return nodes;
}

Node::State World::state_of(size_t machine) {
  return std::ranges::find(network_.nodes(), machine, &Node::machine)->state;
}

void World::set_state(size_t machine, Node::State state) {
  constexpr std::array kWords{"is up", "freezes", "dies"};
  if (state == state_of(machine)) return;
  timeline_.trace("m{} {}", machine, kWords[state]);
  deaths_ += static_cast<size_t>(state == Node::kDead);
  for (Node& node : network_.nodes()) {
    if (node.machine == machine) network_.set_state(node, state);
  }
}

Slot World::slot(Site site, Pointer pointer) {
  Slot slot{.self = pointer};
  const Address block =
      pointer.is_stone() ? pointer.fan().address(geometry_.fans()) : slot_word(pointer, 0);
  std::memcpy(static_cast<void*>(&slot), &words(site)[block.offset / kWordBytes],
              Slot::kWords * kWordBytes);
  if (pointer.is_stone()) {
    slot.link = Link(words(site)[link_of(pointer).offset / kWordBytes]);
    slot.key = Slices{slot.key, slot.value}.key_of(pointer.stone());
  }
  return slot;
}

Page World::page(Site site, Pointer pointer) {
  Page page;
  page.self = pointer;
  std::memcpy(static_cast<void*>(static_cast<PageWords*>(&page)),
              &words(site)[Page::word(pointer, 0).offset / kWordBytes], Page::kWords * kWordBytes);
  return page;
}

bool World::sound(HomeId home) {
  const auto open = [&](const Copy& copy) {
    return copy.site.exists() && node(copy.site).state == Node::kUp &&
           node(copy.site).key(copy.site.region) == copy.key;
  };
  return open(route(home).primary()) && open(route(home).mirror());
}

bool World::anything_lost() const {
  return std::ranges::any_of(registry_.placements(), &Placement::lost);
}

Task<> join(Process& process) {
  for (;;) {
    const Result<void> joined = co_await process.engine().join();
    if (joined) co_return;
    co_await process.engine().scheduler().sleep(20 * kMillisecond);
  }
}

}  // namespace farlist::sim
