"""Landers may ship, and relays may answer for watermarks, only by the rules of these models."""

import pytest

from test_landing_model import OWN_HEDGES, OWN_HEIRS, OWN_LOSS, OWN_REGRANTS, OWN_STOPS
from test_model import check

RELAYS = "--model=relayed_watermarks"


@pytest.mark.parametrize("defines", [OWN_LOSS, OWN_HEDGES, OWN_REGRANTS, OWN_HEIRS, OWN_STOPS])
def test_waybills_hold(defines):
    assert "no property fails" in check(f"{defines} WAYBILLS")


@pytest.mark.parametrize("defines, broken", [
    (f"{OWN_LOSS} SHIP_EARLY", "no_fork"),
    (f"{OWN_LOSS} SHIP_CLOSED", "no_fork"),
    (f"{OWN_LOSS} SHIP_REPLAYED", "no_fork"),
    (f"{OWN_HEIRS} SHIP_FOR_EARLIER", "no_fork"),
    (f"{OWN_LOSS} END_BILLED", "no_fork"),
    (f"{OWN_STOPS} SPENT_BILLED", "no_fork"),
    (f"{OWN_LOSS} READ_BILLED", "peer_not_ahead"),
    (f"{OWN_STOPS} REST_BILLED", "peer_not_ahead"),
    (f"{OWN_LOSS} REPLACE_BILLED", "no_fork"),
    (f"{OWN_LOSS} COMPARE_SHOWN", "peer_not_ahead"),
])
def test_weakened_waybills_fail(defines, broken):
    assert f"{broken} fails" in check(f"{defines} WAYBILLS")


@pytest.mark.parametrize("defines", ["", "LOSS"])
def test_relayed_watermarks_hold(defines):
    assert "no property fails" in check(f"{RELAYS} {defines}")


@pytest.mark.parametrize("defines, broken", [
    ("ANY_RECEIPT", "true_answer"),
    ("KEEP_RANGES", "true_answer"),
    ("LOSS JOIN_ON_BEST", "true_answer"),
    ("LOSS OLD_BASE", "true_answer"),
    ("NO_BASE", "true_answer"),
    ("UNNAMED_GRANT", "true_answer"),
    ("OLD_PERIOD", "true_watermark"),
    ("LOSS ADOPT_ANY", "true_watermark"),
])
def test_weakened_relays_fail(defines, broken):
    assert f"{broken} fails" in check(f"{RELAYS} {defines}")
