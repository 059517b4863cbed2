"""Faults that once got past the witnesses, the council or `retire`."""

import signal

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

    assert "may have the last current copy" in cluster.run("retire", "--node", 0, exits=2)

    send(signal.SIGCONT, [status["nodes"][0], *status["janitors"]])
    cluster.await_share(1)
    assert cluster.shell().walk("book")[1] == f"end {len(PRICES)}"
