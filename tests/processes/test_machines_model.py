"""Counting machines holds in Spin's exhaustive search, and each weakening of its rules fails."""

import pytest

from test_model import check


def test_counting_machines_holds():
    assert "no property fails" in check("--model=machines")


@pytest.mark.parametrize("weakening",
                         ["SHARE_IF_SHORT", "TRUST_PROPOSAL", "RENAME", "UNNAMED_ARE_ONE"])
def test_weakened_counting_fails(weakening):
    outcome = check(f"--model=machines {weakening}")
    assert "enough fails" in outcome or "seen fails" in outcome
