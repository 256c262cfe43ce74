"""Plants one error at a time in a sound logbook. Each must make the check that is named for it speak."""

import pickle
from collections.abc import Callable, Iterator

import judging
from account import SAVED, Account, Row, Run, fate_of
from judging import possible_results, told
from logbook import Line, Lines

Check = Callable[[Account], Iterator[str]]
Plant = Callable[[Account], None]
PLANTS: list[tuple[Plant, Check]] = []


def caught_by(check: Check) -> Callable[[Plant], Plant]:
    def register(plant: Plant) -> Plant:
        PLANTS.append((plant, check))
        return plant

    return register


def a_win(account: Account, is_private: bool = False) -> tuple[Run, Row]:
    """An auction that can have had no other result, and its winner's last request, which was made by hand."""
    return next(
        (run, rows[-1])
        for run in account.runs
        if (rows := account.rows.get((told(run)["winner"], run.round, "offers", run.auction)))
        and all(row.fate == SAVED for row in rows)
        and account.loads[run.reference]["is_private"] == is_private
        and len(possible_results(account, run)) == 1
    )


def own(account: Account, kind: str, party: str) -> list[Line]:
    return [line for line in account.lines[kind] if line["party"] == party]


@caught_by(judging.wrong_results)
def a_saved_withdrawal_is_lost(account: Account) -> None:
    run, row = a_win(account)
    account.lines["bids"].append(row.request | {"rows": [(run.auction, None)]})


@caught_by(judging.wrong_results)
def a_saved_amendment_is_lost(account: Account) -> None:
    run, row = a_win(account)
    account.lines["bids"].append(row.request | {"rows": [(run.auction, 999_999)]})


@caught_by(judging.wrong_results)
def a_carrier_without_trucks_wins(account: Account) -> None:
    account.lines["bids"].append(a_win(account)[1].request | {"input": "fleet", "rows": [(0, 0)]})


@caught_by(judging.wrong_results)
def a_refused_bid_counts(account: Account) -> None:
    run, last = a_win(account)
    for row in account.rows[last.request["party"], run.round, "offers", run.auction]:
        row.request.update(code=409, answer={"status": "refused"})


@caught_by(judging.wrong_results)
def a_price_is_a_cent_too_high(account: Account) -> None:
    outputs = a_win(account)[0].outputs[-1]
    outputs["price"] = f"{float(outputs['price']) + 0.01:.2f}"


@caught_by(judging.wrong_results)
def saved_terms_are_lost(account: Account) -> None:
    account.lines["terms"].append({"reference": a_win(account)[0].reference, "cents": 1, "sent": 0, "at": 0, "code": 200, "answer": {}})


@caught_by(judging.wrong_results)
def a_suspended_carrier_wins(account: Account) -> None:
    run, row = a_win(account)
    account.lines["suspend"].append({"party": row.request["party"], "from_round": run.round, "from_stage": 0})
    account.lines["lift"].append({"until_round": run.round + 1})


@caught_by(judging.wrong_results)
@caught_by(judging.wrong_listings)
def an_uninvited_carrier_wins(account: Account) -> None:
    run, row = a_win(account, is_private=True)
    for change in own(account, "network", run.shipper):
        change["members"] = [it for it in change["members"] if it != row.request["party"]]


@caught_by(judging.wrong_listings)
def an_open_load_is_hidden(account: Account) -> None:
    run, _ = a_win(account)
    next(it for it in account.lines["listing"] if it["round"] == run.round)["shown"].remove([run.auction, run.reference])


@caught_by(judging.lost_sheets)
def the_record_lacks_a_saved_sheet(account: Account) -> None:
    sheet = next(sheet["sheet"] for line in account.lines["sheets"] for sheet in line["sheets"] if sheet["status"] == "saved")
    next(it for it in account.lines["record"] if sheet in it["sheets"])["sheets"].remove(sheet)


@caught_by(judging.differing_results)
def a_window_has_two_heads(account: Account) -> None:
    account.lines["results"][0]["stages"][0]["proof"]["head"] = "another"


@caught_by(judging.differing_results)
def a_loser_is_told_the_price(account: Account) -> None:
    results = (it for line in own(account, "results", "carrier-1") for stage in line["stages"] for it in stage["auctions"])
    next(it for it in results if it["parameters"] and not it["private"])["private"] = {"price": "1.00"}


@caught_by(judging.differing_results)
def an_honest_operator_is_named(account: Account) -> None:
    account.lines["named"][0]["operators"] = list(range(7))


@caught_by(judging.wrong_lives)
def a_saved_load_never_runs(account: Account) -> None:
    post = next(it for it in account.lines["post"] if fate_of(it) == SAVED)
    post["loads"].append(post["loads"][0] | {"reference": -1, "last_round": 1000})


@caught_by(judging.wrong_lives)
def a_cancelled_load_runs_on(account: Account) -> None:
    account.lines["cancel"].append({"reference": max(account.runs).reference, "code": 202, "at": 0})


@caught_by(judging.wrong_folders)
def a_load_is_awarded_twice(account: Account) -> None:
    run, _ = a_win(account)
    other = next(it for it in account.runs if told(it)["winner"] and it.reference != run.reference)
    for line in own(account, "results", other.shipper):
        for result in line["stages"][0]["auctions"] if line["round"] == other.round else []:
            if result["auction"] == other.auction:
                result["parameters"]["distance"] = run.reference


@caught_by(judging.wrong_folders)
def a_standing_bid_passes_its_cap(account: Account) -> None:
    for standing in account.lines["standing"]:
        standing["cap"] = 0


@caught_by(judging.wrong_folders)
def a_folder_lacks_an_award(account: Account) -> None:
    next(it for it in account.lines["view"] if it["awards"])["awards"].pop()


@caught_by(judging.timely_refusals)
def a_timely_bid_is_refused(account: Account) -> None:
    request = a_win(account)[1].request
    request.update(code=409, answer={"error": "it has closed"}, told_close=request["sent"] + 1.1)
    account.lines["harm"] = []


def uncaught(lines: Lines) -> Iterator[str]:
    account = Account(lines)
    found = {check: set(check(account)) for check in {check for _, check in PLANTS}}
    sound = pickle.dumps(lines)
    for plant, check in PLANTS:
        planted = Account(pickle.loads(sound))
        plant(planted)
        if not set(check(Account(planted.lines))) - found[check]:
            yield plant.__name__
