"""The manual is short, and none of its links leads nowhere, in the repository or in the package."""
import re
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = ["README.md", "CHANGELOG.md"]
FOLDERS = ["deploy", "docs", "workloads"]
UNCOUNTED = {"architecture.md", "glossary.md", "known-issues.md", "rules.md"}


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def anchors(page):
    titles = re.findall(r"^#+ (.*)", prose(page), flags=re.M)
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def dead_links(root, *more_pages):
    pages = [root / name for name in [*PAGES, *more_pages]]
    pages += [page for folder in FOLDERS for page in (root / folder).rglob("*.md")]
    dead = []
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page.relative_to(root)}: {path}#{anchor}")
    return dead


def test_links_in_the_repository():
    assert dead_links(ROOT, "CONTRIBUTING.md", "bench/tunnel/README.md", "tests/README.md") == []


def test_links_in_the_package(tmp_path):
    for page in PAGES:
        shutil.copy(ROOT / page, tmp_path)
    for folder in FOLDERS:
        shutil.copytree(ROOT / folder, tmp_path / folder)
    assert dead_links(tmp_path) != []
    subprocess.run(["cmake", f"-DMANUAL={tmp_path}", "-P", ROOT / "cmake/manual.cmake"], check=True)
    assert dead_links(tmp_path) == []


def words(page):
    return len(page.read_text().split())


def test_the_readme_has_at_most_900_words():
    assert words(ROOT / "README.md") <= 900


def test_the_manual_has_under_14000_words():
    pages = [ROOT / "README.md", *(page for page in (ROOT / "docs").glob("*.md") if page.name not in UNCOUNTED)]
    counts = {page.name: words(page) for page in pages}
    assert sum(counts.values()) < 14_000, counts
