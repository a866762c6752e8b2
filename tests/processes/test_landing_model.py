"""The rules of grants hold in Spin's exhaustive search, and each weakening of them fails."""

import pytest

from test_model import check

HANDOFFS = "--model=landing POSITIONS=1 STREAMS=1"
GAPS = "--model=landing OWNERS=1 EPOCHS=1"
MOVES = "lines MOVES OWNERS=2"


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
        f"{HANDOFFS} CLAIM_LATE",
        f"{GAPS} STALE_GRANT",
        f"{GAPS} ONE_STREAM",
    ],
)
def test_weakened_grants_fail(defines):
    found = check(defines)
    assert "nothing_lost fails" in found or "no_stale_read fails" in found


@pytest.mark.parametrize("model", ["new_term", "lines", MOVES])
def test_a_change_of_term_holds(model):
    assert "no property fails" in check(f"--model={model}")


@pytest.mark.parametrize(
    "defines",
    [
        "new_term NO_CLOSE",
        "new_term RECORD_FIRST",
        "new_term ENTRY_FIRST",
        "new_term OFFER_EARLY",
        "new_term KEEP_GRANT",
        "lines ALWAYS_CONTINUE",
        "lines LINE_OF_ENTRY",
        "lines ANY_LINE",
        "lines SINK_KEEPS",
        "lines SHOW_FIRST",
        "lines HEIR_NO_TERMS",
        "lines DROP_GRANT",
        "lines GUESS_IS_MARK",
        f"{MOVES} DROP_OPEN",
        f"{MOVES} DROP_BEYOND_GAP",
        f"{MOVES} DROP_UNSTORED",
        f"{MOVES} SHOW_LATE",
    ],
)
def test_a_weakened_change_of_term_fails(defines):
    found = check(f"--model={defines}")
    assert "nothing_lost fails" in found or "no_fork fails" in found


def test_a_streams_trim_holds():
    assert "no property fails" in check("--model=stream_trim")


@pytest.mark.parametrize("weakening", ["TRIM_EARLY", "MOVE_ALL", "KEEP_NOTHING"])
def test_a_weakened_trim_fails(weakening):
    assert "nothing_lost fails" in check(f"--model=stream_trim {weakening}")


OWN_LOSS = "--model=own_grant STREAMS=1 GRANTS=1 LOSS"
OWN_OLD_LOSS = f"{OWN_LOSS} POSITIONS=1 EPOCHS=3"
OWN_HEDGES = "--model=own_grant EPOCHS=1 GRANTS=1"
OWN_REGRANTS = "--model=own_grant EPOCHS=1 POSITIONS=1"
OWN_HEIRS = "--model=own_grant POSITIONS=1 STREAMS=1 OWNERS=3"
OWN_STOPS = f"{OWN_HEIRS} EPOCHS=1 STOPS"
OWN_AHEAD = f"{OWN_HEDGES} DEPTH=2"


@pytest.mark.parametrize("defines", [
    OWN_OLD_LOSS, OWN_REGRANTS, OWN_HEIRS, OWN_STOPS, OWN_AHEAD, f"{OWN_LOSS} DEPTH=2",
    "--model=own_grant EPOCHS=1 STREAMS=1 DEPTH=2 STOPS",
    "--model=own_grant EPOCHS=1 STREAMS=1 GRANTS=1 OWNERS=3 DEPTH=2"])
def test_own_grants_hold(defines):
    assert "no property fails" in check(defines)


@pytest.mark.parametrize(
    "defines",
    [
        f"{OWN_LOSS} NO_CLOSE",
        f"{OWN_LOSS} CLOSE_FIRST",
        f"{OWN_LOSS} NO_LANDER_PROOF",
        f"{OWN_LOSS} NO_OWNER_PROOF",
        f"{OWN_LOSS} CONFIRM_LATE",
        f"{OWN_LOSS} FREE_SHOWN",
        f"{OWN_LOSS} END_UNSTORED",
        f"{OWN_LOSS} LATE_RECEIPT",
        f"{OWN_LOSS} LOSS_UNTOLD",
        f"{OWN_OLD_LOSS} LOSS_IN_MEMORY",
        f"{OWN_LOSS} OPEN_AFTER_LOSS",
        f"{OWN_HEDGES} ONE_STREAM",
        f"{OWN_LOSS} FOUND_LATE",
        f"{OWN_HEIRS} FOUND_FOR_READS",
        f"{OWN_HEIRS} ANY_GRANT",
        f"{OWN_HEIRS} ABSORB_LATE",
        f"{OWN_STOPS} SPENT_UNSTORED",
        f"{OWN_AHEAD} RECEIPT_KEPT",
    ],
)
def test_weakened_own_grants_fail(defines):
    assert "nothing_lost fails" in check(defines)


def test_a_batch_that_was_sent_ahead_is_answered_only_after_the_one_before():
    assert "no_stale_read fails" in check(f"{OWN_AHEAD} SHOW_EARLY")


def test_a_batch_that_was_sent_ahead_must_say_so():
    assert "no_false_loss fails" in check(f"{OWN_AHEAD} CLAIM_ALL")
