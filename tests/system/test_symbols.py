"""Lists with the names of real symbols."""

SYMBOLS = ["$SPX", "<b>&amp", "@ES#.bids", "BRK+", "ES=F", "M&M", "XBT:USD", "^GSPC", "a,b", "x*", "{0}%s%n", "~" * 32]


def test_a_symbol_stays_text_in_the_shell_in_python_and_in_a_dump(up, farlist, tmp_path):
    cluster, other = up(), up()
    cluster.perform(f"create {name} # A comment, {name}." for name in SYMBOLS)
    cluster.perform(f"batch insert {name} 1 1 1 {value};move {name} 1 1 1 2 2" for value, name in enumerate(SYMBOLS))
    refused = cluster.script(["create *x", "create a/b", "create a;b", "create " + "+" * 33, "find BRK+ 2 2 1#"])
    assert [answer.split()[:2] for answer in refused] == [["error", "invalid"]] * 5
    cluster.run("dump", tmp_path / "dump")
    other.run("restore", tmp_path / "dump")
    assert other.script(["names"]) == [f"name {name}" for name in SYMBOLS] + [f"end {len(SYMBOLS)}"]
    with farlist.connect(other.address, deadline_s=60) as client:
        assert [client.open(name).find((2, 2, 1)) for name in client.names()] == list(range(len(SYMBOLS)))
