"""Marks the assertions that fail because of a bug in docs/known-issues.md."""

import contextlib
from collections.abc import Iterator

import pytest


@contextlib.contextmanager
def expect_known_bug(bug_id: str, is_race: bool = False) -> Iterator[None]:
    """Ends the test as an expected failure if an assertion in the block fails.

    Unless `is_race` is set, the test fails if every assertion in the block holds.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{bug_id}: {error}".splitlines()[0])
    if not is_race:
        pytest.fail(f"bug_id={bug_id} did not show; remove its marker and its known issue")
