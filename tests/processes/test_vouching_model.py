"""etcd's word proves ownership in Spin's exhaustive search, and each weakening of that fails."""

import pytest

from test_model import check

SMALL = "--model=vouching RESTARTS=0"


@pytest.mark.parametrize("site", ["", "SIBLINGS"])
def test_no_former_owner_answers(site):
    assert "no property fails" in check(f"{SMALL} {site}")


@pytest.mark.parametrize(
    "weakening",
    ["TRUST_ETCD", "ONE_FELLOW", "ONE_MEMBER", "RUNS_FIRST", "LATE_BASELINE", "ANY_BASELINE",
     "SIBLINGS ANY_SIBLING"])
def test_a_weakened_rule_fails(weakening):
    assert "no_stale_read fails" in check(f"{SMALL} {weakening}")
