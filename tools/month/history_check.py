"""Judges a history of orders and of servers' answers. It knows only what callers have seen, and when faults were made.

One operator gives the orders, one after another. One that was not confirmed may or may not have taken effect.

- An answer agrees with the last order that was confirmed five seconds before, or with a later one.
- A server that has shown an order never goes back to an earlier one while it runs, whatever becomes of the records.
- While the records have just been restored, a server may lack what only the other has. Then both must come to have it.
"""

from dataclasses import dataclass, field

from processes import check

STALE_MAX_S = 5


@dataclass
class Order:
    who: str
    is_ban: bool
    began: float
    confirmed: float | None = None


@dataclass
class Answer:
    who: str
    server: int
    began: float
    ended: float
    is_barred: bool


@dataclass
class Record:
    orders: list[Order] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    kills: list[tuple[int, float]] = field(default_factory=list)
    # From when to when the records may have lacked an order.
    losses: list[list[float]] = field(default_factory=list)

    def orders_for(self, who: str) -> list[Order]:
        return [Order(who, False, float("-inf"), float("-inf")), *(it for it in self.orders if it.who == who)]

    def explanation(self, answer: Answer, floor: int, confirmed_by: float) -> int | None:
        """The place of the earliest order that it may show."""
        orders = self.orders_for(answer.who)
        floor = max(floor, *(at for at, it in enumerate(orders) if it.confirmed is not None and it.confirmed <= confirmed_by))
        fitting = (at for at, it in enumerate(orders) if at >= floor and it.began < answer.ended and it.is_ban == answer.is_barred)
        return next(fitting, None)

    def check(self) -> None:
        floors: dict[tuple[str, int, int], int] = {}
        for answer in list(self.answers):
            runs = [sum(server == answer.server and at < time for server, at in self.kills) for time in [answer.began, answer.ended]]
            key = (answer.who, answer.server, runs[1])
            may_lack = any(first <= answer.ended and answer.began <= last for first, last in self.losses)
            found = self.explanation(answer, floors.get(key, 0), float("-inf") if may_lack else answer.began - STALE_MAX_S)
            check(found is not None, f"{answer} is wrong after {self.orders_for(answer.who)[1:]}")
            if runs[0] == runs[1]:
                floors[key] = found or 0

    def has_settled(self, since: float, everyone: list[str]) -> bool:
        """Whether each server's last word on everyone came after that time, and has every confirmed order."""
        last = {(it.who, it.server): it for it in list(self.answers) if it.began > since}
        return len(last) == 2 * len(everyone) and all(self.explanation(it, 0, since) is not None for it in last.values())
