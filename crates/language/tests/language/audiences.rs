//! Files that say who may see a load, and rows that are no loads.

use bulkhead_language::table;

const LANE: &str = include_str!("../../../../examples/lane.bh");
const FREIGHT: &str = include_str!("../../../../examples/freight.bh");
const TERMS: &str = "reference,miles,terms.reserve,terms.max_transit";

/// What is wrong with a file of loads, by line.
fn flaws(rule: &str, file: &str) -> Vec<(usize, String)> {
    let interface = bulkhead_language::lower(rule)
        .expect("it compiles")
        .interface;
    let rows = table::postings(file.as_bytes(), &interface)
        .expect("its headings are right")
        .rows;
    let wrong = |(line, row): (usize, Result<_, _>)| Some((line, row.err()?));
    rows.into_iter().filter_map(wrong).collect()
}

#[track_caller]
fn assert_refused(flaws: &[(usize, String)], lines: &[usize], words: &str) {
    let refused = flaws.iter().filter(|(_, it)| it.contains(words));
    let refused = Vec::from_iter(refused.map(|(line, _)| *line));
    assert!(refused == lines && flaws.len() == lines.len(), "{flaws:?}");
}

#[test]
fn a_column_that_may_say_who_sees_a_load_is_refused() {
    let freight = |heading: &str, cell: &str| {
        let columns = "reference,origin,destination,distance,pickup,equipment,weight";
        let row = "A,B,1,2027-03-04,Van,1";
        let file = format!("{columns},network,{heading}\n7,{row},,{cell}\n8,{row},,\n");
        flaws(FREIGHT, &file)
    };
    for heading in [
        "Private",
        "Carriers",
        "offer to",
        "Visibility",
        "SharedWith",
    ] {
        assert_refused(&freight(heading, "core"), &[2], "who is to see");
        assert_eq!(freight(&format!("#{heading}"), "core"), []);
    }
    for cell in ["PRIVATE", "invite only", "core carriers only"] {
        assert_refused(&freight("Type", cell), &[2], "who is to see");
    }
    assert_eq!(freight("Notes", "private driveway"), []);
    for heading in ["network", "Network Name", "netwrok"] {
        let file = format!("reference,miles,{heading}\nPO-1,777,trusted\nPO-2,5,\n");
        assert_refused(&flaws(LANE, &file), &[2], "shows every load to all");
    }
    let titled = "Private loads for March\nreference,miles\nPO-1,777\n";
    assert_refused(&flaws(LANE, titled), &[1], "shows every load to all");
    assert_eq!(flaws(LANE, &format!("# {titled}")), []);
}

#[test]
fn a_row_of_totals_is_no_load() {
    let below = |row: &str| {
        flaws(
            LANE,
            &format!("{TERMS}\nPO-1,320,700,24\nPO-2,90,300,8\n{row}"),
        )
    };
    for row in [
        "Total,410,1000,32",
        "GRAND TOTAL:,410,\"1,000\",16",
        "Total (2 loads),1,1,1",
        "Week 1 Total,1,1,1",
        "Subtotal 2027,1,1,1",
        "Total 2027,410,1,1",
        "Yhteensä,410,1000,32",
        "2 loads,410,1000,32",
    ] {
        assert_refused(&below(row), &[4], "row of totals");
    }
    for row in [
        "PO-3,410,1000,32",
        "TOTAL-4711,1,1,1",
        "Total 450012,1,1,1",
        "Reno,410,5,5",
    ] {
        assert_eq!(below(row), [], "{row}");
    }
    let groups = format!(
        "{TERMS}\n1,1,1,1\n2,2,2,2\nEast,3,3,3\n3,4,4,4\n4,5,5,5\nWest,9,9,9\nAll,12,12,12"
    );
    assert_refused(&flaws(LANE, &groups), &[4, 7, 8], "row of totals");
    assert_eq!(flaws(LANE, "reference,miles,withdraw\nTotal,,true"), []);
    let by_chance =
        "reference,miles,terms.reserve,terms.max_transit\nPO-A,1,7,1\nPO-B,2,7,2\nPO-C,3,7,3";
    assert_eq!(flaws(LANE, by_chance), []);
}

#[test]
fn a_reference_that_a_spreadsheet_has_changed_is_refused() {
    let with = |reference: &str| {
        let cell = reference.replace('"', "\"\"");
        flaws(LANE, &format!("reference,miles\n\"{cell}\",5\n"))
    };
    for changed in [
        "4.50012E+11",
        "4,50012E+11",
        "4.5e11",
        "1E+05",
        "88214.0",
        "88214,00",
        "88,214",
        "#N/A",
        "#REF!",
        "#####",
        "NaN",
        "=\"00123\"",
        "'00123",
    ] {
        assert_refused(&with(changed), &[2], "in `reference`");
    }
    for plain in [
        "450012345678",
        "00123",
        "12E45",
        "88214.1",
        "#1001",
        "PO-1.0",
    ] {
        assert_eq!(with(plain), [], "{plain}");
    }
}

#[test]
fn a_list_of_parties_loses_no_row_and_no_column_that_may_choose_among_them() {
    let read = |file: &str| table::parties(file.as_bytes(), |it| it.starts_with("MC-"));
    let flaws = |file: &str| {
        let rows = read(file).unwrap().rows.into_iter();
        Vec::from_iter(rows.filter_map(|(line, row)| Some((line, row.err()?))))
    };
    let lapsed = "Company,Carrier Number,DOT\nAlder,MC-1,31\nBirch,,22\n#1 Trucking,,23\n# end,,\n";
    assert_refused(&flaws(lapsed), &[3, 4], "fill that in");
    for heading in ["status", "Notes", "Insurance OK"] {
        let file = format!("carrier_number,{heading}\nMC-1,\nMC-2,Do Not Use\n");
        assert_refused(&flaws(&file), &[3], "not to count");
    }
    assert_refused(&flaws("MC-1\ncarrier_number\nMC-2\n"), &[1], "to the top");
    assert!(read("carrier_number\n").is_err());

    let whole = read("Our carriers\nCompany,carrier_number,#status\nAlder,MC-1,new\n").unwrap();
    assert!(matches!(whole.rows[..], [(3, Ok(_))]));
    assert_eq!(whole.notes.len(), 2, "{:?}", whole.notes);
}
