#!/usr/bin/python3
"""Finds the forms of coroutine that g++ 12.2 miscompiles, which CONTRIBUTING.md lists as C1 to C6.

Some of them depend on types, so this asks clang-query. tests/tools/test_check_coroutines.py runs
each form under both compilers, and so shows that whatever this accepts is compiled correctly.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = ("include", "src", "apps", "tests", "bench", "python", "examples")
# clang 16 has no matcher for the statement that wraps the block of a coroutine.
COROUTINE_BODY = "stmt(unless(compoundStmt()), unless(expr()), has(compoundStmt()))"


def itself_or_inside(matcher):
    return f"anyOf({matcher}, hasDescendant({matcher}))"


def in_coroutine(matcher):
    """Binds the enclosing function, so that AWAIT leaves out the bodies of lambdas."""
    function = f"functionDecl(hasBody({COROUTINE_BODY})).bind('function')"
    return f"stmt(unless(isExpansionInSystemHeader()), forCallable({function}), {matcher})"


OWN = "forCallable(equalsBoundNode('function'))"
AWAIT = f"coawaitExpr({OWN})"
AWAITS = itself_or_inside(AWAIT)
IN_AWAITING_STATEMENT = f"hasAncestor(expr({OWN}, {AWAITS}))"
RETURNS_OBJECT = "callExpr(callee(functionDecl(returns(hasUnqualifiedDesugaredType(recordType())))))"
MAKES_OBJECT = itself_or_inside(
    f"expr({OWN}, anyOf(materializeTemporaryExpr(), cxxConstructExpr(), initListExpr(), {RETURNS_OBJECT}))"
)
AWAITS_OR_MAKES_OBJECT = f"expr(anyOf({AWAITS}, {MAKES_OBJECT}))"
WITH_DESTRUCTOR = "cxxBindTemporaryExpr(has(expr(anyOf(initListExpr(), lambdaExpr()))))"
LOGICAL = "binaryOperator(hasAnyOperatorName('&&', '||'))"
WRAPPER = "anyOf(unaryOperator(hasOperatorName('!')), parenExpr(), exprWithCleanups())"
AWAITING_CONDITION = ", ".join(
    f"{kind}Stmt(hasCondition(expr({AWAITS})))" for kind in ("if", "while", "do", "for", "switch")
)
HAS_VARIABLE = f"hasAncestor(compoundStmt({OWN}, hasDescendant(declStmt({OWN}, has(varDecl())))))"
IS_CONDITION = "expr(expr().bind('whole'), hasParent(ifStmt(hasCondition(expr(equalsBoundNode('whole'))))))"
IS_BOOL_INITIALIZER = "hasParent(varDecl(hasType(booleanType())))"
WHOLE = f"expr({OWN}, anyOf({IS_CONDITION}, {IS_BOOL_INITIALIZER}))"
IS_OUTERMOST = f"expr(unless(hasAncestor(expr({OWN}, unless({WRAPPER})))), anyOf({WHOLE}, hasAncestor({WHOLE})))"

RULES = {
    "C1: a condition awaits, in a coroutine that declares no variable": (
        f"anyOf({AWAITING_CONDITION}), unless({HAS_VARIABLE})"
    ),
    "C2: the condition of a do-while loop awaits": f"doStmt(hasCondition(expr({AWAITS})))",
    "C3: a statement awaits, and a branch of its ?: awaits or makes an object": (
        f"conditionalOperator(anyOf({AWAITS}, {IN_AWAITING_STATEMENT}), anyOf("
        f"hasTrueExpression({AWAITS_OR_MAKES_OBJECT}), hasFalseExpression({AWAITS_OR_MAKES_OBJECT})))"
    ),
    "C4: && or || awaits on its right, and is not the outermost operator of an if or of a new bool": (
        f"{LOGICAL}, binaryOperator(hasRHS(expr({AWAITS}))), unless({IS_OUTERMOST})"
    ),
    "C4: a statement awaits, and the right side of its && or || makes an object": (
        f"{LOGICAL}, binaryOperator(hasRHS(expr({MAKES_OBJECT}, unless({AWAITS})))),"
        f"anyOf({AWAITS}, {IN_AWAITING_STATEMENT})"
    ),
    "C5: co_await inside braces": f"initListExpr({AWAITS})",
    "C5: a statement awaits, and makes an aggregate or a lambda that has a destructor": (
        f"{WITH_DESTRUCTOR}, {IN_AWAITING_STATEMENT}"
    ),
    "C5: a statement awaits, and a default argument is an aggregate that has a destructor": (
        "callExpr(forEachArgumentWithParam(cxxDefaultArgExpr(),"
        f"parmVarDecl(hasDescendant({WITH_DESTRUCTOR})))), {IN_AWAITING_STATEMENT}"
    ),
    "C6: a coroutine is a lambda that captures": (
        "anyOf(coawaitExpr(), coreturnStmt()),"
        "forCallable(cxxMethodDecl(ofClass(cxxRecordDecl(isLambda(), has(fieldDecl())))))"
    ),
}


def violations_in(source, how_to_compile):
    """Each as (path, line, rule), those in the headers that `source` includes too."""
    with tempfile.NamedTemporaryFile("w") as script:
        script.write("set output diag\nset bind-root false\n")
        for rule, matcher in RULES.items():
            script.write(f"match {in_coroutine(matcher)}.bind('{rule}')\n".replace("'", '"'))
        script.flush()
        command = ["clang-query-16", "-f", script.name, "--extra-arg=-w", source, *how_to_compile]
        done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0 or "error:" in done.stderr:
        sys.exit(f"clang cannot read {source}:\n{done.stderr}{done.stdout[-2000:]}")
    found = re.findall(r'^(.+?):(\d+):\d+: note: "(C\d: .*)" binds here', done.stdout, re.MULTILINE)
    return {(Path(path).resolve(), int(line), rule) for path, line, rule in found}


def units_with(sources, build):
    """What the build compiles for them: each source itself, or the units of cmake/units.cmake that include it."""
    units = {Path(entry["file"]) for entry in json.loads(Path(build, "compile_commands.json").read_text())}
    members = {unit: {unit, *map(Path, re.findall(r'#include "(/.+)"', unit.read_text()))} for unit in units}
    wanted = [unit for unit in units if not members[unit].isdisjoint(sources)]
    return sorted(wanted, key=lambda unit: -len(members[unit]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", help="a folder with a compile_commands.json for clang")
    parser.add_argument("paths", nargs="*", help="check only what begins with these")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    def is_checked(file):
        return not arguments.paths or os.path.relpath(file, ROOT).startswith(tuple(arguments.paths))

    files = [file for folder in FOLDERS for kind in ("*.h", "*.cc") for file in (ROOT / folder).rglob(kind)]
    # A template shows its faults only where it is used, so the users of a header are read too.
    awaiting = {file for file in files if re.search(r"\bco_(await|return)\b", file.read_text())}
    headers = [f'{file.parent.name}/{file.name}"' for file in awaiting if file.suffix == ".h" and is_checked(file)]
    sources = [
        file
        for file in files
        if file.suffix == ".cc" and is_checked(file) and (file in awaiting or any(map(file.read_text().count, headers)))
    ]
    units = units_with(sources, arguments.build)
    if sources and not units:
        sys.exit(f"{arguments.build} compiles none of these sources.")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        found = set().union(*pool.map(lambda unit: violations_in(unit, ["-p", arguments.build]), units))
    found = sorted(violation for violation in found if is_checked(violation[0]))
    for path, line, rule in found:
        print(f"{os.path.relpath(path, ROOT)}:{line}: {rule}")
    if found:
        sys.exit("g++ 12 miscompiles these. CONTRIBUTING.md says how to write them instead.")


if __name__ == "__main__":
    main()
