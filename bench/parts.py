#!/usr/bin/env python3
"""How the machines of machines.sh keep in step, and bring their parts' files together.

    parts.py gather PORT COUNT SECONDS            stores COUNT parts in the current folder, and exits
    parts.py await HOST PORT STAGE SECONDS        waits until the gatherer is `started`, or has the file STAGE.stage
    parts.py announce HOST PORT STAGE             makes that file
    parts.py deliver HOST PORT INDEX FILE SECONDS sends a part, and waits until all are in
    parts.py outlast HOST PORT SECONDS            waits until the gatherer has ended
    parts.py settled STATUS                       exits with 0 if the cluster could now take a failure
    parts.py summarize REPORT                     prints the main figures, and those of each second
"""
import http.client
import http.server
import itertools
import json
import socket
import statistics
import sys
import threading
import time
from pathlib import Path

STAGES = ("founded", "settled", "measuring")


def gather(port, count, seconds):
    everyone = threading.Barrier(int(count) + 1, timeout=float(seconds))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.answer(200 if self.path == "/started" or self.stage() and self.stage().exists() else 404)

        def do_POST(self):
            if self.stage():
                self.stage().touch()
            self.answer(200 if self.stage() else 404)

        def stage(self):
            return Path(f"{self.path[1:]}.stage") if self.path[1:] in STAGES else None

        def do_PUT(self):
            part = self.rfile.read(int(self.headers["Content-Length"]))
            if part:
                Path(f"{int(self.path[1:])}.part").write_bytes(part)
            everyone.wait()
            self.answer(200)

        def answer(self, status):
            self.send_response(status)
            self.end_headers()

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024
        daemon_threads = False

    with Server(("", int(port)), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            everyone.wait()
        except threading.BrokenBarrierError:
            sys.exit(f"Not all of the {count} parts came.")
        finally:
            server.shutdown()


def ask(host, port, method, path, seconds, body=None):
    connection = http.client.HTTPConnection(host, int(port), timeout=float(seconds))
    try:
        connection.request(method, f"/{path}", body)
        return connection.getresponse().status == 200
    except OSError:
        return None


def await_stage(host, port, stage, seconds):
    deadline = time.monotonic() + float(seconds)
    failures = 0  # In a row. Once the gatherer has started, many mean that it has given up.
    while not (answer := ask(host, port, "GET", stage, 5)):
        failures = failures + 1 if answer is None and stage != "started" else 0
        if time.monotonic() > deadline or failures > 10:
            sys.exit(f"The cluster was never {stage}.")
        time.sleep(0.1 if stage == "measuring" else 0.5)


def announce(host, port, stage):
    if not ask(host, port, "POST", stage, 5):
        sys.exit(f"The gatherer was not told of {stage}.")


def outlast(host, port, seconds):
    """Only a refusal counts. Silence may be a fault that this machine is meant to come back from."""
    deadline = time.monotonic() + float(seconds)
    while time.monotonic() < deadline:
        try:
            socket.create_connection((host, int(port)), timeout=5).close()
        except ConnectionRefusedError:
            return
        except OSError:
            pass
        time.sleep(1)


def settled(file):
    status = json.loads(Path(file).read_text() or "null")
    unfinished = ("homes_filling", "homes_being_renewed", "homes_without_standby", "homes_without_mirror")
    sys.exit(status is None or not status["survives_next_failure"] or any(status[count] for count in unfinished))


def deliver(host, port, index, file, seconds):
    """An empty part says that this machine's floor has failed."""
    if not ask(host, port, "PUT", index, seconds, Path(file).read_bytes() if Path(file).exists() else b""):
        sys.exit("The part could not be delivered.")


def summarize(file):
    report = json.loads(Path(file).read_text())
    updates, inserts, walks, fabric = (report[table] for table in ("updates", "inserts", "walks", "fabric"))
    suspicions = sum(clients["suspicions"] for clients in report["clients"].values())
    print(f"{updates['acked_per_s']:.0f} of {updates['offered_per_s']:.0f} updates/s, {updates['errors']} errors;",
          "p50 {:.2f}, p99 {:.2f}, max {:.0f} ms;".format(*(updates[f"{q}_us"] / 1000 for q in ("p50", "p99", "max"))),
          f"insert {inserts['p50_us'] / 1000:.2f} ms, {inserts['round_trips_mean']:.1f} round trips;",
          f"{walks['entries_per_s']:.0f} entries/s, {walks['errors']} errors;",
          f"{fabric['messages_per_update']:.1f} messages, {fabric['bytes_per_update']:.0f} bytes;",
          f"round trip {fabric['round_trip_us']:.0f} us idle, {fabric['loaded_round_trip_us']:.0f} us loaded;",
          f"{statistics.median(host['busy_cores'] for host in report['hosts']):.1f} cores;",
          f"{suspicions} suspicions; {report['check']['violations']} violations")
    seconds = [list(rows) for _, rows in itertools.groupby(report["timeline"], lambda row: int(row["at_s"]))]
    print("errors by second:", *(sum(row["errors"] for row in rows) for rows in seconds))
    print("worst p99 by second, ms:", *(round(max(row["p99_us"] for row in rows) / 1000) for rows in seconds))
    hosts = sorted(report["hosts"], key=lambda host: -host["loaded_round_trip_us"])
    print("the slowest machines, and the median one:")
    for host in [*hosts[:5], hosts[len(hosts) // 2]]:
        print(f"  part {host['part']}: round trip {host['loaded_round_trip_us'] / 1000:.0f} ms,",
              f"p99 {host['p99_us'] / 1000:.0f} ms, {host['errors']} errors, {host['stolen_cores']:.1f} cores stolen")


if __name__ == "__main__":
    {"gather": gather, "await": await_stage, "announce": announce, "deliver": deliver, "outlast": outlast,
     "settled": settled, "summarize": summarize}[sys.argv[1]](*sys.argv[2:])
