# What g++ 12 miscompiles, and what debug information costs

## Coroutines

**The problem.** CONTRIBUTING.md forbade `co_await` in a condition, because of GCC bug 106188, and 127
lines did just that. Either the rule or the code was wrong, and nobody knew which.

**Options.** We could require a newer compiler. But Debian 12 has no newer g++, and users compile their
own coroutines against our headers with the one they have. We could let CI search the text for the old
rule. Or we could find out what is really miscompiled, and check that. We chose the last.

**How we found out.** We compiled about 150 small coroutines with g++ 12.2 and with clang 16, and compared
what they printed: every call, and every object destroyed without having been constructed. For `&&` and
`||` we generated every expression of up to four operands, each awaiting or not, and ran it with all truth
values. With some negated variants that made 786 expressions, of which g++ got 280 wrong.

**Our rule had been wrong both ways.** A `co_await` in a condition is miscompiled only in a coroutine
that declares no variable, and `Task` already aborts on that. The forms that give wrong results in
silence were mostly ones that the rule allowed: `co_return a && co_await b()` always runs `b`, and
`co_await f({name, 2})` destroys `name` twice. Even the cure was not safe, since
`const bool ok = a && co_await b() && c;` is wrong as well. Our first new rule allowed that form too, until
the generated expressions showed otherwise.

CONTRIBUTING.md has the rules that resulted. Whether a form is safe depends on types, so the check uses
clang-query and not a search of the text. Its test holds a reproduction for each rule, and runs the forms
that it accepts under both compilers. The rules forbid a few forms that happen to work, to stay short. They
come from experiment and not from reading g++, so there may be more faults. That is one reason why CI
also runs the simulator under clang.

## Vectors of adjacent words

**The problem.** Once chains were inlined ([update-cost](update-cost.md)), gateways crashed in the `Memory::finish` that takes
arrays. It makes a lambda that captures two references. g++ 12.2 stores both with one vector, and at `-O3` it loaded that
vector from the stack before it had put the two words there:

```
movq   0x20(%rsp),%xmm0         loads both words,
pinsrq $0x1,0x28(%rsp),%xmm0
mov    %rax,0x20(%rsp)          and only now stores the first
```

**To see it,** check out cc17874, take `-fno-tree-slp-vectorize` out of `CMakeLists.txt`, and run `farlist_sim --replay 494`. It
crashes, and passes if `versioned.cc` alone gets the option back. We have not reduced it to a small program, and do not know
whether it needs a coroutine, or which later g++ is free of it.

**Options.** Rewriting that function would hide one case of a fault that any inlining can bring back. So every g++ is given the
option, which turns off only the vectors made from straight-line code (*SLP*). Loops, such as the scan of a leaf, are still
vectorised. Users compile our templates into coroutines of their own, so the CMake package hands the option on to them, and
`tests/system/test_install.py` checks that. A pragma in the headers would have needed no build system, but g++ does not inline
between functions whose optimisation options differ.

## Debug information

Seventeen sources, every ninth of the program, were compiled once with each flag at `-O3`:

| | CPU time | largest compiler | objects |
| --- | --- | --- | --- |
| none | 69 s | 483 MiB | 2 MiB |
| `-g1` | 74 s | 499 MiB | 10 MiB |
| `-g` | 97 s | 666 MiB | 44 MiB |
| `-g -gsplit-dwarf` | 95 s | 680 MiB | 17 MiB, besides the split files |

The release preset has `-g1`. It gives function names, inlined ones too, and line numbers, which is what a
backtrace or a profile needs. It lacks variables, which the `debug` preset has.
