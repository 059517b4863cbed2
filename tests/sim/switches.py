"""Puts many mutations into one program, which then need be compiled only once ("mutant schemata").

A function that some of them change gets a body for each, and the environment says which one runs.
"""

import re

VARIABLE = "FARLIST_MUTATION"
# To be included before all else. What the compiler evaluates takes the original body.
PRELUDE = f"""#include <cstdlib>
inline const int chosen_mutation = std::getenv("{VARIABLE}") ? std::atoi(std::getenv("{VARIABLE}")) : -1;
constexpr bool is_chosen_mutation(int number) {{
  return !__builtin_is_constant_evaluated() && number == chosen_mutation;
}}
"""

# Comments and literals are matched too, so that the braces in them are not.
BRACE = re.compile(r"""[{}]|//.*|/\*[\s\S]*?\*/|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\])'""")
END_OF_A_SIGNATURE = re.compile(r"\)(\s*(const|noexcept|override|final|&))*\s*\Z")
DEDUCED_RESULT = re.compile(r"\bauto\W*\s[\w:]+\([^;{}]*\Z")  # Its bodies might not agree on a type.


def split_at_bodies(text):
    """Every second piece is the body of a function, with its braces."""
    pieces, start, depth = [], 0, 0
    for brace in BRACE.finditer(text):
        if depth > 0:
            depth += {"{": 1, "}": -1}.get(brace[0], 0)
            if depth == 0:
                pieces.append(text[start : brace.end()])
                start = brace.end()
        elif brace[0] == "{":
            before = text[start : brace.start()]
            if END_OF_A_SIGNATURE.search(before) and not DEDUCED_RESULT.search(before):
                pieces.append(before)
                start, depth = brace.start(), 1
    return [*pieces, text[start:]]


def can_be_switched(original, mutated):
    return split_at_bodies(original)[::2] == split_at_bodies(mutated)[::2]


def with_switches(original, mutations):
    """`mutations` has the text of the whole file for each number, and all can be switched."""
    unchanged = split_at_bodies(original)
    pieces = list(unchanged)
    for number, mutated in mutations.items():
        for at, piece in enumerate(split_at_bodies(mutated)):
            if piece != unchanged[at]:
                pieces[at] = f"{{ if (is_chosen_mutation({number})) {piece} else {pieces[at]} }}"
    return "".join(pieces)
