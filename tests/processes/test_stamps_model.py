"""No guess lets an earlier promotion stand against a later in Spin's exhaustive search."""

import pytest

from test_model import check


def test_every_property_holds():
    assert "no property fails" in check("--model=stamps")


@pytest.mark.parametrize("weakening, broken", [
    ("BY_DATE", "measured_stamps_are_right"), ("PRIMARYS_DATE", "dates_that_agree_are_right"),
    ("NO_CONTEST", "earlier_never_stands"), ("UNCOUNTED", "measured_stamps_are_right"),
    ("FORGETFUL", "measured_stamps_are_right")])
def test_a_weakened_rule_fails(weakening, broken):
    assert f"{broken} fails" in check(f"--model=stamps BOOTS=1 {weakening}")
