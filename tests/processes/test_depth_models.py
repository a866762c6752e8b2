"""Warm heirs and waiting seeds hold in Spin's exhaustive search, and each weakening fails."""

import pytest

from test_model import check


@pytest.mark.parametrize("model", ["warm_heirs", "seed_line"])
def test_the_rules_hold(model):
    assert "no property fails" in check(f"--model={model}")


@pytest.mark.parametrize("weakening",
                         ["ANY_TABLES", "ANY_TERM", "ANY_OWNER", "MIX_OWNERS", "ALLOW_GAPS"])
def test_a_weakened_warm_heir_fails(weakening):
    assert "as_replayed fails" in check(f"--model=warm_heirs {weakening}")


@pytest.mark.parametrize("weakening", ["NO_PROOF", "NO_PATIENCE", "PRESENT_END", "ANY_PEER"])
def test_a_weakened_line_of_seeds_fails(weakening):
    assert "can_follow fails" in check(f"--model=seed_line {weakening}")
