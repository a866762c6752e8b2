"""Cuts and deadlines hold in Spin's exhaustive search, and each weakening of their rules fails."""

import pytest

from test_model import check


def test_a_cut_by_one_ruler_holds():
    assert "no property fails" in check("--model=rulers")


@pytest.mark.parametrize("weakening",
                         ["ANY_RULER", "ONLY_DROPPED", "NO_WAIT", "COMMIT_EARLY", "HASTY_HEIR"])
def test_a_weakened_cut_fails(weakening):
    assert "closed fails" in check(f"--model=rulers {weakening}")


def test_no_change_of_ruler_brings_a_deadline_early():
    assert "no property fails" in check("--model=deadlines")


@pytest.mark.parametrize("weakening", ["SAME_LEAD", "UPPER_BOUND", "FORGETFUL_HEIR",
                                       "STALE_STANDBY", "SAME_SPELL"])
def test_a_weakened_lead_fails(weakening):
    assert "on_time fails" in check(f"--model=deadlines {weakening}")
