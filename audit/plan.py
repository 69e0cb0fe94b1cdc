"""The fixed schedule of a run. Times are seconds from the common start."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

UNCONFIRMED_EXIT_CODE = 4


@dataclass
class Action:
    """`kind` selects the recorder's `run_KIND` method. `name` is the process or query."""

    time: float
    host: str
    kind: str
    name: str
    channel: str = ""
    end_time: float = 0
    options: list[str] = field(default_factory=list)
    # Sequence range, in seconds from the start, of a fetch, rewind or holder probe.
    span: list[int] = field(default_factory=list)
    # Interpreted by the checker: "thief", "surge", or the expected result of a status query.
    label: str = ""
    # A viewer gets a share link instead of the network file.
    uses_link: bool = False


@dataclass
class Relay:
    name: str
    host: str
    address: str
    is_malicious: bool
    relay_id: str = ""


@dataclass
class Phase:
    """An interval with its own figures. Viewers lack an honest path during an outage."""

    name: str
    time: float
    end_time: float
    is_outage: bool
    # Empty for all channels.
    channels: list[str] = field(default_factory=list)


@dataclass
class Plan:
    """A relay's failure domain is its host."""

    scenario: str
    relays: list[Relay]
    client_hosts: list[str]
    base_port: int
    bitrate: int = 2_000_000
    relay_bandwidth_mbit: int = 0
    channel_ids: dict[str, str] = field(default_factory=dict)
    actions: list[Action] = field(default_factory=list)
    phases: list[Phase] = field(default_factory=list)
    end_time: float = 0

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "Plan":
        fields = json.loads(path.read_text())
        for key, item_type in (("relays", Relay), ("actions", Action), ("phases", Phase)):
            fields[key] = [item_type(**item) for item in fields[key]]
        return Plan(**fields)

    def list_actions(self, kind: str) -> list[Action]:
        return [action for action in self.actions if action.kind == kind]
