"""Unanimity and rests lose nothing in Spin's exhaustive search, and each weakening fails."""

import pytest

from test_model import check


def test_a_takeover_with_fewer_answers_loses_nothing():
    assert "no property fails" in check("--model=unanimity")


@pytest.mark.parametrize(
    "weakening",
    ["TELL_FIRST", "NOT_CAUGHT_UP", "LIFT_FIRST", "TWO_WITNESSES", "REST_IN_COMMIT", "WAKE_FIRST",
     "KEPT_BY_RECOVER"])
def test_a_weakened_rule_fails(weakening):
    assert "nothing_lost fails" in check(f"--model=unanimity {weakening}")
