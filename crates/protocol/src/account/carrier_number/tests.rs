use super::*;

fn shown(numbers: Vec<CarrierNumber>) -> String {
    Vec::from_iter(numbers.iter().map(CarrierNumber::to_string)).join(" and ")
}

#[test]
fn a_number_is_read_as_people_and_spreadsheets_write_it() {
    let spellings: [(&str, &[&str]); 5] = [
        (
            "MC 161234",
            &[
                "MC-0161234",
                "mc161234",
                "MC# 161,234",
                "MC\u{a0}161 234",
                "MC Number 161234",
                "Docket MC-161234-C",
                "MC 161234.0",
                "161234 (MC)",
            ],
        ),
        (
            "161234",
            &["161234.0", "161234,00", "161,234.00", "161.234", "'161234"],
        ),
        ("DOT 7", &["USDOT007", "U.S. DOT No. 7", "dot: 7.0"]),
        ("MC 161000 and DOT 2", &["MC 161,000 / USDOT 2"]),
        ("", &["", "n/a"]),
    ];
    for (meant, texts) in spellings {
        for text in texts {
            let read = CarrierNumber::read(text).map(shown);
            assert_eq!(read.as_deref(), Ok(meant), "{text}");
        }
    }
}

#[test]
fn a_text_that_could_be_another_number_is_refused() {
    for text in [
        "161234.5",
        "1.61E+05",
        "2E5",
        "161.000",
        "161,00",
        "1612 34",
        "161234 2345678",
        "161234/2345678",
        "MC 161234 / 2345678",
        "MC DOT 161234",
        "MC-l61234",
        "MC-161234x",
        "MC-16123\u{ff14}",
        "MC-161\u{200b}234",
        "\u{41c}C-161234",
        "carier-100003",
        "MC-0",
        "$161234",
        "2027-03-04",
    ] {
        assert_eq!(CarrierNumber::read(text), Err(BadCarrierNumber), "{text}");
    }
}

#[test]
fn an_older_account_holds_each_number_in_its_text() {
    let held = |text| shown(CarrierNumber::held_by(text));
    assert_eq!(held("CA 77 (state), MC 5 pending"), "77 and MC 5");
    assert_eq!(held("MC-1612-34"), "MC 161234");
}
