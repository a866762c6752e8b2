"""The rules by which a loss is noticed hold in Spin, and each weakening of them fails."""

import pytest

from test_model import check

BROKEN_BY = {
    ("arrears", "shows_all_confirmed"):
        "NO_ARREARS FORGETS UNSTORED NO_DOUBT TIMER NARROW SILENCE_ENDS",
    ("arrears", "is_read_without_it"): "NO_EXCUSE",
    ("arrears", "told_needs_force"): "TOLD_IN_MEMORY TOLD_IN_LOG PROBE_UNTOLD",
    ("arrears", "shows_all_told"): "TOLD_EXCUSED",
    ("arrears", "others_need_none"): "ALL_POSSIBLE",
    ("cold_start", "one_writer"): "NO_CHECK KEEPS_STRAY ANY_WITNESS TELL_UNDER_PACT IGNORES_GRANT "
                                  "HEIR_ALONE NO_CALL_OFF END_IN_DOUBT RETURN_UNSIGNED RETURN_LATE",
    ("loss_gate", "no_false_loss"): "NO_GATE ALL_HIDDEN",
    ("lost_stream", "never_reopens"): "VOID_IN_MEMORY",
    ("lost_stream", "all_closed"): "NO_VOID",
    ("lost_stream", "watermark_ends"): "ALL_STREAMS WRITERS_ONLY MUTE_HEIR MUTE_OWNER",
    ("marks", "only_owner"): "NO_OWNER ANY_CONTENTS CLAIM_STAYS",
    ("marks", "never_back"): "NO_POINTER FIRST_ONLY",
    ("marks", "is_marked"): "TRUST_REPLY",
    ("recovered_streams", "loss_is_heeded"):
        "NO_WATCH NO_CHECK OWN_ONLY FIRST_ONLY WITNESS_ONLY LOG_FIRST",
    ("returned_disks", "has_its_entry"): "REPAIR_DELETES NO_DOUBT",
    ("returned_disks", "keeps_writes"): "ALWAYS_BACK",
}


@pytest.mark.parametrize("model", sorted({model for model, _ in BROKEN_BY}))
def test_noticing_a_loss_holds(model):
    assert "no property fails" in check(f"--model={model}")


@pytest.mark.parametrize(
    "model, broken, weakening",
    [(*case, weakening) for case, names in BROKEN_BY.items() for weakening in names.split()],
)
def test_weakened_noticing_fails(model, broken, weakening):
    assert f"{broken} fails" in check(f"--model={model} {weakening}")
