"""A site that is promoted without force has every confirmed write in Spin's exhaustive search."""

import pytest

from test_model import check

MODEL = "--model=awaiting WRITES=1"


def test_every_property_holds():
    assert "no property fails" in check(f"{MODEL} RULINGS=3")


@pytest.mark.parametrize("weakening, broken", [
    ("ONLY_KEEPERS", "ended_era"),
    ("ASKED_FILTER", "holds_confirmed"), ("ANY_PEER", "holds_confirmed"),
    ("PAUSE_STAYS", "ended_pauses"), ("NO_GUARD", "holds_confirmed"),
    ("ASK_NOBODY", "holds_confirmed"), ("NO_GOAL", "holds_confirmed"),
    ("ANY_GOAL", "holds_confirmed"), ("LATEST_GOAL", "quick_promotion"),
    ("STALE_EVIDENCE", "holds_confirmed"), ("NO_EXCEPTION", "holds_confirmed")])
def test_a_weakened_rule_fails(weakening, broken):
    assert f"{broken} fails" in check(f"{MODEL} RULINGS=2 {weakening}")
