"""Backups and restores hold in Spin's exhaustive search, and each weakened rule fails."""

import pytest

from test_model import check


@pytest.mark.parametrize("part", ["", "RESTORE", "DEFAULT", "PRUNE"])
def test_chains_holds_and_restores_hold(part):
    assert "no property fails" in check(f"--model=backup {part}")


@pytest.mark.parametrize("weakening, broken", [
    ("MANIFEST_FIRST", "intact"), ("CLOCK_STAMP", "intact"), ("DELETE_FIRST", "intact"),
    ("SKIP_GAP", "exact"), ("ANY_TERM", "exact"), ("EARLY_HOLD", "held"), ("FIRM_HOLD", "roomy"),
    ("RESTORE OWN_POINT", "whole"), ("RESTORE OWN_LOGS", "whole"),
    ("RESTORE PLAIN_STANDBY", "whole"), ("RESTORE SAME_FOUNDER", "harmless"),
    ("DEFAULT BY_DATE", "covered"), ("DEFAULT FORGET_STOP", "covered"),
    ("PRUNE DATE_ONLY", "kept"), ("PRUNE HEIRS_ONLY", "kept")])
def test_a_weakened_rule_fails(weakening, broken):
    assert f"{broken} fails" in check(f"--model=backup {weakening}")
