"""An owner that rests is safe in Spin's exhaustive search, and each weakened rule fails."""

import re

import pytest

from test_model import check


def test_nothing_is_lost_and_no_read_is_stale():
    assert "no property fails" in check("--model=rests")


@pytest.mark.parametrize("weakening, broken", [("HOLDERS_VOUCH", "no_stale_read"),
                                               ("RECORD_FIRST", "no_stale_read"),
                                               ("REST_IN_COMMIT", "nothing_lost"),
                                               ("WAKE_FIRST", "(no_stale_read|nothing_lost)")])
def test_a_weakened_rule_fails(weakening, broken):
    assert re.search(f"{broken} fails", check(f"--model=rests {weakening}"))
