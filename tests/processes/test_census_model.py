"""The rules of the census hold in Spin's exhaustive search, and each weakening of them fails."""

import pytest

from test_model import check


def test_census_holds():
    assert "no property fails" in check("--model=census")


@pytest.mark.parametrize(
    "weakening, broken",
    [
        ("JOIN_UNDER_WAY", "fresh"),
        ("KEEP_ANSWERS", "fresh"),
        ("ANY_REPLY", "fresh"),
        ("FIRST_QUESTION", "fresh"),
        ("SILENCE_IS_EMPTY", "fresh"),
        ("NO_BYPASS", "reached"),
        ("NO_PROXY", "caught"),
    ],
)
def test_weakened_census_fails(weakening, broken):
    assert f"{broken} fails" in check(f"--model=census {weakening}")
