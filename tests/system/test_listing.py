"""A `clear` that tells what it has cancelled."""

from concurrent.futures import ThreadPoolExecutor


def test_the_shell_and_python_list_what_they_clear(up, farlist):
    cluster = up()
    cluster.perform(["create a", "create listing", "insert listing 0 0 0 9 7"])
    cluster.perform(f"insert a {price} 0 0 {10 * price} {price % 3}" for price in range(1, 7))
    script = ["clear a 1 listing", "clear a 1 LISTING", "clear a listing 1", "clear listing", "clear * 2 listing"]
    assert [answer.partition(" the ")[0] for answer in cluster.script(script)] == [
        *("entry 1 0 0 10 1", "entry 4 0 0 40 1", "ok 2", "ok 0", "error invalid", "ok 1"),
        *("entry 2 0 0 20 2", "entry 5 0 0 50 2", "ok 2"),
    ]
    with farlist.connect(cluster.address, deadline_s=60) as client:
        cancelled = []
        assert client.open("a").clear(cancelled=cancelled) == 2
        assert cancelled == [(3, 0, 0, 30), (6, 0, 0, 60)]


def test_each_share_is_either_taken_or_listed_by_one_of_two_clears(up):
    cluster, orders = up(latency_us=100), 600
    cluster.perform(["create a"])
    loader = cluster.shell(in_flight=64)
    loader.tell("\n".join(f"insert a {price} 0 0 10" for price in range(orders)))
    assert {loader.hear() for _ in range(orders)} == {"ok"}
    scripts = [
        ["take a 9999 3"] * 200,
        ["take a 9999 3"] * 9 + ["clear a listing"],
        ["first a"] * 20 + ["clear a listing"],
    ]
    with ThreadPoolExecutor() as pool:
        lines = [line.split() for answers in pool.map(cluster.script, scripts) for line in answers]
    taken = sum(int(line[4]) for line in lines if line[0] == "ok" and len(line) == 6)
    assert taken + sum(int(line[4]) for line in lines if line[0] == "entry") == 10 * orders
