"""The rules of grants hold in Spin's exhaustive search, and each weakening of them fails."""

import pytest

from test_model import check

HANDOFFS = "--model=landing POSITIONS=1 STREAMS=1"
GAPS = "--model=landing OWNERS=1 EPOCHS=1"


@pytest.mark.parametrize("defines", [HANDOFFS, GAPS])
def test_grants_hold(defines):
    assert "no property fails" in check(defines)


@pytest.mark.parametrize(
    "defines",
    [
        f"{HANDOFFS} NO_CLOSE",
        f"{HANDOFFS} CONFIRM_LATE",
        f"{HANDOFFS} NO_LANDER_PROOF",
        f"{HANDOFFS} NO_OWNER_PROOF",
        f"{HANDOFFS} ANY_EPOCH",
        f"{HANDOFFS} NO_ORDER",
        f"{HANDOFFS} RELEASE_SHOWN",
        f"{GAPS} STALE_GRANT",
        f"{GAPS} ONE_STREAM",
    ],
)
def test_weakened_grants_fail(defines):
    found = check(defines)
    assert "nothing_lost fails" in found or "no_stale_read fails" in found
