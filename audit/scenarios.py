"""Workloads and fault schedules. Except in `domain`, a fifth of the relays turn malicious."""

import random
from collections.abc import Callable, Sequence
from itertools import cycle

from audit.plan import Action, Phase, Plan, Relay

PUBLISH_TIME = 8
JOIN_TIME = 12
# `gust publish` waits this long for an encoder whose connections a partition has left open.
TAKEOVER_WAIT_S = 60
BEHAVIOURS = (
    "alter,forge,drop_control,ack_and_drop",
    "withhold,lure,drop_control,ack_and_drop",
    "delay,stale_head,withhold_later",
    "replay,reorder,cross_stream,forge_control",
    "drip,lure,lie_domain,withhold_later",
    "split_view,drop_control,withhold_later",
    "malformed,flood",
    "withhold,stale_head,ack_and_drop",
)
SESSION_KEY = ["--session-key", "{session_key}"]
IDENTITY = ["--identity", "{identity}"]


class Builder:
    """Appends actions to `plan`. Partitions separate hosts of even and odd index."""

    def __init__(self, plan: Plan, viewer_count: int, seed: int) -> None:
        self.seed = seed
        self.plan = plan
        self.viewer_count = viewer_count
        self.honest = [relay for relay in plan.relays if not relay.is_malicious]
        self.even_clients = cycle(plan.client_hosts[::2])
        self.odd_client = plan.client_hosts[1]
        self.clients = cycle(plan.client_hosts)
        self.owner_hosts: dict[str, str] = {}

    def add_relay_actions(
        self, time: float, kind: str, relays: Sequence[Relay], end_time: float = 0
    ) -> None:
        self.plan.actions += [Action(time, r.host, kind, r.name, "", end_time) for r in relays]

    def start_network(self, end_time: float, kind: str = "start") -> None:
        self.plan.end_time = end_time
        self.add_relay_actions(0, kind, self.plan.relays)
        malicious = [relay for relay in self.plan.relays if relay.is_malicious]
        for relay, behaviours in zip(malicious, cycle(BEHAVIOURS)):
            self.plan.actions.append(
                Action(18, relay.host, "corrupt", relay.name, "", 0, [behaviours])
            )

    def add_phase(
        self, name: str, time: float, end_time: float, is_outage: bool, *channels: str
    ) -> None:
        self.plan.phases.append(Phase(name, time, end_time, is_outage, list(channels)))

    def add_client(
        self, time: float, kind: str, channel: str, end_time: float = 0, host: str = ""
    ) -> Action:
        """Adds an action on `host`, by default the host of the channel's owner."""
        if channel not in self.owner_hosts:
            self.owner_hosts[channel] = next(self.even_clients)
            self.plan.channel_ids[channel] = ""
        name = f"{channel}.{kind}{len(self.plan.actions)}"
        action = Action(time, host or self.owner_hosts[channel], kind, name, channel, end_time)
        self.plan.actions.append(action)
        return action

    def add_publisher(
        self, time: float, channel: str, end_time: float, key: list[str] = IDENTITY
    ) -> Action:
        action = self.add_client(time, "publish", channel, end_time)
        action.options = key
        return action

    def add_viewers(
        self, time: float, channel: str, end_time: float, count: int = 0
    ) -> list[Action]:
        viewers = []
        for index in range(count or self.viewer_count):
            viewers.append(self.add_client(time, "watch", channel, end_time, next(self.clients)))
            viewers[-1].options = ["--lossless"] if index % 3 == 2 else []
            viewers[-1].uses_link = index % 2 == 1
        return viewers

    def add_channel(
        self, channel: str, end_time: float, key: list[str] = IDENTITY, leave_time: float = 0
    ) -> Action:
        publisher = self.add_publisher(PUBLISH_TIME, channel, end_time, key)
        self.add_viewers(JOIN_TIME, channel, leave_time or end_time + 5)
        return publisher

    def add_fault(self, time: float, kind: str, target: Action, end_time: float = 0) -> None:
        self.plan.actions.append(Action(time, target.host, kind, target.name, "", end_time))

    def add_fetch(self, time: float, channel: str, first: int, last: int) -> Action:
        action = self.add_client(time, "fetch", channel, host=next(self.clients))
        action.span = [first, last]
        return action

    def add_rewind(self, time: float, channel: str, end_time: float) -> None:
        self.add_client(time, "watch", channel, end_time, next(self.clients)).span = [JOIN_TIME]

    def add_statuses(self, time: float, channel: str, label: str, relays: Sequence[Relay]) -> None:
        for relay in relays:
            action = self.add_client(time, "status", channel, host=next(self.clients))
            action.options, action.label = ["--only-relay", relay.address], label

    def add_partition(self, time: float, end_time: float) -> None:
        relay_hosts = list(dict.fromkeys(relay.host for relay in self.plan.relays))
        sides = [relay_hosts[side::2] + self.plan.client_hosts[side::2] for side in (0, 1)]
        for side, other_side in (sides, sides[::-1]):
            for host in side:
                self.plan.actions.append(
                    Action(time, host, "partition", "", "", end_time, other_side)
                )
        self.add_phase("partition", time, end_time, True)

    def insert_time(self, start_time: int, duration: int) -> None:
        """Postpones everything after `start_time` by `duration`, and lengthens what spans it."""

        def shift_time(time: float) -> float:
            return time + duration if time > start_time else time

        intervals: list[Action | Phase] = [*self.plan.actions, *self.plan.phases]
        for interval in intervals:
            interval.time = shift_time(interval.time)
            interval.end_time = shift_time(interval.end_time)
        for action in self.plan.actions:
            action.span = [int(shift_time(time)) for time in action.span]
        self.plan.end_time = shift_time(self.plan.end_time)

    def add_holder_loss(self, time: float, channel: str) -> None:
        """Erases the first two honest relays that hold a segment of `channel`."""
        for index, relay in enumerate(self.honest):
            action = Action(time - 12, relay.host, "erase_first_holders", relay.name, channel, time)
            action.span = [JOIN_TIME + 10]
            action.options = [earlier.address for earlier in self.honest[:index]]
            self.plan.actions.append(action)


def build_outages(builder: Builder) -> None:
    builder.start_network(290)
    relays, honest = builder.plan.relays, builder.honest
    channels = ["steady0", "steady1", "steady2", "steady3", "paused"]
    publishers = [builder.add_channel(channel, 250) for channel in channels]
    for index, kind in enumerate(("kill", "pause", "starve", "erase")):
        targets = honest[index :: len(honest) // 2][:2]
        builder.add_relay_actions(30 + 2 * index, kind, targets, 45)
        if kind in ("kill", "erase"):
            builder.add_relay_actions(45, "start", targets)
    builder.add_phase("minority faults", 18, 55, False)
    builder.add_relay_actions(55, "pause", relays, 65)
    builder.add_phase("pause all", 55, 65, True)
    builder.add_relay_actions(80, "starve", relays, 95)
    builder.add_phase("starve all", 80, 95, True)
    builder.add_relay_actions(110, "kill", relays)
    builder.add_relay_actions(113, "start", relays)
    builder.add_phase("restart all", 110, 113, True)
    builder.add_partition(130, 160)
    builder.add_fault(185, "pause", publishers[-1], 195)
    builder.add_phase("pause publisher", 185, 195, True, "paused")
    builder.add_fault(185, "kill", builder.add_channel("restarted", 250))
    builder.add_publisher(188, "restarted", 250)
    builder.add_phase("restart publisher", 185, 188, True, "restarted")
    for viewer in builder.add_viewers(175, "steady0", 220, 3):
        builder.add_fault(185, "pause", viewer, 195)
    builder.add_statuses(205, "steady1", "live", honest[:4])
    builder.add_relay_actions(210, "kill", relays[: len(relays) * 2 // 5])
    builder.add_relay_actions(230, "start", relays[: len(relays) * 2 // 5])
    builder.add_phase("loss of 40%", 210, 250, False)
    for channel in builder.plan.channel_ids:
        for first in range(5, 250, 70):
            builder.add_fetch(265, channel, first, first + 69)
        builder.add_statuses(264, channel, "offline", honest[:1])


def build_keys(builder: Builder) -> None:
    builder.start_network(190)
    honest = builder.honest
    builder.add_channel("bystander", 170)

    builder.add_channel("equivocated", 170, SESSION_KEY)
    builder.add_client(28, "equivocate", "equivocated")
    builder.add_statuses(41, "equivocated", "compromised", honest)
    builder.add_client(46, "revoke", "equivocated")
    builder.add_publisher(48, "equivocated", 170)
    builder.add_phase("fork and republish", 28, 48, True, "equivocated")

    builder.add_channel("revoked", 170)
    builder.add_channel("ended", 30)
    builder.add_channel("unused-key", 170)
    for channel in ("revoked", "ended", "unused-key"):
        builder.add_fetch(34, channel, 5, 25).end_time = 55
        builder.add_client(40, "revoke", channel).options = (
            SESSION_KEY if channel == "unused-key" else []
        )
        builder.add_fetch(52, channel, 5, 44)
        builder.add_rewind(45, channel, 62)
    builder.add_phase("revoke own key", 40, 55, False, "revoked", "unused-key")

    builder.add_channel("exported", 30, SESSION_KEY)
    builder.add_client(40, "revoke", "exported")
    builder.add_client(45, "vouch", "exported")
    builder.add_fetch(52, "exported", 5, 29)
    builder.add_rewind(52, "exported", 64)

    builder.add_partition(65, 100)
    for channel, key in (("stolen", SESSION_KEY), ("stolen-old", IDENTITY), ("split", SESSION_KEY)):
        builder.add_channel(channel, 170, key)
        thief = builder.add_client(67, "publish", channel, 170, builder.odd_client)
        thief.options, thief.label = SESSION_KEY, "thief"
        revoke_time = 125 if channel == "split" else 85
        builder.add_client(revoke_time, "revoke", channel)
        if key == SESSION_KEY:
            builder.add_publisher(revoke_time + 2, channel, 170)
        builder.add_viewers(revoke_time + 26, channel, 175, 3)
        builder.add_rewind(145, channel, 175)
    builder.add_statuses(111, "stolen", "revoked", honest)
    builder.add_statuses(118, "split", "compromised", honest)
    builder.add_phase("revoke after the fork", 100, 127, True, "split")
    builder.add_relay_actions(138, "erase", honest[-3:])
    builder.add_relay_actions(139, "start", honest[-3:])
    builder.add_statuses(140, "stolen", "revoked", honest[-3:])
    builder.add_rewind(145, "equivocated", 175)
    for channel in ("equivocated", "stolen", "stolen-old", "split", "revoked", "bystander"):
        builder.add_fetch(155, channel, 5, 70)
        builder.add_fetch(160, channel, 71, 140)
    builder.insert_time(65, TAKEOVER_WAIT_S)


def build_copies(builder: Builder) -> None:
    """Too few relays for shards, so only plain copies and their repair protect a segment."""
    del builder.plan.relays[20:]
    builder.honest = [relay for relay in builder.honest if relay in builder.plan.relays]
    builder.start_network(135)
    builder.add_channel("bystander", 115)
    builder.add_fault(40, "kill", builder.add_channel("crashed", 45, leave_time=40))
    builder.add_phase("loss of holders", 40, 115, False)
    for time in (40, 75, 110):
        builder.add_holder_loss(time, "crashed")
        for channel in builder.plan.channel_ids:
            builder.add_fetch(time + 2, channel, 5, 38)


def build_shards(builder: Builder) -> None:
    builder.start_network(205)
    builder.add_channel("bystander", 180)
    source = builder.add_channel("ended", 40)
    for relay in builder.honest:
        action = Action(165, relay.host, "erase_if_holder", relay.name, options=[source.name])
        builder.plan.actions.append(action)
    builder.add_relay_actions(165.5, "erase", builder.honest[-3:])
    builder.add_phase("loss of holders", 165, 180, False)
    for channel in builder.plan.channel_ids:
        for time in (167, 168, 180):
            builder.add_fetch(time, channel, 5, 39)
    builder.add_rewind(168, "ended", 190)


def build_vouches(builder: Builder) -> None:
    """Revoked and vouched video must outlast every relay that ever held a plain copy."""
    builder.start_network(235)
    for channel, key in (("automatic", IDENTITY), ("late", SESSION_KEY)):
        source = builder.add_channel(channel, 40, key)
        builder.add_client(70, "revoke", channel)
        for relay in builder.honest:
            action = Action(50, relay.host, "erase_if_holder", relay.name, "", 200, [source.name])
            builder.plan.actions.append(action)
        for time in (190, 202, 215):
            builder.add_fetch(time, channel, 5, 39)
        builder.add_rewind(203, channel, 225)
    builder.add_client(75, "vouch", "late")


def build_domain(builder: Builder) -> None:
    """One failure domain has all relays but four, and loses its disks after blocks are spread."""
    relays = builder.plan.relays
    del relays[26:]
    for relay in relays[4:]:
        relay.address = relay.address.replace(relay.host, relays[4].host, 1)
        relay.host, relay.is_malicious = relays[4].host, False
    builder.start_network(245)
    builder.add_relay_actions(200, "erase", relays[4:])
    for index in range(3):
        builder.add_channel(f"ended{index}", 40)
        builder.add_fetch(202, f"ended{index}", 5, 39)


def build_attrition(builder: Builder) -> None:
    """After the blocks are spread, two relays lose their disks every 31 s."""
    generator = random.Random(builder.seed)
    builder.start_network(680)
    for index in range(8):
        builder.add_channel(f"ended{index}", 60)
        builder.add_fetch(630, f"ended{index}", 5, 59)
    for time in range(200, 620, 31):
        targets = generator.sample(builder.honest, 2)
        builder.add_relay_actions(time, "erase", targets)
        builder.add_relay_actions(time + 5, "start", targets)


def build_mixed(builder: Builder) -> None:
    """Key operations, publisher faults, joins and fetches at seeded times inside outages."""
    generator = random.Random(builder.seed)
    builder.start_network(185)
    relays = builder.plan.relays
    builder.add_relay_actions(30, "pause", relays, 37)
    builder.add_phase("pause all", 30, 37, True)
    builder.add_partition(60, 80)
    builder.add_relay_actions(105, "kill", relays)
    builder.add_relay_actions(110, "start", relays)
    builder.add_phase("restart all", 105, 110, True)
    for index in range(12):
        channel = f"mixed{index}"
        key = [*IDENTITY, "--key-lifetime", generator.choice(["4s", "15s", "10m"])]
        publisher = builder.add_publisher(PUBLISH_TIME, channel, 150, key)
        builder.add_viewers(JOIN_TIME, channel, 155, max(2, builder.viewer_count // 2))
        start, end = generator.choice([(30, 37), (60, 80), (105, 110)])
        if index % 3 == 0:
            start, end = 72, 83
            thief = builder.add_client(62, "publish", channel, 150, builder.odd_client)
            thief.options, thief.label = SESSION_KEY, "thief"
        revoke_time = generator.uniform(start, end)
        builder.add_client(revoke_time, "revoke", channel)
        fault_time = revoke_time + generator.uniform(-3, 1)
        return_time = fault_time + generator.uniform(2, 7)
        if index % 2:
            builder.add_fault(fault_time, "pause", publisher, return_time)
        else:
            builder.add_fault(fault_time, "kill", publisher)
            builder.add_publisher(return_time, channel, 150, key)
        builder.add_phase("publisher fault", fault_time, return_time, True, channel)
        builder.add_viewers(generator.uniform(start, end), channel, 155, 1)
        builder.add_rewind(generator.uniform(start, end), channel, 155)
        builder.add_rewind(130, channel, 155)
        builder.add_fetch(generator.uniform(start, end), channel, 5, start - 8).label = "outage"
        builder.add_fetch(160, channel, 5, 149)
    builder.insert_time(60, TAKEOVER_WAIT_S)


def build_upgrade(builder: Builder) -> None:
    end_time = 30 + 2.5 * len(builder.honest)
    builder.start_network(end_time + 25, "start_previous")
    for index, relay in enumerate(builder.honest):
        builder.add_relay_actions(25 + 2.5 * index, "upgrade", [relay])
    builder.add_phase("rolling restart", 25, end_time, False)
    for index in range(6):
        builder.add_channel(f"steady{index}", end_time)
        builder.add_fetch(end_time + 5, f"steady{index}", 5, int(end_time))


def build_overload(builder: Builder) -> None:
    """Demand of three times the honest relays' capacity, then a crash of every relay."""
    builder.start_network(145)
    plan = builder.plan
    plan.bitrate, plan.relay_bandwidth_mbit = 4_000_000, 20
    channels = ["steady0", "steady1", "crashed0", "crashed1"]
    capacity = len(builder.honest) * plan.relay_bandwidth_mbit * 10**6 // plan.bitrate
    for channel in channels:
        if channel.startswith("crashed"):
            builder.add_fault(90, "kill", builder.add_channel(channel, 95, leave_time=90))
        else:
            builder.add_channel(channel, 130)
        builder.add_fetch(120, channel, 80, 88)
        builder.add_fetch(126, channel, 45, 54)
    for index in range(3 * capacity):
        leave_time = 70 if index % 20 else 89
        [viewer] = builder.add_viewers(
            30 + index / capacity * 3, channels[index % 3], leave_time, 1
        )
        viewer.label = "surge"
    builder.add_phase("overload", 30, 70, False)
    builder.add_client(55, "revoke", "steady1")
    builder.add_client(87, "revoke", "steady0")
    builder.add_relay_actions(90, "kill", plan.relays)
    builder.add_relay_actions(110, "start", plan.relays)
    builder.add_phase("power loss", 90, 110, True)
    builder.add_statuses(121, "steady0", "revoked", builder.honest)


SCENARIOS: dict[str, Callable[[Builder], None]] = {
    "outages": build_outages,
    "keys": build_keys,
    "copies": build_copies,
    "shards": build_shards,
    "vouches": build_vouches,
    "domain": build_domain,
    "attrition": build_attrition,
    "mixed": build_mixed,
    "upgrade": build_upgrade,
    "overload": build_overload,
}
