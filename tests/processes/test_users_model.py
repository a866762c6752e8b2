"""Spin checks how two sites merge their users, and that each rule is needed."""

import pytest

from test_model import check


@pytest.mark.parametrize("defines, broken", [
    ("", "no property"),
    ("WHOLE_ACCOUNT", "keeps_losers"),
    ("LATEST_WINS", "is_cautious"),
    ("NO_REPLACING", "is_chosen"),
    ("REVIVES", "is_chosen"),
    ("REUSES_COUNT", "keeps_losers"),
    ("DROPS_LOSERS", "keeps_losers"),
])
def test_the_rules_hold_and_each_is_needed(defines, broken):
    assert f"{broken} fails" in check(f"--model=users {defines}")
