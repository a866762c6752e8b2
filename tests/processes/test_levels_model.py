"""Levels keep their invariants in Spin's exhaustive search, and each weakened rule fails."""

import pytest

from test_model import check


def test_the_rules_hold():
    assert "no property fails" in check("--model=levels")


@pytest.mark.parametrize("weakening, broken", [
    ("JOIN_BELOW", "open_at_floor"),
    ("OPEN_BELOW", "open_at_floor"),
    ("STAY_BELOW", "open_at_floor"),
    ("JOIN_UNGUARDED", "members_know_level"),
    ("MEMBERS_ONLY", "members_know_level"),
    ("JOIN_KEY_LAST", "members_know_level"),
    ("SKIP_DOWN", "members_know_level"),
    ("STAY_UP", "opened_by_who_can_read"),
    ("OPEN_ANY", "opened_by_who_can_read"),
    ("BIND_LOWER", "opened_by_who_can_read"),
    ("RECOVER_ETCD", "recover_keeps_level"),
    ("WRITE_BY_VIEW", "opened_by_who_can_read"),
    ("SHIP_ON", "peer_can_read"),
])
def test_a_weakened_rule_fails(weakening, broken):
    assert f"{broken} fails" in check(f"--model=levels {weakening}")
