#!/usr/bin/python3
"""Checks that each folder includes only its own headers and those of the layers below it."""

import re
import sys
from pathlib import Path, PurePosixPath

# From the bottom up. A file belongs to the longest of these that is a folder above it, so naming
# subfolders puts them in order too.
LAYERS = (
    "include/farlist",
    "src/base",
    "src/fabric",
    "src/fabric/shm",
    "src/fabric/tcp",
    "src/fabric/relay",
    "src/disk",
    "src/directory",
    "src/membership",
    "src/runtime",
    "src/placement",
    "src/mirror",
    "src/slots",
    "src/index",
    "src/list",
    "src/batch",
    "src/upkeep",
    "src/client",
    "src/recovery",
    "src/inspect",
    "src/cluster",
    "src/mending",
    "src/node",
    "src/local",
    "src/status",
    "src/dump",
    "apps/floor/workload",
    "apps/floor/check",
    "apps/floor/report",
    "apps/floor/workers",
    "apps/floor/run",
    "apps/floor/replay",
    "apps/cli",
)
# Where `#include "folder/file.h"` looks, after the including file's own folder.
INCLUDE_ROOTS = ("include", "src", "apps")


def layer_of(path, layers):
    above = [layer for layer in layers if PurePosixPath(path).is_relative_to(layer)]
    return max(above, key=len, default=None)


def included_by(file, root):
    """Each of the project's headers that `file` includes, as (line number, path from the root)."""
    for number, line in enumerate(file.read_text().splitlines(), 1):
        if include := re.match(r'\s*#\s*include\s*["<](.+?)[">]', line):
            folders = [file.parent, *(root / folder for folder in INCLUDE_ROOTS)]
            found = [folder / include[1] for folder in folders if (folder / include[1]).is_file()]
            if found:
                yield number, found[0].resolve().relative_to(root).as_posix()


def violations(root, layers=LAYERS):
    files = (file for folder in INCLUDE_ROOTS for file in (root / folder).rglob("*"))
    for file in sorted(file for file in files if {".h", ".cc"} & set(file.suffixes)):
        path = file.relative_to(root).as_posix()
        layer = layer_of(path, layers)
        if layer is None:
            yield f"{path} is in no layer; give its folder a place in tools/check_layers.py"
            continue
        for number, header in included_by(file, root):
            if layer_of(header, layers) not in layers[: layers.index(layer) + 1]:
                yield f"{path}:{number} includes {header}, which is not below {layer}"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(__file__).resolve().parents[1])) or 0)
