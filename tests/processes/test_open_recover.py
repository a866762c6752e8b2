"""Open bugs of a restored or rebuilt etcd."""

import pytest

from harness.rollback import answer_to, write_and_roll_back


class FalseNil(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=FalseNil,
                   reason="no etcd or disk that is running knows that the log went on")
def test_etcd_and_a_disk_rolled_back_together_give_no_nil_while_the_others_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    write_and_roll_back(site, keep_etcd=True)
    if answer_to(site, "GET", "key") is None:
        raise FalseNil
