"""Includes point only downward, as the table in docs/internals/architecture.md has them."""

import re
from collections import defaultdict

from harness import ROOT

LAYERS = ["core", "cluster", "storage", "log", "mirror", "node", "front", "cli"]
SOURCES = [path for path in (ROOT / "src").rglob("*") if path.suffix in (".cc", ".h")]


def includes():
    """Each source file, with its layer and the first folder of each header that it includes."""
    assert len(SOURCES) > 100
    for path in SOURCES:
        for folder in re.findall(r'^#include "([^"/]+)/', path.read_text(), re.MULTILINE):
            yield path, path.relative_to(ROOT / "src").parts[0], folder


def test_the_docs_list_every_layer_in_order():
    assert sorted(folder.name for folder in (ROOT / "src").iterdir()) == sorted(LAYERS)
    page = (ROOT / "docs/internals/architecture.md").read_text()
    section = page.split("## Layers")[1].split("\n## ")[0]
    assert re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE) == LAYERS


def test_no_include_points_upward():
    assert [(path, folder) for path, layer, folder in includes()
            if folder in LAYERS[LAYERS.index(layer) + 1:]] == []


def test_only_tests_include_from_outside_src():
    assert [(path, folder) for path, _, folder in includes()
            if folder not in LAYERS and not path.name.endswith("_test.cc")] == []


def types_of(path):
    """The qualified names of the types that a file defines, other than in unnamed namespaces."""
    namespaces = []
    for line in path.read_text().splitlines():
        opened = re.fullmatch(r"namespace ?([\w:]*) \{", line)
        defined = re.match(r"(?:struct|class|enum class|enum) (\w+)( final)?( : .*)? \{", line)
        if opened:
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif defined and "" not in namespaces:
            yield "::".join([*namespaces, defined[1]])


def test_no_two_types_have_one_name():
    """The linker would give one of them the other's inline functions and templates, unasked."""
    files = defaultdict(list)
    for path in SOURCES + [*(ROOT / "testkit").rglob("*.h")]:
        for name in types_of(path):
            files[name].append(path.name)
    assert len(files) > 300
    assert {name: paths for name, paths in files.items() if len(paths) > 1} == {}
