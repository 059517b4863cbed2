"""Makes a wheel with the Python package and the program, which CMake compiles.

If $FARLIST_BUILD names a build tree that has both, they are taken from there.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SCRATCH = "build/pip"
PROGRAM = f"{SCRATCH}/farlist"
COMPILE = """source ./run
configure $RELEASE -B "$1" -DBUILD_TESTING=OFF -DFARLIST_PYTHON=ON -DPython_EXECUTABLE="$2"
compile "$1" farlist_program farlist_python"""


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        tree = os.environ.get("FARLIST_BUILD", self.build_temp)
        if tree == self.build_temp:
            subprocess.run(["bash", "-c", COMPILE, "setup.py", tree, sys.executable], check=True)
        module = Path(self.get_ext_fullpath(extension.name))
        module.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["strip", "-o", module, Path(tree, "python/farlist", module.name)], check=True)
        subprocess.run(["strip", "-o", PROGRAM, Path(tree, "bin/farlist")], check=True)


setup(
    version=re.findall(r"project\(farlist VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    python_requires=">=3.9",
    package_dir={"": "python"},
    ext_modules=[Extension("farlist._native", sources=[])],
    data_files=[("bin", [PROGRAM])],
    cmdclass={"build_ext": BuildWithCMake},
    options={"build": {"build_base": SCRATCH}},
)
