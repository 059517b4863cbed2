"""Faults that once got past the witnesses, the council or `retire`."""

import signal
import time

from harness import inserts, send

PRICES = range(20)


def test_retire_keeps_a_last_copy_whose_partner_is_back_empty_and_has_no_lease(up):
    cluster = up(nodes=2, transport="tcp", directory="etcd")
    cluster.perform(["create book", *inserts("book", PRICES)])
    status = cluster.await_mirrors()
    send(signal.SIGSTOP, status["janitors"])
    send(signal.SIGKILL, status["nodes"][1:])
    cluster.restart(1)
    send(signal.SIGSTOP, status["nodes"][:1])

    complaint = cluster.run("retire", "--node", 0, exits=2)
    assert "may have the last current copy" in complaint

    send(signal.SIGCONT, [status["nodes"][0], *status["janitors"]])
    cluster.await_share(1)
    assert cluster.shell().walk("book")[1] == f"end {len(PRICES)}"


def test_status_counts_no_vote_of_a_node_that_only_relays_reach(nft, up):
    cluster = up(transport="tcp", directory="etcd", relay_columns=2)
    time.sleep(3)  # For the relays to link up.
    status = cluster.await_status(lambda status: status["survives_next_failure"])
    send(signal.SIGSTOP, status["janitors"])
    port = status["nodes"][0]["endpoint"].rpartition(":")[2]
    rule = f"type filter hook input priority 0; tcp dport {port} drop;"
    nft(f"table ip cut {{ chain in {{ {rule} }}; }}")

    # It takes relays by chance.
    relayed = cluster.await_status(lambda status: status["nodes"][0]["state"] == "up")
    assert not relayed["survives_next_failure"]

    nft("delete table ip cut")
    send(signal.SIGCONT, status["janitors"])
    cluster.await_status(lambda status: status["survives_next_failure"])
