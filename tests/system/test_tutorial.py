"""The code of docs/tutorial.md, whose own assertions say what is right."""

import re
import subprocess
import sys
from pathlib import Path

from harness import PATIENCE_S


def test_the_tutorial_runs(farlist, up):
    page, cluster = (Path(__file__).parents[2] / "docs/tutorial.md").read_text(), up()
    code = "\n".join(re.findall("```python\n(.*?)```", page, re.DOTALL))
    code = code.replace('"/tmp/book"', f"{cluster.address!r}, deadline_s={PATIENCE_S}")
    subprocess.run([sys.executable, "-c", code], cwd=Path(farlist.__file__).parents[1], check=True, timeout=PATIENCE_S)
    assert cluster.script(["names"]) == ["end 0"]
