"""The snapshot has all formats, and catches what the release before could not read."""

import subprocess
import sys

import pytest

from harness import HARBOR, ROOT
from testkit.snapshot.__main__ import update
from testkit.snapshot.records import find_records
from testkit.snapshot.rules import breaks, to_text

SOURCE = """
#define HARBOR_FIELDS(...) void msgpack_pack()
using uint8_t = unsigned char;
namespace harbor {
template <class T> struct Added {};
constexpr uint8_t kNoteVersion = 1;
constexpr auto kKey = "harbor/note";
enum class Mood : uint8_t { kGlad = 1, kSad };
using Count = int;
struct Note {
  struct Part {
    Mood mood;
    HARBOR_FIELDS(mood);
  };
  Count first, second;
  Part part;
  int plain;
  Added<int> added;
  HARBOR_FIELDS(first, second, part);
};
struct Get {
  static constexpr auto kMethod = "note.get";
  using Reply = Note;
  HARBOR_FIELDS();
};
// More.
}
"""
RECORD = "struct More {\n  HARBOR_FIELDS();\n};"
METHOD = RECORD.replace("{", '{ static constexpr auto kMethod = "more"; using Reply = int;')
SAMPLES = {"ceiling": "2", "effect 1": "level 1 bytes 01"}


@pytest.fixture
def snapshot_with(tmp_path):
    def snapshot(old="", new=""):
        assert old in SOURCE
        (tmp_path / "note.h").write_text(SOURCE.replace(old, new))
        return find_records(tmp_path) | SAMPLES

    return snapshot


def test_this_tree_matches_its_snapshot():
    subprocess.run([sys.executable, "-m", "testkit.snapshot", "--check",
                    HARBOR.with_name("format_samples")], cwd=ROOT, check=True)


@pytest.mark.parametrize("old, new, problem", [
    ("second, part)", "second, part, plain)", "must be an Added"),
    ("second, part)", "second)", "record Note 2 is gone"),
    ("(first, second,", "(second, first,", "record Note 0 was `int first`"),
    ("Count = int", "Count = long", "and is `long first`"),
    ("kGlad = 1, kSad", "kSad = 1, kGlad", "enum Mood 1 was"),
    ("kSad }", "kSad, kCross }", "kCross needs a new level"),
    ("note.get", "note.fetch", "method note.get is gone"),
    ("Reply = Note", "Reply = int", "and is `Get -> int`"),
    ("kNoteVersion = 1", "kNoteVersion = 2", "kNoteVersion was"),
    ("harbor/note", "harbor/notes", "key harbor/note is gone"),
])
def test_a_change_that_the_last_release_could_not_read_fails(snapshot_with, old, new, problem):
    assert problem in "\n".join(breaks(snapshot_with(), snapshot_with(old, new)))


def test_a_method_goes_only_if_it_is_retired_and_takes_only_its_own_types(snapshot_with):
    released = snapshot_with()
    get = SOURCE[SOURCE.index("struct Get"):SOURCE.index("// More.")]
    assert "method note.get is gone" in breaks(released, snapshot_with(get, ""))
    retired = snapshot_with(get, 'constexpr const char* kRetiredMethods =\n "note.get";')
    assert not any(breaks(released, retired))
    assert not any(breaks(retired, snapshot_with(get, "")))
    del retired["record Note 2"]
    assert list(breaks(released, retired)) == ["record Note 2 is gone"]


def test_new_values_and_effects_need_a_new_level(snapshot_with):
    released = snapshot_with()
    later = snapshot_with("kSad }", "kSad, kCross }") | {"ceiling": "3"}
    assert not any(breaks(released, later | {"effect 2": "level 3 bytes 02"}))
    assert any(breaks(released, later | {"effect 2": "level 2 bytes 02"}))
    assert any(breaks(released, later | {"effect 1": "level 1 bytes 02"}))


@pytest.mark.parametrize("old, new", [
    ("second, part)", "second, part, added)"), ("// More.", RECORD), ("// More.", METHOD)])
def test_a_harmless_change_fails_until_the_snapshot_has_it(snapshot_with, tmp_path, old, new):
    (tmp_path / "tests/formats").mkdir(parents=True)
    (tmp_path / "tests/formats/0.9.0.txt").write_text(to_text(snapshot_with()))
    changed = snapshot_with(old, new)
    (tmp_path / "CHANGELOG.md").write_text("## 0.9.0\n")
    assert "0.9.0 is released" in update(tmp_path, changed, may_write=True)[0]

    (tmp_path / "CHANGELOG.md").write_text("## 0.10.0 (unreleased)\n## 0.9.0\n")
    assert update(tmp_path, snapshot_with(), may_write=True) == []
    assert "make snapshot" in update(tmp_path, changed, may_write=False)[0]
    assert update(tmp_path, changed, may_write=True) == []
    assert update(tmp_path, changed, may_write=False) == []
    broken = snapshot_with("Count = int", "Count = long")
    assert "0.9.0 could not serve" in update(tmp_path, broken, may_write=True)[0]


@pytest.mark.parametrize("hidden", [
    f"void Function() {{ {RECORD} }}", 'struct Heir : Get { static constexpr auto kMethod = "x"; };'
])
def test_what_the_parser_misses_is_an_error(snapshot_with, hidden):
    with pytest.raises(RuntimeError, match="cannot find"):
        snapshot_with("// More.", hidden)
