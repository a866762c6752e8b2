"""A standby expires keys by its log's time, and never by its clock."""

from harness import wait_until


def test_a_key_outlives_its_deadline_on_a_standby_only_while_the_link_is_cut(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    primary, dr = pair.client("primary"), pair.client("dr")
    primary.call("SET", "lease", "held", "PX", 5000)
    assert primary.call("HARBOR.WAIT", "lease", "dr", 0) == 1
    pair.link("--cut")
    wait_until(lambda: primary.call("GET", "lease") is None, "expiry on the primary")
    assert dr.call("GET", "lease") == b"held"

    # No client writes, so heartbeats alone must move the standby's time on.
    pair.link("--heal")
    wait_until(lambda: dr.call("GET", "lease") is None, "expiry on the standby")
