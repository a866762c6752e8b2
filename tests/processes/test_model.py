"""The takeover rule holds in Spin's exhaustive search, and each weakening of it fails."""

import subprocess
import sys
from pathlib import Path

import pytest

CHECK = Path(__file__).resolve().parents[2] / "testkit" / "model" / "check.py"
SMALL = "K=2 M=1"
SPARE = "K=1 M=1 APPENDS=1 RECOVERERS=1 SPARE"
ALL_WIPED = "K=1 M=1 WIPES_ONLY LOSSES=2"
EXTRA = "K=1 M=1 S=1 RECOVERERS=1"
EXTRA_WIPED = "K=1 M=1 S=1 APPENDS=1 WIPES_ONLY LOSSES=3"
TRAILERS = "K=2 M=1 TRAILERS"
SHORT_CODE = "K=2 M=1 SHORT_CODE"
MANY_LATE = f"{SHORT_CODE} S=2 APPENDS=1 RECOVERERS=1"
WIDE = "K=1 M=1 W=1 S=1 RECOVERERS=1"
READS_ONLY = "K=1 M=1 READS_ONLY"
OVERLAPS = "K=2 M=1 DEPTH=2"


def check(defines):
    command = [sys.executable, CHECK, "--quick", *defines.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout


@pytest.mark.parametrize(
    "defines",
    [SMALL, "K=1 M=2", SPARE, ALL_WIPED, EXTRA, EXTRA_WIPED, TRAILERS, SHORT_CODE, WIDE,
     MANY_LATE, READS_ONLY, f"{TRAILERS} READS_ONLY", OVERLAPS, f"{EXTRA} DEPTH=2",
     f"{READS_ONLY} DEPTH=2"],
)
def test_takeover_rule_holds(defines):
    assert "no property fails" in check(defines)


@pytest.mark.parametrize(
    "defines, broken",
    [
        (f"{SMALL} QUORUM_COMMIT", "still_decodes"),
        (f"{SMALL} QUORUM_READ", "no_stale_read"),
        (f"{SMALL} NO_FENCE", "nothing_dropped"),
        (f"{SMALL} NO_INCARNATION", "nothing_dropped"),
        (f"{SMALL} UNKNOWN_IS_ABSENT", "nothing_dropped"),
        (f"{SMALL} ROT_IS_ABSENT", "nothing_dropped"),
        (f"{SMALL} ONLY_ABSENT", "not_stuck"),
        (f"{SMALL} EVICT_SLOW", "nothing_dropped"),
        (f"{SMALL} NO_REWRITE", "still_decodes"),
        (f"{SMALL} SERVE_EARLY", "nothing_dropped"),
        (f"{SPARE} IGNORE_SPARE", "nothing_dropped"),
        (f"{SPARE} NO_OVERRIDE", "nothing_twice"),
        (f"{ALL_WIPED} NO_WITNESS", "nothing_dropped"),
        (f"{EXTRA} QUORUM_COMMIT", "still_decodes"),
        (f"{EXTRA} QUORUM_READ", "no_stale_read"),
        (f"{EXTRA} ONE_ABSENT", "no_stale_read"),
        (f"{EXTRA} FEW_LACKING", "nothing_dropped"),
        (f"{EXTRA} SEAL_BY_GUESS", "still_decodes"),
        (f"{EXTRA_WIPED} ONE_WITNESS", "nothing_dropped"),
        (f"{MANY_LATE} FEW_LACKING", "nothing_dropped"),
        (f"{WIDE} NARROW_COMMIT", "nothing_dropped"),
        (f"{WIDE} NARROW_READ", "no_stale_read"),
        (f"{EXTRA} ONE_MORE_OFF", "not_stuck"),
        (f"{TRAILERS} ACK_EARLY", "nothing_dropped"),
        (f"{TRAILERS} TRAILER_UNUSED", "not_stuck"),
        (f"{READS_ONLY} TELL_EARLY", "still_decodes"),
        (f"{READS_ONLY} TELL_LATE", "shows_confirmed"),
        (f"{READS_ONLY} DEMAND_WITHHELD", "not_stuck"),
        (f"{OVERLAPS} ANY_BLOCK_PROVES", "not_stuck"),
        (f"{OVERLAPS} REWRITE_ONE", "still_decodes"),
        (f"{READS_ONLY} DEPTH=2 DOUBT_ONE", "still_decodes"),
    ],
)
def test_weakened_rule_fails(defines, broken):
    assert f"{broken} fails" in check(defines)


@pytest.mark.parametrize("defines", ["COMMANDS=3", "FOUNDING", "ABANDON", "RECEIVER"])
def test_rules_of_roles_hold(defines):
    assert "no property fails" in check(f"--model roles {defines}")


@pytest.mark.parametrize(
    "defines, broken",
    [
        ("NO_SIGNATURE", "writes_in_one_place"),
        ("NO_RESERVE", "writes_in_one_place"),
        ("NO_DRAIN", "only_promotion_forks"),
        ("FORGET_RESERVED", "later_promotion_stands"),
        ("EXPORT_EARLY", "writes_are_kept"),
        ("NO_VERSION", "writes_are_kept"),
        ("ABANDON NO_CALL_OFF", "writes_in_one_place"),
        ("ABANDON ANY_PAUSE", "writes_in_one_place"),
        ("FOUNDING SILENCE", "earlier_data_is_heeded"),
    ],
)
def test_weakened_rule_of_roles_fails(defines, broken):
    assert f"{broken} fails" in check(f"--model roles {defines}")


def test_a_recovery_judges_as_if_it_had_read_every_copy():
    assert "no property fails" in check("--model recovery_reads")


@pytest.mark.parametrize("defines", ["ANY_LENGTH", "NO_WAIT"])
def test_weakened_rule_of_recovery_reads_fails(defines):
    assert "as_if_whole fails" in check(f"--model recovery_reads {defines}")


def test_changes_that_two_watches_agree_on_are_true_and_whole():
    assert "no property fails" in check("--model two_watches")


@pytest.mark.parametrize("defines, broken", [("SAME_MEMBER", "is_"), ("OLD_STREAM", "is_"),
                                             ("SUBSET", "is_whole"), ("FURTHEST", "is_whole")])
def test_weakened_rule_of_two_watches_fails(defines, broken):
    assert f": {broken}" in check(f"--model two_watches {defines}")


@pytest.mark.parametrize("defines", ["N=10", "N=13"])
def test_a_large_site_keeps_all_holders_through_a_power_cut(defines):
    assert "no property fails" in check(f"--model narrowing {defines}")


@pytest.mark.parametrize("defines", ["NO_WAIT", "DEAD_IS_LATE", "TRUST_VIEW", "WAIT_ONCE", "N=9"])
def test_weakened_rule_of_narrowing_fails(defines):
    assert "all_holders fails" in check(f"--model narrowing {defines}")
