//! The registrar reads applications as people send them, and reports what has become of each.
#![cfg(target_os = "linux")]

use crate::{Expect, accounts::Market, lines::at};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value as Json;
use std::{fs, process::Command};

/// Whether it has succeeded, and one field of each line.
fn printed(mut command: Command, pointer: &str) -> (bool, Vec<String>) {
    let output = command.output().unwrap();
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let field = |line: &str| {
        Some(
            line.parse::<Json>()
                .unwrap()
                .pointer(pointer)?
                .as_str()?
                .to_owned(),
        )
    };
    (output.status.success(), lines.filter_map(field).collect())
}

fn multipart(kind: &str, parts: [String; 2]) -> String {
    let [first, second] = parts;
    format!(
        "Content-Type: multipart/{kind}; boundary={kind}\n\n--{kind}\n{first}\n--{kind}\n{second}\n--{kind}--\n"
    )
}

fn in_base64(headers: &str, text: &str) -> String {
    let encoded = BASE64_STANDARD.encode(text);
    format!("{headers}\nContent-Transfer-Encoding: base64\n\n{encoded}\n")
}

fn plain(text: &str) -> String {
    format!("Content-Type: text/plain\n\n{text}")
}

fn html(text: &str) -> String {
    let text = text.replace('\n', "&nbsp;<br></div><div class=\"abc\">");
    format!("Content-Type: text/html\n\n<div>{text}</div>\n")
}

fn attached(text: &str) -> String {
    let headers = "Content-Type: application/octet-stream; name=application.txt";
    multipart(
        "mixed",
        [plain("It is attached."), in_base64(headers, text)],
    )
}

#[test]
fn an_application_is_read_however_a_mail_encodes_it() {
    let market = Market::open();
    market.admin(&market.desk("lane", "carrier=9")).succeeds();
    let forms: [fn(&str) -> String; 7] = [
        attached,
        |text| format!("\n{text}"),
        |text| {
            in_base64(
                "Content-Type: text/plain; charset=utf-8",
                &format!("Grüße\n{text}"),
            )
        },
        |text| {
            format!(
                "Content-Transfer-Encoding: quoted-printable\n\n{}\n",
                text.replace('\n', "=20=0A=\n")
            )
        },
        html,
        |text| multipart("alternative", [plain(text), html(text)]),
        |text| {
            format!(
                "Content-Type: message/rfc822\n\nSubject: ours\n{}",
                attached(text)
            )
        },
    ];
    let mut companies = Vec::new();
    let mut mails = Vec::new();
    for (number, form) in forms.iter().enumerate() {
        let home = format!("haulier-{number}");
        market
            .run(&format!(
                "account {home} apply {} --role carrier --company {home}",
                at("lane")
            ))
            .succeeds();
        let file = market.folder.path().join(&home).join("application.txt");
        mails.push(format!(
            "Subject: joining\n{}\n",
            form(&fs::read_to_string(file).unwrap())
        ));
        companies.push(home);
    }
    let registrar = |action: &str, text: &str| {
        fs::write(market.folder.path().join("inbox"), text).unwrap();
        printed(
            market.run(&format!("registrar desk-lane {action} inbox")),
            "/profile/company",
        )
    };
    for (mail, company) in mails.iter().zip(&companies) {
        assert_eq!(
            registrar("review", &mail.replace('\n', "\r\n")),
            (true, vec![company.clone()])
        );
    }
    // That is no mailbox, so what is encoded is lost, but not in silence.
    let (is_whole, read) = registrar("review", &mails.concat());
    assert!(!is_whole && read.contains(&companies[1]), "{read:?}");

    let in_a_box = |mail| format!("From dispatch@haulier.example Fri Jan  8 09:00:00 2027\n{mail}");
    let mailbox = String::from_iter(mails.iter().map(in_a_box));
    assert_eq!(registrar("accept", &mailbox), (true, companies));
}

#[test]
fn an_application_is_called_accepted_just_if_its_account_can_bid() {
    let market = Market::open();
    market.deploy("other");
    market.admin(&market.desk("lane", "carrier=1")).succeeds();
    market.admin(&market.desk("other", "shipper=1")).succeeds();
    let code = market.join("acme", "lane", "carrier");
    let folder = market.folder.path();
    fs::copy(folder.join("acme/application.txt"), folder.join("first")).unwrap();
    let assert_status = |rule: &str, file: &str, words: &str| {
        let accept = market.run(&format!("registrar desk-{rule} accept {file}"));
        let (is_done, statuses) = printed(accept, "/status");
        assert!(statuses[0].contains(words), "{statuses:?}");
        assert_eq!(is_done, words == "accepted");
    };
    assert_status("other", "first", "not for this deployment");
    market
        .with_code(&code, &format!("account acme apply {}", at("other")))
        .succeeds();
    assert_status(
        "other",
        "acme/application.txt",
        "none of the account's roles",
    );

    market
        .with_code(&code, "account acme edit --contact Ana")
        .succeeds();
    assert_status("lane", "first", "accepted");
    market.admin("revoke lane carrier-100000").succeeds();
    assert_status("lane", "first", "is revoked");
}

#[test]
fn no_mail_that_is_pasted_after_a_multipart_one_is_skipped_in_silence() {
    let market = Market::open();
    market.admin(&market.desk("lane", "carrier=2")).succeeds();
    let [one, two] = ["one", "two"].map(|home| {
        market
            .run(&format!(
                "account {home} apply {} --role carrier --company {home}",
                at("lane")
            ))
            .succeeds();
        fs::read_to_string(market.folder.path().join(home).join("application.txt")).unwrap()
    });
    let review_with = |second: String| {
        fs::write(
            market.folder.path().join("inbox"),
            format!("{}\n{second}", attached(&one)),
        )
        .unwrap();
        market.run("registrar desk-lane review inbox")
    };
    for second in [html(&two), attached(&two), two.clone()] {
        let (is_whole, companies) = printed(review_with(second), "/profile/company");
        assert_eq!(companies, ["one", "two"]);
        assert!(is_whole);
    }
    let (is_whole, statuses) = printed(review_with(plain(&two[..200])), "/status");
    assert!(!is_whole && statuses[0].starts_with("damaged"));
    let warned = review_with(plain("I forgot it.")).output().unwrap().stderr;
    assert!(
        str::from_utf8(&warned)
            .unwrap()
            .contains("mail 2 has no application")
    );
}

#[test]
fn a_review_shows_that_the_key_to_be_taken_over_is_revoked() {
    let market = Market::open();
    market.admit_bare("carrier-77");
    market
        .admin(&market.desk("lane", "carrier=1 shipper=1"))
        .succeeds();
    market
        .run("account carrier-77 apply --keep-party --role carrier --role shipper --company Banned")
        .succeeds();
    let revoked = || {
        let review = market.run("registrar desk-lane review carrier-77/application.txt");
        printed(review, "/revoked/0/party")
    };
    assert_eq!(revoked(), (true, vec![]));
    market.admin("revoke lane carrier-77").succeeds();
    assert_eq!(revoked(), (true, vec!["carrier-77".into()]));
}
