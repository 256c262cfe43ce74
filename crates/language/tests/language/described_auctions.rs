//! Files of bids whose columns say which round and which auctions they are for.

use bulkhead_language::{
    interface::{Interface, Shape},
    table,
};
use serde_json::json;

const OFFERS: &str = "auction,linehaul,fuel,transit,trailer,payload,available";
const OFFER: &str = "0,1500,0.4,30,Van,44000,2027-03-04";
const ROUND: u64 = 5;

fn freight() -> Interface {
    let source = include_str!("../../../../examples/freight.bh");
    let program = bulkhead_language::lower(source).expect("it compiles");
    program.interface
}

/// The notes on a file that is sent to one load's auction, or its first flaw.
fn send(interface: &Interface, input: &str, file: &str) -> Result<Vec<String>, String> {
    let load = json!({
        "shipper": "shipper-3", "origin": "Gary, IN", "destination": "Montréal", "distance": 830,
        "pickup": "2027-03-14", "equipment": "Reefer", "weight": 42_000,
    });
    let listed = interface.from_json(&freight().parameter_shape(), &load);
    let listed = listed.expect("it fits");
    let input = &interface.inputs[usize::from(interface.input_named(input)?)];
    let parsed = table::bids(file.as_bytes(), interface, input, ROUND)?;
    assert_eq!(parsed.rows.len(), 1);
    for (_, bid) in parsed.rows {
        bid?.description.check(interface, 0, &listed)?;
    }
    Ok(parsed.notes)
}

fn offers(file: &str) -> Result<Vec<String>, String> {
    send(&freight(), "offers", file)
}

fn beside(heading: &str, cell: &str) -> Result<Vec<String>, String> {
    let (named, name) = match &*heading.to_lowercase() {
        "round" => ("distance", "830"),
        _ => ("round", "5"),
    };
    offers(&format!(
        "{OFFERS},{heading},{named}\n{OFFER},\"{cell}\",{name}"
    ))
}

#[test]
fn a_cell_that_disagrees_is_refused_with_both_values() {
    for (heading, cell, values) in [
        (
            "Origin",
            "Reno",
            r#"`origin` is "Reno" here, but auction 0 has "Gary, IN""#,
        ),
        ("origin", "Gary", r#"`origin` is "Gary" here"#),
        (
            "Distance (miles)",
            "831",
            "`distance` is 831 here, but auction 0 has 830",
        ),
        ("shipper", "shipper-4", r#"has "shipper-3""#),
        ("pickup", "7 Mar 2027", r#"has "2027-03-14""#),
        ("equipment", "van", r#"has "Reefer""#),
        (
            "Round",
            "4",
            "`round` is 4 here, but the file is sent to round 5",
        ),
    ] {
        let flaw = beside(heading, cell).unwrap_err();
        assert!(flaw.contains(values) && flaw.contains("afresh"), "{flaw}");
    }
}

#[test]
fn a_cell_that_is_empty_or_only_written_otherwise_is_taken() {
    for (heading, cell) in [
        ("origin", ""),
        ("round", ""),
        ("round", "5"),
        ("origin", " gary,in"),
        ("origin", "Gary,                          IN"),
        ("destination", "MONTRE\u{301}AL"),
        ("shipper", "Shipper-3"),
        ("distance", "830 miles"),
        ("pickup", "3/14/2027"),
        ("equipment", "REEFER"),
        ("weight", "42,000.0"),
        ("#origin", "Reno"),
    ] {
        assert_eq!(beside(heading, cell), Ok(vec![]), "{heading}: {cell}");
    }
}

#[test]
fn a_cell_that_cannot_be_read_is_refused_with_the_way_out() {
    for (heading, cell) in [
        ("shipper", "dunmarsh"),
        ("weight", "heavy"),
        ("pickup", "3/4/2027"),
    ] {
        let flaw = beside(heading, cell).unwrap_err();
        assert!(flaw.starts_with(&format!("in `{heading}`")), "{flaw}");
        assert!(flaw.contains(cell) && flaw.ends_with("with #"), "{flaw}");
    }
    assert!(
        beside("round", "last")
            .unwrap_err()
            .contains("a round's number")
    );
}

#[test]
fn a_withdrawal_is_compared_with_its_round_or_else_with_its_load() {
    let empty = "0,,,,,,";
    for row in [format!("{OFFER},true"), format!("{empty},")] {
        let with = |cells: &str| {
            offers(&format!(
                "origin,weight,round,{OFFERS},withdraw\n{cells},{row}"
            ))
        };
        assert_eq!(with(",,5"), Ok(vec![]));
        assert!(with("Reno,heavy,5").unwrap()[0].contains("were not compared"));
        assert_eq!(with(",42000,"), Ok(vec![]));
        assert!(with("Reno,,").unwrap_err().contains("`origin` is"));
        assert!(with(",,").unwrap_err().contains("names neither"));
        assert!(with(",,4").unwrap_err().contains("`round` is 4"));
        assert!(with("# Reno,,").unwrap_err().contains("begins with #"));
    }
}

#[test]
fn an_inputs_own_field_is_not_compared() {
    for name in ["weight", "round"] {
        let mut interface = freight();
        let input = usize::from(interface.input_named("offers").unwrap());
        let Shape::Record(fields) = &mut interface.inputs[input].shape else {
            panic!("an offer is a record");
        };
        fields
            .iter_mut()
            .find(|it| it.name == "payload")
            .unwrap()
            .name = name.into();
        let file = format!("{},round\n{OFFER},5", OFFERS.replace("payload", name));
        assert_eq!(send(&interface, "offers", &file), Ok(vec![]));
    }
}

#[test]
fn a_groups_input_is_not_compared_with_one_of_its_auctions() {
    let interface = freight();
    let input = interface.inputs.iter().find(|it| it.of_group).unwrap();
    let file = "round,auction,trucks,origin\n5,0,3,Reno";
    assert_eq!(
        send(&interface, &input.name, file).unwrap(),
        ["passed over the column `origin`"]
    );
}

#[test]
fn columns_and_remarks_that_only_resemble_a_description_are_passed_over() {
    for heading in ["Origin zip", "Gross weight", "Distance (km)"] {
        let note = format!("passed over the column `{heading}`");
        assert_eq!(beside(heading, "46402"), Ok(vec![note]));
    }
    let total = format!("{OFFERS},weight\n{OFFER},42000\n,,,,,,,99000");
    assert_eq!(
        offers(&total).unwrap(),
        ["passed over line 3, as a title or a remark"]
    );
}

#[test]
fn a_row_must_name_its_round_or_its_load() {
    let with = |headings: &str, cells: &str| offers(&format!("{OFFERS}{headings}\n{OFFER}{cells}"));
    for (headings, cells) in [
        ("", ""),
        (",round,origin", ",,"),
        (",#round", ",5"),
        (",shipper,equipment", ",shipper-3,Reefer"),
    ] {
        let flaw = with(headings, cells).unwrap_err();
        assert!(
            flaw.contains("names neither its round nor") && flaw.contains('5'),
            "{flaw}"
        );
    }
    for (headings, cells) in [
        (",round", ",5"),
        (",pickup", ",2027-03-14"),
        (",distance", ",830"),
    ] {
        assert_eq!(with(headings, cells), Ok(vec![]));
    }
}
