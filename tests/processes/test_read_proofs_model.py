"""No commit or round proves a stale read in Spin's search, and each weakening of that fails."""

import pytest

from test_model import check


@pytest.mark.parametrize("defines", ["", "AHEAD"])
def test_no_former_owner_answers(defines):
    assert "no property fails" in check(f"--model=read_proofs {defines}")


@pytest.mark.parametrize("weakening", ["COMMIT_ENDED", "ROUND_ENDED", "ANY_COMMIT", "GRANT_STAYS"])
def test_a_weakened_rule_fails(weakening):
    assert "no_stale_read fails" in check(f"--model=read_proofs {weakening}")
