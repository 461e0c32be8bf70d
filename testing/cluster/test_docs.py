"""The links of every Markdown file, in the checkout and as the package installs them, and the lists of open
bugs. It needs no build."""
import re
import shutil
from pathlib import Path

from markdown_links import broken_links

ROOT = Path(__file__).parents[2]
KNOWN_ISSUES = ROOT / "docs/known-issues.md"
PROMISES = ROOT / "docs/reference/promises.md"
README = ROOT / "README.md"


def pages_of(*folders):
    return sorted(page for folder in folders for page in folder.rglob("*.md")
                  if "node_modules" not in page.parts)


def issues_in(text):
    """A bug has an entry of its own, or is named in parentheses in the entry that it shares."""
    return {*re.findall(r"^### (K\d+)\. ", text, re.MULTILINE), *re.findall(r"\((K\d+)\)", text)}


def bugs_in(text):
    return set(re.findall(r"\bK\d+", text))


def limits():
    return set(re.findall(r"^- \*\*(K\d+)\. ", section_of(PROMISES, "The fault model"), re.MULTILINE))


def section_of(page, title):
    return page.read_text().split(f"\n## {title}\n")[1].split("\n## ")[0]


def test_every_link_leads_somewhere():
    sources = [folder for folder in ROOT.iterdir() if not folder.name.startswith(("build", "."))]
    pages = [*ROOT.glob("*.md"), *pages_of(*sources)]
    for page in ("docs/design/architecture.md", "src/io/disk/folder.md", "testing/lab/README.md"):
        assert ROOT / page in pages
    assert not (broken := broken_links(ROOT, pages)), "\n".join(broken)


def test_no_link_leaves_the_installed_manual(tmp_path):
    for part in (ROOT / "packaging/manual.txt").read_text().split():
        (tmp_path / part).parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if (ROOT / part).is_dir() else shutil.copy)(ROOT / part, tmp_path / part)
    assert not (broken := broken_links(tmp_path, pages_of(tmp_path))), "\n".join(broken)


def test_every_page_that_the_manual_names_exists():
    """The installed manual cannot link to a page beside the code, so it gives that page's path."""
    named = {path for page in [README, *pages_of(ROOT / "docs")]
             for path in re.findall(r"`((?:src|clients|testing)/[\w/-]+\.md)`", page.read_text())}
    assert named and not [path for path in named if not (ROOT / path).exists()]


def test_missing_files_and_headings_are_found(tmp_path):
    page = tmp_path / "a.md"
    page.write_text("# The `x` key\n# Twice\n# Twice\n\n    [code](none.md)\n\n"
                    "[a](#the-x-key) [b](a.md#twice-1) [c](https://example.org/none.md)\n\n"
                    "| [d](none.md) | [e](#twice-2) | ![f](none.svg) | [g](..) |\n|---|---|---|---|\n")
    assert broken_links(tmp_path, [page]) == ["a.md: none.md", "a.md: #twice-2", "a.md: none.svg", "a.md: .."]


def test_the_bugs_that_tests_excuse_are_the_known_issues():
    sources = [file for folder in ("src", "clients", "testing") for kind in ("*.cpp", "*.py")
               for file in (ROOT / folder).rglob(kind)]
    marked = {bug for file in sources for bug in re.findall(r'"(K\d+)"', file.read_text())}
    text = KNOWN_ISSUES.read_text()
    unmarked = bugs_in(re.search(r"Each has a test that is expected to fail.*", text)[0])
    assert unmarked <= issues_in(text)
    assert marked and marked == issues_in(text) - unmarked | limits()


def test_the_bugs_that_the_journal_calls_open_are_the_known_issues():
    bugs = {"fixed": set(), "open": set(), "limit": set()}
    for file in (ROOT / "journal/bugs").iterdir():
        bug = file.name.split("-")[0]
        head = re.match(rf"# {bug}: .+\n\nStatus: (fixed|open|limit)\.\n", file.read_text())
        assert head, f"{file.name} needs its id in its title, and its status under that"
        bugs[head[1]].add(bug)
    assert bugs["open"] and bugs["open"] == issues_in(KNOWN_ISSUES.read_text())
    assert bugs["limit"] and bugs["limit"] == limits() == bugs_in(section_of(README, "Limits"))


def test_the_readme_names_every_known_issue():
    assert bugs_in(section_of(README, "Known issues")) == issues_in(KNOWN_ISSUES.read_text())


def test_the_readme_lists_each_issue_that_loses_data_or_answers_wrongly():
    heads = re.findall(r"^- \*\*(.+?)\*\*", section_of(README, "Known issues"), re.MULTILINE)
    listed = bugs_in(" ".join(heads))
    assert listed == issues_in(section_of(KNOWN_ISSUES, "Lost writes and wrong answers"))
    assert bool(listed) != ("None can lose data" in section_of(README, "Known issues"))


def test_the_indexes_list_every_file():
    for index, files in [("journal/README.md", "journal/*"), ("experiments/README.md", "experiments/*"),
                         ("docs/design/architecture.md", "docs/design/*")]:
        text = (ROOT / index).read_text()
        unlisted = [file.name for file in ROOT.glob(files)
                    if file != ROOT / index and f"]({file.name})" not in text]
        assert not unlisted, f"{index} does not list {unlisted}"
