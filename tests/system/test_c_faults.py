"""farlist/c.h while nodes are paused, and in a loop that seldom polls."""

import ctypes
import random
import signal
import threading
import time
from ctypes import byref, c_char, c_int64, c_uint32, c_uint64, c_void_p

import pytest

from harness import BUILD, eventually, inserts, send

OPEN, INSERT, CANCEL, SETTLE, REMOVE_IF, TAKE_FOR, RESOLVE, ADVANCE = 2, 4, 5, 11, 13, 15, 16, 19
OK, EXISTS, UNAVAILABLE, UNKNOWN = 0, 1, 6, 7
TYPES = dict.fromkeys(["call", "status", "account", "resolved"], c_uint32) | {"price": c_int64, "name": c_char * 40}


def structure(names):
    return type("Fields", (ctypes.Structure,), {"_fields_": [(one, TYPES.get(one, c_uint64)) for one in names.split()]})


Request = structure("tag call list price time id value expected limit high name account steps new_price new_time other")
Reply = structure("tag status list price time id value more row_count rows account resolved left doubt step")
Options = structure("deadline_ms cache_bytes secret_file metrics_listen")


class Client:
    """All its calls are on the list `a`."""

    def __init__(self, cluster, deadline_ms=400):
        self.library, self.list = ctypes.CDLL(str(BUILD / "src/library/libfarlist.so")), 0
        self.library.farlist_connect.restype = c_void_p
        arguments = cluster.address.encode(), byref(Options(deadline_ms=deadline_ms)), None, c_uint64(0)
        self.handle = c_void_p(eventually(lambda: self.library.farlist_connect(*arguments)))
        self.list = self.insist(OPEN, name=b"a").list

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.library.farlist_close(self.handle)

    def call(self, call, **fields):
        reply = Reply()
        self.library.farlist_call(self.handle, byref(Request(call=call, list=self.list, **fields)), byref(reply))
        return reply

    def insist(self, call, **fields):
        return eventually(lambda: self.call(call, **fields), lambda reply: reply.status not in (UNAVAILABLE, UNKNOWN))


def test_a_walk_keeps_its_place_after_an_error(up):
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(10))])
    nodes = cluster.status()["nodes"]
    with Client(cluster) as client:
        send(signal.SIGSTOP, nodes)
        failed = client.call(ADVANCE, price=7)
        send(signal.SIGCONT, nodes)
        assert (failed.status, failed.more, failed.price) == (UNAVAILABLE, 0, 7)


@pytest.mark.parametrize("kind", [REMOVE_IF, TAKE_FOR])
def test_resolve_names_the_very_call_that_was_made(up, kind):
    cluster = up(transport="tcp", latency_us=5000)
    cluster.perform(["create a"])
    nodes = cluster.status()["nodes"]

    def resolved_after_a_pause():
        assert client.insist(INSERT, price=995, value=10).status in (OK, EXISTS)
        pauser = threading.Timer(random.uniform(0, 0.02), send, [signal.SIGSTOP, nodes])
        pauser.start()
        reply = client.call(kind, price=995, value=10, expected=10, account=7)
        pauser.join()
        send(signal.SIGCONT, nodes)
        return reply.status == UNKNOWN and client.insist(RESOLVE, value=reply.doubt).resolved

    with Client(cluster) as client:
        assert eventually(resolved_after_a_pause) == kind


def test_the_time_between_rare_polls_counts_towards_the_end_of_settle(up):
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(10))])
    nodes = cluster.status()["nodes"]
    with Client(cluster, deadline_ms=1200) as client:
        client.insist(CANCEL, price=5)
        send(signal.SIGSTOP, nodes)
        client.library.farlist_submit(client.handle, byref(Request(call=SETTLE)), c_uint64(1))
        polls = 1
        while not client.library.farlist_poll(client.handle, byref(Reply()), c_uint64(1)):
            time.sleep(1.3)
            polls += 1
        send(signal.SIGCONT, nodes)
    assert polls <= 12  # It would take over 18 if the times between them passed for pauses.
