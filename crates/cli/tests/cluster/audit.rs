use crate::{
    Expect, bulkhead, example, files_in,
    run::{SMALL, central, run},
};
use bulkhead_audit::PublicRecord;
use bulkhead_workload::Tidewater;
use std::fs;

/// Ways to damage a file. Hex digits become other hex digits, so that the damage gets past the
/// parser.
fn damaged(original: &[u8]) -> Vec<Vec<u8>> {
    let changed = |place: usize| {
        let mut bytes = original.to_vec();
        bytes[place] = if bytes[place] == b'1' { b'0' } else { b'1' };
        bytes
    };
    let places = (0..original.len()).step_by(original.len().div_ceil(40).max(1) | 1);
    let mut ways: Vec<_> = places.map(changed).collect();
    ways.extend([[original, b"\n"].concat(), original.to_ascii_uppercase()]);

    let lines: Vec<_> = original.split_inclusive(|byte| *byte == b'\n').collect();
    if let [first, second, rest @ ..] = &lines[..] {
        ways.push(lines[1..].concat());
        ways.push(lines[..lines.len() - 1].concat());
        ways.push([*second, *first, &rest.concat()].concat());
        ways.push([*first, original].concat());
    }
    ways.retain(|bytes| bytes != original);
    ways
}

#[test]
fn any_damage_to_the_record_is_found() {
    let file = example("tender");
    let workload = Tidewater {
        auctions: 4,
        bids: 4,
        ..SMALL
    }
    .generate(&central(&file).interface)
    .unwrap();
    let ran = run(&file, &workload, "--shards 2");
    let record = ran.out.path().join("record");
    let files = files_in(&record);
    assert_eq!(files.len(), 2 + 2 * 2 * 3);
    for path in &files {
        let original = fs::read(path).unwrap();
        for bytes in damaged(&original) {
            fs::write(path, &bytes).unwrap();
            let text = String::from_utf8_lossy(&bytes);
            assert!(
                PublicRecord::audit_folder(&record).is_err(),
                "{} passed as\n{text}",
                path.display()
            );
        }
        fs::remove_file(path).unwrap();
        bulkhead("audit {}", &[&ran.out.path()]).fails();
        fs::write(path, original).unwrap();
    }
    let findings = PublicRecord::audit_folder(&record).unwrap();
    assert_eq!(
        (findings.bids, findings.results),
        (workload.rows.len() as u64, 8)
    );

    fs::write(record.join("extra"), "").unwrap();
    assert!(
        bulkhead("audit {}", &[&record])
            .fails()
            .contains("no part of the record")
    );

    let cover = record.join("record.json");
    let mut older: serde_json::Value = serde_json::from_slice(&fs::read(&cover).unwrap()).unwrap();
    older["genesis"]["statement"]["format"] = 11.into();
    fs::write(&cover, older.to_string()).unwrap();
    let refusal = bulkhead("audit {}", &[&record]).fails();
    assert!(refusal.contains("another format (11)"), "{refusal}");
}
