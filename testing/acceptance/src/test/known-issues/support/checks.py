"""Reports failed checks in the form that KnownIssuesIT compares, and waits for conditions."""

import signal
import sys
import time
from collections.abc import Callable

# An uncaught exception exits with 1.
FAILED_CHECK_EXIT_CODE = 3

failed_checks: list[str] = []


def log_message(*values: object) -> None:
    print(time.strftime("%T"), *values, flush=True)


def check_equal(description: str, expected: object, actual: object) -> None:
    """Check a result that the issue makes wrong. Preconditions use assert instead."""
    if expected != actual:
        failed_checks.append(f"{description}: expected {expected!r}, got {actual!r}")


def run_test(test: Callable[[], None]) -> None:
    """Call test and exit. SIGTERM raises an exception in test, so that it stops its processes."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    test()
    for message in failed_checks:
        print(f"FAILED {message}")
    sys.exit(FAILED_CHECK_EXIT_CODE if failed_checks else 0)


def poll_condition[T](condition: Callable[[], T], timeout_seconds: float, interval_seconds: float = 1) -> T:
    """Return the first true result of condition, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until[T](condition: Callable[[], T | None], description: str, interval_seconds: float = 0.5) -> T:
    timeout_seconds = 300
    result = poll_condition(condition, timeout_seconds, interval_seconds)
    assert result, f"timeout after {timeout_seconds} s: {description}"
    return result
