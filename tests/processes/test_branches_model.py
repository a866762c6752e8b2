"""Branches keep their promises in Spin's exhaustive search, and each weakened rule fails."""

import pytest

from test_model import check


def test_the_rules_hold():
    assert "no property fails" in check("--model=branches")


@pytest.mark.parametrize("weakening, broken", [
    ("IGNORE_PINS", "lent_tables_stay"),
    ("MISSING_ENDS", "writes_stay"),
    ("PIN_UNBOUND", "right_moment"),
    ("REUSE_IDS", "right_moment"),
    ("SERVE_UNBOUND", "writes_stay"),
    ("PARENTS_ONLY", "writes_stay"),
    ("SKIP_LOGS", "no_answer_after_drop"),
    ("SKIP_PARENT", "no_answer_after_drop"),
    ("SHED_AT_ONCE", "no_answer_after_drop"),
])
def test_a_weakened_rule_fails(weakening, broken):
    assert f"{broken} fails" in check(f"--model=branches {weakening}")
