use super::results::AuctionResult;
use super::{
    awards::Award,
    events::{Event, News},
    page::Page,
    *,
};
use bulkhead_compiler::{Options, compile};
use bulkhead_language::interface::Interface;
use serde_json::{Value, json};
use std::collections::BTreeMap;

fn award(origin: &str) -> Award {
    let award = json!({
        "id": 0, "time": "2027-01-05T10:00:00Z", "deployment": "lane", "round": 1, "stage": 0, "auction": 7,
        "parameters": {"origin": origin}, "outputs": {"deal": {"price": "-2.50"}, "backup": null},
    });
    serde_json::from_value(award).unwrap()
}

#[test]
fn a_search_finds_names_and_amounts_as_the_page_shows_them() {
    let names = [("Reno".into(), "Alder Paper".into())].into();
    let words = ["alder".into(), "$2.5".into()];
    assert!(award("Reno").has_words(&words, &names));
    assert!(!award("Boise").has_words(&words, &names));
}

#[test]
fn a_spreadsheet_gets_no_formula_from_another_party() {
    let file = export::to_csv(&[award("=1+1, \"x\"")], &BTreeMap::new()).unwrap();
    let expected = "\u{feff}id,time,deployment,round,stage,auction,parameters.origin,outputs.deal.price\n\
        0,2027-01-05T10:00:00Z,lane,1,0,7,\"'=1+1, \"\"x\"\"\",-2.50\n";
    assert_eq!(String::from_utf8(file).unwrap(), expected);
}

#[test]
fn nor_where_it_parts_cells_at_semicolons_or_tabs() {
    let names = [("shipper-3".into(), " @SUM(A1)".into())].into();
    let file = export::to_csv(&[award("A;=1+1\t\"-2"), award("shipper-3")], &names).unwrap();
    let file = String::from_utf8(file).unwrap();
    assert!(
        file.contains(",\"A;'=1+1\t'\"\"-2\",") && file.contains(",' @SUM(A1)\n"),
        "{file}"
    );
}

#[test]
fn a_spreadsheet_has_names_and_never_two_units_in_one_column() {
    let priced_in = |unit: &str| Award {
        units: [("outputs.deal.price".into(), unit.into())].into(),
        ..award("shipper-3")
    };
    let names = [("shipper-3".into(), "Dunmarsh Mills".into())].into();
    let file = export::to_csv(&[priced_in("dollars"), priced_in("euros")], &names).unwrap();
    let expected = "\u{feff}id,time,deployment,round,stage,auction,parameters.origin,parameters.origin (name),\
        outputs.deal.price (dollars),outputs.deal.price (euros)\n\
        0,2027-01-05T10:00:00Z,lane,1,0,7,shipper-3,Dunmarsh Mills,-2.50,\n\
        0,2027-01-05T10:00:00Z,lane,1,0,7,shipper-3,Dunmarsh Mills,,-2.50\n";
    assert_eq!(String::from_utf8(file).unwrap(), expected);
}

/// As the party is shown it. Those of the `outputs` that are not public go to the shipper, and to whom they name.
fn shown_to(
    party: &str,
    interface: &Interface,
    parameters: &Value,
    outputs: &Value,
    own: &Value,
) -> AuctionResult {
    let mut result =
        json!({"auction": 0, "parameters": parameters, "public": {}, "private": own, "named": []});
    for output in &interface.outputs {
        match outputs.get(&output.name) {
            Some(value) if output.is_public() => result["public"][&output.name] = value.clone(),
            Some(value) if party == "shipper-0" || value == party => {
                result["private"][&output.name] = value.clone()
            }
            _ => {}
        }
    }
    serde_json::from_value(result).unwrap()
}

#[test]
fn an_award_is_told_by_types_and_not_by_what_a_string_says() {
    let source = include_str!("../../../../examples/freight.bh");
    let compiled = compile(source, Options::default()).ok().unwrap();
    let is_award = |party: &str, winner: Value, private: Value| {
        let parameters = json!({"shipper": "shipper-0", "origin": "carrier-2"});
        let outputs = json!({"winner": winner});
        let result = shown_to(party, compiled.interface(), &parameters, &outputs, &private);
        recognition::is_award(compiled.interface(), party, &result)
    };
    assert!(is_award("carrier-1", json!("carrier-1"), json!(null)));
    assert!(is_award("shipper-0", json!("carrier-1"), json!(null)));
    assert!(is_award("carrier-1", json!(null), json!({"price": "0.01"})));
    assert!(!is_award(
        "carrier-1",
        json!(null),
        json!({"price": "0.00"})
    ));
    assert!(!is_award("shipper-0", json!(null), json!(null)));
    assert!(!is_award("carrier-2", json!("carrier-1"), json!(null)));
}

/// Whether a result of one of the examples is an award, for `shipper-0` and for the first two carriers.
fn awarded(source: &str, invited: Value, outputs: Value, private: Value) -> [bool; 3] {
    let interface = bulkhead_language::lower(source).unwrap().interface;
    let parameters = json!({"shipper": "shipper-0", "invited": invited});
    ["shipper-0", "carrier-0", "carrier-1"].map(|party| {
        let result = shown_to(party, &interface, &parameters, &outputs, &private);
        recognition::is_award(&interface, party, &result)
    })
}

#[test]
fn only_the_final_winner_has_an_award() {
    let source = include_str!("../../../../examples/freight_confirmed.bh");
    let awarded = |outputs| awarded(source, Value::Null, outputs, Value::Null);
    assert_eq!(awarded(json!({"offered": "carrier-0"})), [false; 3]);
    assert_eq!(
        awarded(json!({"dropped": "carrier-0", "winner": null})),
        [false; 3]
    );
    assert_eq!(
        awarded(json!({"dropped": "carrier-0", "winner": "carrier-1"})),
        [true, false, true]
    );
}

#[test]
fn an_invitation_is_no_award() {
    let source = include_str!("../../../../examples/business/multi_stop.bh");
    let both = json!(["carrier-0", "carrier-1"]);
    let public = json!({"winner": "carrier-1"});
    assert_eq!(
        awarded(source, both, public, Value::Null),
        [true, false, true]
    );
    let source = include_str!("../../../../examples/business/private_load.bh");
    let shown = json!({"load": {"stops": ["Reno"], "pickup": "2027-03-01"}});
    assert_eq!(awarded(source, Value::Null, json!({}), shown), [false; 3]);
}

#[test]
fn an_auction_without_a_winner_is_no_award_whatever_else_it_tells() {
    let source = include_str!("../../../../examples/business/volume_share.bh");
    let numbered = |winner: Value| {
        awarded(
            source,
            Value::Null,
            json!({"number": 2, "winner": winner}),
            Value::Null,
        )
    };
    assert_eq!(numbered(Value::Null), [false; 3]);
    assert_eq!(numbered(json!("carrier-1")), [true, false, true]);
}

#[test]
fn a_public_party_that_may_not_be_the_winner_neither_ends_loads_nor_counts_wins() {
    let interface_with = |outputs: &str| {
        let source = format!(
            "committee 4 tolerating 1; family Carrier; family Shipper;
            program case(shipper: Shipper) posted by shipper {{
                input bids: [{{ price: u8 }}] once from Carrier {{read: all, trust: sender}};
                let best = bids.min_by(|bid| bid.price).map(|bid| bid.sender);
                output poster to all = shipper;
                {outputs}
            }}"
        );
        bulkhead_language::lower(&source).unwrap().interface
    };
    let post = |interface: &Interface, last_round| {
        let posting = bulkhead_language::table::Posting {
            reference: "1".into(),
            parameters: Some(json!({})),
            inputs: Default::default(),
            network: None,
        };
        let span = loads::Span {
            last_round,
            ..Default::default()
        };
        let shipper = bulkhead_primitives::Party { role: 1, number: 0 };
        let rows = vec![(0, Ok((posting, span)))];
        let request = load_rows::Request::of(rows, Default::default(), interface, shipper);
        request.err().map(|it| serde_json::to_string(&it).unwrap())
    };
    let stand = |interface: &Interface| {
        let terms = json!({
            "input": "bids", "value": {"price": 7}, "expires": "2100-01-01T00:00:00Z", "limits": {}, "wins_max": 1,
        });
        let terms: standing::terms::StandingTerms = serde_json::from_value(terms).unwrap();
        terms.checked(interface).map(|it| it.won_by)
    };

    let silent = interface_with("");
    assert_eq!(post(&silent, None), None);
    let refusal = post(&silent, Some(9)).unwrap();
    assert!(refusal.contains("`awarded` to `operators`"), "{refusal}");
    assert!(stand(&silent).unwrap_err().contains("say in `won_by`"));

    let upgraded = interface_with("output awarded to operators = best;");
    assert_eq!(post(&upgraded, Some(9)), None);
    assert_eq!(stand(&upgraded), Ok(None));
}

/// Bug 3000. A folder may have a gap in the other version's history, or the operators may have lost a round of it.
#[test]
fn another_versions_events_have_the_same_ids_in_a_folder_that_lacks_an_earlier_stage() {
    let page = Page::imported(0).next().unwrap();
    let ids = |stages: &[(u64, u8)]| {
        let of_stage = |&(round, stage): &(u64, u8)| {
            let event = Event::new("carrier-0", "", News::AwardMade(award("Reno")));
            events::number(Page::stage(round, stage), vec![event; 2]).unwrap()
        };
        let own = stages.iter().flat_map(of_stage).collect();
        Vec::from_iter(events::number_imported(page, own).iter().map(|it| it.id))
    };
    let whole = ids(&[(1, 0), (1, 1), (2, 0), (400_000, 6)]);
    assert_eq!(ids(&[(1, 1), (2, 0), (400_000, 6)]), whole[2..]);
    assert_eq!(ids(&[(400_000, 6)]), whole[6..]);

    let beyond = ids(&[(1, 254), (2, 0), (9_000_000, 0), (9_000_001, 0)]);
    assert!(beyond.is_sorted_by(|one, next| one < next));
    assert!(beyond.iter().all(|it| *it < page.repeats().start));
}
