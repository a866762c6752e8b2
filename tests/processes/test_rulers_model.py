"""A consistent cut holds in Spin's exhaustive search, and each weakening of its rules fails."""

import pytest

from test_model import check


def test_a_cut_by_one_ruler_holds():
    assert "no property fails" in check("--model=rulers")


@pytest.mark.parametrize("weakening",
                         ["ANY_RULER", "ONLY_DROPPED", "NO_WAIT", "COMMIT_EARLY", "HASTY_HEIR"])
def test_a_weakened_cut_fails(weakening):
    assert "closed fails" in check(f"--model=rulers {weakening}")
