"""Spin checks who may lead and who may fill a copy, among three sites."""

import pytest

from test_model import check


@pytest.mark.parametrize("defines, broken", [
    ("", "no property"),
    ("RECEIVER", "no property"),
    ("PAUSE_IS_DEATH", "healthy_primary_stays"),
    ("ANY_SEEDER", "whole_copy_has_confirmed"),
    ("FIRST_ORIGIN", "log_is_kept_for_old_primary"),
    ("RECEIVER HEED_ALL", "receiver_changes_nobody"),
])
def test_the_rules_hold_and_each_is_needed(defines, broken):
    assert f"{broken} fails" in check(f"--model=sites {defines}")
