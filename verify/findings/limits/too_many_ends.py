# Open: THE BUG SHOWS
# Long: it takes minutes, and 18 GiB
"""When over 393,215 of one shipper's loads end in one round, none of its agents ever gets past that round.

The administrators give the shipper 100,000 postings a round, which `admin limit` accepts. It holds four times as many, as it may,
and then cancels them all. With --control it holds 390,000.
It needs about 18 GiB of memory and 8 free cores, and takes up to five minutes.
"""

import http.client

from rig import CONTROL, CannotStage, Rig, main, option, say, until

EACH = 97_500 if CONTROL else option("--loads", 100_000)
LAST_ROUND = 6


def play():
    with Rig() as rig:
        _, shipper = rig.deploy("examples/lane.bh", ["carrier-0", "shipper-0"])
        rig.run("admin", "limit", "market", "shipper", "--postings", 100_000, "--bids", 100_000)
        rig.close()
        rig.close()
        shipper.start()
        for number in range(2, LAST_ROUND):
            until("the round is listed", lambda: shipper.ask("GET", f"rounds/{number}/auctions")[0] == 200)
            rows = "".join(f"{number}-{it},100,900,48\n" for it in range(EACH))
            if shipper.tell("POST", "loads?expires=2099-01-01T00:00:00Z&wait_ms=100000", "reference,miles,terms.reserve,terms.max_transit\n" + rows)[0] != 200:
                raise CannotStage("the loads were not saved")
            rig.close()
        until("the last round is listed", lambda: shipper.ask("GET", f"rounds/{LAST_ROUND}/auctions")[0] == 200)
        for number in range(2, LAST_ROUND):
            if shipper.tell("POST", "loads/cancel?wait_ms=100000", [f"{number}-{it}" for it in range(EACH)])[0] != 200:
                raise CannotStage("the cancellations were not saved")
        rig.close()

        def reads_on(agent, patience):
            def has_end():
                if rig.processes[agent.name].poll() is not None:
                    return "exit"
                try:
                    return agent.ask("GET", "loads/5-0", timeout=30)[1].get("state") == "cancelled" and "read"
                except (OSError, http.client.HTTPException):
                    return None

            try:
                outcome = until("the agent knows of the ends", has_end, patience, 1)
            except TimeoutError:
                outcome = "stuck"
            say(f"{agent.name}: {outcome}, exit code {rig.processes[agent.name].poll()}; its log ends: {rig.log(agent.name)[-350:]!r}")
            if outcome != "exit":
                agent.tell("GET", "loads/5-0")
                agent.tell("GET", "awards")
                code, _ = agent.tell("PUT", f"loads/new-{agent.name}", {"parameters": {"miles": 500}, "inputs": {"terms": {"reserve": 900, "max_transit": 48}}})
                return outcome == "read" and code == 200
            return False

        if reads_on(shipper, 60):
            return False
        rig.restart([shipper.name])
        reads_on(shipper, 30)
        fresh = shipper.copy("shipper-new")
        rig.spawn(fresh.name, "agent", fresh.name)
        reads_on(fresh, 40)
        if "events in one stage" not in rig.log(shipper.name):
            raise CannotStage("the agent is only slow")
        return True


main(play)
