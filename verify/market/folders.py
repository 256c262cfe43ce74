"""A party's folders, their agents, and what can befall them."""

import http.client
import json
import shutil
import socket
from dataclasses import dataclass, field
from typing import Any

from exchange import Exchange, until


@dataclass
class Party:
    name: str
    # A bare key has none.
    recovery_code: str | None
    is_revoked: bool = False
    folders: list["Folder"] = field(default_factory=list)


class Folder:
    def __init__(self, exchange: Exchange, party: Party, name: str) -> None:
        self.exchange = exchange
        self.party = party
        self.name = name
        self.home = exchange.folder / name
        self.backup = exchange.folder / f"{name}.backup"
        # Its agent is started again after so many more closes.
        self.rounds_away = 0
        party.folders.append(self)
        self.start()

    def ask(self, method: str, path: str, body: object = None, version: str = "") -> tuple[int, Any]:
        """The status is 0 if the agent gave no answer. With a version of the rule, the request is for that one alone."""
        agent = http.client.HTTPConnection("agent")
        agent.sock = socket.socket(socket.AF_UNIX)
        agent.sock.settimeout(60)
        try:
            agent.sock.connect(str(self.home / "agent.sock"))
            agent.request(method, f"/v1/{path}", None if body is None else json.dumps(body), {"If-Deployment": version} if version else {})
            answer = agent.getresponse()
            return answer.status, json.load(answer)
        except (OSError, http.client.HTTPException) as failure:
            return 0, str(failure)
        finally:
            agent.close()

    def get(self, path: str) -> Any:
        status, answer = self.ask("GET", path)
        return answer if status == 200 else None

    def status(self) -> Any:
        return until(f"{self.name} knows its rule", lambda: (status := self.get("status")) and status["deployment"] and status)

    def is_current(self) -> bool:
        window = self.status()["window"] or {}
        return self.party.is_revoked or window.get("round") == self.exchange.open_round

    def start(self) -> None:
        self.exchange.spawn(self.name, "agent", self.name, "--port", 0)

    def kill(self) -> None:
        self.exchange.kill(self.name)

    def back_up(self) -> None:
        self.kill()
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.home, self.backup, ignore=shutil.ignore_patterns("*.sock"))
        self.start()

    def restore(self) -> None:
        self.kill()
        shutil.rmtree(self.home)
        shutil.copytree(self.backup, self.home)
        self.start()


def admitted(exchange: Exchange, name: str) -> Party:
    """One of the bare keys that `up` has admitted."""
    party = Party(name, None)
    add_folder(exchange, party, f"{name}-0")
    return party


def with_an_account(exchange: Exchange, role: str, serial: int = 0) -> Party:
    home = f"{role}-office-{serial}"
    code = exchange.run("account", home, "apply", *exchange.address(), "--role", role, "--company", role, "--device", home)
    exchange.run("registrar", "desk", "accept", f"{home}/application.txt")
    [admission] = json.loads(exchange.run("account", home, "show"))["parties"]
    party = Party(admission["party"], code)
    Folder(exchange, party, home)
    return party


def add_folder(exchange: Exchange, party: Party, name: str) -> Folder:
    """One that has nothing but the key or the recovery code to begin with."""
    if party.recovery_code:
        exchange.run("account", name, "add-device", name, *exchange.address(), given=party.recovery_code)
    else:
        shutil.copytree(exchange.folder / "cluster/bidders" / party.name, exchange.folder / name)
        exchange.run("bidder", name, "init", *exchange.address())
    return Folder(exchange, party, name)
