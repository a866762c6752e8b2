"""What the Markdown files point at exists: links, anchors, paths and tests."""

import re

from harness import ROOT

MANUAL = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("testkit/**/*.md")]
PAGES = [*MANUAL, *ROOT.glob("journal/*.md")]
CHECKS = ROOT / "docs/internals/checks.md"


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def links(page):
    targets = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    return [target for target in targets if "://" not in target]


def resolves(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_relative_link_resolves():
    found = [(page, link) for page in PAGES for link in links(page)]
    assert len(found) > 100
    assert [f"{page.name}: {link}" for page, link in found if not resolves(page, link)] == []


def test_the_manuals_index_lists_every_page():
    docs = ROOT / "docs"
    pages = {str(page.relative_to(docs)) for page in docs.rglob("*.md")} - {"README.md"}
    assert pages - set(links(docs / "README.md")) == set()


def test_the_journals_index_lists_every_entry():
    entries = {page.name for page in ROOT.glob("journal/*.md")} - {"README.md"}
    assert entries - set(links(ROOT / "journal/README.md")) == set()


def test_every_path_in_the_manual_exists():
    folders = "src|testkit|tests|bench|tools|core|cluster|storage|log|mirror|node|front|cli"
    pattern = rf"`((?:{folders})"
    paths = {path for page in MANUAL for path in re.findall(pattern + r"/[\w./-]+)`", prose(page))}
    assert len(paths) > 20
    assert [p for p in paths if not (ROOT / p).exists() and not (ROOT / "src" / p).exists()] == []


def test_every_promise_names_its_checks():
    page = prose(ROOT / "docs/concepts/guarantees.md").split("\n## Not promised")[0]
    promises = re.findall(r"^- \*\*(.+?)[.,]?\*\*", page, re.MULTILINE)
    assert len(promises) > 50
    assert re.findall(r"^\| \*\*(.+?)\*\* \| `", prose(CHECKS), re.MULTILINE) == promises


def test_every_test_that_a_guarantee_names_exists():
    files = [*ROOT.glob("src/**/*_test.cc"), *ROOT.glob("test*/**/*_test.cc"),
             *ROOT.glob("tests/processes/test_*.py")]
    code = "".join(file.read_text() for file in files)
    known = set(re.findall(r"^def (test_\w+)", code, re.MULTILINE)) | {file.name for file in files}
    for suite, name in re.findall(r"^TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)\)", code, re.MULTILINE):
        known |= {f"{suite}.{name}", f"{suite}.*"}
    page = prose(CHECKS)
    named = set(re.findall(r"`(test_[\w.]+|[A-Z][a-z]\w+\.[\w*]+)`", page))
    assert len(named) > 50
    assert named - known == set()
