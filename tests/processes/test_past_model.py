"""Pins and history hold in Spin's exhaustive search, and each weakening of their rules fails."""

import re

import pytest

from test_model import check


def test_pins_and_the_floor_hold():
    assert "no property fails" in check("--model=past")


@pytest.mark.parametrize("weakening, broken", [
    ("EARLY_PIN", "pinned"), ("UNCOUNTED_PIN", "pinned"), ("BLIND_SWEEP", "pinned"),
    ("DELETE_FIRST", "(pinned|listed)"),
    ("STALE_FORGET", "floored"), ("SHED_ALL", "floored"), ("WALL_CLOCK", "floored")])
def test_a_weakened_rule_fails(weakening, broken):
    assert re.search(f"{broken} fails", check(f"--model=past {weakening}"))
