"""Spin checks that a witness fences a primary, and that each rule is needed."""

import pytest

from test_model import check


@pytest.mark.parametrize("defines, broken", [
    ("RESTARTS=0 LEASE=1 PAUSES RECOVER", "no property"),
    ("LEASE=1", "no property"),
    ("PACTS=1 TWO", "no property"),
    ("RESTARTS=0 LEASE=1 AUTO", "no property"),
    ("RESTARTS=0 LEASE=1 BREAKS", "no property"),
    ("PACTS=1 LEASE=1 TWO RETURNS", "no property"),
    ("PACTS=1 RESTARTS=0 LEASE=1 PUT_BACK", "no property"),
    ("PACTS=1 LEASE=1 FORGETS", "no property"),
    ("PACTS=1 FROM_RECEIPT", "one_writer"),
    ("PACTS=1 RELAY_WHOLE", "one_writer"),
    ("PACTS=1 ANY_RUN", "one_writer"),
    ("PACTS=1 ARM_EARLY", "one_writer"),
    ("PACTS=1 END_GRANTED", "one_writer"),
    ("PACTS=1 FORGET_END", "one_writer"),
    ("PACTS=1 CACHED_ROLE", "one_writer"),
    ("PACTS=1 WAIT_FROM_GRANT", "one_writer"),
    ("PACTS=1 NO_SIGNATURE", "one_writer"),
    ("PACTS=1 LEASE_AT_RESTART", "one_writer"),
    ("PACTS=1 DROP_IS_END", "one_writer"),
    ("PACTS=1 RECOVER END_UNBOUND", "one_writer"),
    ("PACTS=1 PAUSES PAUSE_IN_PACT", "heir_knows"),
    ("PACTS=1 PAUSES MAKE_UNTOLD", "heir_knows"),
    ("PACTS=1 AUTO POLICY_IN_PACT", "obeys_policy"),
    ("PACTS=1 AUTO OLD_POLICY", "obeys_policy"),
    ("PACTS=1 BREAKS BREAK_UNSAID", "one_writer"),
    ("PACTS=1 LEASE=1 RETURNS RETURN_UNSIGNED", "one_writer"),
    ("PACTS=1 LEASE=1 RETURNS RETURN_CROWNED", "one_writer"),
    ("PACTS=1 LEASE=1 RETURNS RETURN_LATE", "one_writer"),
    ("PACTS=1 LEASE=1 PUT_BACK NO_ARREARS", "has_confirmed"),
    ("PACTS=1 LEASE=1 PUT_BACK ONLY_SHOWN", "has_confirmed"),
    ("PACTS=1 LEASE=1 PUT_BACK CLOSED_FORGETS", "has_confirmed"),
    ("PACTS=1 LEASE=1 FORGETS TRUSTS_DISKS", "one_writer"),
    ("PACTS=1 LEASE=1 FORGETS SURE_BY_RENEWAL", "one_writer"),
    ("PACTS=1 LEASE=1 FORGETS TRUSTS_AWAY", "one_writer"),
    ("PACTS=1 LEASE=1 FORGETS NOTES_UNCHECKED", "one_writer"),
    ("PACTS=1 FROZEN_CLOCK", "one_writer"),
    ("LEASE=1 SEE_CROWN", "never_crowned"),
    ("PACTS=1 SEE_ALONE", "never_alone"),
    ("PACTS=1 RESTARTS=0 LEASE=1 RETURNS SEE_RETURN", "never_returned"),
])
def test_the_rules_hold_and_each_is_needed(defines, broken):
    assert f"{broken} fails" in check(f"--model=witness {defines}")


@pytest.mark.parametrize("defines, broken", [
    ("", "no property"),
    ("THIRD", "no property"),
    ("PUT_BACK", "no property"),
    ("UNREAD", "no property"),
    ("UNREAD THIRD", "no property"),
    *((weakening, "keeps_replies") for weakening in (
        "BEGIN_IN_PACT", "PACT_WHILE_ALONE", "ANSWER_EARLY", "ANSWER_BY_VIEW", "DROP_UNBOUND",
        "DROP_UNSHIPPED", "REMOVE_ALONE", "THIRD ANY_PEER", "STAYS_AWARE",
        "PUT_BACK ALONE_IN_DOUBT", "UNREAD PRESUMES_NONE", "UNREAD KEEPS_AWARE",
        "UNREAD AWARE_UNBOUND")),
    ("SEE_FENCE", "never_fenced"),
])
def test_a_reply_that_is_given_alone_survives_a_fenced_promotion(defines, broken):
    assert f"{broken} fails" in check(f"--model=alone {defines}")
