"""A bad option is refused at once, with its name. No cluster exists here, so a server that took it would wait."""

import subprocess

import pytest

from harness import command_line, free_address

BAD_OPTIONS = [
    ("node", "--advertise", "127.0.0.1 "),
    ("node", "--advertise", "127.0.0.1\r"),
    ("node", "--advertise", "127.0.0.1:7400"),
    ("node", "--advertise", "[::1]:7400"),
    ("node", "--advertise", "0.0.0.0"),
    ("node", "--advertise", ""),
    ("node", "--listen", "127.0.0.1 :0"),
    ("node", "--machine", "rack 1"),
    ("node", "--machine", ""),
    ("janitor", "--metrics-listen", "9464"),
    ("metrics", "--listen", "9464"),
    ("init --nodes 3", "--restore", ""),
    ("merge none.part", "--clock-error-us", "nan"),
    ("up --nodes 2", "--latency-us", "nan"),
]


def complaint_of(*arguments):
    done = subprocess.run(command_line(*arguments), capture_output=True, text=True, timeout=30)
    assert done.returncode == 2, done.stderr
    return done.stderr


@pytest.mark.parametrize("command, option, value", BAD_OPTIONS)
def test_a_bad_value_is_refused_by_its_options_name(tmp_path, command, option, value):
    words = command.split()
    if words[0] != "merge":
        words += ["--cluster", tmp_path / "cluster" if words[0] == "up" else f"etcd://{free_address()}/floor"]
    assert f"{option}: " in complaint_of(*words, option, value)


def test_a_node_on_all_addresses_is_asked_at_once_what_to_advertise():
    assert "--advertise" in complaint_of("node", "--cluster", f"etcd://{free_address()}/floor", "--listen", "0.0.0.0:0")


@pytest.mark.parametrize("command", ["node", "janitor"])
def test_a_server_misses_its_secret_before_it_waits(tmp_path, command):
    file = str(tmp_path / "missing")
    assert file in complaint_of(command, "--cluster", f"etcd://{free_address()}/floor", "--secret-file", file)
