"""tools/check_layers.py, on made-up trees."""

import pytest

from check_layers import violations

LAYERS = ("src/low", "src/low/first", "src/low/second", "src/not_yet", "src/high", "apps/cli")
HEADERS = ("src/low/a.h", "src/low/first/a.h", "src/low/second/a.h", "src/high/a.h", "apps/cli/a.h")


def complaints(root, source, line):
    for path, text in dict.fromkeys(HEADERS, "").items() | {(source, line)}:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(text)
    return list(violations(root, LAYERS))


@pytest.mark.parametrize(
    "source, line",
    [
        ("src/high/b.cc", '#include "high/a.h"'),
        ("src/high/b.cc", '#include "low/second/a.h"'),
        ("src/high/unnamed/b.cc", '#include "high/a.h"'),
        ("src/low/second/b.h", '#include "low/first/a.h"'),
        ("src/low/b.cc", "#include <vector>"),
        ("apps/cli/b.cc", '#include "high/a.h"'),
    ],
)
def test_a_folder_may_include_itself_and_those_below(tmp_path, source, line):
    assert complaints(tmp_path, source, line) == []


@pytest.mark.parametrize(
    "source, line",
    [
        ("src/low/b.h", '#include "high/a.h"'),
        ("src/low/b.cc", "#include <high/a.h>"),
        ("src/low/b.cc", '#include "../high/a.h"'),
        ("src/low/b.cc", '#include "low/first/a.h"'),
        ("src/low/first/b.cc", '#include "low/second/a.h"'),
        ("src/high/b.cc.in", '#include "cli/a.h"'),
    ],
)
def test_an_include_from_above_is_found(tmp_path, source, line):
    [complaint] = complaints(tmp_path, source, line)
    assert complaint.startswith(f"{source}:1 includes")


def test_a_new_folder_must_be_given_a_place(tmp_path):
    [complaint] = complaints(tmp_path, "src/lower/b.cc", "")
    assert "in no layer" in complaint
