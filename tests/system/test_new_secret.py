"""A secret's file of two lines: a process proves the first, and accepts either."""

import os
import secrets
import signal
from pathlib import Path

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually
from test_etcd import private_file
from traffic import Traffic


@pytest.mark.long
def test_the_secret_is_changed_while_trading_goes_on(deploy, tmp_path):  # noqa: F811
    cluster = deploy(4)
    file = Path(os.environ["FARLIST_SECRET_FILE"])
    old, new = file.read_text(), secrets.token_hex()

    def roll(then):
        for node, process in list(cluster.nodes.items()):
            process.send_signal(signal.SIGTERM)
            assert process.wait() == 0
            cluster.start_node(node)
            eventually(lambda: cluster.has_served(node))
            cluster.await_protection()
            then()

    gateway = cluster.gateway()
    file.write_text(f"{old}\n{new}\n")
    roll(lambda: eventually(lambda: gateway.ask(f"find list0 {cluster.trade()} 0 0").startswith("ok")))
    file.write_text(f"{new}\r\n{old}\r\n\r\n")
    cluster.janitor.terminate()
    cluster.janitor.wait()
    cluster.start_janitor()
    with Traffic(cluster, others=60 * len(cluster.prices)) as traffic:
        roll(lambda: traffic.await_progress(20))
        file.write_text(new)
        roll(lambda: traffic.await_progress(20))
    cluster.assert_whole()
    assert "secret" in cluster.run("shell", "--secret-file", private_file(tmp_path / "old", old), exits=2)


def test_a_file_that_is_neither_one_secret_nor_two_is_refused_in_words(up, tmp_path):
    cluster = up(transport="tcp")
    own = Path(cluster.address, "secret").read_text()
    for text, words in (
        (own + "short", "shorter than 16 bytes"),
        (own * 3, "has 3 lines"),
        ("the secret of our floor\n" + own, "Begin it with #"),
    ):
        assert words in cluster.run("shell", "--secret-file", private_file(tmp_path / "given", text), exits=2)
    cluster.run(
        "shell", "--secret-file", private_file(tmp_path / "given", f"# ours\n{own}# next\n{secrets.token_hex()}")
    )
