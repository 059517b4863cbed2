# The package could not be imported on Python 3.9

**Found by** a tester of the clients.

**How it showed.** pip installed it, and `import farlist` raised `TypeError`.

**Cause.** A type alias used `|`, which came with 3.10.

**Fix.** It uses `Union`. That costs nothing.

**Test.** None in CI, which has only 3.11. We ran the tester's program and the guide's two examples on 3.9.
