"""The handover of a split holds in Spin's exhaustive search, and each weakening of it fails."""

import pytest

from test_model import check

THREE_SITES = "SITES=3 WRITES=1"


@pytest.mark.parametrize("defines", [
    "CUT", "REIGNS=3", THREE_SITES, "CUT PROGRESS", "REIGNS=3 PROGRESS", f"{THREE_SITES} PROGRESS",
])
def test_a_split_holds(defines):
    assert "no property fails" in check(f"--model=split {defines}")


@pytest.mark.parametrize("defines, broken", [
    ("TAKE_UNASKED", "one_owner"),
    ("DROP_UNASKED", "nothing_lost"),
    (f"{THREE_SITES} END_UNASKED", "one_owner"),
    ("END_UNFENCED", "one_owner"),
    (f"{THREE_SITES} REIGNS=3 ASK_UNBOUND", "one_owner"),
    ("CHILD_COUNTS", "nothing_lost"),
    ("SERVE_GIVEN", "one_owner"),
    ("FORGET_AT_GIVE", "all_exported"),
    ("NO_END", "one_owner"),
    ("EXPORT_PARENT", "all_exported"),
    ("EXPORT_CHILD", "exported_once"),
    ("REIGNS=3 PROGRESS NO_REMAKE", "no_stall"),
    ("CUT DROP_STAMPED_EARLY", "all_exported"),
    ("CUT CUT_PAST_GIVE", "consistent_cut"),
])
def test_a_weakened_split_fails(defines, broken):
    assert f"{broken} fails" in check(f"--model=split {defines}")
