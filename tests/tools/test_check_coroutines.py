"""Runs small coroutines under g++ and clang, and compares tools/check_coroutines.py with the outcome."""

import subprocess
from pathlib import Path

import pytest

from check_coroutines import violations_in

HERE = Path(__file__).parent

# Each is the body of a coroutine, which g++ 12.2 miscompiles, with the rule that forbids it.
MISCOMPILED = [
    ("C1", "if (co_await number(1)) say(1);"),
    ("C1", "if (yes) { if (!co_await number(0)) say(1); }"),
    ("C1", "while (co_await count_down()) say(1);"),
    ("C1", "for (; co_await count_down();) say(1);"),
    ("C1", "switch (co_await number(1)) { case 1: say(1); }"),
    ("C2", "int v = 0; do { if (say(++v) == 1) continue; } while (co_await count_down());"),
    ("C3", "say(no ? co_await number(1) : 2);"),
    ("C3", "co_return no ? co_await number(1) : 2;"),
    ("C3", "Object v = no ? co_await object(1) : Object(2);"),
    ("C3", "Object v = co_await number(1) ? Object(1) : Object(2);"),
    ("C3", "co_await (no ? number(1) : number(2));"),
    ("C3", "co_await take(no ? Object(1) : Object(2));"),
    ("C3", "co_await take_plain(no ? plain(1) : plain(2));"),
    ("C4", "global = no && co_await number(1);"),
    ("C4", "say(yes || co_await number(1));"),
    ("C4", "co_return co_await number(0) && co_await number(1);"),
    ("C4", "co_await number(no && Object(1));"),
    ("C4", "int v = 0; if (say(no && co_await number(1))) say(v);"),
    ("C4", "const bool v = co_await number(0) && Object(2); say(v);"),
    ("C4", "int v = 1; if (co_await number(0) && Object(2)) say(v);"),
    ("C4", "int v = 1; if (co_await number(0) && plain(2).first) say(v);"),
    ("C4", "int v = 1; while (no && co_await count_down()) say(v);"),
    ("C4", "int v = 1; for (; no && co_await number(1);) say(v);"),
    ("C4", "int v = 1; if (no && co_await number(1) && yes) say(v);"),
    ("C4", "const bool v = yes || co_await number(1) || no; say(v);"),
    ("C5", "Plain v{say(1), co_await number(2)};"),
    ("C5", "Aggregate v{co_await object(1), 2};"),
    ("C5", "co_await take_aggregate({Object(1), 2});"),
    ("C5", "co_await take_aggregate(Aggregate{.number = 2});"),
    ("C5", "co_await take_aggregate();"),
    ("C5", "co_await borrow_aggregate();"),
    ("C5", "Object v; co_await call([v] { return v.value; });"),
]
ALLOWED = [
    "const int v = co_await number(1); if (v) say(1);",
    "int v = 1; if (!co_await number(0)) say(v);",
    "if (!co_await number(0)) say(1); int v = 1; say(v);",
    "if (co_await number(1)) { int v = 1; say(v); }",
    "{ int v = 1; say(v); } if (co_await number(1)) say(2);",
    "if (co_await number(1)) say(1); for (int v : {1, 2}) say(v);",
    "static int v = 1; if (co_await number(1)) say(v);",
    "co_await take_plain();",
    "constexpr int v = 1; if (co_await number(v)) say(1);",
    "const auto [a, b] = plain(1); if (co_await number(a)) say(b);",
    "int v = 1; if (no) say(0); else if (co_await object(1)) say(v);",
    "int v = 1; while (co_await count_down()) { if (yes) continue; say(v); }",
    "int v = 0; for (; co_await count_down(); ++v) { if (yes) continue; say(v); } say(v);",
    "for (int v = 0; v < 2; v += co_await number(1)) { if (yes) continue; say(v); }",
    "int v = 1; switch (co_await number(1)) { case 1: say(v); }",
    "int v = 1; if (Object found = co_await object(2)) say(found.value + v);",
    "int v = 1; if (no && co_await take(Object(2))) say(v);",
    "int v = 1; if (yes || !co_await number(1)) say(v);",
    "int v = 1; if (!(yes && no && co_await number(1))) say(v);",
    "int v = 1; if (co_await number(1) && no && co_await number(2)) say(v);",
    "if (yes) { int v = 1; if (co_await number(1)) say(v); }",
    "for (int v : {1, 2}) { if (co_await number(1)) say(v); }",
    "if (int v = co_await number(1)) say(v);",
    "if (int v = say(1); co_await number(1)) say(v);",
    "if (int v = say(1)) { if (co_await number(1)) say(v); }",
    "int v = 1; if (no && plain(2).first == co_await number(2)) say(v);",
    "int v = 1; if (no) say(0); else if (no && co_await number(1)) say(v);",
    "for (int v = 0; v < 2; ++v) { if (v == 1 && !co_await number(v)) continue; say(v); }",
    "const bool v = no && co_await take(Object(2)); say(v);",
    "const bool v = !(no && co_await number(1)); say(v);",
    "const bool v = co_await number(1) || (co_await object(2)).value == 2; say(v);",
    "co_return co_await number(0) && say(1);",
    "co_await number(no && say(1));",
    "co_await number(no ? say(1) : say(2));",
    "co_return co_await number(1) ? say(1) : say(2);",
    "co_await take_plain({1, say(2)});",
    "co_await take({2});",
    "Aggregate v{Object(1), 2}; co_await take_aggregate(v);",
    "Object v; co_await call([&v] { return no && Object(v).value; });",
    "co_return co_await number(co_await number(1));",
]
# Wrong under any compiler, since the captures end with the statement that makes the lambda.
DANGLING = ("C6", "int v = 1; auto task = [v]() -> Lazy<int> { co_return v; }();")
BODIES = ALLOWED + [body for _, body in [*MISCOMPILED, DANGLING]]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """The coroutine of BODIES[i] is on line i + 2, and the program runs it if it is given i."""
    lines = [f'#include "{HERE}/coroutine_probe.h"']
    lines += [f"Lazy<int> form{i}() {{ {body} co_return 9; }}" for i, body in enumerate(BODIES)]
    lines += ["Lazy<int> (*forms[])() = {", *(f"form{i}," for i in range(len(BODIES))), "};"]
    lines += ['int main(int, char** argv) { run(forms[atoi(argv[1])]()); say(Object::alive.size()); }']
    source = tmp_path_factory.mktemp("coroutines") / "forms.cc"
    source.write_text("\n".join(lines))
    return source


@pytest.fixture(scope="module")
def compilers_agree(source):
    programs = []
    for compiler, level in ("clang++-16", "-O0"), ("g++", "-O0"), ("g++", "-O3"):
        programs.append(source.with_name(compiler + level))
        subprocess.run([compiler, level, "-std=c++20", "-w", source, "-o", programs[-1]], check=True)

    def agree(body):
        which = str(BODIES.index(body))
        runs = [subprocess.run([program, which], capture_output=True, timeout=5) for program in programs]
        assert runs[0].returncode == 0
        return len({(run.returncode, run.stdout) for run in runs}) == 1

    return agree


@pytest.fixture(scope="module")
def rules_broken_by(source):
    found = violations_in(source, ["--", "-std=c++20"])
    return lambda body: {rule[:2] for path, line, rule in found if (path, line) == (source, BODIES.index(body) + 2)}


@pytest.mark.parametrize("body", ALLOWED)
def test_an_allowed_form_is_accepted_and_compiled_correctly(body, rules_broken_by, compilers_agree):
    assert not rules_broken_by(body)
    assert compilers_agree(body)


@pytest.mark.parametrize("rule, body", [*MISCOMPILED, DANGLING])
def test_a_forbidden_form_is_found(rule, body, rules_broken_by):
    assert rule in rules_broken_by(body)


@pytest.mark.parametrize("body", [body for _, body in MISCOMPILED])
def test_each_rule_is_still_needed(body, compilers_agree):
    if not subprocess.check_output(["g++", "-dumpfullversion"], text=True).startswith("12.2."):
        pytest.skip("the rules are for g++ 12.2")
    assert not compilers_agree(body)
