"""The faults, and what must hold while each lasts and once it is over."""

import contextlib
import itertools
import operator
import shutil
import signal
import time
from collections import Counter

import record
from processes import Node, Violation, wait_until

PROOF_STEPS = 5  # Updates, and batches of walks, on each list.
GIVEN_UP_AFTER_S = 4  # About how long a node must be silent before a home goes on with one copy.


class Faults:
    def __init__(self, cluster, log):
        self.cluster, self.random, self.log = cluster, cluster.random, log
        self.counts = Counter()
        self.latest = "the start"
        self.loss_ns = 0
        self.new_numbers = itertools.count(cluster.options.nodes)

    def deck(self):
        deck = [self.kill_trader, self.pause_trader, self.stutter_trader, self.doze_traders]
        if len(self.cluster.machines) == 2:
            deck += self.faults_of_a_pair()
        elif self.cluster.machines:
            deck += self.faults_with_a_spare_machine()
        if self.cluster.drive:
            deck += self.power_cuts()
        if self.cluster.options.faults:
            deck = [getattr(self, name) for name in self.cluster.options.faults]
        self.random.shuffle(deck)
        return deck

    def faults_with_a_spare_machine(self):
        deck = [self.kill_janitors, self.pause_janitors, self.kill_machine, self.pause_machine,
                self.bounce_node, self.stutter_node, self.kill_machine_and_repairers,
                self.drain_node, self.pause_two_machines, self.outlast_trader]
        if len(self.cluster.machines) == 3:
            deck += [self.leave_one_machine]
        if self.cluster.with_role("etcd"):
            deck += [self.kill_etcd_leader, self.pause_etcd_leader, self.pause_etcd_majority]
        if self.cluster.network:
            deck += [self.cut_both_ways, self.cut_inbound, self.cut_outbound, self.cut_one_link,
                     self.cut_from_etcd, self.lose_packets, self.jump_clock]
        return deck + self.faults_of_addresses() + self.faults_of_long_runs()

    def faults_of_long_runs(self):
        """An operator's doings, which take too long for a run without --seconds."""
        if not self.cluster.options.seconds or self.cluster.options.shared_pids:
            return []
        return [self.restart_in_order] + ([self.retire_paused_node, self.lose_etcd] if self.cluster.network else [])

    def faults_of_a_pair(self):
        """With one of two machines away there are no updates, so the other faults do not apply."""
        deck = [self.kill_janitors, self.pause_janitors, self.bounce_node, self.stutter_node,
                self.leave_one_machine, self.pause_two_machines]
        return deck + ([self.cut_client_then_crash] if self.cluster.network else [])

    def power_cuts(self):
        deck = [self.cut_power, self.cut_power_of_some, self.cut_power_twice, self.cut_power_and_lose_etcd]
        return deck + ([self.cut_power_and_put_a_disk_back] if len(self.cluster.machines) > 2 else [])

    def faults_of_addresses(self):
        if not all(getattr(node, "listen", None) for node in self.cluster.with_role("node")):
            return []
        return [self.reuse_addresses, self.swap_addresses, self.take_id_of_paused_node]

    def inject(self, fault):
        if self.cluster.machines:
            self.await_mirrors()
        self.latest = fault.__name__
        self.log(self.latest)
        self.counts[self.latest] += 1
        fault()
        self.require_alive()

    # What must hold.

    def require_alive(self):
        for process in self.cluster.processes:
            if not process.is_alive():
                pid = getattr(process, "child", process).pid
                codes = [child.wait() for child in self.cluster.children if child.pid == pid]
                raise Violation(f"{process.name} died unprovoked, with status {codes or 'unknown'}")

    def await_progress(self, struck=()):
        """Every trader that was spared goes on updating and walking every list."""
        spared = [trader for trader in self.cluster.with_role("trader") if trader not in struck]
        for trader, before in [(trader, trader.progress().steps) for trader in spared]:
            wait_until(lambda: min(map(operator.sub, trader.progress().steps, before)) >= PROOF_STEPS,
                       f"{trader.name} makes progress on every list")

    def await_walks(self, struck=()):
        """Every trader that was spared goes on walking every list, though it may not update any."""
        spared = [trader for trader in self.cluster.with_role("trader") if trader not in struck]
        for trader, before in [(trader, trader.progress().walks) for trader in spared]:
            wait_until(lambda: min(map(operator.sub, trader.progress().walks, before)) >= PROOF_STEPS,
                       f"{trader.name} walks every list")

    def await_day_trading(self):
        """Or the judge would have nothing to say of the day books."""
        wait_until(self.day_inserts, "a day trader has entered an order")

    def await_mirrors(self, away=None):
        nodes = self.cluster.with_role("node")

        def mirrored():
            status = self.cluster.status()
            if not status:
                return False
            if status["homes_lost"]:
                raise Violation("a home is lost, though only one machine failed at a time")
            listed = {row["id"] for row in status["nodes"]}
            # The check touches no node of a cluster that it was given, so all of those must be up.
            running = {node.number for node in nodes if node.machine != away} if nodes else listed
            return status["homes_without_mirror"] == 0 and running <= listed and all(
                row["state"] == ("up" if row["id"] in running else "down") for row in status["nodes"])

        # Twice, since `status` is no snapshot.
        wait_until(lambda: mirrored() and mirrored(), "every home is mirrored")

    def await_share(self, nodes):
        """Until these nodes hold copies, and then until the janitors have visited every node."""
        def hold_copies():
            rows = (self.cluster.status() or {}).get("nodes", [])
            return {node.number for node in nodes} <= {row["id"] for row in rows if row["homes"]}

        wait_until(hold_copies, f"{nodes[0].name} holds copies")
        time.sleep(3)

    def hold(self, struck, machine=None):
        """Ends a fault in the midst of the others' reaction, or shows that they get over it."""
        if self.random.random() < 0.5:
            time.sleep(10 ** self.random.uniform(-2, 0.5))
            return
        self.await_progress(struck)
        if machine:
            self.await_mirrors(away=machine)
            self.await_progress(struck)

    # Means.

    def any(self, role):
        return self.random.choice(self.cluster.with_role(role))

    def total_slots(self):
        wait_until(self.cluster.status, "`status` answers")
        return self.cluster.last_status["slots"]["total"]

    def day_inserts(self):
        return sum(record.read_progress(path).inserts for path in self.cluster.folder.glob("records/*-days.calls"))

    def processes_on(self, machine):
        return [process for process in self.cluster.processes if process.machine == machine]

    def nodes_on(self, machine):
        return [node for node in self.cluster.with_role("node") if node.machine == machine]

    def strike(self, processes, number):
        self.log(f"  {number.name} {' '.join(process.name for process in processes)}")
        for process in processes:
            process.send(number)

    @contextlib.contextmanager
    def killed(self, processes):
        self.strike(processes, signal.SIGKILL)
        for process in processes:
            process.end()
        yield processes
        self.log("  restart")
        for process in processes:
            process.restart()

    @contextlib.contextmanager
    def paused(self, processes):
        self.strike(processes, signal.SIGSTOP)
        yield processes
        self.strike(processes, signal.SIGCONT)

    def stutter(self, process):
        self.log(f"  {process.name}")
        for _ in range(20):
            process.send(signal.SIGSTOP)
            time.sleep(10 ** self.random.uniform(-3, -0.5))
            process.send(signal.SIGCONT)
            time.sleep(self.random.uniform(0, 0.02))

    # Clients.

    def kill_trader(self):
        with self.killed([self.any("trader")]) as struck:
            self.await_progress(struck)

    def pause_trader(self):
        with self.paused([self.any("trader")]) as struck:
            self.await_progress(struck)

    def stutter_trader(self):
        self.stutter(self.any("trader"))

    def doze_traders(self):
        """They wake to cancel their latest inserts just as others begin to reuse that memory."""
        for _ in range(3):
            traders = self.cluster.with_role("trader")
            with self.paused(self.random.sample(traders, len(traders) // 2)):
                time.sleep(self.random.uniform(0.2, 1.5))
            time.sleep(0.2)

    def outlast_trader(self):
        """Holds a trader until the others have inserted more entries than there are slots."""
        slots = self.total_slots()
        traders = self.cluster.with_role("trader")

        def inserts():
            return sum(trader.progress().inserts for trader in traders) + self.day_inserts()

        with self.paused([self.any("trader")]):
            goal = inserts() + slots
            while (so_far := inserts()) < goal:
                wait_until(lambda: inserts() > so_far + 1000, "memory is reused behind a pause")

    def some_janitors(self):
        return self.random.sample(self.cluster.with_role("janitor"), self.random.randint(1, 2))

    def kill_janitors(self):
        with self.killed(self.some_janitors()) as struck:
            self.hold(struck)

    def pause_janitors(self):
        with self.paused(self.some_janitors()) as struck:
            self.hold(struck)

    # Machines.

    def kill_machine(self):
        machine = self.any("node").machine
        with self.killed(self.processes_on(machine)) as struck:
            self.hold(struck, machine)

    def pause_machine(self):
        machine = self.any("node").machine
        with self.paused(self.processes_on(machine)) as struck:
            self.hold(struck, machine)

    def bounce_node(self):
        """It may be back, empty, before anybody has missed it."""
        with self.killed([self.any("node")]):
            pass
        self.await_progress()

    def stutter_node(self):
        self.stutter(self.any("node"))

    def kill_machine_and_repairers(self):
        """Clients that may be in the middle of the repair freeze, and wake when it is long done."""
        machine = self.any("node").machine
        with self.killed(self.processes_on(machine)) as dead:
            time.sleep(10 ** self.random.uniform(-3, -1))
            clients = self.cluster.with_role("janitor") + self.cluster.with_role("trader")[2:]
            with self.paused([client for client in clients if client not in dead]) as frozen:
                self.await_progress(dead + frozen)
                self.await_mirrors(away=machine)

    def drain_node(self):
        number = self.any("node").number
        self.cluster.farlist("drain", "--node", number, "--wait-s", 120)
        self.cluster.farlist("drain", "--node", number, "--undo")

    def restart_in_order(self):
        """Every node gets one SIGTERM, and nobody waits for the mirrors in between."""
        nodes = self.cluster.with_role("node")
        for node in self.random.sample(nodes, len(nodes)):
            self.log(f"  {node.name}")
            node.end(signal.SIGTERM)
            if node.child.returncode != 0:
                raise Violation(f"{node.name} ended with {node.child.returncode}")
            node.restart()
        self.await_progress()

    def retire_paused_node(self):
        """It wakes among the clients that knew it, and must answer none of them."""
        node = self.any("node")
        with self.paused([node]):
            self.cluster.farlist("retire", "--node", node.number)
        self.await_progress()
        with self.killed([node]):
            pass

    def fill_memory(self):
        """Takes every free slot for a list of its own, and gives them back."""
        self.cluster.create_lists("outside.ballast")
        with self.cluster.shell() as ask:
            name, inserts = f"outside.ballast {self.counts.total()} 0", []
            while inserts[-1:] != ["full"]:
                inserts.append(ask(f"insert {name} {len(inserts)} 1"))
            time.sleep(2)  # For the traders to run into it.
            self.log(f"  {dict(Counter(inserts))}")
            for number, inserted in enumerate(inserts):
                cancelled = ask(f"cancel {name} {number}")
                if (inserted, cancelled) in (("ok", "absent"), ("full", "ok")):
                    raise Violation(f"{name} {number}: insert {inserted}, but cancel {cancelled}")
        self.await_progress()

    def leave_one_machine(self):
        """All others die, with the mirrors rebuilt while they can be. The last must serve reads."""
        *doomed, last_doomed, _ = self.random.sample(self.cluster.machines, len(self.cluster.machines))
        with contextlib.ExitStack() as dead:
            for machine in doomed:
                dead.enter_context(self.killed(self.nodes_on(machine)))
                self.await_mirrors(away=machine)
            dead.enter_context(self.killed(self.nodes_on(last_doomed)))
            self.await_walks()
            self.cluster.farlist("dump", self.cluster.folder / "dump")
        self.await_progress()

    # Addresses and ids that pass from one node to another.

    def reuse_addresses(self):
        """A machine dies for good, and a new one, with new node ids, listens where it did."""
        machine = self.any("node").machine
        with self.killed(self.nodes_on(machine)) as nodes:
            self.hold(nodes, machine)
            for node in nodes:
                node.number = next(self.new_numbers)
                node.label = f"heir{nodes[0].number}"
        self.await_share(nodes)
        self.await_progress()

    def swap_addresses(self):
        """Two machines die in turn, and the nodes of each come back where the other's were."""
        first, second = self.nodes_of_two_machines()
        if len(first) != len(second):
            return
        with self.killed(second):
            self.await_mirrors(away=second[0].machine)
            with self.killed(first):
                for one, other in zip(first, second):
                    one.number, other.number = other.number, one.number
                    one.label, other.label = other.label, one.label
            self.await_share(first)  # Meanwhile the dead nodes' records name their addresses.
        self.await_progress()

    def take_id_of_paused_node(self):
        """A second process starts under its id, at another address. When it wakes it must exit."""
        node = self.any("node")
        with self.paused([node]):
            self.hold([node])
            successor = Node(self.cluster, node.number, node.machine,
                             self.cluster.new_address(node.machine), node.label)
            self.cluster.processes[self.cluster.processes.index(node)] = successor
            self.await_mirrors()
        wait_until(lambda: not node.is_alive(), f"the first {node.name} exits")
        self.await_progress()

    # Two machines at once, which is beyond the promise of survival.

    def nodes_of_two_machines(self):
        return map(self.nodes_on, self.random.sample(self.cluster.machines, 2))

    def pause_two_machines(self):
        """Nothing is lost, since both wake with their memory."""
        first, second = self.nodes_of_two_machines()
        with self.paused(first + second):
            time.sleep(self.random.uniform(0.1, 3))
        self.await_progress()

    def lose_machines(self):
        """Both come back empty. If they shared no home, another two are tried."""

        def lose_two():
            first, second = self.nodes_of_two_machines()
            with self.killed(first + second):
                time.sleep(self.random.uniform(0, 3))
            time.sleep(3)  # For the traders to run into the loss.
            return (self.cluster.status() or {}).get("homes_lost")

        self.loss_ns = time.monotonic_ns()
        wait_until(lose_two, "`status` owns up to a loss")
        # The homes that lost one copy and their standby wait for an operator.
        self.cluster.farlist("accept", "--loss")

    # Power, in a durable cluster. The traders keep theirs, and so know what was in doubt.

    @contextlib.contextmanager
    def without_power(self, hosts):
        """They go off at one instant or within a moment, and come back in any order."""
        servers = [one for one in self.cluster.processes if one.role != "trader" and one.machine in hosts]
        longest_gap_s = self.random.choice([0, 0.1])
        for host in self.random.sample(hosts, len(hosts)):
            self.strike([one for one in servers if one.machine == host], signal.SIGSTOP)
            time.sleep(self.random.uniform(0, longest_gap_s))
        with self.killed(self.random.sample(servers, len(servers))):
            yield

    def cut_power(self):
        with self.without_power(self.cluster.network.hosts):
            pass
        self.await_progress()

    def cut_power_of_some(self):
        machines = self.cluster.machines
        with self.without_power(self.random.sample(machines, self.random.randint(2, len(machines)))):
            time.sleep(self.random.uniform(0, 2))
        self.await_progress()

    def cut_power_twice(self):
        """The second cut meets the nodes as they resume."""
        with self.without_power(self.cluster.network.hosts):
            pass
        time.sleep(self.random.uniform(0.5, 3))
        self.cut_power()

    def cut_power_and_put_a_disk_back(self):
        """The disk is from before some updates. Its node must notice that, and catch up."""
        node = self.any("node")
        disk, backup = self.cluster.disk_at(node.listen), self.cluster.folder / "backup"
        with self.paused([node]):
            shutil.copytree(disk, backup, ignore=shutil.ignore_patterns("chronicle*"))
        self.await_share([node])
        self.await_progress()
        wait_until(lambda: (self.cluster.status() or {}).get("survives_next_failure"), "any machine may fail")
        with self.without_power(self.cluster.network.hosts):
            shutil.rmtree(disk)
            backup.rename(disk)
        self.await_progress()

    def cut_power_and_lose_etcd(self):
        wait_until(lambda: (self.cluster.status() or {}).get("survives_next_failure"), "any machine may fail")
        nodes = self.cluster.with_role("node")
        wait_until(lambda: all(self.cluster.disk_at(node.listen).joinpath("chronicle").exists() for node in nodes),
                   "every node has saved what it remembers")
        with self.without_power(self.cluster.network.hosts):
            for disk in self.cluster.folder.glob("etcd-*"):
                shutil.rmtree(disk)
        self.cluster.etcd_leader()
        self.cluster.farlist("recover")
        self.await_progress()

    # The directory.

    def kill_etcd_leader(self):
        with self.killed([self.cluster.etcd_leader()]) as struck:
            self.hold(struck)

    def pause_etcd_leader(self):
        """A node dies meanwhile, so that the repair needs the directory just then."""
        with self.paused([self.cluster.etcd_leader()]) as struck:
            with self.killed([self.any("node")]):
                self.await_progress(struck)

    def pause_etcd_majority(self):
        with self.paused(self.random.sample(self.cluster.with_role("etcd"), 2)):
            time.sleep(self.random.uniform(0.5, 3))

    def lose_etcd(self):
        """All members come back with empty disks. Trading goes on, before `recover` and after it."""
        with self.killed(self.cluster.with_role("etcd")):
            for disk in self.cluster.folder.glob("etcd-*"):
                shutil.rmtree(disk)
        self.cluster.etcd_leader()
        self.await_progress()
        self.cluster.farlist("recover")
        self.await_progress()
        wait_until(lambda: (self.cluster.status() or {}).get("homes_without_standby") == 0, "standbys are back")

    # The network, and time.

    @contextlib.contextmanager
    def cut(self):
        host = self.random.choice(self.cluster.network.hosts)
        self.log(f"  {host}")
        yield self.cluster.network, host
        self.cluster.network.heal()
        self.log("  heal")
        self.await_progress()

    def cut_both_ways(self):
        with self.cut() as (network, host):
            network.deafen(host)
            network.mute(host)
            self.hold(self.processes_on(host), host)

    def cut_inbound(self):
        with self.cut() as (network, host):
            network.deafen(host)
            self.hold(self.processes_on(host), host)

    def cut_outbound(self):
        with self.cut() as (network, host):
            network.mute(host)
            self.hold(self.processes_on(host), host)

    def cut_one_link(self):
        """A trader cannot reach a machine that everybody else can."""
        with self.cut() as (network, host):
            other = self.random.choice([other for other in network.hosts if other != host])
            self.log(f"  from {other}")
            network.drop(host, f"ip saddr {network.address(other)}")
            self.hold(self.processes_on(host) + self.processes_on(other))

    def cut_client_then_crash(self):
        """A host without nodes cannot reach one of two machines. That must not cost a mirror, so
        when the other machine dies the first still has everything."""
        network = self.cluster.network
        host = self.random.choice(network.hosts[self.cluster.ETCD_MEMBERS:])
        unreachable, doomed = self.random.sample(self.cluster.machines, 2)
        self.log(f"  {host} from {unreachable}")
        for node in self.nodes_on(unreachable):
            address, port = node.listen.split(":")
            network.drop(host, f"ip saddr {address} tcp sport {port}")
        end = time.monotonic() + GIVEN_UP_AFTER_S * 1.5
        while time.monotonic() < end:
            status = self.cluster.status()
            if status and status["homes_without_mirror"] and all(
                    row["state"] == "up" for row in status["nodes"]):
                raise Violation("homes lost their mirror, though both machines are well")
            time.sleep(0.1)
        self.await_progress(self.processes_on(host))
        with self.killed(self.nodes_on(doomed)):
            self.await_walks(self.processes_on(host))
            network.heal()
        self.await_progress()

    def cut_from_etcd(self):
        with self.cut() as (network, host):
            network.drop(host, "tcp sport 2379")
            self.hold(self.processes_on(host))

    def lose_packets(self):
        with self.cut() as (network, host):
            network.drop(host, "numgen random mod 100 < 20")
            time.sleep(self.random.uniform(0.5, 3))

    def jump_clock(self):
        host = self.random.choice(self.cluster.network.hosts)
        offset_s = self.random.choice([-1, 1]) * self.random.choice([5, 3600, 400 * 86400])
        self.log(f"  {host} {offset_s:+d} s")
        self.cluster.set_clock(host, offset_s)
        time.sleep(1.5)  # libfaketime looks once a second.
        self.await_progress()
