import time


def wait_until(condition, what="the condition", timeout=120, interval=0.05):
    """Returns the first true value of `condition()`. The timeout only ends a test that hangs."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(interval)
    return value
