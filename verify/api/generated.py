"""A Python client that is generated from an agent's own description, and that holds every answer against it."""

import importlib
import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

import httpx
import jsonschema

PATIENCE_S = 150


def transport_to(home: Path) -> httpx.HTTPTransport:
    return httpx.HTTPTransport(uds=str(home / "agent.sock"))


class Description:
    """An OpenAPI file, and which of its requests have had an answer."""

    def __init__(self, home: Path) -> None:
        with httpx.Client(transport=transport_to(home), base_url="http://agent", timeout=PATIENCE_S) as agent:
            # It has the rule's types once the operators have answered.
            agent.get("/v1/program").raise_for_status()
            self.file = agent.get("/openapi.json").json()
        self.operations = {it["operationId"]: (method, path, it) for path, methods in self.file["paths"].items() for method, it in methods.items()}
        self.answered: set[str] = set()

    def generate(self, folder: Path) -> str:
        """Makes the package `bulkhead_client` as the manual says, and gives what the generator has printed."""
        (folder / "openapi.json").write_text(json.dumps(self.file))
        tools = Path(sys.executable).parent
        words = ["openapi-python-client", "generate", "--path", "openapi.json", "--meta", "none", "--output-path", "bulkhead_client"]
        done = subprocess.run(words, cwd=folder, env={"PATH": str(tools)}, capture_output=True, text=True, check=True)
        sys.path.insert(0, str(folder))
        return done.stdout + done.stderr

    def operation_of(self, request: httpx.Request) -> str:
        def matches(method: str, path: str) -> bool:
            return method == request.method.lower() and bool(re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", path), request.url.path))

        found = [(path.count("{"), name) for name, (method, path, _) in self.operations.items() if matches(method, path)]
        return str(min(found)[1])

    def check(self, request: httpx.Request, status: int, kind: str, value: object) -> None:
        name = self.operation_of(request)
        described = self.operations[name][2]["responses"]
        answer = described.get(str(status)) or described.get("default")
        if answer is None or kind not in answer.get("content", {}):
            raise AssertionError(f"{name} has no {status} of {kind} in its description: {value}")
        schema = answer["content"][kind]["schema"] | {"components": self.file["components"]}
        jsonschema.Draft202012Validator(schema).validate(value)
        self.answered.add(name)

    def check_answer(self, answer: httpx.Response) -> None:
        kind = answer.headers["content-type"].split(";")[0]
        if kind != "text/event-stream":
            answer.read()
            self.check(answer.request, answer.status_code, kind, answer.json() if kind == "application/json" else answer.text)


class Agent:
    """One party's agent. Its answers come in the generated client's own types."""

    def __init__(self, home: Path, description: Description) -> None:
        self.description = description
        hooks = {"response": [description.check_answer]}
        arguments = {"transport": transport_to(home), "event_hooks": hooks}
        self.client = importlib.import_module("bulkhead_client").Client("http://agent", timeout=PATIENCE_S, httpx_args=arguments)

    def ask(self, name: str, *path: object, expect: int = 200, **more: object) -> Any:
        answer = importlib.import_module(f"bulkhead_client.api.default.{name}").sync_detailed(*path, client=self.client, **more)
        if answer.status_code != expect:
            raise AssertionError(f"{name} gave {answer.status_code}: {answer.content}")
        return answer.parsed

    def first_of_stream(self, path: str) -> Any:
        """The generator makes nothing that reads a stream before it has ended."""
        with self.client.get_httpx_client().stream("GET", path) as answer:
            value = json.loads(next(line for line in answer.iter_lines() if line.startswith("data:")).removeprefix("data:"))
            self.description.check(answer.request, answer.status_code, "text/event-stream", value)
            return value
