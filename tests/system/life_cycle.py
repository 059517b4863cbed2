#!/usr/bin/python3
"""Stops, crashes and reboots machines in a seeded order, brings them back, and says what the cluster then needs.

    FARLIST=PROGRAM tests/system/life_cycle.py --seeds 1 100 --jobs 8 --keep FOLDER
    FARLIST=PROGRAM tests/system/life_cycle.py --machines 3 --steps 'die 2; settle; cut 1'

A cluster must serve again by itself once its machines are back and some have the data. Where that cannot be safe,
`status` must name the command that helps, and that command must work. No list may ever be wrong.

It takes root. A seed fixes the cluster and every draw, but the choice of steps also depends on
what has ended by then. So each result has its steps, in the form that --steps takes:

    stop M      one SIGTERM for the node            crash M   SIGKILL for the node
    reboot M    a stop, and then a new boot         cut M     the power goes
    start M     undoes any of those                 die M     a cut for good, with no `retire`
    wait S      seconds                             settle    until every home has two copies, if that comes
    probe       calls must be served, since `status` said that the last failure would be survived

Exits with 0 if all passed, 1 if some failed, and otherwise 2 if some cluster could not be set up.
"""

import argparse
import collections
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from pathlib import Path

from harness import eventually
from trading_site import AFTER_A_COMMAND_S, BY_ITSELF_S, NAMES, Failure, Site, within


def shake(site, chance, is_careful):
    """A careful sequence lets a node with copies fail only alone, and only while every home has two."""
    verbs = ["stop", "reboot", "crash", "cut", "die", "start"]
    weights = [chance.choice([0.2, 1, 3]) for _ in verbs]
    for _ in range(chance.randint(2, 3 + len(site.machines))):
        [verb] = chance.choices(verbs, weights)
        living = [machine for machine in site.machines if not machine.is_dead]
        fit = [m for m in living if m.is_on() != (verb == "start") or (verb == "cut" and m.kernel)]
        if verb == "die":  # The first two stay, so that there is a janitor and room for mirrors.
            fit = [machine for machine in living if machine.number >= 2]
        if not fit:
            continue
        count = 1 if verb == "die" or chance.random() < 0.6 else chance.randint(1, len(fit))
        chosen, status = chance.sample(fit, count), {}
        if verb in ("crash", "cut", "die"):
            if is_careful:
                site.take("settle")
                status = site.look()
            holders = [m for m in chosen if m in site.lenders and any(n.has_joined() for n in m.nodes.values())]
            if is_careful:
                spared = holders[status.get("homes_without_mirror") == 0 :]
                chosen = [machine for machine in chosen if machine not in spared]
            site.may_lose |= bool(holders) and not is_careful
        if not chosen:
            continue
        is_calm = all(machine.after_stop is None for machine in site.machines)
        numbers = " ".join(str(machine.number) for machine in chosen)
        site.take(f"{verb} {numbers}")
        if status.get("survives_next_failure") and len(chosen) == 1 and is_calm and chance.random() < 0.5:
            site.take("wait 6")  # Until leases have run out.
            site.take("probe")
        if verb in ("crash", "cut") and chance.random() < 0.4:
            site.take(f"start {numbers}")
        site.take(f"wait {chance.choice([0, 0.2, 1, 1, 3, 3, 7, 12])}")


def gist(complaint):
    return re.sub(r"\d+", "N", complaint.strip().rpartition("\n")[2])[:110]


def follow_advice(site):
    """Runs what `status` names, and what that command names in its turn. Gives the commands that it took."""
    taken, refusals = [], set()

    def run(*words):
        code, _, complaint = site.attempt(*words)
        if code == 0:
            taken.append(" ".join(word for word in words if isinstance(word, str) and word != "--node"))
        else:
            refusals.add(gist(complaint))
        return complaint if code else ""

    for _ in range(5):
        before = len(taken)
        refusals.clear()
        advice = "".join(site.attempt("status")[1:])
        if "farlist recover" in advice:
            run("recover")
        if "farlist retire" in advice:
            status = site.look()
            gone = site.waiting() + [node for machine in site.machines if machine.is_dead for node in machine.nodes]
            retired = {node["id"] for node in status.get("nodes", []) + status.get("witnesses", []) if node["retired"]}
            gone = [node for node in gone if node not in retired]
            with ThreadPoolExecutor(16) as pool:
                complaints = list(pool.map(lambda node: run("retire", "--node", node), gone))
                if len(taken) == before:
                    unvouched = [node for node, complaint in zip(gone, complaints) if "--trust-etcd" in complaint]
                    list(pool.map(lambda node: run("retire", "--node", node, "--trust-etcd"), unvouched))
                if len(taken) == before:
                    forced = [node for node, complaint in zip(gone, complaints) if "--give-up-data" in complaint]
                    list(pool.map(lambda node: run("retire", "--node", node, "--give-up-data"), forced))
        if "farlist accept" in advice and site.look().get("homes_unproven") and len(taken) == before:
            run("accept", "--loss")  # --last-copy may undo updates, so nothing could be checked.
        if site.comes_to_rest(BY_ITSELF_S if len(taken) > before else 0):
            return sorted(set(taken)) or ["a longer wait"]
        if len(taken) == before:
            break
    site.attempt("status")
    status, ends = site.look(), site.read_lists()
    codes = sorted({problem["code"] for problem in status.get("problems", []) if problem["level"] == "failing"})
    lacks_room = sum(machine.is_dead for machine in site.lenders) > 1
    if lacks_room and set(codes) - {"homes_lost"} == {"homes_without_mirror"} and not site.waiting():
        return sorted(set(taken)) + ["more memory"]
    if status and not codes and not site.waiting() and ends["end"] == len(NAMES):
        return sorted(set(taken)) + ["giving up on a stop"]  # It may wait for a dead machine's vote.
    details = {"taken": taken, "refused": sorted(refusals), "waiting": site.waiting(), "walks": ends}
    raise Failure(f"stuck with {' '.join(codes) or 'nothing failing'}", details)


def judge(site):
    site.take("start " + " ".join(str(machine.number) for machine in site.machines if not machine.is_dead))
    needs = [] if site.comes_to_rest(BY_ITSELF_S) else follow_advice(site)
    how = f"after {', '.join(needs)}" if needs else "by itself"
    site.read_lists()
    for log in site.folder.glob("*.log"):
        if "farlist bug" in log.read_text():
            raise Failure("a program met a bug", log.name)
    if eventually(site.look)["homes_lost"]:
        if not site.may_lose:
            raise Failure("homes are lost, though each had two copies at every failure", how)
        return f"reports lost homes {how}"
    if "more memory" in needs:
        if not within(AFTER_A_COMMAND_S, site.can_read):
            raise Failure("lists cannot be read, though only room is short")
        return f"serves reads, and all {how}"
    site.streak, site.pace = 0, 0.005
    if not within(AFTER_A_COMMAND_S, lambda: site.streak > len(NAMES)):
        raise Failure("the old gateway is not served", how)
    if not within(AFTER_A_COMMAND_S, lambda: site.attempt("check")[0] == 0 and site.can_read()):
        raise Failure("check fails", how)
    return f"serves {how}"


def run_sequence(seed, options):
    chance = random.Random(seed)
    machines = options.machines or chance.choice([2, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5, 6, 7, 8, 9])
    shape = {"machines": machines} | json.loads(options.shape)
    if not options.steps:
        shape.setdefault("witnesses", chance.choice([0, 0, chance.randint(0, machines - 2)]))
        shape.setdefault("nodes_each", 2 if machines < 6 and chance.random() < 0.2 else 1)
        shape.setdefault("etcd_on_machines", machines > 2 and chance.random() < 0.25)
    is_careful = chance.random() < 0.7
    folder = Path(tempfile.mkdtemp(prefix=f"seed{seed}-"))
    site = Site(folder, **shape)
    result = {"seed": seed, "shape": shape, "careful": is_careful and not options.steps}
    try:
        site.found()
        if options.steps:
            site.may_lose = True
            for step in options.steps.split(";"):
                site.take(step.strip())
        else:
            shake(site, chance, is_careful)
        result |= {"exit": 0, "outcome": judge(site)}
    except Failure as failure:
        result |= {"exit": 1, "outcome": f"FAILED: {failure.args[0]}", "details": failure.args[1:]}
    except Exception:
        result |= {"exit": 2, "outcome": "no scene", "details": traceback.format_exc()[-600:]}
    finally:
        site.close()
    if result["exit"] and options.keep:
        record = Path(options.keep, f"{folder.name}.tgz").resolve()
        record.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "czf", record, *(log.name for log in folder.glob("*.log"))], cwd=folder)
    shutil.rmtree(folder)
    return result | {"steps": "; ".join(site.steps)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 1], metavar=("FIRST", "LAST"))
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--machines", type=int)
    parser.add_argument("--shape", default="{}", help="as in a result")
    parser.add_argument("--steps", help="these, instead of random ones")
    parser.add_argument("--keep", help="a folder for the logs of failures")
    options = parser.parse_args()
    outcomes, exits = collections.Counter(), set()
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.seeds[0], options.seeds[1] + 1)
        for done in as_completed([pool.submit(run_sequence, seed, options) for seed in seeds]):
            print(json.dumps(done.result()), flush=True)
            outcomes[done.result()["outcome"]] += 1
            exits.add(done.result()["exit"])
    for outcome, count in outcomes.most_common():
        print(f"{count:5} {outcome}", file=sys.stderr)
    return 1 if 1 in exits else max(exits)


if __name__ == "__main__":
    sys.exit(main())
