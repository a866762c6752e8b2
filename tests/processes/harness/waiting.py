import time
from datetime import datetime, timezone

from testkit.launcher.shell import wait_for

# It only ends a test that hangs.
PATIENCE_SECONDS = 120


def wait_until(condition, what="the condition", timeout=PATIENCE_SECONDS, interval=0.05):
    """Returns the first true value of `condition()`."""
    return wait_for(condition, what, interval, timeout)


def mark():
    """A date that is clear of the writes on both sides."""
    time.sleep(0.3)
    date = datetime.now(timezone.utc).isoformat()
    time.sleep(0.3)
    return date
