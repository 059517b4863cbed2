#!/usr/bin/env python3
"""Prints, in Markdown, where the time of a run of `OBSERVE=1 machines.sh` went.

    time_spent.py [--csv FILE] FOLDER...

Name every machine's WORK/RUN, the last machine's too. FILE gets one row for each machine that traded.
"""
import argparse
import collections
import csv
import dataclasses
import json
import operator
import statistics
import sys
from pathlib import Path
from typing import Any, Iterable, Sequence

Record = dict[str, Any]

# On each machine, as machines.sh deals them. The gateways are born before them, and the spot checker after.
CHECKERS = 3
PHASES = ("start", "fill", "trading", "drain", "check")
# The columns of /proc/stat.
STATES = {"user": (0, 1), "kernel": (2, 5, 6), "disk": (4,), "stolen": (7,), "idle": (3,)}
# What a sample of the profile was doing, by the first of these that its symbol or library has.
WORK = {
    "kernel: network": "kernel's network",
    "kernel: sleeping": "sleeping and waking",
    "kernel: ": "other kernel",
    "libcrypto": "TLS",
    "libssl": "TLS",
    "pack": "packing",
    "olumn": "packing",
    "elay": "relaying",
    "libc.so": "libc",
}


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def load(path: Path) -> Any:
    return json.loads(path.read_text()) if path.exists() else {}


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


@dataclasses.dataclass
class Machine:
    records: dict[str, list[Record]]  # Of observe.py, by kind.
    figures: Record  # The report of its part alone.
    profile: dict[str, dict[str, int]]

    @staticmethod
    def read(folder: Path) -> "Machine":
        records = collections.defaultdict(list)
        for line in (folder / "observed.jsonl").read_text().split("\n")[:-1]:  # The last may be cut.
            record = json.loads(line)
            records[record["kind"]].append(record)
        return Machine(records, load(folder / "figures.json"), load(folder / "profile.json"))

    @property
    def host(self) -> Any:
        return self.figures["hosts"][0]

    @property
    def trading(self) -> Record:
        return self.records["trading"][0]

    @property
    def gateways(self) -> int:
        return len(self.trading["workers"]) - CHECKERS - 1

    def measured_span(self) -> tuple[float, float]:
        begin = self.trading["at"] + self.trading["warmup_s"]
        return begin, begin + self.trading["measured_s"]

    def while_measured(self, kind: str) -> list[Record]:
        begin, end = self.measured_span()
        return [record for record in self.records[kind] if begin <= record["at"] <= end]

    def line_at(self, start: str) -> Any:
        return next(line["at"] for line in self.records["line"] if line["text"].startswith(start))

    def phase_ends(self) -> dict[str, float]:
        """The checkers are born once the gateways have filled their share."""
        workers = self.trading["workers"]
        ended = {str(record["pid"]): record["at"] for record in self.records["ended"]}
        ends = (
            self.line_at("Filling"),
            list(workers.values())[self.gateways],
            self.measured_span()[1],
            max(ended[pid] for pid in workers),
            ended[str(self.trading["floor"])],
        )
        return dict(zip(PHASES, ends))

    def role_of(self, thread: str, names: dict[str, str]) -> str:
        """A node's threads have no names, so they are told by the code that they ran."""
        pid = thread.partition("/")[0]
        workers = list(self.trading["workers"])
        if pid in workers:
            return (["gateways"] * self.gateways + ["checkers"] * CHECKERS + ["spot checker"])[workers.index(pid)]
        if names.get(pid) != "node":
            name = names.get(pid, "other")
            return "kernel's threads" if name.startswith(("kworker", "ksoftirqd")) else name
        symbols = " ".join(self.profile.get(thread, {}))
        if "TcpServer" in symbols or "relay::" in symbols:
            return "node: server and relay"
        return "node: keeper" if "Lease" in symbols or "Keeper" in symbols else "node: other threads"

    def cores(self) -> dict[str, float]:
        first, *_, last = self.while_measured("sample")
        ticks = [after - before for before, after in zip(first["cpu"], last["cpu"])]
        return {
            state: self.host["cores"] * sum(ticks[column] for column in columns) / sum(ticks)
            for state, columns in STATES.items()
        }

    def use_by_role(self) -> dict[str, collections.Counter[str]]:
        """Cores in user code, in the kernel and awaited, and the profile's samples of each kind of work."""
        first, *_, last = self.while_measured("sample")
        micros = (last["at"] - first["at"]) * 1e6
        use: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for thread, times in last["threads"].items():
            role = use[self.role_of(thread, last["names"])]
            for key, after, before in zip(("user", "kernel", "queued"), times, first["threads"].get(thread, [0] * 3)):
                role[key] += (after - before) / micros
            for symbol, count in self.profile.get(thread, {}).items():
                role["work: " + next((work for word, work in WORK.items() if word in symbol), "its own")] += count
        return use

    def sent_a_second(self) -> dict[str, list[float]]:
        first, *_, last = self.while_measured("sample")
        return {
            device: [(b - a) / (last["at"] - first["at"]) for a, b in zip(first["sent"][device], counts)]
            for device, counts in last["sent"].items()
        }

    def row(self, origin: float) -> Record:
        updates = self.figures["updates"]
        return {
            "part": self.host["part"],
            **{f"{phase} s": round(end - origin, 1) for phase, end in self.phase_ends().items()},
            "p50 ms": round(updates["p50_us"] / 1000),
            "p99 ms": round(updates["p99_us"] / 1000),
            "errors": updates["errors"],
            "step ms": round(self.host["loaded_round_trip_us"] / 1000),
            "echo ms": round(statistics.mean(echo["us"] for echo in self.while_measured("echo")) / 1000, 1),
            **{state: round(cores, 2) for state, cores in self.cores().items()},
        }


def spread(values: Sequence[float], digits: int) -> list[str]:
    return [f"{quantile(values, share):,.{digits}f}" for share in (0, 0.5, 0.9, 1)]


def print_calls(report: Record) -> None:
    updates, fabric = report["updates"], report["fabric"]
    print(
        f"{updates['acked_per_s']:,.0f} of {updates['offered_per_s']:,.0f} updates/s, {updates['errors']:,} errors,",
        f"{report['walks']['entries_per_s']:,.0f} entries/s, {report['check']['violations']} violations.",
        f"A step took {fabric['loaded_round_trip_us'] / 1000:.0f} ms, and {fabric['round_trip_us'] / 1000:.0f} idle.\n",
    )
    kinds = {kind: report[kind] for kind in ("updates", "inserts", "cancels", "replaces", "fills")}
    table(
        ("calls", "median, ms", "p99, ms", "round trips", "their p99"),
        (
            (kind, *(round(calls[f"{q}_us"] / 1000) for q in ("p50", "p99")))
            + (f"{calls['round_trips_mean']:.1f}", calls["round_trips_p99"])
            for kind, calls in kinds.items()
        ),
    )


def print_echoes(machines: list[Machine]) -> None:
    idle = [echo for m in machines for echo in m.records["echo"] if echo["at"] < m.line_at("Waiting")]
    loaded = [echo for m in machines for echo in m.while_measured("echo")]
    rows = []
    for when, echoes in (("before the floor", idle), ("measured seconds", loaded)):
        if millis := [echo["us"] / 1000 for echo in echoes]:
            figures = (statistics.mean(millis), *(quantile(millis, share) for share in (0.5, 0.9, 0.99)))
            rows.append((when, *(f"{figure:.1f}" for figure in figures)))
    table(("a bare echo, ms", "mean", "median", "90%", "99%"), rows)


def print_roles(machines: list[Machine]) -> None:
    total: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for machine in machines:
        for role, use in machine.use_by_role().items():
            total[role].update(use)
    rows = []
    for role, use in sorted(total.items(), key=lambda item: -item[1]["user"] - item[1]["kernel"]):
        if (use["user"] + use["kernel"]) / len(machines) < 0.005:
            continue
        work = collections.Counter({key[6:]: count for key, count in use.items() if key.startswith("work: ")})
        shares = ", ".join(f"{kind} {count / work.total():.0%}" for kind, count in work.most_common(6))
        rows.append((role, *(f"{use[key] / len(machines):.2f}" for key in ("user", "kernel", "queued")), shares))
    table(("mean cores, of the 90% with the shortest steps", "user", "kernel", "waiting for a core", "samples"), rows)


def print_traffic(machines: list[Machine]) -> None:
    sent = [machine.sent_a_second() for machine in machines]
    table(
        ("sent by the median machine", "MB/s", "packets/s"),
        (
            (device, f"{quantile((s[device][0] for s in sent), 0.5) / 1e6:.1f}", f"{packets:,.0f}")
            for device in sent[0]
            if (packets := quantile((s[device][1] for s in sent), 0.5)) > 0
        ),
    )


def print_by_steal(rows: list[Record]) -> None:
    ordered = sorted(rows, key=operator.itemgetter("stolen"))
    bounds = [round(share * len(ordered)) for share in (0, 0.25, 0.5, 0.75, 0.9, 1)]
    columns = ("stolen", "idle", "echo ms", "step ms", "p50 ms", "p99 ms")
    table(
        ("machines, by cores stolen", *columns, "errors in all"),
        (
            (len(group), *(quantile((row[column] for row in group), 0.5) for column in columns))
            + (f"{sum(row['errors'] for row in group):,}",)
            for begin, end in zip(bounds, bounds[1:])
            if (group := ordered[begin:end])
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--csv", type=Path)
    parser.add_argument("folders", type=Path, nargs="+")
    arguments = parser.parse_args()
    everyone = [Machine.read(folder) for folder in arguments.folders]
    machines = sorted((m for m in everyone if m.figures), key=lambda m: float(m.host["loaded_round_trip_us"]))
    reports = [report for folder in arguments.folders if (report := load(folder / "report.json"))]
    if not machines or not reports:
        sys.exit("These folders hold no finished run.")
    origin = min(machine.records["sample"][0]["at"] for machine in everyone)
    rows = [machine.row(origin) for machine in machines]

    print_calls(reports[0])
    table(
        ("of the machines", "least", "half", "90%", "last"),
        ((column, *spread([row[column] for row in rows], 2 if column in STATES else 0)) for column in [*rows[0]][1:]),
    )
    print_roles(machines[: round(0.9 * len(machines))])
    print_traffic(machines)
    print_echoes(machines)
    print_by_steal(rows)
    if arguments.csv:
        with arguments.csv.open("w", newline="") as file:
            writer = csv.DictWriter(file, rows[0], lineterminator="\n")
            writer.writeheader()
            writer.writerows(sorted(rows, key=operator.itemgetter("part")))


if __name__ == "__main__":
    main()
