"""The search for the highest rate that passes the gates."""

from collections.abc import Callable
from dataclasses import dataclass


@dataclass
class Limit:
    passed: float = 0  # The highest rate that did.
    failed: float | None = None  # The lowest above it that did not. Without one, the limit was not found.


def find_limit(passes: Callable[[float], bool], start: float, step: float, trials: int) -> Limit:
    """Takes growing steps until one rate has passed and one has failed, and then halves the gap between them.

    It stops when they are one `step` apart, which is a share of the rate, or after so many trials.
    """
    limit, rate, stride = Limit(), start, step
    for _ in range(trials):
        if passes(rate):
            limit.passed = rate
        else:
            limit.failed = rate
        if limit.failed is None:
            rate *= 1 + stride
        elif limit.passed == 0:
            rate /= 1 + stride
        elif limit.failed > limit.passed * (1 + 1.5 * step):
            rate = (limit.passed + limit.failed) / 2
        else:
            break
        stride *= 2
    return limit
